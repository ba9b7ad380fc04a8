//! Whether the primary answers, and its statistics.

use std::time::Duration;

use clonesafe_protocol::status::{DatabaseStatus, StorageForecast};
use tokio::time::Instant;

use crate::{Database, DatabaseError, parameters};

const QUERY_TIMEOUT: Duration = Duration::from_secs(1);

/// A role without `pg_monitor` sees a row for each standby, but not its state or position.
const STATUS_QUERY: &str = "
    SELECT pg_database_size(current_database()),
        (SELECT sum(numbackends)::bigint FROM pg_stat_database),
        current_setting('max_connections')::bigint,
        (SELECT max(age(datfrozenxid))::bigint FROM pg_database),
        count(*),
        max(pg_wal_lsn_diff(pg_current_wal_lsn(), flush_lsn))::bigint,
        current_setting('synchronous_standby_names') <> '',
        clonesafe.list_exhausted_sequences(),
        string_to_array(coalesce(current_setting('clonesafe.member_zones', true), ''), ',') AS member_zones,
        nullif(current_setting('clonesafe.zone', true), '') AS primary_zone
    FROM pg_stat_replication WHERE state IS NULL OR state = 'streaming'";

impl Database {
    /// Returns a problem for a health check, if the primary does not answer.
    pub async fn find_problem(&self) -> Option<&'static str> {
        let result = self
            .query_rows("SELECT", parameters![], QUERY_TIMEOUT)
            .await;
        result.err().map(|_| "the database does not answer")
    }

    async fn forecast_storage(&self) -> Result<Option<StorageForecast>, DatabaseError> {
        let sql = "SELECT * FROM clonesafe.forecast_storage()";
        let rows = self.query_rows(sql, parameters![], QUERY_TIMEOUT).await?;
        Ok(rows.first().map(|row| {
            let get_count = |name| row.get::<_, i64>(name).cast_unsigned();
            StorageForecast {
                window_s: get_count("window_s"),
                free_bytes: row
                    .get::<_, Option<i64>>("free_bytes")
                    .map(i64::cast_unsigned),
                key_bytes: get_count("key_bytes"),
                key_bytes_per_day: get_count("key_bytes_per_day"),
                final_key_bytes: get_count("final_key_bytes"),
                other_bytes_per_day: get_count("other_bytes_per_day"),
                final_filter_bytes: get_count("final_filter_bytes"),
            }
        }))
    }

    pub async fn read_status(&self) -> Result<DatabaseStatus, DatabaseError> {
        let start_time = Instant::now();
        let rows = self.query_rows(STATUS_QUERY, parameters![], QUERY_TIMEOUT);
        let (mut rows, forecast) = tokio::try_join!(rows, self.forecast_storage())?;
        let row = rows.remove(0);
        let get_count = |index| row.get::<_, Option<i64>>(index).unwrap_or(0).max(0);
        let get_count = |index: usize| get_count(index).cast_unsigned();
        Ok(DatabaseStatus {
            query_ms: start_time.elapsed().as_secs_f64() * 1e3,
            size_bytes: get_count(0),
            connection_count: get_count(1),
            max_connection_count: get_count(2),
            transaction_id_age: get_count(3),
            standby_count: get_count(4),
            max_standby_lag_bytes: get_count(5),
            is_synchronous: row.get(6),
            exhausted_sequences: row.get(7),
            member_zones: row.get("member_zones"),
            primary_zone: row.get("primary_zone"),
            forecast,
        })
    }
}
