//! The launcher's executable and its start.
//!
//! The executable is generated: the interpreter below and a program that waits for commands. It
//! uses no stack and no libc, so it keeps running while the rest of its address space is replaced.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::ptr::null;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Instant;

use libc::{c_char, c_int, c_void};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::{
    PidfdGetfdFlags, Signal, WaitId, WaitIdOptions, pidfd_getfd, pidfd_send_signal, waitid,
};
use rustix::thread::futex;

use crate::control::{
    FAILURE_REPORT, FIRST_ROUTINE_POINTER, SETUP_TIMEOUT, SIGNAL_EXIT_CODE_BASE, TAG_FAILED,
};
use crate::discard_trap::HANDLER_CODE;
use crate::error::{Context, SystemError};
use crate::layout::{CODE_ADDRESS, CONTROL_FD, PAGE_SIZE, PROGRAM_ADDRESS};
use crate::program::{STEP_SIZE, StepKind};

const INTERPRETER_SIZE: usize = 384;
/// The exit code after a failed step, or after the host has closed the control socket.
const FAILURE_EXIT_CODE: c_int = 125;

// rbx points to the current step: kind (32 bits), system call number (32 bits), six arguments and
// an operand. The host only copies these bytes, so they are in a data section.
std::arch::global_asm!(
    ".pushsection .rodata.clonesafe_interpreter, \"a\"",
    ".globl clonesafe_interpreter",
    ".hidden clonesafe_interpreter",
    "clonesafe_interpreter:",
    "   movabs rbx, {first_routine}",
    "2: mov rbx, [rbx]",
    "3: mov r12d, [rbx]",
    "   mov eax, [rbx + 4]",
    "   mov rdi, [rbx + 8]",
    "   mov rsi, [rbx + 16]",
    "   mov rdx, [rbx + 24]",
    "   mov r10, [rbx + 32]",
    "   mov r8, [rbx + 40]",
    "   mov r9, [rbx + 48]",
    "   mov rsp, [rbx + 56]",
    "   cmp r12d, {jump}",
    "   cmove rbx, rsp",
    "   je 2b",
    "   cmp r12d, {clear}",
    "   jne 25f",
    "   mov rcx, rsi",
    "   rep stosb",
    "   jmp 6f",
    "25: cmp r12d, {store}",
    "   je 22f",
    "   cmp r12d, {copy}",
    "   jne 23f",
    "   mov esi, [rsi]",
    "   and esi, edx",
    "22: mov [rdi], esi",
    "   jmp 6f",
    "23: cmp r12d, {invoke}",
    "   jne 4f",
    "   call r9",
    "   jmp 6f",
    "4: cmp r12d, {wait}",
    "   jne 5f",
    "   cmp dword ptr [rdi], 0",
    "   jne 6f",
    "   syscall",
    "   jmp 3b",
    "5: syscall",
    "   cmp r12d, {try_call}",
    "   je 6f",
    "   cmp rax, -{eintr}",
    "   je 3b",
    "   cmp rax, -4095",
    "   jae 7f",
    "   cmp r12d, {exact}",
    "   jne 26f",
    "   cmp rax, rsp",
    "   je 6f",
    "   mov rax, -{eio}",
    "   jmp 7f",
    "26: cmp r12d, {reap}",
    "   je 24f",
    "   test rax, rax",
    "   jnz 6f",
    "   cmp r12d, {spawn}",
    "   cmove rbx, rsp",
    "   je 3b",
    "   cmp r12d, {receive}",
    "   je 8f",
    "6: add rbx, {step_size}",
    "   jmp 3b",
    "7: movabs rsi, {failure_report}",
    "   mov qword ptr [rsi], {failure_tag}",
    "   mov [rsi + 8], rbx",
    "   neg rax",
    "   mov [rsi + 16], rax",
    "   mov edi, {control_fd}",
    "   mov edx, 24",
    "   mov eax, {sys_write}",
    "   syscall",
    "8: mov edi, {exit_code}",
    "9: mov eax, {sys_exit_group}",
    "   syscall",
    "24: cmp eax, [rsp]",
    "   jne 3b",
    "   movzx edi, byte ptr [rsi + 1]",
    "   mov eax, [rsi]",
    "   and eax, 0x7f",
    "   jz 9b",
    "   lea edi, [rax + {signal_base}]",
    "   jmp 9b",
    ".org clonesafe_interpreter + {size}, 0xcc",
    ".popsection",
    first_routine = const FIRST_ROUTINE_POINTER,
    failure_tag = const TAG_FAILED,
    failure_report = const FAILURE_REPORT,
    try_call = const StepKind::Try as u32,
    jump = const StepKind::Jump as u32,
    store = const StepKind::Store as u32,
    wait = const StepKind::Wait as u32,
    spawn = const StepKind::Spawn as u32,
    receive = const StepKind::Receive as u32,
    copy = const StepKind::Copy as u32,
    invoke = const StepKind::Invoke as u32,
    reap = const StepKind::Reap as u32,
    clear = const StepKind::Clear as u32,
    exact = const StepKind::Exact as u32,
    eio = const libc::EIO,
    signal_base = const SIGNAL_EXIT_CODE_BASE,
    eintr = const libc::EINTR,
    step_size = const STEP_SIZE,
    control_fd = const CONTROL_FD,
    sys_write = const libc::SYS_write,
    sys_exit_group = const libc::SYS_exit_group,
    exit_code = const FAILURE_EXIT_CODE,
    size = const INTERPRETER_SIZE,
);

// SAFETY: the assembly above defines the symbol as INTERPRETER_SIZE read-only bytes.
unsafe extern "C" {
    #[link_name = "clonesafe_interpreter"]
    safe static INTERPRETER: [u8; INTERPRETER_SIZE];
}

/// Returns a static x86-64 ELF file with the interpreter, the `SIGSYS` handler and `program`.
fn build_executable(program: &[u8]) -> Vec<u8> {
    const HEADERS_SIZE: u64 = 64 + 3 * 56;
    let segment_type = |kind: u32, flags: u32| u64::from(kind) | (u64::from(flags) << 32);
    let program_size = program.len() as u64;
    #[rustfmt::skip]
    let headers = [
        u64::from_le_bytes(*b"\x7fELF\x02\x01\x01\x00"), 0,
        // e_type, e_machine, e_version; e_entry; e_phoff; e_shoff
        2 | (62 << 16) | (1 << 32), CODE_ADDRESS + HEADERS_SIZE, 64, 0,
        // e_flags, e_ehsize, e_phentsize; e_phnum
        (64 << 32) | (56 << 48), 3,
        // Each segment: type and flags, offset, two addresses, file size, memory size, alignment.
        segment_type(libc::PT_LOAD, libc::PF_R | libc::PF_X),
        0, CODE_ADDRESS, 0, PAGE_SIZE, PAGE_SIZE, PAGE_SIZE,
        segment_type(libc::PT_LOAD, libc::PF_R),
        PAGE_SIZE, PROGRAM_ADDRESS, 0, program_size, program_size, PAGE_SIZE,
        segment_type(libc::PT_GNU_STACK, libc::PF_R | libc::PF_W),
        0, 0, 0, 0, 0, 0,
    ];
    let mut file: Vec<u8> = headers.iter().flat_map(|word| word.to_le_bytes()).collect();
    file.extend_from_slice(&INTERPRETER);
    file.resize(4096 - HANDLER_CODE.len(), 0);
    file.extend_from_slice(&HANDLER_CODE);
    file.extend_from_slice(program);
    file
}

static HAS_STALLED: AtomicBool = AtomicBool::new(false);

struct ExecArguments {
    executable_fd: c_int,
    control_fd: c_int,
    errno: c_int,
    is_stalled: bool,
}

/// Runs between `clone` and `exec` in the host's address space, so it neither allocates nor locks.
extern "C" fn exec_launcher(pointer: *mut c_void) -> c_int {
    let argv: [*const c_char; 2] = [c"clonesafe-slot".as_ptr(), null()];
    let envp: [*const c_char; 1] = [null()];
    // SAFETY: `pointer` is the `ExecArguments` of `Launcher::spawn`, whose thread waits until
    // this process calls exec or exits. The descriptor table is a copy, so the host's is unchanged.
    unsafe {
        let arguments = &mut *pointer.cast::<ExecArguments>();
        if arguments.is_stalled {
            libc::syscall(libc::SYS_pause);
        }
        // Either descriptor may be CONTROL_FD itself, so both move through 0 and 1.
        if libc::dup2(arguments.control_fd, 0) >= 0
            && libc::dup3(arguments.executable_fd, 1, libc::O_CLOEXEC) >= 0
            && libc::syscall(libc::SYS_close_range, 2, u32::MAX, 0) >= 0
            && libc::syscall(libc::SYS_dup2, 0, CONTROL_FD) >= 0
            && libc::close(0) >= 0
        {
            let (path, flags) = (c"".as_ptr(), libc::AT_EMPTY_PATH);
            libc::syscall(
                libc::SYS_execveat,
                1,
                path,
                argv.as_ptr(),
                envp.as_ptr(),
                flags,
            );
        }
        arguments.errno = *libc::__errno_location();
    }
    FAILURE_EXIT_CODE
}

fn wait_until_zero(word: &AtomicU32) -> io::Result<()> {
    let deadline = Instant::now() + SETUP_TIMEOUT;
    while let value @ 1.. = word.load(Ordering::Acquire) {
        let timeout = deadline.checked_duration_since(Instant::now());
        let timeout = timeout.and_then(|timeout| timeout.try_into().ok());
        // The loop checks the word and the deadline again after any error.
        let _ = futex::wait(
            word,
            futex::Flags::empty(),
            value,
            Some(&timeout.ok_or(io::ErrorKind::TimedOut)?),
        );
    }
    Ok(())
}

/// A launcher process. It is PID 1 of its namespace, so its death kills every process of the slot.
pub(crate) struct Launcher {
    pub(crate) pid: u32,
    pidfd: OwnedFd,
}

impl Launcher {
    /// Starts a launcher in the calling thread's namespaces. It inherits that thread's signal
    /// mask, which must block all signals.
    pub(crate) fn spawn(program: &[u8], control: BorrowedFd) -> Result<Self, SystemError> {
        // One file for each launcher: forks of different launchers then share no mapping lock.
        let mut executable =
            File::from(memfd_create("slot", MemfdFlags::CLOEXEC).context("create a memfd")?);
        executable
            .write_all(&build_executable(program))
            .context("write the launcher")?;
        let mut arguments = ExecArguments {
            executable_fd: executable.as_raw_fd(),
            control_fd: control.as_raw_fd(),
            errno: 0,
            is_stalled: clonesafe_faults::is_injected("stall_first_launcher")
                && !HAS_STALLED.swap(true, Ordering::Relaxed),
        };
        let mut stack = vec![0u128; 4096];
        let mut pidfd: c_int = -1;
        // The kernel clears this when the child calls exec or exits.
        let shares_memory = AtomicU32::new(1);
        // CLONE_VM spares a copy of the host's page tables. CLONE_VFORK would wait without a timeout.
        let flags =
            libc::CLONE_VM | libc::CLONE_CHILD_CLEARTID | libc::CLONE_NEWPID | libc::CLONE_PIDFD;
        // SAFETY: this function returns only once the child has left the host's memory or has been
        // reaped, and touches neither `stack` nor `arguments` before. The child has all signals
        // blocked, so no handler runs in shared memory.
        let pid = unsafe {
            libc::clone(
                exec_launcher,
                stack.as_mut_ptr_range().end.cast(),
                flags | libc::SIGCHLD,
                (&raw mut arguments).cast(),
                &raw mut pidfd,
                null::<c_void>(),
                shares_memory.as_ptr(),
            )
        };
        let pid = u32::try_from(pid).map_err(|_| io::Error::last_os_error());
        let pid = pid.context("start the launcher")?;
        // SAFETY: the successful clone stored a new descriptor in `pidfd` that nothing else owns.
        let pidfd = unsafe { OwnedFd::from_raw_fd(pidfd) };
        let launcher = Self { pid, pidfd };
        // After a timeout, the drop of `launcher` reaps the child before `stack` is freed.
        wait_until_zero(&shares_memory).context("execute the launcher")?;
        match arguments.errno {
            0 => Ok(launcher),
            errno => Err(io::Error::from_raw_os_error(errno)).context("execute the launcher"),
        }
    }

    /// Returns whether the launcher is neither stopped nor dead.
    pub(crate) fn is_running(&self) -> bool {
        let options = WaitIdOptions::EXITED
            | WaitIdOptions::STOPPED
            | WaitIdOptions::NOHANG
            | WaitIdOptions::NOWAIT;
        matches!(self.wait_for_status(options), Ok(None))
    }

    pub(crate) fn copy_fd(&self, fd: u64) -> Result<OwnedFd, SystemError> {
        let fd = c_int::try_from(fd).expect("the launcher's descriptor numbers are small");
        pidfd_getfd(&self.pidfd, fd, PidfdGetfdFlags::empty())
            .context("copy a descriptor of the launcher")
    }

    pub(crate) fn kill_process(&self) {
        // The only possible error says that the launcher is already gone.
        let _ = pidfd_send_signal(&self.pidfd, Signal::KILL);
    }

    fn wait_for_status(
        &self,
        options: WaitIdOptions,
    ) -> rustix::io::Result<Option<rustix::process::WaitIdStatus>> {
        rustix::io::retry_on_intr(|| waitid(WaitId::PidFd(self.pidfd.as_fd()), options))
    }
}

impl Drop for Launcher {
    /// Blocks until every process of the slot is gone.
    fn drop(&mut self) {
        self.kill_process();
        if let Err(error) = self.wait_for_status(WaitIdOptions::EXITED) {
            tracing::warn!(%error, pid = self.pid, "cannot reap a launcher");
        }
    }
}
