//! Keeps one function's large commits from delaying the others. See journal/bugs/56-large-commits.md.

use std::sync::Arc;
use std::time::Duration;

use clonesafe_database::{Database, parameters};
use clonesafe_protocol::limits::MAX_SMALL_COMMIT_BYTES;
use clonesafe_protocol::rpc::{CommitItem, CommitResult};
use clonesafe_transport::{BytePermit, ByteShares};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tonic::Status;

use crate::CALL_TIMEOUT;
use crate::commit::Commits;

/// The WAL of a larger commit stalls replication for everyone. On a busy database, the next large
/// one waits for `PAUSE_FACTOR` times its duration, in which the small commits of all nodes catch up.
const MAX_UNPACED_BYTES: usize = 1024 * 1024;
/// The function's share of the SQL connections already bounds its smaller commits.
const MAX_UNSHARED_TRANSACTION_BYTES: usize = 256 * 1024;
const PAUSE_FACTOR: u32 = 2;
const MAX_PAUSE: Duration = Duration::from_secs(1);
/// Returns a row if several batches are committing.
const BUSY_SQL: &str = "
    SELECT FROM pg_stat_get_activity(NULL)
    WHERE state = 'active' AND query LIKE 'CALL clonesafe.commit_requests%' HAVING count(*) > 1";

/// Charges the call to the function of its largest item.
pub(crate) async fn commit_in_share(
    commits: &Arc<Commits>,
    host_id: String,
    items: Vec<CommitItem>,
) -> Result<Vec<CommitResult>, Status> {
    let Some(largest) = items.iter().max_by_key(|item| item.count_content_bytes()) else {
        return Ok(Vec::new());
    };
    let function_name = largest.key.clone().unwrap_or_default().function_name;
    let is_large = largest.count_content_bytes() > MAX_SMALL_COMMIT_BYTES;
    let byte_count = items.iter().map(CommitItem::count_content_bytes).sum();
    let share_timeout = match largest.share_timeout_ms {
        0 => CALL_TIMEOUT,
        timeout_ms => Duration::from_millis(timeout_ms.into()),
    };
    let share_deadline = Instant::now() + share_timeout;
    // Before the share, which a reservation in a cell that is down would keep from other functions.
    let items = commits.prepare_items(&host_id, items).await?;
    let permit = commits
        .shares
        .acquire_bytes(&function_name, byte_count, is_large);
    let Ok(permit) = timeout_at(share_deadline, permit).await else {
        let message = format!("function {function_name} exceeds its share of commit bytes");
        return Err(Status::resource_exhausted(message));
    };
    if !is_large {
        return commits.commit_items(items).await;
    }
    // A statement outlives a cancelled call, and so must its permit.
    let (commits, (sender, results)) = (Arc::clone(commits), oneshot::channel());
    tokio::spawn(async move {
        let start_time = Instant::now();
        let _ = sender.send(commits.commit_items(items).await);
        release_permit(permit, &commits.database, byte_count, start_time).await;
    });
    (results.await).unwrap_or_else(|_| Err(Status::unavailable("the node is stopping")))
}

/// Runs `commit`, the end of a function's transaction, in turn with the other large commits. Returns
/// `None` if its turn does not come before `deadline`.
pub(crate) async fn commit_transaction_in_share<Verdict>(
    shares: &ByteShares,
    database: &Database,
    function_name: &str,
    byte_count: usize,
    deadline: Instant,
    commit: impl Future<Output = Verdict>,
) -> Option<Verdict> {
    if byte_count <= MAX_UNSHARED_TRANSACTION_BYTES {
        return Some(commit.await);
    }
    let permit = shares.acquire_bytes(function_name, byte_count, true);
    let permit = timeout_at(deadline, permit).await.ok()?;
    let (database, (_completion, completed)) = (database.clone(), oneshot::channel::<()>());
    tokio::spawn(async move {
        let start_time = Instant::now();
        // The function's triggers can make the commit wait, even for the next one in the queue.
        let _ = timeout(MAX_PAUSE, completed).await;
        release_permit(permit, &database, byte_count, start_time).await;
    });
    Some(commit.await)
}

async fn release_permit(
    permit: BytePermit,
    database: &Database,
    byte_count: usize,
    start_time: Instant,
) {
    let pause = MAX_PAUSE.min(start_time.elapsed() * PAUSE_FACTOR);
    if byte_count > MAX_UNPACED_BYTES && is_busy(database).await {
        sleep(pause).await;
    }
    drop(permit);
}

async fn is_busy(database: &Database) -> bool {
    let rows = database.query_rows(BUSY_SQL, parameters![], MAX_PAUSE);
    rows.await.is_ok_and(|rows| !rows.is_empty())
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use clonesafe_postgres::TemporaryServer;

    use super::*;

    #[tokio::test]
    async fn large_transaction_waits_for_its_turn() {
        let server = TemporaryServer::start().await.unwrap();
        let database = Database::connect(server.get_url()).await.unwrap();
        let shares = ByteShares::default();
        let commit = |byte_count| {
            let deadline = Instant::now() + Duration::from_millis(50);
            commit_transaction_in_share(&shares, &database, "f", byte_count, deadline, ready(()))
        };
        let permit = shares.acquire_bytes("other", 6_000_000, true).await;
        assert!(commit(1000).await.is_some(), "a small commit waited");
        assert!(
            commit(6_000_000).await.is_none(),
            "a large commit did not wait"
        );
        drop(permit);
        assert!(
            commit(6_000_000).await.is_some(),
            "a large commit got no turn"
        );
    }
}
