//! Starts node processes, restarts those that exit, and stops them in order.

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions};
use std::net::SocketAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Child;
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep_until, timeout};
use tokio_util::sync::CancellationToken;

use super::log_rotation::start_log_rotation;
use crate::cluster_file::NodeRecord;
use crate::node::{REFUSED_EXIT_CODE, SUPERVISOR_PID_VARIABLE};

/// The least time between two starts of one node, which bounds the cost of a crash loop.
const MIN_START_INTERVAL: Duration = Duration::from_millis(250);
/// A node that exits this often before the cluster is ready is not going to start.
const MAX_STARTUP_EXIT_COUNT: usize = 3;
/// A killed host with thousands of workers needs many seconds to exit.
const KILL_TIMEOUT: Duration = Duration::from_secs(60);
const LOG_EXCERPT_LINE_COUNT: usize = 5;

/// Nodes stop in this order, so each one's dependencies outlive it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tier {
    Gateways,
    Hosts,
    Services,
    Database,
}

pub struct NodeSpec {
    pub name: String,
    pub role: &'static str,
    pub address: Option<SocketAddr>,
    pub tier: Tier,
    pub stop_signal: Signal,
    /// Runs before each start, on a thread that may block.
    pub create_command: Box<dyn Fn() -> Result<Command> + Send + Sync>,
}

#[derive(Default)]
pub struct NodeStates {
    /// The most recent process of each node, by name.
    records: BTreeMap<String, NodeRecord>,
    exit_counts: BTreeMap<String, usize>,
    /// The hosts that have exited because the cluster refuses them.
    refused_names: Vec<String>,
}

impl NodeStates {
    pub fn list_records(&self) -> Vec<NodeRecord> {
        self.records.values().cloned().collect()
    }
}

pub struct Supervisor {
    log_directory: PathBuf,
    states: watch::Sender<NodeStates>,
    tiers: BTreeMap<Tier, (CancellationToken, JoinSet<()>)>,
}

impl Supervisor {
    pub fn new(log_directory: PathBuf) -> Self {
        start_log_rotation(log_directory.clone());
        Self {
            log_directory,
            states: watch::Sender::default(),
            tiers: BTreeMap::new(),
        }
    }

    pub fn start_nodes(&mut self, specs: Vec<NodeSpec>) {
        for spec in specs {
            let log_path = format_log_path(&self.log_directory, &spec.name);
            let (stop, tasks) = self.tiers.entry(spec.tier).or_default();
            tasks.spawn(supervise_node(
                Arc::new(spec),
                log_path,
                self.states.clone(),
                stop.clone(),
            ));
        }
    }

    pub fn watch_nodes(&self) -> watch::Receiver<NodeStates> {
        self.states.subscribe()
    }

    /// Returns the hosts that the cluster has refused since the last call. They are not restarted.
    pub fn take_refused_names(&self) -> Vec<String> {
        let mut names = Vec::new();
        self.states.send_if_modified(|states| {
            names.append(&mut states.refused_names);
            false
        });
        names
    }

    /// Completes, with the end of its log, when some node has exited repeatedly.
    pub fn wait_for_crash_loop(&self) -> impl Future<Output = anyhow::Error> + use<> {
        let mut states = self.watch_nodes();
        let log_directory = self.log_directory.clone();
        async move {
            let name = loop {
                let exit_counts = states.borrow_and_update().exit_counts.clone();
                let mut exit_counts = exit_counts.into_iter();
                if let Some((name, _)) = exit_counts.find(|(_, n)| *n >= MAX_STARTUP_EXIT_COUNT) {
                    break name;
                }
                if let Err(error) = states.changed().await {
                    return error.into();
                }
            };
            let log_path = format_log_path(&log_directory, &name);
            let log = fs::read_to_string(&log_path).unwrap_or_default();
            let lines: Vec<&str> = log.lines().collect();
            let excerpt = lines[lines.len().saturating_sub(LOG_EXCERPT_LINE_COUNT)..].join("\n");
            anyhow!(
                "{name} cannot start. {} ends with:\n{excerpt}",
                log_path.display()
            )
        }
    }

    pub async fn stop_nodes(self) {
        for (stop, tasks) in self.tiers.into_values() {
            stop.cancel();
            tasks.join_all().await;
        }
    }
}

/// `wait` reports only exits, so a node that SIGSTOP has stopped is left alone.
async fn supervise_node(
    spec: Arc<NodeSpec>,
    log_path: PathBuf,
    states: watch::Sender<NodeStates>,
    stop: CancellationToken,
) {
    let name = &spec.name;
    loop {
        let next_start_time = Instant::now() + MIN_START_INTERVAL;
        let start = spawn_node(Arc::clone(&spec), log_path.clone());
        let Some(result) = stop.run_until_cancelled(start).await else {
            return;
        };
        match result {
            Ok(mut child) => {
                let record = NodeRecord {
                    name: name.clone(),
                    role: spec.role.to_owned(),
                    pid: child.id().unwrap_or_default(),
                    address: spec.address,
                };
                states.send_modify(|states| drop(states.records.insert(name.clone(), record)));
                match stop.run_until_cancelled(child.wait()).await {
                    Some(Ok(status)) if status.code() == Some(REFUSED_EXIT_CODE.into()) => {
                        return states.send_modify(|states| {
                            states.refused_names.push(name.clone());
                            (states.exit_counts).insert(name.clone(), MAX_STARTUP_EXIT_COUNT);
                        });
                    }
                    Some(Ok(status)) => tracing::warn!("restarting {name} after {status}"),
                    Some(Err(error)) => tracing::error!("cannot wait for {name}: {error}"),
                    None => return stop_node(&spec, child).await,
                }
            }
            Err(error) => tracing::error!("cannot start {name}: {error:#}"),
        }
        states.send_modify(|states| *states.exit_counts.entry(name.clone()).or_default() += 1);
        let delay = sleep_until(next_start_time.into());
        if stop.run_until_cancelled(delay).await.is_none() {
            return;
        }
    }
}

/// The child's parent-death signal follows the spawning thread, so the spawn must run on one of the
/// runtime's worker threads, which last as long as the process. The preparation must not: it can
/// block for long, and no other node's exit would be seen meanwhile.
async fn spawn_node(spec: Arc<NodeSpec>, log_path: PathBuf) -> Result<Child> {
    let prepare_command = move || {
        let mut command = (spec.create_command)()?;
        if let Err(error) = redirect_output(&mut command, &log_path) {
            let path = log_path.display();
            tracing::error!(
                "{} starts without a log: cannot open {path}: {error}",
                spec.name
            );
            command.stdout(Stdio::null()).stderr(Stdio::null());
        }
        anyhow::Ok(command)
    };
    let child = tokio::process::Command::from(spawn_blocking(prepare_command).await??)
        .env(SUPERVISOR_PID_VARIABLE, std::process::id().to_string())
        .stdin(Stdio::null())
        .kill_on_drop(true)
        .spawn()?;
    Ok(child)
}

fn redirect_output(command: &mut Command, log_path: &Path) -> std::io::Result<()> {
    let log = (OpenOptions::new().append(true).create(true).mode(0o600)).open(log_path)?;
    command.stdout(log.try_clone()?).stderr(log);
    Ok(())
}

async fn stop_node(spec: &NodeSpec, mut child: Child) {
    let stop_timeout = match spec.tier {
        Tier::Database => Duration::from_secs(10),
        // A host delivers its workers' outbound bytes for up to 60 s.
        Tier::Hosts => Duration::from_secs(70),
        _ => Duration::from_secs(3),
    };
    // The child is not reaped yet, so its PID is valid and none of these calls can fail.
    if let Some(pid) = child.id().and_then(|pid| Pid::from_raw(pid.cast_signed())) {
        let _ = kill_process(pid, spec.stop_signal);
        let _ = kill_process(pid, Signal::CONT);
    }
    if timeout(stop_timeout, child.wait()).await.is_err() {
        tracing::warn!(
            "killing {}, which did not stop in {stop_timeout:?}",
            spec.name
        );
        if timeout(KILL_TIMEOUT, child.kill()).await.is_err() {
            tracing::error!("{} is in uninterruptible sleep; check the disk", spec.name);
        }
    }
}

fn format_log_path(log_directory: &Path, node_name: &str) -> PathBuf {
    log_directory.join(format!("{node_name}.log"))
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use parking_lot::Mutex;

    use super::*;

    fn build_spec(name: &str, prepare: impl Fn() + Send + Sync + 'static) -> NodeSpec {
        NodeSpec {
            name: name.to_owned(),
            role: "test",
            address: None,
            tier: Tier::Services,
            stop_signal: Signal::TERM,
            create_command: Box::new(move || {
                prepare();
                Ok(Command::new("true"))
            }),
        }
    }

    /// The runtime has one thread, which a preparation on it would block until its timeout.
    #[tokio::test]
    async fn blocked_preparation_delays_neither_another_restart_nor_the_stop() {
        let directory = tempfile::tempdir().unwrap();
        let mut supervisor = Supervisor::new(directory.path().to_owned());
        let (_release_sender, release) = mpsc::channel::<()>();
        let release = Mutex::new(release);
        let wait_for_release = move || {
            let _ = release.lock().recv_timeout(Duration::from_secs(60));
        };
        supervisor.start_nodes(vec![
            build_spec("blocked", wait_for_release),
            build_spec("exiting", || ()),
        ]);
        let mut states = supervisor.watch_nodes();
        let is_restarted = |states: &NodeStates| states.exit_counts.get("exiting") >= Some(&2);
        states.wait_for(is_restarted).await.unwrap();
        supervisor.stop_nodes().await;
        assert!(
            !states.borrow().records.contains_key("blocked"),
            "the supervisor waited for the blocked preparation"
        );
    }
}
