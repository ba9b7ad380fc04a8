//! Writes a new function.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use clonesafe_image::FileContext;

use crate::manifest::MANIFEST_FILE_NAME;
use crate::{FunctionName, PackageError, embedded};

/// The SDK is not on a registry, so a Rust function gets a copy of it in this directory.
const RUST_SDK_DIRECTORY: &str = "clonesafe-sdk";

/// A language that has a template.
#[derive(Clone, Copy, Debug)]
pub enum Language {
    Node,
    Rust,
    Java,
    Python,
}

/// Writes the function `name` into `directory`, or nothing if one of its files already exists.
pub fn write_template(
    directory: &Path,
    language: Language,
    name: &FunctionName,
) -> Result<(), PackageError> {
    let (template, sdk) = match language {
        Language::Node => (embedded::NODE_TEMPLATE, &[][..]),
        Language::Rust => (embedded::RUST_TEMPLATE, embedded::RUST_SDK),
        Language::Java => (embedded::JAVA_TEMPLATE, &[][..]),
        Language::Python => (embedded::PYTHON_TEMPLATE, &[][..]),
    };
    let template_files = template
        .iter()
        .map(|(path, text)| (directory.join(path), customize_file(path, text, name)));
    let sdk_files = sdk.iter().map(|(path, text)| {
        (
            directory.join(RUST_SDK_DIRECTORY).join(path),
            (*text).to_owned(),
        )
    });
    let files: Vec<(PathBuf, String)> = template_files.chain(sdk_files).collect();
    if let Some((path, _)) = files
        .iter()
        .find(|(path, _)| path.symlink_metadata().is_ok())
    {
        return Err(PackageError::AlreadyExists(path.clone()));
    }
    for (path, text) in files {
        fs::create_dir_all(path.parent().unwrap_or(directory))
            .and_then(|()| File::create_new(&path)?.write_all(text.as_bytes()))
            .map_err(PackageError::from_write(&path))?;
    }
    Ok(())
}

fn customize_file(path: &str, text: &str, name: &FunctionName) -> String {
    match path {
        MANIFEST_FILE_NAME => {
            let rename = |line: &str| {
                if line.starts_with("name = ") {
                    format!("name = \"{name}\"\n")
                } else {
                    format!("{line}\n")
                }
            };
            text.lines().map(rename).collect()
        }
        // The empty table keeps the package out of a workspace in a parent directory.
        "Cargo.toml" => {
            text.replace(r#"path = "..""#, &format!("path = {RUST_SDK_DIRECTORY:?}"))
                + "\n[workspace]\n"
        }
        _ => text.to_owned(),
    }
}
