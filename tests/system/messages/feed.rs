//! The ledger feed.

use clonesafe_protocol::feed::FeedPage;

use super::*;
use crate::backups::{back_up_database, install_backup, restore_to_printed_end};

pub(super) async fn send_read(cluster: &Cluster, query: &str) -> Response {
    let request = (cluster.get_client())
        .build_request(Method::GET, &format!("/v1/functions/void/feed?{query}"));
    Response::send_request(request).await.unwrap()
}

pub(super) async fn read_page(cluster: &Cluster, query: &str) -> FeedPage {
    let response = send_read(cluster, query).await;
    assert_eq!(response.status, 200, "{response:?}");
    serde_json::from_str(&response.body).unwrap()
}

fn summarize_page(page: &FeedPage) -> Vec<String> {
    let entries = page.entries.iter();
    entries
        .map(|entry| {
            format!(
                "{} {}/{}",
                entry.position, entry.request_id, entry.entry_index
            )
        })
        .collect()
}

async fn commit_entries(cluster: &Cluster, request_id: &str, entry_count: usize) {
    let payload = json!({"entry_count": entry_count, "label": u64::MAX});
    cluster
        .get_client()
        .invoke_until_acknowledged("void", request_id, payload)
        .await;
}

async fn enable_feed(cluster: &Cluster) {
    cluster
        .run_client(&["feed", "enable", "void"])
        .await
        .assert_success();
}

#[tokio::test]
async fn feed_has_whole_requests_until_they_expire() {
    let cluster = start_cluster(Cluster::create_builder(), "").await;
    commit_entries(&cluster, "before", 1).await;
    cluster
        .run_client(&["feed", "read", "void"])
        .await
        .assert_failure("feed enable void");
    cluster
        .run_client(&["feed", "enable", "absent"])
        .await
        .assert_failure("not deployed");
    for (request_id, entry_count) in [("a", 3), ("a", 3), ("empty", 0), ("b", 1), ("c", 2)] {
        enable_feed(&cluster).await;
        commit_entries(&cluster, request_id, entry_count).await;
    }
    let first = read_page(&cluster, "limit=2").await;
    assert_eq!(summarize_page(&first), ["1 a/0", "2 a/1", "3 a/2"]);
    assert_eq!(
        first.entries[0].entry.get(),
        r#"{"caller":null,"label":18446744073709551615}"#
    );
    let second = read_page(&cluster, &format!("limit=2&after={}", first.cursor)).await;
    assert_eq!(summarize_page(&second), ["4 b/0"]);
    let output = cluster
        .run_client(&["feed", "read", "void", "--after", &second.cursor])
        .await;
    let third: FeedPage = serde_json::from_str(&output.assert_success().stdout).unwrap();
    assert_eq!(summarize_page(&third), ["5 c/0", "6 c/1"]);
    for query in [
        "after=",
        "after=00",
        "limit=0",
        "limit=x",
        "wait_s=21",
        "since=1",
    ] {
        assert_eq!(send_read(&cluster, query).await.status, 400, "{query}");
    }

    pass_retention_period(&cluster).await;
    let query = format!("after={}", second.cursor);
    wait_until("the entries expire", async || {
        send_read(&cluster, &query).await.status == 410
    })
    .await;
    // A consumer that has read everything keeps its cursor.
    let query = format!("wait_s=20&after={}", third.cursor);
    let (page, ()) = tokio::join!(
        read_page(&cluster, &query),
        commit_entries(&cluster, "d", 1)
    );
    assert_eq!(summarize_page(&page), ["7 d/0"]);
    assert_eq!(summarize_page(&read_page(&cluster, "").await), ["7 d/0"]);
    // More entries have expired than the page holds.
    let page = read_page(&cluster, "limit=2").await;
    assert_eq!(summarize_page(&page), ["7 d/0"]);
}

/// Stops the commit of `request_id` after all of its statements, until the returned session ends.
async fn hold_commit(cluster: &Cluster, request_id: &str) -> tokio_postgres::Client {
    let session = cluster.connect_database().await;
    let script = format!(
        "CREATE OR REPLACE FUNCTION wait_for_test() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN PERFORM pg_advisory_xact_lock(7); RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER {request_id} AFTER INSERT ON clonesafe.ledger_entries INITIALLY DEFERRED
            FOR EACH ROW WHEN (NEW.request_id = '{request_id}') EXECUTE FUNCTION wait_for_test();
        SELECT pg_advisory_lock(7)"
    );
    session.batch_execute(&script).await.unwrap();
    session
}

async fn wait_for_held_commit(cluster: &Cluster) {
    let query =
        "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND objid = 7 AND NOT granted";
    wait_until("the commit waits", async || {
        cluster.query_count(query).await > 0
    })
    .await;
}

#[tokio::test]
async fn slow_commit_is_neither_missed_by_a_reader_nor_by_enable() {
    let cluster = start_cluster(Cluster::create_builder(), "").await;
    let session = hold_commit(&cluster, "earlier").await;
    tokio::join!(commit_entries(&cluster, "earlier", 1), async {
        wait_for_held_commit(&cluster).await;
        cluster
            .run_client(&["feed", "enable", "void"])
            .await
            .assert_failure("a commit is still running");
        drop(session);
    });
    enable_feed(&cluster).await;

    let session = hold_commit(&cluster, "slow").await;
    let ((), first) = tokio::join!(commit_entries(&cluster, "slow", 1), async {
        wait_for_held_commit(&cluster).await;
        commit_entries(&cluster, "fast", 1).await;
        let page = read_page(&cluster, "").await;
        drop(session);
        page
    });
    let second = read_page(&cluster, &format!("after={}", first.cursor)).await;
    assert_eq!(
        [first, second].map(|page| summarize_page(&page)),
        [["1 fast/0"], ["2 slow/0"]]
    );
}

/// Returns the status of a read with a cursor whose position a restore has given to another entry.
async fn read_across_restore(fault_names: &[&str]) -> u16 {
    let mut cluster = start_cluster(
        Cluster::create_builder().inject_faults(fault_names),
        "calls = ['void']",
    )
    .await;
    enable_feed(&cluster).await;
    hold_outbox(&cluster).await;
    let call = json!({"function_name": "void", "payload": {}, "request_id": "staged"});
    let client = cluster.get_client();
    (client.invoke_until_acknowledged("void", "kept", json!({"calls": [call]}))).await;
    let kept_cursor = read_page(&cluster, "").await.cursor;
    store_event(&cluster, "pending", 600, json!({})).await;
    back_up_database(&cluster).await;
    commit_entries(&cluster, "lost", 1).await;
    let lost_cursor = read_page(&cluster, "").await.cursor;
    install_backup(&mut cluster).await;
    restore_to_printed_end(&cluster, "--data-dir data --live").await;
    cluster.restart_nodes().await;

    let script = "UPDATE clonesafe.outbox SET staged_at = now()";
    release_outbox(&cluster).await;
    execute_script(&cluster, script).await;
    store_event(&cluster, "due", 0, json!({})).await;
    wait_until("the due message is reported as suspended", async || {
        let output = cluster.run_client(&["status"]).await.stdout;
        output.contains("a restore has suspended: void")
            && output.contains("3 pending")
            && !output.contains("due for 0 s")
    })
    .await;
    let query = "SELECT count(*) FROM clonesafe.outbox";
    assert_eq!(cluster.query_count(query).await, 1);
    assert_eq!(list_messages(&cluster, "void").await.len(), 3);
    for request_id in ["due", "staged"] {
        assert_eq!(cancel_message(&cluster, request_id).await, 200);
    }
    cluster
        .run_client(&["messages", "resume", "void"])
        .await
        .assert_success();
    deliver_delayed_messages(&cluster).await;
    let page = read_page(&cluster, &format!("after={kept_cursor}")).await;
    assert_eq!(summarize_page(&page), ["2 pending/0"]);
    send_read(&cluster, &format!("after={lost_cursor}"))
        .await
        .status
}

#[tokio::test]
async fn restore_keeps_messages_and_refuses_a_cursor_of_lost_entries() {
    assert_eq!(read_across_restore(&[]).await, 409);
}

#[tokio::test]
async fn cursor_skips_an_entry_after_a_restore_without_the_history_check() {
    assert_eq!(read_across_restore(&["skip_feed_history_check"]).await, 200);
}
