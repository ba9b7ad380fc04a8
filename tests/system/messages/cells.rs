//! Messages and the feed in a cluster with two cells.

use clonesafe_protocol::feed::FeedEntry;

use super::*;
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
