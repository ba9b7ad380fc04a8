//! The engine that builds images and resumes workers from them.
//!
//! This is the host's whole view of a worker: an identity goes in, and a listener, an output stream
//! and an exit reason come out. Only this crate and the two below it know that workers are
//! processes.

mod cpu_allocator;
mod engine;
mod error;
mod exit_probe;
mod guest;
mod initializer;
mod limit_poller;
mod memory_calls;
mod pid_allocator;
mod resume_cost;
mod slot_handle;
mod slot_pool;
mod slot_threads;
mod spare_budget;
mod trial;
mod worker;

pub use clonesafe_checkpoint::{DumpReport as CheckpointReport, ForeignRuntime, WorkingSet};
pub use clonesafe_checkpoint::{MANIFEST_FILE_NAME, MAX_MANIFEST_BYTES, check_manifest};
pub use clonesafe_sandbox::{
    ExtraAddress, HandshakeSegment, HandshakeSocket, Limits, count_unacknowledged_bytes,
    count_unsent_bytes,
};
pub use engine::{CacheDirectory, Engine, EngineConfig, enter_host_namespaces};
pub use error::EngineError;
pub use exit_probe::ExitProbe;
pub use guest::{ExitReason, GuestEndpoints, WorkerIdentity};
pub use initializer::{Initializer, InitializerSpec, PendingCall};
pub use resume_cost::ResumeCost;
pub use trial::{SandboxFeatures, try_sandbox};
pub use worker::{LoadedImage, Worker};
