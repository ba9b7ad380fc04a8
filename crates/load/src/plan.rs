//! What to send, and when.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio_rustls::rustls::ClientConfig;

#[derive(Clone)]
pub struct LoadPlan {
    pub gateway_urls: Vec<String>,
    pub api_token: String,
    /// Needed for `https` URLs.
    pub tls_config: Option<Arc<ClientConfig>>,
    /// These run at the same time. Unique values must not repeat across any of them.
    pub workloads: Vec<Workload>,
    /// Determines the payloads and the send times. Request IDs are new in every run.
    pub seed: u64,
    /// The connections to open before the first request. More are opened when all are busy.
    pub connection_count: usize,
    /// Gives each request of a burst its own new connection, with a full TLS handshake.
    pub(crate) bursts_open_connections: bool,
    /// For each 100 new requests, this many more repeat the ID and payload of an earlier one.
    pub duplicate_percent: u8,
    /// A request that has no final response this long after its scheduled send time has failed.
    pub request_timeout: Duration,
    /// Makes status 429 a final and right answer, so that retries do not add to the offered load.
    pub accepts_refusals: bool,
    /// Resends a request once its gateway has answered nothing for this long, while another has.
    /// It hides a lost gateway from the latency, and is off by default because it would also hide
    /// a stall of a healthy one. Set it to measure a gateway's failure (journal/peak-faults.md).
    pub silence_timeout: Option<Duration>,
    /// The length of each of the report's `windows`, if it is to have them.
    pub window: Option<Duration>,
}

impl LoadPlan {
    /// Returns a plan with a random seed, and enough connections for a whole burst.
    pub fn new(gateway_urls: Vec<String>, api_token: String, workloads: Vec<Workload>) -> Self {
        Self {
            connection_count: count_connections(&workloads, false),
            bursts_open_connections: false,
            duplicate_percent: 0,
            gateway_urls,
            api_token,
            tls_config: None,
            workloads,
            seed: fastrand::u64(..),
            request_timeout: Duration::from_secs(60),
            accepts_refusals: false,
            silence_timeout: None,
            window: None,
        }
    }

    /// Makes each request of a burst open its own connection, so none is opened for it beforehand.
    pub fn open_connections_in_bursts(&mut self) {
        self.bursts_open_connections = true;
        self.connection_count = count_connections(&self.workloads, true);
    }
}

fn count_connections(workloads: &[Workload], bursts_open_connections: bool) -> usize {
    let counts = workloads.iter().map(|workload| match workload.traffic {
        // Enough for a latency of 100 ms.
        Traffic::Steady { rate, .. } => rate.div_ceil(10),
        Traffic::Bursts { .. } if bursts_open_connections => 0,
        Traffic::Bursts { size, .. } => size,
        Traffic::ClosedLoop { concurrency, .. } => concurrency,
    });
    counts.fold(0, usize::saturating_add)
}

#[derive(Clone)]
pub struct Workload {
    pub function_name: String,
    pub payload: Payload,
    pub traffic: Traffic,
}

#[derive(Clone)]
pub enum Payload {
    /// A new [`Payment`](crate::Payment) each time, for the `tokenize` examples.
    Payments,
    /// The same body each time. `unique_fields` are JSON pointers into the response.
    Fixed {
        body: Bytes,
        unique_fields: Vec<String>,
    },
}

#[derive(Clone, Copy, Debug)]
pub enum Traffic {
    /// `rate` requests a second.
    Steady { rate: usize, duration: Duration },
    /// `size` requests within `spread`, `burst_count` times, first after `delay`.
    Bursts {
        size: usize,
        spread: Duration,
        burst_count: u32,
        delay: Duration,
        interval: Duration,
    },
    /// Each of `concurrency` clients sends its next request `pause` after its last response.
    ClosedLoop {
        request_count: usize,
        concurrency: usize,
        pause: Duration,
    },
}

impl Traffic {
    /// One burst of `size` requests within the first second.
    pub const fn create_burst(size: usize) -> Self {
        Self::Bursts {
            size,
            spread: Duration::from_secs(1),
            burst_count: 1,
            delay: Duration::ZERO,
            interval: Duration::ZERO,
        }
    }
}

impl std::fmt::Display for Traffic {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Steady { rate, duration } => write!(formatter, "{rate}/s for {duration:?}"),
            Self::Bursts {
                size,
                spread,
                burst_count,
                ..
            } => write!(formatter, "{burst_count} x burst of {size} in {spread:?}"),
            Self::ClosedLoop { concurrency, .. } => write!(formatter, "{concurrency} at a time"),
        }
    }
}

/// Returns `count` ascending offsets that are uniformly distributed over `duration`: the arrivals
/// of a Poisson process with that total. Each is the minimum of the remaining uniform samples.
pub(crate) fn generate_offsets(
    count: u128,
    duration: Duration,
    mut random: fastrand::Rng,
) -> impl Iterator<Item = Duration> {
    let mut remaining_fraction = 1.0;
    (1..=count).rev().map(move |remaining_count| {
        remaining_fraction *= random.f64().powf(1.0 / remaining_count as f64);
        duration.mul_f64(1.0 - remaining_fraction)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offsets_are_ordered_and_evenly_distributed() {
        for seed in 0..10 {
            let random = fastrand::Rng::with_seed(seed);
            let offsets: Vec<_> =
                generate_offsets(10_000, Duration::from_secs(10), random).collect();
            assert_eq!(offsets.len(), 10_000);
            assert!(offsets.is_sorted());
            for second in 0..10 {
                let in_second = offsets.iter().filter(|offset| offset.as_secs() == second);
                assert!((850..1150).contains(&in_second.count()));
            }
        }
    }
}
