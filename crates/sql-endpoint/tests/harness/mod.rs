//! An endpoint, and a ledger node that the test controls.

use std::net::SocketAddr;
use std::sync::Arc;

use clonesafe_protocol::rpc::sql_server::{Sql, SqlServer};
use clonesafe_sql_endpoint::{SqlClient, SqlEndpoint};
use clonesafe_transport::{
    CertificateAuthority, ReplicaSet, Role, accept_connections, build_server,
};
use tokio::net::TcpListener;

pub async fn start_ledger(ledger_service: impl Sql) -> Arc<SqlClient> {
    let authority = CertificateAuthority::generate().unwrap();
    let [ledger, host] =
        [Role::Ledger, Role::Host].map(|role| authority.issue_identity(role, "node").unwrap());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let router = build_server().add_service(SqlServer::new(ledger_service));
    tokio::spawn(router.serve_with_incoming(accept_connections(&ledger, listener)));
    SqlClient::new(ReplicaSet::new(&host, Role::Ledger, [&address]).unwrap())
}

pub async fn start_endpoint(client: &Arc<SqlClient>) -> (SqlEndpoint, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let endpoint = SqlEndpoint::start(
        listener,
        Vec::new(),
        Default::default(),
        client.clone(),
        "function",
    );
    (endpoint, address)
}
