//! The Runtime API's parser yields the same requests however its input is segmented. As a log
//! line, the same input keeps no card number and no control character.
#![no_main]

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
    let line = redaction::redact_card_numbers(input, input.len().is_multiple_of(2));
    assert!(!line.contains(char::is_control));
    let mut digit_runs = line.split(|character: char| !character.is_ascii_digit());
    // An escape such as `\0` adds one digit to a run.
    assert!(digit_runs.all(|run| run.len() <= 13));
});
