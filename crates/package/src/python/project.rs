//! Installs the dependencies that `pyproject.toml` declares, in the versions of `uv.lock` if it exists.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use clonesafe_image::FileContext;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use toml::Table;

use super::Interpreter;
use super::requirements::install_requirements;
use crate::PackageError;
use crate::bundle::Bundle;
use crate::process::run_command;
use crate::programs::find_program;

const PROJECT_FILE_NAME: &str = "pyproject.toml";
const UNSUPPORTED_LOCK_FILE_NAMES: [&str; 4] =
    ["Pipfile.lock", "pdm.lock", "poetry.lock", "pylock.toml"];
/// The bundle has the SDK, so no index is asked for it.
const SDK_PACKAGE_NAME: &str = "clonesafe";

#[derive(Default, Deserialize)]
#[serde(default)]
struct ProjectFile {
    project: Project,
    tool: Table,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Project {
    dependencies: Vec<String>,
    dynamic: Vec<String>,
}

#[derive(Deserialize)]
struct LockFile {
    #[serde(default)]
    package: Vec<LockedPackage>,
}

#[derive(Deserialize)]
struct LockedPackage {
    name: String,
    source: Table,
}

impl LockedPackage {
    /// Returns the path of a local package, relative to the lock file.
    fn find_path(&self) -> Option<&str> {
        let mut keys = ["directory", "editable", "path", "virtual"].into_iter();
        keys.find_map(|key| self.source.get(key)?.as_str())
    }
}

pub(super) fn has_project_file(bundle: &Bundle) -> bool {
    bundle.function_directory.join(PROJECT_FILE_NAME).exists()
}

/// Returns the prefix under which the packages are installed, or `None` if there are none.
pub(super) fn install_dependencies(
    bundle: &Bundle,
    interpreter: &Interpreter,
) -> Result<Option<PathBuf>, PackageError> {
    if !has_project_file(bundle) {
        return Ok(None);
    }
    let directory = &bundle.function_directory;
    let file: ProjectFile = read_toml_file(&directory.join(PROJECT_FILE_NAME))?;
    let has_tool_key = |tool, key| {
        file.tool
            .get(tool)
            .and_then(|table| table.get(key))
            .is_some()
    };
    let mut dependencies = file.project.dependencies;
    dependencies.retain(|requirement| {
        let is_separator =
            |character: char| !character.is_alphanumeric() && !"-_.".contains(character);
        let name = requirement.trim().split(is_separator).next();
        !name.is_some_and(|name| name.eq_ignore_ascii_case(SDK_PACKAGE_NAME))
    });
    let is_dynamic = file.project.dynamic.iter().any(|key| key == "dependencies")
        || has_tool_key("poetry", "dependencies");
    if dependencies.is_empty() && !is_dynamic {
        return Ok(None);
    }
    if let Some(lock_file) = find_lock_file(directory)? {
        return install_locked_packages(bundle, interpreter, &lock_file).map(Some);
    }
    // pip would install other versions, or an index's package with the name of a private one.
    let has_sources = [
        ("uv", "sources"),
        ("uv", "index"),
        ("pdm", "source"),
        ("poetry", "source"),
    ]
    .into_iter()
    .any(|(tool, key)| has_tool_key(tool, key));
    let unsupported_feature = (UNSUPPORTED_LOCK_FILE_NAMES.into_iter())
        .find(|name| directory.join(name).exists())
        .or(is_dynamic.then_some("dependencies outside of [project]"))
        .or(has_sources.then_some("package sources in [tool]"));
    if let Some(feature) = unsupported_feature {
        return Err(PackageError::UnsupportedPythonProject(feature));
    }
    let path = bundle.scratch_directory.join("project.dependencies");
    fs::write(&path, dependencies.join("\n")).map_err(PackageError::from_write(&path))?;
    let purpose = "install the dependencies of pyproject.toml with pip";
    install_requirements(bundle, interpreter, &path, purpose)
}

/// Returns the `uv.lock` of the project in `directory`, or of the workspace that has it as a member.
fn find_lock_file(directory: &Path) -> Result<Option<LockFile>, PackageError> {
    let Some(root) = directory
        .ancestors()
        .find(|path| path.join("uv.lock").exists())
    else {
        return Ok(None);
    };
    let lock_file: LockFile = read_toml_file(&root.join("uv.lock"))?;
    let mut paths = lock_file
        .package
        .iter()
        .filter_map(LockedPackage::find_path);
    let is_member = root == directory || paths.any(|path| root.join(path) == directory);
    Ok(is_member.then_some(lock_file))
}

fn install_locked_packages(
    bundle: &Bundle,
    interpreter: &Interpreter,
    lock_file: &LockFile,
) -> Result<PathBuf, PackageError> {
    let program = find_program(bundle, "uv").map_err(|_| PackageError::UvNotFound)?;
    bundle.report_step("Installing uv.lock");
    let prefix = bundle.scratch_directory.join("environment");
    let mut command = Command::new(program);
    command
        .current_dir(&bundle.function_directory)
        .env("UV_PROJECT_ENVIRONMENT", &prefix)
        .env_remove("VIRTUAL_ENV")
        .args([
            "sync",
            "--quiet",
            "--locked",
            "--no-default-groups",
            "--no-editable",
        ])
        .args([
            "--no-install-project",
            "--no-install-package",
            SDK_PACKAGE_NAME,
            "--python",
        ])
        .arg(&interpreter.executable);
    // uv's cache of a local package does not depend on its source files.
    for package in (lock_file.package.iter()).filter(|package| package.find_path().is_some()) {
        command.arg(format!("--reinstall-package={}", package.name));
    }
    run_command(&mut command, "install uv.lock").map(|()| prefix)
}

fn read_toml_file<T: DeserializeOwned>(path: &Path) -> Result<T, PackageError> {
    let text = fs::read_to_string(path).map_err(PackageError::from_read(path))?;
    // The whole error quotes a line, which can hold an index's password.
    toml::from_str(&text).map_err(|error| PackageError::InvalidProjectFile {
        path: path.to_owned(),
        message: error.message().to_owned(),
    })
}
