//! Unmodified boto3 and the AWS CLI.

use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use base64::prelude::{BASE64_STANDARD, Engine};
use clonesafe_protocol::access::NewCredential;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};

use super::{FUNCTION_DIRECTORY, create_credential};
use crate::harness::{Cluster, ClusterBuilder, find_repository_path, run_command, wait_until};

const DROPPED_RESPONSE_COUNT: usize = 2;

/// Runs the AWS clients with nothing but their own settings.
pub(super) struct AwsClients {
    pub endpoint_url: String,
    pub key_pair: [String; 2],
}

impl AwsClients {
    fn new(endpoint_url: &str, credential: &NewCredential) -> Self {
        Self {
            endpoint_url: endpoint_url.to_owned(),
            key_pair: [
                credential.status.access_key_id.clone(),
                credential.secret_access_key.clone(),
            ],
        }
    }

    async fn run_python(&self, arguments: &[&str]) -> Value {
        let mut command = Command::new(find_repository_path(".tools/python/bin/python"));
        command.args(arguments).env_clear().envs([
            ("AWS_ACCESS_KEY_ID", self.key_pair[0].as_str()),
            ("AWS_SECRET_ACCESS_KEY", &self.key_pair[1]),
            ("AWS_DEFAULT_REGION", "eu-west-1"),
            ("AWS_ENDPOINT_URL", &self.endpoint_url),
            ("AWS_EC2_METADATA_DISABLED", "true"),
            ("AWS_CONFIG_FILE", "/dev/null"),
            ("AWS_SHARED_CREDENTIALS_FILE", "/dev/null"),
        ]);
        serde_json::from_str(&run_command(command).await.assert_success().stdout).unwrap()
    }

    pub async fn call_boto3(&self, calls: Value) -> Value {
        let script = find_repository_path("tests/system/access/call_boto3.py");
        self.run_python(&[script.to_str().unwrap(), &calls.to_string()])
            .await
    }

    async fn call_cli(&self, payload: &str) -> Value {
        let arguments = [
            "-m",
            "awscli",
            "lambda",
            "invoke",
            "--function-name=logging",
            "--payload",
            payload,
            "/dev/null",
        ];
        self.run_python(&arguments).await
    }
}

async fn start_cluster(builder: ClusterBuilder) -> (Cluster, NewCredential) {
    let cluster = builder.start_cluster().await;
    let (credential, _) = tokio::join!(
        create_credential(&cluster, "caller --scope invoke --function logging,absent"),
        cluster.deploy_directory(FUNCTION_DIRECTORY, &[])
    );
    (cluster, credential)
}

/// Returns the URL of a proxy that runs `serve_connection` with the client's and the gateway's stream.
async fn start_proxy<Task: Future<Output = ()> + Send + 'static>(
    cluster: &Cluster,
    serve_connection: impl Fn(TcpStream, TcpStream) -> Task + Send + 'static,
) -> String {
    let gateway_address = cluster.get_client().gateway_url.replace("http://", "");
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let gateway = TcpStream::connect(&gateway_address).await.unwrap();
            tokio::spawn(serve_connection(client, gateway));
        }
    });
    url
}

/// Makes one call with each client, and drops its first acknowledgements. Returns how often each
/// call was committed.
async fn count_commits_with_lost_responses(
    cluster: &Cluster,
    credential: &NewCredential,
) -> [i64; 2] {
    let run_client = async |label: &str| {
        let dropped_count = Arc::new(AtomicUsize::new(0));
        let counter = Arc::clone(&dropped_count);
        let url = start_proxy(cluster, move |mut client, mut gateway| {
            let counter = Arc::clone(&counter);
            async move {
                if counter.load(Ordering::SeqCst) == DROPPED_RESPONSE_COUNT {
                    let _ = copy_bidirectional(&mut client, &mut gateway).await;
                    return;
                }
                let ((mut reader, mut writer), mut status_line) = (gateway.split(), [0; 12]);
                tokio::select! {
                    _ = copy(&mut client, &mut writer) => {}
                    _ = reader.read_exact(&mut status_line) => {}
                }
                counter.fetch_add(
                    usize::from(&status_line == b"HTTP/1.1 200"),
                    Ordering::SeqCst,
                );
            }
        });
        let (clients, payload) = (
            AwsClients::new(&url.await, credential),
            json!({"label": label}).to_string(),
        );
        let response = match label {
            "cli" => clients.call_cli(&payload).await,
            _ => clients
                .call_boto3(json!([{"FunctionName": "logging", "Payload": payload}]))
                .await[0]
                .take(),
        };
        assert_eq!(response["StatusCode"], 200, "{response}");
        assert_eq!(dropped_count.load(Ordering::SeqCst), DROPPED_RESPONSE_COUNT);
        let query = format!(
            "SELECT count(*) FROM clonesafe.ledger_entries WHERE entry ->> 'label' = '{label}'"
        );
        cluster.query_count(&query).await
    };
    tokio::join!(run_client("boto3"), run_client("cli")).into()
}

fn decode_log_tail(response: &Value) -> String {
    let tail = BASE64_STANDARD.decode(
        response["LogResult"]
            .as_str()
            .unwrap_or_else(|| panic!("{response}")),
    );
    String::from_utf8(tail.unwrap()).unwrap()
}

async fn check_invocations(cluster: &Cluster, clients: &AwsClients) {
    let log = |payload: Value| json!({"FunctionName": "logging", "LogType": "Tail", "Payload": payload.to_string()});
    let calls = json!([
        {"FunctionName": "logging", "InvocationType": "DryRun", "Payload": "{}"},
        {"FunctionName": "logging:1", "Payload": "{\"label\": 1}"},
        {"FunctionName": "logging", "Qualifier": "$LATEST", "Payload": "{\"lines\": [\"earlier\"]}"},
        {"FunctionName": "arn:aws:lambda:eu-west-1:123456789012:function:logging:1", "Qualifier": "1", "Payload": "{}"},
        {"FunctionName": "123456789012:function:logging", "DurableExecutionName": "order-1", "Payload": "{}"},
        {"FunctionName": "logging", "DurableExecutionName": "order-1", "Payload": "{}"},
        log(json!({"lines": ["first", "pan 4111 1111 1111 1111"]})),
        log(json!({"lines": Vec::from_iter((0..100).map(|index| format!("{index:>100}")))})),
        log(json!({"lines": ["failing"], "error": "declined"})),
    ]);
    let responses = clients.call_boto3(calls).await;
    assert_eq!(responses[0]["StatusCode"], 204, "{responses}");
    for response in &responses.as_array().unwrap()[1..] {
        assert_eq!(response["ExecutedVersion"], "1", "{response}");
    }
    assert_eq!(
        responses[1]["Payload"].as_str().unwrap().replace(' ', ""),
        r#"{"label":1}"#
    );
    let metadata = &responses[5]["ResponseMetadata"];
    assert_eq!(metadata["RequestId"], "order-1");
    assert_eq!(metadata["HTTPHeaders"]["clonesafe-replayed"], "true");
    assert_eq!(responses[2]["LogResult"], Value::Null);
    assert_eq!(decode_log_tail(&responses[6]), "first\npan [redacted]\n");
    let long_tail = decode_log_tail(&responses[7]);
    assert!((3900..=4096).contains(&long_tail.len()) && long_tail.ends_with(" 99\n"));
    assert!(decode_log_tail(&responses[8]).starts_with("failing\n"));
    assert_eq!(responses[8]["FunctionError"], "Unhandled");
    assert_eq!(cluster.count_committed_requests().await, 6);
}

async fn check_errors(cluster: &Cluster, clients: &AwsClients) {
    // Changes the payload after it is signed.
    let tampering_url = start_proxy(cluster, async |mut client, mut gateway| {
        let mut request = Vec::new();
        while !request.ends_with(b"[1]") {
            request.push(client.read_u8().await.unwrap());
        }
        request.splice(request.len() - 3.., *b"[9]");
        gateway.write_all(&request).await.unwrap();
        let _ = copy_bidirectional(&mut client, &mut gateway).await;
    });
    let [key_id, secret] = &clients.key_pair;
    let use_keys = |key_id: &str, secret: &str| json!({"client": {"aws_access_key_id": key_id, "aws_secret_access_key": secret}});
    let cases = [
        (
            json!({"FunctionName": "absent"}),
            "ResourceNotFoundException",
            "not deployed",
        ),
        (
            json!({"FunctionName": "absent", "InvocationType": "DryRun"}),
            "ResourceNotFoundException",
            "not deployed",
        ),
        (
            json!({"FunctionName": "other", "InvocationType": "DryRun"}),
            "AccessDeniedException",
            "lacks the invoke scope",
        ),
        (
            json!({"Qualifier": "9"}),
            "ResourceNotFoundException",
            "no version 9",
        ),
        (
            json!({"Qualifier": "live"}),
            "InvalidParameterValueException",
            "aliases are not supported",
        ),
        (
            json!({"FunctionName": "logging:1", "Qualifier": "2"}),
            "InvalidParameterValueException",
            "differs",
        ),
        (
            json!({"FunctionName": "absent", "InvocationType": "Event"}),
            "ResourceNotFoundException",
            "not deployed",
        ),
        (
            json!({"ClientContext": "e30="}),
            "InvalidParameterValueException",
            "not supported",
        ),
        (
            json!({"operation": "get_function"}),
            "UnknownOperationException",
            "only Invoke is supported",
        ),
        (
            json!({"DurableExecutionName": "order-1", "Payload": "[]"}),
            "DurableExecutionAlreadyStartedException",
            "another payload",
        ),
        (
            use_keys(key_id, "wrong"),
            "InvalidSignatureException",
            "does not match",
        ),
        (
            use_keys("unknown", secret),
            "UnrecognizedClientException",
            "unknown",
        ),
        (
            json!({"client": {"endpoint_url": tampering_url.await}, "Payload": "[1]"}),
            "InvalidSignatureException",
            "does not match",
        ),
    ];
    let calls = cases.iter().map(|(call, ..)| {
        let mut call = call.clone();
        call.as_object_mut()
            .unwrap()
            .entry("FunctionName")
            .or_insert(json!("logging"));
        call
    });
    let responses = clients.call_boto3(calls.collect()).await;
    for (index, (call, code, text)) in cases.iter().enumerate() {
        let error = &responses[index]["Error"];
        assert_eq!(error["Code"], *code, "{call}: {error}");
        assert!(
            error["Message"].as_str().unwrap().contains(text),
            "{call}: {error}"
        );
    }
    assert_eq!(responses[0]["exception"], "ResourceNotFoundException");
}

#[tokio::test]
async fn aws_clients_invoke_and_their_retries_commit_once() {
    let (cluster, credential) = start_cluster(Cluster::create_builder()).await;
    let clients = AwsClients::new(&cluster.get_client().gateway_url, &credential);
    check_invocations(&cluster, &clients).await;
    check_errors(&cluster, &clients).await;
    assert_eq!(
        count_commits_with_lost_responses(&cluster, &credential).await,
        [1, 1]
    );
}

#[tokio::test]
async fn aws_clients_send_events() {
    let (cluster, credential) = start_cluster(Cluster::create_builder()).await;
    let clients = AwsClients::new(&cluster.get_client().gateway_url, &credential);
    let calls = json!([
        {"FunctionName": "logging", "InvocationType": "Event"},
        {"FunctionName": "logging:1", "InvocationType": "Event", "Payload": "{}"},
    ]);
    let responses = clients.call_boto3(calls).await;
    let arguments =
        "-m awscli lambda invoke --function-name=logging --invocation-type=Event /dev/null";
    let output = clients
        .run_python(&Vec::from_iter(arguments.split(' ')))
        .await;
    for response in [&responses[0], &responses[1], &output] {
        assert_eq!(response["StatusCode"], 202, "{response}");
    }
    wait_until("the Events commit", async || {
        cluster.count_committed_requests().await == 3
    })
    .await;
}

#[tokio::test]
async fn signed_invocation_without_a_request_id_is_refused() {
    let (cluster, credential) = start_cluster(Cluster::create_builder()).await;
    // Renames the header, which is not signed, as if the client were too old to send it.
    let url = start_proxy(&cluster, async |mut client, mut gateway| {
        let mut request = Vec::new();
        while !request.ends_with(b"amz-sdk-invocation-id") {
            request.push(client.read_u8().await.unwrap());
        }
        request.push(b'x');
        gateway.write_all(&request).await.unwrap();
        let _ = copy_bidirectional(&mut client, &mut gateway).await;
    });
    let calls = json!([
        {"FunctionName": "logging", "Payload": "{}"},
        {"FunctionName": "logging", "Payload": "{}", "InvocationType": "DryRun"},
        {"FunctionName": "logging", "Payload": "{}", "DurableExecutionName": "order-1"},
    ]);
    let clients = AwsClients::new(&url.await, &credential);
    let responses = clients.call_boto3(calls).await;
    let message = responses[0]["Error"]["Message"].as_str().unwrap_or("");
    assert!(
        message.contains("needs a request ID"),
        "not refused: {responses}"
    );
    assert_eq!(responses[0]["ResponseMetadata"]["HTTPStatusCode"], 400);
    assert_eq!(responses[1]["StatusCode"], 204, "{responses}");
    assert_eq!(responses[2]["StatusCode"], 200, "{responses}");
    assert_eq!(cluster.count_committed_requests().await, 1);
}

#[tokio::test]
#[should_panic(expected = "the replay has committed")]
async fn known_issue_signed_request_with_another_invocation_id_commits_once() {
    let (cluster, credential) = start_cluster(Cluster::create_builder()).await;
    let (sender, mut requests) = tokio::sync::mpsc::unbounded_channel();
    let url = start_proxy(&cluster, move |mut client, mut gateway| {
        let sender = sender.clone();
        async move {
            let mut request = Vec::new();
            while !request.ends_with(b"\r\n\r\n{}") {
                request.push(client.read_u8().await.unwrap());
            }
            gateway.write_all(&request).await.unwrap();
            sender.send(String::from_utf8(request).unwrap()).unwrap();
            let _ = copy_bidirectional(&mut client, &mut gateway).await;
        }
    });
    let clients = AwsClients::new(&url.await, &credential);
    let calls = json!([{"FunctionName": "logging", "Payload": "{}"}]);
    let responses = clients.call_boto3(calls).await;
    assert_eq!(responses[0]["StatusCode"], 200, "{responses}");
    assert_eq!(cluster.count_committed_requests().await, 1);

    let mut request = requests.recv().await.unwrap();
    let prefix = "amz-sdk-invocation-id: ";
    let offset = request.find(prefix).unwrap() + prefix.len();
    let digit = if &request[offset..=offset] == "0" {
        "1"
    } else {
        "0"
    };
    request.replace_range(offset..=offset, digit);
    let gateway_address = cluster.get_client().gateway_url.replace("http://", "");
    wait_until("the replay has a final response", async || {
        let mut gateway = TcpStream::connect(&gateway_address).await.unwrap();
        gateway.write_all(request.as_bytes()).await.unwrap();
        let mut status_line = [0; 12];
        gateway.read_exact(&mut status_line).await.unwrap();
        !matches!(&status_line[9..], b"429" | b"503" | b"504")
    })
    .await;
    let commit_count = cluster.count_committed_requests().await;
    assert_eq!(commit_count, 1, "the replay has committed");
}

#[tokio::test]
async fn negative_control_without_the_sdk_invocation_id() {
    let (cluster, credential) =
        start_cluster(Cluster::create_builder().inject_faults(&["ignore_sdk_invocation_id"])).await;
    assert_eq!(
        count_commits_with_lost_responses(&cluster, &credential).await,
        [3, 3]
    );
}
