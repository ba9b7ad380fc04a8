//! Repairs a control file that has reverted to an earlier clean shutdown.
//!
//! A single server would replay nothing, overwrite the later WAL and reuse its transaction IDs. A member
//! starts as a standby, which always replays.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::control_data::ControlData;
use super::identity::{MAX_CONTROL_BYTES, find_checksum_offset};
use super::wal_files::WalFiles;
use super::wal_reader::WalReader;
use crate::error::{IoContext, Result};

/// The offset of `ControlFileData.state`, and its value `DB_IN_PRODUCTION`.
const STATE_OFFSET: usize = 16;
const IN_PRODUCTION_STATE: u32 = 6;

/// Makes the next server on `data_directory` run crash recovery if a WAL record follows the shutdown
/// checkpoint in `control_data`. No server may be running.
pub(crate) fn repair_control_state(
    data_directory: &Path,
    control_data: &ControlData,
) -> Result<()> {
    if !control_data.is_shut_down {
        return Ok(());
    }
    let wal_directory = data_directory.join("pg_wal");
    let files = WalFiles::open_directory(wal_directory.clone(), control_data.wal_segment_bytes);
    let timelines = [(control_data.checkpoint_timeline, 0)];
    let result = WalReader::new(&files, &timelines).has_next_record(control_data.checkpoint_lsn);
    if !result.with_path("read", &wal_directory)? {
        return Ok(());
    }
    let path = data_directory.join("global/pg_control");
    tracing::warn!(path = %path.display(), "WAL follows the control file's shutdown checkpoint; forcing crash recovery");
    write_production_state(&path).with_path("write", &path)
}

/// Writes one sector, which is atomic, and keeps the page guard's stamp in it.
fn write_production_state(path: &Path) -> io::Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    let mut bytes = [0; MAX_CONTROL_BYTES];
    file.read_exact_at(&mut bytes, 0)?;
    let checksum_offset =
        find_checksum_offset(&bytes).ok_or_else(|| io::Error::other("its checksum is invalid"))?;
    bytes[STATE_OFFSET..][..size_of::<u32>()].copy_from_slice(&IN_PRODUCTION_STATE.to_ne_bytes());
    let checksum = crc_fast::crc32_iscsi(&bytes[..checksum_offset]);
    bytes[checksum_offset..][..size_of::<u32>()].copy_from_slice(&checksum.to_ne_bytes());
    file.write_all_at(&bytes, 0)?;
    file.sync_data()
}
