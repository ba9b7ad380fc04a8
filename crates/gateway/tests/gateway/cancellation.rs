//! A client that disconnects and tries again does not take the gateway's database connections.

use std::time::Duration;

use clonesafe_database::{Database, parameters};
use reqwest::Method;

use crate::cluster::{Cluster, POLLER, TestResult};

async fn check_cancelled_calls(method: Method, path: &str) -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    // With one connection, these statements share a transaction.
    let session = Database::connect_pool(cluster.postgres.get_url(), 1).await?;
    for sql in ["BEGIN", "LOCK clonesafe.ledger_entries"] {
        session
            .query_rows(sql, parameters![], Duration::MAX)
            .await?;
    }
    let count_waiters = async || {
        let sql = "SELECT FROM pg_locks
            WHERE NOT granted AND relation = 'clonesafe.ledger_entries'::regclass";
        let query = (cluster.database).query_rows(sql, parameters![], Duration::MAX);
        query.await.expect("the rows").len()
    };
    let send_request = || cluster.gateway.create_request(method.clone(), path).send();
    tokio::select! {
        result = send_request() => panic!("the call did not wait: {result:?}"),
        () = POLLER.wait_until("the query waits", async || count_waiters().await > 0) => {}
    }
    let _ = tokio::time::timeout(Duration::from_secs(2), send_request()).await;
    assert_eq!(count_waiters().await, 1, "two queries run at once");
    drop(session);
    assert_eq!(send_request().await?.status(), 200);
    Ok(())
}

#[tokio::test]
async fn cancelled_audits_occupy_one_connection() -> TestResult {
    check_cancelled_calls(Method::POST, "/v1/audit").await
}

#[tokio::test]
async fn cancelled_request_searches_occupy_one_connection() -> TestResult {
    check_cancelled_calls(Method::GET, "/v1/functions/echo/request?id=a").await
}
