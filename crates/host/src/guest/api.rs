//! The routes of the Runtime API. Calls that do not depend on the guest's state are answered here.

use std::fmt::Display;
use std::sync::Arc;

use bytes::Bytes;
use clonesafe_engine::GuestEndpoints;
use clonesafe_protocol::limits::MAX_RESPONSE_BYTES;
use clonesafe_protocol::time::convert_from_unix_ms;
use serde_json::json;

use super::credentials::Credentials;
use super::function_log::FunctionLog;
use super::output::GuestOutput;
use super::parser::Request;
use super::response::Response;
use super::server::{ConnectionId, GuestServer, Message, ServerError};
use crate::lease::Grant;

/// The one request without a response, so that a hook starts without waiting for the host.
const HOOK_REPORT_PATH: &str = "/clonesafe/v1/hook";
const MAX_HOOK_NAME_BYTES: usize = 1024;

pub enum HandlerResult {
    Response(Bytes),
    /// The error document for the client.
    Error(Bytes),
}

/// A call that the owner of the guest must answer, or the end of a connection.
pub enum Call {
    NextRestore {
        reseed_thread_id: Option<u32>,
    },
    NextInvocation {
        has_background_work: bool,
    },
    Reseeded,
    GetSecret(String),
    /// `init/error` or `restore/error`, with the sanitized message. It is already answered.
    Failed(String),
    Finished {
        execution_id: String,
        result: HandlerResult,
        /// The call is also the next `invocation/next`.
        requests_next: bool,
    },
    /// The credential is already verified.
    StageEntries {
        execution_id: String,
        body: Bytes,
    },
    /// The credential is already verified.
    StageMessage {
        execution_id: String,
        body: Bytes,
    },
    Closed,
}

/// The Runtime API of one generation.
pub struct Session {
    pub server: GuestServer,
    pub credentials: Credentials,
    last_hook_name: Option<Vec<u8>>,
}

impl Session {
    pub fn new(endpoints: GuestEndpoints, grant: Grant, log: Arc<FunctionLog>) -> Self {
        let output = GuestOutput::new(endpoints.output, log, grant.claims.generation);
        Self {
            server: GuestServer::new(endpoints.listener, output),
            credentials: Credentials::new(grant),
            last_hook_name: None,
        }
    }

    /// Returns the sanitized name of the last after-restore hook that the guest has started.
    pub fn describe_last_hook(&self) -> Option<String> {
        let name = self.last_hook_name.as_ref()?;
        Some(self.server.output.log.sanitize_text(name))
    }

    /// Cancel-safe.
    pub async fn receive_call(&mut self) -> Result<(ConnectionId, Call), ServerError> {
        loop {
            let (id, message) = self.server.receive_message().await?;
            let Message::Request(request) = message else {
                return Ok((id, Call::Closed));
            };
            if request.method == "POST" && request.path == HOOK_REPORT_PATH {
                let name = &request.body;
                self.last_hook_name = (name.len() <= MAX_HOOK_NAME_BYTES).then(|| name.to_vec());
                self.server.skip_response(id);
                continue;
            }
            match self.route_request(request) {
                Ok(call) => {
                    if matches!(call, Call::Failed(_)) {
                        self.server.send_response(id, Response::create_accepted());
                    }
                    return Ok((id, call));
                }
                Err(response) => self.server.send_response(id, response),
            }
        }
    }

    /// Returns the call, or the response to a request that needs no more than that.
    fn route_request(&mut self, request: Request) -> Result<Call, Response> {
        let (path, query) = request.path.split_once('?').unwrap_or((&request.path, ""));
        let mut segments = [""; 6];
        let count = segments
            .iter_mut()
            .zip(path.splitn(7, '/').skip(1))
            .map(|(slot, segment)| *slot = segment)
            .count();
        const RUNTIME: &str = "2018-06-01";
        match (request.method.as_str(), &segments[..count]) {
            ("GET", [RUNTIME, "runtime", "invocation", "next"]) => Ok(Call::NextInvocation {
                has_background_work: request.has_background_work,
            }),
            (
                "POST",
                [
                    RUNTIME,
                    "runtime",
                    "invocation",
                    id,
                    kind @ ("response" | "error"),
                ],
            ) => Ok(Call::Finished {
                execution_id: (*id).to_owned(),
                result: read_handler_result(&request, *kind == "error"),
                requests_next: query == "next=true" && !request.is_oversized,
            }),
            ("GET", [RUNTIME, "runtime", "restore", "next"]) => Ok(Call::NextRestore {
                reseed_thread_id: request.reseed_thread_id,
            }),
            ("POST", [RUNTIME, "runtime", "init" | "restore", "error"]) => Ok(Call::Failed(
                describe_error_document(&self.server.output.log, &request.body),
            )),
            ("POST", ["clonesafe", "v1", "reseeded"]) => Ok(Call::Reseeded),
            ("POST", ["clonesafe", "v1", "invocation", id, "entries"]) => {
                self.check_staging_request(&request, "EntriesTooLarge")?;
                Ok(Call::StageEntries {
                    execution_id: (*id).to_owned(),
                    body: request.body,
                })
            }
            ("POST", ["clonesafe", "v1", "invocation", id, "messages"]) => {
                self.check_staging_request(&request, "MessagesTooLarge")?;
                Ok(Call::StageMessage {
                    execution_id: (*id).to_owned(),
                    body: request.body,
                })
            }
            ("GET", ["clonesafe", "v1", "secrets", name]) => {
                Ok(Call::GetSecret((*name).to_owned()))
            }
            ("GET", ["clonesafe", "v1", "ping"]) => Err(Response::create_no_content()),
            ("GET", ["clonesafe", "v1", "credential"]) => Err(self.describe_credential()),
            ("GET", ["2021-04-23", "credentials"]) => Err(self.describe_container_credentials()),
            _ => Err(Response::create_error(
                "404 Not Found",
                "UnknownRoute",
                "the Runtime API has no route for this method and path",
            )),
        }
    }

    fn check_staging_request(
        &self,
        request: &Request,
        size_error_type: &str,
    ) -> Result<(), Response> {
        let authorization = request.authorization.as_deref();
        if !self.credentials.is_authorized(authorization) {
            let message = "the credential is expired or belongs to another generation; \
                           fetch the current one from /clonesafe/v1/credential";
            return Err(Response::create_error(
                "403 Forbidden",
                "InvalidCredential",
                message,
            ));
        }
        if request.is_oversized {
            let message = format_args!("the body exceeds {MAX_RESPONSE_BYTES} bytes");
            let status = "413 Content Too Large";
            return Err(Response::create_error(status, size_error_type, message));
        }
        Ok(())
    }

    fn describe_credential(&mut self) -> Response {
        let credential = self.credentials.issue_credential();
        let document = json!({
            "credential": credential.text,
            "expires_at_unix_ms": credential.expires_at_unix_ms,
        });
        Response::new("200 OK", document.to_string())
    }

    /// The expiry is always within botocore's mandatory refresh period, so it fetches the
    /// credentials for every use and never signs with those from the image.
    fn describe_container_credentials(&mut self) -> Response {
        let generation = self.credentials.grant.claims.generation;
        let credential = self.credentials.issue_credential();
        let expiry = convert_from_unix_ms(credential.expires_at_unix_ms);
        let document = json!({
            "AccessKeyId": format!("ASIA{generation:016X}"),
            "SecretAccessKey": blake3::hash(credential.text.as_bytes()).to_hex()[..40],
            "Token": credential.text,
            "Expiration": humantime::format_rfc3339_seconds(expiry).to_string(),
        });
        Response::new("200 OK", document.to_string())
    }
}

/// Returns an error in the format of the Lambda APIs.
pub fn encode_error_document(error_type: &str, message: impl Display) -> Bytes {
    let document = json!({"errorType": error_type, "errorMessage": message.to_string()});
    document.to_string().into()
}

/// Returns a guest's error as text that is safe for a log or an error message.
pub fn describe_error_document(log: &FunctionLog, body: &[u8]) -> String {
    // A `serde_json::Value` of the whole body could take 16 times its size.
    #[derive(serde::Deserialize)]
    #[serde(rename_all = "camelCase")]
    struct Document {
        error_type: Option<String>,
        error_message: String,
    }
    let Ok(document) = serde_json::from_slice::<Document>(body) else {
        return log.sanitize_text(body);
    };
    let error_type = document.error_type.as_deref().unwrap_or("Error");
    log.sanitize_text(format!("{error_type}: {}", document.error_message).as_bytes())
}

fn read_handler_result(request: &Request, is_error: bool) -> HandlerResult {
    if request.is_oversized {
        let message = format_args!("the response exceeds the limit of {MAX_RESPONSE_BYTES} bytes");
        HandlerResult::Error(encode_error_document(
            "Function.ResponseSizeTooLarge",
            message,
        ))
    } else if request.has_error_trailer {
        let message = "the handler failed while it streamed its response";
        HandlerResult::Error(encode_error_document(
            "Function.ResponseStreamError",
            message,
        ))
    } else if is_error {
        HandlerResult::Error(request.body.clone())
    } else {
        HandlerResult::Response(request.body.clone())
    }
}
