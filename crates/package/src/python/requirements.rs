//! Installs a requirements file with pip.

use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use clonesafe_image::FileContext;

use super::Interpreter;
use super::editable::remove_editable_options;
use crate::PackageError;
use crate::bundle::Bundle;
use crate::cache::Cache;
use crate::process::run_command;

pub(crate) const REQUIREMENTS_FILE_NAME: &str = "requirements.txt";

/// Returns the prefix under which the packages are installed, or `None` if `path` lists none.
pub(super) fn install_requirements(
    bundle: &Bundle,
    interpreter: &Interpreter,
    path: &Path,
    purpose: &'static str,
) -> Result<Option<PathBuf>, PackageError> {
    let content = fs::read(path).map_err(PackageError::from_read(path))?;
    let text = String::from_utf8_lossy(&content);
    let requirements = list_requirements(&text);
    if requirements.is_empty() {
        return Ok(None);
    }
    let is_cacheable = (requirements.iter())
        .all(|requirement| is_self_contained(requirement, &bundle.function_directory));
    let install = |prefix: &Path| {
        if !interpreter.has_pip {
            return Err(PackageError::PipNotFound(interpreter.launcher.clone()));
        }
        bundle.report_step(format!(
            "Installing {}",
            path.file_name().unwrap_or_default().display()
        ));
        let mut command = Command::new(&interpreter.launcher);
        command
            .current_dir(&bundle.function_directory)
            .env("PIP_ROOT_USER_ACTION", "ignore")
            .env("PIP_REQUIRE_VIRTUALENV", "false")
            .env("PYTHONSAFEPATH", "1")
            .args([
                "-m",
                "pip",
                "install",
                "--quiet",
                "--disable-pip-version-check",
                "--no-compile",
                "--no-input",
            ])
            .args([
                "--no-user",
                "--no-warn-conflicts",
                "--no-warn-script-location",
                "--ignore-installed",
                "--requirement",
            ])
            .arg(remove_editable_options(path, bundle.scratch_directory)?)
            // `--target` would discard the libraries in a wheel's data directory.
            .arg("--prefix")
            .arg(prefix)
            // pip's own cache of built wheels is keyed by an archive's URL, not by its content.
            .args((!is_cacheable).then_some("--no-cache-dir"));
        run_command(&mut command, purpose)
    };
    if is_cacheable {
        let inputs = [
            interpreter.executable.as_os_str().as_bytes(),
            interpreter.version.as_bytes(),
            &content,
        ];
        Cache::open_directory(&bundle.options.cache_directory, "python-packages")?
            .get_or_create_directory(&inputs, install)
            .map(Some)
    } else {
        let prefix = bundle.scratch_directory.join("requirements");
        install(&prefix).map(|()| Some(prefix))
    }
}

/// Returns the lines of `text` without comments.
fn list_requirements(text: &str) -> Vec<&str> {
    let lines = text.trim_start_matches('\u{feff}').split(['\n', '\r']);
    lines
        .filter_map(|line| line.split('#').next().map(str::trim))
        .filter(|line| !line.is_empty())
        .collect()
}

/// Returns whether `requirement` refers to no file or URL, whose content the cache key would miss.
fn is_self_contained(requirement: &str, function_directory: &Path) -> bool {
    if requirement.starts_with('-') {
        let options = [
            "--extra-index-url",
            "--hash",
            "--index-url",
            "--no-binary",
            "--only-binary",
            "-i ",
        ];
        let is_local_index = (requirement.contains("index-url") || requirement.starts_with("-i "))
            && !requirement.contains("http");
        return !is_local_index && options.iter().any(|option| requirement.starts_with(option));
    }
    let name = requirement
        .split([' ', '[', ';'])
        .next()
        .unwrap_or_default();
    !requirement.starts_with('.')
        && !function_directory.join(name).is_file()
        && !["/", "@", "$", ".whl", ".tar", ".zip"]
            .iter()
            .any(|part| requirement.contains(part))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_requirements_from_an_index_are_cached() {
        let text = "\u{feff}# comment\r\n\r\n# comment\rsix==1.16.0 \\\n --hash=sha256:00 # a/b\n-r base.txt\n.\nvendor/a\na.whl\nb @ git+ssh:c\nc-1.0.tgz[d]\n-i file:///e";
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("c-1.0.tgz"), "").unwrap();
        let results: Vec<_> = list_requirements(text)
            .into_iter()
            .map(|requirement| is_self_contained(requirement, directory.path()))
            .collect();
        assert_eq!(results, [&[true; 2][..], &[false; 7]].concat());
    }
}
