//! When the commit of a function's transaction may be acknowledged without a lookup.

use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use clonesafe_database::{Database, Keys, parameters};
use clonesafe_protocol::api::Migration;
use clonesafe_protocol::keys::RootKeys;
use clonesafe_sql::{BackendPool, CommitAttempt, apply_migrations};

use crate::harness::{Members, Sql, wait_until};
use crate::replication_wait::{clear_standby_names_briefly, set_standby_names};

#[path = "../../../sql/tests/commit_item/mod.rs"]
mod commit_item;
use commit_item::{SLOT_SQL, commit_item};

const WAITING_COMMITS: &str =
    "pg_stat_activity WHERE wait_event = 'SyncRep' AND usename = 'fn_pay'";

async fn start_pool(members: &Members, sql: &Sql) -> (Database, Arc<BackendPool>) {
    let database = Database::connect(&members.get_url()).await.unwrap();
    let keys = Keys::follow(database.clone(), RootKeys::generate());
    let keys = keys.await.unwrap();
    let migrations = [Migration {
        name: "1.sql".into(),
        script: "CREATE TABLE items (id integer)".into(),
    }];
    let ring = keys.get_ring();
    let report = apply_migrations(&database, &ring, "pay", &migrations, || async { true });
    report.await.unwrap();
    sql.execute_script(SLOT_SQL).await;
    let pool = BackendPool::new(database.clone(), keys, NonZero::<usize>::MIN);
    let attempt = commit_item(&pool, "pay", "first").await;
    assert!(matches!(attempt, CommitAttempt::Committed));
    (database, pool)
}

/// Commits without a standby, until `end_wait` ends the replication wait.
async fn commit_without_standby(end_wait: impl AsyncFnOnce(&Sql)) -> CommitAttempt {
    let (mut members, sql) = Members::start_servers("").await;
    let (_database, pool) = start_pool(&members, &sql).await;
    members.standby.shut_down_server();
    let interrupt = async {
        wait_until("the commit waits", async || {
            sql.count_rows(WAITING_COMMITS).await == 1
        })
        .await;
        // Blocks the polls, so that the primary stays selected.
        let holder = Sql::open_connection(members.primary.get_url()).await;
        holder.execute_script("BEGIN; LOCK clonesafe.history").await;
        let polls = "pg_stat_activity WHERE wait_event = 'relation' AND query ~ 'check_history'";
        wait_until("a poll waits", async || sql.count_rows(polls).await > 0).await;
        end_wait(&sql).await;
        holder
    };
    tokio::join!(commit_item(&pool, "pay", "second"), interrupt).0
}

#[tokio::test]
async fn sql_commit_whose_wait_is_cancelled_is_unconfirmed() {
    let script = format!("SELECT pg_cancel_backend(pid) FROM {WAITING_COMMITS}");
    let attempt = commit_without_standby(async |sql| sql.execute_script(&script).await).await;
    assert!(matches!(attempt, CommitAttempt::Unconfirmed));
}

#[tokio::test]
async fn sql_commit_whose_wait_ends_with_the_standby_list_is_unconfirmed() {
    let attempt = commit_without_standby(async |sql| set_standby_names(sql, "").await).await;
    assert!(matches!(attempt, CommitAttempt::Unconfirmed));
}

#[tokio::test]
async fn migration_that_a_failover_has_lost_is_not_reported_as_applied() {
    let (mut members, sql) = Members::start_servers("").await;
    let database = Database::connect(&members.get_url()).await.unwrap();
    let keys = Keys::follow(database.clone(), RootKeys::generate());
    let ring = keys.await.unwrap().get_ring();
    let migrations = [Migration {
        name: "1.sql".into(),
        script: "SET LOCAL synchronous_commit = off; CREATE TABLE items ();
            DO 'BEGIN WHILE pg_try_advisory_xact_lock_shared(1) IS FALSE LOOP
                PERFORM pg_sleep(0.01); END LOOP; END';
            CREATE TRIGGER clonesafe_refuse_truncation BEFORE TRUNCATE ON items
                EXECUTE FUNCTION clonesafe_api.refuse_truncation();
            ALTER TABLE items ENABLE ALWAYS TRIGGER clonesafe_refuse_truncation"
            .into(),
    }];
    sql.execute_script("SELECT pg_advisory_lock(1)").await;
    let fail_over = async {
        let wait_for_backend = async |condition: &str| {
            let source = format!("pg_stat_activity WHERE {condition}");
            wait_until(condition, async || sql.count_rows(&source).await > 0).await;
        };
        wait_for_backend("wait_event = 'PgSleep'").await;
        members.standby.shut_down_server();
        sql.execute_script("SELECT pg_advisory_unlock(1)").await;
        wait_for_backend("wait_event = 'SyncRep' AND query ~ 'create_sql_function'").await;
        members.fail_over_to_stopped_standby().await
    };
    let report = apply_migrations(&database, &ring, "pay", &migrations, || async { true });
    let (result, successor) = tokio::join!(report, fail_over);
    let tables = "pg_tables WHERE tablename = 'items'";
    assert_eq!(successor.count_rows(tables).await, 0);
    assert!(result.is_err(), "the lost migration is reported as applied");
}

#[tokio::test]
async fn sql_commit_without_the_fence_is_unconfirmed() {
    let (members, sql) = Members::start_servers("").await;
    let (_database, pool) = start_pool(&members, &sql).await;
    let script = "ALTER TABLE clonesafe.transaction_guards DISABLE TRIGGER guard_transaction";
    sql.execute_script(script).await;
    let attempt = commit_item(&pool, "pay", "second").await;
    assert!(matches!(attempt, CommitAttempt::Unconfirmed));
}

#[tokio::test]
async fn primary_that_lacks_the_marker_of_an_sql_commit_is_refused() {
    let (members, sql) = Members::start_servers("").await;
    let (database, _pool) = start_pool(&members, &sql).await;
    let script =
        "DELETE FROM clonesafe.commit_markers WHERE xmin = (SELECT xmin FROM fn_pay.items)";
    sql.execute_script(script).await;
    wait_until("the refusal", async || {
        let query = database.query_rows("SELECT", parameters![], Duration::from_secs(1));
        sql.count_rows("clonesafe.history WHERE is_lost").await == 1 && query.await.is_err()
    })
    .await;
}

#[tokio::test]
async fn sql_commit_after_a_reload_is_unconfirmed_until_a_probe_has_waited() {
    let (mut members, sql) = Members::start_servers("").await;
    let (_database, pool) = start_pool(&members, &sql).await;
    members.standby.shut_down_server();
    let checkpointer = clear_standby_names_briefly(&sql).await;
    let attempt = commit_item(&pool, "pay", "second").await;
    assert!(matches!(attempt, CommitAttempt::Unconfirmed));

    drop(checkpointer);
    members.standby.start_server().await;
    let mut request_ids = (0..).map(|index| format!("later-{index}"));
    wait_until("a commit needs no lookup", async || {
        let attempt = commit_item(&pool, "pay", &request_ids.next().unwrap()).await;
        matches!(attempt, CommitAttempt::Committed)
    })
    .await;
}
