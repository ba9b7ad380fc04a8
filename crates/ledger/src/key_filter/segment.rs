//! An immutable map from short hashes to epochs, in Elias-Fano encoding: under 4 bytes for each key.

use itertools::Itertools;
use sucds::Serializable;
use sucds::mii_sequences::{EliasFano, EliasFanoBuilder};

use super::SHORT_HASH_BYTES;

const SHORT_HASH_BITS: usize = 8 * SHORT_HASH_BYTES;
const MAX_EPOCH_COUNT: usize = (1 << (64 - SHORT_HASH_BITS)) - 1;

/// A merge needs memory for its result, and a segment is freed only when its last epoch expires. So a
/// segment above this key count holds at most a quarter of all keys.
const SMALL_SEGMENT_KEY_COUNT: usize = 1 << 26;

pub(super) struct Segment {
    pub(super) epochs: Vec<i64>,
    /// `short_hash * epochs.len() + epoch_index` for each key.
    entries: EliasFano,
}

impl Segment {
    /// `short_hashes` must not be empty.
    pub(super) fn build_segment(epoch: i64, mut short_hashes: Vec<u64>) -> Self {
        short_hashes.sort_unstable();
        Self::encode_entries(vec![epoch], short_hashes.len(), short_hashes)
    }

    pub(super) fn merge_segments(first: &Self, second: &Self) -> Self {
        let epochs = [&first.epochs[..], &second.epochs].concat();
        let new_count = epochs.len() as u64;
        let [first_entries, second_entries] = [(first, 0), (second, first.epochs.len() as u64)]
            .map(|(segment, offset)| {
                let old_count = segment.epochs.len() as u64;
                (segment.entries.iter(0))
                    .map(move |entry| entry / old_count * new_count + entry % old_count + offset)
            });
        let key_count = first.count_keys() + second.count_keys();
        Self::encode_entries(epochs, key_count, first_entries.merge(second_entries))
    }

    fn encode_entries(
        epochs: Vec<i64>,
        key_count: usize,
        entries: impl IntoIterator<Item = u64>,
    ) -> Self {
        let universe = (epochs.len() as u64) << SHORT_HASH_BITS;
        let mut builder = EliasFanoBuilder::new(universe, key_count).expect("key_count is not 0");
        builder.extend(entries).expect("entries are sorted");
        let entries = builder.build().enable_rank();
        Self { epochs, entries }
    }

    pub(super) fn count_keys(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn count_bytes(&self) -> usize {
        self.entries.size_in_bytes()
    }

    /// Returns each epoch that has a key with `short_hash`.
    pub(super) fn find_epochs(&self, short_hash: u64) -> impl Iterator<Item = i64> {
        let first_entry = short_hash * self.epochs.len() as u64;
        let first_rank = self.entries.rank(first_entry);
        (first_rank.expect("short_hash has 48 bits")..).map_while(move |rank| {
            let epoch_index = usize::try_from(self.entries.select(rank)? - first_entry).ok()?;
            self.epochs.get(epoch_index).copied()
        })
    }

    /// Returns whether to merge this segment with its successor, in a filter of `total_key_count` keys.
    /// The number of segments is then logarithmic in the number of epochs.
    pub(super) fn should_merge(&self, successor: &Self, total_key_count: usize) -> bool {
        let key_count = self.count_keys() + successor.count_keys();
        self.count_keys() < 2 * successor.count_keys()
            && key_count <= SMALL_SEGMENT_KEY_COUNT.max(total_key_count / 4)
            && self.epochs.len() + successor.epochs.len() <= MAX_EPOCH_COUNT
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    const MAX_SHORT_HASH: u64 = (1 << SHORT_HASH_BITS) - 1;

    #[test]
    fn merged_segments_return_exactly_the_epochs_of_each_hash() {
        for seed in 0..200 {
            let mut random = fastrand::Rng::with_seed(seed);
            // Narrow ranges give equal and adjacent hashes, at both ends of the universe.
            let generate_hash = |random: &mut fastrand::Rng| match random.u8(..4) {
                0 => random.u64(..20),
                1 => MAX_SHORT_HASH - random.u64(..20),
                _ => random.u64(..=MAX_SHORT_HASH),
            };
            let (mut expected, mut segments) = (BTreeMap::<u64, Vec<i64>>::new(), Vec::new());
            for epoch in 0..random.i64(1..30) {
                let key_count = 1 + (random.usize(..500) >> random.u8(..9));
                let hashes = Vec::from_iter((0..key_count).map(|_| generate_hash(&mut random)));
                for hash in &hashes {
                    expected.entry(*hash).or_default().push(epoch);
                    expected.entry(generate_hash(&mut random)).or_default();
                }
                segments.push(Segment::build_segment(epoch, hashes));
            }
            while segments.len() > 1 {
                let index = random.usize(1..segments.len());
                let second = segments.remove(index);
                segments[index - 1] = Segment::merge_segments(&segments[index - 1], &second);
            }
            for (hash, expected_epochs) in expected {
                let epochs = Vec::from_iter(segments[0].find_epochs(hash));
                assert_eq!(epochs, expected_epochs, "seed {seed}, hash {hash}");
            }
        }
    }

    #[test]
    fn key_takes_less_than_four_bytes() {
        let mut random = fastrand::Rng::with_seed(1);
        let [first, second] = [0, 1].map(|epoch| {
            let hashes = (0..1_500_000).map(|_| random.u64(..=MAX_SHORT_HASH));
            Segment::build_segment(epoch, hashes.collect())
        });
        for segment in [&first, &Segment::merge_segments(&first, &second)] {
            assert!(segment.count_bytes() < 4 * segment.count_keys());
        }
    }
}
