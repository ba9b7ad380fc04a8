//! What a handler's response can contain, and which responses commit.

use serde_json::{Value, json};

use super::*;

async fn post_response(cluster: &Cluster, key: &str, response: &Value) -> Response {
    let route = format!("POST {}", format_mirror_path(response));
    let request = build_request(cluster.get_client(), &route, key);
    send_until_answered(request.header("amz-sdk-request", "attempt=2")).await
}

/// Returns the gateway's headers that have got a handler's value.
async fn list_forged_headers(cluster: &Cluster) -> Vec<&'static str> {
    let mut names = vec![
        "Clonesafe-Committed",
        "CLONESAFE-REPLAYED",
        "clonesafe-generation",
        "Clonesafe-Request-Id",
        "X-Amz-Function-Error",
        "X-Amzn-ErrorType",
        "Server-Timing",
        "Keep-Alive",
        "Service-Worker-Allowed",
        "Clear-Site-Data",
        "Alt-Svc",
    ];
    let headers = Value::from_iter(names.iter().map(|name| (*name, "forged")));
    let lists = Value::from_iter(names.iter().map(|name| (*name, ["forged"])));
    let mut responses = Vec::new();
    for (key, status) in [("committed", 200), ("committed", 200), ("discarded", 400)] {
        let response =
            json!({"statusCode": status, "headers": headers, "multiValueHeaders": lists});
        responses.push(post_response(cluster, key, &response).await);
    }
    names.retain(|name| {
        let mut values = responses
            .iter()
            .flat_map(|response| response.headers.get_all(*name));
        values.any(|value| value == "forged")
    });
    names
}

#[tokio::test]
async fn handler_controls_the_response_but_not_the_gateways_headers() {
    let cluster = Cluster::start_default().await;
    deploy_mirror(&cluster, "[http]").await;
    assert_eq!(list_forged_headers(&cluster).await, [""; 0]);
    let created = json!({
        "statusCode": 201, "headers": {"Content-Type": "text/plain", "Content-Length": 1},
        "cookies": ["a=1", "b=2"], "body": "cGFpZA==", "isBase64Encoded": true,
    });
    let response = post_response(&cluster, "created", &created).await;
    assert_eq!(
        (response.get_header("content-type"), &*response.body),
        ("text/plain", "paid")
    );
    assert_eq!(
        Vec::from_iter(response.headers.get_all("set-cookie")),
        ["a=1", "b=2"]
    );

    let invalid = "Function.InvalidHttpResponse";
    let cases = [
        (json!({"id": 1}), 200, true, r#"{"id":1}"#),
        (json!({"status": "400"}), 200, true, r#"{"status":"400"}"#),
        (
            json!({"statusCode": 307, "body": "moved"}),
            307,
            false,
            "moved",
        ),
        (
            json!({"statusCode": 201, "headers": {"a": "Müller"}}),
            201,
            true,
            "",
        ),
        (json!({"statusCode": 204, "body": "dropped"}), 204, true, ""),
        (
            json!({"statusCode": 402, "body": "declined"}),
            402,
            true,
            "declined",
        ),
        (
            json!({"statusCode": 429, "body": "limited"}),
            429,
            false,
            "limited",
        ),
        (
            json!({"statusCode": 503, "body": "closed"}),
            503,
            false,
            "closed",
        ),
        (json!({"statusCode": 101}), 500, false, invalid),
        (json!({"statusCode": 200, "body": {}}), 500, false, invalid),
        (json!({"statusCode": 400, "body": {}}), 500, false, invalid),
        (
            json!({"statusCode": 200, "headers": {"a": "1\r\nb: 2"}}),
            500,
            false,
            invalid,
        ),
    ];
    for (index, (json, status, is_committed, text)) in cases.into_iter().enumerate() {
        let entry_count = cluster.count_ledger_entries().await;
        for _ in 0..2 {
            let response = post_response(&cluster, &index.to_string(), &json).await;
            assert_outcome(&response, status, is_committed);
            assert!(response.body.contains(text), "{response:?}");
        }
        assert_eq!(
            cluster.count_ledger_entries().await - entry_count,
            i64::from(is_committed)
        );
    }

    deploy_mirror(&cluster, "http.require_key = false").await;
    let response = post_response(&cluster, "", &created).await;
    assert_outcome(&response, 201, true);
    let key = response.get_header("clonesafe-request-id");

    deploy_mirror(&cluster, "").await;
    assert!(post_response(&cluster, key, &created).await.is_replayed());
    let response = post_response(&cluster, "new", &created).await;
    assert!(
        response.status == 404 && response.body.contains("[http]"),
        "{response:?}"
    );
}

/// The negative control of the test above.
#[tokio::test]
async fn handler_forges_the_gateways_headers_if_they_are_forwarded() {
    let cluster = Cluster::start_with_faults(&["forward_gateway_headers"]).await;
    deploy_mirror(&cluster, "[http]").await;
    assert!(
        list_forged_headers(&cluster)
            .await
            .contains(&"Clonesafe-Committed")
    );
}
