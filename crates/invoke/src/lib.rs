//! A gateway's invoke path: everything between an invocation's arrival and its response.
//!
//! It does not depend on the control plane. It is the only layer that retries or hedges a request.

pub mod access;
pub mod admission;
mod attempts;
mod cell;
mod cell_directory;
mod error;
mod health;
pub mod http;
mod messages;
pub mod metrics;
mod payload_hasher;
pub mod request_events;
pub mod routing;
mod state;
pub mod version_counts;
pub mod versions;

pub use crate::cell::Cell;
pub use crate::error::{ApiError, create_function_name_error};
pub use crate::state::{InvokeConfig, InvokePath};
