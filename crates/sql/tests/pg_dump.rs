//! The output of the real `pg_dump` is a function's first migration.

#![allow(clippy::unwrap_used)]

use std::path::Path;
use std::process::Command;

use clonesafe_database::{Database, Keys};
use clonesafe_postgres::{TemporaryServer, find_postgres_directory};
use clonesafe_protocol::api::Migration;
use clonesafe_protocol::keys::RootKeys;
use clonesafe_sql::apply_migrations;

const SCHEMA: &str = r#"
    SET search_path = public;
    CREATE TYPE state AS ENUM ('open', 'public');
    CREATE TABLE customers (id serial PRIMARY KEY, note text DEFAULT 'public' || '.customers', public boolean);
    CREATE TABLE "Orders" (id integer GENERATED ALWAYS AS IDENTITY, customer_id integer REFERENCES customers,
        state state DEFAULT 'public');
    COMMENT ON TABLE customers IS 'public.customers';
    CREATE INDEX ON "Orders" (state);
    CREATE TABLE payments (day integer PRIMARY KEY, visibility text DEFAULT 'public',
        executed_at date, schema_version integer, access jsonb DEFAULT '{"visibility": "public"}') PARTITION BY RANGE (day);
    CREATE TABLE all_payments PARTITION OF payments DEFAULT;
    CREATE INDEX by_visibility ON payments (visibility);
    COMMENT ON INDEX by_visibility IS 'for listings';
    CREATE VIEW summary AS SELECT note, state FROM customers JOIN "Orders" ON customer_id = customers.id;
    CREATE FUNCTION open_order() RETURNS trigger LANGUAGE plpgsql SET search_path = public AS $$ BEGIN
        INSERT INTO public."Orders" (customer_id) SELECT currval('public.customers_id_seq') FROM customers
            WHERE to_regclass('public.customers') IS NOT NULL AND to_regtype('public.state') IS NOT NULL
                AND pg_get_serial_sequence('public.customers', 'id') IS NOT NULL;
        RETURN NEW;
    END $$;
    CREATE TRIGGER open_order AFTER INSERT ON customers FOR EACH ROW WHEN (NEW.note <> 'public') EXECUTE FUNCTION open_order()"#;

fn run_client(program: &str, server: &TemporaryServer, arguments: &[&str]) -> String {
    let directory = find_postgres_directory(Path::new("")).unwrap();
    let output = Command::new(directory.join(program))
        .args(arguments)
        .arg(server.get_url())
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[tokio::test]
async fn dump_of_the_public_schema_is_created_in_that_of_the_function() {
    let (source, server) =
        tokio::try_join!(TemporaryServer::start(), TemporaryServer::start()).unwrap();
    run_client("psql", &source, &["-Xc", SCHEMA]);
    let database = Database::connect(server.get_url()).await.unwrap();
    let keys = Keys::follow(database.clone(), RootKeys::generate())
        .await
        .unwrap();
    let apply_dump = async |function_name, options: &[&str]| {
        let dump = run_client(
            "pg_dump",
            &source,
            &[&["--schema=public"], options].concat(),
        );
        let scripts = [
            ("1.sql", dump.replace('\n', "\r\n")),
            ("2.sql", "INSERT INTO customers DEFAULT VALUES".into()),
        ];
        let migrations = scripts.map(|(name, script)| Migration {
            name: name.into(),
            script,
        });
        apply_migrations(
            &database,
            &keys.get_ring(),
            function_name,
            &migrations,
            || async { true },
        )
        .await
    };
    for (function_name, option) in [
        ("plain", "--no-comments"),
        ("quoted", "--quote-all-identifiers"),
    ] {
        apply_dump(function_name, &["--schema-only", option])
            .await
            .unwrap();
        let query = format!("SET ROLE fn_{function_name}; TABLE fn_{function_name}.summary");
        assert_eq!(
            run_client("psql", &server, &["-XAqtc", &query]),
            "public.customers|public\n"
        );
    }
    let error = apply_dump("with-rows", &[])
        .await
        .err()
        .unwrap()
        .to_string();
    assert!(error.contains("pg_dump --schema-only"), "{error}");

    for statement in [
        "EXECUTE 'DELETE FROM public.customers'",
        "EXECUTE $q$DELETE FROM PUBLIC . customers$q$",
        r#"PERFORM has_table_privilege('"public"."Orders"', 'insert')"#,
        "EXECUTE format('DELETE FROM public.%I', 'customers')",
        "PERFORM to_regclass('public.' || 'customers')",
        "PERFORM to_regclass('public' || '.customers')",
        "PERFORM FROM information_schema.tables WHERE table_schema = 'public'",
        "PERFORM FROM pg_tables WHERE schemaname = ANY ('{audit,public}')",
        "EXECUTE format('DELETE FROM %I.%I', 'public', 'customers')",
        "EXECUTE 'SELECT ''public''::regnamespace'",
        "SET LOCAL search_path = public",
        "GRANT SELECT ON ALL TABLES IN SCHEMA public TO current_user",
    ] {
        let routine = format!(
            "CREATE OR REPLACE PROCEDURE public.run_statement() LANGUAGE plpgsql AS $$ BEGIN\n{statement};\nEND $$"
        );
        run_client("psql", &source, &["-Xc", &routine]);
        let dump = run_client("pg_dump", &source, &["--schema=public", "--schema-only"]);
        let line_number = 1 + dump
            .lines()
            .position(|line| line.contains(statement))
            .unwrap();
        let result = apply_dump("dynamic", &["--schema-only"]).await;
        let error = result.err().unwrap().to_string();
        assert!(
            error.contains(&format!("on line {line_number},")),
            "{error}"
        );
        assert!(error.contains("`fn_dynamic.NAME`"), "{error}");
    }
}

#[tokio::test]
#[should_panic(expected = "the routine still reads the schema public")]
async fn known_issue_public_in_another_routine_is_moved_or_refused() {
    let (source, server) =
        tokio::try_join!(TemporaryServer::start(), TemporaryServer::start()).unwrap();
    let schema = "CREATE TABLE public.customers ();
        CREATE FUNCTION public.count_tables(name text) RETURNS bigint
            RETURN (SELECT count(*) FROM pg_tables WHERE schemaname = name);
        CREATE FUNCTION public.count_own_tables() RETURNS bigint RETURN public.count_tables('public')";
    run_client("psql", &source, &["-Xc", schema]);
    let database = Database::connect(server.get_url()).await.unwrap();
    let keys = Keys::follow(database.clone(), RootKeys::generate()).await;
    let ring = keys.unwrap().get_ring();
    let migrations = [Migration {
        name: "1.sql".into(),
        script: run_client("pg_dump", &source, &["--schema=public", "--schema-only"]),
    }];
    let result = apply_migrations(&database, &ring, "pay", &migrations, || async { true }).await;
    if let Err(error) = result {
        return assert!(error.to_string().contains("`fn_pay.NAME`"), "{error}");
    }
    let query = "SET ROLE fn_pay; SELECT fn_pay.count_own_tables()";
    let table_count = run_client("psql", &server, &["-XAqtc", query]);
    assert_ne!(
        table_count, "0\n",
        "the routine still reads the schema public"
    );
}
