//! A version whose image is loaded, and what the host stores in an image.

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use clonesafe_engine::{CacheDirectory, Engine, EngineError, ExtraAddress, Limits, LoadedImage};
use clonesafe_faults::is_injected;
use clonesafe_protocol::outbound::OutboundError;
use clonesafe_protocol::rpc::FunctionConfig;
use clonesafe_sql_endpoint::ImageSessions;
use clonesafe_transport::ReplicaSet;
use serde::{Deserialize, Serialize};

use crate::guest::FunctionLog;
use crate::images::CachedTree;
use crate::outbound::Routes;
use crate::secrets::FunctionSecrets;
use crate::worker::{LifecycleLimits, StatusRule};

const GUEST_STATE_FILE_NAME: &str = "guest.json";

/// Replaces each timeout that an injected fault removes.
pub const DISABLED_TIMEOUT: Duration = Duration::from_secs(600);

/// The call in which the guest was checkpointed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PendingRoute {
    NextRestore,
    NextInvocation,
}

#[derive(Serialize, Deserialize)]
pub struct GuestState {
    pub pending_route: PendingRoute,
    /// The pending call has `Connection: close`, so its client may read until the end of the stream.
    pub is_closing: bool,
    /// The guest can report that it has reseeded its generators.
    pub reports_reseeding: bool,
    /// The secrets that initialization read, and that the image's memory therefore holds too.
    #[serde(default)]
    pub secret_values: Vec<String>,
    #[serde(default)]
    pub sql_sessions: ImageSessions,
    /// The region of the function's ARN. An image of release 0.2.0 has none.
    pub region: Option<String>,
}

impl GuestState {
    pub fn save_to_image(&self, directory: &CacheDirectory) -> io::Result<()> {
        let path = directory.get_path().join(GUEST_STATE_FILE_NAME);
        std::fs::write(path, serde_json::to_vec(self)?)
    }

    fn load_from_image(directory: &CacheDirectory) -> io::Result<Self> {
        let content = std::fs::read(directory.get_path().join(GUEST_STATE_FILE_NAME))?;
        Ok(serde_json::from_slice(&content)?)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum VersionError {
    #[error("cannot read {GUEST_STATE_FILE_NAME} in the image: {0}")]
    GuestState(#[from] io::Error),
    #[error(transparent)]
    Engine(#[from] EngineError),
    #[error(transparent)]
    Outbound(#[from] OutboundError),
    #[error("cannot load the secrets: {}", .0.message())]
    Secrets(#[from] tonic::Status),
}

pub struct Version {
    pub id: u64,
    pub function_name: String,
    pub image: LoadedImage,
    pub guest: GuestState,
    pub limits: LifecycleLimits,
    pub log: Arc<FunctionLog>,
    pub routes: Routes,
    /// SQL statements or outbound bytes can leave a worker before its first commit.
    pub has_early_output: bool,
    pub unique_fields: Vec<String>,
    pub call_targets: Vec<String>,
    pub status_rule: StatusRule,
    pub secrets: Arc<FunctionSecrets>,
    /// The cache has dropped the version. Its workers terminate instead of becoming idle.
    pub is_retired: AtomicBool,
    /// A moving average of the time in a request's hooks and handler. `None` before the first one.
    execution_time: parking_lot::Mutex<Option<Duration>>,
    /// Empty while the image is being built.
    pub cached_tree: OnceLock<CachedTree>,
}

impl Version {
    pub fn record_execution(&self, duration: Duration) {
        let mut mean = self.execution_time.lock();
        *mean = Some((mean.unwrap_or(duration) * 7 + duration) / 8);
    }

    pub fn get_execution_time(&self) -> Duration {
        self.execution_time.lock().unwrap_or_default()
    }

    pub async fn load_image(
        engine: &Engine,
        lease_service: &ReplicaSet,
        directory: CacheDirectory,
        id: u64,
        function_name: &str,
        config: &FunctionConfig,
    ) -> Result<Arc<Self>, VersionError> {
        let guest = GuestState::load_from_image(&directory)?;
        let limits = create_engine_limits(config, config.memory_mib);
        let routes = Routes::new(config)?;
        let (names, image_values) = (&config.secret_names, &guest.secret_values);
        let secrets =
            FunctionSecrets::load_and_refresh(lease_service, function_name, names, image_values)
                .await?;
        let extra_addresses = list_extra_addresses(config, &routes);
        Ok(Arc::new(Self {
            id,
            function_name: function_name.to_owned(),
            has_early_output: !extra_addresses.is_empty(),
            image: engine
                .load_image(directory, limits, extra_addresses)
                .await?,
            guest,
            routes,
            unique_fields: config.unique_fields.clone(),
            call_targets: config.call_targets.clone(),
            status_rule: StatusRule::new(config),
            limits: create_lifecycle_limits(config),
            log: Arc::new(FunctionLog::new(function_name, secrets.clone())),
            secrets,
            is_retired: AtomicBool::new(false),
            execution_time: parking_lot::Mutex::default(),
            cached_tree: OnceLock::new(),
        }))
    }
}

/// Returns the addresses of a guest's listeners besides the Runtime API. The SQL endpoint is last.
pub fn list_extra_addresses(config: &FunctionConfig, routes: &Routes) -> Vec<ExtraAddress> {
    let sql_address = config.has_sql_endpoint.then_some(ExtraAddress {
        address: clonesafe_sql_endpoint::ENDPOINT_ADDRESS,
        is_outbound: false,
    });
    routes.list_guest_addresses().chain(sql_address).collect()
}

pub fn create_engine_limits(config: &FunctionConfig, memory_mib: u32) -> Limits {
    Limits {
        memory_bytes: u64::from(memory_mib) << 20,
        tmp_bytes: u64::from(config.tmp_mib) << 20,
        thread_count: config.max_threads,
        cpu_millicores: config.cpu_millicores,
    }
}

fn create_lifecycle_limits(config: &FunctionConfig) -> LifecycleLimits {
    let mut limits = LifecycleLimits {
        hook_timeout: Duration::from_millis(config.hook_timeout_ms.into()),
        handler_timeout: Duration::from_millis(config.handler_timeout_ms.into()),
        idle_timeout: Duration::from_millis(config.idle_timeout_ms.into()),
        max_invocations: config.max_invocations_per_worker,
    };
    if is_injected("skip_hook_gate") || is_injected("skip_local_fence") {
        limits.hook_timeout = DISABLED_TIMEOUT;
    }
    if is_injected("skip_local_fence") {
        limits.handler_timeout = DISABLED_TIMEOUT;
    }
    limits
}
