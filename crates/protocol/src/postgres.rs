//! The framing of PostgreSQL's protocol, which both ends of the SQL endpoint use.

use bytes::{BufMut, Bytes, BytesMut};

use crate::rpc::SqlStatement;

/// A message's type and length.
pub const HEADER_BYTES: usize = 5;

/// The largest message from a guest, and the largest result of one statement.
pub const MAX_STATEMENT_BYTES: usize = 16 * 1024 * 1024;

/// A binding without parameters, whose results are text.
pub const EMPTY_BINDING: Bytes = Bytes::from_static(&[0; 6]);

/// The routines of `clonesafe_api` raise this with a message that names a rule of the SQL endpoint, and no value.
pub const REFUSAL_SQLSTATE: &str = "CS002";

/// Appends a message whose body is the concatenation of `parts`.
pub fn write_message(output: &mut BytesMut, tag: u8, parts: &[&[u8]]) {
    let length = 4 + parts.iter().map(|part| part.len()).sum::<usize>();
    output.put_u8(tag);
    output.put_u32(u32::try_from(length).expect("every body is far below 4 GiB"));
    parts.iter().for_each(|part| output.put_slice(part));
}

/// Appends an ErrorResponse or, for the severity `WARNING`, a NoticeResponse.
pub fn write_report(output: &mut BytesMut, severity: &str, code: &str, message: &str) {
    let tag = if severity == "WARNING" { b'N' } else { b'E' };
    let message = message.replace('\0', "");
    let fields = format!("S{severity}\0V{severity}\0C{code}\0M{message}\0\0");
    write_message(output, tag, &[fields.as_bytes()]);
}

/// Returns the size of the message that starts `input`, header included, once its header is there.
pub fn get_message_size(input: &[u8]) -> Option<usize> {
    let length = u32::from_be_bytes(*input.get(1..)?.first_chunk()?);
    Some((1 + length as usize).max(HEADER_BYTES))
}

/// Splits `input` into its complete messages.
pub fn split_messages(mut input: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let message;
        (message, input) = input.split_at_checked(get_message_size(input)?)?;
        Some(message)
    })
}

/// Returns a statement that executes `text`, which has no parameters.
pub fn create_command(text: impl Into<Bytes>) -> SqlStatement {
    SqlStatement {
        text: text.into(),
        binding: EMPTY_BINDING,
        is_executed: true,
        ..SqlStatement::default()
    }
}

/// Returns whether `code` is a connection exception, rollback, lack of resources, lock timeout,
/// operator intervention, system error or internal error.
pub fn is_transient_sqlstate(code: &str) -> bool {
    let prefixes = ["08", "40", "53", "55P03", "57", "58", "XX"];
    prefixes.iter().any(|prefix| code.starts_with(prefix))
}
