//! Each item of a batch gets the result, and stores the rows, that it would alone.

use clonesafe_protocol::rpc::{CommitItem, CommitStatus, StagedKind, StagedMessage};
use serde_json::json;

use crate::harness::{Host, Sql, Worker, start_all};

const BATCH_COUNT: u64 = 40;

/// Has the columns of a row of the outbox.
fn format_outbox_shaped_entry(request_id: &str) -> String {
    let entry = json!({
        "kind": "cancellation", "message_id": 1, "function_name": "other", "request_id": request_id,
        "delay_s": 0, "caller": "", "encrypted_payload": "\\x",
    });
    entry.to_string()
}

fn format_nested_entry(depth: usize) -> String {
    "[".repeat(depth) + &"]".repeat(depth)
}

/// The request IDs begin with `series`, and repeat within the batch. `workers` has a live and a fenced one.
fn generate_batch(host: &Host, workers: &[Worker; 2], series: &str, seed: u64) -> Vec<CommitItem> {
    let mut random = fastrand::Rng::with_seed(seed);
    let generate_item = |item_index| {
        let worker = &workers[usize::from(random.u8(..8) == 0)];
        let mut item = host.build_item(worker, &format!("{series}-{seed}-{}", random.u8(..8)));
        item.key.as_mut().unwrap().payload_digest = vec![random.u8(..2); 32].into();
        if random.u8(..8) == 0 {
            item.deadline_unix_ms = 1;
        }
        item.entries = Vec::from_iter((0..random.u8(..3)).map(|entry_index| {
            let label = format!("{seed}-{item_index}-{entry_index}");
            match random.u8(..if item_index == 0 { 2 } else { 10 }) {
                0 => r#""\u0000""#.to_owned(),
                1..4 => format_outbox_shaped_entry(&label),
                _ => json!({ "label": label }).to_string(),
            }
        }));
        let messages = (0..random.u8(..3)).map(|message_index| StagedMessage {
            kind: [StagedKind::Call, StagedKind::Cancellation][random.usize(..2)].into(),
            function_name: "payout".into(),
            request_id: format!("{series}-{seed}-{item_index}-{message_index}"),
            delay_s: random.u32(..100),
            ..StagedMessage::default()
        });
        item.attach_messages(messages.collect());
        item
    };
    (0..10).map(generate_item).collect()
}

/// Returns the stored entries, feed entries and rows of the outbox, without `series`.
async fn list_stored_rows(sql: &Sql, series: &str) -> Vec<String> {
    sql.query_texts(&format!(
        "SELECT replace(text, '{series}', '') FROM (
            SELECT concat_ws(' ', request_id, entry_index, entry) FROM clonesafe.ledger_entries
            UNION ALL
            SELECT concat_ws(' ', 'feed', unnest(request_ids), unnest(entry_indexes), unnest(entry_texts))
            FROM clonesafe.feed_batches
            UNION ALL
            SELECT concat_ws(' ', kind, function_name, request_id, delay_s, caller, source_request_id, source_index)
            FROM clonesafe.outbox
        ) AS stored (text) WHERE text ~ '{series}' OR text ~ '^cancellation other' ORDER BY 1"
    ))
    .await
}

#[tokio::test]
async fn items_of_mixed_batches_commit_as_they_do_alone() {
    let (_server, services, sql) = start_all().await;
    sql.execute_script("INSERT INTO clonesafe.feeds VALUES ('tokenize')")
        .await;
    let mut host = services.start_host("host").await;
    let fenced_worker = host.start_worker(0, 1).await;
    let workers = [host.start_worker(0, 2).await, fenced_worker];
    for seed in 0..BATCH_COUNT {
        host.refresh_credential_key().await;
        let batch = generate_batch(&host, &workers, "batched", seed);
        let results = host.commit_batch(0, batch).await.unwrap();
        // Concurrent items have no order, so the single commits begin with those that have committed.
        let items = generate_batch(&host, &workers, "single", seed);
        let mut pairs = Vec::from_iter(std::iter::zip(items, results));
        pairs.sort_by_key(|(_, result)| result.status() != CommitStatus::Committed);
        for (item, batched) in pairs {
            let single = host.commit_batch(0, vec![item]).await.unwrap().remove(0);
            assert_eq!(
                (batched.status(), batched.message),
                (single.status(), single.message),
                "seed {seed}"
            );
        }
    }
    let expected_rows = list_stored_rows(&sql, "single").await;
    assert!(expected_rows.iter().any(|row| row.starts_with("call")));
    assert_eq!(list_stored_rows(&sql, "batched").await, expected_rows);
    assert_eq!(
        sql.count_rows("clonesafe.outbox WHERE function_name <> 'payout'")
            .await,
        0
    );
}

/// A ledger node of release 0.3.0 sends the rows of the outbox among the entries.
#[tokio::test]
async fn released_procedure_stages_the_calls_of_committed_items_after_an_invalid_entry() {
    let (_server, services, sql) = start_all().await;
    let worker = services.start_host("host").await.start_worker(0, 1).await;
    let generation = worker.claims.generation;
    let [committed_row, rejected_row, entry] =
        ["committed", "rejected", "entry"].map(format_outbox_shaped_entry);
    sql.execute_script(&format!(
        r#"CALL clonesafe.commit_requests_v3(NULL, '{{host,host,host}}', '{{0,0,0}}',
            array_fill({generation}::bigint, '{{3}}'), array_fill(1::bigint << 60, '{{3}}'),
            ARRAY[1::bigint << 60, 1::bigint << 60, 1], '{{f,f,f}}', '{{invalid,valid,late}}', '{{1,1,1}}',
            '{{t,t,t}}', '{{1,1,0}}', '{{a,a,a}}', '{{a,a,a}}', '{{1,2,2,3}}', '{{0,0,-1,-1}}',
            ARRAY['"\u0000"', '{entry}', '{committed_row}', '{rejected_row}'],
            '{{1,2,3}}', '{{a,a,a}}', '{{}}', '{{}}', NULL, NULL, NULL, NULL, NULL, NULL, NULL)"#
    ))
    .await;
    let staged_ids = sql.query_texts("SELECT request_id FROM clonesafe.outbox");
    assert_eq!(staged_ids.await, ["committed"]);
    let entry_ids = sql.query_texts("SELECT entry ->> 'request_id' FROM clonesafe.ledger_entries");
    assert_eq!(entry_ids.await, ["entry"]);
}

#[tokio::test]
async fn depth_limit_of_an_entry_is_the_same_in_every_batch() {
    let (_server, services, _sql) = start_all().await;
    let host = services.start_host("host").await;
    let worker = host.start_worker(0, 1).await;
    let build_item = |request_id: &str, entry: String| CommitItem {
        entries: vec![entry],
        ..host.build_item(&worker, request_id)
    };
    for (depth, expected_status) in [
        (4096, CommitStatus::Committed),
        (4097, CommitStatus::InvalidEntry),
    ] {
        let single = build_item(&format!("single-{depth}"), format_nested_entry(depth));
        assert_eq!(host.commit_item(&single).await, expected_status);
        let batch = vec![
            build_item("invalid", r#""\u0000""#.to_owned()),
            build_item(&format!("batched-{depth}"), format_nested_entry(depth)),
        ];
        let results = host.commit_batch(0, batch).await.unwrap();
        assert_eq!(results[1].status(), expected_status);
    }
}

/// The first copy stands for one that another server or release has accepted.
#[tokio::test]
async fn rejected_entry_does_not_override_a_stored_commit() {
    let (_server, services, _sql) = start_all().await;
    let host = services.start_host("host").await;
    let worker = host.start_worker(0, 1).await;
    let committed = host.build_item(&worker, "r");
    assert_eq!(host.commit_item(&committed).await, CommitStatus::Committed);
    for entry in [r#""\u0000""#.to_owned(), format_nested_entry(5000)] {
        let mut copy = committed.clone();
        copy.entries = vec![entry];
        assert_eq!(host.commit_item(&copy).await, CommitStatus::Committed);
        copy.key.as_mut().unwrap().attempt_id ^= 1 << 63;
        assert_eq!(host.commit_item(&copy).await, CommitStatus::Duplicate);
    }
}
