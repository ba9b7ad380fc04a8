//! One run of the handler, and the ledger entries that it has staged.

use clonesafe_protocol::limits::{MAX_ENTRIES_BYTES, MAX_ENTRY_COUNT};
use clonesafe_protocol::rpc::StagedMessage;
use serde_json::value::RawValue;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum StagingError {
    #[error("the body is not a JSON array (line {0}, column {1})")]
    NotAnArray(usize, usize),
    #[error("one invocation can stage {MAX_ENTRY_COUNT} entries and {MAX_ENTRIES_BYTES} bytes")]
    TooLarge,
}

pub struct Execution {
    /// `Lambda-Runtime-Aws-Request-Id`.
    pub id: String,
    pub entries: Vec<String>,
    pub messages: Vec<StagedMessage>,
}

impl Execution {
    /// The ID has the shape of a UUID, as in Lambda. It is a bijection of its arguments, so it
    /// never repeats, and it is scrambled so that the IDs of different workers share no prefix.
    pub fn new(generation: u64, invocation_index: u32) -> Self {
        let high = scramble_bits(generation);
        let low = scramble_bits(high ^ u64::from(invocation_index));
        let mut id = String::with_capacity(36);
        for (index, digit) in format!("{high:016x}{low:016x}").chars().enumerate() {
            id.extend(matches!(index, 8 | 12 | 16 | 20).then_some('-'));
            id.push(digit);
        }
        Self {
            id,
            entries: Vec::new(),
            messages: Vec::new(),
        }
    }

    /// Stages all elements of the JSON array in `body`, or none.
    pub fn stage_entries(&mut self, body: &[u8]) -> Result<(), StagingError> {
        // The margin admits separators and white space. It bounds the cost of parsing.
        if body.len() > 2 * MAX_ENTRIES_BYTES {
            return Err(StagingError::TooLarge);
        }
        let values: Vec<&RawValue> = serde_json::from_slice(body)
            .map_err(|error| StagingError::NotAnArray(error.line(), error.column()))?;
        let texts = values.iter().map(|value| value.get());
        let staged_bytes: usize = self.entries.iter().map(String::len).sum();
        if self.entries.len() + values.len() > MAX_ENTRY_COUNT
            || staged_bytes + texts.clone().map(str::len).sum::<usize>() > MAX_ENTRIES_BYTES
        {
            return Err(StagingError::TooLarge);
        }
        self.entries.extend(texts.map(str::to_owned));
        Ok(())
    }
}

/// Each step is invertible: a multiplication by an odd number, and an XOR with higher bits.
fn scramble_bits(value: u64) -> u64 {
    (0..3).fold(value, |bits, _| {
        let product = bits.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        product ^ (product >> 32)
    })
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn ids_are_distinct_and_have_the_shape_of_a_uuid() {
        let ids: HashSet<_> = (0..10_000u32)
            .map(|index| Execution::new((index / 100).into(), index % 100).id)
            .collect();
        assert_eq!(ids.len(), 10_000);
        assert!(
            ids.iter()
                .all(|id| id.split('-').map(str::len).eq([8, 4, 4, 4, 12]))
        );
    }

    #[test]
    fn entries_keep_their_text_and_order() {
        let mut execution = Execution::new(1, 1);
        execution.stage_entries(br#"[ {"a": 1.50}, 2 ]"#).unwrap();
        let result = execution.stage_entries(b"{}");
        assert!(matches!(result, Err(StagingError::NotAnArray(..))));
        execution.stage_entries(b"[18446744073709551617]").unwrap();
        assert_eq!(
            execution.entries,
            [r#"{"a": 1.50}"#, "2", "18446744073709551617"]
        );
    }

    #[test]
    fn limits_apply_to_the_whole_invocation() {
        let most_entries = format!("[{}]", vec!["0"; MAX_ENTRY_COUNT].join(","));
        let most_bytes = format!(r#"["{}"]"#, "x".repeat(MAX_ENTRIES_BYTES - 2));
        for body in [most_entries, most_bytes] {
            let mut execution = Execution::new(1, 1);
            execution.stage_entries(body.as_bytes()).unwrap();
            let entry_count = execution.entries.len();
            assert_eq!(execution.stage_entries(b"[0]"), Err(StagingError::TooLarge));
            assert_eq!(execution.entries.len(), entry_count);
        }
    }
}
