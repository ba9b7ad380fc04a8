//! The restore of workers from an image.
//!
//! The address space and the signal actions are restored once, in a slot's launcher, which never runs
//! the guest's code. Workers use that address space in turn, with a reset after each, or else forks
//! of it. Descriptors, `/tmp` and threads are restored for each worker.

mod descriptors;
mod generation_files;
mod locks;
mod memory;
mod memory_calls;
mod reset;
mod root_files;
mod stored_values;
mod threads;
mod tmp;
mod working_set;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use clonesafe_sandbox::{
    ChildRoutine, ClockOffsets, Context, InitRoutine, LaunchEntry, Routine, Slot,
};

pub use self::generation_files::GenerationFiles;
use self::memory::{MemoryMode, MemoryPlan};
pub use self::memory_calls::MemoryCallServer;
use self::memory_calls::{CallLock, ImageLayout};
use self::reset::ResidentPages;
pub use self::reset::{RetainedMemory, is_memory_retention_enabled};
use self::working_set::ReadFaults;
pub use self::working_set::WorkingSet;
use crate::compatibility::check_this_host;
use crate::error::CheckpointError;
use crate::format::{Clocks, DATA_FILE_NAME, ProcessImage};
use crate::vector_state::VectorLayout;

/// The steps that replace all mappings must fit into the launcher's program a second time.
const MAX_RETAINED_MAPPING_COUNT: usize = 16_384;

/// How slots install an image.
pub struct SlotPlan {
    mode: MemoryMode,
    layout: Arc<ImageLayout>,
    working_set: WorkingSet,
    /// Set by the first slot that retains its address space.
    resident_pages: OnceLock<Arc<ResidentPages>>,
}

/// An image in a sealed slot.
pub struct Installation {
    /// Restores a worker when it is launched with [`GenerationFiles::guest_fds`].
    pub entry: LaunchEntry,
    pub call_server: Option<MemoryCallServer>,
    /// If present, it must be reset after each worker.
    pub retained_memory: Option<RetainedMemory>,
}

/// A checkpointed process that this host can restore.
pub struct Image {
    process: ProcessImage,
    data: File,
    directory: PathBuf,
    memory_plan: MemoryPlan,
    vector_layout: VectorLayout,
    clock_offsets: ClockOffsets,
}

impl Image {
    /// Opens the files that [`crate::dump_process`] wrote to `directory`. No slot may use
    /// `root`, the image's root filesystem, yet.
    pub fn open(directory: &Path, root: &Path) -> Result<Self, CheckpointError> {
        let process = ProcessImage::read_from(directory)?;
        check_this_host(&process)?;
        root_files::renumber_files(root, &process.used_file_ids)
            .context("renumber the image's files")?;
        let data = File::open(directory.join(DATA_FILE_NAME)).context("open the image's data")?;
        Ok(Self {
            directory: directory.to_owned(),
            memory_plan: MemoryPlan::create(&process, &data, root)?,
            vector_layout: VectorLayout::detect()?,
            clock_offsets: process.clocks.compute_offsets(&Clocks::read()),
            process,
            data,
        })
    }

    /// Returns the offsets with which to create this image's slots.
    pub fn get_clock_offsets(&self) -> ClockOffsets {
        self.clock_offsets
    }

    pub fn get_executable_path(&self) -> Option<&str> {
        self.process.executable_path.as_deref()
    }

    /// Returns whether some threads wait for `GenerationPage::release_threads`.
    pub fn holds_threads(&self) -> bool {
        self.process.reseed_thread_id.is_some() && self.process.threads.len() > 1
    }

    pub fn has_thread_id(&self, id: u32) -> bool {
        self.process.threads.iter().any(|thread| thread.id == id)
    }

    /// Returns the pages of the image that the worker with `pid` has touched. Its slot must follow
    /// [`Self::create_sampling_plan`].
    pub fn sample_working_set(&self, pid: u32) -> Result<WorkingSet, CheckpointError> {
        let sample = WorkingSet::sample_worker(pid, &self.process.mappings);
        Ok(sample.context("sample a worker's pages")?)
    }

    /// Adds the pages that all of `samples` have to the image's files.
    pub fn store_working_set(&self, samples: &[WorkingSet]) -> Result<(), CheckpointError> {
        WorkingSet::intersect_samples(samples).write_to(&self.directory)
    }

    /// Returns the plan with the fastest resumes, for the working set in the image's files.
    pub fn create_slot_plan(&self) -> Result<SlotPlan, CheckpointError> {
        let mappings = self.process.mappings.iter();
        let mapping_count: usize = mappings.map(|mapping| 1 + mapping.extents.len()).sum();
        let mode =
            match is_memory_retention_enabled() && mapping_count <= MAX_RETAINED_MAPPING_COUNT {
                true => MemoryMode::Retained,
                false => MemoryMode::Forked,
            };
        self.create_plan(mode, WorkingSet::read_from(&self.directory)?)
    }

    /// Returns a plan under which a worker's page tables hold only what it has touched.
    pub fn create_sampling_plan(&self) -> Result<SlotPlan, CheckpointError> {
        self.create_plan(MemoryMode::Forked, WorkingSet::default())
    }

    fn create_plan(
        &self,
        mode: MemoryMode,
        working_set: WorkingSet,
    ) -> Result<SlotPlan, CheckpointError> {
        let layout = (self.memory_plan).create_layout(&self.process, &self.data, mode)?;
        Ok(SlotPlan {
            mode,
            layout: Arc::new(layout),
            working_set,
            resident_pages: OnceLock::new(),
        })
    }

    /// Maps the image in a new slot and seals the slot.
    pub fn install_in_slot(
        &self,
        slot: &mut Slot,
        plan: &SlotPlan,
    ) -> Result<Installation, CheckpointError> {
        (self.memory_plan).install_mappings(slot, &self.process, &self.data, plan.mode)?;
        let (entry, call_lock) = (self.add_launch(slot, plan)?, CallLock::default());
        let mut retained_memory = (plan.mode == MemoryMode::Retained)
            .then(|| RetainedMemory::create(slot, self, plan, call_lock.clone()))
            .transpose()?;
        let listener = slot.seal_program(&plan.layout.filter)?;
        if let Some(memory) = &mut retained_memory {
            memory.populate_pages(slot, self, plan)?;
        }
        Ok(Installation {
            entry,
            call_server: listener.map(|listener| MemoryCallServer {
                listener,
                layout: plan.layout.clone(),
                call_lock,
            }),
            retained_memory,
        })
    }

    fn add_launch(&self, slot: &mut Slot, plan: &SlotPlan) -> Result<LaunchEntry, CheckpointError> {
        let program = slot.get_program();
        let mut child = ChildRoutine::new(descriptors::count_passed_files(&self.process));
        let mut launcher = Routine::default();
        launcher.add_call("set the umask", libc::SYS_umask, &[self.process.umask]);
        for (signal, action) in &self.process.signal_actions {
            // The launcher could not wait for its worker while it ignored SIGCHLD.
            let routine = if *signal == libc::SIGCHLD as u64 {
                &mut child.steps
            } else {
                &mut launcher
            };
            let arguments = [*signal, program.add_words(action), 0, 8];
            routine.add_call("set a signal action", libc::SYS_rt_sigaction, &arguments);
        }
        let directory = &self.process.working_directory;
        let path = program.add_string(directory);
        child
            .steps
            .add_call(format!("enter {directory}"), libc::SYS_chdir, &[path]);
        memory::add_worker_mappings(&self.process, program, &mut child.steps);
        stored_values::install_updates(&self.process, plan.mode, slot, &mut child.steps)?;
        let program = slot.get_program();
        descriptors::add_descriptors(&self.process, program, &mut child);
        locks::add_locks(&self.process.file_locks, program, &mut child);
        tmp::add_unlink_steps(&self.process, program, &mut child.steps);
        for (kind, value) in &self.process.interval_timers {
            child.steps.add_call(
                "arm a timer",
                libc::SYS_setitimer,
                &[*kind, program.add_words(value)],
            );
        }
        let (mut init, mut read_faults) = (InitRoutine::default(), ReadFaults::default());
        init.shares_launcher_memory = plan.mode == MemoryMode::Retained;
        if !init.shares_launcher_memory {
            plan.working_set
                .add_write_faults(&mut init.steps_before_worker);
            read_faults = plan.working_set.build_read_faults();
        }
        threads::add_threads(
            &self.process,
            &self.vector_layout,
            read_faults,
            program,
            &mut child,
            &mut init,
        );
        let entry = child.add_worker_launch(init, program);
        slot.run_routine(launcher, &[])?;
        Ok(entry)
    }

    /// Empties `slot`, then creates the `/tmp`, sockets and pipes of its next worker.
    pub fn prepare_generation(&self, slot: &mut Slot) -> Result<GenerationFiles, CheckpointError> {
        let network = slot.renew_generation()?;
        slot.avoid_devices(|device| {
            self.process
                .used_file_ids
                .iter()
                .any(|(id, _)| id[0] == device)
        })?;
        let files = GenerationFiles::create(&self.process.files, network)?;
        tmp::write_entries(&self.process.tmp_entries, &self.data, slot)?;
        Ok(files)
    }
}
