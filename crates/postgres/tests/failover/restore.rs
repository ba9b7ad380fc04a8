//! Members with restored or copied data, and one that returns with its directory from before a restore.

use std::fs;
use std::path::Path;
use std::process::Command;

use clonesafe_postgres::{MEMBER_COUNT, RestoreServer, Role, accept_data_loss, accept_moved_data};

use crate::cluster::{Cluster, OLD_MACHINE, POLLER, Statuses};
use crate::writer::{Writer, start_writing};

pub async fn restore_member(directory: &Path) {
    let server = RestoreServer::recover_data(directory).await.unwrap();
    server.accept_data(true).await.unwrap();
}

#[tokio::test]
async fn copies_of_all_members_elect_no_primary_until_their_move_is_accepted() {
    let (mut cluster, writer, _) = start_writing("").await;
    cluster.kill_all_members();
    for index in 0..MEMBER_COUNT {
        let mut command = Command::new("sh");
        command.args(["-ec", r#"mv "$0" "$0.old"; cp -a "$0.old" "$0""#]);
        let status = command.arg(cluster.get_directory(index)).status().unwrap();
        assert!(status.success(), "the copy ended with {status}");
        cluster.start_member(index);
    }
    for index in 0..MEMBER_COUNT {
        cluster.wait_for_reason(index, "is a copy").await;
    }
    let message = accept_data_loss(&cluster.get_directory(0))
        .unwrap_err()
        .to_string();
    assert!(
        message.contains("is a copy"),
        "the error is wrong: {message}"
    );
    cluster.kill_member(0);
    accept_moved_data(&cluster.get_directory(0)).unwrap();
    cluster.start_member(0);
    writer.assert_recovery(&cluster).await;
}

#[tokio::test]
async fn restore_refuses_a_members_data_that_has_lost_a_page() {
    let mut cluster = Cluster::start("").await;
    let [primary, ..] = cluster.wait_until_healthy().await;
    let client = cluster.connect_member(primary).await;
    for statement in [
        "CREATE TABLE payments AS SELECT generate_series(1, 1000)",
        "CHECKPOINT",
    ] {
        client.batch_execute(statement).await.unwrap();
    }
    let row = client
        .query_one("SELECT pg_relation_filepath('payments')", &[])
        .await
        .unwrap();
    cluster.kill_all_members();
    let directory = cluster.get_directory(primary);
    let table_path = directory.join("data").join(row.get::<_, &str>(0));
    let content = fs::read(&table_path).unwrap();
    for damaged_content in [&content[..8192], &vec![0; content.len()]] {
        fs::write(&table_path, damaged_content).unwrap();
        let error = RestoreServer::recover_data(&directory).await.err();
        let message = error.expect("the damaged data was accepted").to_string();
        assert!(
            message.contains("has lost committed pages"),
            "the error is wrong: {message}"
        );
    }
    fs::write(table_path, content).unwrap();
    restore_member(&directory).await;
}

#[tokio::test]
async fn member_from_before_a_restore_neither_leads_nor_is_erased() {
    let mut cluster = Cluster::start("").await;
    let [primary, ..] = cluster.wait_until_healthy().await;
    cluster.take_snapshot(primary);
    let backup_directory = cluster.get_directory(primary).with_extension("old");
    // The abandoned history reaches a higher term than the restored one.
    for _ in 0..2 {
        let [primary, ..] = cluster.wait_until_healthy().await;
        cluster.kill_member(primary);
        cluster.start_member(primary);
    }
    cluster.wait_until_healthy().await;
    cluster.kill_all_members();
    let abandoned_directory = cluster.get_directory(2).with_extension("abandoned");
    fs::rename(cluster.get_directory(2), &abandoned_directory).unwrap();
    (0..2).for_each(|index| fs::remove_dir_all(cluster.get_directory(index)).unwrap());
    fs::rename(backup_directory, cluster.get_directory(0)).unwrap();
    restore_member(&cluster.get_directory(0)).await;
    (0..MEMBER_COUNT).for_each(|index| cluster.start_member(index));
    let [primary, standby, _] = cluster.wait_until_healthy().await;
    let writer = Writer::start(&cluster).await;
    let get_term = |statuses: &Statuses| Some(statuses[primary].as_ref()?.term);
    let term = cluster.wait_for_statuses("a status", get_term).await;

    cluster.kill_member(standby);
    let directory = cluster.get_directory(standby);
    fs::remove_dir_all(&directory).unwrap();
    fs::rename(abandoned_directory, &directory).unwrap();
    let log_offset = cluster.read_log(standby).len();
    cluster.start_member(standby);
    cluster.wait_for_reason(standby, "side of a restore").await;
    cluster.wait_for_reason(primary, "side of a restore").await;
    writer.wait_for_writes().await;
    let later_term = cluster.wait_for_statuses("a status", get_term).await;
    assert_eq!(later_term, term, "the term changed");
    let log = cluster.read_log(standby);
    assert!(
        !log[log_offset..].contains("ing the data"),
        "the data was replaced: {log}"
    );

    cluster.replace_disk(standby);
    writer.assert_recovery(&cluster).await;
}

#[tokio::test]
async fn empty_member_does_not_copy_a_seed_beside_a_primary() {
    let (mut cluster, writer, [primary, ..]) = start_writing("").await;
    // Member 0 is the first that an empty member considers.
    cluster.kill_member(primary);
    writer.wait_for_writes().await;
    cluster.start_member(primary);
    let [primary, standbys @ ..] = cluster.wait_until_healthy().await;
    let (seed, emptied) = (standbys[0].min(standbys[1]), standbys[0].max(standbys[1]));
    cluster.kill_member(seed);
    restore_member(&cluster.get_directory(seed)).await;
    cluster.start_member(seed);
    cluster.wait_for_reason(primary, "accept-data-loss").await;
    cluster
        .wait_for_statuses("the seed", |statuses| {
            matches!(
                statuses[seed].as_ref()?.role,
                Role::Detached { is_seed: true, .. }
            )
            .then_some(())
        })
        .await;
    writer.wait_for_writes().await;

    cluster.replace_disk(emptied);
    cluster
        .wait_for_reason(emptied, &format!("ignoring member {seed}"))
        .await;
    cluster.replace_disk(seed);
    writer.assert_recovery(&cluster).await;
}

#[tokio::test]
async fn running_member_ignores_the_consent_while_there_is_a_primary() {
    let (cluster, writer, [primary, standby, _]) = start_writing("").await;
    for index in [primary, standby] {
        accept_data_loss(&cluster.get_directory(index)).unwrap();
        let is_ignored = async || {
            cluster
                .read_log(index)
                .contains("ignoring accept-data-loss")
        };
        POLLER
            .wait_until("the consent is ignored", is_ignored)
            .await;
    }
    writer.assert_recovery(&cluster).await;
}

#[tokio::test]
async fn repeated_consent_on_a_stopped_member_does_not_split_the_database() {
    let (mut cluster, writer, [survivor, first, second]) = start_writing("").await;
    for index in [survivor, first, second] {
        cluster.kill_member(index);
    }
    for index in [first, second] {
        fs::remove_dir_all(cluster.get_directory(index)).unwrap();
        cluster.start_member(index);
    }
    accept_data_loss(&cluster.get_directory(survivor)).unwrap();
    cluster.start_member(survivor);
    writer.assert_recovery(&cluster).await;

    cluster.kill_member(survivor);
    let history_path = cluster
        .get_directory(survivor)
        .join("data/clonesafe_history");
    let history_id = fs::read(&history_path).unwrap();
    accept_data_loss(&cluster.get_directory(survivor)).unwrap();
    cluster.start_member(survivor);
    let is_unchanged = || fs::read(&history_path).unwrap() == history_id;
    assert!(is_unchanged(), "the command started another history");
    writer.assert_recovery(&cluster).await;
    assert!(is_unchanged(), "the agent started another history");
}

#[tokio::test]
async fn member_does_not_start_on_a_backup_that_differs_from_its_manifest() {
    let mut cluster = Cluster::start("").await;
    let [_, standby, _] = cluster.wait_until_healthy().await;
    cluster.kill_member(standby);
    let data_directory = cluster.get_directory(standby).join("data");
    for name in ["backup_label", "backup_manifest"] {
        fs::write(data_directory.join(name), "{}").unwrap();
    }
    cluster.start_member(standby);
    cluster.wait_for_reason(standby, "pg_verifybackup").await;
}

#[tokio::test]
async fn members_copy_that_is_written_over_later_files_is_refused() {
    let mut cluster = Cluster::start("").await;
    cluster.wait_until_healthy().await;
    let run_script = |cluster: &Cluster, script: &str| {
        let mut command = Command::new("sh");
        let status = command
            .args(["-ec", script])
            .arg(cluster.get_directory(0))
            .status();
        assert!(status.unwrap().success(), "{script} failed");
    };
    cluster.kill_member(0);
    run_script(&cluster, r#"cp -a "$0" "$0.copy""#);
    cluster.start_member(0);
    cluster.wait_until_healthy().await;
    cluster.kill_all_members();
    run_script(&cluster, r#"cp -aT "$0.copy" "$0""#);
    let directory = cluster.get_directory(0);
    let errors = [
        accept_moved_data(&directory).err(),
        RestoreServer::recover_data(&directory).await.err(),
    ];
    for error in errors {
        let message = error.expect("the mixed data was accepted").to_string();
        assert!(
            message.contains("written over other data"),
            "the error is wrong: {message}"
        );
    }
    run_script(&cluster, r#"rm -r "$0"; mv "$0.copy" "$0""#);
    restore_member(&directory).await;
}

#[tokio::test]
async fn restored_member_uses_only_the_addresses_in_its_file() {
    let (mut cluster, writer, [_, kept_index, replaced_index]) = start_writing("").await;
    let old_config = cluster.config.clone();
    cluster.replace_machine(replaced_index).await.unwrap();
    cluster.wait_for_exit(OLD_MACHINE);
    cluster.start_member(replaced_index);
    writer.assert_recovery(&cluster).await;
    cluster.kill_all_members();
    for index in (0..MEMBER_COUNT).filter(|index| *index != kept_index) {
        fs::remove_dir_all(cluster.get_directory(index)).unwrap();
    }
    restore_member(&cluster.get_directory(kept_index)).await;
    old_config.save_file(&cluster.get_config_path()).unwrap();
    cluster.config = old_config;
    (0..MEMBER_COUNT).for_each(|index| cluster.start_member(index));
    cluster.wait_until_healthy().await;
}
