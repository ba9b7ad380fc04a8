//! The checker: compares a history with the ledger. It needs about 75 bytes for each request ID.

mod ledger;
mod operations;
mod requests;
mod tables;
#[cfg(test)]
mod tests;
mod verdict;
mod workers;

use std::ops::Range;

use anyhow::{Result, ensure};

pub use self::ledger::connect_to_database;
use self::ledger::{Entry, Report};
pub use self::operations::{FencedWorkers, Operations, TrafficInterval};
use self::requests::RequestChecker;
use self::tables::TableChecker;
pub use self::verdict::{Rule, Verdict};
use self::workers::WorkerChecker;
use crate::history::{Attempt, History, Outcome};
use crate::workload::Function;

pub const MAX_RESPONSE_TIME_US: u32 = 8_000_000;

/// What the checker needs to know about the injected faults, in Unix microseconds.
#[derive(Default)]
pub struct Outages {
    /// Throughout each, no host could reach any lease node.
    pub lease_outages: Vec<Range<u64>>,
    /// A gateway's index, and a time in which it was stopped or cut off from the clients.
    pub gateway_outages: Vec<(u8, Range<u64>)>,
}

impl Outages {
    /// Whether a lease outage had lasted `margin_us` at `start_us`, and continued until `end_us`.
    fn covers_lease_outage(&self, margin_us: u64, start_us: u64, end_us: u64) -> bool {
        (self.lease_outages.iter())
            .any(|outage| outage.start + margin_us < start_us && end_us < outage.end)
    }

    /// Whether the attempt's gateway was stopped or cut off before the response was due.
    fn excuses_late_response(&self, attempt: &Attempt) -> bool {
        let due_time_us = attempt.sent_at_us + u64::from(MAX_RESPONSE_TIME_US);
        attempt.outcome == Outcome::NotConnected
            || self.gateway_outages.iter().any(|(index, outage)| {
                *index == attempt.gateway_index
                    && outage.start < attempt.get_end_time_us().min(due_time_us)
                    && attempt.sent_at_us < outage.end
            })
    }
}

struct Checker<'a> {
    requests: RequestChecker<'a>,
    workers: WorkerChecker,
    tables: TableChecker,
    outages: &'a Outages,
    operations: &'a Operations,
    verdict: Verdict,
}

impl<'a> Checker<'a> {
    fn new(
        history: &'a History,
        tables: TableChecker,
        outages: &'a Outages,
        operations: &'a Operations,
    ) -> Result<Self> {
        let mut verdict = Verdict::default();
        Ok(Self {
            requests: RequestChecker::new(history, &mut verdict)?,
            workers: WorkerChecker::default(),
            tables,
            outages,
            operations,
            verdict,
        })
    }

    fn add_entry(&mut self, mut entry: Entry) {
        let verdict = &mut self.verdict;
        let response = entry.response.as_deref();
        let report: Option<Report> = response.and_then(|text| serde_json::from_str(text).ok());
        let is_in_order = report.is_some() == (entry.entry_index == 0);
        verdict.require_rule(Rule::WrongEntries, is_in_order, || format!("{entry:?}"));
        self.requests.add_entry(&entry, report.as_ref(), verdict);
        if let Some(report) = &report {
            if entry.function == Function::Sql {
                entry.commit_position = self.tables.add_execution(&entry, report, verdict);
            }
            let fence = self.operations.find_broken_fence(&entry, report);
            verdict.require_rule(Rule::FencedWrite, fence.is_none(), || {
                format!("{fence:?}: {entry:?}")
            });
            self.workers
                .add_execution(&entry, report, self.outages, verdict);
        }
    }

    fn compute_verdict(mut self) -> Result<Verdict> {
        self.workers.finish_checks(&mut self.verdict);
        self.tables.finish_checks(&mut self.verdict);
        self.requests
            .finish_checks(self.outages, self.operations, &mut self.verdict)?;
        Ok(self.verdict)
    }
}

/// Call it after the recorder has finished. Entries of other runs count for the worker rules only.
pub async fn check_history(
    history: &History,
    database_urls: &[String],
    outages: &Outages,
    operations: &Operations,
) -> Result<Verdict> {
    let has_sql_load = history.header.keys.sql_fraction > 0.0;
    let (mut clients, mut tables) = (Vec::new(), TableChecker::default());
    for database_url in database_urls {
        let client = connect_to_database(database_url).await?;
        // One snapshot, because an abandoned attempt can still commit.
        (client.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ")).await?;
        let query = "SELECT FROM pg_namespace WHERE nspname = 'fn_history_sql'";
        if has_sql_load && client.query_opt(query, &[]).await?.is_some() {
            tables = TableChecker::load_tables(&client).await?;
        }
        clients.push(client);
    }
    let mut checker = Checker::new(history, tables, outages, operations)?;
    let mut add_entry = |entry: Entry| {
        if has_sql_load || entry.function != Function::Sql {
            checker.add_entry(entry);
        }
    };
    for client in &clients {
        ledger::visit_entries(client, &mut add_entry).await?;
    }
    let verdict = checker.compute_verdict()?;
    ensure!(
        verdict.commit_count > 0 || !verdict.list_violated_rules().is_empty(),
        "no request of the history committed, so it shows nothing"
    );
    Ok(verdict)
}
