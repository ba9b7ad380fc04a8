//! Client commands behind a proxy, before a paused gateway, and with a failing terminal or output.

use std::fs::File;
use std::future::pending;
use std::process::Stdio;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::Router;
use axum::body::Body;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::{get, post};
use clonesafe_protocol::api::JSON_LINES;
use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use crate::client_commands::{create_mock_command, start_mock_gateway};
use crate::harness::{Signal, create_shell_command, run_command, send_signal};

const INVOKE_ONCE: [&str; 4] = ["invoke", "app", "--request-id=r1", "--retry-timeout=0s"];
const UNKNOWN_OUTCOME: &str = "the outcome is unknown: retry with --request-id r1";

#[tokio::test]
async fn response_of_a_proxy_is_neither_a_success_nor_a_refusal() {
    let responders: [fn(usize) -> Response; 4] = [
        |index| match index % 2 {
            0 => Redirect::to("/maintenance").into_response(),
            _ => [("clonesafe-request-id", "r1")].into_response(),
        },
        |_| "<html>Maintenance</html>".into_response(),
        |_| StatusCode::TOO_MANY_REQUESTS.into_response(),
        |_| StatusCode::REQUEST_TIMEOUT.into_response(),
    ];
    for respond in responders {
        for (arguments, expected_message) in [
            (&INVOKE_ONCE[..], UNKNOWN_OUTCOME),
            (&["credentials", "revoke", "leaked"], "error: "),
            (&["hosts", "revoke", "host-0"], "error: "),
            (&["join-tokens", "revoke", "token"], "error: "),
        ] {
            let (url, _server) = start_mock_gateway(respond).await;
            let output = run_command(create_mock_command(&url, arguments)).await;
            output.assert_failure(expected_message);
        }
    }
}

#[tokio::test]
async fn invoke_names_the_committed_request_if_it_cannot_print_the_response() {
    let (url, _server) =
        start_mock_gateway(|_| ([("clonesafe-request-id", "r1")], "{}").into_response()).await;
    let mut command = tokio::process::Command::from(create_mock_command(&url, &INVOKE_ONCE));
    command
        .stdout(File::create("/dev/full").unwrap())
        .stderr(Stdio::piped());
    let output = command.spawn().unwrap().wait_with_output().await.unwrap();
    let message = String::from_utf8(output.stderr).unwrap();
    assert_eq!(
        output.status.code(),
        Some(1),
        "the command did not fail: {message}"
    );
    assert!(
        message.contains("is committed") && message.contains("--request-id r1"),
        "the error lacks the outcome: {message}"
    );
}

#[tokio::test]
async fn interrupted_invoke_names_its_request() {
    for signal in [Signal::TERM, Signal::INT] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let mut command = tokio::process::Command::from(create_mock_command(&url, &INVOKE_ONCE));
        let child = command.stderr(Stdio::piped()).spawn().unwrap();
        let _connection = listener.accept().await.unwrap();
        send_signal(child.id().unwrap(), signal);
        let message = String::from_utf8(child.wait_with_output().await.unwrap().stderr).unwrap();
        assert!(
            message.contains(UNKNOWN_OUTCOME),
            "the error lacks the outcome: {message}"
        );
    }
}

#[tokio::test]
async fn commands_fail_on_a_gateway_that_accepts_connections_and_never_answers() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let commands = [
        "status --wait 1s",
        "credentials revoke leaked",
        "audit",
        "logs app",
        "keys rotate secret",
    ];
    join_all(commands.map(async |text| {
        let command = create_mock_command(&url, &Vec::from_iter(text.split(' ')));
        run_command(command)
            .await
            .assert_failure("no response from the gateway");
    }))
    .await;
}

#[tokio::test]
async fn stream_and_upload_fail_once_their_gateway_answers_no_health_check() {
    static LOOKUP_COUNT: AtomicUsize = AtomicUsize::new(0);
    let stream_nothing = async || {
        let body = Body::from_stream(futures::stream::pending::<std::io::Result<String>>());
        ([("content-type", JSON_LINES)], body)
    };
    // The first lookup precedes the build.
    let answer_first_lookup = async |body: String| match LOOKUP_COUNT.fetch_add(1, Ordering::SeqCst)
    {
        0 => body,
        _ => pending().await,
    };
    let router = Router::new()
        .route("/healthz", get(pending::<()>))
        .route("/v1/functions/app/logs", get(stream_nothing))
        .route("/v1/objects/missing", post(answer_first_lookup));
    let listener = TcpListener::bind("127.0.0.2:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    let directory = tempfile::tempdir().unwrap();
    let manifest = "name = 'app'\ncommand = ['./app']\nclone_check.enabled = false";
    std::fs::write(directory.path().join("function.toml"), manifest).unwrap();
    std::fs::copy("/bin/true", directory.path().join("app")).unwrap();
    let commands: [&[&str]; 2] = [
        &["logs", "app", "--follow"],
        &["deploy", directory.path().to_str().unwrap()],
    ];
    join_all(commands.map(async |arguments| {
        let output = run_command(create_mock_command(&url, arguments)).await;
        output.assert_failure("no response from the gateway");
    }))
    .await;
    // An upload starts with 16 concurrent chunks, and repeats a failed call three times.
    let lookup_count = LOOKUP_COUNT.load(Ordering::SeqCst);
    assert!((2..=17).contains(&lookup_count), "{lookup_count} lookups");
}

#[tokio::test]
async fn prompt_stores_one_line_and_refuses_a_paste_with_several() {
    let (url, _server) = start_mock_gateway(|_| r#"{"version": 1}"#.into_response()).await;
    for (input, expected_text) in [
        ("one\r", "version 1"),
        ("one\rtwo\r", "several lines"),
        ("one\rtwo", "several lines"),
    ] {
        // `script` gives the command a terminal.
        let mut command = tokio::process::Command::from(create_shell_command());
        command.arg(format!(
            "exec script -qc '{} secrets set app KEY --gateway-url {url}' /dev/null",
            env!("CARGO_BIN_EXE_clonesafe")
        ));
        command
            .env("CLONESAFE_API_TOKEN", "token")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped());
        let mut child = command.spawn().unwrap();
        let (mut keyboard, mut screen) =
            (child.stdin.take().unwrap(), child.stdout.take().unwrap());
        screen.read_exact(&mut [0; "Value: ".len()]).await.unwrap();
        keyboard.write_all(input.as_bytes()).await.unwrap();
        let mut output = String::new();
        screen.read_to_string(&mut output).await.unwrap();
        child.wait().await.unwrap();
        assert!(
            output.contains(expected_text),
            "the output for {input:?} lacks {expected_text:?}: {output}"
        );
    }
}

#[tokio::test]
async fn long_audit_shows_that_it_is_running() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let output = run_command(create_mock_command(&url, &["audit"])).await;
    output.assert_failure("The audit is running");
}
