//! A restore from a WAL archive has every acknowledged commit, or is refused.

use std::fs::{self, File, Permissions};
use std::ops::Range;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::PathBuf;

use super::{
    assert_start_is_refused, back_up_database, commit_command, install_backup, read_last_event_id,
    restore_to_printed_end, run_clonesafe, run_script,
};
use crate::harness::{Cluster, CommandOutput, create_command, run_command};

const RESTORE_COMMAND: &str = "cp ../archive/%f %p";
const MARKER_ARGUMENTS: &str =
    "restore --data-dir data --live --expect-markers state/gateway-0 state/lease-0 state/ledger-0";
const LOSS_MESSAGE: &str = "lacks commits that a node in --expect-markers has acknowledged";
const PENDING_MESSAGE: &str = "whose restore has not been accepted";

/// A WAL segment that has one acknowledged command.
struct Segment {
    name: String,
    /// The start of a record before the command.
    lsn: String,
    event_id: i64,
}

/// A stopped cluster with a backup, all later WAL in `wal`, and the nodes' last markers in `state`.
struct Archive {
    cluster: Cluster,
    segments: Vec<Segment>,
}

impl Archive {
    async fn from_base_backup(segment_count: usize) -> Self {
        let cluster = start_cluster().await;
        back_up_database(&cluster).await;
        Self::write_segments(cluster, segment_count).await
    }

    async fn write_segments(mut cluster: Cluster, segment_count: usize) -> Self {
        let client = cluster.connect_database().await;
        let mut segments = Vec::new();
        for _ in 0..segment_count {
            let script = "SELECT pg_switch_wal();
                SELECT pg_logical_emit_message(true, '', repeat('x', 999)) FROM generate_series(1, 40)";
            client.batch_execute(script).await.unwrap();
            let query =
                "SELECT pg_walfile_name(lsn), lsn::text FROM pg_current_wal_insert_lsn() AS lsn";
            let row = client.query_one(query, &[]).await.unwrap();
            segments.push(Segment {
                name: row.get(0),
                lsn: row.get(1),
                event_id: commit_command(&cluster).await,
            });
        }
        cluster.stop_nodes();
        run_script(
            &cluster,
            "cp -a data/postgres/data/pg_wal wal; cp -a data/state state",
        )
        .await;
        Self { cluster, segments }
    }

    /// Puts the backup and an intact archive in place.
    async fn prepare_restore(&mut self, restore_command: &str) {
        install_backup(&mut self.cluster).await;
        let script =
            "cd data/postgres; rm -rf archive; cp -a ../../wal archive; touch data/recovery.signal";
        run_script(&self.cluster, script).await;
        self.write_settings(&format!("restore_command = '{restore_command}'"));
    }

    fn write_settings(&self, settings: &str) {
        fs::write(self.get_path("data/postgresql.auto.conf"), settings).unwrap();
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.cluster
            .get_data_directory()
            .join("postgres")
            .join(name)
    }

    fn get_segment_path(&self, index: usize) -> PathBuf {
        self.get_path("archive").join(&self.segments[index].name)
    }

    fn remove_segments(&self, indexes: Range<usize>) {
        indexes.for_each(|index| fs::remove_file(self.get_segment_path(index)).unwrap());
    }

    /// Zeroes `byte_count` bytes of the segment `index`, starting in a record before its command.
    fn zero_bytes(&self, index: usize, byte_count: usize) {
        let path = self.get_segment_path(index);
        let file = File::options().write(true).open(path).unwrap();
        let (_, low_half) = self.segments[index].lsn.split_once('/').unwrap();
        let offset = u64::from_str_radix(low_half, 16).unwrap() % file.metadata().unwrap().len();
        file.write_all_at(&vec![0; byte_count], offset).unwrap();
    }

    /// Makes the archive that of a database which has switched to `timeline` in the segment `index`.
    fn switch_timeline(&self, index: usize, timeline: u32) {
        let (archive, lsn) = (self.get_path("archive"), &self.segments[index].lsn);
        let history = format!("1\t{lsn}\tno recovery target specified\n");
        fs::write(archive.join(format!("{timeline:08X}.history")), history).unwrap();
        for Segment { name, .. } in &self.segments[index..] {
            let path = archive.join(name);
            if path.exists() {
                fs::rename(path, archive.join(format!("{timeline:08X}{}", &name[8..]))).unwrap();
            }
        }
    }

    async fn restore_to_markers(&self) -> CommandOutput {
        run_clonesafe(&self.cluster, MARKER_ARGUMENTS).await
    }

    async fn assert_refusal(&self, expected_message: &str) {
        for _ in 0..2 {
            self.restore_to_markers()
                .await
                .assert_failure(expected_message);
            assert_start_is_refused(&self.cluster, PENDING_MESSAGE).await;
        }
    }

    /// Starts the restored cluster, and expects the command of the segment `index` as its last.
    async fn assert_last_segment(&mut self, index: usize) {
        self.cluster.restart_nodes().await;
        let event_id = read_last_event_id(&self.cluster).await;
        assert_eq!(
            event_id, self.segments[index].event_id,
            "the last event is wrong"
        );
        let settings = fs::read_to_string(self.get_path("data/postgresql.auto.conf")).unwrap();
        assert!(
            !settings.contains("restore_command") && !settings.contains("recovery_target"),
            "the next backup would have {settings:?}"
        );
    }
}

/// Returns a cluster whose server keeps all WAL.
async fn start_cluster() -> Cluster {
    let cluster = Cluster::create_builder()
        .set_host_count(0)
        .start_cluster()
        .await;
    let script = "SELECT pg_create_physical_replication_slot('archive', true)";
    let client = cluster.connect_database().await;
    client.batch_execute(script).await.unwrap();
    cluster
}

#[tokio::test]
async fn damaged_or_unreadable_segment_is_refused() {
    let mut archive = Archive::from_base_backup(3).await;
    let faults: [fn(&Archive); 4] = [
        |archive| archive.zero_bytes(1, 64),
        |archive| archive.zero_bytes(2, 64),
        // No valid record follows this damage.
        |archive| archive.zero_bytes(2, 500_000),
        |archive| {
            fs::set_permissions(archive.get_segment_path(2), Permissions::from_mode(0o000))
                .unwrap();
        },
    ];
    for inject_fault in faults {
        archive.prepare_restore(RESTORE_COMMAND).await;
        inject_fault(&archive);
        archive.assert_refusal(LOSS_MESSAGE).await;
    }
    archive.prepare_restore(RESTORE_COMMAND).await;
    archive.restore_to_markers().await.assert_success();
    archive.assert_last_segment(2).await;
}

#[tokio::test]
async fn gap_of_any_length_is_refused_until_its_end_is_accepted() {
    let mut archive = Archive::from_base_backup(68).await;
    for gap in [67..68, 1..2, 1..67] {
        archive.prepare_restore(RESTORE_COMMAND).await;
        archive.remove_segments(gap);
        archive.assert_refusal(LOSS_MESSAGE).await;
    }
    // The recovery has ended, so a repair does not complete this data.
    run_script(&archive.cluster, "cp -aT wal data/postgres/archive").await;
    archive.assert_refusal(LOSS_MESSAGE).await;
    for (arguments, expected_message) in [
        (
            "restore --data-dir data --live --accept-end 2020-01-01T00:00:00.000000Z",
            "has another value",
        ),
        (
            "restore --data-dir data --live --expect-markers state/lease-0 wal",
            "wal has no commit markers",
        ),
        (
            "restore --data-dir data --live --expect-markers data/state/lease-0",
            "is inside --data-dir",
        ),
        ("accept-move data", PENDING_MESSAGE),
    ] {
        run_clonesafe(&archive.cluster, arguments)
            .await
            .assert_failure(expected_message);
    }
    restore_to_printed_end(&archive.cluster, "--data-dir data --live").await;
    archive.assert_last_segment(0).await;
}

#[tokio::test]
async fn gap_loses_commits_without_the_check_of_the_end() {
    let mut archive = Archive::from_base_backup(3).await;
    archive.prepare_restore(RESTORE_COMMAND).await;
    archive.remove_segments(1..2);
    let mut command = create_command();
    command
        .args(MARKER_ARGUMENTS.split(' '))
        .current_dir(archive.cluster.get_path());
    command.env("CLONESAFE_FAULTS", "skip_restore_end_check");
    run_command(command).await.assert_success();
    archive.assert_last_segment(0).await;
}

#[tokio::test]
async fn gap_after_a_copy_of_a_stopped_directory_is_refused() {
    let mut cluster = start_cluster().await;
    cluster.stop_nodes();
    run_script(&cluster, "cp -a data/postgres/data backup").await;
    cluster.restart_nodes().await;
    let mut archive = Archive::write_segments(cluster, 3).await;
    archive.prepare_restore(RESTORE_COMMAND).await;
    archive.remove_segments(1..2);
    archive.assert_refusal(LOSS_MESSAGE).await;
    archive.prepare_restore(RESTORE_COMMAND).await;
    archive.restore_to_markers().await.assert_success();
    archive.assert_last_segment(2).await;
}

#[tokio::test]
async fn hidden_timeline_is_refused_and_a_skipped_one_is_crossed() {
    let mut archive = Archive::from_base_backup(3).await;
    // The last timeline is beyond the search.
    for (timeline, hidden_names) in [(3, "*.history"), (3, "00000003*"), (1026, "none")] {
        let command = format!("case %f in {hidden_names}) exit 1;; esac; {RESTORE_COMMAND}");
        archive.prepare_restore(&command).await;
        archive.switch_timeline(1, timeline);
        archive.assert_refusal(LOSS_MESSAGE).await;
    }
    archive.prepare_restore(RESTORE_COMMAND).await;
    archive.switch_timeline(1, 1025);
    archive.restore_to_markers().await.assert_success();
    archive.assert_last_segment(2).await;
}

#[tokio::test]
async fn archive_that_lagged_at_a_failover_is_restored_to_an_accepted_end() {
    let mut archive = Archive::from_base_backup(5).await;
    archive.prepare_restore(RESTORE_COMMAND).await;
    archive.remove_segments(2..5);
    archive.switch_timeline(4, 3);
    archive.assert_refusal(LOSS_MESSAGE).await;
    restore_to_printed_end(&archive.cluster, "--data-dir data --live").await;
    archive.assert_last_segment(1).await;
}

#[tokio::test]
async fn recovery_that_was_interrupted_before_its_final_checkpoint_is_refused() {
    let mut archive = Archive::from_base_backup(2).await;
    // The server fetches a history file between the removal of `recovery.signal` and the checkpoint.
    let command = format!(
        "test -e recovery.signal || test %p != pg_wal/RECOVERYHISTORY || exit 200; {RESTORE_COMMAND}"
    );
    archive.prepare_restore(&command).await;
    archive
        .restore_to_markers()
        .await
        .assert_failure("PostgreSQL ended with");
    archive.assert_refusal("was interrupted").await;
}

#[tokio::test]
async fn wrong_settings_leave_the_backup_usable_and_a_target_ends_the_recovery() {
    let mut archive = Archive::from_base_backup(3).await;
    archive.prepare_restore("cp unmounted/%f %p").await;
    archive
        .assert_refusal("the backup's first WAL segment")
        .await;
    // To the recovery, a lower `max_connections` of its own equals a higher one in the WAL.
    archive.write_settings(&format!(
        "restore_command = '{RESTORE_COMMAND}'\nrecovery_target_lsn = '{}'\nmax_connections = 100\n",
        archive.segments[2].lsn
    ));
    let signal_path = archive.get_path("data/recovery.signal");
    fs::remove_file(&signal_path).unwrap();
    archive.assert_refusal("has no recovery.signal").await;
    fs::write(signal_path, "").unwrap();
    restore_to_printed_end(&archive.cluster, "--data-dir data --live").await;
    archive.assert_last_segment(1).await;
}

#[tokio::test]
async fn markers_from_before_an_earlier_restore_prove_nothing() {
    let mut archive = Archive::from_base_backup(1).await;
    archive.prepare_restore(RESTORE_COMMAND).await;
    archive.restore_to_markers().await.assert_success();
    archive.assert_refusal("precede its last restore").await;
}
