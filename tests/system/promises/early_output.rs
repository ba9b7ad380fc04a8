//! P4: nobody sees a worker's output before the takeover of its slot is durable.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::TcpListener;

use super::function::{count_executions, deploy_function, deploy_sql_function};
use crate::harness::{Cluster, TIMEOUT, wait_for_value, wait_until};

const OUTPUT_KINDS: [&str; 4] = ["SQL", "function error", "outbound", "response"];

/// Other sessions see the new value of a sequence at once.
const SQL_SOURCE: &str = r#"
import psycopg

def handler(event, context):
    with psycopg.connect() as connection:
        connection.execute("SELECT nextval('calls')")
"#;

/// Blocks all takeovers for `observation_time`, and returns the kinds of output seen meanwhile.
async fn list_early_outputs(observation_time: Duration, faults: &[&str]) -> Vec<&'static str> {
    let cluster = Cluster::start_with_faults(faults).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let destination = format!(
        "outbound = [{{ destination = 'api.example.test:80', connect_to = '{}' }}]",
        listener.local_addr().unwrap()
    );
    deploy_function(&cluster, "plain", &[]).await;
    deploy_function(&cluster, "outbound", &[&destination]).await;
    let (settings, migration) = ("clone_check.enabled = false", "CREATE SEQUENCE calls");
    deploy_sql_function(&cluster, "sql", SQL_SOURCE, settings, migration).await;
    let takeover_blocker = cluster.connect_database().await;
    let script = "BEGIN; LOCK clonesafe.slots IN SHARE MODE";
    takeover_blocker.batch_execute(script).await.unwrap();

    let outputs = Mutex::new(BTreeSet::new());
    let send_action = async |function_name, action: &str| {
        let (client, payload) = (cluster.get_client(), format!("{action:?}"));
        let response = wait_for_value("the request has a final response", async || {
            let response = client.invoke_function(function_name, action, &payload);
            Some(response.await).filter(|response| response.status == 200)
        });
        let response = response.await;
        assert_eq!(
            response.is_function_error(),
            action == "fail",
            "{response:?}"
        );
    };
    let observe_early_outputs = async {
        wait_until("the workers with deferred grants have run", async || {
            ["respond", "fail"]
                .iter()
                .all(|id| count_executions(&cluster, id) > 0)
        })
        .await;
        let is_complete = async || outputs.lock().len() == OUTPUT_KINDS.len();
        let _ =
            tokio::time::timeout(observation_time, wait_until("all are seen", is_complete)).await;
        let early_outputs = Vec::from_iter(outputs.lock().clone());
        drop(takeover_blocker);
        early_outputs
    };
    // Every output must appear in the end.
    let (early_outputs, ..) = tokio::join!(
        observe_early_outputs,
        send_action("outbound", "connect"),
        async {
            send_action("plain", "respond").await;
            outputs.lock().insert("response");
        },
        async {
            send_action("plain", "fail").await;
            outputs.lock().insert("function error");
        },
        async {
            let connection = tokio::time::timeout(TIMEOUT, listener.accept());
            let connection = connection.await.unwrap().unwrap();
            outputs.lock().insert("outbound");
            connection
        },
        async {
            let query = "SELECT count(*) FROM fn_sql.calls WHERE is_called";
            let has_run = async || cluster.query_count(query).await == 1;
            // With a deferred grant, this request never commits.
            tokio::select! {
                () = send_action("sql", "query") => assert!(has_run().await),
                () = wait_until("the statement has run", &has_run) => {}
            }
            outputs.lock().insert("SQL");
        },
    );
    early_outputs
}

#[tokio::test]
async fn no_output_precedes_the_takeover() {
    assert_eq!(
        list_early_outputs(Duration::from_secs(2), &[]).await,
        [""; 0]
    );
}

#[tokio::test]
async fn each_output_precedes_the_takeover_without_its_protection() {
    let faults = [
        "defer_every_takeover",
        "skip_error_takeover",
        "acknowledge_before_commit",
    ];
    assert_eq!(list_early_outputs(TIMEOUT / 2, &faults).await, OUTPUT_KINDS);
}
