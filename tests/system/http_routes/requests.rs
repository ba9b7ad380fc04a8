//! What a Flask application receives, what identifies a request, and what each method can write.

use aws_lc_rs::digest::{SHA256, digest};
use clonesafe_protocol::access::NewCredential;
use clonesafe_protocol::http_event::MAX_ROUTE_BODY_BYTES;
use serde_json::json;

use super::*;
use crate::harness::wait_until;
use crate::sql::deposed_primary::send_without_standbys;

const READ_METHODS: [&str; 3] = ["GET", "HEAD", "OPTIONS"];
const INSERT: &str = "INSERT INTO items DEFAULT VALUES";

async fn start_cluster(faults: &[&str]) -> Cluster {
    let cluster = Cluster::start_with_faults(faults).await;
    cluster
        .deploy_directory("tests/functions/flask-routes", &[])
        .await;
    cluster
}

/// Returns the counts of stored requests, entries and rows.
async fn count_writes(cluster: &Cluster) -> [i64; 3] {
    let row_count = cluster
        .query_count("SELECT count(*) FROM fn_flask.items")
        .await;
    [
        cluster.count_committed_requests().await,
        cluster.count_ledger_entries().await,
        row_count,
    ]
}

fn build_sql_request(cluster: &Cluster, method: &str, statements: &str) -> RequestBuilder {
    build_request(
        cluster.get_client(),
        &format!("{method} /http/flask/sql"),
        method,
    )
    .header("statements", statements)
}

/// Returns the responses to a staged entry and to an insert.
async fn send_writes(cluster: &Cluster, method: &str) -> [Response; 2] {
    let route = format!("{method} /http/flask/entries");
    let request = build_request(cluster.get_client(), &route, &format!("{method}-entry"));
    [
        send_until_answered(request).await,
        send_until_answered(build_sql_request(cluster, method, INSERT)).await,
    ]
}

#[tokio::test]
async fn read_methods_store_nothing_and_cannot_write() {
    let cluster = start_cluster(&[]).await;
    for method in READ_METHODS {
        let [entry, insert] = send_writes(&cluster, method).await;
        assert_outcome(&entry, 500, false);
        assert_eq!(
            entry.body.contains("Function.ReadOnlyRequest"),
            method != "HEAD"
        );
        assert_outcome(&insert, 200, false);
        assert_eq!(insert.get_header("sqlstate"), "25006");
        let route = format!("{method} /http/flask/messages");
        let message = send_until_answered(build_request(cluster.get_client(), &route, "")).await;
        assert_eq!((message.status, message.body), (500, entry.body));
    }
    for statements in [
        "NOTIFY channel",
        "SELECT nextval('items_id_seq')",
        &format!("SELECT 1;SELECT 2;{INSERT}"),
        &format!("BEGIN READ WRITE;{INSERT};COMMIT"),
        &format!("BEGIN;SELECT 1;SET TRANSACTION READ WRITE;{INSERT};COMMIT"),
    ] {
        let response = send_until_answered(build_sql_request(&cluster, "GET", statements)).await;
        assert!(
            response.get_header("sqlstate").starts_with("25"),
            "{statements}: {response:?}"
        );
    }

    let send = async |route, key| {
        send_until_answered(build_request(cluster.get_client(), route, key)).await
    };
    let [first, second] = [
        send("GET /http/flask", "a key").await,
        send("GET /http/flask/", "a key").await,
    ];
    assert_ne!(first.parse_json()["id"], second.parse_json()["id"]);
    wait_until("a worker serves a second read", async || {
        !send_until_answered(build_sql_request(&cluster, "GET", "SELECT 1"))
            .await
            .is_cold_start()
    })
    .await;
    assert_eq!(count_writes(&cluster).await, [0; 3]);

    assert_outcome(&send("GET /http/flask/thread", "").await, 200, false);
    let sleep = build_request(cluster.get_client(), "POST /http/flask/sql", "sleep");
    send_until_answered(sleep.header("statements", "SELECT pg_sleep(0.5)")).await;
    assert_eq!(
        count_writes(&cluster).await,
        [1, 0, 0],
        "a read's thread wrote in a later request"
    );

    for method in ["POST", "PUT", "PATCH", "DELETE"] {
        for response in send_writes(&cluster, method).await {
            assert_outcome(&response, 200, true);
        }
    }
    assert_eq!(count_writes(&cluster).await, [9, 4, 4]);
}

/// Returns whether a read is answered although its primary lost the standbys during its query.
async fn is_read_answered_without_standbys(cluster: &Cluster) -> bool {
    send_until_answered(build_sql_request(cluster, "GET", "SELECT 1")).await;
    let response = send_without_standbys(cluster, async || {
        let request = build_sql_request(
            cluster,
            "GET",
            "SELECT pg_advisory_xact_lock(1);TABLE items",
        );
        Response::send_request(request).await.unwrap()
    });
    response.await.headers.contains_key(COMMITTED)
}

#[tokio::test]
async fn read_on_a_deposed_primary_is_not_answered_unless_a_miss_is_trusted() {
    let mut cluster = start_cluster(&[]).await;
    assert!(!is_read_answered_without_standbys(&cluster).await);
    cluster.set_faults(&["trust_lookup_miss"]);
    cluster.restart_nodes().await;
    wait_until("the negative control answers", async || {
        is_read_answered_without_standbys(&cluster).await
    })
    .await;
}

/// The negative control of `read_methods_store_nothing_and_cannot_write`.
#[tokio::test]
async fn read_methods_write_if_they_are_committed() {
    let cluster = start_cluster(&["commit_read_requests"]).await;
    for method in READ_METHODS {
        send_writes(&cluster, method).await;
    }
    assert!(count_writes(&cluster).await.iter().all(|&count| count >= 3));
}

#[tokio::test]
async fn application_gets_the_request_without_its_credential_and_a_key_covers_all_of_it() {
    let cluster = start_cluster(&[]).await;
    let create_client = async |arguments: &str| {
        let arguments = format!("credentials create {arguments}");
        let credential: NewCredential = cluster.run_json_command(&arguments).await;
        Client::new(&cluster.get_client().gateway_url, &credential.token)
    };
    let client = create_client("shop --scope invoke --function flask").await;
    let route = "POST /http/flask/echo/a%20b/%C3%A9?x=1&x=2&y=%26";
    let request = build_request(&client, route, "key").body(r#"{"a": 1, "b": 2}"#);
    let request = request
        .header("cookie", "c=1; d=2")
        .header("clonesafe-caller", "bank");
    let first = send_until_answered(request.header("x-list", "1").header("x-list", "2")).await;
    let description = first.parse_json();
    assert_eq!(description["path"], "a b/é");
    assert_eq!(description["query"], json!({"x": ["1", "2"], "y": ["&"]}));
    assert_eq!(description["cookies"], json!({"c": "1", "d": "2"}));
    assert_eq!(
        description["authorizer"],
        json!({"iam": {"userId": "shop"}})
    );
    assert_eq!(description["headers"]["X-List"], "1,2");
    assert_eq!(description["headers"]["X-Forwarded-Prefix"], "/http/flask");
    assert!(
        !first.body.contains(&client.api_token) && !first.body.contains("bank"),
        "{first:?}"
    );

    let body = r#"{"b":2,"a":1}"#;
    let send = async |client, route: &str, key: &str, body: &[u8]| {
        send_until_answered(build_request(client, route, key).body(body.to_vec())).await
    };
    let retry = send(
        &client,
        &route.replace("flask", "flask:1"),
        "key",
        body.as_bytes(),
    )
    .await;
    assert!(retry.is_replayed() && retry.body == first.body, "{retry:?}");
    let other_caller = create_client("other --scope invoke --function flask").await;
    let other_function = create_client("limited --scope invoke --function other").await;
    let reader = create_client("reader --scope read-only --all-functions").await;
    let anonymous = Client::new(&client.gateway_url, "wrong");
    for (client, route, key, body, expected_status) in [
        (&client, &*route.replace("POST", "PUT"), "key", body, 422),
        (&client, &route.replace("a%20b", "c"), "key", body, 422),
        (&client, &route.replace("x=2", "x=3"), "key", body, 422),
        (&client, route, "key", "{}", 422),
        (
            &client,
            "POST /2015-03-31/functions/flask/invocations",
            "key",
            body,
            422,
        ),
        (&client, route, "", body, 400),
        (&client, "TRACE /http/flask/", "", "", 404),
        (&other_caller, route, "key", body, 409),
        (&other_function, "GET /http/flask/other", "", "", 403),
        (&reader, "GET /http/flask/", "", "", 403),
        (&anonymous, "OPTIONS /http/flask", "", "", 401),
    ] {
        let response = send(client, route, key, body.as_bytes()).await;
        assert_eq!(response.status, expected_status, "{route}: {response:?}");
    }
    assert_eq!(cluster.count_committed_requests().await, 1);

    let text = "x".repeat(100_000);
    let (body, reformatted) = (format!(r#"["{text}"]"#), format!(r#"[ "{text}" ]"#));
    send(&client, route, "large", body.as_bytes()).await;
    assert!(
        send(&client, route, "large", reformatted.as_bytes())
            .await
            .is_replayed()
    );
    assert_eq!(
        send(&client, "POST /http/flask", "large", body.as_bytes())
            .await
            .status,
        422
    );
    for byte in [0, b'"', b'a', 0xff] {
        let body = vec![byte; MAX_ROUTE_BODY_BYTES];
        let response = send(&client, route, &byte.to_string(), &body).await;
        assert_eq!(
            response.parse_json()["body_digest"],
            hex::encode(digest(&SHA256, &body))
        );
    }
    let body = vec![0; MAX_ROUTE_BODY_BYTES + 1];
    assert_eq!(send(&client, route, "oversized", &body).await.status, 413);
}
