//! Protocol messages, and a plain session of the server that gets the same bytes as the endpoint.

use std::iter::empty;

use bytes::BytesMut;
use postgres_protocol::IsNull;
use postgres_protocol::message::backend::Message;
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::fallible_iterator::FallibleIterator;
use tokio_postgres::{Config, NoTls};

use crate::harness::Cluster;

/// The value of `$1` in every statement.
const PARAMETER_VALUE: &str = "2";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Protocol {
    Simple,
    Unnamed,
    /// A named statement, which is described and closed.
    Named,
    /// A final `SELECT` is fetched with two Execute messages.
    Suspended,
    /// Only the statement is described, and not its portal, as by tokio-postgres.
    Prepared,
}

/// Returns the messages that run `statements` and get one ReadyForQuery message.
pub fn encode_request(protocol: Protocol, statements: &[&str]) -> BytesMut {
    let mut request = BytesMut::new();
    if protocol == Protocol::Simple {
        let text = statements.join("; ");
        let text = text.replace("$1", &format!("'{PARAMETER_VALUE}'"));
        frontend::query(&text, &mut request).unwrap();
        return request;
    }
    let name = if protocol == Protocol::Named { "s" } else { "" };
    for (index, text) in statements.iter().enumerate() {
        frontend::close(b'S', name, &mut request).unwrap();
        frontend::parse(name, text, empty(), &mut request).unwrap();
        if matches!(protocol, Protocol::Named | Protocol::Prepared) {
            frontend::describe(b'S', name, &mut request).unwrap();
        }
        let values = text.contains("$1").then_some(PARAMETER_VALUE);
        let encode_value = |value: &str, buffer: &mut BytesMut| {
            buffer.extend_from_slice(value.as_bytes());
            Ok(IsNull::No)
        };
        let result = frontend::bind("", name, [], values, encode_value, [], &mut request);
        assert!(result.is_ok());
        if protocol != Protocol::Prepared {
            frontend::describe(b'P', "", &mut request).unwrap();
        }
        let is_last = index + 1 == statements.len();
        if protocol == Protocol::Suspended && is_last && text.starts_with("SELECT") {
            frontend::execute("", 1, &mut request).unwrap();
        }
        frontend::execute("", 0, &mut request).unwrap();
    }
    frontend::sync(&mut request);
    request
}

/// The messages up to one ReadyForQuery message.
#[derive(Debug, Default, PartialEq)]
pub struct Answer {
    /// The rows and the command tag of each statement that succeeded.
    pub results: Vec<String>,
    /// The type of each message but the asynchronous ones, with the columns of a RowDescription.
    pub messages: Vec<String>,
    /// The SQLSTATE, and the name of the violated constraint if there is one.
    pub error: Option<String>,
    pub transaction_status: char,
    /// The last value that a ParameterStatus message of the connection has reported.
    pub time_zone: String,
}

impl Answer {
    /// Removes those messages of the failed statement that depend on how early its error is found.
    fn remove_optional_messages(&mut self) {
        // Each request in the extended protocol starts with a Close message.
        let is_simple = self.messages[0] != "3";
        let last_result = self.messages.iter().rposition(|message| message == "C");
        let mut messages = self
            .messages
            .split_off(last_result.map_or(0, |index| index + 1));
        let has_rows = messages.iter().any(|message| message == "D");
        let is_cursor_missing = self.error.as_deref() == Some("34000");
        messages.retain(|message| match &message[..1] {
            // The endpoint acknowledges Parse and Bind before the backend has seen them.
            "1" | "2" => false,
            // A server describes a simple query's RETURNING list only after its execution.
            "T" if is_simple => has_rows,
            // The cursors of a committed block are closed only when the next block begins.
            "T" | "n" => is_simple || !is_cursor_missing,
            _ => true,
        });
        self.messages.extend(messages);
    }
}

/// Returns `None` if `bytes` has no ReadyForQuery message. `time_zone` is the previous answer's.
pub fn decode_answer(bytes: &[u8], time_zone: &str) -> Option<Answer> {
    let (mut buffer, mut rows) = (BytesMut::from(bytes), String::new());
    let mut answer = Answer {
        time_zone: time_zone.to_owned(),
        ..Answer::default()
    };
    loop {
        let tag = char::from(*buffer.first()?);
        let message = Message::parse(&mut buffer).unwrap()?;
        if !"ANS".contains(tag) {
            answer.messages.push(describe_message(tag, &message));
        }
        match message {
            Message::DataRow(row) => {
                for range in row.ranges().iterator().map(Result::unwrap) {
                    let value = range.map_or(&b"NULL"[..], |range| &row.buffer()[range]);
                    rows += &format!("{}|", value.escape_ascii());
                }
            }
            Message::CommandComplete(body) => {
                let result = std::mem::take(&mut rows) + body.tag().unwrap();
                answer.results.push(result);
            }
            Message::ErrorResponse(body) => {
                let fields = body.fields().iterator().map(Result::unwrap);
                let values = fields
                    .filter(|field| b"Cn".contains(&field.type_()))
                    .map(|field| field.value_bytes().escape_ascii().to_string());
                answer.error = Some(Vec::from_iter(values).join(" "));
                answer.remove_optional_messages();
            }
            Message::ParameterStatus(body) if body.name().unwrap() == "TimeZone" => {
                answer.time_zone = body.value().unwrap().to_owned();
            }
            Message::ReadyForQuery(body) => {
                answer.transaction_status = body.status().into();
                return Some(answer);
            }
            _ => {}
        }
    }
}

fn describe_message(tag: char, message: &Message) -> String {
    let mut text = tag.to_string();
    if let Message::RowDescription(body) = message {
        for field in body.fields().iterator().map(Result::unwrap) {
            text += &format!(" {}:{}:{}", field.name(), field.type_oid(), field.format());
        }
    }
    text
}

pub struct PlainSession {
    stream: TcpStream,
    pub time_zone: String,
}

impl PlainSession {
    /// `options` is the handshake's parameter of that name, and must set `time_zone`.
    pub async fn open_session(
        cluster: &Cluster,
        role_name: &str,
        options: &str,
        time_zone: &str,
    ) -> Self {
        let mut config: Config = cluster.database_url.parse().unwrap();
        let address = ("127.0.0.1", config.get_ports()[0]);
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.set_nodelay(true).unwrap();
        // The driver only authenticates. It sends nothing more unless its connection is polled.
        config.user(role_name).password(role_name).options(options);
        let handshake = config.connect_raw(&mut stream, NoTls);
        drop(handshake.await.unwrap());
        let time_zone = time_zone.to_owned();
        Self { stream, time_zone }
    }

    pub async fn send_request(&mut self, request: &[u8]) -> Answer {
        self.stream.write_all(request).await.unwrap();
        let mut bytes = Vec::with_capacity(4096);
        loop {
            let byte_count = self.stream.read_buf(&mut bytes).await.unwrap();
            assert_ne!(byte_count, 0, "the server has closed the session");
            if let Some(answer) = decode_answer(&bytes, &self.time_zone) {
                self.time_zone.clone_from(&answer.time_zone);
                return answer;
            }
        }
    }

    /// Has the effect of a new connection, which costs much more.
    pub async fn reset_session(&mut self) {
        for text in ["ROLLBACK", "DISCARD ALL"] {
            let request = encode_request(Protocol::Simple, &[text]);
            assert_eq!(self.send_request(&request).await.error, None);
        }
    }
}
