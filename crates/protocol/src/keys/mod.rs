//! The cluster's symmetric keys. Gateway, lease and ledger nodes hold them; hosts do not.
//!
//! No type that contains a key has `Debug`, so none can reach a log.

mod ring;
mod root;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};

pub use self::ring::{KeyPurpose, KeyRing};
pub use self::root::RootKeys;

pub(crate) const VERSION_BYTES: usize = 4;
const SALT_BYTES: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    #[error("the root key must be one or more lines of 64 hexadecimal digits")]
    MalformedRootKey,
    #[error(
        "the root key does not decrypt the key ring in the database; give this node the root key \
         of that cluster"
    )]
    WrongRootKey,
    #[error("this node's key ring lacks version {version} of the {purpose} key")]
    UnknownVersion { purpose: KeyPurpose, version: u32 },
    #[error(
        "version {version} of the {purpose} key in the database differs from this node's, because \
         the database was restored and the key rotated again; restart this node"
    )]
    Diverged { purpose: KeyPurpose, version: u32 },
    #[error("a stored value is corrupt, or was written with another cluster's key ring")]
    Corrupt,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct Key(#[serde(with = "hex")] pub(crate) [u8; 32]);

impl Key {
    fn generate() -> Self {
        Self(generate_random_bytes())
    }

    /// Returns a MAC over `fields`. Length prefixes make the encoding unambiguous.
    pub(crate) fn compute_mac(&self, fields: &[&[u8]]) -> [u8; 32] {
        self.hash_fields(fields.iter().copied())
    }

    fn hash_fields<'a>(&self, fields: impl Iterator<Item = &'a [u8]>) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        for field in fields {
            hasher.update(&(field.len() as u64).to_le_bytes());
            hasher.update(field);
        }
        hasher.finalize().into()
    }

    /// Returns `header`, a salt, the ciphertext and its tag.
    fn encrypt_value(&self, header: &[u8], context: &[&[u8]], plaintext: &[u8]) -> Vec<u8> {
        let salt: [u8; SALT_BYTES] = generate_random_bytes();
        let text_offset = header.len() + SALT_BYTES;
        let mut output = Vec::with_capacity(text_offset + plaintext.len() + AES_256_GCM.tag_len());
        output.extend_from_slice(header);
        output.extend(salt);
        output.extend_from_slice(plaintext);
        let (cipher, nonce) = self.derive_cipher(&salt, context);
        let tag = cipher
            .seal_in_place_separate_tag(nonce, Aad::empty(), &mut output[text_offset..])
            .expect("a value is far below the AES-GCM size limit");
        output.extend_from_slice(tag.as_ref());
        output
    }

    /// Reverses [`Self::encrypt_value`]. `encrypted` starts after the header.
    fn decrypt_value(&self, context: &[&[u8]], encrypted: &[u8]) -> Result<Vec<u8>, KeyError> {
        let (salt, ciphertext) = encrypted.split_first_chunk().ok_or(KeyError::Corrupt)?;
        let (cipher, nonce) = self.derive_cipher(salt, context);
        let mut plaintext = ciphertext.to_vec();
        let opened = cipher.open_in_place(nonce, Aad::empty(), &mut plaintext);
        let length = opened.map_err(|_| KeyError::Corrupt)?.len();
        plaintext.truncate(length);
        Ok(plaintext)
    }

    /// Derives a key for one message. Random AES-GCM nonces under one key are safe for 2^32
    /// messages, which is five days at 10,000 commits a second.
    fn derive_cipher(&self, salt: &[u8; SALT_BYTES], context: &[&[u8]]) -> (LessSafeKey, Nonce) {
        let fields = std::iter::once(salt.as_slice()).chain(context.iter().copied());
        let message_key = UnboundKey::new(&AES_256_GCM, &self.hash_fields(fields));
        (
            LessSafeKey::new(message_key.expect("the key has 32 bytes")),
            Nonce::assume_unique_for_key([0; 12]),
        )
    }
}

pub fn generate_random_bytes<const LENGTH: usize>() -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    aws_lc_rs::rand::fill(&mut bytes).expect("the system's random generator is available");
    bytes
}
