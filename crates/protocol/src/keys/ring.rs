//! One versioned key for each purpose.
//!
//! Everything made with a key records its version. No version is ever removed, so every stored
//! value and every backup stays readable.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

use super::{Key, KeyError};
use crate::rpc::RequestKey;

const FINGERPRINT_BYTES: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyPurpose {
    /// Authenticates grants and worker credentials.
    Credential,
    /// Keys the stored hash of each payload.
    Fingerprint,
    /// Encrypts stored responses.
    Response,
    /// Encrypts the objects of the image store.
    Image,
    /// Encrypts the secrets that the database holds.
    Secret,
    /// Derives the key of the certificate authority.
    Certificate,
}

impl KeyPurpose {
    pub const ALL: [Self; 6] = [
        Self::Credential,
        Self::Fingerprint,
        Self::Response,
        Self::Image,
        Self::Secret,
        Self::Certificate,
    ];
}

impl fmt::Display for KeyPurpose {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct KeyVersions {
    /// Version N is at index N - 1. Versions above `current_version` are accepted but not yet used.
    keys: Vec<Key>,
    current_version: u32,
    /// By the database's clock.
    activated_at_unix_ms: u64,
    /// When each version below `current_version` was replaced. Earlier releases do not record it.
    #[serde(default)]
    replaced_at_unix_ms: BTreeMap<u32, u64>,
}

/// The versions of each key, in the order of [`KeyPurpose::ALL`].
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct KeyRing([KeyVersions; KeyPurpose::ALL.len()]);

impl KeyRing {
    pub fn generate() -> Self {
        Self(KeyPurpose::ALL.map(|_| KeyVersions {
            keys: vec![Key::generate()],
            current_version: 1,
            activated_at_unix_ms: 0,
            replaced_at_unix_ms: BTreeMap::new(),
        }))
    }

    /// Generates the next version, which is accepted but not used until [`Self::activate_key`].
    pub fn add_key(&mut self, purpose: KeyPurpose) -> u32 {
        let keys = &mut self.0[purpose as usize].keys;
        keys.push(Key::generate());
        u32::try_from(keys.len()).expect("a key has fewer than 2^32 versions")
    }

    /// Makes `version` current, unless a later one is.
    pub fn activate_key(
        &mut self,
        purpose: KeyPurpose,
        version: u32,
        now_unix_ms: u64,
    ) -> Result<(), KeyError> {
        self.get_key(purpose, version)?;
        let versions = &mut self.0[purpose as usize];
        if version > versions.current_version {
            let replacements = (versions.current_version..version).map(|old| (old, now_unix_ms));
            versions.replaced_at_unix_ms.extend(replacements);
            versions.current_version = version;
            versions.activated_at_unix_ms = now_unix_ms;
        }
        Ok(())
    }

    /// Returns a ring with the keys and the activations of both. Each key's versions in one ring must
    /// be a prefix of those in the other.
    pub fn merge_ring(&self, other: &Self) -> Result<Self, KeyError> {
        let mut merged = self.clone();
        for purpose in KeyPurpose::ALL {
            merged.merge_key(other, purpose)?;
        }
        Ok(merged)
    }

    /// Like [`Self::merge_ring`], for one key. After an error, the ring is unchanged.
    pub fn merge_key(&mut self, other: &Self, purpose: KeyPurpose) -> Result<(), KeyError> {
        let (own, other) = (&mut self.0[purpose as usize], &other.0[purpose as usize]);
        let mut pairs = (1..).zip(own.keys.iter().zip(&other.keys));
        if let Some((version, _)) = pairs.find(|(_, (own, other))| own != other) {
            return Err(KeyError::Diverged { purpose, version });
        }
        let mut keys = own.keys.clone();
        keys.extend(other.keys.iter().skip(keys.len()).cloned());
        if other.current_version > own.current_version {
            own.clone_from(other);
        }
        own.keys = keys;
        Ok(())
    }

    /// Returns when `version` was replaced, or `None` unless a later one is current.
    pub(crate) fn get_replacement_time_ms(&self, purpose: KeyPurpose, version: u32) -> Option<u64> {
        let versions = &self.0[purpose as usize];
        let recorded_time = versions.replaced_at_unix_ms.get(&version).copied();
        match versions.current_version.saturating_sub(version) {
            0 => None,
            1 => recorded_time.or(Some(versions.activated_at_unix_ms)),
            _ => recorded_time.or(Some(0)),
        }
    }

    pub fn get_current_version(&self, purpose: KeyPurpose) -> u32 {
        self.0[purpose as usize].current_version
    }

    /// Returns when the current version became current, or 0 if it is the first.
    pub fn get_rotation_time_ms(&self, purpose: KeyPurpose) -> u64 {
        self.0[purpose as usize].activated_at_unix_ms
    }

    pub(crate) fn get_current_key(&self, purpose: KeyPurpose) -> (u32, &Key) {
        let version = self.get_current_version(purpose);
        let key = self.get_key(purpose, version);
        (version, key.expect("the current version exists"))
    }

    pub(crate) fn get_key(&self, purpose: KeyPurpose, version: u32) -> Result<&Key, KeyError> {
        let index = (version as usize).wrapping_sub(1);
        let key = self.0[purpose as usize].keys.get(index);
        key.ok_or(KeyError::UnknownVersion { purpose, version })
    }

    /// Returns the version of the key that made `value`.
    pub fn get_key_version(value: &[u8]) -> Result<u32, KeyError> {
        let version = value.first_chunk().ok_or(KeyError::Corrupt)?;
        Ok(u32::from_be_bytes(*version))
    }

    /// Returns the key that made `value`, and the rest of `value`.
    fn split_key<'a>(
        &self,
        purpose: KeyPurpose,
        value: &'a [u8],
    ) -> Result<(&Key, &'a [u8]), KeyError> {
        let key = self.get_key(purpose, Self::get_key_version(value)?)?;
        Ok((key, &value[super::VERSION_BYTES..]))
    }

    /// Encrypts `plaintext` so that it decrypts only with the same `context`.
    pub fn encrypt_value(
        &self,
        purpose: KeyPurpose,
        context: &[&[u8]],
        plaintext: &[u8],
    ) -> Vec<u8> {
        let (version, key) = self.get_current_key(purpose);
        key.encrypt_value(&version.to_be_bytes(), context, plaintext)
    }

    pub fn decrypt_value(
        &self,
        purpose: KeyPurpose,
        context: &[&[u8]],
        encrypted: &[u8],
    ) -> Result<Vec<u8>, KeyError> {
        let (key, rest) = self.split_key(purpose, encrypted)?;
        key.decrypt_value(context, rest)
    }

    /// Returns a MAC over `fields` with one version of a key, for names that must not reveal content.
    pub fn compute_mac(
        &self,
        purpose: KeyPurpose,
        version: u32,
        fields: &[&[u8]],
    ) -> Result<[u8; 32], KeyError> {
        // The leading field is shorter than a salt, so no MAC equals a message key.
        let fields = std::iter::once(b"mac".as_slice()).chain(fields.iter().copied());
        Ok(self.get_key(purpose, version)?.hash_fields(fields))
    }

    /// Returns the values that are stored in place of the payload: one for its bytes, and one for its
    /// canonical JSON, which is empty if it has none. They are keyed because payloads hold card
    /// numbers, which a search would recover from a plain hash.
    pub fn compute_fingerprints(&self, request: &RequestKey) -> [Vec<u8>; 2] {
        let (version, key) = self.get_current_key(KeyPurpose::Fingerprint);
        list_digests(request).map(|digest| {
            let mac = digest.map(|digest| compute_payload_mac(key, request, digest));
            mac.map_or_else(Vec::new, |mac| {
                [&version.to_be_bytes(), &mac[..FINGERPRINT_BYTES]].concat()
            })
        })
    }

    /// Returns whether `fingerprints` were computed from the same payload as `request`.
    pub fn matches_fingerprints(
        &self,
        request: &RequestKey,
        fingerprints: &[impl AsRef<[u8]>; 2],
    ) -> Result<bool, KeyError> {
        for (digest, fingerprint) in list_digests(request).into_iter().zip(fingerprints) {
            let (Some(digest), fingerprint @ [_, ..]) = (digest, fingerprint.as_ref()) else {
                continue;
            };
            let (key, stored_mac) = self.split_key(KeyPurpose::Fingerprint, fingerprint)?;
            let mac = compute_payload_mac(key, request, digest);
            if mac[..FINGERPRINT_BYTES].ct_eq(stored_mac).into() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Encrypts a response body so that it decrypts only for the same function and request ID.
    pub fn encrypt_response(&self, function_name: &str, request_id: &str, body: &[u8]) -> Vec<u8> {
        let context = [function_name.as_bytes(), request_id.as_bytes()];
        self.encrypt_value(KeyPurpose::Response, &context, body)
    }

    pub fn decrypt_response(
        &self,
        function_name: &str,
        request_id: &str,
        encrypted_body: &[u8],
    ) -> Result<Vec<u8>, KeyError> {
        let context = [function_name.as_bytes(), request_id.as_bytes()];
        self.decrypt_value(KeyPurpose::Response, &context, encrypted_body)
    }
}

fn list_digests(request: &RequestKey) -> [Option<&[u8]>; 2] {
    let canonical_digest = Some(&*request.canonical_digest).filter(|digest| !digest.is_empty());
    [Some(&request.payload_digest), canonical_digest]
}

fn compute_payload_mac(key: &Key, request: &RequestKey, digest: &[u8]) -> [u8; 32] {
    key.compute_mac(&[
        request.function_name.as_bytes(),
        request.request_id.as_bytes(),
        digest,
    ])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_request(request_id: &str, payload: &str) -> RequestKey {
        RequestKey {
            function_name: "tokenize".into(),
            request_id: request_id.into(),
            payload_digest: payload.as_bytes().to_vec().into(),
            ..RequestKey::default()
        }
    }

    #[test]
    fn stored_values_survive_rotation() {
        let original = KeyRing::generate();
        let request = build_request("r1", "payload");
        let fingerprint = original.compute_fingerprints(&request);
        let encrypted_body = original.encrypt_response("tokenize", "r1", b"body");

        let mut rotated = original.clone();
        for purpose in KeyPurpose::ALL {
            let version = rotated.add_key(purpose);
            assert_eq!(rotated.get_current_version(purpose), 1);
            rotated.activate_key(purpose, version, 5).unwrap();
            rotated.activate_key(purpose, 1, 6).unwrap();
            assert_eq!(rotated.get_current_version(purpose), 2);
        }

        assert!(
            rotated
                .matches_fingerprints(&request, &fingerprint)
                .unwrap()
        );
        let other = build_request("r1", "other payload");
        assert!(!rotated.matches_fingerprints(&other, &fingerprint).unwrap());
        let body = rotated.decrypt_response("tokenize", "r1", &encrypted_body);
        assert_eq!(body.unwrap(), b"body");

        // An unknown version is an error, never a mismatch that a client would see as a conflict.
        let result =
            original.matches_fingerprints(&request, &rotated.compute_fingerprints(&request));
        let message = result.unwrap_err().to_string();
        assert!(message.contains("version 2 of the fingerprint key"));
    }

    #[test]
    fn merge_keeps_the_rotations_of_both_rings_and_refuses_two_keys_for_one_version() {
        let backup = KeyRing::generate();
        let rotate_key = |purpose| {
            let mut ring = backup.clone();
            let version = ring.add_key(purpose);
            ring.activate_key(purpose, version, 5).unwrap();
            ring
        };
        let purposes = [KeyPurpose::Image, KeyPurpose::Response];
        let rings = purposes.map(rotate_key);
        let merged = rings[0].merge_ring(&rings[1]).unwrap();
        for (purpose, ring) in purposes.into_iter().zip(&rings) {
            let encrypted = ring.encrypt_value(purpose, &[], b"value");
            assert_eq!(
                merged.decrypt_value(purpose, &[], &encrypted).unwrap(),
                b"value"
            );
            assert_eq!(merged.get_current_version(purpose), 2);
            assert!(
                merged.merge_ring(ring).unwrap() == merged,
                "an older ring changed the result"
            );
            let error = merged.merge_ring(&rotate_key(purpose)).err();
            assert_eq!(
                error,
                Some(KeyError::Diverged {
                    purpose,
                    version: 2
                })
            );
        }
    }

    #[test]
    fn rotation_keeps_the_replacement_times_of_earlier_versions() {
        let (mut ring, purpose) = (KeyRing::generate(), KeyPurpose::Credential);
        for now_unix_ms in [100, 200] {
            let version = ring.add_key(purpose);
            ring.activate_key(purpose, version, now_unix_ms).unwrap();
        }
        let list_times = |ring: &KeyRing| {
            [1, 2, 3].map(|version| ring.get_replacement_time_ms(purpose, version))
        };
        assert_eq!(list_times(&ring), [Some(100), Some(200), None]);

        let mut document = serde_json::to_value(&ring).unwrap();
        document[0]
            .as_object_mut()
            .unwrap()
            .remove("replaced_at_unix_ms");
        let released_ring = serde_json::from_value(document).unwrap();
        assert_eq!(list_times(&released_ring), [Some(0), Some(200), None]);
    }

    #[test]
    fn modified_or_moved_response_does_not_decrypt() {
        let keys = KeyRing::generate();
        let encrypted_body = keys.encrypt_response("f", "r1", b"body");
        assert!(keys.decrypt_response("f", "r2", &encrypted_body).is_err());
        assert!(keys.decrypt_response("fr", "1", &encrypted_body).is_err());
        for index in 0..encrypted_body.len() {
            let mut modified = encrypted_body.clone();
            modified[index] ^= 1;
            assert!(keys.decrypt_response("f", "r1", &modified).is_err());
            let truncated = &encrypted_body[..index];
            assert!(keys.decrypt_response("f", "r1", truncated).is_err());
        }
    }
}
