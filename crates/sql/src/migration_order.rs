//! Decides which of a function's migration files are new, and in which order they apply.

use std::collections::{HashMap, HashSet};

use clonesafe_protocol::api::Migration;
use clonesafe_sql_endpoint::lexer::{Lexer, Token};

use crate::MigrationError;
use crate::pg_dump::DATA_PREFIX;

pub(crate) struct Script<'a> {
    pub(crate) name: &'a str,
    pub(crate) text: String,
    pub(crate) checksum: String,
    /// Those that the file had before an edit that the runner asks for.
    earlier_checksums: Vec<String>,
    pub(crate) allows_data_loss: bool,
}

impl<'a> Script<'a> {
    fn new(migration: &'a Migration) -> Self {
        let original_text = migration.script.trim_start_matches('\u{feff}');
        // A checkout with other line endings is the same migration.
        let text = original_text.replace("\r\n", "\n");
        // An applied file can get the comment too, which a new database needs.
        let lines = text.split_inclusive(['\n', '\r']);
        let hashed_text = String::from_iter(lines.filter(|line| !is_data_loss_comment(line)));
        let allows_data_loss = hashed_text.len() < text.len();
        let unmarked_text = hashed_text.replace(DATA_PREFIX, "'");
        let earlier_texts = [&hashed_text, &unmarked_text].into_iter().flat_map(|text| {
            // An appended comment needs a line break, which the file may have lacked.
            let unterminated_text = text.strip_suffix('\n').filter(|_| allows_data_loss);
            unterminated_text.into_iter().chain([text.as_str()])
        });
        Self {
            name: &migration.name,
            checksum: compute_checksum(&hashed_text),
            earlier_checksums: earlier_texts.map(compute_checksum).collect(),
            allows_data_loss,
            text: match has_crlf_line_endings(original_text) {
                true => text,
                false => original_text.to_owned(),
            },
        }
    }

    fn has_checksum(&self, checksum: &str) -> bool {
        self.earlier_checksums.iter().any(|own| own == checksum)
    }
}

fn compute_checksum(text: &str) -> String {
    blake3::hash(text.as_bytes()).to_string()
}

/// Returns whether an editor or a checkout has ended every line with CR LF. In any other file, a
/// CR LF in a string is data, as `pg_dump` writes it.
fn has_crlf_line_endings(text: &str) -> bool {
    let count_line_feeds = |bytes: &[u8]| bytes.iter().filter(|byte| **byte == b'\n').count();
    let quoted_counts = Lexer::new(text.as_bytes()).map(|token| match token {
        Token::Literal(content) => count_line_feeds(content),
        _ => 0,
    });
    let crlf_count = text.matches("\r\n").count();
    crlf_count == count_line_feeds(text.as_bytes()) && crlf_count > quoted_counts.sum()
}

/// Returns the scripts in the order in which they apply.
pub(crate) fn sort_scripts(migrations: &[Migration]) -> Vec<Script<'_>> {
    let mut scripts = Vec::from_iter(migrations.iter().map(Script::new));
    scripts.sort_by_cached_key(|script| (parse_version(script.name), script.name));
    scripts
}

fn is_data_loss_comment(line: &str) -> bool {
    String::from_iter(line.split_whitespace()).eq_ignore_ascii_case("--clonesafe:allow-data-loss")
}

/// Returns the numbers that start `name`, as in `2.10_items.sql` or `2026_03_31_items.sql`.
fn parse_version(name: &str) -> Vec<u128> {
    let digit_count = name.bytes().take_while(u8::is_ascii_digit).count();
    let (first, rest) = name.split_at(digit_count);
    let rest = rest.strip_prefix(['.', '_', '-']).unwrap_or_default();
    let parts = [first].into_iter().chain(rest.split(['.', '_', '-']));
    parts.map_while(|part| part.parse().ok()).collect()
}

/// A change of the history.
pub(crate) enum Step<'a> {
    /// The record of an applied script gets its file's new name, so that a later edit is refused.
    Rename {
        old_name: &'a str,
        new_name: &'a str,
    },
    Apply(&'a Script<'a>),
}

/// Returns what `history` lacks, whose rows are a checksum and then a name. Each new script must
/// have a higher version than all before it.
pub(crate) fn list_steps<'a>(
    scripts: &'a [Script<'a>],
    history: &'a [String],
) -> Result<Vec<Step<'a>>, MigrationError> {
    let records = history
        .iter()
        .filter_map(|row| row.split_at_checked(2 * blake3::OUT_LEN));
    let records = Vec::from_iter(records);
    let checksums = HashMap::<_, _>::from_iter(records.iter().map(|&(sum, name)| (name, sum)));
    let file_names = HashSet::<_>::from_iter(scripts.iter().map(|script| script.name));
    let mut missing_records = records.clone();
    missing_records.retain(|(_, name)| !file_names.contains(name));
    let mut names = Vec::from_iter(records.iter().map(|(_, name)| *name));
    let (mut steps, mut new_scripts) = (Vec::new(), Vec::new());
    for script in scripts {
        let new_name = script.name;
        if let Some(checksum) = checksums.get(new_name) {
            if !script.has_checksum(checksum) {
                return Err(MigrationError::Changed(new_name.to_owned()));
            }
            continue;
        }
        let is_same_text = |(checksum, _): &(&str, &str)| script.has_checksum(checksum);
        let Some(index) = missing_records.iter().position(is_same_text) else {
            new_scripts.push(script);
            continue;
        };
        let (_, old_name) = missing_records.swap_remove(index);
        if parse_version(old_name).first() != parse_version(new_name).first() {
            let names = (new_name.to_owned(), old_name.to_owned());
            return Err(MigrationError::Renumbered(names.0, names.1));
        }
        names.retain(|name| *name != old_name);
        names.push(new_name);
        steps.push(Step::Rename { old_name, new_name });
    }
    let mut last_name = names.into_iter().max_by_key(|name| parse_version(name));
    for script in new_scripts {
        let (name, version) = (script.name.to_owned(), parse_version(script.name));
        if let Some(last_name) = last_name.filter(|name| version <= parse_version(name)) {
            return Err(MigrationError::Order(name, last_name.to_owned()));
        }
        // The file may have been renamed and edited at once, or an earlier release has not recorded its renaming.
        let description = strip_version(script.name.trim_end_matches(".sql"));
        if let Some((_, old_name)) = missing_records.iter().find(|(_, old_name)| {
            parse_version(old_name).first() == version.first()
                || !description.is_empty()
                    && strip_version(old_name.trim_end_matches(".sql")) == description
        }) {
            return Err(MigrationError::Replaced(name, (*old_name).to_owned()));
        }
        last_name = Some(script.name);
        steps.push(Step::Apply(script));
    }
    Ok(steps)
}

fn strip_version(name: &str) -> &str {
    name.trim_start_matches(|character: char| !character.is_alphabetic())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each file is `name` or `name=script`.
    fn list_new_names(applied_files: &str, files: &str) -> String {
        let [applied, migrations] = [applied_files, files].map(|files| {
            Vec::from_iter(files.split_whitespace().map(|file| {
                let (name, script) = file.split_once('=').unwrap_or((file, file));
                let (name, script) = (name.to_owned(), script.to_owned());
                Migration { name, script }
            }))
        });
        let format_record = |script: Script| script.checksum + script.name;
        let history = Vec::from_iter(applied.iter().map(Script::new).map(format_record));
        let get_name = |step: &Step| match step {
            Step::Apply(script) => Some(script.name.to_owned()),
            Step::Rename { .. } => None,
        };
        match list_steps(&sort_scripts(&migrations), &history) {
            Ok(steps) => Vec::from_iter(steps.iter().filter_map(get_name)).join(" "),
            Err(error) => format!("{error:?}"),
        }
    }

    #[test]
    fn each_script_applies_once_and_in_the_order_of_its_numbers() {
        for (applied_files, files, expected) in [
            ("", "10_a 2.10_a 2.2_a 2_2fa", "2_2fa 2.2_a 2.10_a 10_a"),
            ("2026_03_31_a", "2026_03_31_a 2026_04_01_a", "2026_04_01_a"),
            ("1_a 1_b", "1_a 1_b 2_a", "2_a"),
            ("1_a=x", "1_a=x 2_a=x", "2_a"),
            ("1_a 2_refnud=x", "1_a 2_refund=x 3_a", "3_a"),
            ("1_a 1_b=x", "1_a 1.1_b=x", ""),
            ("1_a=x", "1_a=y", r#"Changed("1_a")"#),
            ("1.1_a=x", "1.2_a=y", r#"Replaced("1.2_a", "1.1_a")"#),
            ("1.1_a=x", "1.2_b=y", r#"Replaced("1.2_b", "1.1_a")"#),
            ("1_a=x", "2_a=y", r#"Replaced("2_a", "1_a")"#),
            ("1_a=x", "2_b=y", "2_b"),
            ("1.sql=x", "2.sql=y", "2.sql"),
            ("1.1_a=x", "1.2_b 1.3_a=x", r#"Order("1.2_b", "1.3_a")"#),
            ("1_a=x", "2_a=x", r#"Renumbered("2_a", "1_a")"#),
            ("1_a=x", "1_b=y", r#"Order("1_b", "1_a")"#),
            ("1_a 3_a", "1_a 2_a 3_a", r#"Order("2_a", "3_a")"#),
            ("", "2_a 2_a_down", r#"Order("2_a_down", "2_a")"#),
        ] {
            let actual = list_new_names(applied_files, files);
            assert_eq!(
                actual, expected,
                "wrong scripts of {files} after {applied_files}"
            );
        }
    }
}
