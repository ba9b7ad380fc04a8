//! The ledger service: verifies credentials, then fences, deduplicates and commits in batches. It
//! keeps no state of its own, so any number of replicas can run.

mod commit;
mod commit_batch;
mod embedded;
mod lookup;
mod metrics;
mod retention;
mod scan;
mod service;
mod sql;
mod sql_batch;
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
use clonesafe_protocol::rpc::sql_server::SqlServer;
use clonesafe_sql::BackendPool;
use clonesafe_telemetry::publish_probe;
use clonesafe_transport::{NodeIdentity, accept_connections, build_server, limit_shutdown};
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;

pub use crate::embedded::EmbeddedLedger;
pub use crate::metrics::{collect_commit_metrics, count_fenced_commits};

const CALL_TIMEOUT: Duration = clonesafe_protocol::deadline::LEDGER_CALL_TIMEOUT;

/// Scans, lease expiry and retention share three connections.
const CONNECTION_COUNT: usize = EmbeddedLedger::CONNECTION_COUNT + 3;

/// One function gets 60 from each of two nodes: 5,000 invocations a second that hold one for 24 ms.
pub const DEFAULT_SQL_CONNECTION_COUNT: NonZero<usize> = NonZero::new(80).unwrap();

pub struct LedgerConfig {
    pub identity: NodeIdentity,
    pub listener: TcpListener,
    pub database_url: String,
    pub root_keys: RootKeys,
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
        let ledger = EmbeddedLedger::start_batchers(database.clone(), keys.clone()).await?;
        let retention =
            retention::Retention::resolve_procedures(database.clone(), keys.clone()).await?;
        let version = database.query_rows("SHOW server_version", parameters![], Duration::MAX);
        let pool = BackendPool::new(database.clone(), keys.clone(), config.sql_connection_count);
        let sql_service = SqlServer::new(sql::SqlService {
            server_version: version.await?[0].get::<_, &str>(0).into(),
            pool: Arc::clone(&pool),
            batchers: sql_batch::InsertBatchers::new(Arc::clone(&pool), keys.clone()),
            commits: Arc::clone(&ledger.0),
            drain: Arc::clone(&drain),
        });
        let lock_monitor = database.clone().monitor_locks();
        let telemetry = publish_probe(metrics::LedgerProbe(database.clone()));
        let service = service::LedgerService {
            ledger,
            database,
            keys,
        };
        let service = LedgerServer::new(service).max_decoding_message_size(MAX_RPC_MESSAGE_BYTES);
        let server = build_server()
            .add_service(service)
            .add_service(telemetry)
            .add_service(sql_service.max_decoding_message_size(MAX_RPC_MESSAGE_BYTES))
            .serve_with_incoming_shutdown(
                accept_connections(&config.identity, config.listener),
                shutdown.cancelled(),
            );
        tracing::info!("ledger service is ready");
        tokio::select! {
            result = server => Ok(result?),
            never = pool.follow_backend_limit() => match never {},
            never = lock_monitor => match never {},
            never = retention.expire_requests() => match never {},
        }
    };
    limit_shutdown(drain.wait_until_drained(), serve).await
}
