//! Decides at the checkpoint which of the initializer's connections are idle.
//!
//! The guest is stopped, but its last bytes may still be in a socket or in execution. So the
//! collector ends the guest's stream. The endpoint reaches that end after it has answered
//! everything before it, and its state then is the one that the guest's driver expects.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use clonesafe_faults::is_injected;
use clonesafe_protocol::postgres::split_messages;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::endpoint::{ENDPOINT_ADDRESS, WorkerState};
use crate::image_sessions::{ImageSessions, SavedSession};

/// A connection whose statement runs for this long after the checkpoint is not idle.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(5);
/// A new socket's buffer accepts this many bytes without blocking.
const MAX_UNREAD_BYTES: usize = 4096;

/// The connections whose sessions a collector waits for, by the client's address.
pub(crate) type SessionRequests = Mutex<HashMap<SocketAddr, oneshot::Sender<SavedSession>>>;

pub struct SessionCollector {
    worker: Arc<WorkerState>,
    sessions: Mutex<Vec<SavedSession>>,
}

impl SessionCollector {
    pub(crate) fn new(worker: Arc<WorkerState>) -> Self {
        let sessions = Mutex::default();
        Self { worker, sessions }
    }

    /// Saves the session of `guest_end`, a socket of the stopped guest, and returns the bytes that
    /// the guest has not read. Returns `None` unless it is an idle connection to this endpoint.
    pub async fn save_session(&self, guest_end: std::net::TcpStream) -> Option<Vec<u8>> {
        if convert_mapped_address(guest_end.peer_addr())? != ENDPOINT_ADDRESS.into() {
            return None;
        }
        let client_address = convert_mapped_address(guest_end.local_addr())?;
        let (sender, mut receiver) = oneshot::channel();
        (self.worker.session_requests.lock()).insert(client_address, sender);
        let unread_bytes = timeout(COMPLETION_TIMEOUT, read_to_end(guest_end))
            .await
            .ok()??;
        // The endpoint sends an idle session before it closes the connection.
        let session = receiver.try_recv().ok()?;
        if !can_be_replayed(&unread_bytes) && !is_injected("replace_busy_connections") {
            return None;
        }
        self.sessions.lock().push(session);
        Some(unread_bytes)
    }

    /// Returns the sessions in the order in which they were saved.
    pub fn take_sessions(&self) -> ImageSessions {
        ImageSessions(Arc::new(std::mem::take(&mut self.sessions.lock())))
    }
}

/// Returns whether `unread_bytes` are whole messages without rows. Asynchronous drivers leave the
/// response to a Close, ROLLBACK or ping unread. A row, however, would reach every worker as if the
/// database had produced it after the resume.
fn can_be_replayed(unread_bytes: &[u8]) -> bool {
    let messages =
        split_messages(unread_bytes).filter(|message| !matches!(message[0], b'D' | b'd'));
    messages.map(<[u8]>::len).sum::<usize>() == unread_bytes.len()
}

/// An IPv6 socket shows the addresses of an IPv4 connection as IPv4-mapped ones.
fn convert_mapped_address(address: io::Result<SocketAddr>) -> Option<SocketAddr> {
    let address = address.ok()?;
    Some(SocketAddr::new(address.ip().to_canonical(), address.port()))
}

/// Shuts down writes on `guest_end`. Returns `None` if it then has over `MAX_UNREAD_BYTES` to read.
async fn read_to_end(guest_end: std::net::TcpStream) -> Option<Vec<u8>> {
    guest_end.set_nonblocking(true).ok()?;
    let (mut stream, mut bytes) = (TcpStream::from_std(guest_end).ok()?, Vec::new());
    stream.shutdown().await.ok()?;
    let mut stream = stream.take(MAX_UNREAD_BYTES as u64 + 1);
    (stream.read_to_end(&mut bytes).await.ok()? <= MAX_UNREAD_BYTES).then_some(bytes)
}
