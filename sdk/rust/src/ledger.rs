//! The ledger client.

use serde::Serialize;

use crate::connection::{Connection, Request};
use crate::json::encode_json;
use crate::staging::stage_document;
use crate::{Context, SdkError, pool};

/// Stages ledger entries over a pool of connections to the host. Safe to store in the image and to
/// use from several threads.
///
/// After a restore the pool drops the image's connections and starts with the one that the host
/// supplies. It opens more when threads need them at the same time.
#[derive(Clone, Debug)]
pub struct Ledger(());

impl Ledger {
    /// Opens and checks `connection_count` connections.
    pub fn connect(connection_count: usize) -> Result<Self, SdkError> {
        let mut connections = Vec::new();
        connections.resize_with(connection_count, Connection::default);
        for connection in &mut connections {
            connection.send_request(&Request::create_get("/clonesafe/v1/ping"))?;
        }
        pool::replace_connections(connections);
        Ok(Self(()))
    }

    /// Appends `entries` to those of the running invocation. They commit together with the
    /// handler's response, exactly once for each request ID, or not at all if the handler fails.
    pub fn stage_entries<T: Serialize>(
        &self,
        context: &Context,
        entries: &[T],
    ) -> Result<(), SdkError> {
        let body = encode_json(entries).map_err(SdkError::InvalidEntries)?;
        stage_document(context, "entries", &body)
    }
}
