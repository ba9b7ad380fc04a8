//! Puts the cluster's status together. It calls no host, so its cost hardly grows with the fleet.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use clonesafe_protocol::status::{ClusterStatus, HostCondition};
use clonesafe_protocol::time::get_unix_time_ms;
use clonesafe_transport::Role;
use futures::future::join_all;

use super::activity::summarize_traffic;
use super::cells::merge_statuses;
use super::inventory::load_inventory;
use super::nodes::{Node, list_cell_nodes};
use super::problems::{Expiries, list_failing_versions, list_problems};
use crate::ControlPlane;
use crate::cells::ControlCell;
use crate::image_manifests::list_obsolete_versions;

const CREDENTIAL_WARNING_PERIOD: Duration = Duration::from_hours(7 * 24);

pub async fn get_status(control: &ControlPlane) -> Arc<ClusterStatus> {
    let cache = &control.monitoring.status;
    cache.load_after_call(load_status(control)).await
}

async fn load_status(control: &ControlPlane) -> ClusterStatus {
    let unix_time_ms = get_unix_time_ms();
    let statuses = (control.cells.iter()).map(|cell| load_cell_status(control, cell, unix_time_ms));
    let mut status = merge_statuses(control, join_all(statuses).await).await;
    status
        .problems
        .extend(list_failing_versions(&status.traffic));
    status
}

async fn load_cell_status(
    control: &ControlPlane,
    cell: &ControlCell,
    unix_time_ms: u64,
) -> ClusterStatus {
    let nodes = [Role::Gateway, Role::Lease, Role::Ledger].map(|role| list_cell_nodes(cell, role));
    let (inventory, activities, healths) = tokio::join!(
        load_inventory(cell),
        join_all(nodes[0].iter().map(Node::fetch_activity)),
        join_all(nodes.iter().flatten().map(Node::fetch_health)),
    );
    let activities = Vec::from_iter(activities.into_iter().flatten());
    let unresponsive_names: HashSet<_> = (activities.iter())
        .flat_map(|activity| &activity.unresponsive_hosts)
        .collect();
    let mut hosts = inventory.hosts.clone();
    for host in &mut hosts {
        let counts = (activities.iter()).filter_map(|item| item.call_counts.get(&host.name));
        host.call_count = counts.sum();
        if host.condition == HostCondition::Live && unresponsive_names.contains(&host.name) {
            host.condition = HostCondition::Unresponsive;
        }
    }
    let fenced_counts = healths.iter().flatten();
    let mut status = ClusterStatus {
        unix_time_ms,
        problems: Vec::new(),
        traffic: summarize_traffic(&activities, unix_time_ms),
        fenced_commit_count: fenced_counts.map(|health| health.fenced_commit_count).sum(),
        nodes: (nodes.iter().flatten().zip(healths))
            .map(|(node, health)| node.describe_health(health))
            .collect(),
        hosts,
        cells: Vec::new(),
        versions: inventory.versions.clone(),
        queues: control.invoke_path.get_messages().list_queues(),
        database: inventory.database.clone(),
    };
    let expiries = Expiries {
        credential_names: control
            .invoke_path
            .credentials
            .list_expiring_names(CREDENTIAL_WARNING_PERIOD),
        certificate_time: (control.find_certificate_expiry)(),
    };
    let incomplete_functions = control.store.list_incomplete_functions().into_iter();
    status.problems = list_problems(
        &status,
        &inventory.functions,
        expiries,
        incomplete_functions,
        &list_obsolete_versions(&cell.routing),
        control.invoke_path.credentials.list_names_without_caller(),
    );
    status
}
