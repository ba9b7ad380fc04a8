//! Simulates the probe schedule for a function given as a closure.

use clonesafe_clone_check::{
    CLONE_COUNT, CheckRules, CloneCheckError, Finding, ProbeOutput, ROUND_COUNT, compare_outputs,
};
use fastrand::Rng;
use serde_json::Value;

/// What a handler can observe during one request.
pub struct Request {
    pub image_index: usize,
    /// Chosen during initialization.
    pub image_seed: u64,
    pub generation: u64,
    /// The number of requests that this clone has already served.
    pub request_count: usize,
    pub time_us: u64,
    /// A generator that initialization seeded and no hook reseeds.
    pub frozen: Rng,
    /// A generator that differs in every clone.
    pub fresh: Rng,
}

#[derive(Default)]
pub struct Output {
    pub body: Vec<u8>,
    pub is_error: bool,
    pub entries: Vec<String>,
}

impl From<Vec<u8>> for Output {
    fn from(body: Vec<u8>) -> Self {
        Self {
            body,
            ..Self::default()
        }
    }
}

impl From<Value> for Output {
    fn from(body: Value) -> Self {
        body.to_string().into_bytes().into()
    }
}

pub fn simulate_deploy<O: Into<Output>>(
    seed: u64,
    rules: &CheckRules,
    mut handler: impl FnMut(&mut Request) -> O,
) -> Result<(), CloneCheckError> {
    let mut rng = Rng::with_seed(seed);
    let image_seeds = [rng.u64(..), rng.u64(..)];
    let mut time_us = 1_800_000_000_000_000 + rng.u64(..100_000_000_000_000);
    // Requests take from about 100 µs to about 3 s, depending on the deploy.
    let latency_us = 100 << rng.u32(..15);
    let mut outputs = [Vec::new(), Vec::new()];
    for clone_index in 0..CLONE_COUNT {
        for (image_index, image_seed) in image_seeds.into_iter().enumerate() {
            time_us += rng.u64(1_000..20_000);
            let mut request = Request {
                image_index,
                image_seed,
                generation: time_us,
                request_count: 0,
                time_us,
                frozen: Rng::with_seed(image_seed),
                fresh: rng.fork(),
            };
            for round in 0..ROUND_COUNT {
                time_us += rng.u64(latency_us..2 * latency_us);
                (request.time_us, request.request_count) = (time_us, round);
                let Output {
                    body,
                    is_error,
                    entries,
                } = handler(&mut request).into();
                outputs[image_index].push(ProbeOutput {
                    sent_bytes: Vec::new(),
                    clone_index,
                    probe_index: 0,
                    round,
                    body,
                    is_error,
                    entries,
                });
            }
        }
    }
    compare_outputs(&outputs[0], &outputs[1], rules)
}

pub fn get_findings(result: Result<(), CloneCheckError>) -> Vec<Finding> {
    match result {
        Ok(()) => Vec::new(),
        Err(CloneCheckError::Rejected(findings)) => findings,
        Err(error) => panic!("{error}"),
    }
}

pub fn generate_hex(rng: &mut Rng, digit_count: usize) -> String {
    (0..digit_count).map(|_| rng.digit(16)).collect()
}

pub fn generate_bytes(rng: &mut Rng, byte_count: usize) -> Vec<u8> {
    let mut bytes = vec![0; byte_count];
    rng.fill(&mut bytes);
    bytes
}
