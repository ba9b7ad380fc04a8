//! Parsing of request payloads, with errors that never quote the payload.

use serde::de::DeserializeOwned;
use serde_json::error::Category;
use serde_path_to_error::Segment;

/// Parses `payload`, or describes the first error by its field and the expected type. An empty
/// payload is `{}`.
pub(crate) fn parse_payload<T: DeserializeOwned>(payload: &[u8]) -> Result<T, String> {
    let payload = payload
        .strip_prefix("\u{feff}".as_bytes())
        .unwrap_or(payload);
    let payload = if payload.is_empty() { b"{}" } else { payload };
    serde_json::from_slice(payload).map_err(|error| match error.classify() {
        Category::Data => format!(
            "{}: {}",
            find_error_path::<T>(payload),
            describe_data_error(&error)
        ),
        // A syntax error has a fixed message and a position.
        _ => format!("the payload is not valid JSON: {error}"),
    })
}

/// Parses `payload` again, so that only a failed request pays for tracking the path.
fn find_error_path<T: DeserializeOwned>(payload: &[u8]) -> String {
    let mut deserializer = serde_json::Deserializer::from_slice(payload);
    let mut path = String::from("payload");
    if let Err(error) = serde_path_to_error::deserialize::<_, T>(&mut deserializer) {
        for segment in error.path() {
            path += &match segment {
                Segment::Seq { index } => format!("[{index}]"),
                Segment::Map { key } if is_field_name(key) => format!(".{key}"),
                _ => String::from(".*"),
            };
        }
    }
    path
}

/// A map key can be data, such as a card number. Only a key that reads like a field name is shown.
fn is_field_name(key: &str) -> bool {
    let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"_-".contains(&byte);
    key.len() <= 32
        && key.bytes().all(is_name_byte)
        && key.bytes().filter(u8::is_ascii_digit).count() <= 3
}

/// Keeps only the parts of serde's standard messages that come from the type, not from the input.
fn describe_data_error(error: &serde_json::Error) -> String {
    let message = error.to_string();
    let message = (message.rsplit_once(" at line ")).map_or(&*message, |(text, _)| text);
    if message.starts_with("missing field `") || message.starts_with("duplicate field `") {
        return message.to_owned();
    }
    let kind = [
        "invalid type",
        "invalid value",
        "invalid length",
        "unknown field",
        "unknown variant",
    ]
    .into_iter()
    .find(|kind| message.starts_with(kind));
    match (kind, message.rsplit_once(", expected ")) {
        (Some(kind), Some((_, expected))) if !expected.contains("there are no ") => {
            format!("{kind}, expected {expected}")
        }
        _ => String::from(kind.unwrap_or("invalid value")),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use serde::Deserialize;

    use super::*;

    const CARD_NUMBER: &str = "4111111111111111";

    #[derive(Debug, Default, Deserialize, PartialEq)]
    #[serde(deny_unknown_fields)]
    struct Payment {
        amount: u32,
        scheme: Option<Scheme>,
        limits: Option<BTreeMap<String, Vec<bool>>>,
        options: Option<NoOptions>,
        address: Option<std::net::IpAddr>,
    }

    #[derive(Debug, Deserialize, PartialEq)]
    enum Scheme {
        Visa,
    }

    #[derive(Debug, Deserialize, PartialEq)]
    #[serde(deny_unknown_fields)]
    struct NoOptions {}

    fn describe_error(payload: &str) -> String {
        parse_payload::<Payment>(payload.replace('#', CARD_NUMBER).as_bytes())
            .expect_err("an invalid payload")
    }

    #[test]
    fn error_names_the_field_and_the_cause_but_no_value() {
        for (payload, expected) in [
            ("{}", "payload: missing field `amount`"),
            ("", "payload: missing field `amount`"),
            (
                r##"{"amount": "#"}"##,
                "payload.amount: invalid type, expected u32",
            ),
            (
                r##"{"amount": #}"##,
                "payload.amount: invalid value, expected u32",
            ),
            (
                r##"{"scheme": "x, expected #"}"##,
                "payload.scheme: unknown variant, expected `Visa`",
            ),
            (
                r##"{"limits": {"#": [true, #]}}"##,
                "payload.limits.*[1]: invalid type, expected a boolean",
            ),
            (
                r##"{"options": {"x, expected #": 1}}"##,
                "payload.options.*: unknown field",
            ),
            (r##"{"address": "#"}"##, "payload.address: invalid value"),
        ] {
            assert_eq!(describe_error(payload), expected);
        }
    }

    #[test]
    fn no_sequence_of_tokens_is_quoted() {
        let tokens = r##"{ } [ ] : , # "#" "amount": "scheme": "limits": "options": "#":"##;
        let tokens: Vec<_> = tokens.split(' ').collect();
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..20_000 {
            let mut payload = String::from("{");
            payload.extend((0..random.usize(1..7)).filter_map(|_| random.choice(&tokens).copied()));
            let message = describe_error(&payload);
            assert!(!message.contains("41111"), "{payload}: {message}");
        }
    }

    #[test]
    fn float_keeps_every_digit() {
        for rate in (1..=1000).map(|index| 1.0 / (1.0 + f64::from(index) / 10_000.0)) {
            assert_eq!(parse_payload(rate.to_string().as_bytes()), Ok(rate));
        }
    }

    #[test]
    fn byte_order_mark_and_line_endings_are_ignored() {
        let payload = "\u{feff}{\"amount\": 0}\r\n";
        assert_eq!(parse_payload(payload.as_bytes()), Ok(Payment::default()));
    }
}
