//! What an attempt is told about other attempts with its request ID.

use std::sync::atomic::Ordering::SeqCst;

use base64::prelude::{BASE64_STANDARD, Engine};
use reqwest::{Method, RequestBuilder, Response};

use crate::cluster::{
    Cluster, INVOKE_PATH, POLLER, TestResult, assert_error, create_deploy_request, get_header,
};

const KNOWN_AGENT: &str = "Botocore/1.45.16";

fn create_sdk_request(cluster: &Cluster, id: &str, attempt_number: u32) -> RequestBuilder {
    create_client_request(cluster, KNOWN_AGENT, id, attempt_number)
}

pub fn create_client_request(
    cluster: &Cluster,
    user_agent: &str,
    id: &str,
    attempt_number: u32,
) -> RequestBuilder {
    let request = cluster.gateway.create_post_request(INVOKE_PATH);
    let attempt = format!("ttl=20270101T000000Z; attempt={attempt_number}; max=3");
    (request.header("amz-sdk-invocation-id", id))
        .header("amz-sdk-request", attempt)
        .header("user-agent", user_agent)
        .body("{}")
}

#[track_caller]
pub fn assert_replayed(response: &Response, expected_value: &str) {
    assert_eq!(response.status(), 200);
    assert_eq!(get_header(response, "clonesafe-replayed"), expected_value);
}

#[tokio::test]
async fn first_sdk_attempt_does_not_get_the_response_of_another_call() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    assert_replayed(&create_sdk_request(&cluster, "a", 1).send().await?, "false");
    for payload in ["{}", "[]"] {
        let request = create_sdk_request(&cluster, "a", 1).body(payload);
        let response = request.send().await?;
        assert_eq!(get_header(&response, "clonesafe-request-id"), "a");
        assert_error(response, 409, "`clonesafe request`").await;
    }
    assert_replayed(&create_sdk_request(&cluster, "a", 2).send().await?, "true");
    let with_key = create_sdk_request(&cluster, "b", 1).header("idempotency-key", "a");
    assert_replayed(&with_key.send().await?, "true");

    let send_php_request = async |retry| {
        let request = cluster.gateway.create_post_request(INVOKE_PATH);
        let request = request
            .header("aws-sdk-invocation-id", "php")
            .header("user-agent", KNOWN_AGENT);
        request.header("aws-sdk-retry", retry).send().await
    };
    assert_replayed(&send_php_request("0/0").await?, "false");
    assert_replayed(&send_php_request("1/20").await?, "true");
    assert_eq!(send_php_request("0/0").await?.status(), 409);
    Ok(())
}

#[tokio::test]
async fn one_of_concurrent_first_sdk_attempts_is_acknowledged_despite_its_hedges() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    cluster.set_handlers_blocked(true);
    let send_request = async || create_sdk_request(&cluster, "a", 1).send().await;
    let (first, second, ()) = tokio::join!(send_request(), send_request(), async {
        cluster.wait_for_dispatches(2).await;
        cluster.set_handlers_blocked(false);
    });
    let mut statuses = [first?.status(), second?.status()];
    statuses.sort();
    assert_eq!(statuses, [200, 409]);
    Ok(())
}

#[tokio::test]
async fn first_sdk_attempt_gets_its_own_commit_after_a_lost_result() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    let request = create_sdk_request(&cluster, "a", 1).body("lose-result");
    assert_replayed(&request.send().await?, "true");

    // A node of release 0.1.0 does not record whose commit it is.
    let request = create_sdk_request(&cluster, "b", 1).body("lose-attempt-id");
    assert_error(request.send().await?, 503, "by this attempt or by another").await;
    let request = create_sdk_request(&cluster, "b", 1).body("lose-attempt-id");
    assert_eq!(request.send().await?.status(), 409);
    Ok(())
}

#[tokio::test]
async fn json_with_other_key_order_or_whitespace_is_the_same_payload() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    // The longer payload is hashed on another thread.
    for padding in [String::new(), " ".repeat(100_000)] {
        let request_id = padding.len().to_string();
        let invoke = async |json: &str| {
            let payload = format!("{json}{padding}");
            cluster.gateway.invoke_function(&request_id, payload).await
        };
        assert_replayed(&invoke(r#"{"a":1,"b":9007199254740993}"#).await, "false");
        assert_replayed(
            &invoke(r#"{ "b": 9007199254740993, "a": 1 }"#).await,
            "true",
        );
        for json in [
            r#"{"a":1,"b":9007199254740992}"#,
            r#"{"a":1,"a":1,"b":9007199254740993}"#,
        ] {
            assert_error(invoke(json).await, 422, "`clonesafe request`").await;
        }
    }
    Ok(())
}

#[tokio::test]
async fn concurrency_limit_refuses_no_replay_and_no_sdk_retry() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    let gateway = &cluster.gateway;
    let mut request = create_deploy_request();
    request.config.max_concurrent_requests = 1;
    (
        request.config.allows_hedging,
        request.config.handler_timeout_ms,
    ) = (false, 60_000);
    gateway.deploy_function("echo", &request).await?;
    assert_replayed(&gateway.invoke_function("paid", "{}").await, "false");

    cluster.set_handlers_blocked(true);
    let send_requests = async {
        cluster.wait_for_dispatches(2).await;
        // The lookup of a refused request has a short timeout.
        let is_replayed = async || gateway.invoke_function("paid", "{}").await.status() == 200;
        POLLER
            .wait_until("the retry is replayed", is_replayed)
            .await;
        let first_attempt = create_sdk_request(&cluster, "new", 1).send().await?;
        assert_error(first_attempt, 429, "max_concurrent_requests").await;
        let retry = create_sdk_request(&cluster, "new", 2).send().await?;
        assert_error(retry, 503, "an earlier attempt of this call").await;
        cluster.set_handlers_blocked(false);
        TestResult::Ok(())
    };
    tokio::join!(gateway.invoke_function("running", "{}"), send_requests).1
}

#[tokio::test]
async fn duplicate_runs_the_version_of_its_own_qualifier() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    let mut request = create_deploy_request();
    (
        request.config.allows_hedging,
        request.config.handler_timeout_ms,
    ) = (false, 60_000);
    for _ in 0..2 {
        cluster.gateway.deploy_function("echo", &request).await?;
    }
    let invoke = async |version: &str| {
        let path = format!("{INVOKE_PATH}?Qualifier={version}");
        let request = cluster.gateway.create_post_request(&path);
        let request = request.header("idempotency-key", "a").body("error");
        request.send().await
    };
    cluster.set_handlers_blocked(true);
    let (first, second, ()) = tokio::join!(invoke("2"), invoke("3"), async {
        cluster.wait_for_dispatches(2).await;
        cluster.set_handlers_blocked(false);
    });
    assert_eq!(get_header(&first?, "x-amz-executed-version"), "2");
    assert_eq!(get_header(&second?, "x-amz-executed-version"), "3");
    Ok(())
}

#[tokio::test]
async fn replay_has_no_log_tail() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    let mut request = create_deploy_request();
    (
        request.config.allows_hedging,
        request.config.handler_timeout_ms,
    ) = (false, 60_000);
    cluster.gateway.deploy_function("echo", &request).await?;
    let other_gateway = cluster.add_gateway().await?;
    other_gateway.wait_until_healthy().await;
    cluster.set_handlers_blocked(true);
    let requests = [&cluster.gateway, &other_gateway].map(|gateway| {
        let request = gateway.create_post_request(INVOKE_PATH);
        let request = request.header("idempotency-key", "a");
        request.header("x-amz-log-type", "Tail").send()
    });
    let (responses, ()) = tokio::join!(futures::future::try_join_all(requests), async {
        cluster.wait_for_dispatches(2).await;
        cluster.set_handlers_blocked(false);
    });
    let responses = responses?;
    let mut headers = Vec::from_iter(responses.iter().map(|response| {
        ["clonesafe-replayed", "x-amz-log-result"].map(|name| get_header(response, name))
    }));
    headers.sort_unstable();
    let log_result = BASE64_STANDARD.encode("output");
    assert_eq!(headers, [["false", &log_result], ["true", ""]]);
    Ok(())
}

#[tokio::test]
async fn error_of_the_authorization_has_the_request_id() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    let url = format!("http://{}{INVOKE_PATH}", cluster.gateway.address);
    let request = cluster.gateway.client.post(url).bearer_auth("wrong");
    let response = request.header("idempotency-key", "a").send().await?;
    assert_eq!(response.status(), 401);
    assert_eq!(get_header(&response, "clonesafe-request-id"), "a");
    assert_eq!(cluster.ledger.looked_up_key_count.load(SeqCst), 0);
    Ok(())
}

#[tokio::test]
async fn large_payload_with_other_key_order_replays_while_new_requests_are_refused() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    let gateway = &cluster.gateway;
    let padding = " ".repeat(100_000);
    let invoke = |json: &str| gateway.invoke_function("a", format!("{json}{padding}"));
    assert_replayed(&invoke(r#"{"a":1,"b":2}"#).await, "false");
    let pause = gateway.create_request(Method::PUT, "/v1/functions/echo/pause");
    pause.send().await?.error_for_status()?;
    assert_replayed(&invoke(r#"{"a":1,"b":2}"#).await, "true");
    assert_replayed(&invoke(r#"{"b":2,"a":1}"#).await, "true");
    assert_error(invoke(r#"{"b":3,"a":1}"#).await, 422, "another payload").await;
    Ok(())
}

#[test]
fn committed_request_is_not_refused_if_its_digest_is_late() -> TestResult {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_all().max_blocking_threads(1).build()?;
    runtime.block_on(async {
        let cluster = Cluster::start_nodes(1).await?;
        let padding = " ".repeat(100_000);
        let invoke = |json: &str| {
            cluster
                .gateway
                .invoke_function("a", format!("{json}{padding}"))
        };
        assert_replayed(&invoke(r#"{"a":1,"b":2}"#).await, "false");
        // No digest is computed while this occupies the only blocking thread.
        let (_sender, receiver) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || receiver.recv());
        // The lookup of a refused request has a short timeout.
        let is_unknown = async || {
            let text = invoke(r#"{"b":2,"a":1}"#).await.text().await;
            text.is_ok_and(|text| text.contains("cannot compare the payload"))
        };
        POLLER
            .wait_until("the outcome is reported as unknown", is_unknown)
            .await;
        Ok(())
    })
}
