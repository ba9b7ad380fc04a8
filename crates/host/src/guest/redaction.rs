//! Removes card numbers and control characters from guest text, and keeps JSON valid.

use std::fmt::Write;

use super::card_numbers::find_card_numbers;

const MARKER: &str = "[redacted]";

fn replace_card_numbers(mut text: String, generation: Option<u64>) -> String {
    for range in find_card_numbers(&text, generation).into_iter().rev() {
        text.replace_range(range, MARKER);
    }
    text
}

/// Also escapes control characters, and quotes each `[redacted]` that is in a JSON number. It
/// keeps `generation`, which is that of the worker that wrote `bytes`.
pub fn redact_card_numbers(bytes: &[u8], is_truncated: bool, generation: Option<u64>) -> String {
    let mut text = String::from_utf8_lossy(bytes).into_owned();
    if is_truncated {
        remove_partial_card_number(&mut text, generation);
    }
    // In valid JSON these are whitespace, where an escape would be a syntax error.
    let whitespace = ['\t', '\r', '\n'];
    if text.contains(whitespace) && serde_json::from_str::<serde::de::IgnoredAny>(&text).is_ok() {
        text = text.replace(whitespace, " ");
    }
    let mut sanitized = escape_text(&replace_card_numbers(text, generation));
    if is_truncated {
        sanitized.push_str(" [truncated]");
    }
    sanitized
}

/// Removes the digits in the last bytes of `text`, as many as a card with long separators takes.
fn remove_partial_card_number(text: &mut String, generation: Option<u64>) {
    const MAX_CARD_BYTES: usize = 48;
    let start = text.floor_char_boundary(text.len().saturating_sub(MAX_CARD_BYTES));
    // The cut must not shorten a whole card number below the length at which it is found.
    let cards = find_card_numbers(text, generation);
    let card_start = cards
        .iter()
        .find(|card| card.end > start)
        .map(|card| card.start);
    let digit_start = text[start..].find(|character: char| character.is_ascii_digit());
    let cuts = card_start
        .into_iter()
        .chain(digit_start.map(|offset| start + offset));
    text.truncate(cuts.min().unwrap_or(text.len()));
}

fn escape_text(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    let (mut rest, mut is_in_string, mut follows_backslash) = (text, false, false);
    while let Some(character) = rest.chars().next() {
        if let Some(after) = rest.strip_prefix(MARKER)
            && let Some(after) = quote_redacted_number(&mut escaped, after, is_in_string)
        {
            rest = after;
            continue;
        }
        is_in_string ^= character == '"' && !follows_backslash;
        follows_backslash = character == '\\' && !follows_backslash;
        match character {
            ' '..='~' => escaped.push(character),
            // These indent tracebacks.
            '\t' | '\u{a0}' if !is_in_string => escaped.push(' '),
            _ if is_in_string && character.escape_debug().len() > 2 => {
                for unit in character.encode_utf16(&mut [0; 2]) {
                    // Writing to a `String` cannot fail.
                    let _ = write!(escaped, "\\u{unit:04x}");
                }
            }
            _ => escaped.extend(character.escape_debug()),
        }
        rest = &rest[character.len_utf8()..];
    }
    escaped
}

/// If the marker between `output` and `after` is part of a JSON number, replaces the whole number
/// with a string and returns the text that follows it. The line may be a part of a document.
fn quote_redacted_number<'a>(
    output: &mut String,
    after: &'a str,
    is_in_string: bool,
) -> Option<&'a str> {
    let is_numeric = |character: char| character.is_ascii_digit() || "+-.eE".contains(character);
    let before = output.trim_end_matches(is_numeric);
    let mut after = after.trim_start_matches(is_numeric);
    while let Some(rest) = after.strip_prefix(MARKER) {
        after = rest.trim_start_matches(is_numeric);
    }
    let quote = match (is_in_string, before.trim_end().as_bytes()) {
        (false, [] | [.., b'[' | b','] | [.., b'"', b':'] | [.., b' ', b':']) => "\"",
        // A document inside a string.
        (true, [.., b'\\', b'"', b':']) => "\\\"",
        _ => return None,
    };
    if !matches!(after.trim_start().as_bytes(), [] | [b',' | b']' | b'}', ..]) {
        return None;
    }
    output.truncate(before.len());
    output.extend([quote, MARKER, quote]);
    Some(after)
}
