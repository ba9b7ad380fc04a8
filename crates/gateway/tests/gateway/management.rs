//! Uploads, deployments and the bodies of management requests.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use clonesafe_database::parameters;
use clonesafe_image::{MAX_OBJECT_BYTES, ObjectId};
use clonesafe_protocol::access::EventOutcome;
use clonesafe_protocol::api::{DeployEvent, DeployRequest, NewJoinToken, ObjectIdList};
use clonesafe_protocol::rpc::Service;
use reqwest::Method;

use crate::cluster::{
    Cluster, INVOKE_PATH, JOIN_ADDRESS, TestResult, assert_error, create_deploy_request, get_header,
};

#[tokio::test]
async fn upload_stores_only_verified_objects() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    let gateway = &cluster.gateway;
    let object_ids = [b"a", b"b"].map(|content| ObjectId::hash_content(content).to_string());
    let put_object = |id: &str| {
        let request = gateway.create_request(Method::PUT, &format!("/v1/objects/{id}"));
        request.body("a").send()
    };
    assert_eq!(put_object(&object_ids[0]).await?.status(), 204);
    assert_error(put_object(&object_ids[1]).await?, 400, "does not match").await;
    assert_error(put_object("..%2fname").await?, 400, "hexadecimal").await;
    let mut object_ids = object_ids.to_vec();
    let content = vec![0; MAX_OBJECT_BYTES + 1];
    object_ids.push(ObjectId::hash_content(&content).to_string());
    let request = gateway.create_request(Method::PUT, &format!("/v1/objects/{}", object_ids[2]));
    let response = request.body(content).send().await?;
    assert_error(response, 413, &MAX_OBJECT_BYTES.to_string()).await;
    let list = ObjectIdList {
        object_ids: object_ids.clone(),
    };
    let response = gateway
        .create_post_request("/v1/objects/missing")
        .json(&list)
        .send()
        .await?;
    let missing: ObjectIdList = response.json().await?;
    assert_eq!(missing.object_ids, object_ids[1..]);
    Ok(())
}

#[tokio::test]
async fn invalid_deployments_name_their_cause() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    let create_request = || {
        cluster
            .gateway
            .create_post_request("/v1/functions/echo/deployments")
    };
    type Change = fn(&mut DeployRequest);
    let cases: [(Change, &str); 4] = [
        (|request| request.config.memory_mib = 0, "memory_mib"),
        (
            |request| request.config.unique_fields[0] = "id".into(),
            "JSON pointer",
        ),
        (|request| request.build.command.clear(), "command"),
        (|request| request.root_id = "0".repeat(64), "upload it"),
    ];
    for (change, text) in cases {
        let mut request = create_deploy_request();
        change(&mut request);
        assert_error(create_request().json(&request).send().await?, 400, text).await;
    }
    assert_error(
        create_request().body("{").send().await?,
        400,
        "not valid JSON",
    )
    .await;

    let events = cluster
        .gateway
        .deploy_function("broken", &create_deploy_request())
        .await?;
    assert!(matches!(
        events.last(),
        Some(DeployEvent::Failed { message, is_outcome_unknown: false }) if message == "initialization failed"
    ));
    let invocation = cluster
        .gateway
        .create_post_request(&INVOKE_PATH.replace("echo", "broken"));
    assert_error(invocation.send().await?, 404, "not deployed").await;
    Ok(())
}

#[tokio::test]
async fn every_gateway_serves_a_version_once_it_is_published() -> TestResult {
    let cluster = Cluster::start_nodes(2).await?;
    let other_gateway = cluster.add_gateway().await?;
    for name in ["echo", "new", "new"] {
        let version = cluster.gateway.publish_version(name).await?.to_string();
        let path = INVOKE_PATH.replace("echo", name);
        let response = other_gateway.create_post_request(&path).send().await?;
        assert_eq!(get_header(&response, "x-amz-executed-version"), version);
    }
    Ok(())
}

#[tokio::test]
async fn paused_and_refusing_hosts_do_not_block_a_deployment() -> TestResult {
    let cluster = Cluster::start_nodes(3).await?;
    let _pause = cluster.hosts[0].1.pause_server();
    cluster.hosts[1].0.state.refuses_images.store(true, SeqCst);
    let events = cluster
        .gateway
        .deploy_function("echo", &create_deploy_request())
        .await?;
    let transcript = serde_json::to_string(&events)?;
    for expected in [
        r#""progress","message":"Initializing""#,
        r#""notice","message":"host host-0 did not load the image: the host does not respond""#,
        r#""notice","message":"host host-1 did not load the image: the CPU lacks avx512f""#,
        r#""host_count":1}]"#,
    ] {
        assert!(transcript.contains(expected), "{transcript}");
    }
    assert_eq!(cluster.gateway.invoke_many("a", 20, "1").await, [200; 20]);
    assert_eq!(cluster.hosts[1].0.state.dispatch_count.load(SeqCst), 0);
    Ok(())
}

#[tokio::test]
async fn unconfirmed_traffic_change_is_reported_and_logged_as_unknown() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    let versions = cluster.database.list_versions("echo").await?;
    let ticket = versions[0].version.version_id;
    let sql = &format!("ALTER TABLE clonesafe.functions ADD CHECK (traffic_ticket <= {ticket})");
    (cluster
        .database
        .query_rows(sql, parameters![], Duration::from_secs(30)))
    .await?;
    for (name, is_unknown, expected_outcome) in [
        ("echo", true, EventOutcome::Unknown),
        ("broken", false, EventOutcome::Failed),
    ] {
        let events = (cluster
            .gateway
            .deploy_function(name, &create_deploy_request()))
        .await?;
        let Some(DeployEvent::Failed {
            is_outcome_unknown, ..
        }) = events.last()
        else {
            panic!("{events:?}");
        };
        assert_eq!(*is_outcome_unknown, is_unknown, "{events:?}");
        let logged = cluster
            .database
            .list_events(0)
            .await?
            .pop()
            .ok_or("no event")?;
        assert_eq!(logged.event.outcome, expected_outcome);
    }
    Ok(())
}

#[tokio::test]
async fn errors_of_the_host_and_token_routes_do_not_quote_the_body() -> TestResult {
    const CARD_NUMBER: &str = "4111111111111111";
    let cluster = Cluster::start_nodes(1).await?;
    for (method, path, field) in [
        (Method::PUT, "/v1/hosts/host-0/state", "state"),
        (Method::POST, "/v1/join-tokens", "lifetime_seconds"),
    ] {
        let request = cluster.gateway.create_request(method, path);
        let response = request
            .json(&serde_json::json!({field: CARD_NUMBER}))
            .send()
            .await?;
        assert_eq!(response.status(), 400);
        let text = response.text().await?;
        assert!(
            text.contains("at line 1") && !text.contains(CARD_NUMBER),
            "{text}"
        );
    }
    Ok(())
}

/// No gateway of these tests announces itself, like one that has just started.
#[tokio::test]
async fn join_token_names_a_gateway_that_has_not_announced_itself() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    let list_join_addresses = async || -> TestResult<Vec<String>> {
        let request = cluster.gateway.create_post_request("/v1/join-tokens");
        let request = request.json(&serde_json::json!({"lifetime_seconds": 60}));
        let token: NewJoinToken = request.send().await?.json().await?;
        Ok(token.join_addresses)
    };
    assert_eq!(list_join_addresses().await?, [JOIN_ADDRESS]);

    let sql = "INSERT INTO clonesafe.service_addresses SELECT $1, unnest($2::text[]), 1, now()";
    let addresses = [JOIN_ADDRESS, "127.0.0.2:9050"].map(str::to_owned);
    let parameters = parameters![Service::Membership as i32, addresses.to_vec()];
    let announcement = (cluster.database).query_rows(sql, parameters, Duration::from_secs(30));
    announcement.await?;
    assert_eq!(list_join_addresses().await?, addresses);
    Ok(())
}
