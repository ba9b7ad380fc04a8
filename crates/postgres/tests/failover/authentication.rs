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

    let read_file = |name| std::fs::read(cluster.get_directory(0).join("run").join(name)).unwrap();
    let create_builder = || {
        let certificates = reqwest::Certificate::from_pem_bundle(&read_file("members.crt"));
        reqwest::Client::builder()
            .no_proxy()
            .http1_only()
            .tls_certs_only(certificates.unwrap())
    };
    let identity =
        reqwest::Identity::from_pem(&["member.crt", "member.key"].map(read_file).concat());
    let member_client = create_builder()
        .identity(identity.unwrap())
        .build()
        .unwrap();
    let anonymous_client = create_builder().build().unwrap();
    let address = cluster.addresses[0];
    for address in [address.patroni, address.etcd_client, address.etcd_peer] {
        let url = format!("https://{address}/version");
        member_client.get(&url).send().await.unwrap();
        assert!(anonymous_client.get(&url).send().await.is_err(), "{url}");
    }
}
