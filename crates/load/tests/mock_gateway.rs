//! The generator against gateways that misbehave on purpose.

#![cfg(test)]

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use aws_lc_rs::rand::SystemRandom;
use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair, KeyPair};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use clonesafe_load::{LoadPlan, LoadReport, Payload, Traffic, Workload, run_load};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Barrier;

const REQUEST_COUNT: u64 = 20;
const TRAFFIC: Traffic = Traffic::Steady {
    rate: 1000,
    duration: Duration::from_millis(REQUEST_COUNT),
};

static KEY_PAIR: LazyLock<EcdsaKeyPair> =
    LazyLock::new(|| EcdsaKeyPair::generate(&ECDSA_P256_SHA256_FIXED_SIGNING).unwrap());

fn create_receipt() -> Value {
    let generate_hex = |length| hex::encode(&fastrand::u128(..).to_le_bytes()[..length]);
    let token = generate_hex(16);
    let signature = KEY_PAIR.sign(&SystemRandom::new(), token.as_bytes());
    json!({
        "payment_id": generate_hex(16), "token": token, "nonce": generate_hex(12),
        "random": generate_hex(16), "library_random": generate_hex(16),
        "signature": hex::encode(signature.unwrap()),
        "public_key": hex::encode(KEY_PAIR.public_key()), "fraud_score": 0.5,
        "worker_id": generate_hex(16), "generation": fastrand::u64(..).to_string(),
    })
}

/// Returns an acknowledgement with the headers of `receipt` and the given `body`.
fn build_acknowledgement(receipt: &Value, body: &Value) -> Response {
    let headers = [
        (
            "clonesafe-generation",
            receipt["generation"].as_str().unwrap(),
        ),
        (
            "clonesafe-worker-id",
            receipt["worker_id"].as_str().unwrap(),
        ),
        ("clonesafe-start", "cold"),
        ("clonesafe-replayed", "false"),
        ("server-timing", "resume;dur=1.5, commit;desc=x;dur=2, hit"),
    ];
    (headers, body.to_string()).into_response()
}

fn answer_correctly() -> Response {
    let receipt = create_receipt();
    build_acknowledgement(&receipt, &receipt)
}

/// Serves `respond(request ID, payload)` and returns the URL.
async fn start_gateway<F: Future<Output = Response> + Send + 'static>(
    respond: impl Fn(String, Value) -> F + Clone + Send + Sync + 'static,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let route = axum::routing::post(move |headers: HeaderMap, payload: Bytes| {
        assert_eq!(headers["authorization"], "Bearer token");
        let request_id = headers["idempotency-key"].to_str().unwrap().to_owned();
        respond(request_id, serde_json::from_slice(&payload).unwrap())
    });
    let router = axum::Router::new().route("/2015-03-31/functions/f/invocations", route);
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

fn create_plan(gateway_urls: Vec<String>, payload: Payload, traffic: Traffic) -> LoadPlan {
    let workload = Workload {
        function_name: "f".into(),
        payload,
        traffic,
    };
    LoadPlan::new(gateway_urls, "token".into(), vec![workload])
}

async fn send_payments(gateway_urls: Vec<String>) -> LoadReport {
    let plan = create_plan(gateway_urls, Payload::Payments, TRAFFIC);
    run_load(plan).await.unwrap()
}

#[tokio::test]
async fn schedule_does_not_wait_for_responses() {
    let barrier = Arc::new(Barrier::new(REQUEST_COUNT.try_into().unwrap()));
    let url = start_gateway(move |_, _| {
        let barrier = Arc::clone(&barrier);
        async move {
            barrier.wait().await;
            answer_correctly()
        }
    });
    let report = send_payments(vec![url.await]).await;
    assert!(report.is_success(), "{report}");
    let workload = &report.workloads[0];
    assert_eq!(
        (workload.cold_count, workload.retry_count),
        (REQUEST_COUNT, 0)
    );
    let phases = (workload.phases.iter()).map(|(name, phase)| (&**name, phase.p50_ms));
    assert_eq!(Vec::from_iter(phases), [("commit", 2.0), ("resume", 1.5)]);
}

#[tokio::test]
async fn retries_repeat_the_request_and_count_as_latency() {
    let attempts = Arc::new(Mutex::new(HashMap::<String, Vec<Value>>::new()));
    let url = start_gateway(move |request_id, payload| {
        let mut attempts = attempts.lock();
        let payloads = attempts.entry(request_id).or_default();
        payloads.push(payload);
        std::future::ready(match &payloads[..] {
            [_] => (StatusCode::TOO_MANY_REQUESTS, [("retry-after", "1")]).into_response(),
            [_, _] => StatusCode::SERVICE_UNAVAILABLE.into_response(),
            [first, second, third] if first == second && first == third => answer_correctly(),
            _ => StatusCode::UNPROCESSABLE_ENTITY.into_response(),
        })
    });
    let report = send_payments(vec![url.await]).await;
    assert!(report.is_success(), "{report}");
    let workload = &report.workloads[0];
    assert_eq!(workload.refusal_count, REQUEST_COUNT);
    assert_eq!(workload.retry_count, 2 * REQUEST_COUNT);
    assert!(workload.latency.p50_ms >= 1000.0);
}

#[tokio::test]
async fn accepted_refusals_are_final_and_reported_apart() {
    let attempt_count = Arc::new(Mutex::new(0));
    let url = start_gateway(move |_, _| {
        let mut attempt_count = attempt_count.lock();
        *attempt_count += 1;
        std::future::ready(match *attempt_count {
            ..=3 => StatusCode::TOO_MANY_REQUESTS.into_response(),
            _ => answer_correctly(),
        })
    });
    let mut plan = create_plan(vec![url.await], Payload::Payments, TRAFFIC);
    plan.accepts_refusals = true;
    plan.window = Some(Duration::from_millis(1));
    let report = run_load(plan).await.unwrap();
    assert!(report.is_success(), "{report}");
    let workload = &report.workloads[0];
    assert_eq!(
        (workload.refusal_latency.count, workload.retry_count),
        (3, 0)
    );
    assert_eq!(workload.latency.count, REQUEST_COUNT - 3);
    let totals = workload.windows.iter().fold((0, 0), |totals, window| {
        (
            totals.0 + window.refusal_count,
            totals.1 + window.latency.count,
        )
    });
    assert_eq!(totals, (3, REQUEST_COUNT - 3));
    assert!(workload.windows.len() > 1);
}

#[tokio::test]
async fn requests_move_to_a_working_gateway() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let closing_url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move { while listener.accept().await.is_ok() {} });
    let working_url = start_gateway(|_, _| async { answer_correctly() }).await;
    let report = send_payments(vec![closing_url, working_url]).await;
    assert!(report.is_success(), "{report}");
    assert_eq!(report.workloads[0].acknowledged_count, REQUEST_COUNT);
    assert!(report.workloads[0].retry_count > 0);
}

#[tokio::test]
async fn request_without_a_final_response_fails_the_run() {
    let url = start_gateway(|_, _| std::future::pending()).await;
    let mut plan = create_plan(vec![url], Payload::Payments, TRAFFIC);
    plan.request_timeout = Duration::from_millis(100);
    let report = run_load(plan).await.unwrap();
    assert!(!report.is_success());
    assert_eq!(report.workloads[0].timeout_count, REQUEST_COUNT);
    assert!(report.workloads[0].latency.p50_ms >= 100.0);
}

#[tokio::test]
async fn each_wrong_field_is_reported() {
    for (field, value, expected) in [
        (
            "token",
            json!("other"),
            "signature does not match token and public_key",
        ),
        ("nonce", json!("00"), "nonce is missing or malformed"),
        (
            "payment_id",
            json!(null),
            "payment_id is missing or malformed",
        ),
        (
            "fraud_score",
            json!("1"),
            "fraud_score is missing or malformed",
        ),
        (
            "generation",
            json!("1"),
            "generation differs from its header",
        ),
        ("worker_id", json!("w"), "worker_id differs from its header"),
        ("pan", json!(null), "the response contains the card number"),
    ] {
        let url = start_gateway(move |_, payload| {
            let receipt = create_receipt();
            let mut body = receipt.clone();
            body[field] = payload.get(field).unwrap_or(&value).clone();
            std::future::ready(build_acknowledgement(&receipt, &body))
        });
        let report = send_payments(vec![url.await]).await;
        assert_eq!(
            report.wrong_answers,
            BTreeMap::from([(expected.into(), REQUEST_COUNT)])
        );
        assert!(!report.is_success());
    }
}

#[tokio::test]
async fn error_responses_are_wrong_answers() {
    for status in [StatusCode::OK, StatusCode::INTERNAL_SERVER_ERROR] {
        let url = start_gateway(move |_, _| async move {
            (
                status,
                [("x-amz-function-error", "Unhandled")],
                answer_correctly(),
            )
                .into_response()
        });
        let report = send_payments(vec![url.await]).await;
        assert_eq!(report.wrong_answers.values().sum::<u64>(), REQUEST_COUNT);
        assert_eq!(report.workloads[0].acknowledged_count, 0);
    }
}

#[tokio::test]
async fn each_repeated_field_is_reported() {
    let receipt = create_receipt();
    let url =
        start_gateway(move |_, _| std::future::ready(build_acknowledgement(&receipt, &receipt)))
            .await;
    let report = send_payments(vec![url.clone()]).await;
    assert!(!report.is_success());
    let fields = "generation,library_random,nonce,payment_id,random,signature r,token,worker_id";
    let expected = fields
        .split(',')
        .map(|name| (name.to_owned(), REQUEST_COUNT - 1));
    assert_eq!(report.repeats, expected.collect());

    let payload = Payload::Fixed {
        body: "{}".into(),
        unique_fields: vec!["/nonce".into()],
    };
    let traffic = Traffic::ClosedLoop {
        request_count: 7,
        concurrency: 3,
        pause: Duration::ZERO,
    };
    let report = run_load(create_plan(vec![url], payload, traffic))
        .await
        .unwrap();
    assert_eq!(report.repeats["/nonce"], 6);
}

/// Sends as many duplicates as new requests. `replay` gets the receipt of the first response.
async fn send_duplicates(replay: fn(&Value) -> Response) -> LoadReport {
    let commits = Arc::new(Mutex::new(HashMap::<String, (Value, Value)>::new()));
    let url = start_gateway(move |request_id, payload| {
        let mut commits = commits.lock();
        std::future::ready(match commits.get(&request_id) {
            Some((first_payload, receipt)) if *first_payload == payload => replay(receipt),
            Some(_) => StatusCode::UNPROCESSABLE_ENTITY.into_response(),
            None => {
                let receipt = create_receipt();
                commits.insert(request_id, (payload, receipt.clone()));
                build_acknowledgement(&receipt, &receipt)
            }
        })
    });
    let mut plan = create_plan(vec![url.await], Payload::Payments, TRAFFIC);
    plan.duplicate_percent = 100;
    run_load(plan).await.unwrap()
}

fn mark_replayed(response: Response) -> Response {
    ([("clonesafe-replayed", "true")], response).into_response()
}

#[tokio::test]
async fn duplicates_repeat_a_request_and_are_reported_apart() {
    let report = send_duplicates(|receipt| mark_replayed(build_acknowledgement(receipt, receipt)));
    let report = report.await;
    assert!(report.is_success(), "{report}");
    let workload = &report.workloads[0];
    assert_eq!(workload.acknowledged_count, REQUEST_COUNT);
    assert_eq!(workload.latency.count, REQUEST_COUNT);
    assert_eq!(workload.duplicate_latency.count, REQUEST_COUNT);
}

#[tokio::test]
async fn duplicate_that_is_not_a_replay_is_a_wrong_answer() {
    let report = send_duplicates(|_| mark_replayed(answer_correctly())).await;
    let causes = Vec::from_iter(report.wrong_answers.keys());
    assert_eq!(causes, ["the responses to one request ID differ"]);

    let report = send_duplicates(|receipt| build_acknowledgement(receipt, receipt)).await;
    let causes = Vec::from_iter(report.wrong_answers.keys());
    assert_eq!(causes, ["two responses to one request ID are not replays"]);
}

#[tokio::test]
async fn each_request_of_a_burst_can_open_its_own_connection() {
    let gateway_url = start_gateway(|_, _| async { answer_correctly() }).await;
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_url = format!("http://{}", proxy.local_addr().unwrap());
    let connection_count = Arc::new(Mutex::new(0));
    let accepted_count = Arc::clone(&connection_count);
    tokio::spawn(async move {
        while let Ok((mut client, _)) = proxy.accept().await {
            *accepted_count.lock() += 1;
            let address = gateway_url.trim_start_matches("http://");
            let mut server = TcpStream::connect(address).await.unwrap();
            tokio::spawn(
                async move { tokio::io::copy_bidirectional(&mut client, &mut server).await },
            );
        }
    });
    let traffic = Traffic::create_burst(REQUEST_COUNT.try_into().unwrap());
    let mut plan = create_plan(vec![proxy_url], Payload::Payments, traffic);
    plan.open_connections_in_bursts();
    let report = run_load(plan).await.unwrap();
    assert!(report.is_success(), "{report}");
    // The additional connection checks beforehand that the gateway is reachable.
    assert_eq!(*connection_count.lock(), REQUEST_COUNT + 1);
}

#[tokio::test]
async fn request_leaves_a_silent_gateway() {
    let silent_ids = Arc::new(Mutex::new(Vec::new()));
    let (has_moved, received_ids) = (
        tokio::sync::watch::Sender::new(false),
        Arc::clone(&silent_ids),
    );
    let receiver = has_moved.subscribe();
    let silent_url = start_gateway(move |request_id, _| {
        received_ids.lock().push(request_id);
        let mut receiver = receiver.clone();
        async move {
            drop(receiver.wait_for(|has_moved| *has_moved).await);
            answer_correctly()
        }
    });
    let other_url = start_gateway(move |request_id, _| {
        if silent_ids.lock().contains(&request_id) {
            has_moved.send_replace(true);
        }
        std::future::ready(answer_correctly())
    });
    let traffic = Traffic::Steady {
        rate: 100,
        duration: Duration::from_secs(1),
    };
    let mut plan = create_plan(
        vec![silent_url.await, other_url.await],
        Payload::Payments,
        traffic,
    );
    plan.silence_timeout = Some(Duration::from_millis(20));
    plan.request_timeout = Duration::from_secs(10);
    plan.window = Some(Duration::from_secs(100));
    let report = run_load(plan).await.unwrap();
    assert!(report.is_success(), "{report}");
    let window = &report.workloads[0].windows[0];
    assert!(
        window.retry_count > 0 && window.commit_gap_ms > 0.0,
        "{window:?}"
    );
}
