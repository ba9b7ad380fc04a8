//! The secrets of one version. They exist on a host only in this cache's memory.

use std::collections::{BTreeSet, HashSet};
use std::ops::Bound::{Included, Unbounded};
use std::sync::{Arc, Weak};
use std::time::Duration;

use aho_corasick::{AhoCorasick, AhoCorasickKind, MatchKind};
use bytes::Bytes;
use clonesafe_protocol::rpc::lease_client::LeaseClient;
use clonesafe_protocol::rpc::{GetSecretsRequest, SecretValue};
use clonesafe_transport::ReplicaSet;
use parking_lot::RwLock;
use tokio::time::{Instant, sleep};
use tonic::Status;

use crate::guest::{Response, redact_card_numbers};

const REFRESH_INTERVAL: Duration = Duration::from_secs(15);
const RETRY_INTERVAL: Duration = Duration::from_secs(3);
/// A value that was read longer ago may have been rotated, and is not served.
const MAX_AGE: Duration = Duration::from_secs(60);
const CALL_TIMEOUT: Duration = Duration::from_secs(8);
/// A shorter line of a secret would match ordinary text.
const MIN_REDACTED_BYTES: usize = 6;
/// Workers can hold earlier values, so the latest lines of those are redacted too.
const MAX_REDACTED_LINE_COUNT: usize = 4096;

#[derive(Default)]
pub struct FunctionSecrets {
    snapshot: RwLock<Option<Snapshot>>,
    /// The values that initialization read. The image holds them, however often they are rotated.
    image_values: Vec<Bytes>,
}

struct Snapshot {
    values: Vec<SecretValue>,
    requested_at: Instant,
    /// The oldest is first.
    redacted_lines: Vec<Bytes>,
    sorted_lines: BTreeSet<Bytes>,
    matcher: AhoCorasick,
}

impl Snapshot {
    /// Returns the offset of the longest suffix of `text` that starts a redacted line.
    fn find_partial_line(&self, text: &[u8]) -> Option<usize> {
        (0..text.len()).find(|start| {
            let tail = &text[*start..];
            let mut lines = (self.sorted_lines).range::<[u8], _>((Included(tail), Unbounded));
            lines.next().is_some_and(|line| line.starts_with(tail))
        })
    }
}

impl FunctionSecrets {
    /// Loads the secrets in `names`, and refreshes them for as long as the result exists.
    pub async fn load_and_refresh(
        service: &ReplicaSet,
        function_name: &str,
        names: &[String],
        image_values: &[String],
    ) -> Result<Arc<Self>, Status> {
        let secrets = Arc::new(Self {
            image_values: image_values.iter().cloned().map(Bytes::from).collect(),
            ..Self::default()
        });
        if !names.is_empty() {
            let request = GetSecretsRequest {
                function_name: function_name.to_owned(),
                names: names.to_vec(),
            };
            secrets.refresh_values(service, &request).await?;
            tokio::spawn(run_refreshes(
                Arc::downgrade(&secrets),
                service.clone(),
                request,
            ));
        }
        Ok(secrets)
    }

    pub fn find_value(&self, name: &str) -> Option<String> {
        let snapshot = self.snapshot.read();
        let mut values = snapshot.iter().flat_map(|snapshot| &snapshot.values);
        let secret = values.find(|secret| secret.name == name)?;
        Some(String::from_utf8_lossy(&secret.value).into_owned())
    }

    /// Returns whether a value may have been rotated more than `MAX_AGE` ago.
    pub fn is_stale(&self) -> bool {
        let snapshot = self.snapshot.read();
        (snapshot.as_ref()).is_some_and(|snapshot| snapshot.requested_at.elapsed() > MAX_AGE)
    }

    /// Returns the response to a guest's call for the secret `name`.
    pub fn describe_secret(&self, name: &str) -> Response {
        if self.is_stale() {
            let message = "the host cannot refresh its secrets; retry later";
            return Response::create_error(
                "503 Service Unavailable",
                "SecretsUnavailable",
                message,
            );
        }
        let snapshot = self.snapshot.read();
        let mut values = snapshot.iter().flat_map(|snapshot| &snapshot.values);
        match values.find(|secret| secret.name == name) {
            Some(SecretValue { version, value, .. }) => {
                let value = String::from_utf8_lossy(value);
                let document = serde_json::json!({"version": version, "value": value});
                Response::new("200 OK", document.to_string())
            }
            None => Response::create_error(
                "404 Not Found",
                "UnknownSecret",
                "the secret is not set, or function.toml lists it in neither `secrets` nor \
                 `init_secrets`",
            ),
        }
    }

    /// Replaces every line of a secret in `text`. If `is_truncated`, also a start of one at the end.
    pub fn redact_text(&self, text: &[u8], is_truncated: bool) -> Option<Vec<u8>> {
        let snapshot = self.snapshot.read();
        let snapshot = snapshot.as_ref()?;
        let mut redacted = Vec::with_capacity(text.len());
        (snapshot.matcher).replace_all_with_bytes(text, &mut redacted, |_, _, output| {
            output.extend(b"[redacted]");
            true
        });
        if is_truncated {
            let start = snapshot.find_partial_line(&redacted);
            redacted.truncate(start.unwrap_or(redacted.len()));
        }
        // A secret's line can include JSON's own quotes and commas.
        let is_json = |bytes: &[u8]| serde_json::from_slice::<serde::de::IgnoredAny>(bytes).is_ok();
        if redacted != text && is_json(text) && !is_json(&redacted) {
            let sanitized = redact_card_numbers(&redacted, false, None);
            if !is_json(sanitized.as_bytes()) {
                return Some(serde_json::json!(sanitized).to_string().into());
            }
        }
        Some(redacted)
    }

    /// Returns whether `text` ends with the start of a secret's line.
    pub fn has_partial_secret(&self, text: &[u8]) -> bool {
        (self.snapshot.read().as_ref())
            .is_some_and(|snapshot| snapshot.find_partial_line(text).is_some())
    }

    async fn refresh_values(
        &self,
        service: &ReplicaSet,
        request: &GetSecretsRequest,
    ) -> Result<(), Status> {
        let requested_at = Instant::now();
        let call = service.call_any_replica(CALL_TIMEOUT, |channel| async move {
            LeaseClient::new(channel).get_secrets(request.clone()).await
        });
        self.store_values(call.await?.into_inner().values, requested_at);
        Ok(())
    }

    pub(crate) fn store_values(&self, values: Vec<SecretValue>, requested_at: Instant) {
        let mut snapshot = self.snapshot.write();
        if let Some(current) = snapshot.as_mut().filter(|current| current.values == values) {
            current.requested_at = requested_at;
            return;
        }
        let current_values = (values.iter().map(|secret| &secret.value)).chain(&self.image_values);
        let current_lines = HashSet::<Bytes>::from_iter(current_values.flat_map(|value| {
            let lines = value
                .split(|byte| b"\n\r".contains(byte))
                .chain(value.split(|byte| *byte == b'\n'))
                .map(<[u8]>::trim_ascii);
            let lines = lines.filter(|line| line.len() >= MIN_REDACTED_BYTES);
            lines.map(|line| value.slice_ref(line))
        }));
        let mut redacted_lines = snapshot.take().map_or(Vec::new(), |old| old.redacted_lines);
        redacted_lines.retain(|line| !current_lines.contains(line));
        redacted_lines.drain(..redacted_lines.len().saturating_sub(MAX_REDACTED_LINE_COUNT));
        redacted_lines.extend(current_lines);
        let mut builder = AhoCorasick::builder();
        // The default for up to 100 lines is a DFA, which takes 1 KiB for each byte of them.
        let matcher = builder
            .kind(Some(AhoCorasickKind::ContiguousNFA))
            .match_kind(MatchKind::LeftmostLongest)
            .build(&redacted_lines);
        *snapshot = Some(Snapshot {
            values,
            requested_at,
            sorted_lines: redacted_lines.iter().cloned().collect(),
            redacted_lines,
            matcher: matcher.expect("the lines are far below the automaton's size limit"),
        });
    }
}

async fn run_refreshes(
    secrets: Weak<FunctionSecrets>,
    service: ReplicaSet,
    request: GetSecretsRequest,
) {
    let mut interval = REFRESH_INTERVAL;
    loop {
        sleep(interval.mul_f64(0.75 + fastrand::f64() / 4.0)).await;
        let Some(secrets) = secrets.upgrade() else {
            return;
        };
        interval = match secrets.refresh_values(&service, &request).await {
            Ok(()) => REFRESH_INTERVAL,
            Err(status) => {
                let (function, cause) = (&request.function_name, status.message());
                tracing::warn!(%function, cause, "cannot refresh the secrets");
                RETRY_INTERVAL
            }
        };
    }
}

#[cfg(test)]
mod tests {
    use bytes::Buf;

    use super::*;

    fn store_value(secrets: &FunctionSecrets, value: &'static str, requested_at: Instant) {
        let secret = SecretValue {
            name: "KEY".to_owned(),
            version: 1,
            value: value.into(),
        };
        secrets.store_values(vec![secret], requested_at);
    }

    #[test]
    fn current_earlier_and_truncated_values_are_redacted() {
        let secrets = FunctionSecrets::default();
        store_value(&secrets, "earlier-value", Instant::now());
        store_value(&secrets, "first line\r\nsecond line\nab", Instant::now());
        let text = b"earlier-value, second line, ab, first li";
        let redacted = secrets.redact_text(text, true).unwrap();
        assert_eq!(redacted, b"[redacted], [redacted], ab, ");
    }

    #[test]
    fn json_with_a_line_of_a_secret_stays_valid() {
        let secrets = FunctionSecrets::default();
        store_value(
            &secrets,
            "{\n  \"region\": \"eu\",\n  \"key\": 1\n}",
            Instant::now(),
        );
        let redacted = secrets.redact_text(br#"{"region": "eu", "message": "paid"}"#, false);
        let value: serde_json::Value = serde_json::from_slice(&redacted.unwrap()).unwrap();
        assert_eq!(value, r#"{[redacted] "message": "paid"}"#);
    }

    #[test]
    fn matcher_for_the_largest_secrets_is_proportional_to_their_size() {
        let mut generator = fastrand::Rng::with_seed(1);
        let values = (0..64).map(|index| SecretValue {
            name: format!("KEY_{index}"),
            version: 1,
            value: String::from_iter((0..32 << 10).map(|_| generator.alphanumeric())).into(),
        });
        let secrets = FunctionSecrets::default();
        secrets.store_values(values.collect(), Instant::now());
        let byte_count = (secrets.snapshot.read().as_ref().unwrap().matcher).memory_usage();
        assert!(byte_count < 64 << 20, "the matcher has {byte_count} bytes");
    }

    #[test]
    fn stale_value_is_not_served() {
        let secrets = FunctionSecrets::default();
        for (age, expected_status) in [(Duration::ZERO, b"200"), (MAX_AGE * 2, b"503")] {
            store_value(&secrets, "value", Instant::now() - age);
            let response = secrets.describe_secret("KEY").encode_message();
            assert_eq!(&response.chunk()[9..12], expected_status);
        }
    }
}
