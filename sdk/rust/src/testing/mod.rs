//! Tests a function in the test's own process, without a cluster.
//!
//! ```
//! use clonesafe_sdk::testing::{Attempt, Worker};
//! use clonesafe_sdk::{Context, Error, Function, Ledger};
//!
//! fn create_function() -> Result<Function<Ledger>, Error> {
//!     Function::init(|| Ok(Ledger::connect(1)?))
//! }
//!
//! fn post_amount(ledger: &mut Ledger, amount: i64, context: &Context) -> Result<(), Error> {
//!     Ok(ledger.stage_entries(context, &[-amount, amount])?)
//! }
//!
//! let mut worker = Worker::start_function(create_function, post_amount, &[])?;
//! let result = worker.invoke_handler(&1250, Attempt::new("order-17"))?;
//! assert!(result.is_committed && result.entries == [-1250, 1250]);
//! # Ok::<(), Error>(())
//! ```

mod host;
mod output;

use std::collections::HashMap;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

pub(crate) use self::host::answer_call;
use self::host::{TestHost, create_response, is_valid_identifier};
use self::output::{find_error_status, has_null_character};
use crate::identity::attach_to_test_page;
use crate::invocation::{Failure, call_handler};
use crate::json::encode_json;
use crate::{Context, Error, Function};

const MAX_PAYLOAD_BYTES: usize = 6 * 1024 * 1024;
const FUNCTION_ARN: &str = "arn:aws:lambda:local:000000000000:function:test";
const HANDLER_TIMEOUT: Duration = Duration::from_secs(5);

type Handler = Box<dyn FnMut(&[u8], &Context) -> Result<Vec<u8>, Failure>>;

/// The options of one attempt.
#[derive(Clone, Copy, Debug)]
pub struct Attempt<'a> {
    /// The idempotency key.
    pub request_id: &'a str,
    /// As in [`Context`].
    pub caller: Option<&'a str>,
    /// As in [`Context`]. A probe commits nothing.
    pub is_probe: bool,
    /// As in [`Context`].
    pub traceparent: Option<&'a str>,
    /// All executions but the last are discarded, as after a crash or a hedge.
    pub execution_count: u32,
}

impl<'a> Attempt<'a> {
    /// One execution, without a caller.
    pub fn new(request_id: &'a str) -> Self {
        Self {
            request_id,
            caller: None,
            is_probe: false,
            traceparent: None,
            execution_count: 1,
        }
    }

    fn create_context(self) -> Result<Context, Error> {
        let deadline_ms = (UNIX_EPOCH.elapsed()? + HANDLER_TIMEOUT)
            .as_millis()
            .to_string();
        let execution_id = allocate_number().to_string();
        let headers = [
            ("Clonesafe-Request-Id", Some(self.request_id)),
            ("Clonesafe-Caller", self.caller),
            ("Clonesafe-Probe", self.is_probe.then_some("true")),
            ("traceparent", self.traceparent),
            ("Lambda-Runtime-Aws-Request-Id", Some(&execution_id)),
            ("Lambda-Runtime-Deadline-Ms", Some(&deadline_ms)),
            ("Lambda-Runtime-Invoked-Function-Arn", Some(FUNCTION_ARN)),
        ];
        let lines = headers
            .into_iter()
            .filter_map(|(name, value)| Some(format!("{name}: {}\r\n", value?)));
        Ok(Context::parse(&create_response(
            &String::from_iter(lines),
            "",
        )?)?)
    }
}

/// The outcome of one attempt.
#[derive(Clone, Debug, Default)]
#[non_exhaustive]
pub struct AttemptResult {
    /// The handler's output, or null after an error.
    pub response: Value,
    /// The message of a function error, or of a conflict with the request ID's commit.
    pub error: Option<String>,
    /// Whether `response` is the request ID's committed one.
    pub is_committed: bool,
    /// Whether an earlier attempt produced `response`.
    pub is_replayed: bool,
    /// The entries that this attempt has committed, so a replay has none.
    pub entries: Vec<Value>,
    /// The same for staged calls and cancellations.
    pub messages: Vec<Value>,
}

impl AttemptResult {
    fn from_error(error: impl ToString) -> Self {
        Self {
            error: Some(error.to_string()),
            ..Self::default()
        }
    }
}

struct Commit {
    caller: Option<String>,
    payload: Value,
    response: Value,
}

impl Commit {
    fn replay_response(&self, caller: Option<&str>, payload: &Value) -> AttemptResult {
        if self
            .caller
            .as_deref()
            .zip(caller)
            .is_some_and(|(stored, caller)| stored != caller)
        {
            return AttemptResult::from_error("the request ID is committed by another caller");
        }
        if self.payload != *payload {
            return AttemptResult::from_error("the request ID is committed with another payload");
        }
        AttemptResult {
            response: self.response.clone(),
            is_committed: true,
            is_replayed: true,
            ..AttemptResult::default()
        }
    }
}

/// A function named `test` whose hooks have run. It remembers the request IDs that it commits.
pub struct Worker {
    /// As under the manifest's `[http]`. The default is 402.
    pub commit_statuses: Vec<u32>,
    host: TestHost,
    handler: Handler,
    commits: HashMap<String, Commit>,
}

/// Returns a generation or an execution's ID.
fn allocate_number() -> u64 {
    static NEXT_NUMBER: LazyLock<AtomicU64> = LazyLock::new(|| {
        AtomicU64::new(UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64)
    });
    NEXT_NUMBER.fetch_add(1, Ordering::Relaxed)
}

impl Worker {
    /// Initializes the function and runs its hooks. `handler` is the argument of [`Function::run`],
    /// and `secrets` has names and values.
    pub fn start_function<State: Send + 'static, Input: DeserializeOwned, Output: Serialize>(
        create_function: impl FnOnce() -> Result<Function<State>, Error>,
        mut handler: impl FnMut(&mut State, Input, &Context) -> Result<Output, Error> + 'static,
        secrets: &[(&str, &str)],
    ) -> Result<Self, Error> {
        if !attach_to_test_page() {
            return Err("testing::Worker cannot run in a deployed function".into());
        }
        let create_host = || TestHost {
            generation: allocate_number(),
            secrets: secrets
                .iter()
                .map(|&(name, value)| (name.into(), value.into()))
                .collect(),
            ..TestHost::default()
        };
        let (function, _) = create_host().serve_during(|| {
            let mut function = create_function()?;
            function.run_before_checkpoint_hooks().map(|()| function)
        });
        let mut function = function?;
        let (result, host) = create_host().serve_during(|| function.run_after_restore_hooks());
        result?;
        let handler = move |payload: &[u8], context: &Context| {
            call_handler(payload, |input| {
                handler(&mut function.state, input, context)
            })
        };
        Ok(Self {
            commit_statuses: vec![402],
            host,
            handler: Box::new(handler),
            commits: HashMap::new(),
        })
    }

    /// Makes one attempt. It fails only for arguments that a gateway would refuse.
    pub fn invoke_handler(
        &mut self,
        payload: &impl Serialize,
        attempt: Attempt<'_>,
    ) -> Result<AttemptResult, Error> {
        let texts = [
            Some(attempt.request_id),
            attempt.caller,
            attempt.traceparent,
        ];
        if !texts.into_iter().flatten().all(is_valid_identifier) {
            return Err(
                "request_id, caller and traceparent must have 1 to 255 visible ASCII characters"
                    .into(),
            );
        }
        if attempt.execution_count == 0 {
            return Err("execution_count is 0, expected at least 1".into());
        }
        let json = encode_json(payload)?;
        let payload = parse_bounded_json("payload", &json)?;
        if let Some(commit) = self
            .commits
            .get(attempt.request_id)
            .filter(|_| !attempt.is_probe)
        {
            return Ok(commit.replay_response(attempt.caller, &payload));
        }
        for _ in 1..attempt.execution_count {
            let _ = self.run_execution(&json, attempt);
        }
        let result = self
            .run_execution(&json, attempt)
            .unwrap_or_else(AttemptResult::from_error);
        if result.is_committed {
            let (caller, response) = (attempt.caller.map(String::from), result.response.clone());
            self.commits.insert(
                attempt.request_id.into(),
                Commit {
                    caller,
                    payload,
                    response,
                },
            );
        }
        Ok(result)
    }

    fn run_execution(
        &mut self,
        payload: &[u8],
        attempt: Attempt<'_>,
    ) -> Result<AttemptResult, Error> {
        let context = attempt.create_context()?;
        let host = TestHost {
            execution_id: context.execution_id.clone(),
            ..self.host.clone()
        };
        let (body, host) = host.serve_during(|| (self.handler)(payload, &context));
        let mut result = AttemptResult {
            response: parse_bounded_json("response", &body?)?,
            ..AttemptResult::default()
        };
        let event = parse_bounded_json("payload", payload)?;
        if let Some(status) = find_error_status(&event, &result.response, &self.commit_statuses) {
            result.error = Some(format!("HTTP status {status} does not commit"));
        } else if host.entries.iter().any(has_null_character) {
            return Err("an entry cannot have U+0000".into());
        } else if !attempt.is_probe {
            (result.is_committed, result.entries, result.messages) =
                (true, host.entries, host.messages);
        }
        Ok(result)
    }
}

fn parse_bounded_json(name: &str, json: &[u8]) -> Result<Value, Error> {
    match json.len() {
        ..=MAX_PAYLOAD_BYTES => Ok(serde_json::from_slice(json)?),
        length => Err(format!(
            "the {name} has {length} bytes, expected at most {MAX_PAYLOAD_BYTES}"
        )
        .into()),
    }
}
