//! The restore of threads.
//!
//! Each thread keeps its ID, which glibc has stored in mutexes and thread descriptors. The worker's
//! first thread stays idle as the leader, so the PID differs from the image's and every copy of
//! OpenSSL reseeds.
//!
//! No guest instruction runs until every thread has dropped its capabilities. One thread collects
//! that fact, waits for the host and then lets the others go.

use clonesafe_sandbox::{ChildRoutine, Program, Routine};

use super::working_set::ReadFaults;
use crate::format::{ProcessImage, Thread};
use crate::vector_state::VectorLayout;

const THREAD_FLAGS: i32 = libc::CLONE_VM
    | libc::CLONE_FS
    | libc::CLONE_FILES
    | libc::CLONE_SIGHAND
    | libc::CLONE_THREAD
    | libc::CLONE_SYSVSEM
    | libc::CLONE_SETTLS
    | libc::CLONE_CHILD_CLEARTID;
const ARCH_SET_GS: u64 = 0x1001;

// Indexes into `struct clone_args`.
const FLAGS: usize = 0;
const CHILD_TID: usize = 2;
const EXIT_SIGNAL: usize = 4;
const TLS: usize = 7;
const SET_TID: usize = 8;
const SET_TID_SIZE: usize = 9;

pub(super) fn add_threads(
    process: &ProcessImage,
    vector_layout: &VectorLayout,
    mut read_faults: ReadFaults,
    program: &mut Program,
    child: &mut ChildRoutine,
) {
    let keeps_pid = clonesafe_faults::is_injected("keep_pid");
    let earlier_steps = keeps_pid.then(|| std::mem::take(&mut child.steps));
    let first_thread_id = process.reseed_thread_id.unwrap_or(process.pid);
    // One flag for each thread, in which the leader takes the first thread's, and one for the start.
    let flags_address = program.add_words(&vec![0; process.threads.len() + 1]);
    let get_flag = |index: usize| flags_address + 8 * index as u64;
    let start_flag = get_flag(process.threads.len());
    let mut leader_flag = 0;
    for (index, thread) in process.threads.iter().enumerate() {
        let mut routine = build_thread_setup(thread, program);
        if thread.id == first_thread_id {
            leader_flag = get_flag(index);
            routine.append_steps(std::mem::take(&mut read_faults.first_thread_steps));
            (0..process.threads.len()).for_each(|index| routine.wait_for_flag(get_flag(index)));
            routine.wait_for_start_gate();
            routine.set_hostname_from_generation_page();
            routine.drop_capabilities(program);
            if process.threads.len() > 1 {
                routine.set_flag(start_flag);
            }
        } else {
            routine.drop_capabilities(program);
            routine.set_flag(get_flag(index));
            if process.reseed_thread_id.is_some() {
                routine.wait_for_thread_gate();
            }
            routine.wait_for_flag(start_flag);
        }
        routine.return_to_context(add_signal_context(thread, vector_layout, program));
        let entry = program.add_routine(routine);
        let id = if keeps_pid && thread.id == process.pid {
            30_000
        } else {
            thread.id
        };
        let mut clone_args = build_clone_args(id, program);
        clone_args[FLAGS] = THREAD_FLAGS.cast_unsigned().into();
        (clone_args[CHILD_TID], clone_args[TLS]) = (thread.clear_tid_address, thread.fs_base);
        child.steps.spawn_task(program, clone_args, entry);
    }
    child.report_started(program);
    child.steps.drop_capabilities(program);
    child.steps.set_flag(leader_flag);
    child.steps.append_steps(read_faults.leader_steps);
    // All signals are blocked in the leader, so this never returns.
    child.steps.add_call("idle", libc::SYS_pause, &[]);

    // The negative control runs the threads in a further process, which has the image's PID.
    if let Some(earlier_steps) = earlier_steps {
        let entry = program.add_routine(std::mem::replace(&mut child.steps, earlier_steps));
        let mut clone_args = build_clone_args(process.pid, program);
        clone_args[EXIT_SIGNAL] = libc::SIGCHLD as u64;
        child.steps.spawn_task(program, clone_args, entry);
        child.steps.close_range(0, u32::MAX.into());
        child
            .steps
            .add_call("wait", libc::SYS_wait4, &[process.pid.into()]);
        child.steps.add_call("exit", libc::SYS_exit_group, &[]);
    }
}

fn build_clone_args(thread_id: u32, program: &mut Program) -> [u64; 11] {
    let mut clone_args = [0; 11];
    (clone_args[SET_TID], clone_args[SET_TID_SIZE]) = (program.add_words(&[thread_id.into()]), 1);
    clone_args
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
    if thread.rseq[0] != 0 {
        routine.add_call(
            "register a restartable sequence area",
            libc::SYS_rseq,
            &thread.rseq,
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
