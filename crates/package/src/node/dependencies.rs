//! Bundles the function's `node_modules`, or else installs `package.json` with npm.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::process::Command;

use clonesafe_image::{FileContext, SourceEntry};
use serde_json::Value;
use walkdir::{DirEntry, WalkDir};

use super::Installation;
use crate::PackageError;
use crate::bundle::{Bundle, TASK_DIRECTORY};
use crate::cache::Cache;
use crate::process::run_command;

pub(crate) const MODULE_DIRECTORY_NAME: &str = "node_modules";
const PACKAGE_FILE_NAME: &str = "package.json";
const LOCK_FILE_NAME: &str = "package-lock.json";
const SETTINGS_FILE_NAME: &str = ".npmrc";
const OTHER_LOCK_FILE_NAMES: [&str; 4] = [
    "bun.lock",
    "npm-shrinkwrap.json",
    "pnpm-lock.yaml",
    "yarn.lock",
];
const LOCAL_SPECIFIER_PREFIXES: [&str; 5] = [".", "/", "file:", "link:", "workspace:"];

/// Without `installation`, which a pinned root filesystem lacks, nothing is installed.
pub(super) fn add_dependencies(
    bundle: &mut Bundle,
    installation: Option<&Installation>,
) -> Result<(), PackageError> {
    let package_path = bundle.function_directory.join(PACKAGE_FILE_NAME);
    if package_path.exists() {
        bundle.add_file(
            Path::new(TASK_DIRECTORY).join(PACKAGE_FILE_NAME),
            &package_path,
        )?;
    }
    let own_directory = bundle.function_directory.join(MODULE_DIRECTORY_NAME);
    let directory = match installation {
        Some(installation) if !own_directory.exists() => install_packages(bundle, installation)?,
        _ => Some(own_directory),
    };
    match directory.and_then(|directory| directory.canonicalize().ok()) {
        Some(directory) => add_modules(bundle, &directory),
        None => Ok(()),
    }
}

/// Keeps the symlinks within `directory`, because Node resolves imports from a module's real path.
fn add_modules(bundle: &mut Bundle, directory: &Path) -> Result<(), PackageError> {
    let path = Path::new(TASK_DIRECTORY).join(MODULE_DIRECTORY_NAME);
    let convert_path = |disk_path: &Path| Some(path.join(disk_path.strip_prefix(directory).ok()?));
    let find_link = |entry: &DirEntry| {
        let link = entry.path_is_symlink().then(|| entry.path())?;
        convert_path(link).zip(convert_path(&link.canonicalize().ok()?))
    };
    bundle.add_recursively(&path, directory, |entry| find_link(entry).is_some())?;
    let entries = WalkDir::new(directory).into_iter().flatten();
    for (link, target) in entries.filter_map(|entry| find_link(&entry)) {
        if !bundle.contains_path(&link) {
            bundle.add_entry(link, SourceEntry::Symlink(target))?;
        }
    }
    Ok(())
}

/// Returns the disk path of the installed `node_modules`, or `None` without dependencies.
fn install_packages(
    bundle: &Bundle,
    installation: &Installation,
) -> Result<Option<PathBuf>, PackageError> {
    let read_file = |name| {
        let path = bundle.function_directory.join(name);
        match fs::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(String::new()),
            result => result.map_err(PackageError::from_read(&path)),
        }
    };
    let (package_text, lock_text) = (read_file(PACKAGE_FILE_NAME)?, read_file(LOCK_FILE_NAME)?);
    let settings_text = read_file(SETTINGS_FILE_NAME)?;
    if package_text.is_empty() {
        return Ok(None);
    }
    let mut package: serde_json::Map<String, Value> =
        serde_json::from_str(package_text.trim_start_matches('\u{feff}'))
            .map_err(PackageError::InvalidPackageFile)?;
    let tables = ["dependencies", "optionalDependencies"].map(|key| package.get(key)?.as_object());
    let specifiers = tables
        .into_iter()
        .flatten()
        .flat_map(|table| table.values());
    let specifiers: Vec<_> = specifiers.filter_map(Value::as_str).collect();
    if specifiers.is_empty() {
        return Ok(None);
    }
    let is_local = |specifier: &&str| {
        LOCAL_SPECIFIER_PREFIXES
            .iter()
            .any(|prefix| specifier.starts_with(prefix))
    };
    if specifiers.iter().any(is_local)
        || package.contains_key("workspaces")
        || (OTHER_LOCK_FILE_NAMES.iter()).any(|name| bundle.function_directory.join(name).exists())
    {
        return Err(PackageError::DependenciesNotInstalled);
    }
    // The function's own scripts need its files, which are not in the cache.
    package.remove("scripts");
    let install = |directory: &Path| {
        bundle.report_step("Installing package.json");
        let files = [
            (PACKAGE_FILE_NAME, &Value::from(package).to_string()),
            (LOCK_FILE_NAME, &lock_text),
            (SETTINGS_FILE_NAME, &settings_text),
        ];
        // It is private and temporary, because the settings may hold a token.
        let project = tempfile::Builder::new()
            .permissions(std::os::unix::fs::PermissionsExt::from_mode(0o700))
            .tempdir_in(directory)
            .map_err(PackageError::from_write(directory))?;
        for (name, text) in files.into_iter().filter(|(_, text)| !text.is_empty()) {
            fs::write(project.path().join(name), text)
                .map_err(PackageError::from_write(directory))?;
        }
        let mut command = Command::new("npm");
        // Install scripts must build addons for the bundled version.
        let mut search_path = installation.executable.with_file_name("").into_os_string();
        search_path.extend([":".as_ref(), bundle.options.search_path.as_os_str()]);
        command
            .current_dir(project.path())
            .env("PATH", search_path)
            .arg(if lock_text.is_empty() {
                "install"
            } else {
                "ci"
            })
            .args([
                "--omit=dev",
                "--no-audit",
                "--no-fund",
                "--no-update-notifier",
                "--loglevel=error",
            ]);
        run_command(&mut command, "install the dependencies in package.json")?;
        let modules = project.path().join(MODULE_DIRECTORY_NAME);
        fs::create_dir_all(&modules)
            .and_then(|()| fs::rename(&modules, directory.join(MODULE_DIRECTORY_NAME)))
            .map_err(PackageError::from_write(directory))
    };
    let inputs = [
        &installation.version,
        &package_text,
        &lock_text,
        &settings_text,
    ];
    let cache = Cache::open_directory(&bundle.options.cache_directory, "npm")?;
    let directory = cache.get_or_create_directory(&inputs.map(|text| text.as_bytes()), install)?;
    Ok(Some(directory.join(MODULE_DIRECTORY_NAME)))
}
