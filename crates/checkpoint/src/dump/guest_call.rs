//! Calls functions of a traced process, on a thread that is blocked in a system call.

use std::cell::RefCell;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use clonesafe_sandbox::{Context, SystemError, list_threads};
use rustix::process::{Pid, Signal, kill_process};

use super::init_thread::write_registers;
use super::tracer::{
    SYSCALL_STOP_SIGNAL, StoppedThread, Tracer, control_thread, read_cpu_time, read_registers,
    read_thread_state, wait_for_stop,
};
use crate::error::CheckpointError;

const CALL_TIMEOUT: Duration = Duration::from_secs(30);
/// A function that uses more CPU time may be spinning until another thread does something.
const MAX_SOLITARY_CPU_TIME: Duration = Duration::from_secs(5);
const STATE_POLL_INTERVAL: Duration = Duration::from_micros(100);
/// The bytes below the stack pointer that the interrupted function may use.
const RED_ZONE_SIZE: u64 = 128;
const STACK_ALIGNMENT: u64 = 16;

pub(super) struct GuestCaller {
    /// Has only the calling thread.
    tracer: Tracer,
    /// These stay stopped until a function waits. One that ran could reach a lock that a prepare
    /// handler has taken, and wait forever if the child handler replaces that lock.
    other_threads: RefCell<Vec<StoppedThread>>,
    stack_pointer: u64,
}

impl GuestCaller {
    pub(super) fn take_thread(
        mut tracer: Tracer,
        tid: u32,
        main_stack: Option<Range<u64>>,
    ) -> Result<Self, CheckpointError> {
        let other_threads =
            Vec::from_iter(tracer.threads.extract_if(.., |thread| thread.tid != tid));
        let thread = &mut tracer.threads[0];
        thread.save_vector_state()?;
        let stack_pointer = match main_stack {
            // A coroutine's stack may be too small.
            Some(stack) if tid == tracer.pid && !stack.contains(&thread.registers.rsp) => {
                stack.start + (16 << 10)
            }
            _ => thread.registers.rsp,
        };
        let mut caller = Self {
            tracer,
            other_threads: other_threads.into(),
            stack_pointer,
        };
        caller.reserve_stack(RED_ZONE_SIZE);
        Ok(caller)
    }

    /// Stops the other threads again. The calling thread continues in its original system call.
    pub(super) fn stop_process(mut self) -> Result<Tracer, CheckpointError> {
        let threads = self.other_threads.get_mut();
        let was_woken = |thread: &StoppedThread| thread.has_missed_wakeup(&self.tracer.memory);
        if threads.iter().any(was_woken) || list_threads(self.tracer.pid).len() > 1 + threads.len()
        {
            self.release_other_threads()?;
        }
        self.tracer.threads.extend(self.other_threads.take());
        self.tracer.stop_remaining_threads()
    }

    fn release_other_threads(&self) -> Result<(), SystemError> {
        let mut threads = self.other_threads.take().into_iter();
        threads.try_for_each(|thread| control_thread(libc::PTRACE_DETACH, thread.tid, 0))
    }

    pub(super) fn get_tracer(&self) -> &Tracer {
        &self.tracer
    }

    fn get_thread(&self) -> &StoppedThread {
        &self.tracer.threads[0]
    }

    /// Returns an aligned address below which the thread's stack is unused.
    pub(super) fn get_stack_pointer(&self) -> u64 {
        self.stack_pointer
    }

    /// Returns the address of the reserved bytes.
    pub(super) fn reserve_stack(&mut self, byte_count: u64) -> u64 {
        self.stack_pointer = self.stack_pointer.wrapping_sub(byte_count) & !(STACK_ALIGNMENT - 1);
        self.stack_pointer
    }

    /// Copies `text` and a NUL to the stack, and returns their address.
    pub(super) fn push_string(&mut self, text: &str) -> Result<u64, SystemError> {
        self.reserve_stack(text.len() as u64 + 1);
        self.write_stack(self.stack_pointer, &[text.as_bytes(), &[0]].concat())?;
        Ok(self.stack_pointer)
    }

    fn write_stack(&self, address: u64, bytes: &[u8]) -> Result<(), SystemError> {
        (self.tracer.memory.write_all_at(bytes, address)).context("write to a thread's stack")
    }

    /// Returns the result of the C function at `address`. After a timeout it kills the process, and
    /// the error names `description`.
    pub(super) fn call_function(
        &self,
        description: &str,
        address: u64,
        arguments: &[u64],
    ) -> Result<u64, CheckpointError> {
        let pid = Pid::from_raw(self.tracer.pid.cast_signed());
        let (completion, receiver) = channel::<()>();
        let watchdog = std::thread::Builder::new().spawn(move || {
            receiver.recv_timeout(CALL_TIMEOUT) == Err(RecvTimeoutError::Timeout)
                && pid.is_some_and(|pid| kill_process(pid, Signal::KILL).is_ok())
        });
        let watchdog = watchdog.context("start a watchdog thread")?;
        let result = self.run_until_return(address, arguments);
        drop(completion);
        match watchdog.join().expect("the watchdog does not panic") {
            true => Err(CheckpointError::ForkHandlers(format!(
                "{description} did not return within {CALL_TIMEOUT:?}; release the locks that it \
                 takes before the checkpoint"
            ))),
            false => result,
        }
    }

    /// The function returns to the thread's `syscall` instruction, where its result is in the
    /// register of the call's number. A breakpoint would raise a signal, which can reset its action.
    fn run_until_return(
        &self,
        address: u64,
        given_arguments: &[u64],
    ) -> Result<u64, CheckpointError> {
        let tid = self.get_thread().tid;
        let mut registers = self.get_thread().registers;
        let return_address = self.tracer.find_syscall_instruction(self.get_thread())?;
        let mut arguments = [0; 5];
        arguments[..given_arguments.len()].copy_from_slice(given_arguments);
        [
            registers.rdi,
            registers.rsi,
            registers.rdx,
            registers.rcx,
            registers.r8,
        ] = arguments;
        (registers.rip, registers.rsp) = (address, self.stack_pointer.wrapping_sub(8));
        (registers.rax, registers.orig_rax) = (0, u64::MAX);
        self.write_stack(registers.rsp, &return_address.to_le_bytes())?;
        write_registers(tid, registers)?;
        let release_time = read_cpu_time(self.tracer.pid) + MAX_SOLITARY_CPU_TIME;
        while (registers.rip, registers.rsp) != (return_address + 2, self.stack_pointer) {
            self.run_to_syscall_stop(release_time)?;
            registers = read_registers(tid)?;
        }
        let result = std::mem::replace(&mut registers.orig_rax, libc::SYS_getpid.cast_unsigned());
        write_registers(tid, registers)?;
        self.run_to_syscall_stop(release_time)?;
        Ok(result)
    }

    /// Delivers the signals that arrive meanwhile. Lets the other threads continue once the calling
    /// thread sleeps or the process's CPU time exceeds `release_time`.
    fn run_to_syscall_stop(&self, release_time: Duration) -> Result<(), CheckpointError> {
        let (tid, mut signal) = (self.get_thread().tid, 0);
        while signal != SYSCALL_STOP_SIGNAL {
            control_thread(libc::PTRACE_SYSCALL, tid, signal.cast_unsigned() as usize)?;
            while !self.other_threads.borrow().is_empty() {
                match read_thread_state(tid) {
                    _ if read_cpu_time(self.tracer.pid) > release_time => {
                        self.release_other_threads()?
                    }
                    Some('S') => self.release_other_threads()?,
                    Some('R' | 'D') => std::thread::sleep(STATE_POLL_INTERVAL),
                    _ => break,
                }
            }
            signal = wait_for_stop(tid)?.ok_or(CheckpointError::ProcessExited)?;
        }
        Ok(())
    }
}
