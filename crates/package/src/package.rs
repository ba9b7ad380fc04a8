//! The steps of packaging, in order.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::Command;

use clonesafe_image::{FileContext, SourceEntry, SourceTree};
use clonesafe_protocol::rpc::BuildConfig;
use tempfile::TempDir;

use crate::bundle::{Bundle, MOUNT_POINTS};
use crate::idempotency_check::check_idempotency;
use crate::lambda_variables::add_lambda_variables;
use crate::libraries::add_libraries;
use crate::manifest::Runtime;
use crate::process::run_command;
use crate::programs::Programs;
use crate::system_files::{
    CERTIFICATE_PATH, TIME_ZONE_DIRECTORY, add_hosts_file, add_system_files, add_time_zones,
};
use crate::task_files::add_task_files;
use crate::{Manifest, PackageError, java, node, pinned, python};

const DEFAULT_SEARCH_PATH: &str = "/usr/local/bin:/usr/bin:/bin";
/// A bundled interpreter comes with time zones.
const PYTHON_TIME_ZONES: (&str, &str) = ("PYTHONTZPATH", TIME_ZONE_DIRECTORY);

/// What packaging reports while it runs.
pub enum PackageEvent {
    /// The step that starts now.
    Step(String),
    /// A fact that the user should read.
    Notice(String),
}

/// What packaging takes from the deploying machine's environment.
pub struct PackageOptions<'a> {
    /// Keeps installed requirements and bytecode between deployments.
    pub cache_directory: PathBuf,
    /// The `PATH` in which `command` is looked up.
    pub search_path: OsString,
    pub report_event: &'a dyn Fn(PackageEvent),
}

/// A function that is ready for upload.
pub struct Package {
    pub root: SourceTree,
    pub build_config: BuildConfig,
    /// Holds files that `root` refers to, so it must outlive the upload.
    pub scratch_directory: TempDir,
}

/// How a function whose files are in the bundle starts.
pub(crate) struct Launch {
    /// With `root_filesystem`, the program is looked up on the `PATH` of that filesystem.
    pub command: Vec<String>,
    /// Defaults, which `[env]` overrides.
    pub environment: Vec<(&'static str, &'static str)>,
    /// The canonical disk paths of the ELF files whose shared libraries are required.
    pub executables: Vec<PathBuf>,
    /// Lambda's name of the bundled runtime, such as `java17`.
    pub runtime_name: Option<String>,
}

/// Runs the manifest's `build` in `directory`, and assembles the root filesystem.
pub fn build_package(
    directory: &Path,
    manifest: &Manifest,
    options: &PackageOptions,
) -> Result<Package, PackageError> {
    let scratch_directory =
        tempfile::tempdir().map_err(PackageError::from_write(&std::env::temp_dir()))?;
    let mut bundle = Bundle {
        options,
        function_directory: directory
            .canonicalize()
            .map_err(PackageError::from_read(directory))?,
        scratch_directory: scratch_directory.path(),
        tree: SourceTree::default(),
    };
    if let Some(build_command) = &manifest.build {
        run_build(&bundle, &build_command.0)?;
    }
    bundle.report_step("Assembling the root filesystem");
    let build_config = assemble_root(&mut bundle, manifest)?;
    check_idempotency(&bundle, &build_config, manifest.sql.is_some())?;
    add_hosts_file(&mut bundle, manifest)?;
    for mount_point in MOUNT_POINTS {
        bundle.add_entry(mount_point, SourceEntry::Directory)?;
    }
    Ok(Package {
        root: bundle.tree,
        build_config,
        scratch_directory,
    })
}

fn run_build(bundle: &Bundle, words: &[String]) -> Result<(), PackageError> {
    bundle.report_step(format!("Building with `{}`", words[0]));
    let directory = &bundle.function_directory;
    let program = if words[0].contains('/') {
        directory.join(&words[0])
    } else {
        words[0].clone().into()
    };
    run_command(
        Command::new(program)
            .args(&words[1..])
            .current_dir(directory),
        "build the function",
    )
}

fn assemble_root(bundle: &mut Bundle, manifest: &Manifest) -> Result<BuildConfig, PackageError> {
    let mut environment = vec![("PATH", DEFAULT_SEARCH_PATH)];
    if let Some(path) = &manifest.root_filesystem {
        pinned::add_pinned_root(bundle, &bundle.function_directory.join(path))?;
    } else {
        add_system_files(bundle)?;
        environment.push(("SSL_CERT_FILE", CERTIFICATE_PATH));
    }
    let is_pinned = manifest.root_filesystem.is_some();
    let launch = match manifest.runtime {
        Some(Runtime::Java) => java::add_function(bundle, manifest)?,
        Some(Runtime::Node) => node::add_function(bundle, manifest)?,
        None | Some(Runtime::Python) if is_pinned => add_pinned_command(bundle, manifest)?,
        None | Some(Runtime::Python) => add_local_command(bundle, manifest)?,
    };
    environment.extend(launch.environment);
    let mut config = manifest.create_build_config(launch.command, &environment);
    if matches!(manifest.runtime, Some(Runtime::Node)) {
        node::preload_runtime(&mut config.environment);
    }
    add_lambda_variables(
        &mut config.environment,
        manifest,
        launch.runtime_name.as_deref(),
    );
    if is_pinned {
        config.command =
            pinned::resolve_command(bundle, config.command, &config.environment["PATH"])?;
        return Ok(config);
    }
    add_libraries(bundle, &launch.executables)?;
    if config.environment.contains_key("TZ") && !environment.contains(&PYTHON_TIME_ZONES) {
        add_time_zones(bundle, [])?;
    }
    Ok(config)
}

fn add_local_command(bundle: &mut Bundle, manifest: &Manifest) -> Result<Launch, PackageError> {
    let mut environment = Vec::new();
    let mut programs = Programs::default();
    let command = programs.add_command(bundle, manifest.get_command())?;
    add_task_files(bundle, manifest, programs.python.is_some())?;
    if let Some(interpreter) = &programs.python {
        interpreter.add_libraries(bundle)?;
        environment.extend([("PYTHONUNBUFFERED", "1"), PYTHON_TIME_ZONES]);
    }
    Ok(Launch {
        command,
        environment,
        executables: programs.executables,
        runtime_name: programs.python.map(|python| python.format_runtime_name()),
    })
}

fn add_pinned_command(bundle: &mut Bundle, manifest: &Manifest) -> Result<Launch, PackageError> {
    let mut environment = Vec::new();
    let command = manifest.get_command();
    add_task_files(bundle, manifest, python::is_interpreter_name(&command[0]))?;
    if manifest.uses_python_runtime() {
        python::add_sdk(bundle)?;
        environment.extend([
            ("PYTHONUNBUFFERED", "1"),
            ("PYTHONPATH", python::SDK_DIRECTORY),
        ]);
        if bundle
            .function_directory
            .join(python::REQUIREMENTS_FILE_NAME)
            .exists()
        {
            bundle.report_notice(
                "requirements.txt is not installed: `root_filesystem` must hold those packages"
                    .into(),
            );
        }
    }
    Ok(Launch {
        command,
        environment,
        executables: Vec::new(),
        runtime_name: None,
    })
}
