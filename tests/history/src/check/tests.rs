//! Changes one fact in a valid history at a time, and expects exactly the rule that forbids it.

use super::tables::Row;
use super::*;
use crate::history::{HistoryWriter, compute_digest, compute_identity_digest};
use crate::workload::{Behavior, Keys};

const SECOND_US: u64 = 1_000_000;

/// Keys 0 and 1 commit on consecutive generations of one slot, 20 s apart.
struct Scenario {
    keys: Keys,
    attempts: Vec<Attempt>,
    entries: Vec<Entry>,
    tables: TableChecker,
    outages: Outages,
    operations: Operations,
}

fn build_report(key_index: u32) -> Report {
    let generation = 100 + u64::from(key_index);
    Report {
        request_id: format!("run-{key_index}"),
        variant: 0,
        release: 1,
        increment: Some((0, i64::from(key_index) + 1)),
        id: format!("id-{key_index}"),
        nonce: format!("nonce-{key_index}"),
        random: format!("random-{key_index}"),
        library_random: format!("library-{key_index}"),
        generation,
        worker_id: format!("worker-{generation}"),
        invocation_index: 0,
        hook_generation: generation,
        resumed_at_us: u64::from(20 * key_index + 1) * SECOND_US,
        host_id: "host".to_owned(),
        epoch: 1,
        slot_index: 0,
    }
}

impl Scenario {
    fn new(change_second_report: impl Fn(&mut Report)) -> Self {
        let keys = Keys {
            run_id: "run".to_owned(),
            seed: 1,
            cold_fraction: 0.0,
            sql_fraction: 0.0,
        };
        let mut reports = [build_report(0), build_report(1)];
        change_second_report(&mut reports[1]);
        let (mut attempts, mut entries) = (Vec::new(), Vec::new());
        for (key_index, report) in (0..).zip(reports) {
            assert_eq!(keys.get_behavior(key_index, 0), Behavior::Succeed);
            let response = serde_json::to_string(&report).unwrap();
            attempts.push(Attempt {
                key_index,
                sent_at_us: report.resumed_at_us,
                duration_us: 1000,
                body_digest: compute_digest(&response),
                identity_digest: compute_identity_digest(report.generation, &report.worker_id),
                is_final: true,
                ..Attempt::default()
            });
            entries.push(Entry {
                function: Function::Warm,
                request_id: report.request_id,
                entry_index: 0,
                generation: report.generation,
                transaction_id: 10 + key_index,
                commit_position: 10 + key_index,
                execution_id: report.id,
                response: Some(response),
            });
        }
        Self {
            keys,
            attempts,
            entries,
            tables: TableChecker::default(),
            outages: Outages::default(),
            operations: Operations::default(),
        }
    }

    /// Adds a replay of key 0, one second after its commit.
    fn add_retry(&mut self) -> &mut Attempt {
        let mut retry = self.attempts[0];
        retry.sent_at_us += SECOND_US;
        retry.is_replayed = true;
        self.attempts.push_mut(retry)
    }

    fn list_violated_rules(&self) -> Vec<Rule> {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut writer = HistoryWriter::create_file(file.path(), self.keys.clone(), 0).unwrap();
        for attempt in &self.attempts {
            writer.append_attempt(attempt).unwrap();
        }
        writer.finish_file().unwrap();
        let history = History::open_file(file.path()).unwrap();
        let mut checker = Checker::new(
            &history,
            self.tables.clone(),
            &self.outages,
            &self.operations,
        )
        .unwrap();
        for entry in &self.entries {
            checker.add_entry(Entry {
                commit_position: entry.transaction_id,
                ..entry.clone()
            });
        }
        checker.compute_verdict().unwrap().list_violated_rules()
    }
}

#[track_caller]
fn assert_rules(expected_rules: &[Rule], change: impl Fn(&mut Scenario)) {
    let mut scenario = Scenario::new(|_| {});
    change(&mut scenario);
    assert_eq!(scenario.list_violated_rules(), expected_rules);
}

#[track_caller]
fn assert_report_rules(expected_rules: &[Rule], change: impl Fn(&mut Report)) {
    assert_eq!(Scenario::new(change).list_violated_rules(), expected_rules);
}

#[test]
fn accepts_what_the_contract_allows() {
    assert_rules(&[], |scenario| _ = scenario.add_retry());
    assert_rules(&[], |scenario| {
        scenario.attempts[0].outcome = Outcome::Unavailable
    });
    assert_rules(&[], |scenario| scenario.attempts[0].is_replayed = true);
    assert_rules(&[], |scenario| {
        let retry = scenario.add_retry();
        (retry.variant, retry.outcome) = (1, Outcome::Conflict);
    });
}

#[test]
fn rejects_workers_that_are_not_distinct() {
    assert_report_rules(&[Rule::RepeatedOutput], |report| {
        report.nonce = "nonce-0".into()
    });
    assert_report_rules(&[Rule::UnfinishedHook], |report| report.hook_generation = 0);
    assert_report_rules(&[Rule::CopiedIdentity], |report| {
        report.worker_id = "worker-100".into()
    });
}

#[test]
fn rejects_lost_and_unacknowledged_writes() {
    assert_rules(&[Rule::LostWrite], |scenario| _ = scenario.entries.pop());
    assert_rules(&[Rule::UnacknowledgedWrite], |scenario| {
        _ = scenario.attempts.pop()
    });
    assert_rules(&[Rule::UnacknowledgedWrite], |scenario| {
        scenario.attempts[0].outcome = Outcome::Refused
    });
}

#[test]
fn rejects_a_commit_after_a_successor_in_the_slot_or_of_the_epoch() {
    assert_rules(&[Rule::StaleWrite], |scenario| {
        scenario.entries[0].transaction_id = 12
    });
    for (epoch, expected_rules) in [(1, &[][..]), (2, &[Rule::StaleWrite])] {
        let mut scenario = Scenario::new(|report| (report.slot_index, report.epoch) = (1, epoch));
        scenario.entries[0].transaction_id = 12;
        assert_eq!(scenario.list_violated_rules(), expected_rules);
    }
}

#[test]
fn rejects_resumes_and_late_commits_in_a_lease_outage() {
    let add_outage = |start_seconds: u64| {
        move |scenario: &mut Scenario| {
            scenario
                .outages
                .lease_outages
                .push(start_seconds * SECOND_US..30 * SECOND_US);
        }
    };
    assert_rules(&[], add_outage(20));
    assert_rules(&[Rule::ResumeWithoutLease], add_outage(15));
    assert_rules(&[Rule::StaleWrite, Rule::ResumeWithoutLease], add_outage(5));
}

#[test]
fn rejects_a_second_execution() {
    assert_rules(&[Rule::WrongResponse], |scenario| {
        scenario.add_retry().body_digest += 1
    });
    assert_rules(&[Rule::WrongResponse], |scenario| {
        scenario.add_retry().variant = 1
    });
    assert_rules(&[Rule::WrongReplay], |scenario| {
        scenario.add_retry().is_replayed = false
    });
    assert_rules(&[Rule::WrongReplay], |scenario| {
        scenario.add_retry().outcome = Outcome::Conflict
    });
    assert_rules(&[Rule::WrongReplay, Rule::ContractViolation], |scenario| {
        scenario.add_retry().outcome = Outcome::FunctionError;
    });
    assert_rules(&[Rule::WrongEntries], |scenario| {
        let mut extra_entry = scenario.entries[0].clone();
        (extra_entry.entry_index, extra_entry.response) = (1, None);
        scenario.entries.push(extra_entry);
    });
}

#[test]
fn rejects_a_late_response_only_from_a_reachable_gateway() {
    assert_rules(&[Rule::ContractViolation], |scenario| {
        scenario.add_retry().outcome = Outcome::UnexpectedStatus
    });
    for (gateway_index, expected_rules) in [(0, &[][..]), (1, &[Rule::LateResponse])] {
        assert_rules(expected_rules, |scenario| {
            scenario.attempts[0].duration_us = MAX_RESPONSE_TIME_US + 1;
            scenario
                .outages
                .gateway_outages
                .push((gateway_index, 0..2 * SECOND_US));
        });
    }
}

#[test]
fn rejects_a_response_that_was_already_late_when_its_gateway_was_killed() {
    let max_time_us = u64::from(MAX_RESPONSE_TIME_US);
    for (kill_delay_us, expected_rules) in [
        (max_time_us - 1, &[][..]),
        (max_time_us, &[Rule::LateResponse]),
    ] {
        assert_rules(expected_rules, |scenario| {
            scenario.attempts[0].duration_us = MAX_RESPONSE_TIME_US + 500_000;
            let killed_at_us = scenario.attempts[0].sent_at_us + kill_delay_us;
            let outage = (0, killed_at_us..killed_at_us + SECOND_US);
            scenario.outages.gateway_outages.push(outage);
        });
    }
}

/// Moves both requests to the function with its own tables.
#[track_caller]
fn assert_table_rules(expected_rules: &[Rule], change: impl Fn(&mut TableChecker)) {
    assert_rules(expected_rules, |scenario| {
        scenario.keys.sql_fraction = 1.0;
        for (key_index, entry) in (0..).zip(&mut scenario.entries) {
            let mut report = build_report(key_index);
            report.request_id = scenario.keys.format_request_id(key_index);
            let response = serde_json::to_string(&report).unwrap();
            scenario.attempts[key_index as usize].body_digest = compute_digest(&response);
            (entry.function, entry.response) = (Function::Sql, Some(response));
            entry.request_id = report.request_id;
            let rows = [0, 1, 2].map(|row_index| Row {
                row_index,
                transaction_id: entry.transaction_id,
                snapshot_xmax: entry.transaction_id,
            });
            scenario.tables.rows.insert(report.id, rows.into());
        }
        scenario.tables.counter_values.insert(0, 2);
        change(&mut scenario.tables);
    });
}

#[test]
fn rejects_tables_that_differ_from_the_ledger() {
    fn get_rows(tables: &mut TableChecker) -> &mut Vec<Row> {
        tables.rows.get_mut("id-0").unwrap()
    }
    assert_table_rules(&[], |_| {});
    assert_table_rules(&[Rule::LostRows], |tables| get_rows(tables).clear());
    assert_table_rules(&[Rule::WrongRows], |tables| _ = get_rows(tables).pop());
    assert_table_rules(&[Rule::WrongRows], |tables| {
        get_rows(tables)[0].transaction_id = 9
    });
    assert_table_rules(&[Rule::WrongRows], |tables| {
        let rows = get_rows(tables).clone();
        tables.rows.insert("id-2".to_owned(), rows);
    });
    for value in [1, 3] {
        assert_table_rules(&[Rule::WrongCounter], |tables| {
            tables.counter_values.insert(0, value);
        });
    }
    // The transaction began before its successor's, and committed after it.
    assert_table_rules(&[Rule::StaleWrite], |tables| {
        get_rows(tables)[2].snapshot_xmax = 12
    });
}

#[test]
fn rejects_a_commit_of_a_revoked_version_or_a_drained_host() {
    for (workers, transaction_ids, expected_rules) in [
        (FencedWorkers::Release(1), 11..20, &[Rule::FencedWrite][..]),
        (FencedWorkers::Release(1), 12..20, &[]),
        (FencedWorkers::Release(2), 0..20, &[]),
        (
            FencedWorkers::Host("host".into()),
            0..11,
            &[Rule::FencedWrite],
        ),
        (FencedWorkers::Host("host".into()), 0..10, &[]),
    ] {
        assert_rules(expected_rules, |scenario| {
            scenario.operations.fences = vec![(workers.clone(), vec![transaction_ids.clone()])];
        });
    }
}

#[test]
fn rejects_failures_and_old_versions_during_operations() {
    let interval_us = 0..30 * SECOND_US;
    for (release, expected_rules) in [(1, &[][..]), (2, &[Rule::WrongVersion])] {
        assert_rules(expected_rules, |scenario| {
            scenario.operations.traffic_intervals.push(TrafficInterval {
                function: Function::Warm,
                release,
                interval_us: interval_us.clone(),
            });
        });
    }
    assert_rules(&[Rule::FailedReplay], |scenario| {
        (scenario.operations.faultless_intervals_us).push(interval_us.clone());
        scenario.add_retry().outcome = Outcome::Unavailable;
    });
    assert_rules(&[Rule::FailedRequest], |scenario| {
        (scenario.operations.faultless_intervals_us).push(interval_us.clone());
        let attempt = &mut scenario.attempts[0];
        (attempt.outcome, attempt.is_measured) = (Outcome::Unavailable, true);
    });
}
