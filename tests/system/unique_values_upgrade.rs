//! After an upgrade, the commit refuses the unique values that the released version committed.

use std::ops::Range;

use futures::{StreamExt, stream};
use serde_json::json;

use crate::harness::{Binary, Cluster, wait_for_value, wait_until};
use crate::promises::function::deploy_sql_function;

/// The payload's number stands for the output of a generator that is frozen in the image.
const SOURCE: &str = r#"
import secrets
import psycopg

def handler(event, context):
    if event.get("number", 1) % 100 == 0:
        with psycopg.connect() as connection:
            connection.execute("INSERT INTO refunds VALUES (%s)", [event["number"]])
    return {"id": event.get("number", secrets.token_hex(16))}
"#;

/// Sends one new request for each number, and returns how many were acknowledged.
async fn count_acknowledged(cluster: &Cluster, id_prefix: &str, numbers: Range<u32>) -> usize {
    let send_request = async |number| {
        let (request_id, payload) = (format!("{id_prefix}-{number}"), json!({"number": number}));
        let response = wait_for_value("the request has a final response", async || {
            let response = cluster
                .get_client()
                .try_invoke("refunds", &request_id, &payload);
            response
                .await
                .ok()
                .filter(|response| response.status == 200)
        });
        let response = response.await;
        let is_refused = response.body.contains("Function.RepeatedUniqueValue");
        assert_ne!(response.is_acknowledged(), is_refused, "{response:?}");
        usize::from(!is_refused)
    };
    let counts = stream::iter(numbers).map(send_request).buffered(4);
    counts.collect::<Vec<_>>().await.into_iter().sum()
}

async fn wait_for_backfill(cluster: &Cluster) {
    let query = "SELECT (SELECT count(*) FROM clonesafe.backfill_position)
        + (SELECT count(*) FROM clonesafe.backfill_queue)";
    let is_complete = async || cluster.query_count(query).await == 0;
    wait_until("the backfill is complete", is_complete).await;
}

#[tokio::test]
async fn values_of_the_released_version_do_not_repeat() {
    let builder = Cluster::create_builder().set_binary(Binary::Released);
    let mut cluster = builder.start_cluster().await;
    cluster.allow_error("a commit repeated a unique value");
    let settings = "unique_fields = ['/id']\n[[probes]]\npayload = '{}'";
    let migration = "CREATE TABLE refunds (number integer)";
    deploy_sql_function(&cluster, "refunds", SOURCE, settings, migration).await;

    // The first requests fill two pages of the backfill and precede the migration. The released
    // version commits the others into the migrated schema, as during a rolling upgrade.
    for numbers in [0..300, 300..310] {
        let acknowledged_count = count_acknowledged(&cluster, "released", numbers.clone()).await;
        assert_eq!(acknowledged_count, numbers.len());
        cluster.restart_with_binary(Binary::Current).await;
        wait_for_backfill(&cluster).await;
        let value_count = cluster.query_count("SELECT count(*) FROM clonesafe.unique_values");
        assert_eq!(value_count.await, i64::from(numbers.end));
        for first in [numbers.start, numbers.end - 2] {
            assert_eq!(
                count_acknowledged(&cluster, "repeat", first..first + 2).await,
                0
            );
        }
        cluster.restart_with_binary(Binary::Released).await;
    }

    // The negative control.
    assert_eq!(count_acknowledged(&cluster, "released", 400..402).await, 2);
    cluster.set_faults(&["skip_backfill"]);
    cluster.restart_with_binary(Binary::Current).await;
    wait_for_backfill(&cluster).await;
    assert_eq!(count_acknowledged(&cluster, "repeat", 400..402).await, 2);
}
