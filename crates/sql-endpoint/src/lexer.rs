//! Splits SQL text into tokens and statements, by the rules of PostgreSQL's scanner.

use std::ops::Range;

/// PostgreSQL truncates identifiers to this length.
const MAX_NAME_BYTES: usize = 63;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Token<'a> {
    /// A keyword, an unquoted identifier or a number.
    Word(&'a [u8]),
    /// Without its outer quotes.
    QuotedIdentifier(&'a [u8]),
    /// Without its outer quotes.
    Literal(&'a [u8]),
    Symbol(u8),
}

impl Token<'_> {
    pub fn is_keyword(self, keyword: &str) -> bool {
        matches!(self, Self::Word(word) if word.eq_ignore_ascii_case(keyword.as_bytes()))
    }

    /// `name` is in lower case.
    pub fn is_name(self, name: &str) -> bool {
        self.is_keyword(name) || self == Token::QuotedIdentifier(name.as_bytes())
    }
}

/// Folds case as the server does.
pub fn convert_token(token: Token) -> String {
    let decode = |bytes: &[u8]| {
        String::from_utf8_lossy(&bytes[..bytes.len().min(MAX_NAME_BYTES)]).into_owned()
    };
    match token {
        Token::Word(word) => decode(word).to_ascii_lowercase(),
        Token::QuotedIdentifier(name) => decode(name),
        Token::Literal(text) => format!("'{}'", decode(text).to_ascii_lowercase()),
        Token::Symbol(symbol) => char::from(symbol).to_string(),
    }
}

/// An unterminated comment or quotation extends to the end of the text.
#[derive(Clone)]
pub struct Lexer<'a> {
    text: &'a [u8],
    offset: usize,
}

impl<'a> Lexer<'a> {
    pub fn new(text: &'a [u8]) -> Self {
        Self { text, offset: 0 }
    }

    /// Returns the end of the last token.
    pub fn get_offset(&self) -> usize {
        self.offset
    }

    fn get_rest(&self) -> &'a [u8] {
        &self.text[self.offset..]
    }

    fn take_while(&mut self, is_included: impl Fn(u8) -> bool) -> &'a [u8] {
        let rest = self.get_rest();
        let length = rest.iter().position(|byte| !is_included(*byte));
        self.offset += length.unwrap_or(rest.len());
        &rest[..length.unwrap_or(rest.len())]
    }

    /// Returns false if the comment is unterminated.
    fn skip_block_comment(&mut self) -> bool {
        let mut depth = 0_usize;
        loop {
            match self.get_rest() {
                [b'/', b'*', ..] => (depth, self.offset) = (depth + 1, self.offset + 2),
                [b'*', b'/', ..] => (depth, self.offset) = (depth - 1, self.offset + 2),
                [_, ..] => self.offset += 1,
                [] => return false,
            }
            if depth == 0 {
                return true;
            }
        }
    }

    fn take_quoted(&mut self, quote: u8, has_escapes: bool) -> &'a [u8] {
        self.offset += 1;
        let start = self.offset;
        loop {
            match *self.get_rest() {
                [b'\\', _, ..] if has_escapes => self.offset += 2,
                [first, second, ..] if first == quote && second == quote => self.offset += 2,
                [first, ..] if first != quote => self.offset += 1,
                [] => return &self.text[start..],
                _ => {
                    self.offset += 1;
                    return &self.text[start..self.offset - 1];
                }
            }
        }
    }

    /// Returns `None` for a `$` that starts no quotation, as in `$1`.
    fn take_dollar_quoted(&mut self) -> Option<&'a [u8]> {
        let rest = self.get_rest();
        let is_tag_end = |byte: &u8| *byte == b'$' || !is_word_byte(*byte);
        let tag_end = 1 + rest[1..].iter().position(is_tag_end)?;
        if rest[tag_end] != b'$' || rest[1].is_ascii_digit() {
            return None;
        }
        let (tag, body) = rest.split_at(tag_end + 1);
        // A tag contains no `$`, so only one comparison passes over each byte.
        let is_closing = |index: &usize| {
            body[*index] == b'$'
                && body[*index..]
                    .iter()
                    .zip(tag)
                    .take_while(|(a, b)| a == b)
                    .count()
                    == tag.len()
        };
        let length = (0..body.len()).find(is_closing);
        self.offset += length.map_or(rest.len(), |length| length + 2 * tag.len());
        Some(&body[..length.unwrap_or(body.len())])
    }
}

impl<'a> Iterator for Lexer<'a> {
    type Item = Token<'a>;

    fn next(&mut self) -> Option<Token<'a>> {
        loop {
            return Some(match *self.get_rest() {
                [] => return None,
                [first, ..] if first.is_ascii_whitespace() => {
                    self.offset += 1;
                    continue;
                }
                [b'-', b'-', ..] => {
                    self.take_while(|byte| byte != b'\n' && byte != b'\r');
                    continue;
                }
                [b'/', b'*', ..] => match self.skip_block_comment() {
                    true => continue,
                    // The server reports the error.
                    false => Token::Symbol(b'/'),
                },
                [b'\'', ..] => Token::Literal(self.take_quoted(b'\'', false)),
                [b'e' | b'E', b'\'', ..] => {
                    self.offset += 1;
                    Token::Literal(self.take_quoted(b'\'', true))
                }
                [b'"', ..] => Token::QuotedIdentifier(self.take_quoted(b'"', false)),
                [first, ..] if first != b'$' && is_word_byte(first) => {
                    Token::Word(self.take_while(is_word_byte))
                }
                [first, ..] => match (first == b'$').then(|| self.take_dollar_quoted()).flatten() {
                    Some(body) => Token::Literal(body),
                    None => {
                        self.offset += 1;
                        Token::Symbol(first)
                    }
                },
            });
        }
    }
}

fn is_word_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'$' | 0x80..)
}

/// Returns the ranges of the statements in `text` that have a token, without their semicolons.
pub fn split_statements(text: &[u8]) -> impl Iterator<Item = Range<usize>> {
    let mut lexer = Lexer::new(text);
    std::iter::from_fn(move || {
        let (mut start, mut previous) = (lexer.offset, None::<Token>);
        // A rule's actions are in parentheses, and a function's body in BEGIN ATOMIC ... END.
        let (mut parenthesis_depth, mut body_depth) = (0_usize, 0_usize);
        while let Some(token) = lexer.next() {
            match token {
                Token::Symbol(b';') if parenthesis_depth == 0 && body_depth == 0 => {
                    if previous.is_some() {
                        return Some(start..lexer.offset - 1);
                    }
                    start = lexer.offset;
                    continue;
                }
                Token::Symbol(b'(') => parenthesis_depth += 1,
                Token::Symbol(b')') => parenthesis_depth = parenthesis_depth.saturating_sub(1),
                _ if token.is_keyword("atomic")
                    && previous.is_some_and(|word| word.is_keyword("begin")) =>
                {
                    body_depth += 1
                }
                _ if body_depth > 0 && token.is_keyword("case") => body_depth += 1,
                _ if body_depth > 0 && token.is_keyword("end") => body_depth -= 1,
                _ => {}
            }
            previous = Some(token);
        }
        previous.map(|_| start..text.len())
    })
}

#[cfg(test)]
mod tests {
    use clonesafe_test_support::create_proptest_config;
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::select;

    use super::*;

    const STATEMENTS: [&str; 10] = [
        "SELECT 1",
        "SELECT ';', 'it''s; \\'",
        "SELECT E'\\'; COMMIT', e'\\\\'",
        "SELECT \"a;\"\"b\" -- ; COMMIT\n",
        "/* ; /* ; */ ; */ END",
        "SELECT $$;$$, $a$ $$; $b$ $a$, $1, a$b$",
        "CREATE RULE r AS ON INSERT TO t DO (SELECT 1; SELECT 2)",
        "CREATE FUNCTION f() RETURNS int BEGIN ATOMIC SELECT CASE WHEN true THEN 1 END; SELECT 2; END",
        "SELECT date'\\'",
        "BEGIN",
    ];

    proptest! {
        #![proptest_config(create_proptest_config(256))]

        #[test]
        fn joined_statements_are_split_again(
            expected in vec(select(&STATEMENTS[..]), 0..8),
            separator in select(&[";", ";;", "; /* ; */ ;"][..]),
        ) {
            let text = expected.join(separator);
            let actual: Vec<_> = split_statements(text.as_bytes()).map(|range| &text[range]).collect();
            prop_assert_eq!(actual, expected);
        }

        #[test]
        fn any_text_gives_ordered_ranges(text in "[;'\"$/*\\\\ eE1(\n-]{0,40}") {
            let mut end = 0;
            for range in split_statements(text.as_bytes()) {
                prop_assert!(end <= range.start && range.start < range.end && range.end <= text.len());
                end = range.end;
                crate::command::parse_command(text[range].as_bytes());
            }
        }
    }
}
