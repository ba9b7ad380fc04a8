//! A worker's thread that is stopped in a memory call. It runs each injected call with its own
//! privileges, limits and seccomp filter.
//!
//! The guest can replace the instruction that makes those calls, so it chooses their results.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use clonesafe_sandbox::layout::RESERVED_ADDRESSES;
use clonesafe_sandbox::{Context, MemoryCall, MemoryCallListener, SystemError};
use libc::c_long;
use rustix::io::Errno;

use crate::dump::init_thread::write_registers;
use crate::dump::tracer::{
    ERESTARTSYS, SYSCALL_STOP_SIGNAL, StoppedThread, control_thread, read_registers, wait_for_stop,
};
use crate::error::CheckpointError;

pub(super) enum CallError {
    /// The guest's call returns this error.
    Guest(Errno),
    Tracer(SystemError),
}

impl From<SystemError> for CallError {
    fn from(error: SystemError) -> Self {
        Self::Tracer(error)
    }
}

pub(super) enum Completion {
    Return(u64),
    /// The thread makes its call again, and the kernel does the remainder.
    Restart,
}

pub(super) struct Caller {
    thread: StoppedThread,
    signal_mask: u64,
}

impl Caller {
    /// Returns `None` if a signal has interrupted `call` first.
    pub(super) fn stop_thread(
        listener: &MemoryCallListener,
        call: &MemoryCall,
    ) -> Result<Option<Self>, CheckpointError> {
        let options = (libc::PTRACE_O_TRACESYSGOOD | libc::PTRACE_O_EXITKILL) as usize;
        control_thread(libc::PTRACE_SEIZE, call.tid, options)?;
        control_thread(libc::PTRACE_INTERRUPT, call.tid, 0)?;
        // The stop cannot interrupt a killable wait, so this ends the wait as a signal would.
        listener.fail_call(call, ERESTARTSYS.try_into().expect("an errno is small"));
        let signal = wait_for_stop(call.tid)?.ok_or(CheckpointError::ProcessExited)?;
        let thread = StoppedThread::read_thread(call.tid)?;
        let libc::user_regs_struct {
            orig_rax,
            rax,
            rdi,
            rsi,
            rdx,
            r10,
            r8,
            r9,
            ..
        } = thread.registers;
        if signal != 0
            || orig_rax.cast_signed() != call.number
            || rax.cast_signed() != -ERESTARTSYS
            || [rdi, rsi, rdx, r10, r8, r9] != call.arguments
        {
            let signal = signal.cast_unsigned() as usize;
            control_thread(libc::PTRACE_DETACH, call.tid, signal)?;
            return Ok(None);
        }
        Ok(Some(Self {
            signal_mask: thread.block_signals()?,
            thread,
        }))
    }

    /// The slot's filter must not select the call, because no other thread would serve it.
    pub(super) fn inject_call(&self, number: c_long, arguments: &[u64]) -> Result<u64, CallError> {
        let tid = self.thread.tid;
        (self.thread).prepare_call(self.thread.registers.rip - 2, number, arguments)?;
        let (mut call_stop_count, mut signal) = (0, 0);
        while call_stop_count < 2 {
            control_thread(libc::PTRACE_SYSCALL, tid, std::mem::take(&mut signal))?;
            match wait_for_stop(tid)?
                .ok_or(Errno::SRCH)
                .context("run a memory call")?
            {
                SYSCALL_STOP_SIGNAL => call_stop_count += 1,
                // SIGSTOP cannot be blocked. This thread joins the group stop when it is detached.
                0 => {}
                libc::SIGSTOP => signal = libc::SIGSTOP as usize,
                other_signal => Err(io::Error::other(format!("got signal {other_signal}")))
                    .context("run a memory call")?,
            }
        }
        let result = read_registers(tid)?.rax;
        match i32::try_from(result.wrapping_neg()) {
            Ok(errno @ 1..4096) => Err(CallError::Guest(Errno::from_raw_os_error(errno))),
            _ => Ok(result),
        }
    }

    pub(super) fn open_memory(&self) -> io::Result<GuestMemory> {
        let path = format!("/proc/{}/mem", self.thread.tid);
        let file = File::options().read(true).write(true).open(path)?;
        // Another thread's exec can release the ID for reuse. This fails unless it is still the tracee's.
        read_registers(self.thread.tid).map_err(|error| error.cause)?;
        Ok(GuestMemory(file))
    }

    pub(super) fn open_pagemap(&self) -> io::Result<File> {
        File::open(format!("/proc/{}/pagemap", self.thread.tid))
    }

    pub(super) fn finish_call(
        self,
        result: Result<Completion, CallError>,
    ) -> Result<(), SystemError> {
        let mut registers = self.thread.registers;
        match result {
            Ok(Completion::Return(value)) => registers.rax = value,
            Ok(Completion::Restart) => registers = self.thread.get_resume_registers(),
            Err(CallError::Guest(errno)) => {
                registers.rax = i64::from(-errno.raw_os_error()).cast_unsigned();
            }
            Err(CallError::Tracer(error)) => return Err(error),
        }
        registers.orig_rax = u64::MAX;
        write_registers(self.thread.tid, registers)?;
        self.thread.set_signal_mask(self.signal_mask)?;
        control_thread(libc::PTRACE_DETACH, self.thread.tid, 0)
    }
}

/// `/proc/PID/mem`, which ignores protections and seals.
pub(super) struct GuestMemory(File);

impl GuestMemory {
    pub(super) fn read_bytes(&self, bytes: &mut [u8], address: u64) -> io::Result<()> {
        self.0.read_exact_at(bytes, address)
    }

    /// Refuses the launcher's memory, because the guest chooses `address`.
    pub(super) fn write_bytes(&self, bytes: &[u8], address: u64) -> io::Result<()> {
        let end = address.saturating_add(bytes.len() as u64);
        if address < RESERVED_ADDRESSES.end && RESERVED_ADDRESSES.start < end {
            return Err(Errno::FAULT.into());
        }
        self.0.write_all_at(bytes, address)
    }
}

#[cfg(test)]
mod tests {
    use rustix::fs::{MemfdFlags, memfd_create};

    use super::*;

    #[test]
    fn no_write_overlaps_the_reserved_addresses() {
        let memory = GuestMemory(memfd_create("memory", MemfdFlags::CLOEXEC).unwrap().into());
        let std::ops::Range { start, end } = RESERVED_ADDRESSES;
        let addresses = [start - 2, start - 1, start, end - 1, end];
        let results = addresses.map(|address| memory.write_bytes(&[1, 2], address).is_ok());
        assert_eq!(results, [true, false, false, false, true]);
    }
}
