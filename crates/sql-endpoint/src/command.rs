//! Recognizes the statements that concern a session, which the endpoint emulates or refuses.

use std::collections::HashSet;

use crate::cancellation::{CancelTarget, SIGNAL_FUNCTIONS, SIGNAL_MESSAGE};
use crate::held_cursor::HeldCursor;
use crate::lexer::{Lexer, Token, convert_token, split_statements};
use crate::set_config::{Call, Calls, find_calls};

/// No recognized statement needs more.
const MAX_TOKEN_COUNT: usize = 16;

pub(crate) const ISOLATION_MESSAGE: &str = "an invocation is one transaction at the isolation level \
    READ COMMITTED; use row locks or constraints, and BEGIN READ ONLY for a read-only block";

const ROW_LOCK_KEYWORDS: [&str; 5] = ["insert", "update", "delete", "merge", "share"];
const SESSION_LOCK_FUNCTIONS: [&str; 4] = [
    "pg_advisory_lock",
    "pg_advisory_lock_shared",
    "pg_try_advisory_lock",
    "pg_try_advisory_lock_shared",
];

pub(crate) const UNTRACEABLE_SETTING_MESSAGE: &str = "SQL rule 4: set_config needs the constant true as \
    its last argument, unless the statement is a SELECT of only such calls, with one scope for each name; \
    use SET for a value that lasts as long as the connection";

/// What a statement's keywords show. The database is asked for its other effects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum StatementKind {
    /// Its block may still yield the session.
    Query,
    Write,
    Notification,
    /// It can create a routine.
    Utility,
    /// `DO`.
    AnonymousCode,
}

/// A statement whose form is unknown or invalid.
const UNRECOGNIZED: Command = Command::Other(StatementKind::Utility);

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Command {
    /// Runs on the backend as it is.
    Other(StatementKind),
    /// Likewise, but a server refuses it outside a transaction block.
    BlockOnly(StatementKind),
    SetConfig(StatementKind, Vec<Call>),
    DeclareHeld(HeldCursor),
    /// `SELECT pg_advisory_unlock_all()`, with which pools reset a connection.
    UnlockAll,
    /// `SELECT pg_cancel_backend(pid)`.
    Cancel(CancelTarget),
    Empty,
    Begin {
        tag: &'static str,
        is_read_only: bool,
    },
    Commit {
        is_chained: bool,
    },
    Rollback {
        is_chained: bool,
    },
    Savepoint(String),
    Release(String),
    RollbackTo(String),
    SetTransaction {
        is_read_only: Option<bool>,
    },
    Set {
        name: String,
        is_local: bool,
        /// The value is `DEFAULT`.
        is_default: bool,
    },
    /// `None` stands for `ALL`.
    Reset(Option<String>),
    Deallocate(Option<String>),
    DiscardAll,
    CloseAll,
    /// Has no effect beyond what the invocation's end has. It holds the command tag.
    Ignored(&'static str),
    /// The statement fails with this message.
    Unsupported(&'static str),
    /// The invocation fails with this message.
    Refused(&'static str),
}

pub(crate) fn parse_command(text: &[u8]) -> Command {
    if clonesafe_faults::is_injected("skip_sql_parsing") {
        return UNRECOGNIZED;
    }
    let mut statements = split_statements(text);
    let range = match (statements.next(), statements.next()) {
        (None, _) => return Command::Empty,
        (Some(range), None) => range,
        // The server refuses several commands in a prepared statement.
        _ => return UNRECOGNIZED,
    };
    let tokens = Lexer::new(&text[range.clone()]);
    let first_words: Vec<_> = tokens
        .clone()
        .take(MAX_TOKEN_COUNT)
        .map(convert_word)
        .collect();
    let words: Vec<_> = first_words.iter().map(String::as_str).collect();
    let has_keyword = |keyword| tokens.clone().any(|token| token.is_keyword(keyword));
    let is_session_lock = |token: Token| {
        SESSION_LOCK_FUNCTIONS
            .iter()
            .any(|name| token.is_keyword(name))
    };
    let is_signal_function = |token: Token| SIGNAL_FUNCTIONS.iter().any(|name| token.is_name(name));
    if let Some(target) = CancelTarget::parse(&words) {
        return Command::Cancel(target);
    }
    match words[..] {
        ["start", "transaction", ref modes @ ..] => parse_begin("START TRANSACTION", modes),
        ["begin", ref rest @ ..] => parse_begin("BEGIN", skip_noise_word(rest)),
        ["commit" | "rollback", "prepared", ..] | ["prepare", "transaction", _] => {
            Command::Unsupported(
                "two-phase commit is not supported; the runner commits each invocation",
            )
        }
        [
            verb @ ("commit" | "end" | "rollback" | "abort"),
            ref rest @ ..,
        ] => parse_block_end(matches!(verb, "commit" | "end"), skip_noise_word(rest)),
        ["savepoint", name] => Command::Savepoint(unquote_name(name)),
        ["release", "savepoint", name] | ["release", name] => Command::Release(unquote_name(name)),
        ["set", ref rest @ ..] => parse_set(rest),
        ["reset", "all"] => Command::Reset(None),
        ["reset", ref rest @ ..] if !rest.is_empty() => {
            Command::Reset(Some(parse_setting_name(rest)))
        }
        ["deallocate", "prepare", name] | ["deallocate", name] => {
            Command::Deallocate((name != "all").then(|| unquote_name(name)))
        }
        ["discard", "all"] => Command::DiscardAll,
        ["close", "all"] => Command::CloseAll,
        ["listen", ..] => Command::Unsupported(
            "LISTEN is not supported, because a database session ends with its invocation",
        ),
        ["prepare", ..] => {
            Command::Unsupported("PREPARE is not supported; use the driver's prepared statements")
        }
        ["alter", "role" | "user", ..] => Command::Unsupported("a function cannot alter its role"),
        ["unlisten", "*"] => Command::Ignored("UNLISTEN"),
        ["select", "pg_advisory_unlock_all", "(", ")"] => Command::UnlockAll,
        ["copy", ..] if has_keyword("stdin") => Command::Unsupported(
            "COPY FROM STDIN is not supported; use INSERT with unnest() of arrays",
        ),
        _ if tokens.clone().any(is_signal_function) => Command::Refused(SIGNAL_MESSAGE),
        _ if tokens.clone().any(is_session_lock) => Command::Unsupported(
            "session-level advisory locks are not supported; use pg_advisory_xact_lock, which lasts until the invocation ends",
        ),
        _ => match parse_other_statement(text, words[0]) {
            Command::Other(kind) if words[0] == "lock" => Command::BlockOnly(kind),
            Command::Other(kind) if words[0] == "declare" => HeldCursor::parse(&text[..range.end])
                .map_or(Command::BlockOnly(kind), Command::DeclareHeld),
            command => command,
        },
    }
}

/// A quoted identifier keeps its opening quote, so that it equals no keyword.
fn convert_word(token: Token) -> String {
    match token {
        Token::QuotedIdentifier(_) => format!("\"{}", convert_token(token)),
        _ => convert_token(token),
    }
}

fn unquote_name(word: &str) -> String {
    word.strip_prefix('"').unwrap_or(word).to_owned()
}

fn parse_other_statement(text: &[u8], first_word: &str) -> Command {
    let find_name = |token: Token| {
        let mut names = ROW_LOCK_KEYWORDS
            .into_iter()
            .chain(["pg_notify", "pg_settings"]);
        names.find(|name| token.is_name(name))
    };
    let names = HashSet::<_>::from_iter(Lexer::new(text).filter_map(find_name));
    let has_name = |name| names.contains(name);
    let kind = match first_word {
        "(" | "select" | "with" | "values" | "table" | "show" | "declare" | "fetch" | "move"
        | "close" => StatementKind::Query,
        "insert" | "update" | "delete" | "merge" => StatementKind::Write,
        "notify" => StatementKind::Notification,
        "do" => StatementKind::AnonymousCode,
        _ => StatementKind::Utility,
    };
    let kind = kind.max(match has_name("pg_notify") {
        true => StatementKind::Notification,
        // The database does not show a row lock that the invocation has taken before.
        false if ROW_LOCK_KEYWORDS.into_iter().any(has_name) => StatementKind::Write,
        false => StatementKind::Query,
    });
    match find_calls(text) {
        // A rule of that view calls `set_config`.
        _ if has_name("pg_settings") && has_name("update") => {
            Command::Refused(UNTRACEABLE_SETTING_MESSAGE)
        }
        Calls::None => Command::Other(kind),
        Calls::Plain(calls) => Command::SetConfig(kind, calls),
        Calls::Local => Command::Other(kind.max(StatementKind::Write)),
        Calls::Untraceable => Command::Refused(UNTRACEABLE_SETTING_MESSAGE),
    }
}

fn skip_noise_word<'a>(words: &'a [&'a str]) -> &'a [&'a str] {
    match words {
        ["work" | "transaction", rest @ ..] => rest,
        _ => words,
    }
}

fn parse_begin(tag: &'static str, modes: &[&str]) -> Command {
    match parse_transaction_modes(modes) {
        Command::SetTransaction { is_read_only } => Command::Begin {
            tag,
            is_read_only: is_read_only == Some(true),
        },
        other => other,
    }
}

fn parse_transaction_modes(mut words: &[&str]) -> Command {
    let mut is_read_only = None;
    loop {
        words = match words {
            [] => return Command::SetTransaction { is_read_only },
            ["read", mode @ ("only" | "write"), rest @ ..] => {
                is_read_only = Some(*mode == "only");
                rest
            }
            [
                "isolation",
                "level",
                "read",
                "committed" | "uncommitted",
                rest @ ..,
            ]
            | ["," | "not" | "deferrable", rest @ ..] => rest,
            _ => return Command::Unsupported(ISOLATION_MESSAGE),
        };
    }
}

fn parse_block_end(is_commit: bool, words: &[&str]) -> Command {
    let is_chained = match *words {
        [] | ["and", "no", "chain"] => false,
        ["and", "chain"] => true,
        ["to", "savepoint", name] | ["to", name] if !is_commit => {
            return Command::RollbackTo(unquote_name(name));
        }
        _ => return UNRECOGNIZED,
    };
    match is_commit {
        true => Command::Commit { is_chained },
        false => Command::Rollback { is_chained },
    }
}

fn parse_set(words: &[&str]) -> Command {
    let (is_local, words) = match words {
        [scope @ ("local" | "session"), rest @ ..] if rest.first() != Some(&".") => {
            (*scope == "local", rest)
        }
        _ => (false, words),
    };
    let create_set = |name| Command::Set {
        name,
        is_local,
        is_default: matches!(words, [.., "default"] | ["time", "zone", "local"]),
    };
    match *words {
        [_, ".", ..] => create_set(parse_setting_name(words)),
        [] | ["constraints", ..] => UNRECOGNIZED,
        ["transaction", ref modes @ ..] => parse_transaction_modes(modes),
        ["characteristics", "as", "transaction", ref modes @ ..] => {
            match parse_transaction_modes(modes) {
                Command::SetTransaction {
                    is_read_only: None | Some(false),
                } => Command::Ignored("SET"),
                _ => Command::Unsupported(ISOLATION_MESSAGE),
            }
        }
        ["role" | "\"role" | "authorization", ..] | ["session", "authorization", ..] => {
            Command::Unsupported("a function always runs as its own role")
        }
        _ => match parse_setting_name(words) {
            name if is_transaction_mode(
                &name,
                words.last().unwrap_or(&"").trim_matches(['\'', '"']),
            ) =>
            {
                Command::Unsupported(ISOLATION_MESSAGE)
            }
            name => create_set(name),
        },
    }
}

/// Returns whether the setting asks for a mode that an invocation's transaction would not have.
pub(crate) fn is_transaction_mode(name: &str, value: &str) -> bool {
    let name = name.strip_prefix("default_").unwrap_or(name);
    matches!(name, "transaction_isolation" | "transaction_read_only")
        && !matches!(value, "read committed" | "off" | "false" | "default")
}

fn parse_setting_name(words: &[&str]) -> String {
    match words {
        ["time", "zone", ..] => "timezone".to_owned(),
        ["xml", "option", ..] => "xmloption".to_owned(),
        ["schema", rest @ ..] if rest.first() != Some(&".") => "search_path".to_owned(),
        ["names", rest @ ..] if rest.first() != Some(&".") => "client_encoding".to_owned(),
        _ => {
            let parts = words
                .iter()
                .take_while(|word| !matches!(**word, "to" | "=" | "from"));
            String::from_iter(parts.map(|part| unquote_name(part))).to_ascii_lowercase()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spellings_of_a_command_are_recognized() {
        let create_set = |name: &str, is_local| Command::Set {
            name: name.to_owned(),
            is_local,
            is_default: false,
        };
        let cases = [
            (" ; -- nothing", Command::Empty),
            (
                "start transaction read only, isolation level read committed",
                Command::Begin {
                    tag: "START TRANSACTION",
                    is_read_only: true,
                },
            ),
            (
                "/* /* */ */ eNd WORK AND CHAIN;",
                Command::Commit { is_chained: true },
            ),
            (
                "ABORT TRANSACTION AND NO CHAIN",
                Command::Rollback { is_chained: false },
            ),
            (
                "ROLLBACK WORK TO SAVEPOINT \"A\"",
                Command::RollbackTo("A".to_owned()),
            ),
            ("release A", Command::Release("a".to_owned())),
            ("SET SESSION TIME ZONE 'UTC'", create_set("timezone", false)),
            ("SET local.region = 1", create_set("local.region", false)),
            ("set local App.Tenant = 7", create_set("app.tenant", true)),
            (
                "SET default_transaction_isolation = 'serializable'",
                Command::Unsupported(ISOLATION_MESSAGE),
            ),
            (
                "BEGIN ISOLATION LEVEL REPEATABLE READ",
                Command::Unsupported(ISOLATION_MESSAGE),
            ),
            ("DEALLOCATE ALL", Command::Deallocate(None)),
            (
                "SELECT 'pg_advisory_lock', pg_advisory_xact_lock(1)",
                Command::Other(StatementKind::Query),
            ),
            ("SELECT 1; COMMIT", UNRECOGNIZED),
        ];
        for (text, expected) in cases {
            assert_eq!(parse_command(text.as_bytes()), expected, "{text}");
        }
    }
}
