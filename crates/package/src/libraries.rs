//! Adds the dynamic loader and the shared libraries that bundled ELF files need.
//!
//! Each library gets its name in the loader's own directory, which every loader searches by default.
//! The root filesystem therefore needs no `ld.so.cache`, no `LD_LIBRARY_PATH`, and no
//! `/proc/self/exe`, without which the loader cannot expand an executable's `$ORIGIN`.

use std::collections::{HashMap, HashSet};
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::{env, fs};

use clonesafe_image::FileContent;

use crate::PackageError;
use crate::bundle::Bundle;
use crate::elf_file::ElfFile;

/// glibc opens these itself: for `pthread_cancel` and backtraces, and before 2.34 for name lookups.
const GLIBC_LAZY_LIBRARIES: [&str; 3] = ["libgcc_s.so.1", "libnss_dns.so.2", "libnss_files.so.2"];

const DEFAULT_DIRECTORIES: [&str; 6] = [
    "/lib/x86_64-linux-gnu",
    "/usr/lib/x86_64-linux-gnu",
    "/lib64",
    "/usr/lib64",
    "/lib",
    "/usr/lib",
];

/// Adds the dependencies of `programs`, which are disk paths, and then of every other ELF file.
///
/// A library that only other files need may be missing, because packages ship optional modules.
pub(crate) fn add_libraries(bundle: &mut Bundle, programs: &[PathBuf]) -> Result<(), PackageError> {
    let mut resolver = Resolver::new(bundle);
    let candidates = resolver.index_bundled_files();
    for program in programs {
        resolver.add_dependencies(program, &[], true)?;
    }
    for disk_path in &candidates {
        resolver.add_dependencies(disk_path, &[], false)?;
    }
    Ok(())
}

struct Resolver<'a, 'b> {
    bundle: &'a mut Bundle<'b>,
    system_directories: Vec<PathBuf>,
    /// The directory of the first loader that was added. Without a loader nothing is loaded.
    library_directory: Option<PathBuf>,
    /// The path of each bundled ELF candidate, by canonical disk path.
    bundled_paths: HashMap<PathBuf, PathBuf>,
    /// The disk path of each bundled ELF candidate, by file name.
    disk_paths_by_name: HashMap<OsString, PathBuf>,
    visited_disk_paths: HashSet<PathBuf>,
    missing_names: HashSet<String>,
}

impl<'a, 'b> Resolver<'a, 'b> {
    fn new(bundle: &'a mut Bundle<'b>) -> Self {
        Self {
            bundle,
            system_directories: list_system_directories(),
            library_directory: None,
            bundled_paths: HashMap::new(),
            disk_paths_by_name: HashMap::new(),
            visited_disk_paths: HashSet::new(),
            missing_names: HashSet::new(),
        }
    }

    /// Returns the disk paths of the bundled files that may be ELF files, executables first.
    fn index_bundled_files(&mut self) -> Vec<PathBuf> {
        let mut candidates = Vec::new();
        for (path, file) in self.bundle.tree.list_files() {
            let name = path.file_name().unwrap_or_default();
            let is_library = name.as_bytes().windows(3).any(|window| window == b".so")
                || name.as_bytes().ends_with(b".node");
            if let FileContent::Disk {
                path: disk_path, ..
            } = &file.content
                && (is_library || file.attributes.mode & 0o111 != 0)
                && let Ok(disk_path) = disk_path.canonicalize()
            {
                self.bundled_paths
                    .insert(disk_path.clone(), path.to_owned());
                self.disk_paths_by_name
                    .insert(name.to_owned(), disk_path.clone());
                candidates.push((is_library, disk_path));
            }
        }
        candidates.sort_by_key(|(is_library, _)| *is_library);
        candidates
            .into_iter()
            .map(|(_, disk_path)| disk_path)
            .collect()
    }

    fn add_dependencies(
        &mut self,
        disk_path: &Path,
        inherited_directories: &[PathBuf],
        is_required: bool,
    ) -> Result<(), PackageError> {
        if !self.visited_disk_paths.insert(disk_path.to_owned()) {
            return Ok(());
        }
        let Some(elf_file) = ElfFile::read_file(disk_path) else {
            return Ok(());
        };
        let directories = [&elf_file.search_directories, inherited_directories].concat();
        if let Some(loader) = &elf_file.interpreter {
            match loader.canonicalize() {
                Ok(disk_loader) => self.add_loader(loader, &disk_loader)?,
                Err(_) => self.report_missing(disk_path, &loader.to_string_lossy(), is_required)?,
            }
        }
        for name in &elf_file.library_names {
            if !self.add_library(name, &directories, is_required)? {
                self.report_missing(disk_path, name, is_required)?;
            }
            if name == "libc.so.6" {
                for lazy_name in GLIBC_LAZY_LIBRARIES {
                    self.add_library(lazy_name, &directories, false)?;
                }
            }
        }
        Ok(())
    }

    fn add_loader(&mut self, path: &Path, disk_path: &Path) -> Result<(), PackageError> {
        if self.library_directory.is_none() {
            self.library_directory = disk_path.parent().map(Path::to_owned);
            // musl's loader is also its C library.
            self.system_directories
                .splice(0..0, self.library_directory.clone());
        }
        self.add_file_once(path, disk_path)
    }

    /// Returns whether the library `name` exists.
    fn add_library(
        &mut self,
        name: &str,
        directories: &[PathBuf],
        is_required: bool,
    ) -> Result<bool, PackageError> {
        let Some(path) = self
            .library_directory
            .as_ref()
            .map(|directory| directory.join(name))
        else {
            return Ok(true);
        };
        let is_in_own_directory = || {
            directories
                .iter()
                .any(|directory| directory.join(name).exists())
        };
        if self.bundle.contains_path(&path) && !is_in_own_directory() {
            return Ok(true);
        }
        let disk_path = directories
            .iter()
            .chain(&self.system_directories)
            .filter_map(|directory| directory.join(name).canonicalize().ok())
            .find(|candidate| ElfFile::read_file(candidate).is_some())
            .or_else(|| self.disk_paths_by_name.get(&OsString::from(name)).cloned());
        let Some(disk_path) = disk_path else {
            return Ok(false);
        };
        self.add_file_once(&path, &disk_path)?;
        self.add_dependencies(&disk_path, directories, is_required)?;
        Ok(true)
    }

    /// Makes `path` resolve to the file `disk_path`, through a symlink if that file is bundled.
    fn add_file_once(&mut self, path: &Path, disk_path: &Path) -> Result<(), PackageError> {
        if let Some(bundled_path) = self.bundled_paths.get(disk_path) {
            self.bundle.add_alias(path, bundled_path)
        } else if self.bundle.contains_path(path) {
            Ok(())
        } else {
            self.bundled_paths
                .insert(disk_path.to_owned(), path.to_owned());
            self.bundle.add_file(path, disk_path)
        }
    }

    fn report_missing(
        &mut self,
        disk_path: &Path,
        library: &str,
        is_required: bool,
    ) -> Result<(), PackageError> {
        let error = PackageError::LibraryNotFound {
            path: disk_path.to_owned(),
            library: library.to_owned(),
        };
        if is_required {
            return Err(error);
        }
        if self.missing_names.insert(library.to_owned()) {
            self.bundle.report_notice(error.to_string());
        }
        Ok(())
    }
}

/// Returns the directories in which this machine's loader finds a library, in its order.
fn list_system_directories() -> Vec<PathBuf> {
    let mut directories: Vec<PathBuf> =
        env::split_paths(&env::var_os("LD_LIBRARY_PATH").unwrap_or_default()).collect();
    let included_files = glob::glob("/etc/ld.so.conf.d/*.conf")
        .into_iter()
        .flatten()
        .flatten();
    for path in included_files.chain(["/etc/ld.so.conf".into()]) {
        let text = fs::read_to_string(path).unwrap_or_default();
        directories.extend(text.lines().map(|line| PathBuf::from(line.trim())));
    }
    directories.extend(DEFAULT_DIRECTORIES.map(PathBuf::from));
    directories.retain(|directory| directory.is_absolute() && directory.is_dir());
    directories
}
