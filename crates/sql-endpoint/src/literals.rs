//! Values in the endpoint's own statements, which run under any of a function's settings.

use clonesafe_protocol::postgres::{HEADER_BYTES, split_messages};

/// Returns an expression in ASCII, which `client_encoding` and `standard_conforming_strings` leave alone.
pub(crate) fn quote_text(text: &str) -> String {
    quote_hex(&hex::encode(text))
}

/// Like [`quote_text`], for the hexadecimal `digits` of a text.
pub(crate) fn quote_hex(digits: &str) -> String {
    format!("pg_catalog.convert_from(pg_catalog.decode('{digits}', 'hex'), 'UTF8')")
}

pub(crate) fn quote_texts(texts: impl IntoIterator<Item = impl AsRef<str>>) -> String {
    let elements = texts.into_iter().map(|text| quote_text(text.as_ref()));
    format!(
        "ARRAY[{}]::pg_catalog.text[]",
        Vec::from_iter(elements).join(", ")
    )
}

/// Returns an array of OIDs or of transaction IDs.
pub(crate) fn format_ids<'a>(ids: impl IntoIterator<Item = &'a u32>) -> String {
    let ids = Vec::from_iter(ids.into_iter().map(u32::to_string));
    format!("'{{{}}}'", ids.join(","))
}

/// Returns the value of each row in `output`, a result with one text column. NULL is empty.
pub(crate) fn list_values(output: &[u8]) -> impl Iterator<Item = &str> {
    let rows = split_messages(output).filter(|message| message[0] == b'D');
    rows.filter_map(|row| str::from_utf8(row.get(HEADER_BYTES + 6..)?).ok())
}
