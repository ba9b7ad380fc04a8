//! The endpoint, with a ledger node that the tests control.

#![allow(clippy::unwrap_used)]

mod deferral;
mod limits;

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use clonesafe_protocol::postgres::write_message;
use clonesafe_protocol::rpc::sql_server::{Sql, SqlServer};
use clonesafe_protocol::rpc::{SqlCall, SqlReply, SqlResponse, SqlStatement};
use clonesafe_sql_endpoint::{SqlClient, SqlEndpoint};
use clonesafe_transport::{
    CertificateAuthority, ReplicaSet, Role, accept_connections, build_server,
};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tonic::{Request, Response, Status, Streaming};

/// Answers `SELECT n` with an empty row and a row of `n` bytes, and any other statement with none.
struct TestLedger;

fn create_output(statement: &SqlStatement) -> Bytes {
    let mut output = BytesMut::new();
    let text = std::str::from_utf8(&statement.text).unwrap();
    if let Some(size) = text.strip_prefix("SELECT ") {
        write_message(&mut output, b'D', &[]);
        write_message(&mut output, b'D', &[&vec![0; size.parse().unwrap()]]);
    }
    write_message(&mut output, b'C', &[b"SELECT\0"]);
    output.freeze()
}

#[tonic::async_trait]
impl Sql for TestLedger {
    type ExchangeStream = BoxStream<'static, Result<SqlReply, Status>>;

    async fn exchange(
        &self,
        calls: Request<Streaming<SqlCall>>,
    ) -> Result<Response<Self::ExchangeStream>, Status> {
        let replies = calls.into_inner().map_ok(|call| SqlReply {
            call_id: call.call_id,
            response: call.request.map(|request| SqlResponse {
                outputs: request.statements.iter().map(create_output).collect(),
                ..SqlResponse::default()
            }),
        });
        Ok(Response::new(replies.boxed()))
    }
}

async fn start_ledger() -> Arc<SqlClient> {
    let authority = CertificateAuthority::generate().unwrap();
    let [ledger, host] =
        [Role::Ledger, Role::Host].map(|role| authority.issue_identity(role, "node").unwrap());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let router = build_server().add_service(SqlServer::new(TestLedger));
    tokio::spawn(router.serve_with_incoming(accept_connections(&ledger, listener)));
    SqlClient::new(ReplicaSet::new(&host, Role::Ledger, [&address]).unwrap())
}

async fn start_endpoint(client: &Arc<SqlClient>) -> (SqlEndpoint, SocketAddr) {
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

struct Connection(TcpStream);

impl Connection {
    /// The error, here and below, is the text of an ErrorResponse.
    async fn open(address: SocketAddr) -> Result<Self, String> {
        let mut connection = Self(TcpStream::connect(address).await.unwrap());
        let startup = [0, 0, 0, 9, 0, 3, 0, 0, 0];
        connection.exchange_messages(&startup, b'Z').await?;
        Ok(connection)
    }

    async fn exchange_messages(&mut self, request: &[u8], last_tag: u8) -> Result<(), String> {
        self.0.write_all(request).await.unwrap();
        loop {
            let tag = self.0.read_u8().await.unwrap();
            let mut body = vec![0; self.0.read_u32().await.unwrap() as usize - 4];
            self.0.read_exact(&mut body).await.unwrap();
            match tag {
                b'E' => return Err(String::from_utf8_lossy(&body).into_owned()),
                _ if tag == last_tag => return Ok(()),
                _ => {}
            }
        }
    }
}
