//! Answers the SDK's calls in a unit test, with the limits of a real host.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use serde_json::{Value, json};

use crate::SdkError;
use crate::connection::Response;
use crate::generation_page::write_test_generation;

const MAX_ENTRY_COUNT: usize = 1000;
const MAX_MESSAGE_COUNT: usize = 100;
const MAX_STAGED_BYTES: usize = 1024 * 1024;
const MAX_DELAY_SECONDS: f64 = 90.0 * 86400.0;

/// Tests run on several threads, and a process has one generation. So one worker runs at a time.
static TURN: Mutex<()> = Mutex::new(());
static ACTIVE_HOST: Mutex<Option<TestHost>> = Mutex::new(None);

#[derive(Clone, Default)]
pub(super) struct TestHost {
    pub generation: u64,
    pub secrets: HashMap<String, String>,
    /// Empty outside an invocation.
    pub execution_id: String,
    pub entries: Vec<Value>,
    pub messages: Vec<Value>,
}

fn acquire_lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub(super) fn is_valid_identifier(text: &str) -> bool {
    (1..=255).contains(&text.len()) && text.bytes().all(|byte| byte.is_ascii_graphic())
}

fn refuse_call<T>(status: u16, message: impl ToString) -> Result<T, SdkError> {
    let message = message.to_string();
    Err(SdkError::Refused { status, message })
}

pub(crate) fn answer_call(path: &str, body: &[u8]) -> Result<Response, SdkError> {
    let mut host = acquire_lock(&ACTIVE_HOST);
    let Some(host) = host.as_mut() else {
        return refuse_call(400, "no testing::Worker is running a hook or a handler");
    };
    let document = match Vec::from_iter(path.split('/').skip(3))[..] {
        ["credential"] => json!({"credential": "test"}),
        ["secrets", name] => match host.secrets.get(name) {
            Some(value) => json!({"value": value, "version": 1}),
            None => return refuse_call(404, format!("the Worker's secrets lack {name}")),
        },
        ["invocation", id, _] if id != host.execution_id => {
            return refuse_call(409, "the context's invocation is not running");
        }
        ["invocation", ..] => host.stage_document(body).map(|()| json!({}))?,
        _ => json!({}),
    };
    create_response("", &document.to_string())
}

pub(super) fn create_response(headers: &str, body: &str) -> Result<Response, SdkError> {
    let message = format!(
        "HTTP/1.1 200 OK\r\n{headers}Content-Length: {}\r\n\r\n{body}",
        body.len()
    );
    Response::read_from(&mut message.as_bytes())
}

impl TestHost {
    /// Returns the result of `operation`, and this host with what that has staged.
    pub fn serve_during<T>(self, operation: impl FnOnce() -> T) -> (T, Self) {
        let _turn = acquire_lock(&TURN);
        write_test_generation(self.generation);
        *acquire_lock(&ACTIVE_HOST) = Some(self);
        (
            operation(),
            acquire_lock(&ACTIVE_HOST).take().unwrap_or_default(),
        )
    }

    /// `body` is an array of entries, or one message.
    fn stage_document(&mut self, body: &[u8]) -> Result<(), SdkError> {
        match serde_json::from_slice(body).or_else(|error| refuse_call(400, error))? {
            Value::Array(mut entries) => {
                check_limits(
                    "entries",
                    MAX_ENTRY_COUNT,
                    self.entries.iter().chain(&entries),
                )?;
                self.entries.append(&mut entries);
            }
            message => {
                if !message["request_id"]
                    .as_str()
                    .is_some_and(is_valid_identifier)
                {
                    return refuse_call(
                        400,
                        "request_id must have 1 to 255 visible ASCII characters",
                    );
                }
                if message.get("endpoint").is_some() && !is_valid_webhook(&message) {
                    return refuse_call(
                        400,
                        "endpoint_name must match [A-Za-z0-9_-]{1,64}, and request_id have no period",
                    );
                }
                if message["delay_seconds"].as_f64() > Some(MAX_DELAY_SECONDS) {
                    return refuse_call(400, "the delay must be at most 90 days");
                }
                let payloads = self
                    .messages
                    .iter()
                    .chain([&message])
                    .map(|staged| &staged["payload"]);
                check_limits("messages", MAX_MESSAGE_COUNT, payloads)?;
                self.messages.push(message);
            }
        }
        Ok(())
    }
}

fn check_limits<'a>(
    name: &str,
    max_count: usize,
    values: impl Iterator<Item = &'a Value>,
) -> Result<(), SdkError> {
    let lengths = Vec::from_iter(values.map(|value| value.to_string().len()));
    if lengths.len() <= max_count && lengths.iter().sum::<usize>() <= MAX_STAGED_BYTES {
        return Ok(());
    }
    refuse_call(
        413,
        format!("one invocation can stage {max_count} {name} and {MAX_STAGED_BYTES} bytes"),
    )
}

fn is_valid_webhook(message: &Value) -> bool {
    let [name, request_id] =
        ["endpoint", "request_id"].map(|key| message[key].as_str().unwrap_or_default());
    let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
    (1..=64).contains(&name.len()) && name.bytes().all(is_name_byte) && !request_id.contains('.')
}
