//! The build of an image on one host.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use clonesafe_database::Database;
use clonesafe_invoke::routing::{Host, RoutingTable};
use clonesafe_protocol::rpc::build_image_event::Event;
use clonesafe_protocol::rpc::{BuildImageRequest, PingRequest};
use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tonic::{Code, Status};

use super::{DeployError, POLL_INTERVAL, Reporter, call_host};

const MAX_BUILD_COUNT: usize = 3;
const HOST_SELECTION_TIMEOUT: Duration = Duration::from_secs(15);
const PING_TIMEOUT: Duration = Duration::from_secs(1);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// The longest step of a build, beyond the function's own initialization timeout.
const STEP_TIMEOUT: Duration = Duration::from_secs(1800);

/// Returns the image ID. The build moves to another host unless the function is at fault.
///
/// It sets the version's number in `request`. After a move it also sets another version ID, because
/// the first host may still finish, and then offers its own image under the first ID.
pub(super) async fn build_image(
    database: &Database,
    routing: &RoutingTable,
    request: &mut BuildImageRequest,
    reporter: &Reporter<'_>,
) -> Result<String, DeployError> {
    let mut failed_hosts = Vec::new();
    loop {
        let host = timeout(HOST_SELECTION_TIMEOUT, select_host(routing, &failed_hosts))
            .await
            .map_err(|_| DeployError::NoHost)?;
        let reservation =
            database.reserve_version_number(request.version_id, &request.function_name);
        request.version_number = reservation.await?;
        let build = relay_build_events(&host, request.clone(), reporter);
        let status = match call_host(&host, SILENCE_TIMEOUT, build).await {
            Ok(image_id) => return Ok(image_id),
            Err(status) => status,
        };
        if let Err(error) = database.release_version_number(request.version_id).await {
            tracing::warn!(%error, request.version_number, "cannot release a version number");
        }
        let cause = status.message().to_owned();
        if status.code() == Code::FailedPrecondition {
            return Err(DeployError::Function(cause));
        }
        let host_id = host.get_id().to_owned();
        let error = DeployError::Build { host_id, cause };
        failed_hosts.push(host);
        if failed_hosts.len() == MAX_BUILD_COUNT {
            return Err(error);
        }
        reporter.report_notice(error.to_string()).await;
        request.version_id = database.reserve_version_id().await?;
    }
}

/// Waits for a host that answers a ping. It prefers one that has not failed, then one with twice
/// the available memory, since a build needs several times its image, and then the least loaded.
async fn select_host(routing: &RoutingTable, failed_hosts: &[Arc<Host>]) -> Arc<Host> {
    let ping_host = async |host: Arc<Host>| {
        let mut client = host.create_client();
        let request = PingRequest {
            requests_memory: true,
        };
        let Ok(Ok(response)) = timeout(PING_TIMEOUT, client.ping(request)).await else {
            return None;
        };
        Some((
            host,
            response.get_ref().available_memory_bytes().checked_ilog2(),
        ))
    };
    loop {
        routing.request_refresh().await;
        let hosts = routing.list_live_hosts().into_iter();
        // With the iterator's type in this future, incremental builds of rustc 1.95 panic.
        let pings = Vec::from_iter(hosts.filter(|host| host.is_responsive()).map(ping_host));
        let answers = join_all(pings).await;
        let best_answer = answers
            .into_iter()
            .flatten()
            .min_by_key(|(host, memory_class)| {
                let has_failed = failed_hosts
                    .iter()
                    .any(|other| other.get_key() == host.get_key());
                (has_failed, Reverse(*memory_class), host.get_call_count())
            });
        if let Some((host, _)) = best_answer {
            return host;
        }
        sleep(POLL_INTERVAL).await;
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
