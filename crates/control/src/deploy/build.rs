//! The build of an image on one host.

use std::time::Duration;

use clonesafe_invoke::routing::{Host, RoutingTable};
use clonesafe_protocol::rpc::BuildImageRequest;
use clonesafe_protocol::rpc::build_image_event::Event;
use tokio::time::timeout;
use tonic::{Code, Status};

use super::builder_selection::{FailedBuilds, select_builder};
use super::{DeployError, Reporter, call_host};

const MAX_BUILD_COUNT: usize = 3;
const HOST_SELECTION_TIMEOUT: Duration = Duration::from_secs(15);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// The longest step of a build, beyond the function's own initialization timeout.
const STEP_TIMEOUT: Duration = Duration::from_secs(1800);

/// Returns the image ID. The build moves to another host unless the function is at fault.
pub(super) async fn build_image(
    routing: &RoutingTable,
    request: &BuildImageRequest,
    reporter: &Reporter<'_>,
) -> Result<String, DeployError> {
    let mut failures = FailedBuilds::default();
    loop {
        let host = timeout(HOST_SELECTION_TIMEOUT, select_builder(routing, &failures))
            .await
            .map_err(|_| DeployError::NoHost)?;
        let build = relay_build_events(&host, request.clone(), reporter);
        let status = match call_host(&host, SILENCE_TIMEOUT, build).await {
            Ok(image_id) => return Ok(image_id),
            Err(status) => status,
        };
        let cause = status.message().to_owned();
        if status.code() == Code::FailedPrecondition {
            return Err(DeployError::Function(cause));
        }
        let host_id = host.get_id().to_owned();
        let error = DeployError::Build { host_id, cause };
        failures.host_keys.push(host.get_key());
        failures.is_memory_exhausted |= status.code() == Code::ResourceExhausted;
        if failures.host_keys.len() == MAX_BUILD_COUNT {
            return Err(error);
        }
        reporter.report_notice(error.to_string()).await;
    }
}

async fn relay_build_events(
    host: &Host,
    request: BuildImageRequest,
    reporter: &Reporter<'_>,
) -> Result<String, Status> {
    let init_timeout_ms = request
        .build
        .as_ref()
        .map_or(0, |item| item.init_timeout_ms);
    let step_timeout = STEP_TIMEOUT + Duration::from_millis(init_timeout_ms.into());
    let create_timeout_error =
        |_| Status::deadline_exceeded(format!("one step took over {step_timeout:?}"));
    let mut client = host.create_client();
    let response = timeout(step_timeout, client.build_image(request)).await;
    let mut events = response.map_err(create_timeout_error)??.into_inner();
    loop {
        let message = timeout(step_timeout, events.message()).await;
        let message = message.map_err(create_timeout_error)??;
        match message.and_then(|message| message.event) {
            Some(Event::Progress(message)) => reporter.report_progress(message).await,
            Some(Event::Notice(message)) => reporter.report_notice(message).await,
            Some(Event::ImageId(image_id)) => return Ok(image_id),
            None => return Err(Status::aborted("the build ended without an image")),
        }
    }
}
