//! Listing and rotating the cluster's keys.

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use clonesafe_database::Keys;
use clonesafe_protocol::api::KeyStatus;
use clonesafe_protocol::keys::KeyPurpose;

use super::GatewayState;
use super::database::{get_database, get_keys};
use super::error::ApiError;

pub(super) async fn list_keys(
    State(gateway): GatewayState,
) -> Result<Json<Vec<KeyStatus>>, ApiError> {
    let keys = get_keys(&gateway)?;
    let statuses = KeyPurpose::ALL.map(|purpose| describe_key(keys, purpose));
    Ok(Json(statuses.into()))
}

pub(super) async fn rotate_key(
    State(gateway): GatewayState,
    path: Result<Path<KeyPurpose>, PathRejection>,
) -> Result<Json<KeyStatus>, ApiError> {
    let Path(purpose) = path.map_err(|_| {
        let names = KeyPurpose::ALL.map(|purpose| purpose.to_string());
        ApiError::InvalidRequest(format!("the key must be one of {}", names.join(", ")))
    })?;
    let keys = get_keys(&gateway)?;
    keys.rotate_key(purpose).await?;
    if purpose == KeyPurpose::Secret {
        let (database, ring) = (get_database(&gateway)?, keys.get_ring());
        database.reencrypt_secrets(&ring).await?;
        database.reencrypt_credentials(&ring).await?;
        database.reencrypt_role_credentials(&ring).await?;
    }
    Ok(Json(describe_key(keys, purpose)))
}

pub(super) async fn rotate_root_key(State(gateway): GatewayState) -> Result<(), ApiError> {
    if !get_keys(&gateway)?.rotate_root_key().await? {
        return Err(ApiError::InvalidRequest(
            "the key ring already uses this gateway's first root key; put a new key on the line \
             before it on every gateway, lease and ledger node, and restart them"
                .to_owned(),
        ));
    }
    Ok(())
}

fn describe_key(keys: &Keys, purpose: KeyPurpose) -> KeyStatus {
    let ring = keys.get_ring();
    KeyStatus {
        name: purpose.to_string(),
        version: ring.get_current_version(purpose),
        rotated_at_unix_ms: Some(ring.get_rotation_time_ms(purpose)).filter(|time| *time > 0),
    }
}
