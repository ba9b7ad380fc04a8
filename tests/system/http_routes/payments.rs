//! A payments API under its clients' retries, while the primary, a gateway and a host fail.

use std::cell::Cell;
use std::collections::BTreeMap;

use futures::future::join_all;
use serde_json::json;

use super::*;
use crate::harness::{Pause, wait_until};

const CLIENT_COUNT: usize = 4;
/// Each amount is also its response's status. Their count is odd, so each meets both of Express's adapters.
const AMOUNTS: [u16; 5] = [201, 201, 402, 201, 500];

/// Sends each attempt to a random gateway.
async fn send_to_any_gateway(
    clients: &[Client],
    build: impl Fn(&Client) -> RequestBuilder,
) -> Response {
    let send_copy = async || send_attempt(build(fastrand::choice(clients).unwrap())).await;
    wait_for_value("the request has a final response", send_copy).await
}

/// Sends one key twice concurrently and once afterward. Returns the payment's ID, if it is committed.
async fn create_payment(clients: &[Client], name: &str, key: &str, amount: u16) -> Option<String> {
    let (route, body) = (
        format!("POST /http/{name}/payments"),
        json!({"amount_minor": amount}),
    );
    let send_payment = || {
        send_to_any_gateway(clients, |client| {
            build_request(client, &route, key).json(&body)
        })
    };
    let (first, second) = tokio::join!(send_payment(), send_payment());
    let retry = send_payment().await;
    for response in [&first, &second, &retry] {
        assert_outcome(response, amount, amount != 500);
    }
    if amount == 500 {
        return None;
    }
    assert!(retry.is_replayed(), "{retry:?}");
    assert_eq!([&first.body, &second.body], [&retry.body; 2]);
    let route = format!("GET /http/{name}/{}", retry.get_header("location"));
    let payment = send_to_any_gateway(clients, |client| build_request(client, &route, "")).await;
    assert_outcome(&payment, 200, false);
    assert_eq!(payment.parse_json(), body);
    Some(retry.parse_json()["id"].as_str().unwrap().to_owned())
}

async fn pause_primary(cluster: &Cluster) -> Pause {
    let query = "SELECT split_part(pg_read_file('postmaster.pid'), E'\\n', 1)::bigint";
    Pause::stop_process_tree(cluster.query_count(query).await.try_into().unwrap())
}

async fn check_payments(name: &str) {
    let builder = Cluster::create_builder().add_arguments(&["--ha"]);
    let cluster = builder.set_host_count(2).start_cluster().await;
    cluster
        .deploy_directory(format!("tests/functions/{name}-payments"), &[])
        .await;
    let (key_count, is_finished) = (Cell::new(0), Cell::new(false));
    let run_client = async || {
        let mut payments = Vec::new();
        while !is_finished.get() {
            let index = key_count.replace(key_count.get() + 1);
            let key = format!("order-{index}");
            let id =
                create_payment(&cluster.clients, name, &key, AMOUNTS[index % AMOUNTS.len()]).await;
            payments.extend(id.map(|id| (key, id)));
        }
        payments
    };
    let wait_for_payments = async || {
        let expected_count = key_count.get() + 2 * AMOUNTS.len();
        wait_until("further payments finish", async || {
            key_count.get() >= expected_count
        })
        .await;
    };
    let inject_faults = async {
        wait_for_payments().await;
        let pause = pause_primary(&cluster).await;
        wait_for_payments().await;
        drop(pause);
        tokio::join!(cluster.kill_node("gateway-0"), cluster.kill_node("host-0"));
        wait_for_payments().await;
        is_finished.set(true);
    };
    let (payments, ()) = tokio::join!(
        join_all((0..CLIENT_COUNT).map(|_| run_client())),
        inject_faults
    );

    let expected = BTreeMap::from_iter(payments.concat());
    let database = cluster.connect_database().await;
    for query in [
        &format!("SELECT request_id, id FROM fn_{name}.payments"),
        "SELECT request_id, entry ->> 'id' FROM clonesafe.ledger_entries",
    ] {
        let rows = database.query(query, &[]).await.unwrap();
        assert_eq!(rows.len(), expected.len(), "{query}");
        assert_eq!(
            BTreeMap::from_iter(rows.iter().map(|row| (row.get(0), row.get(1)))),
            expected
        );
    }
    assert_eq!(
        cluster.count_committed_requests().await,
        i64::try_from(expected.len()).unwrap()
    );
    cluster.run_client(&["audit"]).await.assert_success();
}

#[tokio::test]
async fn fastapi_payments_commit_once_for_each_key_through_a_failover_of_an_ha_cluster() {
    check_payments("fastapi").await;
}

#[tokio::test]
async fn express_payments_commit_once_for_each_key_through_a_failover_of_an_ha_cluster() {
    check_payments("express").await;
}
