//! The generations that this node has reserved in the database, and grants from memory.
//! See journal/decisions/reserved-ranges.md.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use clonesafe_database::{Database, DatabaseError, parameters};
use clonesafe_faults::is_injected;
use clonesafe_protocol::limits::MAX_CALL_ITEM_COUNT;
use parking_lot::Mutex;

use crate::CALL_TIMEOUT;

const MAX_RANGE_LENGTH: u16 = 32_768;
const _: () = assert!(MAX_RANGE_LENGTH as usize >= MAX_CALL_ITEM_COUNT);

// A restore continues from twice the clock in microseconds, so the counter must advance more slowly
// than that. These bound its rate, however often a new epoch or another node invalidates a range.
const ALLOWANCE_PER_GRANT: u64 = 4;
const ALLOWANCE_PER_MS: u128 = 10;

pub(crate) struct Ranges {
    database: Database,
    state: Mutex<RangeState>,
    /// Held during a reservation.
    reservation_lock: Arc<tokio::sync::Mutex<()>>,
}

struct RangeState {
    unused: Range<u64>,
    /// When the last reservation started.
    reservation_time: Instant,
    /// The generations that hosts have requested since then.
    requested_count: u64,
}

impl RangeState {
    fn compute_next_length(&self) -> u16 {
        let allowance = u128::from(self.requested_count * ALLOWANCE_PER_GRANT)
            + self.reservation_time.elapsed().as_millis() * ALLOWANCE_PER_MS;
        match u16::try_from(allowance) {
            Ok(length) if !is_injected("reserve_full_ranges") => length.min(MAX_RANGE_LENGTH),
            _ => MAX_RANGE_LENGTH,
        }
    }
}

impl Ranges {
    pub(crate) fn new(database: Database) -> Arc<Self> {
        Arc::new(Self {
            database,
            state: Mutex::new(RangeState {
                unused: 1..1,
                reservation_time: Instant::now(),
                requested_count: 0,
            }),
            reservation_lock: Arc::default(),
        })
    }

    /// Returns `count` generations above `floor` that no other call on any node returns.
    pub(crate) async fn take_generations(
        self: &Arc<Self>,
        count: u16,
        mut floor: u64,
    ) -> Result<Range<u64>, DatabaseError> {
        if count == 0 {
            return Ok(0..0);
        }
        if is_injected("ignore_generation_floor") {
            floor = 0;
        }
        self.state.lock().requested_count += u64::from(count);
        let take_or_reserve = async {
            let mut guard = None;
            loop {
                match (self.take_reserved(count.into(), floor), &guard) {
                    (Some(generations), _) => return Ok(generations),
                    (None, None) => guard = Some(self.reservation_lock.lock().await),
                    (None, Some(_)) => self.reserve_range(count, floor).await?,
                }
            }
        };
        let result = tokio::time::timeout(CALL_TIMEOUT, take_or_reserve).await;
        result.unwrap_or(Err(DatabaseError::Timeout))
    }

    /// Also starts the next reservation, at the latest when half of a short range is used.
    fn take_reserved(self: &Arc<Self>, count: u64, floor: u64) -> Option<Range<u64>> {
        let mut state = self.state.lock();
        let start = state.unused.start.max(floor + 1);
        let remaining_count = state.unused.end.checked_sub(start + count)?;
        state.unused.start = start + count;
        if remaining_count * ALLOWANCE_PER_GRANT < state.compute_next_length().into()
            && let Ok(guard) = Arc::clone(&self.reservation_lock).try_lock_owned()
        {
            let ranges = Arc::clone(self);
            tokio::spawn(async move {
                // After a failure, a later grant reserves again.
                let _ = ranges.reserve_range(1, floor).await;
                drop(guard);
            });
        }
        Some(start..start + count)
    }

    /// Replaces what is left of the previous range.
    async fn reserve_range(&self, min_length: u16, floor: u64) -> Result<(), DatabaseError> {
        let (length, last_reserved) = {
            let mut state = self.state.lock();
            let length = state.compute_next_length().max(min_length);
            (state.reservation_time, state.requested_count) = (Instant::now(), 0);
            (
                length,
                state.unused.end - 1 + u64::from(is_injected("report_range_end")),
            )
        };
        let parameters = parameters![i32::from(length), floor.max(last_reserved).cast_signed()];
        let row = (self.database).call_procedure(
            "clonesafe.reserve_generations",
            parameters,
            CALL_TIMEOUT,
        );
        let start = row.await?.get::<_, i64>("first_generation").cast_unsigned();
        self.state.lock().unused = start..start + u64::from(length);
        Ok(())
    }
}
