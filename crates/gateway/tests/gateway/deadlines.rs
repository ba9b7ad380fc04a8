//! The deadline that a dispatch carries.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use clonesafe_database::parameters;
use clonesafe_protocol::time::get_unix_time_ms;

use crate::cluster::{Cluster, INVOKE_PATH, POLLER, TestResult};

#[tokio::test]
async fn dispatch_has_its_deadline_by_the_databases_clock() -> TestResult {
    const OFFSET_MS: u64 = 3_600_000;
    let cluster = Cluster::start_nodes(1).await?;
    let sql = "CREATE OR REPLACE FUNCTION clonesafe.get_unix_time_us() RETURNS bigint LANGUAGE sql
        RETURN (extract(epoch FROM clock_timestamp() + '1 hour') * 1000000)::bigint";
    let query = (cluster.database).query_rows(sql, parameters![], Duration::MAX);
    query.await?;
    let has_shifted_deadline = async || {
        let start_ms = get_unix_time_ms() + OFFSET_MS;
        let _ = cluster
            .gateway
            .create_post_request(INVOKE_PATH)
            .send()
            .await;
        let deadline_ms = cluster.hosts[0].0.state.last_deadline_ms.load(SeqCst);
        let latest_ms = get_unix_time_ms() + OFFSET_MS + 7500;
        assert!(deadline_ms <= latest_ms, "the deadline is too late");
        deadline_ms > start_ms + 5000
    };
    POLLER
        .wait_until("a deadline follows the clock", has_shifted_deadline)
        .await;
    Ok(())
}
