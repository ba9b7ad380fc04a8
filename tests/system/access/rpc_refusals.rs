//! Every method in the `.proto` files refuses a caller without a certificate, with another
//! cluster's or with the wrong role.

use std::collections::HashMap;
use std::fs;
use std::time::SystemTime;

use clonesafe_protocol::rpc::JoinClusterRequest;
use clonesafe_protocol::rpc::membership_client::MembershipClient;
use clonesafe_transport::{CertificateAuthority, NodeIdentity, PrivateKey, Role, connect_lazily};
use tonic::client::Grpc;
use tonic::{Code, Request, Status};
use tonic_prost::ProstCodec;

use crate::harness::{Cluster, TIMEOUT, find_repository_path};

const NO_CERTIFICATE: &str = "the caller has no node certificate";

/// Returns each service's name with the name of one of its methods.
fn list_methods() -> Vec<(String, String)> {
    let mut methods = Vec::new();
    for entry in fs::read_dir(find_repository_path("crates/protocol/proto")).unwrap() {
        let mut service_name = "";
        let text = fs::read_to_string(entry.unwrap().path()).unwrap();
        for line in text.lines() {
            match Vec::from_iter(line.trim().split([' ', '(']))[..] {
                ["service", name, ..] => service_name = name,
                ["rpc", name, ..] => methods.push((service_name.to_owned(), name.to_owned())),
                _ => {}
            }
        }
    }
    methods
}

/// Returns the role of each server, with the only role that may call the method there.
fn list_roles(service_name: &str, method_name: &str) -> Vec<(Role, Role)> {
    vec![match (service_name, method_name) {
        ("Reservations", _) => {
            return vec![(Role::Gateway, Role::Ledger), (Role::Ledger, Role::Gateway)];
        }
        ("Activity" | "Gateway" | "Telemetry", _) => (Role::Gateway, Role::Gateway),
        ("Membership" | "Store", _) => (Role::Gateway, Role::Host),
        ("Host", _) => (Role::Host, Role::Gateway),
        ("Peer", _) => (Role::Host, Role::Host),
        ("Lease", _) => (Role::Lease, Role::Host),
        ("Ledger", "Commit") | ("Sql", _) => (Role::Ledger, Role::Host),
        ("Ledger", _) => (Role::Ledger, Role::Gateway),
        _ => panic!("add {service_name}.{method_name} to this table"),
    }]
}

/// Sends an empty message, which is valid for every type. All four kinds of call have one wire format.
async fn call_method(
    identity: &NodeIdentity,
    server_role: Role,
    address: &str,
    path: &str,
) -> Result<(), Status> {
    let mut client = Grpc::new(connect_lazily(identity, server_role, address).unwrap());
    client.ready().await.unwrap();
    let (request, codec) = (
        Request::new(tokio_stream::once(())),
        ProstCodec::<(), ()>::default(),
    );
    client
        .streaming(request, path.parse().unwrap(), codec)
        .await
        .map(drop)
}

#[tokio::test]
async fn every_rpc_refuses_bad_certificates() {
    let cluster = Cluster::start_default().await;
    // The response to the control's empty LoadImage.
    cluster.allow_error("refused an image");
    let authority = cluster.load_authority().await;
    let join_address = &cluster.create_join_token().await.join_addresses[0];
    let members = HashMap::from(
        Role::ALL.map(|role| (role, authority.issue_identity(role, "test").unwrap())),
    );
    // Both trust the cluster, so only the server can refuse.
    let create_outsiders = |role| {
        let [anonymous, foreign] =
            [(); 2].map(|()| NodeIdentity::new(role, "test", PrivateKey::generate()).unwrap());
        let foreign_authority = CertificateAuthority::generate().unwrap();
        let certificate = foreign_authority.sign_node_key(
            role,
            "test",
            &foreign.get_public_key(),
            SystemTime::now() + TIMEOUT,
        );
        anonymous
            .set_credentials(&[[]; 0], &[authority.get_public_key()])
            .unwrap();
        foreign
            .set_credentials(&[certificate.unwrap()], &[authority.get_public_key()])
            .unwrap();
        [anonymous, foreign]
    };
    let methods = list_methods();
    assert!(methods.len() > 20);
    let cases = methods.iter().flat_map(|(service_name, method_name)| {
        let roles = list_roles(service_name, method_name).into_iter();
        roles.map(move |roles| (service_name, method_name, roles))
    });
    for (service_name, method_name, (server_role, caller_role)) in cases {
        if method_name == "JoinCluster" {
            // Its credential is the join token.
            let [anonymous, _] = create_outsiders(Role::Host);
            let channel = connect_lazily(&anonymous, server_role, join_address).unwrap();
            for token_secret in [Vec::new(), vec![7; 32]] {
                let request = JoinClusterRequest {
                    host_id: "test".to_owned(),
                    public_key: anonymous.get_public_key().to_vec().into(),
                    token_secret: token_secret.into(),
                };
                let result = MembershipClient::new(channel.clone())
                    .join_cluster(request)
                    .await;
                assert!(result.is_err_and(|status| status.message().contains("token")));
            }
            continue;
        }
        let address = match service_name.as_str() {
            "Membership" => join_address.clone(),
            _ => cluster
                .get_node(&format!("{server_role}-0"))
                .address
                .unwrap(),
        };
        let path = format!("/clonesafe.{service_name}/{method_name}");
        let call = async |identity: &NodeIdentity| {
            call_method(identity, server_role, &address, &path)
                .await
                .err()
        };
        for identity in create_outsiders(caller_role) {
            let status = call(&identity).await.expect(&path);
            // A status has a source only if the local transport produced it.
            let is_handshake_failure = std::error::Error::source(&status).is_some();
            assert!(
                is_handshake_failure || status.message() == NO_CERTIFICATE,
                "{path}: {status}"
            );
        }
        for role in Role::ALL.into_iter().filter(|role| *role != caller_role) {
            let status = call(&members[&role]).await.expect(&path);
            assert_eq!(
                status.code(),
                Code::PermissionDenied,
                "{path} as {role}: {status}"
            );
            assert!(
                status.message().contains(role.as_str()),
                "{path} as {role}: {status}"
            );
        }
        // The control: the right role gets past those checks, so they caused the refusals.
        if let Some(status) = call(&members[&caller_role]).await {
            assert!(
                std::error::Error::source(&status).is_none(),
                "{path}: {status}"
            );
            assert!(
                status.code() != Code::Unimplemented && status.message() != NO_CERTIFICATE,
                "{path}: {status}"
            );
        }
    }
}
