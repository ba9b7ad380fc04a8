//! Finds card numbers in text.
//!
//! A card number is any run of 13 or more digits, in one or more groups. Its check digit is ignored,
//! because a mistyped number is as sensitive as a valid one. Digits that belong to something else,
//! such as a timestamp, a fraction or an ID, are not part of a run.

use std::ops::{Range, RangeInclusive};

const CARD_LENGTHS: RangeInclusive<usize> = 13..=19;
/// These join groups of a card's usual sizes. One space or hyphen joins groups of any size.
const GROUP_SEPARATORS: [&str; 13] = [
    "  ", " - ", ".", "_", "+", "%20", "\t", "\\t", "\u{a0}", "\\u00a0", "\\xa0", "\u{2013}",
    "\\u2013",
];
const DIGEST_LABELS: [&str; 7] = [
    "md5", "sha1", "sha256", "sha512", "digest", "hash", "checksum",
];
/// The longest label with its separators and quotes.
const MAX_LABEL_BYTES: usize = 20;
const UUID_TEMPLATE: &[u8] = b"hhhhhhhh-hhhh-hhhh-hhhh-hhhhhhhhhhhh";

/// Returns the byte ranges of the card numbers in `text`, in order.
pub fn find_card_numbers(text: &[u8]) -> Vec<Range<usize>> {
    let mut runs: Vec<(Range<usize>, usize)> = Vec::new();
    let (mut index, mut previous_group) = (0, 0..0);
    while index < text.len() {
        if let Some(length) = measure_escape_or_id(text, index) {
            index += length;
            continue;
        }
        let group = index..index + count_leading(&text[index..], u8::is_ascii_digit);
        index = group.end.max(index + 1);
        if group.is_empty() {
            continue;
        }
        let run = (runs.last_mut()).filter(|_| are_joined(text, &previous_group, &group));
        // The last ten digits of a card can look like a time in seconds.
        let completes_card = (run.as_ref()).is_some_and(|(range, digit_count)| {
            *digit_count >= 4 && is_valid_card(&text[range.start..group.end])
        });
        if !completes_card && is_timestamp(&text[group.clone()])
            || run.is_none() && is_fraction(text, &group)
        {
            continue;
        }
        match run {
            Some((range, digit_count)) => {
                range.end = group.end;
                *digit_count += group.len();
            }
            None => runs.push((group.clone(), group.len())),
        }
        previous_group = group;
    }
    runs.retain(|(_, digit_count)| digit_count >= CARD_LENGTHS.start());
    runs.into_iter().map(|(range, _)| range).collect()
}

fn are_joined(text: &[u8], left: &Range<usize>, right: &Range<usize>) -> bool {
    let gap = &text[left.end..right.start];
    let has_card_sizes = matches!((left.len(), right.len()), (4, 1..=4 | 6) | (6, 4 | 5));
    // A number has one decimal point, and a card with dots has several.
    let is_decimal_point = gap == b"."
        && !matches!(text[..left.start], [.., b'0'..=b'9', b'.'])
        && !matches_template(&text[right.end..], b".d");
    matches!(gap, b" " | b"-")
        || has_card_sizes
            && !is_decimal_point
            && (GROUP_SEPARATORS.iter()).any(|separator| separator.as_bytes() == gap)
}

/// Returns the length of the escape sequence, date, UUID or hexadecimal ID that starts at `index`.
fn measure_escape_or_id(text: &[u8], index: usize) -> Option<usize> {
    let (before, rest) = text.split_at(index);
    let escapes: [&[u8]; 4] = [br"\\", br"\uhhhh", br"\xa0", b"%20"];
    if let Some(escape) = escapes.iter().find(|escape| matches_template(rest, escape)) {
        return Some(escape.len());
    }
    if before.last().is_some_and(u8::is_ascii_hexdigit) {
        return None;
    }
    let is_whole_match = |template: &[u8]| {
        matches_template(rest, template) && !matches_template(&rest[template.len()..], b"d")
    };
    let templates = [UUID_TEMPLATE, b"20dd-0d-dd", b"20dd-1d-dd"];
    if let Some(template) = templates.iter().find(|template| is_whole_match(template)) {
        return Some(template.len());
    }
    let word = &rest[..count_leading(rest, u8::is_ascii_hexdigit)];
    (is_hexadecimal_id(word) || is_labeled_digest(before, word, &rest[word.len()..]))
        .then_some(word.len())
}

/// Matches a trace ID or a digest that its context names as one. Such a word can contain a valid
/// card number by chance, and only the context tells it from an EMV record.
fn is_labeled_digest(before: &[u8], word: &[u8], after: &[u8]) -> bool {
    // The separator and the padding of card data are `d` and `f`, and its tag is `5a`.
    let has_letter = |letter: &u8| word.iter().any(|byte| byte.eq_ignore_ascii_case(letter));
    if !matches!(word.len(), 32 | 40 | 64 | 128) || !b"bce".iter().any(has_letter) {
        return false;
    }
    let label = &before[before.len().saturating_sub(MAX_LABEL_BYTES)..];
    let label = label.iter().filter(|byte| !b" \"'\\:=_-.".contains(byte));
    let label = Vec::from_iter(label.map(u8::to_ascii_lowercase));
    let is_traceparent =
        before.ends_with(b"00-") && matches_template(after, b"-hhhhhhhhhhhhhhhh-0h");
    word.len() == 32 && (is_traceparent || label.ends_with(b"traceid"))
        || DIGEST_LABELS
            .iter()
            .any(|name| label.ends_with(name.as_bytes()))
}

/// Track data and EMV records are hexadecimal too, so a word of unknown format must hold no card.
fn is_hexadecimal_id(word: &[u8]) -> bool {
    // A generation is a time in microseconds.
    let is_sdk_id =
        matches!(word.len(), 16 | 24 | 48) && matches!(word, [b'0', b'0', b'0', b'6' | b'7', ..]);
    let letter_count = word
        .iter()
        .filter(|byte| byte.is_ascii_alphabetic())
        .count();
    let is_uuid = word.len() == 32 && b"13457".contains(&word[12]) && b"89ab".contains(&word[16]);
    let contains_card = || {
        (CARD_LENGTHS.flat_map(|length| word.windows(length)))
            .any(|window| window.iter().all(u8::is_ascii_digit) && is_valid_card(window))
    };
    let is_hexadecimal = (word.len() == 16 || word.len() >= 24) && letter_count > 1;
    is_sdk_id || is_uuid && letter_count > 0 || is_hexadecimal && !contains_card()
}

/// Matches Unix times from 2017 to 2039 in s, ms, µs and ns, which include generations, and times
/// such as `20270108041200`. No issuer has numbers of these lengths with these prefixes.
fn is_timestamp(digits: &[u8]) -> bool {
    match digits.len() {
        10 | 13 | 16 | 19 => matches!(digits, [b'1', b'5'..=b'9', ..] | [b'2', b'0' | b'1', ..]),
        14 | 17 => matches!(digits, [b'2', b'0', b'2' | b'3', _, b'0' | b'1', ..]),
        _ => false,
    }
}

/// Returns whether `group` follows the decimal point of a number.
fn is_fraction(text: &[u8], group: &Range<usize>) -> bool {
    let Some(before) = text[..group.start].strip_suffix(b".") else {
        return false;
    };
    let integer_length = before
        .iter()
        .rev()
        .take_while(|byte| byte.is_ascii_digit())
        .count();
    let (context, integer) = before.split_at(before.len() - integer_length);
    let (digits, after) = (&text[group.clone()], &text[group.end..]);
    let is_number =
        !(context.last()).is_some_and(|byte| byte.is_ascii_alphabetic() || *byte == b'.');
    // A card that was converted to a float is printed as `4.111111111111111e+15`.
    let is_card_as_float = matches!(integer, [b'2'..=b'9'])
        && matches!(
            after,
            [b'e' | b'E', b'+', b'1', b'2'..=b'8', ..] | [b'e' | b'E', b'1', b'2'..=b'8', ..]
        );
    // A float has at most 17 significant digits, so a longer number may be two fields.
    let fits_float = integer == b"0" || integer.len() + digits.len() <= 17;
    // Four digits may be the first group of a card.
    !integer.is_empty()
        && digits.len() != 4
        && !is_card_as_float
        && (is_number && fits_float || !is_valid_card(digits))
}

/// Checks the length, the first digit and the Luhn check digit of the digits in `text`.
fn is_valid_card(text: &[u8]) -> bool {
    let digits = text.iter().rev().filter(|byte| byte.is_ascii_digit());
    let weigh_digit = |(index, digit): (usize, &u8)| {
        let product = usize::from(digit - b'0') << (index % 2);
        product / 10 + product % 10
    };
    CARD_LENGTHS.contains(&digits.clone().count())
        && matches!(text[0], b'2'..=b'6' | b'8')
        && digits.enumerate().map(weigh_digit).sum::<usize>() % 10 == 0
}

/// Matches the start of `text`. In `template`, `d` is a decimal digit and `h` a hexadecimal one.
fn matches_template(text: &[u8], template: &[u8]) -> bool {
    text.len() >= template.len()
        && template
            .iter()
            .zip(text)
            .all(|(expected, byte)| match expected {
                b'd' => byte.is_ascii_digit(),
                b'h' => byte.is_ascii_hexdigit(),
                _ => expected == byte,
            })
}

fn count_leading(text: &[u8], is_match: fn(&u8) -> bool) -> usize {
    text.iter().take_while(|byte| is_match(byte)).count()
}
