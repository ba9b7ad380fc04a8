//! Finds the calls of `set_config` in a statement. PostgreSQL reports neither the name of a custom
//! setting nor the scope of a value, so a connection can keep only a value whose call shows both.

use crate::lexer::{Lexer, Token, convert_token};

/// A statement with more calls is refused.
const MAX_CALL_COUNT: usize = 512;
/// One more than a parameter with a cast has.
const MAX_ARGUMENT_TOKEN_COUNT: usize = 6;
pub(crate) const MAX_CONSTANT_BYTES: usize = 255;

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Argument {
    Constant(String),
    Null,
    /// Its index, from 0.
    Parameter(usize),
    Expression,
}

/// The name, the value and `is_local`.
pub(crate) type Call = [Argument; 3];

#[derive(Debug, PartialEq)]
pub(crate) enum Calls {
    None,
    /// The statement is a `SELECT` of only these and of `current_setting` calls, so each runs once, and in this order.
    Plain(Vec<Call>),
    /// Each call's value ends with the block.
    Local,
    /// A call can set a session value that the endpoint cannot follow.
    Untraceable,
}

pub(crate) fn find_calls(text: &[u8]) -> Calls {
    let (mut tokens, mut calls) = (Lexer::new(text).peekable(), Vec::new());
    let mut is_plain = true;
    while let Some(token) = tokens.next() {
        if token.is_name("set_config") && tokens.next_if_eq(&Token::Symbol(b'(')).is_some() {
            match parse_arguments(&mut tokens).filter(|_| calls.len() < MAX_CALL_COUNT) {
                Some(call) => calls.push(call),
                None => return Calls::Untraceable,
            }
        } else if is_plain && token.is_name("current_setting") {
            // asyncpg reads the previous value of `jit` in the statement that changes it.
            is_plain = tokens.next_if_eq(&Token::Symbol(b'(')).is_some()
                && tokens
                    .next_if(|token| matches!(token, Token::Literal(_)))
                    .is_some()
                && (tokens.next_if_eq(&Token::Symbol(b',')).is_none()
                    || tokens.next_if(|token| token.is_keyword("true")).is_some())
                && tokens.next_if_eq(&Token::Symbol(b')')).is_some();
        } else if is_plain && token.is_keyword("as") {
            tokens.next();
        } else {
            is_plain &= token.is_keyword("select")
                || token.is_name("pg_catalog")
                || matches!(token, Token::Symbol(b'.' | b',' | b';'));
        }
    }
    let is_traceable = |[name, _, is_local]: &Call| {
        *name != Argument::Expression && *is_local != Argument::Expression
    };
    let is_local = |[_, _, is_local]: &Call| matches!(is_local, Argument::Constant(text) if parse_boolean(text) == Some(true));
    if calls.is_empty() {
        Calls::None
    } else if is_plain && calls.iter().all(is_traceable) {
        Calls::Plain(calls)
    } else if calls.iter().all(is_local) {
        Calls::Local
    } else {
        Calls::Untraceable
    }
}

/// Accepts the text format in lower case, and the binary format.
pub(crate) fn parse_boolean(text: &str) -> Option<bool> {
    match text {
        "true" | "t" | "on" | "yes" | "y" | "1" | "\u{1}" => Some(true),
        "false" | "f" | "off" | "no" | "n" | "0" | "\0" => Some(false),
        _ => None,
    }
}

/// Consumes `tokens` up to the call's closing parenthesis. Returns `None` for a nested call.
fn parse_arguments<'a>(tokens: impl Iterator<Item = Token<'a>>) -> Option<Call> {
    let (mut arguments, mut argument_tokens, mut depth) = (Vec::new(), Vec::new(), 0_usize);
    for token in tokens.take_while(|token| !token.is_name("set_config")) {
        match token {
            Token::Symbol(symbol @ (b',' | b')')) if depth == 0 => {
                arguments.push(parse_argument(&std::mem::take(&mut argument_tokens)));
                if symbol == b')' || arguments.len() > 3 {
                    return arguments.try_into().ok();
                }
                continue;
            }
            Token::Symbol(b'(' | b'[') => depth += 1,
            Token::Symbol(b')' | b']') => depth = depth.checked_sub(1)?,
            _ => {}
        }
        if argument_tokens.len() < MAX_ARGUMENT_TOKEN_COUNT {
            argument_tokens.push(token);
        }
    }
    None
}

fn parse_argument(tokens: &[Token]) -> Argument {
    const CAST: [Token; 2] = [Token::Symbol(b':'); 2];
    const LOSSLESS_TYPES: [&str; 4] = ["text", "varchar", "bool", "boolean"];
    let is_unescaped = |byte: &u8| byte.is_ascii_alphanumeric() || b"._$".contains(byte);
    match *tokens {
        [ref operand @ .., first, second, name]
            if [first, second] == CAST
                && tokens.len() < MAX_ARGUMENT_TOKEN_COUNT
                && LOSSLESS_TYPES.iter().any(|known| name.is_keyword(known)) =>
        {
            parse_argument(operand)
        }
        [token] if token.is_keyword("null") => Argument::Null,
        [token] if token.is_keyword("true") || token.is_keyword("false") => {
            Argument::Constant(convert_token(token))
        }
        [Token::Literal(text)]
            if text.len() <= MAX_CONSTANT_BYTES && text.iter().all(is_unescaped) =>
        {
            Argument::Constant(String::from_utf8_lossy(text).to_ascii_lowercase())
        }
        [Token::Symbol(b'$'), number] => (convert_token(number).parse::<usize>().ok())
            .and_then(|number| number.checked_sub(1))
            .map_or(Argument::Expression, Argument::Parameter),
        _ => Argument::Expression,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn session_value_needs_a_plain_call() {
        let create_constant = |text: &str| Argument::Constant(text.to_owned());
        let plain_calls = vec![
            [
                create_constant("a.b"),
                Argument::Expression,
                Argument::Parameter(1),
            ],
            [
                Argument::Parameter(0),
                Argument::Null,
                create_constant("false"),
            ],
        ];
        for (text, expected) in [
            ("SELECT 'set_config(', set_config FROM t", Calls::None),
            (
                "SELECT set_config('A.b'::text, f(1, ARRAY[2, 3]), $2::BOOLEAN) AS x, pg_catalog.\"set_config\"($1, NULL, FALSE);",
                Calls::Plain(plain_calls),
            ),
            ("SELECT set_config('a.' || b, '', true)", Calls::Local),
            ("UPDATE t SET a = set_config('a.b', '', 't')", Calls::Local),
            (
                "SELECT set_config('a.' || b, '', false)",
                Calls::Untraceable,
            ),
            (
                "SELECT set_config(E'a.\\x62', '', false)",
                Calls::Untraceable,
            ),
            (
                "SELECT set_config('a.b', '', false) WHERE c",
                Calls::Untraceable,
            ),
            ("SELECT set_config('a.b', '', t) FROM t", Calls::Untraceable),
            (
                "SELECT set_config('a.b', '', $1::bool AND c)",
                Calls::Untraceable,
            ),
            (
                "SELECT set_config('a.b', set_config('a.c', '', false), true)",
                Calls::Untraceable,
            ),
        ] {
            assert_eq!(find_calls(text.as_bytes()), expected, "{text}");
        }
    }
}
