//! A bucket on a mock S3 server that expires tokens, throttles and has its own clock.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::Router;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use clonesafe_invoke::access::format_timestamp;
use parking_lot::Mutex;
use tempfile::NamedTempFile;
use tokio::net::TcpListener;

use super::bucket::Bucket;
use super::{S3Location, StoreLocation};

const MAX_SKEW: Duration = Duration::from_secs(900);

struct Server {
    valid_token: &'static str,
    time: SystemTime,
    /// The statuses of the next valid requests, from last to first.
    throttle_statuses: Vec<StatusCode>,
    request_count: usize,
}

type SharedServer = Arc<Mutex<Server>>;

async fn answer_request(
    State(server): State<SharedServer>,
    headers: HeaderMap,
) -> impl IntoResponse {
    let mut server = server.lock();
    server.request_count += 1;
    let [token, authorization, timestamp] = ["x-amz-security-token", "authorization", "x-amz-date"]
        .map(|name| headers[name].to_str().unwrap().to_owned());
    let is_signed = authorization
        .contains(&format!("Credential=key-of-{token}/{}/", &timestamp[..8]))
        && authorization.contains("x-amz-security-token");
    let valid_timestamps =
        format_timestamp(server.time - MAX_SKEW)..format_timestamp(server.time + MAX_SKEW);
    let (status, code) = if token != server.valid_token || !is_signed {
        (StatusCode::BAD_REQUEST, "ExpiredToken")
    } else if !valid_timestamps.contains(&timestamp) {
        (StatusCode::FORBIDDEN, "RequestTimeTooSkewed")
    } else if let Some(status) = server.throttle_statuses.pop() {
        (status, "SlowDown")
    } else {
        (StatusCode::OK, "")
    };
    let date = httpdate::fmt_http_date(server.time);
    let headers = [
        ("etag", "\"0\"".to_owned()),
        ("last-modified", date.clone()),
        ("date", date),
        ("location", "/elsewhere".to_owned()),
    ];
    let body = format!("<Error><Code>{code}</Code><Token-0>{token}</Token-0></Error>");
    (status, headers, body)
}

fn write_credentials(file: &NamedTempFile, token: &str) {
    let text = format!(
        "\u{feff}access_key_id = 'key-of-{token}'\r\nsecret_access_key = 's'\r\nsession_token = ' {token}'"
    );
    std::fs::write(file, text).unwrap();
}

async fn open_bucket() -> (Bucket, SharedServer, NamedTempFile) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let file = NamedTempFile::new().unwrap();
    write_credentials(&file, "first-token");
    let url = format!("http://{}/images", listener.local_addr().unwrap());
    let location = S3Location::new(&url, "us-east-1", file.path()).unwrap();
    let server = Arc::new(Mutex::new(Server {
        valid_token: "first-token",
        time: SystemTime::now(),
        throttle_statuses: Vec::new(),
        request_count: 0,
    }));
    let router = Router::new()
        .fallback(answer_request)
        .with_state(Arc::clone(&server));
    tokio::spawn(axum::serve(listener, router).into_future());
    (
        Bucket::open_location(StoreLocation::S3(location)).unwrap(),
        server,
        file,
    )
}

#[tokio::test]
async fn renewed_token_is_used_without_a_restart_and_reaches_no_error() {
    let (bucket, server, file) = open_bucket().await;
    let write_object = async || bucket.write_object("a", Vec::new()).await;
    write_object().await.unwrap();
    server.lock().valid_token = "second-token";
    let error = write_object().await.unwrap_err().to_string();
    assert!(
        error.contains("ExpiredToken") && !error.contains("first-token"),
        "{error}"
    );

    write_credentials(&file, "second-token");
    write_object().await.unwrap();

    for text in [
        "session_token = 'secret-part",
        "access_key_id = 'a'\nsecret_access_key = 's'\nsession_token = \"secret-part\\nb\"",
    ] {
        std::fs::write(&file, text).unwrap();
        write_object().await.unwrap();
        let error = S3Location::new("", "", file.path())
            .unwrap_err()
            .to_string();
        assert!(
            error.contains("session_token") && !error.contains("secret-part"),
            "{error}"
        );
    }
}

#[tokio::test]
async fn throttled_request_is_repeated() {
    let (bucket, server, _file) = open_bucket().await;
    server.lock().throttle_statuses = [
        StatusCode::SERVICE_UNAVAILABLE,
        StatusCode::TOO_MANY_REQUESTS,
    ]
    .repeat(3);
    bucket.write_object("a", Vec::new()).await.unwrap();
    assert_eq!(server.lock().request_count, 7);
}

#[tokio::test]
async fn request_is_repeated_while_the_server_fails() {
    let (bucket, server, _file) = open_bucket().await;
    server.lock().throttle_statuses = vec![StatusCode::INTERNAL_SERVER_ERROR; 4];
    bucket.write_object("a", Vec::new()).await.unwrap();
}

#[tokio::test]
async fn redirect_is_not_followed() {
    let (bucket, server, _file) = open_bucket().await;
    server.lock().throttle_statuses = vec![StatusCode::TEMPORARY_REDIRECT];
    let error = bucket.write_object("a", Vec::new()).await.unwrap_err();
    assert!(error.to_string().contains("--store-s3-region"), "{error}");
    assert_eq!(server.lock().request_count, 1);
}

#[tokio::test]
async fn requests_follow_the_clock_of_the_server() {
    let (bucket, server, _file) = open_bucket().await;
    let now = SystemTime::now();
    for time in [now + 2 * MAX_SKEW, now - 200 * MAX_SKEW, now] {
        server.lock().time = time;
        assert!(bucket.has_object("a").await.unwrap());
        bucket.write_object("a", Vec::new()).await.unwrap();
        let request_count = std::mem::take(&mut server.lock().request_count);
        assert_eq!(request_count, 3, "only the first request may be repeated");
    }
}
