//! One connection to the SQL endpoint, from its startup message on. Only the ledger is a mock.
#![no_main]
#![allow(dead_code)]

#[path = "../../crates/sql-endpoint/src/binding.rs"]
mod binding;
#[path = "../../crates/sql-endpoint/src/budget.rs"]
mod budget;
#[path = "../../crates/sql-endpoint/src/cancellation.rs"]
mod cancellation;
#[path = "../../crates/sql-endpoint/src/command.rs"]
mod command;
#[path = "../../crates/sql-endpoint/src/connection.rs"]
mod connection;
#[path = "../../crates/sql-endpoint/src/endpoint.rs"]
mod endpoint;
#[path = "../../crates/sql-endpoint/src/error.rs"]
mod error;
#[path = "../../crates/sql-endpoint/src/held_cursor.rs"]
mod held_cursor;
#[path = "../../crates/sql-endpoint/src/image_sessions.rs"]
mod image_sessions;
#[path = "../../crates/sql-endpoint/src/invocation_boundary.rs"]
mod invocation_boundary;
#[path = "../../crates/sql-endpoint/src/lexer.rs"]
mod lexer;
#[path = "../../crates/sql-endpoint/src/literals.rs"]
mod literals;
#[path = "../../crates/sql-endpoint/src/parser.rs"]
mod parser;
#[path = "../../crates/sql-endpoint/src/portal.rs"]
mod portal;
#[path = "../../crates/sql-endpoint/src/remote.rs"]
mod remote;
#[path = "../../crates/sql-endpoint/src/server_failures.rs"]
mod server_failures;
#[path = "../../crates/sql-endpoint/src/session/mod.rs"]
mod session;
#[path = "../../crates/sql-endpoint/src/session_collector.rs"]
mod session_collector;
#[path = "../../crates/sql-endpoint/src/set_config.rs"]
mod set_config;
#[path = "../../crates/sql-endpoint/src/settings.rs"]
mod settings;
#[path = "../../crates/sql-endpoint/src/startup.rs"]
mod startup;
#[path = "../../crates/sql-endpoint/src/stream.rs"]
mod stream;
#[path = "../../crates/sql-endpoint/src/transaction/mod.rs"]
mod transaction;

mod client {
    use bytes::BytesMut;
    use clonesafe_protocol::postgres::{write_message, write_report};
    use clonesafe_protocol::rpc::{SqlRequest, SqlResponse};

    #[derive(Default)]
    pub struct SqlClient {
        pub descriptions: crate::transaction::descriptions::Descriptions,
        pub session_code_scans: crate::transaction::session_code::SessionCodeScans,
    }

    #[derive(Clone)]
    pub struct Route;

    impl SqlClient {
        pub async fn get_server_version(&self) -> &str {
            "15"
        }

        pub async fn choose_route(&self) -> Option<Route> {
            Some(Route)
        }

        /// A statement fails if it contains `!`.
        pub async fn send_request(&self, _: &Route, request: SqlRequest) -> Option<SqlResponse> {
            let mut response = SqlResponse {
                keeps_settings_at_commit: true,
                ..SqlResponse::default()
            };
            for statement in request.statements {
                let mut output = BytesMut::new();
                response.has_error = statement.text.contains(&b'!');
                if response.has_error {
                    write_report(&mut output, "ERROR", "42601", "syntax error");
                } else {
                    write_message(&mut output, b'T', &[b"\0\x01column\0", &[0; 18]]);
                    write_message(&mut output, b'D', &[b"\0\x01\0\0\0\x011"]);
                    write_message(&mut output, b'C', &[b"SELECT 1\0"]);
                }
                response.outputs.push(output.freeze());
                if response.has_error {
                    break;
                }
            }
            Some(response)
        }
    }
}

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use client::SqlClient;
use tokio::io::{self, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use transaction::outcome::UsedTransaction;

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_current_thread().enable_all().build();
    runtime.expect("create a runtime")
});
static LISTENER: LazyLock<std::net::TcpListener> =
    LazyLock::new(|| std::net::TcpListener::bind("127.0.0.1:0").expect("bind a listener"));

async fn exchange_messages(input: &[u8]) -> io::Result<()> {
    LISTENER.set_nonblocking(true)?;
    let listener = TcpListener::from_std(LISTENER.try_clone()?)?;
    let mut stream = TcpStream::connect(listener.local_addr()?).await?;
    let endpoint = endpoint::SqlEndpoint::start(
        listener,
        Vec::new(),
        Default::default(),
        Arc::default(),
        "function",
    );
    if input.len().is_multiple_of(2) {
        let deadline = tokio::time::Instant::now() + Duration::from_secs(60);
        endpoint.begin_invocation("request", false, deadline, deadline);
    }
    let ((mut reader, mut writer), mut sink) = (stream.split(), io::sink());
    let send = async { writer.write_all(input).await.and(writer.shutdown().await) };
    // The endpoint may reset the connection.
    let _ = tokio::join!(send, io::copy(&mut reader, &mut sink));
    Ok(())
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let result = RUNTIME.block_on(exchange_messages(input));
    result.expect("connect to the endpoint");
});
