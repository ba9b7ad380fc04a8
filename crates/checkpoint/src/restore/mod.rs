//! The restore of workers from an image.
//!
//! Whatever `fork` copies is restored once, in a slot's launcher: the address space and the signal
//! actions. The launcher never runs the guest's code. Descriptors, `/tmp` and threads are restored
//! for each worker.

mod descriptors;
mod generation_files;
mod locks;
mod memory;
mod memory_calls;
mod root_files;
mod stored_values;
mod threads;
mod tmp;
mod working_set;

use std::fs::File;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use clonesafe_sandbox::{
    ChildRoutine, ClockOffsets, Context, InitRoutine, LaunchEntry, Routine, Slot,
};

pub use self::generation_files::GenerationFiles;
use self::memory::MemoryPlan;
use self::memory_calls::ImageLayout;
pub use self::memory_calls::MemoryCallServer;
use self::working_set::ReadFaults;
pub use self::working_set::WorkingSet;
use crate::compatibility::check_this_host;
use crate::error::CheckpointError;
use crate::format::{Clocks, DATA_FILE_NAME, ProcessImage};
use crate::vector_state::VectorLayout;

/// A checkpointed process that this host can restore.
pub struct Image {
    process: ProcessImage,
    data: File,
    memory_plan: MemoryPlan,
    layout: Arc<ImageLayout>,
    vector_layout: VectorLayout,
    clock_offsets: ClockOffsets,
    working_set: OnceLock<WorkingSet>,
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
        let memory_plan = MemoryPlan::create(&process, &data)?;
        Ok(Self {
            layout: Arc::new(memory_plan.create_layout(&process, &data)?),
            memory_plan,
            vector_layout: VectorLayout::detect()?,
            clock_offsets: process.clocks.compute_offsets(&Clocks::read()),
            working_set: WorkingSet::read_from(directory)?
                .map_or_else(OnceLock::new, OnceLock::from),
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

    /// Returns the pages of the image that the worker with `pid` has touched.
    pub fn sample_working_set(&self, pid: u32) -> Result<WorkingSet, CheckpointError> {
        let sample = WorkingSet::sample_worker(pid, &self.process.mappings);
        Ok(sample.context("sample a worker's pages")?)
    }

    /// Adds the pages that all of `samples` have to the image in `directory`, unless it has a
    /// working set. Slots that are installed afterwards fault them in ahead.
    pub fn store_working_set(
        &self,
        samples: &[WorkingSet],
        directory: &Path,
    ) -> Result<(), CheckpointError> {
        self.working_set
            .get_or_init(|| WorkingSet::intersect_samples(samples))
            .write_to(directory)
    }

    pub fn has_working_set(&self) -> bool {
        self.working_set.get().is_some()
    }

    /// Maps the image in a new slot and seals the slot. Returns the routine that restores a worker
    /// when it is launched with [`GenerationFiles::guest_fds`], and the server of its memory calls.
    pub fn install_in_slot(
        &self,
        slot: &mut Slot,
    ) -> Result<(LaunchEntry, Option<MemoryCallServer>), CheckpointError> {
        self.memory_plan
            .install_mappings(slot, &self.process, &self.data)?;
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
        stored_values::add_updates(&self.process, program, &mut launcher, &mut child.steps);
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
        if let Some(working_set) = self.working_set.get() {
            working_set.add_write_faults(&mut init.steps_before_worker);
            read_faults = working_set.build_read_faults();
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
        let listener = slot.seal_program(&self.layout.filter)?;
        let layout = self.layout.clone();
        Ok((
            entry,
            listener.map(|listener| MemoryCallServer { listener, layout }),
        ))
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
