//! Sends the probes to clones of two images, in the schedule that the clone check requires.

use std::sync::Arc;

use bytes::Bytes;
use clonesafe_clone_check::{
    CLONE_COUNT, CONCURRENT_CLONE_COUNT, CheckOutputs, CheckRules, CloneCheckError, ProbeOutput,
    ROUND_COUNT, compare_outputs,
};
use clonesafe_faults::is_injected;
use clonesafe_sql_endpoint::{SqlEndpoint, TransactionOutcome};
use tokio::time::Instant;

use super::probed_clone::{ProbedClone, probe_concurrently};
use super::{Build, BuildError, compute_grant_deadline};
use crate::guest::{HandlerResult, describe_error_document, encode_error_document};
use crate::lease::GrantKind;
use crate::version::Version;
use crate::worker::{DeliveryOptions, HandlerOutput, SQL_ERROR_TYPE, Worker, WorkerError};

/// A probe has no caller.
const PROBE_CALLER: &str = "";
/// The workers from which the working set is taken.
const SAMPLE_COUNT: usize = 3;
/// A hook may fail now and then, which costs only a resume.
const MAX_TRIAL_RESUME_COUNT: usize = 3;
/// A stall of the machine can make a correct function exceed a timeout.
const MAX_TIMEOUT_COUNT: usize = 3;
/// The further checks after a result that can be a coincidence. A clone-safe function then fails with a
/// probability of at most 2e-8, and a second one keeps most of the test's power.
const CONFIRMATION_COUNT: usize = 2;

impl Build {
    /// Clones get real grants, but their results are never committed.
    pub(super) async fn check_clones(&self, images: [&Arc<Version>; 2]) -> Result<(), BuildError> {
        let mut result = self.compare_clones(images).await?;
        if matches!(result, Err(CloneCheckError::Suspected(_)))
            && !is_injected("refuse_coincidences")
        {
            for _ in 0..CONFIRMATION_COUNT {
                self.report_progress("Comparing new clones, because a repeat can be a coincidence")
                    .await;
                result = self.compare_clones(images).await?;
                if result.is_err() {
                    break;
                }
            }
        }
        result.map_err(|error| BuildError::Function(error.to_string()))
    }

    async fn compare_clones(
        &self,
        images: [&Arc<Version>; 2],
    ) -> Result<Result<(), CloneCheckError>, BuildError> {
        let mut outputs = CheckOutputs::default();
        for clone_index in 0..CLONE_COUNT {
            for (image, outputs) in images.into_iter().zip(&mut outputs.alternating) {
                let run_probes = || ProbedClone::new(self, image, clone_index).run_all_probes();
                outputs.extend(self.repeat_after_timeouts(run_probes).await?);
            }
        }
        self.check_first_round_succeeds(images[0], &outputs.alternating[0])?;
        if !is_injected("ignore_first_request_errors") {
            (self.check_first_round_errors(images[0], &outputs.alternating)).await?;
        }
        if self.config.has_sql_endpoint && !is_injected("ignore_first_request_errors") {
            self.check_first_requests(images[0]).await?;
        }
        if !is_injected("skip_concurrent_clones") {
            let create_clone = |index| ProbedClone::new(self, images[0], index);
            outputs.concurrent =
                probe_concurrently((0..CONCURRENT_CLONE_COUNT).map(create_clone).collect()).await?;
        }
        let invocation_limit = self.config.max_invocations_per_worker as usize;
        if (1..self.iterate_steps().count()).contains(&invocation_limit)
            && !is_injected("skip_unlimited_clones")
        {
            outputs.unlimited = self.probe_unlimited_clones(images[0]).await?;
        }
        let rules = CheckRules {
            unique_fields: self.config.unique_fields.clone(),
            intended_repeats: self.settings.intended_repeats.clone(),
        };
        let compare = move || compare_outputs(&outputs, &rules);
        Ok(tokio::task::spawn_blocking(compare).await?)
    }

    /// Fails if no worker of `image` becomes ready. Without probes, its hooks may connect to every
    /// destination, like those of any worker.
    pub(super) async fn check_resume(&self, image: &Arc<Version>) -> Result<(), BuildError> {
        if is_injected("skip_trial_resume") {
            return Ok(());
        }
        let slot = self.pool.reserve_slot();
        let mut result = Ok(());
        for _ in 0..MAX_TRIAL_RESUME_COUNT {
            let worker = self.start_clone(image, slot.index).await?;
            result = wait_for_clone(worker).await.map(drop);
            if !matches!(
                result,
                Err(BuildError::Function(_) | BuildError::Timeout(_))
            ) {
                break;
            }
        }
        result
    }

    /// Records in the image which pages a worker touches up to its first response.
    pub(super) async fn record_working_set(&self, image: &Arc<Version>) -> Result<(), BuildError> {
        let slot = self.pool.reserve_slot();
        image.image.start_sampling()?;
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

    /// Returns the round and the probe index of each request that a clone gets.
    pub(super) fn iterate_steps(&self) -> impl Iterator<Item = (usize, usize)> + use<> {
        let probe_count = self.settings.probes.len();
        (0..ROUND_COUNT * probe_count).map(move |step| (step / probe_count, step % probe_count))
    }

    /// Shows how values advance in a function whose workers end before the last round. In workers
    /// with one invocation, a counter nonce is constant. Returns `None` if a clone fails.
    async fn probe_unlimited_clones(
        &self,
        image: &Arc<Version>,
    ) -> Result<Option<Vec<ProbeOutput>>, BuildError> {
        let create_clone = |index| ProbedClone::new(self, image, index).remove_invocation_limit();
        let mut outputs = Vec::new();
        for end in (2..=CLONE_COUNT).step_by(2) {
            outputs.extend(probe_concurrently((end - 2..end).map(create_clone).collect()).await?);
            if outputs.len() < end * self.iterate_steps().count() {
                return Ok(None);
            }
        }
        Ok(Some(outputs))
    }

    pub(super) async fn resume_clone(
        &self,
        image: &Arc<Version>,
        slot_index: u32,
    ) -> Result<Worker, BuildError> {
        self.repeat_after_timeouts(|| async move {
            let mut worker = self.start_clone(image, slot_index).await?;
            worker.outbound.start_probing();
            worker.sql.iter().for_each(SqlEndpoint::start_recording);
            wait_for_clone(worker).await
        })
        .await
    }

    /// Each call of `run_clone` must use a new worker. An enclosing call does not repeat the last error.
    pub(super) async fn repeat_after_timeouts<T, Run: Future<Output = Result<T, BuildError>>>(
        &self,
        run_clone: impl Fn() -> Run,
    ) -> Result<T, BuildError> {
        let mut timeout_count = 0;
        loop {
            let message = match run_clone().await {
                Err(BuildError::Timeout(message)) => message,
                Err(BuildError::Worker(error)) if is_timeout(&error) => error.to_string(),
                result => return result,
            };
            timeout_count += 1;
            if timeout_count == MAX_TIMEOUT_COUNT || is_injected("refuse_coincidences") {
                return Err(BuildError::Function(message));
            }
            self.report_progress("Replacing a clone that has timed out")
                .await;
        }
    }

    async fn start_clone(
        &self,
        image: &Arc<Version>,
        slot_index: u32,
    ) -> Result<Worker, BuildError> {
        let grants = &self.pool.grants;
        let grant = grants.acquire_grant(
            slot_index,
            self.version_id,
            GrantKind::Durable,
            compute_grant_deadline(),
        );
        let result = Worker::resume(image, &self.pool.sql, grant, || ()).await;
        Ok(result.map_err(BuildError::Worker)?.0)
    }

    /// State that breaks in a restore, such as a pooled connection, fails only at its first use.
    fn check_first_round_succeeds(
        &self,
        image: &Version,
        outputs: &[ProbeOutput],
    ) -> Result<(), BuildError> {
        for index in 0..self.settings.probes.len() {
            let results = outputs.iter().filter(|output| output.probe_index == index);
            let successes = results.clone().filter(|output| !output.is_error);
            let explanation = match successes.map(|output| output.round).min() {
                Some(0) => continue,
                Some(_) if is_injected("ignore_first_request_errors") => continue,
                Some(_) => {
                    " the first time that it ran, so every new worker would fail a request; renew \
                     the state that it uses in an after-restore hook"
                }
                None => {
                    ", so the clone check saw no real output; correct its payload or the handler"
                }
            };
            let first_body = results.map(|output| &*output.body).next();
            return Err(BuildError::Function(format!(
                "probe {} got a function error from every clone{explanation}. The error: {}",
                index + 1,
                describe_error_document(&image.log, first_body.unwrap_or_default())
            )));
        }
        Ok(())
    }
}

async fn wait_for_clone(mut worker: Worker) -> Result<Worker, BuildError> {
    match worker.wait_until_ready().await {
        Ok(()) => Ok(worker),
        Err(error) => Err(describe_error(
            &mut worker,
            "a clone did not become ready",
            error,
        )),
    }
}

pub(super) async fn run_probe(
    worker: &mut Worker,
    image: &Version,
    payload: &str,
) -> Result<HandlerOutput, WorkerError> {
    // Handlers may copy the request ID into a field that must be unique.
    let request_id = format!("{:032x}", fastrand::u128(..));
    let payload = Bytes::copy_from_slice(payload.as_bytes());
    // A probe has no deadline apart from the handler's timeout.
    let deadline = Instant::now() + 2 * image.limits.handler_timeout;
    let options = DeliveryOptions {
        is_probe: true,
        ..DeliveryOptions::default()
    };
    worker.deliver_request(&request_id, PROBE_CALLER, payload, &options, deadline)?;
    let mut output = worker.wait_for_output().await?;
    // The next probe must not wait for this one's row locks.
    if let Some(transaction) = output.transaction.take()
        && let TransactionOutcome::Failed(failure) = transaction.roll_back(None).await
    {
        output.result =
            HandlerResult::Error(encode_error_document(SQL_ERROR_TYPE, failure.message));
    }
    Ok(output)
}

pub(super) fn describe_error(
    worker: &mut Worker,
    step: impl std::fmt::Display,
    error: WorkerError,
) -> BuildError {
    if matches!(error, WorkerError::LeaseEnded) {
        return BuildError::Worker(error);
    }
    let output_tail = worker.session.server.output.take_tail();
    let hint = describe_blocked_probe(worker).unwrap_or_default();
    match BuildError::describe_failure(format_args!("{step}: {error}{hint}"), &output_tail) {
        BuildError::Function(message) if is_timeout(&error) => BuildError::Timeout(message),
        error => error,
    }
}

/// The lifecycle's only other error is a call out of order, which every clone repeats.
fn is_timeout(error: &WorkerError) -> bool {
    matches!(
        error,
        WorkerError::RestoreTimeout | WorkerError::HookTimeout(..) | WorkerError::Lifecycle(_)
    )
}

pub(super) fn describe_blocked_probe(worker: &Worker) -> Option<String> {
    let name = &worker.outbound.find_blocked_destination()?.name;
    Some(format!(
        "\nThe clone's connection to {name} was reset, because probes must not cause side \
         effects. If they cause none there, set allow_probes = true for that destination."
    ))
}
