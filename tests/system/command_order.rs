//! A command that is delayed before it reaches the database does not undo a later one.

use std::fs;
use std::time::Duration;

use clonesafe_protocol::rpc::FunctionTraffic;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::harness::{Cluster, CommandOutput, ExtraNode, Pause, wait_until};

const SOURCE: &str = "def handler(event, context):\n    return {}\n";
const PROBE: &str = "[[probes]]\npayload = '{}'";

async fn start_cluster_with_two_versions() -> Cluster {
    let cluster = Cluster::start_default().await;
    let directory = cluster.write_python_function("app", SOURCE, PROBE);
    for _ in 0..2 {
        cluster.deploy_directory(&directory, &[]).await;
    }
    cluster
}

async fn list_current_versions(cluster: &Cluster) -> Vec<(Option<u32>, bool)> {
    let functions: Vec<FunctionTraffic> = cluster.run_json_command("functions").await;
    functions
        .iter()
        .map(|function| (function.current_version, function.is_paused))
        .collect()
}

#[tokio::test]
async fn deploy_yields_to_a_rollback_and_a_deletion_during_its_build_command() {
    let cluster = start_cluster_with_two_versions().await;
    let settings =
        "build = ['sh', '-c', 'touch waiting; while [ -e waiting ]; do sleep 0.05; done']";
    let directory = cluster.write_python_function("app", SOURCE, &format!("{settings}\n{PROBE}"));
    for (command, expected_message, expected_versions) in [
        ("rollback", "takes precedence", &[(Some(1), false)][..]),
        ("delete", "was deleted during the build", &[]),
    ] {
        let overtake_deploy = async {
            let path = directory.join("waiting");
            wait_until("the build command runs", async || path.exists()).await;
            cluster.run_client(&[command, "app"]).await.assert_success();
            fs::remove_file(path).unwrap();
        };
        let (output, ()) = tokio::join!(cluster.try_deploy(&directory, &[]), overtake_deploy);
        output.assert_failure(expected_message);
        assert_eq!(
            list_current_versions(&cluster).await,
            expected_versions,
            "the deploy undid `{command}`"
        );
    }
}

#[tokio::test]
async fn commands_that_waited_at_a_paused_gateway_yield_to_later_ones() {
    let cluster = start_cluster_with_two_versions().await;
    let gateway = cluster.start_extra_node("gateway", "paused", |_| {}).await;
    let client = gateway.create_client(&cluster.get_client().api_token);
    client.invoke_until_acknowledged("app", "first", "{}").await;
    let pause = Pause::stop_process(gateway.get_pid());
    let mut streams = Vec::new();
    for (signature, body) in [
        (
            "POST /v1/functions/app/traffic",
            r#"{"action": "promote", "version": 2}"#,
        ),
        ("DELETE /v1/functions/app/pause", ""),
        ("DELETE /v1/functions/app", ""),
        ("PUT /v1/functions/app/secrets/KEY", "leaked"),
    ] {
        let mut stream = TcpStream::connect(gateway.get_address()).await.unwrap();
        let request = format!(
            "{signature} HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer {}\r\nConnection: close\r\n\
             Content-Length: {}\r\n\r\n{body}",
            client.api_token,
            body.len()
        );
        stream.write_all(request.as_bytes()).await.unwrap();
        streams.push(stream);
    }
    // A command that has waited for less than a second yields only when it applies.
    tokio::time::sleep(Duration::from_secs(1)).await;
    for command in ["rollback", "pause"] {
        cluster.run_client(&[command, "app"]).await.assert_success();
    }
    cluster
        .set_secret("app", "KEY", "replacement")
        .await
        .assert_success();
    drop(pause);
    for mut stream in streams {
        let mut response = String::new();
        stream.read_to_string(&mut response).await.unwrap();
        assert!(
            response.starts_with("HTTP/1.1 409"),
            "an earlier command did not yield: {response}"
        );
    }
    assert_eq!(list_current_versions(&cluster).await, [(Some(1), true)]);
}

/// A gateway with a certificate of its own.
struct TlsGateway<'a> {
    cluster: &'a Cluster,
    node: ExtraNode,
}

impl<'a> TlsGateway<'a> {
    async fn start_node(cluster: &'a Cluster) -> Self {
        let certified = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        let [chain_path, key_path] =
            ["chain.pem", "key.pem"].map(|name| cluster.get_path().join(name));
        fs::write(&chain_path, certified.cert.pem()).unwrap();
        fs::write(&key_path, certified.signing_key.serialize_pem()).unwrap();
        let node = cluster.start_extra_node("gateway", "paused", |command| {
            command
                .arg("--tls-certificate-file")
                .arg(&chain_path)
                .arg("--tls-key-file")
                .arg(&key_path);
        });
        let gateway = Self {
            cluster,
            node: node.await,
        };
        wait_until("the gateway is ready", async || {
            gateway.run_client(&["functions"]).await.exit_code == Some(0)
        })
        .await;
        gateway
    }

    async fn run_client(&self, arguments: &[&str]) -> CommandOutput {
        let mut command = self.cluster.create_client_command(arguments);
        command.arg(format!("--gateway-url=https://{}", self.node.get_address()));
        command
            .arg("--ca-file")
            .arg(self.cluster.get_path().join("chain.pem"));
        command.env("CLONESAFE_API_TOKEN", &self.cluster.get_client().api_token);
        crate::harness::run_command(command).await
    }

    /// Returns the status for a function that does not exist, on a new connection to `address`.
    async fn invoke_function(&self, address: &str) -> Option<u16> {
        let certificate = fs::read(self.cluster.get_path().join("chain.pem")).unwrap();
        let certificate = reqwest::Certificate::from_pem(&certificate).unwrap();
        let builder = reqwest::Client::builder().no_proxy();
        let client = builder.tls_certs_only([certificate]).build().unwrap();
        let request = client.post(format!(
            "https://{address}/2015-03-31/functions/absent/invocations"
        ));
        let request = request.bearer_auth(&self.cluster.get_client().api_token);
        Some(request.send().await.ok()?.status().as_u16())
    }

    /// Returns once the paused gateway has unread bytes.
    async fn wait_for_handshake(&self) {
        let port = self
            .node
            .get_address()
            .parse::<std::net::SocketAddr>()
            .unwrap()
            .port();
        // State 01 is an established connection, and the last field has its unread bytes.
        let is_waiting = |line: &str| {
            let fields = Vec::from_iter(line.split_whitespace());
            fields[1].ends_with(&format!(":{port:04X}"))
                && fields[3] == "01"
                && !fields[4].ends_with(":00000000")
        };
        wait_until("the handshake waits", async || {
            fs::read_to_string("/proc/net/tcp")
                .unwrap()
                .lines()
                .any(is_waiting)
        })
        .await;
    }
}

#[tokio::test]
async fn deploy_that_waited_for_a_tls_handshake_yields_to_a_later_rollback() {
    let cluster = start_cluster_with_two_versions().await;
    let gateway = TlsGateway::start_node(&cluster).await;
    let pause = Pause::stop_process(gateway.node.get_pid());
    let overtake_deploy = async {
        gateway.wait_for_handshake().await;
        tokio::time::sleep(Duration::from_millis(1100)).await;
        let request = cluster
            .get_client()
            .build_request(reqwest::Method::POST, "/v1/functions/app/traffic");
        // The response begins once the rollback has its ticket.
        let response = request
            .json(&serde_json::json!({"action": "rollback"}))
            .send()
            .await
            .unwrap();
        drop(pause);
        response.text().await.unwrap();
    };
    let directory = cluster.get_path().join("app");
    let arguments = ["deploy", directory.to_str().unwrap()];
    let (output, ()) = tokio::join!(gateway.run_client(&arguments), overtake_deploy);
    assert_eq!(
        output.exit_code,
        Some(1),
        "the deploy did not yield: {output:?}"
    );
    assert_eq!(list_current_versions(&cluster).await, [(Some(1), false)]);
}

#[tokio::test]
async fn tls_handshake_counts_toward_the_deadline_of_an_invocation() {
    let cluster = Cluster::create_builder()
        .set_host_count(0)
        .start_cluster()
        .await;
    let gateway = TlsGateway::start_node(&cluster).await;
    let address = gateway.node.get_address();
    // A request that follows its handshake after a long delay does not count as having waited for it.
    wait_until(
        "a request is refused for its handshake's delay",
        async || {
            let pause = Pause::stop_process(gateway.node.get_pid());
            let (status, ()) = tokio::join!(gateway.invoke_function(&address), async {
                gateway.wait_for_handshake().await;
                tokio::time::sleep(Duration::from_secs(6)).await;
                drop(pause);
            });
            status == Some(429)
        },
    )
    .await;
}

#[tokio::test]
async fn idle_time_before_a_tls_handshake_does_not_count_toward_the_deadline() {
    let cluster = Cluster::create_builder()
        .set_host_count(0)
        .start_cluster()
        .await;
    let gateway = TlsGateway::start_node(&cluster).await;
    // It connects to the gateway 6 s before it forwards the handshake.
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = relay.local_addr().unwrap().to_string();
    // A busy machine can delay the handshake itself.
    wait_until(
        "a request on an idle connection is not refused",
        async || {
            let forward_connection = async {
                let (mut client, _) = relay.accept().await.unwrap();
                let mut upstream = TcpStream::connect(gateway.node.get_address())
                    .await
                    .unwrap();
                tokio::time::sleep(Duration::from_secs(6)).await;
                let _ = tokio::io::copy_bidirectional(&mut client, &mut upstream).await;
            };
            tokio::join!(gateway.invoke_function(&address), forward_connection).0 == Some(404)
        },
    )
    .await;
}
