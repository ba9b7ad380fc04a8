//! The `SIGSYS` handler that makes a discard which no signal can interrupt.
//!
//! A signal handler ends a thread's wait for the host with `EINTR`. `madvise` never returns that on
//! Linux, so allocators ignore it and take the old bytes for zeros. The seccomp filter therefore traps
//! a selected discard unless its code is known to retry. This handler repeats it with all signals blocked.

use crate::control::SIGNAL_EXIT_CODE_BASE;
use crate::layout::{CODE_ADDRESS, PAGE_SIZE};
use crate::program::{Program, Routine};

const HANDLER_SIZE: usize = 128;
/// The end of the launcher's code page, which every worker has.
const HANDLER_ADDRESS: u64 = CODE_ADDRESS + PAGE_SIZE - HANDLER_SIZE as u64;
const RETURN_OFFSET: u64 = 64;
/// The instruction pointer that the filter sees for the handler's `madvise`.
pub(crate) const HANDLER_RETURN_ADDRESS: u64 = HANDLER_ADDRESS + RETURN_OFFSET;
/// The `si_code` of a trapped call.
const SYS_SECCOMP: i32 = 1;
/// x86-64 requires this flag. The handler never returns to the restorer.
const SA_RESTORER: u64 = 0x0400_0000;

const fn get_register_offset(index: i32) -> usize {
    std::mem::offset_of!(libc::ucontext_t, uc_mcontext) + 8 * index.cast_unsigned() as usize
}

// rsi points to the `siginfo_t`, and rdx to the `ucontext_t`. Any other `SIGSYS` ends the process.
std::arch::global_asm!(
    ".pushsection .rodata.clonesafe_discard_handler, \"a\"",
    ".globl clonesafe_discard_handler",
    ".hidden clonesafe_discard_handler",
    "clonesafe_discard_handler:",
    "   cmp dword ptr [rsi + {code_offset}], {sys_seccomp}",
    "   je 2f",
    "   mov edi, {exit_code}",
    "   mov eax, {sys_exit_group}",
    "   syscall",
    "2: mov rsp, rdx",
    "   mov rdi, [rsp + {rdi_offset}]",
    "   mov rsi, [rsp + {rsi_offset}]",
    "   mov rdx, [rsp + {rdx_offset}]",
    "   mov eax, {sys_madvise}",
    ".org clonesafe_discard_handler + {return_offset} - 2, 0x90",
    "   syscall",
    "   mov [rsp + {rax_offset}], rax",
    "   mov eax, {sys_rt_sigreturn}",
    "   syscall",
    ".org clonesafe_discard_handler + {size}, 0xcc",
    ".popsection",
    code_offset = const std::mem::offset_of!(libc::siginfo_t, si_code),
    sys_seccomp = const SYS_SECCOMP,
    exit_code = const SIGNAL_EXIT_CODE_BASE + libc::SIGSYS,
    rdi_offset = const get_register_offset(libc::REG_RDI),
    rsi_offset = const get_register_offset(libc::REG_RSI),
    rdx_offset = const get_register_offset(libc::REG_RDX),
    rax_offset = const get_register_offset(libc::REG_RAX),
    sys_exit_group = const libc::SYS_exit_group,
    sys_madvise = const libc::SYS_madvise,
    sys_rt_sigreturn = const libc::SYS_rt_sigreturn,
    return_offset = const RETURN_OFFSET,
    size = const HANDLER_SIZE,
);

// SAFETY: the assembly above defines the symbol as HANDLER_SIZE read-only bytes.
unsafe extern "C" {
    #[link_name = "clonesafe_discard_handler"]
    pub(crate) safe static HANDLER_CODE: [u8; HANDLER_SIZE];
}

impl Routine {
    /// An executed program keeps the filter and loses the handler, so a trap would kill it. The
    /// legacy layout puts its mappings far below those of any image.
    pub(crate) fn install_discard_handler(&mut self, program: &mut Program) {
        let flags = (libc::SA_SIGINFO | libc::SA_ONSTACK) as u64 | SA_RESTORER;
        let action = program.add_words(&[HANDLER_ADDRESS, flags, 0, u64::MAX]);
        let arguments = [libc::SIGSYS as u64, action, 0, 8];
        self.add_call("handle SIGSYS", libc::SYS_rt_sigaction, &arguments);
        // A container's seccomp filter may deny this flag.
        self.add_optional_call(libc::SYS_personality, &[libc::ADDR_COMPAT_LAYOUT as u64]);
    }
}
