//! Runs a test again with one protection removed, and requires it to fail for that reason.

use std::process::Command;

/// `test_name` is the full path of a test in the calling executable. Faults are read once for each
/// process, so the test runs in a child.
pub fn assert_test_fails(test_name: &str, fault_name: &str, expected_message: &str) {
    let output = Command::new(std::env::current_exe().expect("the executable has a path"))
        .args(["--exact", test_name, "--nocapture"])
        .env("CLONESAFE_FAULTS", fault_name)
        .env("RUST_BACKTRACE", "0")
        .output()
        .expect("the executable starts");
    let error_output = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && error_output.contains(expected_message),
        "{test_name} did not report '{expected_message}' under {fault_name}:\n{error_output}"
    );
}
