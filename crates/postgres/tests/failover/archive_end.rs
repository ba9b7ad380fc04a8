//! A restore either reaches the end of its WAL archive, or is refused.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use clonesafe_postgres::{
    PrivateServer, ServerSize, TemporaryServer, accept_data_loss, find_postgres_directory,
};
use clonesafe_transport::ReservedPort;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio_postgres::{Client, NoTls};

const TIMEOUT: Duration = Duration::from_secs(120);
const DIRECTORY_COMMAND: &str = "cp ../../archive/%f %p";
/// Names no directory, like the command of a backup tool.
const OPAQUE_COMMAND: &str = "cd ../../archive && cp %f ../restored/data/%p";
/// Its successor is beyond the search from timeline 1.
const LAST_PROBED_TIMELINE: u32 = 1025;

/// A base backup, and an archive whose later segments have one row each.
struct Backup {
    directory: TempDir,
    /// The name of each of those segments, and the LSN of a record in it.
    segments: Vec<(String, String)>,
}

fn run_command(command: &mut Command) {
    let status = command.status().unwrap();
    assert!(status.success(), "{command:?} ended with {status}");
}

async fn connect_database(url: &str) -> Client {
    let (client, connection) = tokio_postgres::connect(url, NoTls).await.unwrap();
    tokio::spawn(connection);
    client
}

async fn query_text(client: &Client, sql: &str) -> String {
    client.query_one(sql, &[]).await.unwrap().get(0)
}

impl Backup {
    async fn create_backup(segment_count: usize) -> Self {
        let server = TemporaryServer::start().await.unwrap();
        let client = connect_database(server.get_url()).await;
        let script = "SELECT pg_create_physical_replication_slot('archive', true)";
        client.batch_execute(script).await.unwrap();
        client.batch_execute("CREATE TABLE rows ()").await.unwrap();
        let data_path = PathBuf::from(query_text(&client, "SHOW data_directory").await);
        let directory = TempDir::new().unwrap();
        let path = directory.path();
        fs::set_permissions(path, Permissions::from_mode(0o755)).unwrap();
        let program_directory = find_postgres_directory(&data_path).unwrap();
        run_command(
            Command::new(program_directory.join("pg_basebackup"))
                .args(["--checkpoint=fast", "--no-sync", "--dbname"])
                .args([server.get_url(), "--pgdata"])
                .arg(path.join("backup")),
        );
        fs::copy(data_path.with_file_name("password"), path.join("password")).unwrap();
        let mut segments = Vec::new();
        for _ in 0..segment_count {
            // The messages fill several pages before the commit.
            let script = "INSERT INTO rows DEFAULT VALUES;
                SELECT pg_logical_emit_message(true, '', repeat('x', 999)) FROM generate_series(1, 40)";
            client.batch_execute(script).await.unwrap();
            let lsn = query_text(&client, "SELECT pg_current_wal_insert_lsn()::text").await;
            let name = query_text(&client, "SELECT pg_walfile_name(pg_switch_wal())").await;
            segments.push((name, lsn));
        }
        fs::create_dir(path.join("archive")).unwrap();
        let last_name = &segments[segment_count - 1].0;
        for entry in fs::read_dir(data_path.join("pg_wal")).unwrap() {
            let name = entry.unwrap().file_name().into_string().unwrap();
            if name.len() == last_name.len() && name <= *last_name {
                let source = data_path.join("pg_wal").join(&name);
                fs::copy(source, path.join("archive").join(name)).unwrap();
            }
        }
        run_command(
            Command::new("chown")
                .args(["-R", "--reference"])
                .args([&data_path, path]),
        );
        Self {
            directory,
            segments,
        }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn get_segment_path(&self, index: usize) -> PathBuf {
        self.get_path("archive").join(&self.segments[index].0)
    }

    fn remove_segments(&self, indexes: impl Iterator<Item = usize>) {
        indexes.for_each(|index| fs::remove_file(self.get_segment_path(index)).unwrap());
    }

    fn zero_bytes(&self, index: usize, offset: u64, length: usize) {
        let path = self.get_segment_path(index);
        let file = File::options().write(true).open(path).unwrap();
        file.write_all_at(&vec![0; length], offset).unwrap();
    }

    /// Returns the offset at which the commit record of the segment `index` ends.
    fn find_commit_end(&self, index: usize) -> u64 {
        let (_, low_half) = self.segments[index].1.split_once('/').unwrap();
        let segment_bytes = self.get_segment_path(index).metadata().unwrap().len();
        u64::from_str_radix(low_half, 16).unwrap() % segment_bytes
    }

    /// Makes the archive that of a member, which has switched to `timeline` in the segment `index`.
    fn switch_timeline(&self, index: usize, timeline: u32) {
        fs::write(self.get_path("backup/postgresql.base.conf"), "").unwrap();
        let (archive, lsn) = (self.get_path("archive"), &self.segments[index].1);
        let history = format!("1\t{lsn}\tno recovery target specified\n");
        fs::write(archive.join(format!("{timeline:08X}.history")), history).unwrap();
        for (name, _) in &self.segments[index..] {
            let path = archive.join(name);
            if path.exists() {
                fs::rename(path, archive.join(format!("{timeline:08X}{}", &name[8..]))).unwrap();
            }
        }
    }

    /// Returns a `restore_command` with which only the recovery cannot fetch the segment `index`.
    fn format_failing_command(&self, index: usize) -> String {
        let name = &self.segments[index].0;
        format!("test %f:%p != {name}:pg_wal/RECOVERYXLOG && {OPAQUE_COMMAND}")
    }

    fn copy_backup(&self, restore_command: &str) -> PathBuf {
        let directory = self.get_path("restored");
        fs::create_dir(&directory).unwrap();
        let data_path = directory.join("data");
        fs::rename(self.get_path("backup"), &data_path).unwrap();
        fs::rename(self.get_path("password"), directory.join("password")).unwrap();
        fs::write(data_path.join("recovery.signal"), "").unwrap();
        let settings = format!("restore_command = '{restore_command}'\n");
        fs::write(data_path.join("postgresql.auto.conf"), settings).unwrap();
        directory
    }

    /// Returns the number of restored rows, or the refusal.
    async fn restore_backup(&self, restore_command: &str) -> Result<usize, String> {
        let directory = self.copy_backup(restore_command);
        let result = accept_data_loss(&directory).map_err(|error| error.to_string());
        assert_eq!(
            accept_data_loss(&directory).is_ok(),
            result.is_ok(),
            "a second call has another result than {result:?}"
        );
        result?;
        count_rows(&directory, || {}).await
    }
}

/// Starts a single server as `up` does. `before_check` runs after its recovery.
async fn count_rows(directory: &Path, before_check: impl Fn()) -> Result<usize, String> {
    let port = ReservedPort::pick().unwrap();
    let server = PrivateServer::prepare(directory, port.get_address().port(), ServerSize::Small);
    let server = server.unwrap();
    let mut postmaster = server.create_command().unwrap().spawn().unwrap();
    server.wait_until_writable(TIMEOUT).await.unwrap();
    before_check();
    let client = connect_database(server.get_url()).await;
    let row_count = client.query("TABLE rows", &[]).await.unwrap().len();
    let result = server.check_recovery().map_err(|error| error.to_string());
    kill_process(Pid::from_child(&postmaster), Signal::QUIT).unwrap();
    postmaster.wait().unwrap();
    result.map(|()| row_count)
}

fn assert_refusal(result: Result<usize, String>, text: &str) {
    assert!(
        result.as_ref().is_err_and(|message| message.contains(text)),
        "the restore was not refused with {text:?}: {result:?}"
    );
}

#[tokio::test]
async fn archive_that_lagged_at_a_failover_is_restored_to_its_end() {
    let backup = Backup::create_backup(5).await;
    backup.remove_segments(2..5);
    backup.switch_timeline(4, 3);
    assert_eq!(backup.restore_backup(DIRECTORY_COMMAND).await, Ok(2));
}

#[tokio::test]
async fn gap_before_a_later_timeline_is_refused() {
    let backup = Backup::create_backup(5).await;
    backup.remove_segments(1..2);
    backup.switch_timeline(4, 3);
    let result = backup.restore_backup(OPAQUE_COMMAND).await;
    assert_refusal(result, "which the archive lacks");
}

#[tokio::test]
async fn damaged_segment_is_refused() {
    for index in [1, 2] {
        let backup = Backup::create_backup(3).await;
        backup.zero_bytes(index, 12_000, 8);
        let result = backup.restore_backup(OPAQUE_COMMAND).await;
        assert_refusal(result, "is damaged");
    }
}

#[tokio::test]
async fn last_segment_that_was_copied_before_its_end_is_restored() {
    let backup = Backup::create_backup(3).await;
    backup.zero_bytes(2, 12_000, 500_000);
    assert_eq!(backup.restore_backup(DIRECTORY_COMMAND).await, Ok(2));
}

#[tokio::test]
async fn damage_in_the_last_page_is_refused() {
    let backup = Backup::create_backup(2).await;
    backup.zero_bytes(1, backup.find_commit_end(1) - 200, 8);
    assert_refusal(backup.restore_backup(OPAQUE_COMMAND).await, "is damaged");
}

#[tokio::test]
async fn damaged_header_of_the_last_page_is_refused() {
    let backup = Backup::create_backup(2).await;
    backup.zero_bytes(1, backup.find_commit_end(1) / 8192 * 8192, 24);
    assert_refusal(backup.restore_backup(OPAQUE_COMMAND).await, "is damaged");
}

#[tokio::test]
async fn timeline_whose_history_file_is_never_fetched_is_refused() {
    // In the first case, the failed primary has archived its own copy of the switch's segment.
    for has_old_segment in [true, false] {
        let backup = Backup::create_backup(3).await;
        let content = fs::read(backup.get_segment_path(2)).unwrap();
        backup.switch_timeline(2, 3);
        if has_old_segment {
            fs::write(backup.get_segment_path(2), content).unwrap();
        }
        let command = format!("test %f != 00000003.history && {OPAQUE_COMMAND}");
        assert_refusal(backup.restore_backup(&command).await, "00000003.history");
    }
}

#[tokio::test]
async fn listed_segment_of_a_distant_timeline_without_a_history_file_is_refused() {
    let backup = Backup::create_backup(3).await;
    backup.switch_timeline(1, 0x40);
    fs::remove_file(backup.get_path("archive/00000040.history")).unwrap();
    assert_refusal(
        backup.restore_backup(DIRECTORY_COMMAND).await,
        "00000040.history",
    );
}

#[tokio::test]
async fn unreadable_last_segment_is_refused_before_the_recovery() {
    let backup = Backup::create_backup(2).await;
    let set_mode = |mode| {
        fs::set_permissions(backup.get_segment_path(1), Permissions::from_mode(mode)).unwrap();
    };
    set_mode(0o000);
    let result = backup.restore_backup(DIRECTORY_COMMAND).await;
    assert_refusal(result, "which its directory has");
    set_mode(0o600);
    let row_count = count_rows(&backup.get_path("restored"), || {}).await;
    assert_eq!(row_count, Ok(2), "the second restore lacks a row");
}

#[tokio::test]
async fn recovery_that_was_interrupted_before_its_final_checkpoint_is_refused() {
    let backup = Backup::create_backup(2).await;
    // The server fetches a history file between the removal of `recovery.signal` and the checkpoint.
    let directory = backup.copy_backup(&format!(
        "test -e recovery.signal || test %p != pg_wal/RECOVERYHISTORY || exit 200; {DIRECTORY_COMMAND}"
    ));
    let restore_member = || {
        let result = accept_data_loss(&directory).map_err(|error| error.to_string());
        result.map(|()| 0)
    };
    assert_refusal(restore_member(), "PostgreSQL ended with");
    assert_refusal(restore_member(), "was interrupted");
    for _ in 0..2 {
        assert_refusal(count_rows(&directory, || {}).await, "was interrupted");
    }
}

#[tokio::test]
async fn long_gap_in_a_directory_is_refused() {
    let backup = Backup::create_backup(68).await;
    backup.remove_segments(1..67);
    let result = backup.restore_backup(DIRECTORY_COMMAND).await;
    assert_refusal(result, "which the archive lacks");
}

#[tokio::test]
async fn long_gap_before_several_segments_is_refused_without_a_listing() {
    let backup = Backup::create_backup(75).await;
    backup.remove_segments(1..67);
    let result = backup.restore_backup(OPAQUE_COMMAND).await;
    assert_refusal(result, "which the archive lacks");
}

#[tokio::test]
async fn directory_is_searched_across_any_number_of_skipped_timelines() {
    let backup = Backup::create_backup(3).await;
    backup.switch_timeline(1, LAST_PROBED_TIMELINE + 1);
    assert_eq!(backup.restore_backup(DIRECTORY_COMMAND).await, Ok(3));
}

#[tokio::test]
async fn archive_that_grows_after_the_recovery_is_accepted_and_then_forgotten() {
    let backup = Backup::create_backup(4).await;
    let get_hidden_path = |index| backup.get_path(&format!("segment-{index}"));
    for index in 2..4 {
        fs::rename(backup.get_segment_path(index), get_hidden_path(index)).unwrap();
    }
    let directory = backup.copy_backup(DIRECTORY_COMMAND);
    let archive_segments = || {
        for index in 2..4 {
            fs::rename(get_hidden_path(index), backup.get_segment_path(index)).unwrap();
        }
    };
    assert_eq!(count_rows(&directory, archive_segments).await, Ok(2));
    let settings = fs::read_to_string(directory.join("data/postgresql.auto.conf")).unwrap();
    assert!(
        !settings.contains("restore_command"),
        "the next backup would have restore_command"
    );
}

#[tokio::test]
async fn segment_that_only_the_recovery_cannot_fetch_is_refused() {
    let backup = Backup::create_backup(3).await;
    let result = backup
        .restore_backup(&backup.format_failing_command(1))
        .await;
    assert_refusal(result, "where restore_command failed");
}

#[tokio::test]
async fn last_segment_of_one_page_is_required() {
    let backup = Backup::create_backup(2).await;
    backup.zero_bytes(1, 8192, 500_000);
    let result = backup
        .restore_backup(&backup.format_failing_command(1))
        .await;
    assert_refusal(result, "the archive reaches");
}

#[tokio::test]
async fn last_segment_whose_first_record_is_incomplete_is_restored() {
    let backup = Backup::create_backup(2).await;
    // No other record starts within an incomplete one.
    backup.zero_bytes(1, 64, 500_000);
    let file = File::options().write(true).open(backup.get_segment_path(1));
    let record_length = 20_000_u32.to_ne_bytes();
    file.unwrap().write_all_at(&record_length, 40).unwrap();
    assert_eq!(backup.restore_backup(DIRECTORY_COMMAND).await, Ok(1));
}

#[tokio::test]
async fn failed_probe_does_not_end_the_search_for_the_archives_end() {
    let backup = Backup::create_backup(2).await;
    let (name, command) = (&backup.segments[0].0, backup.format_failing_command(0));
    let command = format!("! {{ test %f = {name} && mkdir failed; }} && {command}");
    assert_refusal(backup.restore_backup(&command).await, "the archive reaches");
}

#[tokio::test]
async fn one_failed_call_hides_no_timeline() {
    let backup = Backup::create_backup(3).await;
    backup.switch_timeline(1, 3);
    let command =
        format!("! {{ test %f = 00000003.history && mkdir failed; }} && {OPAQUE_COMMAND}");
    assert_eq!(backup.restore_backup(&command).await, Ok(3));
}

#[tokio::test]
async fn repair_of_the_archive_does_not_make_refused_data_pass() {
    let backup = Backup::create_backup(3).await;
    let (segment_path, moved_path) = (backup.get_segment_path(0), backup.get_path("moved"));
    fs::rename(&segment_path, &moved_path).unwrap();
    let directory = backup.copy_backup(OPAQUE_COMMAND);
    assert_refusal(count_rows(&directory, || {}).await, "the archive lacks");
    fs::rename(moved_path, segment_path).unwrap();
    assert_refusal(count_rows(&directory, || {}).await, "was incomplete");
}

#[tokio::test]
async fn recovery_passes_a_change_of_max_connections() {
    let backup = Backup::create_backup(1).await;
    let directory = backup.copy_backup(DIRECTORY_COMMAND);
    // To the recovery, a lower value of its own equals a higher one in the WAL.
    let settings = format!("restore_command = '{DIRECTORY_COMMAND}'\nmax_connections = 100");
    fs::write(directory.join("data/postgresql.auto.conf"), settings).unwrap();
    assert_eq!(count_rows(&directory, || {}).await, Ok(1));
}

#[tokio::test]
#[should_panic(expected = "the restore was not refused")]
async fn known_issue_long_gap_before_one_segment_is_undetected_without_a_listing() {
    let backup = Backup::create_backup(68).await;
    backup.remove_segments(1..67);
    let result = backup.restore_backup(OPAQUE_COMMAND).await;
    assert_refusal(result, "which the archive lacks");
}

#[tokio::test]
#[should_panic(expected = "the last timeline was not restored")]
async fn known_issue_timeline_beyond_the_search_is_undetected_without_a_listing() {
    let backup = Backup::create_backup(3).await;
    backup.switch_timeline(1, LAST_PROBED_TIMELINE + 1);
    let row_count = backup.restore_backup(OPAQUE_COMMAND).await.unwrap();
    assert_eq!(row_count, 3, "the last timeline was not restored");
}

#[tokio::test]
#[should_panic(expected = "the restore was not refused")]
async fn known_issue_damage_with_no_valid_record_after_it_is_undetected() {
    let backup = Backup::create_backup(2).await;
    backup.zero_bytes(1, backup.find_commit_end(1) - 200, 16_384);
    assert_refusal(backup.restore_backup(DIRECTORY_COMMAND).await, "is damaged");
}

#[tokio::test]
#[should_panic(expected = "the restore was not refused")]
async fn known_issue_failures_for_every_file_of_a_timeline_hide_it_without_a_listing() {
    let backup = Backup::create_backup(3).await;
    backup.switch_timeline(1, 3);
    let command = format!("case %f in 00000003*) exit 1;; esac; {OPAQUE_COMMAND}");
    assert_refusal(backup.restore_backup(&command).await, "00000003");
}
