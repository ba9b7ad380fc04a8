//! Signed HTTP requests to the endpoints of a function.

mod administration;
mod delivery;
mod destination;
pub(crate) mod endpoint;
mod secret;

pub use self::administration::{EndpointAction, reencrypt_webhook_secrets};
pub use self::endpoint::EndpointKey;
