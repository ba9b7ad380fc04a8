//! Reads and changes one stopped thread of a function that is initializing.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use clonesafe_sandbox::{Context, SystemError};
use libc::user_regs_struct;
use rustix::process::Pid;
use rustix::thread::{sched_getaffinity, sched_setaffinity};

use super::tracer::{SYSCALL_INSTRUCTION, StoppedThread, call_ptrace, read_registers};
use super::{parse_field, read_proc_file};
use crate::error::CheckpointError;
use crate::portable_host::{emulate_cpuid, rewrite_auxiliary_entry};
use crate::proc_maps::read_areas;
use crate::vdso::read_vdso;

const CPUID_INSTRUCTION: [u8; 2] = [0x0f, 0xa2];
/// Below the 128 bytes under the stack pointer that a function may use.
const SCRATCH_OFFSET: u64 = 192;

pub(super) struct SignalState {
    pub pid: u32,
    pub blocked_mask: u64,
    pub handles_segfault: bool,
    pub has_pending_segfault: bool,
}

impl SignalState {
    pub(super) fn read(tid: u32) -> Result<Self, CheckpointError> {
        let status = read_proc_file(tid, "status")?;
        let (blocked_mask, segfault_bit) = (
            parse_field(&status, "SigBlk:", 16)?,
            get_signal_bit(libc::SIGSEGV),
        );
        Ok(Self {
            pid: (parse_field(&status, "Tgid:", 10)?.try_into())
                .or(Err(CheckpointError::KernelFormat("PID")))?,
            blocked_mask,
            handles_segfault: parse_field(&status, "SigCgt:", 16)? & segfault_bit != 0,
            has_pending_segfault: parse_field(&status, "SigPnd:", 16)?
                & !blocked_mask
                & segfault_bit
                != 0,
        })
    }
}

pub(super) fn get_signal_bit(signal: i32) -> u64 {
    1 << (signal - 1)
}

/// If a CPUID instruction caused the thread's SIGSEGV, emulates it and returns true.
pub(super) fn complete_cpuid(tid: u32) -> Result<bool, SystemError> {
    let mut registers = read_registers(tid)?;
    if read_signal_code(tid) != Some(libc::SI_KERNEL)
        || read_bytes(tid, registers.rip).ok() != Some(CPUID_INSTRUCTION)
    {
        return Ok(false);
    }
    // Libraries learn the topology by moving to each CPU and reading its APIC ID.
    let _ = sched_getaffinity(Pid::from_raw(tid.cast_signed()))
        .and_then(|cpus| sched_setaffinity(None, &cpus));
    #[expect(clippy::cast_possible_truncation, reason = "CPUID reads EAX and ECX")]
    let result = emulate_cpuid(registers.rax as u32, registers.rcx as u32);
    [registers.rax, registers.rbx, registers.rcx, registers.rdx] = result.map(u64::from);
    registers.rip += CPUID_INSTRUCTION.len() as u64;
    write_registers(tid, registers).map(|()| true)
}

/// The thread must be at a program's entry point. Its stack then holds the argument count, the
/// arguments and the environment, each list with a null pointer at its end, and the vector.
pub(super) fn rewrite_auxiliary_vector(tid: u32) -> Result<(), SystemError> {
    let (memory, mut address) = (open_memory(tid)?, read_registers(tid)?.rsp + 8);
    let mut rewrite_entries = || -> io::Result<()> {
        for _list in 0..2 {
            while read_word(&memory, address)? != 0 {
                address += 8;
            }
            address += 8;
        }
        while let key @ 1.. = read_word(&memory, address)? {
            let entry = rewrite_auxiliary_entry([key, read_word(&memory, address + 8)?]);
            memory.write_all_at(entry.map(u64::to_le_bytes).as_flattened(), address)?;
            address += 16;
        }
        Ok(())
    };
    rewrite_entries().context("rewrite the auxiliary vector")
}

/// An interrupt is reported before the signal of a CPUID instruction that has just faulted. That
/// signal must reach the tracer first.
pub(super) fn can_inject_call(tid: u32) -> Result<bool, CheckpointError> {
    Ok(!SignalState::read(tid)?.has_pending_segfault && !is_in_rseq_section(tid)?)
}

/// Returns whether the thread may be inside a restartable sequence. A system call that is injected
/// there would keep the kernel from aborting it.
fn is_in_rseq_section(tid: u32) -> Result<bool, SystemError> {
    let [address, ..] = StoppedThread::read_thread(tid)?.read_rseq_arguments()?;
    let is_in_system_call = read_registers(tid)?.orig_rax.cast_signed() >= 0;
    // `rseq_cs` is the second word of the area.
    Ok(!is_in_system_call
        && read_word(&open_memory(tid)?, address + 8).is_ok_and(|section| section != 0))
}

/// Returns an address in the vDSO, whose functions fall back to system calls.
pub(super) fn find_syscall_instruction(tid: u32) -> Result<u64, CheckpointError> {
    let areas = read_areas(&format!("/proc/{tid}/maps"))?;
    let vdso = read_vdso(&open_memory(tid)?, &areas)?;
    let offset = (vdso.bytes.windows(2)).position(|bytes| bytes == SYSCALL_INSTRUCTION);
    Ok(vdso.address + offset.ok_or(CheckpointError::KernelFormat("vDSO"))? as u64)
}

/// Returns the `si_code` of the thread's stop, or `None` if it is not stopped.
pub(super) fn read_signal_code(tid: u32) -> Option<i32> {
    // SAFETY: the structure holds only integers, and PTRACE_GETSIGINFO writes exactly one.
    unsafe {
        let mut information: libc::siginfo_t = std::mem::zeroed();
        call_ptrace(libc::PTRACE_GETSIGINFO, tid, 0, &raw mut information).ok()?;
        Some(information.si_code)
    }
}

pub(crate) fn write_registers(
    tid: u32,
    mut registers: user_regs_struct,
) -> Result<(), SystemError> {
    // SAFETY: PTRACE_SETREGS reads one user_regs_struct.
    unsafe { call_ptrace(libc::PTRACE_SETREGS, tid, 0, &raw mut registers) }
}

pub(super) fn write_signal_mask(tid: u32, mut mask: u64) -> Result<(), SystemError> {
    // SAFETY: the request reads the 8 bytes that the size argument names.
    unsafe { call_ptrace(libc::PTRACE_SETSIGMASK, tid, 8, &raw mut mask) }
}

/// Writes at most 64 `bytes` to the unused part of the thread's stack, and returns their address.
pub(super) fn write_scratch_bytes(tid: u32, bytes: &[u8]) -> Result<u64, SystemError> {
    let address = read_registers(tid)?.rsp.wrapping_sub(SCRATCH_OFFSET);
    (open_memory(tid)?.write_all_at(bytes, address)).context("write to a thread's stack")?;
    Ok(address)
}

pub(super) fn read_bytes<const N: usize>(tid: u32, address: u64) -> Result<[u8; N], SystemError> {
    let mut bytes = [0; N];
    (open_memory(tid)?.read_exact_at(&mut bytes, address)).context("read the memory")?;
    Ok(bytes)
}

fn open_memory(tid: u32) -> Result<File, SystemError> {
    let path = format!("/proc/{tid}/mem");
    (File::options().read(true).write(true).open(path)).context("open the memory")
}

fn read_word(memory: &File, address: u64) -> io::Result<u64> {
    let mut bytes = [0; 8];
    memory.read_exact_at(&mut bytes, address)?;
    Ok(u64::from_le_bytes(bytes))
}
