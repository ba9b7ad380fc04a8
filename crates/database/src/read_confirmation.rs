//! Proves without a commit that a read reflects every commit that was acknowledged before the call.
//!
//! A successor's commit needs both other members, and each terminates its WAL receiver first. So it
//! suffices that one of them, asked during the call, still has the receiver that its agent started for
//! this incarnation of the primary. See journal/decisions/read-confirmation.md.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use clonesafe_faults::is_injected;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tokio_postgres::Row;

use crate::connection::Connection;
use crate::primary::{POLL_INTERVAL, PrimaryTracker};
use crate::{Database, DatabaseError, Parameters};

/// No call waits longer for a standby. After this timeout, none waits for it until it answers in time again.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(100);

/// Reads no table, so a replayed lock on one does not block it.
const UPSTREAM_SQL: &str = "SELECT conninfo FROM pg_stat_get_wal_receiver()";
/// Precedes the primary's incarnation ID in the `primary_conninfo` that a member's agent writes.
const UPSTREAM_PREFIX: &str = "clonesafe.upstream_incarnation=";

#[derive(Clone, Copy, Default)]
struct Answer {
    /// The query was sent after the call with this number had started.
    call_number: u64,
    /// The generation of the member list from before the connection was opened.
    generation: u64,
    /// `None` if the member has no WAL receiver with an incarnation ID, or has not answered in time.
    upstream_id: Option<u64>,
}

impl Answer {
    fn has_upstream(&self, incarnation_id: Option<u64>) -> bool {
        self.upstream_id.is_some()
            && (self.upstream_id == incarnation_id || is_injected("trust_any_upstream"))
    }
}

/// Has one connection to each member. The calls that start during one query share the next.
pub struct ReadConfirmer {
    database: Database,
    call_number: watch::Sender<u64>,
    /// By member index.
    answers: watch::Sender<Vec<Answer>>,
    _tasks: JoinSet<()>,
}

impl ReadConfirmer {
    pub fn spawn(database: Database) -> Self {
        let member_count = database.tracker.members.count_members();
        let call_number = watch::Sender::new(0);
        let answers = watch::Sender::new(vec![Answer::default(); member_count]);
        let mut tasks = JoinSet::new();
        for member_index in (0..member_count).filter(|_| member_count > 1) {
            let reader = UpstreamReader {
                tracker: Arc::clone(&database.tracker),
                member_index,
                call_number: call_number.subscribe(),
                answers: answers.clone(),
            };
            tasks.spawn(reader.follow_member());
        }
        Self {
            database,
            call_number,
            answers,
            _tasks: tasks,
        }
    }

    /// As [`Database::call_procedure`], for a procedure that only reads. It must commit its marker if
    /// the argument of `build_parameters` is true, which it is when no standby can confirm the read.
    pub async fn call_procedure(
        &self,
        procedure_name: &str,
        build_parameters: impl Fn(bool) -> Parameters,
        timeout: Duration,
    ) -> Result<Row, DatabaseError> {
        let start_time = Instant::now();
        let mut call_number = 0;
        self.call_number.send_modify(|number| {
            *number += 1;
            call_number = *number;
        });
        let selected_id = self
            .database
            .tracker
            .selection
            .borrow()
            .and_then(|primary| primary.incarnation_id);
        if self
            .answers
            .borrow()
            .iter()
            .any(|answer| answer.has_upstream(selected_id))
        {
            let call =
                self.database
                    .call_on_primary(procedure_name, build_parameters(false), timeout);
            let (row, primary) = call.await?;
            let has_barrier = row.get::<_, Option<Vec<i64>>>("marker").is_some();
            if has_barrier
                || self
                    .wait_for_confirmation(call_number, primary.incarnation_id)
                    .await
            {
                return Ok(row);
            }
        }
        let timeout = timeout.saturating_sub(start_time.elapsed());
        self.database
            .call_procedure(procedure_name, build_parameters(true), timeout)
            .await
    }

    /// Returns false once no member's last answer names `incarnation_id`.
    async fn wait_for_confirmation(&self, call_number: u64, incarnation_id: Option<u64>) -> bool {
        let generation = self.database.tracker.members.get_generation();
        let find_last_number = |answers: &[Answer]| {
            let answers = answers.iter().filter(|answer| {
                answer.has_upstream(incarnation_id) && answer.generation >= generation
            });
            answers.map(|answer| answer.call_number).max()
        };
        let mut answers = self.answers.subscribe();
        let answers = answers.wait_for(|answers| {
            find_last_number(answers).is_none_or(|number| number >= call_number)
        });
        answers
            .await
            .is_ok_and(|answers| find_last_number(&answers).is_some())
    }
}

struct UpstreamReader {
    tracker: Arc<PrimaryTracker>,
    member_index: usize,
    call_number: watch::Receiver<u64>,
    answers: watch::Sender<Vec<Answer>>,
}

impl UpstreamReader {
    async fn follow_member(mut self) {
        loop {
            // The tracker warns of an unreachable member.
            let Err(error) = self.query_until_failure().await;
            tracing::debug!(self.member_index, %error, "cannot read a member's upstream");
            self.publish_answer(Answer::default());
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn query_until_failure(&mut self) -> Result<Infallible, DatabaseError> {
        let generation = self.tracker.members.get_generation();
        let mut connection =
            Connection::open(&self.tracker.members.get_member(self.member_index)).await?;
        loop {
            if self.tracker.members.get_generation() != generation {
                return Err(DatabaseError::Connection("a member was replaced".into()));
            }
            let call_number = *self.call_number.borrow_and_update();
            let selection = *self.tracker.selection.borrow();
            let upstream_id = match selection {
                Some(primary) if primary.member_index == self.member_index => None,
                _ => self.query_upstream_id(&mut connection).await?,
            };
            self.publish_answer(Answer {
                call_number,
                generation,
                upstream_id,
            });
            tokio::select! {
                Ok(()) = self.call_number.changed() => {}
                error = connection.wait_for_failure() => return Err(error),
            }
        }
    }

    async fn query_upstream_id(
        &self,
        connection: &mut Connection,
    ) -> Result<Option<u64>, DatabaseError> {
        let mut query = pin!(connection.query_rows(UPSTREAM_SQL, &[]));
        let Ok(rows) = timeout(ANSWER_TIMEOUT, &mut query).await else {
            self.publish_answer(Answer::default());
            return query.await.map(|_| None);
        };
        Ok(rows?[0]
            .get::<_, Option<&str>>(0)
            .and_then(parse_upstream_id))
    }

    fn publish_answer(&self, answer: Answer) {
        self.answers.send_if_modified(|answers| {
            let previous = std::mem::replace(&mut answers[self.member_index], answer);
            previous.upstream_id.or(answer.upstream_id).is_some()
        });
    }
}

fn parse_upstream_id(connection_string: &str) -> Option<u64> {
    let (_, text) = connection_string.split_once(UPSTREAM_PREFIX)?;
    text.split_once(' ')?.0.parse().ok()
}
