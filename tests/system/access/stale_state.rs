//! No answer rests on a deposed primary, or on a credential's earlier state.

use std::time::Duration;

use clonesafe_protocol::api::{Migration, MigrationRequest};
use futures::future::join_all;
use reqwest::Method;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use super::{FUNCTION_DIRECTORY, create_credential};
use crate::harness::{Client, Cluster, Response, Signal, wait_for_value, wait_until};

async fn get_status(client: &Client, signature: &str) -> u16 {
    let (method, path) = signature.split_once(' ').unwrap();
    let request = client.build_request(method.parse().unwrap(), path);
    Response::send_request(request).await.unwrap().status
}

/// Sends the head of a request, and returns once the gateway has authorized it and reads its body.
async fn start_request(
    client: &Client,
    signature: &str,
    body_length: usize,
) -> BufReader<TcpStream> {
    let address = client.gateway_url.strip_prefix("http://").unwrap();
    let mut stream = BufReader::new(TcpStream::connect(address).await.unwrap());
    let head = format!(
        "{signature} HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {}\r\n\
         Expect: 100-continue\r\nContent-Length: {body_length}\r\n\r\n",
        client.api_token
    );
    stream.write_all(head.as_bytes()).await.unwrap();
    assert_eq!(
        read_status(&mut stream).await,
        100,
        "{signature} was not authorized"
    );
    stream.read_line(&mut String::new()).await.unwrap();
    stream
}

async fn read_status(stream: &mut BufReader<TcpStream>) -> u16 {
    let mut line = String::new();
    stream.read_line(&mut line).await.unwrap();
    line.split(' ').nth(1).unwrap().parse().unwrap()
}

/// A deposed primary is one that answers reads, and whose commits no standby confirms.
#[tokio::test]
async fn primary_without_its_standbys_is_not_believed() {
    let cluster = Cluster::create_builder()
        .set_host_count(0)
        .start_cluster()
        .await;
    let credential = create_credential(&cluster, "known --scope admin --all-functions").await;
    let admin = cluster.get_client();
    let known = Client::new(&admin.gateway_url, &credential.token);
    let unknown = Client::new(&admin.gateway_url, "CS000000000000000000.secret");
    let requests = [
        (&known, "GET /absent", 404),
        (&unknown, "GET /absent", 401),
        (admin, "POST /2015-03-31/functions/absent/invocations", 404),
        (admin, "GET /v1/functions", 200),
        (admin, "GET /v1/functions/absent/versions", 404),
        (admin, "GET /v1/functions/absent/secrets", 200),
        (admin, "GET /v1/credentials", 200),
        (admin, "GET /v1/hosts", 200),
        (admin, "GET /v1/retention", 200),
    ];
    let has_current_answers = async || {
        let statuses =
            join_all(requests.map(|(client, signature, _)| get_status(client, signature)));
        statuses.await == requests.map(|request| request.2)
    };
    wait_until("the gateway answers", &has_current_answers).await;

    let database = cluster.connect_database().await;
    let set_standbys = async |names: &str| {
        let statement = format!("ALTER SYSTEM SET synchronous_standby_names = '{names}'");
        database.batch_execute(&statement).await.unwrap();
        database
            .batch_execute("SELECT pg_reload_conf()")
            .await
            .unwrap();
    };
    set_standbys("absent").await;
    let query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
    wait_until("a commit waits", async || {
        cluster.query_count(query).await > 0
    })
    .await;
    // A change on another primary returns a second after its commit.
    tokio::time::sleep(Duration::from_secs(1)).await;
    join_all(requests.map(async |(client, signature, _)| {
        let status = get_status(client, signature).await;
        assert!(
            matches!(status, 429 | 503),
            "{signature} got the final answer {status}"
        );
    }))
    .await;
    wait_until("the health check fails", async || {
        get_status(admin, "GET /healthz").await == 503
    })
    .await;

    set_standbys("").await;
    wait_until("the gateway answers again", &has_current_answers).await;
}

#[tokio::test]
async fn request_whose_body_arrives_after_the_revocation_changes_nothing() {
    let cluster = Cluster::create_builder()
        .set_host_count(0)
        .start_cluster()
        .await;
    // Logical replication needs a replica identity in each table that is updated.
    let publication = "CREATE PUBLICATION everything FOR ALL TABLES";
    cluster
        .connect_database()
        .await
        .batch_execute(publication)
        .await
        .unwrap();
    let credential = create_credential(&cluster, "leaked --scope admin --all-functions").await;
    let client = Client::new(&cluster.get_client().gateway_url, &credential.token);
    let successor = r#"{"name": "successor", "scopes": ["admin"], "lifetime_seconds": 60}"#;
    let mut requests = Vec::new();
    for (signature, body) in [
        ("POST /v1/credentials", successor),
        ("PUT /v1/functions/app/secrets/KEY", "value"),
        ("POST /2015-03-31/functions/app/invocations", "{}"),
    ] {
        requests.push((
            signature,
            body,
            start_request(&client, signature, body.len()).await,
        ));
    }
    let output = cluster
        .run_client(&["credentials", "revoke", "leaked"])
        .await;
    output.assert_success();
    for (signature, body, mut stream) in requests.into_iter().rev() {
        stream.write_all(body.as_bytes()).await.unwrap();
        let status = read_status(&mut stream).await;
        // A payload that takes 5 s is refused for that reason.
        let is_late_payload = status == 429 && signature.ends_with("/invocations");
        assert!(
            status == 401 || is_late_payload,
            "{signature} got {status} after the revocation"
        );
    }
    let query =
        "SELECT count(*) + (SELECT count(*) FROM clonesafe.secrets) FROM clonesafe.credentials";
    assert_eq!(
        cluster.query_count(query).await,
        1,
        "a revoked credential made a change"
    );
}

#[tokio::test]
async fn open_log_stream_does_not_keep_a_terminated_gateway_running() {
    let cluster = Cluster::start_default().await;
    cluster
        .deploy_directory(FUNCTION_DIRECTORY, &["--name", "app"])
        .await;
    let request = cluster
        .get_client()
        .build_request(Method::GET, "/v1/functions/app/logs?follow=true");
    let stream = request
        .timeout(Duration::from_secs(3600))
        .send()
        .await
        .unwrap()
        .error_for_status()
        .unwrap();
    assert_eq!(
        stream.headers()["x-accel-buffering"],
        "no",
        "nginx would buffer the stream"
    );
    let gateway = cluster.get_node("gateway-0");
    cluster.signal_node("gateway-0", Signal::TERM);
    wait_for_value("the gateway is restarted", async || {
        Some(cluster.get_node("gateway-0")).filter(|node| *node != gateway)
    })
    .await;
}

#[tokio::test]
async fn unverified_uploads_do_not_take_the_memory_of_management_requests() {
    const BODY_BYTES: usize = 15 * 1024 * 1024;
    let cluster = Cluster::create_builder()
        .set_host_count(0)
        .start_cluster()
        .await;
    let client = cluster.get_client();
    let address = client.gateway_url.strip_prefix("http://").unwrap();
    let time = humantime::format_rfc3339_seconds(std::time::SystemTime::now());
    let time = time.to_string().replace(['-', ':'], "");
    let head = format!(
        "PUT /v1/retention HTTP/1.1\r\nHost: {address}\r\nX-Amz-Date: {time}\r\nContent-Length: {}\r\n\
         Authorization: AWS4-HMAC-SHA256 Credential=api-token/{}/us-east-1/lambda/aws4_request, \
         SignedHeaders=host;x-amz-date, Signature={}\r\n\r\n",
        BODY_BYTES + 1,
        &time[..8],
        "0".repeat(64)
    );
    let incomplete_request = [head.as_bytes(), &vec![b' '; BODY_BYTES]].concat();
    let mut streams = Vec::new();
    for _ in 0..60 {
        let mut stream = BufReader::new(TcpStream::connect(address).await.unwrap());
        // The gateway closes the connection of a refused request.
        let _ = stream.write_all(&incomplete_request).await;
        streams.push(stream);
    }
    // A newer body evicts an older one, so the last one is held.
    let mut last_stream = streams.pop().unwrap();
    let body = format!("{}{}", r#"{"object_ids": []}"#, " ".repeat(BODY_BYTES));
    let request = client
        .build_request(Method::POST, "/v1/objects/missing")
        .body(body);
    let response = Response::send_request(request).await.unwrap();
    assert_eq!(
        response.status, 200,
        "an authorized request was refused: {response:?}"
    );
    last_stream.write_all(b" ").await.unwrap();
    assert_eq!(
        read_status(&mut last_stream).await,
        403,
        "the uploads were not held as unverified"
    );
}

#[tokio::test]
async fn revocation_stops_a_running_migration_and_the_later_ones() {
    let cluster = Cluster::create_builder()
        .set_host_count(0)
        .start_cluster()
        .await;
    let credential = create_credential(&cluster, "leaked --scope deploy --all-functions").await;
    let client = Client::new(&cluster.get_client().gateway_url, &credential.token);
    let create_migration = |name: &str, sql: &str| Migration {
        name: name.to_owned(),
        script: sql.to_owned(),
    };
    let migrations = vec![
        create_migration("1_before.sql", "CREATE TABLE earlier ()"),
        create_migration("2_running.sql", "SELECT pg_sleep(600)"),
        create_migration("3_after.sql", "DROP TABLE earlier"),
    ];
    let request = client.build_request(Method::POST, "/v1/functions/app/migrations");
    let migration = Response::send_request(request.json(&MigrationRequest { migrations }));
    let (response, ()) = tokio::join!(migration, async {
        let query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
        wait_until("the migration runs", async || {
            cluster.query_count(query).await == 1
        })
        .await;
        let output = cluster
            .run_client(&["credentials", "revoke", "leaked"])
            .await;
        output.assert_success();
    });
    let query = "SELECT count(*) FROM fn_app.clonesafe_migrations";
    assert_eq!(
        cluster.query_count(query).await,
        1,
        "a migration committed after the revocation"
    );
    assert_eq!(
        response.unwrap().status,
        403,
        "the migration was not refused"
    );
}
