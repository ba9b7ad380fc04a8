//! Removes card numbers from guest text.

const MIN_CARD_DIGIT_COUNT: usize = 13;

/// Also escapes control characters.
///
/// A card number is any run of 13 or more digits, with at most one space or hyphen between two of
/// them. The check digit is ignored, because a mistyped number is as sensitive as a valid one.
pub fn redact_card_numbers(bytes: &[u8], is_truncated: bool) -> String {
    let text = String::from_utf8_lossy(bytes);
    let mut rest = &*text;
    if is_truncated {
        rest = rest.trim_end_matches(|last: char| matches!(last, '0'..='9' | ' ' | '-'));
    }
    let mut sanitized = String::with_capacity(rest.len());
    while let Some(character) = rest.chars().next() {
        let (run_bytes, digit_count) = measure_digit_run(rest.as_bytes());
        match digit_count {
            MIN_CARD_DIGIT_COUNT.. => sanitized.push_str("[redacted]"),
            1.. => sanitized.push_str(&rest[..run_bytes]),
            0 if matches!(character, '"' | '\'' | '\\') => sanitized.push(character),
            0 => sanitized.extend(character.escape_debug()),
        }
        rest = &rest[run_bytes.max(character.len_utf8())..];
    }
    if is_truncated {
        sanitized.push_str(" [truncated]");
    }
    sanitized
}

/// Returns the length and the digit count of the run of digits at the start of `text`.
fn measure_digit_run(text: &[u8]) -> (usize, usize) {
    let (mut length, mut digit_count) = (0, 0);
    loop {
        length += match text[length..] {
            [b'0'..=b'9', ..] => 1,
            [b' ' | b'-', b'0'..=b'9', ..] if digit_count > 0 => 2,
            _ => return (length, digit_count),
        };
        digit_count += 1;
    }
}
