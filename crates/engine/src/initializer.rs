//! The process that initializes a function and becomes its image.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use clonesafe_checkpoint::{DumpTarget, InitTracer, SaveConnection, dump_process};
use clonesafe_sandbox::{
    ClockOffsets, Command, Context, ExtraAddress, Limits, MemoryCallFilter, Slot, SlotConfig,
    limit_cpu_info, list_children, prepare_root, resolve_executable,
};
use tokio::sync::oneshot;

use crate::CheckpointReport;
use crate::cpu_allocator::CpuClaim;
use crate::engine::{CacheDirectory, Engine};
use crate::error::EngineError;
use crate::guest::{ExitReason, GuestEndpoints, WorkerIdentity};
use crate::slot_handle::SlotHandle;

const WORKING_DIRECTORY: &str = "/var/task";
const CHILD_POLL_INTERVAL: Duration = Duration::from_millis(1);

pub struct InitializerSpec {
    /// The first element is an absolute path inside the root filesystem.
    pub command: Vec<String>,
    pub environment: Vec<(String, String)>,
    pub limits: Limits,
    /// Loopback addresses for [`GuestEndpoints::extra_listeners`].
    pub extra_addresses: Vec<ExtraAddress>,
    pub identity: WorkerIdentity,
}

/// The Runtime API call in which the guest is checkpointed.
pub struct PendingCall {
    pub client_port: u16,
    /// The only thread that runs after a restore until [`crate::Worker::release_threads`].
    pub reseed_thread_id: Option<u32>,
}

/// Dropping it kills the process.
pub struct Initializer {
    slot: SlotHandle,
    tracer: InitTracer,
    directory: CacheDirectory,
    output_inode: u64,
    limits: Limits,
    extra_addresses: Vec<ExtraAddress>,
    _cpu_claim: Option<CpuClaim>,
}

impl Engine {
    /// Shows the process of `slot` only as many CPUs as its quota can keep busy. Libraries size
    /// their thread pools by that count, and surplus threads spend the quota in spin loops.
    fn limit_visible_cpus(
        &self,
        slot: &Slot,
        directory: &CacheDirectory,
        limits: &Limits,
    ) -> Result<Option<CpuClaim>, EngineError> {
        if clonesafe_faults::is_injected("show_all_cpus") {
            return Ok(None);
        }
        let allocator = &self.0.cpu_allocator;
        let claim = allocator.bind_process(slot.get_launcher_pid(), limits.cpu_millicores);
        if let Some(claim) = &claim {
            limit_cpu_info(&directory.get_root_path(), claim.list_cpus().len())?;
        }
        Ok(claim)
    }

    /// Starts `spec.command` in a new slot, on the root filesystem in `directory`.
    pub async fn start_initializer(
        &self,
        directory: CacheDirectory,
        spec: InitializerSpec,
    ) -> Result<(Initializer, GuestEndpoints), EngineError> {
        let (engine, root) = (self.clone(), directory.get_root_path());
        let (limits, extra_addresses) = (spec.limits, spec.extra_addresses.clone());
        let create_slot = move || {
            prepare_root(&root, &spec.command)?;
            let program = spec.command.first();
            let executable_path = program.and_then(|path| resolve_executable(&root, path));
            let config = SlotConfig {
                root: &root,
                executable_path: executable_path.as_deref(),
                limits: spec.limits,
                clock_offsets: ClockOffsets::default(),
                extra_addresses: &spec.extra_addresses,
            };
            let mut slot = Slot::create(&engine.0.host, &config)?;
            let command = Command {
                arguments: &spec.command,
                environment: &spec.environment,
                working_directory: WORKING_DIRECTORY,
            };
            let entry = command.install_in_slot(&mut slot)?;
            slot.seal_program(&MemoryCallFilter::default())?;
            let (listener, extra_listeners) = slot.renew_generation()?.into_listeners();
            listener
                .set_nonblocking(true)
                .context("configure the listener")?;
            Ok((
                SlotHandle::new(slot, entry, engine)?,
                listener,
                extra_listeners,
            ))
        };
        let (mut slot, listener, extra_listeners) =
            self.0.creation_threads.run_job(create_slot).await?;

        let (writer, reader) = tokio::net::unix::pipe::pipe().context("create the output pipe")?;
        let writer = File::from(
            writer
                .into_blocking_fd()
                .context("configure the output pipe")?,
        );
        let output_inode = writer.metadata().context("inspect the output pipe")?.ino();
        let reader = reader
            .into_nonblocking_fd()
            .context("configure the output pipe")?;
        let endpoints = GuestEndpoints::register(listener, extra_listeners, reader)?;
        let cpu_claim = self.limit_visible_cpus(slot.get_slot(), &directory, &limits)?;
        slot.request_launch(vec![writer.into()])?;
        let tracer = start_traced_process(&mut slot, &spec.identity).await?;
        Ok((
            Initializer {
                slot,
                tracer,
                directory,
                output_inode,
                limits,
                extra_addresses,
                _cpu_claim: cpu_claim,
            },
            endpoints,
        ))
    }
}

/// Attaches to the launched process while it waits for its generation, and then lets it start.
async fn start_traced_process(
    slot: &mut SlotHandle,
    identity: &WorkerIdentity,
) -> Result<InitTracer, EngineError> {
    let pid = loop {
        // The only report before the generation is a failure.
        let report = tokio::time::timeout(CHILD_POLL_INTERVAL, slot.wait_for_start()).await;
        report.unwrap_or(Ok(()))?;
        if let Some(pid) = list_children(slot.get_slot().get_launcher_pid()).pop() {
            break pid;
        }
    };
    let attachment = tokio::task::spawn_blocking(move || InitTracer::attach_process(pid));
    let tracer = attachment.await.map_err(|_| EngineError::Stopped)??;
    let page = slot.get_slot_mut().get_generation_page();
    page.start_guest(identity.generation, &identity.worker_id, false)?;
    slot.wait_for_start().await?;
    Ok(tracer)
}

impl Initializer {
    /// Cancel-safe.
    pub async fn wait_for_exit(&mut self) -> ExitReason {
        self.slot.wait_for_exit().await
    }

    /// Writes the process into its directory, which then is a whole image, and kills it. All of
    /// the guest's connections must stay open meanwhile.
    pub async fn write_checkpoint(
        self,
        call: PendingCall,
        save_connection: Box<SaveConnection>,
    ) -> Result<(CacheDirectory, CheckpointReport), EngineError> {
        let (sender, receiver) = oneshot::channel();
        let dump = move || {
            let initializer = self;
            let slot = initializer.slot.get_slot();
            let target = DumpTarget {
                launcher_pid: slot.get_launcher_pid(),
                writable_paths: &slot.list_writable_paths(),
                init_tracer: &initializer.tracer,
                output_inode: initializer.output_inode,
                pending_call_port: call.client_port,
                extra_addresses: &initializer.extra_addresses,
                save_connection: &save_connection,
                reseed_thread_id: call.reseed_thread_id,
                max_data_bytes: initializer.limits.memory_bytes + initializer.limits.tmp_bytes,
            };
            let report = dump_process(&target, initializer.directory.get_path());
            slot.kill_processes();
            let _ = sender.send(report.map(|report| (initializer.directory, report)));
        };
        // A thread of its own, because only a tracer's exit releases all of its tracees.
        let builder = std::thread::Builder::new().name("checkpoint".into());
        builder
            .spawn(dump)
            .context("start the checkpoint's thread")?;
        Ok(receiver.await.map_err(|_| EngineError::Stopped)??)
    }
}
