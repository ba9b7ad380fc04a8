//! Compares data without page maps with the sizes and page versions that release 0.2.0 recorded.
//!
//! The first maps accept the files as they are, and no peer confirms them while the cluster has no primary.
//! A size or a version may decrease only if a WAL record has truncated or dropped that file.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

use clonesafe_page_guard::{Store, is_unreadable, parse_relation_path};
use serde::Deserialize;

use super::confirmation::parse_page_lsn;
use super::context::{Context, DATA_DIRECTORY};
use super::removal_records::list_removal_records;
use super::wal_files::{PAGE_BYTES, WalFiles};
use crate::error::{IoContext, Result};
use crate::files::remove_path;
use crate::integrity::{FAILED_SYNC_FILE, locate_legacy_record};

const COMMIT_LOG_DIRECTORY: &str = "pg_xact";
const MULTIXACT_DIRECTORIES: [&str; 2] = ["pg_multixact/offsets", "pg_multixact/members"];
const COMMITTED_STATUS: u8 = 1;
const PAGES_PER_RELATION_FILE: u64 = 1 << 17;

/// What the files had after the checkpoint that began at `redo_lsn`, by path in the data directory.
#[derive(Deserialize)]
struct Record {
    redo_lsn: u64,
    sizes: BTreeMap<String, u64>,
    #[serde(default)]
    page_versions: BTreeMap<String, Vec<u64>>,
    /// By the path of a relation or a directory.
    #[serde(default)]
    removals: BTreeMap<String, Vec<Removal>>,
}

#[derive(Deserialize)]
struct Removal {
    /// How many blocks remain, or `None` if a relation is dropped.
    block_count: Option<u64>,
}

impl Record {
    /// Returns the path and the index of each file's first page that is missing or has a lower version.
    fn list_regressed_pages(&self, directory: &Path) -> io::Result<Vec<(String, u64)>> {
        let mut pages = Vec::new();
        for (path, recorded_size) in &self.sizes {
            // An unlogged index is built before its initialization fork, so the record can have it.
            let fork_path = directory.join(format!("{}_init", split_path(path).0));
            // An interrupted start can have removed the visibility maps.
            if *recorded_size == 0 || fork_path.exists() || path.ends_with("_vm") {
                continue;
            }
            let index = match File::open(directory.join(path)) {
                Err(cause) if cause.kind() == ErrorKind::NotFound => Some(0),
                file => self.find_regressed_page(path, &file?)?,
            };
            pages.extend(index.map(|index| (path.clone(), index)));
        }
        Ok(pages)
    }

    fn find_regressed_page(&self, path: &str, file: &File) -> io::Result<Option<u64>> {
        let (size, mut bytes) = (file.metadata()?.len(), [0; 8192]);
        let versions = self.page_versions.get(path).into_iter().flatten();
        for (index, version) in (0..size / PAGE_BYTES).zip(versions) {
            match file.read_exact_at(&mut bytes, index * PAGE_BYTES) {
                Ok(()) if compute_version(path, &bytes) < *version => return Ok(Some(index)),
                Err(cause) if !is_unreadable(&cause) => return Err(cause),
                _ => {}
            }
        }
        Ok((size < self.sizes[path]).then_some(size / PAGE_BYTES))
    }

    fn is_page_removed(&self, path: &str, index: u64) -> bool {
        let (relation, first_block) = split_path(path);
        // A database's removal is recorded under its directory in the default tablespace.
        let directory = match parse_relation_path(path) {
            Some([_, database_id, _]) => &format!("base/{database_id}"),
            None => get_directory(path),
        };
        let removals = [relation, directory].map(|key| self.removals.get(key));
        let mut removals = removals.into_iter().flatten().flatten();
        removals.any(|removal| removal.block_count.unwrap_or(0) <= first_block + index)
    }

    /// Adds the removal in `line` of `pg_waldump`.
    fn add_removal(&mut self, line: &str) -> Option<()> {
        let description = line.split_once(" desc: ")?.1;
        let words = Vec::from_iter(description.split_whitespace());
        let (paths, block_count) = match (line.split_whitespace().nth(1)?, &words[..]) {
            ("CLOG", _) => (COMMIT_LOG_DIRECTORY.to_owned(), Some(0)),
            ("MultiXact", _) => (MULTIXACT_DIRECTORIES.join(" "), Some(0)),
            ("Storage", [_, path, "to", count, ..]) => ((*path).to_owned(), count.parse().ok()),
            // Replay of a copy first removes its target. The word names a tablespace and a database.
            ("Database", [.., word]) => (format!("base/{}", word.split_once('/')?.1), Some(0)),
            _ => {
                let paths = description.split_once(" rels:")?.1.split(';').next()?;
                (paths.to_owned(), None)
            }
        };
        for path in paths.split_whitespace() {
            let removals = self.removals.entry(path.to_owned()).or_default();
            removals.push(Removal { block_count });
        }
        Some(())
    }

    /// Adds the removals in the WAL of all timelines, and returns whether that WAL begins by `redo_lsn`.
    async fn search_wal(&mut self, context: &Context, files: &WalFiles) -> Result<bool> {
        for line in list_removal_records(context, files, 0, self.redo_lsn).await? {
            self.add_removal(&line);
        }
        let mut lsns = files.list_written_segments().await?.into_values().flatten();
        Ok(lsns.any(|lsn| lsn <= self.redo_lsn))
    }
}

/// Describes a page that the stopped server in `store` has lost since release 0.2.0 recorded it, and that
/// replay from `redo_lsn` may not restore.
pub(super) async fn find_loss_before_upgrade(
    context: &Context,
    store: &Store,
    wal_files: &WalFiles,
    redo_lsn: u64,
) -> Result<Option<String>> {
    let Some(path) = locate_legacy_record(store)? else {
        return Ok(None);
    };
    let failure_path = store.data_directory.join(FAILED_SYNC_FILE);
    if failure_path.exists() && fs::read_to_string(&failure_path).ok() != Some(redo_lsn.to_string())
    {
        return Ok(Some(
            "a checkpoint has completed after a failed sync".to_owned(),
        ));
    }
    remove_path(&failure_path)?;
    if !path.exists() {
        return Ok(None);
    }
    let directory = store.data_directory.clone();
    let compare_files = move || -> io::Result<_> {
        let Ok(record) = serde_json::from_slice::<Record>(&fs::read(&path)?) else {
            tracing::warn!("ignoring {}, which is damaged", path.display());
            return Ok(None);
        };
        Ok(Some((record.list_regressed_pages(&directory)?, record)))
    };
    let result = tokio::task::spawn_blocking(compare_files).await;
    let result = result.expect("a check does not panic");
    let Some((mut pages, mut record)) = result.with_path("check", &store.data_directory)? else {
        return Ok(None);
    };
    if !pages.is_empty() && !record.search_wal(context, wal_files).await? {
        tracing::warn!("cannot check the data files, because the WAL since their record is gone");
        return Ok(None);
    }
    pages.retain(|(path, index)| !record.is_page_removed(path, *index));
    Ok(pages.first().map(|(path, index)| {
        format!("page {index} of {DATA_DIRECTORY}/{path} is missing, zeroed, or older than it was")
    }))
}

/// Returns the relation's path, and the relation's block at which the file at `path` starts.
fn split_path(path: &str) -> (&str, u64) {
    let (relation, number) = path.split_once('.').unwrap_or((path, "0"));
    let number: u32 = number.parse().unwrap_or(0);
    (relation, u64::from(number) * PAGES_PER_RELATION_FILE)
}

fn get_directory(path: &str) -> &str {
    path.rsplit_once('/').unwrap_or_default().0
}

/// Returns a commit log page's commit count, a multixact page's nonzero byte count, or a relation page's LSN.
fn compute_version(path: &str, bytes: &[u8; 8192]) -> u64 {
    let directory = get_directory(path);
    if directory == COMMIT_LOG_DIRECTORY {
        let statuses = (bytes.iter()).flat_map(|byte| [0, 2, 4, 6].map(|shift| byte >> shift & 3));
        statuses
            .map(|status| u64::from(status == COMMITTED_STATUS))
            .sum()
    } else if MULTIXACT_DIRECTORIES.contains(&directory) {
        bytes.iter().map(|byte| u64::from(*byte != 0)).sum()
    } else {
        parse_page_lsn(bytes)
    }
}
