//! The checks that need no database. None depends on the time, so every replica rejects the same
//! items. Replicas can differ in their key versions, so those decide no rejection.

use clonesafe_faults::is_injected;
use clonesafe_protocol::cells::split_generation;
use clonesafe_protocol::credential::{
    CredentialError, ParsedCredential, parse_credential, verify_credential,
};
use clonesafe_protocol::identifiers::{is_valid_function_name, is_valid_request_id};
use clonesafe_protocol::keys::KeyRing;
use clonesafe_protocol::limits::{MAX_ENTRIES_BYTES, MAX_ENTRY_COUNT, MAX_RESPONSE_BYTES};
use clonesafe_protocol::messages::FUNCTION_CALLER_PREFIX;
use clonesafe_protocol::rpc::{CommitItem, CommitResult, CommitStatus, RequestKey, StoredResponse};

use crate::commit_batch::Outcome;
use crate::fence::Takeover;
use crate::outbox::encode_outbox_rows;
use crate::unique_values::{UniqueValue, hash_unique_values};

/// `jsonb` writes a number without its exponent, so the 8 bytes of `1e131071` are read back as 128 KiB.
const MAX_EXPONENT_SUM: u64 = 64 * 1024 * 1024;
/// PostgreSQL's own limit, about 14,000 levels by default, depends on the stack that its caller has used.
const MAX_ENTRY_DEPTH: usize = 4096;

/// A commit that is authentic and that cannot fail the statement of its batch.
pub(crate) struct ValidCommit {
    pub(crate) host_id: String,
    pub(crate) host_epoch: u64,
    pub(crate) slot_index: u32,
    pub(crate) takeover: Option<Takeover>,
    pub(crate) credential_expiry_ms: i64,
    pub(crate) deadline_ms: i64,
    pub(crate) key: RequestKey,
    pub(crate) response: StoredResponse,
    pub(crate) entries: Vec<String>,
    pub(crate) outbox_rows: Vec<String>,
    pub(crate) unique_values: Vec<UniqueValue>,
}

impl ValidCommit {
    /// Returns whether a stored row is that of this execution.
    pub(crate) fn is_stored_as(&self, stored: &StoredResponse, deadline_ms: i64) -> bool {
        let is_same_attempt = stored.attempt_id == self.key.attempt_id;
        (is_same_attempt || is_injected("ignore_attempt_id"))
            && deadline_ms == self.deadline_ms
            && stored.generation == self.response.generation
            && stored.is_cold_start == self.response.is_cold_start
            && stored.body == self.response.body
    }

    /// A node of release 0.3.0 lacks this limit and can have committed a copy, so the rejection needs a lookup.
    pub(crate) fn check_entry_depths(&self) -> Result<(), Outcome> {
        let is_too_deep = |entry: &String| {
            entry.len() > MAX_ENTRY_DEPTH && measure_depth(entry) > MAX_ENTRY_DEPTH
        };
        match self.entries.iter().position(is_too_deep) {
            Some(index) => Err(Outcome::InvalidEntry(format!(
                "ledger entry {index} has more than {MAX_ENTRY_DEPTH} levels of arrays and objects"
            ))),
            None => Ok(()),
        }
    }
}

pub(crate) fn is_valid_key(key: &RequestKey) -> bool {
    is_valid_function_name(&key.function_name) && is_valid_request_id(&key.request_id)
}

/// Returns the item's result if it is rejected.
pub(crate) fn validate_item(
    keys: &KeyRing,
    host_id: &str,
    mut item: CommitItem,
) -> Result<ValidCommit, CommitResult> {
    let messages = item.detach_messages();
    let (key, response) = (
        item.key.unwrap_or_default(),
        item.response.unwrap_or_default(),
    );
    let generation = response.generation;
    let credential = check_credential(keys, &item.credential, host_id, generation).map_err(
        |(status, cause)| {
            tracing::info!(host = %host_id, generation, cause, "rejected a commit's credential");
            build_result(status)
        },
    )?;
    // Nodes of that release forward neither an attempt ID nor `unique_fields`.
    if key.attempt_id == 0 {
        tracing::warn!(host = %host_id, "refused a commit from a host or gateway of release 0.1.0");
        return Err(build_result(CommitStatus::Unspecified));
    }
    let reject = |message| CommitResult {
        message,
        ..build_result(CommitStatus::InvalidEntry)
    };
    check_content(&key, &response, &item.entries).map_err(reject)?;
    let (pointers, cell_index) = (&item.unique_fields, split_generation(generation).0);
    let unique_values = hash_unique_values(
        keys,
        &key.function_name,
        cell_index,
        pointers,
        &response.body,
    );
    let outbox_rows = encode_outbox_rows(keys, &key.function_name, &messages);
    let outbox_rows = outbox_rows.map_err(|cause| reject(cause.into()))?;
    let unique_values = unique_values.ok_or_else(|| {
        reject("the response is not valid JSON, so its unique_fields cannot be checked".into())
    })?;
    Ok(ValidCommit {
        host_id: credential.claims.host_id,
        host_epoch: credential.claims.epoch,
        slot_index: credential.claims.slot_index,
        takeover: (item.takeover_sequence != 0).then_some(Takeover {
            epoch: credential.claims.epoch.cast_signed(),
            sequence: item.takeover_sequence.cast_signed(),
        }),
        credential_expiry_ms: credential.expires_at_unix_ms.cast_signed(),
        deadline_ms: i64::try_from(item.deadline_unix_ms).unwrap_or(i64::MAX),
        key,
        response,
        entries: item.entries,
        outbox_rows,
        unique_values,
    })
}

pub(crate) fn build_result(status: CommitStatus) -> CommitResult {
    CommitResult {
        status: status.into(),
        ..CommitResult::default()
    }
}

fn check_credential(
    keys: &KeyRing,
    text: &str,
    host_id: &str,
    generation: u64,
) -> Result<ParsedCredential, (CommitStatus, String)> {
    let reject = |cause: &str| (CommitStatus::InvalidCredential, cause.to_owned());
    let convert_error = |error: CredentialError| match error {
        CredentialError::UnacceptedKey => (CommitStatus::Unspecified, error.to_string()),
        _ => reject(&error.to_string()),
    };
    let credential = parse_credential(text).map_err(convert_error)?;
    if is_injected("skip_credential_check") {
        return Ok(credential);
    }
    verify_credential(keys, &credential).map_err(convert_error)?;
    if credential.claims.host_id != host_id {
        return Err(reject("the credential belongs to another host"));
    }
    if credential.claims.generation != generation {
        return Err(reject("the credential belongs to another generation"));
    }
    Ok(credential)
}

fn check_content(
    key: &RequestKey,
    response: &StoredResponse,
    entries: &[String],
) -> Result<(), String> {
    if !is_valid_key(key) {
        return Err("the function name or the request ID is malformed".into());
    }
    let caller_name = key.caller.strip_prefix(FUNCTION_CALLER_PREFIX);
    if !key.caller.is_empty() && !is_valid_function_name(caller_name.unwrap_or(&key.caller)) {
        return Err("the caller is malformed".into());
    }
    if response.body.len() > MAX_RESPONSE_BYTES {
        return Err(format!("the response exceeds {MAX_RESPONSE_BYTES} bytes"));
    }
    let entry_byte_count: usize = entries.iter().map(String::len).sum();
    if entries.len() > MAX_ENTRY_COUNT || entry_byte_count > MAX_ENTRIES_BYTES {
        return Err(format!(
            "the ledger entries exceed {MAX_ENTRY_COUNT} items or {MAX_ENTRIES_BYTES} bytes"
        ));
    }
    if entries
        .iter()
        .map(|entry| sum_exponents(entry))
        .sum::<u64>()
        > MAX_EXPONENT_SUM
    {
        return Err(format!(
            "the numbers in the ledger entries exceed {MAX_EXPONENT_SUM} digits without their exponents"
        ));
    }
    // PostgreSQL rejects this byte while it reads the parameters, before the procedure runs.
    match entries.iter().position(|entry| entry.contains('\0')) {
        Some(index) => Err(format!("ledger entry {index} contains a NUL byte")),
        None => Ok(()),
    }
}

/// Returns the bytes of `json` that are outside its strings, with their offsets.
fn list_unquoted_bytes(json: &str) -> impl Iterator<Item = (usize, u8)> {
    let (mut is_in_string, mut is_escaped) = (false, false);
    json.bytes().enumerate().filter(move |(_, byte)| {
        if std::mem::take(&mut is_escaped) {
            return false;
        }
        is_escaped = *byte == b'\\';
        is_in_string ^= *byte == b'"';
        !is_in_string
    })
}

/// Returns the sum of the magnitudes of the exponents in `json`.
fn sum_exponents(json: &str) -> u64 {
    let parse_exponent = |(offset, _): (usize, u8)| {
        let rest = json[offset + 1..].trim_start_matches(['+', '-']);
        let length = rest.bytes().take_while(u8::is_ascii_digit).count();
        // PostgreSQL refuses an exponent that does not fit.
        u64::from(rest[..length].parse::<u32>().unwrap_or(0))
    };
    let markers = list_unquoted_bytes(json).filter(|(_, byte)| matches!(byte, b'e' | b'E'));
    markers.map(parse_exponent).sum()
}

/// Returns the most arrays and objects that enclose one another in `json`.
fn measure_depth(json: &str) -> usize {
    let depths = list_unquoted_bytes(json).scan(0_usize, |depth, (_, byte)| {
        match byte {
            b'[' | b'{' => *depth += 1,
            b']' | b'}' => *depth = depth.saturating_sub(1),
            _ => {}
        }
        Some(*depth)
    });
    depths.max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn depth_counts_neither_siblings_nor_strings() {
        assert_eq!(
            measure_depth(r#"[{"a": "[[\"[[\\"}, [], [], {"b": [1]}]"#),
            3
        );
    }

    #[test]
    fn entries_whose_numbers_expand_beyond_the_limit_are_refused() {
        assert_eq!(
            sum_exponents(r#"[1e5, 2E-007, true, "1e9", "\"1e9\\", 1e+30]"#),
            42
        );
        let key = RequestKey {
            function_name: "f".into(),
            request_id: "r".into(),
            ..RequestKey::default()
        };
        let check_numbers = |count| {
            check_content(
                &key,
                &StoredResponse::default(),
                &vec!["1e131071".to_owned(); count],
            )
        };
        assert_eq!(check_numbers(512), Ok(()));
        assert!(check_numbers(513).is_err(), "the entries were accepted");
    }
}
