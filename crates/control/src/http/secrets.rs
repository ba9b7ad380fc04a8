//! Setting, listing and deleting a function's secrets. No route returns a value.

use axum::body::Body;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::{Extension, Json};
use clonesafe_database::SecretOutcome;
use clonesafe_invoke::ApiError;
use clonesafe_protocol::api::{SecretStatus, SecretVersion};
use clonesafe_protocol::identifiers::{is_valid_function_name, is_valid_secret_name};
use clonesafe_protocol::limits::{MAX_SECRET_BYTES, MAX_SECRET_COUNT};
use clonesafe_protocol::rpc::FunctionVersion;
use clonesafe_protocol::versions::VersionState;

use super::database::{get_database, get_keys};
use super::tickets::{PathTicket, create_superseded_error};
use super::{ControlState, FunctionName};
use crate::ControlPlane;

type SecretPath = Result<Path<(String, String)>, PathRejection>;

pub(super) async fn list_secrets(
    State(control): ControlState,
    FunctionName(function_name): FunctionName,
) -> Result<Json<Vec<SecretStatus>>, ApiError> {
    Ok(Json(
        get_database(&control)?.list_secrets(&function_name).await?,
    ))
}

pub(super) async fn set_secret(
    State(control): ControlState,
    Extension(ticket): Extension<PathTicket>,
    path: SecretPath,
    body: Body,
) -> Result<Json<SecretVersion>, ApiError> {
    let (content, _permit) = (control.invoke_path.admission)
        .read_upload(body, MAX_SECRET_BYTES)
        .await?;
    let value = str::from_utf8(&content)
        .ok()
        .filter(|text| !text.is_empty());
    let value = value.ok_or_else(|| {
        let message = "a secret must be UTF-8 text and not empty; encode binary data as Base64";
        ApiError::InvalidRequest(message.to_owned())
    })?;
    store_secret(&control, ticket, path, Some(value))
        .await?
        .ok_or_else(|| {
            let message =
                format!("a function can have at most {MAX_SECRET_COUNT} secrets; delete one");
            ApiError::InvalidRequest(message)
        })
}

pub(super) async fn delete_secret(
    State(control): ControlState,
    Extension(ticket): Extension<PathTicket>,
    path: SecretPath,
) -> Result<Json<SecretVersion>, ApiError> {
    let version = store_secret(&control, ticket, path, None).await?;
    version.ok_or_else(|| ApiError::InvalidRequest("the function has no such secret".to_owned()))
}

async fn store_secret(
    control: &ControlPlane,
    PathTicket(ticket): PathTicket,
    path: SecretPath,
    value: Option<&str>,
) -> Result<Option<Json<SecretVersion>>, ApiError> {
    let (function_name, name) = path.map(|Path(names)| names).unwrap_or_default();
    if !is_valid_function_name(&function_name) || !is_valid_secret_name(&name) {
        return Err(ApiError::InvalidRequest(
            "the names of a function and of a secret must have 1 to 64 ASCII letters, digits, \
             hyphens and underscores"
                .to_owned(),
        ));
    }
    let ticket = ticket.ok_or_else(create_superseded_error)?;
    let (database, ring) = (get_database(control)?, get_keys(control)?.get_ring());
    // A failure after the change would hide that the change has committed.
    let stored_versions = database.list_versions(&function_name).await?;
    let stale_function_versions = (stored_versions.iter())
        .filter(|stored| stored.state == VersionState::Published)
        .filter(|stored| may_hold_secret(&stored.version, &name))
        .map(|stored| stored.version.number)
        .collect();
    match database
        .set_secret(ticket, &ring, &function_name, &name, value)
        .await?
    {
        SecretOutcome::Applied(version) => Ok(Some(Json(SecretVersion {
            version,
            stale_function_versions,
        }))),
        SecretOutcome::Superseded => Err(create_superseded_error()),
        SecretOutcome::Refused => Ok(None),
    }
}

fn may_hold_secret(version: &FunctionVersion, secret_name: &str) -> bool {
    let has_name = |names: &[String]| names.iter().any(|name| name == secret_name);
    (version.config.as_ref()).is_some_and(|config| has_name(&config.secret_names))
        && !has_name(&version.runtime_only_secret_names)
}
