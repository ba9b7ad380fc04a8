//! The table of join tokens.

use std::time::Duration;

use clonesafe_database::{Row, parameters};
use clonesafe_protocol::api::{JoinTokenStatus, NewJoinToken};
use clonesafe_protocol::rpc::Service;
use clonesafe_protocol::time::convert_to_unix_ms;

use super::{CALL_TIMEOUT, Registry, Snapshot};
use crate::join_token::identify_secret;
use crate::view::list_addresses;
use crate::{JoinToken, MembershipError};

impl Registry {
    pub async fn create_token(&self, lifetime: Duration) -> Result<NewJoinToken, MembershipError> {
        let Snapshot {
            authority, state, ..
        } = self.load_snapshot().await?;
        let token = JoinToken::generate(authority.get_public_key());
        let (token_id, digest) = identify_secret(&token.secret);
        let parameters = parameters![
            token_id.clone(),
            digest,
            authority.version.cast_signed(),
            i64::try_from(lifetime.as_millis()).unwrap_or(i64::MAX),
        ];
        let call =
            (self.database).call_procedure("clonesafe.create_join_token", parameters, CALL_TIMEOUT);
        Ok(NewJoinToken {
            expires_at_unix_ms: convert_to_unix_ms(call.await?.get("expires_at")),
            token_id,
            token: token.encode_text(),
            join_addresses: list_addresses(&state, Service::Membership),
        })
    }

    /// Returns the tokens that have not expired.
    pub async fn list_tokens(&self) -> Result<Vec<JoinTokenStatus>, MembershipError> {
        let sql =
            "SELECT token_id, expires_at, is_revoked, authority_version, coalesce(host_count, 0)
            FROM clonesafe.join_tokens LEFT JOIN (
                SELECT token_id, count(*) AS host_count FROM clonesafe.host_keys
                WHERE state <> 'removed' GROUP BY token_id) AS counts USING (token_id)
            WHERE expires_at > now() ORDER BY expires_at";
        let rows = self
            .database
            .query_rows(sql, parameters![], CALL_TIMEOUT)
            .await?;
        let decode_row = |row: Row| JoinTokenStatus {
            cell: None,
            token_id: row.get(0),
            expires_at_unix_ms: convert_to_unix_ms(row.get(1)),
            is_revoked: row.get(2),
            authority_version: row.get::<_, i32>(3).cast_unsigned(),
            host_count: row.get::<_, i64>(4).cast_unsigned(),
        };
        Ok(rows.into_iter().map(decode_row).collect())
    }

    pub async fn revoke_token(&self, token_id: &str) -> Result<(), MembershipError> {
        let parameters = parameters![token_id.to_owned()];
        let call =
            (self.database).call_procedure("clonesafe.revoke_join_token", parameters, CALL_TIMEOUT);
        if !call.await?.get::<_, bool>("is_found") {
            return Err(MembershipError::UnknownToken(token_id.to_owned()));
        }
        Ok(())
    }
}
