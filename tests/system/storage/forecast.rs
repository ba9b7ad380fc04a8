//! The forecast of `clonesafe status`.

use clonesafe_protocol::status::{ClusterStatus, StorageForecast};

use super::*;
use crate::cells::create_builder;
use crate::harness::wait_until;

/// Adds 100,000 keys, and 100 MB of other data.
const GROWTH_SCRIPT: &str = "
    INSERT INTO clonesafe.epoch_values SELECT 1000000, gen_random_uuid(), 1 FROM generate_series(1, 100000);
    ANALYZE clonesafe.epoch_values;
    CREATE TABLE padding WITH (fillfactor = 10) AS SELECT repeat('x', 1000) FROM generate_series(1, 1e8 / 8192)";

async fn fetch_forecasts(cluster: &Cluster) -> Vec<Option<StorageForecast>> {
    wait_for_value("each database answers", async || {
        let output = run_client(cluster, "status --json").await;
        let status: ClusterStatus = serde_json::from_str(&output.stdout).unwrap();
        (status.cells.into_iter())
            .map(|cell| Some(cell.database?.forecast))
            .collect()
    })
    .await
}

#[track_caller]
fn assert_near(actual: u64, expected: f64) {
    assert!(
        (0.8..1.2).contains(&(actual as f64 / expected)),
        "{actual}, expected {expected}"
    );
}

#[tokio::test]
async fn status_extrapolates_each_cell_s_growth_and_warns_of_a_full_disk() {
    let cluster = create_builder(2).start_cluster().await;
    assert!(fetch_forecasts(&cluster).await.iter().all(Option::is_none));
    let database = cluster.connect_cell(1).await;
    let has_sample = async || {
        !database
            .query("TABLE clonesafe.size_samples", &[])
            .await
            .unwrap()
            .is_empty()
    };
    wait_until("the size is sampled", has_sample).await;
    database.batch_execute(GROWTH_SCRIPT).await.unwrap();
    advance_retention_clock(&database, 3600).await;

    let forecast = fetch_forecasts(&cluster).await.remove(1).unwrap();
    let query = "SELECT pg_total_relation_size('clonesafe.epoch_values_1')::float8";
    let hourly_key_bytes: f64 = database.query_one(query, &[]).await.unwrap().get(0);
    let retention_hours = 7.0 * 24.0;
    assert_near(forecast.other_bytes_per_day, 24e8);
    assert_near(
        forecast.final_key_bytes,
        hourly_key_bytes * retention_hours * 9.0 / 8.0,
    );
    assert_near(
        forecast.final_filter_bytes,
        1e5 * retention_hours * 3.7 * 1.5,
    );
    // Other tests use the same disk.
    wait_until("the status has the disk's free space", async || {
        let forecast = fetch_forecasts(&cluster).await.remove(1).unwrap();
        let disk = rustix::fs::statvfs(cluster.get_path()).unwrap();
        let expected = disk.f_bavail * disk.f_frsize;
        forecast.free_bytes.unwrap().abs_diff(expected) < expected / 10
    })
    .await;

    let script = format!(
        "UPDATE clonesafe.size_samples SET other_bytes = other_bytes - {}",
        forecast.free_bytes.unwrap()
    );
    database.batch_execute(&script).await.unwrap();
    let output = run_client(&cluster, "status --wait 1m")
        .await
        .assert_success()
        .stdout;
    assert!(
        output.contains("fills its disk in 0.") && output.contains("free, full in 0."),
        "{output}"
    );
}
