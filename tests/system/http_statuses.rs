//! Error statuses in responses to HTTP events, through real frameworks and their Lambda adapters.

use serde_json::{Value, json};

use crate::harness::{Binary, Cluster};
use crate::sql::invoke_until_answered;

const FUNCTION_NAME: &str = "http-adapters";
const STATUS_SOURCE: &str = "import clonesafe
ledger = clonesafe.Ledger()
def handler(event, context):
    if not event.get('stages_nothing'):
        ledger.stage_entries(context, [event['status']])
    return {'statusCode': event['status']}";

/// Returns each adapter with a `POST` to `path` in each format that it takes.
fn list_events(path: &str) -> Vec<Value> {
    let version_1 = json!({
        "resource": path, "path": path, "httpMethod": "POST", "requestContext": {},
        "queryStringParameters": {},
    });
    let version_2 = json!({
        "version": "2.0", "rawPath": path, "rawQueryString": "",
        "requestContext": {
            "stage": "$default",
            "http": {"method": "POST", "path": path, "sourceIp": "::1", "protocol": "HTTP/1.1"},
        },
    });
    let balancer = json!({"path": path, "httpMethod": "POST", "requestContext": {"elb": {}}});
    let edge = json!({"Records": [{"cf": {"request": {
        "method": "POST", "uri": path, "querystring": "", "clientIp": "::1", "headers": {},
    }}}]});
    let lattice_1 = json!({"method": "POST", "raw_path": path});
    let lattice_2 = json!({"version": "2.0", "method": "POST", "path": path});
    let agent = json!({
        "httpMethod": "POST", "apiPath": path, "actionGroup": "payments",
        "parameters": [{"name": "outcome", "type": "string", "value": path[1..]}],
    });
    let events = [
        ("mangum", &version_1),
        ("mangum", &version_2),
        ("mangum", &balancer),
        ("mangum", &edge),
        ("apig_wsgi", &version_1),
        ("apig_wsgi", &version_2),
        ("awsgi", &version_1),
        ("VPCLatticeResolver", &lattice_1),
        ("VPCLatticeV2Resolver", &lattice_2),
        ("BedrockAgentResolver", &agent),
    ];
    Vec::from(events.map(|(adapter, event)| {
        let mut event = event.clone();
        (event["adapter"], event["headers"]) = (adapter.into(), json!({"host": "shop.test"}));
        event
    }))
}

/// Returns the committed entries and rows, after one failed and one complete payment for each event.
async fn count_payment_writes(cluster: &Cluster, is_error_expected: bool) -> [i64; 2] {
    let directory = format!("tests/functions/{FUNCTION_NAME}");
    cluster.deploy_directory(directory, &[]).await;
    for (path, is_error) in [("/fail", is_error_expected), ("/succeed", false)] {
        for event in list_events(path) {
            let response = invoke_until_answered(cluster, FUNCTION_NAME, event.clone()).await;
            let is_status_error = response.parse_json()["errorType"] == "Function.HttpErrorStatus";
            assert_eq!(
                [response.is_function_error(), is_status_error],
                [is_error; 2],
                "{event}: {response:?}"
            );
        }
    }
    let row_count = cluster.query_count("SELECT count(*) FROM fn_http_adapters.postings");
    [cluster.count_ledger_entries().await, row_count.await]
}

#[tokio::test]
async fn exception_that_a_framework_converts_to_status_500_commits_nothing() {
    let counts = count_payment_writes(&Cluster::start_default().await, true).await;
    assert_eq!(
        counts,
        [20, 20],
        "expected two writes for each of 10 events"
    );
}

/// The negative control of the test above.
#[tokio::test]
async fn debit_commits_without_its_credit_if_the_status_is_ignored() {
    let cluster = Cluster::start_with_faults(&["ignore_http_status"]).await;
    let counts = count_payment_writes(&cluster, false).await;
    assert_eq!(
        counts,
        [30, 30],
        "expected three writes for each of 10 events"
    );
}

async fn deploy_status_function(cluster: &Cluster, name: &str, table: &str) {
    let settings = format!("clone_check.enabled = false\n{table}");
    let directory = cluster.write_python_function(name, STATUS_SOURCE, &settings);
    cluster.deploy_directory(directory, &[]).await;
}

/// `member` is the event's only member besides the status.
async fn list_committed_statuses(cluster: &Cluster, name: &str, member: &str) -> Vec<u32> {
    let mut statuses = Vec::new();
    for status in [200, 302, 307, 402, 404, 500, 503] {
        let entry_count = cluster.count_ledger_entries().await;
        let event = json!({member: "POST", "status": status});
        let response = invoke_until_answered(cluster, name, event).await;
        let new_entry_count = cluster.count_ledger_entries().await - entry_count;
        assert_eq!(new_entry_count, i64::from(response.is_acknowledged()));
        if response.is_acknowledged() {
            statuses.push(status);
        } else {
            assert_eq!(response.parse_json()["response"]["statusCode"], status);
        }
    }
    statuses
}

#[tokio::test]
async fn manifest_selects_the_statuses_that_commit() {
    let cluster = Cluster::start_default().await;
    for (name, table, expected) in [
        ("absent", "", &[200, 302, 307, 402][..]),
        ("default", "[http]", &[200, 302, 402]),
        ("empty", "[http]\ncommit_statuses = []", &[200, 302]),
        (
            "listed",
            "http.commit_statuses = [307, 503]",
            &[200, 302, 307, 503],
        ),
    ] {
        deploy_status_function(&cluster, name, table).await;
        let statuses = list_committed_statuses(&cluster, name, "httpMethod").await;
        assert_eq!(statuses, expected, "{table}");
        let statuses = list_committed_statuses(&cluster, name, "method").await;
        assert_eq!(statuses, [200, 302, 307, 402, 404, 500, 503], "{table}");
    }
    let event = json!({"httpMethod": "GET", "status": 404, "stages_nothing": true});
    let response = invoke_until_answered(&cluster, "absent", event).await;
    assert!(response.is_acknowledged(), "{response:?}");
}

#[tokio::test]
async fn function_of_the_last_release_still_commits_status_4xx_but_not_5xx() {
    let builder = Cluster::create_builder().set_binary(Binary::Released);
    let mut cluster = builder.start_cluster().await;
    deploy_status_function(&cluster, "released", "").await;
    cluster.restart_with_binary(Binary::Current).await;
    let statuses = list_committed_statuses(&cluster, "released", "httpMethod").await;
    assert_eq!(statuses, [200, 302, 307, 402, 404]);
}

#[tokio::test]
async fn probe_that_gets_status_500_fails_the_deploy() {
    let cluster = Cluster::start_default().await;
    let probes = r#"probes = [{payload = '{"httpMethod": "GET", "status": 500}'}]"#;
    let directory = cluster.write_python_function("probed", STATUS_SOURCE, probes);
    (cluster.try_deploy(directory, &[]).await).assert_failure("HTTP event with status 500");
}
