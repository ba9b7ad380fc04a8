//! When the kernel received a socket's latest data.

use std::os::fd::RawFd;
use std::time::Duration;

use clonesafe_faults::is_injected;
use clonesafe_sandbox::read_receipt_age;
use tokio::time::Instant;

/// The resolution of a receipt time, with `CONFIG_HZ=100`.
const MAX_KERNEL_TICK: Duration = Duration::from_millis(10);
const MAX_AGE_READ_COUNT: usize = 3;

pub fn read_receipt_time(socket_fd: RawFd) -> Instant {
    compute_receipt_time(|| {
        let age = read_receipt_age(socket_fd).ok();
        let age = age.filter(|_| !is_injected("ignore_receipt_time"));
        age.unwrap_or_default()
    })
}

/// A thread that loses its CPU after `read_age` computes a time that is late by that wait, which
/// would extend the request's deadline. Such a reading is repeated.
fn compute_receipt_time(mut read_age: impl FnMut() -> Duration) -> Instant {
    let mut receipt_time = Instant::now();
    for _ in 0..MAX_AGE_READ_COUNT {
        let start_time = Instant::now();
        let age = read_age();
        let end_time = Instant::now();
        receipt_time = receipt_time.min(end_time - age);
        if end_time - start_time <= MAX_KERNEL_TICK {
            break;
        }
    }
    receipt_time
}

/// Is never before the receipt, so a command never precedes one that had ended before it.
pub fn compute_upper_bound(receipt_time: Instant) -> Instant {
    (receipt_time + MAX_KERNEL_TICK).min(Instant::now())
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn stall_after_the_reading_of_its_age_does_not_postpone_a_receipt() {
        let expected_time = Instant::now();
        advance(Duration::from_secs(2)).await;
        let mut stall = Some(Duration::from_secs(1));
        let time = compute_receipt_time(|| {
            let age = expected_time.elapsed();
            // The first poll advances the clock.
            let _ = stall.take().map(|stall| advance(stall).now_or_never());
            age
        });
        assert_eq!(stall, None, "the age was not read");
        assert_eq!(time, expected_time, "the stall postponed the receipt");
    }
}
