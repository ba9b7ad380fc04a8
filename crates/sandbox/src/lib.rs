//! Sandboxes for workers: namespaces, a seccomp filter and resource limits.
//!
//! A [`Slot`] is one sandbox. It holds a *launcher*: a process with no libc and a few pages of
//! memory that executes lists of system calls ([`Routine`]s) for the host. A worker descends from
//! the launcher, so it inherits the namespaces, the filter and the cgroups at no cost.
#![allow(unsafe_code)]

mod affinity;
mod call_selector;
mod cgroup;
mod control;
mod cpu_info;
mod discard_trap;
mod error;
mod filesystem;
mod generation_page;
mod guest_files;
mod guest_user;
mod handshake;
mod host;
mod launch;
mod launcher;
mod launcher_protection;
mod memory_calls;
mod mount_template;
mod network;
mod pipe_memory;
mod procfs;
mod program;
mod root_directory;
mod seccomp;
mod slot;
mod socket_memory;
mod socket_queues;
mod subordinate_ids;
mod tcp_info;
mod tcp_settings;
mod usage;
mod writable_directory;

pub mod layout;

pub use affinity::{bind_to_cpus, is_cpu_affinity_enabled, list_process_cpus, unbind_guest};
pub use control::{ExitStatus, Report, WorkerProcess};
pub use cpu_info::limit_cpu_info;
pub use error::{Context, SandboxError, SystemError};
pub use filesystem::GUEST_ROOT;
pub use generation_page::{GENERATION_PAGE_PATH, GenerationPage};
pub use guest_files::copy_guest_fds;
pub use guest_user::Owner;
pub use handshake::{HandshakeSegment, HandshakeSocket};
pub use host::{Host, enter_host_namespaces};
pub use launch::{ChildRoutine, Command, InitRoutine, LaunchEntry};
pub use memory_calls::{MemoryCall, MemoryCallFilter, MemoryCallListener};
pub use network::{ExtraAddress, ExtraListeners, RUNTIME_API_ADDRESS, SlotNetwork};
pub use procfs::{
    list_children, list_proc_entries, list_threads, query_next_area, read_proc_field,
    read_proc_number, read_stat_field,
};
pub use program::{CloneArguments, Program, Routine};
pub use root_directory::{prepare_root, resolve_executable};
pub use slot::{ClockOffsets, Limits, Slot, SlotConfig};
pub use socket_memory::SocketBudget;
pub use tcp_info::{count_unacknowledged_bytes, count_unsent_bytes, read_receipt_age};
pub use usage::{LimitViolation, UsageMonitor, kill_largest_socket_holder};
pub use writable_directory::WRITABLE_DIRECTORIES;
