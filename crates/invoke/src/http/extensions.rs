//! The extensions that the HTTP server adds to every request.

use std::net::IpAddr;

use tokio::time::Instant;

#[derive(Clone, Copy)]
pub struct PeerAddress(pub IpAddr);

/// When the kernel received the request, less any TLS handshake that it has
/// waited for. A gateway that is short of CPU time reads it much later.
#[derive(Clone, Copy)]
pub struct ReceiptTime(pub Instant);

/// The request's receipt time, less the age that its client reports.
#[derive(Clone, Copy)]
pub struct CommandStart(pub Instant);
