//! The paths in a data directory, and which of them are guarded. All are relative to that directory.

use crate::page::Versioning;

/// Because of its name's prefix, `pg_basebackup` and `pg_rewind` do not copy it.
pub const MAP_DIRECTORY: &str = "global/pgsql_tmp_clonesafe_page_maps";
/// The subdirectories of [`MAP_DIRECTORY`], with the segments' LSN files and reports.
pub const MAP_SUBDIRECTORIES: [&str; 2] = [LSN_DIRECTORY, REPORT_DIRECTORY];
pub(crate) const LSN_DIRECTORY: &str = "lsns";
pub(crate) const REPORT_DIRECTORY: &str = "reports";
pub(crate) const CONTROL_FILE: &str = "global/pg_control";

const STATUS_DIRECTORIES: [&str; 3] = ["pg_xact", "pg_multixact/offsets", "pg_multixact/members"];
const VOLATILE_DIRECTORIES: [&str; 3] = ["pg_subtrans", "pg_serial", "pg_notify"];
const ROOT_DIRECTORIES: [&str; 5] = ["base", "global", "pg_tblspc", "pg_xact", "pg_multixact"];
const DEFAULT_TABLESPACE_ID: u32 = 1663;
const GLOBAL_TABLESPACE_ID: u32 = 1664;
/// A relation continues in another segment after 1 GiB.
const PAGES_PER_SEGMENT: u64 = 1 << 17;

/// Returns the IDs of the tablespace and the database, and the file number, of a relation's file. The
/// database of a shared catalog is 0.
pub fn parse_relation_path(path: &str) -> Option<[u32; 3]> {
    let names: Vec<&str> = path.split('/').collect();
    let (tablespace_id, database, file) = match names[..] {
        ["global", file] => (GLOBAL_TABLESPACE_ID, "0", file),
        ["base", database, file] => (DEFAULT_TABLESPACE_ID, database, file),
        ["pg_tblspc", id, _, database, file] => (id.parse().ok()?, database, file),
        _ => return None,
    };
    let file_number = file.split(['_', '.']).next()?.parse().ok()?;
    Some([tablespace_id, database.parse().ok()?, file_number])
}

/// Returns how the pages of a guarded file are versioned, and the block at which it starts.
///
/// A free space map is not guarded, because it holds only hints that PostgreSQL corrects.
pub(crate) fn classify_file(path: &str) -> Option<(Versioning, u64)> {
    let (directory, name) = path.rsplit_once('/')?;
    if is_temporary_relation(path) {
        return Some((Versioning::Hash, 0));
    }
    if STATUS_DIRECTORIES.contains(&directory) || VOLATILE_DIRECTORIES.contains(&directory) {
        u64::from_str_radix(name, 16).ok()?;
        return Some((Versioning::Hash, 0));
    }
    parse_relation_path(path)?;
    let (fork_name, segment_number) = name.split_once('.').unwrap_or((name, "0"));
    let versioning = match fork_name.split_once('_') {
        None | Some((_, "init")) => Versioning::Lsn,
        Some((_, "vm")) => Versioning::Hash,
        Some(_) => return None,
    };
    let segment_number: u32 = segment_number.parse().ok()?;
    Some((versioning, u64::from(segment_number) * PAGES_PER_SEGMENT))
}

/// Returns whether PostgreSQL never syncs the guarded file at `path`, and ignores its pages after a restart.
pub fn is_volatile_file(path: &str) -> bool {
    VOLATILE_DIRECTORIES
        .iter()
        .any(|directory| path.starts_with(directory))
        || is_temporary_relation(path)
}

/// Such a file's name has a prefix with its backend's number, as in `t3_16384`.
fn is_temporary_relation(path: &str) -> bool {
    let names = path
        .rsplit_once("/t")
        .and_then(|(directory, name)| Some((directory, name.split_once('_')?.1)));
    names.is_some_and(|(directory, name)| {
        parse_relation_path(&format!("{directory}/{name}")).is_some()
    })
}

/// Returns whether a guarded file can be below the directory at `path`.
pub(crate) fn is_guarded_directory(path: &str) -> bool {
    let root = path.split('/').next().unwrap_or_default();
    ROOT_DIRECTORIES.contains(&root) && !path.contains("/pgsql_tmp")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_files_with_durable_pages_are_guarded() {
        for (path, expected) in [
            ("base/5/16384", Some((Versioning::Lsn, 0))),
            ("base/5/16384.2", Some((Versioning::Lsn, 262_144))),
            ("base/5/16384_init", Some((Versioning::Lsn, 0))),
            ("global/1262_vm", Some((Versioning::Hash, 0))),
            ("pg_tblspc/7/PG_15_1/5/9", Some((Versioning::Lsn, 0))),
            ("pg_xact/00AF", Some((Versioning::Hash, 0))),
            ("pg_multixact/members", None),
            ("pg_subtrans/0000", Some((Versioning::Hash, 0))),
            ("base/5", None),
            ("base/5/16384_fsm", None),
            ("base/5/16384.old", None),
            ("base/5/t3_16384", Some((Versioning::Hash, 0))),
            ("global/pg_control", None),
        ] {
            assert_eq!(classify_file(path), expected, "{path}");
        }
    }
}
