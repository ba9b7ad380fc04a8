//! The gateway's own health and metrics, which include those of the cluster as a whole.

use std::sync::Arc;

use clonesafe_protocol::status::{DatabaseStatus, HostCondition};
use clonesafe_telemetry::{MetricSet, Probe};

use super::inventory::{Inventory, get_inventories};
use crate::ControlPlane;
use crate::cells::ControlCell;

pub struct GatewayProbe(pub Arc<ControlPlane>);

#[tonic::async_trait]
impl Probe for GatewayProbe {
    async fn find_problem(&self) -> Option<&'static str> {
        (self.0.invoke_path.check_dependencies().err()).or_else(|| self.0.store.find_problem())
    }

    async fn collect_metrics(&self, metrics: &mut MetricSet) {
        let control = &self.0;
        control.invoke_path.metrics.collect_metrics(metrics);
        control.invoke_path.get_messages().collect_metrics(metrics);
        for (cell, inventory) in control.cells.iter().zip(&*get_inventories(control).await) {
            let index = cell.get_label().map(|index| index.to_string());
            metrics.set_common_label(index.map(|index| ("cell", index)));
            collect_cell_metrics(cell, inventory, metrics);
        }
        metrics.set_common_label(None);
    }
}

fn collect_cell_metrics(cell: &ControlCell, inventory: &Inventory, metrics: &mut MetricSet) {
    for (_, routes) in cell.routing.list_functions() {
        for route in routes {
            route.metrics.collect_metrics(metrics);
        }
    }
    for condition in HostCondition::ALL {
        let hosts = inventory.hosts.iter();
        metrics.add_labeled_gauge(
            "clonesafe_cluster_hosts",
            "The cluster's hosts, by condition.",
            &[("condition", &condition.to_string())],
            hosts.filter(|host| host.condition == condition).count() as f64,
        );
    }
    for rollout in &inventory.versions {
        let number = rollout.version.to_string();
        let labels = [("function", &*rollout.function), ("version", &number)];
        let (help, count) = (
            "Hosts that can resume the version.",
            rollout.ready_host_count,
        );
        metrics.add_labeled_gauge("clonesafe_version_ready_hosts", help, &labels, count as f64);
        let help = "The version's share of the function's requests without a qualifier.";
        let ratio = rollout.traffic_percent / 100.0;
        metrics.add_labeled_gauge("clonesafe_version_traffic_ratio", help, &labels, ratio);
    }
    let (help, is_up) = ("1 if the primary answers.", inventory.database.is_some());
    metrics.add_gauge("clonesafe_database_up", help, is_up.into());
    if let Some(database) = &inventory.database {
        collect_database_metrics(database, metrics);
    }
}

#[rustfmt::skip]
fn collect_database_metrics(status: &DatabaseStatus, metrics: &mut MetricSet) {
    for (name, help, value) in [
        ("clonesafe_database_size_bytes", "The size of the database.", status.size_bytes),
        ("clonesafe_database_connections", "Connections to the primary.", status.connection_count),
        ("clonesafe_database_max_connections", "max_connections.", status.max_connection_count),
        ("clonesafe_database_transaction_id_age", "The oldest unfrozen ID's age.", status.transaction_id_age),
        ("clonesafe_database_standbys", "Standbys that stream from the primary.", status.standby_count),
        ("clonesafe_database_standby_lag_bytes", "The slowest standby's lag.", status.max_standby_lag_bytes),
        ("clonesafe_database_synchronous", "1 if commits wait for a standby.", status.is_synchronous.into()),
    ] {
        metrics.add_gauge(name, help, value as f64);
    }
}
