//! The addresses and descriptor numbers that the launcher reserves, in itself and in workers.

use std::ops::Range;

pub const PAGE_SIZE: u64 = 4096;
/// With four levels of page tables.
pub const USER_ADDRESS_END: u64 = 0x7fff_ffff_f000;

/// Far from the ranges in which the kernel places executables, heaps, mappings and stacks.
pub const RESERVED_ADDRESSES: Range<u64> = 0x4a00_0000_0000..0x4a00_0200_0000;

pub(crate) const CODE_ADDRESS: u64 = RESERVED_ADDRESSES.start;
pub(crate) const GENERATION_PAGE_ADDRESS: u64 = CODE_ADDRESS + PAGE_SIZE;
/// Where the running kernel's vDSO and its data pages are moved.
pub const VDSO_AREA_ADDRESS: u64 = CODE_ADDRESS + 2 * PAGE_SIZE;
/// The only memory in the range that a guest can write.
pub(crate) const VARIABLES_ADDRESS: u64 = CODE_ADDRESS + 64 * PAGE_SIZE;
pub(crate) const VARIABLES_CAPACITY: u64 = PROGRAM_ADDRESS - VARIABLES_ADDRESS;
pub(crate) const PROGRAM_ADDRESS: u64 = CODE_ADDRESS + 192 * PAGE_SIZE;
pub(crate) const PROGRAM_CAPACITY: u64 = RESERVED_ADDRESSES.end - PROGRAM_ADDRESS;

/// A guest's `RLIMIT_NOFILE`. The launcher keeps its own descriptors above it.
pub const GUEST_FD_LIMIT: u64 = 1024;
pub(crate) const CONTROL_FD: u64 = GUEST_FD_LIMIT;
/// Refers to the launcher's child: a command, or a worker's init process.
pub(crate) const CHILD_PIDFD: u64 = CONTROL_FD + 1;
pub(crate) const WORKER_PIDFD: u64 = CONTROL_FD + 2;
/// `/proc/sys/kernel/ns_last_pid`, which applies to the PID namespace of the writer.
pub(crate) const LAST_PID_FD: u64 = CONTROL_FD + 3;
pub(crate) const FIRST_STAGED_FD: u64 = CONTROL_FD + 4;

/// A guest's `RLIMIT_STACK`.
pub const GUEST_STACK_BYTES: u64 = 8 << 20;

/// The user and group ID of a guest, as the guest sees them.
pub(crate) const GUEST_ID: u64 = 1000;
