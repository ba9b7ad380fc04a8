//! Invocations whose inserts share a transaction.

use clonesafe_database::{Database, Keys};
use clonesafe_protocol::postgres::create_command;
use clonesafe_protocol::rpc::*;
use futures::{StreamExt, stream};

use crate::harness::{Services, Sql, start_all, wait_until};

/// Each table but the first runs code of the function, or can store other rows than it is given.
const TABLE_NAMES: [&str; 6] = ["plain", "viewed", "ruled", "secured", "computed", "parted"];
const TABLES_SQL: &str = "
    SET ROLE fn_tokenize;
    CREATE TABLE plain (request_id text CHECK (request_id NOT LIKE 'invalid%'), id serial);
    CREATE VIEW viewed AS TABLE plain;
    CREATE TABLE ruled (request_id text);
    CREATE RULE skip AS ON INSERT TO ruled DO INSTEAD NOTHING;
    CREATE TABLE secured (request_id text);
    ALTER TABLE secured ENABLE ROW LEVEL SECURITY;
    CREATE FUNCTION compute_value() RETURNS text RETURN set_config('app.state', 'set', true);
    CREATE TABLE computed (request_id text, value text DEFAULT compute_value());
    CREATE TABLE parted (request_id text) PARTITION BY LIST (request_id);
    CREATE TABLE part PARTITION OF parted DEFAULT;
    CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
    CREATE TRIGGER skip_row BEFORE INSERT ON part FOR EACH ROW EXECUTE FUNCTION skip_row();
    RESET ROLE";

async fn create_tables(services: &Services, database_url: &str, sql: &Sql) {
    let database = Database::connect(database_url).await.unwrap();
    let keys = Keys::follow(database.clone(), services.root_keys.clone());
    let ring = keys.await.unwrap().get_ring();
    let migration = clonesafe_sql::apply_migrations(&database, &ring, "tokenize", &[]);
    migration.await.unwrap();
    sql.execute_script(TABLES_SQL).await;
}

/// Each item's invocation inserts its request ID. Returns which of them have committed.
async fn commit_inserts(services: &Services, table_name: &str, items: &[CommitItem]) -> Vec<bool> {
    let create_call = |(call_id, item): (u64, &CommitItem)| {
        let request_id = &item.key.as_ref().unwrap().request_id;
        let inserts = SqlInserts {
            table_names: vec![table_name.to_owned().into()],
            statements: vec![create_command(format!(
                "INSERT INTO {table_name} VALUES ('{request_id}')"
            ))],
            item: Some(item.clone()),
            timeout_ms: 60_000,
            ..SqlInserts::default()
        };
        let request = SqlRequest {
            transaction_id: 1 + call_id,
            inserts: Some(inserts),
            ..SqlRequest::default()
        };
        SqlCall {
            call_id,
            request: Some(request),
        }
    };
    let calls = Vec::from_iter((0..).zip(items).map(create_call));
    let mut client = services.connect_sql("host");
    let replies = client.exchange(stream::iter(calls).chain(stream::pending()));
    let mut replies = replies.await.unwrap().into_inner();
    let mut results = vec![false; items.len()];
    for _ in items {
        let reply = replies.message().await.unwrap().unwrap();
        if let Some(result) = reply.response.unwrap().commit_result {
            assert_eq!(result.status(), CommitStatus::Committed);
            results[usize::try_from(reply.call_id).unwrap()] = true;
        }
    }
    results
}

#[tokio::test]
async fn only_valid_invocations_on_plain_tables_commit_together() {
    let (server, services, sql) = start_all().await;
    create_tables(&services, server.get_url(), &sql).await;
    let check = "'committed' <> ANY (outcomes)";
    sql.apply_fault(
        "fence_first_item",
        "guard_commit",
        check,
        "outcomes[1] <> 'committed'",
    )
    .await;
    if clonesafe_faults::is_injected("batch_any_table") {
        let script = "CREATE OR REPLACE PROCEDURE clonesafe_api.lock_plain_table(target regclass)
            BEGIN ATOMIC END";
        sql.execute_script(script).await;
    }
    let mut host = services.start_host("host").await;
    let [stale, worker] = [host.start_worker(0, 1).await, host.start_worker(0, 2).await];

    // A stall can split a batch or expire its credentials.
    wait_until("the valid invocations share a transaction", async || {
        host.refresh_credential_key().await;
        let round = fastrand::u64(..);
        let items = [
            (&worker, "a"),
            (&stale, "stale"),
            (&worker, "b"),
            (&worker, "invalid"),
            (&worker, "b"),
            (&worker, "c"),
        ]
        .map(|(worker, name)| host.build_item(worker, &format!("{name}-{round}")));
        let results = commit_inserts(&services, "plain", &items).await;
        assert!(!results[1], "stale write accepted");
        assert!(!(results[3] || results[2] && results[4]), "{results:?}");
        let committed_count: i64 = results.iter().map(|&result| i64::from(result)).sum();
        let rows = format!("fn_tokenize.plain WHERE request_id LIKE '%-{round}'");
        assert_eq!(sql.count_rows(&rows).await, committed_count);
        let requests = rows.replace("fn_tokenize.plain", "clonesafe.requests");
        assert_eq!(sql.count_rows(&requests).await, committed_count);
        let shared =
            format!("(SELECT FROM {rows} GROUP BY xmin::text HAVING count(*) = 3) AS shared");
        sql.count_rows(&shared).await == 1
    })
    .await;

    for table_name in &TABLE_NAMES[1..] {
        host.refresh_credential_key().await;
        let items = [host.build_item(&worker, table_name)];
        let results = commit_inserts(&services, table_name, &items).await;
        assert_eq!(results, [false], "batched an insert into {table_name}");
    }
}
