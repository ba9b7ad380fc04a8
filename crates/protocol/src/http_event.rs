//! The event of an HTTP route, in the format of Lambda's function URLs.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::SystemTime;

use base64::prelude::{BASE64_STANDARD, Engine};
use http::header::{CONTENT_TYPE, COOKIE, HOST, HeaderValue};
use http::request::{Parts, Request};
use serde_json::json;

use crate::limits::MAX_PAYLOAD_BYTES;

/// The largest body of a route's request. Its encoding fits into a payload.
pub const MAX_ROUTE_BODY_BYTES: usize = 4 * 1024 * 1024;
const CREDENTIAL_HEADERS: [&str; 3] = [
    "authorization",
    "proxy-authorization",
    "x-amz-security-token",
];
const CONNECTION_HEADERS: [&str; 8] = [
    "connection",
    "expect",
    "keep-alive",
    "proxy-connection",
    "te",
    "trailer",
    "transfer-encoding",
    "upgrade",
];

/// Returns whether a header passes the gateway in neither direction.
pub fn is_reserved_header(name: &str) -> bool {
    name.starts_with("clonesafe") || CONNECTION_HEADERS.contains(&name)
}

pub struct HttpEvent<'a> {
    pub head: &'a Parts,
    /// The part of the URI's path that precedes the application's `path`.
    pub prefix: &'a str,
    pub path: &'a str,
    pub source_address: IpAddr,
    pub caller: Option<&'a str>,
    pub request_id: &'a str,
    pub body: &'a [u8],
}

/// Returns `None` unless `route` is a method, a space and a path.
pub fn encode_probe_event(route: &str, body: &str) -> Option<String> {
    let (method, uri) = route.trim().split_once(' ')?;
    let uri = Some(uri.trim_start()).filter(|uri| uri.starts_with('/'))?;
    let builder = Request::builder()
        .method(&*method.to_ascii_uppercase())
        .uri(uri);
    let builder = builder
        .header(HOST, "localhost")
        .header(CONTENT_TYPE, "application/json");
    let (head, ()) = builder
        .header("idempotency-key", "probe")
        .body(())
        .ok()?
        .into_parts();
    let event = HttpEvent {
        head: &head,
        prefix: "",
        path: head.uri.path(),
        source_address: [127, 0, 0, 1].into(),
        caller: None,
        request_id: "probe",
        body: body.as_bytes(),
    };
    Some(event.encode_json())
}

impl HttpEvent<'_> {
    pub fn encode_json(self) -> String {
        let Self {
            head,
            prefix,
            path,
            source_address,
            caller,
            request_id,
            body,
        } = self;
        let Parts {
            method,
            uri,
            version,
            ..
        } = head;
        let query = uri.query().unwrap_or_default();
        let headers = head.headers.iter().filter(|(name, _)| {
            *name != COOKIE
                && !is_reserved_header(name.as_str())
                && !CREDENTIAL_HEADERS.contains(&name.as_str())
        });
        let mut headers =
            join_values(headers.map(|(name, value)| (name.as_str().into(), decode_header(value))));
        headers.insert("x-forwarded-prefix".into(), prefix.to_owned());
        if !body.is_empty() {
            headers.insert("content-length".into(), body.len().to_string());
        }
        let get_header = |name| headers.get(name).map_or("", String::as_str);
        let text = decode_text(body);
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let mut event = json!({
            "version": "2.0",
            "routeKey": "$default",
            "rawPath": path,
            "rawQueryString": query,
            "headers": headers,
            "isBase64Encoded": text.is_none(),
            "requestContext": {
                "accountId": "000000000000",
                "apiId": "clonesafe",
                "domainName": get_header("host"),
                "domainPrefix": get_header("host").split('.').next(),
                "http": {
                    "method": method.as_str(),
                    "path": path,
                    "protocol": format!("{version:?}"),
                    "sourceIp": source_address.to_canonical(),
                    "userAgent": get_header("user-agent"),
                },
                "requestId": request_id,
                "routeKey": "$default",
                "stage": "$default",
                "time": format_request_time(SystemTime::UNIX_EPOCH + unix_time),
                "timeEpoch": unix_time.as_millis(),
            },
        });
        if let Some(name) = caller {
            event["requestContext"]["authorizer"] = json!({"iam": {"userId": name}});
        }
        if !query.is_empty() {
            event["queryStringParameters"] =
                json!(join_values(form_urlencoded::parse(query.as_bytes())));
        }
        let cookie_lines = Vec::from_iter(head.headers.get_all(COOKIE).iter().map(decode_header));
        if !cookie_lines.is_empty() {
            let cookies = cookie_lines
                .iter()
                .flat_map(|line| line.split(';'))
                .map(str::trim);
            event["cookies"] = cookies.filter(|cookie| !cookie.is_empty()).collect();
        }
        if !body.is_empty() {
            event["body"] = text
                .map_or_else(|| BASE64_STANDARD.encode(body), str::to_owned)
                .into();
        }
        event.to_string()
    }
}

fn decode_header(value: &HeaderValue) -> Cow<'_, str> {
    String::from_utf8_lossy(value.as_bytes())
}

/// Joins the values of a repeated name with commas.
fn join_values<'a>(
    pairs: impl Iterator<Item = (Cow<'a, str>, Cow<'a, str>)>,
) -> BTreeMap<Cow<'a, str>, String> {
    let mut values = BTreeMap::<_, String>::new();
    for (name, value) in pairs {
        (values.entry(name))
            .and_modify(|joined| joined.extend([",", &value]))
            .or_insert_with(|| value.into_owned());
    }
    values
}

/// As in `12/Mar/2020:19:03:58 +0000`.
fn format_request_time(time: SystemTime) -> String {
    let text = httpdate::fmt_http_date(time);
    let fields = Vec::from_iter(text.split(' '));
    format!("{}:{} +0000", fields[1..4].join("/"), fields[4])
}

/// Returns `body` unless it is binary, or its escapes in JSON would make it larger than a payload.
fn decode_text(body: &[u8]) -> Option<&str> {
    let encoded_length = body.iter().try_fold(0, |length, byte| match byte {
        b'"' | b'\\' | b'\t' | b'\n' | b'\r' => Some(length + 2),
        ..b' ' => None,
        _ => Some(length + 1),
    })?;
    str::from_utf8(body)
        .ok()
        .filter(|_| encoded_length <= MAX_PAYLOAD_BYTES)
}
