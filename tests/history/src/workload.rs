//! The seeded workload: which requests are sent, and when.

use std::str::FromStr;
use std::time::Duration;

use anyhow::Context;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Function {
    Warm,
    /// Each request is a resume.
    Cold,
    /// It also writes its own tables through the SQL endpoint.
    Sql,
}

impl Function {
    pub const ALL: [Self; 3] = [Self::Warm, Self::Cold, Self::Sql];

    pub fn get_name(self) -> &'static str {
        ["history", "history-cold", "history-sql"][self as usize]
    }

    /// Returns a path relative to the root of a source tree.
    pub fn get_directory(self) -> &'static str {
        match self {
            Self::Sql => "tests/functions/history-sql",
            _ => "tests/functions/history",
        }
    }
}

impl FromStr for Function {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> anyhow::Result<Self> {
        (Self::ALL.into_iter().find(|item| item.get_name() == name))
            .with_context(|| format!("there is no function {name:?}"))
    }
}

/// How many of the newest keys get concurrent duplicates. The newest are by far the hottest.
const HOT_KEY_COUNT: f64 = 4096.0;

/// See the guest for the meaning.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behavior {
    Succeed,
    Fail,
    SometimesFail,
    SometimesCrash,
    SometimesSlow,
}

/// Maps a key index to a function, a request ID and payloads, so that a history stores only indexes.
#[derive(Clone, Serialize, Deserialize)]
pub struct Keys {
    /// Separates the request IDs of runs that share a cluster.
    pub run_id: String,
    pub seed: u64,
    pub cold_fraction: f64,
    pub sql_fraction: f64,
}

impl Keys {
    fn create_generator(&self, key_index: u32, stream: u8) -> fastrand::Rng {
        let position = u64::from(key_index) << 8 | u64::from(stream);
        let seed = fastrand::Rng::with_seed(self.seed).u64(..) ^ position;
        fastrand::Rng::with_seed(seed).fork()
    }

    pub fn is_cold(&self, key_index: u32) -> bool {
        self.get_function(key_index) == Function::Cold
    }

    pub fn get_function(&self, key_index: u32) -> Function {
        match self.create_generator(key_index, u8::MAX).f64() {
            value if value < self.cold_fraction => Function::Cold,
            value if value < self.cold_fraction + self.sql_fraction => Function::Sql,
            _ => Function::Warm,
        }
    }

    /// Neighboring keys of different functions share request IDs: IDs are scoped to their function.
    pub fn format_request_id(&self, key_index: u32) -> String {
        let number = key_index + self.get_function(key_index) as u32;
        format!("{}-{number}", self.run_id)
    }

    /// Returns `None` for a request of another run.
    pub fn parse_key_index(&self, function: Function, request_id: &str) -> Option<u32> {
        let number = request_id.strip_prefix(&self.run_id)?.strip_prefix('-')?;
        let number: u32 = number.parse().ok()?;
        Some(number.wrapping_sub(function as u32))
    }

    pub fn get_behavior(&self, key_index: u32, variant: u8) -> Behavior {
        match self.create_generator(key_index, variant).u32(..2000) {
            0..20 => Behavior::Fail,
            20..60 => Behavior::SometimesFail,
            60..62 => Behavior::SometimesCrash,
            62..66 => Behavior::SometimesSlow,
            _ => Behavior::Succeed,
        }
    }

    pub fn get_entry_count(key_index: u32) -> u8 {
        [1, 1, 2, 1, 3][key_index as usize % 5]
    }

    pub fn format_payload(&self, key_index: u32, variant: u8) -> String {
        format!(
            r#"{{"variant":{variant},"behavior":"{:?}","entry_count":{}}}"#,
            self.get_behavior(key_index, variant),
            Self::get_entry_count(key_index)
        )
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Request {
    /// From the start of the run.
    pub send_time: Duration,
    pub key_index: u32,
    pub variant: u8,
    /// The client closes its first connection after this long.
    pub disconnect_delay: Option<Duration>,
    /// The client stops at its first 429, which shows whether a refusal commits.
    pub accepts_refusal: bool,
    pub retry_seed: u64,
}

/// Poisson arrivals. Five in six use a new key; the others repeat a key, some with another payload.
pub struct Workload {
    generator: fastrand::Rng,
    new_key_rate: f64,
    burst_factor: f64,
    time: Duration,
    key_count: u32,
}

impl Workload {
    /// Every tenth second has `burst_factor` times the rate.
    pub fn new(seed: u64, new_key_rate: f64, burst_factor: f64) -> Self {
        Self {
            generator: fastrand::Rng::with_seed(seed),
            new_key_rate,
            burst_factor,
            time: Duration::ZERO,
            key_count: 0,
        }
    }

    #[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss)]
    pub fn generate_request(&mut self) -> Request {
        let generator = &mut self.generator;
        let is_burst = self.time.as_secs() % 10 == 9;
        let rate = self.new_key_rate * 1.2 * if is_burst { self.burst_factor } else { 1.0 };
        self.time += Duration::from_secs_f64(-(1.0 - generator.f64()).ln() / rate);

        let kind = generator.u8(..24);
        let is_new_key = kind < 20 || self.key_count == 0;
        self.key_count += u32::from(is_new_key);
        let key_age = match kind {
            _ if is_new_key => 0,
            20 | 21 => HOT_KEY_COUNT.powf(generator.f64()) as u32 - 1,
            // One key in each 256 is repeated until the next such key.
            22 => (self.key_count - 1) % 256,
            _ => generator.u32(..self.key_count),
        };
        let is_conflicting = !is_new_key && generator.u8(..4) == 0;
        Request {
            send_time: self.time,
            key_index: (self.key_count - 1).saturating_sub(key_age),
            variant: if is_conflicting {
                generator.u8(1..3)
            } else {
                0
            },
            disconnect_delay: (generator.u8(..200) == 0)
                .then(|| Duration::from_micros(generator.u64(..10_000))),
            accepts_refusal: generator.u8(..20) == 0,
            retry_seed: generator.u64(..),
        }
    }
}
