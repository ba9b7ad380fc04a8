//! The interception of `mremap`, `MADV_DONTNEED` and `MADV_FREE` on given addresses, and of the
//! advice that would outlive a worker in a retained address space.
//!
//! The seccomp filter compares a call's range, so calls on other memory never reach the host.

use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::time::Duration;

use libc::*;
use rustix::event::{PollFd, PollFlags, Timespec};
use seccompiler::sock_filter;

use crate::call_selector::{
    ARGUMENT_OFFSETS, BlockRanges, CallSelector, INSTRUCTION_POINTER_OFFSET,
};
use crate::discard_trap::HANDLER_RETURN_ADDRESS;
use crate::error::{Context, SystemError};
use crate::layout::RESERVED_ADDRESSES;
use crate::program::Routine;

/// Bounds the filter's length. Discards from further addresses are trapped.
const MAX_RETRY_ADDRESS_COUNT: usize = 128;
/// The upper halves of the addresses of libraries in the legacy layout, which starts at a third of the
/// address space, plus a random offset below 2^44.
const LEGACY_HIGH_WORDS: Range<u32> = 0x2aaa..0x4000;
const DISCARD_ADVICE: [u32; 3] = [
    MADV_DONTNEED as u32,
    MADV_DONTNEED_LOCKED as u32,
    MADV_FREE as u32,
];

/// These set flags of a mapping that change no call's result.
const HINT_ADVICE: [u32; 7] = [
    MADV_NORMAL as u32,
    MADV_RANDOM as u32,
    MADV_SEQUENTIAL as u32,
    MADV_HUGEPAGE as u32,
    MADV_NOHUGEPAGE as u32,
    MADV_DONTDUMP as u32,
    MADV_DODUMP as u32,
];
const FORK_ADVICE: [u32; 2] = [MADV_DONTFORK as u32, MADV_WIPEONFORK as u32];
/// An arbitrary fourth argument, which `madvise` ignores. A guest that passes it only gets the
/// image's bytes instead of zeros.
const DIRECT_DISCARD_MARKER: u64 = 0xd15c_a4d0_7e5e_7c5a;

impl Routine {
    /// Removes the private pages of `range` in a retained address space, without the emulation.
    pub fn discard_private_pages(&mut self, range: &Range<u64>) {
        let (length, advice) = (range.end - range.start, MADV_DONTNEED as u64);
        let arguments = [range.start, length, advice, DIRECT_DISCARD_MARKER];
        self.add_call("discard written pages", SYS_madvise, &arguments);
    }
}

/// Returns the flags of `seccomp` that create a listener.
pub(crate) fn detect_listener_flags() -> Result<c_ulong, SystemError> {
    let check_flags = |flag| {
        let flags = flag | SECCOMP_FILTER_FLAG_NEW_LISTENER;
        create_thread_listener(flags).map(|_| flags)
    };
    // From Linux 5.19 on, signals can be deferred once the host has received a call.
    let find_flags =
        move || check_flags(SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV).or_else(|_| check_flags(0));
    let result = std::thread::spawn(find_flags).join();
    result.expect("creating a listener does not panic").context(
        "create a seccomp listener, which serves workers' mremap and MADV_DONTNEED (Linux allows a \
         process only one, so run the host outside any container runtime that has its own)",
    )
}

/// Selects the memory calls that the kernel does not execute directly. The default selects none.
#[derive(Default)]
pub struct MemoryCallFilter {
    emulated_ranges: BlockRanges,
    retry_addresses: Vec<u64>,
    retained_ranges: BlockRanges,
}

impl MemoryCallFilter {
    /// Selects the calls that overlap `ranges`, which are in ascending order, and some near them.
    /// Each of `retry_addresses` follows a `syscall` instruction whose code retries after `EINTR`.
    pub fn intercept_ranges(ranges: &[Range<u64>], mut retry_addresses: Vec<u64>) -> Self {
        retry_addresses.truncate(MAX_RETRY_ADDRESS_COUNT);
        Self {
            emulated_ranges: BlockRanges::cover_ranges(ranges),
            retry_addresses,
            retained_ranges: BlockRanges::default(),
        }
    }

    /// Ignores hints on and near `ranges`, whose mappings serve the slot's later workers too.
    pub fn set_retained_ranges(&mut self, mut ranges: Vec<Range<u64>>) {
        ranges.push(RESERVED_ADDRESSES);
        ranges.sort_by_key(|range| range.start);
        self.retained_ranges = BlockRanges::cover_ranges(&ranges);
    }

    pub(crate) fn has_emulated_calls(&self) -> bool {
        !self.emulated_ranges.is_empty()
    }

    /// Returns whether an `mremap` of a range of user addresses is selected.
    pub fn is_selected(&self, address: u64, length: u64) -> bool {
        self.emulated_ranges.is_selected(address, length)
    }

    /// Returns instructions that continue after their end unless the call is selected. The host may
    /// let the kernel execute a selected call, so the allowlist must contain each.
    pub(crate) fn compile_instructions(&self) -> Vec<sock_filter> {
        let mut instructions = self.compile_retention_filter();
        if self.has_emulated_calls() {
            let remaps = CallSelector::new(SYS_mremap).require_overlap(&self.emulated_ranges);
            instructions.extend(remaps.compile_instructions(SECCOMP_RET_USER_NOTIF));
            instructions.extend(self.compile_discard_filter());
            instructions.extend(compile_sigsys_filter());
        }
        instructions
    }

    /// None of these calls waits for the host, so no signal can interrupt them.
    fn compile_retention_filter(&self) -> Vec<sock_filter> {
        if self.retained_ranges.is_empty() {
            return Vec::new();
        }
        let select_advice = |advice: &[u32]| {
            CallSelector::new(SYS_madvise).require_value(ARGUMENT_OFFSETS[2], advice)
        };
        let ignore_advice = |advice: &[u32], ranges: &BlockRanges| {
            (select_advice(advice).require_overlap(ranges)).compile_instructions(SECCOMP_RET_ERRNO)
        };
        [
            select_advice(&[MADV_DONTNEED as u32])
                .require_address(ARGUMENT_OFFSETS[3], DIRECT_DISCARD_MARKER)
                .compile_instructions(SECCOMP_RET_ALLOW),
            ignore_advice(&HINT_ADVICE, &self.retained_ranges),
            ignore_advice(
                &FORK_ADVICE,
                &BlockRanges::cover_ranges(&[RESERVED_ADDRESSES]),
            ),
        ]
        .concat()
    }

    fn compile_discard_filter(&self) -> Vec<sock_filter> {
        let addresses = self.retry_addresses.iter().chain([&HANDLER_RETURN_ADDRESS]);
        let exceptions = addresses.flat_map(|address| {
            let callers =
                CallSelector::default().require_address(INSTRUCTION_POINTER_OFFSET, *address);
            callers.compile_instructions(SECCOMP_RET_USER_NOTIF)
        });
        let mut exceptions = Vec::from_iter(exceptions);
        // Only an executed program has code there, unless the image's C library is there too. Such a
        // program has no handler and none of the image's memory, but its `brk` heap can overlap that.
        let is_legacy = |address: &u64| LEGACY_HIGH_WORDS.contains(&((address >> 32) as u32));
        let legacy_action = match self.retry_addresses.iter().any(is_legacy) {
            true => SECCOMP_RET_USER_NOTIF,
            false => SECCOMP_RET_ALLOW,
        };
        let libraries = CallSelector::default()
            .require_high_word(INSTRUCTION_POINTER_OFFSET, LEGACY_HIGH_WORDS);
        exceptions.extend(libraries.compile_instructions(legacy_action));
        let action = match clonesafe_faults::is_injected("keep_madvise") {
            true => SECCOMP_RET_USER_NOTIF,
            false => SECCOMP_RET_TRAP,
        };
        CallSelector::new(SYS_madvise)
            .require_value(ARGUMENT_OFFSETS[2], &DISCARD_ADVICE)
            .require_overlap(&self.emulated_ranges)
            .compile_with_exceptions(exceptions, action)
    }
}

/// Ignores a new action for `SIGSYS`, because another handler would return from a trapped discard
/// without making it. An error would abort the runtimes that install a handler for every signal.
fn compile_sigsys_filter() -> Vec<sock_filter> {
    let queries = CallSelector::default().require_address(ARGUMENT_OFFSETS[1], 0);
    CallSelector::new(SYS_rt_sigaction)
        .require_value(ARGUMENT_OFFSETS[0], &[SIGSYS as u32])
        .compile_with_exceptions(
            queries.compile_instructions(SECCOMP_RET_ALLOW),
            SECCOMP_RET_ERRNO,
        )
}

/// Installs a filter that allows everything on the calling thread, which should then exit.
fn create_thread_listener(flags: c_ulong) -> io::Result<OwnedFd> {
    rustix::thread::set_no_new_privs(true)?;
    let instruction = u64::from(BPF_RET) | (u64::from(SECCOMP_RET_ALLOW) << 32);
    let header = [1, (&raw const instruction).expose_provenance()];
    let mode = SECCOMP_SET_MODE_FILTER;
    // SAFETY: `header` is a `struct sock_fprog` of one instruction, which the kernel only reads.
    // A result that is not negative is a new descriptor that nothing else owns.
    unsafe {
        match RawFd::try_from(syscall(SYS_seccomp, mode, flags, &raw const header)) {
            Ok(fd @ 0..) => Ok(OwnedFd::from_raw_fd(fd)),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

/// A call in which a guest's thread waits for the host. A signal may cancel it.
pub struct MemoryCall {
    id: u64,
    /// In the host's PID namespace.
    pub tid: u32,
    pub number: c_long,
    pub arguments: [u64; 6],
}

/// Receives the selected calls of all processes of one slot. It hangs up when the slot has ended.
pub struct MemoryCallListener(OwnedFd);

impl AsRawFd for MemoryCallListener {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_raw_fd()
    }
}

impl MemoryCallListener {
    pub(crate) fn new(fd: OwnedFd) -> Self {
        /// The caller and the host hand one CPU to each other. Linux before 6.6 refuses it.
        const SYNC_WAKE_UP: u64 = 1;
        // SAFETY: the request takes its flags by value.
        unsafe { ioctl(fd.as_raw_fd(), SECCOMP_IOCTL_NOTIF_SET_FLAGS, SYNC_WAKE_UP) };
        Self(fd)
    }

    /// Returns `None` if no call arrives within `timeout`.
    pub fn receive_call(&self, timeout: Duration) -> Option<MemoryCall> {
        let timeout = Timespec::try_from(timeout).ok()?;
        loop {
            let mut fds = [PollFd::new(&self.0, PollFlags::IN)];
            rustix::io::retry_on_intr(|| rustix::event::poll(&mut fds, Some(&timeout))).ok()?;
            if !fds[0].revents().contains(PollFlags::IN) {
                return None;
            }
            // SAFETY: the structure holds only integers, and the request writes exactly one.
            let (result, notification) = unsafe {
                let mut notification: seccomp_notif = std::mem::zeroed();
                let request = SECCOMP_IOCTL_NOTIF_RECV;
                let result = ioctl(self.as_raw_fd(), request, &raw mut notification);
                (result, notification)
            };
            if result == 0 {
                return Some(MemoryCall {
                    id: notification.id,
                    tid: notification.pid,
                    number: notification.data.nr.into(),
                    arguments: notification.data.args,
                });
            }
            // ENOENT says that the call was cancelled after the poll.
            let errno = io::Error::last_os_error().raw_os_error();
            if !matches!(errno, Some(ENOENT | EINTR)) {
                return None;
            }
        }
    }

    /// Returns whether the thread still waits, so that `call.tid` is still its ID.
    pub fn is_pending(&self, call: &MemoryCall) -> bool {
        let request = SECCOMP_IOCTL_NOTIF_ID_VALID;
        // SAFETY: the request reads 8 bytes.
        unsafe { ioctl(self.as_raw_fd(), request, &raw const call.id) == 0 }
    }

    /// Lets the kernel execute `call`.
    pub fn continue_call(&self, call: &MemoryCall) {
        let flags = u32::try_from(SECCOMP_USER_NOTIF_FLAG_CONTINUE).expect("the flag is 1");
        self.send_response(call, 0, flags);
    }

    pub fn fail_call(&self, call: &MemoryCall, errno: c_int) {
        self.send_response(call, -errno, 0);
    }

    /// Ends a call that the host cannot serve. Allocators ignore the result of `madvise` and would
    /// take the old bytes for zeros, so its process is killed.
    pub fn abort_call(&self, call: &MemoryCall) {
        if call.number == SYS_madvise && self.is_pending(call) {
            // SAFETY: the call takes no pointer. SIGKILL to a thread ends its whole process.
            unsafe { syscall(SYS_tkill, call.tid, SIGKILL) };
        }
        self.fail_call(call, EAGAIN);
    }

    fn send_response(&self, call: &MemoryCall, error: c_int, flags: u32) {
        let response = seccomp_notif_resp {
            id: call.id,
            val: 0,
            error,
            flags,
        };
        let request = SECCOMP_IOCTL_NOTIF_SEND;
        // SAFETY: the request reads one response. It fails only if the call was cancelled.
        unsafe { ioctl(self.as_raw_fd(), request, &raw const response) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn listener_of_a_container_runtime_is_named() {
        let detect_under_listener = || {
            detect_listener_flags().unwrap();
            let _listener = create_thread_listener(SECCOMP_FILTER_FLAG_NEW_LISTENER).unwrap();
            detect_listener_flags().unwrap_err().to_string()
        };
        let message = std::thread::spawn(detect_under_listener).join().unwrap();
        assert!(message.contains("container runtime"), "{message}");
    }
}
