//! Lists the truncations and drops in the WAL, which only one of two members may have replayed.

use std::collections::BTreeMap;

use clonesafe_page_guard::parse_relation_path;

use super::Peer;
use crate::error::Result;
use crate::files::{create_private_directory, remove_path, write_private_file};
use crate::member::context::{Context, DATA_DIRECTORY};
use crate::member::removal_records::list_removal_records;
use crate::member::wal_files::WalFiles;
use crate::member::wal_reader::convert_size;

const PAGES_PER_RELATION_FILE: usize = 1 << 17;
/// In the data directory. `pg_basebackup` omits it because of its prefix.
const COPY_DIRECTORY: &str = "pgsql_tmp_peer_wal";
const END_LSN_SQL: &str = "SELECT (CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn()
    ELSE pg_current_wal_lsn() END - '0/0')::bigint";
const SEGMENTS_SQL: &str = "SELECT name FROM pg_ls_dir('pg_wal') name WHERE name ~ '^[0-9A-F]{24}$'
    AND right(name, 16) COLLATE \"C\" BETWEEN right($1, 16) AND right($2, 16)";

/// The lowest remaining page count, by the path of a relation or the ID of a database.
#[derive(Default)]
pub(super) struct Removals(BTreeMap<String, usize>);

impl Removals {
    /// Searches the local WAL from `start_lsn`, and a temporary copy of the WAL that only `peer` has.
    pub(super) async fn search_both_members(
        context: &Context,
        files: &WalFiles,
        peer: &Peer,
        timeline: u32,
        start_lsn: u64,
        fork_lsn: u64,
    ) -> Result<Self> {
        let lsns = files.list_written_segments().await?.remove(&timeline);
        let last_lsn = lsns.into_iter().flatten().max().unwrap_or(0);
        // A record can begin in the previous segment.
        let copy_lsn = last_lsn
            .saturating_sub(files.segment_bytes)
            .clamp(start_lsn, fork_lsn);
        let rows = peer.query_rows(END_LSN_SQL, &[]).await?;
        let end_lsn = rows[0].get::<_, i64>(0).cast_unsigned();
        let [first_name, last_name] =
            [copy_lsn, end_lsn].map(|lsn| files.format_name(timeline, lsn));
        let directory = context.get_path(DATA_DIRECTORY).join(COPY_DIRECTORY);
        let copies = files.relocate(&directory);
        remove_path(&directory)?;
        create_private_directory(&directory, &context.account)?;
        create_private_directory(&directory.join("pg_wal"), &context.account)?;
        for row in peer
            .query_rows(SEGMENTS_SQL, &[&first_name, &last_name])
            .await?
        {
            let (name, length): (&str, _) = (row.get(0), convert_size(files.segment_bytes));
            let bytes = peer
                .fetch_bytes(context, &format!("pg_wal/{name}"), 0, length)
                .await?;
            write_private_file(&copies.get_path(name), bytes, &context.account)?;
        }
        let removals = Self::default()
            .search_wal(context, &copies, timeline, start_lsn)
            .await;
        remove_path(&directory)?;
        removals?
            .search_wal(context, files, timeline, start_lsn)
            .await
    }

    /// Adds the removals in `files` from `start_lsn`, on `start_timeline` and later timelines.
    pub(super) async fn search_wal(
        mut self,
        context: &Context,
        files: &WalFiles,
        start_timeline: u32,
        start_lsn: u64,
    ) -> Result<Self> {
        for line in list_removal_records(context, files, start_timeline, start_lsn).await? {
            self.add_record(&line);
        }
        Ok(self)
    }

    /// Adds the removal in `line` of `pg_waldump`.
    fn add_record(&mut self, line: &str) -> Option<()> {
        let description = line.split_once(" desc: ")?.1;
        let (keys, page_count) = match Vec::from_iter(description.split_whitespace())[..] {
            // Other flags truncate only a visibility map.
            ["TRUNCATE", path, "to", count, "blocks", "flags", "7"] => (path, count.parse().ok()?),
            ["DROP", .., directory] => (directory.split_once('/')?.1, 0),
            _ => (description.split_once(" rels:")?.1.split(';').next()?, 0),
        };
        for key in keys.split_whitespace() {
            let lowest_count = self.0.entry(key.to_owned()).or_insert(page_count);
            *lowest_count = page_count.min(*lowest_count);
        }
        Some(())
    }

    /// Returns whether a record removes the page at `page_index` of the relation's file at `path`.
    pub(super) fn has_page(&self, path: &str, page_index: usize) -> bool {
        let (relation, file_number) = path.split_once('.').unwrap_or((path, "0"));
        let block = file_number.parse().unwrap_or(0) * PAGES_PER_RELATION_FILE + page_index;
        let is_removed = |key: &str| self.0.get(key).is_some_and(|count| *count <= block);
        is_removed(relation)
            || parse_relation_path(path).is_some_and(|[_, id, _]| is_removed(&id.to_string()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_truncated_and_dropped_pages_are_removed() {
        let mut removals = Removals::default();
        for description in [
            "TRUNCATE base/5/10 to 2 blocks flags 7",
            "TRUNCATE base/5/11 to 0 blocks flags 2",
            "COMMIT 2027-01-09 15:05:29 UTC; rels: base/5/12 global/13; inval msgs: smgr",
            "DROP dir 1663/6",
        ] {
            removals.add_record(&format!("lsn: 0/1, desc: {description}"));
        }
        for (path, page_index, expected) in [
            ("base/5/10", 1, false),
            ("base/5/10", 2, true),
            ("base/5/10.1", 0, true),
            ("base/5/11", 0, false),
            ("base/5/12", 0, true),
            ("global/13", 0, true),
            ("base/6/14", 0, true),
            ("base/5/6", 0, false),
        ] {
            assert_eq!(removals.has_page(path, page_index), expected, "{path}");
        }
    }
}
