//! A command that is delayed before it reaches the database does not undo a later one.

use std::fs;
use std::time::Duration;

use clonesafe_protocol::rpc::FunctionTraffic;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::{Cluster, Pause, wait_until};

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

#[tokio::test]
async fn deploy_that_waited_for_a_tls_handshake_yields_to_a_later_rollback() {
    let cluster = start_cluster_with_two_versions().await;
    let certified = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let [chain_path, key_path] = ["chain.pem", "key.pem"].map(|name| cluster.get_path().join(name));
    fs::write(&chain_path, certified.cert.pem()).unwrap();
    fs::write(&key_path, certified.signing_key.serialize_pem()).unwrap();
    let gateway = cluster.start_extra_node("gateway", "paused", |command| {
        command
            .arg("--tls-certificate-file")
            .arg(&chain_path)
            .arg("--tls-key-file")
            .arg(&key_path);
    });
    let gateway = gateway.await;
    let run_client = |arguments: &[&str]| {
        let mut command = cluster.create_client_command(arguments);
        command.arg(format!("--gateway-url=https://{}", gateway.get_address()));
        command.arg("--ca-file").arg(&chain_path);
        command.env("CLONESAFE_API_TOKEN", &cluster.get_client().api_token);
        crate::harness::run_command(command)
    };
    wait_until("the gateway is ready", async || {
        run_client(&["functions"]).await.exit_code == Some(0)
    })
    .await;

    let pause = Pause::stop_process(gateway.get_pid());
    let port = gateway
        .get_address()
        .parse::<std::net::SocketAddr>()
        .unwrap()
        .port();
    let overtake_deploy = async {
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
    let (output, ()) = tokio::join!(
        run_client(&["deploy", directory.to_str().unwrap()]),
        overtake_deploy
    );
    assert_eq!(
        output.exit_code,
        Some(1),
        "the deploy did not yield: {output:?}"
    );
    assert_eq!(list_current_versions(&cluster).await, [(Some(1), false)]);
}
