//! Signing secrets, in the formats of Standard Webhooks (<https://www.standardwebhooks.com>).

use aws_lc_rs::hmac;
use base64::prelude::{BASE64_STANDARD, Engine};
use clonesafe_protocol::keys::{KeyError, KeyPurpose, KeyRing, generate_random_bytes};

use super::endpoint::EndpointKey;

pub(super) struct Secret(Vec<u8>);

impl Secret {
    pub fn generate_secret() -> Self {
        Self(generate_random_bytes::<32>().into())
    }

    pub fn format_secret(&self) -> String {
        format!("whsec_{}", BASE64_STANDARD.encode(&self.0))
    }

    pub fn encrypt_secret(&self, keys: &KeyRing, key: &EndpointKey) -> Vec<u8> {
        keys.encrypt_value(KeyPurpose::Secret, &build_context(key), &self.0)
    }

    pub fn decrypt_secret(
        keys: &KeyRing,
        key: &EndpointKey,
        ciphertext: &[u8],
    ) -> Result<Self, KeyError> {
        keys.decrypt_value(KeyPurpose::Secret, &build_context(key), ciphertext)
            .map(Self)
    }

    /// Returns one element of the header `webhook-signature`.
    pub fn sign_webhook(&self, webhook_id: &str, timestamp_s: u64, payload: &[u8]) -> String {
        let mut context = hmac::Context::with_key(&hmac::Key::new(hmac::HMAC_SHA256, &self.0));
        context.update(format!("{webhook_id}.{timestamp_s}.").as_bytes());
        context.update(payload);
        format!("v1,{}", BASE64_STANDARD.encode(context.sign()))
    }
}

fn build_context(key: &EndpointKey) -> [&[u8]; 3] {
    ["webhook", &key.function_name, &key.endpoint_name].map(str::as_bytes)
}
