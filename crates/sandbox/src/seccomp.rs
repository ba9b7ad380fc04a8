//! The system calls that a slot's processes may make. All others fail with `ENOSYS`, which makes
//! libraries use their fallbacks.
//!
//! System V IPC, message queues, keyrings and `memfd_create` are denied because their objects
//! outlive a process or escape its memory limit.
//!
//! A slot's address space outlives its workers. Before you allow a call or an advice that leaves state
//! in it, make the checkpoint crate's reset undo that state.

use std::collections::BTreeMap;

use libc::*;
use seccompiler::{
    BackendError, BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition,
    SeccompFilter, SeccompRule, TargetArch,
};

use crate::usage::MAX_SHARED_OBJECT_BYTES;

#[rustfmt::skip]
const ALLOWED_CALLS: &[c_long] = &[
    // Reading and writing.
    SYS_read, SYS_write, SYS_readv, SYS_writev, SYS_pread64, SYS_pwrite64, SYS_preadv, SYS_pwritev,
    SYS_preadv2, SYS_pwritev2, SYS_lseek, SYS_sendfile, SYS_copy_file_range, SYS_fadvise64,
    SYS_readahead, SYS_fsync, SYS_fdatasync, SYS_getrandom,
    // Descriptors.
    SYS_open, SYS_openat, SYS_openat2, SYS_creat, SYS_close, SYS_close_range, SYS_dup, SYS_dup2,
    SYS_dup3, SYS_flock, SYS_pipe, SYS_pipe2, SYS_eventfd, SYS_eventfd2, SYS_signalfd,
    SYS_signalfd4, SYS_timerfd_create, SYS_timerfd_settime, SYS_timerfd_gettime,
    // Files. Only /tmp is writable.
    SYS_stat, SYS_fstat, SYS_lstat, SYS_newfstatat, SYS_statx, SYS_statfs, SYS_fstatfs, SYS_access,
    SYS_faccessat, SYS_faccessat2, SYS_readlink, SYS_readlinkat, SYS_getdents, SYS_getdents64,
    SYS_getcwd, SYS_chdir, SYS_fchdir, SYS_mkdir, SYS_mkdirat, SYS_rmdir, SYS_unlink, SYS_unlinkat,
    SYS_rename, SYS_renameat, SYS_renameat2, SYS_link, SYS_linkat, SYS_symlink, SYS_symlinkat,
    SYS_chmod, SYS_fchmod, SYS_fchmodat, SYS_chown, SYS_fchown, SYS_lchown, SYS_fchownat, SYS_umask,
    SYS_utime, SYS_utimes, SYS_utimensat, SYS_truncate, SYS_ftruncate, SYS_fallocate,
    // Waiting.
    SYS_poll, SYS_ppoll, SYS_select, SYS_pselect6, SYS_epoll_create, SYS_epoll_create1,
    SYS_epoll_ctl, SYS_epoll_wait, SYS_epoll_pwait, SYS_epoll_pwait2, SYS_futex, SYS_nanosleep,
    SYS_clock_nanosleep, SYS_pause, SYS_restart_syscall, SYS_sched_yield,
    // Memory. A slot's `MemoryCallFilter` precedes this filter.
    SYS_brk, SYS_munmap, SYS_mremap, SYS_mprotect, SYS_msync, SYS_mlock, SYS_munlock, SYS_munlockall,
    // Sockets. The namespace has only loopback.
    SYS_socketpair, SYS_bind, SYS_listen, SYS_accept, SYS_accept4, SYS_connect, SYS_shutdown,
    SYS_sendto, SYS_recvfrom, SYS_sendmsg, SYS_recvmsg, SYS_sendmmsg, SYS_recvmmsg, SYS_getsockname,
    SYS_getpeername, SYS_getsockopt,
    // Signals and timers. The PID namespace hides all other processes.
    SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_rt_sigreturn, SYS_rt_sigpending, SYS_rt_sigsuspend,
    SYS_rt_sigtimedwait, SYS_rt_sigqueueinfo, SYS_rt_tgsigqueueinfo, SYS_sigaltstack, SYS_kill,
    SYS_tkill, SYS_tgkill, SYS_pidfd_open, SYS_pidfd_send_signal, SYS_alarm, SYS_getitimer,
    SYS_setitimer, SYS_timer_create, SYS_timer_settime, SYS_timer_gettime, SYS_timer_getoverrun,
    SYS_timer_delete,
    // Processes and threads. New namespaces need a capability, or a root that is not a chroot.
    SYS_clone, SYS_clone3, SYS_fork, SYS_vfork, SYS_execve, SYS_execveat, SYS_exit, SYS_exit_group,
    SYS_wait4, SYS_waitid, SYS_set_tid_address, SYS_set_robust_list, SYS_get_robust_list, SYS_rseq,
    SYS_setpgid, SYS_sched_setaffinity, SYS_setpriority, SYS_setrlimit, SYS_prlimit64,
    // Queries.
    SYS_getpid, SYS_getppid, SYS_gettid, SYS_getpgid, SYS_getpgrp, SYS_getsid, SYS_getuid,
    SYS_geteuid, SYS_getgid, SYS_getegid, SYS_getresuid, SYS_getresgid, SYS_getgroups, SYS_capget,
    SYS_uname, SYS_sysinfo, SYS_getrlimit, SYS_getrusage, SYS_times, SYS_getcpu, SYS_getpriority,
    SYS_sched_getaffinity, SYS_sched_getparam, SYS_sched_getscheduler, SYS_sched_get_priority_max,
    SYS_sched_get_priority_min, SYS_clock_gettime, SYS_clock_getres, SYS_gettimeofday, SYS_time,
    // posix_spawn resets IDs. Only one ID is mapped, so nothing else can be set.
    SYS_setuid, SYS_setgid, SYS_setresuid, SYS_setresgid,
    // The restore needs these before it drops its capabilities. They are useless afterwards.
    SYS_capset, SYS_sethostname,
];

/// `BPF_RET | BPF_K` and `BPF_JMP | BPF_JA`.
const RETURN_CODE: u16 = 0x06;
const JUMP_CODE: u16 = 0x05;

const F_SETSIG: u64 = 10;
const F_GETSIG: u64 = 11;
const F_SETOWN_EX: u64 = 15;
const F_GETOWN_EX: u64 = 16;

/// Calls that are allowed for some values of one argument: the number, the index and the values.
#[rustfmt::skip]
const RESTRICTED_CALLS: &[(c_long, u8, &[u64])] = &[
    (SYS_socket, 0, &[AF_UNIX as u64, AF_INET as u64, AF_INET6 as u64]),
    // F_SETLEASE is missing: a lease on a file of the version blocks other workers' `open`.
    (SYS_fcntl, 1, &[
        F_GETFD as u64, F_SETFD as u64, F_GETFL as u64, F_SETFL as u64, F_DUPFD as u64,
        F_DUPFD_CLOEXEC as u64, F_GETLK as u64, F_SETLK as u64, F_SETLKW as u64, F_OFD_GETLK as u64,
        F_OFD_SETLK as u64, F_OFD_SETLKW as u64, F_GETOWN as u64, F_SETOWN as u64, F_GETOWN_EX,
        F_SETOWN_EX, F_GETSIG, F_SETSIG, F_GETPIPE_SZ as u64, F_SETPIPE_SZ as u64,
    ]),
    // The terminal requests must fail with ENOTTY, which isatty expects.
    (SYS_ioctl, 1, &[FIONBIO, FIONREAD, FIOCLEX, FIONCLEX, TCGETS, TCGETS2, TIOCGWINSZ, TIOCOUTQ]),
    (SYS_madvise, 2, &[
        MADV_NORMAL as u64, MADV_RANDOM as u64, MADV_SEQUENTIAL as u64, MADV_WILLNEED as u64,
        MADV_DONTNEED as u64, MADV_FREE as u64, MADV_DONTFORK as u64, MADV_DOFORK as u64,
        MADV_HUGEPAGE as u64, MADV_NOHUGEPAGE as u64, MADV_DONTDUMP as u64, MADV_DODUMP as u64,
        MADV_WIPEONFORK as u64, MADV_KEEPONFORK as u64, MADV_POPULATE_READ as u64,
        MADV_POPULATE_WRITE as u64, MADV_DONTNEED_LOCKED as u64, MADV_REMOVE as u64,
    ]),
    (SYS_prctl, 0, &[
        PR_SET_NAME as u64, PR_GET_NAME as u64, PR_GET_TID_ADDRESS as u64, PR_GET_DUMPABLE as u64,
        PR_GET_SECCOMP as u64, PR_GET_NO_NEW_PRIVS as u64, PR_CAPBSET_READ as u64,
    ]),
    // The FS and GS bases, and CPUID faulting, which the host enables during initialization. AMX
    // permission and shadow stacks would not survive a restore.
    (SYS_arch_prctl, 0, &[0x1001, 0x1002, 0x1003, 0x1004, 0x1012]),
];

fn create_condition(
    index: u8,
    operator: SeccompCmpOp,
    value: u64,
) -> Result<SeccompCondition, BackendError> {
    SeccompCondition::new(index, SeccompCmpArgLen::Dword, operator, value)
}

/// `MAP_HUGETLB` would take the machine's reserved huge pages, which no memory limit counts.
fn create_mmap_rules(limits_shared_memory: bool) -> Result<Vec<SeccompRule>, BackendError> {
    let exclude_flags = |flags: c_int| {
        let operator = SeccompCmpOp::MaskedEq((flags | MAP_HUGETLB).cast_unsigned().into());
        SeccompCondition::new(3, SeccompCmpArgLen::Dword, operator, 0)
    };
    let alternatives = if limits_shared_memory {
        let (width, operator) = (SeccompCmpArgLen::Qword, SeccompCmpOp::Le);
        let is_small = SeccompCondition::new(1, width, operator, MAX_SHARED_OBJECT_BYTES)?;
        vec![
            vec![exclude_flags(MAP_SHARED)?],
            vec![exclude_flags(MAP_ANONYMOUS)?],
            vec![exclude_flags(0)?, is_small],
        ]
    } else {
        vec![vec![exclude_flags(0)?]]
    };
    alternatives.into_iter().map(SeccompRule::new).collect()
}

/// A flow label outlives its socket in the slot's network namespace, which later workers use.
/// `SO_ZEROCOPY` pins pages against a quota of the user.
fn create_setsockopt_rules() -> Result<Vec<SeccompRule>, BackendError> {
    let denied_options = [
        (IPPROTO_IPV6, IPV6_FLOWLABEL_MGR),
        (SOL_SOCKET, SO_ZEROCOPY),
    ];
    let (mut rules, mut other_levels) = (Vec::new(), Vec::new());
    for (level, name) in denied_options {
        let (level, name) = (level.cast_unsigned().into(), name.cast_unsigned().into());
        rules.push(SeccompRule::new(vec![
            create_condition(1, SeccompCmpOp::Eq, level)?,
            create_condition(2, SeccompCmpOp::Ne, name)?,
        ])?);
        other_levels.push(create_condition(1, SeccompCmpOp::Ne, level)?);
    }
    rules.push(SeccompRule::new(other_levels)?);
    Ok(rules)
}

/// Ignores a guest's choice of a socket's buffer sizes, or of a scheduling policy that needs no
/// privilege. The kernel too reports success when it caps a size, and libzmq aborts if it cannot set
/// the policy that it already has.
fn compile_hint_filter() -> Result<BpfProgram, BackendError> {
    let create_policy_rule = |policy: c_int| {
        let operator = SeccompCmpOp::MaskedEq((!SCHED_RESET_ON_FORK).cast_unsigned().into());
        SeccompRule::new(vec![create_condition(
            1,
            operator,
            policy.cast_unsigned().into(),
        )?])
    };
    let create_rule = |name: c_int| {
        SeccompRule::new(vec![
            create_condition(1, SeccompCmpOp::Eq, SOL_SOCKET.cast_unsigned().into())?,
            create_condition(2, SeccompCmpOp::Eq, name.cast_unsigned().into())?,
        ])
    };
    let policy_rules = [SCHED_OTHER, SCHED_BATCH, SCHED_IDLE].map(create_policy_rule);
    let policy_rules = policy_rules.into_iter().collect::<Result<_, _>>()?;
    let mut rules = BTreeMap::from([(SYS_sched_setscheduler, policy_rules)]);
    if !clonesafe_faults::is_injected("skip_socket_bounds") {
        let size_rules = [SO_SNDBUF, SO_RCVBUF, SO_RESERVE_MEM].map(create_rule);
        rules.insert(
            SYS_setsockopt,
            size_rules.into_iter().collect::<Result<_, _>>()?,
        );
    }
    compile_prefix(rules, 0)
}

/// glibc's `getifaddrs` needs netlink, and libzmq aborts unless it fails with this error. Programs that
/// copy files expect it of a filesystem without extended attributes. One on `/tmp` could outlive its worker.
fn compile_unsupported_filter() -> Result<BpfProgram, BackendError> {
    let condition = create_condition(0, SeccompCmpOp::Eq, AF_NETLINK as u64)?;
    let mut rules = BTreeMap::from([(SYS_socket, vec![SeccompRule::new(vec![condition])?])]);
    rules.extend((SYS_setxattr..=SYS_fremovexattr).map(|call| (call, Vec::new())));
    compile_prefix(rules, EOPNOTSUPP)
}

/// Returns instructions that answer each call in `rules` with `errno` without making it, and otherwise
/// continue after their end.
fn compile_prefix(
    rules: BTreeMap<c_long, Vec<SeccompRule>>,
    errno: c_int,
) -> Result<BpfProgram, BackendError> {
    let action = SeccompAction::Errno(errno.cast_unsigned());
    let filter = SeccompFilter::new(rules, SeccompAction::Allow, action, TargetArch::x86_64)?;
    let mut instructions = BpfProgram::try_from(filter)?;
    for (instruction, following_count) in instructions.iter_mut().rev().zip(0..) {
        if (instruction.code, instruction.k) == (RETURN_CODE, SECCOMP_RET_ALLOW) {
            (instruction.code, instruction.k) = (JUMP_CODE, following_count);
        }
    }
    Ok(instructions)
}

pub(crate) fn compile_filter(
    has_cgroups: bool,
    limits_shared_memory: bool,
) -> Result<BpfProgram, BackendError> {
    let mut rules: BTreeMap<_, _> = ALLOWED_CALLS
        .iter()
        .map(|call| (*call, Vec::new()))
        .collect();
    for (call, index, values) in RESTRICTED_CALLS {
        let alternatives = values.iter().map(|value| {
            SeccompRule::new(vec![create_condition(*index, SeccompCmpOp::Eq, *value)?])
        });
        rules.insert(*call, alternatives.collect::<Result<_, _>>()?);
    }
    // Outside a CPU cgroup, an autogroup gives each new session the weight of the host's session.
    if has_cgroups || clonesafe_faults::is_injected("allow_new_sessions") {
        rules.insert(SYS_setsid, Vec::new());
    }
    rules.insert(SYS_mmap, create_mmap_rules(limits_shared_memory)?);
    rules.insert(SYS_setsockopt, create_setsockopt_rules()?);
    let denial = if clonesafe_faults::is_injected("skip_seccomp") {
        SeccompAction::Log
    } else {
        SeccompAction::Errno(ENOSYS as u32)
    };
    let filter = SeccompFilter::new(rules, denial, SeccompAction::Allow, TargetArch::x86_64)?;
    Ok([
        compile_hint_filter()?,
        compile_unsupported_filter()?,
        BpfProgram::try_from(filter)?,
    ]
    .concat())
}

pub(crate) fn encode_instruction(instruction: &seccompiler::sock_filter) -> u64 {
    u64::from(instruction.code)
        | (u64::from(instruction.jt) << 16)
        | (u64::from(instruction.jf) << 24)
        | (u64::from(instruction.k) << 32)
}
