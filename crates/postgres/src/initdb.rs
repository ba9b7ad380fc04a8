//! How the private server and replicated members create their data.

use std::path::Path;
use std::process::Command;

use crate::account::Account;
use crate::settings::USER_NAME;

pub(crate) const DATA_DIRECTORY: &str = "data";
/// Becomes the data directory once it is complete.
pub(crate) const STAGING_DIRECTORY: &str = "data.incomplete";
/// Commits wait while a server fills a new WAL segment with zeros, which takes about 100 ms at
/// PostgreSQL's default of 16 MiB. See journal/decisions/commit-tail.md.
pub(crate) const SMALL_WAL_SEGMENT_MIB: u32 = 2;

/// Returns the `initdb` command without its last argument, the data directory.
pub(crate) fn create_initdb_command(
    account: &Account,
    program_directory: &Path,
    password_path: &Path,
    wal_segment_mib: u32,
) -> Command {
    let mut command = account.create_command(program_directory.join("initdb"), "KILL");
    command.args(["--data-checksums", "--encoding=UTF8", "--locale=C"]);
    command.arg(format!("--wal-segsize={wal_segment_mib}"));
    command.args(["--auth=scram-sha-256", "--username", USER_NAME]);
    command.arg("--pwfile").arg(password_path);
    command
}
