//! The test plays a revoked host that does not cooperate: the real process is stopped, and the
//! test calls the other nodes with its identity file.

use std::time::Duration;

use clonesafe_membership::{HostMember, HostMemberConfig};
use clonesafe_protocol::rpc::RegisterHostRequest;
use clonesafe_protocol::rpc::lease_client::LeaseClient;
use clonesafe_transport::{NodeIdentity, Role, connect_lazily};
use futures::future::join_all;
use tonic::transport::Channel;

use super::{is_answered, list_hosts};
use crate::harness::{Cluster, Signal, is_running, wait_until};
use crate::promises::function::deploy_function;

const SLOT_QUERY: &str = "SELECT count(generation) FROM clonesafe.slots WHERE host_id = 'host-0'";

struct Scenario {
    identity: NodeIdentity,
    /// To every role, opened before the revocation.
    open_channels: [Channel; 4],
    cluster: Cluster,
}

fn connect_nodes(cluster: &Cluster, identity: &NodeIdentity) -> [Channel; 4] {
    Role::ALL.map(|role| {
        let index = usize::from(role == Role::Host);
        let address = cluster.get_node(&format!("{role}-{index}")).address;
        connect_lazily(identity, role, &address.unwrap()).unwrap()
    })
}

async fn count_answers(channels: &[Channel]) -> usize {
    let answers = join_all(channels.iter().cloned().map(is_answered)).await;
    answers.into_iter().filter(|answer| *answer).count()
}

impl Scenario {
    /// Revokes `host-0` while it has a worker.
    async fn start_cluster(faults: &[&str]) -> Self {
        let cluster = Cluster::create_builder()
            .set_host_count(2)
            .inject_faults(faults)
            .start_cluster()
            .await;
        deploy_function(&cluster, "f", &[]).await;
        wait_until("host-0 has a worker", async || {
            let request_ids = [(); 4].map(|()| fastrand::u64(..).to_string());
            let invoke = |request_id| cluster.get_client().invoke_function("f", request_id, "{}");
            join_all(request_ids.iter().map(String::as_str).map(invoke)).await;
            cluster.query_count(SLOT_QUERY).await > 0
        })
        .await;
        let member = HostMember::start(HostMemberConfig {
            join_addresses: Vec::new(),
            join_token: None,
            identity_path: cluster.find_identity_file("host-0"),
            name: None,
            default_name: String::new(),
        });
        let identity = member.await.unwrap().view.identity;
        let open_channels = connect_nodes(&cluster, &identity);
        assert_eq!(count_answers(&open_channels).await, 4);

        cluster.signal_node("host-0", Signal::STOP);
        // Only the revocation, and no expiry, can then end the lease.
        let statement =
            "UPDATE clonesafe.hosts SET expires_at = now() + '1 hour' WHERE host_id = 'host-0'";
        let database = cluster.connect_database().await;
        database.execute(statement, &[]).await.unwrap();
        let output = cluster.run_client(&["hosts", "revoke", "host-0"]).await;
        output.assert_success();
        Self {
            identity,
            open_channels,
            cluster,
        }
    }

    async fn try_register(&self) -> bool {
        let [_, _, lease, _] = connect_nodes(&self.cluster, &self.identity);
        let request = RegisterHostRequest {
            instance_id: "revoked".to_owned(),
            address: "127.0.0.1:1".to_owned(),
            ..RegisterHostRequest::default()
        };
        LeaseClient::new(lease).register_host(request).await.is_ok()
    }
}

#[tokio::test]
async fn revoked_host_is_fenced_and_refused_by_every_role() {
    let scenario = Scenario::start_cluster(&[]).await;
    let cluster = &scenario.cluster;
    assert_eq!(cluster.query_count(SLOT_QUERY).await, 0);
    wait_until("every node refuses the host", async || {
        count_answers(&scenario.open_channels).await == 0
    })
    .await;
    let new_channels = connect_nodes(cluster, &scenario.identity);
    assert_eq!(count_answers(&new_channels).await, 0);
    let client = cluster.get_client();
    client.invoke_until_acknowledged("f", "after", "{}").await;
    let output = cluster.run_client(&["hosts", "undrain", "host-0"]).await;
    output.assert_failure("is revoked, which is final");

    let message = "host host-0 was revoked or removed";
    cluster.allow_error(message);
    let pid = cluster.get_node("host-0").pid;
    cluster.signal_node("host-0", Signal::CONT);
    wait_until("the host exits", async || !is_running(pid)).await;
    assert!(cluster.read_log("host-0").contains(message));

    // The revocation of the host also ends its token.
    let token = cluster.create_join_token().await;
    let member = |name: &str| {
        HostMember::start(HostMemberConfig {
            join_addresses: token.join_addresses.clone(),
            join_token: Some(token.token.parse().unwrap()),
            identity_path: cluster.find_identity_file(name),
            name: None,
            default_name: name.to_owned(),
        })
    };
    member("outside").await.unwrap();
    let output = cluster.run_client(&["hosts", "revoke", "outside"]).await;
    output.assert_success();
    let error = member("renamed").await.err().unwrap();
    assert!(error.to_string().contains("is revoked"), "{error}");

    let mut cluster = scenario.cluster;
    cluster.restart_nodes().await;
    let host = list_hosts(&cluster).await.remove(0);
    let is_revoked =
        host.name == "host-0" && host.state == clonesafe_protocol::api::HostState::Revoked;
    assert!(
        is_revoked && !host.has_lease,
        "`up` admitted the revoked host"
    );
    let output = cluster.run_client(&["hosts", "remove", "host-0"]).await;
    output.assert_success();
    cluster.restart_nodes().await;
    assert!(list_hosts(&cluster).await[0].has_lease);
}

#[tokio::test]
async fn revoked_host_keeps_its_workers_and_connections_without_the_checks() {
    let scenario = Scenario::start_cluster(&["accept_revoked_peer", "skip_revocation_fence"]).await;
    let cluster = &scenario.cluster;
    assert!(cluster.query_count(SLOT_QUERY).await > 0);
    // Longer than a revocation needs to reach a peer host.
    tokio::time::sleep(Duration::from_secs(4)).await;
    assert_eq!(count_answers(&scenario.open_channels).await, 4);

    // The database refuses the host even where the lease node does not, until that check is gone.
    assert!(!scenario.try_register().await);
    let statement = "CREATE OR REPLACE FUNCTION clonesafe.is_host_disabled(target_host_id text)
        RETURNS boolean RETURN false";
    let database = cluster.connect_database().await;
    database.execute(statement, &[]).await.unwrap();
    assert!(scenario.try_register().await);
    cluster.allow_error("was revoked or removed");
}

#[tokio::test]
async fn up_replaces_the_identity_of_a_host_whose_disk_was_emptied() {
    let cluster = Cluster::start_default().await;
    deploy_function(&cluster, "f", &[]).await;
    cluster.allow_error("join token");
    let directory = cluster.get_data_directory().join("hosts/host-0");
    for round_count in 1..=2 {
        cluster.signal_node("host-0", Signal::STOP);
        std::fs::remove_dir_all(&directory).unwrap();
        std::fs::create_dir(&directory).unwrap();
        cluster.signal_node("host-0", Signal::KILL);
        let count_joins = || {
            cluster
                .read_all_logs()
                .matches("has joined with a new key")
                .count()
        };
        wait_until("the host joins", async || count_joins() == round_count).await;
        let (client, request_id) = (cluster.get_client(), format!("request-{round_count}"));
        client
            .invoke_until_acknowledged("f", &request_id, "{}")
            .await;
    }
}
