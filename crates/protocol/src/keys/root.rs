//! The root key, which encrypts the key ring and nothing else.

use super::{Key, KeyError, KeyRing};

/// Names the format of the stored ring.
const CONTEXT: &[&[u8]] = &[b"clonesafe key ring 1"];

/// The root key. During its rotation there are two: the new one first, then the old one.
#[derive(Clone)]
pub struct RootKeys(Vec<Key>);

impl RootKeys {
    pub fn generate() -> Self {
        Self(vec![Key::generate()])
    }

    /// Parses one hexadecimal key from each line of `text`.
    pub fn parse(text: &str) -> Result<Self, KeyError> {
        let words = text.trim_start_matches('\u{feff}').split_whitespace();
        let keys = words.map(|word| hex::FromHex::from_hex(word).map(Key));
        match keys.collect::<Result<Vec<_>, _>>() {
            Ok(keys) if !keys.is_empty() => Ok(Self(keys)),
            _ => Err(KeyError::MalformedRootKey),
        }
    }

    /// Returns a value for each key, in order, that identifies it and reveals nothing about it.
    pub fn list_key_ids(&self) -> Vec<Vec<u8>> {
        // The field is shorter than a salt, so no ID equals a message key.
        let compute_id = |key: &Key| key.compute_mac(&[b"root key ID"]).to_vec();
        self.0.iter().map(compute_id).collect()
    }

    /// Encrypts `ring` with the key at `key_index`, which is 0 or comes from `decrypt_ring`.
    pub fn encrypt_ring(&self, key_index: usize, ring: &KeyRing) -> Vec<u8> {
        let document = serde_json::to_vec(ring).expect("a key ring is serializable");
        self.0[key_index].encrypt_value(&[], CONTEXT, &document)
    }

    /// Returns the ring, and the index of the key that decrypted it.
    pub fn decrypt_ring(&self, encrypted_ring: &[u8]) -> Result<(KeyRing, usize), KeyError> {
        let decrypt = |(index, key): (usize, &Key)| {
            Some((key.decrypt_value(CONTEXT, encrypted_ring).ok()?, index))
        };
        let decrypted = self.0.iter().enumerate().find_map(decrypt);
        let (document, key_index) = decrypted.ok_or(KeyError::WrongRootKey)?;
        // The parser's message can quote key material.
        let ring = serde_json::from_slice(&document).map_err(|_| KeyError::Corrupt)?;
        Ok((ring, key_index))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_listed_key_decrypts_the_ring() {
        let (old_text, new_text) = ("0a".repeat(32), "0B".repeat(32));
        let old_keys = RootKeys::parse(&old_text).unwrap();
        let encrypted_ring = old_keys.encrypt_ring(0, &KeyRing::generate());
        let both_keys = RootKeys::parse(&format!("\u{feff}{new_text} \r\n{old_text}\r\n")).unwrap();
        assert_eq!(both_keys.decrypt_ring(&encrypted_ring).unwrap().1, 1);
        let new_keys = RootKeys::parse(&new_text).unwrap();
        let error = new_keys.decrypt_ring(&encrypted_ring).err();
        assert_eq!(error, Some(KeyError::WrongRootKey));
    }

    #[test]
    fn malformed_text_is_rejected() {
        for text in ["", " \n", "0a", &"0a".repeat(33), &"zz".repeat(32)] {
            let error = RootKeys::parse(text).err();
            assert_eq!(error, Some(KeyError::MalformedRootKey), "{text:?}");
        }
    }
}
