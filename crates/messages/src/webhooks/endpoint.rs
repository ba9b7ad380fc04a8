//! An endpoint as a delivery reads it. No node caches one, so a change applies to every later attempt.

use std::time::{Duration, SystemTime};

use clonesafe_database::{Database, DatabaseError, Row, parameters};

/// The cell that stores all endpoints. They are too many for the copies of the catalog.
pub(super) const ENDPOINT_CELL_INDEX: usize = 0;

const READ_SQL: &str = "
    SELECT endpoint.* FROM unnest($1::text[], $2::text[]) WITH ORDINALITY AS key (owner_name, name, index)
    LEFT JOIN LATERAL (
        SELECT url, allow_private, is_disabled, ticket, ARRAY(
            SELECT encrypted_secret FROM clonesafe.webhook_secrets
            WHERE function_name = owner_name AND endpoint_name = name
                AND expires_at > (SELECT clonesafe.get_confirmed_time($3))
            ORDER BY expires_at DESC) AS encrypted_secrets
        FROM clonesafe.webhook_endpoints WHERE function_name = owner_name AND endpoint_name = name OFFSET 0
    ) AS endpoint ON true ORDER BY index";

#[derive(Clone, Default)]
pub struct EndpointKey {
    pub function_name: String,
    pub endpoint_name: String,
}

pub(crate) struct Endpoint {
    pub url: String,
    pub allow_private: bool,
    pub is_disabled: bool,
    pub ticket: i64,
    pub encrypted_secrets: Vec<Vec<u8>>,
}

pub(crate) async fn read_endpoints(
    database: Database,
    keys: Vec<EndpointKey>,
    timeout: Duration,
) -> Result<Vec<Option<Endpoint>>, DatabaseError> {
    let names = keys
        .into_iter()
        .map(|key| (key.function_name, key.endpoint_name));
    let (function_names, endpoint_names): (Vec<_>, Vec<_>) = names.unzip();
    let parameters = parameters![function_names, endpoint_names, SystemTime::now()];
    let database = database.with_barrier().without_marker_sync();
    let rows = database.query_rows(READ_SQL, parameters, timeout).await?;
    let decode_row = |row: &Row| {
        Some(Endpoint {
            url: row.get::<_, Option<_>>("url")?,
            allow_private: row.get("allow_private"),
            is_disabled: row.get("is_disabled"),
            ticket: row.get("ticket"),
            encrypted_secrets: row.get("encrypted_secrets"),
        })
    };
    Ok(rows.iter().map(decode_row).collect())
}
