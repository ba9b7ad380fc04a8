//! Terminates and suspends a function whose SQL holds or awaits a lock that the runner needs.
//!
//! `9_sql.sql` withholds the runner's own locks, but no privilege protects the system catalogs:
//! commands such as `CREATE RULE` request a table's lock before they check any. On a server that
//! clonesafe has not initialized, the advisory lock functions may be open too.
//!
//! Any statement reads the catalogs when it misses a cache, and would then queue behind such a
//! request. So the checks run in one transaction that holds every catalog's shared lock already.

use std::collections::HashSet;
use std::convert::Infallible;
use std::time::Duration;

use clonesafe_faults::is_injected;
use clonesafe_transport::RepeatFilter;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::connection::Connection;
use crate::migrations::list_advisory_lock_classes;
use crate::primary::{POLL_INTERVAL, Primary};
use crate::{Database, DatabaseError, parameters};

const CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// The timeout releases the locks of a node that is paused.
const BEGIN_SQL: &str = "BEGIN; SET LOCAL idle_in_transaction_session_timeout = '10s'";

/// Planning a query also locks the table's indexes. The two views stand for `pg_authid` and
/// `pg_statistic`, which only a superuser can read.
const CATALOG_LOCK_SQL: &str = "
    DO $$ DECLARE catalog regclass; BEGIN
        FOR catalog IN
            SELECT oid FROM pg_class
            WHERE relnamespace = 'pg_catalog'::regnamespace AND has_table_privilege(oid, 'SELECT')
                AND (relkind = 'r' OR relname IN ('pg_roles', 'pg_stats'))
        LOOP
            EXECUTE format('SELECT FROM %s LIMIT 0', catalog);
        END LOOP;
        PERFORM FROM clonesafe.sql_functions LIMIT 0;
    END $$";

/// A transaction keeps its list of backends, and learns of new roles and privileges only when it
/// parses the name of a table.
const REFRESH_SQL: &str = "SELECT pg_stat_clear_snapshot() FROM pg_am LIMIT 1";

/// Selects the locks that need a verdict.
const LOCK_CONDITION: &str = "CASE locktype
    WHEN 'advisory' THEN objsubid = 2
        AND classid = ANY (ARRAY(SELECT hashtext(unnest($1::text[]))::oid))
    WHEN 'relation' THEN mode IN (
        'ShareLock', 'ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock')
    WHEN 'virtualxid' THEN NOT granted
END";

/// Returns the role of each backend that it terminates, and NULL for each other backend that waits
/// for this transaction. OIDs below 16384 are system catalogs. The verdict is NULL for a table
/// that is not committed yet.
///
/// A lock on a table extends to its indexes, TOAST table, sequences and partitions, which have no
/// privileges of their own. A view and a `SECURITY DEFINER` routine take locks with their owner's
/// privileges. A routine that an object such as a trigger or a default calls needs no `USAGE`.
const CHECK_SQL: &str = "
    WITH locks AS MATERIALIZED (
        SELECT pid, relation, locktype FROM pg_lock_status()
        WHERE coalesce(database, 0) IN (0, (SELECT datid FROM pg_stat_get_activity(pg_backend_pid())))
            AND {LOCK_CONDITION}
    ), verdicts AS MATERIALIZED (
        SELECT locks.pid, usesysid, bool_or(CASE
            WHEN locks.pid IS NULL OR usesysid IS NULL OR locktype = 'virtualxid' THEN false
            WHEN pg_has_role(usesysid, current_user, 'MEMBER') THEN false
            WHEN NOT pg_has_role(usesysid, 'MEMBER') THEN false
            WHEN pg_get_userbyid(usesysid) NOT IN (SELECT role_name FROM clonesafe.sql_functions)
                THEN false
            WHEN relation IS NULL OR relation < 16384 THEN true
            ELSE NOT (
                WITH RECURSIVE tables (table_id) AS (
                    SELECT relation
                    UNION
                    SELECT parent_id FROM tables, LATERAL (
                        SELECT indrelid FROM pg_index WHERE indexrelid = table_id
                        UNION ALL
                        SELECT refobjid FROM pg_depend WHERE objid = table_id
                            AND classid = 'pg_class'::regclass AND refclassid = classid
                        UNION ALL
                        SELECT ev_class FROM pg_depend JOIN pg_rewrite ON pg_rewrite.oid = objid
                            JOIN pg_class AS view ON view.oid = ev_class
                            JOIN pg_class AS source ON source.oid = refobjid
                        WHERE refobjid = table_id AND refclassid = 'pg_class'::regclass
                            AND classid = 'pg_rewrite'::regclass AND ev_type = '1' AND view.relkind = 'v'
                            AND source.relnamespace <> 'clonesafe'::regnamespace
                            AND has_table_privilege(view.relowner, table_id, 'UPDATE, DELETE, TRUNCATE')
                    ) AS parents (parent_id)
                ), roles (role_id) AS (
                    SELECT usesysid
                    UNION
                    SELECT proowner FROM roles, pg_proc
                    WHERE oid >= 16384 AND prosecdef
                        AND pronamespace NOT IN (
                            'clonesafe'::regnamespace, 'clonesafe_api'::regnamespace)
                        AND (prorettype = 'trigger'::regtype
                            OR has_function_privilege(role_id, oid, 'EXECUTE')
                                AND (has_schema_privilege(role_id, pronamespace, 'USAGE') OR EXISTS (
                                    SELECT FROM pg_depend WHERE refobjid = pg_proc.oid
                                        AND refclassid = 'pg_proc'::regclass)))
                        AND NOT EXISTS (SELECT FROM tables JOIN pg_class ON pg_class.oid = table_id
                            WHERE relnamespace = 'clonesafe'::regnamespace)
                )
                SELECT bool_or(pg_has_role(role_id, relowner, 'USAGE') OR has_table_privilege(
                    role_id, table_id, 'UPDATE, DELETE, TRUNCATE, REFERENCES, TRIGGER'))
                FROM tables JOIN pg_class ON pg_class.oid = table_id, roles)
        END) AS is_forbidden
        FROM locks, LATERAL pg_stat_get_activity(locks.pid) GROUP BY locks.pid, usesysid
    )
    SELECT usesysid AS role_id, pg_terminate_backend(pid) FROM verdicts WHERE is_forbidden
    UNION ALL
    SELECT NULL, false FROM verdicts
    WHERE is_forbidden IS NOT TRUE AND pg_backend_pid() = ANY (pg_blocking_pids(pid))";

const SUSPENSION_SQL: &str = "
    UPDATE clonesafe.sql_functions SET suspended_until = now() + interval '30 s'
    WHERE role_name = pg_get_userbyid($1) RETURNING function_name";
const ROLE_TERMINATION_SQL: &str =
    "SELECT pg_terminate_backend(pid) FROM pg_stat_get_activity(NULL) WHERE usesysid = $1";
const SUSPENSION_TIMEOUT: Duration = Duration::from_secs(8);

/// The roles that await their suspension.
type PendingRoles = watch::Sender<HashSet<u32>>;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum MonitorState {
    /// This process runs no invocation's SQL.
    Absent,
    /// A function could request a catalog's lock first, and so keep the checks from starting.
    Starting,
    Running(Primary),
}

impl Database {
    /// Waits until the monitor holds its locks on the selected primary.
    pub(crate) async fn wait_for_lock_monitor(&self) {
        let is_ready = |state: &MonitorState| match *state {
            MonitorState::Absent => true,
            MonitorState::Starting => false,
            MonitorState::Running(primary) => *self.tracker.selection.borrow() == Some(primary),
        };
        let _ = self
            .tracker
            .lock_monitor
            .subscribe()
            .wait_for(is_ready)
            .await;
    }

    /// The checks have a connection of their own, because those of the pool may all wait for such a
    /// lock. They cannot commit without releasing their locks, so suspensions use the pool.
    pub async fn monitor_locks(self) -> Infallible {
        if is_injected("skip_lock_monitor") {
            return std::future::pending().await;
        }
        let roles = PendingRoles::default();
        tokio::select! {
            never = self.check_each_primary(&roles) => never,
            never = self.suspend_pending_roles(&roles) => never,
        }
    }

    async fn check_each_primary(&self, roles: &PendingRoles) -> Infallible {
        let mut selection = self.tracker.selection.subscribe();
        let mut errors = RepeatFilter::default();
        loop {
            self.tracker
                .lock_monitor
                .send_replace(MonitorState::Starting);
            let primary = *selection.borrow_and_update();
            if let Some(primary) = primary {
                let Err(error) = tokio::select! {
                    result = self.check_locks_until_failure(primary, roles) => result,
                    _ = selection.changed() => continue,
                };
                if let Some(error) = errors.filter_error(Some(error)) {
                    tracing::warn!(%error, "cannot check the locks of functions");
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn check_locks_until_failure(
        &self,
        primary: Primary,
        roles: &PendingRoles,
    ) -> Result<Infallible, DatabaseError> {
        let member = &self.tracker.members.get_member(primary.member_index);
        let mut connection = Connection::open(member).await?;
        loop {
            connection.execute_script(BEGIN_SQL).await?;
            if !is_injected("skip_catalog_locks") {
                connection.execute_script(CATALOG_LOCK_SQL).await?;
            }
            let state = &self.tracker.lock_monitor;
            state.send_replace(MonitorState::Running(primary));
            let result = check_locks_until_awaited(&mut connection, roles).await;
            state.send_replace(MonitorState::Starting);
            result?;
            connection.execute_script("ROLLBACK").await?;
        }
    }

    async fn suspend_pending_roles(&self, roles: &PendingRoles) -> Infallible {
        let mut receiver = roles.subscribe();
        loop {
            let _ = receiver.wait_for(|roles| !roles.is_empty()).await;
            for role_id in roles.send_replace(HashSet::new()) {
                if let Err(error) = self.suspend_role(role_id).await {
                    tracing::warn!(role_id, %error, "cannot suspend a function");
                }
            }
        }
    }

    async fn suspend_role(&self, role_id: u32) -> Result<(), DatabaseError> {
        let run_statement = |sql| self.query_rows(sql, parameters![role_id], SUSPENSION_TIMEOUT);
        for row in run_statement(SUSPENSION_SQL).await? {
            let function: &str = row.get("function_name");
            tracing::warn!(
                function,
                "a function took a lock of the runner and is suspended"
            );
            run_statement(ROLE_TERMINATION_SQL).await?;
        }
        Ok(())
    }
}

/// Returns when a command such as `VACUUM FULL` or `CREATE INDEX CONCURRENTLY` waits for the end of
/// the connection's transaction.
async fn check_locks_until_awaited(
    connection: &mut Connection,
    roles: &PendingRoles,
) -> Result<(), DatabaseError> {
    let class_names = list_advisory_lock_classes();
    let check_sql = CHECK_SQL.replace("{LOCK_CONDITION}", LOCK_CONDITION);
    let search_sql = format!("SELECT FROM pg_lock_status() WHERE {LOCK_CONDITION} LIMIT 1");
    loop {
        // Usually there is no such lock, and this query costs a fraction of the check.
        while (connection.query_rows(&search_sql, &[&class_names]).await?).is_empty() {
            sleep(CHECK_INTERVAL).await;
        }
        connection.execute_script(REFRESH_SQL).await?;
        let rows = match connection.query_rows(&check_sql, &[&class_names]).await {
            // The warning is about a backend that has exited by itself.
            Err(DatabaseError::Warning(_)) => continue,
            result => result?,
        };
        let role_ids: Vec<u32> = rows.iter().filter_map(|row| row.get("role_id")).collect();
        if !role_ids.is_empty() {
            roles.send_modify(|roles| roles.extend(role_ids));
        } else if !rows.is_empty() {
            return Ok(());
        }
        sleep(CHECK_INTERVAL).await;
    }
}
