//! The statements that authorize a transaction's commit.

use std::io;

use bytes::{BufMut, BytesMut};
use clonesafe_database::Parameters;
use clonesafe_faults::is_injected;
use clonesafe_protocol::postgres::create_command;
use clonesafe_protocol::rpc::SqlStatement;
use tokio_postgres::types::{IsNull, ToSql, Type};

/// These settings could misread the authorization's arguments, log its secret or interrupt it. The
/// function's deferred triggers must see all others.
const RESET_COMMANDS: [&str; 4] = [
    "SET LOCAL statement_timeout TO DEFAULT",
    "SET LOCAL client_encoding TO DEFAULT",
    "SET LOCAL debug_print_plan TO DEFAULT",
    "SET LOCAL log_parameter_max_length_on_error TO DEFAULT",
];

/// The types of the fields of `clonesafe_api.commit_item`.
const FIELD_TYPES: [Type; 25] = [
    Type::INT8_ARRAY,
    Type::TEXT_ARRAY,
    Type::INT4_ARRAY,
    Type::INT8_ARRAY,
    Type::INT8_ARRAY,
    Type::INT8_ARRAY,
    Type::TEXT_ARRAY,
    Type::TEXT_ARRAY,
    Type::INT8_ARRAY,
    Type::BOOL_ARRAY,
    Type::INT4_ARRAY,
    Type::BYTEA_ARRAY,
    Type::BYTEA_ARRAY,
    Type::INT4_ARRAY,
    Type::INT4_ARRAY,
    Type::TEXT_ARRAY,
    Type::INT8_ARRAY,
    Type::BYTEA_ARRAY,
    Type::INT4_ARRAY,
    Type::UUID_ARRAY,
    Type::TEXT_ARRAY,
    Type::INT8,
    Type::UUID,
    Type::INT4_ARRAY,
    Type::INT8_ARRAY,
];

/// `arguments` are the item's fields after `marker`. Those that it leaves out are NULL.
pub(crate) fn create_authorization(
    secret: &[u8],
    marker: &[i64],
    arguments: &Parameters,
) -> io::Result<Vec<SqlStatement>> {
    let values = arguments.iter().map(|value| &**value as &dyn ToSql);
    let mut values = [&marker as &dyn ToSql].into_iter().chain(values);
    // Two parameters in the binary format.
    let mut binding = BytesMut::from(&[0, 1, 0, 1, 0, 2][..]);
    write_value(&mut binding, |output| {
        output.put_slice(secret);
        Ok(IsNull::No)
    })?;
    write_value(&mut binding, |output| {
        output.put_u32(FIELD_TYPES.len().try_into().map_err(io::Error::other)?);
        for field_type in &FIELD_TYPES {
            output.put_u32(field_type.oid());
            write_value(output, |output| match values.next() {
                Some(value) => (value.to_sql_checked(field_type, output)).map_err(io::Error::other),
                None => Ok(IsNull::Yes),
            })?;
        }
        Ok(IsNull::No)
    })?;
    binding.put_u16(0);
    let mut statements = match is_injected("reset_sql_before_commit") {
        true => vec![create_command("RESET ALL")],
        false => RESET_COMMANDS.map(create_command).to_vec(),
    };
    statements.push(SqlStatement {
        binding: binding.freeze(),
        ..create_command("CALL clonesafe_api.authorize_transaction($1, $2)")
    });
    Ok(statements)
}

/// Appends what `encode` writes, after its length.
fn write_value(
    output: &mut BytesMut,
    encode: impl FnOnce(&mut BytesMut) -> io::Result<IsNull>,
) -> io::Result<()> {
    output.put_i32(-1);
    let start = output.len();
    if let IsNull::No = encode(output)? {
        let length = i32::try_from(output.len() - start).map_err(io::Error::other)?;
        output[start - size_of::<i32>()..start].copy_from_slice(&length.to_be_bytes());
    }
    Ok(())
}
