//! Work after the commit, which runs in every gateway: messages and the ledger feed.
//!
//! A *message* is a stored invocation. It is in the database of the cell that can commit its request ID,
//! and that commit deletes it. No lease or clock decides whether it commits twice.

mod administration;
mod cancellations;
mod enqueue;
mod error;
mod feed;
mod gateway;
mod maintenance;
mod metrics;
mod outbox;
mod queue;
mod receipts;
mod reconciliation;
mod reencryption;
mod relay;
mod repeated_calls;
mod settlement;
mod source_cells;
mod store;

pub use crate::enqueue::{Admission, MAX_PENDING_COUNT, Owner};
pub use crate::error::MessageError;
pub use crate::gateway::{Commit, Delivery, Gateway, Message, Messages, QueuePolicy};
pub use crate::relay::Relay;
