//! Every route of the served OpenAPI document, which the router's own table generates, refuses
//! every kind of bad credential. A new route is covered, or fails here if it is public.

use std::time::SystemTime;

use clonesafe_protocol::access::Scope;
use clonesafe_protocol::time::get_unix_time_ms;
use futures::future::join_all;
use reqwest::Method;
use serde_json::Value;

use super::create_credential;
use crate::harness::{Cluster, Response, wait_until};

const PUBLIC_PATHS: [&str; 5] = [
    "/healthz",
    "/openapi.json",
    "/status",
    "/status.css",
    "/status.js",
];
/// Each scope, and the scopes of the routes that it may call.
const PERMISSIONS: [(Scope, &[&str]); 5] = [
    (Scope::Invoke, &["invoke"]),
    (Scope::ReadOnly, &["read-only"]),
    (Scope::Ledger, &["read-only", "ledger"]),
    (Scope::Deploy, &["read-only", "deploy"]),
    (
        Scope::Admin,
        &["invoke", "read-only", "deploy", "ledger", "admin"],
    ),
];

/// Returns each `Authorization` header that no route accepts, with its status.
async fn list_invalid_headers(cluster: &Cluster) -> Vec<(Option<String>, u16)> {
    let (valid, expired, revoked) = tokio::join!(
        create_credential(cluster, "valid --scope admin --all-functions"),
        create_credential(
            cluster,
            "expired --scope admin --all-functions --lifetime 1s"
        ),
        create_credential(cluster, "revoked --scope admin --all-functions"),
    );
    cluster
        .run_client(&["credentials", "revoke", "revoked"])
        .await
        .assert_success();
    wait_until("the credential expires", async || {
        get_unix_time_ms() > expired.status.expires_at_unix_ms
    })
    .await;
    let (token, key_id) = (&cluster.get_client().api_token, &valid.status.access_key_id);
    let headers = [
        "Bearer".to_owned(),
        token.clone(),
        format!("Basic {token}"),
        format!("Bearer {token}0"),
        format!("Bearer {}", &token[1..]),
        format!("Bearer {key_id}."),
        format!("Bearer {key_id}.{}", revoked.secret_access_key),
        format!("Bearer CS{:018}.{}", 0, valid.secret_access_key),
        format!("Bearer {}", expired.token),
        format!("Bearer {}", revoked.token),
    ];
    let wrong_signature = format!(
        "AWS4-HMAC-SHA256 Credential={key_id}/{}/local/lambda/aws4_request, \
         SignedHeaders=host;x-amz-date, Signature={:064}",
        &format_timestamp()[..8],
        0
    );
    let headers = headers.into_iter().map(|header| (Some(header), 401));
    headers
        .chain([(None, 401), (Some(wrong_signature), 403)])
        .collect()
}

fn format_timestamp() -> String {
    humantime::format_rfc3339_seconds(SystemTime::now())
        .to_string()
        .replace(['-', ':'], "")
}

/// Returns a description of each wrong answer. The requests name nothing that exists, and have no
/// body, so those that are permitted change nothing.
async fn find_wrong_answers(cluster: &Cluster) -> Vec<String> {
    let http_client = reqwest::Client::builder()
        .no_proxy()
        .tls_certs_only([])
        .build()
        .unwrap();
    let send = async |method: &str, path: &str, authorization: Option<&str>| {
        let method: Method = method.to_uppercase().parse().unwrap();
        let path = path.replace("{name}", "own").replace(['{', '}'], "");
        let mut request = http_client.request(
            method,
            format!("{}{path}", cluster.get_client().gateway_url),
        );
        if let Some(value) = authorization {
            request = request.header("authorization", value);
        }
        Response::send_request(request.header("x-amz-date", format_timestamp()))
            .await
            .unwrap()
    };
    let creations = PERMISSIONS.iter().flat_map(|(scope, permitted_scopes)| {
        ["all-functions", "function=own", "function=other"].map(move |limit| async move {
            let name = format!("{scope}-{}", limit.replace('=', "-"));
            let credential =
                create_credential(cluster, &format!("{name} --scope {scope} --{limit}")).await;
            (credential, *permitted_scopes, limit)
        })
    });
    let (invalid_headers, credentials) =
        tokio::join!(list_invalid_headers(cluster), join_all(creations));
    let document = send("get", "/openapi.json", None).await.parse_json();
    let paths = document["paths"].as_object().unwrap();
    let mut operations = vec![
        ("get", "/absent", &Value::Null),
        ("patch", "/v1/hosts", &Value::Null),
    ];
    for (path, methods) in paths
        .iter()
        .filter(|(path, _)| !PUBLIC_PATHS.contains(&path.as_str()))
    {
        for (method, operation) in methods.as_object().unwrap() {
            let access = &operation["x-access"];
            assert!(access.is_object(), "{method} {path} declares no scope");
            let is_read = method == "get" || path == "/v1/audit";
            assert!(
                is_read || access["scope"] != "read-only",
                "{method} {path} is a change"
            );
            operations.push((method, path, access));
        }
    }
    assert!(operations.len() > 30);

    let mut wrong_answers = Vec::new();
    let lowercase_header = format!("bearer {}", cluster.get_client().api_token);
    let response = send("get", "/v1/hosts", Some(&lowercase_header)).await;
    assert_eq!(response.status, 200, "{response:?}");
    for (method, path, access) in operations {
        for (index, (header, expected_status)) in invalid_headers.iter().enumerate() {
            let response = send(method, path, header.as_deref()).await;
            if response.status != *expected_status || !response.body.contains(r#""message":"#) {
                wrong_answers.push(format!("{method} {path}, header {index}: {response:?}"));
            }
        }
        let Some(scope) = access["scope"].as_str() else {
            continue;
        };
        for (credential, permitted_scopes, limit) in &credentials {
            let is_covered = match access["subject"].as_str().unwrap() {
                "any-function" => true,
                "function" => *limit != "function=other",
                _ => *limit == "all-functions",
            };
            let response = send(method, path, Some(&format!("Bearer {}", credential.token))).await;
            let is_right = match is_covered && permitted_scopes.contains(&scope) {
                true => ![401, 403].contains(&response.status),
                false => response.status == 403,
            };
            if !is_right {
                wrong_answers.push(format!(
                    "{method} {path}, {}: {response:?}",
                    credential.status.name
                ));
            }
        }
    }
    wrong_answers
}

#[tokio::test]
async fn every_route_refuses_bad_credentials() {
    let cluster = Cluster::create_builder()
        .set_host_count(0)
        .start_cluster()
        .await;
    assert_eq!(find_wrong_answers(&cluster).await, [""; 0]);
}

#[tokio::test]
async fn negative_control_without_the_scope_check() {
    let cluster = Cluster::create_builder()
        .set_host_count(0)
        .inject_faults(&["skip_scope_check"])
        .start_cluster()
        .await;
    assert!(find_wrong_answers(&cluster).await.len() > 100);
}
