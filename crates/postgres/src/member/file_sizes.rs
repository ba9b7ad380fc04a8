//! Detects table, index and commit log files that are missing or shorter than they were.
//!
//! PostgreSQL takes a short file for a small table, and checksums cover no absent page. Replay restores
//! only what changed after the last checkpoint, and extends the file with empty pages. So the agent
//! records the files' sizes after each checkpoint, and compares them before the server starts. A
//! file may be shorter only if the WAL has a record that says so.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::context::{Context, DATA_DIRECTORY};
use super::control_data::{ControlData, read_control_data};
use super::identity::CONTROL_FILE;
use super::wal_files::WalFiles;
use crate::error::{IoContext, Result};
use crate::files::write_private_file;

/// Because of its name's prefix, `pg_basebackup` omits it and `pg_rewind` removes it.
pub(super) const RECORD_FILE: &str = "data/global/pgsql_tmp_clonesafe_file_sizes";
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const COMMIT_LOG_DIRECTORY: &str = "pg_xact";

/// Bytes by path, relative to the data directory.
type Sizes = BTreeMap<String, u64>;

/// Sizes that the files had after the checkpoint that began at `redo_lsn`.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Record {
    redo_lsn: u64,
    sizes: Sizes,
}

#[derive(Default)]
pub(super) struct FileSizeMonitor {
    /// The largest sizes since the last record, while they describe the running server's data.
    observed: Mutex<Option<Record>>,
}

impl FileSizeMonitor {
    /// Records the sizes after each checkpoint of a consistent server. Returns once a file is damaged.
    pub(super) async fn monitor_files(&self, context: &Context) {
        let mut checked_control_file = None;
        let mut has_found_damage = false;
        loop {
            let control_file = fs::read(context.get_path(CONTROL_FILE)).ok();
            let may_have_checkpoint = control_file != checked_control_file;
            match self
                .update_record(context, may_have_checkpoint, false)
                .await
            {
                // A file is removed before the record of its aborted transaction is flushed.
                Ok(true) if has_found_damage => return,
                Ok(true) => has_found_damage = true,
                Ok(false) => (has_found_damage, checked_control_file) = (false, control_file),
                Err(error) => tracing::warn!(%error, "cannot record the sizes of the data files"),
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Records the sizes of a server that was monitored and has stopped.
    pub(super) async fn record_final_sizes(&self, context: &Context) {
        if self.observed.lock().is_some()
            && let Err(error) = self.update_record(context, true, true).await
        {
            tracing::warn!(%error, "cannot record the sizes of the data files");
        }
    }

    /// Stops describing the data, which is about to be restarted or replaced.
    pub(super) fn forget_sizes(&self) {
        *self.observed.lock() = None;
    }

    /// Returns whether a file is damaged. The record then keeps its larger size for the next start.
    async fn update_record(
        &self,
        context: &Context,
        may_have_checkpoint: bool,
        is_final: bool,
    ) -> Result<bool> {
        // Read first, so that the WAL from its redo LSN explains whatever shrinks after the measurement.
        let control_data = match may_have_checkpoint {
            true => Some(read_control_data(context).await?),
            false => None,
        };
        let sizes = measure_files(context).await?;
        let observed = self.observed.lock().clone();
        let is_first = observed.is_none();
        let mut observed = observed.map_or_else(|| read_record(context), Ok)?;
        for (path, size) in &sizes {
            let largest_size = observed.sizes.entry(path.clone()).or_default();
            *largest_size = *size.max(largest_size);
        }
        *self.observed.lock() = Some(observed.clone());
        let is_due =
            |data: &ControlData| is_first || is_final || data.redo_lsn != observed.redo_lsn;
        let Some(control_data) = control_data.filter(is_due) else {
            return Ok(false);
        };
        if let Some(description) =
            find_short_file(context, &control_data, &observed, &sizes).await?
        {
            tracing::warn!("{description}");
            write_record(context, observed).await?;
            return Ok(true);
        }
        let record = Record {
            redo_lsn: control_data.redo_lsn,
            sizes,
        };
        write_record(context, record.clone()).await?;
        *self.observed.lock() = Some(record);
        Ok(false)
    }
}

/// Describes the damage of a stopped server's files, if there is any.
pub(super) async fn find_damage(
    context: &Context,
    control_data: &ControlData,
) -> Result<Option<String>> {
    let sizes = measure_files(context).await?;
    find_short_file(context, control_data, &read_record(context)?, &sizes).await
}

/// Describes the first file that is shorter than in `record`, without a WAL record that says so.
async fn find_short_file(
    context: &Context,
    control_data: &ControlData,
    record: &Record,
    sizes: &Sizes,
) -> Result<Option<String>> {
    let get_size = |path: &String| sizes.get(path).copied().unwrap_or(0);
    // An unlogged index is built before its initialization fork, so a record can have it.
    let is_unlogged = |path: &str| {
        let relation = path.split('.').next().unwrap_or_default();
        context
            .get_path(&format!("{DATA_DIRECTORY}/{relation}_init"))
            .exists()
    };
    let is_short = |(path, size): &(&String, &u64)| get_size(path) < **size && !is_unlogged(path);
    let mut short_files = record.sizes.iter().filter(is_short).peekable();
    if short_files.peek().is_none() {
        return Ok(None);
    }
    let wal_files = WalFiles::new(context, control_data);
    let Some(removals) = wal_files.list_removals(context, record.redo_lsn).await? else {
        tracing::warn!(
            "cannot check the sizes of the data files, because the WAL since their record is gone"
        );
        return Ok(None);
    };
    let damaged_file = short_files.find(|(path, _)| !is_explained(path, get_size(path), &removals));
    Ok(damaged_file.map(|(path, size)| {
        format!(
            "{DATA_DIRECTORY}/{path} has {} bytes instead of {size}",
            get_size(path)
        )
    }))
}

/// Returns whether a line of `pg_waldump` in `removals` lets the file at `path` have only `size` bytes.
fn is_explained(path: &str, size: u64, removals: &str) -> bool {
    let (relation, segment) = path.split_once('.').unwrap_or((path, "0"));
    let database_id = relation
        .strip_prefix("base/")
        .and_then(|rest| rest.split('/').next());
    // A relation's files have 1 GiB each, and its blocks 8 KiB.
    let block_count = (segment.parse::<u64>().unwrap_or(0) << 17) + (size >> 13);
    removals.lines().any(|line| {
        let words: Vec<&str> = line
            .split([' ', ';'])
            .filter(|word| !word.is_empty())
            .collect();
        let mut later_words = words.iter().skip_while(|word| **word != relation);
        match words.get(1).copied() {
            Some("CLOG") => path.starts_with(COMMIT_LOG_DIRECTORY),
            Some("Database") => {
                database_id.is_some_and(|id| words.contains(&format!("1663/{id}").as_str()))
            }
            // TRUNCATE base/5/16384 to 12 blocks
            Some("Storage") => later_words
                .nth(2)
                .is_some_and(|count| count.parse().unwrap_or(0) <= block_count),
            _ => later_words.next().is_some(),
        }
    })
}

fn read_record(context: &Context) -> Result<Record> {
    let path = context.get_path(RECORD_FILE);
    match fs::read(&path) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(Record::default()),
        bytes => Ok(
            serde_json::from_slice(&bytes.with_path("read", &path)?).unwrap_or_else(|error| {
                tracing::warn!(%error, "ignoring {RECORD_FILE}, which is damaged");
                Record::default()
            }),
        ),
    }
}

/// Syncs the files that have grown, so that a power loss leaves none below its recorded size.
async fn write_record(context: &Context, record: Record) -> Result<()> {
    let previous_sizes = read_record(context)?.sizes;
    let text = serde_json::to_vec(&record).expect("a record has only string keys");
    run_in_data_directory(context, move |directory| {
        let mut changed_files = record
            .sizes
            .iter()
            .filter(|(path, size)| previous_sizes.get(*path) != Some(size));
        changed_files.try_for_each(|(path, _)| {
            skip_missing(File::open(directory.join(path)))?.map_or(Ok(()), |file| file.sync_data())
        })
    })
    .await?;
    let (path, account) = (context.get_path(RECORD_FILE), context.account.clone());
    let write = tokio::task::spawn_blocking(move || write_private_file(&path, text, &account));
    write.await.with_path("write", RECORD_FILE)?
}

/// Returns the sizes of the commit log and of the main forks of logged relations.
async fn measure_files(context: &Context) -> Result<Sizes> {
    run_in_data_directory(context, |data_directory| {
        let list_names = |directory: &str| -> io::Result<BTreeSet<String>> {
            let entries = skip_missing(fs::read_dir(data_directory.join(directory)))?;
            let entries = entries.into_iter().flatten();
            entries
                .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
                .collect()
        };
        let is_number = |text: &str| text.bytes().all(|byte| byte.is_ascii_hexdigit());
        let databases = list_names("base")?
            .into_iter()
            .filter(|name| is_number(name));
        let directories = databases.map(|name| format!("base/{name}"));
        let mut sizes = Sizes::new();
        for directory in directories.chain(["global", COMMIT_LOG_DIRECTORY].map(str::to_owned)) {
            let names = list_names(&directory)?;
            for name in &names {
                let relation = name.split('.').next().unwrap_or_default();
                if !name.split('.').all(is_number) || names.contains(&format!("{relation}_init")) {
                    continue;
                }
                let path = format!("{directory}/{name}");
                if let Some(metadata) = skip_missing(data_directory.join(&path).metadata())? {
                    sizes.insert(path, metadata.len());
                }
            }
        }
        Ok(sizes)
    })
    .await
}

/// A running server removes files at any time.
fn skip_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

async fn run_in_data_directory<T: Send + 'static>(
    context: &Context,
    operation: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
) -> Result<T> {
    let directory = context.get_path(DATA_DIRECTORY);
    let result = tokio::task::spawn_blocking(move || operation(&directory)).await;
    let result = result.unwrap_or_else(|error| Err(error.into()));
    result.with_path("read the files in", context.get_path(DATA_DIRECTORY))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_record_about_the_file_explains_its_size() {
        let removals = "\
rmgr: Storage     len (rec/tot): 46/46, desc: TRUNCATE base/5/100 to 2 blocks flags 7
rmgr: Transaction len (rec/tot): 99/99, desc: COMMIT 2027-01-08; rels: base/5/200 base/5/201; inval msgs: 7
rmgr: Database    len (rec/tot): 38/38, desc: DROP dir 1663/16384";
        for (path, size, expected) in [
            ("base/5/100", 16384, true),
            ("base/5/100", 8192, false),
            ("base/5/100.1", 0, true),
            ("base/5/10", 0, false),
            ("base/5/201", 0, true),
            ("base/16384/7", 0, true),
            ("base/1638/7", 0, false),
            ("pg_xact/0000", 0, false),
        ] {
            assert_eq!(
                is_explained(path, size, removals),
                expected,
                "{path}, {size}"
            );
        }
    }
}
