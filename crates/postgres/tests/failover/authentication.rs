//! No listener of a member serves a client without credentials.

use std::time::Duration;

use clonesafe_postgres::{ReplicationConfig, ServerSize, fetch_statuses};
use tokio_postgres::error::SqlState;

use crate::cluster::{Cluster, connect_database};

#[tokio::test]
async fn listeners_refuse_clients_without_the_cluster_secrets() {
    let cluster = Cluster::start("").await;
    let other_config = ReplicationConfig::generate(cluster.addresses, ServerSize::Small).unwrap();
    let statuses = fetch_statuses(&other_config, Duration::from_millis(500))
        .await
        .unwrap();
    assert_eq!(statuses, [None, None, None]);
    let error = connect_database(&other_config.format_member_url(0))
        .await
        .err()
        .unwrap();
    assert_eq!(error.code(), Some(&SqlState::INVALID_PASSWORD));
}
