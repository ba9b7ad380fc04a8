//! Runs an operator's commands under load, and records what each one promises.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::RunOptions;
use super::cluster::{Cluster, wait_until};
use super::plan::{Fault, FaultKind};
use crate::check::{FencedWorkers, Operations, TrafficInterval, connect_to_database};
use crate::record::Recorder;
use crate::workload::Function;

const QUERY_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
struct Deployment {
    /// The function reports it. Unlike the version, it is known before the image is built.
    release: u16,
    version: u64,
}

pub struct Operator<'a> {
    cluster: &'a Cluster,
    options: &'a RunOptions,
    last_release: AtomicU16,
    current_deployments: Mutex<HashMap<Function, Deployment>>,
    pub operations: Mutex<Operations>,
}

/// One operation of a round.
struct Session<'a> {
    operator: &'a Operator<'a>,
    recorder: &'a Recorder,
    duration: Duration,
    /// A command must then succeed at once. Otherwise it is repeated, and a gateway may miss it.
    is_faultless: bool,
}

impl<'a> Operator<'a> {
    /// Deploys the first version of each function that gets load.
    pub async fn deploy_functions(cluster: &'a Cluster, options: &'a RunOptions) -> Result<Self> {
        let operator = Self {
            cluster,
            options,
            last_release: AtomicU16::new(0),
            current_deployments: Mutex::default(),
            operations: Mutex::default(),
        };
        let deploy_function = async |&function: &Function| {
            let deployment = operator.deploy_version(function, "").await?;
            (operator.current_deployments.lock()).insert(function, deployment);
            anyhow::Ok(())
        };
        let functions = options.load.list_functions();
        futures::future::try_join_all(functions.iter().map(deploy_function)).await?;
        Ok(operator)
    }

    async fn deploy_version(&self, function: Function, traffic_option: &str) -> Result<Deployment> {
        let release = self.last_release.fetch_add(1, Ordering::Relaxed) + 1;
        let options = match function {
            // Its unique value then needs a reservation.
            Function::Warm if self.options.two_cells => "--env KEY_SUFFIX=/",
            Function::Warm => "",
            Function::Cold => "--max-invocations-per-worker 1 --env HOOK_FAILURE_PERCENT=2",
            Function::Sql => &format!(
                "--max-invocations-per-worker {}",
                self.options.sql_invocation_limit
            ),
        };
        let arguments = format!(
            "deploy --json --name {} --env RELEASE={release} {options} {traffic_option}",
            function.get_name()
        );
        let directory = self.options.find_function_directory(function);
        let output = (self
            .cluster
            .run_gateway_command(&arguments, Some(&directory)))
        .await?;
        let result: serde_json::Value = serde_json::from_str(&output)?;
        let version = (result["version"].as_u64()).with_context(|| format!("deploy: {output}"))?;
        Ok(Deployment { release, version })
    }

    pub async fn run_operation(
        &self,
        operation: &Fault,
        recorder: &Recorder,
        is_faultless: bool,
    ) -> Result<()> {
        let session = Session {
            operator: self,
            recorder,
            duration: operation.duration,
            is_faultless,
        };
        let Fault { kind, target, .. } = operation;
        recorder.print_event(&format!("  {kind} of {target} starts"));
        match kind {
            FaultKind::RotateKey => {
                session
                    .run_command(&format!("keys rotate {target}"))
                    .await?;
                sleep(operation.duration).await;
            }
            FaultKind::DrainHost => session.drain_host(target).await?,
            _ => session.move_traffic(*kind, target.parse()?).await?,
        }
        recorder.print_event(&format!("  {kind} of {target} ends"));
        Ok(())
    }
}

impl Session<'_> {
    async fn retry_after_faults<T>(&self, command: impl AsyncFn() -> Result<T>) -> Result<T> {
        match self.is_faultless {
            true => command().await,
            false => wait_until(command).await,
        }
    }

    async fn run_command(&self, arguments: &str) -> Result<()> {
        let cluster = self.operator.cluster;
        (self.retry_after_faults(async || cluster.run_gateway_command(arguments, None).await))
            .await?;
        self.recorder
            .print_event(&format!("    {arguments} returned"));
        Ok(())
    }

    async fn deploy_version(&self, function: Function, traffic_option: &str) -> Result<Deployment> {
        let deploy = async || self.operator.deploy_version(function, traffic_option).await;
        self.retry_after_faults(deploy).await
    }

    /// Expects `deployment` to get all of the traffic for the operation's duration.
    async fn hold_traffic(&self, function: Function, deployment: Deployment) {
        (self.operator.current_deployments.lock()).insert(function, deployment);
        let started_at_us = self.recorder.get_time_us();
        sleep(self.duration).await;
        if self.is_faultless {
            (self.operator.operations.lock().traffic_intervals).push(TrafficInterval {
                function,
                release: deployment.release,
                interval_us: started_at_us..self.recorder.get_time_us(),
            });
        }
    }

    async fn move_traffic(&self, kind: FaultKind, function: Function) -> Result<()> {
        let name = function.get_name();
        let previous = (self.operator.current_deployments.lock().get(&function)).copied();
        let previous = previous.with_context(|| format!("the rate of {name} is 0"))?;
        if kind == FaultKind::Revoke {
            sleep(self.duration).await;
            (self.run_command(&format!("revoke {name} {}", previous.version))).await?;
            let first_ids = self.allocate_transaction_ids().await?;
            let transaction_ids = first_ids.into_iter().map(|id| id..u32::MAX).collect();
            self.record_fence(FencedWorkers::Release(previous.release), transaction_ids);
        }
        let deployment = if kind == FaultKind::Canary {
            let canary = self.deploy_version(function, "--canary 50").await?;
            sleep(self.duration).await;
            (self.run_command(&format!("promote {name} {}", canary.version))).await?;
            canary
        } else {
            self.deploy_version(function, "").await?
        };
        self.hold_traffic(function, deployment).await;
        if kind == FaultKind::Rollback {
            (self.run_command(&format!("rollback {name} --to {}", previous.version))).await?;
            self.hold_traffic(function, previous).await;
        }
        Ok(())
    }

    async fn drain_host(&self, name: &str) -> Result<()> {
        self.run_command(&format!("hosts drain {name}")).await?;
        let first_ids = self.allocate_transaction_ids().await?;
        sleep(self.duration).await;
        let bounds = std::iter::zip(first_ids, self.allocate_transaction_ids().await?);
        let transaction_ids = bounds
            .map(|(first_id, last_id)| first_id..last_id)
            .collect();
        self.record_fence(FencedWorkers::Host(name.to_owned()), transaction_ids);
        self.run_command(&format!("hosts undrain {name}")).await
    }

    fn record_fence(&self, workers: FencedWorkers, transaction_ids: Vec<std::ops::Range<u32>>) {
        (self.operator.operations.lock().fences).push((workers, transaction_ids));
    }

    /// Returns one of each cell.
    async fn allocate_transaction_ids(&self) -> Result<Vec<u32>> {
        let urls = self.operator.cluster.database_urls.iter();
        futures::future::try_join_all(urls.map(|url| Self::allocate_transaction_id(url))).await
    }

    /// The message makes the commit wait for replication, so a deposed primary returns no ID.
    async fn allocate_transaction_id(database_url: &str) -> Result<u32> {
        let query = "SELECT pg_current_xact_id()::text::oid, pg_logical_emit_message(true, '', '')";
        let allocate = async || {
            let client = connect_to_database(database_url).await?;
            anyhow::Ok(client.query_one(query, &[]).await?.try_get(0)?)
        };
        wait_until(async || timeout(QUERY_TIMEOUT, allocate()).await?).await
    }
}
