//! One connection, on which a warning turns a success into an unknown outcome.

use std::collections::HashMap;
use std::time::Duration;

use futures::stream::{self, BoxStream, StreamExt};
use tokio_postgres::error::Severity;
use tokio_postgres::types::ToSql;
use tokio_postgres::{AsyncMessage, Client, Error, Row, Statement};

use crate::DatabaseError;
use crate::member_list::MemberList;
use crate::members::Member;
use crate::reloads::LOAD_TIME_SQL;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// A cancelled replication wait reports success, and only a warning tells it apart. So warnings
/// must be delivered, and no timeout may cancel a statement. `synchronous_commit` keeps its checked
/// value across configuration reloads. Plans are made once and use indexes, although the tables may
/// be empty at that time. Keepalives free the backends of a node that was cut off. The largest
/// response fits into `work_mem`, and so does not pass through a temporary file. The schema's triggers
/// do not fire in a replica's session, and only a privileged role can change that. The routines also
/// depend on the default syntax of literals and of values as text.
const SESSION_SETTINGS: &str = "
    SET client_min_messages = warning;
    SET statement_timeout = 0;
    SET lock_timeout = 0;
    SELECT set_config('transaction_timeout', '0', false)
        WHERE current_setting('transaction_timeout', true) IS NOT NULL;
    SET idle_session_timeout = 0;
    SET default_transaction_isolation = 'read committed';
    SELECT set_config('synchronous_commit', current_setting('synchronous_commit'), false);
    SELECT set_config('session_replication_role', 'origin', false)
        WHERE has_parameter_privilege('session_replication_role', 'SET');
    SET standard_conforming_strings = on;
    SET quote_all_identifiers = off;
    SET array_nulls = on;
    SET transform_null_equals = off;
    SET bytea_output = hex;
    SET extra_float_digits = 1;
    SET DateStyle = 'ISO, MDY';
    SET plpgsql.extra_warnings = none;
    SET plpgsql.extra_errors = none;
    SET IntervalStyle = postgres;
    SET plan_cache_mode = force_generic_plan;
    SET enable_seqscan = off;
    SET enable_bitmapscan = off;
    SET jit = off;
    SET work_mem = '32MB';
    SET tcp_keepalives_idle = 10;
    SET tcp_keepalives_interval = 2;
    SET tcp_user_timeout = '40s'";

/// Clearing `synchronous_standby_names` ends every replication wait without a warning. A backend
/// reloads its configuration between statements, so only the next statement can tell.
const SETTINGS_CHECK_SQL: &str =
    "SELECT current_setting('synchronous_standby_names') <> '' AND current_setting('fsync') = 'on',
        current_setting('clonesafe.member_addresses', true)";

type Messages = BoxStream<'static, Result<AsyncMessage, Error>>;

/// Follows each prepared statement, if commits must wait for a standby.
struct SettingsCheck {
    statement: Statement,
    members: MemberList,
    /// The backend's probed reload, unless the list of standbys is constant.
    load_time: Option<String>,
}

pub(crate) struct Connection {
    client: Client,
    /// Polling this stream performs the connection's I/O. Dropping it closes the socket.
    messages: Messages,
    statements: HashMap<String, Statement>,
    settings_check: Option<SettingsCheck>,
}

impl Connection {
    pub(crate) async fn open(member: &Member) -> Result<Self, DatabaseError> {
        let open_session = async {
            let (client, mut socket) = member.config.connect(member.tls.load_connector()).await?;
            let mut connection = Self {
                client,
                messages: stream::poll_fn(move |context| socket.poll_message(context)).boxed(),
                statements: HashMap::new(),
                settings_check: None,
            };
            match connection.execute_script(SESSION_SETTINGS).await {
                // Warnings from the login arrive here, and concern no commit.
                Ok(()) | Err(DatabaseError::Warning(_)) => Ok(connection),
                Err(error) => Err(error),
            }
        };
        tokio::time::timeout(CONNECT_TIMEOUT, open_session)
            .await
            .unwrap_or_else(|_| Err(DatabaseError::Connection("timed out".into())))
    }

    /// Makes the outcome of later statements unknown if the server stops waiting for standbys.
    pub(crate) async fn require_replication(
        &mut self,
        members: MemberList,
        load_time: Option<String>,
    ) -> Result<(), DatabaseError> {
        let sql = match load_time {
            Some(_) => format!("{SETTINGS_CHECK_SQL}, ({LOAD_TIME_SQL})"),
            None => SETTINGS_CHECK_SQL.to_owned(),
        };
        let statement = drive_request(&mut self.messages, self.client.prepare(&sql)).await?;
        self.settings_check = Some(SettingsCheck {
            statement,
            members,
            load_time,
        });
        Ok(())
    }

    /// Runs `script` as one protocol message, and therefore as one transaction.
    pub(crate) async fn execute_script(&mut self, script: &str) -> Result<(), DatabaseError> {
        drive_request(&mut self.messages, self.client.batch_execute(script)).await
    }

    /// Returns the rows once the server has reported the end of the transaction.
    pub(crate) async fn query_rows(
        &mut self,
        sql: &str,
        parameters: &[&(dyn ToSql + Sync)],
    ) -> Result<Vec<Row>, DatabaseError> {
        match self.run_prepared_statement(sql, parameters).await {
            // A migration has changed the result type since the statement was prepared.
            Err(error) if error.is_stale_statement() => {
                self.statements.remove(sql);
                self.run_prepared_statement(sql, parameters).await
            }
            result => result,
        }
    }

    async fn run_prepared_statement(
        &mut self,
        sql: &str,
        parameters: &[&(dyn ToSql + Sync)],
    ) -> Result<Vec<Row>, DatabaseError> {
        if !self.statements.contains_key(sql) {
            let statement = drive_request(&mut self.messages, self.client.prepare(sql)).await?;
            self.statements.insert(sql.to_owned(), statement);
        }
        let request = self.client.query(&self.statements[sql], parameters);
        let Some(check) = &self.settings_check else {
            return drive_request(&mut self.messages, request).await;
        };
        // Both are sent at once and in this order, so the check adds no round trip.
        let check_request = self.client.query_one(&check.statement, &[]);
        let requests = futures::future::try_join(request, check_request);
        let (rows, check_row) = drive_request(&mut self.messages, requests).await?;
        // A read must not be confirmed by a machine that its primary has replaced.
        check.members.adopt_addresses(check_row.get(1));
        if !check_row.get::<_, bool>(0) {
            let cause = "synchronous_standby_names or fsync was turned off";
            return Err(DatabaseError::Connection(cause.into()));
        }
        if (check.load_time.as_deref()).is_some_and(|time| time != check_row.get::<_, &str>(2)) {
            let cause = "the server has reloaded its configuration";
            return Err(DatabaseError::Connection(cause.into()));
        }
        Ok(rows)
    }

    /// Returns once the idle connection has failed. Cancel-safe.
    pub(crate) async fn wait_for_failure(&mut self) -> DatabaseError {
        loop {
            if let Err(error) = receive_message(&mut self.messages).await {
                return error;
            }
        }
    }
}

async fn receive_message(messages: &mut Messages) -> Result<AsyncMessage, DatabaseError> {
    match messages.next().await {
        Some(message) => Ok(message?),
        None => Err(DatabaseError::Connection("closed by the server".into())),
    }
}

/// Performs I/O until `request` completes. The stream yields a notice before it delivers any later
/// message to `request`, so no warning is missed.
async fn drive_request<T>(
    messages: &mut Messages,
    request: impl Future<Output = Result<T, Error>>,
) -> Result<T, DatabaseError> {
    let mut request = std::pin::pin!(request);
    let mut warning = None;
    loop {
        tokio::select! {
            biased;
            result = &mut request => {
                let value = result?;
                return warning.map_or(Ok(value), |text| Err(DatabaseError::Warning(text)));
            }
            message = receive_message(messages) => {
                if let AsyncMessage::Notice(notice) = message?
                    && notice.parsed_severity() == Some(Severity::Warning)
                    && !clonesafe_faults::is_injected("ignore_warnings")
                {
                    warning = Some(notice.message().to_owned());
                }
            }
        }
    }
}
