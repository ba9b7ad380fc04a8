//! A consumer's position in each cell.

use std::time::SystemTime;

use bytes::{Buf, BufMut};
use clonesafe_protocol::time::{convert_to_unix_ms, get_unix_time_ms};

use crate::MessageError;

const CHECKSUM_BYTES: usize = 4;
const CELL_BYTES: usize = 16;
/// The tolerance of `clonesafe.get_confirmed_time`.
const MAX_CLOCK_SKEW_MS: i64 = 10_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct CellCursor {
    /// That of the last entry that the consumer has.
    pub position: i64,
    /// That of the batch with `position`. At position 0, a value other than 0 is the Unix time in milliseconds
    /// at which the consumer started without a cursor. It has yet to read the cell.
    pub history_id: i64,
}

impl CellCursor {
    /// For a consumer that starts now without a cursor.
    pub const OLDEST: Self = Self {
        position: 0,
        history_id: i64::MAX,
    };

    /// Returns whether the consumer has yet to read the cell, and started after `expiry_time`.
    pub fn has_started_after(&self, expiry_time: SystemTime) -> bool {
        self.position == 0
            && self.history_id > convert_to_unix_ms(expiry_time).cast_signed() + MAX_CLOCK_SKEW_MS
    }
}

pub(super) fn encode_cursor(function_name: &str, cells: &[CellCursor]) -> String {
    let mut bytes = Vec::new();
    for cell in cells {
        bytes.put_i64(cell.position);
        bytes.put_i64(match *cell {
            CellCursor::OLDEST => get_unix_time_ms().cast_signed(),
            _ => cell.history_id,
        });
    }
    hex::encode([&compute_checksum(function_name, &bytes)[..], &bytes].concat())
}

/// A cell that `text` lacks starts at position 0.
pub(super) fn decode_cursor(
    function_name: &str,
    text: &str,
    cell_count: usize,
) -> Result<Vec<CellCursor>, MessageError> {
    let bytes = hex::decode(text.trim()).unwrap_or_default();
    let (_, content) = (bytes.split_first_chunk())
        .filter(|(checksum, content)| {
            **checksum == compute_checksum(function_name, content)
                && content.len() <= cell_count * CELL_BYTES
        })
        .ok_or_else(|| {
            MessageError::InvalidRequest(format!(
                "`after` is not a cursor of the feed of function {function_name}"
            ))
        })?;
    let decode_cell = |mut bytes: &[u8]| CellCursor {
        position: bytes.get_i64(),
        history_id: bytes.get_i64(),
    };
    let mut cells = Vec::from_iter(content.chunks_exact(CELL_BYTES).map(decode_cell));
    cells.resize(cell_count, CellCursor::default());
    Ok(cells)
}

fn compute_checksum(function_name: &str, content: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let hash = blake3::hash(&[function_name.as_bytes(), b"/", content].concat());
    std::array::from_fn(|index| hash.as_bytes()[index])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cursor_is_valid_only_whole_and_for_its_function() {
        let cell = CellCursor {
            position: 7,
            history_id: -9,
        };
        let text = encode_cursor("pay", &[cell]);
        assert_eq!(
            decode_cursor("pay", &format!("{text}\n"), 2),
            Ok(vec![cell, CellCursor::default()])
        );
        assert!(decode_cursor("void", &text, 1).is_err());
        for length in 0..text.len() {
            assert!(
                decode_cursor("pay", &text[..length], 1).is_err(),
                "{length}"
            );
        }
    }
}
