//! The restore of threads.
//!
//! The main thread is the worker's leader, and has its PID as its ID. Every other thread keeps its
//! ID, which glibc has stored in mutexes and thread descriptors. If the main thread must keep its ID
//! too, the leader is an additional, idle thread.
//!
//! No guest instruction runs until every thread and the init process have dropped their
//! capabilities. The *first thread* collects that fact, waits for the host, runs the at-fork child
//! handlers and then lets the others go.

use clonesafe_faults::is_injected;
use clonesafe_sandbox::{ChildRoutine, CloneArguments, InitRoutine, Program, Routine};

use super::working_set::ReadFaults;
use crate::format::{Backing, ProcessImage, Thread};
use crate::vector_state::VectorLayout;

const THREAD_FLAGS: i32 = libc::CLONE_VM
    | libc::CLONE_FS
    | libc::CLONE_FILES
    | libc::CLONE_SIGHAND
    | libc::CLONE_THREAD
    | libc::CLONE_SYSVSEM;
const ARCH_SET_GS: u64 = 0x1001;

pub(super) fn add_threads(
    process: &ProcessImage,
    vector_layout: &VectorLayout,
    mut read_faults: ReadFaults,
    program: &mut Program,
    child: &mut ChildRoutine,
    init: &mut InitRoutine,
) {
    let flags = StartFlags::allocate(process, program);
    init.steps_after_worker.set_flag(flags.init_ready);
    init.steps_after_worker.append_steps(read_faults.init_steps);
    let keeps_pid = is_injected("keep_pid");
    let mut leader_routine = None;
    for (index, thread) in process.threads.iter().enumerate() {
        let mut routine = build_thread_setup(thread, program);
        // `clone` has one address, at which it both stores and clears the ID.
        let id_address = (process.main_thread_id_address).filter(|_| thread.id == process.pid);
        if id_address.is_some() {
            let arguments = [thread.clear_tid_address];
            routine.add_call(
                "set the address to clear",
                libc::SYS_set_tid_address,
                &arguments,
            );
        }
        if thread.id == flags.first_thread_id {
            routine.append_steps(std::mem::take(&mut read_faults.first_thread_steps));
            flags.add_first_thread_steps(process, thread, program, &mut routine);
        } else {
            drop_capabilities_and_register(thread, program, &mut routine);
            routine.store_word(flags.threads[index].may_continue, 1);
            routine.set_flag(flags.threads[index].ready);
            if process.reseed_thread_id.is_some() {
                routine.wait_for_thread_gate();
            }
            routine.wait_for_flag(flags.start);
            routine.wait_for_flag(flags.threads[index].may_continue);
        }
        routine.return_to_context(add_signal_context(thread, vector_layout, program));
        let mut clone_arguments = CloneArguments {
            flags: libc::CLONE_SETTLS | libc::CLONE_CHILD_CLEARTID,
            child_tid_address: id_address.unwrap_or(thread.clear_tid_address),
            tls_address: thread.fs_base,
            id_address: Some(program.add_words(&[thread.id.into()])),
            ..CloneArguments::default()
        };
        if thread.id == process.pid && flags.idle_leader_ready.is_none() {
            if !keeps_pid {
                clone_arguments.flags |= libc::CLONE_CHILD_SETTID;
                clone_arguments.id_address = None;
            }
            (init.clone_arguments, leader_routine) = (clone_arguments, Some(routine));
        } else {
            clone_arguments.flags |= THREAD_FLAGS;
            let entry = program.add_routine(routine);
            child.steps.spawn_task(program, clone_arguments, entry);
        }
    }
    child.report_started(program);
    for &(resource, values) in &process.resource_limits {
        child
            .steps
            .restore_resource_limit(program, resource, values);
    }
    child.steps.append_steps(leader_routine.unwrap_or_default());
    if let Some(flag) = flags.idle_leader_ready {
        child.steps.drop_capabilities(program);
        child.steps.set_flag(flag);
        // All signals are blocked, so this never returns.
        child.steps.add_call("idle", libc::SYS_pause, &[]);
    }
}

/// The addresses of the flags that order a worker's start. A task is *ready* once it has dropped its
/// capabilities.
struct StartFlags {
    first_thread_id: u32,
    init_ready: u64,
    idle_leader_ready: Option<u64>,
    start: u64,
    threads: Vec<ThreadFlags>,
}

struct ThreadFlags {
    ready: u64,
    may_continue: u64,
}

impl StartFlags {
    fn allocate(process: &ProcessImage, program: &mut Program) -> Self {
        let has_main_thread = process
            .threads
            .iter()
            .any(|thread| thread.id == process.pid);
        let is_main_leader = has_main_thread
            && (process.replaces_main_thread_id
                || process.main_thread_id_address.is_some()
                || is_injected("keep_pid"));
        Self {
            first_thread_id: process.reseed_thread_id.unwrap_or(process.pid),
            init_ready: program.add_variable(4),
            idle_leader_ready: (!is_main_leader).then(|| program.add_variable(4)),
            start: program.add_variable(4),
            threads: Vec::from_iter(process.threads.iter().map(|_| ThreadFlags {
                ready: program.add_variable(4),
                may_continue: program.add_variable(4),
            })),
        }
    }

    fn add_first_thread_steps(
        &self,
        process: &ProcessImage,
        first_thread: &Thread,
        program: &mut Program,
        routine: &mut Routine,
    ) {
        let threads = process.threads.iter().zip(&self.threads);
        let other_threads = threads.filter(|(thread, _)| thread.id != self.first_thread_id);
        let ready_flags = other_threads.clone().map(|(_, flags)| flags.ready);
        for flag in ready_flags
            .chain(self.idle_leader_ready)
            .chain([self.init_ready])
        {
            routine.wait_for_flag(flag);
        }
        routine.wait_for_start_gate();
        routine.set_hostname_from_generation_page();
        drop_capabilities_and_register(first_thread, program, routine);
        let handlers = &process.fork_handlers;
        let mut calls = Routine::default();
        for call in &handlers.child_calls {
            calls.call_guest_function(call.address, call.argument, handlers.stack_pointer);
        }
        match has_llvm_openmp(process) {
            true => routine.append_steps_keeping_cpus(program, calls),
            false => routine.append_steps(calls),
        }
        // A handler that initializes a condition variable again expects its waiters to be gone. They
        // would take the wakeups of their successors and corrupt the counts, so they stay stopped.
        if !handlers.child_calls.is_empty() && !is_injected("resume_abandoned_threads") {
            for (thread, flags) in other_threads {
                if let Some((address, mask)) = thread.waiter_count {
                    routine.copy_to_flag(flags.may_continue, address, mask);
                }
            }
        }
        if process.threads.len() > 1 {
            routine.set_flag(self.start);
        }
    }
}

/// Its child handler would bind every worker to the CPUs of initialization.
fn has_llvm_openmp(process: &ProcessImage) -> bool {
    process.mappings.iter().any(|mapping| {
        matches!(&mapping.backing, Backing::RootFile { path, .. }
            if path.contains("/libomp") || path.contains("/libiomp5"))
    })
}

/// The kernel takes a jump target from an rseq area, so a thread with capabilities has none.
fn drop_capabilities_and_register(thread: &Thread, program: &mut Program, routine: &mut Routine) {
    routine.drop_capabilities(program);
    if thread.rseq[0] != 0 {
        routine.add_call(
            "register a restartable sequence area",
            libc::SYS_rseq,
            &thread.rseq,
        );
    }
}

fn build_thread_setup(thread: &Thread, program: &mut Program) -> Routine {
    let mut routine = Routine::default();
    let name = [libc::PR_SET_NAME as u64, program.add_string(&thread.name)];
    routine.add_call("name a thread", libc::SYS_prctl, &name);
    if thread.robust_list[0] != 0 {
        routine.add_call(
            "set a robust list",
            libc::SYS_set_robust_list,
            &thread.robust_list,
        );
    }
    if thread.gs_base != 0 {
        routine.add_call(
            "set the GS base",
            libc::SYS_arch_prctl,
            &[ARCH_SET_GS, thread.gs_base],
        );
    }
    routine
}

/// Adds the `ucontext` from which `rt_sigreturn` loads the registers, signal mask and signal stack.
fn add_signal_context(thread: &Thread, vector_layout: &VectorLayout, program: &mut Program) -> u64 {
    // UC_FP_XSTATE, UC_SIGCONTEXT_SS and UC_STRICT_RESTORE_SS.
    const CONTEXT_FLAGS: u64 = 0b111;
    const CODE_AND_STACK_SEGMENTS: u64 = 0x33 | (0x2b << 48);
    let vector_state =
        program.add_aligned_bytes(&vector_layout.build_signal_frame_state(thread), 64);
    let words: [&[u64]; 6] = [
        &[CONTEXT_FLAGS, 0],
        &thread.signal_stack,
        &thread.registers,
        // The zeros are err, trapno, oldmask and cr2.
        &[CODE_AND_STACK_SEGMENTS, 0, 0, 0, 0, vector_state],
        &[0; 8],
        &[thread.signal_mask],
    ];
    program.add_words(&words.concat())
}
