//! A slot as asynchronous code uses it.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use clonesafe_checkpoint::{RetainedMemory, SlotPlan};
use clonesafe_faults::is_injected;
use clonesafe_sandbox::{
    Context, ExitStatus, LaunchEntry, Report, SandboxError, Slot, SystemError, WorkerProcess,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::engine::Engine;
use crate::error::EngineError;
use crate::guest::ExitReason;

const SIGKILL: i32 = 9;

/// Dropping the handle kills the slot's processes and removes the slot in the background.
pub(crate) struct SlotHandle {
    /// `None` only during the drop.
    slot: Option<AsyncFd<Slot>>,
    entry: LaunchEntry,
    /// The running process, from its start report on.
    process: Option<WorkerProcess>,
    /// `None` for an initializer.
    pub plan: Option<Arc<SlotPlan>>,
    pub retained_memory: Option<Box<RetainedMemory>>,
    /// The host's CPU time for the last reset.
    pub reset_cpu_time: Duration,
    exit_reason: Option<ExitReason>,
    engine: Engine,
}

impl SlotHandle {
    pub(crate) fn new(slot: Slot, entry: LaunchEntry, engine: Engine) -> Result<Self, SystemError> {
        let slot = {
            let _runtime = engine.0.runtime.enter();
            #[expect(deprecated, reason = "a slot owns one descriptor for its whole life")]
            AsyncFd::with_interest(slot, Interest::READABLE).context("register a slot")?
        };
        Ok(Self {
            slot: Some(slot),
            entry,
            process: None,
            plan: None,
            retained_memory: None,
            reset_cpu_time: Duration::ZERO,
            exit_reason: None,
            engine,
        })
    }

    fn get_registration(&self) -> &AsyncFd<Slot> {
        self.slot
            .as_ref()
            .expect("the slot is present until the drop")
    }

    pub(crate) fn get_slot(&self) -> &Slot {
        self.get_registration().get_ref()
    }

    pub(crate) fn get_slot_mut(&mut self) -> &mut Slot {
        self.slot
            .as_mut()
            .expect("the slot is present until the drop")
            .get_mut()
    }

    /// Starts the slot's process, and returns once it has reported its start.
    pub(crate) async fn launch_process(&mut self, fds: Vec<OwnedFd>) -> Result<(), EngineError> {
        self.request_launch(fds)?;
        self.wait_for_start().await
    }

    pub(crate) fn request_launch(&mut self, fds: Vec<OwnedFd>) -> Result<(), EngineError> {
        self.exit_reason = None;
        let slot = self.get_slot();
        slot.launch_child(
            self.entry,
            &fds.iter().map(OwnedFd::as_fd).collect::<Vec<_>>(),
        )?;
        drop(fds);
        self.engine
            .0
            .limit_poller
            .watch_slot(slot.get_launcher_pid(), slot.get_monitor());
        Ok(())
    }

    /// Cancel-safe.
    pub(crate) async fn wait_for_start(&mut self) -> Result<(), EngineError> {
        match self.receive_report().await {
            Ok(Report::Started(process)) => self.process = Some(process),
            other => {
                let reason = self.explain_exit(other);
                return Err(EngineError::ExitedEarly(
                    self.exit_reason.insert(reason).clone(),
                ));
            }
        }
        Ok(())
    }

    pub(crate) fn kill_process(&mut self) {
        self.process = None;
    }

    /// Cancel-safe.
    pub(crate) async fn wait_for_exit(&mut self) -> ExitReason {
        if let Some(reason) = &self.exit_reason {
            return reason.clone();
        }
        let reason = self.explain_exit(self.receive_report().await);
        self.exit_reason.insert(reason).clone()
    }

    /// Waits for the exit of a process that the host has killed. Returns whether the slot is empty
    /// and can be reused: a worker's exit is reported only when its PID namespace has no process.
    pub(crate) async fn wait_until_empty(&mut self) -> bool {
        let is_empty = match &self.exit_reason {
            Some(reason) => matches!(reason, ExitReason::Exited(_)),
            None => loop {
                match self.receive_report().await {
                    // The launch was cancelled. Dropping the handle kills the process.
                    Ok(Report::Started(process)) if !is_injected("lose_cancelled_slot") => {
                        drop(process)
                    }
                    other => break matches!(other, Ok(Report::Exited(_))),
                }
            },
        };
        self.engine
            .0
            .limit_poller
            .unwatch_slot(self.get_slot().get_launcher_pid());
        // A cgroup remembers a kill for memory, which would count against the next worker.
        is_empty && self.get_slot().get_monitor().find_violation().is_none()
    }

    pub(crate) async fn wait_for_routine(&self) -> Result<(), SandboxError> {
        match self.receive_report().await? {
            Report::Finished => Ok(()),
            _ => Err(SandboxError::UnexpectedReport),
        }
    }

    async fn receive_report(&self) -> Result<Report, SandboxError> {
        let receive = |slot: &Slot| {
            slot.try_receive_report()
                .transpose()
                .ok_or(io::Error::from(io::ErrorKind::WouldBlock))
        };
        let result = self
            .get_registration()
            .async_io(Interest::READABLE, receive)
            .await;
        result.context("wait for the launcher")?
    }

    fn explain_exit(&self, report: Result<Report, SandboxError>) -> ExitReason {
        let reason = match report {
            Ok(Report::Exited(ExitStatus::Signal(SIGKILL))) => {
                ExitReason::Exited(ExitStatus::Signal(SIGKILL))
            }
            Ok(Report::Exited(status)) => return ExitReason::Exited(status),
            Ok(_) => ExitReason::SandboxFailed(SandboxError::UnexpectedReport.to_string()),
            Err(error) => ExitReason::SandboxFailed(error.to_string()),
        };
        self.get_slot()
            .get_monitor()
            .find_violation()
            .map_or(reason, ExitReason::ExceededLimit)
    }
}

impl Drop for SlotHandle {
    fn drop(&mut self) {
        if let Some(slot) = self.slot.take().map(AsyncFd::into_inner) {
            slot.kill_processes();
            self.engine
                .0
                .limit_poller
                .unwatch_slot(slot.get_launcher_pid());
            self.engine.0.removal_thread.submit_job(move || drop(slot));
        }
    }
}
