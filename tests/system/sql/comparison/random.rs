//! Seeded programs. `SQL_PROGRAM_COUNT` sets their number, and `SQL_FIRST_SEED` the first seed.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;

use futures::future::join_all;

use super::contract::Routines;
use super::generator::generate_program;
use super::*;

const DEFAULT_PROGRAM_COUNT: u64 = 600;

/// A seed selects one of these functions, which run their programs concurrently.
const SCHEMAS: [Routines; 6] = [
    Routines::Stable,
    Routines::Volatile,
    Routines::Stable,
    Routines::Dynamic,
    Routines::LocalSettings,
    Routines::SessionSettings,
];

#[derive(Default)]
struct Report {
    /// `None` counts the programs that had the results of a server.
    outcome_counts: BTreeMap<Option<Refusal>, usize>,
    compared_step_count: usize,
    failures: Vec<String>,
}

/// Runs the program of each of `seeds` that selects one of `schemas`, until `is_finished` returns true.
async fn run_programs(
    cluster: &Cluster,
    schemas: &[Routines],
    seeds: Range<u64>,
    is_finished: impl Fn(&Report) -> bool,
) -> Report {
    let report = RefCell::new(Report::default());
    let run_function = async |(index, routines): (usize, &Routines)| {
        let name = format!("programs-{index}");
        let options = ["--name", &name];
        cluster.deploy_directory(PROGRAM_DIRECTORY, &options).await;
        let script = match routines {
            Routines::Stable => STABLE_ROUTINES_SQL.to_owned(),
            Routines::Dynamic => DYNAMIC_ROUTINES_SQL.to_owned(),
            Routines::Volatile => String::new(),
            Routines::LocalSettings => LOCAL_ROUTINES_SQL.to_owned(),
            Routines::SessionSettings => {
                format!("{DYNAMIC_ROUTINES_SQL}; {LOCAL_ROUTINES_SQL}; {SESSION_ROUTINES_SQL}")
            }
        };
        let mut comparison = Comparison::attach_function(cluster, &name, &script).await;
        for seed in (seeds.clone()).filter(|seed| seed % SCHEMAS.len() as u64 == index as u64) {
            let refusals = generate_program(&mut comparison, *routines, seed).await;
            let step_count = comparison.steps.len();
            let result = comparison.finish_program(&refusals).await;
            let mut report = report.borrow_mut();
            match result {
                Ok(outcome) => {
                    *report.outcome_counts.entry(outcome).or_default() += 1;
                    report.compared_step_count += outcome.map_or(step_count, |_| 0);
                }
                Err(message) => report.failures.push(format!("seed {seed}: {message}")),
            }
            if is_finished(&report) {
                break;
            }
        }
    };
    join_all(schemas.iter().enumerate().map(run_function)).await;
    report.into_inner()
}

fn read_variable(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

#[tokio::test]
async fn random_programs_have_the_results_of_a_server_or_break_a_rule() {
    let cluster = Cluster::start_default().await;
    let first_seed = read_variable("SQL_FIRST_SEED", 0);
    let seeds = first_seed..first_seed + read_variable("SQL_PROGRAM_COUNT", DEFAULT_PROGRAM_COUNT);
    let is_finished = |report: &Report| report.failures.len() >= 50;
    let report = run_programs(&cluster, &SCHEMAS, seeds, is_finished).await;
    let counts = report.outcome_counts;
    println!("{counts:?}, {} equal steps", report.compared_step_count);
    assert!(
        report.failures.is_empty(),
        "{}",
        report.failures.join("\n\n")
    );
    assert!(
        counts[&None] * 4 > counts.values().sum::<usize>() * 3,
        "too few programs were compared: {counts:?}"
    );
}

async fn assert_fault_causes_difference(fault_name: &str) {
    let cluster = Cluster::start_with_faults(&[fault_name]).await;
    let has_difference =
        |report: &Report| (report.failures.iter()).any(|message| message.contains(" differ"));
    let report = run_programs(
        &cluster,
        &SCHEMAS[..4],
        0..DEFAULT_PROGRAM_COUNT,
        has_difference,
    )
    .await;
    assert!(has_difference(&report), "{fault_name} has no effect");
}

#[tokio::test]
async fn without_the_check_between_blocks_random_programs_differ() {
    assert_fault_causes_difference("skip_sql_block_check").await;
}

#[tokio::test]
async fn without_the_reset_between_blocks_random_programs_differ() {
    assert_fault_causes_difference("skip_sql_block_reset").await;
}

#[tokio::test]
async fn with_a_reset_before_the_commit_random_programs_differ() {
    assert_fault_causes_difference("reset_sql_before_commit").await;
}

#[tokio::test]
async fn without_the_check_before_a_yield_random_programs_differ() {
    assert_fault_causes_difference("skip_sql_yield_check").await;
}
