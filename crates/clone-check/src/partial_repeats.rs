//! Finds values that only some clones of an image share, as when each thread of a pool has its own
//! frozen generator.
//!
//! Clones of a clone-safe function also share values by chance, but with clones of either image.
//! This module therefore runs a permutation test for each location. It lists the sets of clones
//! that share features, those with the most features first, up to the first set that spans both
//! images. It then computes the probability that a random assignment of the clones to the images
//! would split none of the listed sets.

use std::cmp::Reverse;
use std::collections::HashMap;

use crate::columns::ColumnReader;
use crate::features::{FeatureMap, iterate_features};
use crate::{CLONE_COUNT, CloneOutputs, Location};

/// The upper bound on the probability that this test rejects a clone-safe function.
const SIGNIFICANCE_LEVEL: f64 = 1e-4;
/// Bounds the memory for large outputs. The locations of a clone get equal shares.
const MAX_FEATURES_PER_CLONE: usize = 1 << 16;

/// One bit for each clone. Those of image A are the low bits.
type CloneSet = u32;
const IMAGE_A: CloneSet = (1 << CLONE_COUNT) - 1;
const _: () = assert!(2 * CLONE_COUNT <= CloneSet::BITS as usize);

pub fn find_locations(
    reader: &ColumnReader,
    clones_a: &[CloneOutputs<'_>],
    clones_b: &[CloneOutputs<'_>],
) -> Vec<Location> {
    let mut producers: HashMap<Location, FeatureMap<CloneSet>> = HashMap::new();
    for (clone_index, clone) in clones_a.iter().chain(clones_b).enumerate() {
        let columns = reader.read_columns(clone);
        let feature_limit = MAX_FEATURES_PER_CLONE.div_ceil(columns.len().max(1));
        for (location, column) in columns {
            let clone_sets = producers.entry(location).or_default();
            for feature in iterate_features(&column).take(feature_limit) {
                *clone_sets.entry(feature).or_default() |= 1 << clone_index;
            }
        }
    }

    let tests: Vec<(Location, Vec<CloneSet>)> = producers
        .into_iter()
        .map(|(location, clone_sets)| (location, rank_clone_sets(&clone_sets)))
        .filter(|(_, ranked_sets)| !ranked_sets.is_empty())
        .collect();
    // Bonferroni correction for the number of locations.
    let threshold = SIGNIFICANCE_LEVEL / tests.len() as f64;
    tests
        .into_iter()
        .filter(|(_, ranked_sets)| compute_p_value(ranked_sets) <= threshold)
        .map(|(location, _)| location)
        .collect()
}

fn is_within_one_image(clone_set: CloneSet) -> bool {
    clone_set & IMAGE_A == 0 || clone_set & !IMAGE_A == 0
}

/// Returns the distinct sets that could fit in one image, those with the most features first.
/// The images affect only the order of ties, and only in favor of passing.
fn rank_clone_sets(clone_sets: &FeatureMap<CloneSet>) -> Vec<CloneSet> {
    let mut feature_counts: HashMap<CloneSet, usize> = HashMap::new();
    for &clone_set in clone_sets.values() {
        if (2..=CLONE_COUNT).contains(&(clone_set.count_ones() as usize)) {
            *feature_counts.entry(clone_set).or_default() += 1;
        }
    }
    let mut ranked_sets: Vec<_> = feature_counts.into_iter().collect();
    ranked_sets.sort_unstable_by_key(|&(clone_set, feature_count)| {
        (Reverse(feature_count), is_within_one_image(clone_set))
    });
    ranked_sets.into_iter().map(|(set, _)| set).collect()
}

fn compute_p_value(ranked_sets: &[CloneSet]) -> f64 {
    let single_clones: Vec<CloneSet> = (0..2 * CLONE_COUNT).map(|index| 1 << index).collect();
    let mut components = single_clones.clone();
    for &clone_set in (ranked_sets.iter()).take_while(|set| is_within_one_image(**set)) {
        let mut merged = 0;
        for component in components.extract_if(.., |component| *component & clone_set != 0) {
            merged |= component;
        }
        components.push(merged);
    }
    count_assignments(&components) / count_assignments(&single_clones)
}

/// Counts the ways to choose whole `components` that together have the clones of one image.
fn count_assignments(components: &[CloneSet]) -> f64 {
    let mut counts_by_size = [0.0; CLONE_COUNT + 1];
    counts_by_size[0] = 1.0;
    for component in components {
        let size = component.count_ones() as usize;
        for total_size in (size..=CLONE_COUNT).rev() {
            counts_by_size[total_size] += counts_by_size[total_size - size];
        }
    }
    counts_by_size[CLONE_COUNT]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn p_value_of_one_pair_is_the_probability_of_sharing_an_image() {
        assert!((compute_p_value(&[0b11]) - 15.0 / 31.0).abs() < 1e-12);
    }

    #[test]
    fn p_value_of_full_separation_is_two_of_all_assignments() {
        assert_eq!(compute_p_value(&[IMAGE_A, !IMAGE_A]), 2.0 / 601_080_390.0);
    }

    #[test]
    fn sets_after_one_that_spans_both_images_are_ignored() {
        assert_eq!(compute_p_value(&[1 | 1 << CLONE_COUNT, IMAGE_A]), 1.0);
    }
}
