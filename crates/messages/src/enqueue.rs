//! Stores a message, unless its request ID is stored or committed.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use clonesafe_database::{Database, DatabaseError, Mutation, Parameters, Row, parameters};
use clonesafe_faults::is_injected;
use clonesafe_protocol::keys::KeyRing;
use clonesafe_protocol::rpc::RequestKey;
use itertools::izip;
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::receipts::{Source, build_source_parameters};
use crate::store::{CALL_TIMEOUT, Store, build_key_parameters, collect_column};
use crate::{Commit, Message, MessageError, Messages};

/// A function with this many pending messages gets no further Event.
pub const MAX_PENDING_COUNT: u64 = 1_000_000;
const MAX_EPOCH_AGE: Duration = Duration::from_secs(5);

pub(crate) const MUTATIONS: [Mutation; 1] = [Mutation {
    fault_name: "skip_enqueue_search",
    original: "request_epochs IS NOT NULL",
    replacement: "false",
}];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// The message is durable, and may have committed already.
    Stored,
    /// An equal request is stored or committed.
    Duplicate(Owner),
    /// The request ID belongs to another payload.
    OtherPayload(Owner),
    /// The request ID belongs to another caller.
    OtherCaller(Owner),
}

/// What holds a request ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Owner {
    Commit,
    /// It is pending, a dead letter or cancelled.
    Message,
}

/// What a staged call has in addition to an Event.
#[derive(Clone, Default)]
pub(crate) struct Staging {
    pub source: Source,
    pub dead_letter_cause: Option<&'static str>,
    /// The calls that its delivery stages need [`Messages::compare_call`] too.
    pub is_after_restore: bool,
}

pub(crate) struct NewRow {
    key: RequestKey,
    qualifier: Option<u32>,
    delay_s: u32,
    /// It becomes a dead letter beside the owner of its request ID.
    is_conflict: bool,
    staging: Staging,
    first_epoch: i64,
    fingerprints: [Vec<u8>; 2],
    encrypted_payload: Vec<u8>,
}

pub(crate) struct StoredRow {
    message_id: u64,
    caller: String,
    fingerprints: [Vec<u8>; 2],
}

/// The key epoch that was open a moment ago. An older one only makes the search longer.
#[derive(Default)]
pub(crate) struct EpochCache(Mutex<Option<(i64, Instant)>>);

impl Store {
    async fn load_recent_epoch(&self) -> Result<i64, DatabaseError> {
        let mut cached = self.epoch_cache.0.lock().await;
        if let Some((epoch, _)) = cached.filter(|(_, time)| time.elapsed() < MAX_EPOCH_AGE) {
            return Ok(epoch);
        }
        // A failover can lose a rotation that is not replicated.
        let database = self.database.with_barrier().without_marker_sync();
        let sql = "SELECT max(epoch) FROM clonesafe.key_epochs";
        let epoch = database
            .query_rows(sql, parameters![], CALL_TIMEOUT)
            .await?[0]
            .get(0);
        Ok(cached.insert((epoch, Instant::now())).0)
    }

    async fn insert_row(&self, row: NewRow) -> Result<Option<StoredRow>, MessageError> {
        let byte_count = row.encrypted_payload.len();
        self.insertions.submit_item(row, byte_count).await
    }
}

impl Messages {
    /// Stores `message`, whose key has its digests, in the cell of its request ID.
    pub async fn enqueue_message(
        &self,
        message: &Message,
        delay_s: u32,
    ) -> Result<Admission, MessageError> {
        self.store_message(message, delay_s, &Staging::default())
            .await
    }

    async fn store_message(
        &self,
        message: &Message,
        delay_s: u32,
        staging: &Staging,
    ) -> Result<Admission, MessageError> {
        if is_injected("lose_messages") && fastrand::u8(..10) == 0 {
            return Ok(Admission::Stored);
        }
        let key = &message.key;
        let cell_index = self.gateway.find_cell_index(key).await?;
        let store = self.open_store(cell_index).await?;
        // The second lookup finds a commit that came between the first one and the insert.
        for _ in 0..2 {
            let first_epoch = store.load_recent_epoch().await?;
            if let Some(commit) = self.gateway.find_commit(cell_index, key.clone()).await? {
                return Ok(classify_owner(key, commit, Owner::Commit));
            }
            if is_injected("delay_enqueue") && delay_s > 0 {
                tracing::info!("delaying an insert until its request ID is committed");
                while self
                    .gateway
                    .find_commit(cell_index, key.clone())
                    .await?
                    .is_none()
                {}
            }
            let keys = store.keys.get_ring();
            let row = NewRow {
                delay_s,
                first_epoch,
                staging: staging.clone(),
                ..NewRow::encrypt_message(&keys, message)
            };
            if let Some(stored) = store.insert_row(row).await? {
                if delay_s == 0 {
                    self.wake_queue(cell_index, &key.function_name);
                }
                return Ok(classify_owner(
                    key,
                    stored.compare_key(&keys, key)?,
                    Owner::Message,
                ));
            }
        }
        let cause = "the request ID changed while the message was stored";
        Err(MessageError::Unavailable(cause.to_owned()))
    }

    /// Returns the result of [`Self::enqueue_message`] if the request ID is stored or committed in the cell,
    /// and stores nothing.
    pub async fn find_admission(
        &self,
        cell_index: usize,
        key: &RequestKey,
    ) -> Result<Option<Admission>, MessageError> {
        let store = self.open_store(cell_index).await?;
        // In this order, because a message's commit deletes its row.
        let stored = store.lookups.submit_item(key.clone(), 0).await?;
        if let Some(commit) = self.gateway.find_commit(cell_index, key.clone()).await? {
            return Ok(Some(classify_owner(key, commit, Owner::Commit)));
        }
        let relation = stored.map(|stored| stored.compare_key(&store.keys.get_ring(), key));
        Ok((relation.transpose()?).map(|relation| classify_owner(key, relation, Owner::Message)))
    }

    /// [`Self::enqueue_message`] for a sender that cannot get an error. A conflict becomes a dead letter.
    pub(crate) async fn enqueue_or_dead_letter(
        &self,
        message: &Message,
        delay_s: u32,
        staging: &Staging,
    ) -> Result<Admission, MessageError> {
        let admission = self.store_message(message, delay_s, staging).await?;
        if let Admission::OtherPayload(_) | Admission::OtherCaller(_) = admission {
            let store = self
                .open_store(self.gateway.find_cell_index(&message.key).await?)
                .await?;
            let row = NewRow {
                is_conflict: true,
                ..NewRow::encrypt_message(&store.keys.get_ring(), message)
            };
            store.insert_row(row).await?;
        }
        Ok(admission)
    }
}

fn classify_owner(key: &RequestKey, relation: Commit, owner: Owner) -> Admission {
    match relation {
        Commit::Same { attempt_id } if attempt_id == key.attempt_id => Admission::Stored,
        Commit::Same { .. } => Admission::Duplicate(owner),
        Commit::OtherPayload => Admission::OtherPayload(owner),
        Commit::OtherCaller => Admission::OtherCaller(owner),
    }
}

impl NewRow {
    fn encrypt_message(keys: &KeyRing, message: &Message) -> Self {
        let key = &message.key;
        Self {
            fingerprints: keys.compute_fingerprints(key),
            encrypted_payload: keys.encrypt_payload(
                &key.function_name,
                &key.request_id,
                &message.payload,
            ),
            key: key.clone(),
            qualifier: message.qualifier,
            delay_s: 0,
            is_conflict: false,
            staging: Staging::default(),
            first_epoch: i64::MAX,
        }
    }
}

impl StoredRow {
    /// Applies the rules of a committed request. A cancellation without a message matches every key.
    fn compare_key(&self, keys: &KeyRing, key: &RequestKey) -> Result<Commit, MessageError> {
        Ok(
            if !self.caller.is_empty() && !key.caller.is_empty() && self.caller != key.caller {
                Commit::OtherCaller
            } else if self.fingerprints[0].is_empty()
                || keys.matches_fingerprints(key, &self.fingerprints)?
            {
                Commit::Same {
                    attempt_id: self.message_id,
                }
            } else {
                Commit::OtherPayload
            },
        )
    }
}

pub(crate) async fn insert_rows(
    database: Database,
    keys: Arc<KeyRing>,
    procedure: String,
    rows: Vec<NewRow>,
) -> Result<Vec<Option<StoredRow>>, DatabaseError> {
    let get_message_id = |row: &NewRow| row.key.attempt_id.cast_signed();
    let source_parameters = build_source_parameters(&keys, &rows, |row| &row.staging.source);
    let dead_letter_causes = collect_column(&rows, |row| row.staging.dead_letter_cause);
    let restore_flags = collect_column(&rows, |row| row.staging.is_after_restore);
    let mut parameters: Parameters = parameters![
        SystemTime::now(),
        rows.iter().map(|row| row.first_epoch).min(),
        collect_column(&rows, |row| row.key.function_name.clone()),
        collect_column(&rows, |row| row.key.request_id.clone()),
        collect_column(&rows, |row| if row.is_conflict {
            get_message_id(row)
        } else {
            0
        }),
        collect_column(&rows, get_message_id),
        collect_column(&rows, |row| row.delay_s.cast_signed()),
        collect_column(&rows, |row| row.qualifier.map(u32::cast_signed)),
        collect_column(&rows, |row| row.key.caller.clone()),
        collect_column(&rows, |row| row.fingerprints[0].clone()),
        collect_column(&rows, |row| row.fingerprints[1].clone()),
        Vec::from_iter(rows.into_iter().map(|row| row.encrypted_payload)),
        dead_letter_causes,
        restore_flags,
    ];
    parameters.extend(source_parameters);
    let output = database
        .call_procedure(&procedure, parameters, CALL_TIMEOUT)
        .await?;
    Ok(decode_stored_rows(&output))
}

pub(crate) async fn look_up_rows(
    database: Database,
    keys: Vec<RequestKey>,
) -> Result<Vec<Option<StoredRow>>, DatabaseError> {
    let sql =
        "SELECT array_agg(message_id) AS stored_message_ids, array_agg(caller) AS stored_callers,
            array_agg(fingerprint) AS stored_fingerprints,
            array_agg(canonical_fingerprint) AS stored_canonical_fingerprints
        FROM unnest($1::text[], $2::text[]) AS key (name, id) LEFT JOIN LATERAL (
            SELECT * FROM clonesafe.messages
            WHERE function_name = name AND request_id = id AND conflict_id = 0 OFFSET 0
        ) AS stored ON true";
    let rows = database.query_rows(sql, build_key_parameters(&keys), CALL_TIMEOUT);
    Ok(decode_stored_rows(&rows.await?[0]))
}

fn decode_stored_rows(output: &Row) -> Vec<Option<StoredRow>> {
    let columns = izip!(
        output.get::<_, Vec<Option<i64>>>("stored_message_ids"),
        output.get::<_, Vec<Option<String>>>("stored_callers"),
        output.get::<_, Vec<Option<Vec<u8>>>>("stored_fingerprints"),
        output.get::<_, Vec<Option<Vec<u8>>>>("stored_canonical_fingerprints"),
    );
    let stored_rows = columns.map(|(message_id, caller, fingerprint, canonical_fingerprint)| {
        Some(StoredRow {
            message_id: message_id?.cast_unsigned(),
            caller: caller?,
            fingerprints: [fingerprint?, canonical_fingerprint?],
        })
    });
    stored_rows.collect()
}
