//! Refuses a function with `[sql]` whose handler fails once in each new worker. That error
//! terminates the worker, so every retry would fail too.

use std::sync::Arc;

use super::probe::run_probe;
use super::{Build, BuildError};
use crate::guest::{HandlerResult, describe_error_document};
use crate::version::Version;

/// A probe is refused only if it fails in this many workers, so a sporadic error refuses nothing.
const WORKER_COUNT: usize = 8;

impl Build {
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
