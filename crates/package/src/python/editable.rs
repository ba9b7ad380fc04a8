//! Editable installations, which only refer to a directory of the deploying machine.

use std::fs;
use std::path::{Path, PathBuf};

use clonesafe_image::FileContext;
use regex::bytes::Regex;

use crate::PackageError;
use crate::bundle::{Bundle, TASK_DIRECTORY};

/// Captures an option that takes a path, and its value without a comment.
const OPTION_PATTERN: &str = r"(?x-u)
    ^ \s* (-[ercf] | --editable | --requirement | --constraint | --find-links)
    [\s=]* (.+?) (?: \s+ \# .* )? \s* $";

/// Returns the path of a requirements file like `path` that installs a copy of each editable package.
pub(super) fn remove_editable_options(
    path: &Path,
    output_directory: &Path,
) -> Result<PathBuf, PackageError> {
    Ok(rewrite_file(path, output_directory, &[])?.unwrap_or_else(|| path.to_owned()))
}

/// Returns `None` if neither `path` nor a file that it includes has an editable requirement.
fn rewrite_file(
    path: &Path,
    output_directory: &Path,
    including_paths: &[PathBuf],
) -> Result<Option<PathBuf>, PackageError> {
    let canonical_path = path.canonicalize().map_err(PackageError::from_read(path))?;
    if including_paths.contains(&canonical_path) {
        // pip reports the cycle.
        return Ok(None);
    }
    let including_paths = [including_paths, &[canonical_path]].concat();
    let regex = Regex::new(OPTION_PATTERN).expect("the pattern is a valid constant");
    let content = fs::read(path).map_err(PackageError::from_read(path))?;
    let text = String::from_utf8_lossy(&content).replace("\r\n", "\n");
    let (mut output, mut has_editable) = (String::new(), false);
    for line in text.trim_start_matches('\u{feff}').split(['\n', '\r']) {
        let Some(captures) = regex.captures(line.as_bytes()) else {
            output.extend([line, "\n"]);
            continue;
        };
        let [option, value] = captures.extract().1.map(String::from_utf8_lossy);
        let value = value.trim_matches(['"', '\'']);
        let mut referenced_path = path.with_file_name("").join(value);
        if matches!(&*option, "-e" | "--editable") {
            has_editable = true;
            // pip would look for a bare directory name in its index.
            let is_relative = !value.starts_with(['/', '.', '$']) && !value.contains(':');
            output.extend([if is_relative { "./" } else { "" }, value, "\n"]);
        } else if referenced_path.exists() {
            if matches!(&*option, "-r" | "--requirement")
                && let Some(copy_path) =
                    rewrite_file(&referenced_path, output_directory, &including_paths)?
            {
                (referenced_path, has_editable) = (copy_path, true);
            }
            let quoted_path = referenced_path.to_string_lossy().replace('\'', r"'\''");
            output.extend([&option, " '", &quoted_path, "'\n"]);
        } else {
            output.extend([line, "\n"]);
        }
    }
    if !has_editable {
        return Ok(None);
    }
    let output_path = output_directory.join(format!("{}.txt", blake3::hash(output.as_bytes())));
    fs::write(&output_path, output).map_err(PackageError::from_write(&output_path))?;
    Ok(Some(output_path))
}

/// Makes the editable packages of the site directory `disk_path` refer to the function's bundled files.
pub(super) fn relocate_editable_packages(
    bundle: &mut Bundle,
    site_directory: &Path,
    disk_path: &Path,
) -> Result<(), PackageError> {
    let function_directory = bundle.function_directory.to_string_lossy().into_owned();
    for entry in fs::read_dir(disk_path).map_err(PackageError::from_read(disk_path))? {
        let path = entry.map_err(PackageError::from_read(disk_path))?.path();
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        if !path.is_file() || !(name.ends_with(".pth") || name.starts_with("__editable__")) {
            continue;
        }
        let content = fs::read(&path).map_err(PackageError::from_read(&path))?;
        let original_text = String::from_utf8_lossy(&content);
        let text = original_text.replace(&function_directory, TASK_DIRECTORY);
        if (text.lines()).any(|line| line.starts_with('/') && !bundle.contains_path(line)) {
            bundle.report_notice(format!(
                "{name} refers to an editable package that is not among the function's files; \
                 install it without -e, or list it in requirements.txt"
            ));
        }
        if text != original_text {
            bundle.add_text_file(site_directory.join(&*name), text)?;
        }
    }
    Ok(())
}
