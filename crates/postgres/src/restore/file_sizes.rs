//! Finds an incomplete copy of a single server's stopped directory, which has neither page maps nor a manifest.
//!
//! PostgreSQL would take a truncated file for a smaller table.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use clonesafe_page_guard::Store;
use serde::{Deserialize, Serialize};

use super::origin::BINDING_FILE;
use crate::account::Account;
use crate::error::{IoContext, PostgresError, Result};
use crate::files::write_private_file;
use crate::integrity::LOSS_ACCEPTANCE_FILE;

/// Has a [`StoppedData`] from a clean shutdown until the next start, and `null` otherwise.
const RECORD_FILE: &str = "clonesafe_file_sizes.json";
const CONTROL_FILE: &str = "global/pg_control";

#[derive(Deserialize, Serialize)]
struct StoppedData {
    control_file_hash: String,
    file_sizes: BTreeMap<String, u64>,
}

/// Records the files of a server that has shut down, and so has synced them. Does nothing after a crash.
pub(crate) fn record_file_sizes(data_directory: &Path, account: &Account) -> Result<()> {
    if data_directory.join("postmaster.pid").exists() {
        return Ok(());
    }
    write_record(
        data_directory,
        account,
        Some(&inspect_data(data_directory)?),
    )
}

/// Must precede the start of a server.
pub(super) fn clear_file_sizes(data_directory: &Path, account: &Account) -> Result<()> {
    write_record(data_directory, account, None)
}

/// Whether the record is other than `null`, which implies that the data has had a binding.
pub(super) fn has_file_sizes(data_directory: &Path) -> bool {
    fs::read(data_directory.join(RECORD_FILE)).is_ok_and(|bytes| bytes != b"null")
}

/// Refuses data that differs from its record. An earlier release's data has neither a binding nor a record.
pub(super) fn verify_file_sizes(data_directory: &Path) -> Result<()> {
    let marker_path = data_directory.join(LOSS_ACCEPTANCE_FILE);
    if (data_directory.join(BINDING_FILE).exists() || has_file_sizes(data_directory))
        && !marker_path.exists()
        && let Some(cause) = find_difference(data_directory)?
    {
        return Err(PostgresError::DamagedCopy { marker_path, cause });
    }
    Ok(())
}

fn find_difference(data_directory: &Path) -> Result<Option<String>> {
    let record = fs::read(data_directory.join(RECORD_FILE));
    let expected: StoppedData = match record.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)) {
        Ok(Some(expected)) => expected,
        Ok(None) => return Ok(None),
        Err(error) => return Ok(Some(format!("{RECORD_FILE}: {error}"))),
    };
    let actual = inspect_data(data_directory)?;
    if actual.control_file_hash != expected.control_file_hash {
        return Ok(Some(format!(
            "{CONTROL_FILE} is from another shutdown than {RECORD_FILE}"
        )));
    }
    Ok(expected
        .file_sizes
        .iter()
        .find_map(|(path, expected_size)| match actual.file_sizes.get(path) {
            None => Some(format!("{path} is missing")),
            Some(size) if size == expected_size => None,
            Some(size) => Some(format!(
                "{path} has {size} bytes instead of {expected_size}"
            )),
        }))
}

fn inspect_data(data_directory: &Path) -> Result<StoppedData> {
    let segments = Store::new(data_directory.to_owned(), false).list_all_segments();
    let sizes = segments
        .with_path("list", data_directory)?
        .into_iter()
        .filter_map(|segment| {
            let size = fs::metadata(data_directory.join(&segment.path)).ok()?.len();
            Some((segment.path, size))
        });
    let control_path = data_directory.join(CONTROL_FILE);
    let control_bytes = fs::read(&control_path).with_path("read", &control_path)?;
    Ok(StoppedData {
        control_file_hash: blake3::hash(&control_bytes).to_string(),
        file_sizes: sizes.collect(),
    })
}

fn write_record(
    data_directory: &Path,
    account: &Account,
    data: Option<&StoppedData>,
) -> Result<()> {
    let text = serde_json::to_string(&data).expect("the map's keys are strings");
    write_private_file(&data_directory.join(RECORD_FILE), text, account)
}
