//! The locks of one connection's block, as the invocation's other connections meet them.

use super::programs::*;
use super::*;

const ROW_LOCK: &str = "SELECT balance FROM accounts WHERE id = 1 FOR UPDATE";

/// Sends `statement` while the block of `lock` is open, and then has that block change the balance
/// to 7. Returns the balance that the second connection reads right after `statement`.
async fn read_balance_after(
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
        [
            "b",
            "send",
            [
                "query",
                format!("{statement}; SELECT 'balance ' || get_balance(1)")
            ]
        ],
        ["a", "sleep", 0.3],
        [
            "a",
            "query",
            "UPDATE accounts SET balance = 7 WHERE id = 1; COMMIT"
        ],
        ["b", "read"],
    ]);
    let results = run_program(cluster, steps).await;
    let result = results[8].as_str().unwrap();
    result.rsplit("balance ").next().unwrap().to_owned()
}

#[tokio::test]
async fn statement_waits_for_the_lock_of_another_connection() {
    let mut cluster = start_program_cluster(Cluster::create_builder()).await;
    let advisory_lock = "SELECT pg_advisory_xact_lock(5)";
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
    ] {
        // A row that an earlier block has locked shows no trace of a second lock.
        for earlier_statement in ["", ROW_LOCK] {
            let balance = read_balance_after(&cluster, earlier_statement, lock, statement).await;
            assert_eq!(balance, "7", "{statement} did not wait for {lock}");
        }
    }

    restart_with_faults(&mut cluster, &["skip_overlap_check"]).await;
    wait_until("the negative control reads the old balance", async || {
        read_balance_after(&cluster, "", ROW_LOCK, ROW_LOCK).await == "100"
    })
    .await;
}

/// These waits are bounded. The fault removes the bound, which a slow machine could exceed.
#[tokio::test]
async fn fetch_and_query_wait_for_the_block_of_another_connection() {
    let builder = Cluster::create_builder().inject_faults(&["extend_sql_grace_period"]);
    let cluster = start_program_cluster(builder).await;
    for (lock, statement) in [
        (
            ROW_LOCK,
            "BEGIN; DECLARE rows CURSOR FOR SELECT add_amount(1, 0); FETCH rows; COMMIT",
        ),
        (
            "UPDATE accounts SET balance = 0 WHERE id = 1",
            "SELECT sum(balance) FROM accounts",
        ),
        (
            "UPDATE accounts SET balance = 0 WHERE id = 1",
            "SELECT count(*) FROM accounts WHERE balance > 0",
        ),
        (
            "UPDATE accounts SET balance = 0 WHERE id = 1",
            "INSERT INTO audits (note) VALUES (get_balance(1))",
        ),
    ] {
        let balance = read_balance_after(&cluster, "", lock, statement).await;
        assert_eq!(balance, "7", "{statement} did not wait for {lock}");
    }
}

#[tokio::test]
async fn deferred_trigger_waits_for_the_lock_of_another_connection() {
    let builder = Cluster::create_builder().inject_faults(&["extend_sql_grace_period"]);
    let cluster = start_program_cluster(builder).await;
    for lock in [
        ROW_LOCK,
        "UPDATE accounts SET balance = balance WHERE id = 1",
        "SELECT add_amount(1, 0)",
        "SELECT pg_advisory_xact_lock(8)",
    ] {
        let balance = read_balance_after(
            &cluster,
            "",
            lock,
            "INSERT INTO deposits VALUES (50); COMMIT",
        )
        .await;
        assert_eq!(balance, "57", "the deposit did not wait for {lock}");
    }
}

#[tokio::test]
async fn dependence_on_an_open_block_of_the_same_thread_commits_nothing() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let insert = insert_item("a");
    let (temporary_table, posting) = (
        "CREATE TEMP TABLE IF NOT EXISTS batch ()",
        "INSERT INTO postings DEFAULT VALUES",
    );
    for (first, second, expected_message) in [
        (
            ROW_LOCK,
            "BEGIN; DECLARE rows CURSOR FOR TABLE accounts FOR UPDATE; FETCH 2 FROM rows",
            "a cursor that locks",
        ),
        (
            format!("{temporary_table}; COMMIT").as_str(),
            temporary_table,
            "temporary table with one name",
        ),
        (
            posting,
            &format!("BEGIN; {posting}; COMMIT; TABLE audits"),
            "deferred trigger that writes",
        ),
        (
            "SELECT pg_try_advisory_xact_lock(5)",
            "SELECT pg_try_advisory_xact_lock(5)",
            "end that block first",
        ),
        (
            &insert,
            &insert,
            "failed because of a write that another connection then rolled back",
        ),
        (
            "DELETE FROM accounts",
            "UPDATE accounts SET balance = 0",
            "do not overlap",
        ),
    ] {
        let steps = json!([
            ["a", "connect"],
            ["b", "connect"],
            ["b", "query", insert_item("b")],
            ["a", "query", format!("BEGIN; {first}")],
            ["b", "query", second],
            ["a", "query", "ROLLBACK"],
        ]);
        assert_program_fails(&cluster, steps, expected_message).await;
        let items = take_program_items(&cluster).await;
        assert!(items.is_empty(), "a failed request has committed {items:?}");
    }
    let steps = json!([
        ["a", "query", "BEGIN"],
        ["b", "query", "NOTIFY events"],
        ["a", "query", "ROLLBACK"]
    ]);
    run_program(&cluster, steps).await;
    for notification in ["NOTIFY events", "SELECT send_event()"] {
        let steps = json!([
            ["a", "query", "BEGIN; SELECT 1"],
            ["b", "query", notification],
            ["a", "query", "ROLLBACK"]
        ]);
        run_program(&cluster, steps).await;
        let steps = json!([
            ["a", "query", format!("BEGIN; {insert}")],
            ["b", "query", notification],
            ["a", "query", "ROLLBACK"]
        ]);
        assert_program_fails(&cluster, steps, "do not overlap").await;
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
async fn connection_sees_nothing_of_a_closed_one_and_no_sequence_value_of_another() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    // The endpoint processes these messages before it finds the end of the connection.
    let padding = Vec::from_iter(std::iter::repeat_n(json!(["parse", "", "SELECT 1"]), 2000));
    let send_padding = [vec![json!("a"), json!("send")], padding].concat();
    let steps = json!([
        ["b", "connect"],
        ["a", "query", "CREATE TEMP TABLE items (name text)"],
        ["a", "query", "BEGIN; UPDATE accounts SET balance = 0"],
        send_padding,
        ["a", "close"],
        ["b", "query", "SELECT balance FROM accounts WHERE id = 1"],
        ["b", "query", insert_item("b")],
        ["b", "query", "BEGIN; INSERT INTO audits DEFAULT VALUES"],
        [
            "c",
            "query",
            "BEGIN; INSERT INTO audits DEFAULT VALUES; SELECT lastval()"
        ],
        ["b", "query", "SAVEPOINT s; SELECT lastval()"],
        ["b", "query", "ROLLBACK TO s; COMMIT"],
        ["c", "query", "COMMIT"],
    ]);
    let results = run_program(&cluster, steps).await;
    assert_eq!(results[5], "100", "an abandoned write was read");
    assert_eq!(
        take_program_items(&cluster).await,
        ["b"],
        "a temporary table has outlived its connection"
    );
    assert_eq!(
        [&results[8], &results[9]],
        ["2", "error 55000"],
        "lastval is another connection's"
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
async fn query_skips_no_committed_row() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let script = "SET ROLE fn_sql_programs;
        CREATE FUNCTION add_item() RETURNS text LANGUAGE plpgsql AS $$BEGIN
            INSERT INTO items VALUES ('b'); RETURN ''; EXCEPTION WHEN unique_violation THEN RETURN ''; END$$;
        ALTER TABLE audits ALTER note SET DEFAULT add_item()";
    execute_script(&cluster, script).await;
    let steps = json!([
        ["a", "query", format!("BEGIN; {}", insert_item("a"))],
        ["b", "query", "INSERT INTO audits DEFAULT VALUES"],
        ["b", "query", "SELECT name FROM items"],
        ["a", "query", "COMMIT"],
    ]);
    assert_program_fails(&cluster, steps, "end that block first").await;

    let script =
        "SET ROLE fn_sql_programs; ALTER TABLE audits ALTER note SET DEFAULT add_amount(1, 1)";
    execute_script(&cluster, script).await;
    let steps = json!([
        ["a", "query", "BEGIN; INSERT INTO accounts VALUES (10, 0)"],
        ["a", "query", "INSERT INTO audits DEFAULT VALUES"],
        ["b", "query", "SELECT id FROM accounts WHERE id = 1"],
        ["a", "query", "COMMIT"],
    ]);
    assert_program_fails(&cluster, steps, "end that block first").await;
}
