//! A function's webhook endpoints. Only the response to the request that creates a secret contains it.

use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use clonesafe_invoke::ApiError;
use clonesafe_messages::{EndpointAction, EndpointKey};
use clonesafe_protocol::identifiers::is_valid_function_name;
use clonesafe_protocol::webhooks::{
    WebhookEndpointChange, WebhookEndpointQuery, WebhookEndpointRequest, WebhookEndpointStatus,
};
use serde::{Deserialize, Serialize};
use url::Url;

use super::document::read_document;
use super::tickets::{PathTicket, create_superseded_error};
use super::{ControlState, FunctionName};
use crate::ControlPlane;

type EndpointPath = Result<Path<(String, String)>, PathRejection>;
type ChangeResult = Result<Json<WebhookEndpointChange>, ApiError>;

/// What the event log holds of a [`WebhookEndpointRequest`]. The rest of a URL can contain a token.
#[derive(Serialize, Deserialize)]
#[serde(from = "WebhookEndpointRequest")]
pub(super) struct LoggedEndpoint {
    origin: Option<String>,
    allow_private: bool,
}

impl From<WebhookEndpointRequest> for LoggedEndpoint {
    fn from(WebhookEndpointRequest { url, allow_private }: WebhookEndpointRequest) -> Self {
        let origin = Url::parse(&url)
            .ok()
            .map(|url| url.origin().ascii_serialization());
        Self {
            origin,
            allow_private,
        }
    }
}

pub(super) async fn list_webhook_endpoints(
    State(control): ControlState,
    FunctionName(function_name): FunctionName,
    query: Result<Query<WebhookEndpointQuery>, QueryRejection>,
) -> Result<Json<Vec<WebhookEndpointStatus>>, ApiError> {
    let Query(query) = query.map_err(|_| {
        ApiError::InvalidRequest("the query takes only `endpoint` and `after`".to_owned())
    })?;
    check_endpoint_name(query.endpoint.as_deref())?;
    check_endpoint_name(query.after.as_deref())?;
    let messages = control.invoke_path.get_messages();
    Ok(Json(messages.list_endpoints(&function_name, query).await?))
}

pub(super) async fn set_webhook_endpoint(
    State(control): ControlState,
    Extension(ticket): Extension<PathTicket>,
    path: EndpointPath,
    body: Body,
) -> ChangeResult {
    let action = EndpointAction::Set(read_document(&control, body).await?);
    change_endpoint(&control, ticket, path, action).await
}

pub(super) async fn rotate_webhook_secret(
    State(control): ControlState,
    Extension(ticket): Extension<PathTicket>,
    path: EndpointPath,
) -> ChangeResult {
    change_endpoint(&control, ticket, path, EndpointAction::Rotate).await
}

pub(super) async fn delete_webhook_endpoint(
    State(control): ControlState,
    Extension(ticket): Extension<PathTicket>,
    path: EndpointPath,
) -> ChangeResult {
    change_endpoint(&control, ticket, path, EndpointAction::Delete).await
}

async fn change_endpoint(
    control: &ControlPlane,
    PathTicket(ticket): PathTicket,
    path: EndpointPath,
    action: EndpointAction,
) -> ChangeResult {
    let (function_name, endpoint_name) = path.map(|Path(names)| names).unwrap_or_default();
    if !is_valid_function_name(&function_name) {
        return Err(clonesafe_invoke::create_function_name_error());
    }
    check_endpoint_name(Some(&endpoint_name))?;
    let key = EndpointKey {
        function_name,
        endpoint_name,
    };
    let ticket = ticket.ok_or_else(create_superseded_error)?;
    let messages = control.invoke_path.get_messages();
    Ok(Json(messages.change_endpoint(ticket, key, action).await?))
}

pub(super) fn check_endpoint_name(name: Option<&str>) -> Result<(), ApiError> {
    let message =
        "the name of an endpoint must have 1 to 64 ASCII letters, digits, hyphens and underscores";
    (name.is_none_or(is_valid_function_name).then_some(()))
        .ok_or_else(|| ApiError::InvalidRequest(message.to_owned()))
}
