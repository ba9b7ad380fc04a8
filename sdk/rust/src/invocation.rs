//! The invocation loop.

use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::connection::{Request, Response};
use crate::credential::accept_credential;
use crate::identifiers::are_nonces_exhausted;
use crate::json::encode_json;
use crate::payload::parse_payload;
use crate::pool::call_host;
use crate::{Error, SdkError};

const RUNTIME_PATH: &str = "/2018-06-01/runtime";
const PANIC_ERROR_TYPE: &str = "Function.Panic";

thread_local! {
    static PANIC_DESCRIPTION: Cell<String> = const { Cell::new(String::new()) };
}

/// The running invocation.
#[derive(Clone, Debug)]
pub struct Context {
    /// The client's idempotency key. Every retry of the request has the same one.
    pub request_id: String,
    /// The caller of the client's credential. `None` for the API token and for a probe.
    pub caller: Option<String>,
    /// Whether `deploy` has sent the request. A probe commits nothing.
    pub is_probe: bool,
    /// The W3C trace context for the handler's spans, if the request has a trace.
    pub traceparent: Option<String>,
    /// When the host stops this invocation.
    pub deadline: SystemTime,
    pub(crate) execution_id: String,
    pub(crate) function_name: String,
}

impl Context {
    pub(crate) fn parse(response: &Response) -> Result<Self, SdkError> {
        const DEADLINE_HEADER: &str = "Lambda-Runtime-Deadline-Ms";
        let deadline_ms = (response.require_header(DEADLINE_HEADER)?.parse())
            .map_err(|_| SdkError::InvalidResponse(DEADLINE_HEADER))?;
        let function_arn = response.require_header("Lambda-Runtime-Invoked-Function-Arn")?;
        Ok(Self {
            function_name: function_arn.split(':').nth(6).unwrap_or_default().into(),
            request_id: response.require_header("Clonesafe-Request-Id")?.into(),
            caller: response.find_header("Clonesafe-Caller").map(String::from),
            is_probe: response.find_header("Clonesafe-Probe").is_some(),
            traceparent: response.find_header("traceparent").map(String::from),
            deadline: UNIX_EPOCH + Duration::from_millis(deadline_ms),
            execution_id: (response.require_header("Lambda-Runtime-Aws-Request-Id")?).into(),
        })
    }
}

/// A failure of the function's code, in the form that the Runtime API takes.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub(crate) struct Failure {
    error_type: &'static str,
    message: String,
}

impl Failure {
    /// Sends the failure to `POST {resource}/error`.
    pub(crate) fn report_to_host(&self, resource: &str) -> Result<Response, SdkError> {
        let path = format!("{RUNTIME_PATH}/{resource}/error");
        let body = serde_json::json!({"errorType": self.error_type, "errorMessage": self.message});
        call_host(
            &Request::create_post(&path, body.to_string().as_bytes())
                .with_header("Lambda-Runtime-Function-Error-Type", self.error_type),
        )
    }
}

/// Runs the function's code, and turns its error or its panic into a [`Failure`].
pub(crate) fn catch_failure<T>(
    error_type: &'static str,
    operation: impl FnOnce() -> Result<T, Error>,
) -> Result<T, Failure> {
    match panic::catch_unwind(AssertUnwindSafe(operation)) {
        Ok(result) => result.map_err(|error| Failure {
            error_type,
            message: error.to_string(),
        }),
        Err(_) => Err(Failure {
            error_type: PANIC_ERROR_TYPE,
            message: format!("the function panicked{}", PANIC_DESCRIPTION.take()),
        }),
    }
}

/// Installs a panic hook that records the location. With `hide_values` it also keeps a formatted
/// message out of the log: `unwrap` and a failed string slice both quote data.
pub(crate) fn install_panic_hook(hide_values: bool) {
    let previous_hook = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        let location = info.location().map(|location| format!(" at {location}"));
        let literal = (info.payload().downcast_ref::<&str>()).map(|text| format!(": {text}"));
        let description: String = location.into_iter().chain(literal).collect();
        if hide_values {
            eprintln!("panicked{description}; deploy with RUST_BACKTRACE=1 for details");
        } else {
            previous_hook(info);
        }
        // The key is unavailable only while the thread exits, and then nothing reads it.
        let _ = PANIC_DESCRIPTION.try_with(|cell| cell.set(description));
    }));
}

/// Returns the body of the response.
pub(crate) fn call_handler<Input: DeserializeOwned, Output: Serialize>(
    payload: &[u8],
    handler: impl FnOnce(Input) -> Result<Output, Error>,
) -> Result<Vec<u8>, Failure> {
    let input = catch_failure("Function.InvalidPayload", || Ok(parse_payload(payload)?))?;
    catch_failure("Function.Error", || Ok(encode_json(&handler(input)?)?))
}

/// Answers requests until the worker must be replaced.
pub(crate) fn serve_invocations<Input: DeserializeOwned, Output: Serialize>(
    mut handler: impl FnMut(Input, &Context) -> Result<Output, Error>,
) -> Result<(), Error> {
    let mut next_event = None;
    while next_event.is_some() || !are_nonces_exhausted() {
        let event = match next_event.take() {
            Some(event) => event,
            None => call_host(&Request::create_get("/2018-06-01/runtime/invocation/next"))?,
        };
        accept_credential(&event);
        let context = Context::parse(&event)?;
        let process_id = std::process::id();
        let outcome = call_handler(event.get_body(), |input| handler(input, &context));
        // A forked child that returns from the handler must not answer in its parent's place.
        if std::process::id() != process_id {
            // SAFETY: `_exit` has no precondition. It runs no destructor of the parent's state.
            #[allow(unsafe_code)]
            unsafe {
                libc::_exit(i32::from(outcome.is_err()))
            };
        }
        let resource = format!("invocation/{}", context.execution_id);
        let delivery = match &outcome {
            Ok(body) => {
                let requests_next = !are_nonces_exhausted();
                let path = format!("{RUNTIME_PATH}/{resource}/response?next={requests_next}");
                call_host(&Request::create_post(&path, body))
            }
            Err(failure) => failure.report_to_host(&resource),
        };
        match delivery {
            Ok(response) if response.status == 200 => next_event = Some(response),
            // The host has answered the client itself, for example about an oversized response.
            Ok(_) | Err(SdkError::Refused { .. }) => {}
            Err(error) => return Err(error.into()),
        }
        // A panic can leave the state half updated. A new worker has the image's intact state.
        if let Err(failure) = outcome
            && failure.error_type == PANIC_ERROR_TYPE
        {
            return Err(failure.into());
        }
    }
    Err(SdkError::CounterOverflow("nonce").into())
}
