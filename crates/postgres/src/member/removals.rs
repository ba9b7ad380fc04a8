//! The WAL records that shorten or remove files, which explain why a page is gone.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::file_sizes::{
    COMMIT_LOG_DIRECTORY, MULTIXACT_MEMBER_DIRECTORY, MULTIXACT_OFFSET_DIRECTORY,
};
use super::pages::{locate_file, parse_relation_path};
use super::timeline::parse_lsn;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Removal {
    lsn: u64,
    /// How many blocks remain, or `None` if a relation is dropped.
    block_count: Option<u64>,
}

/// Removals by the path of their relation or directory.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Removals(BTreeMap<String, Vec<Removal>>);

impl Removals {
    /// Adds the lines of `pg_waldump` that can take effect after the checkpoint that began at `redo_lsn`.
    pub(super) fn add_records(&mut self, descriptions: &str, redo_lsn: u64) {
        for (lsn, paths, block_count) in descriptions.lines().filter_map(parse_record) {
            if block_count.is_some() && lsn < redo_lsn {
                continue;
            }
            let removal = Removal { lsn, block_count };
            for path in paths {
                let removals = self.0.entry(path).or_default();
                if !removals.contains(&removal) {
                    removals.push(removal);
                }
            }
        }
    }

    /// Returns how many pages of the file at `path` no removal affects.
    pub(super) fn count_kept_pages(&self, path: &str) -> u64 {
        let (relation, first_block) = locate_file(path);
        // A database's removal is recorded under its directory in the default tablespace.
        let directory = match parse_relation_path(path) {
            Some([_, database_id, _]) => &format!("base/{database_id}"),
            None => path.rsplit_once('/').unwrap_or_default().0,
        };
        let removals = [relation, directory].map(|key| self.0.get(key));
        let block_counts = removals.into_iter().flatten().flatten();
        let block_count = block_counts.map(|removal| removal.block_count.unwrap_or(0));
        (block_count.min().unwrap_or(u64::MAX)).saturating_sub(first_block)
    }

    /// Forgets what was complete at the checkpoint that began at `redo_lsn`. A dropped relation keeps
    /// its files while the commit waits for a standby, which can outlast any number of checkpoints.
    pub(super) fn forget_completed(&mut self, redo_lsn: u64, has_pages: impl Fn(&str) -> bool) {
        self.0.retain(|path, removals| {
            removals.retain(|removal| {
                removal.lsn >= redo_lsn || (removal.block_count.is_none() && has_pages(path))
            });
            !removals.is_empty()
        });
    }
}

/// Returns the record's LSN, the paths that it affects, and how many blocks each keeps.
fn parse_record(line: &str) -> Option<(u64, Vec<String>, Option<u64>)> {
    let lsn = parse_lsn(line.split_once(" lsn: ")?.1.split(',').next()?)?;
    let description = line.split_once(" desc: ")?.1;
    let words: Vec<&str> = description.split_whitespace().collect();
    let (paths, block_count) = match (line.split_whitespace().nth(1)?, &words[..]) {
        ("CLOG", _) => (vec![COMMIT_LOG_DIRECTORY.to_owned()], Some(0)),
        ("MultiXact", _) => {
            let directories = [MULTIXACT_OFFSET_DIRECTORY, MULTIXACT_MEMBER_DIRECTORY];
            (directories.map(str::to_owned).into(), Some(0))
        }
        ("Storage", [_, relation, "to", count, ..]) => {
            (vec![(*relation).to_owned()], Some(count.parse().ok()?))
        }
        // Replay of a copy first removes its target. The words name a tablespace and a database.
        ("Database", [.., last_word]) => {
            let database_id = last_word.split_once('/')?.1;
            (vec![format!("base/{database_id}")], Some(0))
        }
        _ => {
            let relations = description.split_once(" rels:")?.1.split(';').next()?;
            let paths = relations.split_whitespace().map(str::to_owned);
            (paths.collect(), None)
        }
    };
    Some((lsn, paths, block_count))
}

#[cfg(test)]
mod tests {
    use super::*;

    const DESCRIPTIONS: &str = "\
rmgr: Storage     len (rec/tot): 46/46, tx: 0, lsn: 0/00000010, prev 0/0, desc: TRUNCATE base/5/100 to 2 blocks flags 7
rmgr: Transaction len (rec/tot): 99/99, tx: 9, lsn: 0/00000020, prev 0/0, desc: COMMIT 2027-01-08; rels: base/5/200 base/5/201; inval msgs: 7
rmgr: MultiXact   len (rec/tot): 46/46, tx: 0, lsn: 0/00000028, prev 0/0, desc: TRUNCATE_ID offsets [1, 70000), members [1, 140000)
rmgr: Database    len (rec/tot): 38/38, tx: 9, lsn: 0/00000030, prev 0/0, desc: DROP dir 1663/16384
rmgr: Database    len (rec/tot): 42/42, tx: 9, lsn: 0/00000040, prev 0/0, desc: CREATE_FILE_COPY copy dir 1663/1 to 1663/16385";

    #[test]
    fn only_a_record_about_the_file_explains_its_size() {
        let mut removals = Removals::default();
        removals.add_records(DESCRIPTIONS, 0);
        for (path, expected) in [
            ("base/5/100", 2),
            ("base/5/100.1", 0),
            ("base/5/10", u64::MAX),
            ("base/5/201", 0),
            ("base/16384/7", 0),
            ("base/1638/7", u64::MAX),
            ("base/1/7", u64::MAX),
            ("base/16385/7", 0),
            ("pg_tblspc/16400/PG_15_1/16384/7", 0),
            ("pg_tblspc/16400/PG_15_1/5/100", u64::MAX),
            ("pg_multixact/members/0000", 0),
            ("pg_xact/0000", u64::MAX),
        ] {
            assert_eq!(removals.count_kept_pages(path), expected, "{path}");
        }
    }

    #[test]
    fn only_a_drop_whose_files_remain_outlasts_a_checkpoint() {
        let mut removals = Removals::default();
        removals.add_records(DESCRIPTIONS, 0);
        removals.forget_completed(0x30, |path| path != "base/5/201");
        let paths: Vec<&String> = removals.0.keys().collect();
        assert_eq!(paths, ["base/16384", "base/16385", "base/5/200"]);
    }
}
