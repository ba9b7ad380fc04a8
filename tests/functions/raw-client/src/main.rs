//! Each payload is a JSON string that names an action.
//!
//! `STARTUP` selects a failure before the first request, or `no-restore-call`.

use std::time::Duration;
use std::{env, process, thread};

use raw_client::{Connection, RUNTIME, Response};

const ERROR: &str = r#"{"errorType": "Rejected", "errorMessage": "card 4111111111111111"}"#;

fn main() {
    let startup = env::var("STARTUP").unwrap_or_default();
    let mut connection = Connection::open();
    println!("initializing with {startup}");
    match startup.as_str() {
        "init-error" => drop(connection.post(&format!("{RUNTIME}/init/error"), "", ERROR)),
        "init-exit" => process::exit(7),
        "init-hang" => sleep_forever(),
        _ => {}
    }
    if startup != "no-restore-call" {
        connection.get(&format!("{RUNTIME}/restore/next"));
    }
    match startup.as_str() {
        "hook-error" => drop(connection.post(&format!("{RUNTIME}/restore/error"), "", ERROR)),
        "hook-hang" => sleep_forever(),
        _ => {}
    }
    loop {
        let invocation = connection.get(&format!("{RUNTIME}/invocation/next"));
        let (kind, body) = match run_action(&invocation) {
            Ok(body) => ("response", body),
            Err(document) => ("error", document.to_owned()),
        };
        let id = invocation.get_header("Lambda-Runtime-Aws-Request-Id");
        connection.post(&format!("{RUNTIME}/invocation/{id}/{kind}"), "", &body);
        if body == "hang-after-response" {
            sleep_forever();
        }
    }
}

fn run_action(invocation: &Response) -> Result<String, &'static str> {
    let action = invocation.body.trim_matches('"');
    match action {
        "fail" => return Err(ERROR),
        "exit" => process::exit(3),
        "hang" => sleep_forever(),
        "sleep" => {
            println!(
                "sleeping in {}",
                invocation.get_header("Clonesafe-Request-Id")
            );
            thread::sleep(Duration::from_secs(1));
        }
        "print" => {
            println!("pan=4111 1111 1111 1111 \x1b[31m\rred");
            eprintln!("{}", "x".repeat(100_000));
        }
        "stage-entries" => return Ok(stage_entries(invocation)),
        "read-credentials" => return Ok(Connection::open().get("/2021-04-23/credentials").body),
        "read-environment" => {
            return Ok(format!(
                "{:?}",
                env::vars().map(|pair| pair.0).collect::<Vec<_>>()
            ));
        }
        "exceed-response-limit" => return Ok("x".repeat(6 * 1024 * 1024 + 101)),
        "poll-while-busy" => drop(Connection::open().get(&format!("{RUNTIME}/invocation/next"))),
        "send-garbage" => {
            return Ok(Connection::open()
                .exchange("\0\0\0\0")
                .get_status()
                .to_owned());
        }
        "flood" => start_floods(),
        _ => {}
    }
    Ok(invocation.body.clone())
}

/// Returns the status of each attempt. Only the last is valid.
fn stage_entries(invocation: &Response) -> String {
    let id = invocation.get_header("Lambda-Runtime-Aws-Request-Id");
    let credential = invocation.get_header("Clonesafe-Credential");
    let too_many = format!("[{}0]", "0,".repeat(1000));
    let attempts = [
        (id, "wrong", "[0]"),
        ("wrong", credential, "[0]"),
        (id, credential, "{}"),
        (id, credential, &too_many),
        (id, credential, "[1, 2]"),
    ];
    let mut connection = Connection::open();
    let statuses = attempts.map(|(id, credential, body)| {
        let path = format!("/clonesafe/v1/invocation/{id}/entries");
        connection
            .post(&path, credential, body)
            .get_status()
            .to_owned()
    });
    format!("[{}]", statuses.join(","))
}

fn start_floods() {
    thread::spawn(|| {
        loop {
            println!("{}", "flood ".repeat(100));
        }
    });
    thread::spawn(|| {
        let mut connection = Connection::open();
        loop {
            connection.get("/clonesafe/v1/ping");
        }
    });
}

fn sleep_forever() -> ! {
    loop {
        thread::park();
    }
}
