//! Finds pages of a crashed primary that are newer than its WAL, which the periodic record of the
//! flushed LSN can miss.

use std::collections::BTreeMap;
use std::fs;

use super::context::Context;
use super::pages::locate_file;
use super::process_group::ProcessGroup;
use crate::election::Position;
use crate::error::Result;
use crate::files::write_private_file;

/// Outlasts the first replay, after which the control file no longer shows the crash. Because of its
/// name's prefix, `pg_basebackup` omits it and `pg_rewind` removes it.
pub(super) const RECORD_FILE: &str = "data/global/pgsql_tmp_clonesafe_page_lsns";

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

/// Returns whether a relation that is in use has a page from after `position`, the end of replay.
///
/// An index build or a table rewrite writes pages before it flushes their WAL, but nothing reads its
/// file unless it commits.
pub(super) async fn has_page_after(context: &Context, position: Position) -> Result<bool> {
    let (timeline, lsns) = read_page_lsns(context).unwrap_or_default();
    for (path, lsn) in lsns {
        if (timeline, lsn) > (position.timeline, position.replayed_lsn)
            && is_in_use(context, locate_file(&path).0).await?
        {
            return Ok(true);
        }
    }
    Ok(false)
}

async fn is_in_use(context: &Context, relation_path: &str) -> Result<bool> {
    let run_query = async |database_name: &str, query: String| {
        let mut command = context.create_client_command("psql", context.member_index);
        command.env("PGDATABASE", database_name);
        command.args(["-XAt", "--command", &query]);
        ProcessGroup::run_command("psql", command).await
    };
    let (directory, file_name) = relation_path.rsplit_once('/').unwrap_or_default();
    let Ok(file_number) = file_name.parse::<u32>() else {
        return Ok(false);
    };
    let database_id = directory
        .strip_prefix("base/")
        .and_then(|id| id.parse::<u32>().ok());
    let (database_line, tablespace_id) = match database_id {
        None => ("postgres\n".to_owned(), 1664),
        Some(id) => {
            let query = format!(
                "SELECT CASE WHEN datallowconn THEN datname END FROM pg_database WHERE oid = {id}"
            );
            (run_query("postgres", query).await?, 0)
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
