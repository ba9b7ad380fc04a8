//! Histograms of durations. The one in prometheus-client takes a lock and searches its buckets.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// Each power of two has `1 << PRECISION_BITS` buckets, so a bucket is at most 12.5% wide.
const PRECISION_BITS: u32 = 3;
const STEP_COUNT: usize = 1 << PRECISION_BITS;
/// The last bucket also holds everything above 2^27 µs, which is 134 s.
const BUCKET_COUNT: usize = 25 * STEP_COUNT;
/// Prometheus gets two bounds for each power of two, from 64 µs to 34 s.
const EXPORTED_BOUNDS_US: std::ops::RangeInclusive<u64> = 64..=1 << 25;
const EXPORT_STRIDE: usize = STEP_COUNT / 2;

pub struct Histogram {
    counts: [AtomicU64; BUCKET_COUNT],
    sum_us: AtomicU64,
}

impl Histogram {
    pub const fn new() -> Self {
        Self {
            counts: [const { AtomicU64::new(0) }; BUCKET_COUNT],
            sum_us: AtomicU64::new(0),
        }
    }

    pub fn record_duration(&self, duration: Duration) {
        self.record_microseconds(convert_to_microseconds(duration));
    }

    pub fn record_microseconds(&self, duration_us: u32) {
        self.counts[find_bucket(duration_us)].fetch_add(1, Relaxed);
        self.sum_us.fetch_add(duration_us.into(), Relaxed);
    }

    pub fn read_distribution(&self) -> Distribution {
        let counts = self.counts.iter().map(|count| count.load(Relaxed));
        Distribution::from_counts(counts.collect())
    }

    /// Returns the sum in seconds, and each exported bucket's upper bound and own count.
    pub(crate) fn export_buckets(&self) -> (f64, Vec<(f64, u64)>) {
        let (mut buckets, mut pending_count) = (Vec::new(), 0);
        for (index, count) in self.counts.iter().enumerate() {
            pending_count += count.load(Relaxed);
            let bound_us = get_lower_bound(index + 1);
            if (index + 1) % EXPORT_STRIDE == 0 && EXPORTED_BOUNDS_US.contains(&bound_us) {
                buckets.push((bound_us as f64 / 1e6, std::mem::take(&mut pending_count)));
            }
        }
        // Without this bucket, Prometheus's `histogram_quantile` returns NaN.
        buckets.push((f64::INFINITY, pending_count));
        (self.sum_us.load(Relaxed) as f64 / 1e6, buckets)
    }
}

impl Default for Histogram {
    fn default() -> Self {
        Self::new()
    }
}

fn convert_to_microseconds(duration: Duration) -> u32 {
    u32::try_from(duration.as_micros()).unwrap_or(u32::MAX)
}

fn find_bucket(duration_us: u32) -> usize {
    let shift = (duration_us >> PRECISION_BITS).checked_ilog2().unwrap_or(0);
    let index = (shift << PRECISION_BITS) + (duration_us >> shift);
    (index as usize).min(BUCKET_COUNT - 1)
}

fn get_lower_bound(index: usize) -> u64 {
    let shift = (index / STEP_COUNT).saturating_sub(1);
    ((index - shift * STEP_COUNT) as u64) << shift
}

/// The counts of a [`Histogram`] by bucket, without trailing zeros. Unlike percentiles, those of
/// several nodes or intervals can be added.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Distribution(Vec<u64>);

impl Distribution {
    pub fn from_counts(mut counts: Vec<u64>) -> Self {
        counts.truncate(BUCKET_COUNT);
        let last_index = counts.iter().rposition(|count| *count != 0);
        counts.truncate(last_index.map_or(0, |index| index + 1));
        counts.shrink_to_fit();
        Self(counts)
    }

    pub fn into_counts(self) -> Vec<u64> {
        self.0
    }

    pub fn record_duration(&mut self, duration: Duration) {
        let index = find_bucket(convert_to_microseconds(duration));
        self.0.resize(self.0.len().max(index + 1), 0);
        self.0[index] += 1;
    }

    pub fn count_samples(&self) -> u64 {
        self.0.iter().sum()
    }

    pub fn add_samples(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        for (count, other_count) in self.0.iter_mut().zip(&other.0) {
            *count += other_count;
        }
    }

    /// `earlier` is a previous reading of the same histogram.
    pub fn subtract_samples(&self, earlier: &Self) -> Self {
        let earlier_counts = earlier.0.iter().chain(std::iter::repeat(&0));
        let pairs = self.0.iter().zip(earlier_counts);
        Self::from_counts(pairs.map(|(now, before)| now - before).collect())
    }

    /// Returns the middle of the bucket that holds the quantile, or `None` without samples.
    pub fn estimate_quantile_ms(&self, quantile: f64) -> Option<f64> {
        let rank = (quantile * self.count_samples() as f64).max(1.0);
        let mut cumulative_count = 0;
        let index = self.0.iter().position(|count| {
            cumulative_count += count;
            cumulative_count as f64 >= rank
        })?;
        Some((get_lower_bound(index) + get_lower_bound(index + 1) - 1) as f64 / 2e3)
    }
}

#[cfg(test)]
mod tests {
    use clonesafe_test_support::create_proptest_config;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn record_durations(durations_us: &[u32]) -> Histogram {
        let histogram = Histogram::new();
        for duration_us in durations_us {
            histogram.record_microseconds(*duration_us);
        }
        histogram
    }

    fn generate_durations(max_bits: u32) -> impl Strategy<Value = Vec<u32>> {
        let duration = (any::<u32>(), 32 - max_bits..32).prop_map(|(bits, shift)| bits >> shift);
        vec(duration, 1..200)
    }

    proptest! {
        #![proptest_config(create_proptest_config(256))]

        #[test]
        fn merged_quantiles_are_within_7_percent(
            first in generate_durations(27), second in generate_durations(27), percent in 0..=100usize
        ) {
            let earlier = record_durations(&first).read_distribution();
            let mut merged = record_durations(&second).read_distribution();
            merged.add_samples(&earlier);
            prop_assert_eq!(merged.subtract_samples(&earlier), record_durations(&second).read_distribution());

            let mut durations = [first, second].concat();
            durations.sort_unstable();
            let quantile = percent as f64 / 100.0;
            let rank = quantile * durations.len() as f64;
            let index = (0..).find(|index| (index + 1) as f64 >= rank).unwrap();
            let expected = f64::from(durations[index]) / 1e3;
            let estimate = merged.estimate_quantile_ms(quantile).unwrap();
            prop_assert!((estimate - expected).abs() <= expected * 0.07, "{estimate} for {expected}");
        }

        #[test]
        fn exported_buckets_count_the_durations_below_their_bounds(durations in generate_durations(32)) {
            let mut cumulative_count = 0;
            for (bound, count) in record_durations(&durations).export_buckets().1 {
                cumulative_count += count;
                let below = durations.iter().filter(|duration| f64::from(**duration) / 1e6 < bound);
                prop_assert_eq!(cumulative_count, below.count() as u64);
            }
        }
    }
}
