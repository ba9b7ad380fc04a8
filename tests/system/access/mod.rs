//! Credentials, AWS clients, TLS and the event log.

mod aws_clients;
mod callers;
mod credentials;
mod refusals;
mod rpc_refusals;
mod stale_state;
mod tls;

use clonesafe_protocol::access::{LoggedEvent, NewCredential};

use crate::harness::{Cluster, CommandOutput, run_command};

const FUNCTION_DIRECTORY: &str = "tests/functions/logging";

/// `arguments` are those of `clonesafe credentials create`, separated by spaces.
async fn create_credential(cluster: &Cluster, arguments: &str) -> NewCredential {
    cluster
        .run_json_command(&format!("credentials create {arguments}"))
        .await
}

async fn run_with_token(cluster: &Cluster, token: &str, arguments: &[&str]) -> CommandOutput {
    let mut command = cluster.create_client_command(arguments);
    command.args(["--gateway-url", &cluster.get_client().gateway_url]);
    command.env("CLONESAFE_API_TOKEN", token);
    run_command(command).await
}

async fn list_events(cluster: &Cluster) -> Vec<LoggedEvent> {
    let output = cluster.run_client(&["events"]).await.assert_success();
    output
        .stdout
        .lines()
        .map(|line| serde_json::from_str(line).unwrap())
        .collect()
}
