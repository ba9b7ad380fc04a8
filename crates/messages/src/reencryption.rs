//! Moves stored payloads and fingerprints to the current keys. A message can outlive the retention period.

use clonesafe_database::{Row, parameters};
use clonesafe_protocol::keys::{KeyError, KeyPurpose, KeyRing};
use clonesafe_protocol::rpc::RequestKey;

use crate::store::{CALL_TIMEOUT, MAX_READ_BYTES, Store, collect_column};
use crate::{Message, MessageError, Messages};

/// The second pass finds what a gateway with the previous ring has stored during the first.
const PASS_COUNT: u8 = 2;

/// The payload is NULL unless a key of its row is older than `$4` or `$5`.
const PAGE_SQL: &str = "
    SELECT function_name, request_id, conflict_id, message_id, CASE WHEN is_stale THEN encrypted_payload END
    FROM (
        SELECT *, sum(is_stale::integer * octet_length(encrypted_payload)) OVER (ROWS UNBOUNDED PRECEDING) AS byte_count
        FROM (
            SELECT *, substr(encrypted_payload, 1, 4) < int4send($4) OR fingerprint < int4send($5) AS is_stale
            FROM clonesafe.messages WHERE (function_name, request_id, conflict_id) > ($1, $2, $3)
            ORDER BY function_name, request_id, conflict_id LIMIT 1000
        ) AS page
    ) AS counted WHERE (byte_count > $6) IS NOT TRUE";

pub(crate) struct Reencryption {
    /// Of the response key and the fingerprint key.
    versions: [u32; 2],
    remaining_pass_count: u8,
    /// The primary key of the last row that the current pass has read.
    last_key: (String, String, i64),
}

impl Default for Reencryption {
    fn default() -> Self {
        Self {
            versions: [1, 1],
            remaining_pass_count: 0,
            last_key: Default::default(),
        }
    }
}

impl Reencryption {
    /// Returns whether the current pass has more pages.
    pub async fn process_page(
        &mut self,
        messages: &Messages,
        store: &Store,
    ) -> Result<bool, MessageError> {
        let keys = store.keys.get_ring();
        let versions = [KeyPurpose::Response, KeyPurpose::Fingerprint]
            .map(|purpose| keys.get_current_version(purpose));
        if versions != self.versions {
            *self = Self {
                versions,
                remaining_pass_count: PASS_COUNT,
                ..Self::default()
            };
        }
        if self.remaining_pass_count == 0 {
            return Ok(false);
        }
        let (function_name, request_id, conflict_id) = self.last_key.clone();
        let [response_version, fingerprint_version] = versions.map(u32::cast_signed);
        let parameters = parameters![
            function_name,
            request_id,
            conflict_id,
            response_version,
            fingerprint_version,
            MAX_READ_BYTES
        ];
        let rows = store
            .database
            .query_rows(PAGE_SQL, parameters, CALL_TIMEOUT)
            .await?;
        let mut stale_messages = Vec::new();
        for row in &rows {
            if let Some(mut message) = decrypt_row(&keys, row)? {
                messages.gateway.compute_digests(&mut message).await?;
                stale_messages.push(message);
            }
        }
        if !stale_messages.is_empty() {
            replace_ciphertexts(store, &keys, &stale_messages).await?;
        }
        self.last_key = rows
            .last()
            .map(|row| (row.get(0), row.get(1), row.get(2)))
            .unwrap_or_default();
        self.remaining_pass_count -= u8::from(rows.is_empty());
        Ok(!rows.is_empty())
    }
}

fn decrypt_row(keys: &KeyRing, row: &Row) -> Result<Option<Message>, KeyError> {
    let Some(encrypted_payload) = row.get(4) else {
        return Ok(None);
    };
    let key = RequestKey {
        function_name: row.get(0),
        request_id: row.get(1),
        attempt_id: row.get::<_, i64>(3).cast_unsigned(),
        ..RequestKey::default()
    };
    match keys.decrypt_payload(&key.function_name, &key.request_id, encrypted_payload) {
        Err(KeyError::Corrupt) => Ok(None),
        result => Ok(Some(Message {
            key,
            qualifier: None,
            payload: result?.into(),
        })),
    }
}

async fn replace_ciphertexts(
    store: &Store,
    keys: &KeyRing,
    messages: &[Message],
) -> Result<(), MessageError> {
    let fingerprints = collect_column(messages, |message| keys.compute_fingerprints(&message.key));
    let parameters = parameters![
        collect_column(messages, |message| message.key.function_name.clone()),
        collect_column(messages, |message| message.key.request_id.clone()),
        collect_column(messages, |message| message.key.attempt_id.cast_signed()),
        collect_column(&fingerprints, |pair| pair[0].clone()),
        collect_column(&fingerprints, |pair| pair[1].clone()),
        collect_column(messages, |Message { key, payload, .. }| {
            keys.encrypt_payload(&key.function_name, &key.request_id, payload)
        }),
    ];
    let call = store.database.call_procedure(
        "clonesafe.replace_message_ciphertexts",
        parameters,
        CALL_TIMEOUT,
    );
    Ok(call.await.map(drop)?)
}
