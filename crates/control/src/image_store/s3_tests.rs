//! A bucket on a mock S3 server that expires tokens and throttles.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use axum::Router;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use tempfile::NamedTempFile;
use tokio::net::TcpListener;

use super::bucket::Bucket;
use super::{CredentialFile, S3Location, StoreLocation};

const VALID_TOKEN: &str = "valid-token";

async fn answer_request(
    State(throttle_count): State<Arc<AtomicUsize>>,
    headers: HeaderMap,
) -> impl IntoResponse {
    let token = headers["x-amz-security-token"].to_str().unwrap();
    let authorization = headers["authorization"].to_str().unwrap();
    let is_signed = authorization.contains(&format!("Credential=key-of-{token}/"))
        && authorization.contains("x-amz-security-token");
    let (status, code) = if token != VALID_TOKEN || !is_signed {
        (StatusCode::BAD_REQUEST, "ExpiredToken")
    } else if throttle_count
        .fetch_update(SeqCst, SeqCst, |count| count.checked_sub(1))
        .is_ok()
    {
        (StatusCode::SERVICE_UNAVAILABLE, "SlowDown")
    } else {
        (StatusCode::OK, "")
    };
    let body = format!("<Error><Code>{code}</Code><Token-0>{token}</Token-0></Error>");
    (status, [("etag", "\"0\"")], body)
}

fn write_credentials(file: &NamedTempFile, token: &str) {
    let text = format!(
        "access_key_id = 'key-of-{token}'\r\nsecret_access_key = 's'\r\nsession_token = ' {token}'"
    );
    std::fs::write(file, text).unwrap();
}

/// The server answers its first `throttle_count` valid requests with `SlowDown`.
async fn open_bucket(token: &str, throttle_count: usize) -> (Bucket, NamedTempFile) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let file = NamedTempFile::new().unwrap();
    write_credentials(&file, token);
    let location = StoreLocation::S3(S3Location {
        url: format!("http://{}/images", listener.local_addr().unwrap()),
        region: "us-east-1".to_owned(),
        credentials: CredentialFile::open(file.path()).unwrap(),
    });
    let router = Router::new().fallback(answer_request);
    let router = router.with_state(Arc::new(AtomicUsize::new(throttle_count)));
    tokio::spawn(axum::serve(listener, router).into_future());
    (Bucket::open_location(location).unwrap(), file)
}

#[tokio::test]
async fn renewed_token_is_used_without_a_restart_and_reaches_no_error() {
    let (bucket, file) = open_bucket("expired-token", 0).await;
    let error = bucket
        .write_object("a", Vec::new())
        .await
        .unwrap_err()
        .to_string();
    assert!(
        error.ends_with("ExpiredToken") && !error.contains("expired-token"),
        "{error}"
    );

    write_credentials(&file, VALID_TOKEN);
    bucket.write_object("a", Vec::new()).await.unwrap();

    for text in [
        "session_token = 'secret-part",
        "access_key_id = 'a'\nsecret_access_key = 's'\nsession_token = \"secret-part\\nb\"",
    ] {
        std::fs::write(&file, text).unwrap();
        bucket.write_object("a", Vec::new()).await.unwrap();
        let error = CredentialFile::open(file.path()).unwrap_err().to_string();
        assert!(
            error.contains("session_token") && !error.contains("secret-part"),
            "{error}"
        );
    }
}

#[tokio::test]
async fn throttled_request_is_repeated() {
    let (bucket, _file) = open_bucket(VALID_TOKEN, 4).await;
    bucket.write_object("a", Vec::new()).await.unwrap();
}
