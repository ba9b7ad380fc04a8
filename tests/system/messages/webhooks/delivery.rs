//! Retries, dead letters, cancellation, and the isolation of endpoints.

use super::*;

#[tokio::test]
async fn failed_webhooks_become_dead_letters_that_can_be_redriven() {
    let builder = Cluster::create_builder().inject_faults(&["short_message_delays"]);
    let (cluster, receiver, secret) = start_with_endpoint(builder).await;
    for (name, status) in [("gone", 410), ("moved", 307), ("shop", 500)] {
        receiver.set_endpoint(&cluster, "void", name).await;
        receiver.set_status(name, Some(status));
    }
    stage_webhooks(
        &cluster,
        &["absent", "gone", "moved", "shop"].map(|name| build_webhook(name, name, 0)),
    )
    .await;
    wait_for_dead_letters(&cluster, "void", 4).await;
    stage_webhooks(&cluster, &[build_webhook("gone", "unsent", 0)]).await;
    let expected_letters = json!([
        ["absent", "target_not_found", null],
        ["gone", "target_disabled", null],
        ["moved", "retries_exhausted", "Http307"],
        ["shop", "retries_exhausted", "Http500"],
        ["unsent", "target_disabled", null],
    ]);
    assert_eq!(
        wait_for_dead_letters(&cluster, "void", 5).await,
        expected_letters
    );
    let count_requests = || {
        ["absent", "gone", "moved", "redirected", "shop"]
            .map(|name| receiver.list_requests(name).len())
    };
    assert_eq!(count_requests(), [0, 1, 10, 0, 10]);
    wait_for_reports(
        &cluster,
        "dead letters: void (webhooks)",
        r#"clonesafe_messages_dead{function="void",kind="webhook"} 5"#,
    )
    .await;
    assert!(
        run_command_line(&cluster, "webhooks list void gone")
            .await
            .stdout
            .contains("disabled")
    );

    for name in ["absent", "gone", "moved", "shop"] {
        receiver.set_endpoint(&cluster, "void", name).await;
        receiver.set_status(name, Some(204));
    }
    for (arguments, expected_counts) in [
        ("shop", [0, 1, 10, 0, 11]),
        ("--all --endpoint gone", [0, 3, 10, 0, 11]),
        ("--all", [1, 3, 11, 0, 11]),
    ] {
        run_command_line(&cluster, &format!("messages redrive void {arguments}"))
            .await
            .assert_success();
        wait_until_delivered(&cluster).await;
        assert_eq!(count_requests(), expected_counts);
    }
    assert!(list_messages(&cluster, "void").await.is_empty());
    assert_eq!(json!(receiver.list_ids("shop")), json!(["shop"]));
    assert!(verify_signatures(&secret, &receiver.list_requests("shop")).await);
}

async fn wait_for_reports(cluster: &Cluster, status_text: &str, metric_text: &str) {
    let address = cluster.get_node("gateway-0").address.unwrap();
    let path = format!("/v1/nodes/metrics?role=gateway&node={address}");
    wait_until("`status` and the metrics report the webhooks", async || {
        let request = cluster.get_client().build_request(Method::GET, &path);
        run_command_line(cluster, "status")
            .await
            .stdout
            .contains(status_text)
            && Response::send_request(request)
                .await
                .unwrap()
                .body
                .contains(metric_text)
    })
    .await;
}

#[tokio::test]
async fn cancelled_webhooks_are_not_sent() {
    let (cluster, receiver, _) = start_with_endpoint(Cluster::create_builder()).await;
    receiver.set_endpoint(&cluster, "void", "bank").await;
    let webhooks = [
        ("shop", "only"),
        ("shop", "both"),
        ("bank", "both"),
        ("shop", "event"),
        ("shop", "staged"),
        ("bank", "staged"),
    ];
    stage_webhooks(
        &cluster,
        &webhooks.map(|(name, id)| build_webhook(name, id, 600)),
    )
    .await;
    store_event(&cluster, "event", 600, json!({})).await;
    for (request_id, expected_status) in [
        ("only", 200),
        ("only", 200),
        ("both", 400),
        ("event", 200),
        ("onl", 404),
    ] {
        assert_eq!(
            cancel_message(&cluster, request_id).await,
            expected_status,
            "{request_id}"
        );
    }
    run_command_line(&cluster, "messages cancel void both --endpoint bank")
        .await
        .assert_success();
    let payload = json!({"webhook_cancellations": [["shop", "staged"]]});
    cluster
        .get_client()
        .invoke_until_acknowledged("void", "capture", payload)
        .await;
    deliver_delayed_messages(&cluster).await;
    assert_eq!(
        json!(["shop", "bank"].map(|name| receiver.list_ids(name))),
        json!([["both", "event"], ["staged"]])
    );
    assert!(!list_commits(&cluster).await.contains(&"event".to_owned()));
}

#[tokio::test]
async fn listing_has_every_endpoint_of_an_id_at_the_end_of_a_page() {
    let cluster = start_cluster(Cluster::create_builder(), "").await;
    let keys = Vec::from_iter(
        (0..1200).map(|index| (format!("{:03}", index / 3), format!("shop-{}", index % 3))),
    );
    stage_webhooks(
        &cluster,
        &Vec::from_iter(keys.iter().map(|(id, name)| build_webhook(name, id, 600))),
    )
    .await;
    wait_until_outbox_is_empty(&cluster).await;
    let statuses = list_messages(&cluster, "void").await.into_iter();
    let mut listed_keys =
        Vec::from_iter(statuses.map(|status| (status.request_id, status.endpoint.unwrap())));
    listed_keys.sort();
    assert_eq!(listed_keys, keys);
}

/// Stages more webhooks for an endpoint that never answers than a queue can have running, and then other messages.
/// Returns whether those were delivered while that endpoint had only its share.
async fn deliver_beside_slow_endpoint(fault_names: &[&str]) -> bool {
    let (cluster, receiver, _) =
        start_with_endpoint(Cluster::create_builder().inject_faults(fault_names)).await;
    receiver.set_endpoint(&cluster, "void", "slow").await;
    receiver.set_status("slow", None);
    let webhooks =
        Vec::from_iter((0..4200).map(|index| build_webhook("slow", &index.to_string(), 0)));
    stage_webhooks(&cluster, &webhooks).await;
    wait_until_outbox_is_empty(&cluster).await;
    let webhooks =
        Vec::from_iter((0..99).map(|index| build_webhook("shop", &index.to_string(), 0)));
    let payload = json!({"webhooks": webhooks, "calls": [{"function_name": "void", "payload": {}, "request_id": "call"}]});
    cluster
        .get_client()
        .invoke_until_acknowledged("void", "other", payload)
        .await;
    let query = "SELECT coalesce(sum(failure_count), 0) FROM clonesafe.messages";
    wait_for_value("the other messages are delivered", async || {
        let is_delivered = receiver.list_ids("shop").len() == 99
            && list_commits(&cluster).await.contains(&"call".to_owned());
        let request_count = i64::try_from(receiver.list_requests("slow").len()).unwrap();
        let has_only_its_share = request_count <= 16 + cluster.query_count(query).await;
        (is_delivered || !has_only_its_share).then_some(has_only_its_share)
    })
    .await
}

#[tokio::test]
async fn slow_endpoint_delays_no_other_endpoint_and_no_call() {
    assert!(deliver_beside_slow_endpoint(&[]).await);
}

#[tokio::test]
async fn slow_endpoint_occupies_the_queue_without_the_endpoint_limit() {
    assert!(!deliver_beside_slow_endpoint(&["skip_endpoint_limit"]).await);
}

#[tokio::test]
async fn unanswered_webhook_times_out_and_is_reported_as_a_backlog() {
    let (cluster, receiver, _) = start_with_endpoint(Cluster::create_builder()).await;
    receiver.set_status("shop", None);
    stage_webhooks(&cluster, &[build_webhook("shop", "a", 0)]).await;
    wait_until("the webhook is sent again", async || {
        receiver.list_requests("shop").len() > 1
    })
    .await;
    assert_eq!(
        list_messages(&cluster, "void").await[0]
            .last_error
            .as_deref(),
        Some("Timeout")
    );
    let requests = receiver.list_requests("shop");
    let [first, second] = [0, 1].map(|index| {
        requests[index].headers["webhook-timestamp"]
            .parse::<u64>()
            .unwrap()
    });
    assert!(
        second - first >= 19,
        "the timeout or the delay was too short"
    );
    execute_script(
        &cluster,
        "UPDATE clonesafe.messages SET first_due_at = now() - interval '7000 s'",
    )
    .await;
    let metric_text = r#"clonesafe_message_backlog_age_seconds{function="void",kind="webhook"} 70"#;
    wait_for_reports(&cluster, "over 5 minutes: void (webhooks)", metric_text).await;
}
