//! Forwards again what another cell's restore has lost, and expires the records of [`crate::receipts`].

use std::convert::Infallible;
use std::time::Duration;

use clonesafe_database::parameters;
use itertools::{Itertools, iproduct};
use tokio::time::sleep;

use crate::receipts::{
    build_message_parameters, convert_cell_index, decode_message_key, search_receipts,
    search_source,
};
use crate::relay::ErrorLog;
use crate::store::{CALL_TIMEOUT, Store};
use crate::{MessageError, Messages};

const INTERVAL: Duration = Duration::from_secs(1);
const PAGE_SIZE: usize = 1000;

struct TargetClock {
    restored_at_us: i64,
    expired_tick: i32,
    /// The last tick that the backup of the last restore has completely.
    backup_tick: Option<i32>,
}

impl Messages {
    pub(crate) async fn reconcile_continuously(&self, cell_index: usize) -> Infallible {
        let relay = self.gateway.get_relay(cell_index);
        let other_indexes = (0..self.gateway.count_cells()).filter(|index| *index != cell_index);
        let mut peers = Vec::from_iter(other_indexes.map(|index| {
            (
                index,
                ErrorLog::new("cannot reconcile the messages of two cells"),
            )
        }));
        loop {
            relay.maintenance_signal.notified().await;
            let mut has_more = true;
            while std::mem::take(&mut has_more) {
                for (other_index, log) in &mut peers {
                    if self.gateway.is_database_reachable(*other_index) {
                        let result = self.reconcile_page(cell_index, *other_index).await;
                        has_more |= log.record_result(result).unwrap_or(false);
                    }
                }
            }
            sleep(INTERVAL).await;
        }
    }

    /// Returns once every lost message of the function is in an outbox again, so that none suspends it later.
    pub(crate) async fn recover_messages(&self, function_name: &str) -> Result<(), MessageError> {
        let stores = self.open_all_stores().await?;
        for (source_index, target_index) in iproduct!(0..stores.len(), 0..stores.len()) {
            if source_index != target_index {
                let (source, target) = (stores[source_index], stores[target_index]);
                let clock = read_clock(target).await?;
                while recover_page(source, target, target_index, &clock, Some(function_name))
                    .await?
                {}
            }
        }
        Ok(())
    }

    /// Returns whether work remains.
    async fn reconcile_page(
        &self,
        own_index: usize,
        other_index: usize,
    ) -> Result<bool, MessageError> {
        let (own, other) = (
            self.open_store(own_index).await?,
            self.open_store(other_index).await?,
        );
        let clock = read_clock(other).await?;
        Ok(recover_page(own, other, other_index, &clock, None).await?
            | expire_forwarded_rows(own, other_index, &clock).await?
            | expire_receipts(own, other, other_index).await?)
    }
}

async fn read_clock(target: &Store) -> Result<TargetClock, MessageError> {
    let sql = "SELECT restored_at_us, expired_tick, restored_tick - 2
        FROM clonesafe.history, clonesafe.retention, clonesafe.cell";
    let row = (target
        .database
        .query_rows(sql, parameters![], CALL_TIMEOUT)
        .await?)
        .remove(0);
    Ok(TargetClock {
        restored_at_us: row.get(0),
        expired_tick: row.get(1),
        backup_tick: row.get(2),
    })
}

/// Checks rows that were forwarded before the target's last restore. Returns whether there were any.
async fn recover_page(
    source: &Store,
    target: &Store,
    target_index: usize,
    TargetClock {
        restored_at_us,
        expired_tick,
        backup_tick,
    }: &TargetClock,
    function_name: Option<&str>,
) -> Result<bool, MessageError> {
    // A restored source can have rows whose receipts have expired. A row from after the target's backup is lost
    // at any age, unless the source has been restored since and so may have forwarded it again.
    let sql = format!(
        "SELECT function_name, request_id, message_id, kind = 'call' AS is_call, target_tick <= least(
            $4::integer, (SELECT $5::integer FROM clonesafe.history WHERE restored_at_us < $2::bigint)) AS is_expired
        FROM clonesafe.forwarded_messages
        WHERE target_cell = $1 AND target_restore_us < $2::bigint AND (function_name <> $3) IS NOT TRUE
        ORDER BY target_restore_us DESC, target_tick DESC LIMIT {PAGE_SIZE}"
    );
    let parameters = parameters![
        convert_cell_index(target_index),
        *restored_at_us,
        function_name.map(str::to_owned),
        *expired_tick,
        *backup_tick,
    ];
    let rows = source
        .database
        .query_rows(&sql, parameters, CALL_TIMEOUT)
        .await?;
    if rows.is_empty() {
        return Ok(false);
    }
    let keys = Vec::from_iter(rows.iter().map(decode_message_key));
    let receptions = search_receipts(target.database.with_barrier(), keys.clone()).await?;
    let is_received = Vec::from_iter(
        std::iter::zip(&rows, receptions)
            .map(|(row, reception)| reception.is_received || row.get("is_expired")),
    );
    // As with the messages in its backup, the target may have delivered or cancelled these in the lost time.
    let lost_calls = std::iter::zip(&rows, &is_received)
        .filter(|(row, is_received)| row.get("is_call") && !**is_received);
    let names = lost_calls.map(|(row, _)| row.get::<_, String>("function_name"));
    let names = Vec::from_iter(names.unique());
    if !names.is_empty() {
        let procedure = "clonesafe.suspend_functions";
        (target
            .database
            .call_procedure(procedure, parameters![names], CALL_TIMEOUT))
        .await?;
    }
    let mut parameters = build_message_parameters(&keys);
    parameters.push(Box::new(is_received));
    parameters.push(Box::new(*restored_at_us));
    let procedure = "clonesafe.requeue_forwarded_messages";
    (source
        .database
        .call_procedure(procedure, parameters, CALL_TIMEOUT))
    .await?;
    Ok(true)
}

/// It follows the target's clock, which stops while that cell is down. Returns whether expired rows remain.
async fn expire_forwarded_rows(
    source: &Store,
    target_index: usize,
    TargetClock {
        restored_at_us,
        expired_tick,
        ..
    }: &TargetClock,
) -> Result<bool, MessageError> {
    let sql = format!(
        "DELETE FROM clonesafe.forwarded_messages WHERE ctid = ANY (ARRAY(
            SELECT ctid FROM clonesafe.forwarded_messages
            WHERE target_cell = $1 AND target_restore_us = $2 AND target_tick <= $3
            ORDER BY target_tick LIMIT {PAGE_SIZE} FOR UPDATE SKIP LOCKED)) RETURNING true"
    );
    let parameters = parameters![
        convert_cell_index(target_index),
        *restored_at_us,
        *expired_tick
    ];
    Ok(source
        .database
        .query_rows(&sql, parameters, CALL_TIMEOUT)
        .await?
        .len()
        == PAGE_SIZE)
}

/// Returns whether it has deleted any.
async fn expire_receipts(
    target: &Store,
    source: &Store,
    source_index: usize,
) -> Result<bool, MessageError> {
    let sql = format!(
        "SELECT function_name, request_id, message_id FROM clonesafe.message_receipts
        WHERE source_cell = $1 AND retention_tick <= (SELECT expired_tick FROM clonesafe.retention)
        ORDER BY retention_tick LIMIT {PAGE_SIZE}"
    );
    let parameters = parameters![convert_cell_index(source_index)];
    let rows = target
        .database
        .query_rows(&sql, parameters, CALL_TIMEOUT)
        .await?;
    let mut keys = Vec::from_iter(rows.iter().map(decode_message_key));
    if keys.is_empty() {
        return Ok(false);
    }
    let mut is_in_source = search_source(&source.database, &keys).await?.into_iter();
    keys.retain(|_| is_in_source.next() == Some(false));
    let sql = "DELETE FROM clonesafe.message_receipts WHERE ctid = ANY (ARRAY(
        SELECT (
            SELECT ctid FROM clonesafe.message_receipts
            WHERE function_name = name AND request_id = id AND message_id = own_id FOR UPDATE SKIP LOCKED
        ) FROM unnest($1::text[], $2::text[], $3::bigint[]) AS key (name, id, own_id))) RETURNING true";
    let deletion = target
        .database
        .query_rows(sql, build_message_parameters(&keys), CALL_TIMEOUT);
    Ok(!deletion.await?.is_empty())
}
