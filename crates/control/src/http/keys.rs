//! Listing and rotating the cluster's keys.

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use clonesafe_invoke::ApiError;
use clonesafe_protocol::api::KeyStatus;
use clonesafe_protocol::keys::{KeyPurpose, KeyRing};

use super::ControlState;
use super::database::{get_database, get_keys};
use super::hosts::{convert_membership_error, open_registry};

pub(super) async fn list_keys(
    State(control): ControlState,
) -> Result<Json<Vec<KeyStatus>>, ApiError> {
    let ring = get_keys(&control)?.load_current_ring().await?;
    let statuses = KeyPurpose::ALL.map(|purpose| describe_key(&ring, purpose));
    Ok(Json(statuses.into()))
}

pub(super) async fn rotate_key(
    State(control): ControlState,
    path: Result<Path<KeyPurpose>, PathRejection>,
) -> Result<Json<KeyStatus>, ApiError> {
    let Path(purpose) = path.map_err(|_| {
        let names = KeyPurpose::ALL.map(|purpose| purpose.to_string());
        ApiError::InvalidRequest(format!("the key must be one of {}", names.join(", ")))
    })?;
    let keys = get_keys(&control)?;
    keys.rotate_key(purpose).await?;
    if purpose == KeyPurpose::Secret {
        let (database, ring) = (get_database(&control)?, keys.get_ring());
        database.reencrypt_secrets(&ring).await?;
        database.reencrypt_credentials(&ring).await?;
        database.reencrypt_role_credentials(&ring).await?;
    }
    Ok(Json(describe_key(&keys.get_ring(), purpose)))
}

pub(super) async fn rotate_root_key(State(control): ControlState) -> Result<(), ApiError> {
    let addresses = open_registry(&control)?
        .list_nodes_without_root_key()
        .await
        .map_err(convert_membership_error)?;
    if !addresses.is_empty() {
        return Err(ApiError::InvalidRequest(format!(
            "the nodes at {} lack this gateway's first root key, so nothing was changed; give them \
             the key and restart them. A retired node is forgotten after a minute",
            addresses.join(", ")
        )));
    }
    if !get_keys(&control)?.rotate_root_key().await? {
        return Err(ApiError::InvalidRequest(
            "the key ring already uses this gateway's first root key; put a new key on the line \
             before it on every gateway, lease and ledger node, and restart them"
                .to_owned(),
        ));
    }
    Ok(())
}

fn describe_key(ring: &KeyRing, purpose: KeyPurpose) -> KeyStatus {
    KeyStatus {
        name: purpose.to_string(),
        version: ring.get_current_version(purpose),
        rotated_at_unix_ms: Some(ring.get_rotation_time_ms(purpose)).filter(|time| *time > 0),
    }
}
