//! A deployment publishes only what its caller has asked for.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Instant;

use clonesafe_database::{SecretOutcome, parameters};
use clonesafe_protocol::api::{COMMAND_AGE_HEADER, DeployEvent, Ticket};
use clonesafe_protocol::keys::KeyRing;
use reqwest::Method;

use crate::cluster::{Cluster, POLLER, TIMEOUT, TestResult, assert_error, create_deploy_request};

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

#[tokio::test]
async fn command_that_waited_in_its_client_yields_to_a_later_one() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    let create_request = |method, path: &str| {
        let path = format!("/v1/functions/echo/{path}");
        cluster.gateway.create_request(method, &path).body("value")
    };
    for (path, earlier_method) in [("pause", Method::DELETE), ("secrets/KEY", Method::PUT)] {
        create_request(Method::PUT, path)
            .send()
            .await?
            .error_for_status()?;
        let earlier = create_request(earlier_method, path).header(COMMAND_AGE_HEADER, 600_000);
        assert_error(earlier.send().await?, 409, "takes precedence").await;
    }
    Ok(())
}

#[tokio::test]
async fn tickets_ascend_with_start_times_until_no_spare_one_is_left() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    // One statement has one `now()`, so no command becomes too old on a busy machine.
    let sql = "CREATE FUNCTION reserve_tickets(ages_ms integer[]) RETURNS SETOF bigint LANGUAGE plpgsql AS $$
        DECLARE
            now_us bigint := clonesafe.get_unix_time_us();
            age_ms integer;
            marker bigint[];
            ticket bigint;
        BEGIN
            FOREACH age_ms IN ARRAY ages_ms LOOP
                ticket := NULL;
                CALL clonesafe.reserve_ordered_ticket(marker, 'other', now_us - 1000 * age_ms, 7, ticket);
                RETURN NEXT ticket;
            END LOOP;
        END $$";
    let database = &cluster.database;
    database.query_rows(sql, parameters![], TIMEOUT).await?;
    let sql = "SELECT * FROM reserve_tickets('{10, 50, 30, 70, 40, 45, 0}')";
    let rows = database.query_rows(sql, parameters![], TIMEOUT).await?;
    let first_ticket: i64 = rows[0].get(0);
    let offsets = rows
        .iter()
        .map(|row| Some(row.get::<_, Option<i64>>(0)? - first_ticket));
    let expected = [
        Some(0),
        Some(-4),
        Some(-2),
        Some(-6),
        Some(-3),
        None,
        Some(8),
    ];
    assert_eq!(
        Vec::from_iter(offsets),
        expected,
        "the tickets are out of order"
    );
    Ok(())
}

#[tokio::test]
async fn secret_that_is_overtaken_after_its_ticket_is_not_stored() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    let (database, ring) = (&cluster.database, KeyRing::generate());
    let mut tickets = Vec::new();
    for _ in 0..2 {
        let ticket = database.reserve_ticket("/path", Instant::now(), 0).await?;
        tickets.push(ticket.ok_or("a ticket was refused")?);
    }
    let set_secret = |ticket| database.set_secret(ticket, &ring, "echo", "KEY", Some("value"));
    assert_eq!(set_secret(tickets[1]).await?, SecretOutcome::Applied(1));
    assert_eq!(set_secret(tickets[0]).await?, SecretOutcome::Superseded);
    Ok(())
}

#[tokio::test]
async fn overtaken_request_for_the_same_state_succeeds() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    let gateway = &cluster.gateway;
    let credential =
        serde_json::json!({"name": "leaked", "scopes": ["invoke"], "lifetime_seconds": 600});
    let creation = gateway
        .create_post_request("/v1/credentials")
        .json(&credential);
    creation.send().await?.error_for_status()?;
    // Every request is overtaken, and the later command has paused the function.
    let sql = "CREATE OR REPLACE PROCEDURE clonesafe.reserve_ordered_ticket(
            INOUT marker bigint[], name text, start_time_us bigint, spare_count integer,
            INOUT new_ticket bigint DEFAULT NULL
        ) LANGUAGE plpgsql AS $$
        BEGIN
            UPDATE clonesafe.functions SET is_paused = true, pause_ticket = 1000;
            new_ticket := nullif(spare_count, 0);
            CALL clonesafe.commit_with_marker(marker);
        END $$";
    cluster
        .database
        .query_rows(sql, parameters![], TIMEOUT)
        .await?;
    for (method, path, expected_status) in [
        (Method::DELETE, "/v1/credentials/leaked", 200),
        (Method::PUT, "/v1/functions/echo/pause", 200),
        (Method::DELETE, "/v1/functions/echo/pause", 409),
        (Method::PUT, "/v1/functions/echo/secrets/KEY", 409),
    ] {
        // A request that a busy machine delays by a second gets 409.
        POLLER
            .wait_until(
                &format!("{method} {path} gets {expected_status}"),
                async || {
                    let request = gateway.create_request(method.clone(), path).body("value");
                    request
                        .send()
                        .await
                        .is_ok_and(|response| response.status() == expected_status)
                },
            )
            .await;
    }
    Ok(())
}
