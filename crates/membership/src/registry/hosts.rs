//! The table of hosts' keys and states.

use std::time::{Instant, SystemTime};

use clonesafe_database::{Mutation, Row, parameters};
use clonesafe_protocol::api::{HostState, HostStatus};
use clonesafe_protocol::rpc::NodeCertificate;
use clonesafe_protocol::time::{convert_from_unix_ms, convert_to_unix_ms};
use clonesafe_transport::PublicKey;

use super::{CALL_TIMEOUT, Registry};
use crate::MembershipError;
use crate::join_token::identify_secret;

const ADMISSION_MUTATIONS: &[Mutation] = &[
    Mutation {
        fault_name: "accept_any_join_token",
        original: "IF NOT FOUND THEN",
        replacement: "token := NULL; IF false THEN",
    },
    Mutation {
        fault_name: "accept_taken_host_name",
        original: "ELSE 'name_taken'",
        replacement: "ELSE 'active'",
    },
];

const STATE_MUTATIONS: &[Mutation] = &[Mutation {
    fault_name: "skip_revocation_fence",
    original: "PERFORM clonesafe.revoke_host(target_host_id);",
    replacement: "NULL;",
}];

impl Registry {
    /// Binds `host_id` to `key` and records `certificate`. Returns whether the host is drained.
    pub(crate) async fn admit_host(
        &self,
        token_secret: &[u8],
        host_id: &str,
        key: &PublicKey,
        certificate: &NodeCertificate,
    ) -> Result<bool, MembershipError> {
        let (token_id, digest) = identify_secret(token_secret);
        let parameters = parameters![
            token_id.clone(),
            digest,
            host_id.to_owned(),
            key.to_vec(),
            certificate.authority_version.cast_signed(),
            convert_from_unix_ms(certificate.expires_at_unix_ms),
        ];
        let procedure = (self.database).resolve_procedure("admit_host", ADMISSION_MUTATIONS);
        let procedure = procedure.await?;
        let call = self
            .database
            .call_procedure(&procedure, parameters, CALL_TIMEOUT);
        let refuse_token = |problem| {
            let cause = format!("join token {token_id} {problem}");
            MembershipError::Refused(MembershipError::TokenRequired { cause }.to_string())
        };
        match call.await?.get("outcome") {
            "unknown_token" => Err(refuse_token("is unknown to this cluster")),
            "revoked_token" => Err(refuse_token("is revoked")),
            "expired_token" => Err(refuse_token("has expired")),
            "name_taken" => Err(MembershipError::Refused(format!(
                "the name {host_id} belongs to a host with another key; pass another --name or, \
                 if this host replaces that one, run `clonesafe hosts remove {host_id}`"
            ))),
            state => check_host_state(host_id, state),
        }
    }

    /// Returns whether the host is drained, or `None` if it must join again.
    pub(crate) async fn record_certificate(
        &self,
        host_id: &str,
        key: &PublicKey,
        saved_version: u32,
        new_expiry: Option<SystemTime>,
    ) -> Result<Option<bool>, MembershipError> {
        let parameters = parameters![key.to_vec(), saved_version.cast_signed(), new_expiry];
        let procedure = "clonesafe.record_host_certificate";
        let row = (self.database).call_procedure(procedure, parameters, CALL_TIMEOUT);
        let row = row.await?;
        let state: Option<&str> = row.get("outcome");
        state
            .map(|state| check_host_state(host_id, state))
            .transpose()
    }

    /// Returns the hosts that are not removed, in the order of their names.
    pub async fn list_hosts(&self) -> Result<Vec<HostStatus>, MembershipError> {
        let sql = "SELECT host_id, state, coalesce(expires_at > clock_timestamp(), false), address,
                authority_version, certificate_expires_at, token_id
            FROM clonesafe.host_keys LEFT JOIN clonesafe.hosts USING (host_id)
            WHERE state <> 'removed' ORDER BY host_id";
        let rows = self
            .database
            .query_rows(sql, parameters![], CALL_TIMEOUT)
            .await?;
        let decode_row = |row: Row| HostStatus {
            cell: None,
            name: row.get(0),
            state: match row.get(1) {
                "active" => HostState::Active,
                "drained" => HostState::Drained,
                _ => HostState::Revoked,
            },
            has_lease: row.get(2),
            address: row.get(3),
            authority_version: row.get::<_, i32>(4).cast_unsigned(),
            certificate_expires_at_unix_ms: convert_to_unix_ms(row.get(5)),
            token_id: row.get(6),
        };
        Ok(rows.into_iter().map(decode_row).collect())
    }

    /// `start_time` orders the commands for one host.
    pub async fn set_host_state(
        &self,
        name: &str,
        state: HostState,
        start_time: Instant,
    ) -> Result<(), MembershipError> {
        let start_time_us = self.database.convert_to_unix_us(start_time).await?;
        let parameters = parameters![name.to_owned(), state.to_string(), start_time_us];
        let procedure =
            (self.database).resolve_procedure("set_host_state_in_order", STATE_MUTATIONS);
        let procedure = procedure.await?;
        let call = self
            .database
            .call_procedure(&procedure, parameters, CALL_TIMEOUT);
        match call.await?.get::<_, &str>("outcome") {
            outcome if outcome == state.to_string() => Ok(()),
            "revoked" => Err(MembershipError::RevokedHost(name.to_owned())),
            "superseded" => Err(MembershipError::Superseded(name.to_owned())),
            "live" => Err(MembershipError::LiveHost(name.to_owned())),
            _ => Err(MembershipError::UnknownHost(name.to_owned())),
        }
    }
}

/// Returns whether `state` is `drained`.
fn check_host_state(host_id: &str, state: &str) -> Result<bool, MembershipError> {
    match state {
        "active" | "drained" => Ok(state == "drained"),
        _ => Err(refuse_former_host(host_id)),
    }
}

pub(crate) fn refuse_former_host(host_id: &str) -> MembershipError {
    MembershipError::Refused(format!(
        "host {host_id} was revoked or removed; to join again, run `clonesafe hosts remove \
         {host_id}`, delete the host's identity file and start it with a join token"
    ))
}
