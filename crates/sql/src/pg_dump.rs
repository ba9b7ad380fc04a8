//! Adapts the output of `pg_dump` to a function's role, which owns only the schema of its name.

use std::collections::HashSet;
use std::ops::Range;

use clonesafe_sql_endpoint::lexer::{Lexer, Token, convert_token, split_statements};
use postgres_protocol::escape::{escape_identifier, escape_literal};

pub(crate) const DUMP_REMEDY: &str = "; create the file with `pg_dump --schema-only --no-privileges \
    --schema=public`, and let an administrator create any extensions first";

/// The migration's own values must stay, and servers before version 17 lack `transaction_timeout`.
const IGNORED_SETTINGS: [&str; 4] = [
    "idle_in_transaction_session_timeout",
    "lock_timeout",
    "row_security",
    "transaction_timeout",
];

/// Marks a string whose `public` must stay unchanged. `pg_dump` never writes this form.
pub(crate) const DATA_PREFIX: &str = "U&'";

/// A separate `public` in a string is taken for the schema only in a routine or view that has one of these.
const SCHEMA_WORDS: [&str; 12] = [
    "current_schema",
    "execute",
    "information_schema",
    "nspname",
    "pg_namespace",
    "quote_ident",
    "regnamespace",
    "schemaname",
    "set_config",
    "tg_table_schema",
    "to_regclass",
    "to_regnamespace",
];

/// Their first argument is the name of an object.
const NAME_FUNCTIONS: [&str; 8] = [
    "currval",
    "nextval",
    "pg_get_serial_sequence",
    "setval",
    "to_regclass",
    "to_regproc",
    "to_regprocedure",
    "to_regtype",
];

pub(crate) fn is_dump(text: &str) -> bool {
    text.lines()
        .take_while(|line| line.is_empty() || line.starts_with("--"))
        .any(|line| line.trim_end() == "-- PostgreSQL database dump")
}

/// Moves the objects that the dump `text` creates in `public` to `schema_name`, and removes the
/// statements that concern only `psql` or the original server.
///
/// The error is the number of a line where a string may still refer to the moved objects.
pub(crate) fn adapt_dump(text: &str, schema_name: &str) -> Result<String, usize> {
    let text = remove_restrict_commands(text);
    let mut ranges = Vec::from_iter(split_statements(text.as_bytes()));
    ranges.retain(|range| !is_ignored(&text[range.clone()], schema_name));
    let statements = ranges.iter().map(|range| &text[range.clone()]);
    let names = statements.flat_map(|text| [find_created_name(text), find_index_name(text)]);
    let object_names = HashSet::from_iter(names.flatten());
    let mut output = String::new();
    for range in ranges {
        let statement = replace_schema(&text[range.clone()], &object_names, schema_name, false);
        if let Some(offset) = find_stale_reference(&statement, &object_names, schema_name) {
            let prefixes = [&text[..range.start], &statement[..offset]];
            return Err(1 + prefixes.concat().matches('\n').count());
        }
        output.extend([&statement, "\n;"]);
    }
    Ok(output)
}

/// Returns the offset of a `public` in a string, which can be either data or the schema's name.
fn find_stale_reference(
    statement: &str,
    object_names: &HashSet<String>,
    schema_name: &str,
) -> Option<usize> {
    let (tokens, _) = list_tokens(statement);
    if tokens.first()?.is_keyword("comment") || tokens.get(1)?.is_keyword("type") {
        return None;
    }
    let is_code = |token: &Token| {
        ["function", "procedure", "view"]
            .iter()
            .any(|word| token.is_keyword(word))
    };
    let mut words =
        statement.split(|character: char| !character.is_alphanumeric() && character != '_');
    let uses_schemas = tokens.iter().take(4).any(is_code)
        && words.any(|word| {
            SCHEMA_WORDS
                .iter()
                .any(|other| word.eq_ignore_ascii_case(other))
        });
    (0..tokens.len()).find_map(|index| {
        let content = match tokens[index..] {
            // The label of an enum that the dump creates.
            [_, Token::Symbol(b':'), Token::Symbol(b':'), schema, ..]
                if schema.is_name(schema_name) =>
            {
                return None;
            }
            [Token::Literal(content), ..] => std::str::from_utf8(content).ok()?,
            _ => return None,
        };
        let start = content.as_ptr().addr() - statement.as_ptr().addr();
        let text = &statement[..start + content.len()];
        (content.to_ascii_lowercase().match_indices("public"))
            .map(|(offset, word)| start + offset..start + offset + word.len())
            .find(|word| {
                may_name_schema(
                    &text[..word.start],
                    &text[word.end..],
                    object_names,
                    uses_schemas,
                )
            })
            .map(|word| word.start)
    })
}

/// Returns whether the `public` between `before` and `after` can stand for the moved objects' schema.
fn may_name_schema(
    before: &str,
    after: &str,
    object_names: &HashSet<String>,
    uses_schemas: bool,
) -> bool {
    let is_word_character = |character: char| character.is_alphanumeric() || character == '_';
    // An escape such as `\n` is no part of the word.
    let follows_escape = before.ends_with("\\n") || before.ends_with("\\t");
    let string_start = before.rfind('\'').map_or(0, |index| index + 1);
    if before[..string_start].ends_with(DATA_PREFIX)
        || before.ends_with(is_word_character) && !follows_escape
        || after.starts_with(is_word_character)
    {
        return false;
    }
    if let Some(name) = after.trim_start_matches('"').trim_start().strip_prefix('.') {
        return may_name_object(name, object_names);
    }
    let clause = before.trim_end_matches([' ', '\'', '"', '=']).as_bytes();
    let follows_word = |word: &str| {
        let start = clause.len().saturating_sub(word.len());
        clause[start..].eq_ignore_ascii_case(word.as_bytes())
    };
    // Before another word, as in "public key", only `SCHEMA public` is SQL.
    let precedes_word = (after.trim_start_matches(' ')).starts_with(char::is_alphabetic);
    ["schema", "search_path", "search_path to"]
        .into_iter()
        .any(follows_word)
        || uses_schemas && !precedes_word
}

/// Returns whether `text` starts with one of `object_names`, or with a name that is computed.
fn may_name_object(text: &str, object_names: &HashSet<String>) -> bool {
    // This bounds the time for each match, and exceeds a quoted name.
    const MAX_NAME_BYTES: usize = 256;
    let name = Lexer::new(&text.as_bytes()[..text.len().min(MAX_NAME_BYTES)]).next();
    let name = name.map(convert_token).unwrap_or_default();
    object_names.contains(&name)
        // A dollar quote can end directly after the name.
        || name.split_once('$').is_some_and(|(name, _)| object_names.contains(name))
        || name == "%"
        || text.trim_start_matches(['"', '\'']).trim_start().starts_with("||")
}

/// Each range starts at the end of the previous token.
fn list_tokens(text: &str) -> (Vec<Token<'_>>, Vec<Range<usize>>) {
    let mut lexer = Lexer::new(text.as_bytes());
    let read_token = || {
        let start = lexer.get_offset();
        lexer.next().map(|token| (token, start..lexer.get_offset()))
    };
    std::iter::from_fn(read_token).unzip()
}

fn remove_restrict_commands(text: &str) -> String {
    match text
        .lines()
        .find_map(|line| line.strip_prefix("\\restrict "))
    {
        // The key is random, so no literal contains it.
        Some(key) => text
            .replacen(&format!("\n\\restrict {key}"), "\n", 1)
            .replace(&format!("\n\\unrestrict {key}"), ""),
        None => text.to_owned(),
    }
}

fn is_ignored(statement: &str, schema_name: &str) -> bool {
    let words = Vec::from_iter(Lexer::new(statement.as_bytes()).map(convert_token));
    match Vec::from_iter(words.iter().map(String::as_str))[..] {
        ["set", name, ..] => IGNORED_SETTINGS.contains(&name),
        ["create", "schema", name] | ["comment", "on", "schema", name, ..] => {
            name == "public" || name == schema_name
        }
        ["alter", ref middle @ .., "owner", "to", _] => !middle.contains(&"rename"),
        [
            "select",
            "pg_catalog",
            ".",
            "set_config",
            "(",
            "'search_path'",
            ..,
        ]
        | ["grant" | "revoke", .., "on", "schema", "public", _, _]
        | ["comment", "on", "extension", ..] => true,
        _ => false,
    }
}

/// Returns `NAME` for a statement such as `CREATE TABLE public.NAME`.
fn find_created_name(statement: &str) -> Option<String> {
    let mut tokens = Lexer::new(statement.as_bytes());
    if !tokens.next()?.is_keyword("create") {
        // An identity column has the option `SEQUENCE NAME`.
        tokens.find(|token| token.is_keyword("identity"))?;
        tokens.find(|token| token.is_keyword("sequence"))?;
    }
    let is_object_type = |token: &Token| {
        matches!(token, Token::Word(_)) && !token.is_keyword("on") && !token.is_name("public")
    };
    match Vec::from_iter(tokens.skip_while(is_object_type).take(3))[..] {
        [schema, Token::Symbol(b'.'), name] if schema.is_name("public") => {
            Some(convert_token(name))
        }
        _ => None,
    }
}

/// Returns the name of the index that a statement creates, which is in its table's schema.
fn find_index_name(statement: &str) -> Option<String> {
    let tokens = Lexer::new(statement.as_bytes()).take_while(|token| *token != Token::Symbol(b'('));
    let words = Vec::from_iter(tokens.map(convert_token));
    match Vec::from_iter(words.iter().map(String::as_str))[..] {
        ["create", "index", name, ..]
        | ["create", "unique", "index", name, ..]
        | [
            "alter",
            "table",
            "only",
            _,
            ".",
            _,
            "add",
            "constraint",
            name,
            "primary" | "unique" | "exclude",
            ..,
        ] => Some(name.to_owned()),
        _ => None,
    }
}

/// Other objects in `public`, such as an extension's types, stay there. Literals that are data are unchanged.
fn replace_schema(
    text: &str,
    object_names: &HashSet<String>,
    schema_name: &str,
    is_literal: bool,
) -> String {
    let (tokens, ranges) = list_tokens(text);
    let is_routine = !is_literal
        && (tokens.iter().take(4))
            .any(|token| token.is_keyword("function") || token.is_keyword("procedure"));
    let mut output = String::new();
    for (index, range) in ranges.iter().enumerate() {
        let source = &text[range.clone()];
        let (before, token, after) = (&tokens[..index], tokens[index], &tokens[index + 1..]);
        let replacement = match (token, after) {
            (_, [Token::Symbol(b'.'), name, ..])
                if token.is_name("public") && object_names.contains(&convert_token(*name)) =>
            {
                let original = if token.is_keyword("public") {
                    "public"
                } else {
                    "\"public\""
                };
                Some((
                    &source[source.len() - original.len()..],
                    escape_identifier(schema_name),
                ))
            }
            (Token::Literal(b"public"), _) if is_routine && is_in_search_path(before) => Some((
                "'public'",
                format!("{}, {DATA_PREFIX}public'", escape_literal(schema_name)),
            )),
            (Token::Literal(content), _)
                if is_object_reference(before, after)
                    || is_routine && before.last().is_some_and(|token| token.is_keyword("as")) =>
            {
                let content = std::str::from_utf8(content).unwrap_or_default();
                Some((
                    content,
                    replace_schema(content, object_names, schema_name, true),
                ))
            }
            _ => None,
        };
        match replacement.and_then(|(original, text)| Some((source.rsplit_once(original)?, text))) {
            Some(((prefix, suffix), text)) => output.extend([prefix, &text, suffix]),
            None => output += source,
        }
    }
    output + &text[ranges.last().map_or(0, |range| range.end)..]
}

fn is_in_search_path(before: &[Token]) -> bool {
    let mut words = (before.iter().rev())
        .skip_while(|token| matches!(token, Token::Literal(_) | Token::Symbol(b',')));
    words.nth(1).is_some_and(|word| word.is_name("search_path"))
}

/// Returns whether the literal between the tokens `before` and `after` is the name of an object.
fn is_object_reference(before: &[Token], after: &[Token]) -> bool {
    let is_any = |token: &Token, names: &[&str]| names.iter().any(|name| token.is_name(name));
    matches!(after, [Token::Symbol(b':'), Token::Symbol(b':'), name, ..]
        if is_any(name, &["regclass", "regconfig", "regproc", "regprocedure", "regtype"]))
        || matches!(before, [.., name, Token::Symbol(b'(')] if is_any(name, &NAME_FUNCTIONS))
}
