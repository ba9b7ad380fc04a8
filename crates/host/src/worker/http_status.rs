//! Turns an error status in the response to an HTTP event into a function error.
//!
//! A web framework catches the handler's exceptions and returns status 500, so the runtime reports a
//! success for a request whose writes are incomplete.

use std::fmt;

use bytes::Bytes;
use clonesafe_protocol::http_response::{DECLINE_STATUS, can_discard_status, parse_status};
use clonesafe_protocol::rpc::FunctionConfig;
use serde::de::{Deserializer, IgnoredAny, MapAccess, Visitor};
use serde_json::value::RawValue;

/// An event is an HTTP request if it has all members of one element.
const HTTP_EVENT_MEMBERS: [&[&str]; 10] = [
    // API Gateway's format 1.0, Application Load Balancer and Bedrock Agents.
    &["httpMethod"],
    &["requestContext/httpMethod"],
    &["requestContext/elb"],
    // API Gateway's format 2.0 and function URLs.
    &["requestContext/http"],
    &["rawPath"],
    // API Gateway's WebSocket API.
    &["requestContext/connectionId"],
    // VPC Lattice's formats 1 and 2.
    &["method", "raw_path"],
    &["method", "path"],
    // The Serverless Framework's non-proxy integration.
    &["method", "requestPath"],
    // Lambda@Edge.
    &["Records/0/cf"],
];

/// The first member with a number has the status. Lambda@Edge uses the last one.
const STATUS_MEMBERS: [&str; 3] = ["statusCode", "response/httpStatusCode", "status"];

/// Which statuses of a version commit.
#[derive(Default)]
pub struct StatusRule {
    /// The list of the manifest's `[http]`.
    commit_statuses: Option<Vec<u32>>,
    is_strict: bool,
}

/// What an execution would commit besides its response.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Effects {
    /// A route's read, which stores nothing.
    ReadOnly,
    Empty,
    /// Entries, messages or SQL.
    Writes,
}

impl StatusRule {
    pub fn new(config: &FunctionConfig) -> Self {
        Self {
            commit_statuses: (config.http.as_ref()).map(|http| http.commit_statuses.clone()),
            is_strict: config.has_strict_statuses,
        }
    }

    /// Returns the status of `response` if it must not commit.
    pub fn find_error_status(
        &self,
        effects: Effects,
        event: &[u8],
        response: &[u8],
    ) -> Option<u32> {
        let (member, status) = match serde_json::from_slice::<IgnoredAny>(response) {
            Ok(_) => find_status(response),
            // Python's encoders write these words, at which the search would end.
            Err(_) => {
                let text = String::from_utf8_lossy(response);
                find_status(text.replace("NaN", "0").replace("Infinity", "0").as_bytes())
            }
        }?;
        let has_members =
            |paths: &[&str]| paths.iter().all(|path| find_value(event, path).is_some());
        // To a route, JSON without `statusCode` is the body of a 200.
        let is_route_body = || {
            member != "statusCode" && self.commit_statuses.is_some() && has_members(&["rawPath"])
        };
        let is_error = self.is_error_status(status, effects)
            && HTTP_EVENT_MEMBERS.into_iter().any(has_members)
            && !is_route_body();
        is_error.then_some(status)
    }

    fn is_error_status(&self, status: u32, effects: Effects) -> bool {
        match &self.commit_statuses {
            // A read has nothing to discard, so its 4xx need not cost a worker.
            Some(listed) if effects != Effects::ReadOnly => {
                let is_exempt = listed.contains(&status) || (status < 400 && !self.is_strict);
                can_discard_status(status) && !is_exempt
            }
            None if self.is_strict && effects == Effects::Writes => {
                (400..600).contains(&status) && status != DECLINE_STATUS
            }
            _ => (500..600).contains(&status),
        }
    }
}

/// Returns the error document. It includes `response` if that is JSON.
pub fn encode_status_error(status: u32, response: &[u8]) -> Bytes {
    let response = serde_json::from_slice(response).map_or("null", RawValue::get);
    let message = format_args!(
        "the handler answered an HTTP event with status {status}, so nothing was committed; to \
         commit that status, list it in `commit_statuses` under [http] in function.toml"
    );
    let fields =
        format_args!(r#""errorMessage":"{message}","statusCode":{status},"response":{response}"#);
    format!(r#"{{"errorType":"Function.HttpErrorStatus",{fields}}}"#).into()
}

/// Returns the path of the status in `response`, and the status.
fn find_status(response: &[u8]) -> Option<(&'static str, u32)> {
    (STATUS_MEMBERS.into_iter())
        .find_map(|path| Some((path, parse_status(find_value(response, path)?)?)))
}

/// Returns text that starts with the value at `path`, where `0` selects an array's first element.
/// A `serde_json::Value` of the whole text could take 16 times its size.
fn find_value<'a>(json: &'a [u8], path: &str) -> Option<&'a [u8]> {
    let json = json.strip_prefix("\u{feff}".as_bytes()).unwrap_or(json);
    path.split('/').try_fold(json, |json, name| {
        if name == "0" {
            return json.strip_prefix(b"[");
        }
        let mut finder = MemberFinder { name, value: None };
        // Text after the member may be invalid, as the body of a streamed response is.
        let _ = serde_json::Deserializer::from_slice(json).deserialize_map(&mut finder);
        Some(finder.value?.get().as_bytes())
    })
}

struct MemberFinder<'a, 'json> {
    name: &'a str,
    value: Option<&'json RawValue>,
}

impl<'json> Visitor<'json> for &mut MemberFinder<'_, 'json> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'json>>(self, mut members: A) -> Result<(), A::Error> {
        while let Some(name) = members.next_key::<&RawValue>()? {
            // A name with a lone surrogate is no `String`.
            if serde_json::from_str(name.get()).is_ok_and(|name: String| name == self.name) {
                self.value = Some(members.next_value()?);
            } else {
                members.next_value::<IgnoredAny>()?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EVENT: &[u8] = br#"{"httpMethod": "POST"}"#;

    #[test]
    fn status_is_found_in_each_encoding() {
        for (response, expected) in [
            (r#" {"body": "\ud800", "statusCode" : 500}"#, Some(500)),
            (r#"{"statusCode": 599.0, "body": NaN}"#, Some(599)),
            (r#"{"status\u0043ode": "502 Bad Gateway"}"#, Some(502)),
            ("{\"statusCode\":503}\0\0\0\0\0\0\0\0body", Some(503)),
            (r#"{"statusCode": 200, "statusCode": 500}"#, Some(500)),
            (r#"{"response": {"httpStatusCode": 500}}"#, Some(500)),
            (r#"{"status": "500"}"#, Some(500)),
            (r#"{"statusCode": null, "status": 500}"#, Some(500)),
            (r#"{"\ud800": 1, "statusCode": 500}"#, Some(500)),
            ("\u{feff}{\"statusCode\":500}", Some(500)),
            (r#"{"a": [NaN, -Infinity], "statusCode": 500}"#, Some(500)),
            (r#"{"statusCode": 200, "status": 500}"#, None),
            (r#"{"body": {"statusCode": 500}}"#, None),
            (r#"{"statusCode": 5000}"#, None),
            ("[500]", None),
            ("", None),
        ] {
            let status = StatusRule::default().find_error_status(
                Effects::Writes,
                EVENT,
                response.as_bytes(),
            );
            assert_eq!(status, expected, "{response}");
            let document = encode_status_error(500, response.as_bytes());
            serde_json::from_slice::<IgnoredAny>(&document).unwrap();
        }
    }

    #[test]
    fn only_an_http_event_has_an_error_status() {
        for (event, is_http) in [
            (r#"{"requestContext": {"connectionId": "a"}}"#, true),
            (r#"{"Records": [ {"cf": {}}, 1]}"#, true),
            (r#"{"Records": [{"s3": {}}]}"#, false),
            (r#"{"Records": []}"#, false),
            (r#"{"version": "1.0", "requestContext": {}}"#, false),
            (r#"{"method": "card", "body": {"httpMethod": 1}}"#, false),
            ("httpMethod", false),
        ] {
            let status = StatusRule::default().find_error_status(
                Effects::Writes,
                event.as_bytes(),
                br#"{"statusCode":500}"#,
            );
            assert_eq!(status.is_some(), is_http, "{event}");
        }
    }
}
