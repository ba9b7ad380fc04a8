//! The values with which functions see a cluster as AWS Lambda.

/// AWS's SDKs use it for their global endpoints when no region is set.
pub const DEFAULT_REGION: &str = "us-east-1";
/// Each of AWS's SDKs reads one or both.
pub const REGION_VARIABLES: [&str; 2] = ["AWS_REGION", "AWS_DEFAULT_REGION"];

const MAX_TRACE_HEADER_BYTES: usize = 1024;

pub fn parse_region(text: &str) -> Result<String, &'static str> {
    let region = text.trim().to_ascii_lowercase();
    let is_valid = (1..=63).contains(&region.len())
        && region
            .bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
    is_valid
        .then_some(region)
        .ok_or("expected 1 to 63 letters, digits and hyphens, such as eu-west-1")
}

/// Returns whether a function can get `value`, which is that of `X-Amzn-Trace-Id`.
pub fn is_valid_trace_header(value: &str) -> bool {
    (1..=MAX_TRACE_HEADER_BYTES).contains(&value.len())
        && value.bytes().all(|byte| matches!(byte, b' '..=b'~'))
}
