//! The checkpoint of threads, signal state and interval timers.

use clonesafe_sandbox::layout::PAGE_SIZE;

use super::tracer::{StoppedThread, Tracer};
use super::{parse_field, read_proc_file};
use crate::error::CheckpointError;
use crate::format::{ProcessImage, Thread};
use crate::vector_state::VectorLayout;

/// Reads state that the kernel reveals only to the process itself, through a scratch page.
struct Inspector<'a> {
    tracer: &'a Tracer,
    scratch_address: u64,
}

impl Inspector<'_> {
    /// Runs a system call that writes to the scratch page, and returns what it wrote.
    fn query_words<const N: usize>(
        &self,
        thread: &StoppedThread,
        number: i64,
        arguments: &[u64],
    ) -> Result<[u64; N], CheckpointError> {
        self.tracer.inject_call(thread, number, arguments)?;
        Ok(self.tracer.read_words(self.scratch_address)?)
    }

    /// Finds the count of waiters in the glibc condition variable or semaphore that blocks `thread`.
    fn find_waiter_count(&self, thread: &StoppedThread) -> Option<(u64, u32)> {
        let address = thread.find_awaited_futex()?;
        // `__wrefs` precedes a pair of futexes, and has three flags. A semaphore's count follows.
        let candidates = [
            ((address & !7).checked_sub(4)?, !0b111),
            (address + 4, u32::MAX),
        ];
        candidates.into_iter().find(|(address, mask)| {
            let [word] = self.tracer.read_words(*address).unwrap_or_default();
            let count = (word & u64::from(*mask)) >> mask.trailing_zeros();
            (1..self.tracer.threads.len() as u64).contains(&count)
        })
    }

    fn dump_thread(
        &self,
        thread: &StoppedThread,
        signal_mask: u64,
        vector_layout: &VectorLayout,
    ) -> Result<Thread, CheckpointError> {
        let status = read_proc_file(thread.tid, "status")?;
        let pending = parse_field(&status, "SigPnd:", 16)? | parse_field(&status, "ShdPnd:", 16)?;
        if pending != 0 {
            let description = format!("a pending signal, number {}", pending.trailing_zeros() + 1);
            return Err(CheckpointError::Unsupported(description));
        }
        let scratch = self.scratch_address;
        let (legacy_vector_state, vector_components) =
            vector_layout.split_state(&thread.read_vector_state()?);
        let tid_query = [libc::PR_GET_TID_ADDRESS as u64, scratch];
        let [clear_tid_address] = self.query_words(thread, libc::SYS_prctl, &tid_query)?;
        let r = thread.get_resume_registers();
        Ok(Thread {
            id: parse_field(&status, "NSpid:", 10)?
                .try_into()
                .map_err(|_| CheckpointError::KernelFormat("thread ID"))?,
            name: read_proc_file(thread.tid, "comm")?.trim_end().to_owned(),
            registers: [
                r.r8, r.r9, r.r10, r.r11, r.r12, r.r13, r.r14, r.r15, r.rdi, r.rsi, r.rbp, r.rbx,
                r.rdx, r.rax, r.rcx, r.rsp, r.rip, r.eflags,
            ],
            fs_base: r.fs_base,
            gs_base: r.gs_base,
            legacy_vector_state,
            vector_components,
            signal_mask,
            signal_stack: self.query_words(thread, libc::SYS_sigaltstack, &[0, scratch])?,
            clear_tid_address,
            waiter_count: self.find_waiter_count(thread),
            robust_list: self.query_words(
                thread,
                libc::SYS_get_robust_list,
                &[0, scratch, scratch + 8],
            )?,
            rseq: thread.read_rseq_arguments()?,
        })
    }
}

pub(super) fn dump_threads(
    tracer: &Tracer,
    image: &mut ProcessImage,
) -> Result<(), CheckpointError> {
    let signal_masks: Vec<_> = tracer
        .threads
        .iter()
        .map(StoppedThread::block_signals)
        .collect::<Result<_, _>>()?;
    let first_thread = &tracer.threads[0];
    let protection = (libc::PROT_READ | libc::PROT_WRITE) as u64;
    let flags = (libc::MAP_PRIVATE | libc::MAP_ANONYMOUS) as u64;
    let scratch = tracer.inject_call(
        first_thread,
        libc::SYS_mmap,
        &[0, PAGE_SIZE, protection, flags],
    )?;
    let inspector = Inspector {
        tracer,
        scratch_address: scratch,
    };

    // The timers are read and disarmed first, so that none of them leaves a signal pending.
    for kind in 0..3 {
        let disarmed_value = scratch + 2048;
        let value: [u64; 4] = inspector.query_words(
            first_thread,
            libc::SYS_setitimer,
            &[kind, disarmed_value, scratch],
        )?;
        if value[2..] != [0, 0] {
            image.interval_timers.push((kind, value));
        }
    }
    let vector_layout = VectorLayout::detect()?;
    for (thread, signal_mask) in tracer.threads.iter().zip(signal_masks) {
        image
            .threads
            .push(inspector.dump_thread(thread, signal_mask, &vector_layout)?);
        if thread.tid == tracer.pid {
            image.pid = image.threads[image.threads.len() - 1].id;
        }
    }
    for signal in 1..=64 {
        let action = inspector.query_words(
            first_thread,
            libc::SYS_rt_sigaction,
            &[signal, 0, scratch, 8],
        )?;
        if action != [0; 4] {
            image.signal_actions.push((signal, action));
        }
    }
    Ok(())
}
