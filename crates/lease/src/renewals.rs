//! Renewals, batched so that a fleet's leases cost few commits.

use std::time::Duration;

use clonesafe_database::{Database, parameters};
use clonesafe_protocol::rpc::ReadyVersions;
use clonesafe_transport::{BatchLimits, ExtraBatches, GroupBatcher};
use tokio::time::{Instant, sleep_until};
use tonic::Status;

use crate::CALL_TIMEOUT;

/// A batch holds its hosts' rows until it is replicated, so concurrent ones would wait for each
/// other. One batch can renew a whole fleet, however slow commits are.
pub(crate) const BATCH_LIMITS: BatchLimits = BatchLimits {
    max_items: 4096,
    max_bytes: 1024 * 1024,
    max_in_flight: 1,
    extra_batches: ExtraBatches::NONE,
    queue_capacity: 8192,
};

/// No request waits for a renewal. Without this pause, a fleet's renewals cost a commit each.
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(20);

struct Renewal {
    host_id: String,
    epoch: u64,
    ready_versions: ReadyVersions,
}

pub(crate) struct Renewals(GroupBatcher<Renewal, Option<i64>>);

impl Renewals {
    pub(crate) fn start_batcher(database: Database, ttl_ms: u32) -> Self {
        let mut next_start_time = Instant::now();
        Self(GroupBatcher::spawn(BATCH_LIMITS, move |renewals| {
            let start_time = next_start_time.max(Instant::now());
            next_start_time = start_time + MIN_BATCH_INTERVAL;
            renew_batch(database.clone(), ttl_ms, start_time, renewals)
        }))
    }

    /// Returns the database's time in Unix microseconds, or `None` if `epoch` is over.
    pub(crate) async fn extend_lease(
        &self,
        host_id: &str,
        epoch: u64,
        ready_versions: ReadyVersions,
    ) -> Result<Option<i64>, Status> {
        let byte_count = size_of_val(ready_versions.version_ids.as_slice());
        let renewal = Renewal {
            host_id: host_id.to_owned(),
            epoch,
            ready_versions,
        };
        let times_us = self.0.submit_group(vec![renewal], byte_count, CALL_TIMEOUT);
        Ok(times_us.await?.pop().flatten())
    }
}

async fn renew_batch(
    database: Database,
    ttl_ms: u32,
    start_time: Instant,
    renewals: Vec<Renewal>,
) -> Result<Vec<Option<i64>>, Status> {
    let format_array_literal = |renewal: &Renewal| {
        let version_ids = renewal.ready_versions.version_ids.iter();
        let version_ids = Vec::from_iter(version_ids.map(|id| id.cast_signed().to_string()));
        format!("{{{}}}", version_ids.join(","))
    };
    let get_sequence = |renewal: &Renewal| i64::from(renewal.ready_versions.sequence);
    let parameters = parameters![
        Vec::from_iter(renewals.iter().map(|renewal| renewal.host_id.clone())),
        Vec::from_iter(renewals.iter().map(|renewal| renewal.epoch.cast_signed())),
        Vec::from_iter(renewals.iter().map(get_sequence)),
        Vec::from_iter(renewals.iter().map(format_array_literal)),
        i64::from(ttl_ms),
    ];
    sleep_until(start_time).await;
    let database = database.without_marker_sync();
    let call = database.call_procedure("clonesafe.renew_hosts", parameters, CALL_TIMEOUT);
    let row = call.await?;
    let results = row.get::<_, Vec<bool>>("is_renewed").into_iter();
    Ok(results
        .map(|is_renewed| is_renewed.then(|| row.get("now_us")))
        .collect())
}
