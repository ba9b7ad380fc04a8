//! Finds the newest timeline of a WAL archive.
//!
//! A term that promotes nobody leaves no history file in the archive, and PostgreSQL's own search ends at
//! the first such gap. This search only extends the recovery: whether that is complete is checked later.

use std::fs;

use super::{NO_ARCHIVE_COMMAND, RestoredData};
use crate::error::{IoContext, PostgresError, Result};
use crate::files::{create_private_directory, remove_path};
use crate::initdb::DATA_DIRECTORY;
use crate::installation::run_program;
use crate::member::control_data::ControlData;
use crate::member::timeline::parse_history;

/// The search ends after this many consecutive timelines without a history.
const MAX_SKIPPED_TIMELINE_COUNT: u32 = 1024;
/// Receives the files that `restore_command` fetches.
const FETCH_DIRECTORY: &str = "fetched-wal";

/// Runs each argument after the data directory, and prints its exit status. Like PostgreSQL, it takes a
/// status above 125 for a command that could not run, and any other failure for an absent file.
const FETCH_SCRIPT: &str = r#"cd "$0" && for command; do
    output=$(sh -c "$command" 2>&1); status=$?
    [ $status -le 125 ] || { echo "$output" >&2; exit 1; }; echo $status; done"#;

impl RestoredData {
    /// Returns the archive's newest timeline, if that is above the data's and the operator has named none.
    pub(super) fn inspect_archive(&self) -> Result<Option<u32>> {
        let template = self.read_setting("restore_command")?;
        if template == NO_ARCHIVE_COMMAND {
            return Ok(None);
        }
        let control_data = self.read_control_data()?;
        let later_timeline = match self.read_setting("recovery_target_timeline")?.as_str() {
            "latest" => self.find_later_timeline(&template, control_data.checkpoint_timeline)?,
            _ => None,
        };
        // A recovery cannot be continued, so a mistyped command would cost another copy of the backup.
        let name = format_redo_segment_name(&control_data);
        if later_timeline.is_none()
            && self.fetch_files(&template, std::slice::from_ref(&name))?[0].is_none()
        {
            return Err(PostgresError::IncompleteRecovery(format!(
                "restore_command does not find {name}, the backup's first WAL segment; correct that \
                 setting, or remove it and recovery.signal to restore the backup alone"
            )));
        }
        Ok(later_timeline)
    }

    fn find_later_timeline(&self, template: &str, data_timeline: u32) -> Result<Option<u32>> {
        tracing::info!("searching the WAL archive for its newest timeline");
        let (mut newest_timeline, mut probed_timeline) = (data_timeline, data_timeline);
        while probed_timeline < newest_timeline + MAX_SKIPPED_TIMELINE_COUNT {
            let timelines = probed_timeline + 1..=newest_timeline + MAX_SKIPPED_TIMELINE_COUNT;
            probed_timeline = *timelines.end();
            let format_name = |timeline| format!("{timeline:08X}.history");
            let names = Vec::from_iter(timelines.clone().map(format_name));
            for (timeline, content) in timelines.zip(self.fetch_files(template, &names)?) {
                let history = parse_history(&String::from_utf8_lossy(&content.unwrap_or_default()));
                let history = history.ok_or_else(|| {
                    let name = format_name(timeline);
                    PostgresError::IncompleteRecovery(format!("the archive's {name} is damaged"))
                })?;
                // A placeholder has no entries.
                if !history.is_empty() {
                    newest_timeline = timeline;
                }
            }
        }
        Ok(Some(newest_timeline).filter(|timeline| *timeline > data_timeline))
    }

    /// Returns the content of each file that the archive has.
    fn fetch_files(&self, template: &str, names: &[String]) -> Result<Vec<Option<Vec<u8>>>> {
        let fetch_directory = self.get_path(FETCH_DIRECTORY);
        remove_path(&fetch_directory)?;
        create_private_directory(&fetch_directory, &self.account)?;
        let mut command = self.account.create_command("sh", "KILL");
        command.args(["-c", FETCH_SCRIPT]);
        command.arg(self.get_path(DATA_DIRECTORY));
        command.args(names.iter().map(|name| expand_command(template, name)));
        let statuses = run_program("restore_command", &mut command)?;
        let read_file = |(name, status): (&String, &str)| {
            let path = fetch_directory.join(name);
            let content = (status == "0").then(|| fs::read(&path));
            content.transpose().with_path("read", &path)
        };
        let files = names.iter().zip(statuses.lines()).map(read_file).collect();
        remove_path(&fetch_directory)?;
        files
    }

    fn read_setting(&self, name: &str) -> Result<String> {
        let output = run_program("postgres", self.create_server_command()?.args(["-C", name]))?;
        Ok(output.trim_end_matches('\n').to_owned())
    }
}

/// Replaces the placeholders of `restore_command`. With zeros for `%r`, it may discard no WAL.
fn expand_command(template: &str, name: &str) -> String {
    let expand_part = |part: &str| {
        part.replace("%f", name)
            .replace("%p", &format!("../{FETCH_DIRECTORY}/{name}"))
            .replace("%r", &"0".repeat(24))
    };
    Vec::from_iter(template.split("%%").map(expand_part)).join("%")
}

fn format_redo_segment_name(control_data: &ControlData) -> String {
    let (timeline, lsn) = (control_data.checkpoint_timeline, control_data.redo_lsn);
    let number = (lsn & 0xffff_ffff) / control_data.wal_segment_bytes;
    format!("{timeline:08X}{:08X}{number:08X}", lsn >> 32)
}
