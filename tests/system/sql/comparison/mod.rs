//! The same programs through the endpoint and on plain sessions of the server.

mod contract;
mod examples;
mod generator;
mod messages;
mod random;
mod session;

use std::fmt::Write;

use bytes::BytesMut;

use self::session::{Answer, PlainSession, Protocol, decode_answer, encode_request};
use super::programs::*;
use super::*;

const SCHEMA_SQL: &str = include_str!("../../../functions/sql-programs/migrations/1_tables.sql");
const RESET_SQL: &str = "DELETE FROM items; DELETE FROM postings; DELETE FROM audits;
    DELETE FROM deposits; DELETE FROM claims; DELETE FROM order_lines; DELETE FROM orders;
    DELETE FROM seats; INSERT INTO seats VALUES (1), (2);
    INSERT INTO accounts SELECT generate_series(1, 9), 100 ON CONFLICT DO NOTHING;
    UPDATE accounts SET balance = 100 WHERE balance <> 100;
    SELECT setval('audits_id_seq', 1, false), setval('postings_id_seq', 1, false)";
const CONTENT_SQL: &str = "SELECT concat_ws(' ', ARRAY(SELECT name FROM items ORDER BY 1),
    ARRAY(SELECT balance FROM accounts ORDER BY id), ARRAY(SELECT postings FROM postings ORDER BY 1),
    ARRAY(SELECT audits FROM audits ORDER BY 1), ARRAY(TABLE deposits ORDER BY 1),
    ARRAY(TABLE claims ORDER BY 1), ARRAY(TABLE orders ORDER BY 1),
    ARRAY(TABLE order_lines ORDER BY 1), ARRAY(TABLE seats ORDER BY 1))";

/// The name of each connection, and the `options` and the time zone of its handshake.
const CONNECTIONS: [(&str, &str, &str); 3] = [
    ("a", "", "UTC"),
    ("b", "", "UTC"),
    (
        "c",
        "-c app.tenant=c -c timezone=Asia/Tbilisi",
        "Asia/Tbilisi",
    ),
];

struct Step {
    connection_index: usize,
    description: String,
    /// The request and the server's answer. Without them, the step replaces the connection.
    exchange: Option<(BytesMut, Answer)>,
    /// The function sends the request before the previous step has an answer: after that step's
    /// request on the same connection, and otherwise before it.
    is_sent_early: bool,
}

/// A deployment of `sql-programs`, and a copy of its schema for plain sessions.
pub(super) struct Comparison<'a> {
    cluster: &'a Cluster,
    function_name: String,
    /// The function's schema and the plain one, each with a connection of the administrator.
    schemas: [(String, tokio_postgres::Client); 2],
    sessions: Vec<PlainSession>,
    /// The current program, which the plain sessions have run.
    steps: Vec<Step>,
}

impl<'a> Comparison<'a> {
    /// Uses the function that [`start_program_cluster`] has deployed, and adds `script` to its schema.
    pub async fn new(cluster: &'a Cluster, script: &str) -> Self {
        Self::attach_function(cluster, PROGRAM_FUNCTION, script).await
    }

    async fn attach_function(cluster: &'a Cluster, function_name: &str, script: &str) -> Self {
        let connect_schema = async |prefix| {
            let name = format!("{prefix}_{}", function_name.replace('-', "_"));
            let client = cluster.connect_database().await;
            let script = format!("SET search_path = {name}; SET synchronous_commit = off");
            client.batch_execute(&script).await.unwrap();
            (name, client)
        };
        let schemas = [connect_schema("fn").await, connect_schema("plain").await];
        let [(role_name, _), (plain_name, plain_client)] = &schemas;
        let creation = format!(
            "CREATE ROLE {plain_name} LOGIN PASSWORD '{plain_name}' IN ROLE {role_name};
            CREATE SCHEMA AUTHORIZATION {plain_name}; SET LOCAL ROLE {plain_name}; {SCHEMA_SQL}"
        );
        plain_client.batch_execute(&creation).await.unwrap();
        let mut sessions = Vec::new();
        for (_, options, time_zone) in CONNECTIONS {
            let options = format!("-c synchronous_commit=off -c timezone=UTC {options}");
            sessions
                .push(PlainSession::open_session(cluster, plain_name, &options, time_zone).await);
        }
        let comparison = Self {
            cluster,
            function_name: function_name.to_owned(),
            schemas,
            sessions,
            steps: Vec::new(),
        };
        comparison.extend_schemas(script).await;
        comparison
    }

    /// Runs `script` in the function's schema, as its role, and in that of the plain sessions.
    pub async fn extend_schemas(&self, script: &str) {
        for (role_name, client) in &self.schemas {
            let script = format!("SET LOCAL ROLE {role_name}; {script}");
            client.batch_execute(&script).await.unwrap();
        }
    }

    /// Appends a step to the program, and returns the server's answer.
    async fn add_step(
        &mut self,
        connection_index: usize,
        protocol: Protocol,
        statements: &[&str],
        is_sent_early: bool,
    ) -> &Answer {
        let request = encode_request(protocol, statements);
        let answer = self.sessions[connection_index].send_request(&request).await;
        let step = self.steps.push_mut(Step {
            connection_index,
            description: format!("{} -- {protocol:?}", statements.join("; ")),
            exchange: Some((request, answer)),
            is_sent_early,
        });
        &step.exchange.as_ref().unwrap().1
    }

    async fn add_reconnection(&mut self, connection_index: usize) {
        self.sessions[connection_index].reset_session().await;
        self.steps.push(Step {
            connection_index,
            description: "-- Reconnects".to_owned(),
            exchange: None,
            is_sent_early: false,
        });
    }

    fn build_payload(&self) -> Value {
        let connect = |(name, options, _)| json!([name, "connect", "options", options]);
        let mut calls = Vec::from(CONNECTIONS.map(connect));
        for (index, step) in self.steps.iter().enumerate() {
            let connection = CONNECTIONS[step.connection_index];
            let Some((request, _)) = &step.exchange else {
                calls.push(connect(connection));
                continue;
            };
            let skipped_count = match step.is_sent_early {
                false => 0,
                true if self.steps[index - 1].connection_index == step.connection_index => 1,
                true => 2,
            };
            let call = json!([connection.0, "send", ["bytes", hex::encode(request)]]);
            calls.insert(calls.len() - skipped_count, call);
            calls.push(json!([connection.0, "read_bytes"]));
        }
        json!({"steps": calls})
    }

    async fn read_content(&self, schema_index: usize) -> String {
        let row = self.schemas[schema_index].1.query_one(CONTENT_SQL, &[]);
        row.await.unwrap().get(0)
    }

    fn compare_answers(&self, results: &Value) -> Result<(), String> {
        let results = results.as_array().unwrap().iter();
        let mut results = results.filter_map(|result| result["bytes"].as_str());
        let mut time_zones = CONNECTIONS.map(|connection| connection.2);
        for (index, step) in self.steps.iter().enumerate() {
            let time_zone = &mut time_zones[step.connection_index];
            let Some((_, expected)) = &step.exchange else {
                *time_zone = CONNECTIONS[step.connection_index].2;
                continue;
            };
            let actual = decode_answer(&hex::decode(results.next().unwrap()).unwrap(), time_zone);
            if actual.as_ref() != Some(expected) {
                return Err(format!(
                    "the results differ in step {index}:\n{actual:?} is not\n{expected:?}"
                ));
            }
            *time_zone = &expected.time_zone;
        }
        Ok(())
    }

    async fn compare_invocation(&mut self) -> Result<Option<Refusal>, String> {
        let initial_content = self.read_content(0).await;
        let payload = self.build_payload();
        let response = invoke_until_answered(self.cluster, &self.function_name, payload).await;
        let refusal = Refusal::find_refusal(&response);
        let expected_content = match refusal {
            Some(_) => initial_content,
            None if response.is_acknowledged() => {
                self.compare_answers(&response.parse_json())?;
                self.read_content(1).await
            }
            None => return Err(format!("the failure names no rule: {}", response.body)),
        };
        match self.read_content(0).await {
            content if content == expected_content => Ok(refusal),
            content => Err(format!(
                "the rows differ:\n{content} is not\n{expected_content}"
            )),
        }
    }

    /// Runs the program through the endpoint, and starts a new one. Returns an error unless it had
    /// the results of the server, or one of `allowed_refusals` and committed nothing.
    async fn finish_program(
        &mut self,
        allowed_refusals: &[Refusal],
    ) -> Result<Option<Refusal>, String> {
        for session in &mut self.sessions {
            session.reset_session().await;
        }
        let mut result = match self.compare_invocation().await {
            Ok(Some(refusal)) if !allowed_refusals.contains(&refusal) => {
                Err(format!("the program was refused with {refusal:?}"))
            }
            result => result,
        };
        for (index, step) in self.steps.drain(..).enumerate() {
            if let Err(message) = &mut result {
                let name = CONNECTIONS[step.connection_index].0;
                let suffix = if step.is_sent_early { ", early" } else { "" };
                write!(message, "\n{index:2} {name} {}{suffix}", step.description).unwrap();
            }
        }
        for (_, client) in &self.schemas {
            client.batch_execute(RESET_SQL).await.unwrap();
        }
        result
    }

    /// Each line of a program is the name of a connection, a space and a query.
    async fn assert_outcomes(&mut self, programs: &[impl AsRef<str>], expected: Option<Refusal>) {
        for program in programs.iter().map(AsRef::as_ref) {
            for line in program.lines() {
                let (name, text) = line.trim().split_once(' ').unwrap();
                let index = CONNECTIONS.iter().position(|(other, ..)| *other == name);
                self.add_step(index.unwrap(), Protocol::Simple, &[text], false)
                    .await;
            }
            match self.finish_program(expected.as_slice()).await {
                Ok(refusal) => {
                    assert_eq!(refusal, expected, "the program was accepted:\n{program}")
                }
                Err(message) => panic!("{message}"),
            }
        }
    }

    pub async fn assert_programs_match(&mut self, programs: &[impl AsRef<str>]) {
        self.assert_outcomes(programs, None).await;
    }

    pub async fn assert_programs_fail(&mut self, programs: &[impl AsRef<str>], refusal: Refusal) {
        self.assert_outcomes(programs, Some(refusal)).await;
    }
}
