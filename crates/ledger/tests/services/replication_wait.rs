//! A primary can show `synchronous_standby_names` before its commits wait for standbys.

use clonesafe_database::Database;
use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{Members, Sql, wait_until};

/// The login role has no privilege, and its default role cannot see the login role's backends.
const ROLE_SQL: &str = "
    CREATE ROLE owner;
    CREATE ROLE service LOGIN PASSWORD 'password' IN ROLE owner;
    ALTER ROLE service SET role = owner;
    CREATE SCHEMA clonesafe AUTHORIZATION owner;
    CREATE SCHEMA clonesafe_api AUTHORIZATION owner";

/// Continues the process when it is dropped.
pub struct StoppedProcess(Pid);

impl Drop for StoppedProcess {
    fn drop(&mut self) {
        kill_process(self.0, Signal::CONT).unwrap();
    }
}

/// Stops the process whose row of `pg_stat_activity` meets `condition`, while it holds no lock.
pub async fn stop_idle_process(sql: &Sql, condition: &str) -> StoppedProcess {
    let processes = format!("pg_stat_activity WHERE pid <> pg_backend_pid() AND {condition}");
    let idle_processes = format!("{processes} AND wait_event_type IN ('Activity', 'Client')");
    let is_idle = async || sql.count_rows(&idle_processes).await == 1;
    wait_until("the process is idle", is_idle).await;
    let query = format!("SELECT pid::bigint FROM {processes}");
    loop {
        let pid = Pid::from_raw(sql.query_number(&query).await.try_into().unwrap()).unwrap();
        kill_process(pid, Signal::STOP).unwrap();
        let process = StoppedProcess(pid);
        if is_idle().await {
            return process;
        }
    }
}

pub async fn stop_checkpointer(sql: &Sql) -> StoppedProcess {
    stop_idle_process(sql, "backend_type = 'checkpointer'").await
}

/// Leaves the primary in the state after a brief clearing of its list, which no existing session
/// notices: the list is set, and commits do not wait until the result is dropped.
pub async fn clear_standby_names_briefly(sql: &Sql) -> StoppedProcess {
    // Only the checkpointer reads the empty list.
    sql.execute_script("ALTER SYSTEM SET synchronous_standby_names = ''")
        .await;
    let checkpointer = stop_checkpointer(sql).await;
    kill_process(checkpointer.0, Signal::HUP).unwrap();
    drop(checkpointer);
    // This commit returns once the checkpointer has applied it.
    sql.execute_script("CREATE TABLE cleared ()").await;
    let checkpointer = stop_checkpointer(sql).await;
    let load_time = "SELECT (extract(epoch FROM pg_conf_load_time()) * 1e6)::bigint";
    let old_time = sql.query_number(load_time).await;
    set_standby_names(sql, "ANY 1 (*)").await;
    let has_reloaded = async || sql.query_number(load_time).await != old_time;
    wait_until("the reload", has_reloaded).await;
    checkpointer
}

pub async fn set_standby_names(sql: &Sql, names: &str) {
    let statement = format!("ALTER SYSTEM SET synchronous_standby_names = '{names}'");
    sql.execute_script(&statement).await;
    sql.execute_script("SELECT pg_reload_conf()").await;
    let source =
        format!("current_setting('synchronous_standby_names') AS value WHERE value = '{names}'");
    wait_until("the reload", async || sql.count_rows(&source).await == 1).await;
}

/// A reload with a stopped checkpointer gives every version the state in which those before 15.13,
/// 16.9 and 17.5 start.
#[tokio::test]
async fn primary_is_unused_until_its_commits_wait_for_standbys() {
    let (mut members, sql) = Members::start_servers("").await;
    members.standby.shut_down_server();
    set_standby_names(&sql, "").await;
    // This commit returns once the checkpointer has applied the empty setting.
    sql.execute_script(ROLE_SQL).await;
    let checkpointer = stop_checkpointer(&sql).await;
    set_standby_names(&sql, "ANY 1 (*)").await;

    // A pool's start ends with a commit.
    let superuser_url = members.get_url();
    let (_, addresses) = superuser_url.split_once('@').unwrap();
    let url = format!("postgresql://service:password@{addresses}");
    let pool = tokio::spawn(async move { Database::connect(&url).await.unwrap() });
    let marker_tables = "pg_tables WHERE tablename = 'commit_markers'";
    let probe_markers = "clonesafe.commit_markers WHERE writer_id = 0";
    wait_until("the commit or the second probe", async || {
        pool.is_finished()
            || (sql.count_rows(marker_tables).await == 1
                && sql.count_rows(probe_markers).await >= 2)
    })
    .await;
    assert!(!pool.is_finished(), "unreplicated commit acknowledged");

    drop(checkpointer);
    let waiting_commits = "pg_stat_activity WHERE wait_event = 'SyncRep' AND query ~ 'prune'";
    wait_until("the commit waits, and no probe does", async || {
        sql.count_rows(waiting_commits).await == 1 && sql.count_replication_waiters().await == 1
    })
    .await;
    assert!(!pool.is_finished(), "unreplicated commit acknowledged");
    members.standby.start_server().await;
    pool.await.unwrap();
}
