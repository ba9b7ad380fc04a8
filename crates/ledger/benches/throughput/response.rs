//! Responses with the six unique fields of `examples/tokenize`.

use std::sync::atomic::{AtomicU64, Ordering};

use clonesafe_protocol::time::get_unix_time_ms;

const RESPONSE_BYTES: usize = 600;
const WARM_WORKER_COUNT: usize = 4000;
/// The sustained targets are 1,000 resumes and 10,000 commits a second.
const COLD_FRACTION: f64 = 0.1;

pub struct Responses {
    pub unique_fields: Vec<String>,
    /// The generation and the invocation count of each warm worker.
    warm_workers: Vec<(u64, AtomicU64)>,
    sdk_suffix: String,
}

impl Responses {
    pub fn read_environment() -> Self {
        let read_variable = |name| std::env::var(name).unwrap_or_default();
        // After those of an earlier run, whose nonces are stored, and before those of cold workers.
        let first_generation = get_unix_time_ms() * 1000 - WARM_WORKER_COUNT as u64;
        let start_worker = |index| (first_generation + index as u64, AtomicU64::new(0));
        let unique_fields = read_variable("UNIQUE_FIELDS");
        Self {
            unique_fields: unique_fields.split_whitespace().map(Into::into).collect(),
            warm_workers: (0..WARM_WORKER_COUNT).map(start_worker).collect(),
            sdk_suffix: read_variable("SDK_SUFFIX"),
        }
    }

    pub fn generate_body(&self) -> String {
        let (generation, index) = if fastrand::f64() < COLD_FRACTION {
            static COLD_COUNT: AtomicU64 = AtomicU64::new(0);
            let offset_us = COLD_COUNT.fetch_add(1, Ordering::Relaxed) % 1000;
            (get_unix_time_ms() * 1000 + offset_us, 0)
        } else {
            let (generation, count) = super::pick_unevenly(&self.warm_workers);
            (*generation, count.fetch_add(1, Ordering::Relaxed))
        };
        let suffix = &self.sdk_suffix;
        let generate_hex = |word_count| {
            String::from_iter((0..word_count).map(|_| format!("{:016x}", fastrand::u64(..))))
        };
        let [payment_id, token] = [2 * index, 2 * index + 1]
            .map(|index| format!("{generation:016x}{index:016x}{}{suffix}", generate_hex(1)));
        let [random, library_random, signature] = [2, 2, 8].map(generate_hex);
        let body = format!(
            "{{\"payment_id\":\"pay_{payment_id}\",\"token\":\"tok_{token}\",\
             \"nonce\":\"{generation:016x}{index:08x}{suffix}\",\"random\":\"{random}\",\
             \"library_random\":\"{library_random}\",\"signature\":\"{signature}\"}}"
        );
        format!("{body:RESPONSE_BYTES$}")
    }
}
