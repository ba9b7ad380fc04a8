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
async fn chain_that_continues_in_another_cell_after_a_restore_repeats_no_call() {
    let mut cluster = start_cluster(create_builder(2), "calls = ['void']").await;
    back_up_cell(&cluster, 1).await;
    let [_, order_id] = create_request_ids("void", "order");
    // Each step stages the next one, with another request ID in each execution.
    let build_payload = |execution: &str, cell_indexes: [usize; 3]| {
        let steps = std::iter::zip(["settlement", "transfer", "payout"], cell_indexes);
        steps.rev().fold(json!({}), |payload, (step, cell_index)| {
            let request_ids = create_request_ids::<2>("void", &format!("{execution}-{step}"));
            let mut call = build_call("void", &request_ids[cell_index], 0);
            call["payload"] = payload;
            json!({"calls": [call]})
        })
    };
    commit_request(&cluster, &order_id, &build_payload("first", [1, 1, 0])).await;
    wait_for_row_count(&cluster, 0, "ledger_entries", 1).await;
    restore_cell(&mut cluster, "data/cell-1").await;
    commit_request(&cluster, &order_id, &build_payload("second", [0, 0, 0])).await;
    let [payout_id, _] = create_request_ids("void", "second-payout");
    wait_for_row_count(
        &cluster,
        0,
        "ledger_entries WHERE request_id LIKE 'second-transfer%'",
        1,
    )
    .await;
    wait_until_delivered(&cluster).await;
    assert_eq!(count_entries(&cluster, "void").await, [3, 1]);
    assert_eq!(
        wait_for_dead_letters(&cluster, "void", 1).await,
        json!([[payout_id, "repeated_after_restore", null]])
    );
}

/// Returns the request ID of a call in cell 0 for each of `labels`.
fn create_call_ids<const COUNT: usize>(execution: &str, labels: [&str; COUNT]) -> [String; COUNT] {
    labels.map(|label| create_request_ids::<2>("void", &format!("{execution}-{label}"))[0].clone())
}

async fn commit_delayed_calls(cluster: &Cluster, call_ids: &[String]) {
    let [_, order_id] = create_request_ids("void", "order");
    let calls = Vec::from_iter(call_ids.iter().map(|id| build_call("void", id, 600)));
    commit_request(cluster, &order_id, &json!({"calls": calls})).await;
}

/// Starts a cluster in which the restore of cell 1 has lost the request that staged `call_ids`.
async fn start_cluster_with_lost_calls(call_ids: &[String]) -> Cluster {
    let mut cluster = start_cluster(create_builder(2), "calls = ['void']").await;
    back_up_cell(&cluster, 1).await;
    commit_delayed_calls(&cluster, call_ids).await;
    wait_for_row_count(&cluster, 1, "outbox", 0).await;
    restore_cell(&mut cluster, "data/cell-1").await;
    cluster
}

async fn commit_cancellation(cluster: &Cluster, cell_index: usize, call_id: &str) {
    let capture_ids = create_request_ids::<2>("void", &format!("capture-{call_id}"));
    let payload = json!({"cancellations": [["void", call_id]]});
    commit_request(cluster, &capture_ids[cell_index], &payload).await;
}

async fn list_pending_ids(cluster: &Cluster) -> Vec<String> {
    let statuses = list_messages(cluster, "void --state pending").await;
    Vec::from_iter(statuses.into_iter().map(|status| status.request_id))
}

#[tokio::test]
async fn cancellation_reaches_the_call_of_an_execution_that_a_restore_has_lost() {
    let labels = ["early", "late", "removed", "redriven"];
    let lost_ids = create_call_ids("first", labels);
    let mut repeated_ids = create_call_ids("second", labels);
    [_, repeated_ids[1]] = create_request_ids("void", "second-late");
    let cluster = start_cluster_with_lost_calls(&lost_ids).await;
    commit_cancellation(&cluster, 0, &repeated_ids[0]).await;
    wait_until_outbox_is_empty(&cluster).await;
    commit_delayed_calls(&cluster, &repeated_ids).await;
    wait_for_row_count(&cluster, 1, "outbox", 0).await;

    // The operator's removal or redrive of a dead letter leaves the lost call in force.
    assert_eq!(cancel_message(&cluster, &repeated_ids[2]).await, 200);
    let arguments = ["messages", "redrive", "void", &repeated_ids[3]];
    cluster.run_client(&arguments).await.assert_success();
    for index in [1, 3] {
        commit_cancellation(&cluster, 0, &repeated_ids[index]).await;
    }
    wait_until_outbox_is_empty(&cluster).await;
    assert_eq!(
        list_pending_ids(&cluster).await,
        [&*lost_ids[3], &lost_ids[2]]
    );

    commit_cancellation(&cluster, 0, &repeated_ids[2]).await;
    wait_until_outbox_is_empty(&cluster).await;
    assert_eq!(list_pending_ids(&cluster).await, [&*lost_ids[3]]);
}

#[tokio::test]
async fn cancellation_in_the_outbox_stops_the_lost_call_of_a_suspended_function() {
    let mut lost_ids = create_call_ids("first", ["voided", "new"]);
    [_, lost_ids[1]] = create_request_ids("void", "first-new");
    let call_ids = create_call_ids("second", ["voided", "new"]);
    let cluster = start_cluster_with_lost_calls(&lost_ids).await;
    let source = cluster.connect_cell(1).await;
    let script = "INSERT INTO clonesafe.suspended_queues VALUES ('void')";
    source.batch_execute(script).await.unwrap();
    commit_delayed_calls(&cluster, &call_ids).await;
    wait_for_row_count(&cluster, 1, "outbox WHERE is_compared IS NULL", 0).await;
    assert_eq!(count_rows(&cluster, 1, "outbox").await, 1);

    source.batch_execute(HOLD_OUTBOX_SQL).await.unwrap();
    commit_cancellation(&cluster, 1, &call_ids[0]).await;
    let script = "UPDATE clonesafe.messages SET due_at = now() WHERE state = 'pending'";
    execute_script(&cluster, script).await;
    wait_until_delivered(&cluster).await;
    assert_eq!(count_entries(&cluster, "void").await, [0, 2]);
    assert_eq!(count_executions(&cluster, &lost_ids[0]).await, 0);
}

#[tokio::test]
async fn call_at_the_index_of_another_lost_call_is_no_repeat() {
    let call_ids = create_call_ids("stable", ["added", "kept"]);
    let cluster = start_cluster_with_lost_calls(&call_ids[1..]).await;
    commit_delayed_calls(&cluster, &call_ids).await;
    wait_for_row_count(&cluster, 1, "outbox", 0).await;
    assert_eq!(list_pending_ids(&cluster).await, call_ids);
}

#[tokio::test]
async fn retry_with_other_calls_after_a_restore_repeats_no_call() {
    let mut cluster = start_cluster(create_builder(2), "calls = ['void', 'notify']").await;
    back_up_cell(&cluster, 1).await;
    let order_ids =
        ["notified", "charged"].map(|label| create_request_ids::<2>("void", label)[1].clone());
    let lost_ids = create_call_ids("first", ["notified", "charged"]);
    for (order_id, call_id) in std::iter::zip(&order_ids, &lost_ids) {
        commit_request(
            &cluster,
            order_id,
            &json!({"calls": [build_call("void", call_id, 600)]}),
        )
        .await;
    }
    wait_for_row_count(&cluster, 1, "outbox", 0).await;
    restore_cell(&mut cluster, "data/cell-1").await;

    // One retry first calls another function, and one the same function.
    let call_ids = create_call_ids("second", ["charged", "fee", "notified"]);
    let calls = [
        [("notify", "notification"), ("void", &call_ids[2])],
        [("void", &call_ids[1]), ("void", &call_ids[0])],
    ];
    for (order_id, calls) in std::iter::zip(&order_ids, calls) {
        let calls = calls.map(|(name, id)| build_call(name, id, 600));
        commit_request(&cluster, order_id, &json!({"calls": calls})).await;
    }
    wait_for_row_count(&cluster, 1, "outbox", 0).await;
    assert_eq!(
        list_pending_ids(&cluster).await,
        [&*lost_ids[1], &lost_ids[0]]
    );
    assert_eq!(
        wait_for_dead_letters(&cluster, "void", 3).await,
        json!(call_ids.map(|id| json!([id, "repeated_after_restore", null])))
    );
}

#[tokio::test]
async fn cell_that_waits_for_the_catalog_answers_no_404_for_a_feed() {
    let builder = create_builder(2).inject_faults(&["skip_catalog_poll"]);
    let cluster = start_cluster(builder, "").await;
    assert_eq!(feed::send_read(&cluster, "").await.status, 404);
    let arguments = ["feed", "enable", "void"];
    cluster.run_client(&arguments).await.assert_success();
    // As after a restore to before that command.
    let script =
        "DELETE FROM clonesafe.feeds; UPDATE clonesafe.cell SET imported_restore_us = NULL";
    let cell = cluster.connect_cell(1).await;
    cell.batch_execute(script).await.unwrap();
    let response = feed::send_read(&cluster, "").await;
    assert!([200, 503].contains(&response.status), "{response:?}");
}

#[tokio::test]
async fn call_that_another_request_stages_after_a_restore_repeats_none_of_its_own_calls() {
    let mut cluster = start_cluster(create_builder(2), "calls = ['void']").await;
    back_up_cell(&cluster, 1).await;
    let [_, settlement_id] = create_request_ids("void", "settlement");
    let commit_order = async |cluster: &Cluster, execution: &str| {
        let [_, order_id] = create_request_ids("void", &format!("{execution}-order"));
        let [payout_id] = create_call_ids(execution, ["payout"]);
        let mut settlement = build_call("void", &settlement_id, 0);
        settlement["payload"] = json!({"calls": [build_call("void", &payout_id, 600)]});
        commit_request(cluster, &order_id, &json!({"calls": [settlement]})).await;
        wait_for_row_count(cluster, 1, "ledger_entries", 2).await;
        wait_for_row_count(cluster, 1, "outbox", 0).await;
        payout_id
    };
    let lost_id = commit_order(&cluster, "first").await;
    restore_cell(&mut cluster, "data/cell-1").await;
    commit_order(&cluster, "second").await;
    assert_eq!(list_pending_ids(&cluster).await, [lost_id]);
}

#[tokio::test]
async fn reordered_chains_with_stable_ids_lose_no_call_after_a_restore() {
    let mut cluster = start_cluster(create_builder(2), "calls = ['void']").await;
    back_up_cell(&cluster, 1).await;
    let [_, order_id] = create_request_ids("void", "order");
    let payout_ids = create_call_ids("payout", ["first", "second"]);
    // Only the settlement at index 0 is due.
    let commit_order = async |cluster: &Cluster, merchants: [usize; 2]| {
        let settlements = std::iter::zip(merchants, [0, 600]).map(|(merchant, delay_s)| {
            let [_, request_id] = create_request_ids("void", &format!("settlement-{merchant}"));
            let mut call = build_call("void", &request_id, delay_s);
            call["payload"] = json!({"calls": [build_call("void", &payout_ids[merchant], 600)]});
            call
        });
        let payload = json!({"calls": Vec::from_iter(settlements)});
        commit_request(cluster, &order_id, &payload).await;
        wait_for_row_count(cluster, 1, "ledger_entries", 2).await;
        wait_for_row_count(cluster, 1, "outbox", 0).await;
    };
    commit_order(&cluster, [0, 1]).await;
    restore_cell(&mut cluster, "data/cell-1").await;
    commit_order(&cluster, [1, 0]).await;
    assert_eq!(list_pending_ids(&cluster).await[..2], payout_ids);
}

/// Returns a call that is due after 600 s, with the request ID `EXECUTION-SHARE` in `cell_index`.
fn build_payout(execution: &str, share: &str, cell_index: usize) -> Value {
    let request_ids = create_request_ids::<2>("void", &format!("{execution}-{share}"));
    let mut call = build_call("void", &request_ids[cell_index], 600);
    call["payload"] = json!({"share": share});
    call
}

/// Commits the order `label` in cell 1, and waits until every call that is due has committed.
async fn commit_order(cluster: &Cluster, label: &str, calls: &[Value]) {
    let [_, order_id] = create_request_ids("void", label);
    commit_request(cluster, &order_id, &json!({"calls": calls})).await;
    for table in [
        "outbox",
        "messages WHERE due_at < now() + interval '1 min'",
        "outbox",
    ] {
        wait_for_row_count(cluster, 1, table, 0).await;
    }
}

/// Returns `EXECUTION-SHARE` for each message in `state`.
async fn list_payouts(cluster: &Cluster, state: &str) -> Vec<String> {
    let statuses = list_messages(cluster, &format!("void --state {state}")).await;
    let ids = statuses.iter().map(|status| &status.request_id);
    Vec::from_iter(ids.map(|id| id.rsplit_once('-').unwrap().0.to_owned()))
}

#[tokio::test]
async fn reordered_calls_after_a_restore_repeat_none_and_need_no_redrive() {
    let mut cluster = start_cluster(create_builder(2), "calls = ['void']").await;
    back_up_cell(&cluster, 1).await;
    let calls = [
        build_payout("first", "kept", 0),
        build_payout("first", "lost", 1),
    ];
    commit_order(&cluster, "order", &calls).await;
    restore_cell(&mut cluster, "data/cell-1").await;

    let calls = ["lost", "kept"].map(|share| build_payout("second", share, 0));
    commit_order(&cluster, "order", &calls).await;
    assert_eq!(
        list_payouts(&cluster, "pending").await,
        ["first-kept", "second-lost"]
    );
    commit_cancellation(&cluster, 0, calls[1]["request_id"].as_str().unwrap()).await;
    wait_until_outbox_is_empty(&cluster).await;
    assert_eq!(list_payouts(&cluster, "pending").await, ["second-lost"]);
}

#[tokio::test]
async fn reordered_calls_that_their_payloads_do_not_identify_are_dead_letters_after_a_restore() {
    let mut cluster = start_cluster(create_builder(2), "calls = ['void']").await;
    back_up_cell(&cluster, 1).await;
    let build_calls = |execution, shares: [(&str, usize); 2]| {
        shares.map(|(share, cell_index)| {
            let mut call = build_payout(execution, share, cell_index);
            call["payload"]["nonce"] = json!(execution);
            call
        })
    };
    commit_order(
        &cluster,
        "nonces",
        &build_calls("first", [("kept", 0), ("lost", 1)]),
    )
    .await;
    // These payloads are equal, and one request ID is the same in both executions.
    let mut calls =
        [("stable", "fee"), ("first", "equal"), ("second", "equal")].map(|(execution, share)| {
            let mut call = build_payout(execution, share, 0);
            call["payload"] = json!({});
            call
        });
    commit_order(&cluster, "equal", &calls[..2]).await;
    restore_cell(&mut cluster, "data/cell-1").await;

    commit_order(
        &cluster,
        "nonces",
        &build_calls("second", [("lost", 0), ("kept", 0)]),
    )
    .await;
    calls.rotate_right(1);
    commit_order(&cluster, "equal", &calls[..2]).await;
    assert_eq!(
        list_payouts(&cluster, "pending").await,
        ["first-equal", "first-kept", "stable-fee"]
    );
    assert_eq!(
        list_payouts(&cluster, "dead").await,
        ["second-equal", "second-kept", "second-lost"]
    );
}

/// Returns a call in cell 1 that stages `payouts`.
fn build_settlement(execution: &str, merchant: &str, payouts: &[Value]) -> Value {
    let [_, request_id] = create_request_ids("void", &format!("settlement-{execution}-{merchant}"));
    let mut call = build_call("void", &request_id, 0);
    call["payload"] = json!({"calls": payouts});
    call
}

#[tokio::test]
async fn chain_with_one_more_first_call_after_a_restore_repeats_no_call() {
    let mut cluster = start_cluster(create_builder(2), "calls = ['void']").await;
    back_up_cell(&cluster, 1).await;
    let build_chain = |execution, (merchant, cell_index)| {
        build_settlement(
            execution,
            merchant,
            &[build_payout(execution, merchant, cell_index)],
        )
    };
    let calls = [("kept", 0), ("lost", 1)].map(|share| build_chain("first", share));
    commit_order(&cluster, "order", &calls).await;
    restore_cell(&mut cluster, "data/cell-1").await;

    let calls = ["fee", "kept", "lost"].map(|merchant| build_chain("second", (merchant, 0)));
    commit_order(&cluster, "order", &calls).await;
    assert_eq!(list_payouts(&cluster, "pending").await, ["first-kept"]);
    assert_eq!(
        list_payouts(&cluster, "dead").await,
        ["second-fee", "second-kept", "second-lost"]
    );
}

#[tokio::test]
async fn second_restore_loses_no_call_whose_repeat_is_a_dead_letter() {
    let mut cluster = start_cluster(create_builder(2), "calls = ['void']").await;
    back_up_cell(&cluster, 0).await;
    run_script(&cluster, "mv backup first-backup").await;
    back_up_cell(&cluster, 1).await;
    let shares = [
        ("cancelled", 1),
        ("forwarded", 0),
        ("held", 1),
        ("removed", 1),
        ("replaced", 1),
    ];
    let calls = shares.map(|(share, _)| build_payout("first", share, 0));
    commit_order(&cluster, "order", &calls).await;
    restore_cell(&mut cluster, "data/cell-1").await;
    let calls = shares.map(|(share, cell_index)| build_payout("second", share, cell_index));
    commit_order(&cluster, "order", &calls).await;
    let request_ids = calls
        .each_ref()
        .map(|call| call["request_id"].as_str().unwrap());
    commit_cancellation(&cluster, 1, request_ids[0]).await;
    assert_eq!(cancel_message(&cluster, request_ids[3]).await, 200);
    // Its redrive makes it due at once.
    let arguments = ["messages", "redrive", "void", request_ids[4]];
    cluster.run_client(&arguments).await.assert_success();
    wait_for_row_count(&cluster, 1, "messages WHERE state = 'pending'", 0).await;
    wait_for_row_count(&cluster, 1, "outbox", 0).await;

    run_script(&cluster, "mv first-backup backup").await;
    restore_cell(&mut cluster, "data").await;
    // The import of the restored catalog suspends the function, so it must precede `messages resume`.
    wait_for_row_count(&cluster, 1, "cell WHERE catalog_revision[1] > 0", 1).await;
    let arguments = ["messages", "resume", "void"];
    cluster.run_client(&arguments).await.assert_success();
    wait_for_row_count(&cluster, 1, "outbox", 0).await;
    assert_eq!(
        list_payouts(&cluster, "pending").await,
        ["first-held", "first-removed", "second-forwarded"]
    );
}

#[tokio::test]
#[should_panic(expected = "the cancelled call is pending")]
async fn known_issue_restore_of_the_lost_calls_cell_keeps_its_staged_cancellation() {
    let mut cluster = start_cluster(create_builder(2), "calls = ['void']").await;
    back_up_cell(&cluster, 1).await;
    commit_order(&cluster, "order", &[build_payout("first", "share", 0)]).await;
    restore_cell(&mut cluster, "data/cell-1").await;
    let calls = [build_payout("second", "share", 1)];
    commit_order(&cluster, "order", &calls).await;
    run_script(&cluster, "rm -rf backup").await;
    back_up_cell(&cluster, 0).await;
    commit_cancellation(&cluster, 1, calls[0]["request_id"].as_str().unwrap()).await;
    wait_for_row_count(&cluster, 1, "outbox", 0).await;
    assert_eq!(list_payouts(&cluster, "pending").await, [""; 0]);

    restore_cell(&mut cluster, "data").await;
    wait_for_row_count(&cluster, 1, "cell WHERE catalog_revision[1] > 0", 1).await;
    let arguments = ["messages", "resume", "void"];
    cluster.run_client(&arguments).await.assert_success();
    wait_for_row_count(&cluster, 1, "outbox", 0).await;
    let payouts = list_payouts(&cluster, "pending").await;
    assert!(payouts.is_empty(), "the cancelled call is pending");
}

/// After restores of two cells in turn, a call can repeat one that repeats a third.
#[tokio::test]
async fn staged_cancellation_reaches_the_call_that_its_lost_call_repeats() {
    let cluster = start_cluster(create_builder(2), "calls = ['void']").await;
    let calls = ["first", "second", "third"].map(|execution| build_payout(execution, "share", 1));
    commit_order(&cluster, "order", &calls).await;
    let request_ids = calls
        .each_ref()
        .map(|call| call["request_id"].as_str().unwrap());
    let cell = cluster.connect_cell(1).await;
    let statement =
        "UPDATE clonesafe.messages SET lost_request_ids = ARRAY[$2] WHERE request_id = $1";
    for [lost_id, repeated_id] in request_ids.array_windows() {
        let row_count = cell.execute(statement, &[repeated_id, lost_id]).await;
        assert_eq!(row_count.unwrap(), 1);
    }
    commit_cancellation(&cluster, 0, request_ids[2]).await;
    wait_for_row_count(&cluster, 0, "outbox", 0).await;
    assert_eq!(list_payouts(&cluster, "pending").await, [""; 0]);
}

/// An order stages its `calls`, and a settlement `count` payouts whose request IDs start with its own.
const SETTLEMENT_SOURCE: &str = r#"
import clonesafe
outbox = clonesafe.Outbox()

def handler(event, context):
    for call in event.get("calls", []):
        outbox.stage_call(context, **call)
    for index in range(event.get("count", 0)):
        request_id = f"{context.request_id.rsplit('-', 1)[0]}-{index}-0"
        outbox.stage_call(context, "void", {"index": index}, request_id=request_id, delay_seconds=600)
"#;

#[tokio::test]
async fn reordered_chains_of_different_sizes_need_no_redrive_after_a_restore() {
    let mut cluster = create_builder(2).start_cluster().await;
    let settings = "clone_check.enabled = false\ncalls = ['void']";
    let directory = cluster.write_python_function("void", SETTLEMENT_SOURCE, settings);
    cluster.deploy_directory(directory, &[]).await;
    back_up_cell(&cluster, 1).await;
    let build_calls = |execution: &str, cell_index: usize, counts: [u32; 2]| {
        counts.map(|count| {
            let request_ids = create_request_ids::<2>("void", &format!("{execution}-{count}"));
            let mut call = build_call("void", &request_ids[cell_index], 0);
            call["payload"] = json!({"count": count});
            call
        })
    };
    commit_order(&cluster, "order", &build_calls("first", 1, [4, 5])).await;
    restore_cell(&mut cluster, "data/cell-1").await;
    let kept_payouts = list_payouts(&cluster, "pending").await;
    assert!((1..9).contains(&kept_payouts.len()), "{kept_payouts:?}");

    // The settlements now commit in the other cell, which has another key ring.
    commit_order(&cluster, "order", &build_calls("second", 0, [5, 4])).await;
    wait_for_row_count(
        &cluster,
        0,
        "messages WHERE due_at < now() + interval '1 min'",
        0,
    )
    .await;
    wait_until_outbox_is_empty(&cluster).await;
    let payouts = list_payouts(&cluster, "pending").await;
    let mut shares = Vec::from_iter(
        payouts
            .iter()
            .map(|payout| payout.split_once('-').unwrap().1),
    );
    shares.sort_unstable();
    assert_eq!(
        shares,
        [
            "4-0", "4-1", "4-2", "4-3", "5-0", "5-1", "5-2", "5-3", "5-4"
        ]
    );
}
