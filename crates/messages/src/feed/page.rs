//! Turns one cell's batches into entries of a page. It does no I/O.

use std::time::SystemTime;

use clonesafe_faults::is_injected;
use clonesafe_protocol::feed::FeedEntry;
use serde_json::value::RawValue;

use super::cursor::CellCursor;
use crate::MessageError;

pub(super) struct StoredEntry {
    pub request_id: String,
    pub entry_index: i32,
    pub generation: i64,
    pub text: String,
}

/// A row of `clonesafe.feed_batches`.
pub(super) struct Batch {
    pub last_position: i64,
    pub history_id: i64,
    /// For the newest expired batch, the time of its expiry.
    pub commit_time: SystemTime,
    /// Empty for the newest expired batch.
    pub entries: Vec<StoredEntry>,
}

/// Checks `cursor` against the first batch that ends at or after its position.
pub(super) fn check_cursor(
    cursor: &mut CellCursor,
    first_batch: Option<&Batch>,
) -> Result<(), MessageError> {
    let expired_batch = first_batch.filter(|batch| batch.entries.is_empty());
    if cursor.position == 0 {
        let skipped_batch =
            expired_batch.filter(|batch| cursor.has_started_after(batch.commit_time));
        *cursor = skipped_batch.map_or_else(CellCursor::default, |batch| CellCursor {
            position: batch.last_position,
            history_id: batch.history_id,
        });
    }
    if expired_batch.is_some_and(|batch| batch.last_position > cursor.position) {
        return Err(MessageError::ExpiredCursor);
    }
    let is_known = first_batch.is_some_and(|batch| batch.history_id == cursor.history_id);
    if cursor.position != 0 && !is_known && !is_injected("skip_feed_history_check") {
        return Err(MessageError::Conflict(
            "the database was restored to a time before the cursor; reconcile with \
             clonesafe.ledger_entries, and continue from an earlier cursor or without one"
                .to_owned(),
        ));
    }
    Ok(())
}

pub(super) struct PageBuilder<'a> {
    pub function_name: &'a str,
    pub max_count: usize,
    pub entries: Vec<FeedEntry>,
}

impl PageBuilder<'_> {
    /// Adds the whole requests after `cursor` that fit, and advances it. The first request always fits.
    pub fn add_batches(
        &mut self,
        cell: usize,
        cursor: &mut CellCursor,
        batches: &[Batch],
    ) -> Result<(), MessageError> {
        for batch in batches {
            let unread_count = usize::try_from(batch.last_position - cursor.position).ok();
            let read_count = unread_count.and_then(|count| batch.entries.len().checked_sub(count));
            // The batches in between have expired during the read.
            let unread_entries = &batch.entries[read_count.ok_or(MessageError::ExpiredCursor)?..];
            let committed_at = humantime::format_rfc3339_micros(batch.commit_time).to_string();
            for request in unread_entries.chunk_by(|_, next| next.entry_index > 0) {
                if !self.entries.is_empty() && self.entries.len() + request.len() > self.max_count {
                    return Ok(());
                }
                for entry in request {
                    cursor.position += 1;
                    // A line break in JSON text is white space.
                    let text = RawValue::from_string(entry.text.replace(['\n', '\r'], " "));
                    self.entries.push(FeedEntry {
                        function_name: self.function_name.to_owned(),
                        request_id: entry.request_id.clone(),
                        entry_index: entry.entry_index.cast_unsigned(),
                        generation: entry.generation.cast_unsigned().to_string(),
                        entry: text.map_err(|_| {
                            MessageError::Unavailable(format!(
                                "the entry at position {} is not JSON",
                                cursor.position
                            ))
                        })?,
                        committed_at: committed_at.clone(),
                        cell,
                        position: cursor.position.cast_unsigned(),
                    });
                }
                cursor.history_id = batch.history_id;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use clonesafe_test_support::create_proptest_config;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// Each element of `entry_counts` has the entry count of each request of a batch.
    fn build_batches(entry_counts: &[Vec<i32>]) -> Vec<Batch> {
        let mut last_position = 0;
        let build_entry = |entry_index| StoredEntry {
            request_id: String::new(),
            entry_index,
            generation: 1,
            text: "1".into(),
        };
        let build_batch = |counts: &Vec<i32>| {
            last_position += i64::from(counts.iter().sum::<i32>());
            Batch {
                last_position,
                history_id: -last_position,
                commit_time: SystemTime::UNIX_EPOCH,
                entries: counts
                    .iter()
                    .flat_map(|count| 0..*count)
                    .map(build_entry)
                    .collect(),
            }
        };
        entry_counts.iter().map(build_batch).collect()
    }

    proptest! {
        #![proptest_config(create_proptest_config(256))]

        #[test]
        fn pages_have_each_entry_once_and_split_no_request(
            entry_counts in vec(vec(1..5, 1..4), 0..6),
            max_count in 1..8_usize,
        ) {
            let batches = build_batches(&entry_counts);
            let (mut cursor, mut positions) = (CellCursor::OLDEST, Vec::new());
            loop {
                let rest = &batches[batches.partition_point(|batch| batch.last_position < cursor.position)..];
                let mut page = PageBuilder { function_name: "pay", max_count, entries: Vec::new() };
                check_cursor(&mut cursor, rest.first()).unwrap();
                page.add_batches(0, &mut cursor, rest).unwrap();
                let Some(first_entry) = page.entries.first() else { break };
                let request_count = page.entries.iter().filter(|entry| entry.entry_index == 0).count();
                prop_assert_eq!(first_entry.entry_index, 0);
                prop_assert!(page.entries.len() <= max_count || request_count == 1);
                positions.extend(page.entries.iter().map(|entry| entry.position.cast_signed()));
            }
            let entry_count = batches.last().map_or(0, |batch| batch.last_position);
            prop_assert_eq!(positions, Vec::from_iter(1..=entry_count));
        }
    }
}
