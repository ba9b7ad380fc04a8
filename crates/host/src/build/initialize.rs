//! Runs a function's initialization under a generation of its own, and checkpoints it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use clonesafe_engine::{
    CacheDirectory, CheckpointReport, ExitReason, Initializer, InitializerSpec, Limits, PendingCall,
};
use clonesafe_protocol::lambda::parse_region;
use clonesafe_sql_endpoint::{ImageSessions, SqlEndpoint};
use tokio::runtime::Handle;
use tokio::time::timeout;

use super::{Build, BuildError, compute_grant_deadline};
use crate::guest::{Call, FunctionLog, Response, ServerError, Session};
use crate::lease::GrantKind;
use crate::outbound::{Outbound, Routes};
use crate::secrets::FunctionSecrets;
use crate::version::{
    GuestState, PendingRoute, VersionError, create_engine_limits, list_extra_addresses,
};
use crate::worker::start_sql_endpoint;

#[derive(Debug, thiserror::Error)]
enum InitializationError {
    #[error("initialization failed: {0}")]
    Reported(String),
    #[error("the process {0} before it called restore/next or invocation/next")]
    Exited(ExitReason),
    #[error(
        "the process did not call restore/next or invocation/next within init_timeout ({0:?}); \
         raise it in function.toml if initialization needs more time"
    )]
    Timeout(Duration),
    #[error("initialization failed: {0}")]
    Server(#[from] ServerError),
}

impl Build {
    pub(super) async fn checkpoint_function(
        &self,
        directory: CacheDirectory,
    ) -> Result<(CacheDirectory, CheckpointReport), BuildError> {
        let (engine, grants) = (&self.images.engine, &self.pool.grants);
        let secrets = self.load_secrets().await?;
        // A handshake that still waits at the checkpoint would count as a failure of the server.
        if self.config.has_sql_endpoint {
            self.pool.sql.wait_for_ledger().await;
        }
        let slot = self.pool.reserve_slot();
        let grant = grants
            .acquire_grant(
                slot.index,
                self.version_id,
                GrantKind::Durable,
                compute_grant_deadline(),
            )
            .await?;
        let routes = Routes::new(&self.config).map_err(VersionError::Outbound)?;
        let spec = InitializerSpec {
            command: self.settings.command.clone(),
            environment: self.create_environment(),
            // A worker's fraction of a CPU would only slow initialization toward its timeout.
            limits: Limits {
                cpu_millicores: self.get_cpu_count().saturating_mul(1000),
                ..create_engine_limits(&self.config, self.settings.init_memory_mib)
            },
            extra_addresses: list_extra_addresses(&self.config, &routes),
            identity: grant.create_identity(),
        };
        let (mut initializer, mut endpoints) = engine.start_initializer(directory, spec).await?;
        let mut outbound = Outbound::new(&routes, &mut endpoints, &grant.epoch);
        outbound.open_gate();
        let sql = start_sql_endpoint(
            &mut endpoints,
            ImageSessions::default(),
            &self.pool.sql,
            &self.function_name,
        );
        let log = Arc::new(FunctionLog::new(&self.function_name, secrets.clone()));
        let mut session = Session::new(endpoints, grant, log);

        let init_timeout = Duration::from_millis(self.settings.init_timeout_ms.into());
        let mut secret_values = BTreeSet::new();
        let (mut guest, pending_call) = timeout(
            init_timeout,
            wait_for_pending_call(&mut initializer, &mut session, &mut outbound, |name| {
                self.describe_init_secret(&secrets, name, &mut secret_values)
            }),
        )
        .await
        .unwrap_or(Err(InitializationError::Timeout(init_timeout)))
        .map_err(|error| BuildError::describe_failure(error, &session.server.output.take_tail()))?;
        guest.secret_values.extend(secret_values);
        // The session keeps all connections open during the checkpoint.
        let collector = sql.as_ref().map(SqlEndpoint::create_session_collector);
        let save_connection = Box::new({
            let (collector, runtime) = (collector.clone(), Handle::current());
            move |guest_end| runtime.block_on(collector.as_ref()?.save_session(guest_end))
        });
        let (directory, report) = initializer
            .write_checkpoint(pending_call, save_connection)
            .await?;
        if sql.as_ref().is_some_and(SqlEndpoint::has_server_failure) {
            return Err(BuildError::SqlServerFailure);
        }
        if let Some(collector) = collector {
            guest.sql_sessions = collector.take_sessions();
        }
        grants
            .revoke_grant(&session.credentials.grant, compute_grant_deadline())
            .await?;
        guest.region = parse_region(self.get_region()).ok();
        let saved = guest.save_to_image(&directory);
        saved.map_err(VersionError::GuestState)?;
        Ok((directory, report))
    }

    async fn load_secrets(&self) -> Result<Arc<FunctionSecrets>, BuildError> {
        let (function_name, names) = (&self.function_name, &self.config.secret_names);
        let secrets =
            FunctionSecrets::load_and_refresh(&self.pool.grants.service, function_name, names, &[]);
        let secrets = secrets.await.map_err(VersionError::Secrets)?;
        match names.iter().find(|name| secrets.find_value(name).is_none()) {
            Some(name) => Err(BuildError::Function(format!(
                "the secret {name} is not set; run `clonesafe secrets set {function_name} {name}`"
            ))),
            None => Ok(secrets),
        }
    }

    fn describe_init_secret(
        &self,
        secrets: &FunctionSecrets,
        name: &str,
        read_values: &mut BTreeSet<String>,
    ) -> Response {
        if self
            .settings
            .init_secret_names
            .iter()
            .any(|listed| listed == name)
        {
            // A rotation can fall between two of these calls.
            read_values.extend(secrets.find_value(name));
            let response = secrets.describe_secret(name);
            read_values.extend(secrets.find_value(name));
            return response;
        }
        let message = "initialization would put the secret into the image; read it in a handler \
                       or a restore hook, or list it in `init_secrets` in function.toml";
        Response::create_error("403 Forbidden", "SecretNotForInitialization", message)
    }
}

/// Serves the Runtime API until the guest makes the call in which it is checkpointed.
async fn wait_for_pending_call(
    initializer: &mut Initializer,
    session: &mut Session,
    outbound: &mut Outbound,
    mut describe_secret: impl FnMut(&str) -> Response,
) -> Result<(GuestState, PendingCall), InitializationError> {
    loop {
        let (connection, call) = tokio::select! {
            biased;
            call = session.receive_call() => call?,
            never = outbound.serve_connections() => match never {},
            reason = initializer.wait_for_exit() => {
                return Err(InitializationError::Exited(reason));
            }
        };
        let (route, reseed_thread_id) = match call {
            Call::NextRestore { reseed_thread_id } => (PendingRoute::NextRestore, reseed_thread_id),
            Call::NextInvocation { .. } => (PendingRoute::NextInvocation, None),
            Call::Failed(message) => return Err(InitializationError::Reported(message)),
            Call::Closed => continue,
            Call::GetSecret(name) => {
                session
                    .server
                    .send_response(connection, describe_secret(&name));
                continue;
            }
            Call::Reseeded
            | Call::Finished { .. }
            | Call::StageEntries { .. }
            | Call::StageMessage { .. } => {
                session
                    .server
                    .send_response(connection, Response::create_not_running());
                continue;
            }
        };
        if let Some(client_port) = session.server.get_peer_port(connection) {
            return Ok((
                GuestState {
                    pending_route: route,
                    is_closing: session.server.is_closing(connection),
                    reports_reseeding: reseed_thread_id.is_some(),
                    secret_values: Vec::new(),
                    sql_sessions: ImageSessions::default(),
                    region: None,
                },
                PendingCall {
                    client_port,
                    reseed_thread_id,
                },
            ));
        }
    }
}
