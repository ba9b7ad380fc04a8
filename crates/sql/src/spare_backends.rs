//! Opens backends before their first use. A login and the fence's plans cost as much as 30 commits,
//! which a function's first burst would otherwise pay for each backend.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use clonesafe_database::parameters;
use tokio::time::{Instant, sleep};

use crate::backend::Backend;
use crate::permits::SHARE_FACTOR;
use crate::{BackendPool, SqlError};

const PREPARATION_TIMEOUT: Duration = Duration::from_secs(8);
const RETRY_DELAY: Duration = Duration::from_secs(2);
/// A backend that a function has used more recently is not closed for a spare one.
const MIN_IDLE_DURATION: Duration = Duration::from_secs(60);

/// Spare backends leave a quarter of the server's connections to clients that need one, and half of
/// a `CONNECTION LIMIT` of the database or the function's role.
const CAPACITY_SQL: &str = "
    SELECT FROM pg_stat_database HAVING sum(numbackends) < 0.75 * current_setting('max_connections')::integer
    AND NOT EXISTS (
        SELECT FROM pg_database WHERE datname = current_database()
            AND datconnlimit BETWEEN 0 AND 2 * pg_stat_get_db_numbackends(oid) + 1)
    AND NOT EXISTS (
        SELECT FROM clonesafe.sql_functions JOIN pg_roles ON rolname = role_name WHERE function_name = $1
            AND rolconnlimit BETWEEN 0 AND 2 * (SELECT count(*) FROM pg_stat_activity WHERE usename = rolname) + 1)";

/// A suspension during a login terminates the role's backends before the new one exists.
const TERMINATION_SQL: &str = "
    SELECT pg_terminate_backend(pid) FROM clonesafe.sql_functions JOIN pg_stat_activity ON usename = role_name
    WHERE function_name = $1 AND suspended_until > now()";

impl BackendPool {
    /// Gives each function its share of the backends, in the background and one at a time. It does
    /// nothing while an earlier call is running.
    pub fn prepare_backends(self: &Arc<Self>, function_names: Vec<String>) {
        let Ok(guard) = self.preparation.clone().try_lock_owned() else {
            return;
        };
        let pool = self.clone();
        tokio::spawn(async move {
            let (mut names, mut has_failed) = (VecDeque::from(function_names), false);
            while let Some(name) = names.pop_front() {
                match pool.add_spare_backend(&name).await {
                    Ok(true) => names.push_back(name),
                    Ok(false) => {}
                    // The function's invocations report the cause.
                    Err(_) => has_failed = true,
                }
            }
            if has_failed {
                sleep(RETRY_DELAY).await;
            }
            drop(guard);
        });
    }

    /// Returns false if the function has its share.
    async fn add_spare_backend(self: &Arc<Self>, function_name: &str) -> Result<bool, SqlError> {
        let permit = self
            .queue
            .acquire_permit(function_name, Instant::now(), Duration::ZERO);
        let Ok(permit) = permit.await else {
            return Ok(false);
        };
        let Some(replaced_backend) = self.reserve_capacity(function_name) else {
            return Ok(false);
        };
        if replaced_backend.is_none() {
            let rows = self.database.query_rows(
                CAPACITY_SQL,
                parameters![function_name.to_owned()],
                PREPARATION_TIMEOUT,
            );
            rows.await?.pop().ok_or(SqlError::QueueFull)?;
        }
        let deadline = Instant::now() + PREPARATION_TIMEOUT;
        let transaction = self
            .clone()
            .open_backend(permit, replaced_backend, deadline);
        transaction.await?.warm_up_backend(function_name).await?;
        let parameters = parameters![function_name.to_owned()];
        (self.database)
            .query_rows(TERMINATION_SQL, parameters, PREPARATION_TIMEOUT)
            .await?;
        Ok(true)
    }

    /// Returns `None` if the function may not get a spare backend, and otherwise the idle backend that
    /// must be closed first, if any. The caller holds a permit of the function.
    fn reserve_capacity(&self, function_name: &str) -> Option<Option<Backend>> {
        let mut backends = self.idle_backends.lock();
        backends.retain(|(_, backend)| !backend.primary.has_changed());
        let mut idle_counts = HashMap::<&str, usize>::new();
        for (name, _) in backends.iter() {
            *idle_counts.entry(name).or_default() += 1;
        }
        let new_count = idle_counts.get(function_name).unwrap_or(&0)
            + self.queue.count_held_permits(function_name);
        if new_count > (self.max_backend_count * SHARE_FACTOR).div_ceil(SHARE_FACTOR + 1) {
            return None;
        }
        if backends.len() <= self.queue.count_free_permits() {
            return Some(None);
        }
        let index = backends.iter().position(|(name, backend)| {
            idle_counts[name.as_str()] > new_count
                && backend
                    .last_used_at
                    .is_none_or(|time| time.elapsed() > MIN_IDLE_DURATION)
        })?;
        Some(backends.remove(index).map(|(_, backend)| backend))
    }
}
