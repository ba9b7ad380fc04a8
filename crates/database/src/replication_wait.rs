//! Confirms that a primary's commits wait for its synchronous standbys.
//!
//! `synchronous_standby_names` does not show that. Commits wait only once the checkpointer has
//! copied the setting to shared memory: after a reload in every version, and after the server's
//! start in versions before 15.13, 16.9 and 17.5. No view shows that copy, and the checkpointer's
//! state needs privileges. But any role can see one of its own backends wait.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::time::{Instant, timeout};

use crate::DatabaseError;
use crate::connection::Connection;

const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the probe's last commits may take before its backend is terminated.
const COMPLETION_TIMEOUT: Duration = Duration::from_millis(100);

/// Commits several times, so that a distant client also samples a wait. Writer ID 0 is the probes'.
const PROBE_SQL: &str = "DO $$ BEGIN FOR index IN 1..4 LOOP
    CALL clonesafe.commit_with_marker(ARRAY[0, pg_backend_pid()]); END LOOP; END $$";
const SAMPLE_SQL: &str = "SELECT FROM pg_stat_get_activity(NULL) WHERE wait_event = 'SyncRep'";
/// Behind one address, the PID alone could name a backend of another server.
const TERMINATION_SQL: &str =
    "SELECT pg_terminate_backend(pid) FROM pg_stat_get_activity($1) WHERE query = $2";

/// Returns whether `observer` saw a commit of `probe` wait for a standby. No standby needs to be connected.
/// `false` is inconclusive, because an overloaded machine can miss every wait.
pub(crate) async fn confirm_replication_wait(
    mut probe: Connection,
    observer: &mut Connection,
) -> Result<bool, DatabaseError> {
    if clonesafe_faults::is_injected("trust_standby_names") {
        return Ok(true);
    }
    let probe_pid: i32 = probe.query_rows("SELECT pg_backend_pid()", &[]).await?[0].get(0);
    // A backend belongs to the role that logged in, which may have another one as its default.
    observer.execute_script("SET ROLE NONE").await?;
    let is_sampling = AtomicBool::new(true);
    let mut run_probe = std::pin::pin!(async {
        while is_sampling.load(Ordering::Relaxed) {
            probe.execute_script(PROBE_SQL).await?;
        }
        Ok(())
    });
    let is_confirmed = tokio::select! {
        Err(error) = &mut run_probe => return Err(error),
        result = sample_wait_events(observer) => result?,
    };
    is_sampling.store(false, Ordering::Relaxed);
    // Without a standby, the probe's backend would outlast its connection.
    if timeout(COMPLETION_TIMEOUT, run_probe).await.is_err() {
        observer
            .query_rows(TERMINATION_SQL, &[&probe_pid, &PROBE_SQL])
            .await?;
    }
    observer.execute_script("RESET ROLE").await?;
    Ok(is_confirmed)
}

/// Returns whether a backend waited for a standby within [`CONFIRMATION_TIMEOUT`].
async fn sample_wait_events(observer: &mut Connection) -> Result<bool, DatabaseError> {
    let deadline = Instant::now() + CONFIRMATION_TIMEOUT;
    while observer.query_rows(SAMPLE_SQL, &[]).await?.is_empty() {
        if Instant::now() > deadline {
            return Ok(false);
        }
    }
    Ok(true)
}
