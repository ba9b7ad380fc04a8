//! The clocks of an image and their advance by its age.

use clonesafe_sandbox::ClockOffsets;
use rustix::time::{ClockId, clock_gettime};

use crate::format::Clocks;

pub(crate) const NANOSECONDS_PER_SECOND: u64 = 1_000_000_000;

impl Clocks {
    pub(crate) fn read() -> Self {
        let read_clock = |clock_id| {
            let time = clock_gettime(clock_id);
            time.tv_sec * NANOSECONDS_PER_SECOND.cast_signed() + time.tv_nsec
        };
        Self {
            realtime_ns: read_clock(ClockId::Realtime),
            monotonic_ns: read_clock(ClockId::Monotonic),
            boottime_ns: read_clock(ClockId::Boottime),
        }
    }

    pub(crate) fn get_time_ns(&self, clock_id: i32) -> i64 {
        match clock_id {
            libc::CLOCK_MONOTONIC => self.monotonic_ns,
            libc::CLOCK_BOOTTIME => self.boottime_ns,
            _ => self.realtime_ns,
        }
    }

    /// Returns the offsets that make a host's clocks, which read `now`, continue from the image's
    /// plus its age. They never run backwards, even if the host's wall clock is behind.
    pub(crate) fn compute_offsets(&self, now: &Self) -> ClockOffsets {
        let is_aged = !clonesafe_faults::is_injected("keep_monotonic_clock");
        let age_ns = if is_aged {
            (now.realtime_ns - self.realtime_ns).max(0)
        } else {
            0
        };
        ClockOffsets {
            monotonic_ns: self.monotonic_ns + age_ns - now.monotonic_ns,
            boottime_ns: self.boottime_ns + age_ns - now.boottime_ns,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clocks_continue_from_the_image_on_a_rebooted_host() {
        let image = Clocks {
            realtime_ns: 1000,
            monotonic_ns: 500,
            boottime_ns: 600,
        };
        let later = Clocks {
            realtime_ns: 1300,
            monotonic_ns: 20,
            boottime_ns: 20,
        };
        let offsets = image.compute_offsets(&later);
        assert_eq!(
            (20 + offsets.monotonic_ns, 20 + offsets.boottime_ns),
            (800, 900)
        );

        let behind = Clocks {
            realtime_ns: 900,
            ..later
        };
        assert_eq!(20 + image.compute_offsets(&behind).monotonic_ns, 500);
    }
}
