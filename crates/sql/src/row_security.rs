//! Finds row security that a dump's move to a function's role would turn off.
//!
//! That role owns the dump's tables, and policies apply to an owner only with `FORCE`. The dump does
//! not say whether the application was the owner before, so a migration must.

use std::collections::HashSet;

use clonesafe_sql_endpoint::lexer::{Lexer, convert_token, split_statements};
use postgres_protocol::escape::escape_identifier;

use crate::MigrationError;
use crate::migration_order::Script;
use crate::pg_dump::is_dump;

/// Also checks applied dumps, whose tables may lack their protection now.
pub(crate) fn check_row_security(scripts: &[Script]) -> Result<(), MigrationError> {
    let forced_names = scripts
        .iter()
        .flat_map(|script| list_tables(script, "force"));
    let forced_names = HashSet::<String>::from_iter(forced_names);
    for script in scripts.iter().filter(|script| is_dump(&script.text)) {
        let mut names = list_tables(script, "enable");
        if let Some(name) = names.find(|name| !forced_names.contains(name)) {
            return Err(MigrationError::RowSecurity(
                script.name.to_owned(),
                escape_identifier(&name),
            ));
        }
    }
    Ok(())
}

/// Returns the tables that `script` alters with `ACTION ROW LEVEL SECURITY`.
fn list_tables<'a>(script: &'a Script, action: &'a str) -> impl Iterator<Item = String> + 'a {
    let text = script.text.as_bytes();
    split_statements(text).filter_map(move |range| {
        let mut words = Lexer::new(&text[range]).map(convert_token);
        (words.next()? == "alter" && words.next()? == "table").then_some(())?;
        let words = words.skip_while(|word| ["if", "exists", "only"].contains(&word.as_str()));
        let words = Vec::from_iter(words);
        let name = words.get(if words.get(1)? == "." { 2 } else { 0 })?;
        (words.windows(4))
            .any(|clause| clause == [action, "row", "level", "security"])
            .then(|| name.clone())
    })
}
