//! Keeps a node's commit markers on its own disk. A write is acknowledged only after its marker's sync,
//! because the power loss that takes the database's data can take the node's cache too.
//!
//! Each connection has its own record, because connections learn of commits out of WAL order. One thread
//! writes all records, so the commits that return during one sync share the next.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use aws_lc_rs::digest::{SHA256, digest};
use parking_lot::Mutex;
use tokio::sync::{SetOnce, watch};

use crate::DatabaseError;

const FILE_NAME: &str = "commit-markers";
/// Release 0.2.0 also keeps its latest marker in this file.
const IMPORTED_FILE_NAME: &str = "commit-marker.json";
/// Four fields of 8 bytes, and their SHA-256. A record lies within one sector.
const RECORD_BYTES: usize = 64;
/// The delay of a marker whose sync nothing awaits.
const BACKGROUND_SYNC_INTERVAL: Duration = Duration::from_secs(1);

static WRITE_ERROR: SetOnce<DatabaseError> = SetOnce::const_new();

type Record = [u8; RECORD_BYTES];

/// The marker of a commit, and the last restore before it.
#[derive(Clone, Copy, serde::Deserialize)]
pub(crate) struct SavedMarker {
    pub(crate) writer_id: i64,
    pub(crate) sequence: i64,
    pub(crate) restored_at_us: i64,
    /// 0 in a file from before the database had an ID.
    #[serde(default)]
    pub(crate) cluster_id: i64,
}

pub(crate) struct MarkerLog {
    /// The markers of earlier processes.
    pub(crate) inherited_markers: Vec<SavedMarker>,
    content: Mutex<Content>,
    synced_revision: watch::Sender<u64>,
    /// Set while the records are written and synced.
    sync_start_time: Mutex<Option<Instant>>,
    next_record_index: AtomicUsize,
    sync_thread: OnceLock<Thread>,
}

#[derive(Clone)]
struct Content {
    records: Vec<Record>,
    revision: u64,
}

/// Completes when a marker cannot be synced. The node acknowledges no further write, and must exit.
pub async fn wait_for_marker_failure() -> DatabaseError {
    WRITE_ERROR.wait().await.clone()
}

impl MarkerLog {
    /// The log lasts until the process exits.
    pub(crate) fn open_directory(directory: &Path) -> Result<&'static Self, DatabaseError> {
        let name = directory.display().to_string();
        let describe_error =
            move |error| DatabaseError::UnusableMarkers(format!("{name}: {error}"));
        let (file, records) = open_file(directory).map_err(&describe_error)?;
        let log: &Self = Box::leak(Box::new(Self {
            inherited_markers: read_stored_markers(directory).map_err(&describe_error)?,
            content: Mutex::new(Content {
                records,
                revision: 0,
            }),
            synced_revision: watch::Sender::new(0),
            sync_start_time: Mutex::default(),
            next_record_index: AtomicUsize::new(0),
            sync_thread: OnceLock::new(),
        }));
        let sync_thread = thread::spawn(move || {
            let _ = WRITE_ERROR.set(describe_error(log.sync_until_failure(&file)));
        });
        log.sync_thread.get_or_init(|| sync_thread.thread().clone());
        Ok(log)
    }

    /// Returns once every marker that was stored so far is on the disk.
    pub(crate) async fn sync_markers(&self) {
        let revision = self.content.lock().revision;
        self.sync_thread.wait().unpark();
        let mut synced_revision = self.synced_revision.subscribe();
        let result = synced_revision.wait_for(|synced| *synced >= revision).await;
        result.expect("the log holds the sender");
    }

    /// Returns how long the running sync has taken so far.
    pub(crate) fn get_sync_duration(&self) -> Option<Duration> {
        self.sync_start_time.lock().map(|time| time.elapsed())
    }

    /// Returns an unused index.
    pub(crate) fn allocate_record(&self) -> usize {
        self.next_record_index.fetch_add(1, Ordering::Relaxed)
    }

    pub(crate) fn store_marker(&self, record_index: usize, marker: SavedMarker) {
        let record = encode_record(marker);
        let mut content = self.content.lock();
        if content.records.len() <= record_index {
            content.records.resize(record_index + 1, [0; RECORD_BYTES]);
        }
        content.records[record_index] = record;
        content.revision += 1;
    }

    fn sync_until_failure(&self, file: &File) -> io::Error {
        loop {
            thread::park_timeout(BACKGROUND_SYNC_INTERVAL);
            let Content { records, revision } = self.content.lock().clone();
            if revision > *self.synced_revision.borrow() {
                *self.sync_start_time.lock() = Some(Instant::now());
                if let Err(error) = write_records(file, &records) {
                    return error;
                }
                *self.sync_start_time.lock() = None;
                self.synced_revision.send_replace(revision);
            }
        }
    }
}

fn open_file(directory: &Path) -> io::Result<(File, Vec<Record>)> {
    let records = read_records(directory)?;
    let mut options = File::options();
    let file = (options.write(true).create(true).mode(0o600)).open(directory.join(FILE_NAME))?;
    write_records(&file, &records)?;
    File::open(directory)?.sync_all()?;
    ignore_missing_file(fs::remove_file(directory.join(IMPORTED_FILE_NAME)))?;
    Ok((file, records))
}

fn write_records(file: &File, records: &[Record]) -> io::Result<()> {
    file.write_all_at(records.as_flattened(), 0)?;
    file.sync_data()
}

/// Returns the valid markers in the state directory of a node.
pub(crate) fn read_stored_markers(directory: &Path) -> io::Result<Vec<SavedMarker>> {
    Ok(read_records(directory)?
        .iter()
        .filter_map(decode_record)
        .collect())
}

/// A power loss can have left records that are not valid.
fn read_records(directory: &Path) -> io::Result<Vec<Record>> {
    let read_file = |name| ignore_missing_file(fs::read(directory.join(name)));
    let mut records = read_file(FILE_NAME)?
        .unwrap_or_default()
        .as_chunks()
        .0
        .to_vec();
    if let Some(json) = read_file(IMPORTED_FILE_NAME)? {
        let marker: Option<SavedMarker> = serde_json::from_slice(&json)?;
        records.extend(marker.map(encode_record));
    }
    Ok(records)
}

fn ignore_missing_file<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn encode_record(marker: SavedMarker) -> Record {
    let fields = [
        marker.writer_id,
        marker.sequence,
        marker.restored_at_us,
        marker.cluster_id,
    ]
    .map(i64::to_le_bytes);
    let fields = fields.as_flattened();
    let bytes = [fields, digest(&SHA256, fields).as_ref()].concat();
    std::array::from_fn(|index| bytes[index])
}

fn decode_record(record: &Record) -> Option<SavedMarker> {
    let read_field = |index: usize| i64::from_le_bytes(record.as_chunks().0[index]);
    let marker = SavedMarker {
        writer_id: read_field(0),
        sequence: read_field(1),
        restored_at_us: read_field(2),
        cluster_id: read_field(3),
    };
    (encode_record(marker) == *record).then_some(marker)
}
