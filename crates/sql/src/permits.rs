//! Divides a fixed number of permits among functions. It does no I/O.

use std::collections::{HashMap, VecDeque};

/// A function gets another permit while it holds fewer than this many times the free ones. Alone it
/// gets three quarters, a second function three quarters of the rest, and so on. So a function that
/// holds none gets one at once, unless many others hold theirs for long.
const SHARE_FACTOR: usize = 3;

/// The order in which one function's waiters get their permits.
#[derive(Clone, Copy, PartialEq)]
pub enum Priority {
    /// The invocation holds a backend, which it cannot release before it has had another one.
    SecondBackend,
    FirstBackend,
}

struct Share<Waiter> {
    held_count: usize,
    /// For each `Priority`. Each waiter has its position in the order of arrival.
    waiters: [VecDeque<(u64, Waiter)>; 2],
    /// The function has asked for a second backend since it was last idle. The last permit of its
    /// share is then kept for those, or the invocations that hold all others would wait for each other.
    has_reserve: bool,
}

impl<Waiter> Share<Waiter> {
    /// Returns the priority and the position of the waiter that may get one of `free_count` permits.
    fn find_next_waiter(&self, free_count: usize) -> Option<(Priority, u64)> {
        let (priority, position) = [Priority::SecondBackend, Priority::FirstBackend]
            .into_iter()
            .find_map(|priority| Some((priority, self.waiters[priority as usize].front()?.0)))?;
        let reserved_count = usize::from(
            self.has_reserve && priority == Priority::FirstBackend && self.held_count > 0,
        );
        let free_count = free_count.saturating_sub(reserved_count);
        let limit = match clonesafe_faults::is_injected("skip_sql_fairness") {
            true => self.held_count + free_count,
            false => SHARE_FACTOR * free_count,
        };
        (self.held_count + reserved_count < limit).then_some((priority, position))
    }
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

    /// Returns the number of the function's waiters of `priority`, without those at the front for which `is_cancelled` holds.
    pub(crate) fn count_waiters(
        &mut self,
        function_name: &str,
        priority: Priority,
        is_cancelled: impl Fn(&Waiter) -> bool,
    ) -> usize {
        self.shares.get_mut(function_name).map_or(0, |share| {
            let waiters = &mut share.waiters[priority as usize];
            while waiters
                .pop_front_if(|(_, first)| is_cancelled(first))
                .is_some()
            {}
            waiters.len()
        })
    }

    pub(crate) fn add_waiter(&mut self, function_name: &str, priority: Priority, waiter: Waiter) {
        self.arrival_count += 1;
        let share = self.shares.entry(function_name.to_owned());
        let share = share.or_insert_with(|| Share {
            held_count: 0,
            waiters: Default::default(),
            has_reserve: false,
        });
        share.has_reserve |= priority == Priority::SecondBackend;
        share.waiters[priority as usize].push_back((self.arrival_count, waiter));
    }

    /// Gives a permit to the next waiter of the function that holds the fewest, among those that may get one.
    pub(crate) fn grant_permit(&mut self) -> Option<(String, Waiter)> {
        let shares = self.shares.iter_mut();
        let ((priority, _), function_name, share) = shares
            .filter_map(|(name, share)| {
                Some((share.find_next_waiter(self.free_count)?, name, share))
            })
            .min_by_key(|((_, position), _, share)| (share.held_count, *position))?;
        share.held_count += 1;
        self.free_count -= 1;
        let (_, waiter) = share.waiters[priority as usize].pop_front()?;
        Some((function_name.clone(), waiter))
    }

    pub(crate) fn release_permit(&mut self, function_name: &str) {
        let Some(share) = self.shares.get_mut(function_name) else {
            return;
        };
        self.free_count += 1;
        share.held_count -= 1;
        if share.held_count == 0 && share.waiters.iter().all(VecDeque::is_empty) {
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
            (0..100).for_each(|index| permits.add_waiter(name, Priority::FirstBackend, index));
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
            .for_each(|(index, name)| permits.add_waiter(name, Priority::FirstBackend, index));
        for (index, name) in (0..).zip(names) {
            assert_eq!(grant_all(&mut permits), [(name.to_owned(), index)]);
            permits.release_permit(name);
        }
        assert!(permits.shares.is_empty());
    }

    #[test]
    fn second_backends_get_a_reserved_permit_within_the_share() {
        for (permit_count, share_count) in [(32, 24), (4, 3), (2, 2)] {
            let mut permits = Permits::new(permit_count);
            (0..100).for_each(|index| permits.add_waiter("a", Priority::FirstBackend, index));
            assert_eq!(
                grant_all(&mut permits).len(),
                share_count,
                "the share differs"
            );
            for index in 100..103 {
                permits.add_waiter("a", Priority::SecondBackend, index);
            }
            assert_eq!(grant_all(&mut permits), [], "the share was exceeded");
            for index in 100..103 {
                permits.release_permit("a");
                assert_eq!(
                    grant_all(&mut permits),
                    [("a".to_owned(), index)],
                    "a second backend had no priority"
                );
            }
            permits.release_permit("a");
            assert_eq!(
                grant_all(&mut permits),
                [],
                "a first backend got the reserved permit"
            );
            permits.release_permit("a");
            assert_eq!(
                grant_all(&mut permits).len(),
                1,
                "a first backend got no unreserved permit"
            );
            permits.add_waiter("a", Priority::SecondBackend, 103);
            assert_eq!(
                grant_all(&mut permits),
                [("a".to_owned(), 103)],
                "no permit was reserved"
            );
        }
    }

    #[test]
    fn reserve_leaves_a_single_permit_usable() {
        let mut permits = Permits::new(1);
        permits.add_waiter("a", Priority::SecondBackend, 0);
        permits.add_waiter("a", Priority::FirstBackend, 1);
        for index in 0..2 {
            assert_eq!(
                grant_all(&mut permits),
                [("a".to_owned(), index)],
                "the waiter got no permit"
            );
            permits.release_permit("a");
        }
        assert!(permits.shares.is_empty(), "an idle function kept its share");
    }
}
