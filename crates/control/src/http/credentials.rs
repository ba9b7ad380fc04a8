//! Creating, listing, changing and revoking API credentials.

use axum::body::Body;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::{Extension, Json};
use clonesafe_database::{Database, MAX_CREDENTIAL_COUNT};
use clonesafe_invoke::ApiError;
use clonesafe_invoke::access::{API_TOKEN_NAME, PROPAGATION_DELAY, generate_key_pair};
use clonesafe_protocol::access::{
    CallerRequest, CredentialRequest, CredentialStatus, NewCredential,
};
use clonesafe_protocol::identifiers::is_valid_function_name;
use clonesafe_protocol::time::get_unix_time_ms;
use tokio::time::sleep;

use super::ControlState;
use super::database::{get_database, get_keys};
use super::document::read_document;
use super::tickets::{PathTicket, create_superseded_error};

const MAX_LIFETIME_SECONDS: u64 = 2 * 365 * 24 * 3600;
const MAX_FUNCTION_COUNT: usize = 256;

pub(super) async fn create_credential(
    State(control): ControlState,
    body: Body,
) -> Result<Json<NewCredential>, ApiError> {
    let request: CredentialRequest = read_document(&control, body).await?;
    validate_request(&request).map_err(ApiError::InvalidRequest)?;
    let (access_key_id, secret) = generate_key_pair();
    let status = CredentialStatus {
        caller: Some(request.caller.unwrap_or_else(|| request.name.clone())),
        trusts_invocation_ids: request.trusts_invocation_ids,
        name: request.name,
        access_key_id,
        scopes: request.scopes,
        functions: request.functions,
        expires_at_unix_ms: get_unix_time_ms() + 1000 * request.lifetime_seconds,
        is_revoked: false,
    };
    let (database, ring) = (get_database(&control)?, get_keys(&control)?.get_ring());
    if !database
        .create_credential(&ring, &status, secret.as_bytes())
        .await?
    {
        return Err(ApiError::Superseded(format!(
            "the name {} is in use, or the cluster has its maximum of {MAX_CREDENTIAL_COUNT} \
             credentials; choose another name, or revoke one from `clonesafe credentials list`",
            status.name
        )));
    }
    sleep(PROPAGATION_DELAY).await;
    Ok(Json(NewCredential {
        token: format!("{}.{secret}", status.access_key_id),
        secret_access_key: secret,
        status,
    }))
}

pub(super) async fn list_credentials(
    State(control): ControlState,
) -> Result<Json<Vec<CredentialStatus>>, ApiError> {
    Ok(Json(get_database(&control)?.list_credentials().await?))
}

pub(super) async fn revoke_credential(
    State(control): ControlState,
    name: Result<Path<String>, PathRejection>,
) -> Result<(), ApiError> {
    let name = name.map(|Path(name)| name).unwrap_or_default();
    if name == API_TOKEN_NAME {
        let message = "the API token cannot be revoked; replace its file and restart each gateway";
        return Err(ApiError::InvalidRequest(message.to_owned()));
    }
    let database = get_database(&control)?;
    let key_ids = find_key_ids(&database, &name).await?;
    database.revoke_credentials(key_ids).await?;
    sleep(PROPAGATION_DELAY).await;
    Ok(())
}

pub(super) async fn set_credential_caller(
    State(control): ControlState,
    Extension(PathTicket(ticket)): Extension<PathTicket>,
    name: Result<Path<String>, PathRejection>,
    body: Body,
) -> Result<(), ApiError> {
    let name = name.map(|Path(name)| name).unwrap_or_default();
    if name == API_TOKEN_NAME {
        let message = "the API token cannot have a caller; create a credential for each client";
        return Err(ApiError::InvalidRequest(message.to_owned()));
    }
    let CallerRequest { caller } = read_document(&control, body).await?;
    validate_caller(&caller).map_err(ApiError::InvalidRequest)?;
    let database = get_database(&control)?;
    let key_ids = find_key_ids(&database, &name).await?;
    let ticket = ticket.ok_or_else(create_superseded_error)?;
    if !(database.set_credential_caller(key_ids, caller, ticket)).await? {
        return Err(create_superseded_error());
    }
    sleep(PROPAGATION_DELAY).await;
    Ok(())
}

/// Returns at least one ID. Revoked and expired credentials can share the name of a valid one.
async fn find_key_ids(database: &Database, name: &str) -> Result<Vec<String>, ApiError> {
    let credentials = database.list_credentials().await?.into_iter();
    let matches = credentials.filter(|status| status.name == name);
    let key_ids = Vec::from_iter(matches.map(|status| status.access_key_id));
    if key_ids.is_empty() {
        let message = "no credential has this name; `clonesafe credentials list` prints the names";
        return Err(ApiError::NotFound(message.to_owned()));
    }
    Ok(key_ids)
}

fn validate_caller(caller: &str) -> Result<(), String> {
    let message = "a caller must have 1 to 64 ASCII letters, digits, hyphens and underscores";
    (is_valid_function_name(caller).then_some(())).ok_or_else(|| message.to_owned())
}

fn validate_request(request: &CredentialRequest) -> Result<(), String> {
    let mut names = request.functions.iter().flatten().chain([&request.name]);
    if !names.all(|name| is_valid_function_name(name)) || request.name == API_TOKEN_NAME {
        return Err(format!(
            "the names of a credential and of its functions must have 1 to 64 ASCII letters, \
             digits, hyphens and underscores, and {API_TOKEN_NAME} is reserved"
        ));
    }
    if !(1..=5).contains(&request.scopes.len()) {
        return Err("a credential must have 1 to 5 scopes".to_owned());
    }
    if (request.functions.as_ref())
        .is_some_and(|names| !(1..=MAX_FUNCTION_COUNT).contains(&names.len()))
    {
        return Err(format!(
            "`functions` must be null or have 1 to {MAX_FUNCTION_COUNT} names"
        ));
    }
    request.caller.as_deref().map(validate_caller).transpose()?;
    let seconds = request.lifetime_seconds;
    if !(1..=MAX_LIFETIME_SECONDS).contains(&seconds) {
        return Err(format!(
            "a credential's lifetime must be 1 second to 730 days, not {seconds} seconds"
        ));
    }
    Ok(())
}
