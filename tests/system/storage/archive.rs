//! `clonesafe archive`, and `request` and `audit` after it.

use std::cell::Cell;
use std::fs;
use std::path::PathBuf;

use clonesafe_protocol::archive::{ArchiveProgress, ArchivedEntry};
use serde_json::Value;

use super::*;
use crate::backups::{back_up_database, install_backup, restore_to_printed_end};
use crate::cells::{count_entries, create_builder, create_request_ids};
use crate::harness::{ClusterBuilder, S3Server, wait_until};
use crate::store_safety::pass_deletion_delays;

const ARCHIVE_COMMAND: &str = "archive create --until 0s";
const LOCK_SCRIPT: &str = "SELECT pg_advisory_lock(hashtext('clonesafe.archive'), 0)";
const FILE_COUNT_QUERY: &str = "SELECT count(*) FROM clonesafe.archive_files";

async fn expire_requests(database: tokio_postgres::Client) {
    advance_retention_clock(&database, 8 * 86400).await;
    let has_expired = async || {
        database
            .query("SELECT FROM clonesafe.requests", &[])
            .await
            .unwrap()
            .is_empty()
    };
    wait_until("the request IDs expire", has_expired).await;
}

/// Starts a cluster in which the requests `a`, `b` and `c` have committed and expired.
async fn start_cluster(builder: ClusterBuilder) -> Cluster {
    let cluster = builder.start_cluster().await;
    deploy_function(&cluster, "pay", "").await;
    for request_id in ["a", "b", "c"] {
        commit_payment(cluster.get_client(), request_id).await;
    }
    expire_requests(cluster.connect_database().await).await;
    cluster
}

async fn archive_entries(cluster: &Cluster) -> u64 {
    cluster
        .run_json_command::<ArchiveProgress>(ARCHIVE_COMMAND)
        .await
        .entry_count
}

async fn read_archive(cluster: &Cluster, arguments: &str) -> Vec<ArchivedEntry> {
    let output = run_client(cluster, &format!("archive read {arguments}"))
        .await
        .assert_success();
    Vec::from_iter(
        output
            .stdout
            .lines()
            .map(|line| serde_json::from_str(line).unwrap()),
    )
}

async fn assert_archive_has(cluster: &Cluster, request_ids: &[&str]) {
    let entries = read_archive(cluster, "pay").await;
    assert_eq!(
        Vec::from_iter(entries.iter().map(|entry| &entry.request_id)),
        request_ids
    );
    for request_id in request_ids {
        let report: Value = cluster
            .run_json_command(&format!("request --function pay {request_id}"))
            .await;
        let entries = report[0]["entries"].as_array().unwrap();
        let expected = format!(
            r#"{{"value": {}, "amount": 1{:029}1}}"#,
            json!(request_id),
            0
        );
        assert_eq!(
            Vec::from_iter(entries.iter().map(|item| &item["entry"])),
            [&expected]
        );
    }
}

fn list_files(cluster: &Cluster) -> Vec<PathBuf> {
    let entries = fs::read_dir(cluster.get_data_directory().join("store/ledger")).unwrap();
    Vec::from_iter(entries.map(|entry| entry.unwrap().path()))
}

/// Each command has then written and read its file.
async fn wait_for_blocked_commands(cluster: &Cluster, command_count: i64) {
    let query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'advisory' AND query ~ 'record_archive_file'";
    wait_until("the commands wait", async || {
        cluster.query_count(query).await >= command_count
    })
    .await;
}

#[tokio::test]
async fn entries_of_all_cells_are_read_from_s3_and_an_unread_feed_keeps_its_own() {
    let mut server = S3Server::start_process().await;
    let builder =
        create_builder(2).add_arguments(&server.format_options().each_ref().map(String::as_str));
    let cluster = builder.start_cluster().await;
    deploy_function(&cluster, "pay", "").await;
    run_client(&cluster, "feed enable pay")
        .await
        .assert_success();
    let request_ids = create_request_ids::<2>("pay", r#"a"\b"#);
    for (cell_index, request_id) in request_ids.iter().enumerate() {
        commit_payment(cluster.get_client(), request_id).await;
        expire_requests(cluster.connect_cell(cell_index).await).await;
    }
    commit_payment(cluster.get_client(), "recent").await;
    let progress: ArchiveProgress = cluster.run_json_command("archive create --until 1h").await;
    assert_eq!(progress.entry_count, 0);

    server.kill_process();
    run_client(&cluster, ARCHIVE_COMMAND)
        .await
        .assert_failure("store is unavailable");
    server.restart_process();
    wait_until("the store is back", async || {
        run_client(&cluster, ARCHIVE_COMMAND).await.exit_code == Some(0)
    })
    .await;
    assert_eq!(count_entries(&cluster, "pay").await.iter().sum::<i64>(), 1);
    assert_eq!(archive_entries(&cluster).await, 0);
    run_client(&cluster, "keys rotate response")
        .await
        .assert_success();
    assert_archive_has(&cluster, &request_ids.each_ref().map(String::as_str)).await;
    let report: Value = cluster.run_json_command("audit").await;
    assert_eq!(
        [&report["entry_count"], &report["archived_entry_count"]],
        [1, 2]
    );
    let time = read_archive(&cluster, "pay").await.remove(1).committed_at;
    for (option, expected_id) in ["--until", "--since"].iter().zip(&request_ids) {
        let entries = read_archive(&cluster, &format!("pay {option} {time}")).await;
        assert!(
            entries
                .iter()
                .map(|entry| &entry.request_id)
                .eq([expected_id]),
            "{entries:?}"
        );
    }
    assert!(read_archive(&cluster, "other").await.is_empty());
    assert!(
        run_client(&cluster, "feed read pay")
            .await
            .stdout
            .contains("recent")
    );
}

#[tokio::test]
async fn damaged_or_missing_file_is_an_error() {
    let cluster = start_cluster(Cluster::create_builder()).await;
    assert_eq!(archive_entries(&cluster).await, 3);
    let path = list_files(&cluster).remove(0);
    let content = fs::read(&path).unwrap();
    let assert_commands_fail = async |problem: &str| {
        let message = format!(
            "ledger/{} is {problem}",
            path.file_name().unwrap().display()
        );
        run_client(&cluster, "request b")
            .await
            .assert_failure(&message);
        run_client(&cluster, "archive read pay")
            .await
            .assert_failure(&message);
        let output = run_client(&cluster, "audit")
            .await
            .assert_failure("1 violations");
        assert!(output.stdout.contains(&message), "{}", output.stdout);
    };
    fs::write(&path, &content[..content.len() - 1]).unwrap();
    assert_commands_fail("damaged").await;
    fs::remove_file(&path).unwrap();
    assert_commands_fail("missing").await;
    run_client(&cluster, "request other")
        .await
        .assert_failure("is not committed");
    fs::write(&path, content).unwrap();
    assert_archive_has(&cluster, &["a", "b", "c"]).await;
}

#[tokio::test]
async fn archive_outlasts_a_collection_and_the_restore_of_an_older_backup() {
    let mut cluster = start_cluster(Cluster::create_builder()).await;
    assert_eq!(archive_entries(&cluster).await, 3);
    commit_payment(cluster.get_client(), "d").await;
    expire_requests(cluster.connect_database().await).await;
    back_up_database(&cluster).await;
    assert_eq!(archive_entries(&cluster).await, 1);
    install_backup(&mut cluster).await;
    restore_to_printed_end(&cluster, "--data-dir data --live").await;
    cluster.restart_nodes().await;
    assert_archive_has(&cluster, &["a", "b", "c"]).await;
    assert_eq!(archive_entries(&cluster).await, 1);

    let request = cluster
        .get_client()
        .build_request(reqwest::Method::DELETE, "/v1/functions/pay");
    assert_eq!(Response::send_request(request).await.unwrap().status, 200);
    wait_until("every image object is collected", async || {
        pass_deletion_delays(&cluster).await;
        fs::read_dir(cluster.get_data_directory().join("store/objects"))
            .unwrap()
            .count()
            == 0
    })
    .await;
    assert_archive_has(&cluster, &["a", "b", "c", "d"]).await;
}

/// Two commands write a file for the same entries. Returns the number of entries that the archive then has.
async fn run_concurrent_commands(fault_names: &[&str]) -> usize {
    let cluster = start_cluster(Cluster::create_builder().inject_faults(fault_names)).await;
    let lock_holder = cluster.connect_database().await;
    lock_holder.batch_execute(LOCK_SCRIPT).await.unwrap();
    tokio::join!(
        archive_entries(&cluster),
        archive_entries(&cluster),
        async {
            wait_for_blocked_commands(&cluster, 2).await;
            drop(lock_holder);
        }
    );
    assert_eq!(cluster.count_ledger_entries().await, 0);
    assert_eq!(
        cluster.query_count(FILE_COUNT_QUERY).await.try_into(),
        Ok(list_files(&cluster).len())
    );
    read_archive(&cluster, "pay").await.len()
}

#[tokio::test]
async fn concurrent_commands_archive_each_entry_once() {
    assert_eq!(run_concurrent_commands(&["small_archive_files"]).await, 3);
}

#[tokio::test]
async fn concurrent_commands_repeat_entries_without_the_digest() {
    assert_eq!(run_concurrent_commands(&["skip_archive_digest"]).await, 6);
}

#[tokio::test]
async fn crashes_and_a_failover_under_load_lose_no_entry() {
    const OLD_ENTRY_COUNT: usize = 3000;
    let builder = Cluster::create_builder().inject_faults(&["small_archive_files"]);
    let cluster = start_cluster(builder.add_arguments(&["--ha"])).await;
    let script = format!(
        "INSERT INTO clonesafe.ledger_entries SELECT 'old', number, 0, 1, to_jsonb(number),
            now() - interval '1 day' + number / 10 * interval '1 s', 1
        FROM generate_series(0, {OLD_ENTRY_COUNT} - 1) AS number;
        CALL clonesafe.rotate_entry_table(0); {LOCK_SCRIPT}"
    );
    let lock_holder = cluster.connect_database().await;
    lock_holder.batch_execute(&script).await.unwrap();

    let is_complete = Cell::new(false);
    let repeat_command = wait_until("the archive is complete", async || {
        is_complete.set(run_client(&cluster, ARCHIVE_COMMAND).await.exit_code == Some(0));
        is_complete.get()
    });
    let send_load = async {
        let mut commit_count = 0;
        while !is_complete.get() {
            commit_payment(cluster.get_client(), &format!("new-{commit_count}")).await;
            commit_count += 1;
        }
        commit_count
    };
    let inject_faults = async {
        let kill_gateways = async || {
            tokio::join!(
                cluster.kill_node("gateway-0"),
                cluster.kill_node("gateway-1")
            )
        };
        let wait_for_files = async |count| {
            wait_until("files are recorded", async || {
                cluster.query_count(FILE_COUNT_QUERY).await >= count
            })
            .await;
        };
        wait_for_blocked_commands(&cluster, 1).await;
        assert!(cluster.count_ledger_entries().await > OLD_ENTRY_COUNT.try_into().unwrap());
        kill_gateways().await;
        drop(lock_holder);
        wait_for_files(20).await;
        kill_primary(&cluster).await;
        commit_payment(cluster.get_client(), "after-failover").await;
        wait_for_files(150).await;
        kill_gateways().await;
    };
    let ((), commit_count, ()) = tokio::join!(repeat_command, send_load, inject_faults);
    run_client(&cluster, "status --wait 1m")
        .await
        .assert_success();

    let entries = read_archive(&cluster, "old").await;
    let mut numbers = Vec::from_iter(
        entries
            .iter()
            .map(|item| item.entry.get().parse::<usize>().unwrap()),
    );
    numbers.sort_unstable();
    assert!(numbers.into_iter().eq(0..OLD_ENTRY_COUNT));
    assert_archive_has(&cluster, &["a", "b", "c"]).await;
    assert_eq!(cluster.count_ledger_entries().await, commit_count + 1);
    let query = "SELECT pg_relation_size('clonesafe.ledger_entries')";
    wait_until("the closed table is truncated", async || {
        archive_entries(&cluster).await == 0 && cluster.query_count(query).await == 0
    })
    .await;
    run_client(&cluster, "audit").await.assert_success();
}
