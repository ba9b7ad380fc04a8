//! The check of one answer against the Invoke contract and that of the `tokenize` examples.

use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED, UnparsedPublicKey};
use bytes::Bytes;
use clonesafe_protocol::api::ErrorBody;
use http::{Response, StatusCode};
use serde_json::Value;

use crate::Payload;

/// A copy of a final response. The original would keep its connection's read buffer alive.
pub(crate) struct Answer {
    status: StatusCode,
    is_function_error: bool,
    pub(crate) generation: String,
    worker_id: String,
    pub(crate) is_cold: Option<bool>,
    pub(crate) is_replayed: Option<bool>,
    pub(crate) server_timing: String,
    body: Vec<u8>,
    /// The card number in the request, if that was a payment.
    card_number: Option<String>,
}

/// The name of a field that must not repeat, and a hash of its value.
pub(crate) type UniqueValue<'a> = (&'a str, u128);

impl Answer {
    pub(crate) fn new(response: &Response<Bytes>, card_number: Option<String>) -> Self {
        let get_header = |name| {
            let value = response.headers().get(name);
            value.and_then(|value| value.to_str().ok()).unwrap_or("")
        };
        Self {
            status: response.status(),
            is_function_error: response.headers().contains_key("x-amz-function-error"),
            generation: get_header("clonesafe-generation").to_owned(),
            worker_id: get_header("clonesafe-worker-id").to_owned(),
            is_cold: match get_header("clonesafe-start") {
                "cold" => Some(true),
                "warm" => Some(false),
                _ => None,
            },
            is_replayed: get_header("clonesafe-replayed").parse().ok(),
            server_timing: get_header("server-timing").to_owned(),
            body: response.body().to_vec(),
            card_number,
        }
    }

    pub(crate) fn is_acknowledged(&self) -> bool {
        self.status == StatusCode::OK && !self.is_function_error
    }

    pub(crate) fn is_refusal(&self) -> bool {
        self.status == StatusCode::TOO_MANY_REQUESTS
    }

    /// Returns a hash of everything that a replay must repeat.
    pub(crate) fn hash_execution(&self) -> u128 {
        let identity = format!("{} {} ", self.generation, self.worker_id);
        hash_value([identity.as_bytes(), &self.body].concat())
    }

    /// Appends the values that must not repeat. Returns the first defect, which quotes no output.
    pub(crate) fn check_fields<'a>(
        &self,
        payload: &'a Payload,
        unique_values: &mut Vec<UniqueValue<'a>>,
    ) -> Result<(), String> {
        if let Some(card_number) = &self.card_number
            && String::from_utf8_lossy(&self.body).contains(card_number)
        {
            return Err("the response contains the card number".into());
        }
        self.check_acknowledgement()?;
        if self.is_cold == Some(true) {
            unique_values.push(("generation", hash_value(&self.generation)));
            unique_values.push(("worker_id", hash_value(&self.worker_id)));
        }
        let body = serde_json::from_slice(&self.body).unwrap_or(Value::Null);
        let Payload::Fixed { unique_fields, .. } = payload else {
            return self.check_receipt(&body, unique_values);
        };
        for pointer in unique_fields {
            let value = body.pointer(pointer);
            let value = value.ok_or_else(|| format!("the response has no {pointer}"))?;
            unique_values.push((pointer, hash_value(value.to_string())));
        }
        Ok(())
    }

    fn check_acknowledgement(&self) -> Result<(), String> {
        if self.status != StatusCode::OK {
            let error = serde_json::from_slice::<ErrorBody>(&self.body);
            let message = error.map_or_else(|_| "no message".into(), |error| error.message);
            return Err(format!("HTTP {}: {message}", self.status));
        }
        if self.is_function_error {
            return Err("function error; `clonesafe invoke` shows its message".into());
        }
        let headers = [
            (
                "Clonesafe-Generation",
                self.generation.parse::<u64>().is_ok(),
            ),
            ("Clonesafe-Worker-Id", !self.worker_id.is_empty()),
            ("Clonesafe-Start", self.is_cold.is_some()),
            ("Clonesafe-Replayed", self.is_replayed.is_some()),
        ];
        match headers.iter().find(|(_, is_valid)| !is_valid) {
            Some((name, _)) => Err(format!("the header {name} is missing or invalid")),
            None => Ok(()),
        }
    }

    fn check_receipt(
        &self,
        receipt: &Value,
        unique_values: &mut Vec<UniqueValue<'_>>,
    ) -> Result<(), String> {
        let describe_field = |name| format!("{name} is missing or malformed");
        let get_text = |name| {
            (receipt[name].as_str().filter(|text| !text.is_empty()))
                .ok_or_else(|| describe_field(name))
        };
        let decode_hex = |name, lengths: std::ops::RangeInclusive<usize>| {
            (hex::decode(get_text(name)?).ok())
                .filter(|bytes| lengths.contains(&bytes.len()))
                .ok_or_else(|| describe_field(name))
        };
        let token = get_text("token")?;
        let signature = decode_hex("signature", 64..=64)?;
        let library_random = decode_hex("library_random", 16..=16)?;
        unique_values.extend([
            ("payment_id", hash_value(get_text("payment_id")?)),
            ("token", hash_value(token)),
            ("nonce", hash_value(decode_hex("nonce", 12..=12)?)),
            ("random", hash_value(decode_hex("random", 16..=usize::MAX)?)),
            ("library_random", hash_value(library_random)),
            ("signature r", hash_value(&signature[..32])),
        ]);
        for (name, header) in [
            ("generation", &self.generation),
            ("worker_id", &self.worker_id),
        ] {
            if get_text(name)? != header {
                return Err(format!("{name} differs from its header"));
            }
        }
        if !receipt["fraud_score"].is_number() {
            return Err(describe_field("fraud_score"));
        }
        UnparsedPublicKey::new(&ECDSA_P256_SHA256_FIXED, decode_hex("public_key", 65..=65)?)
            .verify(token.as_bytes(), &signature)
            .map_err(|_| "signature does not match token and public_key".into())
    }
}

fn hash_value(value: impl AsRef<[u8]>) -> u128 {
    let hash = blake3::hash(value.as_ref());
    u128::from_le_bytes(hash.as_bytes().as_chunks().0[0])
}
