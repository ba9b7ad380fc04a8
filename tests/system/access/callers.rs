//! A stored response is replayed only to the caller that committed it, and no retry commits again.

use std::fs;

use clonesafe_protocol::diagnostics::RequestReport;
use reqwest::Method;
use serde_json::json;

use super::{create_credential, run_with_token};
use crate::harness::{Binary, Client, Cluster, Response, Signal, send_signal, wait_until};

/// An execution for the caller `delayed` waits for SIGUSR1 before it writes.
const SOURCE: &str = "import os, signal, time
import clonesafe
HAS_SQL = 'DATABASE_URL' in os.environ
if HAS_SQL:
    import psycopg
ledger, signals = clonesafe.Ledger(), []
def handler(event, context):
    caller = getattr(context, 'caller', None)
    if caller == 'delayed':
        signal.signal(signal.SIGUSR1, lambda *arguments: signals.append(arguments))
    print(f'started <{context.request_id}> for {caller}', flush=True)
    while caller == 'delayed' and not signals:
        time.sleep(0.01)
    if HAS_SQL:
        with psycopg.connect() as connection:
            connection.execute('INSERT INTO orders VALUES (%s)', [event.get('order')])
    ledger.stage_entries(context, [{'account': 'confidential'}])
    return {'caller': caller, 'token': clonesafe.generate_id()}";
const SETTINGS: &str = "hedge = false\nhandler_timeout = '80s'\nmax_invocations_per_worker = 1
clone_check.enabled = false";
const FUNCTION_NAMES: [&str; 2] = ["staged", "sql"];
const WRONG_STATUS: &str = "another caller's request ID was not refused";

async fn deploy_function(cluster: &Cluster, name: &str) {
    let has_sql = name == "sql";
    let section = if has_sql {
        "[sql]\nmigrations = 'migrations'"
    } else {
        ""
    };
    let directory = cluster.write_python_function(name, SOURCE, &format!("{SETTINGS}\n{section}"));
    if has_sql {
        fs::write(
            directory.join("requirements.txt"),
            "psycopg[binary]==3.3.11",
        )
        .unwrap();
        fs::create_dir(directory.join("migrations")).unwrap();
        let script = "CREATE TABLE orders (id integer UNIQUE)";
        fs::write(directory.join("migrations/1.sql"), script).unwrap();
    }
    cluster.deploy_directory(directory, &[]).await;
}

async fn create_client(cluster: &Cluster, arguments: &str) -> Client {
    let arguments = format!("{arguments} --scope invoke --all-functions");
    let credential = create_credential(cluster, &arguments).await;
    Client::new(&cluster.get_client().gateway_url, &credential.token)
}

async fn set_caller(cluster: &Cluster, name: &str, caller: &str) {
    let arguments = ["credentials", "set-caller", name, caller];
    cluster.run_client(&arguments).await.assert_success();
}

#[track_caller]
fn assert_caller_conflict(response: &Response) {
    assert_eq!(response.status, 409, "{WRONG_STATUS}: {response:?}");
    assert_eq!(
        response.get_header("x-amzn-errortype"),
        "CallerConflictException"
    );
    assert_eq!(response.get_header("clonesafe-committed"), "true");
}

async fn assert_replay(client: &Client, function_name: &str, original: &Response) {
    let request_id = original.get_header("clonesafe-request-id");
    let response = client
        .invoke_until_acknowledged(function_name, request_id, "{}")
        .await;
    assert_eq!(response.body, original.body);
}

#[tokio::test]
async fn response_is_replayed_only_to_its_caller_also_after_a_rotation() {
    let cluster = Cluster::start_default().await;
    let (owner, successor, other, ()) = tokio::join!(
        create_client(&cluster, "shop"),
        create_client(&cluster, "shop-2 --caller shop"),
        create_client(&cluster, "other"),
        deploy_function(&cluster, "staged"),
    );
    let original = owner.invoke_until_acknowledged("staged", "a", "{}").await;
    assert_eq!(original.parse_json()["caller"], "shop");
    // A paused function only replays, and a large payload is compared in a second lookup.
    for command in ["pause", "unpause"] {
        cluster
            .run_client(&[command, "staged"])
            .await
            .assert_success();
        for payload in ["{}".to_owned(), "[]".to_owned(), " ".repeat(100_000) + "{}"] {
            assert_caller_conflict(&other.invoke_function("staged", "a", payload).await);
        }
    }
    assert_eq!(
        successor.invoke_function("staged", "a", "[]").await.status,
        422
    );
    set_caller(&cluster, "other", "shop").await;
    for client in [&owner, &successor, &other, cluster.get_client()] {
        assert_replay(client, "staged", &original).await;
    }
    assert_eq!(cluster.count_ledger_entries().await, 1);
    let log = cluster.run_client(&["logs", "staged"]).await.stdout;
    assert!(
        log.contains("for shop") && !log.contains("for other"),
        "{log}"
    );

    let client = cluster.get_client();
    let unisolated = client.invoke_until_acknowledged("staged", "b", "{}").await;
    assert_eq!(unisolated.parse_json()["caller"], json!(null));
    assert_replay(&owner, "staged", &unisolated).await;
    for (name, caller, expected_message) in [
        ("absent", "shop", "no credential has this name"),
        ("api-token", "shop", "cannot have a caller"),
        ("shop", "a\r\nb", "a caller must have"),
        ("shop", "", "a caller must have"),
    ] {
        let output = cluster
            .run_client(&["credentials", "set-caller", name, caller])
            .await;
        output.assert_failure(expected_message);
    }
}

#[tokio::test]
async fn rust_handler_gets_the_caller_of_the_credential_and_not_of_a_header() {
    let cluster = Cluster::start_default().await;
    let (shop, _) = tokio::join!(
        create_client(&cluster, "shop"),
        cluster.deploy_directory("tests/functions/rust-sdk", &[]),
    );
    for (client, expected_caller) in [(&shop, Some("shop")), (cluster.get_client(), None)] {
        let request =
            client.build_request(Method::POST, "/2015-03-31/functions/rust-sdk/invocations");
        let request = request
            .header("clonesafe-caller", "other")
            .json("UseStoredHandles");
        let response = Response::send_request(request).await.unwrap();
        assert!(response.is_acknowledged(), "{response:?}");
        assert_eq!(response.parse_json()["caller"].as_str(), expected_caller);
    }
}

/// `delayed` passes its lookup first, and is still running when `shop` sends the same request to
/// the same gateway.
async fn check_lost_commits(fault_names: &[&str]) {
    let cluster = Cluster::start_with_faults(fault_names).await;
    let (winner, loser, (), ()) = tokio::join!(
        create_client(&cluster, "shop"),
        create_client(&cluster, "delayed"),
        deploy_function(&cluster, "staged"),
        deploy_function(&cluster, "sql"),
    );
    let order = r#"{"order": 1}"#;
    for (name, request_id, winner_payload, loser_payload) in [
        ("staged", "same-payload", "{}", "{}"),
        ("staged", "other-payload", "{}", order),
        ("sql", "rejected-commit", "{}", "{}"),
        ("sql", "unique-violation", order, order),
    ] {
        let overtake_loser = async {
            wait_until("the delayed handler starts", async || {
                let log = cluster.run_client(&["logs", name]).await.stdout;
                log.contains(&format!("started <{request_id}>"))
            })
            .await;
            let workers = cluster.list_workers();
            let response = winner.invoke_until_acknowledged(name, request_id, winner_payload);
            assert_eq!(response.await.parse_json()["caller"], "shop");
            for worker in workers {
                send_signal(worker.pid, Signal::USR1);
            }
        };
        let attempt = loser.invoke_function(name, request_id, loser_payload);
        assert_caller_conflict(&tokio::join!(attempt, overtake_loser).0);
    }
    assert_eq!(cluster.count_ledger_entries().await, 4);
}

#[tokio::test]
async fn concurrent_duplicate_of_another_caller_shares_no_response() {
    check_lost_commits(&[]).await;
}

#[tokio::test]
#[should_panic(expected = "another caller's request ID was not refused")]
async fn negative_control_without_the_caller_check() {
    check_lost_commits(&["skip_caller_check"]).await;
}

#[tokio::test]
async fn content_of_entries_needs_the_ledger_scope() {
    let cluster = Cluster::start_default().await;
    deploy_function(&cluster, "staged").await;
    (cluster
        .get_client()
        .invoke_until_acknowledged("staged", "a", "{}"))
    .await;
    for (scope, expects_content) in [
        ("read-only", false),
        ("deploy", false),
        ("ledger", true),
        ("admin", true),
    ] {
        let arguments = format!("{scope} --scope {scope} --function staged");
        let token = create_credential(&cluster, &arguments).await.token;
        let client = Client::new(&cluster.get_client().gateway_url, &token);
        let request = client.build_request(Method::GET, "/v1/functions/staged/request?id=a");
        let body = Response::send_request(request).await.unwrap().body;
        assert_eq!(
            body.contains("confidential"),
            expects_content,
            "{scope}: {body}"
        );
        let report: RequestReport = serde_json::from_str(&body).unwrap();
        assert_eq!(report.entries.len(), 1);
        let output = run_with_token(&cluster, &token, &["request", "a"]).await;
        let expected_text = if expects_content {
            "confidential"
        } else {
            "Ledger entries: 1."
        };
        assert!(
            output.stdout.contains(expected_text),
            "{scope}: {}",
            output.stdout
        );
    }
}

/// Migrates the schema under the nodes of the last release, behind a reader such as `pg_dump`.
async fn migrate_behind_a_reader(cluster: &Cluster, client: &Client) {
    let reader = cluster.connect_database().await;
    let lock = "BEGIN; LOCK clonesafe.requests IN ACCESS SHARE MODE";
    reader.batch_execute(lock).await.unwrap();
    let release_reader = async {
        let query = "SELECT count(*) FROM pg_stat_activity
            WHERE query LIKE 'DO $migrations$%' AND wait_event IN ('PgSleep', 'relation')";
        wait_until("the migration waits", async || {
            cluster.query_count(query).await > 0
        })
        .await;
        for name in FUNCTION_NAMES {
            client
                .invoke_until_acknowledged(name, "waiting", "{}")
                .await;
        }
        reader.batch_execute("COMMIT").await.unwrap();
        let query = "SELECT count(*) FROM clonesafe.migrations WHERE version = 27";
        wait_until("the migration ends", async || {
            cluster.query_count(query).await > 0
        })
        .await;
    };
    tokio::join!(
        cluster.start_extra_node("gateway", "new", |_| {}),
        release_reader
    );
}

#[tokio::test]
async fn retry_across_the_upgrade_is_replayed() {
    let builder = Cluster::create_builder().set_binary(Binary::Released);
    let mut cluster = builder.start_cluster().await;
    let (old, (), ()) = tokio::join!(
        create_client(&cluster, "old"),
        deploy_function(&cluster, "staged"),
        deploy_function(&cluster, "sql"),
    );
    let mut originals = Vec::new();
    let mut commit_requests = async |client: &Client, request_id| {
        for name in FUNCTION_NAMES {
            let response = client
                .invoke_until_acknowledged(name, request_id, "{}")
                .await;
            assert_replay(client, name, &response).await;
            originals.push((name, response));
        }
    };
    commit_requests(&old, "released").await;
    migrate_behind_a_reader(&cluster, &old).await;
    commit_requests(&create_client(&cluster, "older-gateway").await, "migrated").await;

    cluster.restart_with_binary(Binary::Current).await;
    let new = create_client(&cluster, "new").await;
    commit_requests(&old, "upgraded").await;
    commit_requests(&new, "rotated").await;
    for (name, original) in &originals {
        assert_replay(&old, name, original).await;
        assert_replay(&new, name, original).await;
    }
    let assert_listed = async |names| {
        let status = cluster.run_client(&["status"]).await.stdout;
        assert!(
            status.contains(&format!("without a caller: {names}.")),
            "{status}"
        );
    };
    assert_listed("old, older-gateway").await;
    set_caller(&cluster, "old", "other").await;
    assert_listed("older-gateway").await;
    for name in FUNCTION_NAMES {
        assert_caller_conflict(&old.invoke_function(name, "rotated", "{}").await);
    }
    assert_eq!(cluster.count_ledger_entries().await, 10);
}
