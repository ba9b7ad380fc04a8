//! Repeats the probe of the replication wait after each reload of a primary's configuration.
//!
//! A reload can clear `synchronous_standby_names` and the next one can set it again, before any
//! backend has read the file. The checkpointer's copy, which decides whether commits wait, can stay
//! empty for longer. So a commit counts only if its backend has not reloaded since before a probe.

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::connection::Connection;
use crate::members::Member;
use crate::primary::Primary;
use crate::replication_wait::confirm_replication_wait;
use crate::{Database, DatabaseError};

/// Identifies a backend's last reload. A new backend has the postmaster's value. No setting of the
/// session changes the text.
pub(crate) const LOAD_TIME_SQL: &str =
    "SELECT EXTRACT(epoch FROM pg_catalog.pg_conf_load_time())::pg_catalog.text";

struct Probe {
    primary: Primary,
    /// The postmaster's value of [`LOAD_TIME_SQL`] before the probe.
    load_time: String,
    start_time: Instant,
}

#[derive(Default)]
pub(crate) struct ReloadProbes {
    last_success: Mutex<Option<Probe>>,
    /// Lets concurrent connections share a probe.
    probe_lock: tokio::sync::Mutex<()>,
}

impl ReloadProbes {
    /// Returns the load time of `connection`, once a commit has waited for a standby after that reload.
    pub(crate) async fn confirm_load_time(
        &self,
        primary: Primary,
        member: &Member,
        connection: &mut Connection,
    ) -> Result<String, DatabaseError> {
        let load_time = read_load_time(connection).await?;
        let read_time = Instant::now();
        let _lock = self.probe_lock.lock().await;
        let is_covered = |probe: &Probe| {
            probe.primary == primary
                && (probe.load_time == load_time || probe.start_time > read_time)
        };
        if !self.last_success.lock().as_ref().is_some_and(is_covered) {
            let start_time = Instant::now();
            let mut probe_connection = Connection::open(member).await?;
            let probe = Probe {
                primary,
                load_time: read_load_time(&mut probe_connection).await?,
                start_time,
            };
            if !confirm_replication_wait(probe_connection, connection).await? {
                return Err(DatabaseError::NoReplicationWait);
            }
            *self.last_success.lock() = Some(probe);
        }
        Ok(load_time)
    }
}

async fn read_load_time(connection: &mut Connection) -> Result<String, DatabaseError> {
    Ok(connection.query_rows(LOAD_TIME_SQL, &[]).await?[0].get(0))
}

impl Database {
    /// Returns the query that must follow a commit outside this pool in a message of its own, if a
    /// reload can change the primary's `synchronous_standby_names`.
    pub fn get_reload_query(&self) -> Option<&'static str> {
        let is_constant = (self.tracker.selection.borrow())
            .is_some_and(|primary| primary.has_constant_standby_names());
        (self.requires_standbys() && !is_constant).then_some(LOAD_TIME_SQL)
    }

    /// Returns whether a commit counts whose backend has answered that query with `load_time`.
    pub fn is_reload_probed(&self, load_time: &str) -> bool {
        let primary = *self.tracker.selection.borrow();
        (self.tracker.reload_probes.last_success.lock().as_ref())
            .is_some_and(|probe| Some(probe.primary) == primary && probe.load_time == load_time)
    }
}
