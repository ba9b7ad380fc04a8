//! The records that both cells keep of a staged message that has passed between them.
//!
//! The target stores a receipt together with the message, and so never applies a row twice, however long its
//! source was down. The source keeps the row, which it forwards again if the target's restore loses the receipt.

use std::sync::Arc;

use clonesafe_database::{Database, DatabaseError, Parameters, Row, parameters};
use clonesafe_protocol::call_paths::{CallPath, CallStep};
use clonesafe_protocol::keys::KeyRing;
use clonesafe_protocol::rpc::RequestKey;

use crate::outbox::OutboxKey;
use crate::store::{CALL_TIMEOUT, build_key_parameters, collect_column};

const RECEIPT_SEARCH_SQL: &str = "
    SELECT ARRAY(SELECT coalesce((
        SELECT true FROM clonesafe.message_receipts
        WHERE function_name = name AND request_id = id AND message_id = own_id), false
    ) FROM unnest($1::text[], $2::text[], $3::bigint[]) AS key (name, id, own_id)),
    restored_at_us, clonesafe.get_retention_tick() FROM clonesafe.history";

const SOURCE_SEARCH_SQL: &str = r#"
    SELECT ARRAY(SELECT (name COLLATE "C", id COLLATE "C", own_id) IN (
        SELECT function_name, request_id, message_id FROM clonesafe.outbox WHERE message_id = ANY ($3)
    ) OR coalesce((
        SELECT true FROM clonesafe.forwarded_messages
        WHERE function_name = name AND request_id = id AND message_id = own_id AND NOT is_adopted), false
    ) FROM unnest($1::text[], $2::text[], $3::bigint[]) AS key (name, id, own_id))"#;

/// Where a message was staged. Ledger nodes of release 0.3.0 store neither `request_id` nor `index`.
#[derive(Clone, Default)]
pub(crate) struct Source {
    /// `None` if that is the message's own cell, which needs no receipt.
    pub cell_index: Option<i32>,
    pub request_id: Option<String>,
    /// Among the calls of that request to the same function, ordered by payload. A cancellation has none.
    pub index: Option<i32>,
    /// The number of those calls.
    pub count: Option<i32>,
    /// If that request was itself a call, a digest of its source.
    pub origin: Option<String>,
    /// The path of that request.
    pub parent_path: CallPath,
    pub step: Option<CallStep>,
    /// A cancellation has none.
    pub path: Option<CallPath>,
}

impl Source {
    /// The receipts of a chain's first calls need none, because they have the same `request_id`.
    pub fn get_family(&self) -> Option<&[u8]> {
        let path = self.path.as_ref().filter(|path| path.depth > 1)?;
        Some(&path.family)
    }
}

/// What the target of a message knows.
#[derive(Clone, Copy)]
pub(crate) struct Reception {
    pub is_received: bool,
    pub restored_at_us: i64,
    pub tick: i32,
}

pub(crate) struct ForwardedRow {
    pub outbox_key: OutboxKey,
    pub target_index: i32,
    pub reception: Reception,
}

pub(crate) fn convert_cell_index(cell_index: usize) -> i32 {
    i32::try_from(cell_index).expect("a cluster has at most 64 cells")
}

/// Returns the function names, the request IDs and the message IDs of `keys`.
pub(crate) fn build_message_parameters(keys: &[RequestKey]) -> Parameters {
    let mut parameters = build_key_parameters(keys);
    parameters.push(Box::new(collect_column(keys, |key| {
        key.attempt_id.cast_signed()
    })));
    parameters
}

pub(crate) fn build_source_parameters<Item>(
    keys: &KeyRing,
    items: &[Item],
    get_source: impl Fn(&Item) -> &Source,
) -> Parameters {
    parameters![
        collect_column(items, |item| get_source(item).cell_index),
        collect_column(items, |item| get_source(item).request_id.clone()),
        collect_column(items, |item| get_source(item).index),
        collect_column(items, |item| get_source(item).count),
        collect_column(items, |item| get_source(item).origin.clone()),
        collect_column(items, |item| {
            (get_source(item).path.as_ref()).map(|path| keys.encrypt_path(path))
        }),
        collect_column(items, |item| get_source(item)
            .get_family()
            .map(<[u8]>::to_vec)),
    ]
}

pub(crate) fn decode_message_key(row: &Row) -> RequestKey {
    RequestKey {
        function_name: row.get("function_name"),
        request_id: row.get("request_id"),
        attempt_id: row.get::<_, i64>("message_id").cast_unsigned(),
        ..RequestKey::default()
    }
}

pub(crate) async fn search_receipts(
    database: Database,
    keys: Vec<RequestKey>,
) -> Result<Vec<Reception>, DatabaseError> {
    let rows = database.query_rows(
        RECEIPT_SEARCH_SQL,
        build_message_parameters(&keys),
        CALL_TIMEOUT,
    );
    let row = rows.await?.remove(0);
    let receptions = row
        .get::<_, Vec<bool>>(0)
        .into_iter()
        .map(|is_received| Reception {
            is_received,
            restored_at_us: row.get(1),
            tick: row.get(2),
        });
    Ok(receptions.collect())
}

/// Returns for each of `keys` whether the cell that staged it still has its row.
pub(crate) async fn search_source(
    database: &Database,
    keys: &[RequestKey],
) -> Result<Vec<bool>, DatabaseError> {
    let database = database.with_barrier();
    let rows = database.query_rows(
        SOURCE_SEARCH_SQL,
        build_message_parameters(keys),
        CALL_TIMEOUT,
    );
    Ok(rows.await?[0].get(0))
}

pub(crate) async fn write_receipts(
    database: Database,
    ring: Arc<KeyRing>,
    items: Vec<(RequestKey, Source)>,
) -> Result<Vec<()>, DatabaseError> {
    let keys = collect_column(&items, |(key, _)| key.clone());
    let mut parameters = build_message_parameters(&keys);
    parameters.push(Box::new(collect_column(&keys, |key| key.caller.clone())));
    parameters.extend(build_source_parameters(&ring, &items, |(_, source)| source));
    (database.call_procedure("clonesafe.record_receipts", parameters, CALL_TIMEOUT)).await?;
    Ok(vec![(); items.len()])
}

pub(crate) async fn retain_rows(
    database: Database,
    rows: Vec<ForwardedRow>,
) -> Result<Vec<()>, DatabaseError> {
    let sql = "CALL clonesafe.retain_forwarded_messages($1, $2, $3, $4, $5)";
    let parameters = parameters![
        collect_column(&rows, |row| row.outbox_key.0),
        collect_column(&rows, |row| row.outbox_key.1),
        collect_column(&rows, |row| row.target_index),
        collect_column(&rows, |row| row.reception.restored_at_us),
        collect_column(&rows, |row| row.reception.tick),
    ];
    database.query_rows(sql, parameters, CALL_TIMEOUT).await?;
    Ok(vec![(); rows.len()])
}
