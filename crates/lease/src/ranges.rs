//! The generations that this node has reserved in the database, and grants from memory.
//! See journal/cold-request.md.

use std::ops::Range;
use std::sync::Arc;

use clonesafe_database::{Database, DatabaseError, Mutation, parameters};
use clonesafe_faults::is_injected;
use clonesafe_protocol::limits::MAX_CALL_ITEM_COUNT;
use parking_lot::Mutex;

use crate::CALL_TIMEOUT;

/// Generations follow the clock in microseconds, which keeps them distinct across a restore from a
/// backup. A larger range would let frequent reservations run ahead of that clock.
const RANGE_LENGTH: u16 = 16_384;
const _: () = assert!(RANGE_LENGTH as usize >= 2 * MAX_CALL_ITEM_COUNT);

const MUTATIONS: [Mutation; 1] = [Mutation {
    fault_name: "skip_range_reservation",
    original: "allocate_generations(count, highest_seen)",
    replacement: "allocate_generations(1, 0) * 0 + (SELECT max(epoch) + 1 FROM clonesafe.hosts)",
}];

pub(crate) struct Ranges {
    database: Database,
    procedure: String,
    unused: Mutex<Range<u64>>,
    /// Held during a reservation.
    reservation_lock: Arc<tokio::sync::Mutex<()>>,
}

impl Ranges {
    pub(crate) async fn resolve_procedure(database: Database) -> Result<Arc<Self>, DatabaseError> {
        Ok(Arc::new(Self {
            procedure: database
                .resolve_procedure("reserve_generations", &MUTATIONS)
                .await?,
            database,
            unused: Mutex::new(0..0),
            reservation_lock: Arc::default(),
        }))
    }

    /// Returns `count` generations above `floor` that no other call on any node returns.
    pub(crate) async fn take_generations(
        self: &Arc<Self>,
        count: u64,
        floor: u64,
    ) -> Result<Range<u64>, DatabaseError> {
        let floor = if is_injected("ignore_generation_floor") {
            0
        } else {
            floor
        };
        let mut guard = None;
        loop {
            match (self.take_reserved(count, floor), &guard) {
                (Some(generations), _) => return Ok(generations),
                (None, None) => guard = Some(self.reservation_lock.lock().await),
                (None, Some(_)) => self.reserve_range(floor).await?,
            }
        }
    }

    fn take_reserved(self: &Arc<Self>, count: u64, floor: u64) -> Option<Range<u64>> {
        let mut unused = self.unused.lock();
        let start = unused.start.max(floor + 1);
        let remaining_count = unused.end.checked_sub(start + count)?;
        unused.start = start + count;
        if remaining_count < u64::from(RANGE_LENGTH / 2)
            && let Ok(guard) = Arc::clone(&self.reservation_lock).try_lock_owned()
        {
            let ranges = Arc::clone(self);
            tokio::spawn(async move {
                // After a failure, the next grant reserves again.
                let _ = ranges.reserve_range(floor).await;
                drop(guard);
            });
        }
        Some(start..start + count)
    }

    /// Replaces what is left of the previous range.
    async fn reserve_range(&self, floor: u64) -> Result<(), DatabaseError> {
        let highest_seen = floor.max(self.unused.lock().end);
        let parameters = parameters![i32::from(RANGE_LENGTH), highest_seen.cast_signed()];
        let row = self
            .database
            .call_procedure(&self.procedure, parameters, CALL_TIMEOUT);
        let start = row.await?.get::<_, i64>("first_generation").cast_unsigned();
        *self.unused.lock() = start..start + u64::from(RANGE_LENGTH);
        Ok(())
    }
}
