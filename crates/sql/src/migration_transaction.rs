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
const MIGRATION_SQL: &str = include_str!("run_migration.sql");

/// The lock excludes every concurrent run. One that has added a row since this run checked the order
/// makes it start again.
const HISTORY_CHECK_SQL: &str = "BEGIN
    LOCK clonesafe_migrations IN SHARE ROW EXCLUSIVE MODE;
    IF (SELECT count(*) FROM clonesafe_migrations) <> :script::bigint THEN
        RAISE SQLSTATE 'CSRT0' USING MESSAGE = 'another command is applying migrations', DETAIL = '40001';
    END IF;
END";

/// Whether the script names a routine that can call `setval` on any sequence.
const SETVAL_ROUTINE_SQL: &str = "EXISTS (SELECT FROM pg_proc AS routine
    WHERE pg_has_role(proowner, 'MEMBER') AND strpos(lower(:script), lower(proname)) > 0
        AND coalesce(pg_get_function_sqlbody(routine.oid), prosrc) ~* 'setval')";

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
    let mut prologue = vec![
        format_history_check(record_count),
        insert,
        format_block(&format_protection(SETVAL_ROUTINE_SQL), text),
    ];
    // A deferred trigger can delete rows and wait for locks too.
    let mut epilogue = vec!["SET CONSTRAINTS ALL IMMEDIATE".to_owned()];
    if !script.allows_data_loss {
        prologue.push(format_block(SNAPSHOT_SQL, ""));
        epilogue.push(format_block(DATA_LOSS_CHECK_SQL, ""));
    }
    let segments = split_segments(text).into_iter().map(|segment| {
        let protection = match mentions_name(segment, "setval") {
            true => {
                let condition = format_setval_condition(segment);
                format!("DO {}", quote_with_dollars(&format_protection(&condition)))
            }
            false => String::new(),
        };
        format!("{protection};{segment}\n;SELECT")
    });
    let steps = [prologue.join(";")].into_iter().chain(segments);
    let steps = steps.chain([epilogue.join(";")]);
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

fn format_protection(condition: &str) -> String {
    SEQUENCE_PROTECTION_SQL.replace(":condition", condition)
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
                    "pg_get_serial_sequence({}, {})",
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
            && !matches!(last_word.as_deref(), Some("on" | "'on'" | "true"))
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

/// Returns whether `text` has `name` outside comments, as in a routine's body or another string.
fn mentions_name(text: &str, name: &str) -> bool {
    Lexer::new(text.as_bytes()).any(|token| has_name(token, name))
}

fn has_name(token: Token, name: &str) -> bool {
    matches!(token, Word(bytes) | QuotedIdentifier(bytes) | Literal(bytes)
        if bytes.windows(name.len()).any(|part| part.eq_ignore_ascii_case(name.as_bytes())))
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
