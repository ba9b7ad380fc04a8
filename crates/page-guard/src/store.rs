//! A data directory and its maps.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{env, fs, io};

use crate::error::Result;
use crate::files::{list_names, open_file};
use crate::layout::{
    CONTROL_FILE, LSN_DIRECTORY, MAP_DIRECTORY, REPORT_DIRECTORY, classify_file,
    is_guarded_directory, is_volatile_file,
};
use crate::page::Versioning;
use crate::segment::{Reader, Segment};
use crate::table::{Region, hash_path, list_paths};

const DATA_VARIABLE: &str = "CLONESAFE_GUARD_DATA_DIRECTORY";
const MAP_VARIABLE: &str = "CLONESAFE_GUARD_MAP_DIRECTORY";
const TABLE_VARIABLE: &str = "CLONESAFE_GUARD_TABLE";
const CHECKSUM_VARIABLE: &str = "CLONESAFE_GUARD_HAS_CHECKSUMS";
/// No real link to a tablespace has a leading zero.
const PROVISIONAL_PREFIX: &str = "pg_tblspc/0";

#[derive(Clone, Debug)]
pub struct Store {
    pub data_directory: PathBuf,
    /// A map's name is its segment's path, with hyphens for slashes.
    pub map_directory: PathBuf,
    /// The table in memory that a guarded program shares with its agent.
    pub table: Option<Arc<File>>,
    has_checksums: bool,
    pub(crate) is_staged: bool,
    pub(crate) is_server: bool,
}

impl Store {
    pub fn new(data_directory: PathBuf, has_checksums: bool) -> Self {
        Self {
            map_directory: data_directory.join(MAP_DIRECTORY),
            data_directory,
            table: None,
            has_checksums,
            is_staged: false,
            is_server: false,
        }
    }

    /// Returns the environment that activates the preloaded library for this store. The program must
    /// inherit the descriptor of `table`.
    pub fn list_variables(&self) -> [(&'static str, OsString); 4] {
        let table_path = self
            .table
            .as_ref()
            .map(|file| format!("/proc/self/fd/{}", file.as_raw_fd()));
        [
            (DATA_VARIABLE, self.data_directory.clone().into()),
            (MAP_VARIABLE, self.map_directory.clone().into()),
            (TABLE_VARIABLE, table_path.unwrap_or_default().into()),
            (CHECKSUM_VARIABLE, self.has_checksums.to_string().into()),
        ]
    }

    pub(crate) fn read_environment(is_server: bool) -> Option<Self> {
        let table_path = env::var_os(TABLE_VARIABLE).filter(|path| !path.is_empty());
        let table = table_path.map(|path| File::options().read(true).write(true).open(path));
        Some(Self {
            table: table.map(|file| Arc::new(file.expect("the table's descriptor is inherited"))),
            data_directory: env::var_os(DATA_VARIABLE)?.into(),
            map_directory: env::var_os(MAP_VARIABLE)?.into(),
            has_checksums: env::var_os(CHECKSUM_VARIABLE)? == "true",
            is_staged: !is_server,
            is_server,
        })
    }

    pub fn get_manifest_path(&self) -> PathBuf {
        self.map_directory.join("manifest")
    }

    /// Returns the file that exists if a running server had damage in the segment at `path`.
    pub fn get_report_path(&self, path: &str) -> PathBuf {
        self.locate_own_file(REPORT_DIRECTORY, path)
    }

    /// Makes the next start read the segment at `path`. If the report is lost, the next read repeats it.
    pub fn write_report(&self, path: &str) -> io::Result<()> {
        open_file(&self.get_report_path(path), true).map(drop)
    }

    pub fn remove_reports(&self) -> io::Result<()> {
        let directory = self.map_directory.join(REPORT_DIRECTORY);
        (list_names(&directory)?.iter()).try_for_each(|name| fs::remove_file(directory.join(name)))
    }

    /// Returns `None` unless `path`, relative to the data directory, is that of a guarded file.
    pub fn locate_segment(&self, path: &str) -> Option<Segment> {
        let (versioning, first_block) = classify_file(path)?;
        let is_checksummed = self.has_checksums && versioning == Versioning::Lsn;
        Some(Segment {
            path: path.to_owned(),
            data_path: self.data_directory.join(path),
            map_path: self.locate_own_file("", path),
            lsn_path: self.locate_own_file(LSN_DIRECTORY, path),
            control_path: self.data_directory.join(CONTROL_FILE),
            reader: match self.is_server {
                true => Reader::BufferPool,
                false => Reader::Agent,
            },
            versioning,
            region: Region::new(self.table.clone(), path),
            is_volatile: is_volatile_file(path),
            is_staged: self.is_staged,
            first_checksummed_block: is_checksummed.then_some(first_block),
        })
    }

    /// Returns the segments that have a file, a map or a region.
    pub fn list_all_segments(&self) -> io::Result<Vec<Segment>> {
        let version = fs::read_to_string(self.data_directory.join("PG_VERSION"))?;
        let tablespace_prefix = format!("PG_{}_", version.trim());
        let (mut paths, mut directories) = (self.list_mapped_paths()?, vec![String::new()]);
        paths.extend(
            self.list_loaded_segments()?
                .into_iter()
                .map(|segment| segment.path),
        );
        paths.extend(self.list_own_files(LSN_DIRECTORY)?);
        while let Some(directory) = directories.pop() {
            for name in list_names(&self.data_directory.join(&directory))? {
                let path = format!("{directory}{name}");
                // Servers of other major versions can share a tablespace's directory.
                let is_foreign = name.starts_with("PG_") && !name.starts_with(&tablespace_prefix);
                if classify_file(&path).is_some() {
                    paths.insert(path);
                } else if is_guarded_directory(&path)
                    && !is_foreign
                    && name != "lost+found"
                    && self.data_directory.join(&path).is_dir()
                {
                    directories.push(path + "/");
                }
            }
        }
        Ok(self.locate_segments(paths))
    }

    /// Checks the size of each segment whose path starts with `prefix`.
    pub fn check_sizes(&self, prefix: &str) -> Result<()> {
        let mut segments = self.list_loaded_segments()?;
        segments.retain(|segment| {
            segment.path.starts_with(prefix) && !segment.path.starts_with(PROVISIONAL_PREFIX)
        });
        segments.iter().try_for_each(Segment::check_size)
    }

    /// Moves the versions that were recorded under provisional links to the links that now exist.
    pub fn resolve_provisional_links(&self) -> io::Result<()> {
        for (link, location) in self.list_tablespace_links()? {
            let prefix = format_provisional_link(&location) + "/";
            for source in self.list_loaded_segments()? {
                let path = source
                    .path
                    .strip_prefix(&prefix)
                    .map(|suffix| format!("{link}/{suffix}"));
                if let Some(target) = path.and_then(|path| self.locate_segment(&path)) {
                    let versions = source.region.read_all_versions()?;
                    source.region.clear_all()?;
                    target.record_versions(&target.open_lsn_file()?, 0, &versions)?;
                }
            }
        }
        Ok(())
    }

    /// Returns the path of the link to the tablespace at `location`. `pg_basebackup` creates that link
    /// after the tablespace's files, which have a provisional one until then.
    pub(crate) fn find_tablespace_link(&self, location: &Path) -> io::Result<Option<String>> {
        let mut links = self.list_tablespace_links()?.into_iter();
        let link = links.find_map(|(link, target)| (target == location).then_some(link));
        Ok(link.or_else(|| self.is_staged.then(|| format_provisional_link(location))))
    }

    pub(crate) fn list_loaded_segments(&self) -> io::Result<Vec<Segment>> {
        let paths = self.table.as_deref().map(list_paths).transpose()?;
        Ok(self.locate_segments(paths.unwrap_or_default()))
    }

    pub(crate) fn list_mapped_paths(&self) -> io::Result<BTreeSet<String>> {
        self.list_own_files("")
    }

    pub(crate) fn locate_segments(&self, paths: impl IntoIterator<Item = String>) -> Vec<Segment> {
        Vec::from_iter(
            paths
                .into_iter()
                .filter_map(|path| self.locate_segment(&path)),
        )
    }

    fn list_tablespace_links(&self) -> io::Result<Vec<(String, PathBuf)>> {
        let names = list_names(&self.data_directory.join("pg_tblspc"))?;
        let links = names.iter().map(|name| format!("pg_tblspc/{name}"));
        Ok(Vec::from_iter(links.filter_map(|link| {
            let location = fs::read_link(self.data_directory.join(&link)).ok()?;
            Some((link, location))
        })))
    }

    /// Returns the guard's file in `subdirectory` for the segment at `path`.
    fn locate_own_file(&self, subdirectory: &str, path: &str) -> PathBuf {
        (self.map_directory.join(subdirectory)).join(path.replace('/', "-"))
    }

    /// Returns the paths of the segments for which the guard has a file in `subdirectory`.
    fn list_own_files(&self, subdirectory: &str) -> io::Result<BTreeSet<String>> {
        let names = list_names(&self.map_directory.join(subdirectory))?;
        Ok(names.iter().map(|name| name.replace('-', "/")).collect())
    }
}

fn format_provisional_link(location: &Path) -> String {
    format!(
        "{PROVISIONAL_PREFIX}{}",
        hash_path(&location.to_string_lossy()) >> 32
    )
}
