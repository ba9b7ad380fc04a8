//! Runs the scripts in `tests/known-issues`. Each starts its own cluster, and exits with 0 if the
//! system is right, 1 if its bug shows and 2 if its setup failed. `--control` omits the trigger.

use std::process::Command;

use clonesafe_test_support::report_skipped_check;

use crate::harness::find_repository_path;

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
    known_issue_primary_with_a_reverted_filenode_map_stays: "core/primary_with_reverted_filenode_map_stays",
    known_issue_copy_to_a_program_on_a_standby_stops_commits: "database/standby_copy_to_program",
}

/// A test of a fixed bug has no expected panic, so it returns where it is skipped.
macro_rules! define_regression_tests {
    ($($name:ident: $command_line:literal,)*) => {$(
        #[test]
        fn $name() {
            if !rustix::process::geteuid().is_root() {
                return report_skipped_check("root");
            }
            assert_system_is_right($command_line);
        }
    )*};
}

define_regression_tests! {
    full_store_erases_revoked_images: "fleet/full_store_erases_nothing",
    sql_avoids_an_isolated_ledger_node: "fleet/isolated_ledger_fails_sql",
    one_credential_fills_no_shared_limit: "clients/one_credential_fills_shared_limits",
    unreadable_object_blocks_no_deploy: "interfaces/unreadable_object_blocks_deploys",
}
