use std::collections::{BTreeSet, HashSet};
use std::time::Duration;

use clonesafe_test_support::create_proptest_config;
use proptest::collection::vec;
use proptest::prelude::*;
use tokio::time::Instant;

use super::scheduler::{Admission, Demand, Placement, PoolLimits, Scheduler};

/// A request is its version ID and a serial number. A worker is its slot index.
type TestScheduler = Scheduler<(u64, usize), u32>;

const LIMITS: PoolLimits = PoolLimits {
    max_workers: 4,
    max_starts: 2,
    max_waiting_starts: 1,
    max_warm_version_starts: 2,
    max_queued_requests: 100,
    max_queued_bytes: 1000,
};

fn create_scheduler(limits: PoolLimits) -> TestScheduler {
    let mut scheduler = Scheduler::new(limits);
    scheduler.allow_starts(true, Instant::now());
    scheduler
}

fn create_demand(version_id: u64) -> Demand {
    Demand {
        version_id,
        byte_count: 1,
        max_wait: Duration::from_secs(5),
        execution_time: Duration::ZERO,
        skips_idle_workers: false,
        is_read_only: false,
    }
}

fn submit_demand(scheduler: &mut TestScheduler, demand: &Demand) -> Admission<(u64, usize), u32> {
    scheduler.submit_request((demand.version_id, 0), demand, Instant::now())
}

fn submit_requests(scheduler: &mut TestScheduler, version_id: u64, count: usize) {
    for _ in 0..count {
        let admission = submit_demand(scheduler, &create_demand(version_id));
        assert!(matches!(admission, Admission::Queued(_)));
    }
}

/// Starts all workers that can start, and returns their version IDs.
fn complete_starts(scheduler: &mut TestScheduler) -> Vec<u64> {
    let complete_start = || {
        let ((version_id, _), _) = scheduler.take_start()?;
        scheduler.finish_start(version_id);
        Some(version_id)
    };
    std::iter::from_fn(complete_start).collect()
}

fn create_full_scheduler(idle_order: &[u32]) -> TestScheduler {
    let mut scheduler = create_scheduler(LIMITS);
    submit_requests(&mut scheduler, 1, LIMITS.max_workers);
    assert_eq!(complete_starts(&mut scheduler).len(), LIMITS.max_workers);
    for &slot in idle_order {
        assert!(matches!(
            scheduler.offer_worker(slot, slot),
            Placement::Idle(_)
        ));
    }
    scheduler
}

#[test]
fn most_recently_used_worker_is_assigned_unless_a_new_one_is_required() {
    let mut scheduler = create_full_scheduler(&[2, 0, 1]);
    let mut demand = create_demand(1);
    assert!(matches!(
        submit_demand(&mut scheduler, &demand),
        Admission::Assigned(_, 1)
    ));
    demand.skips_idle_workers = true;
    assert!(matches!(
        submit_demand(&mut scheduler, &demand),
        Admission::Queued(_)
    ));
}

/// A read has the serial number 1.
fn submit_read(scheduler: &mut TestScheduler) -> Admission<(u64, usize), u32> {
    let demand = Demand {
        is_read_only: true,
        ..create_demand(1)
    };
    scheduler.submit_request((1, 1), &demand, Instant::now())
}

fn offer_reader(scheduler: &mut TestScheduler, slot: u32) -> Placement<(u64, usize), u32> {
    scheduler.offer_reader(slot, slot, |request| request.1 == 1)
}

#[test]
fn reader_gets_reads_first_and_never_a_write() {
    let mut scheduler = create_full_scheduler(&[]);
    offer_reader(&mut scheduler, 0);
    scheduler.offer_worker(1, 1);
    for expected in [0, 1] {
        let admission = submit_read(&mut scheduler);
        assert!(matches!(admission, Admission::Assigned(_, slot) if slot == expected));
    }
    offer_reader(&mut scheduler, 0);
    submit_requests(&mut scheduler, 1, 2);
    let (write, _) = scheduler.take_start().unwrap();
    assert_eq!(scheduler.count_idle_workers(1), 0, "no reader was evicted");
    scheduler.park_request(1, write);

    scheduler.allow_starts(false, Instant::now());
    submit_read(&mut scheduler);
    let placement = offer_reader(&mut scheduler, 1);
    assert!(matches!(placement, Placement::Assigned((1, 1), 1)));
    assert!(matches!(
        offer_reader(&mut scheduler, 2),
        Placement::Idle(_)
    ));
}

#[test]
fn reader_on_a_full_host_yields_its_slot_to_an_older_write() {
    let mut scheduler = create_full_scheduler(&[]);
    submit_requests(&mut scheduler, 1, 1);
    submit_read(&mut scheduler);
    assert!(matches!(
        offer_reader(&mut scheduler, 0),
        Placement::Evicted
    ));
    assert_eq!(scheduler.take_start().unwrap().0, (1, 0));
}

#[test]
fn full_host_evicts_one_least_recently_used_worker_and_keeps_its_slot() {
    let mut scheduler = create_full_scheduler(&[2, 0]);
    submit_requests(&mut scheduler, 2, 1);
    assert_eq!(scheduler.take_start(), Some(((2, 0), 4)));
    assert_eq!(scheduler.count_idle_workers(1), 1);
    let admission = submit_demand(&mut scheduler, &create_demand(1));
    assert!(matches!(admission, Admission::Assigned(_, 0)));
}

#[test]
fn busy_version_yields_its_share_of_a_full_host() {
    let mut scheduler = create_full_scheduler(&[]);
    submit_requests(&mut scheduler, 1, 10);
    submit_requests(&mut scheduler, 2, 10);
    for slot in 0..2 {
        assert!(matches!(
            scheduler.offer_worker(slot, slot),
            Placement::Evicted
        ));
        assert_eq!(complete_starts(&mut scheduler), [2]);
    }
    assert!(matches!(
        scheduler.offer_worker(2, 2),
        Placement::Assigned((1, _), 2)
    ));
}

#[test]
fn version_with_stalled_starts_does_not_get_the_free_permit() {
    let mut scheduler = create_scheduler(PoolLimits {
        max_workers: 100,
        ..LIMITS
    });
    submit_requests(&mut scheduler, 1, 10);
    assert!(scheduler.take_start().is_some());
    submit_requests(&mut scheduler, 2, 3);
    assert_eq!(complete_starts(&mut scheduler)[..3], [2, 2, 2]);
}

#[test]
fn one_version_cannot_fill_the_queue_of_another() {
    let mut scheduler = create_scheduler(LIMITS);
    let mut fill_queue = |version_id, byte_count| {
        let demand = Demand {
            byte_count,
            ..create_demand(version_id)
        };
        let is_queued =
            |_: &_| matches!(submit_demand(&mut scheduler, &demand), Admission::Queued(_));
        (0..).take_while(is_queued).count()
    };
    assert_eq!(fill_queue(1, 100), 5);
    assert_eq!(fill_queue(2, 1), LIMITS.max_queued_requests);
}

/// Simulates 30 s of a host that serves one request each millisecond, except during `stall_ms`. Returns
/// each request's arrival time and its wait, which is `None` after a refusal.
fn simulate_queue(
    stall_ms: std::ops::Range<u64>,
    count_arrivals: impl Fn(u64) -> usize,
) -> Vec<(u64, Option<u64>)> {
    let mut scheduler = create_scheduler(PoolLimits {
        max_queued_requests: 100_000,
        max_queued_bytes: 1 << 20,
        ..LIMITS
    });
    let (start_time, mut requests) = (Instant::now(), Vec::new());
    let mut last_index = None;
    for time_ms in 0..60_000 {
        let now = start_time + Duration::from_millis(time_ms);
        for _ in (0..count_arrivals(time_ms)).filter(|_| time_ms < 30_000) {
            scheduler.submit_request((1, requests.len()), &create_demand(1), now);
            requests.push((time_ms, None));
        }
        if !stall_ms.contains(&time_ms)
            && let Some(((_, index), slot_index)) = scheduler.take_start()
        {
            assert!(
                last_index.replace(index) < Some(index),
                "a newer request went first"
            );
            requests[index].1 = Some(time_ms - requests[index].0);
            scheduler.finish_start(1);
            scheduler.release_slot(slot_index);
        }
    }
    requests
}

#[test]
fn backlog_of_a_stall_is_served_without_a_refusal() {
    // The load is 80% of the capacity.
    let count_arrivals = |time_ms: u64| usize::from(!time_ms.is_multiple_of(5));
    let host_stall = simulate_queue(1000..4500, count_arrivals);
    let gateway_stall = simulate_queue(0..0, |time_ms| match time_ms {
        1000..4500 => 0,
        4500 => 2800,
        _ => count_arrivals(time_ms),
    });
    for requests in [host_stall, gateway_stall] {
        assert!(
            requests.iter().all(|request| request.1.is_some()),
            "a backlog was refused"
        );
        assert_eq!(requests.last().unwrap().1, Some(0));
    }
}

#[test]
fn backlog_is_refused_without_the_comparison_of_rates() {
    clonesafe_test_support::assert_test_fails(
        "pool::scheduler_tests::backlog_of_a_stall_is_served_without_a_refusal",
        "refuse_draining_backlog",
        "a backlog was refused",
    );
}

#[test]
fn overload_admits_nothing_beyond_its_deadline_and_then_keeps_a_short_queue() {
    for load_factor in [2, 5] {
        let requests = simulate_queue(0..0, |_| load_factor);
        for &(arrival_ms, wait_ms) in &requests {
            let max_wait_ms = if arrival_ms < 3000 { 5000 } else { 250 };
            assert!(wait_ms <= Some(max_wait_ms), "{wait_ms:?} at {arrival_ms}");
        }
        let served_count = requests.iter().filter_map(|request| request.1).count();
        assert!(served_count >= 30_000, "the host was idle: {served_count}");
    }
}

#[test]
fn overload_of_a_slow_handler_is_refused_at_once_and_keeps_the_workers_busy() {
    for (max_workers, execution_ms) in [(1, 600), (1, 3000), (8, 1000), (8, 3000), (100, 3000)] {
        let mut scheduler = create_scheduler(PoolLimits {
            max_workers,
            max_queued_requests: 10_000,
            max_queued_bytes: 1 << 20,
            ..LIMITS
        });
        let demand = Demand {
            execution_time: Duration::from_millis(execution_ms as u64),
            ..create_demand(1)
        };
        let (start_time, mut busy, mut served_count) = (Instant::now(), Vec::new(), 0);
        for time_ms in 0..90_000_usize {
            if time_ms.is_multiple_of(execution_ms / max_workers / 3) {
                let now = start_time + Duration::from_millis(time_ms as u64);
                scheduler.submit_request((1, time_ms), &demand, now);
            }
            for (_, slot_index) in busy.extract_if(.., |(end_ms, _)| *end_ms == time_ms) {
                scheduler.release_slot(slot_index);
            }
            while let Some(((_, arrival_ms), slot_index)) = scheduler.take_start() {
                scheduler.finish_start(1);
                busy.push((time_ms + execution_ms, slot_index));
                if time_ms >= 30_000 {
                    let wait_ms = time_ms - arrival_ms;
                    assert!(
                        wait_ms <= execution_ms,
                        "waited {wait_ms} ms for {max_workers} workers"
                    );
                    served_count += 1;
                }
            }
        }
        let capacity = 60_000 * max_workers / execution_ms;
        assert!(
            served_count >= capacity * 9 / 10,
            "served {served_count} of {capacity}"
        );
    }
}

#[test]
fn suspension_stops_starts_but_not_warm_workers() {
    let mut scheduler = create_full_scheduler(&[]);
    scheduler.release_slot(3);
    scheduler.allow_starts(false, Instant::now());
    submit_requests(&mut scheduler, 1, 2);
    assert_eq!(scheduler.take_start(), None);
    assert!(matches!(
        scheduler.offer_worker(0, 0),
        Placement::Assigned(..)
    ));
    scheduler.allow_starts(true, Instant::now());
    assert_eq!(scheduler.take_start(), Some(((1, 0), 3)));
}

#[test]
fn ready_worker_takes_the_request_of_an_unfinished_start_before_a_queued_one() {
    let mut scheduler = create_scheduler(LIMITS);
    submit_requests(&mut scheduler, 1, 1);
    complete_starts(&mut scheduler);
    submit_requests(&mut scheduler, 1, 3);
    let tickets = [1, 2].map(|serial| {
        assert!(scheduler.take_start().is_some());
        scheduler.park_request(1, (1, serial))
    });
    assert!(matches!(
        scheduler.offer_worker(0, 0),
        Placement::Assigned((1, 1), 0)
    ));
    let requests = tickets.map(|ticket| scheduler.reclaim_request(1, ticket));
    assert_eq!(requests, [None, Some((1, 2))]);
}

#[test]
fn version_that_reuses_workers_gets_fewer_starts() {
    let mut scheduler = create_scheduler(PoolLimits {
        max_warm_version_starts: 1,
        ..LIMITS
    });
    submit_requests(&mut scheduler, 1, 1);
    complete_starts(&mut scheduler);
    submit_requests(&mut scheduler, 1, 5);
    scheduler.offer_worker(0, 0);
    assert!(scheduler.take_start().is_some());
    assert_eq!(scheduler.take_start(), None);
    submit_requests(&mut scheduler, 2, 1);
    assert_eq!(complete_starts(&mut scheduler), [2]);
}

#[test]
fn starts_that_wait_for_a_grant_have_a_limit_of_their_own() {
    let mut scheduler = create_scheduler(LIMITS);
    submit_requests(&mut scheduler, 1, 4);
    assert_eq!(std::iter::from_fn(|| scheduler.take_start()).count(), 2);
    assert!(scheduler.begin_grant_wait() && scheduler.take_start().is_some());
    assert!(!scheduler.begin_grant_wait() && scheduler.take_start().is_none());
    scheduler.end_grant_wait();
    scheduler.finish_start(1);
    assert_eq!(scheduler.take_start(), None);
    scheduler.finish_start(1);
    assert!(scheduler.take_start().is_some());
}

proptest! {
    #![proptest_config(create_proptest_config(256))]

    #[test]
    fn each_request_leaves_once_and_limits_hold(
        steps in vec((0..8, 0..3u64, any::<prop::sample::Index>()), 0..200),
    ) {
        let mut scheduler = create_scheduler(LIMITS);
        let (mut waiting, mut tickets) = (HashSet::new(), Vec::new());
        // Version IDs and slot indexes.
        let (mut starting, mut busy) = (Vec::<(u64, u32)>::new(), Vec::new());
        let mut taken_slots = BTreeSet::new();
        for (serial, (action, version_id, index)) in steps.into_iter().enumerate() {
            match action {
                0..=2 => {
                    let (request, demand) = ((version_id, serial), create_demand(version_id));
                    match scheduler.submit_request(request, &demand, Instant::now()) {
                        Admission::Assigned(_, slot) => busy.push((version_id, slot)),
                        Admission::Queued(ticket) => {
                            waiting.insert(request);
                            tickets.push((request, ticket));
                        }
                        Admission::Refused(_) => {}
                    }
                }
                3 if !tickets.is_empty() => {
                    let (request, ticket) = *index.get(&tickets);
                    let was_queued = scheduler.withdraw_request(request.0, ticket).is_some();
                    assert_eq!(was_queued, waiting.remove(&request));
                }
                4 | 5 if !starting.is_empty() => {
                    let worker = starting.swap_remove(index.index(starting.len()));
                    scheduler.finish_start(worker.0);
                    busy.push(worker);
                }
                6 | 7 if !busy.is_empty() => {
                    let (version_id, slot) = busy.swap_remove(index.index(busy.len()));
                    match (action == 6).then(|| scheduler.offer_worker(slot, slot)) {
                        Some(Placement::Assigned(request, _)) => {
                            assert!(request.0 == version_id && waiting.remove(&request));
                            busy.push((version_id, slot));
                        }
                        Some(Placement::Idle(_)) => {}
                        Some(Placement::Evicted) | None => {
                            scheduler.release_slot(slot);
                            taken_slots.remove(&slot);
                        }
                    }
                }
                _ => {}
            }
            while let Some((request, slot)) = scheduler.take_start() {
                assert!(waiting.remove(&request));
                assert_eq!((0..).find(|free| !taken_slots.contains(free)), Some(slot));
                taken_slots.insert(slot);
                starting.push((request.0, slot));
            }
            let idle_count: usize = (0..3).map(|id| scheduler.count_idle_workers(id)).sum();
            let active_count = starting.len() + busy.len();
            assert!(starting.len() <= LIMITS.max_starts);
            assert!(active_count + idle_count <= LIMITS.max_workers);
            let is_at_limit =
                starting.len() == LIMITS.max_starts || active_count == LIMITS.max_workers;
            assert!(waiting.is_empty() || is_at_limit, "a request waits without a reason");
        }
    }
}
