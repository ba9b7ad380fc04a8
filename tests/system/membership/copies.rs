//! A copy of a cluster's database or of a host's identity does not lead to the original's nodes.

use std::net::TcpListener;
use std::path::Path;

use clonesafe_database::{Database, Keys};
use clonesafe_membership::{HostMember, HostMemberConfig, Registry};
use clonesafe_postgres::TemporaryServer;
use clonesafe_protocol::keys::RootKeys;
use clonesafe_protocol::rpc::Service;
use clonesafe_protocol::rpc::lease_client::LeaseClient;
use clonesafe_protocol::rpc::{RegisterHostRequest, RenewHostRequest};
use clonesafe_transport::Role;

use super::list_hosts;
use crate::harness::{Cluster, wait_until};

const RENEWAL_STATEMENTS: [&str; 2] = [
    "INSERT INTO clonesafe.service_addresses VALUES (2, 'lease:1', 1, now())
    ON CONFLICT (service, address) DO UPDATE SET announced_at = now()",
    "INSERT INTO clonesafe.hosts (host_id, expires_at) VALUES ('host', now() + '1 day')
    ON CONFLICT (host_id) DO UPDATE SET expires_at = excluded.expires_at",
];
const TIMEOUT: std::time::Duration = std::time::Duration::from_secs(60);

/// Returns how many service addresses and hosts a node with this pool would use.
async fn count_addresses(database: &Database, root_keys: &RootKeys) -> [usize; 2] {
    let keys = Keys::follow(database.clone(), root_keys.clone()).await;
    let registry = Registry::new(database.clone(), keys.unwrap());
    [
        registry
            .load_snapshot()
            .await
            .unwrap()
            .state
            .addresses
            .len(),
        database.list_routable_hosts().await.unwrap().len(),
    ]
}

async fn renew_addresses(database: &Database) {
    for statement in RENEWAL_STATEMENTS {
        let query = database.query_rows(statement, Vec::new(), TIMEOUT);
        query.await.unwrap();
    }
}

/// To a node, a restarted or promoted server and a copy differ only in whether it has used the earlier one.
#[tokio::test]
async fn node_uses_only_addresses_that_were_renewed_on_a_server_that_it_has_used() {
    let mut server = TemporaryServer::start().await.unwrap();
    let root_keys = RootKeys::generate();
    let old_node = Database::connect_pool(server.get_url(), 1).await.unwrap();
    renew_addresses(&old_node).await;
    server.restart_server().await.unwrap();
    let new_node = Database::connect_pool(server.get_url(), 1).await.unwrap();
    for _ in 0..2 {
        let counts = count_addresses(&new_node, &root_keys).await;
        assert_eq!(counts, [0, 0], "a new node uses inherited addresses");
        let counts = count_addresses(&old_node, &root_keys).await;
        assert_eq!(counts, [1, 1], "a running node has dropped addresses");
        server.restart_server().await.unwrap();
    }
    renew_addresses(&old_node).await;
    let counts = count_addresses(&new_node, &root_keys).await;
    assert_eq!(counts, [1, 1], "renewed addresses are not used");
}

/// Returns whether a host that starts from `identity_path` reaches a lease node without any gateway.
async fn has_lease_address(identity_path: &Path, join_address: &str) -> bool {
    let member = HostMember::start(HostMemberConfig {
        join_addresses: vec![join_address.to_owned()],
        join_token: None,
        identity_path: identity_path.to_owned(),
        name: None,
        default_name: String::new(),
    });
    let member = member.await.unwrap();
    let replicas = member.view.connect_service(Service::Lease, &[]).unwrap();
    let call = replicas.call_any_replica(TIMEOUT / 4, async |channel| {
        let mut client = LeaseClient::new(channel);
        client.renew_host(RenewHostRequest::default()).await
    });
    call.await.unwrap_err().code() == tonic::Code::FailedPrecondition
}

#[tokio::test]
async fn host_that_joins_other_gateways_forgets_the_nodes_in_its_identity_file() {
    let cluster = Cluster::start_default().await;
    let path = cluster.find_identity_file("host-0");
    let join_addresses = cluster.create_join_token().await.join_addresses;
    assert!(
        has_lease_address(&path, &join_addresses[0]).await,
        "a restarted host has no saved address"
    );
    let trial_gateway = TcpListener::bind("127.0.0.1:0").unwrap();
    let trial_address = trial_gateway.local_addr().unwrap().to_string();
    assert!(
        !has_lease_address(&path, &trial_address).await,
        "a trial's host has reached the live lease node"
    );
}

#[tokio::test]
async fn host_that_joined_after_the_backup_can_be_revoked() {
    let cluster = Cluster::start_default().await;
    let database = cluster.connect_database().await;
    let statement = "CALL clonesafe.accept_restore()";
    database.batch_execute(statement).await.unwrap();
    let address = cluster.get_node("lease-0").address.unwrap().to_string();
    let channel = cluster.connect_node((Role::Host, "later"), Role::Lease, &address);
    let client = LeaseClient::new(channel.await);
    let register_host = async || {
        let request = RegisterHostRequest {
            instance_id: "instance".to_owned(),
            previous_epoch: 0,
            address: address.clone(),
        };
        client.clone().register_host(request).await.is_ok()
    };
    wait_until("the host has a lease", &register_host).await;
    let hosts = list_hosts(&cluster).await;
    let is_listed = hosts.iter().any(|host| host.name == "later");
    assert!(is_listed, "the host is not listed");
    let output = cluster.run_client(&["hosts", "revoke", "later"]).await;
    output.assert_success();
    assert!(!register_host().await, "the revoked host has a lease");
}
