//! Decides which of a function's migration files are new, and in which order they apply.

use clonesafe_protocol::api::Migration;

use crate::MigrationError;

pub(crate) struct Script<'a> {
    pub(crate) name: &'a str,
    pub(crate) text: String,
    pub(crate) checksum: String,
    pub(crate) allows_data_loss: bool,
}

impl<'a> Script<'a> {
    fn new(migration: &'a Migration) -> Self {
        // A checkout with other line endings is the same migration.
        let text = migration
            .script
            .trim_start_matches('\u{feff}')
            .replace("\r\n", "\n");
        // An applied file can get the comment too, which a new database needs.
        let lines = text.split_inclusive(['\n', '\r']);
        let hashed_text = String::from_iter(lines.filter(|line| !is_data_loss_comment(line)));
        Self {
            name: &migration.name,
            checksum: blake3::hash(hashed_text.as_bytes()).to_string(),
            allows_data_loss: hashed_text.len() < text.len(),
            text,
        }
    }

    /// Returns the script's row of the history, which is its checksum and then its name.
    pub(crate) fn format_record(&self) -> String {
        format!("{}{}", self.checksum, self.name)
    }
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

/// Returns the scripts that `history` lacks. Each must have a higher version than all before it.
pub(crate) fn list_new_scripts<'a>(
    migrations: &'a [Migration],
    history: &[String],
) -> Result<Vec<Script<'a>>, MigrationError> {
    let records = history
        .iter()
        .filter_map(|row| row.split_at_checked(2 * blake3::OUT_LEN));
    let records = Vec::from_iter(records);
    let mut missing_records = records.clone();
    missing_records.retain(|(_, name)| migrations.iter().all(|migration| migration.name != *name));
    let names = records.iter().map(|(_, name)| *name);
    let mut last_name = names.max_by_key(|name| parse_version(name));
    let mut scripts = Vec::from_iter(migrations.iter().map(Script::new));
    scripts.sort_by_cached_key(|script| (parse_version(script.name), script.name));
    let mut new_scripts = Vec::new();
    for script in scripts {
        if let Some((checksum, _)) = records.iter().find(|(_, name)| *name == script.name) {
            if *checksum != script.checksum {
                return Err(MigrationError::Changed(script.name.to_owned()));
            }
            continue;
        }
        let version = parse_version(script.name);
        let is_same_text = |(checksum, _): &(&str, &str)| *checksum == script.checksum;
        if let Some(index) = missing_records.iter().position(is_same_text) {
            let (_, old_name) = missing_records.swap_remove(index);
            if parse_version(old_name).first() == version.first() {
                continue;
            }
            return Err(MigrationError::Renumbered(
                script.name.to_owned(),
                old_name.to_owned(),
            ));
        }
        if let Some(last_name) = last_name.filter(|name| version <= parse_version(name)) {
            return Err(MigrationError::Order(
                script.name.to_owned(),
                last_name.to_owned(),
            ));
        }
        last_name = Some(script.name);
        new_scripts.push(script);
    }
    Ok(new_scripts)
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
        let history = Vec::from_iter(applied.iter().map(|file| Script::new(file).format_record()));
        match list_new_scripts(&migrations, &history) {
            Ok(scripts) => Vec::from_iter(scripts.iter().map(|script| script.name)).join(" "),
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
