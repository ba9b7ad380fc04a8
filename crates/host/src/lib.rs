//! The host role: builds and caches images, resumes workers from them, serves each worker's
//! Runtime API, and commits the results.

mod build;
mod commit;
mod drain;
mod guest;
mod images;
mod lease;
mod metrics;
mod outbound;
mod pool;
mod secrets;
mod service;
mod version;
mod worker;

use std::path::PathBuf;
use std::sync::Arc;

use clonesafe_engine::{Engine, EngineConfig, EngineError};
pub use clonesafe_engine::{SandboxFeatures, enter_host_namespaces, try_sandbox};
use clonesafe_image::Distributor;
use clonesafe_protocol::limits::MAX_RPC_MESSAGE_BYTES;
use clonesafe_protocol::rpc::MembershipSummary;
use clonesafe_protocol::rpc::host_server::HostServer;
use clonesafe_protocol::time::get_unix_time_ms;
use clonesafe_sql_endpoint::SqlClient;
use clonesafe_telemetry::publish_probe;
use clonesafe_transport::{
    NodeIdentity, ReplicaSet, accept_connections, build_server, limit_shutdown,
};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::commit::CommitClient;
use crate::drain::Drain;
use crate::images::ImageCache;
use crate::lease::{GrantClient, LeaseKeeper};
use crate::pool::{Pool, PoolLimits};
use crate::service::HostService;

pub const DEFAULT_MAX_WORKERS: usize = 1000;
pub const DEFAULT_MAX_QUEUED_REQUESTS: usize = 10_000;

const MAX_QUEUED_BYTES: usize = 1024 * 1024 * 1024;
/// A start alternates between the host, the launcher and the guest, so one for each core would leave
/// the cores idle.
const STARTS_PER_CORE: usize = 4;
const WORKERS_PER_WAITING_START: usize = 8;
/// Lets a small host grow a pool, or replace its paused workers, in a few rounds of starts.
const MIN_WARM_VERSION_STARTS: usize = 8;

pub struct HostConfig {
    /// Its node name is the host ID.
    pub identity: NodeIdentity,
    pub listener: TcpListener,
    /// The HOST:PORT at which gateways reach `listener`.
    pub advertised_address: String,
    pub lease_service: ReplicaSet,
    pub ledger_service: ReplicaSet,
    /// The gateways' Store services.
    pub store_service: ReplicaSet,
    /// While it is set, the host holds no lease and takes no request.
    pub is_drained: watch::Receiver<bool>,
    pub membership_summaries: watch::Sender<MembershipSummary>,
    pub state_directory: PathBuf,
    pub use_cgroups: bool,
    /// Empty sandboxes that are kept ready. The default depends on the cores.
    pub spare_slot_count: Option<std::num::NonZero<usize>>,
    /// The memory for images. The default depends on the machine.
    pub image_cache_mib: Option<u32>,
    /// Live workers of all functions. At least 1.
    pub max_workers: usize,
    /// Requests of one version that wait for a worker. At least 1.
    pub max_queued_requests: usize,
}

#[derive(Debug, thiserror::Error)]
pub enum HostError {
    #[error("max_workers and max_queued_requests must be at least 1")]
    ZeroLimit,
    #[error("cannot start the engine: {0}")]
    Engine(#[from] EngineError),
    #[error("cannot serve the Host service: {0}")]
    Server(#[from] tonic::transport::Error),
}

/// Runs the host until `shutdown`, and then drains it.
/// The process must have called [`enter_host_namespaces`].
pub async fn run_host(config: HostConfig, shutdown: CancellationToken) -> Result<(), HostError> {
    if config.max_workers == 0 || config.max_queued_requests == 0 {
        return Err(HostError::ZeroLimit);
    }
    let identity = &config.identity;
    let (lease_service, ledger_service) = (config.lease_service, config.ledger_service);
    let distributor = Distributor::new(identity, config.store_service);
    let peer_service = distributor.create_peer_server();
    let engine = Engine::start(EngineConfig {
        state_directory: config.state_directory,
        use_cgroups: config.use_cgroups,
        spare_slot_count: config.spare_slot_count,
    })?;

    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let limits = PoolLimits {
        max_workers: config.max_workers,
        max_starts: STARTS_PER_CORE * core_count,
        max_waiting_starts: config.max_workers / WORKERS_PER_WAITING_START,
        max_warm_version_starts: core_count.max(MIN_WARM_VERSION_STARTS),
        max_queued_requests: config.max_queued_requests,
        max_queued_bytes: MAX_QUEUED_BYTES,
    };
    let (current_epoch, epoch_receiver) = watch::channel(None);
    let grants = GrantClient::new(identity.get_name(), lease_service.clone(), epoch_receiver);
    let sql = SqlClient::new(ledger_service.clone());
    let pool = Arc::new(Pool::new(
        limits,
        grants,
        CommitClient::new(ledger_service),
        sql,
    ));
    let images = Arc::new(ImageCache::new(
        engine,
        distributor,
        config.image_cache_mib,
        pool.clone(),
    ));
    let drain = Arc::<Drain>::default();
    let service = HostServer::new(HostService::new(
        pool.clone(),
        images.clone(),
        drain.clone(),
        !identity.get_zone().is_empty(),
    ))
    .max_decoding_message_size(MAX_RPC_MESSAGE_BYTES);
    let keeper = Arc::new(LeaseKeeper {
        service: lease_service,
        advertised_address: config.advertised_address,
        zone: identity.get_zone().to_owned(),
        current_epoch,
        membership_summaries: config.membership_summaries,
        is_draining: drain.is_started.subscribe(),
        pool,
        images,
    });
    let drained = CancellationToken::new();
    let server = build_server()
        .add_service(service)
        .add_service(peer_service)
        .add_service(publish_probe(metrics::HostProbe(keeper.clone())))
        .serve_with_incoming_shutdown(
            accept_connections(identity, config.listener),
            drained.cancelled(),
        );
    let membership = async {
        serve_until_drained(&keeper, &drain, config.is_drained, &shutdown).await;
        drained.cancel();
        std::future::pending().await
    };
    // The server outlives the drain, to deliver the last responses.
    let result = tokio::select! {
        result = limit_shutdown(drained.cancelled(), server) => result,
        never = membership => never,
    };
    keeper.images.engine.shut_down().await;
    Ok(result?)
}

/// Holds a lease whenever `is_drained` is not set. Returns after the drain that `shutdown` starts.
async fn serve_until_drained(
    keeper: &Arc<LeaseKeeper>,
    drain: &Drain,
    mut is_drained: watch::Receiver<bool>,
    shutdown: &CancellationToken,
) {
    loop {
        let activation = is_drained.wait_for(|is_drained| !is_drained);
        if !matches!(shutdown.run_until_cancelled(activation).await, Some(Ok(_))) {
            return;
        }
        drain.accept_calls();
        let finish_calls = async {
            let deactivation = is_drained.wait_for(|is_drained| *is_drained);
            shutdown.run_until_cancelled(deactivation).await;
            drain.finish_calls().await;
            let terminate_idle_workers = || {
                for version_id in keeper.images.list_ready_versions() {
                    keeper.pool.terminate_idle_workers(version_id);
                }
            };
            outbound::finish_relays(terminate_idle_workers).await;
            keeper.wait_for_registration().await;
        };
        // On the main thread, each of a renewal's timers and responses would wake a second thread.
        let (mut renewals, renewing_keeper) = (JoinSet::new(), Arc::clone(keeper));
        renewals.spawn(async move { renewing_keeper.keep_lease().await });
        tokio::select! {
            Some(Err(error)) = renewals.join_next() => std::panic::resume_unwind(error.into_panic()),
            () = finish_calls => {}
        }
        renewals.shutdown().await;
        keeper.release_lease().await;
        keeper.images.drop_all_versions();
    }
}

fn convert_to_unix_ms(deadline: Instant) -> u64 {
    let now_unix_ms = get_unix_time_ms();
    let remaining = deadline.saturating_duration_since(Instant::now());
    now_unix_ms.saturating_add(u64::try_from(remaining.as_millis()).unwrap_or(u64::MAX))
}
