//! The lease service: host leases, and the generations that fence workers. It keeps no durable
//! state, so any number of replicas can run.

mod catalog;
mod expiry;
mod grants;
mod hosts;
mod metrics;
mod ranges;
mod registrations;
mod renewals;
mod secrets;
mod service;
mod takeovers;

use std::sync::Arc;
use std::time::Duration;

use clonesafe_database::{Database, DatabaseError, Keys};
use clonesafe_protocol::keys::RootKeys;
use clonesafe_protocol::rpc::MembershipSummary;
use clonesafe_protocol::rpc::lease_server::LeaseServer;
use clonesafe_telemetry::publish_probe;
use clonesafe_transport::{NodeIdentity, accept_connections, build_server, limit_shutdown};
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio_util::sync::CancellationToken;
use tonic::Status;

pub const DEFAULT_LEASE_TTL: Duration = Duration::from_secs(10);

/// Long enough for a call to outlast a database failover.
const CALL_TIMEOUT: Duration = Duration::from_secs(8);

/// Each kind of call has its own limit, so a burst of grants cannot delay a renewal. The last three
/// connections are for reservations, expiry and the catalog.
const CONNECTION_COUNT: usize = takeovers::BATCH_LIMITS.max_in_flight
    + renewals::BATCH_LIMITS.max_in_flight
    + registrations::BATCH_LIMITS.max_in_flight
    + hosts::MAX_UNBATCHED_CALLS
    + secrets::MAX_CONCURRENT_READS
    + 3;

/// Returns the summary for a host ID, if this node has a recent one.
pub type SummarySource = Box<dyn Fn(&str) -> Option<MembershipSummary> + Send + Sync>;

pub struct LeaseConfig {
    pub identity: NodeIdentity,
    pub listener: TcpListener,
    pub database_url: String,
    pub root_keys: RootKeys,
    /// Normally [`DEFAULT_LEASE_TTL`].
    pub lease_ttl: Duration,
    pub summarize_membership: SummarySource,
}

#[derive(Debug, thiserror::Error)]
pub enum LeaseError {
    #[error(transparent)]
    Database(#[from] DatabaseError),
    #[error("the lease server failed")]
    Server(#[from] tonic::transport::Error),
}

/// Waits for the database, then serves hosts until `shutdown`.
pub async fn run_service(
    config: LeaseConfig,
    shutdown: CancellationToken,
) -> Result<(), LeaseError> {
    let serve = async {
        let database = Database::connect_pool(&config.database_url, CONNECTION_COUNT).await?;
        let keys = Keys::follow(database.clone(), config.root_keys).await?;
        let catalog = Arc::<catalog::CatalogCache>::default();
        let layout = database.wait_for_layout().await?;
        let service = service::LeaseService {
            cell_index: layout.map_or(0, |layout| layout.cell_index),
            summarize_membership: config.summarize_membership,
            secrets: secrets::Secrets::new(database.clone(), keys.clone()),
            grants: grants::Grants::start_batcher(database.clone(), keys.clone(), catalog.clone())
                .await?,
            hosts: hosts::Hosts::new(
                database.clone(),
                keys.clone(),
                catalog.clone(),
                config.lease_ttl,
            ),
        };
        let server = build_server()
            .add_service(LeaseServer::new(service))
            .add_service(publish_probe(metrics::LeaseProbe(database.clone())))
            .serve_with_incoming_shutdown(
                accept_connections(&config.identity, config.listener),
                shutdown.cancelled(),
            );
        tracing::info!("lease service is ready");
        tokio::select! {
            result = server => Ok(result?),
            error = keys.wait_for_failure() => Err(error.into()),
            never = catalog.follow_database(&database) => match never {},
            never = expiry::expire_hosts(&database) => match never {},
        }
    };
    limit_shutdown(shutdown.cancelled(), serve).await
}

/// Waits for a turn among the unbatched calls of one kind, for at most `CALL_TIMEOUT`.
async fn acquire_permit<'a>(
    permits: &'a Semaphore,
    call_kind: &str,
) -> Result<SemaphorePermit<'a>, Status> {
    match tokio::time::timeout(CALL_TIMEOUT, permits.acquire()).await {
        Ok(Ok(permit)) => Ok(permit),
        _ => Err(Status::unavailable(format!(
            "the queue for {call_kind} timed out"
        ))),
    }
}
