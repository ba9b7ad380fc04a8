//! The hosts to which gateways route, read in increments.

use crate::timeouts::READ_TIMEOUT;
use crate::{Database, DatabaseError, Row, parameters};

/// The stored digest ignores the epoch while a host has no ready version.
const DIGEST: &str = "hashint8extended(epoch, route_digest)";
const ROUTE_COLUMNS: &str = "host_id, address, epoch, ready_version_ids,
    coalesce((SELECT zone FROM clonesafe.host_zones
        WHERE (host_zones.host_id, host_zones.epoch) = (hosts.host_id, hosts.epoch)), '') AS zone";

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HostRoute {
    /// Changes with the epoch and with the ready versions.
    pub digest: i64,
    pub host_id: String,
    pub address: String,
    /// Empty for a host without a zone.
    pub zone: String,
    pub epoch: u64,
    pub ready_version_ids: Vec<u64>,
}

/// A host whose route changed appears in both lists.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct HostChanges {
    pub added_routes: Vec<HostRoute>,
    pub removed_digests: Vec<i64>,
}

impl Database {
    /// Returns an SQL condition for a row whose time in `column_name` is from before this pool's first
    /// primary. In a copy of the database, such a row has an address of the original's cluster.
    pub fn format_inheritance_condition(&self, column_name: &str) -> String {
        let server_number = self.tracker.first_server_number.get();
        let server_number = server_number.expect("a connected pool has reached a primary");
        format!(
            "({column_name} IN (SELECT inherited_time FROM clonesafe.inherited_times
                WHERE server_number <= {server_number}))"
        )
    }

    pub async fn list_routable_hosts(&self) -> Result<Vec<HostRoute>, DatabaseError> {
        Ok(self.load_host_changes(Vec::new()).await?.added_routes)
    }

    /// Compares the routable hosts with `known_digests`. Unlike a cursor, digests stay valid after
    /// a failover or a restore, and show a lease that has expired without a write.
    pub async fn load_host_changes(
        &self,
        known_digests: Vec<i64>,
    ) -> Result<HostChanges, DatabaseError> {
        let mut changes = HostChanges::default();
        let is_inherited = self.format_inheritance_condition("expires_at");
        let is_routable = format!("expires_at > statement_timestamp() AND NOT {is_inherited}");
        let sql = format!(
            "SELECT coalesce(bit_xor({DIGEST}), 0) FROM clonesafe.hosts WHERE {is_routable}"
        );
        let rows = self.query_rows(&sql, parameters![], READ_TIMEOUT).await?;
        if rows[0].get::<_, i64>(0) == known_digests.iter().fold(0, |sum, digest| sum ^ digest) {
            return Ok(changes);
        }
        let sql = format!(
            "SELECT routable.*, known_digest
            FROM (SELECT {DIGEST} AS route_digest, {ROUTE_COLUMNS}
                FROM clonesafe.hosts WHERE {is_routable}) AS routable
            FULL JOIN unnest($1::bigint[]) AS known_digest ON known_digest = route_digest
            WHERE known_digest IS NULL OR route_digest IS NULL"
        );
        let parameters = parameters![known_digests];
        for row in self.query_rows(&sql, parameters, READ_TIMEOUT).await? {
            match row.get("known_digest") {
                Some(digest) => changes.removed_digests.push(digest),
                None => changes.added_routes.push(decode_route(&row)),
            }
        }
        Ok(changes)
    }
}

fn decode_route(row: &Row) -> HostRoute {
    let version_ids = row.get::<_, Vec<i64>>("ready_version_ids").into_iter();
    HostRoute {
        digest: row.get("route_digest"),
        host_id: row.get("host_id"),
        address: row.get("address"),
        zone: row.get("zone"),
        epoch: row.get::<_, i64>("epoch").cast_unsigned(),
        ready_version_ids: version_ids.map(i64::cast_unsigned).collect(),
    }
}
