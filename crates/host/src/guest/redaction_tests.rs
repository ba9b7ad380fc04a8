//! Properties of the redaction of card numbers.

use clonesafe_test_support::create_proptest_config;
use proptest::prelude::*;
use proptest::sample::select;
use serde_json::{Value, json};

use super::redaction::redact_card_numbers;

/// `@` stands for the value.
const CONTEXTS: &[&str] = &[
    "@",
    "value=@&next=1",
    "got @.",
    "order_@_retry",
    r#"{"value": "@"}"#,
    r#"{"value":@}"#,
    r#"{"text": "caf\u00e9 @\n"}"#,
    "Payment(value='@', amount=1250)",
    "m_1,@,12.50",
    "GET /v1/@/status",
    "2027-01-08 04:12:21.123456 @ 200",
    "2027-01-08 @ 2027-01-09",
    "1799381013 @ 1799381013123",
    "0.8231940012345678 @",
];
/// The value touches digits or hexadecimal letters, or is a part of a number.
const CARD_CONTEXTS: &[&str] = &[
    "card@declined",
    ";@=2712101000?",
    "@.0",
    "-@",
    "@ 12 27",
    r"\u00e9@",
    "No.@",
    "a%20@",
];
/// None of them has a run of 13 digits.
const OTHER_VALUE_PATTERNS: &[&str] = &[
    r"-?0\.[0-9]{1,12}",
    r"[1-9][0-9]{0,3}\.[0-9]{1,12}(e-[0-9]{2})?",
    r"1[78][0-9]{8}(\.[0-9]{6,9})?",
    r"2027-01-08[T ]04:12:21\.[0-9]{6}-0500",
    r"[0-9]{4}( - |_|  )2027-01-08 04:12:21",
    "[0-9]{8}(-[0-9]{3}a){3}-[0-9]{12}",
];
const GENERATION: u64 = 1_799_381_013_123_456;

fn redact_text(text: &str) -> String {
    redact_card_numbers(text.as_bytes(), false, Some(GENERATION))
}

fn append_check_digit(digits: &str) -> String {
    const DOUBLED: [u32; 10] = [0, 2, 4, 6, 8, 1, 3, 5, 7, 9];
    let values = digits.chars().rev().filter_map(|digit| digit.to_digit(10));
    let sum: u32 = (values.enumerate())
        .map(|(index, value)| [DOUBLED[value as usize], value][index % 2])
        .sum();
    format!("{digits}{}", sum * 9 % 10)
}

/// Returns whether `text` has 13 digits with at most one space or hyphen between two of them.
fn contains_digit_run(text: &str) -> bool {
    let mut digit_count = 0;
    (text.bytes().zip(text.bytes().skip(1).chain([0]))).any(|pair| {
        digit_count = match pair {
            (b'0'..=b'9', _) => digit_count + 1,
            (b' ' | b'-', b'0'..=b'9') => digit_count,
            _ => 0,
        };
        digit_count >= 13
    })
}

/// Has any check digit.
fn generate_card() -> impl Strategy<Value = String> {
    "4[0-9]{12}|(4[0-9]|5[1-5]|2[2-7]|35|6[025])[0-9]{14}([0-9]{3})?|(3[47]|1[0-9])[0-9]{13}|36[0-9]{12}"
}

fn group_digits(card: &str, separator: &str) -> String {
    let mut grouped = card.to_owned();
    let offsets: &[usize] = match card.len() {
        14 | 15 => &[10, 4],
        16 => &[12, 8, 4],
        19 => &[16, 12, 8, 4],
        _ => &[],
    };
    for offset in offsets {
        grouped.insert_str(*offset, separator);
    }
    grouped
}

fn generate_grouped_card() -> impl Strategy<Value = String> {
    let separators = select(
        &[
            "", "", " ", "-", " - ", "+", "%20", "_", "\u{a0}", "\u{202f}", "\u{2011}", r"\u2013",
        ][..],
    );
    (generate_card(), separators).prop_map(|(card, separator)| group_digits(&card, separator))
}

/// Returns JSON text, because a `Value` cannot hold every number or escape.
fn generate_json() -> impl Strategy<Value = String> {
    let scalar = prop_oneof![
        r"-?(0|[1-9][0-9]{0,24})(\.[0-9]{1,24})?([eE][+-]?[0-9]{1,2})?",
        r#""([0-9]{1,16}|[ .:,\[\]{}-]|\\["\\nt]|\\u00[0-9]{2}){0,12}""#,
        any::<Vec<char>>().prop_map(|text| json!(String::from_iter(text)).to_string()),
        generate_card(),
    ];
    scalar.prop_recursive(3, 16, 2, |inner| {
        (inner.clone(), inner, "[ \t\r]{0,2}", 0..3).prop_map(|(a, b, gap, kind)| match kind {
            0 => format!("[{gap}{a}{gap},{gap}{b}{gap}]"),
            1 => format!(r#"{{"a"{gap}:{gap}{a}{gap},"b":{b}}}"#),
            _ => json!(a).to_string(),
        })
    })
}

proptest! {
    #![proptest_config(create_proptest_config(4096))]

    #[test]
    fn card_number_is_removed_in_every_context(
        card in generate_grouped_card(),
        context in select([CONTEXTS, CARD_CONTEXTS].concat()),
    ) {
        let redacted = redact_text(&context.replace('@', &card)).replace('"', "");
        let context = context.replace('"', "");
        let (context_before, context_after) = context.split_once('@').unwrap();
        let (before, after) = redacted.split_once("[redacted]").expect(&redacted);
        assert!(context_before.starts_with(before) && context_after.ends_with(after), "{redacted}");
    }

    #[test]
    fn valid_card_number_is_removed_from_hexadecimal_records_and_dotted_fields(
        digits in "[45][0-9]{14}",
        context in select(&["5a08@5f24032712319f0702ff00", "@D271210100000000F", "10.0.0.1.@", "v1.@", "1250.@"][..]),
    ) {
        let redacted = redact_text(&context.replace('@', &append_check_digit(&digits)));
        assert!(!redacted.contains(&digits[..12]), "{redacted}");
    }

    #[test]
    fn valid_card_number_is_removed_if_its_last_group_resembles_a_timestamp(
        digits in "[2-68][0-9]{3,8}[ -](1[5-9]|2[01])[0-9]{7}",
    ) {
        let text = format!("pan {} end", append_check_digit(&digits));
        assert_eq!(redact_text(&text), "pan [redacted] end");
    }

    #[test]
    fn truncated_card_number_leaves_no_digit(card in generate_grouped_card(), length in 0..120usize) {
        let text = format!("pan {card}{}", "x".repeat(120));
        let redacted = redact_card_numbers(&text.as_bytes()[..length], true, None);
        assert!(!redacted.contains(|character: char| character.is_ascii_digit()), "{redacted}");
    }

    #[test]
    fn fractions_timestamps_and_ids_without_a_digit_run_are_unchanged(
        value in select(OTHER_VALUE_PATTERNS).prop_flat_map(|pattern| pattern),
        context in select(CONTEXTS),
    ) {
        let text = context.replace('@', &value);
        if !contains_digit_run(&text) {
            assert_eq!(redact_text(&text), text);
        }
    }

    #[test]
    fn no_digit_run_remains(
        text in r"([0-9]{1,14}|[ .:_a-f-]|0\.|0006|17|2027-01-08|%20|\\|\\u|\\u00|\\xa0){1,12}",
        is_truncated: bool,
    ) {
        let redacted = redact_card_numbers(text.as_bytes(), is_truncated, Some(GENERATION));
        assert!(!contains_digit_run(&redacted), "a run remains: {redacted}");
    }

    #[test]
    fn own_generation_and_ids_are_unchanged(
        generation in 1_500_000_000_000_000..2_200_000_000_000_000u64,
        counter in 0..100_000u32,
        random_digits in "[0-9]{7}[a-f][0-9]{8}",
    ) {
        let text = format!(
            "{generation} 200, w-{generation:016x}, {generation:016x}{counter:08x}, \
             {generation:016x}{counter:016x}{random_digits}"
        );
        let redacted = redact_card_numbers(text.as_bytes(), false, Some(generation));
        assert_eq!(redacted, text, "an own ID was changed");
    }

    #[test]
    fn card_number_beside_the_own_generation_is_removed(
        card in generate_grouped_card(),
        separator in "[ -]?",
        zeros in "0{0,16}",
    ) {
        for own in [GENERATION.to_string(), format!("{GENERATION:016x}{zeros}")] {
            for text in [format!("{own}{separator}{card}"), format!("{card}{separator}{own}")] {
                let redacted = redact_text(&text).replace(&GENERATION.to_string(), "");
                let redacted = redacted.replace(&format!("{GENERATION:016x}"), "");
                let has_digit = redacted.contains(|character| matches!(character, '1'..='9'));
                assert!(!has_digit, "a digit of the card number remains: {redacted}");
            }
        }
    }

    #[test]
    fn card_number_is_removed_between_any_digits_and_inside_any_format(
        digits in "[0-9]{13,19}",
        separator in select(&["", "", " ", "-"][..]),
        prefix in r"(0\.|1\.|10\.00|000[67]|1[5-9]|2027|20[0-9]{2}-0|ab|%20|\\u00e9)?[0-9]{0,5}",
        suffix in "[0-9]{0,8}(e-05|ab|-01-08|[0-9a-f]{1,16})?",
    ) {
        let card = group_digits(&digits, separator);
        let redacted = redact_text(&format!("{prefix}{card}{suffix}"));
        let (before, after) = redacted.split_once("[redacted]").expect(&redacted);
        assert!(
            prefix.starts_with(before.trim_matches('"'))
                && suffix.ends_with(after.rsplit(['"', ']']).next().unwrap()),
            "a digit of the card number remains: {redacted}"
        );
    }

    #[test]
    fn valid_card_number_in_a_record_is_redacted(
        digits in "[45][0-9]{14}",
        context in select(&["@", "trace_id=@", "sha256: @"][..]),
    ) {
        let card = append_check_digit(&digits);
        for record in ["1.@", "@0000000000000000", "@D27121010000000F", "5a08@5f2403271231", "1b2c3d4e@a1b2c3d4"] {
            let text = context.replace('@', &record.replace('@', &card));
            assert!(!redact_text(&text).contains(&card), "{text}");
        }
    }

    #[test]
    fn json_stays_valid(text in generate_json()) {
        serde_json::from_str::<Value>(&text).unwrap();
        let redacted = redact_text(&text);
        assert!(serde_json::from_str::<Value>(&redacted).is_ok(), "{redacted}");
    }
}

#[test]
fn redacted_json_number_becomes_a_string() {
    for (text, expected) in [
        (
            r#"INFO {"pan": 4111111111111111, "n": 1}"#,
            r#"INFO {"pan": "[redacted]", "n": 1}"#,
        ),
        (
            "[4111111111111111.0,4.111111111111111e+15]",
            r#"["[redacted]","[redacted]"]"#,
        ),
        (r#"  "pan": 4111111111111111,"#, r#"  "pan": "[redacted]","#),
        (
            r#""{\"pan\": 4111111111111111}""#,
            r#""{\"pan\": \"[redacted]\"}""#,
        ),
        // A secret that consists of digits has already been replaced.
        (r#"{"pin": [redacted]}"#, r#"{"pin": "[redacted]"}"#),
        ("pan: 4111.1111.1111.1111", "pan: [redacted]"),
    ] {
        assert_eq!(redact_text(text), expected);
    }
}

#[test]
fn card_number_with_a_single_dot_or_any_dash_or_space_is_removed() {
    let dotted_cards = [
        "4111.1111 1111 1111",
        "4111-1111.1111-1111",
        "3782 822463.10005",
    ];
    let separators = [
        "\u{ff0d}", r"\uff0d", "\u{1680}", "\u{205f}", "\u{301c}", "\u{fe63}",
    ];
    let cards = separators.map(|separator| group_digits("4111111111111111", separator));
    for card in cards.iter().map(String::as_str).chain(dotted_cards) {
        assert_eq!(redact_text(&format!("pan {card};")), "pan [redacted];");
    }
}

#[test]
fn card_number_in_a_fraction_a_timestamp_or_an_id_is_removed() {
    for (text, expected) in [
        ("paid 10.004111111111111111", "paid 10.[redacted]"),
        ("item 1.41111111111111112712", "item 1.[redacted]"),
        ("score 0.4111111111111111", "score 0.[redacted]"),
        ("id 000708404111111111111111", "id [redacted]"),
        ("time 1504111111111111111", "time [redacted]"),
        ("score 0.4111111111111112", "score 0.[redacted]"),
        (r#""\u4111111111111112""#, r#""[redacted]""#),
        (r#""\\u4111111111111112""#, r#""\\u[redacted]""#),
        (
            r#""\ud83d\ude004111111111111112""#,
            r#""\ud83d\ude00[redacted]""#,
        ),
        (
            "id 41111111-1111-1111-abcd-0123456789ab",
            "id [redacted]-abcd-0123456789ab",
        ),
    ] {
        assert_eq!(redact_text(text), expected);
    }
}
