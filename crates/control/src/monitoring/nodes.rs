//! The nodes that a gateway can ask for their health and metrics.

use std::time::Duration;

use clonesafe_protocol::limits::MAX_RPC_MESSAGE_BYTES;
use clonesafe_protocol::rpc::activity_client::ActivityClient;
use clonesafe_protocol::rpc::telemetry_client::TelemetryClient;
use clonesafe_protocol::rpc::{GatewayActivity, NodeHealth, TelemetryRequest};
use clonesafe_protocol::status::NodeStatus;
use clonesafe_transport::Role;
use tonic::transport::Channel;
use tonic::{Response, Status};

use crate::ControlPlane;
use crate::cells::ControlCell;

/// Longer than a node's own timeout for the database.
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Node {
    pub role: Role,
    /// A host's name, or the address of any other node.
    pub name: String,
    zone: Option<String>,
    channel: Channel,
}

/// Hosts are listed while they hold a lease, and other nodes until a minute after they stop.
pub fn list_nodes(control: &ControlPlane, role: Role) -> Vec<Node> {
    let mut lists = control.cells.iter().map(|cell| list_cell_nodes(cell, role));
    match role {
        // Every cell lists each gateway, with another port.
        Role::Gateway => lists.find(|nodes| !nodes.is_empty()).unwrap_or_default(),
        _ => lists.flatten().collect(),
    }
}

/// A gateway has an address in each cell. This gateway also knows its own in a cell that it has not reached.
pub fn find_live_node(control: &ControlPlane, role: Role, name: &str) -> Option<Node> {
    let is_own_address = |address: &str| {
        role == Role::Gateway
            && (control.cells.iter()).any(|cell| cell.peers.store_address == address)
    };
    let mut nodes = (control.cells.iter()).flat_map(|cell| list_cell_nodes(cell, role));
    nodes.find(|node| node.name == name || is_own_address(name) && is_own_address(&node.name))
}

pub(super) fn list_cell_nodes(cell: &ControlCell, role: Role) -> Vec<Node> {
    let create_node = |name: &str, zone: &str, channel: &Channel| Node {
        role,
        name: name.to_owned(),
        zone: (!zone.is_empty()).then(|| zone.to_owned()),
        channel: channel.clone(),
    };
    let replicas = match role {
        Role::Gateway => &cell.peers.gateways,
        Role::Lease => &cell.peers.leases,
        Role::Ledger => &cell.ledger,
        Role::Host => {
            return (cell.routing.list_live_hosts().iter())
                .map(|host| create_node(host.get_id(), host.get_zone(), host.get_channel()))
                .collect();
        }
    };
    (replicas.list_replicas().iter())
        .map(|item| create_node(&item.location.address, &item.location.zone, &item.channel))
        .collect()
}

/// Each call returns `None` if the node does not answer.
impl Node {
    pub async fn fetch_metrics(&self) -> Option<String> {
        let client = TelemetryClient::new(self.channel.clone());
        let mut client = client.max_decoding_message_size(MAX_RPC_MESSAGE_BYTES);
        Some(
            await_call(client.get_metrics(TelemetryRequest {}))
                .await?
                .text,
        )
    }

    pub async fn fetch_health(&self) -> Option<NodeHealth> {
        let mut client = TelemetryClient::new(self.channel.clone());
        await_call(client.get_health(TelemetryRequest {})).await
    }

    pub(super) async fn fetch_activity(&self) -> Option<GatewayActivity> {
        let mut client = ActivityClient::new(self.channel.clone());
        await_call(client.get_activity(TelemetryRequest {})).await
    }

    pub fn describe_health(&self, health: Option<NodeHealth>) -> NodeStatus {
        NodeStatus {
            role: self.role.to_string(),
            name: self.name.clone(),
            zone: self.zone.clone(),
            start_unix_ms: health.as_ref().map(|health| health.start_unix_ms),
            problem: health.map_or(Some("it does not answer".into()), |health| health.problem),
        }
    }
}

async fn await_call<T>(call: impl Future<Output = Result<Response<T>, Status>>) -> Option<T> {
    let result = tokio::time::timeout(CALL_TIMEOUT, call).await;
    Some(result.ok()?.ok()?.into_inner())
}
