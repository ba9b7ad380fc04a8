//! Wall-clock timestamps as they appear on the wire.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

pub fn get_unix_time_ms() -> u64 {
    convert_to_unix_ms(SystemTime::now())
}

/// Returns the milliseconds since the Unix epoch, or 0 if `time` is before it.
pub fn convert_to_unix_ms(time: SystemTime) -> u64 {
    let elapsed = time.duration_since(UNIX_EPOCH).unwrap_or_default();
    u64::try_from(elapsed.as_millis()).unwrap_or(u64::MAX)
}

pub fn convert_from_unix_ms(unix_time_ms: u64) -> SystemTime {
    UNIX_EPOCH + Duration::from_millis(unix_time_ms)
}
