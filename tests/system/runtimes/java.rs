//! The Java runtime's generators, hooks, JDBC pools and heap.

use futures::future::join_all;
use serde_json::json;

use super::{CLONE_COUNT, assert_slots_were_reused, try_deploy_files};
use crate::harness::{CARD_NUMBER, Cluster, wait_for_value, wait_until};

/// `new Random(1).nextInt()`, which the function exempts from reseeding.
const EXEMPT_VALUE: &str = "-1155869325";

/// These differ without reseeding: `new Random()` reads the clock, and the SDK the generation page.
const SELF_SEEDING_ROWS: [&str; 4] = ["new_Random", "sdk_id", "sdk_nonce", "sdk_random"];

/// Returns each generator of `name` with the number of its distinct values in `clone_count` clones.
async fn count_values(cluster: &Cluster, name: &str, clone_count: usize) -> Vec<(String, usize)> {
    let payload = r#"{"generators": true}"#;
    let mut rows = cluster
        .collect_clone_values(name, payload, clone_count)
        .await;
    assert_eq!(rows.remove("exempt"), Some([EXEMPT_VALUE.into()].into()));
    assert!(rows.len() > 60, "{rows:?}");
    rows.into_iter()
        .map(|(row, values)| (row, values.len()))
        .collect()
}

#[tokio::test]
async fn every_generator_is_distinct_in_200_clones() {
    let cluster = Cluster::start_with_faults(&["backdate_image_30_days"]).await;
    cluster
        .deploy_directory("tests/functions/java-generators", &[])
        .await;
    let mut rows = count_values(&cluster, "java-generators", CLONE_COUNT).await;
    rows.retain(|(_, value_count)| *value_count < CLONE_COUNT);
    assert_eq!(rows, []);
    assert_slots_were_reused(&cluster).await;
}

#[tokio::test]
async fn every_generator_repeats_without_reseeding_and_a_new_generation_page() {
    for (faults, expected) in [
        (&[][..], &SELF_SEEDING_ROWS[..]),
        (&["skip_reseed"], &["new_Random"]),
    ] {
        let cluster = Cluster::start_with_faults(faults).await;
        cluster
            .deploy_directory(
                "tests/functions/java-generators",
                &["--env=SKIP_RESEEDING=1"],
            )
            .await;
        let rows = count_values(&cluster, "java-generators", 4).await;
        let distinct_rows = rows.iter().filter(|(_, value_count)| *value_count > 1);
        assert_eq!(Vec::from_iter(distinct_rows.map(|(row, _)| row)), expected);
    }
}

#[tokio::test]
async fn hooks_run_in_order_and_a_default_pool_commits_only_successes() {
    let (name, directory) = ("java-sdk", "tests/functions/java-sdk");
    let cluster = Cluster::start_with_faults(&["backdate_image_30_days"]).await;
    cluster
        .set_secret(name, "api-key", "key-1")
        .await
        .assert_success();
    cluster.deploy_directory(directory, &[]).await;
    let client = cluster.get_client();

    let insert_item = async |index: usize| {
        let text = "é\n".repeat(if index == 0 { 500_000 } else { 1 });
        let payload = json!({"name": index.to_string(), "entryCount": 2, "text": text});
        let response = client
            .invoke_until_acknowledged(name, &index.to_string(), payload)
            .await;
        let worker_id = response.get_header("clonesafe-worker-id");
        let expected = json!({
            "events": ["beforeCheckpoint", "before", "after", "afterRestore"],
            "identity": {"generation": response.get_generation(), "workerId": worker_id},
            "function_name": name,
            "has_time_left": true,
            "secret": "key-1",
            "pool_size": 10,
            "row_count": 1,
            "text": text,
        });
        assert!(response.parse_json() == expected, "{response:?}");
    };
    join_all((0..8).map(insert_item)).await;

    for (payload, expected_type) in [
        (
            json!({"name": "a", "entryCount": 2, "error": CARD_NUMBER}),
            "java.lang.ArithmeticException",
        ),
        (
            json!({"name": "b", "entryCount": 1001}),
            "clonesafe.HostRefusedException",
        ),
        (
            json!({"entryCount": CARD_NUMBER}),
            "java.lang.IllegalArgumentException",
        ),
    ] {
        let response = wait_for_value("the handler has failed", async || {
            Some(client.invoke_function(name, expected_type, &payload).await)
                .filter(|response| response.status == 200)
        });
        assert_eq!(response.await.parse_json()["errorType"], expected_type);
    }
    assert_eq!(cluster.count_ledger_entries().await, 16);
    assert_eq!(
        cluster
            .query_count("SELECT count(*) FROM fn_java_sdk.items")
            .await,
        8
    );
    wait_until("the log has the failure", async || {
        let logs = cluster.read_all_logs();
        logs.contains("inserting a") && logs.contains("threw java.lang.ArithmeticException")
    })
    .await;
    assert!(!cluster.read_all_logs().contains(CARD_NUMBER));

    let output = cluster.try_deploy(directory, &["--env=FAILING_HOOK=beforeCheckpoint"]);
    output
        .await
        .assert_failure("IllegalStateException: beforeCheckpoint failed on purpose");
}

#[tokio::test]
async fn built_jar_runs_and_a_collection_does_not_copy_the_image() {
    let cluster = Cluster::start_default().await;
    let directory = cluster.create_directory("heap");
    let manifest = "name = 'heap'\nruntime = 'java'\nhandler = 'heap.Handler::collectGarbage'
        build = ['sh', '-c', 'javac -d target/classes Handler.java && jar cf target/heap.jar -C target/classes .']
        include = ['target/*.jar']\nmemory_mib = 64\nclone_check.enabled = false";
    std::fs::write(directory.join("function.toml"), manifest).unwrap();
    let source = include_str!("../../functions/java-heap/Handler.java");
    std::fs::write(directory.join("Handler.java"), source).unwrap();
    cluster.deploy_directory(directory, &[]).await;
    let response = cluster
        .get_client()
        .invoke_until_acknowledged("heap", "collect", "{}");
    assert_eq!(response.await.parse_json(), 1 << 20);
}

#[tokio::test]
async fn generator_of_a_loader_thread_is_not_reseeded_during_initialization() {
    let source = r#"import java.util.*;
    public class Main {
        volatile Integer value;
        public Main() {
            Random random = new Random(1);
            new Thread(() -> {
                // The runtime installs this handler after its warm-up. The thread stays runnable,
                // so the checkpoint waits for it.
                while (Thread.getDefaultUncaughtExceptionHandler() == null) {}
                value = random.nextInt();
            }).start();
        }
        public int handleRequest() {
            return value;
        }
    }"#;
    let cluster = Cluster::start_default().await;
    let settings = "runtime = 'java'\nhandler = 'Main'\nclone_check.enabled = false";
    (try_deploy_files(&cluster, settings, &[("Main.java", source)]).await).assert_success();
    let response = (cluster.get_client()).invoke_until_acknowledged("inline", "request", "{}");
    assert_eq!(response.await.body, EXEMPT_VALUE);
}
