//! Applies each kind of fault, holds it for its duration, and undoes it.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;
use parking_lot::Mutex;
use rustix::process::{Pid, Signal};
use tokio::time::{sleep, timeout};

use super::cluster::{Cluster, split_name, wait_until};
use super::machine::{CLIENT_ADDRESS, DropRule, Machine, add_drop_rules, remove_drop_rules};
use super::operator::Operator;
use super::plan::{Fault, FaultKind};
use super::process::{list_process_tree, send_signal, stop_process_tree};
use super::zones::get_zone;
use crate::check::{Outages, connect_to_database};
use crate::record::Recorder;

const CLOCK_OFFSETS_SECONDS: [i64; 5] = [2, 9, 40, 3600, 30 * 86_400];
/// In this time, the server runs a COMMIT that a node sent before it was stopped.
const IN_FLIGHT_STATEMENT_DURATION: Duration = Duration::from_millis(200);

pub struct Injector<'a> {
    pub cluster: &'a Cluster,
    pub recorder: &'a Recorder,
    pub operator: Operator<'a>,
    pub next_program: &'a Path,
    pub outages: Mutex<Outages>,
}

impl Injector<'_> {
    pub async fn inject_fault(
        &self,
        fault: &Fault,
        primary_index: usize,
        is_faultless: bool,
    ) -> Result<()> {
        let mut generator = fastrand::Rng::with_seed(fault.seed);
        sleep(Duration::from_millis(generator.u64(..2000))).await;
        if fault.kind.is_command() {
            return (self
                .operator
                .run_operation(fault, self.recorder, is_faultless))
            .await;
        }
        let machines = self.cluster.machines.iter();
        let targets: Vec<&Machine> = match fault.kind {
            FaultKind::RestartCluster => machines.collect(),
            FaultKind::LeaseOutage => {
                (machines.filter(|machine| split_name(&machine.name).0 == "lease")).collect()
            }
            _ => vec![self.cluster.find_machine(&fault.target, primary_index)?],
        };
        let machine = targets[0];
        let started_at_us = self.recorder.get_time_us();
        let mut is_silent_to_clients = false;
        self.log_event(fault, &targets, "starts");
        match fault.kind {
            FaultKind::Kill
            | FaultKind::EmptyDisk
            | FaultKind::LeaseOutage
            | FaultKind::RestartCluster => {
                self.restart_machines(&targets, fault).await?;
            }
            FaultKind::OldDisk => {
                machine.save_disk().await?;
                sleep(fault.duration).await;
                machine.kill_node().await?;
                machine.restore_disk().await?;
                machine.start_node()?;
            }
            FaultKind::ReplaceMember => {
                send_signal(&[machine.get_pid()?], Signal::STOP);
                self.cluster.replace_member(machine).await?;
                sleep(fault.duration).await;
                machine.kill_node().await?;
                machine.erase_disk().await?;
                machine.start_node()?;
            }
            FaultKind::KillChild => {
                let tree = list_process_tree(machine.get_pid()?);
                send_signal(
                    generator.choice(tree[1..].to_vec()).as_slice(),
                    Signal::KILL,
                );
            }
            FaultKind::Upgrade => machine.upgrade_program(self.next_program).await?,
            FaultKind::Pause
            | FaultKind::PauseInTransaction
            | FaultKind::PauseNode
            | FaultKind::PauseWorkers => {
                let pids = match fault.kind {
                    FaultKind::Pause => stop_process_tree(machine.get_pid()?),
                    FaultKind::PauseInTransaction => self.stop_in_transaction(machine).await?,
                    FaultKind::PauseWorkers => list_process_tree(machine.get_pid()?).split_off(1),
                    _ => vec![machine.get_pid()?],
                };
                send_signal(&pids, Signal::STOP);
                let report = timeout(fault.duration, self.report_open_transactions(fault));
                _ = tokio::join!(sleep(fault.duration), report);
                send_signal(&pids, Signal::CONT);
                is_silent_to_clients = true;
            }
            FaultKind::LoseMachine
            | FaultKind::Isolate
            | FaultKind::Partition
            | FaultKind::OneWayPartition
            | FaultKind::PacketLoss
            | FaultKind::LedgerPartition
            | FaultKind::DatabasePartition => {
                is_silent_to_clients = self.drop_packets(machine, fault, &mut generator).await?;
            }
            FaultKind::IsolateZone | FaultKind::LoseZone => {
                self.fail_zone(get_zone(&machine.name), fault).await?;
            }
            FaultKind::FullDisk => {
                machine.fill_disk().await?;
                sleep(fault.duration).await;
                machine.free_disk().await?;
            }
            FaultKind::HungDisk => {
                machine.run_disk_script("touch hung-disk").await?;
                sleep(fault.duration).await;
                machine.run_disk_script("rm hung-disk").await?;
            }
            FaultKind::ClockJump => {
                let magnitude =
                    CLOCK_OFFSETS_SECONDS[generator.usize(..CLOCK_OFFSETS_SECONDS.len())];
                let offset_seconds = if generator.bool() {
                    magnitude
                } else {
                    -magnitude
                };
                self.log_event(fault, &targets, &format!("is {offset_seconds} s"));
                machine.set_clock_offset(offset_seconds)?;
                sleep(fault.duration).await;
                machine.set_clock_offset(0)?;
            }
            kind => unreachable!("{kind} is a command"),
        }
        self.log_event(fault, &targets, "ends");
        if is_silent_to_clients {
            self.record_silence(machine, started_at_us);
        }
        Ok(())
    }

    /// Stops a ledger node, and repeats that until it is stopped with an open SQL transaction.
    async fn stop_in_transaction(&self, machine: &Machine) -> Result<Vec<Pid>> {
        let query = "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE usename = 'fn_history_sql' \
                     AND state = 'idle in transaction' AND host(client_addr) = $1)";
        let client = connect_to_database(&self.cluster.database_urls[0]).await?;
        let has_transaction = async || -> Result<bool> {
            Ok((client.query_one(query, &[&machine.address]).await?).try_get(0)?)
        };
        wait_until(async || {
            let message = "holds no SQL transaction";
            ensure!(has_transaction().await?, "{} {message}", machine.name);
            let pids = stop_process_tree(machine.get_pid()?);
            sleep(IN_FLIGHT_STATEMENT_DURATION).await;
            if has_transaction().await.unwrap_or(false) {
                return Ok(pids);
            }
            send_signal(&pids, Signal::CONT);
            bail!("{} {message} when it is stopped", machine.name)
        })
        .await
    }

    /// Shows whether a pause landed inside transactions of the SQL endpoint, and that they end.
    async fn report_open_transactions(&self, fault: &Fault) -> Result<()> {
        let query = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'fn_history_sql' \
                     AND state = 'idle in transaction' AND now() - state_change > $1::text::interval";
        for (delay_seconds, min_idle_time) in [(2, "1 s"), (9, "10 s")] {
            sleep(Duration::from_secs(delay_seconds)).await;
            let client = connect_to_database(&self.cluster.database_urls[0]).await?;
            let count: i64 = client
                .query_one(query, &[&min_idle_time])
                .await?
                .try_get(0)?;
            if count > 0 {
                let Fault { kind, target, .. } = fault;
                self.recorder.print_event(&format!(
                    "    {kind} of {target}: {count} transactions idle for over {min_idle_time}"
                ));
            }
        }
        Ok(())
    }

    /// Exempts a gateway from the 8 s bound, from `started_at_us` until now.
    fn record_silence(&self, machine: &Machine, started_at_us: u64) {
        if let ("gateway", index) = split_name(&machine.name) {
            let interval = started_at_us..self.recorder.get_time_us();
            self.outages.lock().gateway_outages.push((index, interval));
        }
    }

    fn log_event(&self, fault: &Fault, targets: &[&Machine], event: &str) {
        let target = match targets {
            [machine] => &machine.name,
            _ => &fault.target,
        };
        self.recorder
            .print_event(&format!("  {} of {target} {event}", fault.kind));
    }

    async fn restart_machines(&self, machines: &[&Machine], fault: &Fault) -> Result<()> {
        try_join_all(machines.iter().map(|machine| machine.kill_node())).await?;
        let killed_at_us = self.recorder.get_time_us();
        if fault.kind == FaultKind::EmptyDisk {
            try_join_all(machines.iter().map(|machine| machine.erase_disk())).await?;
        }
        sleep(fault.duration).await;
        if fault.kind == FaultKind::LeaseOutage {
            let interval = killed_at_us..self.recorder.get_time_us();
            self.outages.lock().lease_outages.push(interval);
        }
        machines.iter().try_for_each(|machine| machine.start_node())
    }

    async fn fail_zone(&self, zone: &str, fault: &Fault) -> Result<()> {
        let (members, peers): (Vec<_>, Vec<_>) =
            (self.cluster.machines.iter()).partition(|machine| get_zone(&machine.name) == zone);
        let [member_addresses, mut peer_addresses] = [&members, &peers]
            .map(|machines| Vec::from_iter(machines.iter().map(|machine| &*machine.address)));
        peer_addresses.push(CLIENT_ADDRESS);
        let started_at_us = self.recorder.get_time_us();
        let table_name = format!("zone-{zone}");
        let rules = build_drop_rules(&member_addresses, &peer_addresses, 100);
        add_drop_rules(&table_name, &rules).await?;
        match fault.kind {
            FaultKind::LoseZone => self.restart_machines(&members, fault).await?,
            _ => sleep(fault.duration).await,
        }
        remove_drop_rules(&table_name).await?;
        for machine in members {
            self.record_silence(machine, started_at_us);
        }
        Ok(())
    }

    /// Returns whether the clients were among the affected peers.
    async fn drop_packets(
        &self,
        machine: &Machine,
        fault: &Fault,
        generator: &mut fastrand::Rng,
    ) -> Result<bool> {
        let addresses = self
            .cluster
            .machines
            .iter()
            .map(|peer| peer.address.as_str());
        let mut peers: Vec<&str> = addresses.filter(|&peer| peer != machine.address).collect();
        peers.push(CLIENT_ADDRESS);
        if matches!(
            fault.kind,
            FaultKind::Partition | FaultKind::OneWayPartition
        ) {
            generator.shuffle(&mut peers);
            peers.truncate(generator.usize(3..=peers.len()));
        }
        let peer_role = match fault.kind {
            FaultKind::LedgerPartition => Some("ledger"),
            FaultKind::DatabasePartition => Some("database"),
            _ => None,
        };
        if let Some(role) = peer_role {
            let machines = self.cluster.machines.iter();
            let members = machines.filter(|peer| split_name(&peer.name).0 == role);
            peers = members.map(|peer| peer.address.as_str()).collect();
        }
        let loss_percent = match fault.kind {
            FaultKind::PacketLoss => generator.u8(2..=40),
            _ => 100,
        };
        let target = [machine.address.as_str()];
        let mut rules = build_drop_rules(&target, &peers, loss_percent);
        if fault.kind == FaultKind::OneWayPartition {
            rules.remove(generator.usize(..2));
        }
        add_drop_rules(&machine.name, &rules).await?;
        match fault.kind {
            FaultKind::LoseMachine => self.restart_machines(&[machine], fault).await?,
            _ => sleep(fault.duration).await,
        }
        remove_drop_rules(&machine.name).await?;
        Ok(peers.contains(&CLIENT_ADDRESS))
    }
}

/// Returns a rule for each direction.
fn build_drop_rules<'a>(
    targets: &'a [&str],
    peers: &'a [&str],
    loss_percent: u8,
) -> Vec<DropRule<'a>> {
    let build_rule = |(sources, destinations)| DropRule {
        sources,
        destinations,
        loss_percent,
    };
    [(targets, peers), (peers, targets)].map(build_rule).into()
}

/// Fails if a clock jump would not reach PostgreSQL, whose clock decides leases and deadlines.
pub async fn verify_database_clock(cluster: &Cluster, primary_index: usize) -> Result<()> {
    let client = connect_to_database(&cluster.database_urls[0]).await?;
    let row = client.query_one("SELECT pg_backend_pid()", &[]).await?;
    let maps = std::fs::read_to_string(format!("/proc/{}/maps", row.try_get::<_, i32>(0)?))?;
    let name = &cluster.machines[primary_index].name;
    ensure!(
        maps.contains(&format!("{name}/clock-offset")),
        "PostgreSQL on {name} did not load faults.so"
    );
    Ok(())
}
