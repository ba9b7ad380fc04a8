//! `unique_fields` and `intended_repeats`.

use clonesafe_clone_check::{CheckOutputs, CheckRules, CloneCheckError, Finding, compare_outputs};
use serde_json::json;

use crate::simulation::{Output, Request, get_findings, simulate_deploy};

fn check_rules<O: Into<Output>>(
    unique_fields: &[&str],
    intended_repeats: &[&str],
    handler: impl FnMut(&mut Request) -> O,
) -> Vec<Finding> {
    let rules = CheckRules {
        unique_fields: unique_fields.iter().map(ToString::to_string).collect(),
        intended_repeats: intended_repeats.iter().map(ToString::to_string).collect(),
    };
    get_findings(simulate_deploy(0, &rules, handler))
}

#[test]
fn unique_field_must_not_repeat_across_clones_or_within_one() {
    let findings = check_rules(&["/counter", "/worker", "/a~1b/1", "/id"], &[], |request| {
        let (generation, count) = (request.generation, request.request_count);
        json!({"counter": count, "worker": generation, "a/b": [request.time_us, 7], "id": [generation, count]})
    });
    let expected = ["/counter", "/worker", "/a~1b/1"]
        .map(|pointer| Finding::RepeatedUniqueField(pointer.into()));
    assert_eq!(findings, expected);
}

#[test]
fn time_based_id_repeats_in_concurrent_clones_unless_it_has_a_node_id() {
    let findings = check_rules(&["/time", "/snowflake"], &[], |request| {
        let id = [request.time_us / 1_000, request.request_count as u64];
        json!({"time": id, "snowflake": [id, request.generation]})
    });
    assert_eq!(findings, [Finding::RepeatedUniqueField("/time".into())]);
}

#[test]
fn long_numbers_are_compared_exactly() {
    let findings = check_rules(&["/id"], &[], |request| {
        format!(r#"{{"id": 1{:040}}}"#, request.time_us).into_bytes()
    });
    assert_eq!(findings, []);
}

#[test]
fn unique_field_that_no_response_contains_is_an_error() {
    let findings = check_rules(&["/typo", "/null", "/in_error"], &[], |request| {
        let is_error = request.request_count == 0;
        let body = json!({"null": null, "in_error": is_error.then_some(request.time_us)});
        Output {
            is_error,
            ..body.into()
        }
    });
    let expected =
        ["/typo", "/null", "/in_error"].map(|pointer| Finding::MissingUniqueField(pointer.into()));
    assert_eq!(findings, expected);
}

#[test]
fn intended_repeats_exempt_exactly_what_they_name() {
    let count_findings = |intended_repeats: &[&str]| {
        check_rules(&[], intended_repeats, |Request { image_seed, .. }| {
            json!({"build": {"id": image_seed}, "items": [{"id": 1}, {"id": image_seed}]})
        })
        .len()
    };
    assert_eq!(count_findings(&["/buil", "/items/0", "/build/id/x"]), 2);
    assert_eq!(count_findings(&["/build"]), 1);
    assert_eq!(count_findings(&["/build/id", "/items/1"]), 0);
    assert_eq!(count_findings(&["/*/id", "/items/*/id"]), 0);
    assert_eq!(count_findings(&[""]), 0);
}

#[test]
fn intended_repeat_overrides_a_unique_field() {
    assert_eq!(
        check_rules(&["/a/id"], &["/a"], |_| json!({"a": {"id": 1}})),
        []
    );
}

#[test]
fn missing_clones_are_an_error() {
    let result = compare_outputs(&CheckOutputs::default(), &CheckRules::default());
    assert!(matches!(result, Err(CloneCheckError::WrongCloneCount)));
}
