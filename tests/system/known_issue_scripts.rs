//! Runs the scripts in `tests/known-issues`. Each starts its own cluster, and exits with 0 if the
//! system is right, 1 if its bug shows and 2 if its setup failed. `--control` omits the trigger.

use std::process::Command;

use clonesafe_test_support::report_skipped_check;

use crate::harness::{Binary, find_repository_path};

/// `command_line` is a script's path and its arguments.
fn assert_system_is_right(command_line: &str) {
    if !rustix::process::geteuid().is_root() {
        report_skipped_check("root");
        // An expected failure can be skipped only by its expected panic.
        panic!("skipped, because the bug shows only as root");
    }
    let mut words = command_line.split(' ');
    let path = find_repository_path("tests/known-issues").join(words.next().unwrap());
    let output = Command::new("python3")
        .arg(path.with_extension("py"))
        .args(words)
        .current_dir(find_repository_path(""))
        .env("PYTHONDONTWRITEBYTECODE", "1")
        .env("CLONESAFE_BINARY", env!("CARGO_BIN_EXE_clonesafe"))
        .env(
            "RELEASED_BINARY",
            Binary::Released.find_source_path("clonesafe"),
        )
        .output()
        .unwrap();
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    println!("{stdout}{stderr}");
    // An uncaught exception also exits with 1.
    let has_verdict = stdout.lines().any(|line| line.starts_with("BUG"));
    assert!(
        output.status.code() != Some(1) || !has_verdict,
        "the bug shows"
    );
    assert!(output.status.success(), "the script's setup failed");
}

macro_rules! define_known_issues {
    ($($name:ident: $command_line:literal,)*) => {$(
        #[test]
        #[should_panic(expected = "the bug shows")]
        fn $name() {
            assert_system_is_right($command_line);
        }
    )*};
}

define_known_issues! {
    known_issue_single_server_serves_a_lost_page: "leads/single_server_serves_lost_page",
    known_issue_backup_has_an_unreadable_page: "core/backup_has_unreadable_page",
    known_issue_restored_state_differs: "clones/restored_state_differs",
    known_issue_copy_to_a_program_on_a_standby_stops_commits: "database/standby_copy_to_program",
    known_issue_expired_certificate_replaces_a_valid_one: "connectors/expired_certificate_replaces_valid_one",
    known_issue_closed_connection_outlives_the_lease: "interfaces/closed_connection_outlives_revocation --variant=lease",
    known_issue_lease_end_drops_outbound_bytes: "leads/lease_end_drops_outbound_bytes",
    known_issue_reset_does_not_reach_a_writing_worker: "interfaces/reset_does_not_reach_worker",
    known_issue_full_store_erases_nothing: "fleet/full_store_erases_nothing",
    known_issue_upgrade_detaches_request_views: "leads/upgrade_detaches_request_views",
    known_issue_isolated_ledger_node_fails_sql: "fleet/isolated_ledger_fails_sql",
    known_issue_one_credential_fills_shared_limits: "clients/one_credential_fills_shared_limits",
    known_issue_unreadable_object_blocks_deploys: "interfaces/unreadable_object_blocks_deploys",
    known_issue_half_closed_client_gets_no_response: "interfaces/half_closed_client_gets_no_response",
}
