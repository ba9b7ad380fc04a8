//! Faults, and seeded plans of them.

use std::fmt::{self, Display, Formatter};
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use clap::ValueEnum;

use super::cluster::MACHINE_NAMES;
use crate::workload::Function;

const DATABASE_TARGETS: [&str; 4] = ["primary", "primary", "standby-0", "standby-1"];
const SERVICE_NAMES: &[&str] = MACHINE_NAMES.split_at(3).1;
const HOST_NAMES: &[&str] = MACHINE_NAMES.split_at(9).1;
pub const KEY_PURPOSES: [&str; 6] = [
    "fingerprint",
    "response",
    "credential",
    "certificate",
    "image",
    "secret",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum FaultKind {
    /// SIGKILL for every process of the machine. Peers see their connections reset.
    Kill,
    /// The same, but the machine is also silent until it restarts.
    LoseMachine,
    /// SIGKILL for one descendant of the node: a worker, or a process of the database.
    KillChild,
    /// SIGSTOP for every process of the machine.
    Pause,
    /// SIGSTOP for the node alone. Its workers or its database server keep running.
    PauseNode,
    /// Drops all packets between the machine and every other, the clients included.
    Isolate,
    /// Drops the packets between the machine and some others.
    Partition,
    /// The same, in one direction.
    OneWayPartition,
    PacketLoss,
    FullDisk,
    /// The machine restarts with the disk that it had the fault's duration ago.
    OldDisk,
    EmptyDisk,
    /// The machine's real-time clock jumps by 2 s to 30 days in either direction, and later back.
    ClockJump,
    /// SIGKILL for both lease nodes. The target is ignored.
    LeaseOutage,
    /// SIGKILL for every machine. The target is ignored.
    RestartCluster,
    /// Syncs do not return. Only for `--round`, like the next five kinds.
    HungDisk,
    /// Drops the packets between the machine and both ledger nodes.
    LedgerPartition,
    /// Drops the packets between the machine and every database member.
    DatabasePartition,
    /// SIGSTOP for a host's workers alone.
    PauseWorkers,
    /// Like `Pause`, for a ledger node, at a moment when it has an open SQL transaction.
    PauseInTransaction,
    /// Drops the packets between the target's zone and everything else, the clients included.
    IsolateZone,
    /// `LoseMachine` for every machine in the target's zone.
    LoseZone,
    /// A member gets other ports and an empty disk. Its old server keeps running for the duration.
    ReplaceMember,
    /// SIGTERM, and a start of `--next-program` once the node has exited.
    Upgrade,
    /// This kind and the later ones are an operator's commands. The target is a key's purpose.
    RotateKey,
    /// The host is drained for the duration.
    DrainHost,
    /// The target is a function, also of the later kinds.
    Deploy,
    /// A new version gets half of the traffic for the duration, and is then promoted.
    Canary,
    /// A new version serves for the duration, and is then rolled back.
    Rollback,
    /// After the duration the current version is revoked, and a new one is deployed.
    Revoke,
}

impl FaultKind {
    /// Adding a kind here would change the plan of every seed.
    fn list_random_kinds() -> &'static [Self] {
        &Self::value_variants()[..=Self::RestartCluster as usize]
    }

    pub fn is_command(self) -> bool {
        self >= Self::RotateKey
    }

    pub fn affects_zone(self) -> bool {
        matches!(self, Self::IsolateZone | Self::LoseZone)
    }

    fn affects_several_machines(self) -> bool {
        matches!(self, Self::LeaseOutage | Self::RestartCluster)
    }

    fn damages_disk(self) -> bool {
        matches!(self, Self::OldDisk | Self::EmptyDisk | Self::ReplaceMember)
    }
}

impl Display for FaultKind {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let value = self.to_possible_value().ok_or(fmt::Error)?;
        formatter.write_str(value.get_name())
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Fault {
    pub kind: FaultKind,
    pub target: String,
    pub duration: Duration,
    /// Determines the start delay, the peers, the loss rate and so on.
    pub seed: u64,
}

/// Faults on different machines that overlap in time. The cluster is healthy before each round.
///
/// Its text form is `KIND:TARGET:DURATION[:SEED]` for each fault, separated by commas.
#[derive(Clone, Debug, PartialEq)]
pub struct Round(pub Vec<Fault>);

impl Round {
    /// Whether the documentation promises that the round fails no request. A member of an earlier release
    /// needs up to 10 s to hand over, so `is_same_release` decides that for a member's restart.
    pub fn is_faultless(&self, is_same_release: bool) -> bool {
        self.0.iter().all(|fault| match fault.kind {
            FaultKind::Upgrade => is_same_release || SERVICE_NAMES.contains(&fault.target.as_str()),
            kind => kind.is_command() && kind != FaultKind::Revoke,
        })
    }
}

impl Display for Round {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let format_fault = |fault: &Fault| {
            let duration_ms = fault.duration.as_millis();
            format!(
                "{}:{}:{duration_ms}ms:{}",
                fault.kind, fault.target, fault.seed
            )
        };
        formatter.write_str(
            &self
                .0
                .iter()
                .map(format_fault)
                .collect::<Vec<_>>()
                .join(","),
        )
    }
}

impl FromStr for Round {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse_fault = |text: &str| {
            let (kind, target, duration, seed) = match text.split(':').collect::<Vec<_>>()[..] {
                [kind, target, duration] => (kind, target, duration, "0"),
                [kind, target, duration, seed] => (kind, target, duration, seed),
                _ => bail!("got {text:?}, expected KIND:TARGET:DURATION[:SEED]"),
            };
            Ok(Fault {
                kind: FaultKind::from_str(kind, true).map_err(|message| anyhow!(message))?,
                target: target.to_owned(),
                duration: humantime::parse_duration(duration)?,
                seed: seed.parse()?,
            })
        };
        Ok(Self(
            text.split(',').map(parse_fault).collect::<Result<_>>()?,
        ))
    }
}

fn generate_fault(generator: &mut fastrand::Rng) -> Fault {
    let kinds = FaultKind::list_random_kinds();
    let kind = kinds[generator.usize(..kinds.len())];
    let needs_children_or_disk = matches!(
        kind,
        FaultKind::KillChild | FaultKind::PauseNode | FaultKind::FullDisk
    );
    let targets = match generator.u8(..10) {
        _ if kind.affects_several_machines() => &["all"],
        _ if kind.damages_disk() => &DATABASE_TARGETS[..],
        0..4 => &DATABASE_TARGETS,
        4..8 if kind == FaultKind::FullDisk => &DATABASE_TARGETS,
        _ if needs_children_or_disk => HOST_NAMES,
        _ => SERVICE_NAMES,
    };
    // Below the failure detectors, around the attempt deadline, and past the host lease.
    let duration_ms = match (kind, generator.u8(..4)) {
        (FaultKind::Pause | FaultKind::PauseNode, 0 | 1) => 30_000,
        (FaultKind::LeaseOutage, _) => generator.u64(4_000..18_000),
        (_, 0) => generator.u64(10_000..16_000),
        (_, 1) => generator.u64(3_000..10_000),
        _ => generator.u64(100..3_000),
    };
    Fault {
        kind,
        target: targets[generator.usize(..targets.len())].to_owned(),
        duration: Duration::from_millis(duration_ms),
        seed: generator.u64(..1_000_000),
    }
}

/// Returns rounds of one to four faults, `fault_count` in total.
pub fn generate_plan(seed: u64, fault_count: usize) -> Vec<Round> {
    let mut generator = fastrand::Rng::with_seed(seed);
    let mut rounds = Vec::new();
    let mut remaining_count = fault_count;
    while remaining_count > 0 {
        let mut faults = vec![generate_fault(&mut generator)];
        let round_size = generator.usize(1..=4).min(remaining_count);
        while faults.len() < round_size && !faults[0].kind.affects_several_machines() {
            let candidate = generate_fault(&mut generator);
            // The documented limit is one damaged disk at a time.
            let conflicts_with = |fault: &Fault| {
                fault.target == candidate.target
                    || fault.kind.damages_disk() && candidate.kind.damages_disk()
            };
            if !candidate.kind.affects_several_machines() && !faults.iter().any(conflicts_with) {
                faults.push(candidate);
            }
        }
        remaining_count -= faults.len();
        rounds.push(Round(faults));
    }
    rounds
}

/// Inserts `count` rounds, in each of which one zone fails, without changing the other rounds.
pub fn add_zone_faults(rounds: &mut Vec<Round>, seed: u64, count: usize) {
    let mut generator = fastrand::Rng::with_seed(seed.reverse_bits());
    for _ in 0..count {
        let fault = Fault {
            kind: [FaultKind::IsolateZone, FaultKind::LoseZone][generator.usize(..2)],
            target: DATABASE_TARGETS[generator.usize(..DATABASE_TARGETS.len())].to_owned(),
            duration: Duration::from_millis(generator.u64(300..16_000)),
            seed: generator.u64(..1_000_000),
        };
        rounds.insert(generator.usize(..=rounds.len()), Round(vec![fault]));
    }
}

fn generate_command(generator: &mut fastrand::Rng, functions: &[Function]) -> Fault {
    let kinds = &FaultKind::value_variants()[FaultKind::RotateKey as usize..];
    let kind = kinds[generator.usize(..kinds.len())];
    let target = match kind {
        FaultKind::RotateKey => KEY_PURPOSES[generator.usize(..KEY_PURPOSES.len())],
        FaultKind::DrainHost => HOST_NAMES[generator.usize(..HOST_NAMES.len())],
        _ => functions[generator.usize(..functions.len())].get_name(),
    };
    Fault {
        kind,
        target: target.to_owned(),
        duration: Duration::from_millis(generator.u64(500..3_000)),
        seed: generator.u64(..1_000_000),
    }
}

/// Adds commands without changing the faults. Two in three overlap a round of faults, and the others
/// get a round of their own.
pub fn add_commands(rounds: &mut Vec<Round>, seed: u64, count: usize, functions: &[Function]) {
    let mut generator = fastrand::Rng::with_seed(!seed);
    for _ in 0..count {
        let command = generate_command(&mut generator, functions);
        let conflicts_with =
            |fault: &Fault| fault.kind.is_command() || fault.target == command.target;
        let index = generator.usize(..=rounds.len());
        match rounds.get_mut(index) {
            Some(round) if generator.u8(..3) > 0 && !round.0.iter().any(conflicts_with) => {
                round.0.push(command);
            }
            _ => rounds.insert(index, Round(vec![command])),
        }
    }
}

/// Upgrades one machine at a time, and then rotates every key. A gateway migrates the schema first,
/// so the other roles run the old build against the new schema.
pub fn plan_upgrade() -> Vec<Round> {
    let machines =
        (SERVICE_NAMES.iter().chain(&MACHINE_NAMES[..3])).map(|name| (FaultKind::Upgrade, *name));
    let rotations = KEY_PURPOSES.map(|purpose| (FaultKind::RotateKey, purpose));
    let build_fault = |(kind, target): (FaultKind, &str)| Fault {
        kind,
        target: target.to_owned(),
        duration: Duration::ZERO,
        seed: 0,
    };
    let steps = machines.chain(rotations).map(build_fault);
    steps.map(|fault| Round(vec![fault])).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn printed_round_parses_to_the_same_faults() {
        for round in generate_plan(1, 500) {
            assert_eq!(round.to_string().parse::<Round>().unwrap(), round);
        }
    }

    #[test]
    fn commands_leave_the_faults_of_a_seed_unchanged() {
        let mut rounds = generate_plan(3, 100);
        add_commands(&mut rounds, 3, 30, &Function::ALL);
        assert_eq!(rounds.iter().flat_map(|round| &round.0).count(), 130);
        for round in &mut rounds {
            round.0.retain(|fault| !fault.kind.is_command());
        }
        rounds.retain(|round| !round.0.is_empty());
        assert_eq!(rounds, generate_plan(3, 100));
    }

    #[test]
    fn plan_has_every_kind_and_the_requested_fault_count() {
        let faults: Vec<Fault> = (generate_plan(2, 500).into_iter())
            .flat_map(|round| round.0)
            .collect();
        assert_eq!(faults.len(), 500);
        for &kind in FaultKind::list_random_kinds() {
            assert!(faults.iter().any(|fault| fault.kind == kind), "no {kind}");
        }
    }
}
