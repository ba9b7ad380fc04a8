//! What the result of an HTTP route's request must satisfy before it commits or leaves the host.

use bytes::Bytes;
use clonesafe_protocol::http_response::{HttpResponse, InvalidResponse, convert_streamed_response};
use clonesafe_protocol::rpc::RouteMode;

use super::HandlerOutput;
use crate::guest::{HandlerResult, encode_error_document};

/// Returns the error document that replaces the response in `output`, if any. A streamed response
/// gets the form of a buffered one.
pub fn find_route_error(mode: RouteMode, output: &mut HandlerOutput) -> Option<Bytes> {
    let HandlerResult::Response(body) = &mut output.result else {
        return None;
    };
    if mode == RouteMode::Read && !(output.entries.is_empty() && output.messages.is_empty()) {
        let message =
            "a GET, HEAD or OPTIONS request cannot stage ledger entries or messages; use POST";
        return Some(encode_error_document("Function.ReadOnlyRequest", message));
    }
    let error = normalize_response(body).err()?;
    Some(encode_error_document("Function.InvalidHttpResponse", error))
}

fn normalize_response(body: &mut Bytes) -> Result<(), InvalidResponse> {
    let Err(error) = HttpResponse::parse_json(body) else {
        return Ok(());
    };
    *body = convert_streamed_response(body)?.ok_or(error)?;
    HttpResponse::parse_json(body).map(drop)
}
