//! Who a caller is: credentials, signatures and the record of failed logins.

mod credentials;
mod failed_logins;
mod signature;

pub use self::credentials::{
    API_TOKEN_NAME, Credential, CredentialDirectory, PROPAGATION_DELAY, generate_key_pair,
};
pub use self::failed_logins::{FailedLogins, LoginFailure};
pub use self::signature::{SIGNATURE_SCHEME, Signature, format_timestamp, sign_s3_request};
