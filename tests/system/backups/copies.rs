//! A copy of a data directory starts only after `clonesafe restore` or `clonesafe accept-move`.

use super::{
    assert_start_is_refused, back_up_database, commit_command, read_last_event_id,
    restore_to_printed_end, run_clonesafe, run_script,
};
use crate::harness::{Cluster, find_repository_path};

const COPY_MESSAGE: &str = "is a copy, which lacks any later commit";

async fn deploy_version(cluster: &Cluster) -> i64 {
    let directory = find_repository_path("tests/functions/logging");
    cluster.deploy_directory(&directory, &[]).await;
    let query = "SELECT max(version_number)::bigint FROM clonesafe.function_versions";
    cluster.query_count(query).await
}

#[tokio::test]
async fn restored_copy_repeats_no_number_and_does_not_archive() {
    let mut cluster = Cluster::start_default().await;
    let client = cluster.connect_database().await;
    for setting in ["archive_mode = on", "archive_command = 'true'"] {
        let statement = format!("ALTER SYSTEM SET {setting}");
        client.batch_execute(&statement).await.unwrap();
    }
    cluster.stop_nodes();
    run_script(&cluster, "cp -a data copy").await;
    cluster.restart_nodes().await;
    let lost_number = deploy_version(&cluster).await;
    let lost_event_id = commit_command(&cluster).await;
    cluster.stop_nodes();
    run_script(&cluster, "rm -r data; mv copy data").await;
    assert_start_is_refused(&cluster, COPY_MESSAGE).await;

    restore_to_printed_end(&cluster, "--data-dir data --live").await;
    cluster.restart_nodes().await;
    assert!(
        commit_command(&cluster).await > lost_event_id,
        "an event ID was used again"
    );
    assert!(
        deploy_version(&cluster).await > lost_number,
        "a version number was used again"
    );
    let query = "SELECT count(*) WHERE current_setting('archive_mode') <> 'off'";
    assert_eq!(
        cluster.query_count(query).await,
        0,
        "the copy writes to the original's archive"
    );
}

#[tokio::test]
async fn every_kind_of_copy_is_refused_and_a_move_is_not() {
    let mut cluster = Cluster::create_builder()
        .set_host_count(0)
        .start_cluster()
        .await;
    cluster.stop_nodes();
    run_script(&cluster, "mv data original").await;
    for script in [
        "cp -a original data",
        "cp -al original data",
        "mkdir data; tar -cC original . | tar -xC data",
    ] {
        run_script(&cluster, &format!("rm -rf data; {script}")).await;
        assert_start_is_refused(&cluster, COPY_MESSAGE).await;
    }
    run_clonesafe(&cluster, "accept-move data")
        .await
        .assert_success();
    run_script(
        &cluster,
        "mv data renamed; ln -s renamed data; cp -a renamed earlier",
    )
    .await;
    cluster.restart_nodes().await;
    let query = "SELECT restored_at_us FROM clonesafe.history";
    assert_eq!(
        cluster.query_count(query).await,
        0,
        "the move was a restore"
    );

    // This copy keeps every inode.
    let lost_event_id = commit_command(&cluster).await;
    cluster.stop_nodes();
    run_script(&cluster, "cp -aT earlier renamed").await;
    assert_start_is_refused(&cluster, COPY_MESSAGE).await;
    cluster.set_faults(&["accept_copied_data"]);
    cluster.restart_nodes().await;
    assert_eq!(
        commit_command(&cluster).await,
        lost_event_id,
        "the copy is harmless without the check"
    );
}

#[tokio::test]
async fn incomplete_copy_of_a_single_server_is_refused() {
    let mut cluster = Cluster::create_builder()
        .set_host_count(0)
        .start_cluster()
        .await;
    let client = cluster.connect_database().await;
    let statement = "CREATE TABLE payments AS SELECT generate_series(1, 1000)";
    client.batch_execute(statement).await.unwrap();
    let row = client.query_one("SELECT pg_relation_filepath('payments')", &[]);
    let table_path: String = row.await.unwrap().get(0);
    cluster.stop_nodes();
    run_script(&cluster, "cp data/postgres/data/global/pg_control .").await;
    cluster.restart_nodes().await;
    run_script(
        &cluster,
        "cp data/postgres/data/clonesafe_file_hashes.json running.json",
    )
    .await;
    cluster.stop_nodes();
    run_script(&cluster, "mv data original").await;
    for (damage, expected_message) in [
        (
            format!("truncate -s 8192 {table_path}"),
            "has 8192 bytes instead of",
        ),
        (
            format!("dd if=/dev/zero of={table_path} bs=8192 count=1 conv=notrunc"),
            "has changed since the shutdown",
        ),
        (
            "cp ../../../running.json clonesafe_file_hashes.json".to_owned(),
            "was running or had crashed",
        ),
        (format!("rm {table_path}"), "is missing"),
        (format!("rm {table_path} clonesafe_binding"), "is missing"),
        ("rm clonesafe_file_hashes.json".to_owned(), "No such file"),
        (
            "cp ../../../pg_control global".to_owned(),
            "from another shutdown",
        ),
    ] {
        let script = format!("rm -rf data; cp -a original data; cd data/postgres/data; {damage}");
        run_script(&cluster, &script).await;
        assert_start_is_refused(&cluster, COPY_MESSAGE).await;
        for arguments in ["accept-move data", "restore --data-dir data --live"] {
            run_clonesafe(&cluster, arguments)
                .await
                .assert_failure(expected_message);
        }
    }
    // A copy that overwrites an interrupted restore is checked again.
    run_script(&cluster, "touch data/postgres/data/restore-pending").await;
    let output = run_clonesafe(&cluster, "restore --data-dir data --live").await;
    output.assert_failure("from another shutdown");
    // Release 0.2.0 writes none of these files.
    run_script(
        &cluster,
        "cd data/postgres/data; rm restore-pending clonesafe_binding clonesafe_file_hashes.json",
    )
    .await;
    for arguments in ["accept-move data", "restore --data-dir data --live"] {
        let output = run_clonesafe(&cluster, arguments).await;
        output.assert_failure("cannot be checked for lost pages");
    }
    run_script(&cluster, "rm -r data; cp -a original data").await;
    restore_to_printed_end(&cluster, "--data-dir data --live").await;
    cluster.restart_nodes().await;
    assert_eq!(
        cluster.query_count("SELECT count(*) FROM payments").await,
        1000
    );
}

#[tokio::test]
async fn accepted_loss_does_not_apply_to_a_later_copy() {
    let builder = Cluster::create_builder().set_host_count(0);
    let mut cluster = builder.start_cluster().await;
    for _ in 0..2 {
        cluster.stop_nodes();
        let script = "mv data original; cp -a original data; rm -r original data/postgres/data/clonesafe_file_hashes.json";
        run_script(&cluster, script).await;
        let output = run_clonesafe(&cluster, "accept-move data").await;
        output.assert_failure("to accept that loss");
        let script = "touch data/postgres/data/pgsql_tmp_page_loss_accepted";
        run_script(&cluster, script).await;
        let output = run_clonesafe(&cluster, "accept-move data").await;
        output.assert_success();
        cluster.restart_nodes().await;
    }
}

#[tokio::test]
async fn base_backup_with_stale_file_sizes_is_restored() {
    let builder = Cluster::create_builder().set_host_count(0);
    let mut cluster = builder.start_cluster().await;
    cluster.stop_nodes();
    run_script(
        &cluster,
        "cp data/postgres/data/clonesafe_file_hashes.json .",
    )
    .await;
    cluster.restart_nodes().await;
    // Release 0.2.0 runs with the record of the last shutdown before a downgrade.
    run_script(&cluster, "cp clonesafe_file_hashes.json data/postgres/data").await;
    let event_id = commit_command(&cluster).await;
    back_up_database(&cluster).await;
    cluster.stop_nodes();
    let script = "rm -r data/postgres/data; mv backup data/postgres/data";
    run_script(&cluster, script).await;
    restore_to_printed_end(&cluster, "--data-dir data --live").await;
    cluster.restart_nodes().await;
    assert_eq!(read_last_event_id(&cluster).await, event_id);
}

#[tokio::test]
async fn replicated_cluster_is_moved_and_then_restored_from_a_base_backup() {
    let builder = Cluster::create_builder().set_host_count(0);
    let mut cluster = builder.add_arguments(&["--ha"]).start_cluster().await;
    let event_id = commit_command(&cluster).await;
    back_up_database(&cluster).await;
    cluster.stop_nodes();
    run_script(
        &cluster,
        "mv data original; cp -a original data; rm -r original",
    )
    .await;
    assert_start_is_refused(&cluster, COPY_MESSAGE).await;
    let output = run_clonesafe(&cluster, "restore --data-dir data --live").await;
    output.assert_failure("several members in data have data");
    run_clonesafe(&cluster, "accept-move data")
        .await
        .assert_success();
    cluster.restart_nodes().await;
    let lost_event_id = commit_command(&cluster).await;

    cluster.stop_nodes();
    let script = "rm -r data/database-?; mkdir data/database-1; mv backup data/database-1/data";
    run_script(&cluster, script).await;
    let expected_message = "whose restore has not been accepted";
    assert_start_is_refused(&cluster, expected_message).await;
    let output = run_clonesafe(
        &cluster,
        "database accept-data-loss --data-dir data/database-1",
    )
    .await;
    output.assert_failure(expected_message);
    restore_to_printed_end(&cluster, "--data-dir data --live").await;
    cluster.restart_nodes().await;
    assert_eq!(
        read_last_event_id(&cluster).await,
        event_id,
        "the last event is wrong"
    );
    assert!(
        commit_command(&cluster).await > lost_event_id,
        "an event ID was used again"
    );
}

#[tokio::test]
async fn trial_with_a_link_to_its_originals_files_is_refused() {
    let builder = Cluster::create_builder().set_host_count(0);
    let mut cluster = builder.start_cluster().await;
    // The database account cannot enter the cluster's directory.
    let disk = tempfile::tempdir().unwrap();
    let location = disk.path().display();
    run_script(
        &cluster,
        &format!("chown --reference data/postgres/data {location}"),
    )
    .await;
    let client = cluster.connect_database().await;
    for statement in [
        &format!("CREATE TABLESPACE second LOCATION '{location}'"),
        "CREATE TABLE payments TABLESPACE second AS SELECT generate_series(1, 1000)",
    ] {
        client.batch_execute(statement).await.unwrap();
    }
    cluster.stop_nodes();
    let relink = format!(
        "cp -a {location} trial/postgres/disk; ln -sfn ../../disk trial/postgres/data/pg_tblspc/*"
    );
    for change in [
        "true".to_owned(),
        format!("{relink}; echo 16384 {location} > trial/postgres/data/tablespace_map"),
        format!(
            "{relink}; rm -r trial/postgres/data/pg_wal; ln -s \"$PWD/data/postgres/data/pg_wal\" trial/postgres/data"
        ),
        "rm -r trial/postgres; ln -s \"$PWD/data/postgres\" trial".to_owned(),
        format!("rm -r trial; cp -al data trial; {relink}"),
        format!("{relink}; cp -al trial/postgres/disk trial/original-disk"),
    ] {
        run_script(
            &cluster,
            &format!("rm -rf trial; cp -a data trial; {change}"),
        )
        .await;
        let output = run_clonesafe(&cluster, "restore --data-dir trial --trial").await;
        output.assert_failure("could overwrite its original's files");
    }
    run_script(
        &cluster,
        &format!("rm -r trial; cp -a data trial; {relink}"),
    )
    .await;
    restore_to_printed_end(&cluster, "--data-dir trial --trial").await;
}

#[tokio::test]
async fn trial_replays_a_new_tablespace_into_its_own_directory() {
    let builder = Cluster::create_builder().set_host_count(0);
    let mut cluster = builder.start_cluster().await;
    let client = cluster.connect_database().await;
    // The slot keeps the backup's WAL across the shutdown checkpoint.
    let statement = "SELECT pg_create_physical_replication_slot('archive', true)";
    client.batch_execute(statement).await.unwrap();
    back_up_database(&cluster).await;
    // The database account cannot enter the cluster's directory.
    let disk = tempfile::tempdir().unwrap();
    let location = disk.path().display();
    let script = format!("chown --reference data/postgres/data {location}");
    run_script(&cluster, &script).await;
    for statement in [
        &format!("CREATE TABLESPACE second LOCATION '{location}'"),
        "CREATE TABLE payments TABLESPACE second AS SELECT generate_series(1, 1000)",
    ] {
        client.batch_execute(statement).await.unwrap();
    }
    cluster.stop_nodes();
    let print_times = format!("find {location} -type f -printf '%p %T@\\n' | sort");
    let script = format!(
        "cp -a data trial; {print_times} > times; cd trial/postgres
        mv data/pg_wal archive; rm -r data; cp -a ../../backup data; touch data/recovery.signal
        echo \"restore_command = 'cp ../archive/%f %p'\" >> data/postgresql.auto.conf"
    );
    run_script(&cluster, &script).await;
    restore_to_printed_end(&cluster, "--data-dir trial --trial").await;
    run_script(&cluster, &format!("{print_times} | diff times - >&2")).await;

    let script = format!(
        "rm -r data {location}/*; mv trial data; cd data/postgres
        ln -sfn \"$PWD\"/tablespaces/* data/pg_tblspc/*"
    );
    run_script(&cluster, &script).await;
    cluster.restart_nodes().await;
    let row_count = cluster.query_count("SELECT count(*) FROM payments").await;
    assert_eq!(row_count, 1000);
}

#[tokio::test]
async fn copy_that_is_written_over_later_files_is_refused() {
    let builder = Cluster::create_builder().set_host_count(0);
    let mut cluster = builder.start_cluster().await;
    let statement = "CREATE TABLE payments WITH (autovacuum_enabled = false) AS SELECT generate_series(1, 1000)";
    cluster
        .connect_database()
        .await
        .batch_execute(statement)
        .await
        .unwrap();
    cluster.stop_nodes();
    run_script(&cluster, "cp -a data copy").await;
    cluster.restart_nodes().await;
    cluster
        .connect_database()
        .await
        .batch_execute("VACUUM payments")
        .await
        .unwrap();
    cluster.stop_nodes();
    // The data of release 0.3.0 has no start file.
    run_script(
        &cluster,
        "cp -aT copy data; rm data/postgres/data/clonesafe_start_*",
    )
    .await;
    for arguments in ["accept-move data", "restore --data-dir data --live"] {
        let output = run_clonesafe(&cluster, arguments).await;
        output.assert_failure("did not exist at the shutdown");
    }
}
