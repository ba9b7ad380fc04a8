//! An estimate of the database's clock, which decides whether a commit has passed its deadline.
//!
//! A deadline on that clock counts the time that a dispatch spends in a socket, and depends on
//! neither the gateway's nor the host's real-time clock.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use clonesafe_database::{Database, parameters};
use clonesafe_messages::Relay;
use parking_lot::RwLock;
use tokio::time::{Instant, sleep};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A delayed response gives an early estimate, so the latest of several estimates is used.
const SAMPLE_COUNT: usize = 4;

/// Each sample is the database's time, and an instant at which its clock had already passed it.
#[derive(Default)]
pub struct DatabaseClock(RwLock<VecDeque<(Duration, Instant)>>);

impl DatabaseClock {
    /// The same statement tells `relay` whether it has work, so an idle one needs no poll of its own.
    pub async fn follow_database(&self, database: &Database, relay: &Relay) -> Infallible {
        loop {
            let sql = "SELECT clonesafe.get_unix_time_us(), clonesafe.has_relay_work()";
            if let Ok(rows) = database.query_rows(sql, parameters![], Duration::MAX).await {
                let unix_time = Duration::from_micros(rows[0].get::<_, i64>(0).cast_unsigned());
                self.record_sample(unix_time, Instant::now());
                relay.record_poll(rows[0].get(1));
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    fn record_sample(&self, unix_time: Duration, receipt_time: Instant) {
        let mut samples = self.0.write();
        samples.truncate(SAMPLE_COUNT - 1);
        samples.push_front((unix_time, receipt_time));
    }

    /// Returns a time that the database's clock has reached by `deadline`, or `None` before the
    /// first sample.
    pub fn convert_to_unix_ms(&self, deadline: Instant) -> Option<u64> {
        let samples = self.0.read();
        let estimates = samples.iter().map(|&(unix_time, receipt_time)| {
            (unix_time + (deadline - receipt_time)).saturating_sub(receipt_time - deadline)
        });
        estimates.max()?.as_millis().try_into().ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_ignores_a_delayed_sample_and_follows_a_step() {
        let (clock, start_time) = (DatabaseClock::default(), Instant::now());
        let get_instant = |seconds| start_time + Duration::from_secs(seconds);
        assert_eq!(clock.convert_to_unix_ms(get_instant(20)), None);
        clock.record_sample(Duration::from_secs(1000), get_instant(0));
        clock.record_sample(Duration::from_secs(1001), get_instant(9));
        assert_eq!(clock.convert_to_unix_ms(get_instant(20)), Some(1_020_000));
        for _ in 0..SAMPLE_COUNT {
            clock.record_sample(Duration::from_secs(500), get_instant(10));
        }
        assert_eq!(clock.convert_to_unix_ms(get_instant(20)), Some(510_000));
        assert_eq!(clock.convert_to_unix_ms(get_instant(5)), Some(495_000));
    }
}
