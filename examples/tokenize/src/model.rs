//! A logistic model over hashed features. Its weights are pseudorandom instead of trained, so the
//! scores mean nothing, but the memory is real: it cannot be compressed, and a score reads all over it.

use std::num::NonZeroUsize;

use clonesafe_sdk::Error;

use crate::payment::Payment;

const WEIGHTS_PER_MIB: usize = 1024 * 1024 / size_of::<i64>();

pub struct FraudModel {
    weights: Vec<i64>,
    read_count: usize,
}

impl FraudModel {
    /// Computes a model of `MODEL_MIB` MiB that reads `MODEL_READ_COUNT` weights for each score.
    pub fn compute_from_environment() -> Result<Self, Error> {
        let size_mib = read_setting("MODEL_MIB", 2048)?;
        let read_count = read_setting("MODEL_READ_COUNT", 256)?;
        Self::compute(size_mib, read_count)
    }

    fn compute(size_mib: usize, read_count: usize) -> Result<Self, Error> {
        let weight_count = size_mib.saturating_mul(WEIGHTS_PER_MIB);
        if read_count > weight_count {
            return Err(format!("MODEL_READ_COUNT must be at most {weight_count}").into());
        }
        let mut weights = Vec::new();
        weights
            .try_reserve_exact(weight_count)
            .map_err(|error| format!("MODEL_MIB is {size_mib}: {error}"))?;
        weights.extend((0..weight_count as u64).map(|index| mix_bits(index).cast_signed()));
        Ok(Self {
            weights,
            read_count,
        })
    }

    /// Returns a score between 0 and 1.
    pub fn score_payment(&self, payment: &Payment) -> f64 {
        let sum: f64 = (self.select_weights(payment))
            .map(|index| self.weights[index] as f64 / i64::MAX as f64)
            .sum();
        1.0 / (1.0 + (-sum / (self.read_count as f64).sqrt()).exp())
    }

    /// Selects one weight from each of `read_count` equal segments of the model.
    fn select_weights(&self, payment: &Payment) -> impl Iterator<Item = usize> {
        let fields = [
            &payment.pan,
            &payment.expiry,
            &payment.currency,
            &payment.merchant_id,
        ];
        let feature_hash = (fields.into_iter())
            .flat_map(|field| field.bytes().chain([0]))
            .fold(
                mix_bits(payment.amount_minor.cast_unsigned()),
                |hash, byte| mix_bits(hash ^ u64::from(byte)),
            );
        let segment_length = self.weights.len() / self.read_count;
        (0..self.read_count).map(move |segment_index| {
            let hash = mix_bits(feature_hash.wrapping_add(segment_index as u64));
            segment_index * segment_length + hash as usize % segment_length
        })
    }
}

/// Returns the positive integer in the environment variable `name`, or `default` if it is not set.
pub fn read_setting(name: &str, default: usize) -> Result<usize, Error> {
    let Ok(text) = std::env::var(name) else {
        return Ok(default);
    };
    (text.trim().parse().map(NonZeroUsize::get))
        .map_err(|_| format!("{name} is {text:?}, expected a positive integer").into())
}

/// The output of the SplitMix64 generator at `index`.
fn mix_bits(index: u64) -> u64 {
    let mut bits = index.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::payment::tests::create_payment;

    #[test]
    fn reads_cover_the_model_and_depend_on_the_input() {
        let model = FraudModel::compute(1, 256).unwrap();
        let mut payment = create_payment();
        let indexes: Vec<_> = model.select_weights(&payment).collect();
        let segments = indexes.iter().map(|index| index * 256 / WEIGHTS_PER_MIB);
        assert!(segments.eq(0..256));

        payment.amount_minor += 1;
        let pairs = model.select_weights(&payment).zip(indexes);
        assert!(pairs.filter(|(left, right)| left == right).count() < 8);
    }
}
