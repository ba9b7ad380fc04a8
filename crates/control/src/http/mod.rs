//! The HTTP API: the router, and what its handlers share.

mod audit;
mod credentials;
mod database;
mod deployments;
mod diagnostics;
mod document;
mod events;
mod hosts;
mod images;
mod keys;
mod migrations;
mod monitoring;
mod objects;
mod openapi;
mod retention;
mod route;
mod routes;
mod secrets;
mod stream;
mod versions;

use std::sync::Arc;

use axum::extract::{FromRef, FromRequestParts, Path, State};
use axum::handler::Handler;
use axum::http::request::Parts;
use axum::middleware::from_fn_with_state;
use axum::{Json, Router};
use clonesafe_invoke::InvokePath;
use clonesafe_invoke::http::{Access, ApiError, authorize_request, create_function_name_error};
use clonesafe_protocol::identifiers::is_valid_function_name;

use self::route::Logging;
use crate::ControlPlane;

type ControlState = State<Arc<ControlPlane>>;

/// A handler extracts the state of either the control plane or the invoke path.
#[derive(Clone)]
struct RouterState(Arc<ControlPlane>);

impl FromRef<RouterState> for Arc<ControlPlane> {
    fn from_ref(state: &RouterState) -> Self {
        Arc::clone(&state.0)
    }
}

impl FromRef<RouterState> for Arc<InvokePath> {
    fn from_ref(state: &RouterState) -> Self {
        Arc::clone(&state.0.invoke_path)
    }
}

pub fn build_router(control: Arc<ControlPlane>) -> Router {
    let authorize = |access| {
        from_fn_with_state(
            (Arc::clone(&control.invoke_path), access),
            authorize_request,
        )
    };
    let mut router = Router::new();
    for route in routes::list_routes() {
        let mut handler = route.handler;
        if !matches!(route.logging, Logging::Off) {
            let state = (Arc::clone(&control), route.operation_id, route.logging);
            handler = handler.route_layer(from_fn_with_state(state, events::log_change));
        }
        if route.access != Access::Public {
            handler = handler.route_layer(authorize(route.access));
        }
        router = router.route(route.path, handler);
    }
    let refuse_operation =
        (async || ApiError::UnknownOperation).layer(authorize(Access::Authenticated));
    router
        .fallback(refuse_operation.clone())
        .method_not_allowed_fallback(refuse_operation)
        .with_state(RouterState(control))
}

async fn check_health(State(control): ControlState) -> Result<Json<serde_json::Value>, ApiError> {
    let count = (control.invoke_path.health.check_dependencies())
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
