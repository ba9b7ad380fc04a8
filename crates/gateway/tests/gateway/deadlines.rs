//! The deadline that a dispatch carries, and that of a gateway without enough CPU time.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use clonesafe_database::parameters;
use clonesafe_gateway::DEFAULT_MAX_STARVED_ATTEMPT_COUNT;
use clonesafe_protocol::time::get_unix_time_ms;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::cluster::{API_TOKEN, Cluster, INVOKE_PATH, POLLER, TestResult, create_deploy_request};

#[tokio::test]
async fn dispatch_has_its_deadline_by_the_databases_clock() -> TestResult {
    const OFFSET_MS: u64 = 3_600_000;
    let cluster = Cluster::start_nodes(1).await?;
    let sql = "CREATE OR REPLACE FUNCTION clonesafe.get_unix_time_us() RETURNS bigint LANGUAGE sql
        RETURN (extract(epoch FROM clock_timestamp() + '1 hour') * 1000000)::bigint";
    let query = (cluster.database).query_rows(sql, parameters![], Duration::MAX);
    query.await?;
    let has_shifted_deadline = async || {
        let start_ms = get_unix_time_ms() + OFFSET_MS;
        let _ = cluster
            .gateway
            .create_post_request(INVOKE_PATH)
            .send()
            .await;
        let deadline_ms = cluster.hosts[0].0.state.last_deadline_ms.load(SeqCst);
        let latest_ms = get_unix_time_ms() + OFFSET_MS + 7500;
        assert!(deadline_ms <= latest_ms, "the deadline is too late");
        deadline_ms > start_ms + 5000
    };
    POLLER
        .wait_until("a deadline follows the clock", has_shifted_deadline)
        .await;
    Ok(())
}

#[tokio::test]
async fn starved_gateway_refuses_new_requests_and_replays_others() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    let mut request = create_deploy_request();
    (
        request.config.allows_hedging,
        request.config.handler_timeout_ms,
    ) = (false, 120_000);
    let gateway = &cluster.gateway;
    gateway.deploy_function("echo", &request).await?;
    gateway.publish_version("quiet").await?;
    assert_eq!(gateway.invoke_function("paid", "1").await.status(), 200);

    cluster.set_handlers_blocked(true);
    let dispatch_count = cluster.get_dispatch_count();
    let stall_until_refused = async {
        cluster
            .wait_for_dispatches(dispatch_count + DEFAULT_MAX_STARVED_ATTEMPT_COUNT)
            .await;
        let is_refused = async || {
            // This stalls the gateway, whose open attempts measure the lag.
            std::thread::sleep(Duration::from_millis(900));
            tokio::time::sleep(Duration::from_millis(10)).await;
            // A host would refuse this payload at once, so it is not left open.
            let quiet_request = gateway.create_post_request(&INVOKE_PATH.replace("echo", "quiet"));
            let response = quiet_request
                .body("overload")
                .send()
                .await
                .expect("a response");
            let text = response.text().await.expect("a body");
            assert!(
                !text.contains("short of CPU time"),
                "another function was refused"
            );
            let response = gateway.invoke_function("new", "overload").await;
            let text = response.text().await.expect("a body");
            text.contains("short of CPU time")
        };
        POLLER.wait_until("a request is refused", is_refused).await;
        // The gateway is now starved before the other function's request too.
        is_refused().await;
        let is_replayed = async || gateway.invoke_function("paid", "1").await.status() == 200;
        POLLER.wait_until("a retry is replayed", is_replayed).await;
    };
    let open_requests = (0..DEFAULT_MAX_STARVED_ATTEMPT_COUNT).map(|_| {
        let request = gateway.create_post_request(INVOKE_PATH);
        request.timeout(Duration::from_secs(120)).send()
    });
    // The limit admits all of them, however often the gateway stalls meanwhile.
    let mut open_requests = FuturesUnordered::from_iter(open_requests);
    tokio::select! {
        result = open_requests.next() => panic!("an open attempt ended: {result:?}"),
        () = stall_until_refused => Ok(()),
    }
}

#[test]
fn starved_gateway_refuses_other_functions_without_the_share() {
    clonesafe_test_support::assert_test_fails(
        "deadlines::starved_gateway_refuses_new_requests_and_replays_others",
        "skip_function_share",
        "another function was refused",
    );
}

#[tokio::test]
async fn wait_for_a_route_does_not_add_to_a_slow_payload() -> TestResult {
    let mut cluster = Cluster::start_nodes(1).await?;
    cluster.postgres.kill_server();
    let mut stream = TcpStream::connect(&cluster.gateway.address).await?;
    let head = format!(
        "POST {INVOKE_PATH} HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer {API_TOKEN}\r\n\
         Expect: 100-continue\r\nContent-Length: 2\r\nConnection: close\r\n\r\n"
    );
    stream.write_all(head.as_bytes()).await?;
    stream
        .read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()])
        .await?;
    // The route's own timeout of 5 s would now end after the promised 8 s, with 503.
    tokio::time::sleep(Duration::from_millis(3100)).await;
    stream.write_all(b"{}").await?;
    let mut response = String::new();
    stream.read_to_string(&mut response).await?;
    assert!(
        response.starts_with("HTTP/1.1 429"),
        "routing had its own timeout: {response}"
    );
    Ok(())
}
