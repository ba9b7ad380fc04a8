//! What the host gives to a guest and gets from it.

use std::fmt;
use std::os::fd::OwnedFd;

use clonesafe_sandbox::{
    Context, ExitStatus, ExtraListeners, HandshakeSocket, LimitViolation, SystemError,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::net::TcpListener;
use tokio::net::unix::pipe;

#[derive(Debug, Clone)]
pub struct WorkerIdentity {
    pub generation: u64,
    pub worker_id: String,
}

/// All belong to one generation. The slot is not reused while a listener is open.
pub struct GuestEndpoints {
    /// The Runtime API's address inside the sandbox.
    pub listener: TcpListener,
    /// One for each of the image's `extra_addresses`, in that order.
    pub extra_listeners: Vec<TcpListener>,
    /// Set if any of them is outbound.
    pub handshake_socket: Option<AsyncFd<HandshakeSocket>>,
    /// The host's ends of the connections that replace those saved at the checkpoint, in that order.
    pub replaced_connections: Vec<std::net::TcpStream>,
    /// stdout and stderr.
    pub output: pipe::Receiver,
}

impl GuestEndpoints {
    /// All descriptors must be non-blocking.
    pub(crate) fn register(
        listener: std::net::TcpListener,
        extra_listeners: ExtraListeners,
        output: OwnedFd,
    ) -> Result<Self, SystemError> {
        #[expect(deprecated, reason = "a socket owns one descriptor for its whole life")]
        let handshake_socket = (extra_listeners.handshake_socket)
            .map(|socket| AsyncFd::with_interest(socket, Interest::READABLE))
            .transpose();
        let extra_listeners: std::io::Result<_> = extra_listeners
            .listeners
            .into_iter()
            .map(TcpListener::from_std)
            .collect();
        Ok(Self {
            listener: TcpListener::from_std(listener).context("register the listener")?,
            extra_listeners: extra_listeners.context("register an extra listener")?,
            handshake_socket: handshake_socket.context("register the handshake socket")?,
            replaced_connections: Vec::new(),
            output: pipe::Receiver::from_owned_fd_unchecked(output)
                .context("register the output")?,
        })
    }
}

/// Displays as a predicate, such as "exited with code 1".
#[derive(Debug, Clone)]
pub enum ExitReason {
    Exited(ExitStatus),
    ExceededLimit(LimitViolation),
    /// The command could not be executed, or the slot itself was killed.
    SandboxFailed(String),
}

impl fmt::Display for ExitReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Exited(ExitStatus::Code(code)) => write!(formatter, "exited with code {code}"),
            Self::Exited(ExitStatus::Signal(signal)) => {
                write!(formatter, "was killed by signal {signal}")
            }
            Self::ExceededLimit(limit) => write!(formatter, "was killed for exceeding {limit}"),
            Self::SandboxFailed(cause) => write!(formatter, "failed ({cause})"),
        }
    }
}
