//! Worker credentials.
//!
//! A credential combines two MACs from the lease service: the proof of one grant, which never
//! expires, and the host's credential key, which expires with the host's lease. A host can
//! therefore refresh its workers' credentials without a call, but cannot make one for a grant
//! that it did not receive or for a time after its last renewal.

use subtle::ConstantTimeEq;

use crate::keys::{Key, KeyPurpose, KeyRing, VERSION_BYTES};
use crate::rpc::CredentialKey;

pub const MAX_CREDENTIAL_LIFETIME_MS: u64 = 15_000;

/// A credential from a replaced key is accepted if it expires at most this long after the rotation.
/// Its proof may be older, because a worker keeps the proof of its grant.
const ROTATION_OVERLAP_MS: u64 = 60_000;

const FORMAT_PREFIX: &str = "cs1";

/// The grant that a credential names.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Claims {
    pub host_id: String,
    pub epoch: u64,
    pub slot_index: u32,
    pub generation: u64,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum CredentialError {
    #[error("the credential is malformed")]
    Malformed,
    #[error("the credential was not issued by this cluster")]
    Forged,
    /// A node with another revision of the key ring may accept the credential.
    #[error("the credential names a key version that this node does not accept")]
    UnacceptedKey,
}

/// The fields of a credential. They prove nothing until [`verify_credential`] has accepted it.
pub struct ParsedCredential {
    pub claims: Claims,
    pub expires_at_unix_ms: u64,
    proof_version: u32,
    key_version: u32,
    mac: [u8; 32],
}

/// Returns `Grant.proof` for a grant.
pub fn mint_proof(keys: &KeyRing, claims: &Claims) -> Vec<u8> {
    let (version, key) = keys.get_current_key(KeyPurpose::Credential);
    compute_proof(version, key, claims)
}

/// Returns `HostLease.credential_key` for a committed registration or renewal.
pub fn mint_credential_key(
    keys: &KeyRing,
    host_id: &str,
    epoch: u64,
    expires_at_unix_ms: u64,
) -> CredentialKey {
    let (key_version, key) = keys.get_current_key(KeyPurpose::Credential);
    let secret = compute_host_secret(key, host_id, epoch, expires_at_unix_ms);
    CredentialKey {
        key_version,
        expires_at_unix_ms,
        secret: secret.to_vec().into(),
    }
}

/// Returns a worker's credential, as visible ASCII. It expires with `key`.
pub fn derive_credential(claims: &Claims, proof: &[u8], key: &CredentialKey) -> String {
    // A malformed proof or secret gives a credential that fails verification.
    let proof_version = u32::from_be_bytes(*proof.first_chunk().unwrap_or(&[0; VERSION_BYTES]));
    let secret = Key(*key.secret.first_chunk().unwrap_or(&[0; 32]));
    format!(
        "{FORMAT_PREFIX}.{proof_version}.{}.{}.{}.{}.{}.{}.{}",
        key.key_version,
        key.expires_at_unix_ms,
        claims.epoch,
        claims.slot_index,
        claims.generation,
        blake3::Hash::from(secret.compute_mac(&[proof])).to_hex(),
        claims.host_id,
    )
}

pub fn parse_credential(credential: &str) -> Result<ParsedCredential, CredentialError> {
    let parse_fields = || {
        // The host ID is last because it can contain dots.
        let mut fields = credential.splitn(9, '.');
        fields.next().filter(|prefix| *prefix == FORMAT_PREFIX)?;
        let proof_version = fields.next()?.parse().ok()?;
        let key_version = fields.next()?.parse().ok()?;
        let expires_at_unix_ms = fields.next()?.parse().ok()?;
        let epoch = fields.next()?.parse().ok()?;
        let slot_index = fields.next()?.parse().ok()?;
        let generation = fields.next()?.parse().ok()?;
        let mac = blake3::Hash::from_hex(fields.next()?).ok()?.into();
        Some(ParsedCredential {
            claims: Claims {
                host_id: fields.next()?.to_owned(),
                epoch,
                slot_index,
                generation,
            },
            expires_at_unix_ms,
            proof_version,
            key_version,
            mac,
        })
    };
    parse_fields().ok_or(CredentialError::Malformed)
}

/// Checks both MACs. The caller checks the claims, and the database checks the expiry.
pub fn verify_credential(
    keys: &KeyRing,
    credential: &ParsedCredential,
) -> Result<(), CredentialError> {
    let get_key = |version| {
        let key = keys.get_key(KeyPurpose::Credential, version);
        key.map_err(|_| CredentialError::UnacceptedKey)
    };
    let claims = &credential.claims;
    let proof_key = get_key(credential.proof_version)?;
    let proof = compute_proof(credential.proof_version, proof_key, claims);
    let secret = compute_host_secret(
        get_key(credential.key_version)?,
        &claims.host_id,
        claims.epoch,
        credential.expires_at_unix_ms,
    );
    if !bool::from(Key(secret).compute_mac(&[&proof]).ct_eq(&credential.mac)) {
        return Err(CredentialError::Forged);
    }
    let replacement_time =
        keys.get_replacement_time_ms(KeyPurpose::Credential, credential.key_version);
    if replacement_time
        .is_some_and(|time| credential.expires_at_unix_ms > time + ROTATION_OVERLAP_MS)
    {
        return Err(CredentialError::UnacceptedKey);
    }
    Ok(())
}

fn compute_proof(version: u32, key: &Key, claims: &Claims) -> Vec<u8> {
    let mac = key.compute_mac(&[
        b"grant",
        claims.host_id.as_bytes(),
        &claims.epoch.to_be_bytes(),
        &claims.slot_index.to_be_bytes(),
        &claims.generation.to_be_bytes(),
    ]);
    [&version.to_be_bytes(), mac.as_slice()].concat()
}

fn compute_host_secret(key: &Key, host_id: &str, epoch: u64, expires_at_unix_ms: u64) -> [u8; 32] {
    key.compute_mac(&[
        b"host",
        host_id.as_bytes(),
        &epoch.to_be_bytes(),
        &expires_at_unix_ms.to_be_bytes(),
    ])
}

#[cfg(test)]
mod tests {
    use clonesafe_test_support::create_proptest_config;
    use proptest::prelude::*;

    use super::*;

    const EXPIRY_MS: u64 = 1_000;

    fn verify_text(keys: &KeyRing, text: &str) -> Result<Claims, CredentialError> {
        let credential = parse_credential(text)?;
        verify_credential(keys, &credential).map(|()| credential.claims)
    }

    fn issue_credential(keys: &KeyRing, granted: &Claims, claimed: &Claims) -> String {
        let key = mint_credential_key(keys, &granted.host_id, granted.epoch, EXPIRY_MS);
        derive_credential(claimed, &mint_proof(keys, granted), &key)
    }

    prop_compose! {
        fn generate_claims()(
            host_id in "[a-z0-9.-]{1,20}", epoch: u64, slot_index: u32, generation: u64,
        ) -> Claims {
            Claims { host_id, epoch, slot_index, generation }
        }
    }

    proptest! {
        #![proptest_config(create_proptest_config(256))]

        #[test]
        fn credential_is_valid_only_in_its_cluster(claims in generate_claims()) {
            let keys = KeyRing::generate();
            let text = issue_credential(&keys, &claims, &claims);
            assert_eq!(verify_text(&keys, &text), Ok(claims));
            assert_eq!(verify_text(&KeyRing::generate(), &text), Err(CredentialError::Forged));
        }

        #[test]
        fn host_cannot_change_a_claim_or_the_expiry(granted in generate_claims()) {
            let keys = KeyRing::generate();
            let mut texts = [
                Claims { host_id: format!("{}x", granted.host_id), ..granted.clone() },
                Claims { epoch: granted.epoch ^ 1, ..granted.clone() },
                Claims { slot_index: granted.slot_index ^ 1, ..granted.clone() },
                Claims { generation: granted.generation ^ 1, ..granted.clone() },
            ]
            .map(|claimed| issue_credential(&keys, &granted, &claimed))
            .to_vec();
            let mut key = mint_credential_key(&keys, &granted.host_id, granted.epoch, EXPIRY_MS);
            key.expires_at_unix_ms += 1;
            texts.push(derive_credential(&granted, &mint_proof(&keys, &granted), &key));
            for text in texts {
                assert_eq!(verify_text(&keys, &text), Err(CredentialError::Forged));
            }
        }

        #[test]
        fn replaced_key_mints_no_later_credential(claims in generate_claims()) {
            let old_keys = KeyRing::generate();
            let mut keys = old_keys.clone();
            let version = keys.add_key(KeyPurpose::Credential);
            keys.activate_key(KeyPurpose::Credential, version, EXPIRY_MS).unwrap();
            let old_proof = mint_proof(&old_keys, &claims);
            let verify = |issuer: &KeyRing, verifier: &KeyRing, expiry_ms| {
                let key = mint_credential_key(issuer, &claims.host_id, claims.epoch, expiry_ms);
                verify_text(verifier, &derive_credential(&claims, &old_proof, &key)).map(drop)
            };
            let last_ms = EXPIRY_MS + ROTATION_OVERLAP_MS;
            assert_eq!(verify(&old_keys, &keys, last_ms), Ok(()));
            assert_eq!(verify(&keys, &keys, last_ms + 1), Ok(()));
            assert_eq!(verify(&old_keys, &keys, last_ms + 1), Err(CredentialError::UnacceptedKey));
            assert_eq!(verify(&keys, &old_keys, last_ms), Err(CredentialError::UnacceptedKey));
        }

        #[test]
        fn arbitrary_text_is_rejected(text in r"(cs1\.)?([0-9]{0,3}\.){0,8}\PC{0,70}") {
            assert!(verify_text(&KeyRing::generate(), &text).is_err());
        }
    }
}
