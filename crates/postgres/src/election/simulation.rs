//! Runs three real [`Elector`]s against a model of PostgreSQL, under seeded random faults: stale
//! and lost statuses, pauses, restarts, and one old, empty or corrupt disk at a time.

mod handover;
mod read_confirmation;
mod replacement;
mod wal_holes;

use std::time::Duration;

use super::*;

const SEED_COUNT: u64 = 1000;
const EVENT_COUNT: usize = 30_000;
const RETAINED_RECORD_COUNT: usize = 50;
const SAFEGUARDS: Safeguards = Safeguards {
    distrusts_restarted_member: true,
    rebuilds_after_stalled_replay: true,
    verifies_history: true,
    verifies_fork: true,
};

/// Each record is the timeline that wrote it, and its LSN is its index plus one.
type Wal = Vec<u32>;

#[derive(Clone)]
struct Disk {
    wal: Wal,
    /// The records after the invalid one at which `wal` ends. Replay reaches them once a stream rewrites that one.
    records_behind_hole: Wal,
    newest_timeline: u32,
    /// Whether the data was rewound, and accepts no connection until it has streamed.
    is_incomplete: bool,
}

/// How a damaged WAL record appears to the agent that reads the files.
#[derive(Clone, Copy, PartialEq, Eq)]
enum RecordDamage {
    InvalidChecksum,
    /// The record passes for a partial one.
    ExcessiveLength,
    /// The record was valid when the agent read it.
    Unnoticed,
}

struct Member {
    elector: Elector,
    disk: Option<Disk>,
    snapshot: Option<Disk>,
    peers: Statuses,
    upstream_index: Option<usize>,
    streaming_timeline: Option<u32>,
    permitted_term: Option<u32>,
    is_primary: bool,
    /// The highest LSN that a standby reported as flushed. Commits up to it wait for no standby.
    reported_flush_lsn: usize,
    /// How many more probes find the server replaying its local WAL, without a position.
    replay_probe_count: u8,
    has_unreadable_page: bool,
    /// Whether the server gives no position until its data is replaced or its agent restarts.
    is_broken: bool,
    /// Whether the data counts as damaged, whatever its WAL has.
    is_damaged: bool,
    /// Whether the server answers no probe until it is restarted.
    is_hanging: bool,
    /// How many of the last records the standby has flushed, and not replayed or acknowledged.
    unreplayed_count: usize,
    /// The index of the record that the disk has damaged under the running server.
    damaged_record: Option<(usize, RecordDamage)>,
    /// The least fork LSN of this incarnation's promotion.
    required_lsn: u64,
}

struct Simulation {
    random: fastrand::Rng,
    safeguards: Safeguards,
    has_fence: bool,
    /// Whether rewound data needs WAL from a primary before it has a position.
    has_incomplete_rewinds: bool,
    /// Whether a member gets an unreadable page with each snapshot.
    has_unreadable_pages: bool,
    /// If servers can fail at their start or hang, how many records their members overlook in the WAL files.
    overlooked_record_count: Option<usize>,
    /// Whether a failing server accepts no connection until its promotion, instead of exiting.
    has_stalled_recoveries: bool,
    /// If data can count as damaged, whether its member knows that it has WAL.
    retains_damaged_wal: Option<bool>,
    /// If replay lags and disks damage records, whether members compare their files with the flushed LSN.
    checks_flushed_lsn: Option<bool>,
    /// If disks return with a hole in their WAL, whether members truncate it before they stream.
    truncates_wal: Option<bool>,
    /// Whether standbys suspect working primaries at random.
    has_false_refusals: bool,
    preferred_index: Option<usize>,
    members: Vec<Member>,
    /// The member whose disk was replaced and that has not caught up since.
    damaged_index: Option<usize>,
    acknowledged_wal: Wal,
    has_lost_commit: bool,
}

fn list_forks(wal: &Wal) -> History {
    let pairs = wal.windows(2).zip(1..);
    let forks = pairs.filter(|(pair, _)| pair[0] != pair[1]);
    forks.map(|(pair, fork_lsn)| (pair[0], fork_lsn)).collect()
}

impl Member {
    fn probe_server(&self) -> ServerState {
        let Some(disk @ Disk { wal, .. }) = &self.disk else {
            return ServerState::Empty;
        };
        let (timeline, lsn) = (wal[wal.len() - 1], wal.len() as u64);
        if disk.is_incomplete {
            return ServerState::Recovering {
                progress: lsn,
                is_streaming: false,
                position: None,
                is_incomplete: true,
            };
        }
        if self.is_damaged {
            return ServerState::Damaged;
        }
        if self.is_hanging {
            return ServerState::Unavailable;
        }
        if self.is_broken {
            return ServerState::Broken;
        }
        if self.is_primary {
            return ServerState::Primary {
                timeline,
                flushed_lsn: lsn,
                history: list_forks(wal),
            };
        }
        ServerState::Standby(StandbyState {
            received_lsn: lsn,
            replayed_lsn: lsn - self.unreplayed_count as u64,
            is_replay_idle: self.unreplayed_count == 0,
            streaming_timeline: self.streaming_timeline,
            position: self
                .read_position()
                .filter(|_| self.replay_probe_count == 0),
            is_seed: timeline == 1,
        })
    }

    fn read_position(&self) -> Option<Position> {
        let wal = &self.disk.as_ref()?.wal;
        let (flushed_count, valid_count) = match self.damaged_record {
            Some((index, RecordDamage::InvalidChecksum)) => (index, index),
            Some((index, RecordDamage::ExcessiveLength)) => (wal.len(), index),
            _ => (wal.len(), wal.len()),
        };
        Some(Position {
            timeline: wal[flushed_count - 1],
            flushed_lsn: flushed_count as u64,
            record_end_lsn: valid_count as u64,
        })
    }

    fn restart_server(&mut self) {
        if let Some(Disk {
            wal,
            newest_timeline,
            ..
        }) = &mut self.disk
        {
            if let Some(&(timeline, fork_lsn)) = list_forks(wal).last()
                && self.is_primary
                && fork_lsn < self.required_lsn
            {
                wal.retain(|record| *record <= timeline);
                *newest_timeline = timeline;
            }
            wal.truncate(self.damaged_record.map_or(usize::MAX, |(index, _)| index));
        }
        (
            self.unreplayed_count,
            self.damaged_record,
            self.required_lsn,
        ) = (0, None, 0);
        self.elector.start_incarnation();
        self.peers = Statuses::default();
        self.upstream_index = None;
        self.streaming_timeline = None;
        self.permitted_term = None;
        self.is_primary = false;
        self.is_hanging = false;
        self.reported_flush_lsn = 0;
        self.replay_probe_count = 3;
    }

    /// Promotes the server if that is permitted, and appends a record if it is a primary.
    fn write_record(&mut self) {
        let Some(disk) = &mut self.disk else { return };
        if let Some(term) = self.permitted_term.take() {
            disk.newest_timeline = term.max(disk.newest_timeline + 1);
            disk.records_behind_hole.clear();
            self.is_primary = true;
            // Replay ends at a damaged record, unless it has passed it.
            if let Some((index, _)) = self.damaged_record.take()
                && index + self.unreplayed_count >= disk.wal.len()
            {
                disk.wal.truncate(index);
            }
        }
        if self.is_primary {
            disk.wal.push(disk.newest_timeline);
        }
    }
}

impl Simulation {
    fn new(seed: u64, safeguards: Safeguards, has_fence: bool) -> Self {
        let create_member = |member_index| Member {
            elector: Elector::new(
                Incarnation {
                    member_index,
                    id: 1,
                },
                1,
                safeguards,
            ),
            disk: None,
            snapshot: None,
            peers: Statuses::default(),
            upstream_index: None,
            streaming_timeline: None,
            permitted_term: None,
            is_primary: false,
            reported_flush_lsn: 0,
            replay_probe_count: 0,
            has_unreadable_page: false,
            is_broken: false,
            is_damaged: false,
            is_hanging: false,
            unreplayed_count: 0,
            damaged_record: None,
            required_lsn: 0,
        };
        Self {
            random: fastrand::Rng::with_seed(seed),
            safeguards,
            has_fence,
            has_incomplete_rewinds: false,
            has_unreadable_pages: false,
            overlooked_record_count: None,
            has_stalled_recoveries: false,
            retains_damaged_wal: None,
            checks_flushed_lsn: None,
            truncates_wal: None,
            has_false_refusals: false,
            preferred_index: None,
            members: (0..MEMBER_COUNT).map(create_member).collect(),
            damaged_index: None,
            acknowledged_wal: Wal::new(),
            has_lost_commit: false,
        }
    }

    fn run_step(&mut self, index: usize) {
        let member = &mut self.members[index];
        (member.elector).set_is_preferred(self.preferred_index == Some(index));
        (member.elector).set_has_unreadable_page(member.has_unreadable_page);
        (member.elector)
            .set_is_upstream_refusing(self.has_false_refusals && self.random.u8(..10) == 0);
        let has_no_position =
            member.is_broken || member.is_damaged || member.replay_probe_count > 0;
        let disk = member.disk.as_ref().filter(|disk| {
            has_no_position && !disk.is_incomplete && member.upstream_index.is_none()
        });
        let disk = disk.filter(|_| !member.is_damaged || self.retains_damaged_wal == Some(true));
        let retained_wal = disk.filter(|_| self.retains_damaged_wal.is_some());
        let retained_wal = retained_wal.map(|Disk { wal, .. }| RetainedWal {
            start_lsn: wal.len().saturating_sub(RETAINED_RECORD_COUNT) as u64,
            timeline: wal[wal.len() - 1],
            history: list_forks(wal),
        });
        member.elector.set_retained_wal(retained_wal);
        let wal_end = disk
            .zip(self.overlooked_record_count)
            .map(|(disk, count)| WalEnd {
                timeline: disk.wal[disk.wal.len() - 1],
                lsn: disk.wal.len().saturating_sub(count).max(1) as u64,
            });
        let incomplete_end = (member.read_position())
            .filter(|_| {
                member.upstream_index.is_none()
                    && member.disk.as_ref().is_some_and(|disk| disk.is_incomplete)
            })
            .map(|position| WalEnd {
                timeline: position.timeline,
                lsn: position.flushed_lsn,
            });
        member.elector.set_wal_end(wal_end.or(incomplete_end));
        member.is_broken &= !(self.has_stalled_recoveries && member.is_primary);
        if matches!(
            member.damaged_record,
            Some((_, RecordDamage::InvalidChecksum))
        ) && member.upstream_index.is_none()
            && self.checks_flushed_lsn == Some(true)
        {
            member.restart_server();
        }
        let server = match member.probe_server() {
            ServerState::Broken if self.has_stalled_recoveries => ServerState::Recovering {
                progress: 0,
                is_streaming: false,
                position: member
                    .read_position()
                    .filter(|_| member.upstream_index.is_none()),
                is_incomplete: false,
            },
            server => server,
        };
        let action = member
            .elector
            .run_step(&server, &member.peers, Duration::from_millis(100));
        member.replay_probe_count = member.replay_probe_count.saturating_sub(1);
        let status = member.elector.get_status();
        // A member whose record was damaged stays trusted, but its disk is the faulty one.
        let is_intact = self.checks_flushed_lsn.is_none()
            || (member.damaged_record.is_none()
                && status.role != Role::Elected
                && action.is_none());
        if status.is_trusted && is_intact && self.damaged_index == Some(index) {
            self.damaged_index = None;
        }
        match action {
            None => {}
            Some(Action::Detach) if !self.has_fence => {}
            Some(Action::Detach) => {
                (member.upstream_index, member.streaming_timeline) = (None, None)
            }
            Some(Action::Follow { primary_index }) => {
                if self.truncates_wal == Some(true) {
                    member.truncate_wal(&server, primary_index);
                }
                member.upstream_index = Some(primary_index);
            }
            Some(Action::Promote { term, required_lsn }) => {
                member.permitted_term = Some(term);
                member.required_lsn = required_lsn * u64::from(self.safeguards.verifies_fork);
            }
            Some(Action::Restart | Action::HandOver) => member.restart_server(),
            Some(Action::Initialize) => {
                member.restart_server();
                member.disk = Some(Disk {
                    wal: vec![1],
                    records_behind_hole: Wal::new(),
                    newest_timeline: 1,
                    is_incomplete: false,
                });
            }
            Some(Action::Discard) => {
                member.restart_server();
                (member.disk, member.is_damaged) = (None, false);
                self.damaged_index.get_or_insert(index);
            }
            Some(Action::Copy { source }) => self.rebuild_disk(index, source, false),
            Some(Action::Rewind { source, .. }) => self.rebuild_disk(index, source, true),
            Some(Action::Repair { source }) => {
                let old_disk = member.disk.clone().expect("a disk");
                self.rebuild_disk(index, source, false);
                // Replay needs each record after the copy's last one.
                let disk = self.members[index].disk.as_mut().expect("a disk");
                if old_disk.wal.starts_with(&disk.wal)
                    && old_disk.wal.len() <= disk.wal.len() + RETAINED_RECORD_COUNT
                {
                    *disk = old_disk;
                }
            }
        }
    }

    fn rebuild_disk(&mut self, index: usize, source: Incarnation, is_rewind: bool) {
        self.members[index].restart_server();
        let source_member = &self.members[source.member_index];
        if source_member.elector.get_status().incarnation != source {
            return;
        }
        self.members[index].disk = source_member.disk.clone().map(|disk| Disk {
            records_behind_hole: Wal::new(),
            is_incomplete: is_rewind && self.has_incomplete_rewinds,
            ..disk
        });
        if is_rewind {
            self.members[index].elector.record_rewind(source);
        } else {
            self.members[index].has_unreadable_page = false;
            self.members[index].is_broken = false;
            self.members[index].is_damaged = false;
        }
    }

    fn deliver_status(&mut self, index: usize, peer_index: usize) {
        let status = self.members[peer_index].elector.get_status().clone();
        self.members[index].peers[peer_index] = Some(status);
    }

    /// Connects to the allowed upstream, and streams all its WAL unless the two have diverged.
    fn replicate_wal(&mut self, index: usize) {
        let Some(upstream_index) = self.members[index].upstream_index else {
            return;
        };
        let source = self.members[upstream_index].disk.clone();
        let member = &mut self.members[index];
        member.streaming_timeline = None;
        let (Some(source), Some(disk), false) = (source, &mut member.disk, member.is_primary)
        else {
            return;
        };
        if disk.fill_hole(&source.wal) {
            member.streaming_timeline = source.wal.last().copied();
        }
        if source.wal.starts_with(&disk.wal) {
            let replayed_count = match member.damaged_record {
                Some((index, _)) if index + member.unreplayed_count >= disk.wal.len() => index,
                _ if self.checks_flushed_lsn.is_some() => {
                    disk.wal.len() - member.unreplayed_count / 2
                }
                _ => source.wal.len(),
            };
            member.unreplayed_count = source.wal.len() - replayed_count;
            disk.wal.clone_from(&source.wal);
            disk.newest_timeline = disk.newest_timeline.max(source.newest_timeline);
            disk.is_incomplete = false;
            member.streaming_timeline = source.wal.last().copied();
        }
        // A WAL receiver reports an LSN without a timeline, so a diverged one counts too.
        let flush_lsn = disk.wal.len() - member.unreplayed_count;
        let upstream = &mut self.members[upstream_index];
        if upstream.is_primary {
            upstream.reported_flush_lsn = upstream.reported_flush_lsn.max(flush_lsn);
            self.acknowledge_commits(upstream_index);
        }
    }

    fn write_record(&mut self, index: usize) {
        self.members[index].write_record();
        self.acknowledge_commits(index);
    }

    fn acknowledge_commits(&mut self, index: usize) {
        let member = &self.members[index];
        let Some(Disk { wal, .. }) = &member.disk else {
            return;
        };
        let wal = &wal[..wal.len().min(member.reported_flush_lsn)];
        if !self.acknowledged_wal.starts_with(wal) {
            self.has_lost_commit |= !wal.starts_with(&self.acknowledged_wal);
            self.acknowledged_wal = wal.to_vec();
        }
    }

    fn restart_agent(&mut self, member_index: usize) {
        let member = &mut self.members[member_index];
        member.restart_server();
        let incarnation = Incarnation {
            member_index,
            id: self.random.u64(..),
        };
        member.is_broken =
            self.overlooked_record_count.is_some() && member.disk.is_some() && self.random.bool();
        member.is_damaged =
            self.retains_damaged_wal.is_some() && member.disk.is_some() && self.random.bool();
        let timeline = member.disk.as_ref().map_or(1, |disk| disk.newest_timeline);
        member.elector = Elector::new(incarnation, timeline, self.safeguards);
    }

    /// Damages one of a running standby's last records, unless another disk is faulty.
    fn damage_record(&mut self, member_index: usize) {
        use RecordDamage::{ExcessiveLength, InvalidChecksum, Unnoticed};
        let member = &mut self.members[member_index];
        let record_count = member.disk.as_ref().map_or(0, |disk| disk.wal.len());
        if self.damaged_index.is_none() && member.streaming_timeline.is_some() && record_count > 5 {
            let damage = [InvalidChecksum, ExcessiveLength, Unnoticed][self.random.usize(..3)];
            member.damaged_record = Some((record_count - self.random.usize(1..4), damage));
            self.damaged_index = Some(member_index);
        }
    }

    fn run_with_faults(&mut self) {
        self.run_with_observer(|_| {});
    }

    /// Calls `observe_state` before each random event.
    fn run_with_observer(&mut self, mut observe_state: impl FnMut(&Self)) {
        let mut is_paused = [false; MEMBER_COUNT];
        let mut is_cut = [[false; MEMBER_COUNT]; MEMBER_COUNT];
        for _ in 0..EVENT_COUNT {
            observe_state(self);
            let index = self.random.usize(..MEMBER_COUNT);
            let peer_index = (index + self.random.usize(1..MEMBER_COUNT)) % MEMBER_COUNT;
            let is_connected = |source_index: usize| !is_cut[index][source_index];
            let can_stream = self.members[index].upstream_index.is_some_and(is_connected);
            match self.random.u32(..2000) {
                0 => self.members[index].restart_server(),
                1 => self.restart_agent(index),
                2..4 => {
                    let member = &mut self.members[index];
                    member.snapshot = member.disk.clone();
                    member.is_hanging |=
                        member.is_primary && self.overlooked_record_count.is_some();
                    member.has_unreadable_page |= self.has_unreadable_pages;
                }
                4..7 if self.truncates_wal.is_some() => self.create_hole(index),
                4..7 if self.checks_flushed_lsn.is_some() => self.damage_record(index),
                4..7 if self.damaged_index.is_none() && !self.acknowledged_wal.is_empty() => {
                    self.damaged_index = Some(index);
                    self.members[index].disk = self.members[index].snapshot.take();
                    self.restart_agent(index);
                }
                7..15 => is_paused[index] = self.random.u8(..4) == 0,
                15..35 => is_cut[index][peer_index] = self.random.u8(..3) == 0,
                // A server keeps working while its agent is paused.
                35..100 => self.write_record(index),
                100..200 if can_stream => self.replicate_wal(index),
                _ if is_paused[index] => {}
                200..300 => self.members[index].peers[peer_index] = None,
                300..1200 if is_connected(peer_index) && !is_paused[peer_index] => {
                    self.deliver_status(index, peer_index)
                }
                1200.. => self.run_step(index),
                _ => {}
            }
        }
    }

    fn set_disk_states(&mut self, primary_state: DiskState, standby_state: DiskState) {
        for member in &mut self.members {
            let state = if member.is_primary {
                primary_state
            } else {
                standby_state
            };
            member.elector.set_disk_state(state);
        }
    }

    /// Runs 100 ms on a working network. A primary writes only if `is_writing`.
    fn run_round(&mut self, is_writing: bool) {
        for index in 0..MEMBER_COUNT {
            (0..MEMBER_COUNT).for_each(|peer_index| self.deliver_status(index, peer_index));
            self.run_step(index);
            if is_writing || !self.members[index].is_primary {
                self.write_record(index);
            }
        }
        (0..MEMBER_COUNT).for_each(|index| self.replicate_wal(index));
    }

    /// Returns whether all members end up with the same new commits.
    fn run_without_faults(&mut self) -> bool {
        let minimum_length = self.acknowledged_wal.len() + 2;
        (0..1000).any(|_| {
            self.run_round(true);
            let is_current = |member: &Member| {
                member.elector.get_status().is_trusted
                    && member
                        .disk
                        .as_ref()
                        .is_some_and(|disk| disk.wal == self.acknowledged_wal)
            };
            self.acknowledged_wal.len() >= minimum_length && self.members.iter().all(is_current)
        })
    }
}

fn count_runs_with_loss(safeguards: Safeguards, has_fence: bool) -> usize {
    let has_loss = |seed: &u64| {
        let mut simulation = Simulation::new(*seed, safeguards, has_fence);
        simulation.run_with_faults();
        simulation.has_lost_commit
    };
    (0..SEED_COUNT).filter(has_loss).count()
}

#[test]
fn no_commit_is_lost_and_the_cluster_recovers_when_faults_end() {
    let mut term_count = 0;
    for seed in 0..SEED_COUNT {
        let mut simulation = Simulation::new(seed, SAFEGUARDS, true);
        simulation.run_with_faults();
        assert!(
            simulation.run_without_faults(),
            "no recovery with seed {seed}: {:?}",
            simulation
                .members
                .iter()
                .map(|member| (member.elector.get_status(), member.probe_server()))
                .collect::<Vec<_>>()
        );
        assert!(
            !simulation.has_lost_commit,
            "lost a commit with seed {seed}"
        );
        term_count += simulation.acknowledged_wal.chunk_by(u32::eq).count() as u64;
    }
    assert!(
        term_count > 5 * SEED_COUNT,
        "only {term_count} terms had commits"
    );
}

#[test]
fn no_commit_is_lost_when_standbys_suspect_working_primaries() {
    for seed in 0..SEED_COUNT {
        let mut simulation = Simulation::new(seed, SAFEGUARDS, true);
        simulation.has_false_refusals = true;
        simulation.run_with_faults();
        simulation.has_false_refusals = false;
        assert!(
            simulation.run_without_faults() && !simulation.has_lost_commit,
            "no recovery, or a lost commit, with seed {seed}"
        );
    }
}

/// With one member empty, and one incomplete with the most WAL, the survivor needs the operator's consent.
#[test]
fn no_commit_is_lost_when_rewound_data_streams_without_a_position() {
    for seed in 0..SEED_COUNT {
        let mut simulation = Simulation::new(seed, SAFEGUARDS, true);
        simulation.has_incomplete_rewinds = true;
        simulation.run_with_faults();
        let has_recovered = simulation.run_without_faults();
        let disks = simulation.members.iter().flat_map(|member| &member.disk);
        let complete_disk_count = disks.filter(|disk| !disk.is_incomplete).count();
        assert!(
            has_recovered || complete_disk_count == 1,
            "no recovery with seed {seed}"
        );
        assert!(
            !simulation.has_lost_commit,
            "lost a commit with seed {seed}"
        );
    }
}

#[test]
fn no_commit_is_lost_when_members_with_unreadable_pages_are_replaced() {
    for seed in 0..SEED_COUNT {
        let mut simulation = Simulation::new(seed, SAFEGUARDS, true);
        simulation.has_unreadable_pages = true;
        simulation.run_with_faults();
        (0..300).for_each(|_| simulation.run_round(true));
        assert!(
            simulation.run_without_faults() && !simulation.has_lost_commit,
            "no recovery, or a lost commit, with seed {seed}"
        );
        let members = simulation.members.iter();
        let unreadable_count = members.filter(|member| member.has_unreadable_page).count();
        assert!(
            [0, MEMBER_COUNT].contains(&unreadable_count),
            "an unreadable page remains beside intact data with seed {seed}"
        );
    }
}

fn run_with_broken_servers(seed: u64, overlooked_record_count: usize) -> Simulation {
    let simulation = Simulation::new(seed, SAFEGUARDS, true);
    run_without_positions(simulation, overlooked_record_count)
}

fn run_without_positions(mut simulation: Simulation, overlooked_record_count: usize) -> Simulation {
    simulation.overlooked_record_count = Some(overlooked_record_count);
    simulation.run_with_faults();
    (simulation.members.iter_mut()).for_each(|member| member.is_broken = false);
    (0..300).for_each(|_| simulation.run_round(true));
    simulation
}

#[test]
fn no_commit_is_lost_when_members_vote_by_their_wal_files_and_hanging_primaries_restart() {
    for seed in 0..SEED_COUNT {
        let mut simulation = run_with_broken_servers(seed, 0);
        assert!(
            simulation.run_without_faults() && !simulation.has_lost_commit,
            "no recovery, or a lost commit, with seed {seed}"
        );
    }
}

#[test]
fn no_commit_is_lost_when_several_members_in_recovery_vote_by_their_wal_files() {
    for seed in 0..SEED_COUNT {
        let mut simulation = Simulation::new(seed, SAFEGUARDS, true);
        simulation.has_stalled_recoveries = true;
        let mut simulation = run_without_positions(simulation, 0);
        assert!(
            simulation.run_without_faults() && !simulation.has_lost_commit,
            "no recovery, or a lost commit, with seed {seed}"
        );
    }
}

#[test]
fn commits_are_lost_when_a_member_without_a_server_overlooks_its_wal() {
    assert!((0..SEED_COUNT).any(|seed| run_with_broken_servers(seed, usize::MAX).has_lost_commit));
}

fn run_with_damaged_records(
    seed: u64,
    safeguards: Safeguards,
    checks_flushed_lsn: bool,
) -> Simulation {
    let mut simulation = Simulation::new(seed, safeguards, true);
    simulation.checks_flushed_lsn = Some(checks_flushed_lsn);
    simulation.run_with_faults();
    simulation
}

#[test]
fn no_commit_is_lost_when_the_disk_of_a_running_standby_damages_a_record() {
    for seed in 0..SEED_COUNT {
        let mut simulation = run_with_damaged_records(seed, SAFEGUARDS, true);
        simulation.checks_flushed_lsn = None;
        let members = simulation.members.iter_mut();
        (members.filter(|member| member.damaged_record.is_some())).for_each(Member::restart_server);
        assert!(
            simulation.run_without_faults(),
            "no recovery with seed {seed}"
        );
        assert!(
            !simulation.has_lost_commit,
            "lost a commit with seed {seed}"
        );
    }
}

#[test]
fn commits_are_lost_when_a_trusted_member_votes_by_its_files_alone() {
    assert!(
        (0..SEED_COUNT)
            .any(|seed| run_with_damaged_records(seed, SAFEGUARDS, false).has_lost_commit)
    );
}

#[test]
fn commits_are_lost_when_a_timeline_may_fork_before_the_voted_end() {
    let safeguards = Safeguards {
        verifies_fork: false,
        ..SAFEGUARDS
    };
    assert!(
        (0..SEED_COUNT)
            .any(|seed| run_with_damaged_records(seed, safeguards, true).has_lost_commit)
    );
}

/// Any number of members count as damaged although their WAL is complete, beside one old or empty disk.
fn run_with_false_damage(seed: u64, retains_damaged_wal: bool) -> Simulation {
    let mut simulation = Simulation::new(seed, SAFEGUARDS, true);
    simulation.overlooked_record_count = Some(0);
    simulation.retains_damaged_wal = Some(retains_damaged_wal);
    simulation.run_with_faults();
    (0..300).for_each(|_| simulation.run_round(true));
    simulation
}

#[test]
fn no_commit_is_lost_when_intact_data_counts_as_damaged() {
    for seed in 0..SEED_COUNT {
        let mut simulation = run_with_false_damage(seed, true);
        for member in &mut simulation.members {
            (member.is_broken, member.is_damaged) = (false, false);
        }
        assert!(
            simulation.run_without_faults() && !simulation.has_lost_commit,
            "no recovery, or a lost commit, with seed {seed}"
        );
    }
}

#[test]
fn commits_are_lost_when_a_damaged_member_votes_as_an_empty_one() {
    assert!((0..SEED_COUNT).any(|seed| run_with_false_damage(seed, false).has_lost_commit));
}

#[test]
fn damaged_primary_keeps_its_wal_after_a_power_loss_unless_it_continues_no_peer() {
    for (record_count, expects_recovery) in [(0, true), (1, true), (RETAINED_RECORD_COUNT, false)] {
        let mut simulation = Simulation::new(0, SAFEGUARDS, true);
        assert!(simulation.run_without_faults());
        let index = simulation.members.iter().position(|m| m.is_primary);
        let index = index.unwrap();
        (0..record_count).for_each(|_| simulation.write_record(index));
        let old_wal = simulation.members[index].disk.clone().unwrap().wal;
        (0..MEMBER_COUNT).for_each(|index| simulation.restart_agent(index));
        simulation.overlooked_record_count = Some(0);
        simulation.retains_damaged_wal = Some(true);
        simulation.members[index].is_damaged = true;
        let has_recovered = simulation.run_without_faults();
        assert_eq!(has_recovered, expects_recovery, "{record_count} records");
        let member = &simulation.members[index];
        let wal = &member.disk.as_ref().unwrap().wal;
        assert!(wal.starts_with(&old_wal), "a record was lost");
        let reason = &member.elector.get_status().waiting_reason;
        assert_eq!(
            reason.is_none(),
            expects_recovery,
            "the reason is {reason:?}"
        );
    }
}

#[test]
fn damaged_member_does_not_replay_its_wal_on_orphaned_pages() {
    let mut simulation = Simulation::new(0, SAFEGUARDS, true);
    assert!(simulation.run_without_faults());
    let index = simulation.members.iter().position(|m| m.is_primary);
    let index = index.unwrap();
    simulation.write_record(index);
    for index in 0..MEMBER_COUNT {
        simulation.restart_agent(index);
        (simulation.members[index].elector).set_has_orphaned_pages(true);
    }
    simulation.overlooked_record_count = Some(0);
    simulation.retains_damaged_wal = Some(true);
    simulation.members[index].is_damaged = true;
    assert!(!simulation.run_without_faults(), "a peer was copied");
    let peer = &mut simulation.members[(index + 1) % MEMBER_COUNT];
    peer.elector.set_has_orphaned_pages(false);
    assert!(simulation.run_without_faults(), "no peer was copied");
}

#[test]
fn primary_is_replaced_only_if_its_disk_has_failed_and_both_standbys_have_a_better_one() {
    use DiskState::{Full, Healthy, LowOnSpace, Stalled};
    for (primary_state, standby_state, is_writing, expects_failover) in [
        (Full, Healthy, true, true),
        (Stalled, Healthy, false, true),
        (Stalled, LowOnSpace, false, true),
        (Healthy, Healthy, false, false),
        (LowOnSpace, Healthy, true, false),
        (Stalled, Healthy, true, false),
        (Stalled, Stalled, false, false),
        (Full, LowOnSpace, true, false),
        (Full, Full, false, false),
    ] {
        let case = format!("{primary_state:?}, {standby_state:?}, is_writing = {is_writing}");
        let mut simulation = Simulation::new(0, SAFEGUARDS, true);
        assert!(simulation.run_without_faults());
        let find_primary = |members: &[Member]| members.iter().position(|m| m.is_primary);
        let old_primary = find_primary(&simulation.members);
        let old_term = simulation.members[0].elector.get_status().term;
        simulation.set_disk_states(primary_state, standby_state);
        (0..200).for_each(|_| simulation.run_round(is_writing));
        let term = simulation.members[0].elector.get_status().term;
        assert_eq!(term, old_term + u32::from(expects_failover), "{case}");
        let is_replaced = find_primary(&simulation.members) != old_primary;
        assert_eq!(is_replaced, expects_failover, "{case}");
        assert!(
            simulation.run_without_faults() && !simulation.has_lost_commit,
            "{case}"
        );
    }
}

#[test]
fn primary_is_replaced_if_only_its_statuses_reach_the_standbys() {
    let mut simulation = Simulation::new(0, SAFEGUARDS, true);
    assert!(simulation.run_without_faults());
    let old_primary = simulation.members.iter().position(|m| m.is_primary);
    let old_primary = old_primary.unwrap();
    let list_standby_incarnations = |simulation: &Simulation| {
        [1, 2].map(|offset| {
            let standby = &simulation.members[(old_primary + offset) % MEMBER_COUNT];
            standby.elector.get_status().incarnation
        })
    };
    let incarnations = list_standby_incarnations(&simulation);
    for _ in 0..200 {
        for index in 0..MEMBER_COUNT {
            (0..MEMBER_COUNT).for_each(|peer_index| simulation.deliver_status(index, peer_index));
            simulation.run_step(index);
            simulation.write_record(index);
            if simulation.members[index].upstream_index != Some(old_primary) {
                simulation.replicate_wal(index);
            }
        }
    }
    assert!(!simulation.members[old_primary].is_primary, "no failover");
    assert_eq!(
        list_standby_incarnations(&simulation),
        incarnations,
        "a standby restarted"
    );
    assert!(simulation.run_without_faults() && !simulation.has_lost_commit);
}

#[test]
fn primary_is_replaced_only_if_it_alone_is_paused_for_most_of_the_time() {
    // The rounds of 100 ms in which the primary and one standby run, in a cycle of ten rounds.
    for (primary_rounds, standby_rounds, expects_failover) in [
        (0..1, 0..10, true),
        (0..2, 0..10, true),
        (0..7, 0..10, false),
        (0..2, 4..6, false),
        (0..10, 0..2, false),
    ] {
        let mut simulation = Simulation::new(0, SAFEGUARDS, true);
        assert!(simulation.run_without_faults());
        let primary_index = simulation.members.iter().position(|m| m.is_primary);
        let primary_index = primary_index.unwrap();
        let term = simulation.members[0].elector.get_status().term;
        for round in (0..10).cycle().take(600) {
            let is_running = |index: &usize| match (index + MEMBER_COUNT - primary_index) % 3 {
                0 => primary_rounds.contains(&round),
                1 => standby_rounds.contains(&round),
                _ => true,
            };
            for index in (0..MEMBER_COUNT).filter(is_running) {
                (0..MEMBER_COUNT).for_each(|peer| simulation.deliver_status(index, peer));
                simulation.run_step(index);
                simulation.write_record(index);
                simulation.replicate_wal(index);
            }
        }
        let case = format!("{primary_rounds:?}, {standby_rounds:?}");
        assert!(
            simulation.run_without_faults() && !simulation.has_lost_commit,
            "no recovery, or a lost commit, with {case}"
        );
        let expected = term + u32::from(expects_failover);
        let term = simulation.members[0].elector.get_status().term;
        assert_eq!(term, expected, "another term with {case}");
    }
}

#[test]
fn standby_keeps_its_data_when_a_paused_primary_returns_with_more_wal() {
    let mut simulation = Simulation::new(0, SAFEGUARDS, true);
    assert!(simulation.run_without_faults());
    let primary_index = simulation
        .members
        .iter()
        .position(|member| member.is_primary);
    let primary_index = primary_index.unwrap();
    let index = (primary_index + 1) % MEMBER_COUNT;
    let incarnation = simulation.members[index].elector.get_status().incarnation;
    // For 30 s only this standby runs, so no election is possible.
    (0..300).for_each(|_| simulation.run_step(index));
    simulation.members[primary_index].write_record();
    simulation.run_step(primary_index);
    simulation.deliver_status(index, primary_index);
    simulation.run_step(index);
    // A copy restarts the server, which starts a new incarnation.
    assert_eq!(
        simulation.members[index].elector.get_status().incarnation,
        incarnation
    );
}

#[test]
fn commits_are_lost_without_the_fence() {
    assert!(count_runs_with_loss(SAFEGUARDS, false) > 0);
}

#[test]
fn commits_are_lost_when_restarted_members_are_trusted() {
    let safeguards = Safeguards {
        distrusts_restarted_member: false,
        ..SAFEGUARDS
    };
    assert!(count_runs_with_loss(safeguards, true) > 0);
}

#[test]
fn commits_are_lost_when_a_diverged_standby_reports_its_flush_position() {
    let safeguards = Safeguards {
        verifies_history: false,
        ..SAFEGUARDS
    };
    assert!(count_runs_with_loss(safeguards, true) > 0);
}

/// The former primary is not trusted before it has caught up, so the third member has no quorum.
#[test]
#[should_panic(expected = "no primary was elected")]
fn known_issue_commits_stop_if_the_successor_fails_before_the_former_primary_has_caught_up() {
    let mut simulation = Simulation::new(0, SAFEGUARDS, true);
    assert!(simulation.run_without_faults());
    let find_primary = |members: &[Member], excluded_index| {
        (0..MEMBER_COUNT).find(|index| members[*index].is_primary && *index != excluded_index)
    };
    let mut failed_index = MEMBER_COUNT;
    for _ in 0..2 {
        failed_index = find_primary(&simulation.members, failed_index).unwrap();
        simulation.restart_agent(failed_index);
        let running_indexes = (0..MEMBER_COUNT).filter(|index| *index != failed_index);
        for index in running_indexes.clone().cycle().take(1000) {
            simulation.members[index].peers[failed_index] = None;
            running_indexes
                .clone()
                .for_each(|peer_index| simulation.deliver_status(index, peer_index));
            simulation.run_step(index);
            simulation.write_record(index);
            simulation.replicate_wal(index);
        }
    }
    assert!(
        find_primary(&simulation.members, failed_index).is_some(),
        "no primary was elected"
    );
}
