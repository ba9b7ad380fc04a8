//! `is_probe` and `traceparent` in the context of each SDK.

use std::fs;

use futures::future::join_all;
use reqwest::Method;
use serde_json::json;

use crate::harness::{Cluster, run_command};
use crate::http_routes::send_until_answered;

const TRACEPARENT: &str = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";
/// Each handler fails, and so fails its deploy, if its template's probe `{}` is not marked.
const SOURCES: [[&str; 3]; 4] = [
    ["python", "app.py", "def handler(event, context):
    assert event or context.is_probe
    return [context.is_probe, context.traceparent]"],
    ["node", "index.mjs", "export const handler = async (event, context) =>
        event.client || context.isProbe ? [context.isProbe, context.traceparent] : Promise.reject();"],
    ["java", "src/main/java/example/Handler.java", "package example;
        public class Handler {
            public Object handleRequest(java.util.Map<String, Object> event, clonesafe.Context context) {
                if (event.isEmpty() && !context.isProbe()) throw new IllegalStateException();
                return java.util.Arrays.asList(context.isProbe(), context.getTraceparent());
            }
        }"],
    ["rust", "src/main.rs", r#"fn main() -> Result<(), clonesafe_sdk::Error> {
        clonesafe_sdk::Function::init(|| Ok(()))?.run(|_, event: serde_json::Value, context| {
            assert!(event["client"] == true || context.is_probe);
            Ok((context.is_probe, context.traceparent.clone()))
        })
    }"#],
];

async fn deploy_source(cluster: &Cluster, [language, path, source]: [&str; 3]) {
    let directory = cluster.get_path().join(language);
    let directory_name = directory.to_str().unwrap();
    cluster
        .run_client(&["init", directory_name, "--language", language])
        .await
        .assert_success();
    fs::write(directory.join(path), source).unwrap();
    let mut command = cluster.create_client_command(&["deploy", directory_name]);
    // In a shared build directory, Cargo would take this package for the unchanged template.
    command.env("CARGO_BUILD_BUILD_DIR", directory.join("target"));
    run_command(command).await.assert_success();
}

#[tokio::test]
async fn context_marks_only_probes_and_has_only_a_valid_traceparent() {
    let cluster = Cluster::start_default().await;
    join_all(SOURCES.map(|source| deploy_source(&cluster, source))).await;
    for [language, ..] in SOURCES {
        for (header, expected) in [(TRACEPARENT, Some(TRACEPARENT)), ("invalid", None)] {
            let path = format!("/2015-03-31/functions/{language}/invocations");
            let request = cluster.get_client().build_request(Method::POST, &path);
            let request = request
                .header("traceparent", header)
                .header("clonesafe-probe", "true");
            let response = send_until_answered(request.json(&json!({"client": true}))).await;
            assert_eq!(
                response.parse_json(),
                json!([false, expected]),
                "{language}"
            );
        }
    }
}
