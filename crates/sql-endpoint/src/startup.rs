//! A connection's handshake. The listener identifies the worker, so no password is asked for.

use std::time::Duration;

use bytes::BytesMut;
use clonesafe_protocol::postgres::write_message;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::command::{ISOLATION_MESSAGE, is_transaction_mode};
use crate::endpoint::{MAX_CONNECTION_COUNT, WorkerState};
use crate::error::{FEATURE_NOT_SUPPORTED, GuestError};
use crate::invocation_boundary::ConnectionId;
use crate::settings::{REPORTED_SETTINGS, Scope, Settings, write_status};

const MAX_STARTUP_BYTES: u32 = 10_000;
const PROTOCOL_VERSION: u32 = 3 << 16;
const CANCEL_REQUEST: u32 = 1234 << 16 | 5678;
const ENCRYPTION_REQUESTS: [u32; 2] = [1234 << 16 | 5679, 1234 << 16 | 5680];
const LEDGER_TIMEOUT: Duration = Duration::from_secs(5);

/// The values that no connection can change.
const SERVER_PARAMETERS: [(&str, &str); 3] = [
    ("server_encoding", "UTF8"),
    ("integer_datetimes", "on"),
    ("is_superuser", "off"),
];

/// Returns the startup message after its length, or `None` for a broken client or a cancel
/// request, which it passes on. The key of a connection is its ID, since only one worker can use it.
pub(crate) async fn read_startup_message(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    worker: &WorkerState,
) -> Option<Vec<u8>> {
    for _ in 0..=ENCRYPTION_REQUESTS.len() {
        let length = stream.read_u32().await.ok()?;
        let length = (8..=MAX_STARTUP_BYTES)
            .contains(&length)
            .then(|| length - 4)?;
        let mut message = vec![0; length as usize];
        stream.read_exact(&mut message).await.ok()?;
        match u32::from_be_bytes(*message.first_chunk()?) {
            code if ENCRYPTION_REQUESTS.contains(&code) => stream.write_all(b"N").await.ok()?,
            CANCEL_REQUEST => {
                let id = ConnectionId::from_be_bytes(*message.last_chunk()?);
                worker.boundary.request_cancel(id);
                return None;
            }
            code => return (code >> 16 == PROTOCOL_VERSION >> 16).then_some(message),
        }
    }
    None
}

/// Writes the answer to `message`, up to its ReadyForQuery, and returns the requested settings.
pub(crate) async fn accept_startup(
    message: &[u8],
    id: ConnectionId,
    is_excess: bool,
    worker: &WorkerState,
    output: &mut BytesMut,
) -> Result<Settings, GuestError> {
    let refuse = |code, text: &str| GuestError::with_severity("FATAL", code, text);
    if is_excess {
        return Err(refuse(
            "53300",
            &format!("a worker can have {MAX_CONNECTION_COUNT} connections"),
        ));
    }
    let (version, fields) = message.split_at(4);
    let fields = String::from_utf8_lossy(fields);
    let mut settings = Settings::default();
    for (name, value) in parse_parameters(&fields) {
        if is_transaction_mode(&name, &value) {
            return Err(refuse(FEATURE_NOT_SUPPORTED, ISOLATION_MESSAGE));
        }
        settings.add_setting(Scope::Startup, &name, &value, &worker.budget)?;
    }
    let server_version = tokio::time::timeout(LEDGER_TIMEOUT, worker.client.get_server_version());
    let server_version = server_version.await;
    let server_version =
        server_version.map_err(|_| refuse("57P03", "no ledger node is reachable"))?;
    if version != PROTOCOL_VERSION.to_be_bytes() {
        // NegotiateProtocolVersion.
        write_message(output, b'v', &[&PROTOCOL_VERSION.to_be_bytes(), &[0; 4]]);
    }
    write_message(output, b'R', &[&[0; 4]]);
    for (name, value) in SERVER_PARAMETERS
        .into_iter()
        .chain(REPORTED_SETTINGS)
        .chain([("server_version", server_version)])
    {
        write_status(output, name, value);
    }
    write_message(output, b'K', &[&id.to_be_bytes()]);
    Ok(settings)
}

/// Returns the settings in a startup message that a backend does not have already.
fn parse_parameters(fields: &str) -> Vec<(String, String)> {
    let (mut fields, mut parameters) = (fields.split('\0'), Vec::new());
    while let (Some(name), Some(value)) = (fields.next(), fields.next()) {
        if name == "options" {
            // A NUL stands for an escaped space while the text is split.
            for option in value.replace("\\ ", "\0").split_whitespace() {
                let option = option.trim_start_matches("-c").trim_start_matches("--");
                if let Some((name, value)) = option.split_once('=') {
                    parameters.push((name.replace('-', "_"), value.replace('\0', " ")));
                }
            }
        } else {
            parameters.push((name.to_owned(), value.to_owned()));
        }
    }
    parameters.retain_mut(|(name, value)| {
        name.make_ascii_lowercase();
        let is_default = |(known, default): &(&str, &str)| {
            known.eq_ignore_ascii_case(name) && default.eq_ignore_ascii_case(value)
        };
        match (name.as_str(), value.as_str()) {
            ("" | "user" | "database", _) | ("application_name", "") => false,
            ("datestyle", "ISO") | ("client_encoding", "'utf-8'" | "utf-8" | "UTF-8") => false,
            // Every positive value selects the shortest exact form, as the default does.
            ("extra_float_digits", "1" | "2" | "3") => false,
            _ => !SERVER_PARAMETERS
                .iter()
                .chain(&REPORTED_SETTINGS)
                .any(is_default),
        }
    });
    parameters
}
