//! The HTTP API: the router, and what its handlers share.

mod archive;
mod audit;
mod cells;
mod credentials;
mod database;
mod deployments;
mod diagnostics;
mod document;
mod erasure;
mod events;
mod hosts;
mod images;
mod keys;
mod messages;
mod migrations;
mod monitoring;
mod objects;
mod openapi;
mod retention;
mod route;
mod routes;
mod secrets;
mod tickets;
mod versions;
mod webhooks;

use std::sync::Arc;

use axum::extract::{FromRequestParts, Path, State};
use axum::handler::Handler;
use axum::http::request::Parts;
use axum::middleware::{from_fn, from_fn_with_state};
use axum::routing::get;
use axum::{Extension, Json, Router};
use clonesafe_invoke::http::{
    Access, authorize_request, identify_request, invoke_route, reauthorize_request,
};
use clonesafe_invoke::{ApiError, create_function_name_error};
use clonesafe_protocol::access::Scope;
use clonesafe_protocol::identifiers::is_valid_function_name;

use self::cells::{CellSupport, get_cell_support, span_cells};
use self::route::Logging;
use crate::ControlPlane;

type ControlState = State<Arc<ControlPlane>>;

pub fn build_router(control: Arc<ControlPlane>) -> Router {
    let invoke_path = &Arc::clone(&control.invoke_path);
    let authorize =
        |access| from_fn_with_state((Arc::clone(invoke_path), access), authorize_request);
    let mut router = Router::new();
    for route in routes::list_routes() {
        let mut handler = route.handler;
        let cell_support = get_cell_support(route.operation_id);
        if control.cells.len() > 1 && cell_support != CellSupport::Complete {
            let state = (Arc::clone(invoke_path), cell_support);
            handler = handler.route_layer(from_fn_with_state(state, span_cells));
        }
        // An invocation reads its payload in its function's share, and then checks the credential.
        if !matches!(
            route.access,
            Access::Public | Access::Function(Scope::Invoke)
        ) {
            let state = (Arc::clone(invoke_path), route.max_body_bytes);
            handler = handler.route_layer(from_fn_with_state(state, reauthorize_request));
        }
        if !matches!(route.logging, Logging::Off) {
            let state = (
                Arc::clone(&control),
                route.operation_id,
                route.logging,
                route.needs_path_ticket,
            );
            handler = handler.route_layer(from_fn_with_state(state, events::log_change));
        }
        if route.access != Access::Public {
            handler = handler.route_layer(authorize(route.access));
        }
        if route.access == Access::Function(Scope::Invoke) {
            handler = handler
                .route_layer(from_fn(identify_request))
                .route_layer(Extension(Arc::clone(invoke_path)));
        }
        router = router.route(route.path, handler);
    }
    // The functions define these operations, so the table and the OpenAPI document have none of them.
    let application_handler = get(invoke_route)
        .options(invoke_route)
        .post(invoke_route)
        .put(invoke_route)
        .patch(invoke_route)
        .delete(invoke_route)
        .route_layer(authorize(Access::Function(Scope::Invoke)))
        .route_layer(from_fn(identify_request))
        .route_layer(Extension(Arc::clone(invoke_path)));
    for path in ["/http/{name}", "/http/{name}/", "/http/{name}/{*path}"] {
        router = router.route(path, application_handler.clone());
    }
    let refuse_operation =
        (async || ApiError::UnknownOperation).layer(authorize(Access::Authenticated));
    router
        .fallback(refuse_operation.clone())
        .method_not_allowed_fallback(refuse_operation)
        .with_state(control)
}

async fn check_health(State(control): ControlState) -> Result<Json<serde_json::Value>, ApiError> {
    let count = (control.invoke_path.check_dependencies())
        .map_err(|cause| ApiError::Unavailable(cause.to_owned()))?;
    Ok(Json(serde_json::json!({ "live_host_count": count })))
}

/// The valid function name in the request's path.
struct FunctionName(String);

impl<S: Send + Sync> FromRequestParts<S> for FunctionName {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        match Path::<String>::from_request_parts(parts, state).await {
            Ok(Path(name)) if is_valid_function_name(&name) => Ok(Self(name)),
            _ => Err(create_function_name_error()),
        }
    }
}
