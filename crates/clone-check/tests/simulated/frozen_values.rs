//! Frozen values are found, and the message names their location only.

use base64::prelude::{BASE64_STANDARD, Engine};
use clonesafe_clone_check::{CheckRules, Finding};
use fastrand::Rng;
use serde_json::json;

use crate::simulation::{
    Output, Request, generate_bytes, generate_hex, get_findings, simulate_deploy,
};

const DEPLOY_COUNT: u64 = 100;

fn find_locations<O: Into<Output>>(
    seed: u64,
    handler: impl FnMut(&mut Request) -> O,
) -> Vec<String> {
    get_findings(simulate_deploy(seed, &CheckRules::default(), handler))
        .into_iter()
        .map(|finding| match finding {
            Finding::FrozenValue(location) => location.to_string(),
            other => panic!("{other}"),
        })
        .collect()
}

fn assert_found<O: Into<Output>>(expected: &str, handler: impl Fn(&mut Request) -> O) {
    for seed in 0..DEPLOY_COUNT {
        assert_eq!(find_locations(seed, &handler), [expected], "seed {seed}");
    }
}

/// Returns the next output of a pseudorandomly chosen thread's frozen generator.
fn create_thread_pool(thread_count: u64) -> impl FnMut(&mut Request) -> String {
    let mut generators = Vec::new();
    move |request| {
        if request.request_count == 0 {
            generators = (0..thread_count).map(|_| request.frozen.fork()).collect();
        }
        generate_hex(
            request
                .fresh
                .choice(&mut generators)
                .expect("thread_count is 0"),
            16,
        )
    }
}

#[test]
fn nested_fields_numbers_and_array_elements_are_found() {
    assert_found(
        "response field /a/b",
        |request| json!({"a": {"b": request.image_seed, "c": request.fresh.u64(..)}}),
    );
    assert_found(
        "response field /items/*/id",
        |request| json!({"items": [{"id": request.fresh.f64()}, {"id": request.frozen.f64()}]}),
    );
}

#[test]
fn object_keys_are_found() {
    assert_found("response field /sessions", |request| {
        let key: String = (0..12).map(|_| request.frozen.lowercase()).collect();
        json!({"sessions": {key: request.fresh.u64(..)}})
    });
}

#[test]
fn values_under_varying_keys_are_found() {
    assert_found(
        "response field /*/seed",
        |request| json!({generate_hex(&mut request.fresh, 8): {"seed": request.image_seed}}),
    );
}

#[test]
fn json_inside_a_string_is_compared_by_field() {
    assert_found(
        "response field /body/id",
        |request| json!({"body": json!({"id": request.image_seed, "at": request.time_us}).to_string()}),
    );
}

#[test]
fn short_values_and_orders_are_found() {
    assert_found(
        "response field /code",
        |request| json!({"code": request.frozen.u8(..100)}),
    );
    assert_found("response field /deck/*", |request| {
        let mut deck: Vec<u8> = (0..10).collect();
        request.frozen.shuffle(&mut deck);
        json!({"deck": deck})
    });
}

#[test]
fn frozen_part_of_a_varying_string_is_found() {
    for (separator, digit_count) in [("", 10), ("-", 6), ("-", 32)] {
        assert_found("response field /id", |Request { fresh, frozen, .. }| {
            let prefix_length = fresh.usize(1..20);
            let parts = [
                generate_hex(fresh, prefix_length),
                generate_hex(frozen, digit_count),
                generate_hex(fresh, 16),
            ];
            json!({"id": parts.join(separator)})
        });
    }
}

#[test]
fn frozen_part_of_base64_is_found_at_any_alignment() {
    assert_found(
        "response field /token",
        |Request { fresh, frozen, .. }| {
            let prefix_length = fresh.usize(8..11);
            let parts = [
                generate_bytes(fresh, prefix_length),
                generate_bytes(frozen, 16),
                generate_bytes(fresh, 8),
            ];
            json!({"token": BASE64_STANDARD.encode(parts.concat())})
        },
    );
}

#[test]
fn frozen_part_of_an_array_of_bytes_is_found() {
    assert_found(
        "response field /token",
        |Request { fresh, frozen, .. }| {
            let token = [generate_bytes(frozen, 8), generate_bytes(fresh, 40)].concat();
            json!({"token": token})
        },
    );
}

#[test]
fn ledger_entries_and_errors_are_compared() {
    assert_found("ledger entry field /batch", |request| Output {
        entries: vec![json!({"batch": request.image_seed}).to_string()],
        ..Output::default()
    });
    assert_found("function error field /errorMessage", |request| Output {
        is_error: true,
        ..json!({"errorMessage": format!("trace {:x} at {}", request.image_seed, request.time_us)})
            .into()
    });
}

#[test]
fn generators_of_a_thread_pool_are_found() {
    for thread_count in [2, 8, 32] {
        for seed in 0..DEPLOY_COUNT {
            let mut draw_value = create_thread_pool(thread_count);
            let locations = find_locations(seed, |request| {
                let (value, fresh_part) =
                    (draw_value(request), generate_hex(&mut request.fresh, 16));
                json!({"id": format!("order-{value}-{fresh_part}")})
            });
            assert_eq!(
                locations,
                ["response field /id"],
                "{thread_count} threads, seed {seed}"
            );
        }
    }
}

#[test]
fn sixteen_frozen_bytes_in_a_6_mb_output_are_found() {
    let locations = find_locations(
        0,
        |Request {
             fresh,
             frozen,
             request_count,
             ..
         }| {
            let mut body = generate_bytes(fresh, if *request_count == 0 { 6_000_000 } else { 100 });
            if *request_count == 0 {
                let offset = fresh.usize(1_000_000..5_000_000);
                frozen.fill(&mut body[offset..offset + 16]);
            }
            body
        },
    );
    assert_eq!(locations, ["response body"]);
}

#[test]
fn message_names_the_output_and_the_remedy_but_no_value() {
    let mut secrets = vec!["4242424242424242".to_owned()];
    let message = simulate_deploy(0, &CheckRules::default(), |request| {
        let mut rng = Rng::with_seed(request.image_seed);
        let key: String = (0..12).map(|_| rng.lowercase()).collect();
        let value = generate_hex(&mut rng, 32);
        secrets.extend([key.clone(), value.clone()]);
        json!({"cards": {"4242424242424242": value}, "keys": {key: value}})
    })
    .unwrap_err()
    .to_string();
    for expected in [
        "response field /cards/*",
        "after-restore hook",
        "intended_repeats",
    ] {
        assert!(message.contains(expected), "{message}");
    }
    assert!(
        secrets.iter().all(|secret| !message.contains(&secret[..6])),
        "{message}"
    );
}
