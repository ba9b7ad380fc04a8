//! `testing::Worker`, as a function's own tests use it.

use std::sync::mpsc;
use std::thread;

use clonesafe_sdk::testing::{Attempt, Worker};
use clonesafe_sdk::{
    Context, Error, Function, Ledger, MessageOptions, Outbox, generate_id, get_identity, get_secret,
};
use serde_json::{Value, json};

struct State {
    ledger: Ledger,
    hook_generations: Vec<u64>,
}

fn record_generation(state: &mut State) -> Result<(), Error> {
    state.hook_generations.push(get_identity()?.generation);
    Ok(())
}

fn create_function() -> Result<Function<State>, Error> {
    let function = Function::init(|| {
        Ok(State {
            ledger: Ledger::connect(2)?,
            hook_generations: Vec::new(),
        })
    })?;
    Ok(function
        .before_checkpoint(record_generation)
        .after_restore(record_generation))
}

fn handle_request(state: &mut State, input: Value, context: &Context) -> Result<Value, Error> {
    let entries = input["entries"].as_array().cloned().unwrap_or_default();
    let staging = thread::scope(|scope| {
        scope
            .spawn(|| state.ledger.stage_entries(context, &entries))
            .join()
    });
    staging.expect("the thread does not panic")?;
    for _ in 0..input["call_count"].as_u64().unwrap_or_default() {
        Outbox::connect(1)?.stage_call(context, "void", &1, MessageOptions::new())?;
    }
    assert!(input["panics"].is_null());
    Ok(json!({
        "id": generate_id()?,
        "statusCode": input["status"],
        "generations": [state.hook_generations[0], state.hook_generations[1], get_identity()?.generation],
        "secret": get_secret(input["secret"].as_str().unwrap_or("KEY"))?.expose_secret(),
        "padding": "x".repeat(input["padding_length"].as_u64().unwrap_or_default().try_into()?),
    }))
}

fn start_worker(secret: &str) -> Result<Worker, Error> {
    Worker::start_function(create_function, handle_request, &[("KEY", secret)])
}

#[test]
fn committed_request_id_replays_only_its_payload_and_caller() -> Result<(), Error> {
    let mut worker = start_worker("value")?;
    let payload = json!({"entries": [1, 2], "call_count": 1});
    let create_attempt = |caller| Attempt {
        caller,
        ..Attempt::new("r")
    };
    let first = worker.invoke_handler(&payload, create_attempt(Some("shop")))?;
    assert!(
        first.is_committed && !first.is_replayed && first.entries == [1, 2],
        "{first:?}"
    );
    assert_eq!(first.messages[0]["function"], "void");
    let retry = worker.invoke_handler(&payload, create_attempt(None))?;
    assert!(retry.is_replayed && retry.response == first.response && retry.entries.is_empty());
    for (payload, caller, expected) in [
        (&json!({}), "shop", "another payload"),
        (&payload, "other", "another caller"),
    ] {
        let result = worker.invoke_handler(payload, create_attempt(Some(caller)))?;
        assert!(result.error.is_some_and(|error| error.contains(expected)));
    }
    Ok(())
}

#[test]
fn failure_commits_nothing() -> Result<(), Error> {
    let mut worker = start_worker("value")?;
    for (payload, expected) in [
        (json!({"entries": [1], "secret": "OTHER"}), "lack OTHER"),
        (json!({"entries": [1], "panics": true}), "panicked"),
        (json!({"entries": vec![0; 1001]}), "1000 entries"),
        (json!({"entries": ["x".repeat(1 << 20)]}), "1048576 bytes"),
        (json!({"entries": [{"a": "\0"}]}), "U+0000"),
        (
            json!({"entries": [1], "rawPath": "/", "status": 404}),
            "status 404",
        ),
        (json!({"call_count": 101}), "100 messages"),
        (json!({"padding_length": 6 << 20}), "the response has"),
    ] {
        let result = worker.invoke_handler(&payload, Attempt::new("r"))?;
        assert!(!result.is_committed && result.entries.is_empty() && result.messages.is_empty());
        assert!(
            result.error.is_some_and(|error| error.contains(expected)),
            "{expected}"
        );
    }
    let create_failing = || Ok(create_function()?.after_restore(|_| Err("no key".into())));
    let error = Worker::start_function(create_failing, handle_request, &[]).err();
    assert_eq!(
        error.map(|error| error.to_string()).as_deref(),
        Some("no key")
    );
    Ok(())
}

#[test]
fn only_the_last_execution_commits_and_a_probe_does_not() -> Result<(), Error> {
    let (sender, contexts) = mpsc::channel();
    let handler = move |state: &mut State, input, context: &Context| {
        sender.send(context.clone())?;
        handle_request(state, input, context)
    };
    let mut worker = Worker::start_function(create_function, handler, &[("KEY", "")])?;
    let payload = json!({"entries": [1]});
    let probe = Attempt {
        is_probe: true,
        ..Attempt::new("r")
    };
    assert!(!worker.invoke_handler(&payload, probe)?.is_committed);
    let attempt = Attempt {
        execution_count: 2,
        ..Attempt::new("r")
    };
    assert_eq!(worker.invoke_handler(&payload, attempt)?.entries, [1]);
    assert!(
        contexts
            .try_iter()
            .map(|context| context.is_probe)
            .eq([true, false, false])
    );
    Ok(())
}

#[test]
fn concurrent_workers_keep_their_generations_and_secrets() -> Result<(), Error> {
    let run_worker = |secret: &'static str| -> Result<u64, Error> {
        let (mut worker, mut generations) = (start_worker(secret)?, [0; 3]);
        for index in 0..200 {
            let mut result = worker.invoke_handler(
                &json!({"entries": [secret]}),
                Attempt::new(&index.to_string()),
            )?;
            assert!(
                result.response["secret"] == secret && result.entries == [secret],
                "{result:?}"
            );
            generations = serde_json::from_value(result.response["generations"].take())?;
            assert!(generations[0] < generations[1] && generations[1] == generations[2]);
        }
        Ok(generations[2])
    };
    let threads = ["first", "second"].map(|secret| thread::spawn(move || run_worker(secret)));
    let [first, second] = threads.map(|thread| thread.join().expect("the thread does not panic"));
    assert_ne!(first?, second?);
    Ok(())
}

/// `json!` has replaced the float with `null` before the SDK gets the entry.
#[test]
#[should_panic(expected = "NaN was committed")]
fn known_issue_nan_in_the_json_macro_commits_nothing() {
    let stage_rate = |state: &mut State, _: Value, context: &Context| {
        Ok((state.ledger).stage_entries(context, &[json!({"rate": f64::NAN})])?)
    };
    let mut worker =
        Worker::start_function(create_function, stage_rate, &[]).expect("the hooks succeed");
    let result =
        (worker.invoke_handler(&json!({}), Attempt::new("r"))).expect("the payload is JSON");
    assert!(!result.is_committed, "NaN was committed: {result:?}");
}
