//! The short run, and one run for each seeded defect. `make history` is the long run.
//!
//! They use the `clonesafe` binary of the same build, so run them with `--workspace`.

#![cfg(test)]

use clonesafe_test_support::format_routine_mutation;
use std::path::Path;
use std::process::Command;

use clonesafe_test_support::reuse_function_builds;

const SQL_LOAD: &str = "--sql-rate=20";
/// Keeps workers with SQL alive through a lease outage.
const LONG_LIVED_SQL_WORKERS: &str = "--sql-invocation-limit=1000000";
/// Not a defect: ledger nodes rotate the key epoch every second.
const SHORT_EPOCHS: &str = "short_key_epochs";
const DEFAULT_HOSTS: &str = "--host-options=";

fn run_with_faults(defects: &str, rounds: &[&str]) -> (bool, String) {
    run_with_options(&[], defects, rounds)
}

/// Returns whether the run passed, and its output followed by the log of a gateway.
fn run_with_options(options: &[&str], defects: &str, rounds: &[&str]) -> (bool, String) {
    let output_directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    // With autogroups, the recorder would share the CPU weight of one thread with all other tests.
    let mut command = Command::new("setsid");
    command.args([
        "setpriv",
        "--pdeathsig=KILL",
        env!("CARGO_BIN_EXE_clonesafe-history"),
    ]);
    reuse_function_builds(&mut command);
    let output = command
        .arg("run")
        .arg(output_directory.path())
        .args(["--warm-rate=200", "--cold-rate=40", "--retry-timeout=5s"])
        // The default depends on the machine's cores, which concurrent runs share.
        .arg("--host-options=--spare-slots=32")
        .args(options)
        .arg(format!("--defects={defects}"))
        .args(rounds.iter().map(|round| format!("--round={round}")))
        .output()
        .unwrap();
    let mut text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    let log = std::fs::read_to_string(output_directory.path().join("gateway-0.log"));
    text += &log.unwrap_or_default();
    let has_script = (options.iter()).any(|option| option.starts_with("--database-script"));
    if output.status.success() != (matches!(defects, "" | SHORT_EPOCHS) && !has_script) {
        text += &format!("The logs are in {}", output_directory.keep().display());
    }
    (output.status.success(), text)
}

/// Starts the message with the lines that say what failed.
#[track_caller]
fn assert_run_passed(has_passed: bool, output: &str) {
    let is_cause = |line: &&str| {
        ["VIOLATION", "FAILURE", "Error"]
            .iter()
            .any(|word| line.starts_with(word))
    };
    let causes = Vec::from_iter(output.lines().filter(is_cause)).join("\n");
    assert!(has_passed, "the run failed: {causes}\n\n{output}");
}

fn assert_defect_is_caught(defects: &str, rounds: &[&str], expected_rule: &str) {
    let (has_passed, output) = run_with_faults(defects, rounds);
    let is_caught = output.contains(&format!("VIOLATION of {expected_rule}:"));
    assert!(
        is_caught && !has_passed,
        "expected {expected_rule}:\n{output}"
    );
}

#[test]
fn promises_hold_through_every_kind_of_fault_under_load() {
    let (has_passed, output) = run_with_options(
        &[SQL_LOAD, LONG_LIVED_SQL_WORKERS],
        "",
        &[
            "lose-machine:primary:3s:1,kill:ledger-0:1s:2,kill-child:host-0:0s:3,partition:host-1:3s:4",
            "pause-node:host-2:12s:5,pause:primary:5s:6,isolate:lease-0:4s:7,packet-loss:gateway-0:5s:8",
            "old-disk:primary:2s:9,one-way-partition:ledger-1:3s:10,clock-jump:gateway-1:2s:11",
            "full-disk:primary:2s:12,clock-jump:host-0:2s:240198",
            "empty-disk:standby-0:1s:14,clock-jump:primary:2s:15",
            "lease-outage:all:14s:16",
            "restart-cluster:all:1s:17",
        ],
    );
    assert_run_passed(has_passed, &output);
}

#[test]
fn promises_hold_through_pauses_inside_transactions_and_revocations_under_load() {
    let (has_passed, output) = run_with_options(
        &[SQL_LOAD],
        "",
        &[
            "pause-workers:host-0:30s,pause:host-1:30s:1,pause-in-transaction:ledger-0:30s:2",
            "revoke:history-sql:200ms,database-partition:gateway-1:8s,isolate:host-0:3s",
            "revoke:history:2s,lose-machine:primary:4s",
        ],
    );
    assert_run_passed(has_passed, &output);
    assert!(
        output.contains("idle for over 1 s"),
        "no pause landed inside a transaction:\n{output}"
    );
    assert!(
        !output.contains("idle for over 10 s"),
        "a paused node's transaction outlived its deadline:\n{output}"
    );
}

#[test]
fn promises_hold_with_short_key_epochs_under_load() {
    let (has_passed, output) = run_with_options(
        &[SQL_LOAD],
        SHORT_EPOCHS,
        &[
            "lose-machine:primary:3s:1,kill:ledger-0:1s:2,pause:ledger-1:4s:3",
            "old-disk:primary:2s:4,packet-loss:gateway-0:5s:5",
            "restart-cluster:all:1s:6",
        ],
    );
    assert_run_passed(has_passed, &output);
}

#[test]
fn promises_hold_through_zone_losses_under_load() {
    let (has_passed, output) = run_with_options(
        &[SQL_LOAD],
        "",
        &["isolate-zone:primary:4s:1", "lose-zone:gateway-1:3s:2"],
    );
    assert_run_passed(has_passed, &output);
}

#[test]
fn promises_hold_across_cells_under_load() {
    let (has_passed, output) = run_with_options(
        &[SQL_LOAD, "--two-cells"],
        SHORT_EPOCHS,
        &[
            "lose-machine:primary-1:3s:1,kill:ledger-0:1s:2,partition:gateway-0:4s:3",
            "revoke:history:1s,pause:primary:5s:4,pause:host-3:8s:5",
            "old-disk:primary-1:2s:6,isolate:ledger-2:3s:7",
            "restart-cluster:all:1s:8",
        ],
    );
    assert_run_passed(has_passed, &output);
}

#[test]
fn commit_in_two_cells_is_caught() {
    let defects = "use_stale_bucket_table,skip_bucket_check";
    let (has_passed, output) = run_with_options(&["--two-cells"], defects, &[]);
    assert!(
        !has_passed && output.contains("VIOLATION of P5, WrongEntries:"),
        "{output}"
    );
}

/// After the restart, no address in the nodes' URL has a server.
#[test]
fn promises_hold_through_the_replacement_of_every_member_under_load() {
    let (has_passed, output) = run_with_options(
        &[SQL_LOAD],
        "",
        &[
            "replace-member:database-0:2s:1",
            "replace-member:database-1:2s:2",
            "replace-member:database-2:2s:3",
            "restart-cluster:all:1s:4",
        ],
    );
    assert_run_passed(has_passed, &output);
}

/// Each fault hits the new primary while the former one is still rewinding or catching up.
#[test]
fn promises_hold_through_faults_during_recoveries_at_full_size() {
    let (has_passed, output) = run_with_options(
        &[SQL_LOAD, DEFAULT_HOSTS, "--overlap-recoveries"],
        "",
        &[
            "isolate:primary:4s:1",
            "isolate:primary:4s:2,kill:gateway-0:1s:3",
            "lose-machine:primary:3s:4",
            "pause:primary:4s:5,kill:gateway-1:0s:6",
            "kill:primary:1s:7",
        ],
    );
    assert_run_passed(has_passed, &output);
}

/// A saturated machine fails requests too, so these rates fit two cores.
const SHARED_MACHINE_LOAD: [&str; 4] = [
    "--warm-rate=100",
    "--cold-rate=10",
    "--sql-rate=10",
    "--retry-timeout=30s",
];

/// Restarts each node onto this build.
fn assert_rolling_restart_fails_no_request(options: &[&str]) {
    let program = Path::new(env!("CARGO_BIN_EXE_clonesafe-history")).with_file_name("clonesafe");
    let program_option = format!("--next-program={}", program.display());
    let (has_passed, output) = run_with_options(
        &[options, &[&program_option]].concat(),
        "",
        &["rollback:history-sql:1s,canary:history:1s,deploy:history-cold:1s,drain-host:host-0:1s"],
    );
    assert_run_passed(has_passed, &output);
}

#[test]
fn rolling_restart_rotations_and_rollouts_fail_no_request_under_load() {
    assert_rolling_restart_fails_no_request(&SHARED_MACHINE_LOAD);
}

#[test]
fn rolling_restart_rotations_and_rollouts_fail_no_request_at_full_size() {
    assert_rolling_restart_fails_no_request(&["--warm-rate=300", "--sql-rate=40", DEFAULT_HOSTS]);
}

/// `scripts/build-released-version.sh` provides the released version.
#[test]
fn rolling_upgrade_from_the_released_version_fails_no_request_under_load() {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/released");
    let released_options: [&str; 3] = [
        &format!("--program={directory}/clonesafe"),
        &format!("--source-directory={directory}"),
        // The released function breaks SQL rule 3. This one has the changelog's upgrade step applied.
        concat!(
            "--sql-source-directory=",
            env!("CARGO_MANIFEST_DIR"),
            "/../.."
        ),
    ];
    assert_rolling_restart_fails_no_request(
        &[&SHARED_MACHINE_LOAD[..], &released_options].concat(),
    );
}

#[test]
fn rolling_upgrade_from_the_last_release_fails_no_request_under_load() {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/last-release");
    let released_options: [&str; 2] = [
        &format!("--program={directory}/clonesafe"),
        &format!("--source-directory={directory}"),
    ];
    assert_rolling_restart_fails_no_request(
        &[&SHARED_MACHINE_LOAD[..], &released_options].concat(),
    );
}

/// Returns whether each round changed the primary, and whether a gateway excluded `host-0`.
fn route_around_faults(defects: &str, rounds: &[&str]) -> ([bool; 2], String) {
    let (has_passed, output) = run_with_faults(defects, rounds);
    assert_run_passed(has_passed, &output);
    let primaries = output.lines().filter(|line| line.contains("healthy after"));
    let primaries: Vec<_> = primaries.map(|line| line.split(' ').next_back()).collect();
    let is_replaced = primaries.windows(2).all(|pair| pair[0] != pair[1]);
    let is_exclusion =
        |line: &str| line.contains("reaches no ledger node") && line.contains("host-0");
    ([is_replaced, output.lines().any(is_exclusion)], output)
}

const PARTIAL_FAILURES: &str = "hung-disk:primary:10s,ledger-partition:host-0:8s";

#[test]
fn primary_with_a_failed_disk_and_host_without_a_ledger_are_routed_around() {
    let rounds = [PARTIAL_FAILURES, "full-disk:primary:8s"];
    let (results, output) = route_around_faults("", &rounds);
    assert_eq!(results, [true; 2], "{output}");
}

#[test]
fn partial_failures_stay_in_service_without_their_detectors() {
    let defects = "ignore_disk_state,hide_unreachable_ledger";
    let (results, output) = route_around_faults(defects, &[PARTIAL_FAILURES]);
    assert_eq!(results, [false; 2], "{output}");
}

#[test]
fn catches_workers_that_are_not_reseeded() {
    assert_defect_is_caught("skip_reseed", &[], "P1, RepeatedOutput");
}

#[test]
fn catches_a_request_after_a_failed_hook() {
    assert_defect_is_caught("skip_hook_gate", &["kill:host-0:8s"], "P2, UnfinishedHook");
}

#[test]
fn catches_an_acknowledgement_before_the_commit() {
    let rounds = ["kill:ledger-0:0s,kill:ledger-1:0s"];
    assert_defect_is_caught("acknowledge_before_commit", &rounds, "P3, LostWrite");
}

#[test]
fn catches_a_missing_fence() {
    let defects = "skip_fence,skip_local_fence,skip_credential_check";
    assert_defect_is_caught(defects, &["lease-outage:all:12s"], "P4, StaleWrite");
}

#[test]
fn catches_missing_deduplication() {
    assert_defect_is_caught("skip_deduplication", &[], "P5, WrongResponse");
}

#[test]
fn catches_a_key_filter_without_matches() {
    let defects = format!("{SHORT_EPOCHS},omit_filter_matches");
    assert_defect_is_caught(&defects, &["pause:host-0:5s"], "P5, WrongResponse");
}

/// Only the function with SQL loses its fence, so the stale writes are its own. The cold function
/// supplies the successors of its workers.
#[test]
fn catches_lost_stale_and_repeated_writes_to_a_functions_tables() {
    let exempt_sql_function = |condition: &str, operator| {
        let replacement =
            format!("({condition} {operator} (function_names[index] = 'history-sql'))");
        format_routine_mutation("commit_requests_v4", condition, &replacement)
    };
    let script = [
        "ALTER TABLE fn_history_sql.executions SET UNLOGGED;".to_owned(),
        format_routine_mutation(
            "check_fences",
            "generation = generations[index]",
            "(generation = generations[index] OR session_user = 'fn_history_sql')",
        ),
        exempt_sql_function("host_ids[index] = ANY (expired_host_ids)", "AND NOT"),
        exempt_sql_function("credential_expiries_ms[index] <= now_ms", "AND NOT"),
        format_routine_mutation("guard_transaction", "outcomes[1] <> 'committed'", "false"),
    ];
    let script_option = format!("--database-script={}", script.concat());
    let (has_passed, output) = run_with_options(
        &[
            "--sql-rate=60",
            LONG_LIVED_SQL_WORKERS,
            "--warm-rate=0",
            "--cold-rate=20",
            &script_option,
        ],
        "skip_local_fence,skip_credential_check",
        &["kill:primary:1s", "lease-outage:all:14s"],
    );
    for rule in [
        "P3, LostRows",
        "P4, StaleWrite",
        "P5, WrongRows",
        "P5, WrongCounter",
    ] {
        let is_caught = output.contains(&format!("VIOLATION of {rule}:"));
        assert!(is_caught && !has_passed, "expected {rule}:\n{output}");
    }
}

#[test]
fn catches_a_commit_of_a_revoked_version() {
    let script = format_routine_mutation("revoke_version", "SET state = 'revoked',", "SET");
    let script_option = format!("--database-script={script}");
    let (has_passed, output) = run_with_options(&[&script_option], "", &["revoke:history:0s"]);
    let is_caught = output.contains("VIOLATION of P4, FencedWrite:");
    assert!(is_caught && !has_passed, "{output}");
}

#[test]
fn catches_a_reused_generation() {
    assert_defect_is_caught("reuse_generation", &[], "P6, CopiedIdentity");
}

#[test]
fn catches_a_resume_without_a_grant() {
    let rounds = ["lease-outage:all:6s"];
    assert_defect_is_caught("serve_without_grant", &rounds, "P6, ResumeWithoutLease");
}

#[test]
fn catches_a_late_response() {
    // Longer than the doubled deadline, so that stalls of the recorder cannot account for it.
    let rounds = ["pause:ledger-0:16s,pause:ledger-1:16s"];
    assert_defect_is_caught("extend_attempt_deadline", &rounds, "contract, LateResponse");
}

const MESSAGE_LOAD: [&str; 3] = ["--message-rate=30", "--warm-rate=20", "--cold-rate=0"];

#[test]
fn messages_and_the_feed_hold_through_faults_under_load() {
    let (has_passed, output) = run_with_options(
        &MESSAGE_LOAD,
        SHORT_EPOCHS,
        &[
            "lose-machine:primary:3s:1,kill:ledger-0:1s:2,pause:gateway-0:5s:3",
            "isolate:primary:4s:4,kill:gateway-1:1s:5,rotate-key:response:1s",
            "old-disk:primary:2s:6,kill:host-0:1s:7,clock-jump:gateway-1:2s:11",
            "clock-jump:primary:2s:240198",
            "restart-cluster:all:1s:8",
        ],
    );
    assert_run_passed(has_passed, &output);
}

#[test]
fn catches_lost_uncommitted_and_cancelled_messages_and_a_gap_in_the_feed() {
    let defects = "lose_messages,stage_rejected_messages,skip_message_fence,lose_feed_batches";
    let (has_passed, output) = run_with_options(
        &MESSAGE_LOAD,
        defects,
        &["pause:ledger-0:3s", "pause:host-0:3s"],
    );
    for rule in [
        "messages, LostMessage",
        "messages, UncommittedMessage",
        "messages, WrongCancellation",
        "feed, WrongFeed",
    ] {
        assert!(
            output.contains(&format!("VIOLATION of {rule}:")) && !has_passed,
            "expected {rule}:\n{output}"
        );
    }
}
