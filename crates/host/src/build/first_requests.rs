//! Refuses a function whose handler fails only in new workers. With `[sql]` that error terminates
//! the worker, so every retry can fail too.

use std::collections::BTreeMap;
use std::sync::Arc;

use clonesafe_clone_check::ProbeOutput;

use super::probe::run_probe;
use super::probed_clone::ProbedClone;
use super::{Build, BuildError};
use crate::guest::{HandlerResult, describe_error_document};
use crate::version::Version;

/// A probe is refused only if it fails in this many workers, so a sporadic error refuses nothing.
const WORKER_COUNT: usize = 8;
/// The clones that decide whether a probe's errors occur only in new workers.
const TRIAL_CLONE_COUNT: usize = 160;
/// Of errors that occur by chance, at most a half are a clone's first. So this many are with a
/// probability below 1e-8.
const MAX_FIRST_ERROR_COUNT: usize = 27;
const PROGRESS_INTERVAL: usize = 8;

impl Build {
    /// Refuses a probe whose first execution fails in many clones, and which never fails after a success.
    /// A pool that finds its connection's reset too late has that effect.
    pub(super) async fn check_first_round_errors(
        &self,
        image: &Arc<Version>,
        outputs: &[Vec<ProbeOutput>],
    ) -> Result<(), BuildError> {
        let mut error_counts: BTreeMap<_, _> = (outputs.iter().flatten())
            .filter(|output| output.is_error && output.round == 0)
            .map(|output| (output.probe_index, 0))
            .collect();
        for clone_index in 0..TRIAL_CLONE_COUNT {
            if error_counts.is_empty() {
                break;
            }
            if clone_index % PROGRESS_INTERVAL == 0 {
                self.report_progress("Probing more clones, because a first request has failed")
                    .await;
            }
            let run_probes = || {
                let clone = ProbedClone::new(self, image, clone_index);
                clone.remove_invocation_limit().run_all_probes()
            };
            let outputs = match self.repeat_after_timeouts(run_probes).await {
                // A function can depend on its limit of invocations.
                Err(BuildError::Function(_)) => break,
                result => result?,
            };
            error_counts.retain(|index, _| !has_error_after_success(&outputs, *index));
            for output in outputs.iter().filter(|output| output.round == 0) {
                let Some(error_count) = error_counts.get_mut(&output.probe_index) else {
                    continue;
                };
                *error_count += usize::from(output.is_error);
                if *error_count == MAX_FIRST_ERROR_COUNT {
                    return Err(BuildError::Function(format!(
                        "probe {} got a function error from {error_count} of {} clones the first \
                         time that it ran, and never after a success, so new workers would fail \
                         requests; renew the state that it uses in an after-restore hook. The \
                         error: {}",
                        output.probe_index + 1,
                        clone_index + 1,
                        describe_error_document(&image.log, &output.body)
                    )));
                }
            }
        }
        Ok(())
    }

    /// The clone check starts each worker with the first probe, which can hide another's failure.
    pub(super) async fn check_first_requests(
        &self,
        image: &Arc<Version>,
    ) -> Result<(), BuildError> {
        for (index, payload) in self.settings.probes.iter().enumerate().skip(1) {
            if let Some(error) = self.find_first_request_error(image, payload).await? {
                return Err(BuildError::Function(format!(
                    "probe {} got a function error as the first request of every clone. With \
                     [sql] an error terminates its worker, so every retry would fail too; renew \
                     the state that it uses in an after-restore hook. The error: {error}",
                    index + 1
                )));
            }
        }
        Ok(())
    }

    async fn find_first_request_error(
        &self,
        image: &Arc<Version>,
        payload: &str,
    ) -> Result<Option<String>, BuildError> {
        let slot = self.pool.reserve_slot();
        let mut error = None;
        for _ in 0..WORKER_COUNT {
            let mut worker = self.resume_clone(image, slot.index).await?;
            let output = run_probe(&mut worker, image, payload).await;
            let Ok(HandlerResult::Error(document)) = output.map(|output| output.result) else {
                return Ok(None);
            };
            error = Some(describe_error_document(&image.log, &document));
        }
        Ok(error)
    }
}

/// `outputs` are those of one clone, in order.
fn has_error_after_success(outputs: &[ProbeOutput], probe_index: usize) -> bool {
    let results = outputs
        .iter()
        .filter(|output| output.probe_index == probe_index);
    (results.skip_while(|output| output.is_error)).any(|output| output.is_error)
}
