//! Batching without timers: a batch is whatever arrived while the previous ones were in flight.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

#[derive(Clone, Copy, Debug)]
pub struct BatchLimits {
    pub max_items: usize,
    /// An item above this size is sent alone.
    pub max_bytes: usize,
    /// Batches that are sent concurrently, however small they are.
    pub max_in_flight: usize,
    pub extra_batches: ExtraBatches,
    /// Items that wait for a batch.
    pub queue_capacity: usize,
}

impl BatchLimits {
    /// Returns the most batches that can be in flight, the extra ones included.
    pub const fn get_max_concurrency(&self) -> usize {
        self.max_in_flight + self.extra_batches.max_count
    }
}

/// Batches beyond `max_in_flight`, which only a backlog starts. While one commit waits for the
/// disk, they execute the work that would otherwise follow the stall. See journal/decisions/commit-tail.md.
#[derive(Clone, Copy, Debug)]
pub struct ExtraBatches {
    pub max_count: usize,
    /// Extra batch `n` needs `n * step_bytes` queued bytes, so batches grow with their number.
    pub step_bytes: usize,
}

impl ExtraBatches {
    pub const NONE: Self = Self {
        max_count: 0,
        step_bytes: 0,
    };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    #[error("the batch queue is full")]
    QueueFull,
    /// The item was not sent and never will be.
    #[error("the deadline passed in the batch queue")]
    Expired,
    /// The item was sent and may still take effect.
    #[error("the batch was sent and its result is unknown")]
    Abandoned,
}

/// A handle to a queue whose items are sent in batches.
pub struct Batcher<Item, Output>(Arc<Shared<Item, Output>>);

type SendBatch<Item, Output> = dyn FnMut(Vec<Item>) -> BoxFuture<'static, Vec<Output>> + Send;

struct Shared<Item, Output> {
    limits: BatchLimits,
    queue: Mutex<Queue<Item, Output>>,
    send_batch: Mutex<Box<SendBatch<Item, Output>>>,
}

struct Queue<Item, Output> {
    submissions: VecDeque<Submission<Item, Output>>,
    byte_count: usize,
    in_flight_count: usize,
    /// Whether a spawned batch has yet to take its items. Submissions until then join that batch.
    is_batch_starting: bool,
}

struct Submission<Item, Output> {
    item: Item,
    byte_count: usize,
    deadline: Instant,
    /// A batch sets it to send the item, the submitter to withdraw it. The first one decides.
    is_claimed: Arc<AtomicBool>,
    reply: oneshot::Sender<Output>,
}

impl<Item, Output> Submission<Item, Output> {
    fn claim_for_sending(&self, now: Instant) -> bool {
        now < self.deadline
            && !self.reply.is_closed()
            && !self.is_claimed.swap(true, Ordering::AcqRel)
    }
}

impl<Item, Output> Clone for Batcher<Item, Output> {
    fn clone(&self) -> Self {
        Self(Arc::clone(&self.0))
    }
}

impl<Item: Send + 'static, Output: Send + 'static> Batcher<Item, Output> {
    /// `send_batch` returns one output for each item, in order. Any other number of outputs
    /// abandons the whole batch. It needs its own timeout, because it is never cancelled.
    pub fn spawn<Outputs>(
        limits: BatchLimits,
        mut send_batch: impl FnMut(Vec<Item>) -> Outputs + Send + 'static,
    ) -> Self
    where
        Outputs: Future<Output = Vec<Output>> + Send + 'static,
    {
        Self(Arc::new(Shared {
            limits,
            queue: Mutex::new(Queue {
                submissions: VecDeque::new(),
                byte_count: 0,
                in_flight_count: 0,
                is_batch_starting: false,
            }),
            send_batch: Mutex::new(Box::new(move |items| send_batch(items).boxed())),
        }))
    }

    /// Returns the output for `item`, or an error no later than `deadline`.
    ///
    /// Dropping the future withdraws the item unless it has been sent.
    pub async fn submit_item(
        &self,
        item: Item,
        byte_count: usize,
        deadline: impl Into<Instant>,
    ) -> Result<Output, BatchError> {
        let deadline = deadline.into();
        let is_claimed = Arc::new(AtomicBool::new(false));
        let (reply, output) = oneshot::channel();
        self.0.update_queue(|queue| {
            if queue.submissions.len() >= self.0.limits.queue_capacity {
                return Err(BatchError::QueueFull);
            }
            queue.byte_count += byte_count;
            queue.submissions.push_back(Submission {
                item,
                byte_count,
                deadline,
                is_claimed: Arc::clone(&is_claimed),
                reply,
            });
            Ok(())
        })?;
        match timeout_at(deadline, output).await {
            Ok(Ok(output)) => Ok(output),
            _ if is_claimed.swap(true, Ordering::AcqRel) => Err(BatchError::Abandoned),
            _ => Err(BatchError::Expired),
        }
    }
}

impl<Item: Send + 'static, Output: Send + 'static> Shared<Item, Output> {
    /// Applies `change`, and starts a batch if the queue then allows one.
    fn update_queue<T>(self: &Arc<Self>, change: impl FnOnce(&mut Queue<Item, Output>) -> T) -> T {
        let mut queue = self.queue.lock();
        let output = change(&mut queue);
        if queue.can_start_batch(&self.limits) {
            queue.is_batch_starting = true;
            queue.in_flight_count += 1;
            drop(queue);
            tokio::spawn(Arc::clone(self).run_batch());
        }
        output
    }

    async fn run_batch(self: Arc<Self>) {
        let (items, replies) = self.update_queue(|queue| queue.take_batch(&self.limits));
        let mut outputs = Vec::new();
        if !items.is_empty() {
            let call = (self.send_batch.lock())(items);
            outputs = call.await;
        }
        self.update_queue(|queue| queue.in_flight_count -= 1);
        if outputs.len() == replies.len() {
            for (reply, output) in replies.into_iter().zip(outputs) {
                // The submitter is gone if its deadline has passed.
                let _ = reply.send(output);
            }
        }
    }
}

impl<Item, Output> Queue<Item, Output> {
    fn can_start_batch(&self, limits: &BatchLimits) -> bool {
        let extra_number = (self.in_flight_count + 1).saturating_sub(limits.max_in_flight);
        !self.is_batch_starting
            && !self.submissions.is_empty()
            && extra_number <= limits.extra_batches.max_count
            && self.byte_count >= extra_number * limits.extra_batches.step_bytes
    }

    /// Drops the submissions that have expired or were withdrawn, so the batch can be empty.
    fn take_batch(&mut self, limits: &BatchLimits) -> (Vec<Item>, Vec<oneshot::Sender<Output>>) {
        self.is_batch_starting = false;
        let now = Instant::now();
        let (mut items, mut replies, mut byte_count) = (Vec::new(), Vec::new(), 0);
        while items.len() < limits.max_items
            && let Some(submission) = self.submissions.pop_front_if(|submission| {
                items.is_empty() || byte_count + submission.byte_count <= limits.max_bytes
            })
        {
            self.byte_count -= submission.byte_count;
            if submission.claim_for_sending(now) {
                byte_count += submission.byte_count;
                items.push(submission.item);
                replies.push(submission.reply);
            }
        }
        (items, replies)
    }
}
