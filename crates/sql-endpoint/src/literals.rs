//! Values in the endpoint's own statements, which run under any of a function's settings.

use clonesafe_protocol::postgres::{HEADER_BYTES, split_messages};

/// Returns an expression in ASCII, which `client_encoding` and `standard_conforming_strings` leave alone.
pub(crate) fn quote_text(text: &str) -> String {
    let digits = hex::encode(text);
    format!("pg_catalog.convert_from(pg_catalog.decode('{digits}', 'hex'), 'UTF8')")
}

/// Returns the value of each row in `output`, a result with one text column. NULL is empty.
pub(crate) fn list_values(output: &[u8]) -> impl Iterator<Item = &str> {
    let rows = split_messages(output).filter(|message| message[0] == b'D');
    rows.filter_map(|row| str::from_utf8(row.get(HEADER_BYTES + 6..)?).ok())
}
