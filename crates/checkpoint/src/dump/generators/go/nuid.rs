//! The generators of `nats-io/nuid`, whose IDs are a random prefix and a sequence number.

use std::fs::File;
use std::io;

use super::program::{Program, read_bytes};
use crate::dump::generators::{Generator, MAX_GENERATOR_COUNT};
use crate::dump::memory_scan::scan_words;
use crate::format::Mapping;

const REFUSAL: &str = "the Go program can call a version of nats-io/nuid whose generator has an \
    unknown layout. Use version 1.0.1, or IDs from crypto/rand";
const METHOD_NAME: &[u8] = b"github.com/nats-io/nuid.(*NUID).Next\0";
const PREFIX_LENGTH: u64 = 12;
/// The initial sequence number is random, and lower than this once in 2^27.
const MIN_SEQUENCE: u64 = 1 << 32;
/// When the sequence number reaches this, `Next` replaces the prefix, the number and the increment.
const MAX_SEQUENCE: u64 = 62_u64.pow(10);
const INCREMENT_OFFSET: u64 = 32;

/// Finds each `NUID` by its content, and makes its next call reach `MAX_SEQUENCE`. That takes a new
/// increment, because a call in progress at the checkpoint could overwrite a new sequence number.
pub(super) fn find_generators(
    memory: &File,
    mappings: &[Mapping],
    program: &Program,
) -> io::Result<Vec<Generator>> {
    let mut generators = Vec::new();
    if !program.has_function(memory, METHOD_NAME) {
        return Ok(generators);
    }
    scan_words(memory, mappings, |address, words| {
        if let [
            prefix,
            PREFIX_LENGTH,
            PREFIX_LENGTH,
            MIN_SEQUENCE..MAX_SEQUENCE,
            33..333,
        ] = words
            && generators.len() < MAX_GENERATOR_COUNT
            && read_bytes(memory, &(prefix..prefix.saturating_add(PREFIX_LENGTH)))
                .is_some_and(|bytes| bytes.iter().all(u8::is_ascii_alphanumeric))
        {
            let increment = MAX_SEQUENCE.to_le_bytes().into();
            generators.push(Generator {
                initial_value: Some((address + INCREMENT_OFFSET, increment)),
                ..Generator::default()
            });
        }
    })?;
    // The package's initializer always creates one.
    if generators.is_empty() {
        generators.push(Generator::create_refusal(REFUSAL));
    }
    Ok(generators)
}
