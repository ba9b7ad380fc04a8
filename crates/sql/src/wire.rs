//! The messages of PostgreSQL's protocol that a backend's client writes and reads.

use bytes::{BufMut, BytesMut};
use clonesafe_protocol::postgres::{HEADER_BYTES, write_message};
use clonesafe_protocol::rpc::SqlStatement;

/// Appends the messages for `statement`. They use the unnamed statement, which SQL can neither list
/// nor replace, and which a schema change cannot outdate.
pub(crate) fn write_statement(output: &mut BytesMut, statement: &SqlStatement) {
    for name in &statement.closed_portal_names {
        write_message(output, b'C', &[b"P", name, b"\0"]);
    }
    let portal_name = &statement.portal_name;
    if !statement.is_continued {
        write_parse(output, &statement.text, &statement.parameter_types);
        if statement.binding.is_empty() {
            return write_message(output, b'D', &[b"S\0"]);
        }
        write_message(output, b'B', &[portal_name, b"\0\0", &statement.binding]);
    }
    write_message(output, b'D', &[b"P", portal_name, b"\0"]);
    if statement.is_executed {
        write_message(
            output,
            b'E',
            &[portal_name, b"\0", &statement.max_row_count.to_be_bytes()],
        );
    }
}

pub(crate) fn write_parse(output: &mut BytesMut, text: &[u8], parameter_types: &[u32]) {
    let mut types = Vec::new();
    // The server rejects a message whose count is wrong.
    types.put_u16(u16::try_from(parameter_types.len()).unwrap_or(u16::MAX));
    parameter_types.iter().for_each(|oid| types.put_u32(*oid));
    write_message(output, b'P', &[b"\0", text, b"\0", &types]);
}

pub(crate) fn write_query(output: &mut BytesMut, text: &str) {
    write_message(output, b'Q', &[text.as_bytes(), b"\0"]);
}

/// Returns the first column of a DataRow message, as text.
pub(crate) fn read_first_column(message: &[u8]) -> Option<&str> {
    let (length, rest) = message.get(HEADER_BYTES + 2..)?.split_first_chunk()?;
    str::from_utf8(rest.get(..u32::from_be_bytes(*length) as usize)?).ok()
}
