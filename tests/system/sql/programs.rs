//! Runs programs of protocol messages in the function `sql-programs`, which describes their steps.

use super::*;

pub(super) const PROGRAM_FUNCTION: &str = "sql-programs";
pub(super) const PROGRAM_DIRECTORY: &str = "tests/functions/sql-programs";
/// Without volatile routines and locking views, a block yields the session even after earlier writes.
pub(super) const STABLE_ROUTINES_SQL: &str =
    "DROP VIEW locked_accounts; DROP TRIGGER booked ON deposits;
    DROP FUNCTION add_amount, stage_amount, lock_keys, get_fee, open_cursor,
        take_lock, release_lock CASCADE";
/// With these routines, no block yields the session.
pub(super) const DYNAMIC_ROUTINES_SQL: &str = "
    CREATE FUNCTION run_text(command text) RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE command; END$$;
    CREATE FUNCTION set_port(name text) RETURNS void LANGUAGE plpgsql AS $$BEGIN
        EXECUTE 'UPDATE ' || name || ' SET port = 443'; END$$";
/// With this routine, no block yields the session.
pub(super) const LOCAL_ROUTINES_SQL: &str =
    "CREATE FUNCTION set_local_context(key text, value text)
    RETURNS text LANGUAGE sql RETURN set_config('app.' || key, value, 't')";
pub(super) const SESSION_ROUTINES_SQL: &str =
    include_str!("../../functions/sql-programs/session_routines.sql");

/// The rule that a failed invocation has broken.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(super) enum Refusal {
    IdleBlock,
    TemporaryObject,
    SessionLock,
    HoldableCursor,
    DeferrableTrigger,
    DeferredViolation,
    UnnamedConstraint,
    LateReadOnly,
    SessionSetting,
    ComputedSetting,
    ResetSetting,
    BackendSignal,
}

pub(super) const IDLE_BLOCK_MESSAGE: &str = "SQL rule 2: a connection has waited";

impl Refusal {
    pub fn find_refusal(response: &Response) -> Option<Self> {
        let messages = [
            (Self::IdleBlock, IDLE_BLOCK_MESSAGE),
            (
                Self::TemporaryObject,
                "SQL rule 3: a block has left a temporary object",
            ),
            (
                Self::SessionLock,
                "SQL rule 3: a block has left a session lock",
            ),
            (
                Self::HoldableCursor,
                "SQL rule 3: a block has left a WITH HOLD cursor",
            ),
            (
                Self::DeferrableTrigger,
                "SQL rule 3: a block has written a table with a deferrable trigger",
            ),
            (Self::DeferredViolation, "failed with SQLSTATE 23"),
            (
                Self::SessionSetting,
                "SQL rule 4: a routine can change a session setting",
            ),
            (
                Self::UnnamedConstraint,
                "SQL rule 3: a deferrable constraint cannot be named",
            ),
            (
                Self::LateReadOnly,
                "SQL rule 3: a block has become read-only after a write",
            ),
            (Self::BackendSignal, "SQL rule 2: pg_cancel_backend"),
            (Self::ResetSetting, "SQL rule 4: a routine has reset"),
            (Self::ComputedSetting, "SQL rule 4: set_config needs"),
        ];
        let is_refused = response.parse_json()["errorType"] == "Function.SqlTransactionFailed";
        let mut messages = messages.into_iter();
        let entry = messages.find(|(_, message)| is_refused && response.body.contains(message));
        entry.map(|(refusal, _)| refusal)
    }
}

pub(super) async fn start_program_cluster(builder: ClusterBuilder) -> Cluster {
    let cluster = builder.start_cluster().await;
    cluster.deploy_directory(PROGRAM_DIRECTORY, &[]).await;
    cluster
}

/// The host responds only once the worker is ready or has terminated, so the next request gets a
/// surviving worker. It would otherwise wait for 50 ms at most.
pub(super) async fn start_cluster_with_worker_reuse() -> Cluster {
    let builder = Cluster::create_builder().inject_faults(&["extend_ready_grace_period"]);
    start_program_cluster(builder).await
}

pub(super) async fn invoke_program(cluster: &Cluster, steps: &Value) -> Response {
    invoke_until_answered(cluster, PROGRAM_FUNCTION, json!({"steps": steps})).await
}

/// Returns the result of each step of a committed invocation.
pub(super) async fn run_program(cluster: &Cluster, steps: Value) -> Value {
    let response = invoke_program(cluster, &steps).await;
    assert!(
        response.is_acknowledged(),
        "the program was not acknowledged: {steps}: {response:?}"
    );
    response.parse_json()
}

pub(super) async fn assert_program_fails(cluster: &Cluster, steps: Value, expected_message: &str) {
    let request_count = cluster.count_committed_requests().await;
    let response = invoke_program(cluster, &steps).await;
    assert!(
        response.parse_json()["errorType"] == "Function.SqlTransactionFailed"
            && response.body.contains(expected_message),
        "the program did not fail with {expected_message:?}: {steps}: {response:?}"
    );
    assert_eq!(cluster.count_committed_requests().await, request_count);
    assert_eq!(take_program_items(cluster).await, [""; 0], "{steps}");
}

/// Deletes the committed items, and returns their names in order.
pub(super) async fn take_program_items(cluster: &Cluster) -> Vec<String> {
    take_schema_items(cluster, "fn_sql_programs").await
}

/// Each response of this deployment starts with the results of `steps`. `variable` says when they run.
pub(super) async fn deploy_with_steps(cluster: &Cluster, variable: &str, steps: Value) {
    let option = format!("--env={variable}={steps}");
    cluster
        .deploy_directory(PROGRAM_DIRECTORY, &[&option])
        .await;
}
