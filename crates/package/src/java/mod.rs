//! Bundles a JDK, the SDK and the function's classes.

mod jdk;
mod options;

use std::fs;
use std::path::{Path, PathBuf};

use clonesafe_image::{FileContent, FileContext, SourceEntry, SourceFile};

use self::jdk::Jdk;
use crate::bundle::{Bundle, TASK_DIRECTORY};
use crate::cache::Cache;
use crate::package::Launch;
use crate::task_files::add_task_files;
use crate::{Manifest, PackageError, embedded};

const SDK_DIRECTORY: &str = "/var/runtime/classes";
/// `Jvm.java` loads this path.
const NATIVE_LIBRARY_PATH: &str = "/var/runtime/libclonesafe.so";
const NATIVE_LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/libclonesafe.so"));
const FLAGS_PATH: &str = "/var/runtime/jvm-flags";
/// `Bootstrap.java` passes this path to HikariCP.
const POOL_DEFAULTS_PATH: &str = "/var/runtime/hikari.properties";
/// Holds the function's classes, if `deploy` compiles them.
const CLASS_DIRECTORY: &str = "/opt/java/classes";
const RESOURCE_DIRECTORY: &str = "/var/task/src/main/resources";
/// JDBC drivers read neither `DATABASE_URL` nor `PGHOST`.
const JDBC_URL: &str = "jdbc:postgresql://127.0.0.1:5432/function?user=function";

/// Adds everything that a function with `runtime = "java"` needs.
pub(crate) fn add_function(
    bundle: &mut Bundle,
    manifest: &Manifest,
) -> Result<Launch, PackageError> {
    let jdk = Jdk::find_installation(bundle)?;
    let pinned_jars = list_files(bundle, "jar");
    add_task_files(bundle, manifest, false)?;
    let mut jars = list_files(bundle, "jar");
    jars.retain(|jar| !pinned_jars.contains(jar) && !is_unshaded_copy(&jar.path));

    let sdk_classes = compile_sdk(bundle, &jdk)?;
    bundle.add_recursively(SDK_DIRECTORY, &sdk_classes, |_| false)?;
    let library = SourceEntry::File(SourceFile::from_memory(NATIVE_LIBRARY));
    bundle.add_entry(NATIVE_LIBRARY_PATH, library)?;
    bundle.add_text_file(FLAGS_PATH, options::format_flags(manifest))?;
    if manifest.build.is_none() {
        let libraries = jars.iter().map(|jar| jar.disk_path.clone());
        let class_path: Vec<_> = [sdk_classes].into_iter().chain(libraries).collect();
        compile_function(bundle, &jdk, &class_path)?;
    }

    let (program, executables) = match manifest.root_filesystem {
        Some(_) => ("java", Vec::new()),
        None => (jdk::EXECUTABLE_PATH, jdk.add_runtime(bundle)?),
    };
    let mut class_path = [SDK_DIRECTORY, CLASS_DIRECTORY, TASK_DIRECTORY].join(":");
    for jar in &jars {
        class_path += &format!(":{}", jar.path.display());
    }
    class_path += &format!(":{RESOURCE_DIRECTORY}");
    let command = [
        program,
        // Unlike the command line, this file has a lower precedence than `JAVA_TOOL_OPTIONS`.
        &format!("-XX:Flags={FLAGS_PATH}"),
        "-Dorg.crac.Core.Compat=clonesafe.crac",
        "--enable-native-access=ALL-UNNAMED",
        "-classpath",
        &class_path,
        "clonesafe.Bootstrap",
        manifest.get_handler(),
    ];
    let mut environment = Vec::from(options::ENVIRONMENT);
    if manifest.create_function_config().has_sql_endpoint {
        environment.push(("JDBC_DATABASE_URL", JDBC_URL));
        bundle.add_text_file(POOL_DEFAULTS_PATH, options::POOL_DEFAULTS)?;
    }
    Ok(Launch {
        command: command.map(String::from).into(),
        environment,
        executables,
        runtime_name: jdk.format_runtime_name(),
    })
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct BundledFile {
    path: PathBuf,
    disk_path: PathBuf,
}

/// Returns the bundled files that have `extension`, sorted by path.
fn list_files(bundle: &Bundle, extension: &str) -> Vec<BundledFile> {
    let mut files = Vec::new();
    for (path, file) in bundle.tree.list_files() {
        if let FileContent::Disk {
            path: disk_path, ..
        } = &file.content
            && path.extension().is_some_and(|found| found == extension)
        {
            let (path, disk_path) = (Path::new("/").join(path), disk_path.clone());
            files.push(BundledFile { path, disk_path });
        }
    }
    files.sort();
    files
}

/// Maven's Shade plugin leaves this jar beside its result, whose relocated classes it would hide.
fn is_unshaded_copy(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default();
    name.to_string_lossy().starts_with("original-")
}

/// Returns the disk path of the SDK's classes.
fn compile_sdk(bundle: &Bundle, jdk: &Jdk) -> Result<PathBuf, PackageError> {
    let texts = embedded::JAVA_SDK.iter().map(|(_, text)| text.as_bytes());
    let cache = Cache::open_directory(&bundle.options.cache_directory, "java-sdk")?;
    cache.get_or_create_directory(&texts.collect::<Vec<_>>(), |output_directory| {
        let mut sources = Vec::new();
        for (path, text) in embedded::JAVA_SDK {
            let source = bundle.scratch_directory.join("java-sdk").join(path);
            fs::create_dir_all(source.parent().unwrap_or(&source))
                .and_then(|()| fs::write(&source, text))
                .map_err(PackageError::from_write(&source))?;
            sources.push(source);
        }
        jdk.compile_sources(bundle, &["--release=17".into()], &sources, output_directory)
    })
}

/// Compiles the bundled sources, apart from tests.
fn compile_function(
    bundle: &mut Bundle,
    jdk: &Jdk,
    class_path: &[PathBuf],
) -> Result<(), PackageError> {
    let test_directory = Path::new(TASK_DIRECTORY).join("src/test");
    let sources: Vec<_> = (list_files(bundle, "java").into_iter())
        .filter(|file| {
            file.path.starts_with(TASK_DIRECTORY) && !file.path.starts_with(&test_directory)
        })
        .map(|file| file.disk_path)
        .collect();
    if sources.is_empty() {
        return Ok(());
    }
    bundle.report_step("Compiling with `javac`");
    let class_path: Vec<_> = class_path
        .iter()
        .map(|path| path.to_string_lossy())
        .collect();
    let options = [
        "-parameters".into(),
        "-classpath".into(),
        class_path.join(":"),
    ];
    let output_directory = bundle.scratch_directory.join("java-classes");
    jdk.compile_sources(bundle, &options, &sources, &output_directory)?;
    bundle.add_recursively(CLASS_DIRECTORY, &output_directory, |_| false)
}
