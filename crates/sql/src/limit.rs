//! How many backends one ledger node may open without exhausting the server's connections.

use std::time::Duration;

use clonesafe_database::{Database, DatabaseError, parameters};
use clonesafe_protocol::rpc::Service;

/// A node may open this many whatever its share is, so that other clients cannot starve functions.
pub(crate) const MIN_BACKEND_LIMIT: usize = 32;
const QUERY_TIMEOUT: Duration = Duration::from_secs(5);

/// Divides 90% of `max_connections`, less all other clients, among the ledger nodes.
const SHARE_SQL: &str = "
    SELECT (current_setting('max_connections')::integer * 9 / 10 - (
        SELECT count(*) FROM pg_stat_get_activity(NULL)
        WHERE datid IS NOT NULL AND usesysid IS NOT NULL AND application_name <> 'clonesafe-sql'
    )) / (SELECT greatest(count(*), 1) FROM clonesafe.service_addresses WHERE service = $1)";

pub(crate) async fn read_backend_limit(database: &Database) -> Result<usize, DatabaseError> {
    let rows = database.query_rows(
        SHARE_SQL,
        parameters![Service::Ledger as i32],
        QUERY_TIMEOUT,
    );
    let share: i64 = rows.await?[0].get(0);
    Ok(usize::try_from(share).unwrap_or(0).max(MIN_BACKEND_LIMIT))
}
