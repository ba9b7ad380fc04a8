//! Finds a change to a single server's stopped directory, or an incomplete copy of it.
//!
//! PostgreSQL would take a truncated file for a smaller table, and a zeroed page for an unused one.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fs, io};

use clonesafe_page_guard::{Store, is_volatile_file, skip_missing};

use crate::account::Account;
use crate::error::{IoContext, PostgresError, Result};
use crate::files::write_private_file;
use crate::integrity::{LOSS_ACCEPTANCE_FILE, visit_segments};

/// Has a [`StoppedData`] from a clean shutdown until the next start, and `null` otherwise.
const RECORD_FILE: &str = "clonesafe_file_hashes.json";
const CONTROL_FILE: &str = "global/pg_control";

/// Each file's size and hash, by its path in the data directory.
type StoppedData = BTreeMap<String, (u64, String)>;

/// Records the files of a server that has shut down, and so has synced them. Does nothing after a crash.
pub(crate) fn record_file_hashes(data_directory: &Path, account: &Account) -> Result<()> {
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
pub(super) fn clear_file_hashes(data_directory: &Path, account: &Account) -> Result<()> {
    write_record(data_directory, account, None)
}

/// Whether the record is other than `null`, which implies that the data has had a binding.
pub(crate) fn has_file_hashes(data_directory: &Path) -> bool {
    fs::read(data_directory.join(RECORD_FILE)).is_ok_and(|bytes| bytes != b"null")
}

/// Refuses data that differs from its record, or has none, unless the operator has accepted that.
pub(crate) fn verify_file_hashes(data_directory: &Path) -> Result<()> {
    let marker_path = data_directory.join(LOSS_ACCEPTANCE_FILE);
    if marker_path.exists() {
        return Ok(());
    }
    let record = fs::read(data_directory.join(RECORD_FILE));
    let cause =
        match record.and_then(|bytes| Ok(serde_json::from_slice::<Option<StoppedData>>(&bytes)?)) {
            Ok(Some(expected)) => {
                let actual = inspect_data(data_directory)?;
                if actual.get(CONTROL_FILE) == expected.get(CONTROL_FILE) {
                    if let Some(cause) = find_difference(&expected, &actual) {
                        return Err(PostgresError::DamagedCopy { marker_path, cause });
                    }
                    let extra_path = actual.keys().find(|path| !expected.contains_key(*path));
                    return extra_path.map_or(Ok(()), |path| {
                        let cause = format!("{path} did not exist at the shutdown");
                        Err(PostgresError::MixedCopy { marker_path, cause })
                    });
                }
                format!("{CONTROL_FILE} is from another shutdown than {RECORD_FILE}")
            }
            Ok(None) => "its server was running or had crashed".to_owned(),
            Err(error) => {
                format!("{RECORD_FILE}, which release 0.2.0 does not write, is unusable: {error}")
            }
        };
    Err(PostgresError::UnverifiableCopy { marker_path, cause })
}

fn find_difference(expected: &StoppedData, actual: &StoppedData) -> Option<String> {
    // No shutdown syncs a volatile file, and no server reads an earlier one's.
    let mut durable_files = expected.iter().filter(|(path, _)| !is_volatile_file(path));
    durable_files.find_map(
        |(path, (expected_size, expected_hash))| match actual.get(path) {
            None => Some(format!("{path} is missing")),
            Some((size, _)) if size != expected_size => Some(format!(
                "{path} has {size} bytes instead of {expected_size}"
            )),
            Some((_, hash)) => {
                (hash != expected_hash).then(|| format!("{path} has changed since the shutdown"))
            }
        },
    )
}

fn inspect_data(data_directory: &Path) -> Result<StoppedData> {
    let store = Store::new(data_directory.to_owned(), false);
    let results = visit_segments(&store, |segment| hash_file(&segment.data_path))?.into_iter();
    let results = results.map(|(segment, result)| (segment.path, result));
    let control_result = hash_file(&data_directory.join(CONTROL_FILE));
    let mut data = StoppedData::new();
    for (path, result) in results.chain([(CONTROL_FILE.to_owned(), control_result)]) {
        let entry = skip_missing(result).with_path("read", data_directory.join(&path))?;
        data.extend(entry.map(|entry| (path, entry)));
    }
    Ok(data)
}

fn hash_file(path: &Path) -> io::Result<(u64, String)> {
    let mut hasher = blake3::Hasher::new();
    hasher.update_reader(fs::File::open(path)?)?;
    Ok((hasher.count(), hasher.finalize().to_string()))
}

fn write_record(
    data_directory: &Path,
    account: &Account,
    data: Option<&StoppedData>,
) -> Result<()> {
    let text = serde_json::to_string(&data).expect("the map's keys are strings");
    write_private_file(&data_directory.join(RECORD_FILE), text, account)
}
