//! Verifies and creates AWS Signature Version 4 in the `Authorization` header.

use std::fmt::Display;
use std::time::{Duration, SystemTime};

use aws_lc_rs::digest::{Digest, SHA256, digest};
use aws_lc_rs::hmac;
use axum::http::request::Parts;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, percent_encode};

pub const SIGNATURE_SCHEME: &str = "AWS4-HMAC-SHA256";
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(5 * 60);
const QUERY_ESCAPES: &AsciiSet = &NON_ALPHANUMERIC
    .remove(b'-')
    .remove(b'.')
    .remove(b'_')
    .remove(b'~');
const PATH_ESCAPES: &AsciiSet = &QUERY_ESCAPES.remove(b'/');
/// These change what a request does, so each must be signed if it is present.
const PROTECTED_HEADERS: [&str; 7] = [
    "clonesafe-delay-seconds",
    "host",
    "idempotency-key",
    "x-amz-date",
    "x-amz-durable-execution-name",
    "x-amz-invocation-type",
    "x-amz-log-type",
];

pub struct Signature<'a> {
    pub access_key_id: &'a str,
    content: SignedContent<'a>,
    signed_at: SystemTime,
    tag: [u8; 32],
}

struct SignedContent<'a> {
    request: &'a Parts,
    /// `DATE/REGION/SERVICE/aws4_request`, with any region.
    scope: &'a str,
    signed_headers: &'a str,
    timestamp: &'a str,
}

impl<'a> Signature<'a> {
    /// `parameters` is the header's value after the scheme. An error is a message for the client.
    pub fn parse_request(parameters: &'a str, request: &'a Parts) -> Result<Self, String> {
        let find_parameter = |prefix| {
            let mut values = parameters
                .split(',')
                .filter_map(|text| text.trim().strip_prefix(prefix));
            values
                .next()
                .ok_or_else(|| format!("the Authorization header lacks {prefix}"))
        };
        let (access_key_id, scope) = find_parameter("Credential=")?
            .split_once('/')
            .unwrap_or_default();
        let signed_headers = find_parameter("SignedHeaders=")?;
        let tag = hex::FromHex::from_hex(find_parameter("Signature=")?);
        let timestamp = request.headers.get("x-amz-date");
        let timestamp = timestamp
            .and_then(|value| value.to_str().ok())
            .unwrap_or_default();
        let signed_at = parse_timestamp(timestamp).ok_or("X-Amz-Date must be YYYYMMDDTHHMMSSZ")?;
        let fields: Vec<_> = scope.split('/').collect();
        if !matches!(fields[..], [date, _, "lambda", "aws4_request"] if date == &timestamp[..8]) {
            return Err(
                "the credential scope must be DATE/REGION/lambda/aws4_request, with the \
                        date of X-Amz-Date"
                    .to_owned(),
            );
        }
        // Strict order excludes repeats, with which a short header would expand to gigabytes.
        if !signed_headers
            .split(';')
            .is_sorted_by(|left, right| left < right)
            || signed_headers.bytes().any(|byte| byte.is_ascii_uppercase())
        {
            return Err("SignedHeaders must be distinct, sorted and in lowercase".to_owned());
        }
        for name in PROTECTED_HEADERS {
            if request.headers.contains_key(name)
                && !signed_headers.split(';').any(|signed| signed == name)
            {
                return Err(format!("SignedHeaders must include {name}"));
            }
        }
        Ok(Self {
            access_key_id,
            content: SignedContent {
                request,
                scope,
                signed_headers,
                timestamp,
            },
            signed_at,
            tag: tag.map_err(|_| "Signature must be 64 hexadecimal digits")?,
        })
    }

    pub fn is_current(&self, now: SystemTime) -> bool {
        let skew = now.duration_since(self.signed_at);
        skew.unwrap_or_else(|error| error.duration()) <= MAX_CLOCK_SKEW
    }

    /// Compares in constant time. `payload_hash` is the SHA-256 hash of the received body.
    pub fn matches_request(&self, secret: &[u8], payload_hash: Digest) -> bool {
        // Every service but S3 encodes the encoded path again.
        let path = percent_encode(self.content.request.uri.path().as_bytes(), PATH_ESCAPES);
        let (key, text) = self
            .content
            .prepare_signing(secret, path, &hex::encode(payload_hash));
        hmac::verify(&key, text.as_bytes(), &self.tag).is_ok()
    }
}

/// Returns the `Authorization` header for `request`, which has `Host`, `X-Amz-Content-Sha256`, and
/// `timestamp` as `X-Amz-Date`.
pub fn sign_s3_request(
    request: &Parts,
    access_key_id: &str,
    secret: &str,
    region: &str,
    timestamp: &str,
) -> String {
    let mut names = Vec::from_iter(request.headers.keys().map(|name| name.as_str()));
    names.retain(|name| *name == "host" || name.starts_with("x-amz-"));
    names.sort_unstable();
    let (scope, signed_headers) = (
        &format!("{timestamp:.8}/{region}/s3/aws4_request"),
        &names.join(";"),
    );
    let payload_hash = request.headers.get("x-amz-content-sha256");
    let payload_hash = payload_hash
        .and_then(|value| value.to_str().ok())
        .unwrap_or_default();
    let content = SignedContent {
        request,
        scope,
        signed_headers,
        timestamp,
    };
    let (key, text) = content.prepare_signing(secret.as_bytes(), request.uri.path(), payload_hash);
    format!(
        "{SIGNATURE_SCHEME} Credential={access_key_id}/{scope}, SignedHeaders={signed_headers}, Signature={}",
        hex::encode(hmac::sign(&key, text.as_bytes()))
    )
}

impl SignedContent<'_> {
    /// Returns the signing key and the text to sign.
    fn prepare_signing(
        &self,
        secret: &[u8],
        path: impl Display,
        payload_hash: &str,
    ) -> (hmac::Key, String) {
        let mut key = hmac::Key::new(hmac::HMAC_SHA256, &[b"AWS4", secret].concat());
        for field in self.scope.split('/') {
            key = hmac::Key::new(
                hmac::HMAC_SHA256,
                hmac::sign(&key, field.as_bytes()).as_ref(),
            );
        }
        let request_hash = hex::encode(digest(
            &SHA256,
            &self.build_canonical_request(path, payload_hash),
        ));
        let text = [SIGNATURE_SCHEME, self.timestamp, self.scope, &request_hash].join("\n");
        (key, text)
    }

    fn build_canonical_request(&self, path: impl Display, payload_hash: &str) -> Vec<u8> {
        let Parts {
            method,
            uri,
            headers,
            ..
        } = self.request;
        let query = normalize_query(uri.query().unwrap_or_default());
        let mut text = format!("{method}\n{path}\n{query}\n").into_bytes();
        for name in self.signed_headers.split(';') {
            let values = headers.get_all(name).into_iter().map(|value| {
                let words = value.as_bytes().split(u8::is_ascii_whitespace);
                Vec::from_iter(words.filter(|word| !word.is_empty())).join(&b' ')
            });
            text.extend(
                [
                    name.as_bytes(),
                    b":",
                    &Vec::from_iter(values).join(&b','),
                    b"\n",
                ]
                .concat(),
            );
        }
        text.extend(format!("\n{}\n{payload_hash}", self.signed_headers).bytes());
        text
    }
}

fn normalize_query(query: &str) -> String {
    // Handlers and management routes get `+` as a space.
    let query = query.replace('+', "%20");
    let encode =
        |text| percent_encode(&Vec::from_iter(percent_decode_str(text)), QUERY_ESCAPES).to_string();
    let pairs = query
        .split('&')
        .filter(|pair| !pair.is_empty())
        .map(|pair| {
            let (name, value) = pair.split_once('=').unwrap_or((pair, ""));
            [encode(name), encode(value)]
        });
    let mut pairs = Vec::from_iter(pairs);
    pairs.sort();
    Vec::from_iter(pairs.iter().map(|pair| pair.join("="))).join("&")
}

/// Returns `time` in the format of `X-Amz-Date`.
pub fn format_timestamp(time: SystemTime) -> String {
    humantime::format_rfc3339_seconds(time)
        .to_string()
        .replace(['-', ':'], "")
}

/// Inserts the separators that make ISO 8601's basic format RFC 3339.
fn parse_timestamp(text: &str) -> Option<SystemTime> {
    if text.len() != 16 || !text.is_ascii() {
        return None;
    }
    let mut text = text.to_owned();
    for (index, separator) in [(13, ':'), (11, ':'), (6, '-'), (4, '-')] {
        text.insert(index, separator);
    }
    humantime::parse_rfc3339(&text).ok()
}

#[cfg(test)]
mod tests {
    use axum::http::Request;
    use clonesafe_test_support::create_proptest_config;
    use proptest::prelude::*;

    use super::*;

    /// botocore computed this signature for the request below, the secret "secret" and the body "{}".
    const PARAMETERS: &str = "Credential=ID/20270107/local/lambda/aws4_request, \
        SignedHeaders=host;x-amz-date;x-amz-log-type, \
        Signature=50fcd454054057e7a1202089f592e0ed42845e6c63fde7d8b0ebe47f443a84f0";

    fn build_request() -> Parts {
        let request = Request::post("/functions/a%3A1?b=%24x&a=1")
            .header("host", "gateway:9000")
            .header("x-amz-date", "20270107T120000Z")
            .header("x-amz-log-type", "two   words");
        request.body(()).unwrap().into_parts().0
    }

    fn is_accepted(parameters: &str, request: &Parts) -> bool {
        let signature = Signature::parse_request(parameters, request);
        signature
            .is_ok_and(|signature| signature.matches_request(b"secret", digest(&SHA256, b"{}")))
    }

    #[test]
    fn signature_covers_the_request_and_its_time() {
        let request = build_request();
        let signature = Signature::parse_request(PARAMETERS, &request).unwrap();
        assert!(signature.matches_request(b"secret", digest(&SHA256, b"{}")));
        assert!(!signature.matches_request(b"secret", digest(&SHA256, b"[]")));
        let signed_at = humantime::parse_rfc3339("2027-01-07T12:00:00Z").unwrap();
        for (skew_s, expected) in [(300, true), (301, false)] {
            let skew = Duration::from_secs(skew_s);
            assert_eq!(signature.is_current(signed_at + skew), expected);
            assert_eq!(signature.is_current(signed_at - skew), expected);
        }
        for name in PROTECTED_HEADERS {
            let mut request = build_request();
            request
                .headers
                .insert(name, "20270107T120001Z".parse().unwrap());
            assert!(!is_accepted(PARAMETERS, &request), "{name}");
        }
        for (original, replacement) in [
            ("lambda", "s3"),
            ("20270107/", "20270106/"),
            ("host;", "host;host;"),
        ] {
            assert!(
                Signature::parse_request(&PARAMETERS.replace(original, replacement), &request)
                    .is_err()
            );
        }
    }

    #[test]
    fn unsigned_delay_is_refused() {
        let mut request = build_request();
        (request.headers).insert("clonesafe-delay-seconds", 7_776_000.into());
        assert!(!is_accepted(PARAMETERS, &request));
    }

    #[test]
    fn plus_in_a_query_is_signed_as_a_space() {
        assert_eq!(
            normalize_query("phone=%2B64&name=Ana+Lee"),
            "name=Ana%20Lee&phone=%2B64"
        );
    }

    proptest! {
        #![proptest_config(create_proptest_config(256))]

        #[test]
        fn changed_parameters_are_refused(index in "Credential=ID".len()..PARAMETERS.len(), text in "[!-+--~]{1,3}") {
            let mut parameters = PARAMETERS.to_owned();
            parameters.replace_range(index..=index, &text);
            let remove_key_id = |text: &str| text.to_lowercase().split_once('/').map(|(_, rest)| rest.to_owned());
            prop_assume!(remove_key_id(&parameters) != remove_key_id(PARAMETERS));
            prop_assert!(!is_accepted(&parameters, &build_request()));
        }

        #[test]
        fn any_timestamp_is_parsed_without_a_panic(text in "[0-9TZé]{14,17}|[0-9]{8}T[0-9]{6}Z") {
            parse_timestamp(&text);
        }
    }
}
