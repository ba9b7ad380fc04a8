//! Records the outputs of one clone, alone or in lockstep with others.

use std::pin::pin;
use std::sync::Arc;

use clonesafe_clone_check::{ProbeOutput, ROUND_COUNT};
use clonesafe_sql_endpoint::SqlEndpoint;
use futures::future::try_join_all;
use tokio::sync::Barrier;

use super::probe::{describe_blocked_probe, describe_error, run_probe};
use super::{Build, BuildError};
use crate::guest::{HandlerResult, describe_error_document};
use crate::pool::Slot;
use crate::version::Version;
use crate::worker::{Worker, describe_calls};

/// The outputs of all clones are in memory together.
const MAX_OUTPUT_BYTES_PER_CLONE: usize = 64 * 1024 * 1024;

/// A clone under test. A worker that terminates after a result, as `max_invocations_per_worker` can
/// require, is replaced for the remaining probes.
pub struct ProbedClone<'a> {
    build: &'a Build,
    image: &'a Arc<Version>,
    clone_index: usize,
    has_invocation_limit: bool,
    /// Dropped before `slot`.
    ready_worker: Option<Worker>,
    slot: Slot,
    outputs: Vec<ProbeOutput>,
    output_bytes: usize,
}

impl<'a> ProbedClone<'a> {
    pub fn new(build: &'a Build, image: &'a Arc<Version>, clone_index: usize) -> Self {
        Self {
            build,
            image,
            clone_index,
            has_invocation_limit: true,
            ready_worker: None,
            slot: build.pool.reserve_slot(),
            outputs: Vec::new(),
            output_bytes: 0,
        }
    }

    pub fn remove_invocation_limit(mut self) -> Self {
        self.has_invocation_limit = false;
        self
    }

    pub async fn run_all_probes(mut self) -> Result<Vec<ProbeOutput>, BuildError> {
        for (round, probe_index) in self.build.iterate_steps() {
            let worker = self.take_ready_worker().await?;
            self.record_output(worker, round, probe_index).await?;
        }
        Ok(self.outputs)
    }

    /// Waits for `barrier` before each probe, also after a failure.
    async fn run_probes_in_lockstep(
        mut self,
        barrier: &Barrier,
    ) -> Result<Vec<ProbeOutput>, BuildError> {
        let mut result = Ok(());
        for (round, probe_index) in self.build.iterate_steps() {
            let mut worker = match result {
                Ok(()) => self.take_ready_worker().await,
                Err(error) => Err(error),
            };
            let mut release = pin!(barrier.wait());
            let is_released = match &mut worker {
                Ok(worker) => worker.serve_until(&mut release).await.is_ok(),
                Err(_) => false,
            };
            if !is_released {
                release.await;
            }
            result = match worker {
                Ok(worker) => self.record_output(worker, round, probe_index).await,
                Err(error) => Err(error),
            };
        }
        match result {
            Ok(()) | Err(BuildError::Function(_) | BuildError::Timeout(_)) => Ok(self.outputs),
            Err(error) => Err(error),
        }
    }

    async fn take_ready_worker(&mut self) -> Result<Worker, BuildError> {
        if let Some(worker) = self.ready_worker.take() {
            return Ok(worker);
        }
        let mut worker = self.build.resume_clone(self.image, self.slot.index).await?;
        if !self.has_invocation_limit {
            worker.remove_invocation_limit();
        }
        Ok(worker)
    }

    async fn record_output(
        &mut self,
        mut worker: Worker,
        round: usize,
        probe_index: usize,
    ) -> Result<(), BuildError> {
        let payload = &self.build.settings.probes[probe_index];
        let result = run_probe(&mut worker, self.image, payload).await;
        let step = format!("probe {} failed", probe_index + 1);
        let output = result.map_err(|error| describe_error(&mut worker, &step, error))?;
        let (body, is_error) = match output.result {
            HandlerResult::Response(body) => (body.to_vec(), false),
            HandlerResult::Error(body) => (body.to_vec(), true),
        };
        if is_error && let Some(hint) = describe_blocked_probe(&worker) {
            let error = describe_error_document(&self.image.log, &body);
            // A stalled clone gets the reset before its first write, where others get it after that.
            return Err(BuildError::Timeout(format!("{step}: {error}{hint}")));
        }
        let (entries, mut sent_bytes) = (output.entries, worker.outbound.take_sent_bytes());
        sent_bytes.extend(worker.sql.iter().flat_map(SqlEndpoint::take_recording));
        let calls = describe_calls(&output.messages);
        self.output_bytes += body.len()
            + entries.iter().chain(&calls).map(String::len).sum::<usize>()
            + (sent_bytes.iter().map(|(_, bytes)| bytes.len())).sum::<usize>();
        if self.output_bytes > MAX_OUTPUT_BYTES_PER_CLONE {
            return Err(BuildError::Function(format!(
                "the probes' outputs exceed {MAX_OUTPUT_BYTES_PER_CLONE} bytes in {ROUND_COUNT} \
                 rounds; use fewer probes or ones with smaller responses"
            )));
        }
        self.outputs.push(ProbeOutput {
            clone_index: self.clone_index,
            probe_index,
            round,
            body,
            is_error,
            entries,
            calls,
            sent_bytes,
        });
        self.ready_worker = worker.wait_until_ready().await.is_ok().then_some(worker);
        Ok(())
    }
}

/// Delivers each probe to all `clones` at once, when all of them are ready.
///
/// A clone that fails gets no more probes, and is no error: these clones compete for cores and row
/// locks, and the alternating clones have already shown that the probes succeed.
pub async fn probe_concurrently(
    clones: Vec<ProbedClone<'_>>,
) -> Result<Vec<ProbeOutput>, BuildError> {
    let barrier = Barrier::new(clones.len());
    let runs = clones
        .into_iter()
        .map(|clone| clone.run_probes_in_lockstep(&barrier));
    Ok(try_join_all(runs).await?.into_iter().flatten().collect())
}
