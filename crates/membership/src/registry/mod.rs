//! The membership tables: service addresses, and the snapshot that every node follows.

mod hosts;
mod tokens;

use std::collections::HashSet;
use std::time::Duration;

use bytes::Bytes;
use clonesafe_database::{Database, Keys, parameters};
use clonesafe_protocol::rpc::{ClusterState, Service, ServiceAddress};
use prost::Message;

pub(crate) use self::hosts::refuse_former_host;
use crate::{Authority, MembershipError};

/// Long enough for a call to outlast a database failover.
const CALL_TIMEOUT: Duration = Duration::from_secs(8);
/// A service address that has not been announced for this long is dropped.
const ADDRESS_EXPIRY_MS: i64 = 60_000;

/// A key stays on the revocation list for a day longer than its certificate is valid, which
/// covers slow clocks and the connections of a node that was cut off. That of a host which joined after a
/// restored backup has no token, and an unknown expiry.
fn format_state_query(is_inherited: &str) -> String {
    format!(
        "SELECT
        ARRAY(SELECT service FROM clonesafe.service_addresses WHERE NOT {is_inherited}
            ORDER BY service, address),
        ARRAY(SELECT address FROM clonesafe.service_addresses WHERE NOT {is_inherited}
            ORDER BY service, address),
        ARRAY(SELECT public_key FROM clonesafe.host_keys WHERE state IN ('revoked', 'removed')
            AND (token_id = ''
                OR greatest(certificate_expires_at, state_changed_at) > now() - interval '1 day')
            ORDER BY 1),
        ARRAY(SELECT host_id FROM clonesafe.host_keys WHERE state = 'drained'),
        ARRAY(SELECT authority_version FROM clonesafe.service_addresses
            UNION SELECT authority_version FROM clonesafe.join_tokens
                WHERE NOT is_revoked AND expires_at > now()
            UNION SELECT authority_version FROM clonesafe.host_keys
                WHERE state IN ('active', 'drained') AND certificate_expires_at > now()
            ORDER BY 1),
        EXISTS (SELECT FROM clonesafe.service_addresses WHERE {is_inherited}),
        (SELECT server_number FROM clonesafe.current_server),
        ARRAY(SELECT zone FROM clonesafe.service_addresses WHERE NOT {is_inherited}
            ORDER BY service, address) AS zones,
        ARRAY(SELECT address FROM clonesafe.service_addresses WHERE is_on_primary_machine)
            AS primary_machine_addresses,
        nullif(current_setting('clonesafe.zone', true), '') AS primary_zone"
    )
}

/// The membership tables at one moment.
pub struct Snapshot {
    pub authority: Authority,
    pub state: ClusterState,
    /// By name, because a restored database can have an earlier key than the host.
    pub(crate) drained_host_ids: HashSet<String>,
    /// Whether `state` omits an address that may be one of the cluster from which the database was copied.
    pub(crate) has_inherited_addresses: bool,
    /// Changes with each restart and failover of the database.
    pub(crate) server_number: i64,
}

#[derive(Clone)]
pub struct Registry {
    database: Database,
    keys: Keys,
}

impl Registry {
    pub fn new(database: Database, keys: Keys) -> Self {
        Self { database, keys }
    }

    pub async fn load_snapshot(&self) -> Result<Snapshot, MembershipError> {
        let sql = format_state_query(&self.database.format_inheritance_condition("announced_at"));
        let query = (self.database).query_rows(&sql, parameters![], CALL_TIMEOUT);
        let row = query.await?.remove(0);
        let used_versions = row.get::<_, Vec<i32>>(4).into_iter();
        let used_versions = Vec::from_iter(used_versions.map(i32::cast_unsigned));
        let authority = Authority::derive(&self.keys.get_ring(), &used_versions)?;
        let addresses = std::iter::zip(row.get::<_, Vec<i32>>(0), row.get::<_, Vec<String>>(1));
        let primary_machine_addresses: Vec<String> = row.get("primary_machine_addresses");
        let primary_zone: Option<String> = row.get("primary_zone");
        let addresses = addresses.zip(row.get::<_, Vec<String>>("zones"));
        let addresses = addresses.map(|((service, address), zone)| ServiceAddress {
            is_on_primary_machine: primary_machine_addresses.contains(&address),
            is_in_primary_zone: primary_zone.as_ref() == Some(&zone),
            service,
            address,
            zone,
        });
        let authority_keys = authority.trusted_keys.iter();
        let revoked_keys = row.get::<_, Vec<Vec<u8>>>(2).into_iter();
        let mut state = ClusterState {
            digest: Bytes::new(),
            authority_keys: authority_keys.map(|key| key.to_vec().into()).collect(),
            revoked_keys: revoked_keys.map(Bytes::from).collect(),
            addresses: addresses.collect(),
        };
        state.digest = Bytes::copy_from_slice(blake3::hash(&state.encode_to_vec()).as_bytes());
        Ok(Snapshot {
            authority,
            state,
            drained_host_ids: row.get::<_, Vec<String>>(3).into_iter().collect(),
            has_inherited_addresses: row.get(5),
            server_number: row.get(6),
        })
    }

    /// Removes every service address. The nodes that use this database announce theirs again.
    pub async fn forget_addresses(&self) -> Result<(), MembershipError> {
        let sql = "DELETE FROM clonesafe.service_addresses";
        let query = self.database.query_rows(sql, parameters![], Duration::MAX);
        Ok(query.await.map(drop)?)
    }

    /// Returns an address of each gateway, lease or ledger node that has not announced this node's
    /// first root key.
    pub async fn list_nodes_without_root_key(&self) -> Result<Vec<String>, MembershipError> {
        let sql = "SELECT DISTINCT address FROM clonesafe.service_addresses
            WHERE ($1 = ANY (root_key_ids)) IS NOT TRUE ORDER BY address";
        let parameters = parameters![self.keys.list_root_key_ids().swap_remove(0)];
        let rows = self
            .database
            .query_rows(sql, parameters, CALL_TIMEOUT)
            .await?;
        Ok(rows.iter().map(|row| row.get(0)).collect())
    }

    pub(crate) async fn announce_service(
        &self,
        service: Service,
        address: &str,
        zone: &str,
        authority_version: u32,
    ) -> Result<(), MembershipError> {
        let parameters = parameters![
            service as i32,
            address.to_owned(),
            authority_version.cast_signed(),
            ADDRESS_EXPIRY_MS,
            self.keys.list_root_key_ids(),
            zone.to_owned(),
        ];
        let database = self.database.without_marker_sync();
        let call = database.call_procedure(
            "clonesafe.announce_service_with_keys",
            parameters,
            CALL_TIMEOUT,
        );
        call.await?;
        Ok(())
    }
}
