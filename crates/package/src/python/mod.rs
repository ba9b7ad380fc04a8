//! Bundles a Python interpreter, the function's requirements and the SDK.
//!
//! The interpreter moves to `/var/lang`. It finds its standard library relative to its executable,
//! so it works there without `PYTHONHOME`.

mod bytecode;
mod editable;
mod packages;
mod project;
mod requirements;

use std::env;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde::Deserialize;
use walkdir::DirEntry;

pub(crate) use self::requirements::REQUIREMENTS_FILE_NAME;
use crate::bundle::{Bundle, TASK_DIRECTORY};
use crate::process::capture_output;
use crate::system_files::add_time_zones;
use crate::{PackageError, embedded};

pub(crate) const EXECUTABLE_PATH: &str = "/var/lang/bin/python3";
pub(crate) const SDK_DIRECTORY: &str = "/var/runtime";
const PREFIX_DIRECTORY: &str = "/var/lang";

/// Tests, graphical tools, installers, and whatever is installed on the deploying machine.
const EXCLUDED_STANDARD_NAMES: [&str; 10] = [
    "__pycache__",
    "dist-packages",
    "ensurepip",
    "idlelib",
    "lib2to3",
    "site-packages",
    "test",
    "tests",
    "tkinter",
    "turtledemo",
];
const EXCLUDED_STANDARD_PREFIXES: [&str; 4] = ["_ctypes_test.", "_test", "_tkinter.", "config-"];

/// Returns whether the file name of `program` is `python`, with or without a version.
pub(crate) fn is_interpreter_name(program: &str) -> bool {
    let version = program
        .rsplit('/')
        .next()
        .and_then(|name| name.strip_prefix("python"));
    version.is_some_and(|version| {
        version
            .bytes()
            .all(|byte| byte.is_ascii_digit() || byte == b'.')
    })
}

pub(crate) fn add_sdk(bundle: &mut Bundle) -> Result<(), PackageError> {
    embedded::PYTHON_SDK.iter().try_for_each(|(path, text)| {
        bundle.add_text_file(Path::new(SDK_DIRECTORY).join(path), *text)
    })
}

/// An interpreter on the deploying machine, as `describe_interpreter.py` reports it.
#[derive(Deserialize)]
pub(crate) struct Interpreter {
    /// The ELF executable behind any shim or virtual environment.
    pub executable: PathBuf,
    /// The interpreter behind any shim, in its virtual environment. After an installation, pyenv's
    /// shim rewrites all shims, which can fail if another process does so concurrently.
    launcher: PathBuf,
    version: String,
    cache_tag: String,
    standard_library: PathBuf,
    /// The standard library's path relative to the installation prefix.
    standard_library_suffix: PathBuf,
    /// A directory whose `.pth` files run at startup, relative to the installation prefix.
    site_directory_suffix: PathBuf,
    extension_modules: PathBuf,
    virtual_environment_packages: Option<PathBuf>,
    time_zone_search_path: String,
    has_pip: bool,
}

impl Interpreter {
    /// Runs `launcher`. The packages of its virtual environment count only if `is_named_by_path`,
    /// so that an environment that happens to be active is not bundled.
    pub fn inspect_executable(
        bundle: &Bundle,
        launcher: &Path,
        is_named_by_path: bool,
    ) -> Result<Self, PackageError> {
        let mut command = Command::new(launcher);
        // A version manager selects the interpreter by the working directory. The first statement
        // keeps modules in that directory from replacing standard ones.
        let code = concat!(
            "import sys; sys.path = [p for p in sys.path if p]\n",
            include_str!("describe_interpreter.py")
        );
        command
            .current_dir(&bundle.function_directory)
            .args(["-B", "-c", code]);
        let output = capture_output(&mut command, "report its installation paths")?;
        let last_line = output
            .trim_ascii_end()
            .rsplit(|&byte| byte == b'\n')
            .next()
            .unwrap_or_default();
        let mut interpreter: Self =
            serde_json::from_slice(last_line).map_err(|error| PackageError::UnsupportedPython {
                path: launcher.to_owned(),
                error,
            })?;
        interpreter
            .virtual_environment_packages
            .take_if(|_| !is_named_by_path);
        Ok(interpreter)
    }

    /// Returns Lambda's name of this runtime, such as `python3.11`.
    pub fn format_runtime_name(&self) -> String {
        let numbers = Vec::from_iter(self.version.split('.').take(2));
        format!("python{}", numbers.join("."))
    }

    /// Adds everything but the executable. The function's own files must already be in `bundle`.
    pub fn add_libraries(&self, bundle: &mut Bundle) -> Result<(), PackageError> {
        let library_directory = Path::new(PREFIX_DIRECTORY).join(&self.standard_library_suffix);
        bundle.add_recursively(
            &library_directory,
            &self.standard_library,
            is_excluded_from_standard_library,
        )?;
        if self.extension_modules.is_dir() {
            bundle.add_recursively(
                library_directory.join("lib-dynload"),
                &self.extension_modules,
                is_excluded_from_standard_library,
            )?;
        }
        add_sdk(bundle)?;
        let mut site_directories = vec![PathBuf::from(SDK_DIRECTORY)];
        let disk_paths = self.install_dependencies(bundle)?;
        site_directories.extend(packages::add_packages(bundle, &disk_paths)?);
        let source_directory = Path::new(TASK_DIRECTORY).join("src");
        if project::has_project_file(bundle) && bundle.contains_path(&source_directory) {
            site_directories.push(source_directory);
        }
        // Unlike `PYTHONPATH`, this processes `.pth` files and leaves the variable to the user.
        let startup_code =
            format!("import site\nfor path in {site_directories:?}: site.addsitedir(path)\n")
                + include_str!("register_aws_hooks.py");
        bundle.add_text_file(library_directory.join("_clonesafe_site.py"), startup_code)?;
        // A wrapper such as `opentelemetry-instrument` would shadow a `sitecustomize` module.
        let site_directory = Path::new(PREFIX_DIRECTORY).join(&self.site_directory_suffix);
        bundle.add_text_file(
            site_directory.join("clonesafe.pth"),
            "import _clonesafe_site\n",
        )?;
        add_time_zones(bundle, env::split_paths(&self.time_zone_search_path))?;
        bytecode::add_bytecode(bundle, self)
    }

    /// Returns the disk paths of the site directories that hold the function's dependencies.
    fn install_dependencies(&self, bundle: &Bundle) -> Result<Vec<PathBuf>, PackageError> {
        let requirements_path = bundle.function_directory.join(REQUIREMENTS_FILE_NAME);
        let prefix = if requirements_path.exists() {
            let purpose = "install requirements.txt with pip";
            requirements::install_requirements(bundle, self, &requirements_path, purpose)?
        } else if let Some(disk_path) = &self.virtual_environment_packages {
            return Ok(vec![disk_path.clone()]);
        } else {
            project::install_dependencies(bundle, self)?
        };
        Ok(prefix.map_or_else(Vec::new, |prefix| packages::find_site_directories(&prefix)))
    }
}

fn is_excluded_from_standard_library(entry: &DirEntry) -> bool {
    let name = entry.file_name().to_string_lossy();
    EXCLUDED_STANDARD_NAMES.contains(&name.as_ref())
        || EXCLUDED_STANDARD_PREFIXES
            .iter()
            .any(|prefix| name.starts_with(prefix))
}
