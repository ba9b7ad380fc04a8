//! The declaration of one route. [`super::routes`] lists them.

use std::sync::Arc;

use axum::extract::Query;
use axum::handler::Handler;
use axum::http::{Method, StatusCode, Uri};
use axum::routing::{MethodFilter, MethodRouter, on};
use clonesafe_invoke::admission::MAX_DOCUMENT_BYTES;
use clonesafe_invoke::http::{Access, JSON_LINES};
use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::ControlPlane;

pub(super) const JSON: &str = "application/json";

pub(super) type CreateSchema = fn(&mut SchemaGenerator) -> Schema;
/// Returns the fields of a request's body that the event log may hold.
pub(super) type SummarizeBody = fn(&[u8]) -> Option<Value>;

pub(super) struct Content {
    pub media_type: &'static str,
    /// `None` for content that has no structure.
    pub create_schema: Option<CreateSchema>,
}

#[derive(Clone, Copy)]
pub(super) enum Logging {
    /// For a route that changes no setting of the cluster.
    Off,
    Path,
    PathAndBody(SummarizeBody),
    PathAndQuery(fn(&Uri) -> Option<Value>),
}

pub(super) struct Route {
    pub method: Method,
    pub path: &'static str,
    pub access: Access,
    /// The OpenAPI operation ID, and the action in the event log.
    pub operation_id: &'static str,
    pub handler: MethodRouter<Arc<ControlPlane>>,
    pub logging: Logging,
    /// Whether a request needs a ticket among the requests for its path.
    pub needs_path_ticket: bool,
    /// For a management route.
    pub max_body_bytes: usize,
    pub create_query_schema: Option<CreateSchema>,
    pub header_names: &'static [&'static str],
    pub request: Option<Content>,
    pub response: Option<Content>,
    /// A status of success without a body.
    pub empty_status: Option<StatusCode>,
}

impl Route {
    /// `signature` is a method, a space and a path. The handler's name is the operation ID. Every
    /// method but `GET` is logged, unless the route opts out.
    pub fn new<H: Handler<T, Arc<ControlPlane>>, T: 'static>(
        signature: &'static str,
        access: Access,
        handler: H,
    ) -> Self {
        let (method, path) = signature.split_once(' ').expect("a method and a path");
        let method: Method = method.parse().expect("an HTTP method");
        let filter = MethodFilter::try_from(method.clone()).expect("a standard HTTP method");
        let handler_name = std::any::type_name::<H>().rsplit("::").next();
        Self {
            logging: if method == Method::GET {
                Logging::Off
            } else {
                Logging::Path
            },
            needs_path_ticket: matches!(method, Method::PUT | Method::DELETE),
            method,
            path,
            access,
            operation_id: handler_name.unwrap_or_default(),
            handler: on(filter, handler),
            max_body_bytes: MAX_DOCUMENT_BYTES,
            create_query_schema: None,
            header_names: &[],
            request: None,
            response: None,
            empty_status: None,
        }
    }

    pub fn with_query<T: JsonSchema>(mut self) -> Self {
        self.create_query_schema = Some(T::json_schema);
        self
    }

    pub fn with_headers(mut self, header_names: &'static [&'static str]) -> Self {
        self.header_names = header_names;
        self
    }

    pub fn with_request<T: JsonSchema>(mut self) -> Self {
        self.request = Some(describe_content::<T>(JSON));
        self
    }

    pub fn with_raw_request(mut self, media_type: &'static str) -> Self {
        self.request = Some(Content {
            media_type,
            create_schema: None,
        });
        self
    }

    pub fn with_body_limit(mut self, max_body_bytes: usize) -> Self {
        self.max_body_bytes = max_body_bytes;
        self
    }

    pub fn with_response<T: JsonSchema>(mut self) -> Self {
        self.response = Some(describe_content::<T>(JSON));
        self
    }

    pub fn with_response_lines<T: JsonSchema>(mut self) -> Self {
        self.response = Some(describe_content::<T>(JSON_LINES));
        self
    }

    pub fn with_raw_response(mut self, media_type: &'static str) -> Self {
        self.response = Some(Content {
            media_type,
            create_schema: None,
        });
        self
    }

    pub fn with_empty_response(mut self, status: StatusCode) -> Self {
        self.empty_status = Some(status);
        self
    }

    /// Logs the body's fields that `T` has, so `T` must have none that can hold a secret.
    pub fn with_logged_fields<T: Serialize + DeserializeOwned>(mut self) -> Self {
        self.logging = Logging::PathAndBody(|body| {
            serde_json::to_value(serde_json::from_slice::<T>(body).ok()?).ok()
        });
        self
    }

    pub fn with_logged_request<T: JsonSchema + Serialize + DeserializeOwned>(self) -> Self {
        self.with_request::<T>().with_logged_fields::<T>()
    }

    pub fn with_logged_query<T: JsonSchema + Serialize + DeserializeOwned>(mut self) -> Self {
        self.logging = Logging::PathAndQuery(|uri| {
            serde_json::to_value(Query::<T>::try_from_uri(uri).ok()?.0).ok()
        });
        self.with_query::<T>()
    }

    /// For a handler whose commit decides which later commands take precedence.
    pub fn disable_path_ticket(mut self) -> Self {
        self.needs_path_ticket = false;
        self
    }

    /// For a `POST` that must not take effect after a later command.
    pub fn enable_path_ticket(mut self) -> Self {
        self.needs_path_ticket = true;
        self
    }

    pub fn disable_logging(mut self) -> Self {
        self.logging = Logging::Off;
        self
    }
}

fn describe_content<T: JsonSchema>(media_type: &'static str) -> Content {
    Content {
        media_type,
        create_schema: Some(SchemaGenerator::subschema_for::<T>),
    }
}
