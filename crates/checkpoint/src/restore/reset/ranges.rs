//! Operations on sets of addresses. A set is a list of disjoint ranges in ascending order.

use std::ops::Range;

use super::address_space::Area;

pub(super) type Ranges = Vec<Range<u64>>;

pub(super) fn subtract_ranges(ranges: &[Range<u64>], mut removed: &[Range<u64>]) -> Ranges {
    let mut difference = Vec::new();
    for &Range { mut start, end } in ranges {
        while let [first, others @ ..] = removed
            && first.start < end
        {
            if start < first.start {
                difference.push(start..first.start);
            }
            start = start.max(first.end);
            if first.end > end {
                break;
            }
            removed = others;
        }
        if start < end {
            difference.push(start..end);
        }
    }
    difference
}

pub(super) fn intersect_ranges(first: &[Range<u64>], second: &[Range<u64>]) -> Ranges {
    subtract_ranges(first, &subtract_ranges(first, second))
}

pub(super) fn list_ranges<'a>(areas: impl IntoIterator<Item = &'a Area>) -> Ranges {
    areas.into_iter().map(|area| area.range.clone()).collect()
}

/// Returns those of `expected_areas` that lie within one of `areas` with equal attributes.
pub(super) fn find_intact_ranges(expected_areas: &[Area], areas: &[Area]) -> Ranges {
    let mut areas = areas.iter().peekable();
    list_ranges(expected_areas.iter().filter(|expected| {
        while areas
            .next_if(|area| area.range.end < expected.range.end)
            .is_some()
        {}
        areas.peek().is_some_and(|area| {
            area.range.start <= expected.range.start && area.attributes == expected.attributes
        })
    }))
}

#[cfg(test)]
mod tests {
    use clonesafe_test_support::create_proptest_config;
    use proptest::prelude::*;

    use super::*;

    /// Ranges may be adjacent.
    fn generate_ranges() -> impl Strategy<Value = Ranges> {
        prop::collection::vec((0..4u64, 1..8u64), 0..10).prop_map(|gaps_and_lengths| {
            let mut end = 0;
            Vec::from_iter(gaps_and_lengths.into_iter().map(|(gap, length)| {
                end += gap + length;
                end - length..end
            }))
        })
    }

    proptest! {
        #![proptest_config(create_proptest_config(512))]

        #[test]
        fn ranges_behave_as_sets(first in generate_ranges(), second in generate_ranges()) {
            let is_shared = |address: &u64| second.iter().any(|range| range.contains(address));
            let expected: (Vec<_>, Vec<_>) = first.iter().cloned().flatten().partition(is_shared);
            let results = [intersect_ranges(&first, &second), subtract_ranges(&first, &second)];
            prop_assert!(!results.iter().flatten().any(Range::is_empty));
            let [shared, others] = results.map(|ranges| ranges.into_iter().flatten().collect());
            prop_assert_eq!((shared, others), expected);
        }
    }
}
