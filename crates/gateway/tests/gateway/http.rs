//! The Invoke API while every dependency works.

use std::convert::Infallible;
use std::sync::atomic::Ordering::SeqCst;

use clonesafe_protocol::limits::MAX_PAYLOAD_BYTES;
use clonesafe_protocol::rpc::{RequestKey, StoredResponse};
use futures::future::join_all;
use reqwest::{Body, Method};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::cluster::{API_TOKEN, Cluster, INVOKE_PATH, TestResult, assert_error, get_header};

#[tokio::test]
async fn acknowledgement_is_replayed_without_a_dispatch() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    let first = cluster
        .gateway
        .create_post_request(INVOKE_PATH)
        .body("1")
        .send()
        .await?;
    assert_eq!(get_header(&first, "clonesafe-replayed"), "false");
    assert!(get_header(&first, "server-timing").starts_with("resume;dur=1.050, total;dur="));

    let request_id = get_header(&first, "clonesafe-request-id");
    cluster.ledger.defers_once.store(true, SeqCst);
    let retry = cluster.gateway.invoke_function(request_id, "1").await;
    assert_eq!(get_header(&retry, "clonesafe-replayed"), "true");
    for name in [
        "clonesafe-generation",
        "clonesafe-worker-id",
        "clonesafe-start",
    ] {
        assert_eq!(retry.headers()[name], first.headers()[name]);
    }
    assert_eq!(retry.text().await?, "1");
    let conflict = cluster.gateway.invoke_function(request_id, "2").await;
    assert_error(conflict, 422, "another payload").await;
    assert_eq!(cluster.get_dispatch_count(), 1);
    Ok(())
}

#[tokio::test]
async fn invalid_requests_name_their_cause() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    let gateway = &cluster.gateway;
    let with_header =
        |name, value: &str| gateway.create_post_request(INVOKE_PATH).header(name, value);
    let with_key = |key: &str| with_header("idempotency-key", key);
    let with_name = |name| gateway.create_post_request(&INVOKE_PATH.replace("echo", name));
    let cases = [
        (with_key(""), 400, "Idempotency-Key"),
        (with_key("a b"), 400, "Idempotency-Key"),
        (with_key(&"k".repeat(256)), 400, "Idempotency-Key"),
        (with_key("a").header("idempotency-key", "b"), 400, "once"),
        (with_header("x-amz-invocation-type", "Later"), 400, "Type"),
        (
            gateway.create_post_request(&format!("{INVOKE_PATH}?Qualifier=live")),
            400,
            "Qualifier",
        ),
        (with_name("a.b"), 400, "function name"),
        (with_name("%ff"), 400, "function name"),
        (with_name("absent"), 404, "absent is not deployed"),
        (gateway.create_post_request("/absent"), 404, "no operation"),
        (
            gateway.create_request(Method::GET, INVOKE_PATH),
            404,
            "no operation",
        ),
    ];
    for (request, status, text) in cases {
        assert_error(request.send().await?, status, text).await;
    }
    assert_eq!(cluster.get_dispatch_count(), 0);
    Ok(())
}

#[tokio::test]
async fn payload_limit_is_exact_and_needs_no_body() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    let gateway = &cluster.gateway;
    let payload = vec![b'1'; MAX_PAYLOAD_BYTES];
    for _ in 0..2 {
        let response = gateway.invoke_function("largest", payload.clone()).await;
        assert!(response.bytes().await? == payload);
    }
    let oversized = vec![b'1'; MAX_PAYLOAD_BYTES + 1];
    let chunks = futures::stream::iter([Ok::<_, Infallible>(oversized.clone())]);
    for body in [Body::from(oversized), Body::wrap_stream(chunks)] {
        assert_error(
            gateway.invoke_function("oversized", body).await,
            413,
            "6291456",
        )
        .await;
    }
    // The second client sends its whole body before it reads, and the third one stalls.
    let size = 2 * MAX_PAYLOAD_BYTES;
    for (declared_size, sent_size, status) in [(size, 0, "413"), (size, size, "413"), (2, 1, "429")]
    {
        let mut stream = TcpStream::connect(&gateway.address).await?;
        let head = format!(
            "POST {INVOKE_PATH} HTTP/1.1\r\nAuthorization: Bearer {API_TOKEN}\r\n\
             Content-Length: {declared_size}\r\n\r\n"
        );
        let request = head + &"1".repeat(sent_size);
        stream.write_all(request.as_bytes()).await?;
        let mut response = String::new();
        stream.read_to_string(&mut response).await?;
        assert_eq!(response.split(' ').nth(1), Some(status));
    }
    Ok(())
}

#[tokio::test]
async fn half_closed_client_gets_its_responses() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    cluster.set_handlers_blocked(true);
    let mut stream = TcpStream::connect(&cluster.gateway.address).await?;
    let request = format!(
        "POST {INVOKE_PATH} HTTP/1.1\r\nAuthorization: Bearer {API_TOKEN}\r\nContent-Length: 1\r\n\r\n7"
    );
    stream.write_all(request.repeat(2).as_bytes()).await?;
    stream.shutdown().await?;
    assert_eq!(stream.peek(&mut [0]).await?, 1, "the connection was closed");
    cluster.set_handlers_blocked(false);
    let mut text = String::new();
    stream.read_to_string(&mut text).await?;
    let responses = Vec::from_iter(text.split_inclusive("\r\n\r\n7"));
    let is_success = |response: &&str| response.starts_with("HTTP/1.1 200 OK\r\n");
    assert!(
        responses.len() == 2 && responses.iter().all(is_success),
        "{text}"
    );
    Ok(())
}

#[tokio::test]
async fn duplicates_share_a_dispatch_that_outlives_its_client() -> TestResult {
    let cluster = Cluster::start_nodes(2).await?;
    cluster.set_handlers_blocked(true);
    tokio::select! {
        _ = cluster.gateway.invoke_function("shared", "1") => panic!("the handler is blocked"),
        () = cluster.wait_for_dispatches(1) => {}
    }
    let duplicates = join_all((0..100).map(|_| cluster.gateway.invoke_function("shared", "1")));
    let (responses, ()) = tokio::join!(duplicates, async {
        // The second dispatch is the hedge, which shows that the attempt is still running.
        cluster.wait_for_dispatches(2).await;
        cluster.set_handlers_blocked(false);
    });
    for response in responses {
        assert_eq!(get_header(&response, "clonesafe-replayed"), "true");
        assert_eq!(response.text().await?, "1");
    }
    assert!(cluster.get_dispatch_count() <= 3);
    Ok(())
}

#[tokio::test]
async fn text_that_equals_another_payloads_canonical_encoding_shares_no_dispatch() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    cluster.set_handlers_blocked(true);
    let other_attempt = async {
        // The first attempt has used up its hedges.
        cluster.wait_for_dispatches(3).await;
        let unblock_handlers = async {
            cluster.wait_for_dispatches(4).await;
            cluster.set_handlers_blocked(false);
        };
        let response = cluster.gateway.invoke_function("shared", "[1,2,]");
        tokio::join!(response, unblock_handlers).0
    };
    let first_attempt = cluster.gateway.invoke_function("shared", "[1,2]");
    let (_, response) = tokio::join!(first_attempt, other_attempt);
    assert_ne!(response.text().await?, "[1,2]");
    Ok(())
}

#[tokio::test]
async fn retry_of_an_acknowledged_request_does_not_share_a_function_error() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    cluster.set_handlers_blocked(true);
    let retry = async {
        // The attempt has used up its hedges, so it makes no further lookup.
        cluster.wait_for_dispatches(3).await;
        let key = RequestKey {
            function_name: "echo".to_owned(),
            request_id: "shared".to_owned(),
            payload_digest: blake3::hash(b"error").as_bytes().to_vec().into(),
            ..RequestKey::default()
        };
        let response = StoredResponse {
            body: "committed elsewhere".into(),
            ..StoredResponse::default()
        };
        cluster.ledger.commit_response(key, response);
        let unblock_handlers = async {
            // A later request's round trip leaves time for the retry to join the attempt.
            let _ = cluster
                .gateway
                .create_post_request(&INVOKE_PATH.replace("echo", "absent"))
                .send()
                .await;
            cluster.set_handlers_blocked(false);
        };
        tokio::join!(
            cluster.gateway.invoke_function("shared", "error"),
            unblock_handlers
        )
        .0
    };
    let (first, retry) = tokio::join!(cluster.gateway.invoke_function("shared", "error"), retry);
    assert_eq!(get_header(&first, "x-amz-function-error"), "Unhandled");
    assert_eq!(retry.text().await?, "committed elsewhere");
    Ok(())
}
