//! The HTTP API: the router, and what its handlers share.

mod admission;
mod admission_deadline;
mod audit;
mod authorization;
mod credentials;
mod database;
mod deployments;
mod diagnostics;
mod document;
mod error;
mod events;
mod hosts;
mod images;
mod incomplete_bodies;
mod invoke;
mod keys;
mod migrations;
mod monitoring;
mod objects;
mod openapi;
mod payload_hasher;
mod qualifier;
mod request_id;
mod retention;
mod route;
mod routes;
mod secrets;
mod server;
mod stream;
mod tickets;
mod tls;
mod versions;

use std::sync::Arc;

use axum::extract::{FromRequestParts, Path, State};
use axum::handler::Handler;
use axum::http::request::Parts;
use axum::middleware::{from_fn, from_fn_with_state};
use axum::{Json, Router};
use clonesafe_protocol::access::Scope;
use clonesafe_protocol::identifiers::is_valid_function_name;

pub use self::admission::{Admission, AdmissionPermit};
pub use self::authorization::Caller;
use self::authorization::{authorize_request, reauthorize_request};
use self::error::ApiError;
pub use self::payload_hasher::PayloadHasher;
use self::route::{Access, Logging};
pub use self::server::serve_connections;
pub use self::tls::{TlsCertificate, TlsError};
use crate::Gateway;

type GatewayState = State<Arc<Gateway>>;

pub fn build_router(gateway: Arc<Gateway>) -> Router {
    let authorize = |access| from_fn_with_state((Arc::clone(&gateway), access), authorize_request);
    let mut router = Router::new();
    for route in routes::list_routes() {
        let mut handler = route.handler;
        // An invocation reads its payload in its function's share, and then checks the credential.
        if !matches!(
            route.access,
            Access::Public | Access::Function(Scope::Invoke)
        ) {
            let state = (Arc::clone(&gateway), route.max_body_bytes);
            handler = handler.route_layer(from_fn_with_state(state, reauthorize_request));
        }
        if !matches!(route.logging, Logging::Off) {
            let state = (
                Arc::clone(&gateway),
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
            handler = handler.route_layer(from_fn(request_id::identify_request));
        }
        router = router.route(route.path, handler);
    }
    let refuse_operation =
        (async || ApiError::UnknownOperation).layer(authorize(Access::Authenticated));
    router
        .fallback(refuse_operation.clone())
        .method_not_allowed_fallback(refuse_operation)
        .with_state(gateway)
}

async fn check_health(State(gateway): GatewayState) -> Result<Json<serde_json::Value>, ApiError> {
    let count = (gateway.health.check_dependencies())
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

fn create_function_name_error() -> ApiError {
    let message =
        "a function name must have 1 to 64 ASCII letters, digits, hyphens and underscores";
    ApiError::InvalidRequest(message.to_owned())
}
