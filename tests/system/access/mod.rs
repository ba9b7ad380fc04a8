//! Credentials, AWS clients, TLS and the event log.

mod aws_clients;
mod credentials;
mod refusals;
mod rpc_refusals;
mod stale_state;
mod tls;

use clonesafe_protocol::access::{LoggedEvent, NewCredential};

use crate::harness::Cluster;

const FUNCTION_DIRECTORY: &str = "tests/functions/logging";

/// `arguments` are those of `clonesafe credentials create`, separated by spaces.
async fn create_credential(cluster: &Cluster, arguments: &str) -> NewCredential {
    cluster
        .run_json_command(&format!("credentials create {arguments}"))
        .await
}

async fn list_events(cluster: &Cluster) -> Vec<LoggedEvent> {
    let output = cluster.run_client(&["events"]).await.assert_success();
    output
        .stdout
        .lines()
        .map(|line| serde_json::from_str(line).unwrap())
        .collect()
}
