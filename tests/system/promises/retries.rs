//! P5 at its edges: which attempts are retries of one call, and when a function error is final.

use futures::future::join_all;
use reqwest::Method;

use super::{Verdict, assert_violation, require};
use crate::harness::{Cluster, Response};
use crate::invoke_api::deploy_echo;
use crate::sql::mutate_routine;

async fn start_cluster(fault_names: &[&str]) -> Cluster {
    let cluster = Cluster::start_with_faults(fault_names).await;
    deploy_echo(&cluster, "echo").await;
    cluster
}

async fn send_attempt(cluster: &Cluster, headers: &[(&str, &str)], payload: &str) -> Response {
    let path = "/2015-03-31/functions/echo/invocations";
    let mut request = cluster.get_client().build_request(Method::POST, path);
    for (name, value) in headers {
        request = request.header(*name, *value);
    }
    let response = Response::send_request(request.body(payload.to_owned()));
    response.await.unwrap()
}

async fn send_calls_with_equal_invocation_ids(cluster: &Cluster) -> Verdict {
    for (id_header, attempt_header, first_attempt, second_attempt) in [
        (
            "amz-sdk-invocation-id",
            "amz-sdk-request",
            "ttl=20270101T000000Z; attempt=1; max=12",
            "attempt=12; max=12",
        ),
        (
            "amz-sdk-invocation-id",
            "amz-sdk-retry",
            "0/0/500",
            "1/20/495",
        ),
        ("aws-sdk-invocation-id", "aws-sdk-retry", "0/0", "10/100"),
    ] {
        let create_headers = |attempt| [(id_header, attempt_header), (attempt_header, attempt)];
        let headers = create_headers(first_attempt);
        let mut responses = join_all((0..6).map(|_| send_attempt(cluster, &headers, "1"))).await;
        for payload in ["1", "2"] {
            responses.push(send_attempt(cluster, &headers, payload).await);
        }
        responses.sort_by_key(|response| response.status);
        assert!(responses[0].is_acknowledged(), "{responses:?}");
        require!(
            responses[1..].iter().all(|response| response.status == 409),
            "a call got another call's response: {responses:?}"
        );
        let retry = send_attempt(cluster, &create_headers(second_attempt), "1").await;
        assert!(retry.is_acknowledged() && retry.is_replayed(), "{retry:?}");
    }
    assert_eq!(cluster.count_committed_requests().await, 3);

    let headers = [
        ("idempotency-key", "explicit"),
        ("amz-sdk-request", "attempt=1"),
    ];
    for _ in 0..2 {
        assert!(send_attempt(cluster, &headers, "1").await.is_acknowledged());
    }
    Ok(())
}

async fn retry_with_reordered_keys(cluster: &Cluster) -> Verdict {
    let client = cluster.get_client();
    let padding = "x".repeat(100_000);
    for (request_id, memo) in [("small", "é"), ("large", &padding)] {
        let payload = format!(r#"{{"amount":9007199254740992,"to":{{"a":1,"b":"{memo}"}}}}"#);
        let first = client
            .invoke_until_acknowledged("echo", request_id, &payload)
            .await;
        let memo = memo.replace('é', r"\u00e9");
        let reordered = format!(
            "{{\"to\": {{\"b\": \"{memo}\", \"a\": 1}},\r\n \"amount\": 9007199254740992}}\n"
        );
        let retry = client.invoke_function("echo", request_id, &reordered).await;
        require!(
            retry.body == first.body,
            "the retry was not replayed: {retry:?}"
        );
        for amount_suffix in ["0993", "0992.0"] {
            let other = reordered.replace("0992", amount_suffix);
            let conflict = client.invoke_function("echo", request_id, other).await;
            assert!(
                conflict.status == 422 && !conflict.body.contains("new"),
                "{conflict:?}"
            );
        }
    }
    for (payload, expected_status) in [
        (r#"{"a":1,"a":2}"#, 200),
        (r#"{"a":1,"a":2}"#, 200),
        (r#"{"a":2,"a":1}"#, 422),
        (r#"{"a":2}"#, 422),
    ] {
        let response = client
            .invoke_function("echo", "duplicate-keys", payload)
            .await;
        assert_eq!(response.status, expected_status, "{payload}");
    }
    Ok(())
}

#[tokio::test]
async fn only_retries_of_the_same_call_are_replayed() {
    let cluster = start_cluster(&[]).await;
    send_calls_with_equal_invocation_ids(&cluster)
        .await
        .unwrap();
    retry_with_reordered_keys(&cluster).await.unwrap();
}

#[tokio::test]
async fn calls_are_confused_without_the_attempt_number_and_canonical_json() {
    let cluster = start_cluster(&["ignore_attempt_number", "compare_payload_bytes"]).await;
    let verdict = send_calls_with_equal_invocation_ids(&cluster).await;
    assert_violation(verdict, "another call's response");
    assert_violation(retry_with_reordered_keys(&cluster).await, "not replayed");
}

#[tokio::test]
async fn first_attempt_gets_its_own_commit_from_the_ledger() {
    let builder = Cluster::create_builder().relay_commits(true);
    let cluster = builder
        .inject_faults(&["crash_before_response"])
        .start_cluster()
        .await;
    deploy_echo(&cluster, "echo").await;
    let headers = [
        ("amz-sdk-invocation-id", "crash-1"),
        ("amz-sdk-request", "attempt=1"),
    ];
    let response = send_attempt(&cluster, &headers, "1").await;
    assert!(
        response.is_acknowledged() && response.is_replayed(),
        "{response:?}"
    );
}

/// The first execution's commit meets a clock that is ahead, and the second execution fails.
async fn fail_after_a_clock_jump(fault_names: &[&str]) -> Verdict {
    let source =
        "calls = []\ndef handler(event, context):\n    calls.append(1)\n    assert len(calls) == 1";
    let cluster = Cluster::start_with_faults(fault_names).await;
    let settings = "hedge = false\n[clone_check]\nenabled = false";
    let directory = cluster.write_python_function("once", source, settings);
    cluster.deploy_directory(directory, &[]).await;
    let (check, jumped_check) = ("deadlines_ms[index] <=", "deadlines_ms[index] - 60000 <=");
    mutate_routine(&cluster, "commit_batch", check, jumped_check).await;
    let response = cluster
        .get_client()
        .invoke_function("once", "r", "{}")
        .await;
    require!(
        !response.is_function_error(),
        "a function error while a copy could commit"
    );
    assert!(matches!(response.status, 503 | 504), "{response:?}");
    Ok(())
}

#[tokio::test]
async fn rejection_by_the_database_clock_leaves_the_outcome_unknown() {
    fail_after_a_clock_jump(&[]).await.unwrap();
}

#[tokio::test]
async fn function_error_is_premature_if_the_database_clock_is_trusted() {
    let verdict = fail_after_a_clock_jump(&["trust_database_clock"]).await;
    assert_violation(verdict, "while a copy could commit");
}
