//! A copy of a cluster's database or of a host's identity does not lead to the original's nodes.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Command;

use clonesafe_database::{Database, Keys};
use clonesafe_membership::{HostMember, HostMemberConfig, Registry};
use clonesafe_postgres::{PrivateServer, ServerSize, TemporaryServer, find_postgres_directory};
use clonesafe_protocol::keys::RootKeys;
use clonesafe_protocol::rpc::Service;
use clonesafe_protocol::rpc::lease_client::LeaseClient;
use clonesafe_protocol::rpc::{RegisterHostRequest, RenewHostRequest};
use clonesafe_transport::{ReservedPort, Role};
use rustix::process::{Pid, Signal, kill_process};
use tokio_postgres::{Client, NoTls};

use super::list_hosts;
use crate::backups::{run_clonesafe, run_script};
use crate::database_directory::move_lease_node;
use crate::harness::{Cluster, find_repository_path, run_command, wait_until};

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

async fn connect_client(url: &str) -> Client {
    let (client, connection) = tokio_postgres::connect(url, NoTls).await.unwrap();
    tokio::spawn(connection);
    client
}

#[tokio::test]
async fn node_uses_no_address_that_a_promoted_replica_of_the_released_schema_has_replayed() {
    let original = TemporaryServer::start().await.unwrap();
    let client = connect_client(original.get_url()).await;
    let mut script = "CREATE SCHEMA clonesafe; CREATE TABLE clonesafe.migrations (
        version integer PRIMARY KEY, applied_at timestamptz NOT NULL DEFAULT now());"
        .to_owned();
    let entries = fs::read_dir(find_repository_path("crates/database/migrations")).unwrap();
    let scripts = BTreeMap::from_iter(entries.flatten().map(|entry| {
        let name = entry.file_name().into_string().unwrap();
        (
            name.split_once('_').unwrap().0.parse::<u32>().unwrap(),
            entry.path(),
        )
    }));
    for (version, path) in scripts.range(..=11) {
        script += &fs::read_to_string(path).unwrap();
        script += &format!("INSERT INTO clonesafe.migrations VALUES ({version});");
    }
    client.batch_execute(&script).await.unwrap();

    let row = client.query_one("SHOW data_directory", &[]).await.unwrap();
    let original_path = PathBuf::from(row.get::<_, &str>(0));
    let directory = tempfile::tempdir().unwrap();
    let script = r#""$0" --dbname "$1" --pgdata data --checkpoint fast --no-sync --write-recovery-conf &&
        cp "$2/../password" . && chown -R --reference "$2" ."#;
    let program = find_postgres_directory(&original_path)
        .unwrap()
        .join("pg_basebackup");
    let mut command = Command::new("sh");
    command
        .args(["-c", script])
        .arg(program)
        .arg(original.get_url());
    command.arg(&original_path).current_dir(&directory);
    run_command(command).await.assert_success();
    let port = ReservedPort::pick().unwrap();
    let replica = PrivateServer::prepare(
        directory.path(),
        port.get_address().port(),
        ServerSize::Small,
    )
    .unwrap();
    let mut postmaster = replica.create_command().unwrap().spawn().unwrap();
    replica.wait_until_ready(TIMEOUT).await.unwrap();

    client
        .batch_execute(&RENEWAL_STATEMENTS.join(";"))
        .await
        .unwrap();
    let client = connect_client(replica.get_url()).await;
    wait_until("the replica has the addresses", async || {
        let rows = client.query("TABLE clonesafe.hosts", &[]).await;
        !rows.unwrap().is_empty()
    })
    .await;
    client.batch_execute("SELECT pg_promote()").await.unwrap();
    let node = Database::connect_pool(replica.get_url(), 1).await.unwrap();
    let counts = count_addresses(&node, &RootKeys::generate()).await;
    kill_process(Pid::from_child(&postmaster), Signal::QUIT).unwrap();
    postmaster.wait().unwrap();
    assert_eq!(counts, [0, 0], "a new node uses inherited addresses");
}

async fn start_saved_member(identity_path: &Path, join_address: &str) -> HostMember {
    let member = HostMember::start(HostMemberConfig {
        join_addresses: vec![join_address.to_owned()],
        join_token: None,
        identity_path: identity_path.to_owned(),
        name: None,
        default_name: String::new(),
    });
    member.await.unwrap()
}

/// Returns whether a host that starts from `identity_path` reaches a lease node without any gateway.
async fn has_lease_address(identity_path: &Path, join_address: &str) -> bool {
    let member = start_saved_member(identity_path, join_address).await;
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

/// Joins a host through a DNS name of the gateway. Returns the identity file's path and that address.
async fn join_through_dns_name(cluster: &Cluster) -> (PathBuf, String) {
    let token = cluster.create_join_token().await;
    let address = token.join_addresses[0].replace("127.0.0.1", "localhost");
    let path = cluster.get_path().join("identity");
    let member = HostMember::start(HostMemberConfig {
        join_addresses: vec![address.clone()],
        join_token: Some(token.token.parse().unwrap()),
        identity_path: path.clone(),
        name: None,
        default_name: "copied".to_owned(),
    });
    member.await.unwrap();
    (path, address)
}

#[tokio::test]
async fn host_uses_the_nodes_of_the_gateway_to_which_its_unchanged_join_address_leads() {
    let mut cluster = Cluster::start_default().await;
    let (path, join_address) = join_through_dns_name(&cluster).await;
    let _live_node = move_lease_node(&mut cluster).await;
    wait_until("the host starts with the new lease node", async || {
        has_lease_address(&path, &join_address).await
    })
    .await;
}

#[tokio::test]
async fn host_with_a_copied_identity_file_is_refused_until_its_move_is_accepted() {
    let cluster = Cluster::start_default().await;
    let (_, join_address) = join_through_dns_name(&cluster).await;
    run_script(
        &cluster,
        "mkdir copied linked; cp -a identity copied; ln identity linked",
    )
    .await;
    for name in ["copied", "linked"] {
        let arguments =
            format!("host --join {join_address} --listen 127.0.0.1:0 --state-dir {name}");
        let output = run_clonesafe(&cluster, &arguments).await;
        assert!(
            output
                .stderr
                .contains("is a copy of the identity of host copied"),
            "the copy was not refused: {output:?}"
        );
    }
    run_clonesafe(&cluster, "accept-move copied")
        .await
        .assert_success();
    let path = cluster.get_path().join("copied/identity");
    assert!(
        has_lease_address(&path, &join_address).await,
        "the moved host has no lease node"
    );
}

/// Revokes a host whose key the restored database lacks, and expects that key on the revocation list.
async fn revoke_later_host(cluster: &Cluster) {
    let database = cluster.connect_database().await;
    let statement = "CALL clonesafe.accept_restore(false)";
    database.batch_execute(statement).await.unwrap();
    let address = cluster.get_node("lease-0").address.unwrap().to_string();
    let channel = cluster.connect_node((Role::Host, "later"), Role::Lease, &address);
    let client = LeaseClient::new(channel.await);
    let register_host = async || {
        let request = RegisterHostRequest {
            instance_id: "instance".to_owned(),
            previous_epoch: 0,
            zone: String::new(),
            address: address.clone(),
        };
        client.clone().register_host(request).await.is_ok()
    };
    wait_until("the host has a lease", &register_host).await;
    let hosts = list_hosts(cluster).await;
    let is_listed = hosts.iter().any(|host| host.name == "later");
    assert!(is_listed, "the host is not listed");
    let output = cluster.run_client(&["hosts", "revoke", "later"]).await;
    output.assert_success();
    assert!(!register_host().await, "the revoked host has a lease");
    let query = "SELECT count(*) FROM clonesafe.host_keys
        WHERE host_id = 'later' AND token_id = '' AND state IN ('revoked', 'removed')";
    assert_eq!(
        cluster.query_count(query).await,
        1,
        "the host's key is not revoked"
    );
}

#[tokio::test]
async fn host_that_joined_after_the_backup_can_be_revoked() {
    revoke_later_host(&Cluster::start_default().await).await;
}

#[tokio::test]
async fn revocation_covers_the_key_with_which_a_host_has_joined_again_since_the_backup() {
    let cluster = Cluster::start_default().await;
    insert_earlier_key(&cluster, "active").await;
    revoke_later_host(&cluster).await;
}

async fn insert_earlier_key(cluster: &Cluster, state: &str) {
    let statement = "INSERT INTO clonesafe.host_keys
            (public_key, host_id, token_id, state, authority_version, certificate_expires_at)
        VALUES (sha256('earlier key'), 'later', 'token', $1, 1, now() + '1 day')";
    let database = cluster.connect_database().await;
    database.execute(statement, &[&state]).await.unwrap();
}

#[tokio::test]
async fn host_whose_name_the_backup_has_as_removed_can_register_and_be_revoked() {
    let cluster = Cluster::start_default().await;
    insert_earlier_key(&cluster, "removed").await;
    revoke_later_host(&cluster).await;
}

#[tokio::test]
async fn host_that_has_joined_again_since_the_backup_can_be_drained() {
    let cluster = Cluster::start_default().await;
    let (path, join_address) = join_through_dns_name(&cluster).await;
    let mut member = start_saved_member(&path, &join_address).await;
    let mut is_drained = member.is_drained.subscribe();
    tokio::spawn(async move { member.follow_cluster().await });
    let database = cluster.connect_database().await;
    for command in ["drain", "undrain", "drain"] {
        cluster
            .run_client(&["hosts", command, "copied"])
            .await
            .assert_success();
        let change = is_drained.wait_for(|is_drained| *is_drained == (command == "drain"));
        let result = tokio::time::timeout(TIMEOUT, change).await;
        drop(result.expect("the host's state has not changed").unwrap());
        let statement = "UPDATE clonesafe.host_keys SET public_key = sha256('earlier key') WHERE host_id = 'copied'";
        database.batch_execute(statement).await.unwrap();
    }
}

#[tokio::test]
async fn only_a_new_removal_covers_the_key_with_which_a_host_has_joined_again_since_the_backup() {
    let server = TemporaryServer::start().await.unwrap();
    Database::connect_pool(server.get_url(), 1)
        .await
        .unwrap()
        .list_routable_hosts()
        .await
        .unwrap();
    let client = connect_client(server.get_url()).await;
    for statement in [
        "INSERT INTO clonesafe.host_keys
            (public_key, host_id, token_id, state, authority_version, certificate_expires_at)
        SELECT sha256(state::bytea), state, 'token', state, 1, now()
        FROM unnest(ARRAY['active', 'removed']) AS state",
        "INSERT INTO clonesafe.additional_host_keys SELECT host_id, sha256(public_key) FROM clonesafe.host_keys",
        // The end of a lease has this effect.
        "SELECT clonesafe.revoke_host(host_id) FROM clonesafe.additional_host_keys",
        "CALL clonesafe.set_host_state_in_order(NULL, 'active', 'removed', NULL)",
    ] {
        client.batch_execute(statement).await.unwrap();
    }
    let query = "SELECT host_id FROM clonesafe.host_keys WHERE token_id = '' AND state = 'removed'";
    let rows = client.query(query, &[]).await.unwrap();
    let host_ids = Vec::from_iter(rows.iter().map(|row| row.get::<_, &str>(0)));
    assert_eq!(host_ids, ["active"], "the removed keys are wrong");
}
