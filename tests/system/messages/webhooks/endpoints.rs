//! Endpoints, their secrets and their certificates.

use clonesafe_protocol::api::COMMAND_AGE_HEADER;
use clonesafe_protocol::webhooks::WebhookEndpointStatus;

use super::*;
use crate::outbound::create_tls_acceptor;

async fn rotate_secret(cluster: &Cluster) -> String {
    let output = run_command_line(cluster, "webhooks rotate void shop").await;
    output.assert_success().stdout.trim().to_owned()
}

#[tokio::test]
async fn standardwebhooks_verifies_signatures_across_rotations() {
    let (mut cluster, receiver, secret) = start_with_endpoint(Cluster::create_builder()).await;
    let output = receiver.set_endpoint(&cluster, "void", "shop").await;
    assert!(output.contains("with the same secret"), "{output}");
    let other_secret = receiver.set_endpoint(&cluster, "other", "shop").await;
    let secrets = [
        secret,
        rotate_secret(&cluster).await,
        rotate_secret(&cluster).await,
        other_secret,
    ];
    stage_webhooks(&cluster, &[build_webhook("shop", "delayed", 600)]).await;
    for key_name in ["secret", "response"] {
        cluster
            .run_client(&["keys", "rotate", key_name])
            .await
            .assert_success();
    }
    let query = "SELECT count(*) FROM clonesafe.webhook_secrets WHERE substr(encrypted_secret, 1, 4) = int4send(2)";
    assert_eq!(cluster.query_count(query).await, 4);
    cluster.restart_nodes().await;
    assert!(receiver.list_ids("shop").is_empty());
    deliver_delayed_messages(&cluster).await;
    execute_script(
        &cluster,
        "UPDATE clonesafe.webhook_secrets SET expires_at = expires_at - interval '24 hours'",
    )
    .await;
    stage_webhooks(&cluster, &[build_webhook("shop", "later", 0)]).await;

    let requests = receiver.wait_for_ids("shop", 2).await;
    assert_eq!(requests[0].headers["content-type"], "application/json");
    assert_eq!(
        requests[0].body.parse::<Value>().unwrap(),
        json!({"id": "delayed", "text": "é"})
    );
    for (request, expected_results) in requests
        .chunks(1)
        .zip([[true, true, true, false], [false, false, true, false]])
    {
        let results = futures::future::join_all(
            secrets
                .iter()
                .map(|secret| verify_signatures(secret, request)),
        );
        assert_eq!(results.await, expected_results);
    }
    let events = run_command_line(&cluster, "events --json")
        .await
        .assert_success()
        .stdout;
    assert!(
        events.contains(&receiver.url) && events.contains("rotate_webhook_secret"),
        "{events}"
    );
    let text = events + &cluster.read_all_logs();
    assert!(
        !text.contains("url-token") && !secrets.iter().any(|secret| text.contains(&secret[6..]))
    );
}

#[tokio::test]
async fn https_endpoint_needs_a_trusted_certificate() {
    let [(acceptor, certificate), (untrusted_acceptor, _)] =
        ["localhost"; 2].map(create_tls_acceptor);
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, certificate).unwrap();
    let builder = Cluster::create_builder()
        .set_variable("SSL_CERT_FILE", file.path().to_str().unwrap())
        .inject_faults(&["short_message_delays"]);
    let cluster = start_cluster(builder, "").await;
    let receiver = Receiver::start_server(Some(acceptor)).await;
    let untrusted_receiver = Receiver::start_server(Some(untrusted_acceptor)).await;
    let secret = receiver.set_endpoint(&cluster, "void", "shop").await;
    untrusted_receiver
        .set_endpoint(&cluster, "void", "untrusted")
        .await;
    stage_webhooks(
        &cluster,
        &[
            build_webhook("shop", "a", 0),
            build_webhook("untrusted", "b", 0),
        ],
    )
    .await;
    assert!(verify_signatures(&secret, &receiver.wait_for_ids("shop", 1).await).await);
    assert_eq!(
        wait_for_dead_letters(&cluster, "void", 1).await,
        json!([["b", "retries_exhausted", "TlsFailed"]])
    );
    assert!(untrusted_receiver.list_ids("untrusted").is_empty());
}

#[tokio::test]
async fn commands_validate_their_input_and_yield_to_later_ones() {
    let (cluster, receiver, _) = start_with_endpoint(Cluster::create_builder()).await;
    let list_endpoints = async |arguments| {
        let statuses: Vec<WebhookEndpointStatus> = cluster
            .run_json_command(&format!("webhooks list {arguments}"))
            .await;
        Value::from_iter(
            statuses
                .iter()
                .map(|status| json!([status.endpoint, status.secret_count])),
        )
    };
    for name in ["deleted", "second"] {
        receiver.set_endpoint(&cluster, "void", name).await;
    }
    run_command_line(&cluster, "webhooks delete void deleted")
        .await
        .assert_success();
    for _ in 1..10 {
        rotate_secret(&cluster).await;
    }
    for (line, expected_message) in [
        ("webhooks set void shop --url hooks", "absolute URL"),
        ("webhooks rotate void shop", "has 10 secrets"),
        (
            "webhooks rotate void deleted",
            "no webhook endpoint deleted",
        ),
        (
            "webhooks delete void deleted",
            "no webhook endpoint deleted",
        ),
        (
            "messages cancel void a --endpoint a/b",
            "name of an endpoint",
        ),
    ] {
        run_command_line(&cluster, line)
            .await
            .assert_failure(expected_message);
    }
    for (method, path) in [
        (Method::PUT, "deleted"),
        (Method::DELETE, "second"),
        (Method::POST, "second/rotations"),
    ] {
        let request = (cluster
            .get_client()
            .build_request(method, &format!("/v1/functions/void/webhooks/{path}")))
        .header(COMMAND_AGE_HEADER, 600_000)
        .json(&json!({"url": receiver.url, "allow_private": true}));
        assert_eq!(
            Response::send_request(request).await.unwrap().status,
            409,
            "{path}"
        );
    }
    assert_eq!(
        list_endpoints("void").await,
        json!([["second", 1], ["shop", 10]])
    );
    assert_eq!(list_endpoints("void second").await, json!([["second", 1]]));
    run_command_line(&cluster, "delete void")
        .await
        .assert_success();
    assert_eq!(list_endpoints("void").await, json!([]));
    assert_eq!(
        cluster
            .query_count("SELECT count(*) FROM clonesafe.webhook_secrets")
            .await,
        0
    );
}
