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

#[derive(Default)]
pub(super) struct Verdict {
    /// Describes a relation that is in use, and that has a page that is too new.
    pub(super) damage: Option<String>,
    /// Whether an unused file has pages that are too new. Another primary may give its number to a
    /// new relation, and replay would keep those pages.
    pub(super) has_orphaned_pages: bool,
}

/// Judges the recorded files at `position`, the end of replay.
///
/// An index build or a table rewrite writes pages before it flushes their WAL. Nothing reads those files.
pub(super) async fn judge_files(context: &Context, position: Position) -> Result<Verdict> {
    let (timeline, lsns) = read_page_lsns(context).unwrap_or_default();
    let marker_path = context.get_path(ORPHAN_MARKER);
    let mut verdict = Verdict::default();
    for (path, lsn) in lsns {
        if (timeline, lsn) <= (position.timeline, position.replayed_lsn) {
            continue;
        }
        if is_in_use(context, &path).await? {
            verdict.damage = Some(format!(
                "{DATA_DIRECTORY}/{path} has a page that is newer than the WAL"
            ));
            break;
        }
        if !marker_path.exists() {
            write_private_file(&marker_path, "", &context.account)?;
        }
    }
    verdict.has_orphaned_pages = marker_path.exists();
    Ok(verdict)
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
