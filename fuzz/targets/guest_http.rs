//! The Runtime API's parser yields the same requests however its input is segmented. As a log
//! line, the same input keeps no card number and no control character.
#![no_main]

#[path = "../../crates/host/src/guest/card_numbers.rs"]
mod card_numbers;
#[allow(dead_code)]
#[path = "../../crates/host/src/guest/parser.rs"]
mod parser;
#[path = "../../crates/host/src/guest/redaction.rs"]
mod redaction;

use bytes::BytesMut;
use parser::{Request, RequestParser};

fn parse_segments(input: &[u8], segment_length: usize) -> Vec<Request> {
    let (mut parser, mut buffer) = (RequestParser::default(), BytesMut::new());
    let mut requests = Vec::new();
    for segment in input.chunks(segment_length) {
        buffer.extend_from_slice(segment);
        loop {
            match parser.parse_request(&mut buffer) {
                Ok(None) => break,
                Ok(Some(request)) if !request.is_last => requests.push(request),
                result => {
                    requests.extend(result.ok().flatten());
                    return requests;
                }
            }
        }
    }
    requests
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let segmented = parse_segments(input, 1 + input.len() % 61);
    assert_eq!(segmented, parse_segments(input, usize::MAX));
    let line = redaction::redact_card_numbers(input, input.len().is_multiple_of(2), None);
    assert!(!line.contains(char::is_control));
    let is_json = |text: &str| serde_json::from_str::<serde_json::Value>(text).is_ok();
    if str::from_utf8(input).is_ok_and(is_json) {
        assert!(is_json(&redaction::redact_card_numbers(input, false, None)));
    }
    let (before, after) = input.split_at(input.len() / 2);
    let with_card = [before, b" 4111111111111111 ", after].concat();
    assert!(
        !redaction::redact_card_numbers(&with_card, false, None).contains(" 4111111111111111 ")
    );
});
