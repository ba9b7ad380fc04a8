//! The cluster's symmetric keys. Only lease and ledger nodes hold them.
//!
//! Each key has a version, and everything made with a key records that version. Fingerprint and
//! response keys must be kept for as long as a row that names them exists.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

use crate::rpc::RequestKey;

pub(crate) const VERSION_BYTES: usize = 4;
const FINGERPRINT_BYTES: usize = 16;
const SALT_BYTES: usize = 16;

#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    #[error("cannot access the key ring {path}: {source}")]
    Io { path: PathBuf, source: io::Error },
    // The parser's own message can quote key material, so only its position is kept.
    #[error("the key ring {path} is malformed at line {line}; restore it from a backup")]
    Malformed { path: PathBuf, line: usize },
    #[error("the key ring lacks key version {0}; copy the cluster's current key ring to this node")]
    UnknownVersion(u32),
    #[error("a stored value is corrupt, or was written with another cluster's key ring")]
    Corrupt,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct Key(#[serde(with = "hex")] pub(crate) [u8; 32]);

impl Key {
    /// Returns a MAC over `fields`. Length prefixes make the encoding unambiguous.
    pub(crate) fn compute_mac(&self, fields: &[&[u8]]) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        for field in fields {
            hasher.update(&(field.len() as u64).to_le_bytes());
            hasher.update(field);
        }
        hasher.finalize().into()
    }
}

/// The versions of one key. New values are made with `current`.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct KeyVersions {
    current: VersionedKey,
    /// Keys that are accepted but not used: earlier ones, and the next one during a rotation.
    accepted: BTreeMap<u32, Key>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct VersionedKey {
    version: u32,
    key: Key,
}

impl KeyVersions {
    fn generate() -> Self {
        Self {
            current: VersionedKey {
                version: 1,
                key: Key(generate_random_bytes()),
            },
            accepted: BTreeMap::new(),
        }
    }

    pub(crate) fn get_current(&self) -> (u32, &Key) {
        (self.current.version, &self.current.key)
    }

    pub(crate) fn get_key(&self, version: u32) -> Result<&Key, KeyError> {
        if version == self.current.version {
            return Ok(&self.current.key);
        }
        self.accepted
            .get(&version)
            .ok_or(KeyError::UnknownVersion(version))
    }

    /// Returns the key that the version prefix of `value` names, and the rest of `value`.
    fn split_version<'a>(&self, value: &'a [u8]) -> Result<(&Key, &'a [u8]), KeyError> {
        let (version, rest) = value.split_first_chunk().ok_or(KeyError::Corrupt)?;
        Ok((self.get_key(u32::from_be_bytes(*version))?, rest))
    }
}

/// The credential, fingerprint and response keys. It has no `Debug`, so it cannot reach a log.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyRing {
    pub(crate) credential: KeyVersions,
    fingerprint: KeyVersions,
    response: KeyVersions,
}

impl KeyRing {
    pub fn generate() -> Self {
        Self {
            credential: KeyVersions::generate(),
            fingerprint: KeyVersions::generate(),
            response: KeyVersions::generate(),
        }
    }

    pub fn load(path: impl AsRef<Path>) -> Result<Self, KeyError> {
        let path = path.as_ref();
        let content = std::fs::read(path).map_err(|source| KeyError::Io {
            path: path.into(),
            source,
        })?;
        serde_json::from_slice(&content).map_err(|error| KeyError::Malformed {
            path: path.into(),
            line: error.line(),
        })
    }

    /// Replaces the file at `path` atomically and durably, with mode 0600.
    pub fn save(&self, path: impl AsRef<Path>) -> Result<(), KeyError> {
        let path = path.as_ref();
        let write_file = || -> io::Result<()> {
            let absolute_path = std::path::absolute(path)?;
            let directory = absolute_path.parent().unwrap_or(&absolute_path);
            let mut file = tempfile::NamedTempFile::new_in(directory)?;
            file.write_all(&serde_json::to_vec_pretty(self)?)?;
            file.as_file().sync_all()?;
            file.persist(path)?;
            std::fs::File::open(directory)?.sync_all()
        };
        write_file().map_err(|source| KeyError::Io {
            path: path.into(),
            source,
        })
    }

    /// Returns the value that is stored in place of the payload. It is keyed because payloads
    /// hold card numbers, which a search would recover from a plain hash.
    pub fn compute_fingerprint(&self, request: &RequestKey) -> Vec<u8> {
        let (version, key) = self.fingerprint.get_current();
        let mac = compute_payload_mac(key, request);
        [&version.to_be_bytes(), &mac[..FINGERPRINT_BYTES]].concat()
    }

    /// Returns whether `fingerprint` was computed from the same payload as `request`.
    pub fn matches_fingerprint(
        &self,
        request: &RequestKey,
        fingerprint: &[u8],
    ) -> Result<bool, KeyError> {
        let (key, stored_mac) = self.fingerprint.split_version(fingerprint)?;
        let mac = compute_payload_mac(key, request);
        Ok(mac[..FINGERPRINT_BYTES].ct_eq(stored_mac).into())
    }

    /// Encrypts a response body so that it decrypts only for the same function and request ID.
    pub fn encrypt_response(&self, function_name: &str, request_id: &str, body: &[u8]) -> Vec<u8> {
        let (version, key) = self.response.get_current();
        let salt: [u8; SALT_BYTES] = generate_random_bytes();
        let header_length = VERSION_BYTES + SALT_BYTES;
        let mut output = Vec::with_capacity(header_length + body.len() + AES_256_GCM.tag_len());
        output.extend(version.to_be_bytes());
        output.extend(salt);
        output.extend_from_slice(body);
        let (cipher, nonce) = derive_cipher(key, &salt, function_name, request_id);
        let tag = cipher
            .seal_in_place_separate_tag(nonce, Aad::empty(), &mut output[header_length..])
            .expect("a response is far below the AES-GCM size limit");
        output.extend_from_slice(tag.as_ref());
        output
    }

    pub fn decrypt_response(
        &self,
        function_name: &str,
        request_id: &str,
        encrypted_body: &[u8],
    ) -> Result<Vec<u8>, KeyError> {
        let (key, rest) = self.response.split_version(encrypted_body)?;
        let (salt, ciphertext) = rest.split_first_chunk().ok_or(KeyError::Corrupt)?;
        let (cipher, nonce) = derive_cipher(key, salt, function_name, request_id);
        let mut body = ciphertext.to_vec();
        let body_length = cipher
            .open_in_place(nonce, Aad::empty(), &mut body)
            .map_err(|_| KeyError::Corrupt)?
            .len();
        body.truncate(body_length);
        Ok(body)
    }
}

fn compute_payload_mac(key: &Key, request: &RequestKey) -> [u8; 32] {
    key.compute_mac(&[
        request.function_name.as_bytes(),
        request.request_id.as_bytes(),
        &request.payload_digest,
    ])
}

/// Derives a key for one message. Random AES-GCM nonces under one key are safe for 2^32 messages,
/// which is five days at 10,000 commits a second.
fn derive_cipher(
    key: &Key,
    salt: &[u8; SALT_BYTES],
    function_name: &str,
    request_id: &str,
) -> (LessSafeKey, Nonce) {
    let message_key = key.compute_mac(&[salt, function_name.as_bytes(), request_id.as_bytes()]);
    let message_key = UnboundKey::new(&AES_256_GCM, &message_key).expect("the key has 32 bytes");
    (
        LessSafeKey::new(message_key),
        Nonce::assume_unique_for_key([0; 12]),
    )
}

fn generate_random_bytes<const LENGTH: usize>() -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    aws_lc_rs::rand::fill(&mut bytes).expect("the system's random generator is available");
    bytes
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    fn build_request(request_id: &str, payload: &str) -> RequestKey {
        RequestKey {
            function_name: "tokenize".into(),
            request_id: request_id.into(),
            payload_digest: payload.as_bytes().to_vec().into(),
        }
    }

    fn rotate_key(versions: &mut KeyVersions) {
        let previous = std::mem::replace(versions, KeyVersions::generate()).current;
        versions.current.version = previous.version + 1;
        versions.accepted.insert(previous.version, previous.key);
    }

    #[test]
    fn stored_values_survive_rotation_and_reload() {
        let original = KeyRing::generate();
        let request = build_request("r1", "payload");
        let fingerprint = original.compute_fingerprint(&request);
        let encrypted_body = original.encrypt_response("tokenize", "r1", b"body");

        let mut rotated = original.clone();
        rotate_key(&mut rotated.fingerprint);
        rotate_key(&mut rotated.response);
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("keys.json");
        rotated.save(&path).unwrap();
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        let rotated = KeyRing::load(&path).unwrap();

        assert!(rotated.matches_fingerprint(&request, &fingerprint).unwrap());
        let other = build_request("r1", "other payload");
        assert!(!rotated.matches_fingerprint(&other, &fingerprint).unwrap());
        let body = rotated.decrypt_response("tokenize", "r1", &encrypted_body);
        assert_eq!(body.unwrap(), b"body");

        // An unknown version is an error, never a mismatch that a client would see as a conflict.
        let result = original.matches_fingerprint(&request, &rotated.compute_fingerprint(&request));
        assert!(matches!(result, Err(KeyError::UnknownVersion(2))));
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

    #[test]
    fn load_error_omits_file_content() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, r#"{"credential": "secret-value"}"#).unwrap();
        let message = KeyRing::load(&file).err().unwrap().to_string();
        assert!(message.contains("line 1") && !message.contains("secret-value"));
    }
}
