//! What the result of an HTTP route's request must satisfy before it commits or leaves the host.

use bytes::Bytes;
use clonesafe_protocol::http_response::HttpResponse;
use clonesafe_protocol::rpc::RouteMode;

use super::HandlerOutput;
use crate::guest::{HandlerResult, encode_error_document};

/// Returns the error document that replaces the response in `output`, if any.
pub fn find_route_error(mode: RouteMode, output: &HandlerOutput) -> Option<Bytes> {
    let HandlerResult::Response(body) = &output.result else {
        return None;
    };
    if mode == RouteMode::Read && !(output.entries.is_empty() && output.messages.is_empty()) {
        let message =
            "a GET, HEAD or OPTIONS request cannot stage ledger entries or messages; use POST";
        return Some(encode_error_document("Function.ReadOnlyRequest", message));
    }
    let error = HttpResponse::parse_json(body).err()?;
    Some(encode_error_document("Function.InvalidHttpResponse", error))
}
