//! Replays a WAL archive onto the base backup of a member, and checks the archive of any backup.
//!
//! A term that promotes nobody leaves no history file in the archive, and PostgreSQL's search for the
//! latest timeline ends at the first such gap without an error. So this module does that search.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};

use super::archive_end::RecoveryPosition;
use super::context::DATA_DIRECTORY;
use super::control_data::{ControlData, parse_control_data};
use super::identity::is_seed;
use super::timeline::parse_history;
use super::wal_files::SEGMENT_NAME_LENGTH;
use crate::account::Account;
use crate::election::History;
use crate::error::{IoContext, PostgresError, Result};
use crate::files::{LockedDirectory, create_private_directory, remove_path};
use crate::installation::{find_postgres_directory, run_program};
use crate::orphans::kill_server_processes;
use crate::restored_settings::{
    has_recovery_signal, read_settings, remove_settings, suspend_archiving,
};
use crate::settings::MAX_CONNECTIONS;

/// The search of an archive that cannot be listed ends after this many consecutive skipped timelines.
const MAX_SKIPPED_TIMELINE_COUNT: u32 = 1024;
/// This many timelines after the newest are probed twice, because one failed call would hide one of them.
const CONFIRMED_TIMELINE_COUNT: u32 = 32;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Receives the files that are fetched for a check.
pub(super) const FETCH_DIRECTORY: &str = "fetched-wal";
const TARGET_SETTINGS: [&str; 5] = ["", "_lsn", "_name", "_time", "_xid"];

/// Runs each argument after the data directory, and prints its exit status. Like PostgreSQL, it takes a
/// status above 125 for a command that could not run, and any other failure for an absent file.
const FETCH_SCRIPT: &str = r#"cd "$0" && for command; do
    output=$(sh -c "$command" 2>&1); status=$?
    [ $status -le 125 ] || { echo "$output" >&2; exit 1; }; echo $status; done"#;

/// The stopped data of a server, and the archive that its settings name.
pub(crate) struct ArchiveRecovery {
    pub(super) directory: PathBuf,
    pub(super) program_directory: PathBuf,
    pub(super) account: Account,
}

impl ArchiveRecovery {
    pub(crate) fn open_directory(directory: &LockedDirectory) -> Result<Self> {
        let directory = directory.path.clone();
        let program_directory = find_postgres_directory(&directory.join(DATA_DIRECTORY))?;
        Ok(Self {
            account: Account::select(&program_directory, [directory.clone()])?,
            program_directory,
            directory,
        })
    }

    /// Replays the archive if the data has `recovery.signal`. Otherwise it refuses data that has ended
    /// before the newest timeline of its archive.
    pub(super) fn complete_recovery(&self) -> Result<()> {
        if has_recovery_signal(&self.directory) {
            let timeline = self.prepare_recovery()?;
            suspend_archiving(&self.directory, &self.account)?;
            self.run_server(timeline)?;
            self.check_recovered_history()?;
        } else {
            if self.has_archive()? {
                self.check_final_checkpoint()?;
                self.check_recovered_history()?;
                self.check_recovered_timeline()?;
            } else {
                self.check_reached_timeline()?;
            }
            suspend_archiving(&self.directory, &self.account)?;
        }
        // A member is a standby at each start, and would stop its replay at the target or the timeline.
        remove_settings(&self.directory, &self.account, &["recovery_target"])?;
        self.forget_archive()
    }

    /// Without its archive, such data cannot be told from that of an archive which lagged at a failover.
    fn check_reached_timeline(&self) -> Result<()> {
        let end = self.read_recovery_end();
        if is_seed(&self.directory) || !end.is_some_and(|end| end.is_before_target_timeline()) {
            return Ok(());
        }
        Err(PostgresError::IncompleteRecovery(
            "the data's recovery ended at a missing segment, before a later timeline; start again \
             from the base backup with recovery.signal, or set restore_command in postgresql.auto.conf \
             to have the archive checked"
                .to_owned(),
        ))
    }

    /// Only `postgresql.auto.conf` reaches a member, and other files may not be valid on this machine.
    pub(crate) fn has_archive(&self) -> Result<bool> {
        Ok(read_settings(&self.directory)?.contains("restore_command")
            && !self.read_setting("restore_command")?.is_empty())
    }

    fn check_recovered_timeline(&self) -> Result<()> {
        if self.read_setting("recovery_target_timeline")? != "latest" || self.has_target()? {
            return Ok(());
        }
        match self.find_later_timeline(&self.read_control_data()?)? {
            None => Ok(()),
            Some((timeline, _)) => Err(PostgresError::IncompleteRecovery(format!(
                "the archive continues on timeline {timeline}, which the data has not reached; start \
                 again from the base backup with recovery.signal, or remove restore_command to do \
                 without the later commits"
            ))),
        }
    }

    /// Checks the archive and records its end. Returns the value for `recovery_target_timeline`, if the
    /// operator has not named one and the archive has a later one than the data's.
    pub(crate) fn prepare_recovery(&self) -> Result<Option<u32>> {
        let control_data = self.read_control_data()?;
        let setting = self.read_setting("recovery_target_timeline")?;
        let later_timeline = match setting.as_str() {
            "latest" => self.find_later_timeline(&control_data)?,
            _ => self.fetch_named_timeline(&setting, &control_data)?,
        };
        match &later_timeline {
            Some((timeline, history)) => {
                self.check_timeline_switches(*timeline, history, &control_data)?;
            }
            None => self.check_first_segment(&control_data)?,
        }
        let is_selected = setting == "latest" && later_timeline.is_some();
        let (target_timeline, history) =
            later_timeline.unwrap_or((control_data.checkpoint_timeline, History::new()));
        let start = RecoveryPosition {
            lsn: control_data.redo_lsn,
            target_timeline,
            history,
            control_data,
        };
        let last_number = self.record_archive_end(&start)?;
        if !self.has_target()? {
            self.check_next_listed_segment(&start, last_number)?;
            if setting == "latest" {
                self.check_later_segments(&start, last_number)?;
            }
        }
        self.record_target_timeline(target_timeline)?;
        Ok(is_selected.then_some(target_timeline))
    }

    /// Refuses an archive that continues on a timeline whose history file is lost, or which `restore_command`
    /// keeps failing to fetch. Without a listing, it probes the segment `last_number` and its successor.
    fn check_later_segments(&self, start: &RecoveryPosition, last_number: u64) -> Result<()> {
        let known_timeline = start.target_timeline;
        let timeline_count = self.get_max_skipped_count().min(CONFIRMED_TIMELINE_COUNT);
        let timelines = known_timeline + 1..=known_timeline + timeline_count;
        let format_names = |timeline| {
            [last_number, last_number + 1]
                .map(|number| format_segment_name(timeline, number, &start.control_data))
        };
        let mut names = Vec::from_iter(timelines.flat_map(format_names));
        // Segments from before the backup can outlast their history file.
        let first_number = start.lsn / start.control_data.wal_segment_bytes;
        let first_name = format_segment_name(known_timeline, first_number, &start.control_data);
        let find_later_name = |file_name: &String| {
            let name = file_name.get(..SEGMENT_NAME_LENGTH)?;
            u128::from_str_radix(name, 16).ok()?;
            (name[..8] > first_name[..8] && name[8..] >= first_name[8..]).then(|| name.to_owned())
        };
        if timeline_count > 1 {
            names.extend(
                self.list_archive()?
                    .iter()
                    .filter_map(find_later_name)
                    .max(),
            );
        }
        let Some(index) = self.fetch_files(&names)?.iter().position(Option::is_some) else {
            return Ok(());
        };
        Err(PostgresError::IncompleteRecovery(format!(
            "the archive has {}, but restore_command did not find {}.history; try again once it finds \
             that file, or set recovery_target_timeline = '{known_timeline}' to do without that timeline",
            names[index],
            &names[index][..8]
        )))
    }

    fn get_max_skipped_count(&self) -> u32 {
        // Only a member has this file, and only a member's archive skips timelines.
        match self.directory.join("data/postgresql.base.conf").exists() {
            true => MAX_SKIPPED_TIMELINE_COUNT,
            false => 1,
        }
    }

    /// To PostgreSQL, an archive that it cannot read is one that ends with the backup.
    fn check_first_segment(&self, control_data: &ControlData) -> Result<()> {
        let number = control_data.redo_lsn / control_data.wal_segment_bytes;
        let name = format_segment_name(control_data.checkpoint_timeline, number, control_data);
        if self.has_archived_file(&name)? {
            return Ok(());
        }
        Err(PostgresError::IncompleteRecovery(format!(
            "restore_command does not find {name}, the backup's first WAL segment; correct that \
             setting, or remove recovery.signal to restore the backup alone"
        )))
    }

    /// Returns the timeline that `setting` names and its history, if that is above the data's timeline.
    fn fetch_named_timeline(
        &self,
        setting: &str,
        control_data: &ControlData,
    ) -> Result<Option<(u32, History)>> {
        let timeline = match setting.strip_prefix("0x") {
            Some(digits) => u32::from_str_radix(digits, 16),
            None => setting.parse(),
        };
        // The other value is `current`.
        let timeline = timeline.unwrap_or(control_data.checkpoint_timeline);
        if timeline <= control_data.checkpoint_timeline {
            return Ok(None);
        }
        // PostgreSQL itself refuses a timeline without a history.
        let content = self.fetch_file(&format!("{timeline:08X}.history"))?;
        let history = parse_history(&String::from_utf8_lossy(&content.unwrap_or_default()));
        Ok(Some((timeline, history.unwrap_or_default())))
    }

    /// Returns the archive's newest timeline and its history, if that is above the data's timeline.
    fn find_later_timeline(&self, control_data: &ControlData) -> Result<Option<(u32, History)>> {
        tracing::info!("searching the WAL archive for its newest timeline");
        let max_skipped_count = self.get_max_skipped_count();
        let names = match max_skipped_count {
            1 => Vec::new(),
            _ => self.list_archive()?,
        };
        let parse_timeline =
            |name: &String| u32::from_str_radix(name.split_once(".history")?.0, 16).ok();
        let listed_timelines = BTreeSet::from_iter(names.iter().filter_map(parse_timeline));
        let (mut newest, mut confirmed_timeline) = (None, None);
        let mut first_timeline = control_data.checkpoint_timeline + 1;
        loop {
            let known_timeline = newest
                .as_ref()
                .map_or(control_data.checkpoint_timeline, |(timeline, _)| *timeline);
            let mut timelines = first_timeline..known_timeline + 1 + max_skipped_count;
            if timelines.is_empty() {
                timelines = match listed_timelines.range(first_timeline..).next() {
                    Some(&timeline) => timeline..timeline + 1,
                    None if confirmed_timeline == Some(known_timeline) => return Ok(newest),
                    None => {
                        confirmed_timeline = Some(known_timeline);
                        let count = max_skipped_count.min(CONFIRMED_TIMELINE_COUNT);
                        known_timeline + 1..known_timeline + 1 + count
                    }
                };
            }
            first_timeline = first_timeline.max(timelines.end);
            let format_name = |timeline| format!("{timeline:08X}.history");
            let files = self.fetch_files(&Vec::from_iter(timelines.clone().map(format_name)))?;
            for (timeline, content) in timelines.zip(files) {
                let name = format_name(timeline);
                let content = match content {
                    Some(content) => content,
                    None if names.contains(&name) => {
                        return Err(PostgresError::IncompleteRecovery(format!(
                            "restore_command fails for {name}, which its directory has"
                        )));
                    }
                    None => continue,
                };
                let history = parse_history(&String::from_utf8_lossy(&content));
                let history = history.ok_or_else(|| {
                    PostgresError::IncompleteRecovery(format!("the archive's {name} is damaged"))
                })?;
                // A placeholder has no entries.
                if !history.is_empty() {
                    newest = Some((timeline, history));
                }
            }
        }
    }

    /// A primary that fails can leave its last segments unarchived, and its successor does not archive
    /// them. The recovery would end there, although the archive continues after the switch.
    fn check_timeline_switches(
        &self,
        mut timeline: u32,
        history: &History,
        control_data: &ControlData,
    ) -> Result<()> {
        // PostgreSQL itself fails if the WAL ends before a target.
        if self.has_target()? {
            return Ok(());
        }
        let segment_bytes = control_data.wal_segment_bytes;
        for (parent, switch_lsn) in history {
            let number = switch_lsn / segment_bytes;
            if number <= control_data.redo_lsn / segment_bytes {
                break;
            }
            // Several switches can be in one segment, and the earliest ends the previous one's timeline.
            let owner = history
                .iter()
                .rfind(|(_, lsn)| lsn / segment_bytes == number);
            let owner = owner.map_or(*parent, |(timeline, _)| *timeline);
            let name = format_segment_name(owner, number - 1, control_data);
            if !self.directory.join("data/pg_wal").join(&name).exists()
                && !self.has_archived_file(&name)?
                && self.has_archived_file(&format_segment_name(timeline, number, control_data))?
            {
                return Err(PostgresError::IncompleteRecovery(format!(
                    "the archive lacks {name}, but has later WAL; copy the missing segments to it from \
                     a member's pg_wal, or set recovery_target_timeline = '{owner}' to do without the \
                     later commits"
                )));
            }
            timeline = *parent;
        }
        Ok(())
    }

    fn has_archived_file(&self, name: &str) -> Result<bool> {
        Ok(self.fetch_file(name)?.is_some())
    }

    pub(super) fn fetch_file(&self, name: &str) -> Result<Option<Vec<u8>>> {
        Ok(self.fetch_files(&[name.to_owned()])?.remove(0))
    }

    /// Returns the file names in each directory that `restore_command` names as `DIRECTORY/%f`. The command
    /// cannot list an archive itself. Only a name that it can fetch counts as archived.
    pub(super) fn list_archive(&self) -> Result<Vec<String>> {
        let template = self.read_setting("restore_command")?;
        let data_directory = self.directory.join(DATA_DIRECTORY);
        let words = template.split(|character| " \t'\"<=".contains(character));
        let paths = words.filter_map(|word| Some(data_directory.join(word.split_once("/%f")?.0)));
        let entries = paths.flat_map(fs::read_dir).flatten().flatten();
        Ok(Vec::from_iter(
            entries.filter_map(|entry| entry.file_name().into_string().ok()),
        ))
    }

    /// Returns the content of each file that the archive has.
    fn fetch_files(&self, names: &[String]) -> Result<Vec<Option<Vec<u8>>>> {
        let template = self.read_setting("restore_command")?;
        let fetch_directory = self.directory.join(FETCH_DIRECTORY);
        remove_path(&fetch_directory)?;
        create_private_directory(&fetch_directory, &self.account)?;
        let mut command = self.account.create_command("sh", "KILL");
        command.args(["-c", FETCH_SCRIPT]);
        command.arg(self.directory.join(DATA_DIRECTORY));
        command.args(names.iter().map(|name| expand_command(&template, name)));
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

    /// Runs a server that accepts no connection, until it has ended the recovery.
    fn run_server(&self, timeline: Option<u32>) -> Result<()> {
        let data_directory = self.directory.join(DATA_DIRECTORY);
        kill_server_processes(&data_directory)?;
        // A backup of a standby has this file, with which the recovery would never end.
        remove_path(&data_directory.join("standby.signal"))?;
        let mut command = self.create_command("postgres");
        command.args([
            "--hot_standby=off",
            "--recovery_target_action=promote",
            "--archive_mode=off",
            "--ssl=off",
            "--listen_addresses=",
            "--unix_socket_directories=.",
        ]);
        // A member has this value in spite of `ALTER SYSTEM`, and cannot follow a server with a higher one.
        command.arg(format!("--max_connections={MAX_CONNECTIONS}"));
        // Patroni's settings have the paths of the member that the backup came from.
        for (setting, name) in [("hba_file", "pg_hba.conf"), ("ident_file", "pg_ident.conf")] {
            let path = data_directory.join(name);
            command.arg(format!("--{setting}={}", path.display()));
        }
        command.args(timeline.map(|timeline| format!("--recovery_target_timeline={timeline}")));
        let child = command.stdout(Stdio::null()).spawn();
        let mut child = child.with_path("run", "postgres")?;
        let status = loop {
            if let Some(status) = child.try_wait().with_path("wait for", "postgres")? {
                break status;
            }
            let pid_file = fs::read_to_string(data_directory.join("postmaster.pid"));
            if pid_file.is_ok_and(|text| text.lines().last().map(str::trim) == Some("ready")) {
                let _ = kill_process(Pid::from_child(&child), Signal::INT);
            }
            std::thread::sleep(POLL_INTERVAL);
        };
        if !status.success() || has_recovery_signal(&self.directory) {
            return Err(PostgresError::IncompleteRecovery(format!(
                "PostgreSQL ended with {status}; its log above has the cause"
            )));
        }
        Ok(())
    }

    fn has_target(&self) -> Result<bool> {
        let read_target = |suffix| self.read_setting(&format!("recovery_target{suffix}"));
        let values: Result<String> = TARGET_SETTINGS.into_iter().map(read_target).collect();
        Ok(!values?.is_empty())
    }

    fn read_setting(&self, name: &str) -> Result<String> {
        let output = run_program(
            "postgres",
            self.create_command("postgres").args(["-C", name]),
        )?;
        Ok(output.trim_end_matches('\n').to_owned())
    }

    pub(super) fn read_control_data(&self) -> Result<ControlData> {
        let mut command = self.create_command("pg_controldata");
        parse_control_data(&run_program("pg_controldata", &mut command)?)
    }

    fn create_command(&self, program: &str) -> Command {
        let program = self.program_directory.join(program);
        let mut command = self.account.create_command(program, "QUIT");
        command.arg("-D").arg(self.directory.join(DATA_DIRECTORY));
        command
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

pub(super) fn format_segment_name(
    timeline: u32,
    number: u64,
    control_data: &ControlData,
) -> String {
    let segments_per_id = (1 << 32) / control_data.wal_segment_bytes;
    let (high, low) = (number / segments_per_id, number % segments_per_id);
    format!("{timeline:08X}{high:08X}{low:08X}")
}
