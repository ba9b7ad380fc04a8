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
    // Commands within a second of each other are concurrent.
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
