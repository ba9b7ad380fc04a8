//! The statements that start a transaction which several invocations share.

use bytes::{BufMut, Bytes, BytesMut};
use clonesafe_protocol::postgres::create_command;
use clonesafe_protocol::rpc::SqlStatement;

/// An insert that waits for a row delays the other invocations only for this long.
const LOCK_TIMEOUT_SQL: &str = "SET LOCAL lock_timeout = '100ms'";

/// The statements apply `settings`, and fail if an insert into one of the tables would run code of
/// the function, which could pass state from one invocation to the next.
pub fn list_batch_prologue(settings: &[Bytes], table_names: &[Bytes]) -> Vec<SqlStatement> {
    let create_check = |name: &Bytes| {
        // One parameter in text format, and no result format.
        let mut binding = BytesMut::from(&[0, 0, 0, 1][..]);
        binding.put_u32(u32::try_from(name.len()).unwrap_or(u32::MAX));
        binding.put_slice(name);
        binding.put_u16(0);
        SqlStatement {
            binding: binding.freeze(),
            ..create_command("CALL clonesafe_api.lock_plain_table($1)")
        }
    };
    let settings = settings.iter().cloned().chain([LOCK_TIMEOUT_SQL.into()]);
    let checks = table_names.iter().map(create_check);
    settings.map(create_command).chain(checks).collect()
}
