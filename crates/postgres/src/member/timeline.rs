//! Timeline history files, which make a primary's timeline ID equal to its term.
//!
//! A promoted server takes the first ID after its own that has no history file. Left alone, two
//! members could take the same ID in different terms, and PostgreSQL could not tell their WAL apart.

use std::fs;
use std::io::ErrorKind;

use super::context::{Context, DATA_DIRECTORY};
use super::wal_files::{SEGMENT_NAME_LENGTH, WalFiles};
use crate::election::History;
use crate::error::{IoContext, Result};
use crate::files::remove_path;

/// A history without entries. Standbys fetch a file for every ID, so placeholders are kept.
const PLACEHOLDER: &str = "# No member was promoted to this timeline.\n";

/// Writes a placeholder for each missing timeline before `term`.
pub(super) fn reserve_timelines_before(context: &Context, term: u32) -> Result<()> {
    (2..term)
        .map(format_history_path)
        .filter(|path| !context.get_path(path).exists())
        .try_for_each(|path| context.write_file(&path, PLACEHOLDER))
}

/// Returns the newest timeline of which the member has WAL, and removes later history files.
///
/// A starting server recovers to the newest history file, and exits if it cannot. An interrupted
/// promotion leaves such files, and so does a WAL receiver whose data has diverged.
pub(super) fn trim_history_files(context: &Context) -> Result<u32> {
    let directory = context.get_path(DATA_DIRECTORY).join("pg_wal");
    let names: Vec<String> = match fs::read_dir(&directory) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries.and_then(|entries| {
            entries
                .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
                .collect()
        }),
    }
    .with_path("list", &directory)?;
    let parse_timeline = |name: &String| u32::from_str_radix(name.get(..8)?, 16).ok();
    let segment_names = names
        .iter()
        .filter(|name| name.len() == SEGMENT_NAME_LENGTH);
    let newest_timeline = segment_names.filter_map(parse_timeline).max().unwrap_or(1);
    for name in &names {
        if name.ends_with(".history") && parse_timeline(name) > Some(newest_timeline) {
            remove_path(&directory.join(name))?;
        }
    }
    Ok(newest_timeline)
}

/// Returns `None` if the timeline has no history file.
pub(super) fn read_history(context: &Context, timeline: u32) -> Result<Option<History>> {
    let path = context.get_path(&format_history_path(timeline));
    let text = match fs::read_to_string(&path) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(None),
        text => text.with_path("read", &path)?,
    };
    (parse_history(&text).map(Some).ok_or(ErrorKind::InvalidData)).with_path("parse", &path)
}

/// Returns the timelines whose WAL a server replays from a checkpoint on `checkpoint_timeline`, newest
/// first, each with an LSN before which it has none.
pub(super) fn list_replayed_timelines(
    context: &Context,
    wal_files: &WalFiles,
    checkpoint_timeline: u32,
) -> Result<Vec<(u32, u64)>> {
    let mut timelines = Vec::new();
    let later_timelines = wal_files
        .list_segments()?
        .split_off(&(checkpoint_timeline + 1));
    for mut timeline in later_timelines.into_keys().rev() {
        // A promotion creates its first segment before its history file.
        let history = read_history(context, timeline)?.unwrap_or_default();
        if let Some(index) = history
            .iter()
            .position(|entry| entry.0 == checkpoint_timeline)
        {
            for &(parent, fork_lsn) in &history[..=index] {
                timelines.push((std::mem::replace(&mut timeline, parent), fork_lsn));
            }
            break;
        }
    }
    timelines.push((checkpoint_timeline, 0));
    Ok(timelines)
}

/// Parses PostgreSQL's notation, such as `16/B374D848`.
pub(super) fn parse_lsn(text: &str) -> Option<u64> {
    let (high, low) = text.split_once('/')?;
    let parse_half = |half| u32::from_str_radix(half, 16).ok().map(u64::from);
    Some(parse_half(high)? << 32 | parse_half(low)?)
}

pub(super) fn format_lsn(lsn: u64) -> String {
    format!("{:X}/{:X}", lsn >> 32, lsn & 0xffff_ffff)
}

/// Returns `None` if an entry is invalid. Without that entry, intact standbys would seem diverged.
pub(crate) fn parse_history(text: &str) -> Option<History> {
    let parse_line = |line: &str| {
        let mut fields = line.split_whitespace();
        Some((fields.next()?.parse().ok()?, parse_lsn(fields.next()?)?))
    };
    text.lines()
        .rev()
        .map(str::trim_start)
        .filter(|line| !line.is_empty() && !line.starts_with('#'))
        .map(parse_line)
        .collect()
}

fn format_history_path(timeline: u32) -> String {
    format!("{DATA_DIRECTORY}/pg_wal/{timeline:08X}.history")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn history_starts_with_the_newest_entry_and_skips_comments() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut text = PLACEHOLDER.to_owned();
        let mut expected = History::new();
        for timeline in 1..100 {
            assert_eq!(parse_history(&text).unwrap(), expected);
            let lsn = random.u64(..);
            let (high, low) = (lsn >> 32, lsn & 0xffff_ffff);
            let width = [1, 8][random.usize(..2)];
            text +=
                &format!("{timeline}\t{high:X}/{low:0width$X}\tno recovery target specified\n\n");
            expected.insert(0, (timeline, lsn));
        }
        assert_eq!(parse_history(&(text + "100\t0x1000\n")), None);
    }
}
