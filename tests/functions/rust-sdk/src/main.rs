//! Runs the operation that each request names. `FAILING_PHASE` makes one phase fail, and
//! `HANGING_PHASE` makes one hang.

use std::io::{Read, Write};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::Duration;

use clonesafe_sdk::rand_core::Rng;
use clonesafe_sdk::{Context, Error, Function, Ledger, PeriodicTimer, WorkerRng};
use clonesafe_sdk::{MessageOptions, Outbox, derive_id};
use clonesafe_sdk::{generate_id, generate_nonce, get_credential, get_identity};
use serde_json::{Value, json};

#[derive(serde::Deserialize)]
enum Operation {
    GetEvents,
    UseStoredHandles,
    Fork,
    ReturnInChild,
    CountTicks,
    StageFromThreads { thread_count: usize },
    StageAndFail,
    StageMessages,
    StageAndPanic { secret: String },
}

struct State {
    events: Vec<&'static str>,
    generator: WorkerRng,
    ledger: Ledger,
    outbox: Outbox,
    image_credential: String,
    hook_generation: u64,
    hourly_timer: Option<PeriodicTimer>,
    /// A thread of the image, which answers each message with an SDK random value.
    image_thread: (Sender<()>, Receiver<u64>),
}

fn main() -> Result<(), Error> {
    Function::init(initialize_state)?
        .before_checkpoint(|state| record_event(state, "before_checkpoint_1"))
        .before_checkpoint(|state| record_event(state, "before_checkpoint_2"))
        .after_restore(|state| record_event(state, "after_restore_1"))
        .after_restore(|state| {
            state.hook_generation = get_identity()?.generation;
            record_event(state, "after_restore_2")
        })
        .run_async(run_operation)
}

fn initialize_state() -> Result<State, Error> {
    let (request_sender, requests) = mpsc::channel();
    let (value_sender, values) = mpsc::channel();
    thread::spawn(move || {
        (requests.iter()).try_for_each(|()| value_sender.send(WorkerRng.next_u64()))
    });
    request_sender.send(())?;
    values.recv()?;
    let mut state = State {
        events: Vec::new(),
        generator: WorkerRng,
        outbox: Outbox::connect(1)?,
        ledger: Ledger::connect(4)?,
        image_credential: get_credential()?.expose_secret().to_owned(),
        hook_generation: 0,
        hourly_timer: Some(PeriodicTimer::new(Duration::from_hours(1))),
        image_thread: (request_sender, values),
    };
    state.generator.next_u64();
    record_event(&mut state, "init")?;
    Ok(state)
}

fn record_event(state: &mut State, event: &'static str) -> Result<(), Error> {
    if std::env::var("FAILING_PHASE").as_deref() == Ok(event) {
        return Err(format!("{event} failed on purpose").into());
    }
    while std::env::var("HANGING_PHASE").as_deref() == Ok(event) {
        thread::park();
    }
    state.events.push(event);
    Ok(())
}

async fn run_operation(
    state: &mut State,
    operation: Operation,
    context: &Context,
) -> Result<Value, Error> {
    let ledger = &state.ledger;
    match operation {
        Operation::GetEvents => {
            tokio::spawn(tokio::time::sleep(Duration::from_millis(1))).await?;
            Ok(json!(state.events))
        }
        Operation::UseStoredHandles => {
            state.image_thread.0.send(())?;
            Ok(json!({
                "random_values": [state.generator.next_u64(), state.image_thread.1.recv()?],
                "has_new_credential": get_credential()?.expose_secret() != state.image_credential,
                "hook_generation": state.hook_generation,
                "request_id": context.request_id,
                "caller": context.caller,
            }))
        }
        Operation::CountTicks => {
            let mut timer = state.hourly_timer.take().ok_or("the timer is in use")?;
            let (sender, ticks) = mpsc::channel();
            thread::spawn(move || {
                for _ in 0..10 {
                    timer.wait_for_tick();
                    let _ = sender.send(());
                }
            });
            ticks.recv()?;
            let receive_tick = || ticks.recv_timeout(Duration::from_millis(200)).ok();
            Ok(json!(1 + std::iter::from_fn(receive_tick).count()))
        }
        Operation::Fork => Ok(json!([
            sample_in_child()?,
            sample_in_child()?,
            sample_sdk()
        ])),
        Operation::ReturnInChild => {
            // SAFETY: The child takes no lock that another thread holds.
            let child_id = unsafe { libc::fork() };
            if child_id == 0 {
                return Ok("child".into());
            }
            // SAFETY: `waitpid` accepts a null pointer for the status.
            unsafe { libc::waitpid(child_id, std::ptr::null_mut(), 0) };
            Ok("parent".into())
        }
        Operation::StageFromThreads { thread_count } => thread::scope(|scope| {
            let threads: Vec<_> = (0..thread_count)
                .map(|index| scope.spawn(move || ledger.stage_entries(context, &[index])))
                .collect();
            for thread in threads {
                thread.join().expect("staging does not panic")?;
            }
            Ok(json!({}))
        }),
        Operation::StageMessages => {
            let outbox = &state.outbox;
            outbox.stage_call(context, "void", &json!({"label": 1}), MessageOptions::new())?;
            outbox.stage_cancellation(context, "void", "cancelled")?;
            let options = MessageOptions::new()
                .request_id(derive_id(context, "é"))
                .delay(Duration::from_mins(10));
            let request_id = outbox.stage_call(context, "void", &json!({"label": 2}), options)?;
            Ok(request_id.into())
        }
        Operation::StageAndFail => {
            ledger.stage_entries(context, &[0])?;
            Err("failed on purpose".into())
        }
        Operation::StageAndPanic { secret } => {
            state.events.push("half_done");
            ledger.stage_entries(context, &[0])?;
            panic!("cannot process {secret}")
        }
    }
}

fn sample_sdk() -> Value {
    json!({
        "random": WorkerRng.next_u64(),
        "has_id": generate_id().is_ok(),
        "has_nonce": generate_nonce().is_ok(),
    })
}

fn sample_in_child() -> Result<Value, Error> {
    let (mut reader, mut writer) = std::io::pipe()?;
    // SAFETY: The child takes no lock but the allocator's, which glibc releases in `fork`.
    let child_id = unsafe { libc::fork() };
    if child_id == 0 {
        let result = write!(writer, "{}", sample_sdk());
        // SAFETY: `_exit` runs no destructor of the parent's state.
        unsafe { libc::_exit(i32::from(result.is_err())) }
    }
    drop(writer);
    let mut output = String::new();
    reader.read_to_string(&mut output)?;
    Ok(serde_json::from_str(&output)?)
}
