//! Reports this gateway's requests to the rules of observed canaries. The database decides on a rollback.

use std::collections::HashMap;
use std::convert::Infallible;

use clonesafe_database::{CanaryReport, Database, VersionReport};
use clonesafe_invoke::version_counts::VersionSample;
use clonesafe_protocol::rpc::FunctionTraffic;
use clonesafe_transport::RepeatFilter;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// Bounds a version's unreported errors during an outage of the database.
const MAX_PENDING_ERROR_COUNT: usize = 100_000;

#[derive(Default)]
pub struct CanaryReports {
    /// By observation ID, each with its function's name.
    reports: Mutex<HashMap<u64, (String, CanaryReport)>>,
    new_samples: Notify,
}

impl CanaryReports {
    /// `functions` are those with an observed canary.
    pub(super) fn add_samples(
        &self,
        functions: &HashMap<u64, FunctionTraffic>,
        samples: &[VersionSample],
    ) {
        let mut reports = self.reports.lock();
        reports.retain(|id, _| functions.contains_key(id));
        for (id, function) in functions {
            let (_, report) = reports.entry(*id).or_insert_with(|| {
                let report = CanaryReport {
                    reporter_id: fastrand::i64(..),
                    canary: VersionReport::default(),
                    current: VersionReport::default(),
                };
                (function.name.clone(), report)
            });
            for sample in samples
                .iter()
                .filter(|sample| sample.function_name == function.name)
            {
                let version = match Some(sample.number) {
                    number if number == function.canary_version => &mut report.canary,
                    number if number == function.current_version => &mut report.current,
                    _ => continue,
                };
                if version.failed_id_hashes.len() < MAX_PENDING_ERROR_COUNT {
                    version.success_count += sample.counts.count_successes();
                    version.failed_id_hashes.extend(&sample.failed_id_hashes);
                }
            }
            // Also without a sample, because only a report ends an observation.
            self.new_samples.notify_one();
        }
    }

    pub async fn send_reports(&self, database: &Database) -> Infallible {
        let mut errors = RepeatFilter::default();
        loop {
            self.new_samples.notified().await;
            let reports = self.reports.lock().clone();
            for (id, (function, report)) in reports {
                let result = database.report_canary_requests(id, &report).await;
                if result == Ok(true) {
                    tracing::warn!(function, "rolled a canary back for its error rate");
                }
                if result.is_ok()
                    && let Some((_, pending)) = self.reports.lock().get_mut(&id)
                {
                    for (pending, sent) in [
                        (&mut pending.canary, report.canary),
                        (&mut pending.current, report.current),
                    ] {
                        pending.failed_id_hashes =
                            &pending.failed_id_hashes - &sent.failed_id_hashes;
                    }
                }
                if let Some(error) = errors.filter_error(result.err()) {
                    tracing::warn!(%error, "cannot report a canary's requests");
                }
            }
        }
    }
}
