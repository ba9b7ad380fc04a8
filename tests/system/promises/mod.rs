//! The promises of `docs/evaluating/guarantees.md`, checked against what clients get and what the ledger holds.
//!
//! A scenario returns a [`Verdict`]. Its test expects no violation. Its negative control runs the
//! same scenario with a protection removed, and expects a specific violation.

mod attempt_deadline;
mod commit_deadline;
mod crashes;
mod dead_worker;
mod deposed_primary;
mod exactly_once;
mod fence;
pub mod function;
mod history;
mod hooks;
mod image_state;
mod lease_outage;
mod lease_ranges;
mod paused_worker;
mod runtimes;
mod speculation;
mod takeovers;
mod unique_values;
mod versions;

/// The error describes a broken promise.
type Verdict = Result<(), String>;

/// Returns a violation from the enclosing function unless the condition holds.
macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            return Err(format!($($message)+));
        }
    };
}
use require;

#[track_caller]
fn assert_violation(verdict: Verdict, expected_message: &str) {
    let violation = verdict.expect_err("the check passed without the protection");
    assert!(violation.contains(expected_message), "{violation}");
}
