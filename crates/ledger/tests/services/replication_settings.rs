//! An operator's servers whose settings or roles change under a pool.

use std::time::Duration;

use clonesafe_database::{Database, DatabaseError, Keys, parameters};
use clonesafe_protocol::keys::RootKeys;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::harness::{Member, Members, Sql, TIMEOUT, wait_until};
use crate::replication_wait::{clear_standby_names_briefly, set_standby_names};

#[tokio::test]
async fn commit_whose_wait_ends_with_the_standby_list_is_not_acknowledged() {
    let (mut members, sql) = Members::start_servers("").await;
    let database = Database::connect_pool(&members.get_url(), 1).await.unwrap();
    members.standby.shut_down_server();
    let commit = tokio::spawn(async move {
        database
            .call_procedure("clonesafe.prune_markers", parameters![], TIMEOUT)
            .await
    });
    let waiting_commits = "pg_stat_activity WHERE wait_event = 'SyncRep' AND query ~ 'prune'";
    wait_until("the commit waits", async || {
        sql.count_rows(waiting_commits).await == 1
    })
    .await;

    set_standby_names(&sql, "").await;
    wait_until("the wait ends", async || {
        sql.count_rows(waiting_commits).await == 0
    })
    .await;
    set_standby_names(&sql, "ANY 1 (*)").await;
    wait_until("the commit is resent or acknowledged", async || {
        commit.is_finished() || sql.count_rows(waiting_commits).await == 1
    })
    .await;
    assert!(!commit.is_finished(), "unreplicated commit acknowledged");
    members.standby.start_server().await;
    commit.await.unwrap().unwrap();
}

#[tokio::test]
async fn commit_after_a_brief_clearing_of_the_standby_list_is_not_acknowledged() {
    let (mut members, sql) = Members::start_servers("").await;
    let database = Database::connect_pool(&members.get_url(), 1).await.unwrap();
    members.standby.shut_down_server();
    let checkpointer = clear_standby_names_briefly(&sql).await;
    // A backend has a new PID for each probe, and stores it modulo 256.
    let probe_markers = "clonesafe.commit_markers WHERE writer_id = 0";
    sql.execute_script(&format!("DELETE FROM {probe_markers}"))
        .await;
    let commit = tokio::spawn(async move {
        (database.call_procedure("clonesafe.prune_markers", parameters![], TIMEOUT)).await
    });
    wait_until("the commit or the second probe", async || {
        commit.is_finished() || sql.count_rows(probe_markers).await >= 2
    })
    .await;
    assert!(!commit.is_finished(), "unreplicated commit acknowledged");

    drop(checkpointer);
    members.standby.start_server().await;
    commit.await.unwrap().unwrap();
}

#[tokio::test]
async fn primary_is_unused_while_a_standby_has_no_fsync() {
    let (members, _) = Members::start_servers("").await;
    let database = Database::connect(&members.get_url()).await.unwrap();
    let standby = Sql::open_connection(members.standby.get_url()).await;
    let set_fsync = async |value: &str| {
        standby
            .execute_script(&format!("ALTER SYSTEM SET fsync = {value}"))
            .await;
        standby.execute_script("SELECT pg_reload_conf()").await;
    };
    set_fsync("off").await;
    let run_query = async |timeout| {
        database
            .query_rows("SELECT 1", parameters![], timeout)
            .await
    };
    wait_until("the refusal", async || {
        run_query(Duration::from_secs(1)).await.is_err()
    })
    .await;
    let error = Database::connect(&members.get_url()).await.err();
    assert!(
        matches!(
            error,
            Some(DatabaseError::UnsafeSetting { name: "fsync", .. })
        ),
        "the setting is not named: {error:?}"
    );
    set_fsync("on").await;
    run_query(TIMEOUT).await.unwrap();
}

/// Returns an address, and the sender of its target. Like a DNS name, it leads only new connections
/// to another server.
async fn start_forwarder(first_target: String) -> (String, watch::Sender<String>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let (target, targets) = watch::channel(first_target);
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let target = targets.borrow().clone();
            let mut server = TcpStream::connect(target).await.unwrap();
            tokio::spawn(
                async move { tokio::io::copy_bidirectional(&mut client, &mut server).await },
            );
        }
    });
    (address, target)
}

#[tokio::test]
async fn node_that_reaches_another_database_marks_it_only_if_it_is_unused() {
    let mut own = Member::prepare_directory(None);
    let mut other = Member::prepare_directory(Some(&own));
    let (own_sql, other_sql) = tokio::join!(own.start_server(), other.start_server());
    let other_database = Database::connect(other.get_url()).await.unwrap();
    drop(
        Keys::follow(other_database, RootKeys::generate())
            .await
            .unwrap(),
    );
    let (address, target) = start_forwarder(own.get_address()).await;
    let url = own.get_url().replace(&own.get_address(), &address);
    let database = Database::connect(&url).await.unwrap();

    let sessions = "SELECT sum(sessions)::bigint FROM pg_stat_database";
    let session_count = other_sql.query_number(sessions).await;
    target.send_replace(other.get_address());
    let script = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity
        WHERE application_name = 'clonesafe' AND pid <> pg_backend_pid()";
    own_sql.execute_script(script).await;
    wait_until("the node has polled the other database", async || {
        other_sql.query_number(sessions).await > session_count + 10
    })
    .await;
    let marks = "clonesafe.history WHERE is_lost";
    assert_eq!(other_sql.count_rows(marks).await, 0);
    target.send_replace(own.get_address());
    let call = database.call_procedure("clonesafe.prune_markers", parameters![], TIMEOUT);
    call.await.unwrap();

    other_sql
        .execute_script("DELETE FROM clonesafe.key_ring")
        .await;
    target.send_replace(other.get_address());
    own_sql.execute_script(script).await;
    wait_until("the unused database is marked", async || {
        other_sql.count_rows(marks).await == 1
    })
    .await;
}

#[tokio::test]
async fn single_address_is_resolved_again_while_it_leads_to_a_standby() {
    let (members, _) = Members::start_servers("").await;
    let (address, target) = start_forwarder(members.standby.get_address()).await;
    let url = (members.primary.get_url()).replace(&members.primary.get_address(), &address);
    let pool = tokio::spawn(async move { Database::connect(&url).await.unwrap() });
    let standby = Sql::open_connection(members.standby.get_url()).await;
    let pollers = "pg_stat_activity WHERE application_name = 'clonesafe'";
    wait_until("a poll of the standby", async || {
        standby.count_rows(pollers).await > 0
    })
    .await;
    target.send_replace(members.primary.get_address());
    wait_until("the pool reaches the primary", async || pool.is_finished()).await;
}
