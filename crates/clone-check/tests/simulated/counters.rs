//! A counter inside a token is refused, unless a part of the token identifies the worker.

use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD, Engine};
use clonesafe_clone_check::{CheckRules, Finding};
use fastrand::Rng;
use serde_json::{Value, json};

use crate::false_alarms::assert_no_false_alarm;
use crate::simulation::{
    Output, Request, generate_bytes, generate_hex, get_findings, simulate_deploy,
};

const DEPLOY_COUNT: u64 = 50;
const ENCODING_POINTERS: [&str; 4] = ["/base64", "/base64url", "/hex", "/text"];

fn assert_counter_nonces<O: Into<Output>>(expected: &[&str], handler: impl Fn(&mut Request) -> O) {
    for seed in 0..DEPLOY_COUNT {
        let findings = get_findings(simulate_deploy(seed, &CheckRules::default(), &handler));
        let pointers = findings.into_iter().map(|finding| match finding {
            Finding::CounterNonce(location) => location.pointer,
            other => panic!("seed {seed}: {other}"),
        });
        assert_eq!(pointers.collect::<Vec<_>>(), expected, "seed {seed}");
    }
}

fn encode_token(bytes: &[u8]) -> Value {
    json!({
        "base64": BASE64_STANDARD.encode(bytes),
        "base64url": format!("token_{}", BASE64_URL_SAFE_NO_PAD.encode(bytes)),
        "hex": hex::encode(bytes),
        "text": format!("Your token is v1.{}, thanks", BASE64_STANDARD.encode(bytes)),
    })
}

/// Puts `nonce` at the start, at the end or in the middle of random bytes of varying length.
fn embed_nonce(fresh: &mut Rng, nonce: &[u8], layout_index: usize) -> Vec<u8> {
    let lengths = [fresh.usize(16..24), fresh.usize(16..24)];
    let mut parts = lengths.map(|length| generate_bytes(fresh, length)).to_vec();
    parts.insert(layout_index, nonce.to_vec());
    parts.concat()
}

fn create_sdk_nonce(request: &Request) -> Vec<u8> {
    let counter = request.request_count.to_be_bytes();
    [&request.generation.to_be_bytes(), &counter[4..]].concat()
}

/// The counter starts at a value from initialization.
fn create_object_id(request: &Request, worker_seed: u64, id_index: usize) -> String {
    let counter = (request.image_seed % (1 << 24) + id_index as u64) % (1 << 24);
    let worker_part = generate_hex(&mut Rng::with_seed(worker_seed), 10);
    format!(
        "{:08x}{worker_part}{counter:06x}",
        request.time_us / 1_000_000
    )
}

fn encode_base32(value: u128, digit_count: u32) -> String {
    let get_digit = |index| char::from_digit((value >> (5 * index) & 31) as u32, 32);
    (0..digit_count).rev().filter_map(get_digit).collect()
}

#[test]
fn counter_nonce_is_found_in_every_encoding_and_at_any_alignment() {
    for layout_index in 0..3 {
        for (start, encode_counter) in [
            (0, usize::to_be_bytes as fn(usize) -> [u8; 8]),
            (1, usize::to_le_bytes),
            (0x1234_56ff, usize::to_be_bytes),
        ] {
            assert_counter_nonces(&ENCODING_POINTERS, |request| {
                let nonce = encode_counter(start + request.request_count);
                encode_token(&embed_nonce(&mut request.fresh, &nonce, layout_index))
            });
        }
    }
}

#[test]
fn decimal_counter_is_found() {
    assert_counter_nonces(&["/digits", "/first", "/last", "/middle"], |request| {
        let (count, tag) = (request.request_count, generate_hex(&mut request.fresh, 32));
        let [left, right] = [request.fresh.u128(..), request.fresh.u128(..)];
        json!({
            "digits": format!("{left}{count:012}{right}"),
            "first": format!("{count}{tag}"),
            "middle": format!("{tag}:{count}:{tag}"),
            "last": format!("{tag}{count}"),
        })
    });
}

#[test]
fn numbered_id_passes_unless_it_has_room_for_ciphertext() {
    assert_counter_nonces(&["/ciphertext", "/two_fields"], |request| {
        let count = request.request_count;
        let random_bytes = generate_bytes(&mut request.fresh, 16);
        let (tag, ciphertext) = (
            hex::encode(&random_bytes),
            generate_hex(&mut request.fresh, 8),
        );
        json!({
            "hex": format!("INV-{count:06}-{tag}"),
            "dated": format!("INV-2027-{count}-{tag}"),
            "base64url": format!("order_{count}_{}", BASE64_URL_SAFE_NO_PAD.encode(&random_bytes)),
            "ciphertext": format!("token_{count}_{ciphertext}{tag}"),
            "two_fields": format!("token-{count}-{tag}-{ciphertext}"),
        })
    });
}

#[test]
fn counter_nonce_is_found_in_a_long_binary_body() {
    assert_counter_nonces(&[""], |request| {
        let nonce = request.request_count.to_be_bytes().to_vec();
        [generate_bytes(&mut request.fresh, 2_000), nonce].concat()
    });
}

#[test]
fn tokens_with_an_sdk_nonce_a_worker_prefix_or_a_random_nonce_pass() {
    for layout_index in 0..3 {
        assert_counter_nonces(&[], |request| {
            let mut prefixed_nonce = generate_bytes(&mut Rng::with_seed(request.generation), 4);
            prefixed_nonce.extend(request.request_count.to_be_bytes());
            let random_nonce = generate_bytes(&mut request.fresh, 12);
            let [sdk, prefixed, random] = [create_sdk_nonce(request), prefixed_nonce, random_nonce]
                .map(|nonce| encode_token(&embed_nonce(&mut request.fresh, &nonce, layout_index)));
            json!({"sdk": sdk, "prefixed": prefixed, "random": random})
        });
    }
}

#[test]
fn ids_with_a_frozen_counter_and_a_worker_part_pass() {
    assert_no_false_alarm(|request| {
        let (generation, count) = (request.generation, request.request_count);
        let batch: Vec<_> = (0..request.fresh.usize(1..4))
            .map(|index| create_object_id(request, generation, 40 * count + index))
            .collect();
        // The machine ID and the counter's start are frozen, and the PID is the worker's.
        let xid = u128::from(request.time_us / 1_000_000) << 64
            | u128::from((request.image_seed & 0xffff_ff00_007f_ffff) + count as u64)
            | u128::from(request.pid) << 24;
        json!({
            "object_id": format!("order_{}", create_object_id(request, generation, count)),
            "batch": batch,
            "xid": encode_base32(xid << 4, 20),
        })
    });
}

#[test]
fn time_ordered_and_random_ids_pass() {
    assert_no_false_alarm(|request| {
        let (time_ms, count) = (request.time_us / 1_000, request.request_count as u64);
        let snowflake = (time_ms / 10) << 24 | count << 16 | u64::from(request.pid);
        let node = generate_hex(&mut Rng::with_seed(request.generation), 12);
        let [random_a, random_b, random_c] =
            [12, 3, 15].map(|digit_count| generate_hex(&mut request.fresh, digit_count));
        let ticks = request.time_us * 10;
        json!({
            "snowflake": [snowflake, snowflake.to_string()],
            "uuid_v1": format!("{:08x}-{:04x}-11f1-8{random_b}-{node}", ticks & 0xffff_ffff, ticks >> 32 & 0xffff),
            "uuid_v7": format!("{time_ms:012x}7{count:03x}8{random_c}"),
            "numbered_uuid": format!("order-{count:06}-{random_a}4{random_b}8{random_c}"),
            "ulid": encode_base32(u128::from(time_ms) << 80 | request.fresh.u128(..1 << 80), 26),
            "ksuid": format!("{:08x}{}", time_ms / 1_000, generate_hex(&mut request.fresh, 32)),
            "sentence": format!("request {count} has digest {}", generate_hex(&mut request.fresh, 32)),
        })
    });
}

#[test]
fn sequential_id_does_not_hide_frozen_values() {
    for seed in 0..DEPLOY_COUNT {
        let result = simulate_deploy(seed, &CheckRules::default(), |request| {
            let (generation, count) = (request.generation, request.request_count);
            let load_time_id = generate_hex(&mut Rng::with_seed(request.image_seed), 24);
            json!({
                "beside": [create_object_id(request, generation, count), load_time_id],
                "generator": format!("{generation:016x}{}", generate_hex(&mut request.frozen, 12)),
                "same_worker_part": create_object_id(request, request.image_seed, count),
            })
        });
        let pointers = get_findings(result)
            .into_iter()
            .map(|finding| match finding {
                Finding::FrozenValue(location) => location.pointer,
                other => panic!("seed {seed}: {other}"),
            });
        let expected = ["/beside/*", "/generator", "/same_worker_part"];
        assert_eq!(pointers.collect::<Vec<_>>(), expected, "seed {seed}");
    }
}

#[test]
fn timestamp_does_not_count_as_a_worker_part() {
    assert_counter_nonces(&["/token"], |request| {
        let (time, count) = (request.time_us / 2_000, request.request_count);
        let ciphertext = generate_hex(&mut request.fresh, 32);
        json!({"token": format!("{time}.{count:024x}{ciphertext}")})
    });
    for seed in 0..1_000 {
        let result = simulate_deploy(seed, &CheckRules::default(), |request| {
            json!(create_object_id(
                request,
                request.image_seed,
                request.request_count
            ))
        });
        assert!(result.is_err(), "seed {seed}");
    }
}

fn create_cuid(request: &Request, random: u64) -> String {
    let encode_base36 = |(value, length): (u64, u32)| {
        (0..length).rev().filter_map(move |exponent| {
            char::from_digit((value / 36u64.pow(exponent) % 36) as u32, 36)
        })
    };
    let parts = [
        (request.time_us / 1_000, 8),
        (request.request_count as u64, 4),
        (request.image_seed, 4),
        (random, 8),
    ];
    std::iter::once('c')
        .chain(parts.into_iter().flat_map(encode_base36))
        .collect()
}

#[test]
fn cuid_passes_unless_its_random_part_is_frozen() {
    assert_no_false_alarm(|request| {
        let [bare, prefixed] = [(); 2]
            .map(|()| request.fresh.u64(..))
            .map(|random| create_cuid(request, random));
        json!({"bare": bare, "prefixed": format!("order_{prefixed}")})
    });
    for seed in 0..DEPLOY_COUNT {
        let result = simulate_deploy(seed, &CheckRules::default(), |request| {
            let random = request.frozen.u64(..);
            json!(create_cuid(request, random))
        });
        assert!(
            matches!(get_findings(result)[..], [Finding::FrozenValue(_)]),
            "seed {seed}"
        );
    }
}
