//! The requests of each version, in `clonesafe status` and on the status page.

use serde_json::json;

use super::status::wait_for_status;
use super::status_page::Browser;
use crate::harness::{CARD_NUMBER, Cluster};

/// The checks count requests, and a probe would find the failures.
pub const SETTINGS: &str = "hedge = false\nclone_check.enabled = false";
/// Only a version with the variable `FAILURE` fails.
pub const SOURCE: &str = "import os, clonesafe
failure = os.environ.get('FAILURE')
@clonesafe.register_after_restore
def check_secret():
    if failure == 'hook' and clonesafe.get_secret('STATE').expose_secret() == 'broken-state':
        raise OSError()
def handler(event, context):
    ending = event.get('ending') if failure else None
    if ending == 'abort':
        os._exit(3)
    if ending == 'status':
        return {'statusCode': event['status']}
    if ending:
        raise type(ending, (Exception,), {})()";

#[tokio::test]
async fn status_names_the_failing_version_from_all_gateways() {
    let cluster = Cluster::start_default().await;
    let directory = cluster.write_python_function("pay", SOURCE, SETTINGS);
    let gateway = cluster.start_extra_node("gateway", "second", |_| {}).await;
    let first = cluster.get_client();
    let clients = [first, &gateway.create_client(&first.api_token)];
    cluster
        .deploy_directory(&directory, &["--max-invocations-per-worker=1"])
        .await;
    // The second half are replays.
    for index in 0..8 {
        let request_id = format!("first-{}", index % 4);
        clients[index % 2]
            .invoke_until_acknowledged("pay", &request_id, json!({}))
            .await;
    }
    cluster
        .deploy_directory(&directory, &["--env=FAILURE=handler"])
        .await;
    for client in clients {
        for payload in [
            json!({}),
            json!({"ending": "Declined"}),
            json!({"ending": "Declined"}),
            json!({"ending": format!("Card{CARD_NUMBER}")}),
            json!({"ending": "status", "status": 404, "httpMethod": "POST"}),
            json!({"ending": "status", "status": 502, "httpMethod": "POST"}),
            json!({"ending": "abort"}),
        ] {
            client
                .invoke_function("pay", &fastrand::u64(..).to_string(), payload)
                .await;
        }
    }
    let status = wait_for_status(&cluster, "every request is counted", |status| {
        (status
            .traffic
            .versions
            .iter()
            .map(|item| item.request_count))
        .eq([4, 14])
    });
    let versions = status.await.traffic.versions;
    assert_eq!((versions[0].cold_count, versions[0].is_failing), (4, false));
    assert_eq!(versions[1].latency.unwrap().count, 4);

    let expected_problem = "Version 2 of pay failed in 10 of 14 requests";
    let expected_errors = "4 Declined, 2 HTTP 502, 2 aborted, 2 other";
    let text = cluster.run_client(&["status"]).await.stdout;
    for expected in [expected_problem, expected_errors, "logs pay --version 2"] {
        assert!(text.contains(expected), "{expected} is not in {text}");
    }
    assert!(
        !text.contains("Version 1 of") && !text.contains(CARD_NUMBER),
        "{text}"
    );
    let browser = Browser::start_session(&cluster).await;
    let url = format!("{}/status", first.gateway_url);
    browser.send_command("/url", json!({"url": url})).await;
    browser
        .type_text("#token", &format!("{}\n", first.api_token))
        .await;
    browser.wait_for_text("#problems", expected_problem).await;
    for expected in ["pay (failing)214", expected_errors] {
        browser
            .wait_for_text("#version-traffic tr:nth-child(2)", expected)
            .await;
    }
    browser.wait_for_text("#version-traffic", "pay14100%").await;
}

#[tokio::test]
async fn status_counts_deliveries_and_failed_resumes() {
    let cluster = Cluster::start_default().await;
    let settings = format!("secrets = ['STATE']\n{SETTINGS}");
    let directory = cluster.write_python_function("pay", SOURCE, &settings);
    cluster
        .set_secret("pay", "STATE", "working-state")
        .await
        .assert_success();
    let options = ["--env=FAILURE=hook", "--max-invocations-per-worker=1"];
    cluster.deploy_directory(&directory, &options).await;
    let arguments = ["invoke", "pay", "--async", "--payload={}"];
    cluster.run_client(&arguments).await.assert_success();
    wait_for_status(&cluster, "the delivery is counted", |status| {
        (status.traffic.versions.iter()).any(|item| item.cold_count == 1)
    })
    .await;
    cluster
        .set_secret("pay", "STATE", "broken-state")
        .await
        .assert_success();
    crate::harness::wait_until("the hook fails", async || {
        let request_id = fastrand::u64(..).to_string();
        cluster
            .get_client()
            .invoke_function("pay", &request_id, "{}")
            .await
            .status
            == 429
    })
    .await;
    wait_for_status(&cluster, "the version is named", |status| {
        (status.traffic.versions.iter())
            .any(|item| item.is_failing && item.format_errors() == "1 failed resume")
    })
    .await;
}
