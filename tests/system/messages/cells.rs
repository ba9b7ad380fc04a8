//! Messages and the feed in a cluster with two cells.

use clonesafe_protocol::feed::FeedEntry;

use super::*;
use crate::backups::run_script;
use crate::cells::backups::{back_up_cell, restore_cell};
use crate::cells::{count_entries, create_builder, create_request_ids};
use crate::harness::Pause;

fn build_call(function_name: &str, request_id: &str, delay_s: u32) -> Value {
    json!({"function_name": function_name, "payload": {}, "request_id": request_id, "delay_seconds": delay_s})
}

#[derive(Default)]
struct Consumer {
    query: String,
    entries: Vec<FeedEntry>,
    unavailable_cells: Vec<usize>,
}

impl Consumer {
    async fn read_entries(&mut self, cluster: &Cluster, total_count: usize) {
        wait_until("the feed has the entries", async || {
            let page = feed::read_page(cluster, &self.query).await;
            (self.query, self.unavailable_cells) =
                (format!("after={}", page.cursor), page.unavailable_cells);
            self.entries.extend(page.entries);
            self.entries.len() >= total_count
        })
        .await;
    }
}

#[tokio::test]
async fn staged_messages_reach_their_cells_and_an_outage_delays_no_other_cells_forwarding() {
    let cluster = start_cluster(create_builder(2), "calls = ['void']").await;
    cluster
        .run_client(&["feed", "enable", "void"])
        .await
        .assert_success();
    let (client, mut consumer) = (cluster.get_client(), Consumer::default());
    let [event_ids, delayed_ids, call_ids, capture_ids] = ["event", "delayed", "call", "capture"]
        .map(|prefix| create_request_ids::<2>("void", prefix));
    for cell_index in 0..2 {
        let calls = [build_call("void", &delayed_ids[1 - cell_index], 600)];
        store_event(&cluster, &event_ids[cell_index], 0, json!({"calls": calls})).await;
    }
    consumer.read_entries(&cluster, 2).await;
    assert_eq!(cancel_message(&cluster, &delayed_ids[0]).await, 200);

    let pause = Pause::stop_process_tree(cluster.get_node("cell-1-database-0").pid);
    let calls = call_ids.each_ref().map(|id| build_call("void", id, 0));
    let payload =
        json!({"calls": [calls[1], calls[0]], "cancellations": [["void", delayed_ids[1]]]});
    client
        .invoke_until_acknowledged("void", &capture_ids[0], payload)
        .await;
    // Its delivery waits for cell 1, which can have a cancellation.
    let stored_call = format!("messages WHERE request_id = '{}'", call_ids[0]);
    wait_for_count(&cluster, &stored_call, 1).await;
    consumer.read_entries(&cluster, 3).await;
    assert_eq!(consumer.unavailable_cells, [1]);
    assert!(!list_commits(&cluster).await.contains(&call_ids[0]));
    drop(pause);

    consumer.read_entries(&cluster, 5).await;
    wait_until("no message is left", async || {
        list_messages(&cluster, "void").await.is_empty()
    })
    .await;
    assert_eq!(count_entries(&cluster, "void").await, [3, 2]);
    let mut entries = Vec::from_iter(
        consumer
            .entries
            .iter()
            .map(|entry| (entry.cell, entry.position, &entry.request_id)),
    );
    entries.sort();
    let expected_entries = [
        (0, 1, &event_ids[0]),
        (0, 2, &capture_ids[0]),
        (0, 3, &call_ids[0]),
        (1, 1, &event_ids[1]),
        (1, 2, &call_ids[1]),
    ];
    assert_eq!(entries, expected_entries);
}

#[tokio::test]
async fn messages_and_cursors_survive_the_addition_of_a_cell() {
    let mut cluster = start_cluster(
        Cluster::create_builder().set_host_count(2),
        "calls = ['later', 'last']",
    )
    .await;
    cluster
        .run_client(&["feed", "enable", "void"])
        .await
        .assert_success();
    let [pending_ids, cancelled_ids] =
        ["pending", "cancelled"].map(|prefix| create_request_ids::<2>("later", prefix));
    let calls = [&pending_ids[1], &cancelled_ids[1]].map(|id| build_call("later", id, 600));
    cluster
        .get_client()
        .invoke_until_acknowledged("void", "first", json!({"calls": calls}))
        .await;
    wait_until_outbox_is_empty(&cluster).await;
    let mut consumer = Consumer::default();
    consumer.read_entries(&cluster, 1).await;

    cluster.set_arguments(&["--cells=2"]);
    cluster.restart_nodes().await;
    deploy_function(&cluster, "later", "").await;
    let payload = json!({"cancellations": [["later", cancelled_ids[1]]]});
    cluster
        .get_client()
        .invoke_until_acknowledged("void", "second", payload)
        .await;
    consumer.read_entries(&cluster, 2).await;
    deliver_delayed_messages(&cluster).await;
    wait_until("no message is left", async || {
        list_messages(&cluster, "later").await.is_empty()
    })
    .await;
    assert_eq!(count_entries(&cluster, "later").await, [1, 0]);

    // A cancellation places its function too, so that a later call meets it.
    let request_ids = create_request_ids::<2>("last", "cancelled");
    let client = cluster.get_client();
    let payload = json!({"cancellations": [["last", request_ids[1]]]});
    client
        .invoke_until_acknowledged("void", "third", payload)
        .await;
    wait_until_outbox_is_empty(&cluster).await;
    deploy_function(&cluster, "last", "[sql]").await;
    let calls = request_ids.each_ref().map(|id| build_call("last", id, 0));
    client
        .invoke_until_acknowledged("void", "fourth", json!({"calls": calls}))
        .await;
    wait_until_delivered(&cluster).await;
    assert_eq!(count_entries(&cluster, "last").await, [1, 0]);
}

#[tokio::test]
async fn first_cursor_of_a_cells_outage_skips_no_entry() {
    let cluster = start_cluster(create_builder(2), "").await;
    cluster
        .run_client(&["feed", "enable", "void"])
        .await
        .assert_success();
    let pause = Pause::stop_process_tree(cluster.get_node("cell-1-database-0").pid);
    let page = feed::read_page(&cluster, "").await;
    assert_eq!(page.unavailable_cells, [1]);
    drop(pause);

    let [_, request_id] = create_request_ids("void", "order");
    (cluster.get_client())
        .invoke_until_acknowledged("void", &request_id, json!({}))
        .await;
    let cell = cluster.connect_cell(1).await;
    cell.batch_execute(RETENTION_SQL).await.unwrap();
    wait_until("the entry expires", async || {
        let sql = "SELECT FROM clonesafe.feed_batches WHERE entry_count = 0";
        !cell.query(sql, &[]).await.unwrap().is_empty()
    })
    .await;
    let query = format!("after={}", page.cursor);
    let read_cell = async || {
        wait_for_value("the cell answers", async || {
            let response = feed::send_read(&cluster, &query).await;
            (!response.body.contains(r#""unavailable_cells":[1]"#)).then_some(response.status)
        })
        .await
    };
    assert_eq!(read_cell().await, 410);

    // An expiry before the cursor's issue has taken nothing from its consumer.
    let script = "UPDATE clonesafe.feed_batches SET committed_at = now() - interval '1 h'";
    cell.batch_execute(script).await.unwrap();
    assert_eq!(read_cell().await, 200);
}

async fn commit_request(cluster: &Cluster, request_id: &str, payload: &Value) {
    let client = cluster.get_client();
    client
        .invoke_until_acknowledged("void", request_id, payload.clone())
        .await;
}

async fn count_rows(cluster: &Cluster, cell_index: usize, table: &str) -> i64 {
    let (database, query) = (
        cluster.connect_cell(cell_index).await,
        format!("SELECT count(*) FROM clonesafe.{table}"),
    );
    database.query_one(&query, &[]).await.unwrap().get(0)
}

async fn wait_for_row_count(
    cluster: &Cluster,
    cell_index: usize,
    table: &str,
    expected_count: i64,
) {
    wait_until(&format!("{table} has {expected_count} rows"), async || {
        count_rows(cluster, cell_index, table).await == expected_count
    })
    .await;
}

#[tokio::test]
async fn restored_cell_gets_its_lost_calls_and_cancellations_again() {
    let mut cluster = start_cluster(create_builder(2), "calls = ['void']").await;
    let [
        order_ids,
        capture_ids,
        paid_ids,
        lost_ids,
        delayed_ids,
        cancelled_ids,
    ] = ["order", "capture", "paid", "lost", "delayed", "cancelled"]
        .map(|prefix| create_request_ids::<2>("void", prefix));
    let calls = [
        build_call("void", &paid_ids[1], 0),
        build_call("void", &cancelled_ids[1], 600),
    ];
    commit_request(&cluster, &order_ids[0], &json!({"calls": calls})).await;
    wait_for_row_count(&cluster, 1, "ledger_entries", 1).await;
    wait_until_outbox_is_empty(&cluster).await;
    back_up_cell(&cluster, 1).await;
    let calls = [
        build_call("void", &lost_ids[1], 0),
        build_call("void", &delayed_ids[1], 600),
    ];
    let payload = json!({"calls": calls, "cancellations": [["void", cancelled_ids[1]]]});
    commit_request(&cluster, &capture_ids[0], &payload).await;
    wait_for_row_count(&cluster, 1, "ledger_entries", 2).await;
    wait_until_outbox_is_empty(&cluster).await;
    restore_cell(&mut cluster, "data/cell-1").await;

    let wait_for_messages = async |expected_ids: &[&String]| {
        wait_until("the messages are pending", async || {
            let statuses = list_messages(&cluster, "void --state pending").await;
            statuses
                .iter()
                .map(|status| &status.request_id)
                .eq(expected_ids.iter().copied())
        })
        .await;
    };
    wait_for_messages(&[&delayed_ids[1], &lost_ids[1]]).await;
    assert_eq!(count_entries(&cluster, "void").await, [2, 1]);
    cluster
        .run_client(&["messages", "resume", "void"])
        .await
        .assert_success();
    wait_for_messages(&[&delayed_ids[1]]).await;
    assert_eq!(count_entries(&cluster, "void").await, [2, 2]);
}

#[tokio::test]
async fn request_that_executes_again_after_its_cells_restore_repeats_no_call() {
    let mut cluster = start_cluster(create_builder(2), "calls = ['void']").await;
    back_up_cell(&cluster, 1).await;
    let [order_ids, first_ids, second_ids, stable_ids] = ["order", "first", "second", "stable"]
        .map(|prefix| create_request_ids::<2>("void", prefix));
    // As with the default request ID, the first call of each execution has another ID, and so any cell.
    let build_payload = |request_id: &str| {
        let request_ids = [request_id, &stable_ids[0], &stable_ids[1]];
        json!({"calls": request_ids.map(|id| build_call("void", id, 0))})
    };
    commit_request(&cluster, &order_ids[1], &build_payload(&first_ids[0])).await;
    wait_for_row_count(&cluster, 0, "ledger_entries", 2).await;
    restore_cell(&mut cluster, "data/cell-1").await;

    commit_request(&cluster, &order_ids[1], &build_payload(&second_ids[1])).await;
    wait_for_row_count(&cluster, 1, "outbox", 0).await;
    wait_for_row_count(&cluster, 1, "messages WHERE state = 'pending'", 0).await;
    assert_eq!(count_entries(&cluster, "void").await, [2, 2]);
    cluster
        .run_client(&["messages", "redrive", "void", "--all"])
        .await
        .assert_success();
    let dead_letters = wait_for_dead_letters(&cluster, "void", 1).await;
    assert_eq!(
        dead_letters,
        json!([[second_ids[1], "repeated_after_restore", null]])
    );
}

#[tokio::test]
async fn call_that_stays_in_its_outbox_beyond_the_retention_period_commits_once() {
    let cluster = start_cluster(create_builder(2), "calls = ['void']").await;
    // As in an outage of the source, the target has the call, and its row stays.
    let source = cluster.connect_cell(1).await;
    let script = "CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER skip_deletion BEFORE DELETE ON clonesafe.outbox FOR EACH ROW EXECUTE FUNCTION skip_row();
        CREATE TRIGGER skip_claim BEFORE UPDATE ON clonesafe.outbox FOR EACH ROW
        WHEN (OLD.claimed_at IS NOT NULL) EXECUTE FUNCTION skip_row()";
    source.batch_execute(script).await.unwrap();
    let [order_ids, call_ids] =
        ["order", "call"].map(|prefix| create_request_ids::<2>("void", prefix));
    let payload = json!({"calls": [build_call("void", &call_ids[0], 0)]});
    commit_request(&cluster, &order_ids[1], &payload).await;
    wait_until("the call commits", async || {
        // The first claim can have timed out.
        let script = "SET session_replication_role = replica; UPDATE clonesafe.outbox SET claimed_at = NULL; RESET ALL";
        let is_committed = count_entries(&cluster, "void").await[0] == 1;
        if !is_committed {
            source.batch_execute(script).await.unwrap();
        }
        is_committed
    })
    .await;
    pass_retention_period(&cluster).await;
    source
        .batch_execute("DROP FUNCTION skip_row CASCADE")
        .await
        .unwrap();
    wait_for_row_count(&cluster, 1, "outbox", 0).await;
    wait_until_delivered(&cluster).await;
    assert_eq!(count_entries(&cluster, "void").await, [1, 1]);

    pass_retention_period(&cluster).await;
    wait_for_row_count(&cluster, 1, "forwarded_messages", 0).await;
    wait_for_row_count(&cluster, 0, "message_receipts", 0).await;
}

#[tokio::test]
async fn restore_of_both_cells_repeats_no_call_that_expired_between_their_backups() {
    let mut cluster = start_cluster(create_builder(2), "calls = ['void']").await;
    let [order_ids, call_ids] =
        ["order", "call"].map(|prefix| create_request_ids::<2>("void", prefix));
    let payload = json!({"calls": [build_call("void", &call_ids[0], 0)]});
    commit_request(&cluster, &order_ids[1], &payload).await;
    wait_for_row_count(&cluster, 0, "ledger_entries", 1).await;
    wait_for_row_count(&cluster, 1, "forwarded_messages", 1).await;
    back_up_cell(&cluster, 1).await;
    run_script(&cluster, "mv backup source-backup").await;
    pass_retention_period(&cluster).await;
    wait_for_row_count(&cluster, 0, "message_receipts", 0).await;
    back_up_cell(&cluster, 0).await;
    restore_cell(&mut cluster, "data").await;
    run_script(&cluster, "mv source-backup backup").await;
    restore_cell(&mut cluster, "data/cell-1").await;

    cluster
        .run_client(&["messages", "resume", "void"])
        .await
        .assert_success();
    wait_for_row_count(&cluster, 1, "outbox", 0).await;
    wait_until_delivered(&cluster).await;
    assert_eq!(count_entries(&cluster, "void").await, [1, 1]);
}

#[tokio::test]
async fn chain_that_executes_again_after_its_cells_restore_repeats_no_call() {
    let mut cluster = start_cluster(create_builder(2), "calls = ['void']").await;
    back_up_cell(&cluster, 1).await;
    let [order_ids, payout_ids] =
        ["order", "second-payout"].map(|prefix| create_request_ids::<2>("void", prefix));
    // The order and its settlement commit in cell 1, and the payout in cell 0.
    let build_payload = |execution: &str| {
        let [settlement_ids, payout_ids] = ["settlement", "payout"]
            .map(|step| create_request_ids::<2>("void", &format!("{execution}-{step}")));
        let mut settlement = build_call("void", &settlement_ids[1], 0);
        settlement["payload"] = json!({"calls": [build_call("void", &payout_ids[0], 0)]});
        json!({"calls": [settlement]})
    };
    commit_request(&cluster, &order_ids[1], &build_payload("first")).await;
    wait_for_row_count(&cluster, 0, "ledger_entries", 1).await;
    restore_cell(&mut cluster, "data/cell-1").await;
    commit_request(&cluster, &order_ids[1], &build_payload("second")).await;
    let dead_letters = wait_for_dead_letters(&cluster, "void", 1).await;
    assert_eq!(
        dead_letters,
        json!([[payout_ids[0], "repeated_after_restore", null]])
    );
    assert_eq!(count_entries(&cluster, "void").await, [1, 2]);
}

#[tokio::test]
#[should_panic(expected = "the lost execution's call is still pending")]
async fn known_issue_cancellation_misses_the_call_of_an_execution_that_a_restore_has_lost() {
    let mut cluster = start_cluster(create_builder(2), "calls = ['void']").await;
    back_up_cell(&cluster, 1).await;
    let [order_ids, capture_ids, first_ids, second_ids] = ["order", "capture", "first", "second"]
        .map(|prefix| create_request_ids::<2>("void", prefix));
    let build_payload = |request_id: &str| json!({"calls": [build_call("void", request_id, 600)]});
    commit_request(&cluster, &order_ids[1], &build_payload(&first_ids[0])).await;
    wait_for_row_count(&cluster, 0, "messages", 1).await;
    restore_cell(&mut cluster, "data/cell-1").await;
    commit_request(&cluster, &order_ids[1], &build_payload(&second_ids[0])).await;
    wait_for_row_count(&cluster, 1, "outbox", 0).await;
    let payload = json!({"cancellations": [["void", second_ids[0]]]});
    commit_request(&cluster, &capture_ids[0], &payload).await;
    wait_until_outbox_is_empty(&cluster).await;
    let statuses = list_messages(&cluster, "void --state pending").await;
    assert!(
        statuses.is_empty(),
        "the lost execution's call is still pending"
    );
}
