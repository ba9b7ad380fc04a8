//! The request of an HTTP route: its mode, its fingerprint and its event.

use axum::http::request::Parts;
use bytes::Bytes;
use clonesafe_faults::is_injected;
use clonesafe_protocol::http_event::HttpEvent;
use clonesafe_protocol::rpc::RouteMode;

use crate::error::ApiError;
use crate::http::authorization::Caller;
use crate::http::qualifier::Destination;
use crate::http::request_id::RequestId;

const ROUTE_PREFIX: &str = "/http/";
/// Digests are stored, so this and their encoding must never change.
const DIGEST_CONTEXT: &str = "clonesafe HTTP route fingerprint 1";

pub(super) struct RouteRequest(pub Parts);

impl RouteRequest {
    pub fn get_mode(&self) -> RouteMode {
        match self.0.method.is_safe() && !is_injected("commit_read_requests") {
            true => RouteMode::Read,
            false => RouteMode::Write,
        }
    }

    /// Replaces a route whose version does not accept this request. An earlier version's commit still replays.
    pub fn restrict_destination(
        &self,
        destination: Destination,
        request_id: &RequestId,
    ) -> Destination {
        let Destination::Route(route) = &destination else {
            return destination;
        };
        Destination::ReplayOnly(match &route.http {
            None => ApiError::NotFound(
                "the function serves no HTTP routes; add [http] to its function.toml".to_owned(),
            ),
            Some(config)
                if config.requires_key && request_id.is_generated() && !self.0.method.is_safe() =>
            {
                ApiError::InvalidRequest(format!(
                    "a {} request needs the header Idempotency-Key",
                    self.0.method
                ))
            }
            Some(_) => return destination,
        })
    }

    /// Returns `/http/NAME`, and the application's path.
    fn split_path(&self) -> (&str, &str) {
        let path = self.0.uri.path();
        match path[ROUTE_PREFIX.len()..].find('/') {
            Some(index) => path.split_at(ROUTE_PREFIX.len() + index),
            None => (path, "/"),
        }
    }

    /// Makes a digest of the body cover the method, the path and the query. Headers change between retries.
    pub fn extend_digest(&self, digest: &mut Bytes) {
        if digest.is_empty() {
            return;
        }
        let (method, query) = (&self.0.method, self.0.uri.query().unwrap_or_default());
        let request_line = format!("{method} {}?{query}", self.split_path().1);
        let material = [digest, request_line.as_bytes()].concat();
        *digest = Bytes::copy_from_slice(&blake3::derive_key(DIGEST_CONTEXT, &material));
    }

    pub fn encode_event(&self, caller: &Caller, request_id: &str, body: Bytes) -> Bytes {
        let (prefix, path) = self.split_path();
        let event = HttpEvent {
            head: &self.0,
            prefix,
            path,
            source_address: caller.address,
            caller: caller.credential.status.caller.as_deref(),
            request_id,
            body: &body,
        };
        event.encode_json().into()
    }
}
