//! Runs seeded interleavings of the model of deferred grants on PostgreSQL. Each call must wait for
//! a lock exactly when the model's does, and give the same outcome and slot row.
//!
//! A procedure without a marker does not commit, so its transaction stays open until the model's
//! commits. At most one call waits at a time, because PostgreSQL chooses the order of several.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use clonesafe_database::Database;
use clonesafe_postgres::TemporaryServer;
use stateright::Model;
use tokio::task::JoinHandle;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage, SimpleQueryRow};

use crate::deferred_grants::{
    Action, DeferredModel, FIRST_EPOCH, Outcome, Phase, RANGE_LENGTH, Revocation, SCENARIOS,
    Scenario, State, WRITE_COUNT, WriteKind,
};

const SEED_COUNT: usize = 600;

/// Replaces the clock with one that only the test advances, so it separates no generations.
const SETUP_SCRIPT: &str = "
    CREATE OR REPLACE FUNCTION clonesafe.get_unix_time_us() RETURNS bigint RETURN 0;
    CREATE TABLE published_versions AS TABLE clonesafe.function_versions;
    CREATE SEQUENCE clock_ms;
    SELECT nextval('clock_ms');
    CREATE FUNCTION clock_timestamp() RETURNS timestamptz
    RETURN (SELECT to_timestamp(0) + last_value * interval '1 ms' FROM clock_ms)";
const SESSION_SCRIPT: &str = "SET search_path = public, pg_catalog; SET synchronous_commit = off";
const ERASE_SCRIPT: &str = "
    DELETE FROM clonesafe.slots; DELETE FROM clonesafe.hosts; DELETE FROM clonesafe.function_versions;
    UPDATE clonesafe.history SET restored_at_us = 0, first_generation = 0, first_version_id = 0";
const PUBLISH_SCRIPT: &str = "INSERT INTO clonesafe.function_versions TABLE published_versions";

/// The error describes the first difference from the model.
type Verdict = Result<(), String>;

fn require_equal<T: PartialEq + std::fmt::Debug>(name: &str, actual: T, expected: T) -> Verdict {
    match actual == expected {
        true => Ok(()),
        false => Err(format!(
            "{name} is {actual:?}, and {expected:?} in the model"
        )),
    }
}

struct Session {
    client: Client,
    pid: i32,
}

impl Session {
    async fn open_connection(url: &str) -> Arc<Self> {
        let (client, connection) = tokio_postgres::connect(url, NoTls).await.unwrap();
        tokio::spawn(connection);
        client.batch_execute(SESSION_SCRIPT).await.unwrap();
        let row = client.query_one("SELECT pg_backend_pid()", &[]).await;
        let pid = row.unwrap().get(0);
        Arc::new(Self { client, pid })
    }

    /// Returns the script's last row.
    async fn run_script(&self, script: &str) -> Option<SimpleQueryRow> {
        let messages = self.client.simple_query(script).await.expect(script);
        messages
            .into_iter()
            .rev()
            .find_map(|message| match message {
                SimpleQueryMessage::Row(row) => Some(row),
                _ => None,
            })
    }
}

/// Returns a column's value, or the only element of its array.
fn get_text<'a>(row: &'a SimpleQueryRow, column_name: &str) -> &'a str {
    row.get(column_name).unwrap().trim_matches(['{', '}'])
}

struct Sessions {
    observer: Arc<Session>,
    /// One for each write, then for the scenario's revocation and the registration.
    callers: Vec<Arc<Session>>,
    _server: TemporaryServer,
}

impl Sessions {
    async fn start_server() -> Self {
        let server = TemporaryServer::start().await.unwrap();
        let version = clonesafe_protocol::rpc::FunctionVersion {
            function_name: "f".into(),
            version_id: 1,
            ..Default::default()
        };
        let database = Database::connect(server.get_url()).await.unwrap();
        database.publish_version(&version).await.unwrap();
        let observer = Session::open_connection(server.get_url()).await;
        observer.run_script(SETUP_SCRIPT).await;
        let mut callers = Vec::new();
        for _ in 0..WRITE_COUNT + 2 {
            callers.push(Session::open_connection(server.get_url()).await);
        }
        Self {
            observer,
            callers,
            _server: server,
        }
    }

    fn get_caller(&self, action: Action) -> &Arc<Session> {
        &self.callers[match action {
            Action::AdvanceWrite(index) => index,
            Action::AdvanceRevocation(Revocation::Registration) => WRITE_COUNT + 1,
            _ => WRITE_COUNT,
        }]
    }

    async fn replay_seeds(&self) -> Verdict {
        for seed in 0..SEED_COUNT {
            let model = DeferredModel::new(SCENARIOS[seed % SCENARIOS.len()]);
            let mut replay = Replay {
                sessions: self,
                state: model.init_states().remove(0),
                model,
                generations: BTreeMap::new(),
                request_id_prefix: 0,
                waiter: None,
                trace: Vec::new(),
            };
            let verdict = replay.run_actions(seed as u64).await;
            verdict.map_err(|cause| format!("seed {seed}: {cause} after {:?}", replay.trace))?;
        }
        Ok(())
    }

    /// The calls are concurrent, because one session may be waiting for another.
    async fn roll_back_transactions(&self) {
        let roll_back = async |session: Arc<Session>| drop(session.run_script("ROLLBACK").await);
        let calls = self.callers.iter().cloned().map(roll_back);
        tokio::task::JoinSet::from_iter(calls).join_all().await;
    }
}

type Call = JoinHandle<Option<SimpleQueryRow>>;

struct Replay<'a> {
    sessions: &'a Sessions,
    model: DeferredModel,
    state: State,
    /// The database's value for each generation and epoch of the model.
    generations: BTreeMap<u8, i64>,
    /// A new value stands for a database without commits.
    request_id_prefix: u64,
    waiter: Option<(Action, Call)>,
    trace: Vec<Action>,
}

impl Replay<'_> {
    async fn run_actions(&mut self, seed: u64) -> Verdict {
        self.generations.insert(FIRST_EPOCH, 1 << 40);
        self.load_backup(true).await;
        let mut random = fastrand::Rng::with_seed(seed);
        let mut periods = HashMap::new();
        loop {
            let mut actions = Vec::new();
            self.model.actions(&self.state, &mut actions);
            actions.retain(|action| match self.state.get_phase(*action) {
                Some(Phase::Unsent) => {
                    self.waiter.is_none() && self.model.can_send(&self.state, *action)
                }
                _ => self.model.next_state(&self.state, *action).is_some(),
            });
            let Some(action) = random.choice(actions) else {
                return Ok(());
            };
            // Uniform choices would rarely delay one step for the whole length of several others.
            let draw_period = || 1 << (3 * random.u32(..3));
            let period = *periods.entry(action).or_insert_with(draw_period);
            if random.u32(..period) > 0 {
                continue;
            }
            self.trace.push(action);
            self.run_action(action).await?;
            let query = "SELECT generation FROM clonesafe.slots";
            let row = self.sessions.observer.run_script(query).await;
            let actual = row.and_then(|row| row.get(0)?.parse().ok());
            let expected = (self.state.slot.generation).map(|value| self.generations[&value]);
            require_equal("the slot's generation", actual, expected)?;
        }
    }

    async fn load_backup(&mut self, has_version: bool) {
        self.request_id_prefix = fastrand::u64(..);
        let publication = if has_version { PUBLISH_SCRIPT } else { "" };
        let epoch = self.generations[&FIRST_EPOCH];
        let script = format!(
            "{ERASE_SCRIPT}; SELECT setval('clonesafe.generations', {epoch});
            {publication};
            INSERT INTO clonesafe.hosts (host_id, epoch, expires_at)
            VALUES ('host', {epoch}, clock_timestamp() + '1 ms')"
        );
        self.sessions.observer.run_script(&script).await;
    }

    fn advance_model(&mut self, action: Action) -> bool {
        let next_state = self.model.next_state(&self.state, action);
        next_state.map(|state| self.state = state).is_some()
    }

    fn record_generation(&mut self, model_value: u8, actual: i64) -> Verdict {
        let is_new = self.generations.values().all(|earlier| *earlier < actual);
        self.generations.insert(model_value, actual);
        require_equal("is_new_generation", is_new, true)
    }

    async fn run_action(&mut self, action: Action) -> Verdict {
        let observer = &self.sessions.observer;
        let script = match action {
            Action::Reserve(node_index) => {
                let highest_seen = self.generations[&self.state.get_highest_seen(node_index)];
                let call = format!(
                    "CALL clonesafe.reserve_generations(NULL, {RANGE_LENGTH}, {highest_seen})"
                );
                let row = observer.run_script(&call).await.unwrap();
                let start: i64 = get_text(&row, "first_generation").parse().unwrap();
                self.advance_model(action);
                let mut pairs = self.state.ranges[node_index].clone().zip(start..);
                return pairs.try_for_each(|(value, actual)| self.record_generation(value, actual));
            }
            Action::Grant(_) => "",
            Action::PassLeaseExpiry => "SELECT nextval('clock_ms')",
            Action::MarkVersionRevoked => {
                "UPDATE clonesafe.function_versions SET state = 'revoked'"
            }
            Action::AdvanceRevocation(Revocation::Restore) => {
                self.load_backup(self.model.scenario != Scenario::LostVersion)
                    .await;
                "CALL clonesafe.accept_restore(true)"
            }
            _ if self.state.get_phase(action) == Some(Phase::Unsent) => {
                let (session, script) =
                    (self.sessions.get_caller(action), self.format_call(action));
                let session = Arc::clone(session);
                let call = tokio::spawn(async move { session.run_script(&script).await });
                // `revoke_version` commits by itself.
                let commits = action == Action::AdvanceRevocation(Revocation::Version);
                return self.follow_call(action, call, commits).await;
            }
            _ => {
                self.commit_transaction(action).await;
                // A row that fails its check after a wait stays locked, which the model omits.
                return match self.waiter.take() {
                    Some((action, call)) => self.follow_call(action, call, true).await,
                    None => Ok(()),
                };
            }
        };
        observer.run_script(script).await;
        self.advance_model(action);
        Ok(())
    }

    async fn commit_transaction(&mut self, action: Action) {
        if action != Action::AdvanceRevocation(Revocation::Version) {
            self.sessions.get_caller(action).run_script("COMMIT").await;
        }
        self.advance_model(action);
    }

    /// Lets the call and the model's transaction run until they wait or only their commit remains.
    async fn follow_call(&mut self, action: Action, mut call: Call, commits: bool) -> Verdict {
        let expected_outcome = loop {
            match self.state.get_phase(action) {
                Some(Phase::Decided(outcome, _)) => break Some(outcome),
                _ if self.advance_model(action) => {}
                _ => break None,
            }
        };
        let pid = self.sessions.get_caller(action).pid;
        // A wait for another process, such as autovacuum, ends by itself.
        let caller_pids = Vec::from_iter(self.sessions.callers.iter().map(|session| session.pid));
        let query = format!("SELECT 1 WHERE pg_blocking_pids({pid}) && ARRAY{caller_pids:?}");
        let row = loop {
            match tokio::time::timeout(Duration::from_millis(1), &mut call).await {
                Ok(row) => break row.unwrap(),
                Err(_) if self.sessions.observer.run_script(&query).await.is_some() => break None,
                Err(_) => {}
            }
        };
        require_equal("is_waiting", row.is_none(), expected_outcome.is_none())?;
        let Some((row, expected_outcome)) = row.zip(expected_outcome) else {
            self.waiter = Some((action, call));
            return Ok(());
        };
        self.check_result(action, &row, expected_outcome)?;
        if commits {
            self.commit_transaction(action).await;
        }
        Ok(())
    }

    fn check_result(&mut self, action: Action, row: &SimpleQueryRow, expected: Outcome) -> Verdict {
        match (action, self.state.uncommitted_lease) {
            (Action::AdvanceWrite(index), _)
                if self.model.get_write(index).1 == WriteKind::Takeover =>
            {
                let worker = self.state.workers[self.model.get_write(index).0];
                let generation = self.generations[&worker.generation];
                let is_current = get_text(row, "generations").parse() == Ok(generation);
                require_equal("is_current", is_current, expected == Outcome::Committed)
            }
            (Action::AdvanceWrite(_), _) => {
                let expected = match expected {
                    Outcome::Committed => "committed",
                    Outcome::Duplicate => "duplicate",
                    Outcome::Fenced => "fenced",
                    Outcome::LeaseExpired => "lease_expired",
                };
                require_equal("the outcome", get_text(row, "outcomes"), expected)
            }
            (_, Some(lease)) => {
                self.record_generation(lease.epoch, get_text(row, "new_epochs").parse().unwrap())
            }
            _ => Ok(()),
        }
    }

    fn format_call(&self, action: Action) -> String {
        let call = match action {
            Action::AdvanceWrite(index) => self.format_write(index),
            Action::AdvanceRevocation(Revocation::Registration) => {
                "register_hosts(NULL, '{host}', '{new}', '{0}', '{address}', 1)".to_owned()
            }
            Action::AdvanceRevocation(Revocation::Expiry) => "expire_host(NULL, 'host')".to_owned(),
            Action::AdvanceRevocation(Revocation::Release) => {
                format!(
                    "release_host(NULL, 'host', {})",
                    self.generations[&FIRST_EPOCH]
                )
            }
            _ => return "CALL clonesafe.revoke_version(NULL, 1)".to_owned(),
        };
        format!("BEGIN; CALL clonesafe.{call}")
    }

    fn format_write(&self, index: usize) -> String {
        let (worker_index, kind) = self.model.get_write(index);
        let worker = self.state.workers[worker_index];
        let [epoch, generation] = [worker.epoch, worker.generation]
            .map(|value| format!("'{{{}}}'", self.generations[&value]));
        let sequence = format!("'{{{}}}'", worker.sequence);
        let (commit_name, takeover) = match kind {
            WriteKind::FirstCommit => ("first", format!("{epoch}, {sequence}")),
            WriteKind::ReleasedCommit => ("first", "NULL, NULL".to_owned()),
            WriteKind::LaterCommit => ("later", "NULL, NULL".to_owned()),
            WriteKind::Takeover => {
                return format!(
                    "take_over_slots(NULL, '{{host}}', {epoch}, '{{0}}', {sequence}, '{{1}}', {generation})"
                );
            }
        };
        let request_id = format!("{}-{commit_name}-{worker_index}", self.request_id_prefix);
        let deadline = "ARRAY[1::bigint << 60]";
        format!(
            "commit_requests_v3(NULL, '{{host}}', '{{0}}', {generation}, {deadline}, {deadline}, '{{f}}',
                '{{{request_id}}}', '{{1}}', '{{true}}', '{{0}}', '{{a}}', '{{a}}', '{{}}', '{{}}', '{{}}',
                '{{1}}', '{{a}}', '{{}}', '{{}}', NULL, NULL, NULL, NULL, NULL, {takeover})"
        )
    }
}

/// A routine, a text in it and the replacement.
#[rustfmt::skip]
const MUTATIONS: [[&str; 3]; 14] = [
    ["reserve_generations", "(count, highest", "(1, 0 * highest"],
    ["accept_restore", "clonesafe.skip_lost_counters(highest_known_generation)", "0"],
    ["apply_takeovers", "WHERE epoch IS NOT NULL", "WHERE false"],
    ["apply_takeovers", "AND epoch = item.epoch", ""],
    ["apply_takeovers", "AND isfinite(expires_at)", ""],
    ["apply_takeovers", "expires_at > clock_timestamp()", "true"],
    ["apply_takeovers", "state = 'revoked'", "false"],
    ["apply_takeovers", "requested_id < (", "false AND requested_id < ("],
    ["apply_takeovers", "THEN true", "THEN version_ids[index] <> ALL (revoked_ids)"],
    ["apply_takeovers", "slot.sequence <", "slot.sequence <>"],
    ["apply_takeovers", "slot.epoch <> excluded.epoch OR", ""],
    ["apply_takeovers", "FOR SHARE", ""],
    ["check_fences", "NOT is_live[index]", "false"],
    ["check_fences", "FOR SHARE", ""],
];

#[tokio::test]
async fn procedures_agree_with_the_model_unless_mutated() {
    let sessions = Sessions::start_server().await;
    sessions.replay_seeds().await.unwrap();
    for [routine_name, original, replacement] in MUTATIONS {
        let query = format!("SELECT pg_get_functiondef('clonesafe.{routine_name}'::regproc)");
        let row = sessions.observer.run_script(&query).await.unwrap();
        let source = row.get(0).unwrap();
        assert!(source.contains(original), "{routine_name} lacks {original}");
        let mutation = source.replace(original, replacement);
        sessions.observer.run_script(&mutation).await;
        let verdict = sessions.replay_seeds().await;
        println!("{routine_name} without {original}: {verdict:?}");
        assert!(verdict.is_err());
        sessions.roll_back_transactions().await;
        sessions.observer.run_script(source).await;
    }
}
