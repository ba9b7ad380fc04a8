//! `derive_id` and the outbox of each SDK.

use std::fs;

use super::*;

/// `uuid.uuid5(uuid.NAMESPACE_URL, "clonesafe:pay order-1 é")` in Python.
const DERIVED_ID: &str = "6aea9906-7056-5c12-880a-f05ea17d5f70";
const SETTINGS: &str = "calls = ['void']\n[[probes]]\npayload = '\"StageMessages\"'";

const PYTHON_SOURCE: &str = "import clonesafe
outbox = clonesafe.Outbox()
def handler(event, context):
    outbox.stage_call(context, 'void', {'label': 1})
    outbox.stage_cancellation(context, 'void', 'cancelled')
    outbox.stage_webhook(context, 'shop', 1)
    outbox.stage_webhook(context, 'shop', 2, request_id='delayed', delay_seconds=600)
    outbox.stage_webhook_cancellation(context, 'shop', outbox.stage_webhook(context, 'shop', 3, delay_seconds=600))
    request_id = clonesafe.derive_id(context, 'é')
    return outbox.stage_call(context, 'void', {'label': 2}, request_id=request_id, delay_seconds=600)";

const NODE_SOURCE: &str = r#"import { deriveId, stageCall, stageCancellation, stageWebhook, stageWebhookCancellation } from "clonesafe";
export async function handler(event, context) {
  stageCall(context, "void", { label: 1 });
  stageCancellation(context, "void", "cancelled");
  stageWebhook(context, "shop", 1);
  stageWebhook(context, "shop", 2, { requestId: "delayed", delaySeconds: 600 });
  stageWebhookCancellation(context, "shop", stageWebhook(context, "shop", 3, { delaySeconds: 600 }));
  return stageCall(context, "void", { label: 2 }, { requestId: deriveId(context, "é"), delaySeconds: 600 });
}"#;

const JAVA_SOURCE: &str = r#"import clonesafe.*;
import java.time.Duration;
import java.util.Map;
public class Pay {
    private final Outbox outbox = new Outbox();
    public String handleRequest(String event, Context context) {
        outbox.stageCall(context, "void", Map.of("label", 1));
        outbox.stageCancellation(Context.findContext(context.getAwsRequestId()), "void", "cancelled");
        outbox.stageWebhook(context, "shop", 1);
        outbox.stageWebhook(context, "shop", 2, "delayed", Duration.ofMinutes(10));
        outbox.stageWebhookCancellation(context, "shop", outbox.stageWebhook(context, "shop", 3, "3", Duration.ofMinutes(10)));
        String requestId = Clonesafe.deriveId(context, "\u00e9");
        return outbox.stageCall(context, "void", Map.of("label", 2), requestId, Duration.ofMinutes(10));
    }
}"#;

async fn check_function(cluster: &Cluster) {
    let receiver = webhooks::Receiver::start_server(None).await;
    receiver.set_endpoint(cluster, "pay", "shop").await;
    // It would have no effect after a probe's cancellation.
    store_event(cluster, "cancelled", 600, json!({})).await;
    assert_eq!(
        list_messages(cluster, "void").await.len(),
        1,
        "a probe sent a message"
    );
    let response =
        (cluster.get_client()).invoke_until_acknowledged("pay", "order-1", json!("StageMessages"));
    assert_eq!(response.await.parse_json(), DERIVED_ID);
    wait_until_outbox_is_empty(cluster).await;
    wait_until("only the delayed call is pending", async || {
        (list_messages(cluster, "void")
            .await
            .iter()
            .map(|status| &status.request_id))
        .eq([DERIVED_ID])
    })
    .await;
    assert_eq!(receiver.wait_for_ids("shop", 1).await.len(), 1);
    deliver_delayed_messages(cluster).await;
    let requests = receiver.list_requests("shop");
    assert!(
        requests.iter().map(|request| &request.body).eq(["1", "2"]),
        "{requests:?}"
    );
    assert_eq!(requests[1].headers["webhook-id"], "delayed");
    assert!(
        list_messages(cluster, "pay").await.is_empty(),
        "a probe staged a webhook"
    );
    let query = "SELECT sum(10 ^ (entry->>'label')::integer)::bigint FROM clonesafe.ledger_entries";
    assert_eq!(
        (
            cluster.query_count(query).await,
            list_commits(cluster).await.len()
        ),
        (110, 2)
    );
}

async fn check_runtime(runtime: &str, handler: &str, file_name: &str, source: &str) {
    let cluster = start_cluster(Cluster::create_builder(), "").await;
    let directory = cluster.create_directory("pay");
    let manifest =
        format!("name = 'pay'\nruntime = '{runtime}'\nhandler = '{handler}'\n{SETTINGS}");
    fs::create_dir_all(directory.join(file_name).parent().unwrap()).unwrap();
    fs::write(directory.join(file_name), source).unwrap();
    fs::write(directory.join("function.toml"), manifest).unwrap();
    cluster.deploy_directory(directory, &[]).await;
    check_function(&cluster).await;
}

#[tokio::test]
async fn python_sdk_derives_ids_and_stages_messages() {
    check_runtime("python", "app.handler", "app.py", PYTHON_SOURCE).await;
}

#[tokio::test]
async fn node_sdk_derives_ids_and_stages_messages() {
    check_runtime("node", "index.handler", "index.mjs", NODE_SOURCE).await;
}

#[tokio::test]
async fn java_sdk_derives_ids_and_stages_messages() {
    check_runtime(
        "java",
        "Pay::handleRequest",
        "src/main/java/Pay.java",
        JAVA_SOURCE,
    )
    .await;
}

#[tokio::test]
async fn rust_sdk_derives_ids_and_stages_messages() {
    let cluster = start_cluster(Cluster::create_builder(), "").await;
    cluster
        .try_deploy_package("rust-sdk", "pay", SETTINGS)
        .await
        .assert_success();
    check_function(&cluster).await;
}
