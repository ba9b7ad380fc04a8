//! The cost of one resume, which `deploy` prints.

use std::sync::Arc;

use super::probe::run_probe;
use super::{Build, BuildError};
use crate::version::Version;

const MEASUREMENT_COUNT: usize = 3;

impl Build {
    /// Reports the measurement with the median CPU time. The image must have its working set.
    pub(super) async fn report_resume_cost(&self, image: &Arc<Version>) -> Result<(), BuildError> {
        let (slot, mut costs) = (self.pool.reserve_slot(), Vec::new());
        for payload in self.settings.probes.iter().cycle().take(MEASUREMENT_COUNT) {
            let mut worker = self.resume_clone(image, slot.index).await?;
            if run_probe(&mut worker, image, payload).await.is_ok() {
                costs.extend(worker.process.measure_cost().await);
            }
        }
        costs.sort_by_key(|cost| cost.cpu_time);
        if let Some(cost) = costs.get(costs.len() / 2) {
            let message = format!(
                "One resume with its first request costs {:.1} ms of CPU time, {} written pages, {} \
                 page faults and {} KiB of private memory",
                cost.cpu_time.as_secs_f64() * 1000.0,
                cost.written_page_count,
                cost.page_fault_count,
                cost.private_bytes >> 10
            );
            self.report_progress(&message).await;
        }
        Ok(())
    }
}
