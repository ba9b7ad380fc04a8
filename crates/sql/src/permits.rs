//! Divides a fixed number of permits among functions. It does no I/O.

use std::collections::{HashMap, VecDeque};

/// A function gets another permit while it holds fewer than this many times the free ones. Alone it
/// gets three quarters, a second function three quarters of the rest, and so on. So a function that
/// holds none gets one at once, unless many others hold theirs for long.
pub(crate) const SHARE_FACTOR: usize = 3;

struct Share<Waiter> {
    held_count: usize,
    /// Each with its position in the order of arrival.
    waiters: VecDeque<(u64, Waiter)>,
}

pub(crate) struct Permits<Waiter> {
    /// Only functions that hold or await a permit.
    shares: HashMap<String, Share<Waiter>>,
    free_count: usize,
    arrival_count: u64,
}

impl<Waiter> Permits<Waiter> {
    pub(crate) fn new(permit_count: usize) -> Self {
        Self {
            shares: HashMap::new(),
            free_count: permit_count,
            arrival_count: 0,
        }
    }

    pub(crate) fn count_free_permits(&self) -> usize {
        self.free_count
    }

    pub(crate) fn count_held_permits(&self, function_name: &str) -> usize {
        self.shares
            .get(function_name)
            .map_or(0, |share| share.held_count)
    }

    /// Returns the number of the function's waiters, without those at the front for which `is_cancelled` holds.
    pub(crate) fn count_waiters(
        &mut self,
        function_name: &str,
        is_cancelled: impl Fn(&Waiter) -> bool,
    ) -> usize {
        self.shares.get_mut(function_name).map_or(0, |share| {
            let waiters = &mut share.waiters;
            while waiters
                .pop_front_if(|(_, first)| is_cancelled(first))
                .is_some()
            {}
            waiters.len()
        })
    }

    pub(crate) fn add_waiter(&mut self, function_name: &str, waiter: Waiter) {
        self.arrival_count += 1;
        let share = self.shares.entry(function_name.to_owned());
        let share = share.or_insert_with(|| Share {
            held_count: 0,
            waiters: VecDeque::new(),
        });
        share.waiters.push_back((self.arrival_count, waiter));
    }

    /// Gives a permit to the oldest waiter of the function that holds the fewest, if it may get one.
    pub(crate) fn grant_permit(&mut self) -> Option<(String, Waiter)> {
        let get_rank = |share: &Share<Waiter>| Some((share.held_count, share.waiters.front()?.0));
        let shares = self.shares.iter_mut();
        let (_, function_name, share) = shares
            .filter_map(|(name, share)| Some((get_rank(share)?, name, share)))
            .min_by_key(|(rank, ..)| *rank)?;
        let limit = match clonesafe_faults::is_injected("skip_sql_fairness") {
            true => share.held_count + self.free_count,
            false => SHARE_FACTOR * self.free_count,
        };
        if share.held_count >= limit {
            return None;
        }
        share.held_count += 1;
        self.free_count -= 1;
        Some((function_name.clone(), share.waiters.pop_front()?.1))
    }

    pub(crate) fn release_permit(&mut self, function_name: &str) {
        let Some(share) = self.shares.get_mut(function_name) else {
            return;
        };
        self.free_count += 1;
        share.held_count -= 1;
        if share.held_count == 0 && share.waiters.is_empty() {
            self.shares.remove(function_name);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn grant_all(permits: &mut Permits<usize>) -> Vec<(String, usize)> {
        std::iter::from_fn(|| permits.grant_permit()).collect()
    }

    #[test]
    fn busy_functions_leave_permits_to_the_next_one() {
        let mut permits = Permits::new(32);
        for (name, expected_count) in [("a", 24), ("b", 6), ("c", 2), ("d", 0)] {
            (0..100).for_each(|index| permits.add_waiter(name, index));
            assert_eq!(grant_all(&mut permits).len(), expected_count, "{name}");
        }
        permits.release_permit("a");
        assert_eq!(grant_all(&mut permits), [("d".to_owned(), 0)]);
    }

    #[test]
    fn single_permit_serves_functions_in_the_order_of_arrival() {
        let mut permits = Permits::new(1);
        let names = ["a", "b", "a", "c", "b"];
        (0..)
            .zip(names)
            .for_each(|(index, name)| permits.add_waiter(name, index));
        for (index, name) in (0..).zip(names) {
            assert_eq!(grant_all(&mut permits), [(name.to_owned(), index)]);
            permits.release_permit(name);
        }
        assert!(permits.shares.is_empty());
    }
}
