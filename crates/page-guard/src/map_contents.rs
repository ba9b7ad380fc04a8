//! The contents of a segment's map, and their encoding.
//!
//! One word for each page is followed by an optional trailer of 7 bytes. Release 0.3.0 ignores that incomplete word.

use crate::files::{WORD_BYTES, decode_words, encode_words};
use crate::page::EMPTY_VERSION;

const TRAILER_BYTES: usize = WORD_BYTES - 1;
/// The lowest bit of the trailer. The bits between the two flags are `removed_lsn`.
const UNSYNCED_TRUNCATION_FLAG: u64 = 1;
/// The highest bit of the trailer. If it is set, each word of 0 is [`EMPTY_VERSION`], and no version is unknown.
/// An empty page has no word of its own, because release 0.3.0 would compare that word with the page.
const EMPTY_PAGES_FLAG: u64 = 1 << (8 * TRAILER_BYTES - 1);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct MapContents {
    /// The version of each page at the file's last sync, or 0 if it is unknown.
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
        let mut versions = decode_words(bytes);
        if trailer & EMPTY_PAGES_FLAG != 0 {
            replace_versions(&mut versions, 0, EMPTY_VERSION);
        }
        Self {
            versions,
            is_present: !bytes.is_empty(),
            removed_lsn: (trailer & !EMPTY_PAGES_FLAG) >> 1,
            has_unsynced_truncation: trailer & UNSYNCED_TRUNCATION_FLAG != 0,
        }
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut bytes = encode_words(&self.list_encoded_versions());
        let is_flagged = self.versions.contains(&EMPTY_VERSION) && !self.versions.contains(&0);
        if self.removed_lsn > 0 || is_flagged || (self.is_present && bytes.is_empty()) {
            // Losing the high bits of an LSN above 16 PiB only lowers the bound.
            let trailer = (self.removed_lsn << 1 & !EMPTY_PAGES_FLAG)
                | u64::from(self.has_unsynced_truncation)
                | if is_flagged { EMPTY_PAGES_FLAG } else { 0 };
            bytes.extend(&trailer.to_le_bytes()[..TRAILER_BYTES]);
        }
        bytes
    }

    /// Returns `versions` with 0 for each empty page.
    pub(crate) fn list_encoded_versions(&self) -> Vec<u64> {
        let mut versions = self.versions.clone();
        replace_versions(&mut versions, EMPTY_VERSION, 0);
        versions
    }
}

fn replace_versions(versions: &mut [u64], old_version: u64, new_version: u64) {
    for version in versions
        .iter_mut()
        .filter(|version| **version == old_version)
    {
        *version = new_version;
    }
}
