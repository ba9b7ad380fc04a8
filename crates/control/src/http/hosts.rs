//! Hosts and join tokens.

use std::time::Duration;

use axum::body::Body;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::{Extension, Json};
use clonesafe_invoke::ApiError;
use clonesafe_invoke::http::CommandStart;
use clonesafe_membership::{MembershipError, Registry};
use clonesafe_protocol::api::{
    HostStateRequest, HostStatus, JoinTokenRequest, JoinTokenStatus, NewJoinToken,
};
use clonesafe_transport::check_node_name;
use futures::future::join_all;

use super::ControlState;
use super::cells::{CellInQuery, select_cells};
use super::document::read_document;
use crate::cells::{ControlCell, call_cell, call_cells};

const MAX_TOKEN_LIFETIME_SECONDS: u64 = 365 * 24 * 3600;

type NameInPath = Result<Path<String>, PathRejection>;

pub(super) async fn list_hosts(
    State(control): ControlState,
    query: CellInQuery,
) -> Result<Json<Vec<HostStatus>>, ApiError> {
    let lists = call_cells(select_cells(&control, query)?, list_cell_hosts).await?;
    Ok(Json(lists.into_iter().flatten().collect()))
}

async fn list_cell_hosts(cell: &ControlCell) -> Result<Vec<HostStatus>, ApiError> {
    let mut hosts = open_registry(cell)?
        .list_hosts()
        .await
        .map_err(convert_membership_error)?;
    for host in &mut hosts {
        host.cell = cell.get_label();
    }
    Ok(hosts)
}

/// Returns the first of `cells` if none has the host.
async fn find_host_cell<'a>(
    cells: &'a [ControlCell],
    name: &str,
) -> Result<&'a ControlCell, ApiError> {
    if let [cell] = cells {
        return Ok(cell);
    }
    let lists = std::iter::zip(cells, call_cells(cells, list_cell_hosts).await?);
    let mut matches = lists.filter(|(_, hosts)| hosts.iter().any(|host| host.name == name));
    match (matches.next(), matches.next()) {
        (Some(_), Some(_)) => Err(ApiError::InvalidRequest(format!(
            "several cells have a host {name}; name one with --cell"
        ))),
        (found, _) => Ok(found.map_or(&cells[0], |(cell, _)| cell)),
    }
}

pub(super) async fn set_host_state(
    State(control): ControlState,
    Extension(CommandStart(start_time)): Extension<CommandStart>,
    name: NameInPath,
    query: CellInQuery,
    body: Body,
) -> Result<(), ApiError> {
    let name = parse_name(name)?;
    let HostStateRequest { state } = read_document(&control, body).await?;
    let registry = open_registry(find_host_cell(select_cells(&control, query)?, &name).await?)?;
    registry
        .set_host_state(&name, state, start_time.into_std())
        .await
        .map_err(convert_membership_error)?;
    tracing::info!(host = name, %state, "changed a host's state");
    Ok(())
}

pub(super) async fn create_join_token(
    State(control): ControlState,
    query: CellInQuery,
    body: Body,
) -> Result<Json<NewJoinToken>, ApiError> {
    let JoinTokenRequest { lifetime_seconds } = read_document(&control, body).await?;
    if !(1..=MAX_TOKEN_LIFETIME_SECONDS).contains(&lifetime_seconds) {
        return Err(ApiError::InvalidRequest(format!(
            "a token's lifetime must be 1 second to 365 days, not {lifetime_seconds} seconds"
        )));
    }
    let lifetime = Duration::from_secs(lifetime_seconds);
    let [cell] = select_cells(&control, query)? else {
        let message = "the cluster has several cells; name the one that the hosts join with --cell";
        return Err(ApiError::InvalidRequest(message.to_owned()));
    };
    let mut token = open_registry(cell)?
        .create_token(lifetime)
        .await
        .map_err(convert_membership_error)?;
    // A gateway serves requests before its first announcement has committed.
    if !token.join_addresses.contains(&cell.peers.join_address) {
        token.join_addresses.push(cell.peers.join_address.clone());
    }
    Ok(Json(token))
}

pub(super) async fn list_join_tokens(
    State(control): ControlState,
    query: CellInQuery,
) -> Result<Json<Vec<JoinTokenStatus>>, ApiError> {
    let lists = call_cells(select_cells(&control, query)?, |cell| async move {
        let mut tokens = open_registry(cell)?
            .list_tokens()
            .await
            .map_err(convert_membership_error)?;
        for token in &mut tokens {
            token.cell = cell.get_label();
        }
        Ok(tokens)
    });
    Ok(Json(lists.await?.into_iter().flatten().collect()))
}

pub(super) async fn revoke_join_token(
    State(control): ControlState,
    token_id: NameInPath,
) -> Result<(), ApiError> {
    let token_id = parse_name(token_id)?;
    let revocations = control.cells.iter().map(|cell| {
        call_cell(cell, async {
            let result = open_registry(cell)?.revoke_token(&token_id).await;
            result.map_err(convert_membership_error)
        })
    });
    // One cell has the token. It is unknown only if all cells say so.
    let results = join_all(revocations).await.into_iter();
    let get_rank = |result: &Result<(), _>| {
        (
            result.is_err(),
            matches!(result, Err(ApiError::InvalidRequest(_))),
        )
    };
    results.min_by_key(get_rank).unwrap_or(Ok(()))
}

/// The error omits the value, which may be a whole token.
fn parse_name(path: NameInPath) -> Result<String, ApiError> {
    match path {
        Ok(Path(name)) if check_node_name(&name).is_ok() => Ok(name),
        _ => Err(ApiError::InvalidRequest(
            "a host name or token ID has 1 to 63 lowercase letters, digits and hyphens".to_owned(),
        )),
    }
}

pub(super) fn open_registry(cell: &ControlCell) -> Result<Registry, ApiError> {
    Ok(Registry::new(
        cell.get_database()?,
        cell.get_keys()?.clone(),
    ))
}

pub(super) fn convert_membership_error(error: MembershipError) -> ApiError {
    use MembershipError::{LiveHost, RevokedHost, UnknownHost, UnknownToken};
    match error {
        UnknownHost(_) | UnknownToken(_) | RevokedHost(_) | LiveHost(_) => {
            ApiError::InvalidRequest(error.to_string())
        }
        MembershipError::Superseded(_) => ApiError::Superseded(error.to_string()),
        _ => ApiError::Unavailable(error.to_string()),
    }
}
