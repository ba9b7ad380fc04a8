//! A deployment: build the image on one host, publish the version, load it and move traffic to it.

mod build;
mod cell_rollouts;
mod readiness;
mod reload;
mod rollout;
mod traffic;
mod validation;

use std::sync::Arc;
use std::time::Duration;

use clonesafe_database::{Database, DatabaseError};
use clonesafe_invoke::http::Caller;
use clonesafe_invoke::routing::Host;
use clonesafe_invoke::versions::VersionError;
use clonesafe_invoke::{ApiError, Cell, InvokePath};
use clonesafe_protocol::api::{DeployEvent, DeployRequest};
use clonesafe_protocol::cells::Placement;
use clonesafe_protocol::rpc::{BuildImageRequest, FunctionVersion};
use clonesafe_protocol::versions::TrafficRequest;
use futures::future::try_join_all;
use tokio::sync::mpsc;
use tokio::time::sleep;
use tonic::Status;

pub use self::reload::reload_current_versions;
use self::traffic::TrafficShift;
pub use self::validation::validate_request;
use crate::cells::{call_cell, choose_placement, place_function};
use crate::image_store::ImageStore;
use crate::versions::FunctionState;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, thiserror::Error)]
enum DeployError {
    #[error("{0}")]
    Database(#[from] DatabaseError),
    #[error("no host is available to build the image; check that hosts and the lease service run")]
    NoHost,
    /// The function is at fault, and the host's message is for the user.
    #[error("{0}")]
    Function(String),
    #[error("host {host_id} could not build the image: {cause}")]
    Build { host_id: String, cause: String },
    #[error("cannot keep the image: {0}")]
    Store(#[from] clonesafe_image::TreeError),
    #[error(transparent)]
    Version(#[from] VersionError),
    #[error("function {0} was deleted during the build; deploy again to create it")]
    Deleted(String),
    #[error("version {number} of {name} was revoked or deleted during its rollout")]
    Discarded { name: String, number: u32 },
    #[error(
        "only {ready_count} of {responsive_count} hosts{location} have reported the image as ready, so the \
         traffic is unchanged; check the hosts and the lease service, and then give version \
         {number} of {name} traffic with `clonesafe promote` or `clonesafe canary`"
    )]
    TooFewHosts {
        name: String,
        number: u32,
        ready_count: usize,
        responsive_count: usize,
        /// Names the cell, if there are several.
        location: String,
    },
    #[error("{0}; `clonesafe functions` shows whether the traffic has moved")]
    SwitchUnknown(DatabaseError),
    #[error("{0}; the traffic is unchanged")]
    Cell(#[from] ApiError),
    /// The traffic has moved in the catalog.
    #[error(transparent)]
    SwitchIncomplete(ApiError),
    #[error("the credential has expired or is revoked, so the traffic is unchanged")]
    NotPermitted,
}

impl DeployError {
    fn from_discarded(version: &FunctionVersion) -> Self {
        Self::Discarded {
            name: version.function_name.clone(),
            number: version.number,
        }
    }
}

/// The client's view of a deployment. Sending fails only after the client has disconnected.
pub struct Reporter<'a> {
    pub events: &'a mpsc::Sender<DeployEvent>,
    pub caller: &'a Caller,
    pub invoke_path: &'a Arc<InvokePath>,
}

impl Reporter<'_> {
    /// Precedes each change. The end of a revoked credential's stream cancels the task only later,
    /// and not at all while the client does not read.
    async fn confirm_permission(&self) -> Result<(), DeployError> {
        let is_permitted = self.caller.wait_for_validation(self.invoke_path).await;
        is_permitted.then_some(()).ok_or(DeployError::NotPermitted)
    }

    async fn report_result(&self, result: Result<DeployEvent, DeployError>) {
        let last_event = result.unwrap_or_else(|error| DeployEvent::Failed {
            message: error.to_string(),
            is_outcome_unknown: matches!(
                error,
                DeployError::SwitchUnknown(_) | DeployError::SwitchIncomplete(_)
            ),
        });
        let _ = self.events.send(last_event).await;
    }

    async fn report_progress(&self, message: String) {
        let _ = self.events.send(DeployEvent::Progress { message }).await;
    }

    async fn report_notice(&self, message: String) {
        let _ = self.events.send(DeployEvent::Notice { message }).await;
    }
}

/// Reports events, of which the last is `Published` or `Failed`.
pub async fn run_deployment(
    database: &Database,
    store: &ImageStore,
    ticket: u64,
    function_name: String,
    request: DeployRequest,
    reporter: &Reporter<'_>,
) {
    let result = deploy_version(database, store, ticket, function_name, request, reporter).await;
    reporter.report_result(result).await;
}

/// Reports the same events as [`run_deployment`].
pub async fn run_traffic_change(
    database: &Database,
    ticket: u64,
    function_name: &str,
    request: TrafficRequest,
    reporter: &Reporter<'_>,
) {
    let shift = TrafficShift {
        database,
        reporter,
        ticket,
    };
    reporter
        .report_result(shift.apply_request(function_name, request).await)
        .await;
}

async fn deploy_version(
    database: &Database,
    store: &ImageStore,
    ticket: u64,
    function_name: String,
    request: DeployRequest,
    reporter: &Reporter<'_>,
) -> Result<DeployEvent, DeployError> {
    let percent = request.traffic_percent.unwrap_or(100.0);
    if percent > 0.0 && percent < 100.0 {
        let state = FunctionState::load_function(database, &function_name).await?;
        state.check_canary_baseline()?;
    }
    let (invoke_path, has_sql) = (reporter.invoke_path, request.config.has_sql_endpoint);
    let placement = choose_placement(invoke_path, &function_name, has_sql).await?;
    let build_cell = (invoke_path
        .cells
        .iter()
        .filter(|cell| placement.includes_cell(cell.index)))
    .max_by_key(|cell| {
        (
            !cell.is_database_silent(),
            cell.routing.get_live_host_count(),
        )
    });
    let routing = &build_cell.ok_or(DeployError::NoHost)?.routing;
    let mut runtime_only_secret_names = request.config.secret_names.clone();
    runtime_only_secret_names.retain(|name| !request.build.init_secret_names.contains(name));
    let mut build_request = BuildImageRequest {
        function_name,
        version_id: ticket,
        version_number: 0,
        root_id: request.root_id,
        config: Some(request.config),
        build: Some(request.build),
    };
    let image_id = build::build_image(database, routing, &mut build_request, reporter).await?;
    let version_id = build_request.version_id;
    let tree_ids = [&*build_request.root_id, &image_id];
    store.pin_version(version_id, tree_ids).await?;
    let mut version = FunctionVersion {
        runtime_only_secret_names,
        function_name: build_request.function_name,
        version_id,
        image_id,
        config: build_request.config,
        number: 0,
    };
    reporter.confirm_permission().await?;
    let placement = place_function(invoke_path, &version.function_name, has_sql).await?;
    // A qualifier can select the version as soon as it is published, and a cell can lack it for longer.
    if invoke_path.cells.len() > 1 {
        announce_call_targets(database, invoke_path, &version, placement).await?;
    }
    let number = database
        .publish_version_with_ticket(ticket, &version)
        .await?;
    version.number = number.ok_or_else(|| DeployError::Deleted(version.function_name.clone()))?;
    tracing::info!(
        version.function_name,
        version.number,
        version_id,
        "published a version"
    );
    let message = format!("Published version {}", version.number);
    reporter.report_progress(message).await;
    let shift = TrafficShift {
        database,
        reporter,
        ticket,
    };
    shift.move_traffic(&version, percent, false).await
}

/// Makes every cell search the outboxes of `placement` for cancellations of the functions that the `calls` of
/// `version` list. It needs no cell if the current version lists them all.
async fn announce_call_targets(
    database: &Database,
    invoke_path: &Arc<InvokePath>,
    version: &FunctionVersion,
    placement: Placement,
) -> Result<(), DeployError> {
    let current_config = match FunctionState::load_function(database, &version.function_name).await
    {
        Ok(FunctionState { traffic, versions }) => (versions.into_iter())
            .find(|stored| Some(stored.version.number) == traffic.current_version)
            .and_then(|stored| stored.version.config),
        Err(VersionError::FunctionNotFound(_)) => None,
        Err(error) => return Err(error.into()),
    };
    let known_names = current_config.unwrap_or_default().call_targets;
    let names = version
        .config
        .iter()
        .flat_map(|config| &config.call_targets);
    let new_names = Vec::from_iter(names.filter(|name| !known_names.contains(name)).cloned());
    if !new_names.is_empty() {
        let messages = invoke_path.get_messages();
        let additions = invoke_path.cells.iter().map(|cell| {
            let addition = messages.add_call_sources(cell.index, new_names.clone(), placement);
            call_cell(cell, async { Ok(addition.await?) })
        });
        try_join_all(Vec::from_iter(additions)).await?;
    }
    Ok(())
}

/// Returns the words that follow "hosts" in a message about `cell`.
fn format_location(cell: &Cell) -> String {
    (cell.get_label()).map_or_else(String::new, |index| format!(" in cell {index}"))
}

/// Runs `call`, and fails it once `host` has been unresponsive for `silence_timeout`.
async fn call_host<T>(
    host: &Arc<Host>,
    silence_timeout: Duration,
    call: impl Future<Output = Result<T, Status>>,
) -> Result<T, Status> {
    let _call = host.start_call();
    let wait_for_failure = async {
        while host.get_unresponsive_duration() < Some(silence_timeout) {
            sleep(POLL_INTERVAL).await;
        }
    };
    tokio::select! {
        biased;
        result = call => result,
        () = wait_for_failure => Err(Status::unavailable("the host does not respond")),
    }
}
