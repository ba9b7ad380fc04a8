//! The certificate authority, whose keys are derived from the key ring and stored nowhere.

use std::time::Duration;

use bytes::Bytes;
use clonesafe_protocol::keys::{KeyPurpose, KeyRing};
use clonesafe_protocol::rpc::NodeCertificate;
use clonesafe_protocol::time::{convert_from_unix_ms, convert_to_unix_ms, get_unix_time_ms};
use clonesafe_transport::{CertificateAuthority, NodeIdentity, PrivateKey, PublicKey, Role};

use crate::MembershipError;

/// A certificate is renewed after a third of its lifetime, so a host can be off for the rest.
const RENEWAL_DIVISOR: u64 = 3;

/// The current version of the authority, and the others that are trusted.
pub struct Authority {
    pub(crate) version: u32,
    current: CertificateAuthority,
    /// Of the current version and the others.
    pub(crate) trusted_keys: Vec<PublicKey>,
    /// With these, a node that has missed a rotation accepts the current version's certificates.
    endorsements: Vec<Bytes>,
}

impl Authority {
    /// Skips those of `used_versions` that `ring` does not have yet.
    pub(crate) fn derive(ring: &KeyRing, used_versions: &[u32]) -> Result<Self, MembershipError> {
        let version = ring.get_current_version(KeyPurpose::Certificate);
        let current = derive_version(ring, version)?;
        let (mut trusted_keys, mut endorsements) = (vec![current.get_public_key()], Vec::new());
        for other_version in used_versions.iter().filter(|other| **other != version) {
            if let Ok(other) = derive_version(ring, *other_version) {
                trusted_keys.push(other.get_public_key());
                endorsements.push(other.endorse_authority(&current)?.into());
            }
        }
        trusted_keys.sort_unstable();
        Ok(Self {
            version,
            current,
            trusted_keys,
            endorsements,
        })
    }

    /// Creates a node with a new key, for a client that holds the key ring.
    pub fn issue_identity(&self, role: Role, name: &str) -> Result<NodeIdentity, MembershipError> {
        let identity = NodeIdentity::new(role, name, PrivateKey::generate())?;
        let lifetime = clonesafe_transport::DEFAULT_CERTIFICATE_LIFETIME;
        let certificate = self.sign_key(role, name, &identity.get_public_key(), lifetime)?;
        identity.set_credentials(&certificate.chain, &self.trusted_keys)?;
        Ok(identity)
    }

    pub fn get_public_key(&self) -> PublicKey {
        self.current.get_public_key()
    }

    pub fn sign_key(
        &self,
        role: Role,
        name: &str,
        key: &PublicKey,
        lifetime: Duration,
    ) -> Result<NodeCertificate, MembershipError> {
        let now_ms = get_unix_time_ms();
        let expires_at = convert_from_unix_ms(now_ms) + lifetime;
        let expires_at_unix_ms = convert_to_unix_ms(expires_at);
        let certificate = self.current.sign_node_key(role, name, key, expires_at)?;
        Ok(NodeCertificate {
            chain: [&[certificate.into()], &self.endorsements[..]].concat(),
            authority_version: self.version,
            renew_at_unix_ms: now_ms + (expires_at_unix_ms - now_ms) / RENEWAL_DIVISOR,
            expires_at_unix_ms,
        })
    }

    pub(crate) fn is_renewal_due(&self, certificate: &NodeCertificate) -> bool {
        is_renewal_due(certificate, self.version, get_unix_time_ms())
    }
}

pub(crate) fn is_renewal_due(
    certificate: &NodeCertificate,
    authority_version: u32,
    now_unix_ms: u64,
) -> bool {
    certificate.authority_version < authority_version || certificate.renew_at_unix_ms <= now_unix_ms
}

fn derive_version(ring: &KeyRing, version: u32) -> Result<CertificateAuthority, MembershipError> {
    let seed = ring.compute_mac(KeyPurpose::Certificate, version, &[b"authority"])?;
    Ok(CertificateAuthority::new(&PrivateKey(seed))?)
}
