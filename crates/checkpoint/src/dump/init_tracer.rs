//! Traces a function from its `execve` to its checkpoint, to give it the answers of
//! [`crate::portable_host`]. Its system calls are not traced, and workers are not traced at all.

use std::collections::{HashMap, HashSet, VecDeque};
use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use clonesafe_faults::is_injected;
use clonesafe_sandbox::Context;
use libc::{PTRACE_CONT, PTRACE_DETACH, PTRACE_INTERRUPT, SIGSEGV, user_regs_struct};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use super::init_thread::{
    SignalState, can_inject_call, complete_cpuid, find_syscall_instruction, get_signal_bit,
    read_bytes, read_signal_code, rewrite_auxiliary_vector, write_registers, write_scratch_bytes,
    write_signal_mask,
};
use super::partial_receives::refuse_partial_receive;
use super::tracer::{SYSCALL_STOP_SIGNAL, StoppedThread, control_thread, read_registers};
use super::tsc_clocks::TscSample;
use crate::cpu::{ARCH_SET_CPUID, has_cpuid_faulting};
use crate::error::CheckpointError;

/// A thread cannot be stopped while it waits in `vfork`.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(60);
const TRACE_OPTIONS: i32 = libc::PTRACE_O_TRACESYSGOOD
    | libc::PTRACE_O_EXITKILL
    | libc::PTRACE_O_TRACECLONE
    | libc::PTRACE_O_TRACEFORK
    | libc::PTRACE_O_TRACEVFORK
    | libc::PTRACE_O_TRACEEXEC
    | libc::PTRACE_O_TRACEEXIT;

/// The system call that a stop last interrupted, by thread ID.
pub(super) type CallNumbers = HashMap<u32, u64>;
/// The kernel's `struct sigaction`.
type SignalAction = [u8; 32];

/// The handle of the tracing thread, which ends with the process or at its checkpoint.
pub struct InitTracer {
    pidfd: OwnedFd,
    is_release_requested: Arc<AtomicBool>,
    result: mpsc::Receiver<Result<CallNumbers, CheckpointError>>,
    pub(super) start_sample: TscSample,
}

impl InitTracer {
    /// Attaches to `pid`, which has one thread and has not executed the function yet.
    pub fn attach_process(pid: u32) -> Result<Self, CheckpointError> {
        let process = Pid::from_raw(pid.cast_signed()).ok_or(CheckpointError::ProcessExited)?;
        let pidfd = pidfd_open(process, PidfdFlags::empty()).context("open a pidfd")?;
        let is_release_requested = Arc::<AtomicBool>::default();
        let session = Session {
            pid,
            is_release_requested: is_release_requested.clone(),
            ..Session::default()
        };
        let (attachment_sender, attachment) = mpsc::channel();
        let (result_sender, result) = mpsc::channel();
        let trace_process = move || {
            let options = TRACE_OPTIONS as usize;
            let _ = attachment_sender.send(control_thread(libc::PTRACE_SEIZE, pid, options));
            let _ = result_sender.send(session.handle_events());
        };
        let builder = std::thread::Builder::new().name("init-tracer".into());
        (builder.spawn(trace_process)).context("start the tracer's thread")?;
        (attachment.recv()).or(Err(CheckpointError::ProcessExited))??;
        Ok(Self {
            pidfd,
            is_release_requested,
            result,
            start_sample: TscSample::read(),
        })
    }

    /// Lets all threads execute CPUID again, and detaches from them.
    pub(super) fn release_process(&self) -> Result<CallNumbers, CheckpointError> {
        self.is_release_requested.store(true, Ordering::SeqCst);
        // The signal wakes the tracing thread, which discards it.
        pidfd_send_signal(&self.pidfd, Signal::STOP).or(Err(CheckpointError::ProcessExited))?;
        let result = self.result.recv_timeout(RELEASE_TIMEOUT);
        result
            .map_err(|_| CheckpointError::Unsupported("a thread that cannot be stopped".into()))?
    }
}

#[derive(Default)]
struct Session {
    pid: u32,
    is_release_requested: Arc<AtomicBool>,
    is_releasing: bool,
    /// The traced threads that have reported a stop. A new thread reports one before it runs.
    tids: HashSet<u32>,
    /// Wait statuses that arrived during the wait for another thread.
    deferred_events: VecDeque<(u32, i32)>,
    call_numbers: CallNumbers,
    segfault_action: Option<SignalAction>,
}

impl Session {
    /// Returns once no thread is traced.
    fn handle_events(mut self) -> Result<CallNumbers, CheckpointError> {
        while let Some((tid, status)) = self.deferred_events.pop_front().or_else(wait_for_event) {
            if !libc::WIFSTOPPED(status) {
                self.tids.remove(&tid);
                continue;
            }
            // A request fails if the thread is killed meanwhile. It then stops at its exit, if at all.
            if let Err(error) = self.handle_stop(tid, status)
                && read_signal_code(tid).is_some_and(|code| code >> 8 != libc::PTRACE_EVENT_EXIT)
            {
                return Err(error);
            }
        }
        Ok(self.call_numbers)
    }

    fn handle_stop(&mut self, tid: u32, status: i32) -> Result<(), CheckpointError> {
        let (event, mut signal) = (status >> 16, libc::WSTOPSIG(status));
        let is_new_thread = self.tids.insert(tid);
        let call_number = read_registers(tid)?.orig_rax;
        if call_number.cast_signed() != libc::SYS_restart_syscall {
            self.call_numbers.insert(tid, call_number);
        }
        match (event, signal) {
            (libc::PTRACE_EVENT_EXEC, _) if tid == self.pid => self.prepare_program(tid)?,
            // A child process is no part of the image, and `execve` has enabled its CPUID.
            (libc::PTRACE_EVENT_EXEC | libc::PTRACE_EVENT_EXIT, _) => {
                return self.detach_thread(tid);
            }
            (libc::PTRACE_EVENT_STOP, _) if is_new_thread => self.save_segfault_action(tid)?,
            (0, SIGSEGV) if complete_cpuid(tid)? => {
                signal = 0;
                self.undo_blocked_segfault(tid)?;
            }
            _ if self.accept_release_signal(status) => signal = 0,
            _ => {}
        }
        let signal = if event == 0 { signal } else { 0 };
        let is_outside_call = [0, libc::PTRACE_EVENT_STOP].contains(&event);
        if self.is_releasing && is_outside_call && signal == 0 {
            refuse_partial_receive(tid, &read_registers(tid)?)?;
        }
        if self.is_releasing && is_outside_call && signal == 0 && can_inject_call(tid)? {
            self.set_cpuid_enabled(tid, true)?;
            return self.detach_thread(tid);
        }
        let needs_interrupt = self.is_releasing && !SignalState::read(tid)?.has_pending_segfault;
        control_thread(PTRACE_CONT, tid, signal.cast_unsigned() as usize)?;
        if needs_interrupt {
            control_thread(PTRACE_INTERRUPT, tid, 0)?;
        }
        Ok(())
    }

    /// If `status` reports the signal of [`InitTracer::release_process`], interrupts all threads and
    /// returns true.
    fn accept_release_signal(&mut self, status: i32) -> bool {
        if status >> 8 != libc::SIGSTOP || !self.is_release_requested.load(Ordering::SeqCst) {
            return false;
        }
        self.is_releasing = true;
        for &tid in &self.tids {
            // A thread that has exited needs no release.
            let _ = control_thread(PTRACE_INTERRUPT, tid, 0);
        }
        true
    }

    fn detach_thread(&mut self, tid: u32) -> Result<(), CheckpointError> {
        self.tids.remove(&tid);
        Ok(control_thread(PTRACE_DETACH, tid, 0)?)
    }

    /// Runs before the first instruction of each program that the process executes.
    fn prepare_program(&mut self, tid: u32) -> Result<(), CheckpointError> {
        self.segfault_action = None;
        self.run_to_syscall_stop(tid)?;
        rewrite_auxiliary_vector(tid)?;
        self.set_cpuid_enabled(tid, false)
    }

    fn set_cpuid_enabled(&mut self, tid: u32, is_enabled: bool) -> Result<(), CheckpointError> {
        if !has_cpuid_faulting() {
            return Ok(());
        }
        self.inject_call(
            tid,
            libc::SYS_arch_prctl,
            [ARCH_SET_CPUID, is_enabled.into(), 0, 0],
        )
    }

    /// A fault in a thread that blocks SIGSEGV unblocks it and removes the process's handler. Such
    /// threads block all signals when they start, so that is when the handler is saved.
    fn save_segfault_action(&mut self, tid: u32) -> Result<(), CheckpointError> {
        let state = SignalState::read(tid)?;
        if state.pid == self.pid && state.handles_segfault {
            let address = write_scratch_bytes(tid, &SignalAction::default())?;
            self.inject_call(tid, libc::SYS_rt_sigaction, [SIGSEGV as u64, 0, address, 8])?;
            let action: SignalAction = read_bytes(tid, address)?;
            // The handler is null if another thread has faulted meanwhile.
            if action[..8] != [0; 8] {
                self.segfault_action = Some(action);
            }
        }
        Ok(())
    }

    fn undo_blocked_segfault(&mut self, tid: u32) -> Result<(), CheckpointError> {
        let state = SignalState::read(tid)?;
        // The kernel has cleared the bit of SIGSEGV, so SIGBUS stands for it.
        if state.blocked_mask & get_signal_bit(libc::SIGBUS) == 0 {
            return Ok(());
        }
        write_signal_mask(tid, state.blocked_mask | get_signal_bit(SIGSEGV))?;
        let is_removed = state.pid == self.pid && !state.handles_segfault;
        if let Some(action) = self.segfault_action
            && is_removed
            && !is_injected("skip_segfault_repair")
        {
            let address = write_scratch_bytes(tid, &action)?;
            self.inject_call(tid, libc::SYS_rt_sigaction, [SIGSEGV as u64, address, 0, 8])?;
        }
        Ok(())
    }

    /// Runs a system call that returns 0, and leaves the thread stopped and able to continue.
    fn inject_call(
        &mut self,
        tid: u32,
        number: i64,
        arguments: [u64; 4],
    ) -> Result<(), CheckpointError> {
        let saved_registers = read_registers(tid)?;
        let signal_mask = StoppedThread::read_thread(tid)?.block_signals()?;
        let [rdi, rsi, rdx, r10] = arguments;
        let call_registers = user_regs_struct {
            rip: find_syscall_instruction(tid)?,
            rax: number.cast_unsigned(),
            // This keeps the kernel from restarting an interrupted call now.
            orig_rax: u64::MAX,
            rdi,
            rsi,
            rdx,
            r10,
            ..saved_registers
        };
        write_registers(tid, call_registers)?;
        self.run_to_syscall_stop(tid)?;
        self.run_to_syscall_stop(tid)?;
        if read_registers(tid)?.rax != 0 {
            let description = format!("a thread in which system call {number} fails");
            return Err(CheckpointError::Unsupported(description));
        }
        write_registers(tid, saved_registers)?;
        write_signal_mask(tid, signal_mask)?;
        // The kernel restarts an interrupted call only on its way out of such a stop.
        control_thread(PTRACE_INTERRUPT, tid, 0)?;
        control_thread(PTRACE_CONT, tid, 0)?;
        self.wait_for_stop(tid).map(drop)
    }

    fn run_to_syscall_stop(&mut self, tid: u32) -> Result<(), CheckpointError> {
        loop {
            control_thread(libc::PTRACE_SYSCALL, tid, 0)?;
            if self.wait_for_stop(tid)? == SYSCALL_STOP_SIGNAL {
                return Ok(());
            }
        }
    }

    /// Returns the signal of the thread's next stop. It waits for any thread, because a killed
    /// leader is reported only after the others.
    fn wait_for_stop(&mut self, tid: u32) -> Result<i32, CheckpointError> {
        while let Some((reported_tid, status)) = wait_for_event() {
            if status >> 16 == libc::PTRACE_EVENT_EXIT {
                let _ = self.detach_thread(reported_tid);
            } else if reported_tid != tid {
                self.deferred_events.push_back((reported_tid, status));
            } else if libc::WIFSTOPPED(status) {
                // SIGSTOP cannot be blocked, so a thread can take it during an injected call.
                self.accept_release_signal(status);
                return Ok(libc::WSTOPSIG(status));
            }
            if reported_tid == tid {
                break;
            }
        }
        Err(CheckpointError::ProcessExited)
    }
}

/// Returns a thread ID and its wait status, or `None` if the calling thread traces nothing.
fn wait_for_event() -> Option<(u32, i32)> {
    let mut status = 0;
    loop {
        // SAFETY: waitpid writes one integer to `status`.
        let tid = unsafe { libc::waitpid(-1, &mut status, libc::__WALL | libc::__WNOTHREAD) };
        if tid > 0 || io::Error::last_os_error().kind() != io::ErrorKind::Interrupted {
            return Some((tid.try_into().ok()?, status));
        }
    }
}
