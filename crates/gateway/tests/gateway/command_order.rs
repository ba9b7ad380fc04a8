//! A deployment publishes only what its caller has asked for.

use clonesafe_database::parameters;
use clonesafe_protocol::api::Ticket;

use crate::cluster::{Cluster, TIMEOUT, TestResult, assert_error, create_deploy_request};

#[tokio::test]
async fn image_of_an_abandoned_build_does_not_count_for_the_published_version() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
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
