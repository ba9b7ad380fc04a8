//! The rules, and the violations of each.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

const MAX_EXAMPLE_COUNT: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// P1: an ID, nonce or random output occurs twice.
    RepeatedOutput,
    /// P2: a handler ran in a worker whose restore hook had not finished.
    UnfinishedHook,
    /// P3: an acknowledged request is not in the ledger.
    LostWrite,
    /// P3: an execution is in the ledger, but not in the function's table.
    LostRows,
    /// P3: a request is in the ledger, although no attempt with that payload could commit.
    UnacknowledgedWrite,
    /// P4: a generation committed after its successor, or after its host's lease had expired.
    StaleWrite,
    /// P4: a revoked version or a drained host committed after the command had returned.
    FencedWrite,
    /// P5: the function's table holds a part of an execution, or one that is not in the ledger.
    WrongRows,
    /// P5: a counter differs from the increments that committed.
    WrongCounter,
    /// P5: a request's entries are not exactly those of one execution.
    WrongEntries,
    /// P5: an acknowledgement differs from the execution that committed.
    WrongResponse,
    /// P5: a committed request ID ran again, or an uncommitted one was a conflict.
    WrongReplay,
    /// P6: two workers had the same generation or worker ID.
    CopiedIdentity,
    /// P6: a worker started while no lease node was reachable.
    ResumeWithoutLease,
    /// A status or header is outside the contract.
    ContractViolation,
    /// An attempt on a reachable gateway was not answered within 8 s.
    LateResponse,
    /// Another version served a request after a deploy, promotion or rollback had returned.
    WrongVersion,
    /// A committed request got 429, 503 or 504 during operations without a fault.
    FailedReplay,
    /// A request got no answer despite its retries, during operations without a fault.
    FailedRequest,
    /// An Event with a 202, or a call of a committed execution, has vanished.
    LostMessage,
    /// A message has committed twice, or is still stored after its commit.
    RepeatedMessage,
    /// A message comes from an execution that did not commit.
    UncommittedMessage,
    /// A message has committed before its delay had passed.
    EarlyMessage,
    /// A cancellation's answer contradicts the ledger, or its message is still stored.
    WrongCancellation,
    /// The feed does not have each entry once, at consecutive positions and with its whole request.
    WrongFeed,
}

impl Rule {
    fn get_promise(self) -> &'static str {
        match self {
            Self::RepeatedOutput => "P1",
            Self::UnfinishedHook => "P2",
            Self::LostWrite | Self::LostRows | Self::UnacknowledgedWrite => "P3",
            Self::StaleWrite | Self::FencedWrite => "P4",
            Self::WrongRows
            | Self::WrongCounter
            | Self::WrongEntries
            | Self::WrongResponse
            | Self::WrongReplay => "P5",
            Self::CopiedIdentity | Self::ResumeWithoutLease => "P6",
            Self::ContractViolation | Self::LateResponse | Self::WrongVersion => "contract",
            Self::FailedReplay | Self::FailedRequest => "availability",
            Self::LostMessage
            | Self::RepeatedMessage
            | Self::UncommittedMessage
            | Self::EarlyMessage
            | Self::WrongCancellation => "messages",
            Self::WrongFeed => "feed",
        }
    }
}

#[derive(Default)]
pub struct Verdict {
    pub request_count: u64,
    pub attempt_count: u64,
    pub commit_count: u64,
    pub sql_commit_count: u64,
    /// Attempts of committed requests during operations without a fault.
    pub faultless_replay_count: u64,
    pub worker_count: usize,
    /// How often a slot passed from one generation with commits to another.
    pub succession_count: usize,
    /// Among the attempts that the 8 s bound applies to.
    pub max_response_time_us: u32,
    violations: BTreeMap<Rule, (u64, Vec<String>)>,
}

impl Verdict {
    /// Counts a violation of `rule` unless `condition` holds.
    pub(crate) fn require_rule(
        &mut self,
        rule: Rule,
        condition: bool,
        describe: impl Fn() -> String,
    ) {
        if !condition {
            let (count, examples) = self.violations.entry(rule).or_default();
            *count += 1;
            if examples.len() < MAX_EXAMPLE_COUNT {
                examples.push(describe());
            }
        }
    }

    pub fn list_violated_rules(&self) -> Vec<Rule> {
        self.violations.keys().copied().collect()
    }
}

impl Display for Verdict {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "Checked {} requests, {} attempts, {} commits ({} with SQL), {} workers, {} slot \
             successions and {} replays during operations. The slowest response took {} ms.",
            self.request_count,
            self.attempt_count,
            self.commit_count,
            self.sql_commit_count,
            self.worker_count,
            self.succession_count,
            self.faultless_replay_count,
            self.max_response_time_us / 1000
        )?;
        for (rule, (count, examples)) in &self.violations {
            let promise = rule.get_promise();
            write!(formatter, "\nVIOLATION of {promise}, {rule:?}: {count}")?;
            for example in examples {
                write!(formatter, "\n  {example}")?;
            }
        }
        if self.violations.is_empty() {
            write!(formatter, "\nNo violation.")?;
        }
        Ok(())
    }
}
