//! The steps of packaging, in order.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::Command;

use clonesafe_image::{FileContext, SourceEntry, SourceTree};
use clonesafe_protocol::rpc::BuildConfig;
use tempfile::TempDir;

use crate::bundle::{Bundle, MOUNT_POINTS};
use crate::idempotency_check::check_idempotency;
use crate::libraries::add_libraries;
use crate::process::run_command;
use crate::programs::Programs;
use crate::system_files::{
    CERTIFICATE_PATH, TIME_ZONE_DIRECTORY, add_hosts_file, add_system_files, add_time_zones,
};
use crate::task_files::add_task_files;
use crate::{Manifest, PackageError, pinned, python};

const DEFAULT_SEARCH_PATH: &str = "/usr/local/bin:/usr/bin:/bin";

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
    let build_config = match &manifest.root_filesystem {
        Some(path) => assemble_on_pinned_root(&mut bundle, manifest, path)?,
        None => assemble_from_this_machine(&mut bundle, manifest)?,
    };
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

fn assemble_from_this_machine(
    bundle: &mut Bundle,
    manifest: &Manifest,
) -> Result<BuildConfig, PackageError> {
    let mut environment = vec![
        ("PATH", DEFAULT_SEARCH_PATH),
        ("SSL_CERT_FILE", CERTIFICATE_PATH),
    ];
    add_system_files(bundle)?;
    let mut programs = Programs::default();
    let command = programs.add_command(bundle, manifest.get_command())?;
    add_task_files(bundle, manifest, programs.python.is_some())?;
    if let Some(interpreter) = &programs.python {
        interpreter.add_libraries(bundle)?;
        environment.extend([
            ("PYTHONUNBUFFERED", "1"),
            ("PYTHONTZPATH", TIME_ZONE_DIRECTORY),
        ]);
    }
    add_libraries(bundle, &programs.executables)?;
    let config = manifest.create_build_config(command, &environment);
    if programs.python.is_none() && config.environment.contains_key("TZ") {
        add_time_zones(bundle, [])?;
    }
    Ok(config)
}

fn assemble_on_pinned_root(
    bundle: &mut Bundle,
    manifest: &Manifest,
    root_path: &Path,
) -> Result<BuildConfig, PackageError> {
    let mut environment = vec![("PATH", DEFAULT_SEARCH_PATH)];
    let command = manifest.get_command();
    pinned::add_pinned_root(bundle, &bundle.function_directory.join(root_path))?;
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
    let mut build_config = manifest.create_build_config(Vec::new(), &environment);
    build_config.command =
        pinned::resolve_command(bundle, command, &build_config.environment["PATH"])?;
    Ok(build_config)
}
