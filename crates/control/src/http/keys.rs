//! Listing and rotating the cluster's keys. Each cell has a key ring of its own.

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use clonesafe_invoke::ApiError;
use clonesafe_protocol::api::KeyStatus;
use clonesafe_protocol::keys::{KeyPurpose, KeyRing};
use futures::future::try_join_all;

use super::ControlState;
use super::hosts::{convert_membership_error, open_registry};
use crate::cells::{ControlCell, call_cells};

pub(super) async fn list_keys(
    State(control): ControlState,
) -> Result<Json<Vec<KeyStatus>>, ApiError> {
    let lists = call_cells(&control.cells, |cell| async move {
        let ring = cell.get_keys()?.load_current_ring().await?;
        Ok(KeyPurpose::ALL.map(|purpose| describe_key(&ring, purpose, cell.get_label())))
    });
    Ok(Json(lists.await?.into_flattened()))
}

pub(super) async fn rotate_key(
    State(control): ControlState,
    path: Result<Path<KeyPurpose>, PathRejection>,
) -> Result<Json<KeyStatus>, ApiError> {
    let Path(purpose) = path.map_err(|_| {
        let names = KeyPurpose::ALL.map(|purpose| purpose.to_string());
        ApiError::InvalidRequest(format!("the key must be one of {}", names.join(", ")))
    })?;
    // A cell that is down fails the command before any key changes.
    call_cells(&control.cells[1..], |cell| async move {
        Ok(cell.get_keys()?.load_current_ring().await?)
    })
    .await?;
    let rotations = control
        .cells
        .iter()
        .map(|cell| rotate_cell_key(cell, purpose));
    Ok(Json(try_join_all(rotations).await?.swap_remove(0)))
}

async fn rotate_cell_key(cell: &ControlCell, purpose: KeyPurpose) -> Result<KeyStatus, ApiError> {
    let keys = cell.get_keys()?;
    keys.rotate_key(purpose).await?;
    if purpose == KeyPurpose::Secret {
        let (database, ring) = (cell.get_database()?, keys.get_ring());
        database.reencrypt_secrets(&ring).await?;
        database.reencrypt_credentials(&ring).await?;
        database.reencrypt_role_credentials(&ring).await?;
        clonesafe_messages::reencrypt_webhook_secrets(&database, &ring).await?;
    }
    Ok(describe_key(&keys.get_ring(), purpose, cell.get_label()))
}

pub(super) async fn rotate_root_key(State(control): ControlState) -> Result<(), ApiError> {
    let addresses = call_cells(&control.cells, |cell| async move {
        let addresses = open_registry(cell)?.list_nodes_without_root_key().await;
        addresses.map_err(convert_membership_error)
    });
    let addresses = addresses.await?.concat();
    if !addresses.is_empty() {
        return Err(ApiError::InvalidRequest(format!(
            "the nodes at {} lack this gateway's first root key, so nothing was changed; give them \
             the key and restart them. A retired node is forgotten after a minute",
            addresses.join(", ")
        )));
    }
    let rotations = call_cells(&control.cells, |cell| async move {
        Ok(cell.get_keys()?.rotate_root_key().await?)
    });
    if !rotations.await?.contains(&true) {
        return Err(ApiError::InvalidRequest(
            "the key ring already uses this gateway's first root key; put a new key on the line \
             before it on every gateway, lease and ledger node, and restart them"
                .to_owned(),
        ));
    }
    Ok(())
}

fn describe_key(ring: &KeyRing, purpose: KeyPurpose, cell: Option<usize>) -> KeyStatus {
    KeyStatus {
        cell,
        name: purpose.to_string(),
        version: ring.get_current_version(purpose),
        rotated_at_unix_ms: Some(ring.get_rotation_time_ms(purpose)).filter(|time| *time > 0),
    }
}
