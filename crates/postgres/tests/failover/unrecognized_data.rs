//! Data directories that are misplaced, missing or removed, or whose control file is damaged.

use std::fs;

use clonesafe_postgres::{MEMBER_COUNT, accept_data_loss};

use crate::cluster::POLLER;
use crate::writer::start_writing;

#[tokio::test]
async fn no_database_is_created_over_missing_misplaced_or_unreadable_data() {
    let (mut cluster, writer, _) = start_writing("").await;
    cluster.kill_all_members();
    let directories = [0, 1, 2].map(|index| cluster.get_directory(index));
    let rename_in_all = |source: &str, target: &str| {
        for directory in &directories {
            fs::rename(directory.join(source), directory.join(target)).unwrap();
        }
    };
    let assert_refusal = |text: &str| {
        let message = accept_data_loss(&directories[0]).unwrap_err().to_string();
        assert!(
            message.contains(text),
            "the error lacks {text:?}: {message}"
        );
    };

    rename_in_all("data/global/pg_control", "data/pg_control");
    rename_in_all("data", "backup");
    (0..MEMBER_COUNT).for_each(|index| cluster.start_member(index));
    cluster.wait_for_reason(0, "data is missing").await;
    assert_refusal("no valid global/pg_control");

    for directory in &directories {
        fs::create_dir(directory.join("data")).unwrap();
    }
    rename_in_all("backup", "data/backup");
    cluster.wait_for_reason(0, "holds other files").await;
    assert_refusal("holds other files");

    rename_in_all("data/backup", "backup");
    rename_in_all("backup", "data");
    cluster.wait_for_reason(0, "pg_control is not valid").await;

    let signal_path = directories[0].join("data/recovery.signal");
    fs::write(&signal_path, "").unwrap();
    cluster.wait_for_reason(0, "recovery.signal").await;
    assert_refusal("recovery.signal");

    rename_in_all("data/pg_control", "data/global/pg_control");
    fs::remove_file(signal_path).unwrap();
    writer.assert_recovery(&cluster).await;
}

#[tokio::test]
async fn member_with_a_zeroed_control_file_is_rebuilt_and_its_data_is_kept() {
    let (mut cluster, writer, [primary, standby, _]) = start_writing("").await;
    // First while the primary runs, and then while an election needs this member's vote.
    for (number, restarted_indexes) in [(1, vec![standby]), (2, vec![standby, primary])] {
        restarted_indexes
            .iter()
            .for_each(|index| cluster.kill_member(*index));
        let directory = cluster.get_directory(standby);
        let mut control_file = fs::read(directory.join("data/global/pg_control")).unwrap();
        control_file[..512].fill(0);
        fs::write(directory.join("data/global/pg_control"), control_file).unwrap();
        restarted_indexes
            .iter()
            .for_each(|index| cluster.start_member(*index));
        writer.assert_recovery(&cluster).await;
        let path = directory.join(format!("data.damaged-{number}/base"));
        assert!(path.exists(), "{path:?} does not exist");
    }
}

#[tokio::test]
async fn member_whose_directory_is_removed_while_it_runs_is_rebuilt() {
    let (cluster, writer, [_, standby, _]) = start_writing("").await;
    let directory = cluster.get_directory(standby);
    fs::rename(&directory, directory.with_extension("lost")).unwrap();
    let has_data = async || directory.join("data").exists();
    POLLER.wait_until("a copy", has_data).await;
    writer.assert_recovery(&cluster).await;
}
