//! Reads a function's SQL migrations.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fs, io};

use clonesafe_protocol::api::Migration;

use crate::Manifest;

/// The comments with which goose, dbmate, sql-migrate, node-pg-migrate, tern, MyBatis, Play, Atlas,
/// micrate and rambler start the reverse of a migration. Only their letters and digits count.
const DOWN_MARKERS: [&str; 10] = [
    "goosedown",
    "migratedown",
    "downmigration",
    "createabovedropbelow",
    "undo",
    "downs",
    "down",
    "downsql",
    "micratedown",
    "ramblerdown",
];

#[derive(Debug, thiserror::Error)]
#[error("cannot read the migrations at {path}: {source}")]
pub struct MigrationReadError {
    path: String,
    source: io::Error,
}

/// Returns the scripts in the order in which they apply, or `None` if the manifest has no `[sql]`.
pub fn read_migrations(
    directory: &Path,
    manifest: &Manifest,
) -> Result<Option<Vec<Migration>>, MigrationReadError> {
    let Some(sql) = &manifest.sql else {
        return Ok(None);
    };
    let Some(directory) = sql.migrations.as_ref().map(|path| directory.join(path)) else {
        return Ok(Some(Vec::new()));
    };
    let describe_error = |path: &Path| {
        let path = path.display().to_string();
        |source| MigrationReadError { path, source }
    };
    let entries = fs::read_dir(&directory).and_then(Iterator::collect::<io::Result<Vec<_>>>);
    let mut migrations = BTreeMap::new();
    for entry in entries.map_err(describe_error(&directory))? {
        let (name, path) = (
            entry.file_name().to_string_lossy().into_owned(),
            entry.path(),
        );
        let folded_name = name.to_ascii_lowercase();
        if ["up.sql", "migration.sql"]
            .iter()
            .any(|name| path.join(name).exists())
        {
            let error = create_error("a migration must be one file, such as 1_create_items.sql");
            return Err(describe_error(&path)(error));
        }
        if folded_name.ends_with(".sql")
            && !folded_name.ends_with(".down.sql")
            && !name.starts_with('.')
        {
            let number = parse_number(&name).map_err(describe_error(&path))?;
            let script = read_script(&path).map_err(describe_error(&path))?;
            migrations.insert((number, name.clone()), Migration { name, script });
        }
    }
    Ok(Some(migrations.into_values().collect()))
}

fn parse_number(name: &str) -> io::Result<u128> {
    let digits: String = name.chars().take_while(char::is_ascii_digit).collect();
    let message = "the name must start with the number that orders it, as in 1_create_items.sql";
    digits.parse().map_err(|_| create_error(message))
}

fn read_script(path: &Path) -> io::Result<String> {
    let script = String::from_utf8(fs::read(path)?).ok();
    // UTF-16 without a byte order mark is valid UTF-8, with NUL bytes.
    let script = script.filter(|script| !script.contains('\0'));
    let message = "the file is not UTF-8 text without NUL bytes; save it with that encoding";
    let script = script.ok_or_else(|| create_error(message))?;
    match find_down_marker(&script) {
        Some(index) => Err(create_error(&format!(
            "line {} starts a section that undoes the migration, and it would run too; move it \
             to a .down.sql file",
            index + 1
        ))),
        None => Ok(script),
    }
}

/// Returns the index of the line that starts the reverse of the migration, if there is one.
fn find_down_marker(script: &str) -> Option<usize> {
    let script = script.trim_start_matches('\u{feff}').replace("\r\n", "\n");
    // goose, dbmate and sql-migrate allow options after their markers.
    let is_marker = |letters: String| {
        DOWN_MARKERS.contains(&letters.as_str())
            || (DOWN_MARKERS[..2].iter()).any(|marker| letters.starts_with(marker))
    };
    let mut lines = script.split(['\n', '\r']).map(str::trim);
    lines.position(|line| read_comment_letters(line).is_some_and(is_marker))
}

/// Returns the lowercase letters and digits of `line`, if it is a comment.
fn read_comment_letters(line: &str) -> Option<String> {
    let comment = line.strip_prefix('#').unwrap_or(line).trim_start();
    let text = comment.strip_prefix("--")?.to_ascii_lowercase();
    Some(text.replace(|character: char| !character.is_alphanumeric(), ""))
}

fn create_error(message: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_files(files: &[(&str, &[u8])]) -> Result<Vec<String>, MigrationReadError> {
        let directory = tempfile::tempdir().unwrap();
        let manifest = "name = 'a'\ncommand = ['a']\nclone_check.enabled = false\n\
                        sql.migrations = '.'";
        fs::write(directory.path().join("function.toml"), manifest).unwrap();
        for (name, content) in files {
            let path = directory.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, content).unwrap();
        }
        let manifest = Manifest::read_file(directory.path()).unwrap();
        let migrations = read_migrations(directory.path(), &manifest)?.unwrap();
        Ok(migrations.into_iter().map(|file| file.name).collect())
    }

    #[test]
    fn files_apply_in_the_order_of_their_numbers() {
        let names = ["10_b.SQL", "2_a.up.sql", "2_a.down.sql", "._2_a.sql"];
        let files = names.map(|name| (name, &b"-- Shut down.\nSELECT 1"[..]));
        assert_eq!(read_files(&files).unwrap(), ["2_a.up.sql", "10_b.SQL"]);
    }

    #[test]
    fn comments_inside_a_script_are_no_markers() {
        let script = "-- Set up\nSELECT\n-- round up\nceil(1.5),\n-- round down\nfloor(1.5);";
        assert_eq!(
            find_down_marker(script),
            None,
            "a comment counts as a marker"
        );
    }

    #[test]
    fn files_that_would_be_misread_are_refused_by_name() {
        let cases: [(&str, &[u8], &str); 15] = [
            (
                "1_a.sql",
                b"-- migration.sql --\nSELECT;\n-- down.sql --",
                "line 3",
            ),
            ("1_a.sql", b"-- +micrate Down", "line 1"),
            ("1_a.sql", b"-- rambler down", "line 1"),
            ("1_a.sql", b"SELECT;\r-- +goose Down\rSELECT;", "line 2"),
            ("1_a/migration.sql", b"", "must be one file"),
            ("1_a.sql", b"-- Down Migration", "line 1"),
            ("1_a.sql", b"---- create above / drop below ----", "line 1"),
            ("1_a.sql", b"-- //@UNDO", "line 1"),
            ("1_a.sql", b"# --- !Downs", "line 1"),
            ("V10__a.sql", b"", "must start with the number"),
            ("1_a/up.sql", b"", "must be one file"),
            ("1_a.sql", b"S\0E\0", "not UTF-8"),
            ("1_a.sql", b"\xff\xfeS\0", "not UTF-8"),
            ("1_a.sql", b"SELECT 1;\r\n-- +goose Down\r\n", "line 2"),
            ("1_a.sql", b"-- migrate:up\n\n--migrate:down\n", "line 3"),
        ];
        for (name, content, expected) in cases {
            let message = read_files(&[(name, content)]).unwrap_err().to_string();
            assert!(message.contains(&name[..3]), "{message}");
            assert!(message.contains(expected), "{message}");
        }
    }
}
