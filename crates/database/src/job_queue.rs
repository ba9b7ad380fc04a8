//! A bounded queue with several consumers, of which the most recently idle one gets the next job.
//!
//! The consumers are database connections. A few busy backends keep their plans and the CPU's caches
//! warm, which each of them would lose if they took turns.

use std::collections::VecDeque;
use std::pin::pin;

use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

pub(crate) struct JobQueue<Job> {
    jobs: Mutex<VecDeque<Job>>,
    free_capacity: Semaphore,
    job_added: Notify,
}

impl<Job> JobQueue<Job> {
    pub(crate) fn new(capacity: usize) -> Self {
        Self {
            jobs: Mutex::default(),
            free_capacity: Semaphore::new(capacity),
            job_added: Notify::new(),
        }
    }

    /// Waits while the queue is full. Cancel-safe.
    pub(crate) async fn push_job(&self, job: Job) {
        let permit = self.free_capacity.acquire().await;
        permit.expect("the semaphore is never closed").forget();
        self.jobs.lock().push_back(job);
        self.job_added.notify_last();
    }

    /// Cancel-safe: a dropped `Notified` passes its notification to another consumer.
    pub(crate) async fn pop_job(&self) -> Job {
        loop {
            let mut job_added = pin!(self.job_added.notified());
            job_added.as_mut().enable();
            if let Some(job) = self.jobs.lock().pop_front() {
                self.free_capacity.add_permits(1);
                return job;
            }
            job_added.await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, poll};

    use super::*;

    #[tokio::test]
    async fn last_idle_consumer_gets_the_job_unless_it_is_cancelled() {
        let queue = JobQueue::new(1);
        let [mut first, mut second, mut third] = [(); 3].map(|()| Box::pin(queue.pop_job()));
        for consumer in [&mut first, &mut second, &mut third] {
            assert!(poll!(consumer).is_pending());
        }
        queue.push_job(1).await;
        assert!(queue.push_job(2).now_or_never().is_none(), "queue is full");
        assert!(poll!(&mut first).is_pending());
        assert!(poll!(&mut second).is_pending());
        drop(third);
        assert!(poll!(&mut first).is_pending());
        assert_eq!(second.now_or_never(), Some(1));
    }
}
