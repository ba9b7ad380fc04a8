//! The JSON documents of API credentials and of the event log.

use std::fmt;
use std::str::FromStr;

use schemars::JsonSchema;
use serde::de::value::{Error, StrDeserializer};
use serde::{Deserialize, Serialize};

/// The most events in one response of `GET /v1/events`.
pub const EVENT_PAGE_SIZE: u16 = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Scope {
    Invoke,
    ReadOnly,
    /// Includes `read-only`.
    Deploy,
    /// Includes `read-only`, and shows the content of ledger entries.
    Ledger,
    /// Includes every other scope.
    Admin,
}

impl Scope {
    pub fn includes_scope(self, other: Self) -> bool {
        self == other
            || self == Self::Admin
            || matches!((self, other), (Self::Deploy | Self::Ledger, Self::ReadOnly))
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl FromStr for Scope {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        Self::deserialize(StrDeserializer::new(text))
    }
}

/// The request of `POST /v1/credentials`.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CredentialRequest {
    pub name: String,
    pub scopes: Vec<Scope>,
    /// The functions that the scopes apply to. Null means all of them, and the cluster itself.
    pub functions: Option<Vec<String>>,
    pub lifetime_seconds: u64,
    /// The credentials of one caller get each other's stored responses. The default is `name`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub caller: Option<String>,
    /// Whether the invocation ID of any AWS SDK serves as a request ID.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub trusts_invocation_ids: bool,
}

/// The request of `PUT /v1/credentials/{credential}/caller`.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CallerRequest {
    pub caller: String,
}

/// A credential without its secret.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct CredentialStatus {
    pub name: String,
    pub access_key_id: String,
    pub scopes: Vec<Scope>,
    /// Null means all functions, and the cluster itself.
    pub functions: Option<Vec<String>>,
    pub expires_at_unix_ms: u64,
    pub is_revoked: bool,
    /// Null for a credential of an earlier release, which gets the stored responses of every caller.
    #[serde(default)]
    pub caller: Option<String>,
    /// Whether the invocation ID of any AWS SDK serves as a request ID.
    #[serde(default)]
    pub trusts_invocation_ids: bool,
}

/// The response of `POST /v1/credentials`, and the only one that shows the secret.
#[derive(Serialize, Deserialize, JsonSchema)]
pub struct NewCredential {
    #[serde(flatten)]
    pub status: CredentialStatus,
    pub secret_access_key: String,
    /// The same credential as a bearer token.
    pub token: String,
}

/// An element of the response of `GET /v1/events`.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct LoggedEvent {
    /// Counts from 1 without gaps, in the order of the commits.
    pub id: u64,
    /// RFC 3339, in UTC, by the database's clock.
    pub time: String,
    #[serde(flatten)]
    pub event: Event,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Event {
    /// The operation's ID in the OpenAPI document, or `login`.
    pub action: String,
    pub outcome: EventOutcome,
    /// The credential's name. Null if a failed login named no known credential.
    pub principal: Option<String>,
    pub access_key_id: Option<String>,
    /// The TCP peer. Null for failed logins that were counted across addresses.
    pub address: Option<String>,
    /// The ID of the `requested` event that this one concludes.
    pub request_event_id: Option<u64>,
    pub details: serde_json::Map<String, serde_json::Value>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum EventOutcome {
    /// Stored before the change starts.
    Requested,
    Succeeded,
    Failed,
    /// A dependency failed, and the change may have been made.
    Unknown,
}
