//! Sends the probes to clones of two images, in the schedule that the clone check requires.

use std::sync::Arc;

use bytes::Bytes;
use clonesafe_clone_check::{CLONE_COUNT, CheckRules, ProbeOutput, ROUND_COUNT, compare_outputs};
use clonesafe_sql_endpoint::{Conclusion, SqlEndpoint};
use tokio::time::Instant;

use super::{Build, BuildError, compute_grant_deadline};
use crate::guest::{HandlerResult, describe_error_document, encode_error_document};
use crate::version::Version;
use crate::worker::{HandlerOutput, SQL_ERROR_TYPE, Worker, WorkerError};

/// The outputs of all clones are in memory together.
const MAX_OUTPUT_BYTES_PER_CLONE: usize = 64 * 1024 * 1024;
/// The workers from which the working set is taken.
const SAMPLE_COUNT: usize = 3;

impl Build {
    /// Clones get real grants, but their results are never committed.
    pub(super) async fn check_clones(&self, images: [&Arc<Version>; 2]) -> Result<(), BuildError> {
        let mut outputs = [Vec::new(), Vec::new()];
        for clone_index in 0..CLONE_COUNT {
            for (image, outputs) in images.into_iter().zip(&mut outputs) {
                outputs.extend(self.probe_clone(image, clone_index).await?);
            }
        }
        self.check_probes_succeed(images[0], &outputs[0])?;
        let rules = CheckRules {
            unique_fields: self.config.unique_fields.clone(),
            intended_repeats: self.settings.intended_repeats.clone(),
        };
        let compare = move || compare_outputs(&outputs[0], &outputs[1], &rules);
        let result = tokio::task::spawn_blocking(compare).await?;
        result.map_err(|error| BuildError::Function(error.to_string()))
    }

    /// Records in the image which pages a worker touches up to its first response.
    pub(super) async fn record_working_set(&self, image: &Arc<Version>) -> Result<(), BuildError> {
        let slot = self.pool.reserve_slot();
        let mut samples = Vec::new();
        for payload in self.settings.probes.iter().cycle().take(SAMPLE_COUNT) {
            let mut worker = self.resume_clone(image, slot.index).await?;
            if let Ok(HandlerOutput {
                result: HandlerResult::Response(_),
                ..
            }) = run_probe(&mut worker, image, payload).await
            {
                samples.extend(worker.process.sample_working_set().await);
            }
        }
        Ok(image.image.store_working_set(&samples)?)
    }

    /// A worker that terminates after a result, as `max_invocations_per_worker` can require, is
    /// replaced for the remaining probes.
    async fn probe_clone(
        &self,
        image: &Arc<Version>,
        clone_index: usize,
    ) -> Result<Vec<ProbeOutput>, BuildError> {
        let slot = self.pool.reserve_slot();
        let (mut outputs, mut output_bytes, mut ready_worker) = (Vec::new(), 0, None);
        for round in 0..ROUND_COUNT {
            for (probe_index, payload) in self.settings.probes.iter().enumerate() {
                let mut worker = match ready_worker.take() {
                    Some(worker) => worker,
                    None => self.resume_clone(image, slot.index).await?,
                };
                let result = run_probe(&mut worker, image, payload).await;
                let step = format!("probe {} failed", probe_index + 1);
                let output = result.map_err(|error| describe_error(&mut worker, step, error))?;
                let (body, is_error) = match output.result {
                    HandlerResult::Response(body) => (body.to_vec(), false),
                    HandlerResult::Error(body) => (body.to_vec(), true),
                };
                if is_error && let Some(hint) = describe_blocked_probe(&worker) {
                    let error = describe_error_document(&image.log, &body);
                    let number = probe_index + 1;
                    return Err(BuildError::Function(format!(
                        "probe {number} failed: {error}{hint}"
                    )));
                }
                let (entries, mut sent_bytes) = (output.entries, worker.outbound.take_sent_bytes());
                sent_bytes.extend(worker.sql.iter().flat_map(SqlEndpoint::take_recording));
                output_bytes += sent_bytes
                    .iter()
                    .map(|(_, bytes)| bytes.len())
                    .sum::<usize>();
                output_bytes += body.len() + entries.iter().map(String::len).sum::<usize>();
                if output_bytes > MAX_OUTPUT_BYTES_PER_CLONE {
                    return Err(BuildError::Function(format!(
                        "the probes' outputs exceed {MAX_OUTPUT_BYTES_PER_CLONE} bytes in \
                         {ROUND_COUNT} rounds; use fewer probes or ones with smaller responses"
                    )));
                }
                outputs.push(ProbeOutput {
                    clone_index,
                    probe_index,
                    round,
                    body,
                    is_error,
                    entries,
                    sent_bytes,
                });
                ready_worker = worker.wait_until_ready().await.is_ok().then_some(worker);
            }
        }
        Ok(outputs)
    }

    async fn resume_clone(
        &self,
        image: &Arc<Version>,
        slot_index: u32,
    ) -> Result<Worker, BuildError> {
        let grant =
            self.pool
                .grants
                .acquire_grant(slot_index, self.version_id, compute_grant_deadline());
        let (mut worker, _) = Worker::resume(image, &self.pool.sql, grant)
            .await
            .map_err(BuildError::Worker)?;
        worker.outbound.start_probing();
        worker.sql.iter().for_each(SqlEndpoint::start_recording);
        match worker.wait_until_ready().await {
            Ok(()) => Ok(worker),
            Err(error) => Err(describe_error(
                &mut worker,
                "a clone did not become ready",
                error,
            )),
        }
    }

    fn check_probes_succeed(
        &self,
        image: &Version,
        outputs: &[ProbeOutput],
    ) -> Result<(), BuildError> {
        for index in 0..self.settings.probes.len() {
            let mut results = outputs.iter().filter(|output| output.probe_index == index);
            if let Some(first) = results.next()
                && first.is_error
                && results.all(|output| output.is_error)
            {
                return Err(BuildError::Function(format!(
                    "probe {} got a function error from every clone, so the clone check saw no \
                     real output; correct its payload or the handler. The error: {}",
                    index + 1,
                    describe_error_document(&image.log, &first.body)
                )));
            }
        }
        Ok(())
    }
}

async fn run_probe(
    worker: &mut Worker,
    image: &Version,
    payload: &str,
) -> Result<HandlerOutput, WorkerError> {
    // Handlers may copy the request ID into a field that must be unique.
    let request_id = format!("{:032x}", fastrand::u128(..));
    let payload = Bytes::copy_from_slice(payload.as_bytes());
    // A probe has no deadline apart from the handler's timeout.
    let deadline = Instant::now() + 2 * image.limits.handler_timeout;
    worker.deliver_request(&request_id, payload, deadline)?;
    let mut output = worker.wait_for_output().await?;
    // The next probe must not wait for this one's row locks.
    if let Some(transaction) = output.transaction.take()
        && let Conclusion::Failed { failure, .. } = transaction.roll_back(None).await
    {
        output.result =
            HandlerResult::Error(encode_error_document(SQL_ERROR_TYPE, failure.message));
    }
    Ok(output)
}

fn describe_error(
    worker: &mut Worker,
    step: impl std::fmt::Display,
    error: WorkerError,
) -> BuildError {
    if matches!(error, WorkerError::LeaseEnded) {
        return BuildError::Worker(error);
    }
    let output_tail = worker.session.server.output.take_tail();
    let hint = describe_blocked_probe(worker).unwrap_or_default();
    BuildError::describe_failure(format_args!("{step}: {error}{hint}"), &output_tail)
}

fn describe_blocked_probe(worker: &Worker) -> Option<String> {
    let name = &worker.outbound.find_blocked_destination()?.name;
    Some(format!(
        "\nThe clone's connection to {name} was reset, because probes must not cause side \
         effects. If they cause none there, set allow_probes = true for that destination."
    ))
}
