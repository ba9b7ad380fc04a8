//! Selects the function's own files.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use clonesafe_image::{FileContext, SourceEntry};
use glob::{MatchOptions, Pattern};
use walkdir::DirEntry;

use crate::bundle::{Bundle, TASK_DIRECTORY, is_under_mount_point};
use crate::manifest::{MANIFEST_FILE_NAME, Runtime};
use crate::{Manifest, PackageError, node};

const EXCLUDED_NAMES: [&str; 13] = [
    ".cache",
    ".git",
    ".hg",
    ".jj",
    ".mypy_cache",
    ".nox",
    ".pytest_cache",
    ".ruff_cache",
    ".svn",
    ".tox",
    ".venv",
    "__pycache__",
    MANIFEST_FILE_NAME,
];

/// Each marks its directory as a cache or a virtual environment.
const EXCLUSION_MARKERS: [&str; 3] = ["CACHEDIR.TAG", "conda-meta", "pyvenv.cfg"];

/// What `clonesafe init-cluster` writes.
const CLUSTER_SECRET_NAMES: [&str; 2] = ["api-token", "root-key"];

/// These hold a cluster's passwords. A function's own file of that name is not private.
const CLUSTER_FILE_NAMES: [&str; 2] = ["cluster.json", "replication.json"];

/// Each marks its directory as that of `clonesafe up`. A stopped cluster has only the second.
const DATA_DIRECTORY_MARKERS: [&str; 2] = ["cluster.json", "secrets/api-token"];

/// Adds what `include` names, or else the function's directory without its development files.
///
/// With `include`, the `.py` files are still added if `needs_python_sources` is set.
pub(crate) fn add_task_files(
    bundle: &mut Bundle,
    manifest: &Manifest,
    needs_python_sources: bool,
) -> Result<(), PackageError> {
    let directory = bundle.function_directory.clone();
    let pinned_root = manifest
        .root_filesystem
        .as_ref()
        .map(|path| directory.join(path));
    let secret_paths = RefCell::new(BTreeSet::new());
    let record_if_secret = |path: &Path| {
        (is_secret(path) || links_to_secret(path)) && {
            secret_paths.borrow_mut().insert(path.to_owned());
            true
        }
    };
    let is_excluded = |entry: &DirEntry| {
        // The Node runtime adds that directory itself.
        let is_node_modules = manifest.runtime == Some(Runtime::Node)
            && entry.path() == directory.join(node::MODULE_DIRECTORY_NAME);
        record_if_secret(entry.path())
            || is_node_modules
            || is_development_file(entry)
            || pinned_root.as_deref() == Some(entry.path())
    };

    bundle.add_entry(TASK_DIRECTORY, SourceEntry::Directory)?;
    if manifest.include.is_none() {
        bundle.add_recursively(TASK_DIRECTORY, &directory, is_excluded)?;
    } else if needs_python_sources {
        bundle.add_recursively(TASK_DIRECTORY, &directory, |entry| {
            let is_python_source = entry
                .path()
                .extension()
                .is_some_and(|extension| extension == "py");
            !(entry.file_type().is_dir() || is_python_source) || is_excluded(entry)
        })?;
    }
    for pattern in manifest.include.iter().flatten() {
        let pattern = pattern.trim();
        let is_literal = directory.join(pattern).exists();
        let matched_paths = match is_literal {
            true => vec![pattern.into()],
            false => expand_pattern(&directory, pattern)?,
        };
        for matched_path in matched_paths {
            // A wildcard does not name what it matches. The last ancestor is `directory` or `/`.
            let mut ancestors = matched_path
                .ancestors()
                .filter(|path| path.parent().is_some());
            if !is_literal && ancestors.any(|path| record_if_secret(&directory.join(path))) {
                continue;
            }
            let path = bundle
                .tree
                .resolve_path(&Path::new(TASK_DIRECTORY).join(&matched_path))?;
            if is_under_mount_point(&path) {
                return Err(PackageError::HiddenByMount(matched_path));
            }
            bundle.add_recursively(path, &directory.join(matched_path), is_excluded)?;
        }
    }
    for path in secret_paths.into_inner() {
        let path = path.strip_prefix(&directory).unwrap_or(&path);
        if !bundle.contains_path(Path::new(TASK_DIRECTORY).join(path)) {
            bundle.report_notice(format!(
                "{} may hold secrets and is not bundled; its path in `include`, without wildcards, overrides this",
                path.display()
            ));
        }
    }
    Ok(())
}

/// Returns the matching paths, relative to `directory` unless `pattern` is absolute.
fn expand_pattern(directory: &Path, pattern: &str) -> Result<Vec<PathBuf>, PackageError> {
    let absolute_pattern = Path::new(&Pattern::escape(&directory.to_string_lossy())).join(pattern);
    let options = MatchOptions {
        require_literal_leading_dot: true,
        ..MatchOptions::new()
    };
    let matches =
        glob::glob_with(&absolute_pattern.to_string_lossy(), options).map_err(|error| {
            PackageError::InvalidPattern {
                pattern: pattern.to_owned(),
                error,
            }
        })?;
    let mut paths = Vec::new();
    for path in matches {
        let path = path.map_err(|error| {
            let path = error.path().to_owned();
            PackageError::from_read(&path)(error.into())
        })?;
        let relative_path = path
            .strip_prefix(directory)
            .ok()
            .filter(|_| !pattern.starts_with('/'));
        paths.push(relative_path.unwrap_or(&path).to_owned());
    }
    if paths.is_empty() {
        return Err(PackageError::UnmatchedPattern(pattern.to_owned()));
    }
    Ok(paths)
}

fn is_development_file(entry: &DirEntry) -> bool {
    let is_cargo_output =
        || entry.file_name() == "target" && entry.path().with_file_name("Cargo.toml").exists();
    let has_marker = || {
        EXCLUSION_MARKERS
            .iter()
            .any(|marker| entry.path().join(marker).exists())
    };
    EXCLUDED_NAMES.iter().any(|name| entry.file_name() == *name)
        || entry.file_type().is_dir() && (is_cargo_output() || has_marker())
}

/// Returns whether `path` is a dotenv file, one of a cluster's secrets, or a local cluster's data.
fn is_secret(path: &Path) -> bool {
    if path.is_dir() {
        return DATA_DIRECTORY_MARKERS
            .iter()
            .any(|marker| is_private_file(&path.join(marker)));
    }
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    CLUSTER_SECRET_NAMES.contains(&&*name)
        || CLUSTER_FILE_NAMES.contains(&&*name) && is_private_file(path)
        || name == ".envrc"
        || name == ".npmrc"
        || name.starts_with(".env.")
        || name.ends_with(".env")
}

/// A link is bundled as its target. That can also be a file in a cluster's data directory.
fn links_to_secret(path: &Path) -> bool {
    let has_secret_ancestor = |target: PathBuf| {
        let link_directory = path.parent().and_then(|parent| parent.canonicalize().ok());
        let is_foreign = |ancestor: &&Path| {
            (link_directory.as_ref()).is_none_or(|directory| !directory.starts_with(ancestor))
        };
        target.ancestors().take_while(is_foreign).any(is_secret)
    };
    let read_link = |link: &PathBuf| Some(link.parent()?.join(link.read_link().ok()?));
    // A resolvable path has no cycle, and each link of its chain can be the secret's name.
    path.is_symlink()
        && path.canonicalize().is_ok_and(|target| {
            has_secret_ancestor(target)
                || std::iter::successors(Some(path.to_owned()), read_link)
                    .any(|link| is_secret(&link))
        })
}

fn is_private_file(path: &Path) -> bool {
    path.metadata()
        .is_ok_and(|metadata| metadata.mode() & 0o777 == 0o600)
}
