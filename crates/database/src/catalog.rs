//! Functions, their versions and their traffic. `2_catalog.sql` explains tickets.

use std::time::{Duration, Instant};

use clonesafe_protocol::rpc::{Catalog, FunctionTraffic, FunctionVersion};
use clonesafe_protocol::versions::VersionState;
use prost::Message;

use crate::timeouts::{FAILOVER_TIMEOUT, READ_TIMEOUT};
use crate::{Database, DatabaseError, Mutation, Parameters, Row, parameters};

const CLOCK_SAMPLE_COUNT: usize = 2;
const TRAFFIC_MUTATIONS: [Mutation; 2] = [
    Mutation {
        fault_name: "skip_ticket_check",
        original: "stored.traffic_ticket > ticket",
        replacement: "false",
    },
    Mutation {
        fault_name: "route_to_revoked_version",
        original: "target_version_id AND function_name = name AND state = 'published'",
        replacement: "target_version_id",
    },
];
const REVOKE_MUTATIONS: [Mutation; 2] = [
    Mutation {
        fault_name: "keep_revoked_slots",
        original: "SELECT host_id FROM clonesafe.hosts",
        replacement: "SELECT host_id FROM clonesafe.hosts LIMIT 0",
    },
    Mutation {
        fault_name: "revoke_without_host_lock",
        original: "PERFORM clonesafe.lock_host(target_host_id);",
        replacement: "",
    },
];

#[derive(Clone, Debug, PartialEq)]
pub struct StoredVersion {
    pub version: FunctionVersion,
    pub state: VersionState,
    pub has_been_current: bool,
    /// RFC 3339, in UTC.
    pub published_at: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TrafficOutcome {
    Applied,
    /// Another command has changed the function's traffic.
    Superseded,
    /// The version is revoked or deleted.
    Unavailable,
}

impl Database {
    /// Returns a new version ID, which also serves as a ticket.
    pub async fn reserve_version_id(&self) -> Result<u64, DatabaseError> {
        let call = self.call_procedure(
            "clonesafe.reserve_version_id",
            parameters![],
            FAILOVER_TIMEOUT,
        );
        Ok(call.await?.get::<_, i64>("version_id").cast_unsigned())
    }

    /// Returns a ticket for a command that started at `start_time`, or `None` if a later command for
    /// `name` already has its ticket and has left no spare one. The ticket leaves `spare_count`.
    pub async fn reserve_ticket(
        &self,
        name: &str,
        start_time: Instant,
        spare_count: u8,
    ) -> Result<Option<u64>, DatabaseError> {
        let start_time_us = self.convert_to_unix_us(start_time).await?;
        let parameters = parameters![name.to_owned(), start_time_us, i32::from(spare_count)];
        let call = self.call_procedure(
            "clonesafe.reserve_ordered_ticket",
            parameters,
            FAILOVER_TIMEOUT,
        );
        let ticket: Option<i64> = call.await?.get("new_ticket");
        Ok(ticket.map(i64::cast_unsigned))
    }

    /// Returns the time of the database's clock at `instant`. The result is late by the time that a
    /// query takes to reach the server, so it comes from the fastest of several.
    pub async fn convert_to_unix_us(&self, instant: Instant) -> Result<i64, DatabaseError> {
        let mut unix_time_us = i64::MAX;
        for _ in 0..CLOCK_SAMPLE_COUNT {
            let age_us = i64::try_from(instant.elapsed().as_micros()).unwrap_or(i64::MAX);
            let sql = "SELECT clonesafe.get_unix_time_us()";
            let rows = self
                .query_rows(sql, parameters![], FAILOVER_TIMEOUT)
                .await?;
            unix_time_us = unix_time_us.min(rows[0].get::<_, i64>(0) - age_us);
        }
        Ok(unix_time_us)
    }

    /// Returns whether `ticket` was reserved for the function, and no other deployment has claimed it.
    pub async fn claim_ticket(
        &self,
        ticket: u64,
        function_name: &str,
    ) -> Result<bool, DatabaseError> {
        let parameters = parameters![
            ticket.cast_signed(),
            function_name.to_owned(),
            fastrand::i64(..)
        ];
        let call = self.call_procedure("clonesafe.claim_ticket", parameters, FAILOVER_TIMEOUT);
        Ok(call.await?.get("is_claimed"))
    }

    /// Returns the number that [`Self::publish_version`] will give the version.
    pub async fn reserve_version_number(
        &self,
        version_id: u64,
        function_name: &str,
    ) -> Result<u32, DatabaseError> {
        let parameters = parameters![version_id.cast_signed(), function_name.to_owned()];
        let call = self.call_procedure(
            "clonesafe.reserve_version_number",
            parameters,
            FAILOVER_TIMEOUT,
        );
        Ok(call.await?.get::<_, i32>("number").cast_unsigned())
    }

    /// Frees the number of a version whose build has failed. A failure only leaves a gap.
    pub async fn release_version_number(&self, version_id: u64) -> Result<(), DatabaseError> {
        let parameters = parameters![version_id.cast_signed()];
        let call =
            self.call_procedure("clonesafe.release_version_number", parameters, READ_TIMEOUT);
        call.await.map(drop)
    }

    /// Stores `version` without traffic. Returns its number, or `None` if its function was deleted
    /// after its ID was reserved.
    pub async fn publish_version(
        &self,
        version: &FunctionVersion,
    ) -> Result<Option<u32>, DatabaseError> {
        self.publish_version_with_ticket(version.version_id, version)
            .await
    }

    /// [`Self::publish_version`] for a deployment that started with `ticket`.
    pub async fn publish_version_with_ticket(
        &self,
        ticket: u64,
        version: &FunctionVersion,
    ) -> Result<Option<u32>, DatabaseError> {
        let parameters = parameters![
            ticket.cast_signed(),
            version.version_id.cast_signed(),
            version.function_name.clone(),
            version.image_id.clone(),
            version.encode_to_vec(),
        ];
        let call = self.call_procedure(
            "clonesafe.publish_version_with_ticket",
            parameters,
            FAILOVER_TIMEOUT,
        );
        Ok(get_number(&call.await?, "number"))
    }

    /// Keeps the version active for at least `duration`. Returns whether it is still published.
    pub async fn retain_version(
        &self,
        version_id: u64,
        duration: Duration,
    ) -> Result<bool, DatabaseError> {
        let duration_ms = i64::try_from(duration.as_millis()).unwrap_or(i64::MAX);
        let parameters = parameters![version_id.cast_signed(), duration_ms];
        let call = self.call_procedure("clonesafe.retain_version", parameters, FAILOVER_TIMEOUT);
        Ok(call.await?.get("is_retained"))
    }

    /// Ends the retentions that have expired.
    pub async fn release_versions(&self) -> Result<(), DatabaseError> {
        let call = self.call_procedure(
            "clonesafe.release_versions",
            parameters![],
            FAILOVER_TIMEOUT,
        );
        call.await.map(drop)
    }

    /// Makes `version` the canary if `canary_percent` is set, and otherwise the only current version.
    pub async fn set_traffic(
        &self,
        ticket: u64,
        version: &FunctionVersion,
        canary_percent: Option<f64>,
    ) -> Result<TrafficOutcome, DatabaseError> {
        let procedure = self
            .resolve_procedure("set_traffic", &TRAFFIC_MUTATIONS)
            .await?;
        let parameters = parameters![
            ticket.cast_signed(),
            version.function_name.clone(),
            version.version_id.cast_signed(),
            canary_percent,
        ];
        let row = self
            .call_procedure(&procedure, parameters, FAILOVER_TIMEOUT)
            .await?;
        Ok(match row.get("outcome") {
            "applied" => TrafficOutcome::Applied,
            "superseded" => TrafficOutcome::Superseded,
            _ => TrafficOutcome::Unavailable,
        })
    }

    /// Returns false if a later command has paused, unpaused or deleted the function.
    pub async fn set_paused(
        &self,
        ticket: u64,
        function_name: &str,
        is_paused: bool,
    ) -> Result<bool, DatabaseError> {
        let parameters = parameters![ticket.cast_signed(), function_name.to_owned(), is_paused];
        let call = self.call_procedure("clonesafe.set_paused", parameters, FAILOVER_TIMEOUT);
        Ok(call.await?.get("is_applied"))
    }

    /// Returns false if a later command has published a version or changed the traffic.
    pub async fn delete_function(
        &self,
        ticket: u64,
        function_name: &str,
    ) -> Result<bool, DatabaseError> {
        let parameters = parameters![ticket.cast_signed(), function_name.to_owned()];
        let call = self.call_procedure("clonesafe.delete_function", parameters, FAILOVER_TIMEOUT);
        Ok(call.await?.get("is_applied"))
    }

    /// Once this has succeeded, no worker of the version can commit or get a generation.
    pub async fn revoke_version(&self, version_id: u64) -> Result<(), DatabaseError> {
        let procedure = self
            .resolve_procedure("revoke_version", &REVOKE_MUTATIONS)
            .await?;
        let parameters = parameters![version_id.cast_signed()];
        let call = self.call_procedure(&procedure, parameters, FAILOVER_TIMEOUT);
        call.await.map(drop)
    }

    pub async fn get_version(
        &self,
        version_id: u64,
    ) -> Result<Option<StoredVersion>, DatabaseError> {
        let query = self.query_versions("version_id = $1", parameters![version_id.cast_signed()]);
        Ok(query.await?.pop())
    }

    /// Includes the versions of deleted functions.
    pub async fn list_all_versions(&self) -> Result<Vec<StoredVersion>, DatabaseError> {
        self.query_versions("true", parameters![]).await
    }

    pub async fn find_version(
        &self,
        function_name: &str,
        number: u32,
    ) -> Result<Option<StoredVersion>, DatabaseError> {
        let parameters = parameters![function_name.to_owned(), number.cast_signed()];
        let query = self.query_versions("function_name = $1 AND version_number = $2", parameters);
        Ok(query.await?.pop())
    }

    /// Returns those of `keys`, each a function's name and a version number, that exist.
    pub async fn find_versions(
        &self,
        keys: &[(String, u32)],
    ) -> Result<Vec<StoredVersion>, DatabaseError> {
        let (names, numbers): (Vec<_>, Vec<_>) = keys
            .iter()
            .map(|(name, number)| (name.clone(), number.cast_signed()))
            .unzip();
        let condition =
            "(function_name, version_number) IN (SELECT * FROM unnest($1::text[], $2::integer[]))";
        self.query_versions(condition, parameters![names, numbers])
            .await
    }

    /// Returns the published and revoked versions, ordered by number.
    pub async fn list_versions(
        &self,
        function_name: &str,
    ) -> Result<Vec<StoredVersion>, DatabaseError> {
        let condition = "function_name = $1 AND state <> 'deleted'";
        self.query_versions(condition, parameters![function_name.to_owned()])
            .await
    }

    /// Equal states of the database give equal results.
    pub async fn load_catalog(&self) -> Result<Catalog, DatabaseError> {
        let mut catalog = self.load_traffic().await?;
        let sql = "SELECT version_id FROM clonesafe.revoked_versions ORDER BY version_id";
        let rows = self.query_rows(sql, parameters![], READ_TIMEOUT).await?;
        let version_ids = rows.iter().map(|row| row.get::<_, i64>(0).cast_unsigned());
        catalog.revoked_version_ids = version_ids.collect();
        Ok(catalog)
    }

    /// [`Self::load_catalog`] without `revoked_version_ids`. Both omit the versions of a function that
    /// lives in another cell.
    pub async fn load_traffic(&self) -> Result<Catalog, DatabaseError> {
        // One statement, so that a function's traffic and its versions are of one snapshot.
        let sql = "SELECT function_name, is_paused, canary_percent,
                (SELECT version_number FROM clonesafe.function_versions
                WHERE version_id = current_version_id) AS current_number,
                (SELECT version_number FROM clonesafe.function_versions
                WHERE version_id = canary_version_id) AS canary_number,
                EXISTS (SELECT FROM clonesafe.revoked_versions
                WHERE version_id = current_version_id) AS is_revoked,
                coalesce(numbers, '{}') AS numbers, coalesce(encoded, '{}') AS encoded,
                EXISTS (SELECT FROM clonesafe.cell) AS has_cells
            FROM clonesafe.functions LEFT JOIN (
                SELECT function_name, array_agg(version_number ORDER BY version_number) AS numbers,
                    array_agg(encoded_version ORDER BY version_number) AS encoded
                FROM clonesafe.active_versions WHERE function_name NOT IN (
                    SELECT function_name FROM clonesafe.placements, clonesafe.cell
                    WHERE placements.cell_index <> cell.cell_index)
                GROUP BY function_name
            ) AS active USING (function_name)
            RIGHT JOIN (SELECT) AS single_row ON NOT is_deleted ORDER BY function_name";
        let mut catalog = Catalog::default();
        for row in self.query_rows(sql, parameters![], READ_TIMEOUT).await? {
            catalog.has_cells = row.get("has_cells");
            // Without a function, the only row has none.
            let Some(name) = row.get("function_name") else {
                break;
            };
            let numbers: Vec<i32> = row.get("numbers");
            for (number, encoded) in numbers.into_iter().zip(row.get::<_, Vec<_>>("encoded")) {
                catalog.versions.push(decode_version(number, encoded)?);
            }
            catalog.functions.push(FunctionTraffic {
                name,
                current_version: get_number(&row, "current_number"),
                is_current_version_revoked: row.get("is_revoked"),
                canary_version: get_number(&row, "canary_number"),
                canary_percent: row.get("canary_percent"),
                is_paused: row.get("is_paused"),
            });
        }
        Ok(catalog)
    }

    async fn query_versions(
        &self,
        condition: &'static str,
        parameters: Parameters,
    ) -> Result<Vec<StoredVersion>, DatabaseError> {
        let sql = format!(
            r#"SELECT version_number, encoded_version, state, has_been_current,
                to_char(published_at AT TIME ZONE 'UTC', 'YYYY-MM-DD"T"HH24:MI:SS"Z"') AS published_at
            FROM clonesafe.function_versions WHERE {condition} ORDER BY version_number"#
        );
        let decode_row = |row: &Row| {
            Ok(StoredVersion {
                version: decode_version(row.get("version_number"), row.get("encoded_version"))?,
                state: match row.get("state") {
                    "published" => VersionState::Published,
                    "revoked" => VersionState::Revoked,
                    _ => VersionState::Deleted,
                },
                has_been_current: row.get("has_been_current"),
                published_at: row.get("published_at"),
            })
        };
        let rows = self.query_rows(&sql, parameters, READ_TIMEOUT).await?;
        rows.iter().map(decode_row).collect()
    }
}

/// A version is encoded before it has a number.
fn decode_version(number: i32, encoded: &[u8]) -> Result<FunctionVersion, DatabaseError> {
    Ok(FunctionVersion {
        number: number.cast_unsigned(),
        ..FunctionVersion::decode(encoded)?
    })
}

fn get_number(row: &Row, column_name: &str) -> Option<u32> {
    let number: Option<i32> = row.get(column_name);
    number.map(i32::cast_unsigned)
}
