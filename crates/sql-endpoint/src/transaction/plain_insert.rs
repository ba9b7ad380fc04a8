//! Recognizes an `INSERT ... VALUES` whose only possible results are its row count and an error.

use bytes::{Bytes, BytesMut};
use clonesafe_protocol::postgres::write_message;

use crate::lexer::{Lexer, Token};

/// The words that may precede a parenthesis in a value. Any other could name a routine that
/// changes its session.
const STATELESS_CALLS: [&str; 4] = ["cast", "coalesce", "gen_random_uuid", "now"];

#[derive(Debug, PartialEq)]
pub(super) struct PlainInsert {
    /// As the statement spells it, with its quotes and schema.
    pub(super) table_name: Bytes,
    row_count: usize,
}

impl PlainInsert {
    pub(super) fn parse(text: &[u8]) -> Option<Self> {
        // The end of such a literal depends on `standard_conforming_strings`.
        if text.windows(2).any(|pair| pair == b"\\'") {
            return None;
        }
        let mut tokens = Lexer::new(text).peekable();
        tokens.next_if(|token| token.is_keyword("insert"))?;
        tokens.next_if(|token| token.is_keyword("into"))?;
        let mut name_parts = vec![spell_identifier(tokens.next()?)?];
        while tokens.next_if_eq(&Token::Symbol(b'.')).is_some() {
            name_parts.push(spell_identifier(tokens.next()?)?);
        }
        if tokens.peek() == Some(&Token::Symbol(b'(')) {
            skip_list(&mut tokens)?;
        }
        tokens.next_if(|token| token.is_keyword("values"))?;
        let mut row_count = 0;
        while row_count == 0 || tokens.next_if_eq(&Token::Symbol(b',')).is_some() {
            skip_list(&mut tokens)?;
            row_count += 1;
        }
        let is_complete = tokens.all(|token| token == Token::Symbol(b';'));
        is_complete.then(|| Self {
            table_name: name_parts.join(&b'.').into(),
            row_count,
        })
    }

    /// Returns the server's messages if the statement succeeds: NoData and CommandComplete.
    pub(super) fn predict_output(&self) -> Bytes {
        let (mut output, tag) = (BytesMut::new(), format!("INSERT 0 {}\0", self.row_count));
        write_message(&mut output, b'n', &[]);
        write_message(&mut output, b'C', &[tag.as_bytes()]);
        output.freeze()
    }
}

fn spell_identifier(token: Token) -> Option<Vec<u8>> {
    match token {
        Token::Word(word) => Some(word.to_vec()),
        Token::QuotedIdentifier(name) => Some([b"\"", name, b"\""].concat()),
        _ => None,
    }
}

/// Skips a list in parentheses. Returns `None` if it has a subquery or calls a routine.
fn skip_list<'a>(tokens: &mut impl Iterator<Item = Token<'a>>) -> Option<()> {
    let first = tokens
        .next()
        .filter(|token| *token == Token::Symbol(b'('))?;
    let (mut depth, mut previous) = (1_usize, [first; 2]);
    while depth > 0 {
        let token = tokens.next()?;
        match token {
            Token::Symbol(b'(') if can_precede_parenthesis(previous) => depth += 1,
            Token::Symbol(b')') => depth -= 1,
            Token::Symbol(b'(' | b';') => return None,
            _ if token.is_keyword("select") || token.is_keyword("table") => return None,
            _ => {}
        }
        previous = [previous[1], token];
    }
    Some(())
}

fn can_precede_parenthesis(tokens: [Token; 2]) -> bool {
    match tokens {
        // The second is a type with a modifier, as in `$1::numeric(10, 2)`.
        [_, Token::Symbol(_)] | [Token::Symbol(b':'), _] => true,
        [Token::Symbol(b'.'), _] => false,
        [_, word] => STATELESS_CALLS.iter().any(|name| word.is_keyword(name)),
    }
}

#[cfg(test)]
mod tests {
    use clonesafe_test_support::create_proptest_config;
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::select;

    use super::*;

    const TABLE_NAMES: [&str; 3] = ["payments", "\"a \"\" (b\"", "Shop.\"values\""];
    /// Each with whether it is plain.
    const ROWS: [(&str, bool); 10] = [
        ("($1::UUID, $2::NUMERIC(10, 2), DEFAULT)", true),
        ("('), (', -1.5, ($1 + 2) * 3, $$select$$)", true),
        ("(NOW(), CAST($1 AS text) /* f() */)", true),
        ("('it''s', ARRAY[1, 2], E'\\\\x00'::bytea)", true),
        ("(set_config('a.b', 'c', true))", false),
        ("(own.now())", false),
        ("(\"now\"())", false),
        ("((SELECT name FROM own_view))", false),
        ("((TABLE own_view))", false),
        ("('a\\'), (')')", false),
    ];
    const SUFFIXES: [(&str, bool); 6] = [
        ("", true),
        ("; -- comment", true),
        (" RETURNING id", false),
        (" ON CONFLICT DO NOTHING", false),
        (" LIMIT 0", false),
        ("; COMMIT", false),
    ];

    proptest! {
        #![proptest_config(create_proptest_config(512))]

        #[test]
        fn only_a_statement_with_plain_parts_is_recognized(
            table_name in select(&TABLE_NAMES[..]),
            columns in select(&["", "(a, \"b\")"][..]),
            rows in vec(select(&ROWS[..]), 1..3),
            suffix in select(&SUFFIXES[..]),
        ) {
            let values = Vec::from_iter(rows.iter().map(|row| row.0)).join(", ");
            let text = format!("insert INTO {table_name} {columns} VALUES {values}{}", suffix.0);
            let is_plain = suffix.1 && rows.iter().all(|row| row.1);
            let expected = PlainInsert { table_name: table_name.into(), row_count: rows.len() };
            prop_assert_eq!(PlainInsert::parse(text.as_bytes()), is_plain.then_some(expected));
        }
    }
}
