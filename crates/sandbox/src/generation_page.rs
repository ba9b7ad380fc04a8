//! The page through which the host gives a worker its identity and lets it start.
//!
//! `docs/reference/guest-protocol.md` has the layout. Two of the reserved words are futexes on which the
//! restored threads wait before their first guest instruction.

use std::fs::File;
use std::ptr::{NonNull, null_mut};
use std::sync::atomic::{AtomicU32, Ordering};

use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use rustix::rand::{GetRandomFlags, getrandom};
use rustix::thread::{CpuSet, futex};

use crate::error::{Context, SystemError};
use crate::layout::{GENERATION_PAGE_ADDRESS, LAST_PID_FD, PAGE_SIZE};
use crate::program::{Program, Routine};

pub const GENERATION_PAGE_PATH: &str = "/dev/sysgenid";

const LAYOUT_VERSION: u32 = 1;
const START_GATE_OFFSET: usize = 56;
const THREAD_GATE_OFFSET: usize = 60;
const WORKER_ID_OFFSET: usize = 64;
const WORKER_ID_CAPACITY: usize = 64;
const IDENTITY_SIZE: usize = WORKER_ID_OFFSET + WORKER_ID_CAPACITY;
/// A CPU mask with at most one CPU.
const SPARE_CPU_OFFSET: usize = IDENTITY_SIZE;
pub(crate) const CPU_MASK_SIZE: usize = CpuSet::MAX_CPU / 8;
const PID_OFFSET: usize = SPARE_CPU_OFFSET + CPU_MASK_SIZE;
/// The value for `ns_last_pid`, as decimal text.
const LAST_PID_OFFSET: usize = PID_OFFSET + 4;
const LAST_PID_SIZE: usize = 8;
const USED_SIZE: usize = LAST_PID_OFFSET + LAST_PID_SIZE;

/// Where a routine finds the PID of [`GenerationPage::set_process_ids`].
pub(crate) const WORKER_PID_ADDRESS: u64 = GENERATION_PAGE_ADDRESS + PID_OFFSET as u64;

/// The host's writable mapping of a slot's page. Guests can only read it.
pub struct GenerationPage(NonNull<[AtomicU32; USED_SIZE / 4]>);

// SAFETY: the mapping belongs to no thread, and it is accessed through atomics only.
unsafe impl Send for GenerationPage {}
// SAFETY: a shared reference gives access to atomics only.
unsafe impl Sync for GenerationPage {}

impl GenerationPage {
    pub(crate) fn map(file: &File) -> Result<Self, SystemError> {
        file.set_len(PAGE_SIZE)
            .context("size the generation page")?;
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel chooses the address, so no existing mapping is replaced.
        let address = unsafe { mmap(null_mut(), USED_SIZE, protection, MapFlags::SHARED, file, 0) };
        let address = address.and_then(|at| NonNull::new(at).ok_or(rustix::io::Errno::NOMEM));
        Ok(Self(address.context("map the generation page")?.cast()))
    }

    fn get_words(&self) -> &[AtomicU32] {
        // SAFETY: the mapping is page-aligned and lives until drop. Guests see the file through a
        // read-only mount, so they cannot truncate it.
        unsafe { self.0.as_ref() }
    }

    /// Closes both gates and erases the last worker's identity. The slot must be empty.
    pub(crate) fn clear_words(&self) {
        self.get_words()
            .iter()
            .for_each(|word| word.store(0, Ordering::Relaxed));
    }

    /// Writes the identity with fresh entropy, then lets the guest run its first instruction.
    pub fn start_guest(
        &self,
        generation: u64,
        worker_id: &str,
        is_restored: bool,
    ) -> Result<(), SystemError> {
        // 1 during initialization, and never 1 in a worker.
        let counter = if is_restored {
            2 + generation % u64::from(u32::MAX - 1)
        } else {
            1
        };
        let worker_id = &worker_id.as_bytes()[..worker_id.len().min(WORKER_ID_CAPACITY)];
        let mut bytes = [0; IDENTITY_SIZE];
        bytes[..4].copy_from_slice(&counter.to_le_bytes()[..4]);
        bytes[4..8].copy_from_slice(&LAYOUT_VERSION.to_le_bytes());
        bytes[8..16].copy_from_slice(&generation.to_le_bytes());
        // Requests of up to 256 bytes are never short.
        getrandom(&mut bytes[16..48], GetRandomFlags::empty()).context("read entropy")?;
        bytes[48..52].copy_from_slice(&worker_id.len().to_le_bytes()[..4]);
        bytes[WORKER_ID_OFFSET..][..worker_id.len()].copy_from_slice(worker_id);
        if clonesafe_faults::is_injected("skip_reseed") {
            bytes[..4].fill(1);
            bytes[8..48].fill(1);
        }
        for (word, chunk) in self.get_words().iter().zip(bytes.as_chunks().0) {
            word.store(u32::from_le_bytes(*chunk), Ordering::Relaxed);
        }
        self.open_gate(START_GATE_OFFSET);
        Ok(())
    }

    /// Names the CPU for [`Routine::move_to_spare_cpu`]. Call it before the launch.
    pub fn set_spare_cpu(&self, cpu: usize) {
        let word = &self.get_words()[SPARE_CPU_OFFSET / 4 + cpu / 32];
        word.store(1 << (cpu % 32), Ordering::Relaxed);
    }

    /// Chooses the worker's PID, and the ID of the first thread or process that it starts. Call it
    /// before the launch.
    pub fn set_process_ids(&self, pid: u32, first_task_id: u32) {
        let words = self.get_words();
        words[PID_OFFSET / 4].store(pid, Ordering::Relaxed);
        let text = format!("{:LAST_PID_SIZE$}", first_task_id - 1);
        for (word, chunk) in words[LAST_PID_OFFSET / 4..]
            .iter()
            .zip(text.as_bytes().as_chunks().0)
        {
            word.store(u32::from_le_bytes(*chunk), Ordering::Relaxed);
        }
    }

    /// Lets the threads run that wait in [`Routine::wait_for_thread_gate`].
    pub fn release_threads(&self) {
        self.open_gate(THREAD_GATE_OFFSET);
    }

    fn open_gate(&self, offset: usize) {
        let gate = &self.get_words()[offset / 4];
        if gate.swap(1, Ordering::Release) == 0 {
            // Waking cannot fail on a mapped, aligned word.
            let _ = futex::wake(gate, futex::Flags::empty(), 0x7fff_ffff);
        }
    }
}

impl Drop for GenerationPage {
    fn drop(&mut self) {
        // SAFETY: `map` created exactly this mapping, and no reference outlives `self`.
        let _ = unsafe { munmap(self.0.as_ptr().cast(), USED_SIZE) };
    }
}

impl Routine {
    pub(crate) fn map_generation_page(&mut self, program: &mut Program) {
        self.open_file(program, GENERATION_PAGE_PATH, libc::O_RDONLY);
        self.map_first_fd(
            "map the generation page",
            GENERATION_PAGE_ADDRESS,
            PAGE_SIZE,
        );
    }

    /// Needs the thread's capabilities. Where `/proc/sys` is read-only the descriptor is not open,
    /// and new tasks get the lowest free IDs.
    pub(crate) fn set_first_task_id(&mut self) {
        let address = GENERATION_PAGE_ADDRESS + LAST_PID_OFFSET as u64;
        let arguments = [LAST_PID_FD, address, LAST_PID_SIZE as u64];
        self.add_optional_call(libc::SYS_pwrite64, &arguments);
    }

    /// Blocks until [`GenerationPage::start_guest`].
    pub fn wait_for_start_gate(&mut self) {
        self.wait_for_word(
            GENERATION_PAGE_ADDRESS + START_GATE_OFFSET as u64,
            libc::FUTEX_WAIT,
        );
    }

    /// Blocks until [`GenerationPage::release_threads`].
    pub fn wait_for_thread_gate(&mut self) {
        self.wait_for_word(
            GENERATION_PAGE_ADDRESS + THREAD_GATE_OFFSET as u64,
            libc::FUTEX_WAIT,
        );
    }

    /// Binds the thread to the CPU of [`GenerationPage::set_spare_cpu`]. Without one the mask is
    /// empty, so the call fails and the thread stays where it is.
    pub fn move_to_spare_cpu(&mut self) {
        let address = GENERATION_PAGE_ADDRESS + SPARE_CPU_OFFSET as u64;
        self.add_optional_call(
            libc::SYS_sched_setaffinity,
            &[0, CPU_MASK_SIZE as u64, address],
        );
    }

    /// Needs the thread's capabilities. Readers of the hostname stop at its NUL padding.
    pub fn set_hostname_from_generation_page(&mut self) {
        let address = GENERATION_PAGE_ADDRESS + WORKER_ID_OFFSET as u64;
        self.add_call(
            "set the hostname",
            libc::SYS_sethostname,
            &[address, WORKER_ID_CAPACITY as u64],
        );
    }
}
