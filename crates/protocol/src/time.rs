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

/// Returns the start and the end, which PostgreSQL can represent.
pub fn build_time_range(since_unix_ms: Option<u64>, until_unix_ms: Option<u64>) -> [SystemTime; 2] {
    /// The start of the year 10000.
    const MAX_UNIX_TIME_MS: u64 = 253_402_300_800_000;
    [
        since_unix_ms.unwrap_or(0),
        until_unix_ms.unwrap_or(u64::MAX),
    ]
    .map(|time_ms| convert_from_unix_ms(time_ms.min(MAX_UNIX_TIME_MS)))
}

impl crate::rpc::ScanRequestsRequest {
    pub fn get_time_range(&self) -> [SystemTime; 2] {
        build_time_range(self.since_unix_ms, self.until_unix_ms)
    }
}
