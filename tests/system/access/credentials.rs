//! The life of a credential, its isolation from other functions, and the event log.

use clonesafe_protocol::access::{EventOutcome, LoggedEvent};
use reqwest::Method;
use serde_json::{Value, json};

use super::{FUNCTION_DIRECTORY, create_credential, list_events, run_with_token};
use crate::harness::{
    Client, Cluster, Pause, Response, find_files, find_repository_path, wait_until,
};

async fn send_json(client: &Client, method: Method, path: &str, body: Value) -> Response {
    Response::send_request(client.build_request(method, path).json(&body))
        .await
        .unwrap()
}

fn find_outcome<'a>(events: &'a [LoggedEvent], principal: &str, action: &str) -> &'a LoggedEvent {
    let is_match = |logged: &&LoggedEvent| {
        logged.event.action == action && logged.event.principal.as_deref() == Some(principal)
    };
    let request = events.iter().find(is_match).expect(action);
    assert_eq!(request.event.outcome, EventOutcome::Requested);
    let outcome = events
        .iter()
        .find(|logged| logged.event.request_event_id == Some(request.id));
    outcome.expect(action)
}

#[tokio::test]
async fn credential_is_limited_to_its_function_and_its_changes_are_logged() {
    let cluster = Cluster::start_default().await;
    let (team, _) = tokio::join!(
        create_credential(&cluster, "team --scope deploy,invoke --function own"),
        cluster.deploy_directory(FUNCTION_DIRECTORY, &["--name", "other"])
    );
    let arguments = [
        "credentials",
        "create",
        "team",
        "--scope=admin",
        "--all-functions",
    ];
    cluster
        .run_client(&arguments)
        .await
        .assert_failure("choose another name");
    let client = Client::new(&cluster.get_client().gateway_url, &team.token);

    let events = list_events(&cluster).await;
    let details = &find_outcome(&events, "api-token", "deploy_function")
        .event
        .details;
    let foreign_ids = [
        &details["request"]["root_id"],
        &details["result"]["image_id"],
    ];
    let list = json!({"object_ids": foreign_ids});
    let response = send_json(
        cluster.get_client(),
        Method::POST,
        "/v1/objects/missing",
        list.clone(),
    )
    .await;
    assert_eq!(response.parse_json(), json!({"object_ids": []}));
    let response = send_json(&client, Method::POST, "/v1/objects/missing", list.clone()).await;
    assert_eq!(response.parse_json(), list);

    let directory = find_repository_path(FUNCTION_DIRECTORY);
    let deploy = async |name| {
        run_with_token(
            &cluster,
            &team.token,
            &["deploy", directory.to_str().unwrap(), "--name", name],
        )
        .await
    };
    deploy("own").await.assert_success();
    deploy("other")
        .await
        .assert_failure("team lacks the deploy scope for this function");
    let functions = send_json(&client, Method::GET, "/v1/functions", Value::Null).await;
    assert!(functions.body.contains("own") && !functions.body.contains("other"));
    client
        .invoke_until_acknowledged("own:1", "first", "{}")
        .await;
    for name in [
        "other",
        "absent",
        "other:1",
        "own:function:other",
        "arn:aws:lambda:own:own:function:other",
    ] {
        assert_eq!(
            client.invoke_function(name, "first", "{}").await.status,
            403,
            "{name}"
        );
    }

    let request = client.build_request(Method::PUT, "/v1/functions/own/secrets/KEY");
    assert_eq!(
        Response::send_request(request.body("secret-value"))
            .await
            .unwrap()
            .status,
        200
    );
    run_with_token(&cluster, &team.token, &["rollback", "own", "--to=1"])
        .await
        .assert_success();
    run_with_token(&cluster, &team.token, &["promote", "own", "9"])
        .await
        .assert_failure("no version 9");
    cluster
        .run_client(&["keys", "rotate", "secret"])
        .await
        .assert_success();
    let query =
        "SELECT count(*) FROM clonesafe.credentials WHERE get_byte(encrypted_secret, 3) = 2";
    assert_eq!(cluster.query_count(query).await, 1);
    let extra_gateway = cluster.start_extra_node("gateway", "second", |_| {}).await;
    let second_client = extra_gateway.create_client(&team.token);
    second_client
        .invoke_until_acknowledged("own", "first", "{}")
        .await;
    let request = client.build_request(Method::GET, "/v1/functions/own/logs?follow=true");
    let log_stream = request.send().await.unwrap().error_for_status().unwrap();
    cluster
        .run_client(&["credentials", "revoke", "team"])
        .await
        .assert_success();
    log_stream
        .text()
        .await
        .expect("the revocation ends the stream");
    for client in [&client, &second_client] {
        wait_until("the revocation applies", async || {
            client.invoke_function("own", "first", "{}").await.status == 401
        })
        .await;
    }
    let output = cluster
        .run_client(&["credentials", "list"])
        .await
        .assert_success();
    assert!(output.stdout.contains("revoked"), "{output:?}");

    wait_until("the failed login is logged", async || {
        list_events(&cluster).await.iter().any(|logged| {
            logged.event.principal.as_deref() == Some("team")
                && logged.event.details.get("reason") == Some(&json!("revoked"))
        })
    })
    .await;
    let events = list_events(&cluster).await;
    assert!(
        events
            .iter()
            .map(|logged| logged.id)
            .eq(1..=events.len() as u64)
    );
    let changes = [
        ("team", "deploy_function"),
        ("team", "set_secret"),
        ("team", "change_traffic"),
        ("api-token", "rotate_key"),
        ("api-token", "create_credential"),
        ("api-token", "revoke_credential"),
    ];
    for (principal, action) in changes {
        assert_eq!(
            find_outcome(&events, principal, action).event.outcome,
            EventOutcome::Succeeded
        );
    }
    let details = &find_outcome(&events, "team", "change_traffic")
        .event
        .details;
    assert_eq!(
        details["request"],
        json!({"action": "rollback", "version": 1})
    );
    assert!(
        events
            .iter()
            .any(|logged| logged.event.action == "change_traffic"
                && logged.event.outcome == EventOutcome::Failed)
    );
    for text in ["secret-value", &team.secret_access_key] {
        assert_eq!(find_files(cluster.get_path(), text).await, "");
    }
}

/// Returns whether a change succeeds while the event log rejects its record.
async fn change_without_event_log(cluster: &Cluster) -> bool {
    cluster.allow_error("is_rejected");
    let database = cluster.connect_database().await;
    let statement =
        "ALTER TABLE clonesafe.events ADD CONSTRAINT is_rejected CHECK (false) NOT VALID";
    database.batch_execute(statement).await.unwrap();
    let period = json!({"period_s": 99_000_000});
    let response = send_json(
        cluster.get_client(),
        Method::PUT,
        "/v1/retention",
        period.clone(),
    )
    .await;
    let stored = send_json(
        cluster.get_client(),
        Method::GET,
        "/v1/retention",
        Value::Null,
    )
    .await;
    let is_changed = stored.parse_json() == period;
    assert_eq!(response.status, if is_changed { 200 } else { 503 });
    is_changed
}

#[tokio::test]
async fn event_log_is_append_only_and_a_change_needs_its_record() {
    let cluster = Cluster::create_builder()
        .set_host_count(0)
        .start_cluster()
        .await;
    cluster.allow_error("append-only");
    let database = cluster.connect_database().await;
    for statement in [
        "DELETE FROM clonesafe.events",
        "TRUNCATE clonesafe.events",
        "UPDATE clonesafe.events SET call_id = 0",
    ] {
        let error = database.batch_execute(statement).await.unwrap_err();
        assert!(
            error
                .as_db_error()
                .unwrap()
                .message()
                .contains("append-only")
        );
    }
    assert!(!change_without_event_log(&cluster).await);
}

#[tokio::test]
async fn negative_control_that_ignores_a_failed_record() {
    let builder = Cluster::create_builder()
        .set_host_count(0)
        .inject_faults(&["ignore_event_log_failure"]);
    assert!(change_without_event_log(&builder.start_cluster().await).await);
}

#[tokio::test]
async fn database_outage_refuses_no_valid_credential() {
    let cluster = Cluster::create_builder()
        .set_host_count(0)
        .start_cluster()
        .await;
    let credential = create_credential(&cluster, "caller --scope invoke --all-functions").await;
    let get_status = async |gateway_url: &str| {
        let client = Client::new(gateway_url, &credential.token);
        send_json(&client, Method::GET, "/absent", Value::Null)
            .await
            .status
    };
    assert_eq!(get_status(&cluster.get_client().gateway_url).await, 404);
    let pause = Pause::stop_process_tree(cluster.get_node("database-0").pid);
    // A younger copy of the credentials is current.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    let running_status = get_status(&cluster.get_client().gateway_url).await;
    let new_gateway = cluster.start_extra_node("gateway", "new", |_| {}).await;
    let new_url = format!("http://{}", new_gateway.get_address());
    let new_status = get_status(&new_url).await;
    drop(pause);
    assert_eq!((running_status, new_status), (503, 503));
    wait_until("the new gateway knows the credential", async || {
        get_status(&new_url).await == 404
    })
    .await;

    let pause = Pause::stop_process_tree(cluster.get_node("database-0").pid);
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    let start_time = std::time::Instant::now();
    let (status, ()) = tokio::join!(get_status(&new_url), async {
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        drop(pause);
    });
    // Only a machine on which the database needs over 5 s to continue may give 503.
    let has_waited_in_vain = status == 503 && start_time.elapsed().as_millis() >= 4900;
    assert!(
        status == 404 || has_waited_in_vain,
        "the request did not wait through a short outage: {status}"
    );
}
