//! A running command moves no traffic once its credential's revocation has returned.

use clonesafe_database::parameters;
use clonesafe_protocol::access::NewCredential;
use reqwest::Method;
use serde_json::json;

use crate::cluster::{Cluster, TIMEOUT, TestResult};

#[tokio::test]
async fn rollback_moves_no_traffic_between_a_revocation_and_the_end_of_its_stream() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    let gateway = &cluster.gateway;
    gateway.publish_version("echo").await?;
    let document = json!({"name": "leaked", "scopes": ["deploy"], "lifetime_seconds": 600});
    let creation = gateway
        .create_post_request("/v1/credentials")
        .json(&document);
    let credential: NewCredential = creation.send().await?.error_for_status()?.json().await?;
    let sql = "UPDATE clonesafe.hosts SET ready_version_ids = '{}'";
    (cluster.database.query_rows(sql, parameters![], TIMEOUT)).await?;
    let are_loads_blocked = &cluster.hosts[0].0.state.are_loads_blocked;
    are_loads_blocked.send_replace(true);
    let url = format!("http://{}/v1/functions/echo/traffic", gateway.address);
    let rollback = gateway.client.post(url).bearer_auth(&credential.token);
    let rollback = rollback.json(&json!({"action": "rollback"})).send();
    let mut response = rollback.await?.error_for_status()?;

    // The stream's own check comes with its next line, 2 s after this one. The revocation takes 1 s.
    response.chunk().await?;
    let revocation = gateway.create_request(Method::DELETE, "/v1/credentials/leaked");
    revocation.send().await?.error_for_status()?;
    are_loads_blocked.send_replace(false);
    response.text().await?;

    // This command outlasts a change that the rollback has already sent to the database.
    let pause = gateway.create_request(Method::PUT, "/v1/functions/echo/pause");
    pause.send().await?.error_for_status()?;
    let functions = cluster.database.load_traffic().await?.functions;
    assert_eq!(
        functions[0].current_version,
        Some(2),
        "a revoked credential moved the traffic"
    );
    Ok(())
}
