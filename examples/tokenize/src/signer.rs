//! ECDSA P-256 signatures with a key from the configuration.

use clonesafe_sdk::Error;
use ring::rand::SystemRandom;
use ring::signature::{self, EcdsaKeyPair, KeyPair, Signature, UnparsedPublicKey};
use rustls_pki_types::PrivatePkcs8KeyDer;
use rustls_pki_types::pem::PemObject;

const DEMONSTRATION_KEY_PATH: &str = "demonstration-key.pem";

pub struct Signer {
    key_pair: EcdsaKeyPair,
}

impl Signer {
    /// Loads the key in `SIGNING_KEY_PEM`, or else the demonstration key.
    pub fn load() -> Result<Self, Error> {
        let pem = match std::env::var_os("SIGNING_KEY_PEM") {
            Some(pem) => pem.into_encoded_bytes(),
            None => std::fs::read(DEMONSTRATION_KEY_PATH)
                .map_err(|error| format!("cannot read {DEMONSTRATION_KEY_PATH}: {error}"))?,
        };
        let algorithm = &signature::ECDSA_P256_SHA256_FIXED_SIGNING;
        let key_pair = PrivatePkcs8KeyDer::from_pem_slice(&pem)
            .ok()
            .and_then(|key| {
                EcdsaKeyPair::from_pkcs8(algorithm, key.secret_pkcs8_der(), &SystemRandom::new())
                    .ok()
            })
            .ok_or("SIGNING_KEY_PEM must hold an unencrypted P-256 key in PKCS#8 PEM format")?;
        Ok(Self { key_pair })
    }

    /// Returns `r` followed by `s`. The nonce mixes the key, the message and kernel randomness.
    pub fn sign_message(&self, message: &[u8]) -> Result<Signature, Error> {
        Ok(self.key_pair.sign(&SystemRandom::new(), message)?)
    }

    /// Returns the uncompressed SEC1 point.
    pub fn get_public_key(&self) -> &[u8] {
        self.key_pair.public_key().as_ref()
    }

    /// Signs `message` and verifies the result.
    pub fn check_signature(&self, message: &[u8]) -> Result<(), Error> {
        let public_key =
            UnparsedPublicKey::new(&signature::ECDSA_P256_SHA256_FIXED, self.get_public_key());
        Ok(public_key.verify(message, self.sign_message(message)?.as_ref())?)
    }
}
