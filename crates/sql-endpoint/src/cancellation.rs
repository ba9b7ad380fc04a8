//! Cancel keys, and `pg_cancel_backend`. A statement on the backend would run only after the one that
//! it is meant to cancel, so the endpoint treats that call as a CancelRequest.

use crate::binding::Binding;
use crate::invocation_boundary::ConnectionId;

/// The lowest process ID of a connection. Linux assigns none above 2^22.
pub(crate) const FIRST_PID: u64 = 1 << 30;

pub(crate) const SIGNAL_FUNCTIONS: [&str; 2] = ["pg_cancel_backend", "pg_terminate_backend"];
pub(crate) const SIGNAL_MESSAGE: &str = "SQL rule 2: pg_cancel_backend works only as SELECT \
    pg_cancel_backend(pid), with the process ID of a connection's handshake, and pg_terminate_backend \
    is not supported; use the driver's cancel request or statement_timeout";

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum CancelTarget {
    Pid(u64),
    /// The statement's only parameter.
    Parameter,
}

impl CancelTarget {
    /// `words` are the tokens of a whole statement.
    pub(crate) fn parse(words: &[&str]) -> Option<Self> {
        let (["select", "pg_catalog", ".", call @ ..] | ["select", call @ ..]) = words else {
            return None;
        };
        let ["pg_cancel_backend", "(", argument @ .., ")"] = call else {
            return None;
        };
        let ([argument @ .., ":", ":", "int" | "int4" | "integer"] | argument) = argument;
        match argument {
            ["$", "1"] => Some(Self::Parameter),
            [constant] => constant.trim_matches('\'').parse().ok().map(Self::Pid),
            _ => None,
        }
    }

    /// Returns `None` unless the process ID is one that a handshake can have reported.
    pub(crate) fn find_connection(self, binding: &[u8]) -> Option<ConnectionId> {
        let pid = match self {
            Self::Pid(pid) => pid,
            Self::Parameter => {
                let value = (*Binding::parse(binding)?.values.first()?)?;
                // The text format has 10 digits. Four digits are below `FIRST_PID` as a binary value.
                match <[u8; 4]>::try_from(value) {
                    Ok(bytes) => u32::from_be_bytes(bytes).into(),
                    Err(_) => str::from_utf8(value).ok()?.parse().ok()?,
                }
            }
        };
        (FIRST_PID..1 << 31).contains(&pid).then_some(pid << 32)
    }
}

/// Returns the IDs for new connections. An ID is also the whole cancel key, which starts with the
/// process ID. Images store it, and a host of release 0.3.0 looks a CancelRequest up by it.
pub(crate) fn generate_connection_ids(
    last_id: Option<ConnectionId>,
) -> impl Iterator<Item = ConnectionId> {
    let first_pid = last_id.map_or(0, |id| (id >> 32) + 1).max(FIRST_PID);
    (first_pid..).map(|pid| pid << 32)
}
