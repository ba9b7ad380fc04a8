//! Reads from a statement's text what it may do besides returning rows. Where the text leaves that
//! open, as for a function call, the database is asked.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::command::convert_token;
use crate::lexer::{Lexer, Token};

/// A statement that calls more functions, or has more `set_config` calls, counts as [`Kind::Other`].
const MAX_CALL_COUNT: usize = 64;
/// Enough for the three arguments of `set_config`, with casts.
const MAX_ARGUMENT_TOKEN_COUNT: usize = 256;
const MAX_NAME_BYTES: usize = 255;
pub(crate) const MAX_NAME_COUNT: usize = 256;

/// Keywords and built-in functions that precede a parenthesis and take no lock. Any other name only
/// costs a question to the database.
const PLAIN_NAMES: &str = "all and any array as by cast coalesce conflict count current_setting \
    exists filter from in join lateral max min not now on or over row select set set_config sum \
    using values when where";

/// Each can keep a call in its statement from running.
const CONDITION_KEYWORDS: [&str; 8] = [
    "and", "case", "coalesce", "from", "having", "limit", "or", "where",
];

#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub(crate) enum Kind {
    #[default]
    Read,
    /// A query with a clause such as `FOR UPDATE`.
    Lock,
    /// `INSERT`, `UPDATE`, `DELETE` or `MERGE`.
    Write,
    Other,
}

/// The one table whose rows a statement changes or locks. The ranges are in the statement's text.
#[derive(Debug, PartialEq)]
pub(crate) struct Target {
    pub(crate) name: Range<usize>,
    pub(crate) rows: TargetRows,
}

#[derive(Debug, PartialEq)]
pub(crate) enum TargetRows {
    Inserted,
    /// An insert with `ON CONFLICT`.
    Upserted,
    /// The table with its alias, and the `WHERE` clause, which can be empty.
    Selected([Range<usize>; 2]),
}

#[derive(Debug, PartialEq)]
pub(crate) enum Argument {
    Constant(String),
    /// Its index, from 0.
    Parameter(usize),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum CursorUse {
    Declare,
    Fetch,
}

#[derive(Debug, Default)]
pub(crate) struct Effects {
    pub(crate) kind: Kind,
    pub(crate) target: Option<Target>,
    pub(crate) called_names: BTreeSet<String>,
    pub(crate) advisory_call_count: usize,
    /// The name and the `is_local` argument of each `set_config` call.
    pub(crate) setting_calls: Vec<[Argument; 2]>,
    /// One of `setting_calls` may not run.
    pub(crate) has_conditional_call: bool,
    pub(crate) has_locking_clause: bool,
    pub(crate) is_table_lock: bool,
    pub(crate) is_notifying: bool,
    pub(crate) is_setting_constraints: bool,
    /// The keywords and names after `SET CONSTRAINTS`, also in a `DO` block.
    pub(crate) mode_words: Vec<String>,
    pub(crate) names_temporary_table: bool,
    /// An expression can be evaluated for several rows.
    pub(crate) has_from_clause: bool,
    pub(crate) cursor_use: Option<CursorUse>,
    pub(crate) cursor_name: String,
    /// It evaluates expressions, in which an operator or a default can hide a write.
    pub(crate) is_query: bool,
    /// It has a query besides the statement itself.
    pub(crate) has_subquery: bool,
    /// The one table that a query without a locking clause reads.
    pub(crate) source: Option<Target>,
    /// The names in the `SET` clause of an `UPDATE` that has a `target`.
    pub(crate) assigned_names: Option<BTreeSet<String>>,
    /// Includes the names of the tables that it writes, unless they are too many.
    pub(crate) table_names: BTreeSet<String>,
    /// Its text may change a setting in a way that `setting_calls` does not describe.
    pub(crate) has_setting_code: bool,
    pub(crate) reads_setting: bool,
}

impl Effects {
    /// Returns whether the text itself shows a write, a lock or a notification.
    pub(crate) fn takes_locks(&self) -> bool {
        self.kind != Kind::Read || self.advisory_call_count > 0 || self.is_notifying
    }

    pub(crate) fn may_take_locks(&self) -> bool {
        self.takes_locks() || !self.called_names.is_empty()
    }

    pub(crate) fn may_use_tables(&self) -> bool {
        self.may_take_locks() || self.has_from_clause || self.has_subquery
    }

    /// Returns whether a function, a trigger, a stored expression or a `DO` block may run.
    pub(crate) fn may_run_code(&self) -> bool {
        self.kind >= Kind::Write || self.is_query || !self.called_names.is_empty()
    }

    /// Visits each token with the two before it. A `DO` block's body is scanned too.
    fn scan_tokens(&mut self, text: &[u8], is_body: bool) -> usize {
        let (mut lexer, mut write_count) = (Lexer::new(text), 0);
        let mut previous = [Token::Symbol(b';'); 2];
        let is_block = !is_body && starts_with(text, &["do"]);
        while let Some(token) = lexer.next() {
            let follows = |keywords: &[&str]| is_any_keyword(previous[1], keywords);
            match token {
                Token::Literal(body) if is_block => {
                    self.scan_tokens(body, true);
                    // A call in the body may not run.
                    self.setting_calls.clear();
                    self.has_setting_code = true;
                }
                Token::Symbol(b'(') if !previous[0].is_keyword("into") => {
                    self.record_call(previous[1], &lexer)
                }
                _ if is_any_keyword(token, &["update", "share"]) && follows(&["for", "key"]) => {
                    self.has_locking_clause = true
                }
                _ if is_any_keyword(token, &["insert", "update", "delete", "merge"]) => {
                    write_count += usize::from(!follows(&["do"]))
                }
                _ if is_any_keyword(token, &["temp", "temporary", "pg_temp"]) => {
                    self.names_temporary_table = true;
                    // SELECT INTO creates a table.
                    if follows(&["into"]) && !previous[0].is_keyword("insert") {
                        self.kind = Kind::Other;
                    }
                }
                _ if is_any_keyword(token, &["from", "copy"]) => self.has_from_clause = true,
                _ if is_any_keyword(token, &["union", "intersect", "except"]) => {
                    self.has_subquery = true
                }
                _ if is_any_keyword(token, &["select", "table"]) => {
                    self.has_from_clause |= token.is_keyword("table");
                    self.has_subquery |= previous[1] != Token::Symbol(b';');
                }
                _ if is_any_keyword(token, &["show", "current_setting"]) => {
                    self.reads_setting = true
                }
                _ if token.is_keyword("constraints") && follows(&["set"]) => {
                    let tokens = lexer
                        .clone()
                        .take_while(|token| *token != Token::Symbol(b';'));
                    let tokens = tokens.take(MAX_NAME_COUNT - self.mode_words.len());
                    self.mode_words.extend(tokens.map(convert_token));
                }
                _ if is_body && token.is_keyword("notify") => self.is_notifying = true,
                _ => {}
            }
            previous = [previous[1], token];
        }
        write_count
    }

    /// `arguments` is the lexer after the opening parenthesis.
    fn record_call(&mut self, token: Token, arguments: &Lexer) {
        if !matches!(token, Token::Word(_) | Token::QuotedIdentifier(_)) {
            return;
        }
        let name = convert_token(token);
        if self.called_names.len().max(self.setting_calls.len()) == MAX_CALL_COUNT {
            self.kind = Kind::Other;
        } else if name == "set_config" {
            let call = parse_setting_call(arguments.clone());
            self.has_setting_code |= call.is_none();
            self.setting_calls.extend(call);
        } else if name.starts_with("pg_") && name.contains("advisory_xact_lock") {
            self.advisory_call_count += 1;
        } else if !PLAIN_NAMES.split(' ').any(|plain| plain == name) {
            self.is_notifying |= name == "pg_notify";
            self.called_names.insert(name);
        }
    }
}

pub(crate) fn parse_effects(text: &[u8]) -> Effects {
    let mut effects = Effects::default();
    if clonesafe_faults::is_injected("skip_sql_parsing") {
        return effects;
    }
    let write_count = effects.scan_tokens(text, false);
    effects.has_conditional_call = !effects.setting_calls.is_empty()
        && Lexer::new(text).any(|token| is_any_keyword(token, &CONDITION_KEYWORDS));
    let first_word = Lexer::new(text).find(|token| *token != Token::Symbol(b'('));
    let first_word = first_word.map(convert_token).unwrap_or_default();
    let is_query = matches!(
        first_word.as_str(),
        "" | "select" | "with" | "values" | "table" | "declare" | "explain" | "copy"
    );
    let kind = match first_word.as_str() {
        "insert" | "update" | "delete" | "merge" => Kind::Write,
        _ if is_query && write_count > 0 => Kind::Write,
        _ if is_query && effects.has_locking_clause => Kind::Lock,
        "set" if starts_with(text, &["set", "constraints"]) => {
            effects.is_setting_constraints = true;
            Kind::Other
        }
        "show" | "fetch" | "move" | "close" | "set" | "reset" | "unlisten" | "notify" => Kind::Read,
        _ if is_query => Kind::Read,
        _ => Kind::Other,
    };
    if effects.kind != Kind::Other {
        effects.kind = kind;
    }
    effects.is_query = is_query && !first_word.is_empty();
    effects.is_notifying |= first_word == "notify";
    effects.cursor_use = match first_word.as_str() {
        "declare" => Some(CursorUse::Declare),
        "fetch" | "move" => Some(CursorUse::Fetch),
        _ => None,
    };
    let mut tokens = Lexer::new(text).take_while(|token| *token != Token::Symbol(b';'));
    let cursor_token = match effects.cursor_use {
        Some(CursorUse::Declare) => tokens.nth(1),
        Some(CursorUse::Fetch) => tokens.last(),
        None => None,
    };
    effects.cursor_name = cursor_token.map(convert_token).unwrap_or_default();
    effects.is_table_lock = first_word == "lock";
    if (write_count, effects.has_locking_clause) == (1, false) || effects.kind == Kind::Lock {
        effects.target = parse_target(text, effects.has_locking_clause);
    } else if effects.kind == Kind::Read && !effects.has_subquery {
        effects.source = parse_target(text, false);
    }
    if effects.kind >= Kind::Write {
        let range = effects.target.as_ref().map(|target| target.name.clone());
        effects.table_names = list_names(&text[range.unwrap_or(0..text.len())]).unwrap_or_default();
    }
    if let Some(Target {
        rows: TargetRows::Selected([table, condition]),
        ..
    }) = &effects.target
        && first_word == "update"
    {
        let end = if condition.is_empty() {
            text.len()
        } else {
            condition.start
        };
        effects.assigned_names = {
            // In `SET column.field`, the qualifier is the column.
            let clause = text[table.end..end]
                .iter()
                .map(|byte| if *byte == b'.' { b' ' } else { *byte });
            let names = list_names(&Vec::from_iter(clause)).zip(list_names(&text[table.end..end]));
            let system_names = ["cmax", "cmin", "ctid", "xmax", "xmin"].map(str::to_owned);
            names.map(|(parts, names)| parts.into_iter().chain(names).chain(system_names).collect())
        };
    }
    effects
}

/// Returns the keywords and identifiers in `text` without their qualifiers, or `None` if they are too many.
pub(crate) fn list_names(text: &[u8]) -> Option<BTreeSet<String>> {
    let is_name = |token: &Token| match token {
        Token::Word(word) => !word[0].is_ascii_digit(),
        token => matches!(token, Token::QuotedIdentifier(_)),
    };
    let mut names = BTreeSet::new();
    let mut tokens = Lexer::new(text).peekable();
    while let Some(token) = tokens.next() {
        if is_name(&token) && tokens.peek() != Some(&Token::Symbol(b'.')) {
            names.insert(convert_token(token));
        }
        if names.len() > MAX_NAME_COUNT {
            return None;
        }
    }
    Some(names)
}

/// Returns the query that `text` runs, inserts or declares a cursor for, without a semicolon.
pub(crate) fn find_query(text: &[u8]) -> Option<&[u8]> {
    let mut tokens = list_outer_tokens(Lexer::new(text));
    let mut find_keyword = |keyword| Some(tokens.find(|(token, _)| token.is_keyword(keyword))?.1);
    let (is_insert, mut range) = (starts_with(text, &["insert"]), 0..0);
    if is_insert {
        range = find_keyword("select")?;
    } else if starts_with(text, &["declare"]) {
        range.start = find_keyword("for")?.end;
    }
    let query = tokens.take_while(|(token, _)| !token.is_keyword("returning"));
    Some(&text[range.start..query.last()?.1.end])
}

/// Returns the names outside the range `table` of `query`, or `None` if it selects all columns.
pub(crate) fn list_column_names(query: &[u8], table: Range<usize>) -> Option<BTreeSet<String>> {
    let mut pairs = Lexer::new(query).zip(Lexer::new(query).skip(1));
    let has_star =
        pairs.any(|(first, second)| second == Token::Symbol(b'*') && first != Token::Symbol(b'('));
    let names = list_names(&[&query[..table.start], b" ", &query[table.end..]].concat())?;
    // The table's own name stands for a whole row.
    (!has_star && names.is_disjoint(&list_names(&query[table])?)).then_some(names)
}

fn is_any_keyword(token: Token, keywords: &[&str]) -> bool {
    keywords.iter().any(|keyword| token.is_keyword(keyword))
}

fn starts_with(text: &[u8], keywords: &[&str]) -> bool {
    let mut lexer = Lexer::new(text);
    (keywords.iter()).all(|keyword| lexer.next().is_some_and(|token| token.is_keyword(keyword)))
}

/// Returns the tokens outside parentheses, with their ranges, which include the space before them.
/// It ends at an unmatched closing parenthesis or at a semicolon.
fn list_outer_tokens(mut lexer: Lexer<'_>) -> impl Iterator<Item = (Token<'_>, Range<usize>)> {
    std::iter::from_fn(move || {
        let (start, mut depth) = (lexer.get_offset(), 0_usize);
        loop {
            let token = lexer.next()?;
            match token {
                Token::Symbol(b'(') => depth += 1,
                Token::Symbol(b')') => depth = depth.checked_sub(1)?,
                Token::Symbol(b';') => return None,
                _ => {}
            }
            if depth == 0 {
                return Some((token, start..lexer.get_offset()));
            }
        }
    })
}

/// Returns `None` unless the name and `is_local` are constants or parameters.
fn parse_setting_call(lexer: Lexer) -> Option<[Argument; 2]> {
    let tokens = list_outer_tokens(lexer.limit_token_count(MAX_ARGUMENT_TOKEN_COUNT))
        .map(|(token, _)| token);
    let tokens = Vec::from_iter(tokens);
    let arguments = Vec::from_iter(tokens.split(|token| *token == Token::Symbol(b',')));
    let parse_argument = |tokens: &[Token]| match *strip_cast(tokens) {
        [Token::Literal(text) | Token::Word(text)] if text.len() <= MAX_NAME_BYTES => {
            Some(Argument::Constant(String::from_utf8_lossy(text).into()))
        }
        [Token::Symbol(b'$'), Token::Word(number)] => {
            let number: usize = str::from_utf8(number).ok()?.parse().ok()?;
            Some(Argument::Parameter(number.checked_sub(1)?))
        }
        _ => None,
    };
    match arguments[..] {
        [name, _, is_local] => Some([parse_argument(name)?, parse_argument(is_local)?]),
        _ => None,
    }
}

/// Returns the tokens before a final cast to a type of one word.
fn strip_cast<'a, 'b>(tokens: &'a [Token<'b>]) -> &'a [Token<'b>] {
    match tokens {
        [
            operand @ ..,
            Token::Symbol(b':'),
            Token::Symbol(b':'),
            Token::Word(_),
        ] => operand,
        _ => tokens,
    }
}

/// Recognizes the statements that name one table, without a join.
fn parse_target(text: &[u8], has_locking_clause: bool) -> Option<Target> {
    const END_KEYWORDS: [&str; 9] = [
        "returning",
        "group",
        "having",
        "window",
        "order",
        "limit",
        "offset",
        "fetch",
        "for",
    ];
    let mut tokens = list_outer_tokens(Lexer::new(text)).peekable();
    let verb = convert_token(tokens.next()?.0);
    match verb.as_str() {
        "update" => {}
        "insert" | "delete" => _ = tokens.next()?,
        "select" => _ = tokens.find(|(token, _)| token.is_keyword("from"))?,
        _ => return None,
    }
    let table_start = tokens.peek()?.1.start;
    tokens.next_if(|(token, _)| token.is_keyword("only"));
    let is_name = |(token, _): &(Token, Range<usize>)| {
        matches!(token, Token::Word(_) | Token::QuotedIdentifier(_))
            && !is_any_keyword(*token, &END_KEYWORDS)
            && !is_any_keyword(*token, &["set", "where"])
    };
    let mut name = tokens.next_if(is_name)?.1;
    while (tokens.next_if(|(token, _)| *token == Token::Symbol(b'.'))).is_some() {
        name.end = tokens.next_if(is_name)?.1.end;
    }
    if verb == "insert" {
        let rows = match tokens.any(|(token, _)| token.is_keyword("conflict")) {
            true => TargetRows::Upserted,
            false => TargetRows::Inserted,
        };
        return Some(Target { name, rows });
    }
    tokens.next_if(|(token, _)| token.is_keyword("as"));
    let table = table_start
        ..tokens
            .next_if(is_name)
            .map_or(name.end, |alias| alias.1.end);
    let mut clauses = tokens.take_while(|(token, _)| !is_any_keyword(*token, &END_KEYWORDS));
    let mut condition = table.end..table.end;
    while let Some((token, range)) = clauses.next() {
        if token.is_keyword("where") {
            condition = range.start..clauses.last()?.1.end;
            break;
        } else if verb != "update" || token.is_keyword("from") {
            return None;
        }
    }
    // A subquery can have a locking clause of its own.
    let locks_subquery = |range: Range<usize>| {
        Lexer::new(&text[range]).any(|token| is_any_keyword(token, &["update", "share"]))
    };
    if has_locking_clause && locks_subquery(0..condition.end) {
        return None;
    }
    let rows = TargetRows::Selected([table, condition]);
    Some(Target { name, rows })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_are_known_only_for_statements_on_one_table() {
        for (text, expected) in [
            (
                "UPDATE t SET a = (SELECT 1 FROM u) WHERE (b = $1) RETURNING a;",
                Some("t WHERE (b = $1)"),
            ),
            (
                "update only s.\"T\" as x set a = 1",
                Some("only s.\"T\" as x"),
            ),
            (
                "DELETE FROM t x WHERE a IN (1, 2) -- end",
                Some("t x WHERE a IN (1, 2)"),
            ),
            (
                "SELECT a FROM t WHERE b ORDER BY 1 LIMIT 1 FOR NO KEY UPDATE",
                Some("t WHERE b"),
            ),
            ("SELECT a FROM t FOR SHARE", Some("t")),
            ("SELECT a FROM t WHERE b", None),
            ("SELECT a FROM t JOIN u USING (a) FOR UPDATE", None),
            ("SELECT a FROM t, u FOR UPDATE", None),
            (
                "SELECT a FROM t WHERE a IN (SELECT a FROM u FOR UPDATE)",
                None,
            ),
            ("UPDATE t SET a = 1 FROM u WHERE b", None),
            (
                "UPDATE t SET a = 1 WHERE b IN (SELECT b FROM u FOR UPDATE)",
                None,
            ),
            ("DELETE FROM t USING u WHERE b", None),
            ("WITH d AS (DELETE FROM t) UPDATE t SET a = 1", None),
        ] {
            let actual = parse_effects(text.as_bytes())
                .target
                .map(|target| match target.rows {
                    TargetRows::Selected(ranges) => ranges.map(|range| &text[range]).concat(),
                    rows => format!("{rows:?}"),
                });
            assert_eq!(
                actual.as_deref().map(str::trim),
                expected,
                "wrong rows for {text}"
            );
        }
    }

    #[test]
    fn arguments_of_set_config_are_constants_or_parameters() {
        let text = "SELECT set_config('a.b'::text, f(1, 2), $2), set_config('a' || 'b', '', true)";
        let expected = [[Argument::Constant("a.b".into()), Argument::Parameter(1)]];
        assert_eq!(parse_effects(text.as_bytes()).setting_calls, expected);
    }
}
