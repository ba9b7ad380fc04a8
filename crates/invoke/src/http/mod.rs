//! The Invoke API, and the authorization of every route.

mod authorization;
mod extensions;
mod invoke;
mod qualifier;
mod request_id;
mod stream;
mod user_agent;

pub use self::authorization::{Access, Caller, authorize_request, reauthorize_request};
pub use self::extensions::{CommandStart, PeerAddress, ReceiptTime};
pub use self::invoke::{InvokeQuery, OPTION_HEADERS, invoke_function, invoke_route};
pub(crate) use self::invoke::{complete_request_key, create_request_key};
pub(crate) use self::qualifier::{Destination, find_destination};
pub use self::request_id::identify_request;
pub use self::stream::{JSON_LINES, is_stream, stream_events};
