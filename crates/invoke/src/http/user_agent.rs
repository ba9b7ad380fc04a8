//! The AWS clients whose invocation IDs cannot repeat. See journal/decisions/invocation-ids.md.

use axum::http::HeaderMap;
use axum::http::header::USER_AGENT;

/// These take each ID from the operating system. The others keep a generator or its output in
/// memory, which a snapshot copies.
const TRUSTED_PRODUCT_PREFIXES: [&str; 5] = [
    "botocore/",
    "aws-cli/",
    "aws-sdk-go-v2/",
    "aws-sdk-dotnet-",
    "aws-sdk-ruby3/",
];

pub(super) fn has_unique_invocation_ids(headers: &HeaderMap) -> bool {
    let user_agent = headers
        .get(USER_AGENT)
        .map_or(&[][..], |value| value.as_bytes());
    user_agent.split(|byte| *byte == b' ').any(|product| {
        TRUSTED_PRODUCT_PREFIXES.iter().any(|prefix| {
            (product.get(..prefix.len()))
                .is_some_and(|start| start.eq_ignore_ascii_case(prefix.as_bytes()))
        })
    })
}
