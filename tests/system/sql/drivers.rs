//! Drivers with pools from the image, and migrations under them.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;

use futures::future::join_all;

use super::*;
use crate::harness::find_repository_path;

const PARTIAL_SCRIPT: &str = "DELETE FROM items; COMMIT; SELECT 1 / 0";

#[tokio::test]
async fn psycopg_works_and_commits_nothing_outside_an_invocation() {
    let cluster = start_cluster(Cluster::create_builder()).await;
    // The probes have inserted rows and committed their blocks.
    assert_eq!(take_items(&cluster).await, [""; 0]);
    let invoke = async |payload| {
        invoke_until_answered(&cluster, FUNCTION_NAME, payload)
            .await
            .parse_json()
    };
    let in_initialization_and_hook = json!([1, "error 25006", 1, "error 25006"]);
    assert_eq!(
        invoke(json!({"action": "use_image"})).await,
        json!([1, in_initialization_and_hook])
    );
    let expected = ["a", "a-0", "a-1", "a-2"];
    assert_eq!(
        invoke(json!({"action": "use_pool", "name": "a"})).await,
        json!([expected, "7\n"])
    );
    assert_eq!(take_items(&cluster).await, expected);
    for seed in 0..3 {
        assert_eq!(
            invoke(json!({"action": "send_random_messages", "seed": seed})).await,
            json!([200, 200])
        );
    }

    let output = cluster
        .try_deploy(
            "tests/functions/sql-python",
            &["--env=SENDS_FROZEN_VALUE=1"],
        )
        .await;
    output.assert_failure("data sent to sql");
}

fn find_psql() -> PathBuf {
    let versions = fs::read_dir("/usr/lib/postgresql").unwrap();
    let paths = versions.map(|version| version.unwrap().path().join("bin/psql"));
    paths.filter(|path| path.exists()).max().unwrap()
}

/// Returns the function's directory. `setting` is a line of its manifest.
pub(super) async fn deploy_rust_function(cluster: &Cluster, setting: &str) -> PathBuf {
    let script = "\u{feff}CREATE TABLE items (name text PRIMARY KEY,\r\n amount integer DEFAULT 7)";
    let directory = cluster.create_directory("sql-rust/migrations");
    fs::write(directory.join("9_items.sql"), script).unwrap();
    fs::write(directory.join("9_items.down.sql"), "DROP TABLE items").unwrap();
    let settings = format!(
        "{setting}\ninclude = [{:?}]\n[sql]\nmigrations = 'migrations'\n[[probes]]\npayload = '{{}}'",
        find_psql()
    );
    let output = cluster
        .try_deploy_package("sql-rust", "sql-rust", &settings)
        .await;
    output.assert_success();
    directory.parent().unwrap().to_owned()
}

async fn run_migration(
    cluster: &Cluster,
    directory: &Path,
    name: &str,
    script: &str,
) -> crate::harness::CommandOutput {
    fs::write(directory.join("migrations").join(name), script).unwrap();
    cluster
        .run_client(&["migrate", "--json", directory.to_str().unwrap()])
        .await
}

#[tokio::test]
async fn sqlx_tokio_postgres_and_psql_work_and_bad_migrations_are_refused() {
    let mut cluster = Cluster::start_default().await;
    let directory = deploy_rust_function(&cluster, "").await;
    let invoke = async |request_id, payload: Value| {
        let response = cluster
            .get_client()
            .invoke_until_acknowledged("sql-rust", request_id, payload);
        response.await.parse_json()
    };
    assert_eq!(
        invoke("a", json!({"action": "sqlx"})).await,
        json!([true, ["a-outer"]])
    );
    assert_eq!(invoke("b", json!({})).await, json!(["b", 7.0, 2]));
    assert_eq!(
        invoke("c", json!({"action": "portal"})).await,
        json!([[1, 2], [3, 4], [5], []])
    );
    let arguments = [
        "-At",
        "-c",
        "INSERT INTO items VALUES ('d'); TABLE items ORDER BY name",
        "-c",
        "\\d items",
        "-c",
        "LISTEN a",
    ];
    let output = invoke(
        "d",
        json!({"action": "psql", "program": find_psql(), "arguments": arguments}),
    )
    .await;
    assert_eq!(
        output[0],
        "INSERT 0 1\na-outer|7\nb|7\nd|7\nname|text||not null|\namount|integer|||7\n"
    );
    assert!(
        output[1]
            .as_str()
            .unwrap()
            .starts_with("ERROR:  LISTEN is not supported"),
        "{output}"
    );
    assert_eq!(
        cluster
            .query_count("SELECT count(*) FROM fn_sql_rust.items")
            .await,
        3
    );

    let output = run_migration(
        &cluster,
        &directory,
        "10_more.sql",
        "DELETE FROM items; SELECT 1 / 0",
    )
    .await;
    output.assert_failure("migration 10_more.sql failed and was rolled back: division by zero");
    let output = run_migration(
        &cluster,
        &directory,
        "10_more.sql",
        "BEGIN; DELETE FROM items",
    )
    .await;
    output.assert_failure("because it has BEGIN, COMMIT");
    let output = run_migration(&cluster, &directory, "10_more.sql", PARTIAL_SCRIPT).await;
    output.assert_failure("because it has BEGIN, COMMIT");
    let output = run_migration(
        &cluster,
        &directory,
        "10_more.sql",
        r"CREATE INDEX ON items (amount); SELECT E'\'$$' AS text INTO copied -- No line feed.",
    )
    .await;
    let report: Value = output.assert_success().stdout.parse().unwrap();
    assert_eq!(
        report,
        json!({"schema_name": "fn_sql_rust", "applied_names": ["10_more.sql"]})
    );
    let output = run_migration(&cluster, &directory, "10_more.sql", "DROP TABLE items").await;
    output.assert_failure("migration 10_more.sql has changed");
    assert_eq!(
        cluster
            .query_count("SELECT count(*) FROM fn_sql_rust.items")
            .await,
        3
    );
    // Another name that leads to the same role does not get this function's schema.
    let output = cluster
        .run_client(&["migrate", "--name=SQL_rust", directory.to_str().unwrap()])
        .await;
    output.assert_failure("cannot create the role and schema fn_sql_rust");
    let example = find_repository_path("examples/tokenize");
    let output = cluster
        .run_client(&["migrate", example.to_str().unwrap()])
        .await;
    output.assert_failure("has no [sql] table");

    // Without the protection, a failed script has an effect and then counts as applied.
    fs::remove_file(directory.join("migrations/10_more.sql")).unwrap();
    restart_with_faults(&mut cluster, &["allow_migration_commit"]).await;
    let output = run_migration(&cluster, &directory, "11_partial.sql", PARTIAL_SCRIPT).await;
    output.assert_failure("division by zero");
    let output = run_migration(&cluster, &directory, "11_partial.sql", PARTIAL_SCRIPT).await;
    output.assert_success();
    let query = "SELECT count(*) FROM fn_sql_rust.items";
    assert_eq!(cluster.query_count(query).await, 0);
}

/// Runs two migrations under traffic. Returns the amounts that were read, and the request count.
async fn migrate_under_traffic(cluster: &Cluster) -> (Vec<f64>, u64) {
    let directory = deploy_rust_function(cluster, "").await;
    let (is_finished, request_count) = (AtomicBool::new(false), AtomicU64::new(0));
    let send_requests = async |_| {
        let mut amounts = Vec::new();
        while !is_finished.load(Ordering::Relaxed) {
            let request_id = create_request_id();
            let response =
                cluster
                    .get_client()
                    .invoke_until_acknowledged("sql-rust", &request_id, "{}");
            amounts.push(response.await.parse_json()[1].as_f64().unwrap());
            request_count.fetch_add(1, Ordering::Relaxed);
        }
        amounts
    };
    let wait_for_traffic = async || {
        let expected_count = request_count.load(Ordering::Relaxed) + 100;
        wait_until("requests commit", async || {
            request_count.load(Ordering::Relaxed) > expected_count
        })
        .await;
    };
    let run_migrations = async {
        for (name, script) in [
            (
                "10_note.sql",
                "ALTER TABLE items ADD note text DEFAULT 'new'",
            ),
            // Both types have four bytes, so a driver cannot tell that it misreads the value.
            ("11_real.sql", "ALTER TABLE items ALTER amount TYPE real"),
        ] {
            wait_for_traffic().await;
            run_migration(cluster, &directory, name, script)
                .await
                .assert_success();
        }
        wait_for_traffic().await;
        is_finished.store(true, Ordering::Relaxed);
    };
    let (amounts, ()) = tokio::join!(join_all((0..4).map(send_requests)), run_migrations);
    let mut amounts = amounts.concat();
    amounts.sort_by(f64::total_cmp);
    amounts.dedup();
    (amounts, request_count.into_inner())
}

#[tokio::test]
async fn prepared_statements_survive_migrations_under_load() {
    let cluster = Cluster::start_default().await;
    let (amounts, request_count) = migrate_under_traffic(&cluster).await;
    assert_eq!(amounts, [7.0]);
    let row_count = cluster
        .query_count("SELECT count(*) FROM fn_sql_rust.items")
        .await;
    assert_eq!(row_count.cast_unsigned(), request_count);
}

#[tokio::test]
async fn without_the_result_type_check_a_migration_gives_wrong_values() {
    let cluster = Cluster::start_with_faults(&["skip_result_type_check"]).await;
    let misread_amount = f64::from(7.0_f32.to_bits());
    assert_eq!(
        migrate_under_traffic(&cluster).await.0,
        [7.0, misread_amount]
    );
}
