//! Clone-safe functions pass.

use base64::prelude::{BASE64_STANDARD, Engine};
use clonesafe_clone_check::CheckRules;
use fastrand::Rng;
use serde_json::json;

use crate::simulation::{Output, Request, generate_bytes, generate_hex, simulate_deploy};

const DEPLOY_COUNT: u64 = 1_000;

pub fn assert_no_false_alarm<O: Into<Output>>(handler: fn(&mut Request) -> O) {
    for seed in 0..DEPLOY_COUNT {
        if let Err(error) = simulate_deploy(seed, &CheckRules::default(), handler) {
            panic!("seed {seed}: {error}");
        }
    }
}

#[test]
fn constants_counters_and_configured_keys_pass() {
    assert_no_false_alarm(|request| {
        json!({
            "status": "approved",
            "count": request.request_count,
            "order": format!("order-{:08}", request.request_count),
            "public_key": generate_hex(&mut Rng::with_seed(7), 64),
            "nested": [{"empty": {}}, [], null, true, 1.5],
        })
    });
}

#[test]
fn timestamps_of_every_resolution_pass() {
    assert_no_false_alarm(|request| {
        let time_us = request.time_us;
        let seconds = time_us / 1_000_000;
        let clock = format!(
            "{:02}:{:02}:{:02}",
            seconds / 3600 % 24,
            seconds / 60 % 60,
            seconds % 60
        );
        json!({
            "us": time_us, "ms": time_us / 1_000, "ds": time_us / 100_000, "s": seconds,
            "minutes": seconds / 60, "second_of_minute": seconds % 60,
            "clock": format!("at {clock} UTC"),
            "iso": format!("T{clock}.{:03}Z", time_us / 1_000 % 1_000),
            "text": format!("t={};", time_us / 10_000),
        })
    });
}

#[test]
fn values_derived_from_the_generation_or_the_time_pass() {
    assert_no_false_alarm(|request| {
        let (generation, count) = (request.generation, request.request_count);
        let time_ms = request.time_us / 1_000;
        let random = generate_hex(&mut request.fresh, 16);
        json!({
            "generation": generation.to_string(),
            "worker_id": format!("w-{generation:016x}"),
            "id": format!("{generation:016x}{count:08x}{random}"),
            "uuid_v7": format!("{:08x}-{:04x}-7{random}", time_ms >> 16, time_ms & 0xffff),
            "base64": BASE64_STANDARD.encode(generation.to_be_bytes()),
        })
    });
}

#[test]
fn random_values_of_every_range_pass() {
    assert_no_false_alarm(|Request { fresh, .. }| {
        let choices = [2, 10, 50, 200, 1_000, 5_000].map(|range| {
            (
                format!("of_{range}"),
                json!(generate_hex(&mut Rng::with_seed(fresh.u64(..range)), 12)),
            )
        });
        json!({
            "coin": fresh.bool(), "rare": fresh.u8(..20) == 0, "die": fresh.u8(1..=6),
            "code": fresh.u32(100_000..100_300),
            "choices": serde_json::Map::from_iter(choices),
            "map": {generate_hex(fresh, 2): 1},
        })
    });
}

#[test]
fn durations_pass_even_if_one_image_is_twice_as_fast() {
    assert_no_false_alarm(|request| {
        let duration_ns = request.fresh.u64(3_000_000..4_500_000) << request.image_index;
        json!({
            "ms": duration_ns / 1_000_000, "us": duration_ns / 1_000, "ns": duration_ns,
            "seconds": duration_ns as f64 / 1e9,
            "text": format!("took {} ms in total", duration_ns / 1_000_000),
            "precise_text": format!("took {}s", duration_ns as f64 / 1e9),
        })
    });
}

#[test]
fn binary_outputs_and_occasional_errors_pass() {
    assert_no_false_alarm(|request| Output {
        body: [
            b"\x89HDR".to_vec(),
            request.generation.to_le_bytes().to_vec(),
            request.time_us.to_be_bytes().to_vec(),
            generate_bytes(&mut request.fresh, 16),
        ]
        .concat(),
        is_error: request.fresh.u8(..4) == 0,
        entries: vec![json!({"at": request.time_us, "amount": 100}).to_string()],
    });
}

#[test]
fn malformed_and_deeply_nested_json_passes() {
    let deep_array = "[".repeat(20_000) + &"]".repeat(20_000);
    for body in [
        "",
        "{",
        r#"{"a": "\ud800"}"#,
        r#"{"\ud800": 1e999}"#,
        r#""[1,""#,
        &deep_array,
    ] {
        simulate_deploy(0, &CheckRules::default(), |_| body.as_bytes().to_vec()).unwrap();
    }
}
