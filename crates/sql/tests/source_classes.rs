//! The effects that `clonesafe_api.classify_source` finds in a routine's source.

#![allow(clippy::unwrap_used)]

use std::time::Duration;

use clonesafe_database::{Database, parameters};
use clonesafe_postgres::TemporaryServer;

const QUERY_TIMEOUT: Duration = Duration::from_secs(60);

const SESSION_SOURCES: [&str; 19] = [
    "BEGIN EXECUTE format('SET %1$I = %2$L', a, b); END",
    "BEGIN SELECT source INTO command FROM logins; EXECUTE command; END",
    "BEGIN EXECUTE format('SET app.%1$I = %2$L', a, b); END",
    "BEGIN EXECUTE (SELECT command FROM login_commands); END",
    "BEGIN FOR login IN SELECT * FROM logins LOOP EXECUTE login.command; END LOOP; END",
    "SET app.tenant = 1",
    "BEGIN /* it's */ set SESSION \"TimeZone\" TO 'UTC'; END",
    "BEGIN IF a THEN -- it's\n SET TIME ZONE 'UTC'; END IF; END",
    "BEGIN EXECUTE format('SET %I = %L', a, b); END",
    "BEGIN EXECUTE 'SET ' || a || ' = 1'; END",
    "BEGIN EXECUTE 'SET app.' || a || ' = 1'; END",
    "BEGIN command := 'SET search_path TO a'; EXECUTE command; END",
    "BEGIN EXECUTE $a$SET ROLE b$a$; END",
    "BEGIN RESET app.tenant; END",
    "DO 'BEGIN RESET ALL; END'",
    "SELECT set_config('a.b', 'c', false), current_setting('a.b', true)",
    "SELECT set_config('a.b', current_setting('a.c', true), is_local)",
    "SELECT set_config('a.b', set_config('a.c', '', false), true)",
    "UPDATE pg_catalog.pg_settings SET setting = '1' WHERE name = a",
];
const BLOCK_SOURCES: [&str; 16] = [
    "BEGIN EXECUTE format('/* old rows */ DELETE FROM %I', t); END",
    r"BEGIN EXECUTE E'\nDELETE FROM ' || t; END",
    r"BEGIN SELECT E'\nDELETE FROM ' || t INTO command FROM tables; EXECUTE command; END",
    "BEGIN IF a IS DISTINCT FROM extract(epoch FROM now()) THEN EXECUTE command; END IF; END",
    "BEGIN EXECUTE format('UPDATE %I ', t) || format('SET %1$I = %2$L', a, b); END",
    "BEGIN FOR rule IN SELECT * FROM rules LOOP EXECUTE rule.query INTO score; END LOOP; END",
    "BEGIN command := format($a$DELETE FROM %I$a$, t); EXECUTE command; END",
    "BEGIN EXECUTE (SELECT pg_get_indexdef(id) FROM saved_indexes); END",
    "BEGIN SET LOCAL app.tenant = 1; END",
    "BEGIN EXECUTE 'SET LOCAL ' || a; END",
    "SELECT pg_catalog.set_config('a.' || lower(b), coalesce((SELECT max(c) FROM d), ''), TRUE)",
    "SET CONSTRAINTS a DEFERRED",
    "BEGIN PERFORM pg_notify(a, b); END",
    "NOTIFY a",
    "BEGIN EXECUTE 'UPDATE t SET port = 1'; EXECUTE 'UPDATE ' || t || ' SET a = 1'; END",
    "BEGIN EXECUTE format('UPDATE %I '\n'SET a = 1', t); END",
];
const PLAIN_SOURCES: [&str; 4] = [
    "UPDATE t\nSET a = 1",
    "INSERT INTO t VALUES (1) ON CONFLICT (a) DO UPDATE SET b = 2",
    "BEGIN RAISE EXCEPTION 'Set amount to zero'; RAISE USING HINT = 'Reset the card first'; END",
    "SELECT 1; -- then set a = 1 with set_config(a, b, false)",
];

#[tokio::test]
async fn sources_are_classified_by_their_longest_lasting_effect() {
    let server = TemporaryServer::start().await.unwrap();
    let database = Database::connect(server.get_url()).await.unwrap();
    for (sources, expected) in [
        (&SESSION_SOURCES[..], Some("session")),
        (&BLOCK_SOURCES, Some("block")),
        (&PLAIN_SOURCES, None),
    ] {
        for source in sources {
            let sql = "SELECT clonesafe_api.classify_source($1)";
            let rows = database.query_rows(sql, parameters![source.to_string()], QUERY_TIMEOUT);
            let class: Option<String> = rows.await.unwrap()[0].get(0);
            assert_eq!(class.as_deref(), expected, "wrong class for {source}");
        }
    }
}
