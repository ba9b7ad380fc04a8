//! Returns a report of each execution, and stages the same bytes in the ledger.
//!
//! With `HOOK_FAILURE_PERCENT`, that share of workers reports a failed restore hook and then asks
//! for a request anyway. The host must never deliver one.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use clonesafe_sdk::{
    Context, Error, Function, Ledger, fill_random, generate_id, generate_nonce, get_credential,
    get_identity,
};
use serde::{Deserialize, Serialize};
use serde_json::json;

/// Long enough for the gateway to hedge.
const SLOW_HANDLER_DURATION: Duration = Duration::from_millis(300);

#[derive(Deserialize)]
struct Request {
    variant: u8,
    behavior: Behavior,
    entry_count: u8,
}

/// `Sometimes` is half of the executions, so that concurrent ones of a request disagree.
#[derive(Deserialize)]
enum Behavior {
    Succeed,
    Fail,
    SometimesFail,
    SometimesCrash,
    SometimesSlow,
}

#[derive(Serialize)]
pub struct Report {
    request_id: String,
    variant: u8,
    /// The deployment's `RELEASE`, which identifies its version.
    release: u16,
    /// The index of a counter in the function's own table, and its new value.
    pub increment: Option<(i32, i64)>,
    pub id: String,
    /// Repeats only if both the request ID and `id` do.
    execution_key: String,
    nonce: String,
    random: String,
    library_random: String,
    generation: u64,
    worker_id: String,
    invocation_index: u64,
    #[serde(flatten)]
    restore: Restore,
}

/// What the restore hook observed. The image holds the default value.
#[derive(Clone, Default, Serialize)]
struct Restore {
    /// The generation under which the hook finished without a failure.
    hook_generation: u64,
    resumed_at_us: u64,
    host_id: String,
    epoch: u64,
    slot_index: u32,
}

type WriteRows = Box<dyn FnMut(&mut Report) -> Result<(), Error> + Send>;

struct State {
    write_rows: WriteRows,
    key_suffix: String,
    release: u16,
    ledger: Ledger,
    hook_failure_percent: u8,
    restore: Restore,
    invocation_count: u64,
}

fn initialize_state(write_rows: WriteRows) -> Result<State, Error> {
    // Puts a seeded generator into the image.
    fastrand::u128(..);
    let percent_text = std::env::var("HOOK_FAILURE_PERCENT");
    Ok(State {
        write_rows,
        key_suffix: std::env::var("KEY_SUFFIX").unwrap_or_default(),
        release: std::env::var("RELEASE").as_deref().unwrap_or("0").parse()?,
        ledger: Ledger::connect(1)?,
        hook_failure_percent: percent_text.as_deref().unwrap_or("0").parse()?,
        restore: Restore::default(),
        invocation_count: 0,
    })
}

fn run_restore_hook(state: &mut State) -> Result<(), Error> {
    let resumed_at = SystemTime::now().duration_since(UNIX_EPOCH)?;
    let credential = get_credential()?;
    let fields: Vec<&str> = credential.expose_secret().splitn(9, '.').collect();
    let [_, _, _, _, epoch, slot_index, _, _, host_id] = fields[..] else {
        return Err("the credential does not have 9 fields".into());
    };
    state.restore = Restore {
        hook_generation: 0,
        resumed_at_us: resumed_at.as_micros().try_into()?,
        host_id: host_id.to_owned(),
        epoch: epoch.parse()?,
        slot_index: slot_index.parse()?,
    };
    if fastrand::u8(..100) < state.hook_failure_percent {
        return report_restore_error();
    }
    state.restore.hook_generation = get_identity()?.generation;
    Ok(())
}

/// Makes the call without the SDK, which would exit after it.
fn report_restore_error() -> Result<(), Error> {
    let mut stream = TcpStream::connect(std::env::var("AWS_LAMBDA_RUNTIME_API")?)?;
    stream.write_all(
        b"POST /2018-06-01/runtime/restore/error HTTP/1.1\r\n\
          Host: localhost\r\nContent-Length: 2\r\n\r\n{}",
    )?;
    // Calls on two connections have no order, so the next one waits for this response.
    stream.read_exact(&mut [0])?;
    Ok(())
}

fn format_hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn handle_request(state: &mut State, request: Request, context: &Context) -> Result<Report, Error> {
    let identity = get_identity()?;
    let mut random = [0; 16];
    fill_random(&mut random);
    let id = generate_id()?.to_string();
    let mut report = Report {
        request_id: context.request_id.to_string(),
        variant: request.variant,
        release: state.release,
        increment: None,
        execution_key: format!("{}/{id}{}", context.request_id, state.key_suffix),
        id,
        nonce: format_hex(&generate_nonce()?),
        random: format_hex(&random),
        library_random: format!("{:032x}", fastrand::u128(..)),
        generation: identity.generation,
        worker_id: identity.worker_id.to_string(),
        invocation_index: state.invocation_count,
        restore: state.restore.clone(),
    };
    state.invocation_count += 1;
    (state.write_rows)(&mut report)?;

    // Staged before any failure, so that a failed execution has entries that must not commit.
    let mut entries = vec![json!({"id": report.id, "response": serde_json::to_string(&report)?})];
    entries.resize(request.entry_count.into(), json!({"id": report.id}));
    state.ledger.stage_entries(context, &entries)?;

    match (request.behavior, fastrand::bool()) {
        (Behavior::Fail, _) | (Behavior::SometimesFail, true) => {
            return Err("the request asked for a failure".into());
        }
        (Behavior::SometimesCrash, true) => std::process::exit(1),
        (Behavior::SometimesSlow, true) => std::thread::sleep(SLOW_HANDLER_DURATION),
        _ => {}
    }
    Ok(report)
}

/// `initialize_writer` returns the function that each execution calls before it stages its entries.
pub fn run_function<Writer>(initialize_writer: fn() -> Result<Writer, Error>) -> Result<(), Error>
where
    Writer: FnMut(&mut Report) -> Result<(), Error> + Send + 'static,
{
    Function::init(move || initialize_state(Box::new(initialize_writer()?)))?
        .after_restore(run_restore_hook)
        .run(handle_request)
}
