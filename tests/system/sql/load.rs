//! The bound on database connections, and its division among functions.

use std::time::Duration;

use clonesafe_ledger::DEFAULT_SQL_CONNECTION_COUNT;
use clonesafe_load::Traffic;
use futures::future::join_all;

use super::*;
use crate::harness::build_payment;
use crate::tokenize::send_payments;

const MAX_BACKEND_COUNT: i64 = DEFAULT_SQL_CONNECTION_COUNT.get().cast_signed() as i64;

/// Returns the number of payments that have exactly one row, one request and their two entries.
pub(super) async fn count_whole_payments(cluster: &Cluster) -> i64 {
    let broken_count = "SELECT count(*) FROM fn_tokenize_sql.payments
        FULL JOIN (SELECT * FROM clonesafe.requests WHERE function_name = 'tokenize-sql') AS requests
            USING (request_id, generation)
        FULL JOIN (
            SELECT entry ->> 'payment_id' AS payment_id, count(*) FROM clonesafe.ledger_entries
            WHERE function_name = 'tokenize-sql' GROUP BY 1) AS entries USING (payment_id)
        WHERE token IS NULL OR committed_at IS NULL OR entries.count IS DISTINCT FROM 2";
    assert_eq!(cluster.query_count(broken_count).await, 0);
    let count = cluster
        .query_count("SELECT count(*) FROM fn_tokenize_sql.payments")
        .await;
    let distinct_count = "SELECT count(DISTINCT request_id) FROM fn_tokenize_sql.payments";
    assert_eq!(cluster.query_count(distinct_count).await, count);
    count
}

#[tokio::test]
async fn burst_of_5000_resumes_commits_once_within_the_connection_bound_under_load() {
    let cluster = Cluster::start_default().await;
    let options = ["--env=MODEL_MIB=8", "--max-invocations-per-worker=1"];
    cluster
        .deploy_directory("examples/tokenize-sql", &options)
        .await;
    let core_count = std::thread::available_parallelism().unwrap().get();
    let traffic = Traffic::Bursts {
        size: 5000,
        spread: Duration::from_secs(32).div_f64(core_count.min(32) as f64),
        interval: Duration::ZERO,
        delay: Duration::ZERO,
        burst_count: 1,
    };
    let (database, mut peak_count) = (cluster.connect_database().await, 0_i64);
    let sample_backends = async {
        loop {
            let row = database.query_one(BACKEND_COUNT_QUERY, &[]).await.unwrap();
            peak_count = peak_count.max(row.get(0));
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let report = tokio::select! {
        report = send_payments(&cluster, &["tokenize-sql"], traffic) => report,
        () = sample_backends => unreachable!(),
    };
    assert!(report.is_success(), "{report}");
    assert!(
        (1..=MAX_BACKEND_COUNT).contains(&peak_count),
        "{peak_count}"
    );
    assert_eq!(count_whole_payments(&cluster).await, 5000);
    cluster.run_client(&["audit"]).await.assert_success();
}

/// Blocks more invocations of one function than there are backends, until `check` returns.
async fn block_function(cluster: &Cluster, expected_count: i64, check: impl Future<Output = ()>) {
    let database = cluster.connect_database().await;
    database
        .batch_execute("BEGIN; LOCK fn_sql_python.deferred_items")
        .await
        .unwrap();
    let requests = (0..MAX_BACKEND_COUNT + 8)
        .map(|_| run_steps(cluster, json!(["SELECT count(*) FROM deferred_items"])));
    let check_and_unblock = async {
        wait_for_backends(cluster, "wait_event = 'relation'", |count| {
            count >= expected_count
        })
        .await;
        check.await;
        database.batch_execute("COMMIT").await.unwrap();
    };
    tokio::join!(join_all(requests), check_and_unblock);
}

#[tokio::test]
async fn blocked_function_starves_neither_another_one_nor_staged_commits_under_load() {
    let mut cluster = start_cluster(Cluster::create_builder()).await;
    cluster
        .deploy_directory("examples/tokenize-sql", &["--env=MODEL_MIB=8"])
        .await;
    cluster.deploy_example(&[]).await;
    block_function(&cluster, MAX_BACKEND_COUNT * 3 / 4, async {
        for _ in 0..10 {
            for name in ["tokenize-sql", "tokenize"] {
                let response = invoke_until_answered(&cluster, name, build_payment()).await;
                assert!(response.is_acknowledged(), "{response:?}");
            }
            let query = format!("{BACKEND_COUNT_QUERY} AND wait_event = 'relation'");
            assert!(cluster.query_count(&query).await <= MAX_BACKEND_COUNT * 3 / 4);
        }
    })
    .await;

    // Without the shares, the function takes every backend, including the other one's idle ones.
    restart_with_faults(&mut cluster, &["skip_sql_fairness"]).await;
    invoke_until_answered(&cluster, "tokenize-sql", build_payment()).await;
    block_function(&cluster, MAX_BACKEND_COUNT, async {
        assert!(cluster.query_count(BACKEND_COUNT_QUERY).await <= MAX_BACKEND_COUNT);
        let response = invoke_until_answered(&cluster, "tokenize", build_payment()).await;
        assert!(response.is_acknowledged(), "{response:?}");
    })
    .await;
}

#[tokio::test]
async fn backends_are_open_before_the_first_request_after_a_deploy_or_restart() {
    let mut cluster = start_cluster(Cluster::create_builder()).await;
    let wait_for_share = async |cluster: &Cluster, role_name: &str, expected_count| {
        let condition = format!("usename = '{role_name}' AND state = 'idle'");
        wait_for_backends(cluster, &condition, |count| count == expected_count).await;
    };
    wait_for_share(&cluster, "fn_sql_python", MAX_BACKEND_COUNT * 3 / 4).await;
    cluster
        .deploy_directory(programs::PROGRAM_DIRECTORY, &[])
        .await;
    for is_restarted in [false, true] {
        if is_restarted {
            cluster.restart_nodes().await;
        }
        wait_for_share(&cluster, "fn_sql_programs", MAX_BACKEND_COUNT / 2).await;
        wait_for_share(&cluster, "fn_sql_python", MAX_BACKEND_COUNT / 2).await;
    }
    let query = "SELECT count(*) FROM clonesafe.requests";
    assert_eq!(
        cluster.query_count(query).await,
        0,
        "a warm-up has committed"
    );
}

#[tokio::test]
async fn spare_backends_leave_half_of_a_roles_connection_limit() {
    let mut cluster = start_cluster(Cluster::create_builder()).await;
    cluster
        .deploy_directory(programs::PROGRAM_DIRECTORY, &[])
        .await;
    let statement = "ALTER ROLE fn_sql_python CONNECTION LIMIT 6";
    let database = cluster.connect_database().await;
    database.batch_execute(statement).await.unwrap();
    cluster.restart_nodes().await;
    // The functions take turns, so the limited one has had more than six by then.
    wait_for_backends(&cluster, "usename = 'fn_sql_programs'", |count| {
        count >= MAX_BACKEND_COUNT / 2
    })
    .await;
    wait_for_backends(&cluster, "usename = 'fn_sql_python'", |count| count == 3).await;
}
