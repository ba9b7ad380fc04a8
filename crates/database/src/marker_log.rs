//! Writes each marker to the node's disk before its commit is acknowledged.
//!
//! Every write is synced, because the power loss that takes the database's data can take the node's cache
//! too. Each connection has its own record, because they learn of commits out of WAL order.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use aws_lc_rs::digest::{SHA256, digest};
use tokio::sync::Mutex;

use crate::marker_file::SavedMarker;

const FILE_NAME: &str = "commit-markers";
/// Four fields of 8 bytes, and their SHA-256. A record lies within one sector.
const RECORD_BYTES: usize = 64;
/// A stalled disk delays each commit by this much, and does not stop it.
const WRITE_TIMEOUT: Duration = Duration::from_millis(250);

/// The pools of a process share the file.
static NEXT_RECORD_INDEX: AtomicUsize = AtomicUsize::new(0);

pub(crate) struct MarkerLog {
    file: Arc<File>,
    first_index: usize,
    /// One for each connection. A write that outlasts its timeout still holds it.
    write_locks: Vec<Arc<Mutex<()>>>,
}

impl MarkerLog {
    /// Also returns the stored markers. A power loss can have left records that are not valid.
    pub(crate) fn open_file(
        directory: &Path,
        writer_count: usize,
    ) -> io::Result<(Self, Vec<SavedMarker>)> {
        let (path, mut options) = (directory.join(FILE_NAME), File::options());
        let file = options
            .write(true)
            .create(true)
            .mode(0o600)
            .custom_flags(libc::O_DSYNC)
            .open(&path)?;
        File::open(directory)?.sync_all()?;
        let bytes = std::fs::read(&path)?;
        let records = bytes.as_chunks().0.iter();
        let log = Self {
            file: Arc::new(file),
            first_index: NEXT_RECORD_INDEX.fetch_add(writer_count, Ordering::Relaxed),
            write_locks: (0..writer_count).map(|_| Arc::default()).collect(),
        };
        Ok((log, records.filter_map(decode_record).collect()))
    }

    pub(crate) async fn write_marker(
        &self,
        writer_index: usize,
        marker: SavedMarker,
    ) -> io::Result<()> {
        let offset = ((self.first_index + writer_index) * RECORD_BYTES) as u64;
        let write = async {
            let lock = Arc::clone(&self.write_locks[writer_index]);
            let (guard, file) = (lock.lock_owned().await, Arc::clone(&self.file));
            let write_record = move || {
                let _guard = guard;
                file.write_all_at(&encode_record(marker), offset)
            };
            tokio::task::spawn_blocking(write_record).await?
        };
        tokio::time::timeout(WRITE_TIMEOUT, write).await?
    }
}

fn encode_record(marker: SavedMarker) -> Vec<u8> {
    let fields = [
        marker.writer_id,
        marker.sequence,
        marker.restored_at_us,
        marker.cluster_id,
    ]
    .map(i64::to_le_bytes);
    let fields = fields.as_flattened();
    [fields, digest(&SHA256, fields).as_ref()].concat()
}

fn decode_record(record: &[u8; RECORD_BYTES]) -> Option<SavedMarker> {
    let read_field = |index: usize| i64::from_le_bytes(record.as_chunks().0[index]);
    let marker = SavedMarker {
        writer_id: read_field(0),
        sequence: read_field(1),
        restored_at_us: read_field(2),
        cluster_id: read_field(3),
    };
    (encode_record(marker) == record).then_some(marker)
}
