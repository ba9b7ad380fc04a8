//! Finds pages of a crashed primary that are newer than its WAL, which the periodic record of the
//! flushed LSN can miss. Only the catalog shows whether they matter, so they are recorded before replay
//! and judged after it.

use std::collections::BTreeMap;
use std::fs;

use clonesafe_page_guard::parse_relation_path;

use super::context::{Context, DATA_DIRECTORY};
use super::process_group::ProcessGroup;
use crate::election::Position;
use crate::error::Result;
use crate::files::write_private_file;

/// Outlasts the first replay, after which the control file no longer shows the crash. Because of its
/// name's prefix, `pg_basebackup` omits it and `pg_rewind` removes it.
pub(super) const RECORD_FILE: &str = "data/global/pgsql_tmp_clonesafe_page_lsns";

/// Exists until data with orphaned pages is replaced, also if it has led a later timeline.
const ORPHAN_MARKER: &str = "data/global/pgsql_tmp_clonesafe_orphaned_pages";

/// The highest LSN of each file that has a page from after the last checkpoint's start.
pub(super) type PageLsns = BTreeMap<String, u64>;

pub(super) fn record_page_lsns(context: &Context, timeline: u32, lsns: &PageLsns) -> Result<()> {
    let text = serde_json::to_vec(&(timeline, lsns)).expect("a record has only string keys");
    write_private_file(&context.get_path(RECORD_FILE), text, &context.account)
}

/// Returns the timeline and the LSNs that this data had after its last crash as a primary.
pub(super) fn read_page_lsns(context: &Context) -> Option<(u32, PageLsns)> {
    serde_json::from_slice(&fs::read(context.get_path(RECORD_FILE)).ok()?).ok()
}

/// Returns whether an unused file has pages that are newer than the WAL. Another primary may give its
/// number to a new relation, and replay would keep those pages. So the data may vote and lead, but must
/// not replay another primary's WAL.
pub(super) fn has_orphaned_pages(context: &Context) -> bool {
    context.get_path(ORPHAN_MARKER).exists()
}

/// Returns the recorded files that have a page from after `position`.
pub(super) fn list_newer_files(context: &Context, position: Position) -> PageLsns {
    let (timeline, mut lsns) = read_page_lsns(context).unwrap_or_default();
    lsns.retain(|_, lsn| (timeline, *lsn) > (position.timeline, position.record_end_lsn));
    lsns
}

/// Describes the first of `newer_files` that is in use at the end of replay, and so is damage.
///
/// An index build or a table rewrite writes pages before it flushes their WAL. Nothing reads those files.
pub(super) async fn find_used_file(
    context: &Context,
    newer_files: PageLsns,
) -> Result<Option<String>> {
    for path in newer_files.keys() {
        if is_in_use(context, path).await? {
            return Ok(Some(format!(
                "{DATA_DIRECTORY}/{path} has a page that is newer than the WAL"
            )));
        }
        if !has_orphaned_pages(context) {
            write_private_file(&context.get_path(ORPHAN_MARKER), "", &context.account)?;
        }
    }
    Ok(None)
}

async fn is_in_use(context: &Context, path: &str) -> Result<bool> {
    let run_query = async |database_name: &str, query: String| {
        let mut command = context.create_client_command("psql", context.member_index);
        command.env("PGDATABASE", database_name);
        command.args(["-XAt", "--command", &query]);
        ProcessGroup::run_command("psql", command).await
    };
    let Some([tablespace_id, database_id, file_number]) = parse_relation_path(path) else {
        return Ok(false);
    };
    let database_line = match database_id {
        0 => "postgres\n".to_owned(),
        id => {
            // The limit -2 marks a database whose drop was interrupted.
            let query = format!(
                "SELECT CASE WHEN datallowconn THEN datname END FROM pg_database 
                 WHERE oid = {id} AND datconnlimit <> -2"
            );
            run_query("postgres", query).await?
        }
    };
    let database_name = match database_line.strip_suffix('\n') {
        None => return Ok(false),
        // It accepts no connection, and so no index build.
        Some("") => return Ok(true),
        Some(name) => name,
    };
    let query = format!(
        "SELECT id IS NOT NULL
            AND NOT EXISTS (SELECT FROM pg_index WHERE indexrelid = id AND NOT indisready)
         FROM pg_filenode_relation({tablespace_id}, {file_number}) AS id"
    );
    Ok(run_query(database_name, query).await?.trim() == "t")
}
