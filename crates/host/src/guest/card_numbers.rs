//! Finds card numbers in text.
//!
//! A card number is any run of 13 or more digits, in one or more groups. Its check digit is ignored,
//! because a mistyped number is as sensitive as a valid one. No format is exempt, since a fraction, a
//! time or an ID can hold any digits. Only the digits that the host itself gave the worker do not count.

use std::ops::Range;

const MIN_CARD_DIGIT_COUNT: usize = 13;
/// The width of the zero-padded counter that follows the generation in an SDK's ID.
const MAX_COUNTER_DIGIT_COUNT: usize = 16;
/// These join groups of a card's usual sizes. One space or hyphen joins groups of any size.
const GROUP_SEPARATORS: [&str; 9] = ["  ", " - ", ".", "_", "+", "%20", "\t", "\\t", "\\xa0"];
/// Unicode's spaces (Zs) and dashes (Pd), the minus sign and the mark that Japanese keyboards type for
/// a dash. They also join such groups, as characters or as `\u` escapes.
const SEPARATOR_CHARACTERS: &str = "\u{a0}\u{1680}\u{2000}\u{2001}\u{2002}\u{2003}\u{2004}\u{2005}\
    \u{2006}\u{2007}\u{2008}\u{2009}\u{200a}\u{200b}\u{200c}\u{200d}\u{200e}\u{200f}\u{202f}\u{205f}\
    \u{3000}\u{58a}\u{5be}\u{1400}\u{1806}\u{2010}\u{2011}\u{2012}\u{2013}\u{2014}\u{2015}\u{2e17}\
    \u{2e1a}\u{2e3a}\u{2e3b}\u{2e40}\u{2e5d}\u{301c}\u{3030}\u{30a0}\u{fe31}\u{fe32}\u{fe58}\u{fe63}\
    \u{ff0d}\u{10d6e}\u{10ead}\u{2212}\u{30fc}";
/// Their digits belong to no group, so that the separator beside them joins nothing.
const SKIPPED_TEMPLATES: [&[u8]; 6] = [
    br"\\",
    br"\uhhhh",
    br"\xa0",
    b"%20",
    b"20dd-0d-dd",
    b"20dd-1d-dd",
];

/// Returns the disjoint byte ranges of the card numbers in `text`, in order. `generation` is that
/// of the worker that wrote `text`.
pub fn find_card_numbers(text: &str, generation: Option<u64>) -> Vec<Range<usize>> {
    let mut bytes = text.as_bytes().to_vec();
    for range in generation
        .iter()
        .flat_map(|&generation| find_own_digits(text, generation))
    {
        bytes[range].fill(b'x');
    }
    let mut ranges = find_digit_runs(&bytes);
    ranges.extend(find_separated_groups(&bytes));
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

/// Returns the ranges of `generation` in decimal and in hexadecimal, the latter with the zeros that
/// follow it in the SDKs' IDs and nonces. They tell nothing that the log record's worker ID does not.
fn find_own_digits(text: &str, generation: u64) -> Vec<Range<usize>> {
    let (decimal, hexadecimal) = (generation.to_string(), format!("{generation:016x}"));
    // A generation is a time in µs. A short number would also match parts of card numbers.
    if decimal.len() < MIN_CARD_DIGIT_COUNT {
        return Vec::new();
    }
    let mut ranges = Vec::new();
    for (digits, max_zero_count) in [(&decimal, 0), (&hexadecimal, MAX_COUNTER_DIGIT_COUNT)] {
        for (start, _) in text.match_indices(digits) {
            let end = start + digits.len();
            let zero_count = count_leading(&text.as_bytes()[end..], |byte| *byte == b'0');
            ranges.push(start..end + zero_count.min(max_zero_count));
        }
    }
    ranges
}

/// Returns each run of a card's length with at most one space or hyphen between two digits.
fn find_digit_runs(text: &[u8]) -> Vec<Range<usize>> {
    let digit_indexes = Vec::from_iter((0..text.len()).filter(|&i| text[i].is_ascii_digit()));
    let runs =
        digit_indexes.chunk_by(|&left, &right| matches!(text[left + 1..right], [] | [b' ' | b'-']));
    runs.filter(|run| run.len() >= MIN_CARD_DIGIT_COUNT)
        .map(|run| {
            // An incomplete escape would make JSON invalid. One with a letter may be half of a
            // surrogate pair, so it stays.
            let start = match find_unicode_escape(text, run[0]) {
                Some(escape) if escape.start + br"\u".len() == run[0] => escape.start,
                Some(escape) => escape.end,
                None => run[0],
            };
            start..run[run.len() - 1] + 1
        })
        .collect()
}

/// Returns the range of the `\u` escape that includes the digit at `index`.
fn find_unicode_escape(text: &[u8], index: usize) -> Option<Range<usize>> {
    const TEMPLATE: &[u8] = br"\uhhhh";
    let start = ((index + 1).saturating_sub(TEMPLATE.len())..index)
        .find(|&start| matches_template(&text[start..], TEMPLATE))?;
    let backslashes = text[..start]
        .iter()
        .rev()
        .take_while(|byte| **byte == b'\\');
    // After an odd number, the backslash is itself escaped.
    (backslashes.count() % 2 == 0).then_some(start..start + TEMPLATE.len())
}

/// Returns the runs of a card's length whose groups may also have other separators.
fn find_separated_groups(text: &[u8]) -> Vec<Range<usize>> {
    let mut runs: Vec<(Range<usize>, usize)> = Vec::new();
    let (mut index, mut groups) = (0, Vec::new());
    while index < text.len() {
        let is_skipped = |template: &&&[u8]| matches_template(&text[index..], template);
        if let Some(template) = SKIPPED_TEMPLATES.iter().find(is_skipped) {
            index += template.len();
            continue;
        }
        let group = index..index + count_leading(&text[index..], u8::is_ascii_digit);
        index = group.end.max(index + 1);
        if group.is_empty() {
            continue;
        }
        let is_joined = (groups.last()).is_some_and(|previous| are_joined(text, previous, &group));
        match runs.last_mut().filter(|_| is_joined) {
            Some((range, digit_count)) => {
                range.end = group.end;
                *digit_count += group.len();
            }
            None => runs.push((group.clone(), group.len())),
        }
        groups.push(group);
    }
    runs.retain(|(_, digit_count)| *digit_count >= MIN_CARD_DIGIT_COUNT);
    let layouts = groups.windows(3).chain(groups.windows(4));
    let layouts = layouts.filter(|groups| has_card_layout(text, groups));
    let ranges = layouts.map(|groups| groups[0].start..groups[groups.len() - 1].end);
    ranges.chain(runs.into_iter().map(|run| run.0)).collect()
}

/// In a whole card's groups, even a single dot is a separator.
fn has_card_layout(text: &[u8], groups: &[Range<usize>]) -> bool {
    let has_separator = |pair: &[Range<usize>]| {
        &text[pair[0].end..pair[1].start] == b"." || are_joined(text, &pair[0], &pair[1])
    };
    let sizes = Vec::from_iter(groups.iter().map(Range::len));
    matches!(sizes[..], [4, 4, 4, 1..=4] | [4, 6, 4 | 5]) && groups.windows(2).all(has_separator)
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
    let character = match gap.strip_prefix(r"\u") {
        Some(digits) => u32::from_str_radix(digits, 16)
            .ok()
            .and_then(char::from_u32),
        None => gap.parse().ok(),
    };
    GROUP_SEPARATORS.contains(&gap) || character.is_some_and(|c| SEPARATOR_CHARACTERS.contains(c))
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
