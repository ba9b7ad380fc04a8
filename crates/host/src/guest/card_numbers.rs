//! Finds card numbers in text.
//!
//! A card number is any run of 13 or more digits, in one or more groups. Its check digit is ignored,
//! because a mistyped number is as sensitive as a valid one. Digits that have the format of something
//! else, such as a timestamp, a fraction or an ID, are exempt unless they contain a valid card number
//! at any offset.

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
const ESCAPE_TEMPLATES: [&[u8]; 4] = [br"\\", br"\uhhhh", br"\xa0", b"%20"];

/// Returns the disjoint byte ranges of the card numbers in `text`, in order.
pub fn find_card_numbers(text: &[u8]) -> Vec<Range<usize>> {
    let mut ranges = find_runs_without_format(text);
    ranges.extend(find_runs_with_valid_card(text));
    ranges.sort_by_key(|range| range.start);
    ranges.dedup_by(|next, previous| {
        let has_overlap = next.start <= previous.end;
        if has_overlap {
            previous.end = previous.end.max(next.end);
        }
        has_overlap
    });
    ranges
}

/// Returns each run of digits, with at most one space or hyphen between two of them, that contains a
/// valid card number. No format is exempt: `10.00<card>` is also a fraction.
fn find_runs_with_valid_card(text: &[u8]) -> Vec<Range<usize>> {
    let digit_indexes = Vec::from_iter((0..text.len()).filter(|&i| text[i].is_ascii_digit()));
    let runs =
        digit_indexes.chunk_by(|&left, &right| matches!(text[left + 1..right], [] | [b' ' | b'-']));
    runs.filter(|run| {
        (CARD_LENGTHS.flat_map(|length| run.windows(length)))
            .any(|window| is_valid_card(&text[window[0]..=window[window.len() - 1]]))
    })
    .filter_map(|run| {
        // An incomplete escape sequence would make JSON invalid.
        let start = run.iter().find(|&&index| !is_in_escape(text, index))?;
        Some(*start..run.last()? + 1)
    })
    .collect()
}

fn is_in_escape(text: &[u8], index: usize) -> bool {
    ESCAPE_TEMPLATES.iter().any(|template| {
        ((index + 1).saturating_sub(template.len())..index)
            .any(|start| matches_template(&text[start..], template))
    })
}

/// Returns the runs of a card's length that are no timestamp, fraction or ID, with any check digit.
fn find_runs_without_format(text: &[u8]) -> Vec<Range<usize>> {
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
    if let Some(escape) = ESCAPE_TEMPLATES
        .iter()
        .find(|escape| matches_template(rest, escape))
    {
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

fn is_hexadecimal_id(word: &[u8]) -> bool {
    // A generation is a time in microseconds.
    let is_sdk_id =
        matches!(word.len(), 16 | 24 | 48) && matches!(word, [b'0', b'0', b'0', b'6' | b'7', ..]);
    let letter_count = word
        .iter()
        .filter(|byte| byte.is_ascii_alphabetic())
        .count();
    is_sdk_id || (word.len() == 16 || word.len() >= 24) && letter_count > 1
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
    let integer = &before[before.len() - integer_length..];
    let (digits, after) = (&text[group.clone()], &text[group.end..]);
    // A card that was converted to a float is printed as `4.111111111111111e+15`.
    let is_card_as_float = matches!(integer, [b'2'..=b'9'])
        && matches!(
            after,
            [b'e' | b'E', b'+', b'1', b'2'..=b'8', ..] | [b'e' | b'E', b'1', b'2'..=b'8', ..]
        );
    // Four digits may be the first group of a card.
    !integer.is_empty() && digits.len() != 4 && !is_card_as_float
}

/// Checks the length, the prefix and the Luhn check digit of the digits in `text`.
fn is_valid_card(text: &[u8]) -> bool {
    let digits = text.iter().rev().filter(|byte| byte.is_ascii_digit());
    let weigh_digit = |(index, digit): (usize, &u8)| {
        let product = usize::from(digit - b'0') << (index % 2);
        product / 10 + product % 10
    };
    let digit_count = digits.clone().count();
    // UATP's numbers have 15 digits, and GPN's have 16. Most Unix times start with 1 too.
    let has_issuer = text[0] > b'1'
        || text[0] == b'1' && digit_count == 15
        || digit_count == 16 && text.starts_with(b"1946");
    CARD_LENGTHS.contains(&digit_count)
        && has_issuer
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
