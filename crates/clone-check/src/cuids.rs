//! Recognizes version 1 CUIDs: `c`, a time, a counter, a fingerprint and a random part, in base 36.
//!
//! The counter and the fingerprint are frozen into the image, and the other two keep the IDs distinct.

use std::borrow::Cow;
use std::ops::Range;

const CUID_LENGTH: usize = 25;
const FROZEN_PART: Range<usize> = 9..17;

/// Replaces the counter and the fingerprint of each CUID with punctuation, so that its random part is
/// still compared.
pub fn mask_frozen_parts(value: &[u8]) -> Cow<'_, [u8]> {
    let (mut masked, mut offset) = (Cow::Borrowed(value), 0);
    for word in value.split(|byte| !byte.is_ascii_alphanumeric()) {
        if is_cuid(word) {
            masked.to_mut()[offset..][FROZEN_PART].fill(b'-');
        }
        offset += word.len() + 1;
    }
    masked
}

/// The time in milliseconds starts with `m` to `s` from 2024 to 2041.
fn is_cuid(word: &[u8]) -> bool {
    word.len() == CUID_LENGTH
        && matches!(word, [b'c', b'm'..=b's', ..])
        && !word.iter().any(u8::is_ascii_uppercase)
}
