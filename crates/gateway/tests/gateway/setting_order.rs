//! Commands for secrets, hosts and the retention period apply in the order of their starts.

use clonesafe_database::parameters;
use clonesafe_protocol::api::COMMAND_AGE_HEADER;
use reqwest::Method;
use serde_json::{Value, json};

use crate::cluster::{Cluster, TIMEOUT, TestResult};

/// Gives every command a ticket, as if it had been delayed only after its reservation.
async fn start_cluster_without_ticket_refusals() -> TestResult<Cluster> {
    let cluster = Cluster::start_nodes(1).await?;
    let sql = "CREATE OR REPLACE PROCEDURE clonesafe.reserve_ordered_ticket(
            INOUT marker bigint[], name text, start_time_us bigint, spare_count integer,
            INOUT new_ticket bigint DEFAULT NULL
        ) LANGUAGE plpgsql AS $$
        BEGIN
            new_ticket := nextval('clonesafe.version_ids');
            INSERT INTO clonesafe.tickets VALUES (new_ticket, name, to_timestamp(start_time_us / 1e6));
            CALL clonesafe.commit_with_marker(marker);
        END $$";
    (cluster.database.query_rows(sql, parameters![], TIMEOUT)).await?;
    Ok(cluster)
}

/// Sends a command that started `age_hours` ago, and returns its status.
async fn send_command(
    cluster: &Cluster,
    signature: &str,
    body: Value,
    age_hours: u32,
) -> TestResult<u16> {
    let (method, path) = signature.split_once(' ').ok_or("a method and a path")?;
    let request = cluster.gateway.create_request(method.parse()?, path);
    let request = request.header(COMMAND_AGE_HEADER, age_hours * 3_600_000);
    Ok(request.json(&body).send().await?.status().as_u16())
}

async fn fetch_document(cluster: &Cluster, path: &str) -> TestResult<Value> {
    let response = cluster.gateway.create_request(Method::GET, path).send();
    Ok(response.await?.error_for_status()?.json().await?)
}

#[tokio::test]
async fn delayed_deletion_keeps_only_the_secrets_that_were_set_later() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    // The deployment must precede the deletion.
    let sql = "UPDATE clonesafe.tickets SET started_at = started_at - interval '9 hours'";
    (cluster.database.query_rows(sql, parameters![], TIMEOUT)).await?;
    for (signature, age_hours, expected_status) in [
        ("PUT /v1/functions/echo/secrets/EARLIER", 4, 200),
        ("PUT /v1/functions/echo/secrets/LATER", 1, 200),
        ("DELETE /v1/functions/echo", 3, 200),
        ("PUT /v1/functions/echo/secrets/OVERTAKEN", 5, 409),
        ("PUT /v1/functions/echo/secrets/NEW", 2, 200),
    ] {
        let status = send_command(&cluster, signature, "value".into(), age_hours).await?;
        let secrets = fetch_document(&cluster, "/v1/functions/echo/secrets").await?;
        let has_secret = |name| secrets.to_string().contains(name);
        assert!(
            has_secret("LATER") || age_hours == 4,
            "a later secret was erased by {signature}"
        );
        assert_eq!(status, expected_status, "{signature} has the wrong status");
    }
    let secrets = fetch_document(&cluster, "/v1/functions/echo/secrets").await?;
    let names = secrets
        .as_array()
        .into_iter()
        .flatten()
        .map(|secret| &secret["name"]);
    assert_eq!(
        Vec::from_iter(names),
        ["LATER", "NEW"],
        "the wrong secrets remain"
    );
    Ok(())
}

#[tokio::test]
async fn overtaken_retention_period_does_not_apply() -> TestResult {
    let cluster = start_cluster_without_ticket_refusals().await?;
    for (period_s, force, age_hours, expected_status, expected_period_s) in [
        (900_000, false, 3, 200, 900_000),
        (60, true, 4, 409, 900_000),
        (900_000, false, 5, 200, 900_000),
        (990_000, false, 4, 409, 900_000),
        // A refused command overtakes no other.
        (60, false, 0, 400, 900_000),
        (990_000, false, 2, 200, 990_000),
    ] {
        let body = json!({"period_s": period_s, "force": force});
        let status = send_command(&cluster, "PUT /v1/retention", body, age_hours).await?;
        let retention = fetch_document(&cluster, "/v1/retention").await?;
        assert_eq!(
            (status, &retention["period_s"]),
            (expected_status, &json!(expected_period_s)),
            "the period {period_s} with age {age_hours} h applied out of order"
        );
    }
    Ok(())
}

#[tokio::test]
async fn overtaken_host_state_does_not_apply() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    let join_sql = "INSERT INTO clonesafe.host_keys
            (public_key, host_id, token_id, authority_version, certificate_expires_at)
        VALUES (uuid_send(gen_random_uuid()), 'host-0', 'token', 1, now()) ON CONFLICT DO NOTHING";
    for (state, age_hours, expected_status, expected_state) in [
        // A command counts although the host has that state already.
        ("active", 5, 200, "active"),
        ("drained", 6, 409, "active"),
        ("active", 7, 200, "active"),
        ("drained", 4, 200, "drained"),
        ("revoked", 8, 200, "revoked"),
        // Another machine then joins under the name.
        ("removed", 2, 200, "active"),
        ("revoked", 3, 409, "active"),
    ] {
        let join_host = || {
            cluster
                .database
                .query_rows(join_sql, parameters![], TIMEOUT)
        };
        join_host().await?;
        let body = json!({"state": state});
        let status = send_command(&cluster, "PUT /v1/hosts/host-0/state", body, age_hours).await?;
        join_host().await?;
        let hosts = fetch_document(&cluster, "/v1/hosts").await?;
        assert_eq!(
            (status, &hosts[0]["state"]),
            (expected_status, &json!(expected_state)),
            "the state {state} with age {age_hours} h applied out of order"
        );
    }
    Ok(())
}
