//! Each execution logs its request ID, and puts one random nonce in two entries and the response.
//!
//! `HOOK` selects the restore hook. A payload is a JSON string that names an additional action.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::time::Duration;
use std::{env, process, thread};

use raw_client::{Connection, RUNTIME, Response, format_post};

const BARRIER_PATH: &str = "/tmp/barrier";

/// What initialization leaves in the image.
struct Image {
    pooled_connection: Connection,
    credential: String,
}

fn main() {
    let mut pooled_connection = Connection::open();
    let document = pooled_connection.get("/clonesafe/v1/credential").body;
    let mut strings = document.split('"').skip_while(|text| *text != "credential");
    let mut image = Image {
        pooled_connection,
        credential: strings.nth(2).unwrap().to_owned(),
    };
    let mut connection = Connection::open();
    connection.get(&format!("{RUNTIME}/restore/next"));
    run_hook(&mut connection);
    loop {
        let invocation = connection.get(&format!("{RUNTIME}/invocation/next"));
        run_handler(&mut connection, &invocation, &mut image);
    }
}

/// After a hook that fails or overruns, the guest asks for a request regardless.
fn run_hook(connection: &mut Connection) {
    match env::var("HOOK").unwrap_or_default().as_str() {
        "wait" => wait_at_barrier(),
        "fail" => drop(connection.post(&format!("{RUNTIME}/restore/error"), "", "no key")),
        "overrun" => thread::sleep(Duration::from_secs(3)),
        "hang" => thread::sleep(Duration::MAX),
        _ => {}
    }
}

fn run_handler(connection: &mut Connection, invocation: &Response, image: &mut Image) {
    println!(
        "running <{}>",
        invocation.get_header("Clonesafe-Request-Id")
    );
    let execution_id = invocation.get_header("Lambda-Runtime-Aws-Request-Id");
    let credential = invocation.get_header("Clonesafe-Credential");
    let entries_path = format!("/clonesafe/v1/invocation/{execution_id}/entries");
    let response_path = format!("{RUNTIME}/invocation/{execution_id}/response");
    let nonce = generate_nonce();
    let entries = format!(r#"["{nonce}", "{nonce}"]"#);
    if invocation.body != "read" {
        let staged = connection.post(&entries_path, credential, &entries);
        assert_eq!(staged.get_status(), "202");
    }

    let mut result = String::new();
    match invocation.body.trim_matches('"') {
        "wait" => wait_at_barrier(),
        "wait-and-fail" => {
            wait_at_barrier();
            let error_path = format!("{RUNTIME}/invocation/{execution_id}/error");
            connection.post(&error_path, "", "{}");
            return;
        }
        "use-image-connection" => {
            let request = format_post(&entries_path, credential, r#"["stale"]"#);
            let stream = image.pooled_connection.0.get_mut();
            stream.set_nonblocking(true).unwrap();
            let sent = stream.write(request.as_bytes());
            result = format!("{:?}", sent.map_err(|error| error.kind()));
        }
        "use-image-credential" => {
            let response = connection.post(&entries_path, &image.credential, r#"["stale"]"#);
            result = response.get_status().to_owned();
        }
        "get-image-credential" => result.clone_from(&image.credential),
        "fill-backlog" => {
            wait_at_barrier();
            let error_path = format!("{RUNTIME}/restore/error");
            let requests = [
                format_post(&error_path, "", "sent by the dead worker"),
                format_post(&entries_path, credential, r#"["stale"]"#),
                format_post(&response_path, "", "{}"),
            ];
            // The host reads an accepted connection first, and terminates the worker for this call.
            send_request(connection, &requests[0]);
            for request in requests.iter().cycle().take(30) {
                send_request(&mut Connection::open(), request);
            }
            process::exit(0);
        }
        _ => {}
    }
    let body = format!(r#"{{"nonce": "{nonce}", "result": "{result}"}}"#);
    connection.post(&response_path, "", &body);
}

fn send_request(connection: &mut Connection, request: &str) {
    connection
        .0
        .get_mut()
        .write_all(request.as_bytes())
        .unwrap();
}

/// Creates a file, and returns once the test has removed it.
fn wait_at_barrier() {
    File::create(BARRIER_PATH).unwrap();
    while fs::exists(BARRIER_PATH).unwrap() {
        thread::sleep(Duration::from_millis(10));
    }
}

fn generate_nonce() -> String {
    let mut bytes = [0; 16];
    let mut device = File::open("/dev/urandom").unwrap();
    device.read_exact(&mut bytes).unwrap();
    format!("{:032x}", u128::from_le_bytes(bytes))
}
