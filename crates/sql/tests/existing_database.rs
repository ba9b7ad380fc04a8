//! The two ways of `docs/functions/sql.md` to give a function a role where the runner is no superuser.

#![allow(clippy::unwrap_used)]

use std::num::NonZero;
use std::time::Duration;

use clonesafe_database::{Database, Keys};
use clonesafe_postgres::TemporaryServer;
use clonesafe_protocol::api::Migration;
use clonesafe_protocol::keys::RootKeys;
use clonesafe_protocol::postgres::create_command;
use clonesafe_sql::{BackendPool, CommitAttempt, SqlError, apply_migrations};
use tokio::time::Instant;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, NoTls};

mod commit_item;
use commit_item::{SLOT_SQL, commit_item};

const INSTALLATION_SQL: &str = "
    CREATE ROLE runner LOGIN PASSWORD 'password';
    CREATE SCHEMA clonesafe AUTHORIZATION runner;
    ALTER DEFAULT PRIVILEGES FOR ROLE runner REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC;
    CREATE SCHEMA clonesafe_api AUTHORIZATION runner";

const REGISTRATION_SQL: &str = "
    CREATE ROLE orders LOGIN;
    GRANT orders TO runner;
    CREATE SCHEMA orders AUTHORIZATION orders;
    GRANT USAGE ON SCHEMA clonesafe_api TO orders;
    INSERT INTO clonesafe.sql_functions (function_name, role_name) VALUES ('orders', 'orders')";

/// Returns a server, its superuser's client, and the pool of a runner that is no superuser.
async fn install_runner() -> (TemporaryServer, Client, Database) {
    let server = TemporaryServer::start().await.unwrap();
    let (administrator, connection) = tokio_postgres::connect(server.get_url(), NoTls)
        .await
        .unwrap();
    tokio::spawn(connection);
    administrator.batch_execute(INSTALLATION_SQL).await.unwrap();
    let address = server.get_url().split_once('@').unwrap().1;
    let database = Database::connect(&format!("postgresql://runner:password@{address}"))
        .await
        .unwrap();
    (server, administrator, database)
}

/// No lock monitor runs here, which is the state between two of its checks.
#[tokio::test]
#[should_panic(expected = "a grant waits for the function's lock")]
async fn known_issue_function_delays_a_grant_with_a_two_key_advisory_lock() {
    let (_server, administrator, database) = install_runner().await;
    administrator.batch_execute(REGISTRATION_SQL).await.unwrap();
    let keys = Keys::follow(database.clone(), RootKeys::generate());
    let keys = keys.await.unwrap();
    apply_migrations(&database, &keys.get_ring(), "orders", &[], || async {
        true
    })
    .await
    .unwrap();
    let pool = BackendPool::new(database, keys, NonZero::<usize>::MIN);
    let deadline = Instant::now() + Duration::from_secs(60);
    let transaction = pool.begin_transaction("orders", deadline, Duration::MAX);
    let mut transaction = transaction.await.unwrap();
    let statement = "SELECT pg_advisory_xact_lock(hashtext('clonesafe.generations'), 0)";
    // A refusal of this statement would be a fix.
    let _ = transaction
        .run_statements(&[create_command(statement)])
        .await;
    let script = "SET lock_timeout = '100ms'; SELECT clonesafe.allocate_generations(1, 0)";
    let result = administrator.batch_execute(script).await;
    let code = result.as_ref().err().and_then(tokio_postgres::Error::code);
    assert_ne!(
        code,
        Some(&SqlState::LOCK_NOT_AVAILABLE),
        "a grant waits for the function's lock"
    );
    result.unwrap();
}

#[tokio::test]
async fn functions_commit_and_are_terminated_without_a_superuser() {
    let (_server, administrator, database) = install_runner().await;
    let migrations = [Migration {
        name: "1.sql".to_owned(),
        script: "CREATE TABLE items (id integer)".to_owned(),
    }];
    let keys = Keys::follow(database.clone(), RootKeys::generate());
    let keys = keys.await.unwrap();
    let ring = keys.get_ring();
    let migrate =
        async |name| apply_migrations(&database, &ring, name, &migrations, || async { true }).await;

    let error = migrate("created").await.unwrap_err().to_string();
    assert!(error.contains("needs CREATEROLE"), "{error}");
    administrator.batch_execute(REGISTRATION_SQL).await.unwrap();
    assert_eq!(migrate("orders").await.unwrap().schema_name, "orders");
    let query = "SELECT string_agg(proname, ' ') FROM pg_proc
        WHERE pronamespace = 'clonesafe_api'::regnamespace AND NOT has_function_privilege('orders', oid, 'EXECUTE')";
    let names: Option<String> = administrator.query_one(query, &[]).await.unwrap().get(0);
    assert_eq!(names, None, "the role cannot run these routines");
    let grants = "ALTER ROLE runner CREATEROLE; GRANT CREATE ON DATABASE postgres TO runner";
    administrator.batch_execute(grants).await.unwrap();
    let (first, second) = tokio::join!(migrate("created"), migrate("created"));
    assert_eq!(
        [first.unwrap().applied_names, second.unwrap().applied_names].concat(),
        ["1.sql"]
    );

    administrator.batch_execute(SLOT_SQL).await.unwrap();
    let pool = BackendPool::new(database.clone(), keys, NonZero::<usize>::MIN);
    for (name, schema_name) in [("orders", "orders"), ("created", "fn_created")] {
        // This statement survives timeouts, cancellation and a closed connection. It holds the
        // pool's only backend until the runner terminates it.
        let statements = [
            "SET statement_timeout = 0",
            "SET client_connection_check_interval = 0",
            "DO $$ BEGIN LOOP BEGIN PERFORM pg_sleep(600); EXCEPTION WHEN query_canceled THEN END; END LOOP; END $$",
        ];
        let deadline = Instant::now() + Duration::from_secs(1);
        let run = async {
            let mut transaction = pool
                .begin_transaction(name, deadline, Duration::MAX)
                .await?;
            transaction
                .run_statements(&statements.map(create_command))
                .await
        };
        assert!(matches!(run.await, Err(SqlError::Deadline)));

        assert!(matches!(
            commit_item(&pool, name, "request").await,
            CommitAttempt::Committed
        ));
        let attempt = commit_item(&pool, name, "request").await;
        assert!(
            matches!(attempt, CommitAttempt::Rejected { outcome, .. } if outcome == "duplicate")
        );
        let query = format!("SELECT count(*) FROM {schema_name}.items");
        let row = administrator.query_one(&query, &[]).await.unwrap();
        assert_eq!(row.get::<_, i64>(0), 1);
    }

    let lock = [create_command(
        "SELECT pg_advisory_xact_lock(hashtext('clonesafe.generations'), 0), pg_sleep(600)",
    )];
    let deadline = Instant::now() + Duration::from_secs(60);
    let mut transaction = pool
        .begin_transaction("created", deadline, Duration::MAX)
        .await
        .unwrap();
    // A waiter for the only backend gives up by its handler's time, however late its deadline is.
    let late_deadline = deadline + Duration::from_secs(3600);
    let wait = pool.begin_transaction("orders", late_deadline, Duration::from_millis(100));
    let result = tokio::time::timeout_at(deadline, wait).await;
    assert!(matches!(result, Ok(Err(SqlError::QueueTimeout))));

    let wait_for_suspension = async {
        let result = transaction.run_statements(&lock).await;
        assert!(matches!(result, Err(SqlError::Server(error)) if error.code == "57P01"));
        let query = "SELECT FROM clonesafe.sql_functions WHERE suspended_until > now()";
        while administrator.query(query, &[]).await.unwrap().is_empty() {
            assert!(Instant::now() < deadline, "the function is not suspended");
        }
    };
    tokio::select! {
        never = database.clone().monitor_locks() => match never {},
        () = wait_for_suspension => {}
    }

    administrator
        .batch_execute("GRANT pg_read_all_data TO orders")
        .await
        .unwrap();
    let error = migrate("orders").await.unwrap_err().to_string();
    assert!(
        error.contains("has access to the runner's tables"),
        "{error}"
    );
}
