//! Checks the manifest's `unique_fields`. A counter or a constant seed gives the same values under
//! both images, so only this declaration tells it from a constant.

use std::collections::HashSet;

use crate::pointer::{find_value, matches_segment, parse_document, split_pointer};
use crate::{CheckRules, Finding, ProbeOutput};

pub fn find_violations<'a>(
    outputs: impl Iterator<Item = &'a ProbeOutput>,
    rules: &CheckRules,
) -> Vec<Finding> {
    if rules.unique_fields.is_empty() {
        return Vec::new();
    }
    let responses: Vec<_> = outputs
        .filter(|output| !output.is_error)
        .filter_map(|output| parse_document(&output.body))
        .collect();
    let check_field = |pointer: &String| {
        let segments = split_pointer(pointer);
        let values: Vec<&str> = responses
            .iter()
            .filter_map(|response| Some(find_value(response, &segments)?.get()))
            .filter(|value| *value != "null")
            .collect();
        if values.is_empty() {
            return Some(Finding::MissingUniqueField(pointer.clone()));
        }
        let has_repeat = values.iter().collect::<HashSet<_>>().len() < values.len();
        (has_repeat && !is_intended(&segments, rules))
            .then(|| Finding::RepeatedUniqueField(pointer.clone()))
    };
    rules.unique_fields.iter().filter_map(check_field).collect()
}

fn is_intended(segments: &[String], rules: &CheckRules) -> bool {
    rules.intended_repeats.iter().any(|pointer| {
        let patterns = split_pointer(pointer);
        patterns.len() <= segments.len()
            && (patterns.iter().zip(segments))
                .all(|(pattern, segment)| matches_segment(pattern, segment))
    })
}
