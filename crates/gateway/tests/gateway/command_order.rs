//! A deployment publishes only what its caller has asked for.

use std::sync::atomic::Ordering::SeqCst;

use clonesafe_database::parameters;
use clonesafe_protocol::api::{DeployEvent, Ticket};

use crate::cluster::{Cluster, TIMEOUT, TestResult, assert_error, create_deploy_request};

#[tokio::test]
async fn image_of_an_abandoned_build_does_not_count_for_the_published_version() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    cluster.hosts[0]
        .0
        .state
        .abandons_next_build
        .store(true, SeqCst);
    assert_eq!(cluster.gateway.publish_version("abandoned").await?, 1);
    let sql = "SELECT cardinality(array_positions(ready_version_ids, version_id)), cardinality(ready_version_ids)
        FROM clonesafe.hosts, clonesafe.function_versions WHERE function_name = 'abandoned'";
    let row = cluster
        .database
        .query_rows(sql, parameters![], TIMEOUT)
        .await?
        .remove(0);
    let counts: (i32, i32) = (row.get(0), row.get(1));
    assert_eq!(
        counts,
        (1, 3),
        "the abandoned image has the published version's ID"
    );
    Ok(())
}

#[tokio::test]
async fn misspelled_field_and_used_or_foreign_ticket_are_refused() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    let gateway = &cluster.gateway;
    let create_post =
        |name: &str| gateway.create_post_request(&format!("/v1/functions/{name}/deployments"));
    let mut request = create_deploy_request();
    let mut document = serde_json::to_value(&request)?;
    document["trafic_percent"] = 5.into();
    assert_error(
        create_post("echo").json(&document).send().await?,
        400,
        "unknown field",
    )
    .await;

    let response = gateway
        .create_post_request("/v1/functions/echo/tickets")
        .send()
        .await?;
    request.ticket = Some(response.json::<Ticket>().await?.ticket);
    assert_error(
        create_post("other").json(&request).send().await?,
        400,
        "not for this function",
    )
    .await;
    gateway.deploy_function("echo", &request).await?;
    assert_error(
        create_post("echo").json(&request).send().await?,
        400,
        "is used",
    )
    .await;
    Ok(())
}

#[tokio::test]
async fn moved_build_does_not_undo_a_deletion() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    let gateway = &cluster.gateway;
    gateway.publish_version("moved").await?;
    let response = gateway
        .create_post_request("/v1/functions/moved/tickets")
        .send()
        .await?;
    let mut request = create_deploy_request();
    request.ticket = Some(response.json::<Ticket>().await?.ticket);
    let deletion = gateway.create_request(reqwest::Method::DELETE, "/v1/functions/moved");
    deletion.send().await?.error_for_status()?;
    cluster.hosts[0]
        .0
        .state
        .abandons_next_build
        .store(true, SeqCst);
    let event = gateway.deploy_function("moved", &request).await?.pop();
    assert!(
        matches!(&event, Some(DeployEvent::Failed { message, .. }) if message.contains("deleted during the build")),
        "the deployment did not yield to the deletion: {event:?}"
    );
    Ok(())
}
