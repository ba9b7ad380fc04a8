//! Polling, negative controls and settings for tests. It depends on no crate of the product.

mod function_builds;
mod negative_control;
mod poller;

use proptest::test_runner::{Config, RngSeed};
use rustix::process::{Resource, getrlimit, setrlimit};

pub use function_builds::{remove_variables, reuse_function_builds};
pub use negative_control::assert_test_fails;
pub use poller::Poller;

/// Reports a check that this machine cannot make. With `CLONESAFE_FORBID_SKIPS`, that fails the test.
#[track_caller]
pub fn report_skipped_check(requirement: &str) {
    let is_allowed = std::env::var_os("CLONESAFE_FORBID_SKIPS").is_none();
    assert!(is_allowed, "a check was skipped: it needs {requirement}");
    println!("a check was skipped: it needs {requirement}");
}

/// Returns settings with a fixed seed, so that every run checks the same `case_count` inputs.
pub fn create_proptest_config(case_count: u32) -> Config {
    Config {
        cases: case_count,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Config::default()
    }
}

/// Raises the soft `RLIMIT_NOFILE`, which is 1,024 in a login session, to the hard limit. A process
/// that stands in for many nodes needs the descriptors of all of them.
pub fn raise_descriptor_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    setrlimit(Resource::Nofile, limit).expect("cannot raise RLIMIT_NOFILE to its hard limit");
}

/// Returns SQL that replaces `original` in a routine of the runner's schema.
pub fn format_routine_mutation(routine_name: &str, original: &str, replacement: &str) -> String {
    format!(
        "DO $mutation$ DECLARE source text := pg_get_functiondef('clonesafe.{routine_name}'::regproc);
         BEGIN
             ASSERT strpos(source, $text${original}$text$) > 0, 'the mutation no longer matches';
             EXECUTE replace(source, $text${original}$text$, $text${replacement}$text$);
         END $mutation$;"
    )
}
