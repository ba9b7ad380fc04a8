//! What each route does in a cluster with several cells. One that is not listed here is refused, so that
//! none acts on a single cell by accident.

use std::sync::Arc;

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, Request, State};
use axum::middleware::Next;
use axum::response::Response;
use clonesafe_invoke::access::PROPAGATION_DELAY;
use clonesafe_invoke::{ApiError, InvokePath};
use clonesafe_protocol::cells::Placement;
use schemars::JsonSchema;
use serde::Deserialize;
use tokio::time::sleep;

use crate::ControlPlane;
use crate::cells::{ControlCell, copy_catalog};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CellSupport {
    /// The handler uses the cells that it needs.
    Complete,
    /// The handler changes the catalog. The response is a success only once every cell has the change.
    CatalogChange,
    /// The same, but a cell that is down does not count: the response has the only copy of a secret.
    CatalogAddition,
    Missing,
}

#[rustfmt::skip]
pub(super) fn get_cell_support(operation_id: &str) -> CellSupport {
    match operation_id {
        "pause_function" | "unpause_function" | "delete_function" | "set_secret" | "delete_secret"
        | "set_retention" | "set_credential_caller" | "revoke_credential" => CellSupport::CatalogChange,
        "create_credential" => CellSupport::CatalogAddition,
        "check_health" | "get_openapi_document" | "get_status_page" | "get_status_script" | "get_status_style"
        | "invoke_function" | "list_functions" | "list_versions" | "inspect_image" | "read_logs"
        | "describe_request" | "list_secrets" | "find_missing_objects" | "put_object" | "create_ticket"
        | "deploy_function" | "migrate_function" | "change_traffic" | "revoke_version" | "audit_ledger"
        | "erase_response" | "archive_entries" | "read_archive"
        | "list_events" | "list_hosts" | "set_host_state" | "list_keys" | "rotate_key" | "rotate_root_key"
        | "get_status" | "list_scrape_targets" | "get_node_metrics" | "get_node_health" | "get_retention"
        | "list_join_tokens" | "create_join_token" | "revoke_join_token" | "list_credentials"
        | "list_messages" | "redrive_messages" | "cancel_message" | "resume_messages" | "enable_feed" | "read_feed"
        | "list_webhook_endpoints" | "set_webhook_endpoint" | "rotate_webhook_secret" | "delete_webhook_endpoint"
        => CellSupport::Complete,
        _ => CellSupport::Missing,
    }
}

/// The layer of a route without [`CellSupport::Complete`].
pub(super) async fn span_cells(
    State((invoke_path, support)): State<(Arc<InvokePath>, CellSupport)>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    if support == CellSupport::Missing {
        let message = "this operation is not supported in a cluster with several cells";
        return Err(ApiError::InvalidRequest(message.to_owned()));
    }
    let response = next.run(request).await;
    // A repeated command can be refused because its first attempt has reached only the catalog.
    if response.status().is_server_error() {
        return Ok(response);
    }
    match support {
        CellSupport::CatalogAddition => {
            drop(copy_catalog(&invoke_path, Placement::OneCell(0)).await)
        }
        _ => copy_catalog(&invoke_path, Placement::AllCells).await?,
    }
    sleep(PROPAGATION_DELAY).await;
    Ok(response)
}

#[derive(Deserialize, JsonSchema)]
pub(super) struct CellQuery {
    /// Limits the operation to the cell with this index.
    cell: Option<usize>,
}

pub(super) type CellInQuery = Result<Query<CellQuery>, QueryRejection>;

/// Returns the cell that `query` names, or all of them.
pub(super) fn select_cells(
    control: &ControlPlane,
    query: CellInQuery,
) -> Result<&[ControlCell], ApiError> {
    let cells = query.ok().and_then(|query| match query.cell {
        None => Some(&control.cells[..]),
        Some(index) => control.cells.get(index..=index),
    });
    cells.ok_or_else(|| {
        ApiError::InvalidRequest(format!(
            "`cell` must be from 0 to {}",
            control.cells.len() - 1
        ))
    })
}
