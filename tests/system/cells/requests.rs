//! Exactly-once and `unique_fields` across cells.

use futures::future::join_all;
use serde_json::{Value, json};

use super::{
    assert_replays, commit_requests, count_entries, create_builder, create_request_ids,
    deploy_function, get_cell_index, invoke_until_final, run_client,
};
use crate::harness::{Cluster, Response};

/// Sends `value` from each cell at once, and returns the number of acknowledgements.
pub(super) async fn commit_value_everywhere(cluster: &Cluster, value: &str) -> usize {
    let request_ids = create_request_ids::<3>("pay", value);
    let requests = (request_ids.iter())
        .map(|id| invoke_until_final(cluster.get_client(), "pay", id, json!({"value": value})));
    let (accepted, refused): (Vec<_>, Vec<_>) =
        (join_all(requests).await.into_iter()).partition(Response::is_acknowledged);
    for response in refused {
        assert_eq!(
            response.parse_json()["errorType"],
            "Function.RepeatedUniqueValue"
        );
    }
    accepted.len()
}

#[tokio::test]
async fn each_request_and_each_unique_value_commits_in_one_cell() {
    let mut cluster = create_builder(3).start_cluster().await;
    deploy_function(&cluster, "pay", "").await;
    let request_ids = create_request_ids::<3>("pay", "order");
    let responses = commit_requests(cluster.get_client(), "pay", &request_ids).await;
    assert_eq!(count_entries(&cluster, "pay").await, [1, 1, 1]);
    let logs = run_client(&cluster, "logs pay")
        .await
        .assert_success()
        .stdout;
    for (cell_index, (response, request_id)) in responses.iter().zip(&request_ids).enumerate() {
        assert_eq!(get_cell_index(response), cell_index);
        let generation = response.get_generation().to_string();
        assert_eq!(response.parse_json()["generation"], generation);
        let report: Value = cluster
            .run_json_command(&format!("request {request_id}"))
            .await;
        assert_eq!(report[0]["commit"]["generation"], generation);
        assert!(logs.contains(&format!("running {request_id}")), "{logs}");
        // Another worker has learned an SDK ID.
        let sdk_id = response.parse_json()["value"].take();
        assert_eq!(
            commit_value_everywhere(&cluster, sdk_id.as_str().unwrap()).await,
            0
        );
    }
    for number in 0..20 {
        assert_eq!(
            commit_value_everywhere(&cluster, &format!("v{number}")).await,
            1
        );
    }

    cluster.set_arguments(&[]);
    cluster.restart_nodes().await;
    assert_replays(cluster.get_client(), "pay", &request_ids, &responses).await;
    let report: Value = cluster.run_json_command("audit").await;
    assert_eq!(report["request_count"], 23);
}

#[tokio::test]
async fn audit_finds_a_value_that_cells_repeat_without_reservations() {
    let builder = create_builder(3).inject_faults(&["skip_value_reservations"]);
    let cluster = builder.start_cluster().await;
    deploy_function(&cluster, "pay", "").await;
    assert_eq!(commit_value_everywhere(&cluster, "repeated").await, 3);
    let output = run_client(&cluster, "audit").await;
    assert!(
        output.exit_code == Some(1) && output.stdout.contains("/value"),
        "{output:?}"
    );
}

/// The gateway sends each attempt to a random cell.
async fn count_ids_in_both_cells(fault_names: &[&str]) -> i64 {
    let cluster = create_builder(2)
        .inject_faults(fault_names)
        .start_cluster()
        .await;
    deploy_function(&cluster, "pay", "").await;
    let send_twice = async |number| {
        for _ in 0..2 {
            let request_id = format!("order-{number}");
            (cluster.get_client())
                .invoke_function("pay", &request_id, json!({}))
                .await;
        }
    };
    join_all((0..48).map(send_twice)).await;
    let sql = "SELECT request_id FROM clonesafe.requests";
    let rows = cluster.connect_cell(0).await.query(sql, &[]).await.unwrap();
    let request_ids = Vec::from_iter(rows.iter().map(|row| row.get::<_, &str>(0)));
    assert!(!request_ids.is_empty());
    let sql = "SELECT count(*) FROM clonesafe.requests WHERE request_id = ANY ($1)";
    cluster
        .connect_cell(1)
        .await
        .query_one(sql, &[&request_ids])
        .await
        .unwrap()
        .get(0)
}

#[tokio::test]
async fn gateway_with_a_stale_bucket_table_commits_no_id_in_two_cells() {
    let counts = tokio::join!(
        count_ids_in_both_cells(&["use_stale_bucket_table"]),
        count_ids_in_both_cells(&["use_stale_bucket_table", "skip_bucket_check"]),
    );
    assert!(matches!(counts, (0, 1..)), "{counts:?}");
}

/// Returns how often each value commits after a refused request has reserved it.
async fn count_commits_after_refusals(fault_names: &[&str]) -> Vec<usize> {
    let cluster = create_builder(3)
        .inject_faults(fault_names)
        .start_cluster()
        .await;
    deploy_function(&cluster, "pay", "").await;
    let client = cluster.get_client();
    invoke_until_final(client, "pay", "first", json!({"nonce": "used"})).await;
    let values = Vec::from_iter((0..24).map(|number| format!("v{number}")));
    for value in &values {
        let response = invoke_until_final(
            client,
            "pay",
            value,
            json!({"value": value, "nonce": "used"}),
        )
        .await;
        assert!(response.body.contains("field /nonce "), "{response:?}");
    }
    let mut counts = Vec::new();
    for value in &values {
        counts.push(commit_value_everywhere(&cluster, value).await);
    }
    for value in &values {
        let response = invoke_until_final(client, "pay", value, json!({"value": value})).await;
        assert!(response.body.contains("field /value "), "{response:?}");
    }
    counts
}

#[tokio::test]
async fn value_of_a_refused_request_commits_once_also_across_key_epochs() {
    let counts = join_all([&[][..], &["short_key_epochs"]].map(count_commits_after_refusals)).await;
    assert_eq!(counts, [[1; 24]; 2]);
}

#[tokio::test]
async fn takeover_without_fences_repeats_a_value() {
    let counts = count_commits_after_refusals(&["skip_takeover_fences"]).await;
    assert!(counts.iter().any(|count| *count > 1), "{counts:?}");
}
