//! Finds card numbers in text.
//!
//! A card number is any run of 13 or more digits, in one or more groups. Its check digit is ignored,
//! because a mistyped number is as sensitive as a valid one. Digits that belong to something else,
//! such as a timestamp, a fraction or an ID, are not part of a run.

use std::ops::{Range, RangeInclusive};

const CARD_LENGTHS: RangeInclusive<usize> = 13..=19;
/// These join groups of a card's usual sizes. One space or hyphen joins groups of any size.
const GROUP_SEPARATORS: [&str; 9] = ["  ", " - ", ".", "_", "+", "%20", "\t", "\\t", "\\xa0"];
/// Unicode's spaces and dashes, which also join such groups, as characters or as `\u` escapes.
const SEPARATOR_CODE_POINTS: [RangeInclusive<u32>; 5] = [
    0xa0..=0xa0,
    0x2000..=0x2015,
    0x202f..=0x202f,
    0x2212..=0x2212,
    0x3000..=0x3000,
];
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
        || has_card_sizes && !is_decimal_point && str::from_utf8(gap).is_ok_and(is_group_separator)
}

fn is_group_separator(gap: &str) -> bool {
    let code_point = match gap.strip_prefix(r"\u") {
        Some(digits) => u32::from_str_radix(digits, 16).ok(),
        None => gap.parse::<char>().ok().map(u32::from),
    };
    let is_listed =
        |code_point| (SEPARATOR_CODE_POINTS.iter()).any(|range| range.contains(&code_point));
    GROUP_SEPARATORS.contains(&gap) || code_point.is_some_and(is_listed)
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
    is_hexadecimal_id(word).then_some(word.len())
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
    let contains_card = || {
        (CARD_LENGTHS.flat_map(|length| word.windows(length)))
            .any(|window| window.iter().all(u8::is_ascii_digit) && is_valid_card(window))
    };
    let is_hexadecimal = (word.len() == 16 || word.len() >= 24) && letter_count > 1;
    is_sdk_id || is_hexadecimal && !contains_card()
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
    // After any other integer, the dot may separate two fields.
    let is_below_one = is_number && integer == b"0";
    // Four digits may be the first group of a card.
    !integer.is_empty()
        && digits.len() != 4
        && !is_card_as_float
        && (is_below_one || !is_valid_card(digits))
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
