//! What commits, and which worker is reused, is the same in Java and Node as in Python.
//!
//! Each request to `tests/functions/*-outcomes` first writes one row and stages one entry.

use serde_json::{Value, json};

use crate::harness::{Cluster, Response};
use crate::sql::invoke_until_answered;

struct Language {
    directory: &'static str,
    /// The kinds of work that a handler can leave behind.
    work_kinds: &'static str,
    invalid_entry_kinds: &'static str,
}

const JAVA: Language = Language {
    directory: "tests/functions/java-outcomes",
    work_kinds: "thread fixed_pool cached_pool common_pool consumer scheduler timer running_timer",
    invalid_entry_kinds: "nan iterable",
};
const NODE: Language = Language {
    directory: "tests/functions/node-outcomes",
    work_kinds: "timer unreferenced_timer promise_timer immediate file hash socket",
    invalid_entry_kinds: "nan text record map missing promise date",
};

async fn start_cluster(language: &Language, fault_name: &str) -> Cluster {
    let cluster = Cluster::start_with_faults(&["extend_ready_grace_period", fault_name]).await;
    cluster.deploy_directory(language.directory, &[]).await;
    cluster
}

async fn send_request(cluster: &Cluster, payload: Value) -> Response {
    let response = invoke_until_answered(cluster, "outcomes", payload.clone()).await;
    assert!(response.is_acknowledged(), "{payload}: {response:?}");
    response
}

async fn count_rows(cluster: &Cluster, name: &str) -> i64 {
    let query = format!("SELECT count(*) FROM fn_outcomes.items WHERE name = '{name}'");
    cluster.query_count(&query).await
}

/// Returns whether the work that one request leaves behind writes in the next.
async fn has_leftover_written(cluster: &Cluster, kind: &str) -> bool {
    send_request(cluster, json!({"starts": kind})).await;
    send_request(cluster, json!({})).await;
    count_rows(cluster, "leftover").await > 0
}

async fn check_failures_commit_nothing(cluster: &Cluster, language: &Language) {
    let entry_kinds = language.invalid_entry_kinds.split(' ');
    let payloads = (entry_kinds.map(|kind| json!({"entries": kind})))
        .chain(["error", "nan", "failed_hook"].map(|ending| json!({"ends": ending})))
        .chain([json!({"httpMethod": "POST", "status": 500})]);
    for (payload, commit_count) in payloads.zip(1..) {
        let response = invoke_until_answered(cluster, "outcomes", payload.clone()).await;
        assert!(response.is_function_error(), "{payload}: {response:?}");
        let next = send_request(cluster, json!({})).await;
        assert!(
            next.is_cold_start(),
            "the worker was reused after {payload}"
        );
        assert_eq!(count_rows(cluster, "request").await, commit_count);
        assert_eq!(cluster.count_ledger_entries().await, commit_count);
    }
}

async fn check_late_hooks_and_identity(cluster: &Cluster) {
    let response = send_request(cluster, json!({"ends": "late_hook"})).await;
    let (output, generation) = (response.parse_json(), response.get_generation());
    assert_eq!(
        output["events"],
        json!(["late_before", "nested", "late_after"])
    );
    assert_eq!(output["generation"], generation.to_string());
    for name in ["id", "nonce"] {
        assert_eq!(
            output[name].as_str().unwrap()[..16],
            format!("{generation:016x}")
        );
    }
}

async fn check_outcomes(language: &Language) {
    let cluster = start_cluster(language, "").await;
    check_failures_commit_nothing(&cluster, language).await;
    check_late_hooks_and_identity(&cluster).await;
    for kind in language.work_kinds.split(' ') {
        assert!(!has_leftover_written(&cluster, kind).await, "{kind}");
    }
    for _ in 0..5 {
        let response = send_request(&cluster, json!({"ends": "awaited"})).await;
        assert!(!response.is_cold_start(), "an idle worker was terminated");
    }
}

#[tokio::test]
async fn java_commits_only_the_writes_of_successful_handlers() {
    check_outcomes(&JAVA).await;
}

#[tokio::test]
async fn node_commits_only_the_writes_of_successful_handlers() {
    check_outcomes(&NODE).await;
}

#[tokio::test]
async fn leftover_work_writes_in_the_next_request_without_the_report() {
    for (language, kind) in [(&JAVA, "cached_pool"), (&NODE, "timer")] {
        let cluster = start_cluster(language, "ignore_background_work").await;
        assert!(has_leftover_written(&cluster, kind).await, "{kind}");
    }
}
