//! Write clonesafe functions in Rust.
//!
//! A function initializes once and is checkpointed. Each worker is a clone of that process, so this
//! crate makes it distinct before any of the function's code runs again.
//!
//! ```no_run
//! use clonesafe_sdk::{Error, Function, generate_id};
//!
//! fn main() -> Result<(), Error> {
//!     Function::init(|| Ok(String::from("pay_")))?
//!         .run(|prefix, _: serde_json::Value, _| Ok(format!("{prefix}{}", generate_id()?)))
//! }
//! ```

mod connection;
mod credential;
mod derived_id;
mod error;
mod faults;
mod function;
#[allow(unsafe_code)]
mod generation_page;
mod identifiers;
mod identity;
mod invocation;
mod json;
mod ledger;
#[allow(unsafe_code)]
mod libc_state;
mod outbox;
mod payload;
mod pool;
mod random;
mod secret;
mod staging;
pub mod testing;
mod timer;

pub use credential::{Credential, get_credential};
pub use derived_id::derive_id;
pub use error::{Error, SdkError};
pub use function::Function;
pub use identifiers::{Id, generate_id, generate_nonce};
pub use identity::{Identity, get_identity};
pub use invocation::Context;
pub use ledger::Ledger;
pub use outbox::{MessageOptions, Outbox};
pub use rand_core;
pub use random::{WorkerRng, fill_random};
pub use secret::{Secret, get_secret};
pub use timer::PeriodicTimer;
