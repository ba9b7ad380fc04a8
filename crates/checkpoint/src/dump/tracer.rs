//! Stopping a process with ptrace, and running system calls in its threads.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use clonesafe_faults::is_injected;
use clonesafe_sandbox::{Context, SystemError, list_threads, read_proc_field, read_stat_field};
use libc::{c_long, c_uint, user_regs_struct};
use rustix::process::{Pid, Signal, kill_process};

use super::init_thread::write_registers;
use super::partial_receives::refuse_partial_receive;
use super::read_proc_file;
use crate::error::CheckpointError;

/// The CPU time that a process may use before its threads block. On a busy host, that takes longer.
const MAX_RUNNING_TIME: Duration = Duration::from_secs(5);
const BLOCK_TIMEOUT: Duration = Duration::from_secs(60);
/// The unit of the times in `/proc/PID/stat` on x86-64.
const CLOCK_TICK: Duration = Duration::from_millis(10);
const BLOCK_POLL_INTERVAL: Duration = Duration::from_millis(2);
pub(super) const SYSCALL_INSTRUCTION: [u8; 2] = [0x0f, 0x05];
pub(crate) const SYSCALL_STOP_SIGNAL: i32 = libc::SIGTRAP | 0x80;
const NT_X86_XSTATE: usize = 0x202;

// The kernel's results for an interrupted system call, which only a tracer sees.
pub(crate) const ERESTARTSYS: i64 = 512;
const ERESTARTNOINTR: i64 = 513;
const ERESTARTNOHAND: i64 = 514;
const ERESTART_RESTARTBLOCK: i64 = 516;

/// A thread that is stopped inside a blocking system call.
pub(crate) struct StoppedThread {
    pub tid: u32,
    /// The registers as of the stop.
    pub registers: user_regs_struct,
    /// The vector registers as of the stop, if the thread has run a function since.
    saved_vector_state: Option<Vec<u8>>,
}

pub(super) struct Tracer {
    pub pid: u32,
    pub threads: Vec<StoppedThread>,
    pub memory: File,
    /// The system call in which an earlier stop found each thread.
    call_numbers: HashMap<u32, u64>,
}

impl Tracer {
    /// Waits until all threads of `pid` are blocked in system calls, and stops them there.
    pub(super) fn stop_process(
        pid: u32,
        call_numbers: HashMap<u32, u64>,
    ) -> Result<Self, CheckpointError> {
        let memory = File::options()
            .read(true)
            .write(true)
            .open(format!("/proc/{pid}/mem"));
        let tracer = Self {
            pid,
            threads: Vec::new(),
            memory: memory.context("open the memory")?,
            call_numbers,
        };
        tracer.stop_remaining_threads()
    }

    /// As [`Self::stop_process`], for the threads that are not stopped yet.
    pub(super) fn stop_remaining_threads(mut self) -> Result<Self, CheckpointError> {
        let pid = self.pid;
        let deadline = Instant::now() + BLOCK_TIMEOUT;
        let initial_cpu_time = read_cpu_time(pid);
        let mut held_threads = None;
        loop {
            let running_tid = match try_stop_threads(&mut self, held_threads.as_mut())? {
                Ok(threads) => {
                    let tids = list_threads(pid);
                    self.threads.extend(threads);
                    (self.threads)
                        .sort_by_key(|thread| tids.iter().position(|tid| *tid == thread.tid));
                    return match self.threads.is_empty() {
                        true => Err(CheckpointError::ProcessExited),
                        false => Ok(self),
                    };
                }
                Err(tid) => tid,
            };
            let running_time = read_cpu_time(pid).saturating_sub(initial_cpu_time);
            if running_time > MAX_RUNNING_TIME / 2 {
                held_threads.get_or_insert_default();
            }
            if Instant::now() > deadline || running_time > MAX_RUNNING_TIME {
                for thread in held_threads.unwrap_or_default() {
                    control_thread(libc::PTRACE_DETACH, thread.tid, 0)?;
                }
                let name = read_proc_file(running_tid, "comm").unwrap_or_default();
                return Err(CheckpointError::RunningThread(name.trim_end().to_owned()));
            }
            std::thread::sleep(BLOCK_POLL_INTERVAL);
        }
    }

    /// `/proc` shows a killed process as one without descriptors or mappings, not as an error.
    pub(super) fn check_still_stopped(&self) -> Result<(), CheckpointError> {
        let registers = read_registers(self.pid);
        registers.map(drop).or(Err(CheckpointError::ProcessExited))
    }

    pub(super) fn read_words<const N: usize>(&self, address: u64) -> Result<[u64; N], SystemError> {
        let mut bytes = [[0; 8]; N];
        self.memory
            .read_exact_at(bytes.as_flattened_mut(), address)
            .context("read the memory")?;
        Ok(bytes.map(u64::from_le_bytes))
    }

    /// Returns the address of the instruction in which `thread` is blocked.
    pub(super) fn find_syscall_instruction(
        &self,
        thread: &StoppedThread,
    ) -> Result<u64, CheckpointError> {
        let (address, mut instruction) = (thread.registers.rip - 2, [0; 2]);
        self.memory
            .read_exact_at(&mut instruction, address)
            .context("read the code")?;
        if instruction != SYSCALL_INSTRUCTION {
            return Err(CheckpointError::Unsupported(
                "a thread in a 32-bit system call".to_owned(),
            ));
        }
        Ok(address)
    }

    /// Runs a system call in `thread`, whose signals must be blocked, and returns its result.
    pub(super) fn inject_call(
        &self,
        thread: &StoppedThread,
        number: c_long,
        given_arguments: &[u64],
    ) -> Result<u64, CheckpointError> {
        thread.prepare_call(
            self.find_syscall_instruction(thread)?,
            number,
            given_arguments,
        )?;
        // One stop at the entry and one at the exit.
        for _ in 0..2 {
            control_thread(libc::PTRACE_SYSCALL, thread.tid, 0)?;
            if is_injected("kill_tracee")
                && let Some(pid) = Pid::from_raw(self.pid.cast_signed())
            {
                kill_process(pid, Signal::KILL).context("kill the process")?;
                // A stop that came before the signal is no longer reported once the thread has exited.
                while read_thread_state(thread.tid) != Some('Z') {
                    std::thread::sleep(BLOCK_POLL_INTERVAL);
                }
            }
            if wait_for_stop(thread.tid)? != Some(SYSCALL_STOP_SIGNAL) {
                return Err(CheckpointError::ProcessExited);
            }
        }
        let result = read_registers(thread.tid)?.rax;
        match i32::try_from(result.wrapping_neg()) {
            Ok(errno @ 1..4096) => Ok(Err(io::Error::from_raw_os_error(errno))
                .with_context(|| format!("run system call {number} in the process"))?),
            _ => Ok(result),
        }
    }
}

impl StoppedThread {
    pub(crate) fn read_thread(tid: u32) -> Result<Self, SystemError> {
        read_registers(tid).map(|registers| Self {
            tid,
            registers,
            saved_vector_state: None,
        })
    }

    /// Sets the registers with which the thread makes a system call when it continues.
    pub(crate) fn prepare_call(
        &self,
        instruction_address: u64,
        number: c_long,
        given_arguments: &[u64],
    ) -> Result<(), SystemError> {
        let mut registers = self.registers;
        registers.rip = instruction_address;
        let mut arguments = [0; 6];
        arguments[..given_arguments.len()].copy_from_slice(given_arguments);
        [
            registers.rdi,
            registers.rsi,
            registers.rdx,
            registers.r10,
            registers.r8,
            registers.r9,
        ] = arguments;
        // An orig_rax of -1 keeps the kernel from restarting the interrupted call.
        (registers.rax, registers.orig_rax) = (number.cast_unsigned(), u64::MAX);
        write_registers(self.tid, registers)
    }

    fn is_blocked(&self) -> bool {
        let interruptions = [
            libc::EINTR.into(),
            ERESTARTSYS,
            ERESTARTNOINTR,
            ERESTARTNOHAND,
            ERESTART_RESTARTBLOCK,
        ];
        self.registers.orig_rax.cast_signed() >= 0
            && interruptions.contains(&self.registers.rax.cast_signed().wrapping_neg())
    }

    /// Returns whether the thread's futex was signalled after the stop removed it from the queue.
    ///
    /// Such a thread is in the middle of a handover. If an SDK keeps it stopped in a worker, glibc's
    /// next `pthread_cond_signal` waits for it forever, as the release of Python's GIL does.
    pub(super) fn has_missed_wakeup(&self, memory: &File) -> bool {
        let mut word = [0; 4];
        (self.find_awaited_futex())
            .is_some_and(|address| memory.read_exact_at(&mut word, address).is_ok())
            && word != self.registers.rdx.to_le_bytes()[..4]
    }

    /// Returns the address of the process-private futex on which the thread waits.
    pub(super) fn find_awaited_futex(&self) -> Option<u64> {
        let registers = &self.registers;
        let operation = registers.rsi.cast_signed() & !i64::from(libc::FUTEX_CLOCK_REALTIME);
        let is_wait = [libc::FUTEX_WAIT, libc::FUTEX_WAIT_BITSET]
            .iter()
            .any(|wait| operation == i64::from(wait | libc::FUTEX_PRIVATE_FLAG));
        (registers.orig_rax.cast_signed() == libc::SYS_futex && is_wait).then_some(registers.rdi)
    }

    /// Returns the registers with which a copy of the thread continues its system call.
    pub(crate) fn get_resume_registers(&self) -> user_regs_struct {
        let mut registers = self.registers;
        let number = registers.orig_rax.cast_signed();
        let is_restarted = match -registers.rax.cast_signed() {
            // The kernel holds the remaining time. A relative sleep returns EINTR, so that the
            // caller can consult the clock. A wait starts again, since callers may not expect EINTR.
            ERESTART_RESTARTBLOCK => [libc::SYS_poll, libc::SYS_futex].contains(&number),
            result => result != i64::from(libc::EINTR),
        };
        if is_restarted {
            (registers.rax, registers.rip) = (registers.orig_rax, registers.rip - 2);
        } else {
            registers.rax = i64::from(-libc::EINTR).cast_unsigned();
        }
        registers
    }

    pub(super) fn save_vector_state(&mut self) -> Result<(), SystemError> {
        self.saved_vector_state = Some(self.read_vector_state()?);
        Ok(())
    }

    pub(super) fn read_vector_state(&self) -> Result<Vec<u8>, SystemError> {
        if let Some(state) = &self.saved_vector_state {
            return Ok(state.clone());
        }
        let mut area = vec![0u8; 64 << 10];
        let mut iovec = libc::iovec {
            iov_base: area.as_mut_ptr().cast(),
            iov_len: area.len(),
        };
        // SAFETY: the kernel writes at most iov_len bytes to `area`, and updates `iovec`.
        unsafe {
            call_ptrace(
                libc::PTRACE_GETREGSET,
                self.tid,
                NT_X86_XSTATE,
                &raw mut iovec,
            )
        }?;
        Ok(area)
    }

    /// Blocks all signals and returns the previous mask.
    pub(crate) fn block_signals(&self) -> Result<u64, SystemError> {
        let mut mask = 0u64;
        // SAFETY: the request writes the 8 bytes that the size argument names.
        unsafe { call_ptrace(libc::PTRACE_GETSIGMASK, self.tid, 8, &raw mut mask) }?;
        self.set_signal_mask(u64::MAX)?;
        Ok(mask)
    }

    pub(crate) fn set_signal_mask(&self, mut mask: u64) -> Result<(), SystemError> {
        // SAFETY: the request reads the 8 bytes that the size argument names.
        unsafe { call_ptrace(libc::PTRACE_SETSIGMASK, self.tid, 8, &raw mut mask) }
    }

    /// Returns the arguments with which the thread called `rseq`. The address is 0 if it did not.
    pub(super) fn read_rseq_arguments(&self) -> Result<[u64; 4], SystemError> {
        // struct ptrace_rseq_configuration: address, size and signature, flags.
        let mut words = [0u64; 3];
        // SAFETY: the kernel writes at most the 24 bytes that the size argument names.
        unsafe {
            call_ptrace(
                libc::PTRACE_GET_RSEQ_CONFIGURATION,
                self.tid,
                24,
                &raw mut words,
            )
        }?;
        Ok([words[0], words[1] & 0xffff_ffff, 0, words[1] >> 32])
    }
}

/// Returns the letter that ps(1) shows, or `None` if the thread is gone.
pub(super) fn read_thread_state(tid: u32) -> Option<char> {
    let status = read_proc_file(tid, "status").ok()?;
    read_proc_field(&status, "State:")?.chars().next()
}

/// Returns the user and system time of all threads, or zero if the process is gone.
pub(super) fn read_cpu_time(pid: u32) -> Duration {
    let stat = read_proc_file(pid, "stat").unwrap_or_default();
    let tick_counts = [14, 15].map(|number| read_stat_field(&stat, number).unwrap_or(0));
    CLOCK_TICK * u32::try_from(tick_counts.iter().sum::<u64>()).unwrap_or(u32::MAX)
}

/// Stops all threads if all are blocked. Otherwise lets them go on and returns one that is not.
///
/// Many threads that wake periodically may never be blocked all at once. With `held_threads`, a
/// failed attempt keeps the blocked ones stopped, except those in a futex, which others may hand a lock.
fn try_stop_threads(
    tracer: &mut Tracer,
    mut held_threads: Option<&mut Vec<StoppedThread>>,
) -> Result<Result<Vec<StoppedThread>, u32>, CheckpointError> {
    let Tracer {
        pid,
        ref memory,
        ref mut call_numbers,
        threads: ref earlier_threads,
    } = *tracer;
    let tids = list_threads(pid);
    let (mut sleeping_tids, mut running_tid) = (Vec::new(), None);
    let is_held = |tid| {
        (held_threads.iter().flat_map(|held| held.iter()))
            .chain(earlier_threads)
            .any(|thread| thread.tid == tid)
    };
    for &tid in &tids {
        match read_thread_state(tid) {
            Some('t') if is_held(tid) => {}
            Some('S') => sleeping_tids.push(tid),
            Some('Z') if tid == pid && tids.len() > 1 => {
                return Err(CheckpointError::Unsupported(
                    "a main thread that has exited".into(),
                ));
            }
            // A stop interrupts system calls, so it is tried only when it is likely to succeed.
            _ if held_threads.is_none() => return Ok(Err(tid)),
            _ if is_held(tid) => return Err(CheckpointError::ProcessExited),
            _ => running_tid = Some(tid),
        }
    }
    let options = (libc::PTRACE_O_TRACESYSGOOD | libc::PTRACE_O_EXITKILL) as usize;
    let mut stops = Vec::new();
    for tid in sleeping_tids {
        match control_thread(libc::PTRACE_SEIZE, tid, options) {
            Err(error) if tid == pid => return Err(error.into()),
            // The thread is exiting.
            Err(_) => running_tid = Some(tid),
            Ok(()) => {
                control_thread(libc::PTRACE_INTERRUPT, tid, 0)?;
                stops.extend(wait_for_stop(tid)?.map(|signal| (tid, signal)));
            }
        }
    }
    let mut threads = Vec::new();
    for &(tid, signal) in &stops {
        let mut registers = read_registers(tid)?;
        refuse_partial_receive(tid, &registers)?;
        // A wait with a timeout that an earlier attempt interrupted continues as `restart_syscall`,
        // with its arguments still in the registers.
        let call_number = call_numbers.entry(tid).or_insert(registers.orig_rax);
        if registers.orig_rax.cast_signed() != libc::SYS_restart_syscall {
            *call_number = registers.orig_rax;
        }
        registers.orig_rax = *call_number;
        let thread = StoppedThread {
            tid,
            registers,
            saved_vector_state: None,
        };
        if signal != 0 || !thread.is_blocked() || thread.has_missed_wakeup(memory) {
            running_tid = Some(tid);
        } else if let Some(held_threads) = &mut held_threads
            && registers.orig_rax.cast_signed() != libc::SYS_futex
        {
            held_threads.push(thread);
            continue;
        }
        threads.push((thread, signal));
    }
    let mut no_threads = Vec::new();
    let held_threads = held_threads.unwrap_or(&mut no_threads);
    let stopped_threads = threads
        .iter()
        .map(|(thread, _)| thread)
        .chain(&*held_threads)
        .chain(earlier_threads);
    let is_new = |tid: &u32| stopped_threads.clone().all(|thread| thread.tid != *tid);
    if let Some(running_tid) = running_tid.or_else(|| list_threads(pid).into_iter().find(is_new)) {
        for (thread, signal) in threads {
            control_thread(
                libc::PTRACE_DETACH,
                thread.tid,
                signal.cast_unsigned() as usize,
            )?;
        }
        return Ok(Err(running_tid));
    }
    let mut threads = Vec::from_iter(threads.into_iter().map(|(thread, _)| thread));
    threads.append(held_threads);
    Ok(Ok(threads))
}

/// Returns the signal of the thread's next stop, 0 for `PTRACE_INTERRUPT`, or `None` if it exited.
pub(crate) fn wait_for_stop(tid: u32) -> Result<Option<i32>, SystemError> {
    let mut status = 0;
    // A killed leader is reported only after its other threads, which only this thread can reap.
    let options = libc::__WALL | libc::__WNOTHREAD;
    let awaited_tid = if is_injected("wait_for_one_thread") {
        tid.cast_signed()
    } else {
        -1
    };
    loop {
        // SAFETY: waitpid writes one integer to `status`.
        let reported_tid = unsafe { libc::waitpid(awaited_tid, &mut status, options) };
        let error = io::Error::last_os_error();
        if reported_tid == tid.cast_signed() {
            break;
        } else if reported_tid < 0 && error.kind() != io::ErrorKind::Interrupted {
            return Err(error).context("wait for a traced thread");
        }
    }
    let is_interrupt = status >> 16 == libc::PTRACE_EVENT_STOP;
    Ok(libc::WIFSTOPPED(status).then(|| {
        if is_interrupt {
            0
        } else {
            libc::WSTOPSIG(status)
        }
    }))
}

pub(crate) fn read_registers(tid: u32) -> Result<user_regs_struct, SystemError> {
    // SAFETY: the structure holds only integers, and PTRACE_GETREGS writes exactly one.
    unsafe {
        let mut registers: user_regs_struct = std::mem::zeroed();
        call_ptrace(libc::PTRACE_GETREGS, tid, 0, &raw mut registers)?;
        Ok(registers)
    }
}

/// Makes a request whose data is a number.
pub(crate) fn control_thread(request: c_uint, tid: u32, data: usize) -> Result<(), SystemError> {
    use libc::{PTRACE_CONT, PTRACE_DETACH, PTRACE_INTERRUPT, PTRACE_SEIZE, PTRACE_SYSCALL};
    assert!(
        [
            PTRACE_SEIZE,
            PTRACE_INTERRUPT,
            PTRACE_SYSCALL,
            PTRACE_CONT,
            PTRACE_DETACH
        ]
        .contains(&request)
    );
    // SAFETY: these requests take options or a signal as their data, and dereference nothing.
    unsafe {
        call_ptrace(
            request,
            tid,
            0,
            std::ptr::without_provenance_mut::<u8>(data),
        )
    }
}

/// # Safety
///
/// `data` must be valid for what `request` reads and writes.
pub(super) unsafe fn call_ptrace<T>(
    request: c_uint,
    tid: u32,
    address: usize,
    data: *mut T,
) -> Result<(), SystemError> {
    // SAFETY: `data` is valid for `request` by this function's contract, and every request in this
    // file takes a number as `address`.
    let result = unsafe { libc::ptrace(request, tid, address, data) };
    let result = if result < 0 {
        Err(io::Error::last_os_error())
    } else {
        Ok(())
    };
    result.with_context(|| format!("make ptrace request {request:#x} on thread {tid}"))
}
