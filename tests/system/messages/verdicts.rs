//! What clients and operators are told about a request ID that an earlier attempt has stored or committed.

use clonesafe_protocol::access::NewCredential;
use clonesafe_protocol::diagnostics::RequestReport;
use futures::future::join_all;

use super::*;
use crate::cells::{create_builder, create_request_ids};
use crate::harness::Pause;

async fn create_client(cluster: &Cluster, name: &str) -> Client {
    let arguments = format!("credentials create {name} --scope invoke --function void");
    let credential: NewCredential = cluster.run_json_command(&arguments).await;
    Client::new(&cluster.get_client().gateway_url, &credential.token)
}

#[tokio::test]
async fn conflict_with_a_message_claims_no_commit() {
    let cluster = start_cluster(Cluster::create_builder(), "").await;
    let (owner, other) = tokio::join!(
        create_client(&cluster, "owner"),
        create_client(&cluster, "other")
    );
    for (request_id, delay_s) in [("committed", 0), ("pending", 600), ("cancelled", 600)] {
        let response = send_event(&owner, request_id, delay_s, "{}").await;
        assert_eq!(response.status, 202);
    }
    assert_eq!(cancel_message(&cluster, "cancelled").await, 200);
    wait_for_count(&cluster, "requests", 1).await;
    for request_id in ["committed", "pending", "cancelled"] {
        let is_committed = request_id == "committed";
        let response = send_event(&other, request_id, 0, "{}").await;
        let has_header = response.headers.contains_key("clonesafe-committed");
        assert_eq!((response.status, has_header), (409, is_committed));
        let response = send_event(&owner, request_id, 0, "[]").await;
        let claims_commit = response.body.contains("committed");
        assert_eq!((response.status, claims_commit), (422, is_committed));
    }
}

#[tokio::test]
async fn accepted_event_keeps_its_answer_after_the_functions_deletion() {
    let cluster = start_cluster(Cluster::create_builder(), "").await;
    let client = cluster.get_client();
    store_event(&cluster, "committed", 0, json!({})).await;
    for request_id in ["pending", "retried", "expired"] {
        store_event(&cluster, request_id, 600, json!({})).await;
    }
    for request_id in ["retried", "expired"] {
        client
            .invoke_until_acknowledged("void", request_id, json!({}))
            .await;
    }
    wait_for_count(&cluster, "requests", 3).await;
    cluster
        .run_client(&["delete", "void"])
        .await
        .assert_success();
    for (request_id, payload, expected_status) in [
        ("committed", "{}", 202),
        ("committed", "[]", 422),
        ("pending", "{}", 202),
        ("new", "{}", 404),
    ] {
        let response = send_event(client, request_id, 0, payload).await;
        assert_eq!(response.status, expected_status, "{request_id} {payload}");
    }

    let script = "UPDATE clonesafe.messages SET first_due_at = now() - interval '7 h' WHERE request_id = 'expired'";
    execute_script(&cluster, script).await;
    deliver_delayed_messages(&cluster).await;
    assert_eq!(
        wait_for_dead_letters(&cluster, "void", 1).await,
        json!([["pending", "target_not_found", null]])
    );
}

#[tokio::test]
async fn resent_redrive_repeats_its_result_and_not_its_effect() {
    let cluster = start_cluster(Cluster::create_builder(), "messages.max_retries = 0").await;
    store_event(&cluster, "failed", 0, json!({"ending": "error"})).await;
    wait_for_dead_letters(&cluster, "void", 1).await;
    let database = cluster.connect_database().await;
    // The clock's tolerance would otherwise limit the duration of this test.
    crate::sql::mutate_routine(&cluster, "get_confirmed_time", "> 10", "> 1000").await;
    let gateway_time = std::time::SystemTime::now();
    let redrive_message = async || {
        let sql = "CALL clonesafe.redrive_messages(NULL, $1, 'void', 'failed', 'failed', 10)";
        let row = database.query_one(sql, &[&gateway_time]).await.unwrap();
        row.get::<_, i64>("message_count")
    };
    cluster
        .run_client(&["pause", "void"])
        .await
        .assert_success();
    assert_eq!([redrive_message().await, redrive_message().await], [1, 1]);
    cluster
        .run_client(&["unpause", "void"])
        .await
        .assert_success();
    wait_for_dead_letters(&cluster, "void", 1).await;
    assert_eq!(redrive_message().await, 1);
    wait_for_dead_letters(&cluster, "void", 1).await;
    assert_eq!(count_executions(&cluster, "failed").await, 2);
}

#[tokio::test]
async fn request_report_has_a_concurrent_commit_with_its_entries() {
    let cluster = start_cluster(Cluster::create_builder(), "").await;
    (cluster.get_client())
        .invoke_until_acknowledged("void", "order", json!({}))
        .await;
    // The commit reappears while the report waits for the entries.
    let script = "UPDATE clonesafe.epoch_requests SET request_id = 'hidden'";
    execute_script(&cluster, script).await;
    let database = cluster.connect_database().await;
    let script = "BEGIN; LOCK clonesafe.ledger_entries; UPDATE clonesafe.epoch_requests SET request_id = 'order'";
    database.batch_execute(script).await.unwrap();
    let commit = async {
        let query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'relation' AND query ~ 'entry::text'";
        wait_until("the report waits", async || {
            cluster.query_count(query).await > 0
        })
        .await;
        database.batch_execute("COMMIT").await.unwrap();
    };
    let report = cluster.run_json_command::<Vec<RequestReport>>("request order --function void");
    let (reports, ()) = tokio::join!(report, commit);
    assert!(reports[0].commit.is_some() && reports[0].entries.len() == 1);
}

/// Returns the statuses of an invocation and of an Event.
async fn send_both_types(cluster: &Cluster, name: &str, request_id: &str) -> Vec<u16> {
    let responses = ["RequestResponse", "Event"].map(async |invocation_type| {
        let path = format!("/2015-03-31/functions/{name}/invocations");
        let request = (cluster.get_client().build_request(Method::POST, &path))
            .header("x-amz-invocation-type", invocation_type)
            .header("idempotency-key", request_id);
        let response = Response::send_request(request.body("{}")).await;
        response.unwrap().status
    });
    join_all(responses).await
}

#[tokio::test]
async fn cell_that_lacks_a_deployed_function_answers_no_404() {
    let builder = create_builder(2).inject_faults(&["skip_catalog_poll"]);
    let cluster = start_cluster(builder, "").await;
    let [_, committed_id] = create_request_ids("void", "committed");
    let [_, new_id] = create_request_ids("void", "new");
    (cluster.get_client())
        .invoke_until_acknowledged("void", &committed_id, json!({}))
        .await;
    let [_, absent_id] = create_request_ids("absent", "new");
    assert_eq!(
        send_both_types(&cluster, "absent", &absent_id).await,
        [404; 2]
    );

    // As after a restore to before the function's first deploy.
    let cell = cluster.connect_cell(1).await;
    let script =
        "DELETE FROM clonesafe.functions; UPDATE clonesafe.cell SET imported_restore_us = NULL";
    cell.batch_execute(script).await.unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    assert_eq!(send_both_types(&cluster, "void", &new_id).await, [503; 2]);
    assert_eq!(
        send_both_types(&cluster, "void", &committed_id).await,
        [200, 202]
    );

    // A cell that was down can also lack a function that lives in cell 0.
    let script =
        "UPDATE clonesafe.cell SET imported_restore_us = restored_at_us FROM clonesafe.history";
    cell.batch_execute(script).await.unwrap();
    let _pause = Pause::stop_process_tree(cluster.get_node("database-0").pid);
    let statuses = send_both_types(&cluster, "absent", &absent_id).await;
    assert!(
        statuses.iter().all(|status| [429, 503].contains(status)),
        "{statuses:?}"
    );
}
