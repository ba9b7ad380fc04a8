//! The few calls of etcd's JSON API that a member needs.

use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use reqwest::{Certificate, Identity};

use serde_json::{Value, json};

use super::context::Context;
use crate::election::MEMBER_COUNT;
use crate::error::Result;

/// A call that was forwarded to a dead etcd leader is never answered, so callers retry early.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

/// A key's value, and the revision at which it last changed: `0` if it does not exist.
pub(super) struct Entry {
    pub(super) value: String,
    revision: String,
}

/// A client of the local etcd.
#[derive(Clone)]
pub(super) struct EtcdClient {
    http: reqwest::Client,
    base_url: String,
}

impl EtcdClient {
    pub(super) fn new(context: &Context) -> Result<Self> {
        let member = &context.config.members[context.member_index];
        let identity = format!("{}{}", member.certificate, member.private_key);
        let certificates = context.join_certificates(0..MEMBER_COUNT);
        let http = reqwest::Client::builder()
            .tls_certs_only(Certificate::from_pem_bundle(certificates.as_bytes())?)
            .identity(Identity::from_pem(identity.as_bytes())?)
            .no_proxy()
            .timeout(REQUEST_TIMEOUT)
            .build()?;
        let base_url = format!(
            "https://{}/v3",
            context.get_address(context.member_index).etcd_client
        );
        Ok(Self { http, base_url })
    }

    /// Reads the server's own copy of `key`, which needs no quorum and can be stale.
    pub(super) async fn get_entry(&self, key: &str) -> Result<Entry> {
        let request = json!({"key": BASE64_STANDARD.encode(key), "serializable": true});
        let response = self.call_method("kv/range", request).await?;
        let entry = &response["kvs"][0];
        let value = BASE64_STANDARD.decode(entry["value"].as_str().unwrap_or_default());
        Ok(Entry {
            value: String::from_utf8_lossy(&value.unwrap_or_default()).into_owned(),
            revision: entry["mod_revision"].as_str().unwrap_or("0").to_owned(),
        })
    }

    /// Writes `values` atomically, unless `guard_key` has changed since it was read as `guard`.
    pub(super) async fn put_if_unchanged(
        &self,
        guard_key: &str,
        guard: &Entry,
        values: &[(String, String)],
    ) -> Result<()> {
        let encode = |text: &str| BASE64_STANDARD.encode(text);
        let writes: Vec<Value> = values
            .iter()
            .map(
                |(key, value)| json!({"request_put": {"key": encode(key), "value": encode(value)}}),
            )
            .collect();
        let condition =
            json!({"key": encode(guard_key), "target": "MOD", "mod_revision": guard.revision});
        self.call_method("kv/txn", json!({"compare": [condition], "success": writes}))
            .await
            .map(drop)
    }

    pub(super) async fn call_method(&self, method: &str, request: Value) -> Result<Value> {
        let request = self
            .http
            .post(format!("{}/{method}", self.base_url))
            .json(&request);
        Ok(request.send().await?.error_for_status()?.json().await?)
    }
}
