//! The clone check. The input's lines are a unique field, an intended repeat, and then outputs,
//! which the clones take in turn. `#` in an output stands for the image and `@` for the clone.
#![no_main]

use std::sync::LazyLock;

use clonesafe_clone_check::{
    CLONE_COUNT, CheckOutputs, CheckRules, ProbeOutput, ROUND_COUNT, compare_outputs,
};

static HASHES: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let hash = |number: usize| blake3::hash(&number.to_le_bytes()).to_hex()[..16].into();
    (0..2 + 2 * CLONE_COUNT * ROUND_COUNT).map(hash).collect()
});

/// `variant` selects one kind of output and the rounds, which keeps an execution short.
fn create_outputs(image_index: usize, templates: &[&[u8]], variant: usize) -> Vec<ProbeOutput> {
    let round_count = if variant % 16 < 3 { ROUND_COUNT } else { 1 };
    let create_output = |index: usize| {
        let mut bytes = Vec::new();
        for byte in templates[index % templates.len()] {
            match byte {
                b'#' => bytes.extend(&HASHES[image_index]),
                b'@' => bytes.extend(&HASHES[2 + image_index + 2 * index]),
                _ => bytes.push(*byte),
            }
        }
        let mut output = ProbeOutput {
            clone_index: index / round_count,
            probe_index: 0,
            round: index % round_count,
            is_error: bytes.starts_with(b"!"),
            entries: Vec::new(),
            calls: Vec::new(),
            sent_bytes: Vec::new(),
            body: Vec::new(),
        };
        match variant % 3 {
            0 => output.body = bytes,
            1 => output.entries.push(String::from_utf8_lossy(&bytes).into()),
            _ => output.sent_bytes.push(("sql".to_owned(), bytes)),
        }
        output
    };
    (0..CLONE_COUNT * round_count).map(create_output).collect()
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let lines: Vec<_> = input.split(|byte| *byte == b'\n').collect();
    let [unique_field, intended_repeat, _, ..] = lines[..] else {
        return;
    };
    let convert = |line| vec![String::from_utf8_lossy(line).into_owned()];
    let rules = CheckRules {
        unique_fields: convert(unique_field),
        intended_repeats: convert(intended_repeat),
    };
    let outputs = CheckOutputs {
        alternating: [0, 1].map(|index| create_outputs(index, &lines[2..], input.len())),
        ..CheckOutputs::default()
    };
    if let Err(error) = compare_outputs(&outputs, &rules) {
        assert!(!error.to_string().is_empty());
    }
});
