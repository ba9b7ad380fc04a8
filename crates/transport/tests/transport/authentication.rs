use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use clonesafe_transport::{
    CertificateAuthority, NodeIdentity, Role, TransportError, connect_lazily,
};
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint};
use tonic::{Code, Status};

use crate::server::{TestServer, get_node_names};

async fn start_gateway() -> (CertificateAuthority, Arc<TestServer>) {
    let authority = CertificateAuthority::generate().unwrap();
    let server = TestServer::start(&authority.issue(Role::Gateway, "gateway-0").unwrap()).await;
    (authority, server)
}

async fn call_gateway(identity: &NodeIdentity, server: &TestServer) -> Result<String, Status> {
    get_node_names(connect_lazily(identity, Role::Gateway, &server.address).unwrap()).await
}

async fn assert_handshake_fails(channel: Channel, server: &TestServer) {
    assert!(get_node_names(channel).await.is_err());
    assert_eq!(server.call_count.load(Ordering::SeqCst), 0);
}

#[tokio::test]
async fn saved_authority_and_identity_authenticate_the_node_name() {
    let (authority, server) = start_gateway().await;
    let directory = tempfile::tempdir().unwrap();
    let node_directory = directory.path().join("host-7");
    authority.save(directory.path()).unwrap();
    let authority = CertificateAuthority::load(directory.path()).unwrap();
    let identity = authority.issue(Role::Host, "host-7").unwrap();
    identity.save(&node_directory).unwrap();

    let identity = NodeIdentity::load(&node_directory).unwrap();
    assert_eq!((identity.role(), identity.name()), (Role::Host, "host-7"));
    let node_names = call_gateway(&identity, &server).await.unwrap();
    assert_eq!(node_names, "host-7 to gateway-0");
    let key_metadata = fs::metadata(node_directory.join("node.key")).unwrap();
    assert_eq!(key_metadata.permissions().mode() & 0o777, 0o600);
    assert!(!node_directory.join("authority.key").exists());
}

#[tokio::test]
async fn client_with_another_role_is_refused() {
    let (authority, server) = start_gateway().await;
    let identity = authority.issue(Role::Ledger, "host").unwrap();
    let status = call_gateway(&identity, &server).await.unwrap_err();
    assert_eq!(status.code(), Code::PermissionDenied);
}

#[tokio::test]
async fn client_without_certificate_is_refused() {
    let (authority, server) = start_gateway().await;
    let directory = tempfile::tempdir().unwrap();
    authority.save(directory.path()).unwrap();
    let authority_pem = fs::read(directory.path().join("authority.crt")).unwrap();
    let tls_config = ClientTlsConfig::new()
        .domain_name("gateway.clonesafe.internal")
        .ca_certificate(Certificate::from_pem(authority_pem));
    let endpoint = Endpoint::from_shared(format!("https://{}", server.address)).unwrap();
    let channel = endpoint.tls_config(tls_config).unwrap().connect_lazy();
    assert_handshake_fails(channel, &server).await;
}

#[tokio::test]
async fn client_from_another_cluster_is_refused() {
    let (authority, server) = start_gateway().await;
    let directory = tempfile::tempdir().unwrap();
    let foreign_authority = CertificateAuthority::generate().unwrap();
    let identity = foreign_authority.issue(Role::Host, "host-0").unwrap();
    identity.save(directory.path()).unwrap();
    // The client trusts the server, so only the server can refuse.
    authority.save(directory.path()).unwrap();
    let identity = NodeIdentity::load(directory.path()).unwrap();
    let channel = connect_lazily(&identity, Role::Gateway, &server.address).unwrap();
    assert_handshake_fails(channel, &server).await;
}

#[tokio::test]
async fn server_from_another_cluster_is_refused() {
    let authority = CertificateAuthority::generate().unwrap();
    let directory = tempfile::tempdir().unwrap();
    let foreign_authority = CertificateAuthority::generate().unwrap();
    let server_identity = foreign_authority.issue(Role::Gateway, "gateway-0").unwrap();
    server_identity.save(directory.path()).unwrap();
    // The server trusts the client, so only the client can refuse.
    authority.save(directory.path()).unwrap();
    let server = TestServer::start(&NodeIdentity::load(directory.path()).unwrap()).await;
    let identity = authority.issue(Role::Host, "host-0").unwrap();
    let channel = connect_lazily(&identity, Role::Gateway, &server.address).unwrap();
    assert_handshake_fails(channel, &server).await;
}

#[tokio::test]
async fn server_with_another_role_is_refused() {
    let (authority, server) = start_gateway().await;
    let identity = authority.issue(Role::Host, "host-0").unwrap();
    let channel = connect_lazily(&identity, Role::Ledger, &server.address).unwrap();
    assert_handshake_fails(channel, &server).await;
}

#[tokio::test]
async fn invalid_names_and_addresses_are_refused() {
    let authority = CertificateAuthority::generate().unwrap();
    for name in ["", "a.ledger", "*", "Host", "-a", "a-", &"a".repeat(64)] {
        let result = authority.issue(Role::Host, name);
        assert!(matches!(result, Err(TransportError::InvalidNodeName(_))));
    }
    let identity = authority.issue(Role::Host, "host-0").unwrap();
    for address in ["", "127.0.0.1", "http://127.0.0.1:1", "127.0.0.1:1/path"] {
        let result = connect_lazily(&identity, Role::Gateway, address);
        assert!(matches!(result, Err(TransportError::InvalidAddress(_))));
    }
}
