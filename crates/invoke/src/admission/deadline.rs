//! The time in which an invocation must be read and routed.

use std::time::Duration;

use clonesafe_protocol::deadline::{Stage, TimeBudget};
use tokio::time::{Instant, timeout_at};

use crate::error::ApiError;

const ADMISSION_TIMEOUT: Duration = TimeBudget::DEFAULT.get_timeout(Stage::Admission);

/// Refuses an invocation whose `step` does not end within [`ADMISSION_TIMEOUT`] of `receipt_time`.
/// A step's own timeout would add to the time for which the request has already waited.
pub async fn limit_admission<T>(
    receipt_time: Instant,
    step: impl Future<Output = T>,
) -> Result<T, ApiError> {
    let deadline = receipt_time + ADMISSION_TIMEOUT;
    let output = timeout_at(deadline, step).await.ok();
    output
        .filter(|_| Instant::now() <= deadline)
        .ok_or_else(|| {
            ApiError::Refused(format!(
                "the gateway did not read and route the request within {ADMISSION_TIMEOUT:?}"
            ))
        })
}
