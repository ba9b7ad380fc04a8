//! `DECLARE ... WITH HOLD`. A server computes all rows of such a cursor when its block commits. The
//! release of a savepoint does not, so the endpoint declares a cursor that stores its rows, and reads it once.

use std::ops::Range;

use bytes::Bytes;

use crate::lexer::{Lexer, convert_token};

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct HeldCursor {
    pub(crate) name: String,
    /// The ranges are in the statement's text.
    name_range: Range<usize>,
    is_binary: bool,
    query_range: Range<usize>,
}

impl HeldCursor {
    /// `text` ends with a `DECLARE` statement, without its semicolon. Returns `None` unless that has `WITH HOLD`.
    pub(crate) fn parse(text: &[u8]) -> Option<Self> {
        let mut lexer = Lexer::new(text);
        lexer.find(|token| token.is_keyword("declare"))?;
        let name_start = lexer.get_offset();
        let name = convert_token(lexer.next()?);
        let name_range = name_start..lexer.get_offset();
        let (mut is_binary, mut is_held) = (false, false);
        for token in lexer.by_ref().take_while(|token| !token.is_keyword("for")) {
            is_binary |= token.is_keyword("binary");
            is_held |= token.is_keyword("with");
        }
        is_held.then(|| Self {
            name,
            name_range,
            is_binary,
            query_range: lexer.get_offset()..text.len(),
        })
    }

    /// Returns the statements that replace `text`. The first one has its parameters and its result.
    pub(crate) fn rewrite_statement(&self, text: &[u8]) -> [Bytes; 3] {
        let format: &[u8] = if self.is_binary { b" BINARY" } else { b"" };
        let options = b" SCROLL CURSOR WITH HOLD FOR WITH clonesafe_held_rows AS MATERIALIZED (";
        let (name, query) = (
            &text[self.name_range.clone()],
            &text[self.query_range.clone()],
        );
        [
            [
                b"DECLARE ",
                name,
                format,
                options,
                query,
                b"\n) TABLE clonesafe_held_rows",
            ]
            .concat(),
            [b"MOVE ALL IN ", name].concat(),
            [b"MOVE ABSOLUTE 0 IN ", name].concat(),
        ]
        .map(Bytes::from)
    }
}
