//! Finds values that every clone of one image produces and no clone of the other.
//!
//! If the image does not matter, a feature has that distribution with a probability of at most
//! 2^-32. A location is reported only if it has such a feature in each image.

use std::collections::{BTreeSet, HashMap};

use crate::columns::{Column, ColumnReader};
use crate::features::{Feature, FeatureSet, compute_hash, iterate_features};
use crate::{CloneOutputs, Location};

pub fn find_locations(
    reader: &ColumnReader,
    clones_a: &[CloneOutputs<'_>],
    clones_b: &[CloneOutputs<'_>],
) -> BTreeSet<Location> {
    let locations_a = find_exclusive_locations(reader, clones_a, clones_b);
    if locations_a.is_empty() {
        return locations_a;
    }
    &locations_a & &find_exclusive_locations(reader, clones_b, clones_a)
}

/// Returns the locations with a feature that is in all of `own_clones` and none of `other_clones`.
///
/// The candidates are the first clone's features. The next two clones remove nearly all constants
/// and fresh values, so a clone-safe function's remaining outputs are rarely read.
fn find_exclusive_locations(
    reader: &ColumnReader,
    own_clones: &[CloneOutputs<'_>],
    other_clones: &[CloneOutputs<'_>],
) -> BTreeSet<Location> {
    let mut candidates: HashMap<Location, FeatureSet> = (reader.read_columns(&own_clones[0]))
        .into_iter()
        .map(|(location, column)| (location, iterate_all_features(&column).collect()))
        .collect();
    for (index, other_clone) in other_clones.iter().enumerate() {
        if candidates.is_empty() {
            break;
        }
        remove_features(&mut candidates, reader, other_clone);
        if let Some(own_clone) = own_clones.get(index + 1) {
            retain_features(&mut candidates, reader, own_clone);
        }
        candidates.retain(|_, features| !features.is_empty());
    }
    candidates.into_keys().collect()
}

fn remove_features(
    candidates: &mut HashMap<Location, FeatureSet>,
    reader: &ColumnReader,
    clone: &CloneOutputs<'_>,
) {
    for (location, column) in reader.read_columns(clone) {
        if let Some(features) = candidates.get_mut(&location) {
            iterate_all_features(&column).for_each(|feature| {
                features.remove(&feature);
            });
            features.shrink_to_fit();
        }
    }
}

fn retain_features(
    candidates: &mut HashMap<Location, FeatureSet>,
    reader: &ColumnReader,
    clone: &CloneOutputs<'_>,
) {
    let columns = reader.read_columns(clone);
    for (location, features) in candidates {
        *features = (columns.get(location).into_iter())
            .flat_map(iterate_all_features)
            .filter(|feature| features.contains(feature))
            .collect();
    }
}

/// Adds the hash of the whole column, which exposes short values and orders, such as a frozen
/// sequence of dice rolls or a frozen shuffle.
fn iterate_all_features(column: &Column) -> impl Iterator<Item = Feature> {
    iterate_features(column).chain([compute_hash(column)])
}
