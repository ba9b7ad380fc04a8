//! SigV4. The input's lines are the parameters, the URI, and then headers as `name:value`.
#![no_main]

#[path = "../../crates/invoke/src/access/signature.rs"]
mod signature;

use aws_lc_rs::digest::{SHA256, digest};

fn verify_request(text: &str) -> Option<()> {
    let mut lines = text.lines();
    let (parameters, uri) = (lines.next()?, lines.next()?);
    let mut builder = axum::http::Request::post(uri);
    for (name, value) in lines.filter_map(|line| line.split_once(':')) {
        builder = builder.header(name, value);
    }
    let (request, ()) = builder.body(()).ok()?.into_parts();
    let timestamp = signature::format_timestamp(std::time::UNIX_EPOCH);
    signature::sign_s3_request(&request, "ID", "secret", "region", &timestamp);
    let signature = signature::Signature::parse_request(parameters, &request).ok()?;
    assert!(parameters.contains(signature.access_key_id));
    signature.is_current(std::time::UNIX_EPOCH);
    assert!(!signature.matches_request(b"another secret", digest(&SHA256, b"")));
    Some(())
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    verify_request(&String::from_utf8_lossy(input));
});
