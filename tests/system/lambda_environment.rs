//! What functions and their monitoring libraries expect of Lambda's environment.

use std::fs;
use std::sync::{Arc, Mutex};

use axum::Router;
use axum::body::Bytes;
use base64::prelude::{BASE64_STANDARD, Engine};
use reqwest::Method;
use serde_json::json;
use tokio::net::TcpListener;

use crate::harness::{Cluster, Response, wait_for_value, wait_until};
use crate::python_hooks::write_aws_function;

const SETTINGS: &str = "hedge = false\nclone_check.enabled = false\n";

/// Retries until the attempt has an outcome. `reference` is a function's name with any qualifier.
async fn invoke_function(
    cluster: &Cluster,
    reference: &str,
    request_id: &str,
    payload: &str,
    headers: &[(&str, &str)],
) -> Response {
    wait_for_value("an outcome", async || {
        let path = format!("/2015-03-31/functions/{reference}/invocations");
        let mut request = cluster.get_client().build_request(Method::POST, &path);
        for (name, value) in [&[("idempotency-key", request_id)], headers].concat() {
            request = request.header(name, value);
        }
        let response = Response::send_request(request.body(payload.to_owned()))
            .await
            .unwrap();
        (response.status < 429).then_some(response)
    })
    .await
}

const EXECUTING_SOURCE: &str = "import sys
def call_even(depth): return call_odd(depth - 1) if depth else parse_amount()
def call_odd(depth): return call_even(depth - 1)
def parse_amount(): return int('4111 1111 1111 1111')
def handler(event, context): exec(event or '')";

/// Returns the log lines of the Python statements `code`.
async fn execute_code(cluster: &Cluster, name: &str, code: &str) -> Vec<String> {
    let (request_id, payload) = (hex::encode(code), json!(code).to_string());
    let response = invoke_function(
        cluster,
        name,
        &request_id,
        &payload,
        &[("x-amz-log-type", "Tail")],
    )
    .await;
    let log = BASE64_STANDARD.decode(response.get_header("x-amz-log-result"));
    String::from_utf8(log.unwrap())
        .unwrap()
        .lines()
        .map(String::from)
        .collect()
}

#[tokio::test]
async fn each_log_record_and_stack_frame_is_one_line() {
    let cluster = Cluster::start_default().await;
    for (name, configuration, expected) in [
        ("level", "logging.root.setLevel('INFO')", "[INFO] 2"),
        ("basic", "logging.basicConfig(level='INFO')", "INFO:root:"),
        (
            "own",
            "logging.root.setLevel('INFO'); logging.root.addHandler(logging.StreamHandler())",
            "paid",
        ),
        (
            "format",
            "logging.root.setLevel('INFO'); logging.root.handlers[0].setFormatter(logging.Formatter('> %(msg)s'))",
            "> paid",
        ),
        (
            "guarded",
            "if not (logging.getLogger('app').hasHandlers() or list(logging.root.handlers)): \
             logging.basicConfig(level='INFO', format='masked %(msg)s')",
            "masked paid",
        ),
        (
            "named",
            "logging.root.setLevel('INFO'); logging = logging.getLogger('app')",
            "[INFO] 2",
        ),
    ] {
        let source = format!(
            "{EXECUTING_SOURCE}\nassert 'logging' not in sys.modules\nimport logging\n{configuration}"
        );
        let directory = cluster.write_python_function(name, &source, SETTINGS);
        cluster.deploy_directory(directory, &[]).await;
        let lines = execute_code(&cluster, name, "logging.info('paid')").await;
        assert!(
            matches!(&lines[..], [line] if line.starts_with(expected) && line.ends_with("paid")),
            "{name}: {lines:?}"
        );
    }

    let directory = write_aws_function(&cluster, "aws", EXECUTING_SOURCE);
    cluster.deploy_directory(directory, &[]).await;
    let lines = execute_code(&cluster, "aws", "call_even(24)").await;
    assert!(
        lines
            .iter()
            .any(|line| line == r#"  File "/var/task/app.py", line 4, in parse_amount"#),
        "{lines:#?}"
    );
    assert!(!lines.concat().contains("1111"), "{lines:#?}");
    let code = "import os; print(os.environ['_HANDLER'])";
    assert_eq!(execute_code(&cluster, "aws", code).await, ["app.handler"]);
}

const MONITORED_SOURCE: &str = "import sentry_sdk
from opentelemetry import trace
from opentelemetry.instrumentation.aws_lambda import AwsLambdaInstrumentor
from opentelemetry.sdk.trace import TracerProvider
from sentry_sdk.integrations.aws_lambda import AwsLambdaIntegration
sentry_sdk.init(dsn='http://key@sentry.test:8000/1', integrations=[AwsLambdaIntegration()],
    _experiments={'transport_compression_level': 0})
trace.set_tracer_provider(TracerProvider())
def handler(event, context): return [1 // event['divisor'], trace.get_current_span().is_recording()]
AwsLambdaInstrumentor().instrument()";
const MONITORING_REQUIREMENTS: &str = "opentelemetry-instrumentation-aws-lambda==0.67b2\nopentelemetry-sdk==1.46.2\nsentry-sdk==3.1.0";

#[tokio::test]
async fn sentry_and_opentelemetry_instrument_the_runtime_of_the_sdk() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let outbound = format!(
        "[[outbound]]\ndestination = 'sentry.test:8000'\nconnect_to = 'localhost:{}'",
        listener.local_addr().unwrap().port()
    );
    let received_text = Arc::new(Mutex::new(String::new()));
    let text = Arc::clone(&received_text);
    let record_body = async move |body: Bytes| {
        text.lock()
            .unwrap()
            .push_str(&String::from_utf8_lossy(&body))
    };
    tokio::spawn(axum::serve(listener, Router::new().fallback(record_body)).into_future());

    let cluster = Cluster::start_default().await;
    for (name, sql_table) in [("plain", ""), ("with-sql", "[sql]")] {
        let settings = format!("{SETTINGS}{outbound}\n{sql_table}");
        let directory = cluster.write_python_function(name, MONITORED_SOURCE, &settings);
        fs::write(directory.join("requirements.txt"), MONITORING_REQUIREMENTS).unwrap();
        cluster.deploy_directory(directory, &[]).await;
        received_text.lock().unwrap().clear();
        let response = invoke_function(&cluster, name, "zero", r#"{"divisor": 0}"#, &[]).await;
        assert!(response.is_function_error(), "{}", response.body);
        wait_until("Sentry has the event", async || {
            received_text.lock().unwrap().contains("ZeroDivisionError")
        })
        .await;
        let response = invoke_function(&cluster, name, "one", r#"{"divisor": 1}"#, &[]).await;
        assert_eq!(response.body, "[1,true]");
    }
}

const PYTHON_SOURCE: &str = "import os
def handler(event, context): return [context.invoked_function_arn, *map(os.environ.get, ['_X_AMZN_TRACE_ID', *event])]";
const NODE_SOURCE: &str = "exports.handler = async (event, context) =>
    [context.invokedFunctionArn, ...['_X_AMZN_TRACE_ID', ...Object.keys(event)].map((name) => process.env[name])];";
const JAVA_SOURCE: &str = r#"public final class App {
    public Object handler(java.util.Map<String, Object> event, clonesafe.Context context) {
        var values = new java.util.ArrayList<String>();
        values.add(context.getInvokedFunctionArn());
        values.add(System.getProperty("com.amazonaws.xray.traceHeader"));
        event.keySet().stream().sorted().forEach(name -> values.add(System.getenv(name)));
        return values;
    }
}"#;

#[tokio::test]
async fn each_runtime_has_the_variables_the_arn_and_the_trace_header() {
    const TRACE_HEADER: &str = "Root=1-6a3f1c2d-0a1b2c3d4e5f6a7b8c9d0e1f;Sampled=1";
    const PAYLOAD: &str =
        r#"{"AWS_DEFAULT_REGION": 0, "AWS_EXECUTION_ENV": 0, "AWS_REGION": 0, "_HANDLER": 0}"#;
    let builder = Cluster::create_builder().add_arguments(&["--region", "eu-west-1"]);
    let cluster = builder.start_cluster().await;
    for (runtime, handler, file_name, source, own_region) in [
        ("python", "app.handler", "app.py", PYTHON_SOURCE, None),
        (
            "node",
            "app.handler",
            "app.js",
            NODE_SOURCE,
            Some("sa-east-1"),
        ),
        (
            "java",
            "App::handler",
            "src/main/java/App.java",
            JAVA_SOURCE,
            None,
        ),
    ] {
        let directory = cluster.create_directory(runtime);
        let mut manifest =
            format!("name = '{runtime}'\nruntime = '{runtime}'\nhandler = '{handler}'\n{SETTINGS}");
        manifest.extend(own_region.map(|region| format!("env.AWS_DEFAULT_REGION = '{region}'")));
        fs::write(directory.join("function.toml"), manifest).unwrap();
        fs::create_dir_all(directory.join(file_name).parent().unwrap()).unwrap();
        fs::write(directory.join(file_name), source).unwrap();
        cluster.deploy_directory(directory, &[]).await;
        let region = own_region.unwrap_or("eu-west-1");
        for (suffix, trace_header) in [(":1", Some(TRACE_HEADER)), ("", None)] {
            let reference = format!("{runtime}{suffix}");
            let headers = Vec::from_iter(trace_header.map(|value| ("x-amzn-trace-id", value)));
            let response =
                invoke_function(&cluster, &reference, &reference, PAYLOAD, &headers).await;
            let mut values = response.parse_json();
            let execution_environment = values[3].take().to_string();
            assert!(
                execution_environment.contains(&format!("AWS_Lambda_{runtime}")),
                "{execution_environment}"
            );
            let arn = format!("arn:aws:lambda:{region}:000000000000:function:{reference}");
            assert_eq!(
                values,
                json!([arn, trace_header, region, null, region, handler])
            );
        }
    }
}

#[tokio::test]
async fn invalid_json_and_large_responses_get_the_errors_of_lambda() {
    let cluster = Cluster::start_default().await;
    let source = "def handler(event, context): return 'a' * event.get('length', 0)";
    cluster
        .deploy_directory(cluster.write_python_function("text", source, SETTINGS), &[])
        .await;
    let invoke = async |request_id, payload| {
        let headers = [("content-type", "application/json; charset=utf-8")];
        invoke_function(&cluster, "text", request_id, payload, &headers).await
    };
    let response = invoke("invalid", "{length: 1}").await;
    assert_eq!(response.status, 400);
    assert_eq!(
        response.get_header("x-amzn-errortype"),
        "InvalidRequestContentException"
    );
    assert!(
        invoke_function(&cluster, "text", "invalid", "{length: 1}", &[])
            .await
            .is_function_error()
    );
    assert!(
        invoke("duplicate", r#"{"length": 1, "length": null}"#)
            .await
            .is_function_error()
    );

    // Python accepts this payload, and release 0.2.0 committed it.
    assert!(
        invoke("lenient", r#"{"rate": NaN}"#)
            .await
            .is_acknowledged()
    );
    assert!(invoke("lenient", r#"{"rate": NaN}"#).await.is_replayed());
    assert_eq!(invoke("lenient", "{length: 1}").await.status, 422);

    assert_eq!(
        invoke("largest", r#"{"length": 6291554}"#).await.body.len(),
        6_291_556
    );
    let response = invoke("larger", r#"{"length": 6291555}"#).await;
    assert_eq!(
        response.parse_json()["errorType"],
        "Function.ResponseSizeTooLarge"
    );
}
