//! A data directory and its maps.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{env, fs, io};

use crate::error::{Result, skip_missing};
use crate::layout::{MAP_DIRECTORY, classify_file, is_guarded_directory, is_volatile_file};
use crate::map::open_file;
use crate::page::Versioning;
use crate::recent_writes::RecentWrites;
use crate::segment::Segment;

const DATA_VARIABLE: &str = "CLONESAFE_GUARD_DATA_DIRECTORY";
const MAP_VARIABLE: &str = "CLONESAFE_GUARD_MAP_DIRECTORY";
const TABLE_VARIABLE: &str = "CLONESAFE_GUARD_RECENT_WRITES";
const CHECKSUM_VARIABLE: &str = "CLONESAFE_GUARD_HAS_CHECKSUMS";

#[derive(Clone, Debug)]
pub struct Store {
    pub data_directory: PathBuf,
    /// A map's name is its segment's path, with hyphens for slashes.
    pub map_directory: PathBuf,
    /// The table in memory that a server shares with its agent.
    pub recent_writes: Option<Arc<File>>,
    has_checksums: bool,
}

impl Store {
    pub fn new(data_directory: PathBuf, has_checksums: bool) -> Self {
        Self {
            map_directory: data_directory.join(MAP_DIRECTORY),
            data_directory,
            recent_writes: None,
            has_checksums,
        }
    }

    /// Returns the environment that activates the preloaded library for this store. The program must
    /// inherit the descriptor of `recent_writes`.
    pub fn list_variables(&self) -> [(&'static str, OsString); 4] {
        let table_path = self
            .recent_writes
            .as_ref()
            .map(|file| format!("/proc/self/fd/{}", file.as_raw_fd()));
        [
            (DATA_VARIABLE, self.data_directory.clone().into()),
            (MAP_VARIABLE, self.map_directory.clone().into()),
            (TABLE_VARIABLE, table_path.unwrap_or_default().into()),
            (CHECKSUM_VARIABLE, self.has_checksums.to_string().into()),
        ]
    }

    pub(crate) fn read_environment() -> Option<Self> {
        let table_path = env::var_os(TABLE_VARIABLE).filter(|path| !path.is_empty());
        let table = table_path.map(|path| File::options().read(true).write(true).open(path));
        Some(Self {
            recent_writes: table
                .map(|file| Arc::new(file.expect("the table's descriptor is inherited"))),
            data_directory: env::var_os(DATA_VARIABLE)?.into(),
            map_directory: env::var_os(MAP_VARIABLE)?.into(),
            has_checksums: env::var_os(CHECKSUM_VARIABLE)? == "true",
        })
    }

    /// Returns the file that has the path of a segment in which a running server had damage.
    pub fn get_report_path(&self) -> PathBuf {
        self.map_directory.join("report")
    }

    /// Makes the next start read the segment at `path`.
    pub fn write_report(&self, path: &str) -> io::Result<()> {
        let file = open_file(&self.get_report_path(), true)?;
        // No other report may replace this one, which no check can repeat.
        if io::read_to_string(&file).is_ok_and(|text| text.trim_end() == MAP_DIRECTORY) {
            return Ok(());
        }
        // One write replaces a longer path too.
        file.write_all_at(format!("{path:128}").as_bytes(), 0)?;
        file.sync_data()
    }

    /// Returns `None` unless `path`, relative to the data directory, is that of a guarded file.
    pub fn locate_segment(&self, path: &str) -> Option<Segment> {
        let (versioning, first_block) = classify_file(path)?;
        let is_checksummed = self.has_checksums && versioning == Versioning::Lsn;
        Some(Segment {
            path: path.to_owned(),
            data_path: self.data_directory.join(path),
            map_path: self.map_directory.join(path.replace('/', "-")),
            versioning,
            recent_writes: RecentWrites::new(self.recent_writes.clone(), path),
            is_volatile: is_volatile_file(path),
            first_checksummed_block: is_checksummed.then_some(first_block),
        })
    }

    /// Returns the segments that have a map or a file.
    pub fn list_all_segments(&self) -> io::Result<Vec<Segment>> {
        let version = fs::read_to_string(self.data_directory.join("PG_VERSION"))?;
        let tablespace_prefix = format!("PG_{}_", version.trim());
        let (mut paths, mut directories) = (self.list_mapped_paths()?, vec![String::new()]);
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
        Ok(self.locate_segments(&paths))
    }

    /// Checks the size of each segment whose path starts with `prefix`.
    pub fn check_sizes(&self, prefix: &str) -> Result<()> {
        let mut paths = self.list_mapped_paths()?;
        paths.retain(|path| path.starts_with(prefix));
        (self.locate_segments(&paths).iter()).try_for_each(Segment::check_size)
    }

    /// Fails if any map is behind the recent writes. It reads no page.
    pub fn check_maps(&self) -> Result<()> {
        for segment in self.list_all_segments()? {
            let indexes = 0..segment.count_pages()? + 1;
            segment.check_entries(indexes.clone(), &vec![0; indexes.len()])?;
        }
        Ok(())
    }

    /// Returns the path of the link to the tablespace at `location`.
    pub(crate) fn find_tablespace_link(&self, location: &Path) -> io::Result<Option<String>> {
        let names = list_names(&self.data_directory.join("pg_tblspc"))?;
        let mut paths = names.iter().map(|name| format!("pg_tblspc/{name}"));
        Ok(paths.find(|path| {
            fs::read_link(self.data_directory.join(path)).is_ok_and(|target| target == location)
        }))
    }

    fn list_mapped_paths(&self) -> io::Result<BTreeSet<String>> {
        let names = list_names(&self.map_directory)?;
        Ok(names.iter().map(|name| name.replace('-', "/")).collect())
    }

    fn locate_segments(&self, paths: &BTreeSet<String>) -> Vec<Segment> {
        Vec::from_iter(paths.iter().filter_map(|path| self.locate_segment(path)))
    }
}

fn list_names(directory: &Path) -> io::Result<Vec<String>> {
    let entries = skip_missing(fs::read_dir(directory))?.into_iter().flatten();
    (entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))).collect()
}
