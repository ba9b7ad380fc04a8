//! A handler's response to an HTTP route, in the format of Lambda's function URLs.
//!
//! The host parses it before the commit, so the gateway can send every response that is stored.

use std::collections::BTreeMap;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use serde_json::{Map, Value, json};

use crate::limits::MAX_RESPONSE_BYTES;

/// Bounds the memory of the parsed headers, and keeps their count below the limit of [`HeaderMap`].
const MAX_HEADER_BYTES: usize = 64 * 1024;

/// A decline commits by default, so that its retry cannot become a charge.
pub const DECLINE_STATUS: u32 = 402;
/// Ends the JSON prelude of a streamed response.
const PRELUDE_DELIMITER: [u8; 8] = [0; 8];

/// No message quotes the response.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidResponse {
    #[error("the response is not valid JSON, or repeats a member")]
    Syntax,
    #[error("the response's `{0}` must be {1}")]
    Member(&'static str, &'static str),
    #[error("a header or cookie of the response has an invalid name or value")]
    Header,
    #[error("the response's headers and cookies exceed {MAX_HEADER_BYTES} bytes")]
    HeadersTooLarge,
    #[error("the streamed response exceeds {MAX_RESPONSE_BYTES} bytes with its body in Base64")]
    StreamTooLarge,
}

#[derive(Debug)]
pub struct HttpResponse {
    pub status: StatusCode,
    pub headers: HeaderMap,
    pub body: Bytes,
}

#[derive(Default, serde::Deserialize)]
#[serde(rename_all = "camelCase", bound = "'de: 'a")]
struct Members<'a> {
    status_code: Option<&'a RawValue>,
    headers: Option<&'a RawValue>,
    multi_value_headers: Option<&'a RawValue>,
    cookies: Option<&'a RawValue>,
    body: Option<&'a RawValue>,
    is_base64_encoded: Option<&'a RawValue>,
}

impl HttpResponse {
    pub fn create_json_response(status: StatusCode, body: Bytes) -> Self {
        let content_type = HeaderValue::from_static("application/json");
        Self {
            status,
            headers: HeaderMap::from_iter([(http::header::CONTENT_TYPE, content_type)]),
            body,
        }
    }

    /// JSON without a `statusCode` is the body of a response with status 200.
    pub fn parse_json(json: &[u8]) -> Result<Self, InvalidResponse> {
        let members = match json.trim_ascii_start().first() {
            Some(b'{') => serde_json::from_slice(json),
            _ => serde_json::from_slice::<&RawValue>(json).map(|_| Members::default()),
        };
        let members = members.or(Err(InvalidResponse::Syntax))?;
        let Some(status) = members.status_code else {
            let body = Bytes::copy_from_slice(json);
            return Ok(Self::create_json_response(StatusCode::OK, body));
        };
        let status = parse_status(status.get().as_bytes())
            .filter(|status| (200..600).contains(status))
            .and_then(|status| StatusCode::from_u16(status.try_into().ok()?).ok())
            .ok_or(InvalidResponse::Member("statusCode", "from 200 to 599"))?;
        let text: String = parse_member(members.body, "body", "a string")?;
        let body = match parse_member(members.is_base64_encoded, "isBase64Encoded", "a boolean")? {
            true => {
                (BASE64_STANDARD.decode(text)).or(Err(InvalidResponse::Member("body", "Base64")))?
            }
            false => text.into_bytes(),
        };
        Ok(Self {
            status,
            headers: members.parse_headers()?,
            body: body.into(),
        })
    }
}

impl Members<'_> {
    fn parse_headers(&self) -> Result<HeaderMap, InvalidResponse> {
        type Values = Vec<Box<RawValue>>;
        let members = [self.headers, self.multi_value_headers, self.cookies];
        if members
            .iter()
            .flatten()
            .map(|json| json.get().len())
            .sum::<usize>()
            > MAX_HEADER_BYTES
        {
            return Err(InvalidResponse::HeadersTooLarge);
        }
        let single_values: BTreeMap<String, Option<Box<RawValue>>> =
            parse_member(self.headers, "headers", "an object")?;
        let multiple_values: BTreeMap<String, Values> = parse_member(
            self.multi_value_headers,
            "multiValueHeaders",
            "an object of arrays",
        )?;
        let cookies: Values = parse_member(self.cookies, "cookies", "an array")?;

        let mut headers = HeaderMap::new();
        for (name, values) in multiple_values
            .into_iter()
            .chain([("set-cookie".to_owned(), cookies)])
        {
            let name = HeaderName::try_from(name).or(Err(InvalidResponse::Header))?;
            for value in values {
                headers.append(&name, parse_header_value(&value)?);
            }
        }
        for (name, value) in single_values {
            let name = HeaderName::try_from(name).or(Err(InvalidResponse::Header))?;
            // Some adapters repeat a header in both members.
            if let Some(value) = value.as_deref().map(parse_header_value).transpose()?
                && !headers.get_all(&name).iter().any(|other| *other == value)
            {
                headers.append(name, value);
            }
        }
        Ok(headers)
    }
}

/// After 307 or 308 the client repeats its request with the same key and another path.
pub fn can_discard_status(status: u32) -> bool {
    matches!(status, 307 | 308 | 400..600)
}

/// Returns the JSON for [`HttpResponse::parse_json`], or `None` if `response` has no prelude.
pub fn convert_streamed_response(response: &[u8]) -> Result<Option<Bytes>, InvalidResponse> {
    let mut windows = (response.windows(PRELUDE_DELIMITER.len())).take(MAX_HEADER_BYTES);
    let Some(length) = windows.position(|window| window == PRELUDE_DELIMITER) else {
        return Ok(None);
    };
    let members: Members =
        serde_json::from_slice(&response[..length]).or(Err(InvalidResponse::Syntax))?;
    let headers: Map<String, Value> = parse_member(members.headers, "headers", "an object")?;
    let (multiple_values, single_values): (Map<_, _>, Map<_, _>) =
        headers.into_iter().partition(|(_, value)| value.is_array());
    let status: Option<Value> = parse_member(members.status_code, "statusCode", "a number")?;
    let cookies: Vec<String> = parse_member(members.cookies, "cookies", "an array of strings")?;
    let json = json!({
        "statusCode": status.unwrap_or(200.into()),
        "headers": single_values,
        "multiValueHeaders": multiple_values,
        "cookies": cookies,
        "body": BASE64_STANDARD.encode(&response[length + PRELUDE_DELIMITER.len()..]),
        "isBase64Encoded": true,
    });
    Some(json.to_string())
        .filter(|text| text.len() <= MAX_RESPONSE_BYTES)
        .map(|text| Some(text.into()))
        .ok_or(InvalidResponse::StreamTooLarge)
}

/// Adapters write `500`, `500.0`, `"500"` or `"500 Internal Server Error"`.
pub fn parse_status(json: &[u8]) -> Option<u32> {
    let text = str::from_utf8(json).ok()?.trim_matches('"');
    text.split([' ', '.']).next()?.parse().ok()
}

fn parse_member<T: DeserializeOwned + Default>(
    json: Option<&RawValue>,
    name: &'static str,
    expected: &'static str,
) -> Result<T, InvalidResponse> {
    json.map_or(Ok(T::default()), |json| serde_json::from_str(json.get()))
        .or(Err(InvalidResponse::Member(name, expected)))
}

/// A number or a boolean counts as its text. Text is sent as UTF-8.
fn parse_header_value(json: &RawValue) -> Result<HeaderValue, InvalidResponse> {
    let text = match json.get() {
        text if text.starts_with(['"', '[', '{', 'n']) => serde_json::from_str(text).ok(),
        text => Some(text.to_owned()),
    };
    text.and_then(|text: String| HeaderValue::from_bytes(text.as_bytes()).ok())
        .ok_or(InvalidResponse::Header)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn headers_of_all_members_are_merged() {
        let json = br#"{"statusCode": "201", "headers": {"A": "1", "b": 2, "c": null}, "cookies": ["x=1", "y=2"],
            "multiValueHeaders": {"a": ["1", "3"]}, "body": "AP8=", "isBase64Encoded": true}"#;
        let response = HttpResponse::parse_json(json).unwrap();
        let list_values = |name| Vec::from_iter(response.headers.get_all(name));
        assert_eq!(list_values("a"), ["1", "3"]);
        assert_eq!(list_values("b"), ["2"]);
        assert_eq!(list_values("set-cookie"), ["x=1", "y=2"]);
        assert_eq!(response.headers.len(), 5);
        assert_eq!(
            (response.status.as_u16(), &*response.body),
            (201, &[0, 255][..])
        );
    }

    #[test]
    fn header_value_is_utf8() {
        let json = r#"{"statusCode": 200, "headers": {"a": "Müller"}}"#;
        let response = HttpResponse::parse_json(json.as_bytes()).unwrap();
        assert_eq!(response.headers["a"].as_bytes(), "Müller".as_bytes());
    }

    #[test]
    fn streamed_response_keeps_its_headers_and_binary_body() {
        let prelude = br#"{"headers": {"a": "1", "b": ["2", "3"]}, "cookies": ["x=1"]}"#;
        let convert_body = |body: &[u8]| {
            convert_streamed_response(&[prelude, &PRELUDE_DELIMITER[..], body].concat())
        };
        let response =
            HttpResponse::parse_json(&convert_body(&[0, 255]).unwrap().unwrap()).unwrap();
        assert_eq!(response.status, 200);
        assert_eq!(
            (response.headers.len(), &*response.body),
            (4, &[0, 255][..])
        );
        let result = convert_body(&vec![0; MAX_RESPONSE_BYTES / 4 * 3]);
        assert_eq!(result, Err(InvalidResponse::StreamTooLarge));
        assert_eq!(convert_streamed_response(prelude), Ok(None));
    }

    #[test]
    fn json_without_a_status_is_the_body() {
        for json in [
            "null",
            "[201]",
            r#""text""#,
            r#" {"body": 1, "headers": 2}"#,
        ] {
            let response = HttpResponse::parse_json(json.as_bytes()).unwrap();
            assert_eq!(
                (response.status, response.body),
                (StatusCode::OK, json.into())
            );
        }
    }

    #[test]
    fn invalid_response_is_refused_with_its_cause() {
        let large_cookie = format!(r#"200, "cookies": ["{}"]"#, "x".repeat(MAX_HEADER_BYTES));
        for (members, expected) in [
            ("101", "statusCode"),
            ("600", "statusCode"),
            ("NaN", "not valid JSON"),
            (r#"200, "statusCode": 500"#, "repeats a member"),
            (r#"200, "body": {}"#, "a string"),
            (r#"200, "body": "?", "isBase64Encoded": true"#, "Base64"),
            (
                r#"200, "headers": {"a": "1\r\nb: 2"}"#,
                "invalid name or value",
            ),
            (r#"200, "headers": {"a b": "1"}"#, "invalid name or value"),
            (r#"200, "headers": {"a": {}}"#, "invalid name or value"),
            (&large_cookie, "exceed"),
        ] {
            let json = format!(r#"{{"statusCode": {members}}}"#);
            let error = HttpResponse::parse_json(json.as_bytes()).unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}
