//! A connection's handshake. The listener identifies the worker, so no password is asked for.

use std::time::Duration;

use bytes::BytesMut;
use clonesafe_protocol::postgres::write_message;
use futures::FutureExt;
use rustix::io::Errno;
use rustix::net::{RecvFlags, recv};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::command::{ISOLATION_MESSAGE, is_transaction_mode};
use crate::endpoint::{MAX_CONNECTION_COUNT, WorkerState};
use crate::error::{FEATURE_NOT_SUPPORTED, GuestError};
use crate::invocation_boundary::ConnectionId;
use crate::settings::{REPORTED_SETTINGS, Scope, Settings, write_status};

const MAX_STARTUP_BYTES: u32 = 10_000;
const PROTOCOL_VERSION: u32 = 3 << 16;
const CANCEL_REQUEST: u32 = 1234 << 16 | 5678;
const ENCRYPTION_REQUESTS: [u32; 2] = [1234 << 16 | 5679, 1234 << 16 | 5680];
pub(crate) const LEDGER_TIMEOUT: Duration = Duration::from_secs(5);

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
                worker
                    .boundary
                    .request_cancel(ConnectionId::from_be_bytes(*message.last_chunk()?));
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
    stream: &TcpStream,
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
    let parameters = parse_parameters(&fields).ok_or_else(|| {
        let text = "the startup parameter options supports only -c name=value and --name=value";
        refuse(FEATURE_NOT_SUPPORTED, text)
    })?;
    for (name, value) in parameters {
        if is_transaction_mode(&name, &value) {
            return Err(refuse(FEATURE_NOT_SUPPORTED, ISOLATION_MESSAGE));
        }
        settings.push_setting(Scope::Startup, &name, &value, &worker.budget)?;
    }
    let server_version = wait_for_server_version(stream, worker).await;
    let server_version =
        server_version.ok_or_else(|| refuse("57P03", "no ledger node is reachable"))?;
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

/// The wait counts as a failure of the server unless it ends before the driver's own timeout.
async fn wait_for_server_version<'a>(
    stream: &TcpStream,
    worker: &'a WorkerState,
) -> Option<&'a str> {
    if let Some(version) = worker.client.get_server_version().now_or_never() {
        return Some(version);
    }
    worker.server_failures.begin_handshake_wait();
    let version = tokio::time::timeout(LEDGER_TIMEOUT, worker.client.get_server_version());
    let version = version.await.ok()?;
    let result = recv(stream, &mut [0], RecvFlags::PEEK | RecvFlags::DONTWAIT);
    if matches!(result, Err(Errno::WOULDBLOCK) | Ok((1.., _))) {
        worker.server_failures.end_handshake_wait();
    }
    Some(version)
}

/// Returns the settings in a startup message that a backend does not have already, in the order in
/// which a server applies them. Returns `None` if `options` has another switch.
fn parse_parameters(fields: &str) -> Option<Vec<(String, String)>> {
    let (mut fields, mut options, mut parameters) = (fields.split('\0'), Vec::new(), Vec::new());
    while let (Some(name), Some(value)) = (fields.next(), fields.next()) {
        match name {
            "options" => options = parse_options(value)?,
            "" | "user" | "database" => {}
            _ => parameters.push((name.to_owned(), value.to_owned())),
        }
    }
    let mut settings = Vec::<(String, String)>::new();
    for (name, value) in options.into_iter().chain(parameters) {
        let name = name.to_ascii_lowercase();
        if !is_default_value(&name, &value) || settings.iter().any(|earlier| earlier.0 == name) {
            settings.push((name, value));
        }
    }
    Some(settings)
}

fn parse_options(text: &str) -> Option<Vec<(String, String)>> {
    let (mut arguments, mut characters) = (vec![String::new()], text.chars());
    while let Some(character) = characters.next() {
        match character {
            '\\' => arguments.last_mut()?.extend(characters.next()),
            _ if character.is_ascii_whitespace() => arguments.push(String::new()),
            _ => arguments.last_mut()?.push(character),
        }
    }
    let mut arguments = arguments.iter().filter(|argument| !argument.is_empty());
    let mut options = Vec::new();
    while let Some(argument) = arguments.next() {
        let option = match argument.split_at_checked(2)? {
            ("-c", "") => arguments.next()?,
            ("-c" | "--", option) => option,
            _ => return None,
        };
        let (name, value) = option.split_once('=')?;
        options.push((name.replace('-', "_"), value.to_owned()));
    }
    Some(options)
}

fn is_default_value(name: &str, value: &str) -> bool {
    match (name, value) {
        ("application_name", "") | ("datestyle", "ISO") => true,
        ("client_encoding", "'utf-8'" | "utf-8" | "UTF-8") => true,
        // Every positive value selects the shortest exact form, as the default does.
        ("extra_float_digits", "1" | "2" | "3") => true,
        _ => (SERVER_PARAMETERS.iter().chain(&REPORTED_SETTINGS)).any(|(known, default)| {
            known.eq_ignore_ascii_case(name) && default.eq_ignore_ascii_case(value)
        }),
    }
}
