//! Measures a statement's message while the client library encodes it.

use std::error::Error;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::BytesMut;
use tokio_postgres::types::{Format, IsNull, ToSql, Type, to_sql_checked};

#[derive(Debug)]
pub(crate) struct MeasuredParameter<'a> {
    pub(crate) value: &'a (dyn ToSql + Sync),
    /// Receives the message's size up to the end of `value`.
    pub(crate) message_bytes: &'a AtomicUsize,
}

impl ToSql for MeasuredParameter<'_> {
    fn to_sql(
        &self,
        value_type: &Type,
        message: &mut BytesMut,
    ) -> Result<IsNull, Box<dyn Error + Sync + Send>> {
        let result = self.value.to_sql_checked(value_type, message);
        self.message_bytes.store(message.len(), Relaxed);
        result
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    fn encode_format(&self, value_type: &Type) -> Format {
        self.value.encode_format(value_type)
    }

    to_sql_checked!();
}
