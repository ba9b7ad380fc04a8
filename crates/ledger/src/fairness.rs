//! Keeps one function's large commits from delaying the others. See journal/bug-56-large-commits.md.

use std::sync::Arc;
use std::time::Duration;

use clonesafe_database::{Database, parameters};
use clonesafe_protocol::limits::MAX_SMALL_COMMIT_BYTES;
use clonesafe_protocol::rpc::{CommitItem, CommitResult};
use clonesafe_transport::ByteShares;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};
use tonic::Status;

use crate::CALL_TIMEOUT;
use crate::commit::Commits;

/// The WAL of a larger commit stalls replication for everyone. On a busy database, the next large
/// one waits for `PAUSE_FACTOR` times its duration, in which the small commits of all nodes catch up.
const MAX_UNPACED_BYTES: usize = 1024 * 1024;
const PAUSE_FACTOR: u32 = 2;
const MAX_PAUSE: Duration = Duration::from_secs(1);
/// Returns a row if several batches are committing.
const BUSY_SQL: &str = "
    SELECT FROM pg_stat_get_activity(NULL)
    WHERE state = 'active' AND query LIKE 'CALL clonesafe.commit_requests%' HAVING count(*) > 1";

/// Charges the call to the function of its largest item.
pub(crate) async fn commit_in_share(
    shares: &ByteShares,
    commits: &Arc<Commits>,
    host_id: String,
    items: Vec<CommitItem>,
) -> Result<Vec<CommitResult>, Status> {
    let Some(largest) = items.iter().max_by_key(|item| item.count_content_bytes()) else {
        return Ok(Vec::new());
    };
    let function_name = largest.key.as_ref().map_or("", |key| &key.function_name);
    let is_large = largest.count_content_bytes() > MAX_SMALL_COMMIT_BYTES;
    let byte_count = items.iter().map(CommitItem::count_content_bytes).sum();
    let share_timeout = match largest.share_timeout_ms {
        0 => CALL_TIMEOUT,
        timeout_ms => Duration::from_millis(timeout_ms.into()),
    };
    let permit = shares.acquire_bytes(function_name, byte_count, is_large);
    let Ok(permit) = timeout(share_timeout, permit).await else {
        let message = format!("function {function_name} exceeds its share of commit bytes");
        return Err(Status::resource_exhausted(message));
    };
    if !is_large {
        return commits.commit_items(&host_id, items).await;
    }
    // A statement outlives a cancelled call, and so must its permit.
    let (commits, (sender, results)) = (Arc::clone(commits), oneshot::channel());
    tokio::spawn(async move {
        let start_time = Instant::now();
        let _ = sender.send(commits.commit_items(&host_id, items).await);
        let pause = MAX_PAUSE.min(start_time.elapsed() * PAUSE_FACTOR);
        if byte_count > MAX_UNPACED_BYTES && is_busy(&commits.database).await {
            sleep(pause).await;
        }
        drop(permit);
    });
    (results.await).unwrap_or_else(|_| Err(Status::unavailable("the node is stopping")))
}

async fn is_busy(database: &Database) -> bool {
    let rows = database.query_rows(BUSY_SQL, parameters![], MAX_PAUSE);
    rows.await.is_ok_and(|rows| !rows.is_empty())
}
