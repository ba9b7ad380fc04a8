//! Simulates the probe schedule for a function given as a closure.

use clonesafe_clone_check::{
    CLONE_COUNT, CONCURRENT_CLONE_COUNT, CheckOutputs, CheckRules, CloneCheckError, Finding,
    ProbeOutput, ROUND_COUNT, compare_outputs,
};
use fastrand::Rng;
use serde_json::Value;

/// What a handler can observe during one request.
pub struct Request {
    pub image_index: usize,
    /// Chosen during initialization.
    pub image_seed: u64,
    pub generation: u64,
    pub pid: u16,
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
    let mut pids = Rng::with_seed(time_us).u16(300..60_000)..;
    let mut resume_clone = |image_index: usize, time_us, fresh| Request {
        image_index,
        image_seed: image_seeds[image_index],
        generation: time_us,
        pid: pids.next().unwrap_or_default(),
        request_count: 0,
        time_us,
        frozen: Rng::with_seed(image_seeds[image_index]),
        fresh,
    };
    let mut run_probe = |request: &mut Request, clone_index, round, time_us| {
        (request.time_us, request.request_count) = (time_us, round);
        let output: Output = handler(request).into();
        ProbeOutput {
            sent_bytes: Vec::new(),
            clone_index,
            probe_index: 0,
            round,
            body: output.body,
            is_error: output.is_error,
            entries: output.entries,
            calls: Vec::new(),
        }
    };
    let mut outputs = CheckOutputs::default();
    for clone_index in 0..CLONE_COUNT {
        for (image_index, outputs) in outputs.alternating.iter_mut().enumerate() {
            time_us += rng.u64(1_000..20_000);
            let mut request = resume_clone(image_index, time_us, rng.fork());
            for round in 0..ROUND_COUNT {
                time_us += rng.u64(latency_us..2 * latency_us);
                outputs.push(run_probe(&mut request, clone_index, round, time_us));
            }
        }
    }
    let mut requests: [_; CONCURRENT_CLONE_COUNT] = std::array::from_fn(|_| {
        time_us += rng.u64(1..1_000);
        resume_clone(0, time_us, rng.fork())
    });
    for round in 0..ROUND_COUNT {
        time_us += latency_us;
        for (clone_index, request) in requests.iter_mut().enumerate() {
            time_us += rng.u64(10..300);
            (outputs.concurrent).push(run_probe(request, clone_index, round, time_us));
        }
    }
    outputs.concurrent.sort_by_key(|output| output.clone_index);
    compare_outputs(&outputs, rules)
}

pub fn get_findings(result: Result<(), CloneCheckError>) -> Vec<Finding> {
    match result {
        Ok(()) => Vec::new(),
        Err(CloneCheckError::Rejected(findings) | CloneCheckError::Suspected(findings)) => findings,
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
