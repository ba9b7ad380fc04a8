//! The contents of a segment's map, and their encoding.
//!
//! One word for each page is followed by an optional trailer of 7 bytes. Release 0.3.0 ignores that incomplete word.

use crate::files::{WORD_BYTES, decode_words, encode_words};

const TRAILER_BYTES: usize = WORD_BYTES - 1;
/// The lowest bit of the trailer. The others are `removed_lsn`.
const UNSYNCED_TRUNCATION_FLAG: u64 = 1;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct MapContents {
    /// The version of each page at the file's last sync, or 0.
    pub(crate) versions: Vec<u64>,
    /// Whether the file existed then, even without a page.
    pub(crate) is_present: bool,
    /// The highest LSN of a page that a truncation or a rewind has removed, or 0.
    pub(crate) removed_lsn: u64,
    /// Whether a power loss can undo the last truncation, which replay then repeats.
    pub(crate) has_unsynced_truncation: bool,
}

impl MapContents {
    pub(crate) fn decode(bytes: &[u8]) -> Self {
        let trailer_bytes = bytes.as_chunks::<WORD_BYTES>().1;
        let mut word = [0; WORD_BYTES];
        word[..trailer_bytes.len()].copy_from_slice(trailer_bytes);
        let trailer = u64::from_le_bytes(word);
        Self {
            versions: decode_words(bytes),
            is_present: !bytes.is_empty(),
            removed_lsn: trailer >> 1,
            has_unsynced_truncation: trailer & UNSYNCED_TRUNCATION_FLAG != 0,
        }
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut bytes = encode_words(&self.versions);
        if self.removed_lsn > 0 || (self.is_present && bytes.is_empty()) {
            // Losing the high bits of an LSN above 32 PiB only lowers the bound.
            let trailer = self.removed_lsn << 1 | u64::from(self.has_unsynced_truncation);
            bytes.extend(&trailer.to_le_bytes()[..TRAILER_BYTES]);
        }
        bytes
    }
}
