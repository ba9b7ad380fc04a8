//! Authenticates each request, and checks its credential against the route's [`Access`].

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use aws_lc_rs::digest::{Context, SHA256};
use axum::Extension;
use axum::body::Body;
use axum::extract::{FromRequestParts, RawPathParams, Request, State};
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use axum::middleware::Next;
use axum::response::Response;
use clonesafe_faults::is_injected;
use clonesafe_protocol::access::Scope;
use clonesafe_protocol::deadline::{Stage, TimeBudget};
use clonesafe_protocol::limits::MAX_PAYLOAD_BYTES;
use futures::StreamExt;
use futures::future::ready;
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::extensions::{PeerAddress, ReceiptTime};
use super::qualifier::split_function_reference;
use super::stream::is_stream;
use crate::access::{Credential, LoginFailure, SIGNATURE_SCHEME, Signature};
use crate::admission::{MAX_DOCUMENT_BYTES, PAYLOAD_TIMEOUT, UPLOAD_TIMEOUT, limit_admission};
use crate::error::ApiError;
use crate::state::InvokePath;

const LOGIN_TIMEOUT: Duration = TimeBudget::DEFAULT.get_timeout(Stage::Login);

/// Who may call a route.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    Public,
    /// Any valid credential.
    Authenticated,
    /// The scope for the function that `{name}` in the path names.
    Function(Scope),
    /// The scope for at least one function. The handler must show only what its caller covers.
    AnyFunction(Scope),
    /// The scope, in a credential that is not limited to functions.
    Cluster(Scope),
}

/// The extension of every authorized request.
#[derive(Clone)]
pub struct Caller {
    pub credential: Arc<Credential>,
    pub address: IpAddr,
    /// Verifying a signature reads the body, and that counts toward an invocation's duration.
    pub arrival_time: Instant,
    is_signed: bool,
}

impl Caller {
    /// Fails if the credential has expired or has been revoked since the request began.
    pub async fn confirm_credential(
        &self,
        invoke_path: &InvokePath,
        start_time: Instant,
    ) -> Result<(), ApiError> {
        let login = Login {
            invoke_path,
            address: self.address,
            is_signed: self.is_signed,
            deadline: start_time + LOGIN_TIMEOUT,
        };
        let key_id = &self.credential.status.access_key_id;
        login.check_validity(&*login.find_credential(key_id).await?)
    }

    /// Returns whether the credential is still valid. It waits for a current copy without a timeout,
    /// because the caller's own writes can delay that copy's replication barrier.
    pub async fn wait_for_validation(&self, invoke_path: &InvokePath) -> bool {
        loop {
            match self.confirm_credential(invoke_path, Instant::now()).await {
                Err(ApiError::Unavailable(_)) => {}
                result => return result.is_ok(),
            }
        }
    }
}

/// The innermost layer of a management route. A client can delay its body for minutes, and the
/// event log can wait for a failover, so the credential is checked again after both.
pub async fn reauthorize_request(
    State((invoke_path, max_body_bytes)): State<(Arc<InvokePath>, usize)>,
    Extension(caller): Extension<Caller>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let (parts, body) = request.into_parts();
    let (content, permit) = invoke_path
        .admission
        .read_upload(body, max_body_bytes)
        .await?;
    caller
        .confirm_credential(&invoke_path, Instant::now())
        .await?;
    // A handler that uses the body counts it again.
    drop(permit);
    Ok(next.run(Request::from_parts(parts, content.into())).await)
}

pub async fn authorize_request(
    State((invoke_path, access)): State<(Arc<InvokePath>, Access)>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let arrival_time = Instant::now();
    let (mut parts, mut body) = request.into_parts();
    let PeerAddress(address) = *parts.extensions.get().expect("the server adds the address");
    let ReceiptTime(receipt_time) = *parts.extensions.get().expect("the server adds the time");
    let header = parts
        .headers
        .get(AUTHORIZATION)
        .map(|value| value.to_str().unwrap_or_default());
    let (scheme, parameters) = header
        .and_then(|text| text.split_once(' '))
        .unwrap_or_default();
    let login = Login {
        invoke_path: &invoke_path,
        address,
        is_signed: scheme == SIGNATURE_SCHEME,
        deadline: receipt_time + LOGIN_TIMEOUT,
    };
    let credential = if login.is_signed {
        login
            .verify_signature(parameters, &parts, &mut body, access)
            .await?
    } else if scheme.eq_ignore_ascii_case("bearer") {
        login.verify_token(parameters.trim_start()).await?
    } else {
        return Err(login.refuse_login(None, LoginFailure::Missing));
    };
    login.check_validity(&credential)?;
    if let Err(requirement) = check_access(&credential, access, &mut parts).await
        && !is_injected("skip_scope_check")
    {
        (invoke_path.failed_logins).count_failure(
            Some(&credential),
            LoginFailure::InsufficientScope,
            address,
        );
        let name = &credential.status.name;
        return Err(ApiError::Forbidden(format!(
            "credential {name} lacks {requirement}"
        )));
    }
    parts.extensions.insert(Caller {
        credential: Arc::clone(&credential),
        address,
        arrival_time,
        is_signed: login.is_signed,
    });
    let response = next.run(Request::from_parts(parts, body)).await;
    if !is_stream(&response) {
        return Ok(response);
    }
    // A stream can outlast its credential. It has a line every 2 s, and its end cancels its task.
    let is_permitted = move |_: &_| ready(!invoke_path.credentials.has_ended(&credential));
    Ok(response.map(|body| Body::from_stream(body.into_data_stream().take_while(is_permitted))))
}

/// An error names what the credential lacks. It does not depend on whether the function exists.
async fn check_access(
    credential: &Credential,
    access: Access,
    parts: &mut Parts,
) -> Result<(), String> {
    let (scope, is_covered, subject) = match access {
        Access::Public | Access::Authenticated => return Ok(()),
        Access::AnyFunction(scope) => (scope, true, "any function"),
        Access::Cluster(scope) => (scope, credential.covers_cluster(), "the whole cluster"),
        Access::Function(scope) => {
            let is_covered = credential.covers_cluster() || {
                let parameters = RawPathParams::from_request_parts(parts, &()).await;
                let reference = parameters
                    .iter()
                    .flatten()
                    .find(|(name, _)| *name == "name");
                let reference = reference.and_then(|(_, text)| split_function_reference(text));
                reference.is_some_and(|(name, _)| credential.covers_function(name))
            };
            (scope, is_covered, "this function")
        }
    };
    if is_covered && credential.has_scope(scope) {
        return Ok(());
    }
    Err(format!("the {scope} scope for {subject}"))
}

struct Login<'a> {
    invoke_path: &'a InvokePath,
    address: IpAddr,
    is_signed: bool,
    /// For the wait for a current copy of the credentials.
    deadline: Instant,
}

impl Login<'_> {
    fn check_validity(&self, credential: &Credential) -> Result<(), ApiError> {
        if credential.status.is_revoked {
            return Err(self.refuse_login(Some(credential), LoginFailure::Revoked));
        }
        if credential.has_expired() {
            return Err(self.refuse_login(Some(credential), LoginFailure::Expired));
        }
        Ok(())
    }

    /// A token is the API token, or an access key ID, a dot and the secret.
    async fn verify_token(&self, token: &str) -> Result<Arc<Credential>, ApiError> {
        let api_token = &self.invoke_path.credentials.api_token;
        if api_token.matches_secret(token) {
            return Ok(Arc::clone(api_token));
        }
        let (key_id, secret) = token.split_once('.').unwrap_or_default();
        let credential = self.find_credential(key_id).await?;
        if !credential.matches_secret(secret) {
            return Err(self.refuse_login(Some(&credential), LoginFailure::WrongSecret));
        }
        Ok(credential)
    }

    /// Reads `body` to hash it, and replaces it with its content.
    async fn verify_signature(
        &self,
        parameters: &str,
        parts: &Parts,
        body: &mut Body,
        access: Access,
    ) -> Result<Arc<Credential>, ApiError> {
        let signature = Signature::parse_request(parameters, parts).map_err(|message| {
            (self.invoke_path.failed_logins).count_failure(
                None,
                LoginFailure::Malformed,
                self.address,
            );
            ApiError::InvalidSignature(message)
        })?;
        let credential = self.find_credential(signature.access_key_id).await?;
        if !signature.is_current(SystemTime::now()) {
            return Err(self.refuse_login(Some(&credential), LoginFailure::ClockSkew));
        }
        // Hashing each frame overlaps with the transfer, and never holds the thread for long.
        let hasher = Arc::new(Mutex::new(Context::new(&SHA256)));
        let frame_hasher = Arc::clone(&hasher);
        let unread_body = Body::new(std::mem::take(body).inspect_frame(move |frame| {
            frame_hasher
                .lock()
                .update(frame.data_ref().map_or(&[], |data| data));
        }));
        let key_id = signature.access_key_id;
        let (payload, _permit) = if access == Access::Function(Scope::Invoke) {
            let admission = &self.invoke_path.admission;
            let payload = admission.read_unverified_body(
                key_id,
                unread_body,
                MAX_PAYLOAD_BYTES,
                PAYLOAD_TIMEOUT,
            );
            let ReceiptTime(time) = *parts.extensions.get().expect("the server adds the time");
            limit_admission(time, payload).await??
        } else {
            (self.invoke_path.unverified_uploads)
                .read_unverified_body(key_id, unread_body, MAX_DOCUMENT_BYTES, UPLOAD_TIMEOUT)
                .await?
        };
        let payload_hash = hasher.lock().clone().finish();
        if !signature.matches_request(&credential.secret, payload_hash) {
            return Err(self.refuse_login(Some(&credential), LoginFailure::WrongSecret));
        }
        *body = payload.into();
        Ok(credential)
    }

    async fn find_credential(&self, key_id: &str) -> Result<Arc<Credential>, ApiError> {
        let credential = self
            .invoke_path
            .credentials
            .find_credential(key_id, self.deadline)
            .await;
        let credential = credential.map_err(|_| {
            let message = "the database is unavailable, so the credential cannot be checked; retry";
            ApiError::Unavailable(message.to_owned())
        })?;
        credential.ok_or_else(|| self.refuse_login(None, LoginFailure::UnknownCredential))
    }

    /// Counts the failure, and returns its response.
    fn refuse_login(&self, credential: Option<&Credential>, reason: LoginFailure) -> ApiError {
        (self.invoke_path.failed_logins).count_failure(credential, reason, self.address);
        let message = match reason {
            LoginFailure::ClockSkew => {
                let now = humantime::format_rfc3339_seconds(SystemTime::now());
                return ApiError::InvalidSignature(format!(
                    "Signature expired: X-Amz-Date must be within 5 minutes of {now}; check the clock"
                ));
            }
            LoginFailure::WrongSecret if self.is_signed => {
                let message = "the signature does not match the request; check the secret access \
                               key, and that no proxy changes the Host header or the path";
                return ApiError::InvalidSignature(message.to_owned());
            }
            LoginFailure::Expired => {
                "the credential has expired; `clonesafe credentials create` makes another"
            }
            LoginFailure::Revoked => {
                "the credential is revoked; `clonesafe credentials create` makes another"
            }
            _ if self.is_signed => {
                "the access key ID is unknown; `clonesafe credentials list` prints the IDs"
            }
            _ => {
                "the API token is missing or wrong; send the header Authorization: Bearer <api_token>"
            }
        };
        ApiError::Unauthenticated {
            message,
            is_signed: self.is_signed,
        }
    }
}
