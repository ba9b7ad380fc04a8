//! Outbound connections. Every destination leads to a server that the test started.

mod deliveries;
mod endings;
mod handshakes;
mod server;

use std::collections::HashSet;
use std::fs;
use std::io::ErrorKind;
use std::time::{Duration, Instant};

use futures::future::join_all;
use futures::{StreamExt, stream};
use serde_json::{Value, json};

use self::server::Server;
pub use self::server::create_tls_acceptor;
use crate::harness::{Cluster, CommandOutput, Response, Signal, find_repository_path, wait_until};

const NAME: &str = "api.example.test";
const HANDLER: &str = "runtime = 'python'\nhandler = 'app.handler'\nhandler_timeout = '60s'";
const NO_CHECK: &str = "clone_check.enabled = false";
const SINGLE_USE: &str = "max_invocations_per_worker = 1";

fn describe_destination(destination: &str, server: &Server) -> String {
    let port = server.port;
    format!("[[outbound]]\ndestination = '{destination}'\nconnect_to = 'localhost:{port}'")
}

fn describe_echo_destination(server: &Server) -> String {
    describe_destination(&format!("{NAME}:80"), server)
}

async fn try_deploy(cluster: &Cluster, name: &str, manifest_lines: &[&str]) -> CommandOutput {
    let directory = cluster.create_directory(name);
    for file_name in ["app.py", "early.py"] {
        let source = find_repository_path("tests/functions/outbound").join(file_name);
        fs::copy(source, directory.join(file_name)).unwrap();
    }
    let manifest = format!("name = '{name}'\n{}", manifest_lines.join("\n"));
    fs::write(directory.join("function.toml"), manifest).unwrap();
    cluster.try_deploy(directory, &[]).await
}

async fn deploy_function(cluster: &Cluster, name: &str, manifest_lines: &[&str]) {
    let output = try_deploy(cluster, name, manifest_lines).await;
    output.assert_success();
}

async fn invoke_function(cluster: &Cluster, name: &str, payload: Value) -> Response {
    let request_id = fastrand::u64(..).to_string();
    let client = cluster.get_client();
    let response = client.invoke_until_acknowledged(name, &request_id, payload);
    response.await
}

async fn assert_error(cluster: &Cluster, name: &str, payload: Value, expected_text: &str) {
    let response = cluster
        .get_client()
        .invoke_function(name, "failing", payload)
        .await;
    let is_expected = response.is_function_error() && response.body.contains(expected_text);
    assert!(is_expected, "{response:?}");
}

/// Returns the number of distinct client randoms among `clone_count` clones.
async fn count_client_randoms(cluster: &Cluster, clone_count: usize) -> usize {
    let (server, certificate) = Server::start_tls(NAME).await;
    let authority = format!("env.AUTHORITY = '''{certificate}'''");
    let destination = describe_destination(&format!("{NAME}:443"), &server);
    let lines = [HANDLER, NO_CHECK, SINGLE_USE, &authority, &destination];
    deploy_function(cluster, "tls", &lines).await;
    let invocations = stream::iter(0..clone_count).for_each_concurrent(8, async |_| {
        let response = invoke_function(cluster, "tls", json!({"action": "tls"})).await;
        assert_eq!(response.parse_json(), "hello");
    });
    invocations.await;
    // The first connection is that of the initialization.
    let connections = server.list_connections().split_off(1);
    assert_eq!(connections.len(), clone_count);
    let randoms = connections.into_iter().map(|connection| connection.bytes);
    randoms.collect::<HashSet<_>>().len()
}

#[tokio::test]
async fn clones_verify_the_servers_name_and_send_distinct_client_randoms() {
    let cluster = Cluster::create_builder()
        .drop_privileges()
        .start_cluster()
        .await;
    assert_eq!(count_client_randoms(&cluster, 200).await, 200);
    let other_name = json!({"action": "tls", "name": "other.example.test"});
    assert_error(&cluster, "tls", other_name, "CERTIFICATE_VERIFY_FAILED").await;
    assert_error(&cluster, "tls", json!({"action": "image"}), "Error").await;
}

#[tokio::test]
async fn client_randoms_repeat_with_the_images_pid() {
    let cluster = Cluster::start_with_faults(&["keep_pid"]).await;
    assert!(count_client_randoms(&cluster, 16).await < 16);
}

#[tokio::test]
async fn only_listed_destinations_are_reachable() {
    let (cluster, server) = (Cluster::start_default().await, Server::start_echo().await);
    let unlisted_server = Server::start_echo().await;
    let destinations = [
        describe_echo_destination(&server),
        describe_destination("192.0.2.7:80", &server),
        describe_destination("192.0.2.7:81", &server),
        format!("[[outbound]]\ndestination = 'LocalHost:{}'", server.port),
    ];
    let lines = [HANDLER, NO_CHECK, SINGLE_USE, &destinations.join("\n")];
    deploy_function(&cluster, "echo", &lines).await;
    for address in [
        json!([NAME, 80]),
        json!(["192.0.2.7", 80]),
        json!(["192.0.2.7", 81]),
        json!(["localhost", server.port]),
    ] {
        let payload = json!({"action": "echo", "address": address, "repeat_count": 250_000});
        let response = invoke_function(&cluster, "echo", payload).await;
        assert_eq!(response.parse_json(), 8_000_000);
    }
    for (address, expected_text) in [
        (json!(["localhost", unlisted_server.port]), "refused"),
        (json!([NAME, unlisted_server.port]), "refused"),
        (json!(["192.0.2.8", 80]), "unreachable"),
        (json!(["other.example.test", 80]), "gaierror"),
    ] {
        let payload = json!({"action": "echo", "address": address});
        assert_error(&cluster, "echo", payload, expected_text).await;
    }
    assert!(unlisted_server.list_connections().is_empty());

    // These workers terminate right after their last write.
    for _ in 0..20 {
        invoke_function(&cluster, "echo", json!({"action": "send"})).await;
    }
    wait_until("every write is delivered", async || {
        let connections = server.list_connections().into_iter();
        let is_complete =
            |item: &server::Connection| item.bytes.len() == 32 && item.end == Some(Ok(()));
        connections.filter(is_complete).count() == 20
    })
    .await;
}

async fn list_texts_sent_around_reseeding(faults: &[&str]) -> Vec<String> {
    // The worker that `deploy` starts would connect too.
    let cluster = Cluster::start_with_faults(&[faults, &["skip_trial_resume"]].concat()).await;
    let server = Server::start_echo().await;
    let command = "command = ['python3', 'early.py']\nhook_timeout = '60s'";
    let destination = describe_echo_destination(&server);
    deploy_function(
        &cluster,
        "early",
        &[command, NO_CHECK, SINGLE_USE, &destination],
    )
    .await;
    invoke_function(&cluster, "early", json!({})).await;
    let connections = server.list_connections().into_iter();
    let texts = connections.map(|connection| String::from_utf8(connection.bytes).unwrap());
    texts.collect()
}

#[tokio::test]
async fn nothing_leaves_before_reseeding() {
    assert_eq!(list_texts_sent_around_reseeding(&[]).await, ["late"]);
    let texts = list_texts_sent_around_reseeding(&["skip_outbound_gate"]).await;
    assert_eq!(texts, ["early", "late"]);
}

#[tokio::test]
async fn probes_reach_only_destinations_that_allow_them_and_are_compared() {
    let (mut cluster, server) = (Cluster::start_default().await, Server::start_echo().await);
    let destination = describe_echo_destination(&server);
    let try_probe = async |cluster: &Cluster, name: &str, action: &str, setting: &str| {
        let probe = format!("[[probes]]\npayload = '{}'", json!({"action": action}));
        try_deploy(cluster, name, &[HANDLER, &probe, &destination, setting]).await
    };
    let output = try_probe(&cluster, "fresh", "fresh", "").await;
    output.assert_success();
    let frozen_message = "data sent to api.example.test:80 repeats across clones";
    let output = try_probe(&cluster, "frozen", "frozen", "").await;
    output.assert_failure(frozen_message);
    let exemption = "[clone_check]\nintended_repeats = ['/api.example.test:80']";
    let output = try_probe(&cluster, "exempt", "frozen", exemption).await;
    output.assert_success();
    let output = try_probe(&cluster, "blocked", "echo", "").await;
    output.assert_failure("set allow_probes = true");
    assert!(server.list_connections().is_empty());

    let output = try_probe(&cluster, "allowed", "frozen", "allow_probes = true").await;
    output.assert_failure(frozen_message);
    let allowed_count = server.list_connections().len();
    assert!(allowed_count > 0);

    cluster.stop_nodes();
    cluster.set_faults(&["let_probes_out"]);
    cluster.restart_nodes().await;
    let output = try_probe(&cluster, "control", "fresh", "").await;
    output.assert_success();
    assert!(server.list_connections().len() > allowed_count);
}

/// Returns the time until the last of 14 concurrent connections arrived, at a rate of 2 a second.
async fn measure_connection_time(faults: &[&str]) -> Duration {
    let cluster = Cluster::start_with_faults(faults).await;
    let server = Server::start_echo().await;
    let destination = describe_echo_destination(&server);
    let lines = [
        HANDLER,
        NO_CHECK,
        &destination,
        "connections_per_second = 2",
    ];
    deploy_function(&cluster, "paced", &lines).await;
    let started_at = Instant::now();
    join_all((0..14).map(|_| invoke_function(&cluster, "paced", json!({"action": "echo"})))).await;
    server.list_connections()[13].accepted_at - started_at
}

#[tokio::test]
async fn new_connections_are_paced() {
    let (paced_time, unpaced_time) = tokio::join!(
        measure_connection_time(&[]),
        measure_connection_time(&["skip_outbound_pacing"])
    );
    let minimum_time = Duration::from_millis(6400);
    assert!(paced_time >= minimum_time, "{paced_time:?}");
    assert!(unpaced_time < minimum_time, "{unpaced_time:?}");
}

async fn pause_host_until_its_lease_expires(cluster: &Cluster) {
    cluster.signal_node("host-0", Signal::STOP);
    let query = "SELECT count(*) FROM clonesafe.hosts WHERE expires_at > clock_timestamp()";
    wait_until("the lease expires", async || {
        cluster.query_count(query).await == 0
    })
    .await;
}

/// Pauses the host until its lease has expired, while its worker keeps writing. Returns whether any
/// of those bytes arrive afterwards.
async fn is_stale_data_delivered(faults: &[&str]) -> bool {
    let cluster = Cluster::start_with_faults(faults).await;
    let server = Server::start_echo().await;
    let destination = describe_echo_destination(&server);
    deploy_function(&cluster, "stream", &[HANDLER, NO_CHECK, &destination]).await;
    invoke_function(&cluster, "stream", json!({"action": "stream"})).await;
    let count_bytes = || {
        server
            .list_connections()
            .first()
            .map_or(0, |item| item.bytes.len())
    };
    wait_until("the worker sends", async || count_bytes() > 0).await;

    pause_host_until_its_lease_expires(&cluster).await;
    let byte_count = count_bytes();
    cluster.signal_node("host-0", Signal::CONT);
    let is_reset = || server.list_connections()[0].end == Some(Err(ErrorKind::ConnectionReset));
    let has_result = async || is_reset() || count_bytes() > byte_count;
    wait_until("the connection is reset or carries data", has_result).await;
    count_bytes() > byte_count
}

#[tokio::test]
async fn connections_are_cut_when_the_lease_is_lost() {
    let results = tokio::join!(
        is_stale_data_delivered(&[]),
        is_stale_data_delivered(&["skip_local_fence"])
    );
    assert_eq!(results, (false, true));
}

#[tokio::test]
async fn slow_request_is_hedged_only_if_the_manifest_allows_it() {
    let cluster = Cluster::create_builder()
        .set_host_count(2)
        .start_cluster()
        .await;
    for (name, setting) in [("default", ""), ("hedged", "hedge = true")] {
        let server = Server::start_echo().await;
        let destination = describe_echo_destination(&server);
        deploy_function(&cluster, name, &[HANDLER, NO_CHECK, setting, &destination]).await;
        for _ in 0..5 {
            invoke_function(&cluster, name, json!({"action": "echo"})).await;
        }
        let earlier_count = server.list_connections().len();
        invoke_function(&cluster, name, json!({"action": "echo", "delay_s": 3})).await;
        let is_hedged = server.list_connections().len() > earlier_count + 1;
        assert_eq!(is_hedged, name == "hedged");
    }
}
