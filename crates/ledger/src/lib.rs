//! The ledger service: verifies credentials, then fences, deduplicates and commits in batches. It
//! keeps no durable state, so any number of replicas can run.

mod commit;
mod commit_batch;
mod erasure;
mod fairness;
mod fence;
mod key_filter;
mod lookup;
mod metrics;
mod outbox;
mod retention;
mod scan;
mod service;
mod sql;
mod sql_drain;
mod unique_values;
mod validation;

use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use clonesafe_database::{Database, DatabaseError, Keys, parameters};
use clonesafe_protocol::keys::RootKeys;
use clonesafe_protocol::limits::MAX_RPC_MESSAGE_BYTES;
use clonesafe_protocol::rpc::ledger_server::LedgerServer;
use clonesafe_protocol::rpc::reservations_server::ReservationsServer;
use clonesafe_protocol::rpc::sql_server::SqlServer;
use clonesafe_sql::BackendPool;
use clonesafe_telemetry::publish_probe;
use clonesafe_transport::{
    NodeIdentity, ReplicaSet, accept_connections, build_pinging_server, limit_shutdown,
};
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;

use crate::key_filter::KeyFilter;
use crate::key_filter::loader::FilterLoader;
use crate::unique_values::backfill::Backfill;
use crate::unique_values::home::HomeService;
use crate::unique_values::reservations::ValueReserver;

/// Long enough for a call to outlast a database failover.
const CALL_TIMEOUT: Duration = Duration::from_secs(8);

/// Commits and lookups have separate limits, so neither can starve the other. One connection is
/// for scans and lease expiry, and one for key epochs and the backfill.
const CONNECTION_COUNT: usize = commit_batch::BATCH_LIMITS.get_max_concurrency()
    + lookup::BATCH_LIMITS.get_max_concurrency()
    + 2;

pub const DEFAULT_SQL_CONNECTION_COUNT: NonZero<usize> = NonZero::new(32).unwrap();

pub struct LedgerConfig {
    pub identity: NodeIdentity,
    pub listener: TcpListener,
    pub database_url: String,
    pub root_keys: RootKeys,
    /// They pass reservations of unique values to other cells.
    pub gateways: ReplicaSet,
    /// The most connections for functions' SQL, in addition to the node's own.
    pub sql_connection_count: NonZero<usize>,
}

#[derive(Debug, thiserror::Error)]
pub enum LedgerError {
    #[error(transparent)]
    Database(#[from] DatabaseError),
    #[error("the ledger server failed")]
    Server(#[from] tonic::transport::Error),
}

/// Waits for the database, then serves hosts and gateways until `shutdown`.
pub async fn run_service(
    config: LedgerConfig,
    shutdown: CancellationToken,
) -> Result<(), LedgerError> {
    let drain = Arc::new(sql_drain::SqlDrain {
        shutdown: shutdown.clone(),
        ..Default::default()
    });
    let serve = async {
        let database = Database::connect_pool(&config.database_url, CONNECTION_COUNT).await?;
        let keys = Keys::follow(database.clone(), config.root_keys).await?;
        let filter = Arc::<KeyFilter>::default();
        let mut filter_loader = FilterLoader::new(&database, Arc::clone(&filter));
        filter_loader.refresh_filter().await;
        filter.merge_segments().await;
        let lookups = Arc::new(
            lookup::Lookups::start_batcher(database.clone(), keys.clone(), &filter).await?,
        );
        let backfill = Arc::new(Backfill::start_batcher(database.clone(), keys.clone()));
        let has_cells = database.wait_for_layout().await?.is_some();
        let home = HomeService::start_batcher(database.clone(), keys.clone(), Arc::clone(&filter));
        let commits = commit::Commits {
            reserver: ValueReserver::new(&database, config.gateways, has_cells),
            backfill: Arc::clone(&backfill),
            shares: Default::default(),
            batcher: commit_batch::start_batcher(database.clone(), Arc::clone(&filter)).await?,
            filter: Arc::clone(&filter),
            database: database.clone(),
            keys: keys.clone(),
            lookups: Arc::clone(&lookups),
        };
        let retention = retention::Retention::resolve_procedures(database.clone()).await?;
        let commits = Arc::new(commits);
        let version = database.query_rows("SHOW server_version", parameters![], Duration::MAX);
        let sql_service = SqlServer::new(sql::SqlService {
            server_version: version.await?[0].get::<_, &str>(0).into(),
            pool: BackendPool::new(database.clone(), keys.clone(), config.sql_connection_count),
            commits: Arc::clone(&commits),
            drain: Arc::clone(&drain),
        });
        let lock_monitor = database.clone().monitor_locks();
        let telemetry = publish_probe(metrics::LedgerProbe {
            database: database.clone(),
            filter: Arc::clone(&filter),
        });
        let service = service::LedgerService {
            commits,
            lookups,
            database,
            keys: keys.clone(),
        };
        let service = LedgerServer::new(service).max_decoding_message_size(MAX_RPC_MESSAGE_BYTES);
        let server = build_pinging_server()
            .add_service(service)
            .add_service(telemetry)
            .add_service(ReservationsServer::new(home))
            .add_service(sql_service.max_decoding_message_size(MAX_RPC_MESSAGE_BYTES))
            .serve_with_incoming_shutdown(
                accept_connections(&config.identity, config.listener),
                shutdown.cancelled(),
            );
        tracing::info!("ledger service is ready");
        tokio::select! {
            result = server => Ok(result?),
            error = keys.wait_for_failure() => Err(error.into()),
            never = backfill.run_continuously() => match never {},
            never = filter_loader.follow_epochs() => match never {},
            never = filter.merge_continuously() => match never {},
            never = lock_monitor => match never {},
            never = retention.maintain_epochs() => match never {},
        }
    };
    limit_shutdown(drain.wait_until_drained(), serve).await
}
