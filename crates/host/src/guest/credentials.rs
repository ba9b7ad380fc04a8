//! The credentials that the host has issued to one guest.

use clonesafe_faults::is_injected;
use clonesafe_protocol::credential::derive_credential;
use tokio::time::Instant;

use crate::lease::Grant;

pub struct Credential {
    pub text: String,
    pub expires_at_unix_ms: u64,
    expires_at: Instant,
}

pub struct Credentials {
    pub grant: Grant,
    /// Oldest first. Each renewal of the host's lease adds at most one.
    issued: Vec<Credential>,
}

impl Credentials {
    pub fn new(grant: Grant) -> Self {
        let issued = Vec::new();
        Self { grant, issued }
    }

    /// Returns the credential that the host's latest renewal allows.
    pub fn issue_credential(&mut self) -> &Credential {
        let (key, expires_at) = self.grant.epoch.get_credential_key();
        let latest_expiry = self.issued.last().map(|last| last.expires_at);
        if latest_expiry != Some(expires_at) {
            self.issued.retain(is_unexpired);
            self.issued.push(Credential {
                text: derive_credential(&self.grant.claims, &self.grant.proof, &key),
                expires_at_unix_ms: key.expires_at_unix_ms,
                expires_at,
            });
        }
        &self.issued[self.issued.len() - 1]
    }

    /// Returns whether an `Authorization` header holds an unexpired credential of this guest.
    ///
    /// The comparison need not take constant time: the guest can ask for each of these values.
    pub fn is_authorized(&self, authorization: Option<&str>) -> bool {
        let text = authorization.and_then(|value| value.strip_prefix("Bearer "));
        let mut issued = self.issued.iter().rev();
        issued.any(|credential| text == Some(&credential.text) && is_unexpired(credential))
            || is_injected("skip_credential_check")
    }
}

fn is_unexpired(credential: &Credential) -> bool {
    Instant::now() < credential.expires_at || is_injected("skip_local_fence")
}
