//! What client commands share, and `clonesafe invoke`.

use std::fs;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use clonesafe_transport::ReservedPort;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::spawn_blocking;
use tokio_util::task::AbortOnDropHandle;

use crate::harness::{Cluster, build_payment, create_command, run_command};

/// Answers each request with `respond` of its index, and returns the URL.
pub async fn start_mock_gateway(respond: fn(usize) -> Response) -> (String, AbortOnDropHandle<()>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let request_count = Arc::new(AtomicUsize::new(0));
    let router = Router::new().fallback(async move || respond(request_count.fetch_add(1, SeqCst)));
    let server = tokio::spawn(async { axum::serve(listener, router).await.unwrap() });
    (url, AbortOnDropHandle::new(server))
}

pub fn create_mock_command(url: &str, arguments: &[&str]) -> Command {
    let mut command = create_command();
    command.args(arguments).args(["--gateway-url", url]);
    command.env("CLONESAFE_API_TOKEN", "token");
    command
}

#[tokio::test]
async fn cluster_is_found_by_option_then_variable_then_default_directory() {
    let cluster = Cluster::start_default().await;
    let home_directory = cluster.create_directory("home");
    let run_audit = async |arguments: &[&str], variables: &[(&str, &str)]| {
        let mut command = create_command();
        command
            .current_dir(cluster.get_path())
            .env_remove("XDG_DATA_HOME");
        command
            .env("HOME", &home_directory)
            .envs(variables.iter().copied());
        command.arg("audit").args(arguments);
        run_command(command).await
    };
    run_audit(&[], &[])
        .await
        .assert_failure("start one with `clonesafe up`");

    let default_directory = cluster.create_directory("home/.local/share/clonesafe");
    fs::copy(
        cluster.find_cluster_file(),
        default_directory.join("cluster.json"),
    )
    .unwrap();
    let closed_port = ReservedPort::pick().unwrap();
    let proxy_url = format!("http://{}", closed_port.get_address());
    let proxy_variables = [
        ("http_proxy", &*proxy_url),
        ("no_proxy", ""),
        ("NO_PROXY", ""),
    ];
    run_audit(&[], &proxy_variables).await.assert_success();

    let missing_file = [("CLONESAFE_CLUSTER", "missing.json")];
    run_audit(&[], &missing_file)
        .await
        .assert_failure("missing.json");
    run_audit(&["--cluster=data/cluster.json"], &missing_file)
        .await
        .assert_success();

    let client = cluster.get_client();
    let url_option = ["--gateway-url", &client.gateway_url];
    run_audit(&url_option, &[])
        .await
        .assert_failure("CLONESAFE_API_TOKEN");
    run_audit(&url_option, &[("CLONESAFE_API_TOKEN", "wrong")])
        .await
        .assert_failure("401");
    let token = [("CLONESAFE_API_TOKEN", &*client.api_token)];
    run_audit(&url_option, &token).await.assert_success();
    let output = run_audit(&["--gateway-url", &proxy_url], &token).await;
    output.assert_failure("no response from the gateway");
    let tls_url = client.gateway_url.replace("http:", "https:");
    let output = run_audit(&["--gateway-url", &tls_url], &token).await;
    output.assert_failure("use an http URL");
    let urls = format!("{proxy_url},{}/", client.gateway_url);
    run_audit(&["--gateway-url", &urls], &token)
        .await
        .assert_success();
}

#[tokio::test]
async fn only_a_reader_that_stops_early_is_no_output_error() {
    let (url, _server) = start_mock_gateway(|_| Json(json!([])).into_response()).await;
    for arguments in [&["functions"][..], &["functions", "--json"]] {
        let run_with_output = async |output: Stdio| {
            let mut command = create_mock_command(&url, arguments);
            let child = command
                .stdout(output)
                .stderr(Stdio::piped())
                .spawn()
                .unwrap();
            let output = spawn_blocking(|| child.wait_with_output())
                .await
                .unwrap()
                .unwrap();
            (
                output.status.code(),
                String::from_utf8(output.stderr).unwrap(),
            )
        };
        let (_, writer) = std::io::pipe().unwrap();
        assert_eq!(
            run_with_output(writer.into()).await,
            (Some(0), String::new())
        );
        let (exit_code, message) =
            run_with_output(fs::File::create("/dev/full").unwrap().into()).await;
        assert!(
            exit_code == Some(1) && message.contains("standard output"),
            "{message}"
        );
    }
}

#[tokio::test]
async fn invoke_reports_an_unknown_outcome_whatever_a_later_attempt_gets() {
    let responders: [fn(usize) -> Response; 2] = [
        |index| match index {
            0 => StatusCode::GATEWAY_TIMEOUT.into_response(),
            _ => [
                ("x-amz-function-error", "Unhandled"),
                ("clonesafe-request-id", "r1"),
            ]
            .into_response(),
        },
        |index| {
            let status = [StatusCode::GATEWAY_TIMEOUT, StatusCode::UNAUTHORIZED][index];
            (status, [("x-amzn-errortype", "Error")]).into_response()
        },
    ];
    for respond in responders {
        let (url, _server) = start_mock_gateway(respond).await;
        let command = create_mock_command(&url, &["invoke", "app", "--request-id=r1"]);
        (run_command(command).await)
            .assert_failure("the outcome is unknown: retry with --request-id r1");
    }
}

#[tokio::test]
async fn invoke_prints_the_body_and_exits_with_the_outcome() {
    let cluster = Cluster::start_default().await;
    cluster.deploy_example(&[]).await;
    let run_invoke = async |name, request_id, payload: &str| {
        let arguments = [
            "invoke",
            name,
            "--request-id",
            request_id,
            "--payload",
            payload,
        ];
        cluster.run_client(&arguments).await
    };
    let payment = build_payment().to_string();
    let output = run_invoke("tokenize", "a", &payment).await.assert_success();
    let replay = cluster
        .get_client()
        .invoke_function("tokenize", "a", &payment)
        .await;
    assert!(replay.is_replayed());
    assert_eq!(output.stdout, format!("{}\n", replay.body));

    let output = run_invoke("tokenize", "b", "{}")
        .await
        .assert_failure("committed nothing");
    assert!(output.stdout.contains("errorMessage"), "{output:?}");
    run_invoke("tokenize", "a", "{}")
        .await
        .assert_failure("422");
    run_invoke("missing", "a", "{}").await.assert_failure("404");
    run_invoke("../v1", "a", "{}")
        .await
        .assert_failure("function name");
    run_invoke("tokenize", "a b", "{}")
        .await
        .assert_failure("--request-id");
    let output = run_invoke("tokenize", "c", "{\"pan\": 4111111111111111").await;
    assert!(
        !output
            .assert_failure("not valid JSON")
            .stderr
            .contains("4111")
    );
}

#[tokio::test]
async fn invoke_retries_a_lost_response_with_the_same_request_id() {
    let cluster = Cluster::start_default().await;
    cluster.deploy_example(&[]).await;
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_file = cluster.get_path().join("proxy.json");
    let content = json!({
        "gateway_urls": [format!("http://{}", proxy.local_addr().unwrap())],
        "api_token": cluster.get_client().api_token,
    });
    fs::write(&proxy_file, content.to_string()).unwrap();
    let gateway_address = cluster.get_client().gateway_url.replace("http://", "");
    tokio::spawn(async move {
        for loses_response in [true, false] {
            let (mut client, _) = proxy.accept().await.unwrap();
            let mut gateway = TcpStream::connect(&gateway_address).await.unwrap();
            if loses_response {
                let (mut gateway_reader, mut gateway_writer) = gateway.split();
                tokio::select! {
                    _ = tokio::io::copy(&mut client, &mut gateway_writer) => {}
                    _ = gateway_reader.read_u8() => {}
                }
                client.shutdown().await.unwrap();
            } else {
                let _ = tokio::io::copy_bidirectional(&mut client, &mut gateway).await;
            }
        }
    });

    let mut command = create_command();
    command.args(["invoke", "tokenize", "--verbose", "--payload"]);
    command
        .arg(build_payment().to_string())
        .arg("--cluster")
        .arg(proxy_file);
    let output = run_command(command).await.assert_success();
    assert!(
        output.stderr.contains("clonesafe-replayed: true"),
        "{output:?}"
    );
    assert_eq!(cluster.count_ledger_entries().await, 2);
}

#[tokio::test]
async fn bash_completes_commands_and_options() {
    let mut command = create_command();
    command.args(["completions", "bash"]);
    let script = run_command(command).await.assert_success().stdout;
    let file = tempfile::NamedTempFile::new().unwrap();
    let completion = "COMP_WORDS=(clonesafe logs --fo); COMP_CWORD=2
        _clonesafe clonesafe --fo logs; echo ${COMPREPLY[*]}";
    fs::write(&file, script + completion).unwrap();
    let mut command = Command::new("bash");
    command.arg(file.path());
    assert_eq!(run_command(command).await.stdout, "--follow\n");
}
