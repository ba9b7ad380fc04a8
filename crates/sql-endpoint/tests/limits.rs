//! The limits on one worker's memory and connections, with a ledger node that the tests control.

#![allow(clippy::unwrap_used)]

mod harness;

use std::net::SocketAddr;

use bytes::{Bytes, BytesMut};
use clonesafe_protocol::postgres::write_message;
use clonesafe_protocol::rpc::sql_server::Sql;
use clonesafe_protocol::rpc::{SqlCall, SqlReply, SqlResponse, SqlStatement};
use clonesafe_test_support::assert_test_fails;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tonic::{Request, Response, Status, Streaming};

use crate::harness::{start_endpoint, start_ledger};

/// Three items of this size fit into 48 MiB with 192 KiB to spare.
const LARGE_ITEM_BYTES: usize = (16 << 20) - (64 << 10);
const SMALL_ITEM_BYTES: usize = 256 << 10;

/// Answers `SELECT n` with an empty row and a row of `n` bytes, and any other statement with none.
struct TestLedger;

fn create_output(statement: &SqlStatement) -> Bytes {
    let mut output = BytesMut::new();
    let text = std::str::from_utf8(&statement.text).unwrap();
    if let Some(Ok(size)) = text.strip_prefix("SELECT ").map(str::parse) {
        write_message(&mut output, b'D', &[]);
        write_message(&mut output, b'D', &[&vec![0; size]]);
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
                keeps_settings_at_commit: true,
                ..SqlResponse::default()
            }),
        });
        Ok(Response::new(replies.boxed()))
    }
}

#[derive(Clone, Copy, Debug)]
enum Item {
    Statement,
    Parameter,
    UnreadResult,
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

    /// Makes the endpoint keep about `size` bytes. Sends no Sync, which would close the portal.
    async fn hold_item(&mut self, item: Item, size: usize) -> Result<(), String> {
        let mut request = BytesMut::new();
        let last_tag = match item {
            Item::Statement => {
                write_message(&mut request, b'P', &[b"a\0", &vec![b' '; size], b"\0\0\0"]);
                b'1'
            }
            Item::Parameter => {
                let length = u32::try_from(size).unwrap().to_be_bytes();
                let fields: [&[u8]; 4] = [b"a\0\0\0\0\0\x01", &length, &vec![0; size], b"\0\0"];
                write_message(&mut request, b'P', &[b"\0SELECT $1\0\0\0"]);
                write_message(&mut request, b'B', &fields);
                b'2'
            }
            Item::UnreadResult => {
                let text = format!("\0SELECT {size}\0\0\0");
                write_message(&mut request, b'P', &[text.as_bytes()]);
                write_message(&mut request, b'B', &[b"a\0\0", &[0; 6]]);
                write_message(&mut request, b'E', &[b"a\0", &1_u32.to_be_bytes()]);
                b's'
            }
        };
        write_message(&mut request, b'H', &[]);
        self.exchange_messages(&request, last_tag).await
    }

    /// Closes the connection's portals, and ends the state after an error.
    async fn send_sync(&mut self) {
        self.exchange_messages(b"S\0\0\0\x04", b'Z').await.unwrap();
    }

    async fn release_item(&mut self) {
        self.send_sync().await;
        let mut request = BytesMut::new();
        write_message(&mut request, b'C', &[b"Sa\0"]);
        write_message(&mut request, b'S', &[]);
        self.exchange_messages(&request, b'Z').await.unwrap();
    }
}

#[tokio::test]
async fn connections_of_a_worker_hold_at_most_48_mib() {
    const ITEMS: [Item; 3] = [Item::Statement, Item::Parameter, Item::UnreadResult];
    let client = start_ledger(TestLedger).await;
    let (_endpoint, address) = start_endpoint(&client).await;
    let mut holders = Vec::new();
    for item in ITEMS {
        let mut holder = Connection::open(address).await.unwrap();
        holder.hold_item(item, LARGE_ITEM_BYTES).await.unwrap();
        holders.push(holder);
    }

    let (_other_endpoint, other_address) = start_endpoint(&client).await;
    let mut other_worker = Connection::open(other_address).await.unwrap();
    let result = other_worker.hold_item(Item::Statement, SMALL_ITEM_BYTES);
    result.await.unwrap();

    let mut connection = Connection::open(address).await.unwrap();
    for (item, holder) in ITEMS.into_iter().zip(&mut holders) {
        let Err(error) = connection.hold_item(item, SMALL_ITEM_BYTES).await else {
            panic!("the budget was exceeded by a {item:?}");
        };
        assert!(error.contains("C54000\0"), "{error:?}");
        assert!(error.contains("exceed 50331648 bytes"), "{error:?}");
        connection.send_sync().await;

        // The refused connection still works, and a released item returns its bytes.
        holder.release_item().await;
        connection.hold_item(item, SMALL_ITEM_BYTES).await.unwrap();
        connection.release_item().await;
        holder.hold_item(item, LARGE_ITEM_BYTES).await.unwrap();
    }
}

#[test]
fn connections_hold_more_without_the_budget() {
    let test_name = "connections_of_a_worker_hold_at_most_48_mib";
    assert_test_fails(test_name, "skip_sql_budget", "the budget was exceeded");
}

#[tokio::test]
async fn worker_has_at_most_128_connections() {
    let (_endpoint, address) = start_endpoint(&start_ledger(TestLedger).await).await;
    let mut connections = Vec::new();
    for _ in 0..128 {
        connections.push(Connection::open(address).await.unwrap());
    }
    let error = Connection::open(address).await.err().unwrap();
    assert!(error.contains("C53300\0"), "{error:?}");
    connections[0].send_sync().await;
}
