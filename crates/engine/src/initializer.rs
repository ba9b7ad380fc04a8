//! The process that initializes a function and becomes its image.

use std::fs::File;
use std::net::SocketAddrV4;
use std::os::unix::fs::MetadataExt;

use clonesafe_checkpoint::{DumpTarget, dump_process};
use clonesafe_sandbox::{
    ClockOffsets, Command, Context, Limits, Slot, SlotConfig, prepare_root, resolve_executable,
};
use tokio::sync::oneshot;

use crate::CheckpointReport;
use crate::engine::{CacheDirectory, Engine};
use crate::error::EngineError;
use crate::guest::{ExitReason, GuestEndpoints, WorkerIdentity};
use crate::slot_handle::SlotHandle;

const WORKING_DIRECTORY: &str = "/var/task";

pub struct InitializerSpec {
    /// The first element is an absolute path inside the root filesystem.
    pub command: Vec<String>,
    pub environment: Vec<(String, String)>,
    pub limits: Limits,
    /// Loopback addresses for [`GuestEndpoints::extra_listeners`].
    pub extra_addresses: Vec<SocketAddrV4>,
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
    directory: CacheDirectory,
    output_inode: u64,
    limits: Limits,
}

impl Engine {
    /// Starts `spec.command` in a new slot, on the root filesystem in `directory`.
    pub async fn start_initializer(
        &self,
        directory: CacheDirectory,
        spec: InitializerSpec,
    ) -> Result<(Initializer, GuestEndpoints), EngineError> {
        let (engine, root) = (self.clone(), directory.get_root_path());
        let limits = spec.limits;
        let create_slot = move || {
            prepare_root(&root)?;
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
            let entry = command.add_to(slot.get_program());
            slot.seal_program()?;
            let (listener, extra_listeners) = slot.renew_generation()?.into_listeners();
            listener
                .set_nonblocking(true)
                .context("configure the listener")?;
            let WorkerIdentity {
                generation,
                worker_id,
            } = &spec.identity;
            slot.get_generation_page()
                .start_guest(*generation, worker_id, false)?;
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
        slot.launch_process(vec![writer.into()]).await?;
        Ok((
            Initializer {
                slot,
                directory,
                output_inode,
                limits,
            },
            endpoints,
        ))
    }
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
    ) -> Result<(CacheDirectory, CheckpointReport), EngineError> {
        let (sender, receiver) = oneshot::channel();
        let dump = move || {
            let initializer = self;
            let slot = initializer.slot.get_slot();
            let target = DumpTarget {
                launcher_pid: slot.get_launcher_pid(),
                tmp_directory: &slot.get_tmp_path(),
                output_inode: initializer.output_inode,
                pending_call_port: call.client_port,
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
