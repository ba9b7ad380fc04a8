//! P1 at the commit: no value of `unique_fields` is acknowledged twice, whatever generated it.

use std::collections::HashSet;

use futures::future::join_all;
use serde_json::json;

use super::{Verdict, assert_violation, require};
use crate::harness::{
    Binary, Cluster, Signal, create_command, run_command, wait_for_value, wait_until,
};
use crate::sql::mutate_routine;

/// No probe reaches the branch whose IDs are the same in every clone.
const SOURCE: &str = r#"
import itertools, secrets
import psycopg

refund_numbers = itertools.count()

def handler(event, context):
    if "series" not in event:
        return {"id": secrets.token_hex(16)}
    refund_id = f"{event['series']}-{next(refund_numbers) % event.get('modulus', 1000)}"
    if event.get("uses_sql"):
        with psycopg.connect() as connection:
            connection.execute("INSERT INTO refunds VALUES (%s)", [refund_id])
    return {"id": refund_id}
"#;

async fn deploy_refunds(cluster: &Cluster) {
    cluster.allow_error("a commit repeated a unique value");
    let settings = "unique_fields = ['/id']\n[[probes]]\npayload = '{}'\n\
        [sql]\nmigrations = 'migrations'";
    let directory = cluster.write_python_function("refunds", SOURCE, settings);
    let requirements = include_str!("../../functions/sql-python/requirements.txt");
    std::fs::write(directory.join("requirements.txt"), requirements).unwrap();
    std::fs::create_dir(directory.join("migrations")).unwrap();
    let migration = "CREATE TABLE refunds (id text)";
    std::fs::write(directory.join("migrations/1_schema.sql"), migration).unwrap();
    cluster.deploy_directory(directory, &[]).await;
}

/// Returns the acknowledged ID, or `None` for the function error that names the field.
async fn request_refund(
    cluster: &Cluster,
    index: usize,
    payload: serde_json::Value,
) -> Option<String> {
    let client = &cluster.clients[index % cluster.clients.len()];
    let request_id = format!("{}-{index}", payload["series"]);
    let response = wait_for_value("the request has a final response", async || {
        let response = client.try_invoke("refunds", &request_id, &payload).await;
        response.ok().filter(|response| response.status == 200)
    });
    let response = response.await;
    let document = response.parse_json();
    if response.is_function_error() {
        assert_eq!(
            document["errorType"], "Function.RepeatedUniqueValue",
            "{response:?}"
        );
        assert!(response.body.contains("field /id "), "{response:?}");
    }
    document["id"].as_str().map(str::to_owned)
}

async fn send_concurrent_refunds(cluster: &Cluster, series: &str, uses_sql: bool) -> Verdict {
    let payload = json!({"series": series, "modulus": 4, "uses_sql": uses_sql});
    let requests = (0..12).map(|index| request_refund(cluster, index, payload.clone()));
    let ids = Vec::from_iter(join_all(requests).await.into_iter().flatten());
    let distinct_count = ids.iter().collect::<HashSet<_>>().len();
    require!(
        distinct_count == ids.len(),
        "an ID was acknowledged twice: {ids:?}"
    );
    assert!(distinct_count > 0);
    let query = format!("SELECT count(*) FROM fn_refunds.refunds WHERE id LIKE '{series}-%'");
    let row_count = usize::try_from(cluster.query_count(&query).await);
    assert_eq!(row_count, Ok(if uses_sql { ids.len() } else { 0 }));
    Ok(())
}

#[tokio::test]
async fn ha_cluster_acknowledges_no_unique_value_twice() {
    let builder = Cluster::create_builder().set_host_count(2);
    let cluster = builder.add_arguments(&["--ha"]).start_cluster().await;
    deploy_refunds(&cluster).await;
    send_concurrent_refunds(&cluster, "ledger", false)
        .await
        .unwrap();
    send_concurrent_refunds(&cluster, "sql", true)
        .await
        .unwrap();

    let payload = json!({"series": "failover", "modulus": 1});
    assert!(request_refund(&cluster, 0, payload.clone()).await.is_some());
    cluster
        .run_client(&["keys", "rotate", "fingerprint"])
        .await
        .assert_success();
    let query = "SELECT split_part(pg_read_file('postmaster.pid'), E'\\n', 1)::bigint";
    let primary_pid = u32::try_from(cluster.query_count(query).await).unwrap();
    crate::harness::send_signal(primary_pid, Signal::KILL);
    assert_eq!(request_refund(&cluster, 1, payload).await, None);
    cluster.run_client(&["audit"]).await.assert_success();
}

/// Each request of a series returns the same ID, so only one can commit.
async fn request_constant_refunds(cluster: &Cluster, series: &str, index: usize) -> [bool; 2] {
    let mut are_acknowledged = [false; 2];
    for uses_sql in [false, true] {
        let series = format!("{series}-{uses_sql}");
        let payload = json!({"series": series, "modulus": 1, "uses_sql": uses_sql});
        are_acknowledged[usize::from(uses_sql)] =
            request_refund(cluster, index, payload).await.is_some();
    }
    are_acknowledged
}

async fn assert_only_first_request_commits(cluster: &Cluster, series_names: &[&str]) {
    for series in series_names {
        assert_eq!(
            request_constant_refunds(cluster, series, 0).await,
            [true; 2]
        );
        assert_eq!(
            request_constant_refunds(cluster, series, 1).await,
            [false; 2]
        );
    }
    let request_count = usize::try_from(cluster.count_committed_requests().await);
    assert_eq!(request_count, Ok(2 * series_names.len()));
}

#[tokio::test]
async fn keys_outlast_an_upgrade_and_a_downgrade_until_they_expire() {
    let builder = Cluster::create_builder().inject_faults(&["short_key_epochs"]);
    let mut cluster = builder.set_binary(Binary::Released).start_cluster().await;
    deploy_refunds(&cluster).await;
    assert_only_first_request_commits(&cluster, &["released"]).await;
    let script = "CREATE ROLE analyst; GRANT SELECT (request_id) ON clonesafe.requests TO analyst";
    cluster
        .connect_database()
        .await
        .batch_execute(script)
        .await
        .unwrap();

    cluster.restart_with_binary(Binary::Current).await;
    assert_only_first_request_commits(&cluster, &["released", "upgraded"]).await;
    let query = "SELECT count(*) WHERE has_column_privilege('analyst', 'clonesafe.requests', 'request_id', 'SELECT')";
    assert_eq!(cluster.query_count(query).await, 1);
    let query =
        "SELECT count(*) FROM clonesafe.unique_values JOIN clonesafe.key_epochs USING (epoch)
        WHERE page_count IS NULL";
    wait_until("every key is sealed", async || {
        cluster.query_count(query).await == 0
    })
    .await;
    for binary in [Binary::Released, Binary::Current] {
        cluster.restart_with_binary(binary).await;
        assert_only_first_request_commits(&cluster, &["released", "upgraded"]).await;
        cluster.run_client(&["audit"]).await.assert_success();
    }

    let script = "SELECT pg_advisory_xact_lock(hashtext('clonesafe.retention_clock'), 0);
        SELECT setval('clonesafe.retention_clock', 8 * 86400)";
    cluster
        .connect_database()
        .await
        .batch_execute(script)
        .await
        .unwrap();
    let query = "SELECT pg_relation_size('clonesafe.legacy_requests') + pg_relation_size('clonesafe.legacy_values')";
    wait_until("the released tables are truncated", async || {
        cluster.query_count(query).await == 0
    })
    .await;
    assert_eq!(
        request_constant_refunds(&cluster, "released", 1).await,
        [true; 2]
    );
}

#[tokio::test]
async fn values_repeat_without_the_index() {
    let cluster = Cluster::start_default().await;
    deploy_refunds(&cluster).await;
    let mutation = mutate_routine(
        &cluster,
        "commit_requests_v4",
        "cardinality(value_items) > 0",
        "false",
    );
    mutation.await;
    for (series, uses_sql) in [("ledger", false), ("sql", true)] {
        let verdict = send_concurrent_refunds(&cluster, series, uses_sql).await;
        assert_violation(verdict, "acknowledged twice");
    }
}

#[tokio::test]
async fn upgrade_is_refused_while_objects_depend_on_the_replaced_tables() {
    let builder = Cluster::create_builder().set_binary(Binary::Released);
    let mut cluster = builder.start_cluster().await;
    let script = "CREATE VIEW public.report AS TABLE clonesafe.unique_values;
        CREATE PUBLICATION warehouse FOR TABLE clonesafe.requests;
        CREATE TRIGGER export BEFORE UPDATE ON clonesafe.requests
            FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
        CREATE INDEX ON clonesafe.requests (generation)";
    let database = cluster.connect_database().await;
    database.batch_execute(script).await.unwrap();
    cluster.stop_nodes();

    let mut command = create_command();
    command.current_dir(cluster.get_path());
    let up_command = cluster.create_up_command();
    command.args(
        up_command
            .get_args()
            .skip_while(|argument| *argument != "up"),
    );
    let output = run_command(command).await;
    let output = output.assert_failure("would see no new rows");
    for name in ["report", "warehouse", "export"] {
        assert!(output.stderr.contains(name), "{output:?}");
    }

    cluster.restart_nodes().await;
    let script = "DROP VIEW public.report; DROP PUBLICATION warehouse;
        DROP TRIGGER export ON clonesafe.requests";
    let database = cluster.connect_database().await;
    database.batch_execute(script).await.unwrap();
    cluster.restart_with_binary(Binary::Current).await;
}
