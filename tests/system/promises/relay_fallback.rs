//! A gateway serves through ledger nodes without its own database connections, and the reverse.

use std::process::Command;
use std::time::Duration;

use reqwest::{Method, Url};
use rustix::process::Signal;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::function::deploy_function;
use super::history::count_entries;
use crate::harness::{Client, Cluster, Response, TIMEOUT, send_signal, wait_until};

/// Ends its connections when it is cancelled.
async fn forward_connections(listener: TcpListener, server_port: u16) {
    let mut connections = JoinSet::new();
    while let Ok((mut client, _)) = listener.accept().await {
        connections.spawn(async move {
            let mut server = TcpStream::connect(("127.0.0.1", server_port)).await?;
            tokio::io::copy_bidirectional(&mut client, &mut server).await
        });
    }
}

/// Sends a new request every 250 ms, and returns the first acknowledgement.
async fn send_until_acknowledged(client: &Client, has_key: bool) -> Response {
    let mut attempts = JoinSet::new();
    loop {
        let path = "/2015-03-31/functions/unhedged/invocations";
        let mut request = client.build_request(Method::POST, path).body("{}");
        if has_key {
            request = request.header("Idempotency-Key", fastrand::u64(..));
        }
        attempts.spawn(Response::send_request(request));
        tokio::time::sleep(Duration::from_millis(250)).await;
        let responses = std::iter::from_fn(|| attempts.try_join_next());
        let mut responses = responses.map(|response| response.unwrap().unwrap());
        if let Some(response) = responses.find(Response::is_acknowledged) {
            return response;
        }
    }
}

/// A request without a key has no lookup, so only its commit can notice the outage.
async fn serves_without_database(
    cluster: &Cluster,
    has_key: bool,
    faults: &str,
    duration: Duration,
) -> bool {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut url = Url::parse(&cluster.database_url).unwrap();
    let server_port = url.port().unwrap();
    url.set_port(Some(listener.local_addr().unwrap().port()))
        .unwrap();
    let proxy = tokio::spawn(forward_connections(listener, server_port));
    let configure = |command: &mut Command| {
        command.env("CLONESAFE_DATABASE_URL", url.as_str());
        command.env("CLONESAFE_FAULTS", faults);
    };
    let name = format!("gateway-{}", url.port().unwrap());
    let gateway = cluster.start_extra_node("gateway", &name, configure).await;
    let client = gateway.create_client(&cluster.get_client().api_token);
    send_until_acknowledged(&client, has_key).await;

    wait_until("the gateway has stopped relaying", async || {
        let log = std::fs::read_to_string(cluster.get_path().join(format!("extra-{name}.log")));
        log.unwrap().contains("own database connections")
    })
    .await;
    proxy.abort();
    proxy.await.unwrap_err();
    let Ok(response) = timeout(duration, send_until_acknowledged(&client, has_key)).await else {
        return false;
    };
    let request_id = response.get_header("Clonesafe-Request-Id");
    assert_eq!(count_entries(cluster, request_id).await, 2);
    true
}

async fn serves_with_faults(cluster: &Cluster, faults: &str, duration: Duration) -> bool {
    let configure = |command: &mut Command| _ = command.env("CLONESAFE_FAULTS", faults);
    let name = format!("gateway-{}", fastrand::u32(..));
    let gateway = cluster.start_extra_node("gateway", &name, configure).await;
    let client = gateway.create_client(&cluster.get_client().api_token);
    timeout(duration, send_until_acknowledged(&client, true))
        .await
        .is_ok()
}

/// Checks that a new gateway serves with `faults`, and does not with `control_faults`.
async fn check_new_gateway(cluster: &Cluster, faults: &str, control_faults: &str) {
    let results = tokio::join!(
        serves_with_faults(cluster, faults, TIMEOUT / 2),
        serves_with_faults(cluster, control_faults, Duration::from_secs(5)),
    );
    assert_eq!(results, (true, false), "{control_faults}");
}

#[tokio::test]
async fn gateway_needs_either_its_commit_pool_or_a_ledger_node() {
    let cluster = Cluster::start_default().await;
    deploy_function(&cluster, "unhedged", &["hedge = false"]).await;
    check_new_gateway(
        &cluster,
        "stall_commit_pool",
        "stall_commit_pool,await_commit_pool",
    )
    .await;

    let ledger_pid = cluster.get_node("ledger-0").pid;
    send_signal(ledger_pid, Signal::STOP);
    wait_until("the host reports the outage", async || {
        let log = cluster.read_log("host-0");
        log.rfind("no ledger node is reachable") > log.rfind("a ledger node is reachable again")
    })
    .await;
    check_new_gateway(&cluster, "", "require_ledger_node").await;
    send_signal(ledger_pid, Signal::CONT);
}

#[tokio::test]
async fn gateway_without_a_database_serves_only_with_the_fallback() {
    let cluster = Cluster::start_default().await;
    deploy_function(&cluster, "unhedged", &["hedge = false"]).await;
    let results = tokio::join!(
        serves_without_database(&cluster, true, "", TIMEOUT / 2),
        serves_without_database(&cluster, false, "", TIMEOUT / 2),
        serves_without_database(
            &cluster,
            true,
            "skip_relay_fallback",
            Duration::from_secs(5)
        ),
    );
    assert_eq!(results, (true, true, false));
}
