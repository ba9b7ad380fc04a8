//! Makes each copy of an ID library register a reseeder when it creates random state.
//!
//! The runtime cannot reach a variable in a closure. A library is identified by its code, because
//! a bundler's output has neither its path nor its names.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::path::Path;

use clonesafe_image::{SourceEntry, SourceFile};

use super::MODULE_DIRECTORY_NAME;
use super::code_pattern::{Pattern, split_tokens};
use super::id_libraries::{PACKAGES, POOL_PACKAGES, STATES};
use crate::PackageError;
use crate::bundle::Bundle;

/// Edits the bundled files, and refuses a library whose code has none of the known forms.
pub(super) fn insert_reseeders(bundle: &mut Bundle) -> Result<(), PackageError> {
    let editor = SourceEditor::new();
    let mut edited_files = Vec::new();
    let packages: BTreeMap<_, _> = (bundle.tree.list_files())
        .filter(|(path, _)| path.ends_with("package.json"))
        .filter_map(|(path, file)| Some((path.parent()?, file)))
        .filter(|(directory, _)| find_package_directory(directory) == Some(directory))
        .filter_map(|(directory, file)| Some((directory, identify_package(file)?)))
        .collect();
    let mut unedited_packages = packages.clone();
    for (path, file) in bundle.tree.list_files() {
        let extension = path.extension().and_then(|extension| extension.to_str());
        if !matches!(extension, Some("cjs" | "js" | "mjs")) {
            continue;
        }
        let directory = find_package_directory(path);
        // Other packages contain builds for browsers, which a function neither loads nor can remove.
        let is_required =
            |name| directory.is_none_or(|directory| packages.get(directory) == Some(&name));
        let content = file.read_content()?;
        let source = (editor.edit_source(&String::from_utf8_lossy(&content), is_required))
            .map_err(|name| create_refusal(name, path))?;
        if let Some(source) = source {
            let mut edited_file = SourceFile::from_memory(source);
            edited_file.attributes.mode = file.attributes.mode;
            edited_files.push((path.to_path_buf(), edited_file));
            unedited_packages.retain(|other, _| Some(*other) != directory);
        }
    }
    if let Some((directory, name)) = unedited_packages.pop_first() {
        return Err(create_refusal(name, directory));
    }
    for (path, file) in edited_files {
        if find_package_directory(&path).is_none() {
            let path = path.display();
            bundle.report_notice(format!("added reseeders to the ID libraries in /{path}"));
        }
        bundle.add_entry(path, SourceEntry::File(file))?;
    }
    Ok(())
}

fn create_refusal(name: &'static str, path: &Path) -> PackageError {
    let path = path.into();
    PackageError::UnknownIdLibrary { name, path }
}

fn find_package_directory(path: &Path) -> Option<&Path> {
    path.ancestors().find(|directory| {
        let mut names = directory.iter().rev().skip(1);
        let parent_name = names.find(|name| !name.as_encoded_bytes().starts_with(b"@"));
        parent_name.is_some_and(|name| name == MODULE_DIRECTORY_NAME)
    })
}

/// Goes by the name in `package_file`, because the directory may have an alias.
fn identify_package(package_file: &SourceFile) -> Option<&'static str> {
    let package: serde_json::Value =
        serde_json::from_slice(&package_file.read_content().ok()?).ok()?;
    let (major_version, _) = package["version"].as_str()?.split_once('.')?;
    let (name, first_major_version) =
        (PACKAGES.into_iter()).find(|(name, _)| package["name"] == *name)?;
    (major_version.parse::<u32>().ok()? >= first_major_version).then_some(name)
}

/// Holds each pattern of [`STATES`] by its text.
struct SourceEditor(BTreeMap<&'static str, Pattern>);

impl SourceEditor {
    fn new() -> Self {
        let texts = (STATES.iter())
            .flat_map(|state| (state.forms.iter().map(|form| form.0)).chain(state.fingerprint));
        Self(texts.map(|text| (text, Pattern::new(text))).collect())
    }

    /// Returns `None` if `source` has no ID library. The error names a library that `is_required`
    /// accepts, and of which `source` has a copy in an unknown form.
    fn edit_source(
        &self,
        source: &str,
        is_required: impl Fn(&'static str) -> bool,
    ) -> Result<Option<String>, &'static str> {
        let tokens = LazyCell::new(|| split_tokens(source));
        let find_matches = |text| match &self.0[text] {
            pattern if pattern.can_match(source) => pattern.find_matches(&tokens),
            _ => BTreeMap::new(),
        };
        let mut calls_by_offset = BTreeMap::new();
        for state in STATES {
            let earlier_count = calls_by_offset.len();
            let function_name = match POOL_PACKAGES.contains(&state.package_name) {
                true => "__clonesafeRegisterPoolReseeder",
                false => "__clonesafeRegisterReseeder",
            };
            for (pattern, template) in state.forms {
                for (offset, bindings) in find_matches(*pattern) {
                    calls_by_offset
                        .insert(offset, (function_name, bindings.expand_template(template)));
                }
            }
            if let Some(fingerprint) = state.fingerprint
                && is_required(state.package_name)
                && find_matches(fingerprint).len() > calls_by_offset.len() - earlier_count
            {
                return Err(state.package_name);
            }
        }
        if calls_by_offset.is_empty() {
            return Ok(None);
        }
        let mut source = source.to_owned();
        for (offset, (function_name, arguments)) in calls_by_offset.into_iter().rev() {
            // Without a quote or a line break, this is valid in a string for `eval` too.
            let call = format!("globalThis.{function_name}?.({arguments}) || ");
            source.insert_str(offset, &call);
        }
        Ok(Some(source))
    }
}
