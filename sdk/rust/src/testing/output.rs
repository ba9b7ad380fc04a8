//! A real cluster's rules for the outputs that commit, in a unit test.

use serde_json::Value;

/// An event is an HTTP request if it has all members of one element.
const HTTP_EVENT_MEMBERS: [&[&str]; 10] = [
    &["/httpMethod"],
    &["/requestContext/httpMethod"],
    &["/requestContext/elb"],
    &["/requestContext/http"],
    &["/rawPath"],
    &["/requestContext/connectionId"],
    &["/method", "/raw_path"],
    &["/method", "/path"],
    &["/method", "/requestPath"],
    &["/Records/0/cf"],
];
const STATUS_MEMBERS: [&str; 3] = ["/statusCode", "/response/httpStatusCode", "/status"];

/// Returns the status of `response` if it must not commit.
pub(super) fn find_error_status(
    event: &Value,
    response: &Value,
    commit_statuses: &[u32],
) -> Option<u32> {
    let has_members =
        |pointers: &[&str]| (pointers.iter()).all(|pointer| event.pointer(pointer).is_some());
    let pointers = match has_members(&["/rawPath"]) {
        true => &STATUS_MEMBERS[..1],
        false => &STATUS_MEMBERS,
    };
    let status = pointers.iter().find_map(|pointer| {
        let json = response.pointer(pointer)?.to_string();
        let digits = json.trim_matches('"').split([' ', '.']).next()?;
        digits.parse().ok()
    })?;
    let is_error = matches!(status, 307 | 308 | 400..600) && !commit_statuses.contains(&status);
    (is_error && HTTP_EVENT_MEMBERS.into_iter().any(has_members)).then_some(status)
}

/// PostgreSQL's `jsonb` cannot store U+0000.
pub(super) fn has_null_character(value: &Value) -> bool {
    match value {
        Value::String(text) => text.contains('\0'),
        Value::Array(elements) => elements.iter().any(has_null_character),
        Value::Object(members) => {
            (members.iter()).any(|(name, value)| name.contains('\0') || has_null_character(value))
        }
        _ => false,
    }
}
