//! Bundles installed packages in the layout of a virtual environment.
//!
//! A wheel finds its data files through `sys.prefix`, or three levels above its site directory.

use std::fs;
use std::path::{Path, PathBuf};

use clonesafe_image::FileContext;
use walkdir::{DirEntry, WalkDir};

use super::PREFIX_DIRECTORY;
use super::editable::relocate_editable_packages;
use crate::PackageError;
use crate::bundle::Bundle;

/// The interpreter's own site directory would precede the SDK in `sys.path`.
const SITE_DIRECTORY: &str = "/var/lang/lib/function/site-packages";
/// Where Lambda puts the packages of layers.
const LAYER_DIRECTORY: &str = "/opt/python";
/// A virtual environment can share its directory with unrelated files.
const VIRTUAL_ENVIRONMENT_DATA_NAMES: [&str; 3] = ["bin", "lib", "share"];

/// Distributions differ in the paths that pip uses under `prefix`.
pub(super) fn find_site_directories(prefix: &Path) -> Vec<PathBuf> {
    let entries = WalkDir::new(prefix).min_depth(3).max_depth(4);
    let paths = (entries.sort_by_file_name().into_iter().flatten()).map(DirEntry::into_path);
    paths
        .filter(|path| path.ends_with("site-packages") || path.ends_with("dist-packages"))
        .collect()
}

/// Adds the site directories `disk_paths` and their data. Returns the paths for `sys.path`.
pub(super) fn add_packages(
    bundle: &mut Bundle,
    disk_paths: &[PathBuf],
) -> Result<Vec<PathBuf>, PackageError> {
    let has_included_layer = bundle.contains_path(LAYER_DIRECTORY);
    for disk_path in disk_paths {
        bundle.add_recursively(SITE_DIRECTORY, disk_path, |entry| {
            entry.file_name() == "__pycache__"
        })?;
        relocate_editable_packages(bundle, Path::new(SITE_DIRECTORY), disk_path)?;
    }
    let mut search_paths = Vec::new();
    if let Some(prefix) = disk_paths.first().and_then(|path| path.ancestors().nth(3)) {
        add_data_files(bundle, prefix, disk_paths)?;
        bundle.add_alias(LAYER_DIRECTORY, SITE_DIRECTORY)?;
        search_paths.push(SITE_DIRECTORY.into());
    }
    search_paths.extend(has_included_layer.then(|| LAYER_DIRECTORY.into()));
    Ok(search_paths)
}

fn add_data_files(
    bundle: &mut Bundle,
    prefix: &Path,
    site_directories: &[PathBuf],
) -> Result<(), PackageError> {
    let is_virtual_environment = prefix.join("pyvenv.cfg").exists();
    let has_packages = |path: &Path| site_directories.iter().any(|site| site.starts_with(path));
    for entry in fs::read_dir(prefix).map_err(PackageError::from_read(prefix))? {
        let name = entry.map_err(PackageError::from_read(prefix))?.file_name();
        if is_virtual_environment
            && VIRTUAL_ENVIRONMENT_DATA_NAMES
                .iter()
                .all(|data| name != *data)
        {
            continue;
        }
        let (path, disk_path) = (Path::new(PREFIX_DIRECTORY).join(&name), prefix.join(&name));
        bundle.add_recursively(&path, &disk_path, |entry| {
            let file_name = entry.file_name().to_string_lossy();
            let belongs_to_interpreter =
                super::is_interpreter_name(&file_name) || file_name.starts_with("activate");
            entry.depth() == 1 && belongs_to_interpreter || has_packages(entry.path())
        })?;
        if !has_packages(&disk_path) {
            // A layer has its scripts in `/opt/python/bin`.
            bundle.add_alias(Path::new(SITE_DIRECTORY).join(&name), path)?;
        }
    }
    Ok(())
}
