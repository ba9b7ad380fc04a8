//! The locks of one connection's block, as the invocation's other connections meet them.

use super::programs::*;
use super::*;

const ROW_LOCK: &str = "SELECT balance FROM accounts WHERE id = 1 FOR UPDATE";

/// Sends `statement` while the block of `lock` is open, and then has that block change the balance
/// to 7. Returns the result of `statement`.
async fn run_after_lock(
    cluster: &Cluster,
    earlier_statement: &str,
    lock: &str,
    statement: &str,
) -> String {
    let steps = json!([
        ["a", "connect"],
        ["b", "connect"],
        ["a", "query", "UPDATE accounts SET balance = 100"],
        ["b", "query", earlier_statement],
        ["a", "query", format!("BEGIN; {lock}")],
        ["b", "send", ["query", statement]],
        ["a", "sleep", 0.3],
        [
            "a",
            "query",
            "UPDATE accounts SET balance = 7 WHERE id = 1; COMMIT"
        ],
        ["b", "read"],
    ]);
    let results = run_program(cluster, steps).await;
    results[8].as_str().unwrap().to_owned()
}

/// Returns the balance that the second connection reads right after `statement`.
async fn read_balance_after(
    cluster: &Cluster,
    earlier_statement: &str,
    lock: &str,
    statement: &str,
) -> String {
    let query = format!("{statement}; SELECT 'balance ' || get_balance(1)");
    let result = run_after_lock(cluster, earlier_statement, lock, &query).await;
    result.rsplit("balance ").next().unwrap().to_owned()
}

#[tokio::test]
async fn statement_waits_for_the_lock_of_another_connection() {
    let mut cluster = start_program_cluster(Cluster::create_builder()).await;
    let advisory_lock = "SELECT pg_advisory_xact_lock(5)";
    let update = "UPDATE accounts SET balance = 0 WHERE id = 1";
    for (lock, statement) in [
        (ROW_LOCK, ROW_LOCK),
        (
            ROW_LOCK,
            "SELECT id FROM accounts ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
        ),
        (
            ROW_LOCK,
            "UPDATE accounts SET balance = balance WHERE id < 3",
        ),
        (
            ROW_LOCK,
            "INSERT INTO accounts VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET id = 1",
        ),
        (ROW_LOCK, "SELECT add_amount(1, 0)"),
        (
            ROW_LOCK,
            "SELECT FROM accounts, generate_series(1, 1) FOR UPDATE OF accounts",
        ),
        (ROW_LOCK, "LOCK accounts"),
        (
            "SELECT add_amount(1, 0)",
            "BEGIN; SELECT 1; SELECT add_amount(1, 0); COMMIT",
        ),
        (ROW_LOCK, "TABLE locked_accounts"),
        ("TABLE locked_accounts", ROW_LOCK),
        ("TABLE locked_accounts", "TABLE locked_accounts"),
        (ROW_LOCK, "SELECT 1 ### 0"),
        (advisory_lock, "LOCK items IN SHARE MODE"),
        ("SELECT add_amount(1, 0)", ROW_LOCK),
        (
            "LOCK items IN SHARE MODE",
            "INSERT INTO items VALUES (gen_random_uuid())",
        ),
        (advisory_lock, advisory_lock),
        (advisory_lock, "SELECT lock_keys(5, 6)"),
        (
            advisory_lock,
            "SELECT count(pg_advisory_xact_lock(id)) FROM generate_series(5, 6) AS id",
        ),
        (ROW_LOCK, "UPDATE wallets SET id = 1 WHERE id = 1"),
        (
            "SELECT FROM wallets WHERE id = 2 FOR UPDATE",
            "BEGIN; DELETE FROM wallets WHERE id = 1; ROLLBACK",
        ),
        (
            ROW_LOCK,
            "BEGIN; DECLARE rows CURSOR FOR SELECT add_amount(1, 0); FETCH rows; COMMIT",
        ),
        (update, "SELECT sum(balance) FROM accounts"),
        (update, "SELECT count(*) FROM accounts WHERE balance > 0"),
        (update, "INSERT INTO audits (note) VALUES (get_balance(1))"),
    ] {
        // A row that an earlier block has locked shows no trace of a second lock.
        for earlier_statement in ["", ROW_LOCK] {
            let balance = read_balance_after(&cluster, earlier_statement, lock, statement).await;
            assert_eq!(balance, "7", "{statement} did not wait for {lock}");
        }
    }

    restart_with_faults(&mut cluster, &["skip_sql_yield_check"]).await;
    wait_until("the negative control reads the old balance", async || {
        read_balance_after(&cluster, "", ROW_LOCK, ROW_LOCK).await == "100"
    })
    .await;
}

#[tokio::test]
async fn deferred_trigger_waits_for_the_lock_of_another_connection() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    for lock in [
        ROW_LOCK,
        "UPDATE accounts SET balance = balance WHERE id = 1",
        "SELECT add_amount(1, 0)",
        "SELECT pg_advisory_xact_lock(8)",
    ] {
        run_after_lock(&cluster, "", lock, "INSERT INTO deposits VALUES (50)").await;
        let query = "SELECT balance::bigint FROM fn_sql_programs.accounts WHERE id = 1";
        let balance = cluster.query_count(query).await;
        assert_eq!(balance, 57, "the deposit did not wait for {lock}");
    }
}

#[tokio::test]
async fn lastval_is_not_that_of_another_connection_in_autocommit() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let insert = "INSERT INTO audits DEFAULT VALUES";
    let steps = json!([
        ["b", "query", insert],
        ["c", "query", format!("{insert}; SELECT lastval()")],
        ["b", "query", "SELECT lastval()"],
    ]);
    let results = run_program(&cluster, steps).await;
    assert_eq!(
        results,
        json!(["", "2", "error 55000"]),
        "lastval is another connection's"
    );
}

#[tokio::test]
async fn connection_sees_nothing_of_a_closed_one() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    // The endpoint processes these messages before it finds the end of the connection.
    let padding = Vec::from_iter(std::iter::repeat_n(json!(["parse", "", "SELECT 1"]), 2000));
    let send_padding = [vec![json!("a"), json!("send")], padding].concat();
    let steps = json!([
        ["b", "connect"],
        ["a", "query", "BEGIN; CREATE TEMP TABLE items (name text)"],
        ["a", "query", "UPDATE accounts SET balance = 0"],
        send_padding,
        ["a", "close"],
        ["b", "query", "SELECT balance FROM accounts WHERE id = 1"],
        ["b", "query", insert_item("b")],
    ]);
    let results = run_program(&cluster, steps).await;
    assert_eq!(results[5], "100", "an abandoned write was read");
    assert_eq!(
        take_program_items(&cluster).await,
        ["b"],
        "a temporary table has outlived its connection"
    );
}

#[tokio::test]
async fn deadlock_on_the_lock_of_a_committed_block_is_not_answered_by_the_handler() {
    let cluster = start_cluster(Cluster::create_builder()).await;
    let deadlock = "DO $$BEGIN RAISE deadlock_detected; END$$";
    let payload = json!({"steps": [insert_item("a"), deadlock]});
    let client = cluster.get_client();
    let response = client
        .invoke_function(FUNCTION_NAME, "deadlock", payload)
        .await;
    assert_eq!(
        response.status, 503,
        "the request was answered: {response:?}"
    );
}

#[tokio::test]
async fn unnamed_portal_cannot_be_fetched_after_its_block_has_yielded() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let fetch = json!(["execute", "", 1]);
    let steps = json!([
        ["a", "query", "BEGIN"],
        [
            "a",
            "exchange",
            ["parse", "", "TABLE accounts"],
            ["bind", "", "", [], []],
            fetch
        ],
        ["b", "query", insert_item("b")],
        ["a", "exchange", fetch],
    ]);
    assert_program_fails(&cluster, steps, "SQL rule 2: a portal was fetched").await;
}
