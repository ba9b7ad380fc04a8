//! The fields of `pg_controldata` as values. Their notation differs between versions.

use std::path::Path;

use super::context::{Context, DATA_DIRECTORY};
use super::process_group::ProcessGroup;
use super::timeline::parse_lsn;
use crate::account::Account;
use crate::error::{PostgresError, Result};
use crate::installation::run_program;

const PROGRAM_NAME: &str = "pg_controldata";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ControlData {
    /// Whether the data was rewound or copied, and its recovery has not reached consistency.
    pub(super) is_incomplete: bool,
    /// Whether a primary has shut down cleanly, so that its next start replays no WAL.
    pub(crate) is_shut_down: bool,
    pub(super) is_shut_down_in_recovery: bool,
    /// Whether a server last used the data as a primary, and did not shut down.
    pub(super) is_crashed_primary: bool,
    pub(crate) has_checksums: bool,
    pub(crate) checkpoint_timeline: u32,
    pub(super) checkpoint_lsn: u64,
    pub(crate) redo_lsn: u64,
    /// How far replay must get before the data is consistent, or 0.
    pub(super) minimum_recovery_lsn: u64,
    /// A restored backup can have any segment size.
    pub(crate) wal_segment_bytes: u64,
}

pub(super) async fn read_control_data(context: &Context) -> Result<ControlData> {
    parse_control_data(&run_controldata(context).await?)
}

/// Like [`read_control_data`], for `data_directory` outside a member. It blocks.
pub(crate) fn inspect_control_file(
    account: &Account,
    program_directory: &Path,
    data_directory: &Path,
) -> Result<ControlData> {
    let mut command = account.create_command(program_directory.join(PROGRAM_NAME), "KILL");
    parse_control_data(&run_program(PROGRAM_NAME, command.arg(data_directory))?)
}

pub(super) async fn run_controldata(context: &Context) -> Result<String> {
    let mut command = context.create_command(context.program_directory.join(PROGRAM_NAME));
    command.arg(context.get_path(DATA_DIRECTORY));
    ProcessGroup::run_command(PROGRAM_NAME, command).await
}

fn parse_control_data(output: &str) -> Result<ControlData> {
    Ok(ControlData {
        is_crashed_primary: parse_field(output, "Database cluster state:", |text| {
            Some(["in production", "shutting down", "in crash recovery"].contains(&text))
        })?,
        has_checksums: parse_field(output, "Data page checksum version:", |text| {
            Some(text != "0")
        })?,
        is_incomplete: parse_field(output, "Backup start location:", parse_lsn)? != 0,
        is_shut_down: parse_field(output, "Database cluster state:", |text| {
            Some(text == "shut down")
        })?,
        is_shut_down_in_recovery: parse_field(output, "Database cluster state:", |text| {
            Some(text == "shut down in recovery")
        })?,
        checkpoint_timeline: parse_field(output, "Latest checkpoint's TimeLineID:", |text| {
            text.parse().ok()
        })?,
        checkpoint_lsn: parse_field(output, "Latest checkpoint location:", parse_lsn)?,
        redo_lsn: parse_field(output, "Latest checkpoint's REDO location:", parse_lsn)?,
        minimum_recovery_lsn: parse_field(output, "Minimum recovery ending location:", parse_lsn)?,
        wal_segment_bytes: parse_field(output, "Bytes per WAL segment:", |text| text.parse().ok())?,
    })
}

pub(super) fn parse_field<T>(
    output: &str,
    label: &str,
    parse_value: fn(&str) -> Option<T>,
) -> Result<T> {
    let text = output.lines().find_map(|line| line.strip_prefix(label));
    text.and_then(|text| parse_value(text.trim()))
        .ok_or_else(|| PostgresError::ProgramFailed {
            program: PROGRAM_NAME.to_owned(),
            output: format!("the output has no valid value for \"{label}\""),
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_with_backup_lsn(lsn_text: &str) -> Result<ControlData> {
        parse_control_data(&format!(
            "Database cluster state:               shut down in recovery\n\
             Latest checkpoint's TimeLineID:       12\n\
             Latest checkpoint location:           0/20\n\
             Latest checkpoint's REDO location:    0/10\n\
             Data page checksum version:           1\n\
             Minimum recovery ending location:     0/30\n\
             Backup start location:                {lsn_text}\n\
             Bytes per WAL segment:                2097152\n"
        ))
    }

    /// PostgreSQL 19 pads the lower half of an LSN with zeros.
    #[test]
    fn only_a_nonzero_backup_lsn_marks_the_data_as_incomplete() {
        for (lsn_text, is_incomplete) in [
            ("0/0", false),
            ("0/00000000", false),
            ("0/2000028", true),
            ("0/02000028", true),
            ("1/00000000", true),
        ] {
            let expected = ControlData {
                is_incomplete,
                is_shut_down: false,
                is_shut_down_in_recovery: true,
                is_crashed_primary: false,
                has_checksums: true,
                checkpoint_timeline: 12,
                checkpoint_lsn: 0x20,
                redo_lsn: 0x10,
                minimum_recovery_lsn: 0x30,
                wal_segment_bytes: 2 << 20,
            };
            assert_eq!(parse_with_backup_lsn(lsn_text).unwrap(), expected);
        }
    }

    #[test]
    fn unknown_notation_is_an_error_that_names_the_field() {
        for lsn_text in ["", "0", "none", "0x0/0x0"] {
            let message = parse_with_backup_lsn(lsn_text).unwrap_err().to_string();
            assert!(message.contains("Backup start location"), "{message}");
        }
    }
}
