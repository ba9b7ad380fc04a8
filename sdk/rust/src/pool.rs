//! The idle connections to the host, which the invocation loop and the ledger client share.

use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::SdkError;
use crate::connection::{Connection, Request, Response};
use crate::identity::Epoch;

static IDLE_CONNECTIONS: Mutex<Vec<(Epoch, Connection)>> = Mutex::new(Vec::new());

/// Sends `request` on a connection of the current epoch.
pub(crate) fn call_host(request: &Request<'_>) -> Result<Response, SdkError> {
    loop {
        let epoch = Epoch::observe();
        match use_connection(epoch, |connection| connection.send_request(request)) {
            // The checkpoint interrupted the call, and the restore reset its connection.
            Err(SdkError::Connection(_)) if epoch != Epoch::observe() => {}
            result => return result,
        }
    }
}

/// Sends a `request` that the host does not answer.
pub(crate) fn notify_host(request: &Request<'_>) -> Result<(), SdkError> {
    use_connection(Epoch::observe(), |connection| {
        connection.send_notification(request)
    })
}

fn use_connection<T>(epoch: Epoch, operation: impl FnOnce(&mut Connection) -> T) -> T {
    let mut connection = take_connection(epoch);
    let output = operation(&mut connection);
    lock_connections().push((epoch, connection));
    output
}

/// Removes a connection from the pool, and closes the stale ones that it passes.
pub(crate) fn take_connection(epoch: Epoch) -> Connection {
    let mut connections = lock_connections();
    std::iter::from_fn(|| connections.pop())
        .find(|(connection_epoch, _)| *connection_epoch == epoch)
        .map(|(_, connection)| connection)
        .unwrap_or_default()
}

/// Makes `connections` the whole pool, and closes all others.
pub(crate) fn replace_connections(connections: impl IntoIterator<Item = Connection>) {
    let epoch = Epoch::observe();
    let mut idle_connections = lock_connections();
    idle_connections.clear();
    idle_connections.extend((connections.into_iter()).map(|connection| (epoch, connection)));
}

fn lock_connections() -> MutexGuard<'static, Vec<(Epoch, Connection)>> {
    IDLE_CONNECTIONS
        .lock()
        .unwrap_or_else(PoisonError::into_inner)
}
