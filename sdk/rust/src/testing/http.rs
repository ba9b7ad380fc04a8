//! The events of HTTP routes in a unit test, and a real host's rule for their statuses.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use crate::Error;

/// An event is an HTTP request if it has all members of one element.
const HTTP_EVENT_MEMBERS: [&[&str]; 10] = [
    &["/httpMethod"],
    &["/requestContext/httpMethod"],
    &["/requestContext/elb"],
    &["/requestContext/http"],
    &["/rawPath"],
    &["/requestContext/connectionId"],
    &["/method", "/raw_path"],
    &["/method", "/path"],
    &["/method", "/requestPath"],
    &["/Records/0/cf"],
];
const STATUS_MEMBERS: [&str; 3] = ["/statusCode", "/response/httpStatusCode", "/status"];

/// Returns the status of `response` if it must not commit.
pub(super) fn find_error_status(
    event: &Value,
    response: &Value,
    commit_statuses: Option<&[u32]>,
) -> Option<u32> {
    let status = STATUS_MEMBERS.iter().find_map(|pointer| {
        let json = response.pointer(pointer)?.to_string();
        json.trim_matches('"')
            .split([' ', '.'])
            .next()?
            .parse()
            .ok()
    })?;
    let is_error = match commit_statuses {
        Some(statuses) => (400..600).contains(&status) && !statuses.contains(&status),
        None => (500..600).contains(&status),
    };
    let has_members = |pointers: &[&str]| {
        pointers
            .iter()
            .all(|pointer| event.pointer(pointer).is_some())
    };
    (is_error && HTTP_EVENT_MEMBERS.into_iter().any(has_members)).then_some(status)
}

pub(super) fn create_http_event(
    route: &str,
    headers: &[(&str, &str)],
    body: &str,
    caller: Option<&str>,
) -> Result<Value, Error> {
    let (method, target) = (route.split_once(' '))
        .filter(|(method, _)| {
            !method.is_empty() && method.bytes().all(|byte| byte.is_ascii_uppercase())
        })
        .filter(|(_, target)| target.starts_with('/'))
        .ok_or_else(|| format!("route is {route:?}, expected a form such as \"POST /payments\""))?;
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    let mut event = json!({
        "version": "2.0",
        "routeKey": "$default",
        "rawPath": path,
        "rawQueryString": query,
        "headers": {"host": "localhost"},
        "isBase64Encoded": false,
        "requestContext": {
            "http": {"method": method, "path": path, "protocol": "HTTP/1.1", "sourceIp": "127.0.0.1"},
            "stage": "$default",
        },
    });
    if let Some(caller) = caller {
        event["requestContext"]["authorizer"] = json!({"iam": {"userId": caller}});
    }
    if !query.is_empty() {
        event["queryStringParameters"] = json!(parse_query(query));
    }
    if !body.is_empty() {
        event["body"] = body.into();
        event["headers"]["content-type"] = "application/json".into();
    }
    for &(name, value) in headers {
        event["headers"][name.to_ascii_lowercase()] = value.into();
    }
    Ok(event)
}

fn parse_query(query: &str) -> BTreeMap<String, String> {
    let mut parameters = BTreeMap::<_, String>::new();
    for (name, value) in form_urlencoded::parse(query.as_bytes()) {
        (parameters.entry(name.into_owned()))
            .and_modify(|values| values.extend([",", &value]))
            .or_insert_with(|| value.into_owned());
    }
    parameters
}
