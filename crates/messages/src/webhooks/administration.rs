//! Setting, listing, rotating and deleting endpoints.

use std::time::SystemTime;

use clonesafe_database::{Database, Row, parameters};
use clonesafe_protocol::keys::{KeyError, KeyRing};
use clonesafe_protocol::webhooks::{
    ENDPOINT_PAGE_SIZE, WebhookEndpointChange, WebhookEndpointQuery, WebhookEndpointRequest,
    WebhookEndpointStatus,
};

use super::destination::Destination;
use super::endpoint::{ENDPOINT_CELL_INDEX, EndpointKey};
use super::secret::Secret;
use crate::store::{CALL_TIMEOUT, collect_column};
use crate::{MessageError, Messages};

/// Each adds a signature to every request.
const MAX_SECRET_COUNT: i32 = 10;

pub enum EndpointAction {
    /// Creates the endpoint, or changes its URL and enables it.
    Set(WebhookEndpointRequest),
    Rotate,
    Delete,
}

impl Messages {
    /// `ticket` orders the commands for the endpoint.
    pub async fn change_endpoint(
        &self,
        ticket: u64,
        key: EndpointKey,
        action: EndpointAction,
    ) -> Result<WebhookEndpointChange, MessageError> {
        let (action_name, url, allow_private) = match action {
            EndpointAction::Set(WebhookEndpointRequest { url, allow_private }) => {
                let destination = Destination::parse_url(&url, allow_private)
                    .map_err(|requirement| MessageError::InvalidRequest(requirement.to_owned()))?;
                ("set", Some(String::from(destination.url)), allow_private)
            }
            EndpointAction::Rotate => ("rotate", None, false),
            EndpointAction::Delete => ("delete", None, false),
        };
        let (store, secret) = (
            self.open_store(ENDPOINT_CELL_INDEX).await?,
            Secret::generate_secret(),
        );
        let parameters = parameters![
            SystemTime::now(),
            ticket.cast_signed(),
            key.function_name.clone(),
            key.endpoint_name.clone(),
            action_name,
            url,
            allow_private,
            secret.encrypt_secret(&store.keys.get_ring(), &key),
            MAX_SECRET_COUNT,
        ];
        let call = store.database.call_procedure(
            "clonesafe.change_webhook_endpoint",
            parameters,
            CALL_TIMEOUT,
        );
        let EndpointKey {
            function_name,
            endpoint_name: endpoint,
        } = key;
        match call.await?.get("outcome") {
            "not_found" => Err(MessageError::NotFound(format!(
                "function {function_name} has no webhook endpoint {endpoint}"
            ))),
            "too_many_secrets" => Err(MessageError::InvalidRequest(format!(
                "endpoint {endpoint} has {MAX_SECRET_COUNT} secrets; each expires 24 hours after its replacement"
            ))),
            "superseded" => Err(MessageError::Conflict(format!(
                "a later command for endpoint {endpoint} takes precedence"
            ))),
            outcome => Ok(WebhookEndpointChange {
                endpoint,
                secret: (outcome == "secret_stored").then(|| secret.format_secret()),
            }),
        }
    }

    pub async fn list_endpoints(
        &self,
        function_name: &str,
        query: WebhookEndpointQuery,
    ) -> Result<Vec<WebhookEndpointStatus>, MessageError> {
        let sql = format!(
            "SELECT *, (
                SELECT count(*)::integer FROM clonesafe.webhook_secrets
                WHERE function_name = $1 AND endpoint_name = endpoint.endpoint_name AND expires_at > now()
            ) AS secret_count FROM clonesafe.webhook_endpoints AS endpoint
            WHERE function_name = $1 AND endpoint_name > coalesce($2, '')
                AND endpoint_name BETWEEN coalesce($3, '') AND coalesce($3, '~')
            ORDER BY endpoint_name LIMIT {ENDPOINT_PAGE_SIZE}"
        );
        let store = self.open_store(ENDPOINT_CELL_INDEX).await?;
        let parameters = parameters![function_name.to_owned(), query.after, query.endpoint];
        let (_permit, database) = (
            store.reader_permits.acquire().await,
            store.database.with_barrier(),
        );
        let rows = database.query_rows(&sql, parameters, CALL_TIMEOUT).await?;
        let decode_row = |row: &Row| WebhookEndpointStatus {
            endpoint: row.get("endpoint_name"),
            url: row.get("url"),
            allow_private: row.get("allow_private"),
            is_disabled: row.get("is_disabled"),
            secret_count: row.get::<_, i32>("secret_count").cast_unsigned(),
        };
        Ok(rows.iter().map(decode_row).collect())
    }
}

/// Encrypts every signing secret in `database` with the current key.
pub async fn reencrypt_webhook_secrets(
    database: &Database,
    keys: &KeyRing,
) -> Result<(), MessageError> {
    let sql = "SELECT function_name, endpoint_name, ticket, encrypted_secret FROM clonesafe.webhook_secrets
        WHERE (function_name, endpoint_name, ticket) > ($1, $2, $3) ORDER BY 1, 2, 3 LIMIT 1000";
    let decode_key = |row: &Row| EndpointKey {
        function_name: row.get(0),
        endpoint_name: row.get(1),
    };
    let (mut last_key, mut last_ticket) = (EndpointKey::default(), 0_i64);
    loop {
        let parameters = parameters![last_key.function_name, last_key.endpoint_name, last_ticket];
        let rows = database.query_rows(sql, parameters, CALL_TIMEOUT).await?;
        let Some(last_row) = rows.last() else {
            return Ok(());
        };
        (last_key, last_ticket) = (decode_key(last_row), last_row.get(2));
        let ciphertexts = rows.iter().map(|row| {
            let key = decode_key(row);
            Ok(Secret::decrypt_secret(keys, &key, row.get(3))?.encrypt_secret(keys, &key))
        });
        let parameters = parameters![
            collect_column(&rows, |row| row.get::<_, String>(0)),
            collect_column(&rows, |row| row.get::<_, String>(1)),
            collect_column(&rows, |row| row.get::<_, i64>(2)),
            ciphertexts.collect::<Result<Vec<_>, KeyError>>()?,
        ];
        database
            .call_procedure(
                "clonesafe.replace_webhook_ciphertexts",
                parameters,
                CALL_TIMEOUT,
            )
            .await?;
    }
}
