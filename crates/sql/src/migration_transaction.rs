//! Builds the one message that applies a migration. One message is one transaction, which holds no
//! lock while this node is paused.

use std::ops::Range;

use clonesafe_faults::is_injected;
use clonesafe_sql_endpoint::lexer::Token::{Literal, QuotedIdentifier, Symbol, Word};
use clonesafe_sql_endpoint::lexer::{Lexer, Token, convert_token, split_statements};
use postgres_protocol::escape::escape_literal;

use crate::migration_order::Script;

const SNAPSHOT_SQL: &str = include_str!("snapshot_tables.sql");
const DATA_LOSS_CHECK_SQL: &str = include_str!("check_data_loss.sql");
const SEQUENCE_PROTECTION_SQL: &str = include_str!("protect_sequences.sql");
const SEQUENCE_SELECTION_SQL: &str = include_str!("select_sequences.sql");
const REACHES_SETVAL_SQL: &str = include_str!("reaches_setval.sql");
const MIGRATION_SQL: &str = include_str!("run_migration.sql");

/// The lock excludes every concurrent run. One that has added a row since this run checked the order
/// makes it start again.
const HISTORY_CHECK_SQL: &str = "BEGIN
    LOCK clonesafe_migrations IN SHARE ROW EXCLUSIVE MODE;
    IF (SELECT count(*) FROM clonesafe_migrations) <> :script::bigint THEN
        RAISE SQLSTATE 'CSRT0' USING MESSAGE = 'another command is applying migrations', DETAIL = '40001';
    END IF;
END";

/// Selects the regular expression for a use of a row of `callers` in [`REACHES_SETVAL_SQL`]: its
/// name, in a statement that has one of its verbs.
const CALLER_PATTERN_SQL: &str = r"
    SELECT format(CASE verbs WHEN '' THEN '%2$s' ELSE '\m(%1$s)\M[^;]*%2$s|%2$s[^;]*\m(%1$s)\M' END,
        verbs, '(?<!\w)' || regexp_replace(name, '\W', '\\\&', 'g') || '(?!\w)')
    FROM (
        SELECT proname FROM routines WHERE catalog_id = 'pg_proc'::regclass AND oid = object_id
        UNION ALL
        SELECT relname FROM pg_class WHERE catalog_id = 'pg_class'::regclass AND oid = object_id
            AND has_schema_privilege(relnamespace, 'USAGE')) AS names (name)";

/// The server reads these once for each top-level statement or `EXECUTE`, or the runner limits them.
const SEGMENT_SETTINGS: [&str; 3] = [
    "lock_timeout",
    "standard_conforming_strings",
    "statement_timeout",
];

/// `record_count` is the size of the history in which `script` is the next one.
///
/// `EXECUTE` refuses transaction commands. A `COMMIT` would store the row with only a part of the
/// script, and the remainder would never run. It also refuses `SELECT INTO` as the last statement.
pub(crate) fn format_transaction(script: &Script, text: &str, record_count: usize) -> String {
    let (name, checksum) = (escape_literal(script.name), &script.checksum);
    let insert = format!("INSERT INTO clonesafe_migrations VALUES ({name}, '{checksum}')");
    if is_injected("allow_migration_commit") {
        return format!("{insert}; {text}");
    }
    let protection = format_block(SEQUENCE_PROTECTION_SQL, "");
    let condition = REACHES_SETVAL_SQL.replace(":pattern", CALLER_PATTERN_SQL);
    let mut prologue = vec![
        format_history_check(record_count),
        insert,
        format_block(&format_selection(&condition), text),
    ];
    // A deferred trigger can delete rows and wait for locks too.
    let mut epilogue = vec!["SET CONSTRAINTS ALL IMMEDIATE".to_owned()];
    if !script.allows_data_loss {
        prologue.push(format_block(SNAPSHOT_SQL, ""));
        epilogue.push(format_block(DATA_LOSS_CHECK_SQL, ""));
    }
    let mut steps = vec![prologue.join(";"), protection.clone()];
    for segment in split_segments(text) {
        if mentions_name(segment, "setval") {
            let selection = format_selection(&format_setval_condition(segment));
            steps.extend([
                format!("DO {}", quote_with_dollars(&selection)),
                protection.clone(),
            ]);
        }
        steps.push(format!("{segment}\n;SELECT"));
    }
    let steps = steps.into_iter().chain([epilogue.join(";")]);
    Vec::from_iter(steps.map(|step| format_block(MIGRATION_SQL, &step))).join(";")
}

/// Returns the transaction that gives the record `old_name` the name of its renamed file.
pub(crate) fn format_renaming(old_name: &str, new_name: &str, record_count: usize) -> String {
    let [old_name, new_name] = [old_name, new_name].map(escape_literal);
    let check = format_history_check(record_count);
    let update =
        format!("UPDATE clonesafe_migrations SET name = {new_name} WHERE name = {old_name}");
    format_block(MIGRATION_SQL, &format!("{check}; {update}"))
}

fn format_history_check(record_count: usize) -> String {
    format_block(HISTORY_CHECK_SQL, &record_count.to_string())
}

fn format_selection(condition: &str) -> String {
    SEQUENCE_SELECTION_SQL.replace(":condition", condition)
}

/// Returns the condition on `seqrelid` that selects each sequence which `statement` may pass to `setval`.
fn format_setval_condition(statement: &str) -> String {
    let tokens = Vec::from_iter(Lexer::new(statement.as_bytes()));
    let quote = |text: &[u8]| format!("'{}'", String::from_utf8_lossy(text));
    let is_plain = |text: &[u8]| !text.contains(&b'\'') && !text.contains(&b'\\');
    let format_target = |index: usize| {
        let arguments = match &tokens[index..] {
            [Word(_), Symbol(b'('), Word(_), Symbol(b'.'), arguments @ ..]
            | [Word(_), Symbol(b'('), arguments @ ..] => arguments,
            _ => return None,
        };
        match *arguments {
            [Literal(name), Symbol(b',' | b':'), ..] if is_plain(name) => Some(quote(name)),
            [
                function,
                Symbol(b'('),
                Literal(table),
                Symbol(b','),
                Literal(column),
                Symbol(b')'),
                ..,
            ] if function.is_keyword("pg_get_serial_sequence")
                && is_plain(table)
                && is_plain(column) =>
            {
                Some(format!(
                    "CASE WHEN to_regclass({0}) IS NOT NULL THEN pg_get_serial_sequence({0}, {1}) END",
                    quote(table),
                    quote(column)
                ))
            }
            _ => None,
        }
    };
    let indexes = (0..tokens.len()).filter(|index| has_name(tokens[*index], "setval"));
    match Option::<Vec<_>>::from_iter(indexes.map(format_target)) {
        Some(names) => format!(
            "seqrelid IN (to_regclass({}))",
            names.join("), to_regclass(")
        ),
        None => "true".to_owned(),
    }
}

/// Returns whether `text` may escape a quote with a backslash, which [`Lexer`] does not follow.
pub(crate) fn has_legacy_quote_escape(text: &str) -> bool {
    let turns_setting_off = |range: Range<usize>| {
        let statement = &text[range];
        let last_word = Lexer::new(statement.as_bytes()).last().map(convert_token);
        mentions_name(statement, "standard_conforming_strings")
            && !matches!(
                last_word.as_deref(),
                Some("on" | "'on'" | "true" | "default" | "standard_conforming_strings")
            )
    };
    let is_escaped = |prefix: &str| (prefix.len() - prefix.trim_end_matches('\\').len()) % 2 == 1;
    text.split('\'').any(is_escaped) && split_statements(text.as_bytes()).any(turns_setting_off)
}

/// Splits `text` so that a change of [`SEGMENT_SETTINGS`] applies to the next statement, and so that
/// a statement with `setval` is alone. Each segment costs a subtransaction.
fn split_segments(text: &str) -> Vec<&str> {
    let (mut segments, mut start) = (Vec::new(), 0);
    let (mut has_timeout, mut is_boundary) = (false, false);
    for range in split_statements(text.as_bytes()) {
        let statement = &text[range.clone()];
        let has_setval = mentions_name(statement, "setval");
        if is_boundary || has_setval {
            segments.push(&text[start..range.start]);
            start = range.start;
        }
        if mentions_name(statement, "statement_timeout") {
            let last_word = Lexer::new(statement.as_bytes()).last().map(convert_token);
            has_timeout = last_word.as_deref() != Some("0");
        }
        is_boundary = has_timeout
            || has_setval
            || (SEGMENT_SETTINGS.iter()).any(|name| mentions_name(statement, name));
    }
    segments.push(&text[start..]);
    segments
}

/// Returns whether `text` has the word `name` outside comments, as in a routine's body or another string.
fn mentions_name(text: &str, name: &str) -> bool {
    Lexer::new(text.as_bytes()).any(|token| has_name(token, name))
}

fn has_name(token: Token, name: &str) -> bool {
    let (Word(bytes) | QuotedIdentifier(bytes) | Literal(bytes)) = token else {
        return false;
    };
    let is_word_byte = |byte: &u8| byte.is_ascii_alphanumeric() || *byte == b'_';
    bytes.windows(name.len()).enumerate().any(|(index, part)| {
        let (before, after) = (&bytes[..index], &bytes[index + name.len()..]);
        part.eq_ignore_ascii_case(name.as_bytes())
            && !after.first().is_some_and(is_word_byte)
            // An escape such as `\n` ends with a letter.
            && (matches!(before, [.., b'\\', _]) || !before.last().is_some_and(is_word_byte))
    })
}

/// Returns a `DO` statement whose body is `template`, with `statements` as its literal `:script`.
fn format_block(template: &str, statements: &str) -> String {
    let body = template.replace(":script", &quote_with_dollars(statements));
    format!("DO {}", quote_with_dollars(&body))
}

/// Escaping would double each quote at each level of nesting. `text` cannot contain its own hash.
fn quote_with_dollars(text: &str) -> String {
    let hash = blake3::hash(text.as_bytes());
    format!("$_{hash}${text}$_{hash}$")
}
