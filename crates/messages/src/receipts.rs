//! The records that both cells keep of a staged message that has passed between them.
//!
//! The target stores a receipt together with the message, and so never applies a row twice, however long its
//! source was down. The source keeps the row, which it forwards again if the target's restore loses the receipt.

use clonesafe_database::{Database, DatabaseError, Parameters, Row, parameters};
use clonesafe_protocol::rpc::RequestKey;
use futures::future::try_join_all;

use crate::outbox::OutboxKey;
use crate::store::{CALL_TIMEOUT, build_key_parameters, collect_column};
use crate::{MessageError, Messages};

const RECEIPT_SEARCH_SQL: &str = "
    SELECT ARRAY(SELECT coalesce((
        SELECT true FROM clonesafe.message_receipts
        WHERE function_name = name AND request_id = id AND message_id = own_id), false
    ) FROM unnest($1::text[], $2::text[], $3::bigint[]) AS key (name, id, own_id)),
    restored_at_us, clonesafe.get_retention_tick() FROM clonesafe.history";

const ORIGIN_SEARCH_SQL: &str = "
    SELECT index, receipt.*
    FROM unnest($1::text[], $2::text[], $3::text[], $4::integer[]) WITH ORDINALITY
        AS origin (name, source_name, source_id, own_index, index),
    LATERAL (
        SELECT function_name, request_id, message_id FROM clonesafe.message_receipts
        WHERE source_request_id = source_id AND source_index = own_index
            AND caller = source_name AND function_name = name OFFSET 0
    ) AS receipt";

const SOURCE_SEARCH_SQL: &str = r#"
    SELECT ARRAY(SELECT (name COLLATE "C", id COLLATE "C", own_id) IN (
        SELECT function_name, request_id, message_id FROM clonesafe.outbox WHERE message_id = ANY ($3)
    ) OR coalesce((
        SELECT true FROM clonesafe.forwarded_messages
        WHERE function_name = name AND request_id = id AND message_id = own_id), false
    ) FROM unnest($1::text[], $2::text[], $3::bigint[]) AS key (name, id, own_id))"#;

/// Where a message was staged. Ledger nodes of release 0.3.0 store neither `request_id` nor `index`.
#[derive(Clone, Default)]
pub(crate) struct Source {
    /// `None` if that is the message's own cell, which needs no receipt.
    pub cell_index: Option<i32>,
    pub request_id: Option<String>,
    /// Among the messages of that request.
    pub index: Option<i32>,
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

impl Messages {
    /// Returns whether another cell has the same call from an execution that the restore of its source has lost.
    /// That call can have another request ID, and so any cell.
    pub(crate) async fn is_repeated_call(
        &self,
        source_index: usize,
        key: &RequestKey,
        source: &Source,
    ) -> Result<bool, MessageError> {
        let other_indexes = (0..self.gateway.count_cells()).filter(|index| *index != source_index);
        let searches = other_indexes.map(async |index| {
            let item = (key.clone(), source.clone());
            (self
                .open_store(index)
                .await?
                .origin_searches
                .submit_item(item, 0))
            .await
        });
        let keys = try_join_all(Vec::from_iter(searches)).await?.concat();
        if keys.is_empty() {
            return Ok(false);
        }
        let database = &self.open_store(source_index).await?.database;
        Ok(search_source(database, &keys).await?.contains(&false))
    }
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
    items: &[Item],
    get_source: impl Fn(&Item) -> &Source,
) -> Parameters {
    parameters![
        collect_column(items, |item| get_source(item).cell_index),
        collect_column(items, |item| get_source(item).request_id.clone()),
        collect_column(items, |item| get_source(item).index),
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

/// Returns for each item the received messages with its source.
pub(crate) async fn search_origins(
    database: Database,
    items: Vec<(RequestKey, Source)>,
) -> Result<Vec<Vec<RequestKey>>, DatabaseError> {
    let parameters = parameters![
        collect_column(&items, |(key, _)| key.function_name.clone()),
        collect_column(&items, |(key, _)| key.caller.clone()),
        collect_column(&items, |(_, source)| source.request_id.clone()),
        collect_column(&items, |(_, source)| source.index),
    ];
    let mut results = vec![Vec::new(); items.len()];
    for row in database
        .query_rows(ORIGIN_SEARCH_SQL, parameters, CALL_TIMEOUT)
        .await?
    {
        let index = usize::try_from(row.get::<_, i64>("index") - 1).expect("an ordinality");
        results[index].push(decode_message_key(&row));
    }
    Ok(results)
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
    items: Vec<(RequestKey, Source)>,
) -> Result<Vec<()>, DatabaseError> {
    let keys = collect_column(&items, |(key, _)| key.clone());
    let mut parameters = build_message_parameters(&keys);
    parameters.push(Box::new(collect_column(&keys, |key| key.caller.clone())));
    parameters.extend(build_source_parameters(&items, |(_, source)| source));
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
