//! Checkpoint of a process to files, and restore of any number of copies from those files.
//!
//! [`dump_process`] stops a process with ptrace and writes its state. [`Image`] reads that state
//! and compiles it into routines for a slot's launcher. The launcher maps the image's memory once,
//! and each worker is a child of it that gets its own descriptors and threads.
#![allow(unsafe_code)]

mod clocks;
mod compatibility;
mod cpu;
mod dump;
mod error;
mod format;
mod pagemap;
mod portable_host;
mod proc_maps;
mod restore;
mod socket_options;
mod summary;
mod validation;
mod vdso;
mod vector_state;

pub use compatibility::{Incompatibility, check_manifest};
pub use dump::{
    DumpReport, DumpTarget, ForeignRuntime, Generators, InitTracer, Refusal, SaveConnection,
    dump_process,
};
pub use error::CheckpointError;
pub use format::{MANIFEST_FILE_NAME, MAX_MANIFEST_BYTES, has_obsolete_format};
pub use restore::{
    GenerationFiles, Image, MemoryCallServer, RetainedMemory, SlotPlan, WorkingSet,
    is_memory_retention_enabled,
};
pub use summary::{ProcessSummary, summarize_process};
