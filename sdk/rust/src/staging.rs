//! Adds ledger entries and messages to the running invocation.

use crate::connection::Request;
use crate::credential::{Credential, fetch_credential, get_credential};
use crate::{Context, SdkError, pool};

/// Sends `body` to the execution's `resource`, which is "entries" or "messages".
pub(crate) fn stage_document(
    context: &Context,
    resource: &str,
    body: &[u8],
) -> Result<(), SdkError> {
    let path = format!(
        "/clonesafe/v1/invocation/{}/{resource}",
        context.execution_id
    );
    let send_document = |credential: Credential| {
        let authorization = format!("Bearer {}", credential.expose_secret());
        let request =
            Request::create_post(&path, body).with_header("Authorization", &authorization);
        pool::call_host(&request).map(drop)
    };
    match send_document(get_credential()?) {
        // The cached credential expired. A refused call stages nothing, so it can be repeated.
        Err(SdkError::Refused { status: 403, .. }) => send_document(fetch_credential()?),
        result => result,
    }
}
