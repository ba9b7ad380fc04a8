//! The fence, duplicates, pauses and failover in the middle of a function's transaction.

use std::time::Duration;

use clonesafe_load::Traffic;
use tokio::time::timeout;

use super::load::count_whole_payments;
use super::*;
use crate::harness::{Client, Signal, send_signal};
use crate::tokenize::send_payments;

/// Waits while the test holds this lock, which keeps an invocation in the middle of its SQL.
pub(super) const BARRIER_STEP: &str = "SELECT pg_advisory_xact_lock_shared(1)";
pub(super) const IS_AT_BARRIER: &str = "wait_event = 'advisory'";
const IS_WRITING: &str = "backend_xid IS NOT NULL";

/// Dropping the result opens the barrier.
pub(super) async fn close_barrier(cluster: &Cluster) -> tokio_postgres::Client {
    let database = cluster.connect_database().await;
    database
        .batch_execute("SELECT pg_advisory_lock(1)")
        .await
        .unwrap();
    database
}

/// Fails if a transaction holds a slot for longer than a commit could.
async fn take_over_slots(cluster: &Cluster) {
    let script = "SET lock_timeout = '2s'; UPDATE clonesafe.slots SET generation = NULL";
    execute_script(cluster, script).await;
}

/// Returns whether a transaction that began before `event` commits after it, or else a new one.
async fn commits_across(cluster: &Cluster, event: impl Future<Output = ()>) -> bool {
    let barrier = close_barrier(cluster).await;
    // The item tells whether its transaction began before the event.
    let insert = "INSERT INTO items SELECT count(*) FROM deferred_items";
    let interrupt = async {
        wait_for_backends(cluster, IS_AT_BARRIER, |count| count > 0).await;
        execute_script(
            cluster,
            "INSERT INTO fn_sql_python.deferred_items VALUES ('marker')",
        )
        .await;
        event.await;
        drop(barrier);
    };
    tokio::join!(run_steps(cluster, json!([insert, BARRIER_STEP])), interrupt);
    execute_script(cluster, "DELETE FROM fn_sql_python.deferred_items").await;
    let items = take_items(cluster).await;
    assert_eq!(items.len(), 1);
    items == ["0"]
}

/// Cancels the replication wait of a commit. Returns whether that commit is then acknowledged.
async fn acknowledges_unreplicated_commit(cluster: &Cluster) -> bool {
    let set_standbys = async |names| {
        execute_script(
            cluster,
            &format!("ALTER SYSTEM SET synchronous_standby_names = '{names}'"),
        )
        .await;
        execute_script(cluster, "SELECT pg_reload_conf()").await;
    };
    let barrier = close_barrier(cluster).await;
    let mut request = Box::pin(run_steps(cluster, json!([insert_item("a"), BARRIER_STEP])));
    let start_commit = async {
        wait_for_backends(cluster, IS_AT_BARRIER, |count| count > 0).await;
        set_standbys("absent").await;
        let waiting_count = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
        wait_until("a lease renewal waits", async || {
            cluster.query_count(waiting_count).await > 0
        })
        .await;
        drop(barrier);
        wait_for_backends(cluster, "wait_event = 'SyncRep'", |count| count > 0).await;
    };
    tokio::select! {
        result = &mut request => panic!("acknowledged without a standby: {result}"),
        () = start_commit => {}
    }
    // Without the protection, the acknowledgement can arrive before this statement returns.
    let cancel = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity
        WHERE application_name = 'clonesafe-sql' AND wait_event = 'SyncRep'";
    execute_script(cluster, cancel).await;
    let is_acknowledged = timeout(Duration::from_secs(2), &mut request).await.is_ok();
    set_standbys("").await;
    if !is_acknowledged {
        request.await;
    }
    assert_eq!(take_items(cluster).await, ["a"]);
    is_acknowledged
}

#[tokio::test]
async fn commit_needs_a_live_generation_and_a_standby() {
    let mut cluster = start_cluster(Cluster::create_builder()).await;
    assert!(!commits_across(&cluster, take_over_slots(&cluster)).await);
    assert!(!acknowledges_unreplicated_commit(&cluster).await);

    restart_with_faults(&mut cluster, &["skip_sql_confirmation"]).await;
    assert!(acknowledges_unreplicated_commit(&cluster).await);
    mutate_routine(
        &cluster,
        "check_fences",
        "AND generation = generations[index]",
        "",
    )
    .await;
    assert!(commits_across(&cluster, take_over_slots(&cluster)).await);
}

#[tokio::test]
async fn ledger_node_finishes_its_transactions_after_sigterm() {
    let mut cluster = start_cluster(Cluster::create_builder()).await;
    let stop_ledger_node = async |cluster: &Cluster| {
        cluster.signal_node("ledger-0", Signal::TERM);
        // Other calls get 2 s.
        tokio::time::sleep(Duration::from_millis(2500)).await;
    };
    assert!(commits_across(&cluster, stop_ledger_node(&cluster)).await);
    restart_with_faults(&mut cluster, &["skip_sql_drain"]).await;
    assert!(!commits_across(&cluster, stop_ledger_node(&cluster)).await);
}

#[tokio::test]
async fn ledger_node_finishes_a_long_transaction_after_sigterm() {
    let source = "import psycopg
def handler(event, context):
    with psycopg.connect() as connection:
        return connection.execute('SELECT pg_backend_pid() FROM pg_advisory_xact_lock_shared(1)').fetchone()";
    let cluster = Cluster::start_default().await;
    let settings = "handler_timeout = \"80s\"\nhedge = false\nclone_check.enabled = false\n[sql]";
    let directory = cluster.write_python_function("reports", source, settings);
    let requirements = include_str!("../../functions/sql-python/requirements.txt");
    std::fs::write(directory.join("requirements.txt"), requirements).unwrap();
    cluster.deploy_directory(directory, &[]).await;
    let barrier = close_barrier(&cluster).await;
    let stop_ledger_node = async {
        wait_for_backends(&cluster, IS_AT_BARRIER, |count| count > 0).await;
        let query = format!("SELECT pid::bigint FROM pg_stat_activity WHERE {IS_AT_BARRIER}");
        let pid = cluster.query_count(&query).await;
        cluster.signal_node("ledger-0", Signal::TERM);
        // Longer than the deadline of a request with the default `handler_timeout`.
        tokio::time::sleep(Duration::from_secs(13)).await;
        drop(barrier);
        pid
    };
    let invocation = invoke_until_answered(&cluster, "reports", json!({}));
    let (response, pid) = tokio::join!(invocation, stop_ledger_node);
    assert_eq!(response.parse_json(), json!([pid]), "{response:?}");
}

/// Fails a statement of the first execution with `code`, and returns its result in the response.
async fn get_result_after_error(cluster: &Cluster, code: &str) -> Value {
    execute_script(cluster, "SELECT setval('public.executions', 1, false)").await;
    let statement = format!(
        "DO $$ BEGIN IF nextval('executions') = 1 THEN RAISE SQLSTATE '{code}'; END IF; END $$"
    );
    run_steps(cluster, json!([statement])).await[0].take()
}

#[tokio::test]
async fn failure_of_the_server_aborts_the_invocation() {
    let mut cluster = start_cluster(Cluster::create_builder()).await;
    let script = "CREATE SEQUENCE public.executions; GRANT USAGE ON public.executions TO PUBLIC";
    execute_script(&cluster, script).await;
    for code in ["53100", "53200", "57P01", "58030", "XX001"] {
        assert_eq!(get_result_after_error(&cluster, code).await, "DO", "{code}");
    }
    let wait_for_visible_error = async |cluster: &Cluster, code: &str| {
        // A hedge can win, and it is not the first execution.
        wait_until(&format!("the handler reports {code}"), async || {
            get_result_after_error(cluster, code).await == format!("error {code}")
        })
        .await;
    };
    wait_for_visible_error(&cluster, "53400").await;
    restart_with_faults(&mut cluster, &["skip_sql_server_failure"]).await;
    wait_for_visible_error(&cluster, "53100").await;
}

/// Sends one request ID through two gateways at once, and returns both responses.
async fn race_attempts(cluster: &Cluster, clients: [&Client; 2], payload: Value) -> [Response; 2] {
    let (barrier, request_id) = (close_barrier(cluster).await, create_request_id());
    let invoke = async |client: &Client| {
        crate::harness::wait_for_value("the attempt has a final response", async || {
            let response = client
                .try_invoke(FUNCTION_NAME, &request_id, &payload)
                .await;
            response.ok().filter(|response| response.status == 200)
        })
        .await
    };
    let open_barrier = async {
        wait_for_backends(cluster, "wait_event_type = 'Lock'", |count| count > 1).await;
        drop(barrier);
    };
    let (first, second, ()) = tokio::join!(invoke(clients[0]), invoke(clients[1]), open_barrier);
    [first, second]
}

/// Two attempts insert the items 0 and 1 in opposite orders, so each waits for the other.
async fn assert_deadlock_commits_once(cluster: &Cluster) {
    let script = "CREATE SEQUENCE public.attempts; CREATE SEQUENCE public.deadlocks;
        GRANT USAGE ON public.attempts, public.deadlocks TO PUBLIC";
    execute_script(cluster, script).await;
    let deadlock = "DO $$ BEGIN INSERT INTO items SELECT 1 - currval('attempts') % 2;
        EXCEPTION WHEN deadlock_detected THEN PERFORM nextval('deadlocks'); RAISE; END $$";
    let steps = [
        "INSERT INTO items SELECT nextval('attempts') % 2",
        BARRIER_STEP,
        deadlock,
    ];
    let clients = [&cluster.clients[0], &cluster.clients[1]];
    let payload = json!({"steps": steps, "is_strict": true});
    let [first, second] = race_attempts(cluster, clients, payload).await;
    assert!(
        first.is_acknowledged() && second.is_acknowledged(),
        "{first:?} {second:?}"
    );
    assert_eq!(first.body, second.body);
    assert_eq!(take_items(cluster).await, ["0", "1"]);
    let deadlock_count = "SELECT count(*) FROM public.deadlocks WHERE is_called";
    assert_eq!(cluster.query_count(deadlock_count).await, 1);
}

#[tokio::test]
async fn ha_cluster_resolves_attempts_that_block_each_other() {
    let mut cluster = start_cluster(Cluster::create_builder().add_arguments(&["--ha"])).await;
    let blocking = json!({"steps": [insert_item("a"), BARRIER_STEP], "is_strict": true});
    let independent = json!({"steps": ["INSERT INTO items VALUES (gen_random_uuid()) RETURNING name", BARRIER_STEP]});
    // Attempts meet each other's rows only on nodes that do not lock their request, as during an upgrade.
    for fault_names in [&[][..], &["skip_request_lock"]] {
        if !fault_names.is_empty() {
            restart_with_faults(&mut cluster, fault_names).await;
        }
        for payload in [blocking.clone(), independent.clone()] {
            let clients = [&cluster.clients[0], &cluster.clients[1]];
            let [first, second] = race_attempts(&cluster, clients, payload).await;
            assert!(
                first.is_acknowledged() && second.is_acknowledged(),
                "{first:?} {second:?}"
            );
            assert_eq!(first.body, second.body);
            assert_eq!(take_items(&cluster).await.len(), 1);
        }
    }

    assert_deadlock_commits_once(&cluster).await;

    // Without the lookup, a client is told of a violation that its own request has caused.
    restart_with_faults(&mut cluster, &["skip_request_lock", "skip_sql_replay"]).await;
    wait_until("an attempt gets a function error", async || {
        take_items(&cluster).await;
        let clients = [&cluster.clients[0], &cluster.clients[1]];
        let responses = race_attempts(&cluster, clients, blocking.clone()).await;
        responses.iter().any(Response::is_function_error)
    })
    .await;
}

fn signal_processes(pids: &[u32], signal: Signal) {
    for pid in pids {
        send_signal(*pid, signal);
    }
}

/// Pauses the processes that `list_pids` returns while an invocation has written. Checks that a
/// takeover is possible at once, and returns whether the transaction ends within `wait_duration`.
async fn ends_paused_transaction(
    cluster: &Cluster,
    list_pids: impl Fn() -> Vec<u32>,
    wait_duration: Duration,
) -> bool {
    let barrier = close_barrier(cluster).await;
    let payload = json!({"steps": [insert_item("paused"), BARRIER_STEP, 60]});
    let request_id = create_request_id();
    let request = cluster
        .get_client()
        .try_invoke(FUNCTION_NAME, &request_id, payload);
    let pause = async {
        wait_for_backends(cluster, IS_AT_BARRIER, |count| count > 0).await;
        let pids = list_pids();
        signal_processes(&pids, Signal::STOP);
        drop(barrier);
        take_over_slots(cluster).await;
        let end = wait_for_backends(cluster, IS_WRITING, |count| count == 0);
        (pids, timeout(wait_duration, end).await.is_ok())
    };
    let (response, (pids, has_ended)) = tokio::join!(request, pause);
    assert!(matches!(response.unwrap().status, 503 | 504));
    signal_processes(&pids, Signal::CONT);
    assert_eq!(take_items(cluster).await, [""; 0]);
    has_ended
}

async fn assert_pause_ends_transaction(list_pids: impl Fn(&Cluster) -> Vec<u32>) {
    let cluster = start_cluster(Cluster::create_builder()).await;
    assert!(
        ends_paused_transaction(&cluster, || list_pids(&cluster), Duration::from_secs(30)).await
    );
    run_steps(&cluster, json!([insert_item("paused")])).await;
    assert_eq!(take_items(&cluster).await, ["paused"]);
}

#[tokio::test]
async fn paused_worker_loses_its_transaction_and_delays_no_takeover() {
    assert_pause_ends_transaction(|cluster| {
        Vec::from_iter(cluster.list_workers().iter().map(|worker| worker.pid))
    })
    .await;
}

#[tokio::test]
async fn paused_host_loses_its_transaction_and_delays_no_takeover() {
    assert_pause_ends_transaction(|cluster| vec![cluster.get_node("host-0").pid]).await;
}

#[tokio::test]
async fn paused_ledger_node_loses_its_transaction_and_delays_no_takeover() {
    assert_pause_ends_transaction(|cluster| vec![cluster.get_node("ledger-0").pid]).await;
}

#[tokio::test]
async fn without_its_deadline_a_paused_ledger_node_keeps_its_transaction() {
    let cluster =
        start_cluster(Cluster::create_builder().inject_faults(&["skip_sql_deadline"])).await;
    let list_pids = || vec![cluster.get_node("ledger-0").pid];
    assert!(!ends_paused_transaction(&cluster, list_pids, Duration::from_secs(10)).await);
}

#[tokio::test]
async fn ha_cluster_commits_each_payment_once_through_crashes_under_load() {
    let cluster = Cluster::create_builder()
        .add_arguments(&["--ha"])
        .set_host_count(2)
        .start_cluster()
        .await;
    cluster
        .deploy_directory("examples/tokenize-sql", &["--env=MODEL_MIB=8"])
        .await;
    let traffic = Traffic::Steady {
        rate: 200,
        duration: Duration::from_secs(8),
    };
    let inject_faults = async {
        let wait_for_payments = async || {
            let query = "SELECT count(*) FROM fn_tokenize_sql.payments";
            let expected_count = cluster.query_count(query).await + 50;
            wait_until("payments commit", async || {
                cluster.query_count(query).await > expected_count
            })
            .await;
        };
        for name in ["ledger-0", "host-0"] {
            wait_for_payments().await;
            cluster.kill_node(name).await;
        }
        wait_for_payments().await;
        let address = format!(
            "127.0.0.1:{}",
            cluster
                .query_count("SELECT inet_server_port()::bigint")
                .await
        );
        let mut members = cluster.list_nodes("database").into_iter();
        let primary = members.find(|member| member.address.as_ref() == Some(&address));
        cluster.kill_node(&primary.unwrap().name).await;
    };
    let (report, ()) = tokio::join!(
        send_payments(&cluster, &["tokenize-sql"], traffic),
        inject_faults
    );
    assert!(report.is_success(), "{report}");
    let payment_count = count_whole_payments(&cluster).await.cast_unsigned();
    assert_eq!(payment_count, report.workloads[0].request_count);
}
