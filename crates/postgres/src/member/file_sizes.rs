//! Measures table, index, commit log and multixact files, and stores what they must contain at least.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::context::{Context, DATA_DIRECTORY};
use super::removals::Removals;
use super::sync_failure;
use super::visibility_map::format_map_path;
use crate::error::{IoContext, PostgresError, Result};
use crate::files::write_private_file;

/// Because of its name's prefix, `pg_basebackup` omits it and `pg_rewind` removes it.
pub(super) const RECORD_FILE: &str = "data/global/pgsql_tmp_clonesafe_file_sizes";
pub(super) const COMMIT_LOG_DIRECTORY: &str = "pg_xact";
pub(super) const MULTIXACT_OFFSET_DIRECTORY: &str = "pg_multixact/offsets";
pub(super) const MULTIXACT_MEMBER_DIRECTORY: &str = "pg_multixact/members";
/// Longer than a tick of the clock that stamps files.
const TIMESTAMP_RESOLUTION: Duration = Duration::from_millis(50);

/// Bytes by path, relative to the data directory.
pub(super) type Sizes = BTreeMap<String, u64>;
pub(super) type Measurements = BTreeMap<String, Measurement>;

pub(super) struct Measurement {
    pub(super) size: u64,
    /// The last change of the file or its visibility map. `None` if that has just happened, so that another change could get the same time.
    pub(super) change_time: Option<(i64, i64)>,
}

impl Measurement {
    fn new(metadata: &Metadata) -> Self {
        let age = metadata
            .modified()
            .ok()
            .and_then(|time| time.elapsed().ok());
        let is_recent = age.is_some_and(|age| age < TIMESTAMP_RESOLUTION);
        Self {
            size: metadata.len(),
            change_time: (!is_recent).then(|| (metadata.ctime(), metadata.ctime_nsec())),
        }
    }
}

/// What the files had after the checkpoint that began at `redo_lsn`. Only `removals` and the WAL from
/// that LSN on can take any of it away.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Record {
    pub(super) redo_lsn: u64,
    pub(super) sizes: Sizes,
    /// The durable version of each page, by path and index.
    #[serde(default)]
    pub(super) page_versions: BTreeMap<String, Vec<u64>>,
    #[serde(default)]
    pub(super) removals: Removals,
}

pub(super) async fn read_record(context: &Context) -> Result<Option<Record>> {
    let path = context.get_path(RECORD_FILE);
    run_in_data_directory(context, move |_| {
        Ok(skip_missing(fs::read(path))?.and_then(|bytes| {
            serde_json::from_slice(&bytes)
                .inspect_err(
                    |error| tracing::warn!(%error, "ignoring {RECORD_FILE}, which is damaged"),
                )
                .ok()
        }))
    })
    .await
}

/// Syncs the files that differ from `synced_sizes`, so that a power loss leaves none below its
/// recorded size. After [`PostgresError::SyncFailed`], the server must stop at once.
pub(super) async fn write_record(
    context: &Context,
    record: Record,
    synced_sizes: Sizes,
) -> Result<()> {
    let [directory, record_path, failure_path] =
        [DATA_DIRECTORY, RECORD_FILE, sync_failure::RECORD_FILE].map(|name| context.get_path(name));
    let account = context.account.clone();
    let write = move || {
        let sizes = record.sizes.iter();
        for (path, _) in sizes.filter(|(path, size)| synced_sizes.get(*path) != Some(size)) {
            let path = directory.join(path);
            let file = skip_missing(File::open(&path)).with_path("open", &path)?;
            if let Some(Err(cause)) = file.map(|file| file.sync_data()) {
                // The caller may have been cancelled by a shutdown, which makes a checkpoint.
                let redo_lsn = record.redo_lsn;
                if let Err(error) =
                    write_private_file(&failure_path, redo_lsn.to_string(), &account)
                {
                    tracing::warn!(%error, "cannot record a failed sync");
                }
                return Err(PostgresError::SyncFailed {
                    path,
                    cause,
                    redo_lsn,
                });
            }
        }
        let text = serde_json::to_vec(&record).with_path("write", &record_path)?;
        write_private_file(&record_path, text, &account)
    };
    (tokio::task::spawn_blocking(write).await).with_path("write", RECORD_FILE)?
}

/// Returns the sizes of the commit log, of the multixact files and of the main forks of logged relations.
pub(super) async fn measure_files(context: &Context) -> Result<Measurements> {
    run_in_data_directory(context, |data_directory| {
        let list_names = |directory: &str| -> io::Result<BTreeSet<String>> {
            let entries = skip_missing(fs::read_dir(data_directory.join(directory)))?;
            let entries = entries.into_iter().flatten();
            entries
                .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
                .collect()
        };
        let is_number = |text: &str| text.bytes().all(|byte| byte.is_ascii_hexdigit());
        let list_paths = |directory: &str, is_included: &dyn Fn(&str) -> bool| {
            let names = list_names(directory)?.into_iter();
            let names = names.filter(|name| is_included(name));
            io::Result::Ok(Vec::from_iter(
                names.map(|name| format!("{directory}/{name}")),
            ))
        };
        let mut directories = list_paths("base", &is_number)?;
        for tablespace in list_paths("pg_tblspc", &is_number)? {
            // Servers of other major versions can share the tablespace's directory.
            let version = fs::read_to_string(data_directory.join("PG_VERSION"))?;
            let prefix = format!("PG_{}_", version.trim());
            for directory in list_paths(&tablespace, &|name| name.starts_with(&prefix))? {
                directories.extend(list_paths(&directory, &is_number)?);
            }
        }
        let logs = [
            COMMIT_LOG_DIRECTORY,
            MULTIXACT_OFFSET_DIRECTORY,
            MULTIXACT_MEMBER_DIRECTORY,
        ];
        directories.extend(["global"].into_iter().chain(logs).map(str::to_owned));
        let mut files = Measurements::new();
        for directory in directories {
            let names = list_names(&directory)?;
            for name in &names {
                let relation = name.split('.').next().unwrap_or_default();
                if !name.split('.').all(is_number) || names.contains(&format!("{relation}_init")) {
                    continue;
                }
                let path = format!("{directory}/{name}");
                let measure_file = |path: &str| {
                    let metadata = skip_missing(data_directory.join(path).metadata())?;
                    io::Result::Ok(metadata.as_ref().map(Measurement::new))
                };
                let Some(mut file) = measure_file(&path)? else {
                    continue;
                };
                if names.contains(&format_map_path(name))
                    && let Some(map) = measure_file(&format_map_path(&path))?
                {
                    let times = file.change_time.zip(map.change_time);
                    file.change_time = times.map(|(own, other)| own.max(other));
                }
                files.insert(path, file);
            }
        }
        Ok(files)
    })
    .await
}

/// A running server removes files at any time.
pub(super) fn skip_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

pub(super) async fn run_in_data_directory<T: Send + 'static>(
    context: &Context,
    operation: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
) -> Result<T> {
    let directory = context.get_path(DATA_DIRECTORY);
    let result = tokio::task::spawn_blocking(move || operation(&directory)).await;
    let result = result.unwrap_or_else(|error| Err(error.into()));
    result.with_path("read the files in", context.get_path(DATA_DIRECTORY))
}
