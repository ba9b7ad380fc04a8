//! Checks the rule by which a standby confirms a read on a primary, without a commit.
//!
//! The read and the standby's answer each happen at any time after the attempt has arrived, in either
//! order. A confirmed read must have every commit that was acknowledged before the earlier of the two.
//! The check covers every pair of states of a run, and so every delay and pause of the reading node.

use super::*;

const SEED_COUNT: u64 = 600;

/// What must be equal in the primary and in a standby's WAL receiver.
#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Incarnation,
    /// As [`Self::Incarnation`], but an answer from before the attempt counts too.
    CachedIncarnation,
    Timeline,
    MemberAndTimeline,
}

#[derive(Clone, Copy, PartialEq)]
struct Source {
    incarnation: Incarnation,
    timeline: u32,
}

#[derive(Default)]
struct Observations {
    /// The incarnation in each member's `primary_conninfo`, while its fence is open.
    upstreams: [Option<Incarnation>; MEMBER_COUNT],
    /// Each primary that has lacked an acknowledged record, with the number of those that it had.
    stale_reads: Vec<(Source, usize)>,
    /// What a WAL receiver has shown, with the most records that were acknowledged at such a time.
    answers: Vec<(Source, usize)>,
}

impl Observations {
    fn collect_from_run(simulation: &mut Simulation) -> Self {
        let mut observations = Self::default();
        simulation.run_with_observer(|simulation| {
            for (index, member) in simulation.members.iter().enumerate() {
                observations.record_read(member, &simulation.acknowledged_wal);
                observations.record_answer(index, member, simulation.acknowledged_wal.len());
            }
        });
        observations
    }

    fn record_read(&mut self, member: &Member, acknowledged_wal: &Wal) {
        let Some(Disk { wal, .. }) = member.disk.as_ref().filter(|_| member.is_primary) else {
            return;
        };
        let source = Source {
            incarnation: member.elector.get_status().incarnation,
            timeline: wal[wal.len() - 1],
        };
        if !wal.starts_with(acknowledged_wal)
            && self.stale_reads.iter().all(|read| read.0 != source)
        {
            let common_records = wal.iter().zip(acknowledged_wal).take_while(|(a, b)| a == b);
            self.stale_reads.push((source, common_records.count()));
        }
    }

    /// A receiver can exist whenever the fence is open, even if it is paused or cut off. It starts
    /// on the timeline of the local WAL.
    fn record_answer(&mut self, index: usize, member: &Member, acknowledged_count: usize) {
        let (Some(upstream_index), Some(Disk { wal, .. })) = (member.upstream_index, &member.disk)
        else {
            self.upstreams[index] = None;
            return;
        };
        let get_leader = || member.peers[upstream_index].as_ref().unwrap().incarnation;
        let source = Source {
            incarnation: *self.upstreams[index].get_or_insert_with(get_leader),
            timeline: wal[wal.len() - 1],
        };
        match self.answers.iter_mut().rfind(|answer| answer.0 == source) {
            Some(answer) => answer.1 = acknowledged_count,
            None => self.answers.push((source, acknowledged_count)),
        }
    }

    fn has_confirmed_stale_read(&self, rule: Rule) -> bool {
        self.stale_reads.iter().any(|(primary, record_count)| {
            self.answers.iter().any(|(upstream, acknowledged_count)| {
                let is_match = match rule {
                    Rule::Incarnation | Rule::CachedIncarnation => {
                        upstream.incarnation == primary.incarnation
                    }
                    Rule::Timeline => upstream.timeline == primary.timeline,
                    Rule::MemberAndTimeline => {
                        upstream.timeline == primary.timeline
                            && upstream.incarnation.member_index == primary.incarnation.member_index
                    }
                };
                is_match && (acknowledged_count > record_count || rule == Rule::CachedIncarnation)
            })
        })
    }
}

/// Pauses the primary's agent until a successor has commits. Each member gets a snapshot from before.
fn depose_primary(simulation: &mut Simulation) {
    assert!(simulation.run_without_faults());
    for member in &mut simulation.members {
        member.snapshot = member.disk.clone();
    }
    let primary_index = simulation
        .members
        .iter()
        .position(|m| m.is_primary)
        .unwrap();
    let [first, second] = [1, 2].map(|offset| (primary_index + offset) % MEMBER_COUNT);
    for (index, peer_index) in [(first, second), (second, first)].repeat(100) {
        simulation.deliver_status(index, peer_index);
        simulation.run_step(index);
        simulation.write_record(index);
        simulation.replicate_wal(index);
    }
}

fn observe_cluster(seed: u64, safeguards: Safeguards) -> Observations {
    Observations::collect_from_run(&mut Simulation::new(seed, safeguards, true))
}

/// Returns the reads on a cluster, and the answers of another one that has started from its disks:
/// from one backup if `is_restore`, and else from a copy of each.
fn observe_cluster_and_copy(seed: u64, is_restore: bool) -> Observations {
    let mut original = Simulation::new(seed, SAFEGUARDS, true);
    assert!(original.run_without_faults());
    let mut copy = Simulation::new(!seed, SAFEGUARDS, true);
    for index in 0..MEMBER_COUNT {
        let source_index = if is_restore { 0 } else { index };
        copy.members[index].disk = original.members[source_index].disk.clone();
        copy.restart_agent(index);
    }
    // The copy can give any of its answers at any time of the original's run.
    let answers = Observations::collect_from_run(&mut copy)
        .answers
        .into_iter();
    Observations {
        answers: answers.map(|(source, _)| (source, usize::MAX)).collect(),
        ..Observations::collect_from_run(&mut original)
    }
}

#[test]
fn no_stale_read_is_confirmed() {
    let mut stale_primary_count = 0;
    for seed in 0..3 * SEED_COUNT {
        let mut simulation = Simulation::new(seed, SAFEGUARDS, true);
        if seed % 2 == 0 {
            depose_primary(&mut simulation);
        }
        simulation.has_incomplete_rewinds = seed / SEED_COUNT == 1;
        simulation.checks_flushed_lsn = (seed / SEED_COUNT == 2).then_some(true);
        let observations = Observations::collect_from_run(&mut simulation);
        assert!(
            !observations.has_confirmed_stale_read(Rule::Incarnation),
            "confirmed a stale read with seed {seed}"
        );
        stale_primary_count += observations.stale_reads.len() as u64;
    }
    assert!(
        stale_primary_count > SEED_COUNT,
        "only {stale_primary_count} primaries were stale"
    );
}

#[test]
fn standby_of_a_copy_or_restore_confirms_no_stale_read() {
    for seed in 0..SEED_COUNT {
        let observations = observe_cluster_and_copy(seed, seed % 2 == 0);
        assert!(
            !observations.has_confirmed_stale_read(Rule::Incarnation),
            "confirmed a stale read with seed {seed}"
        );
    }
}

#[test]
fn copy_or_restore_confirms_stale_reads_by_member_and_timeline() {
    for is_restore in [false, true] {
        let mut runs = (0..SEED_COUNT).map(|seed| observe_cluster_and_copy(seed, is_restore));
        assert!(runs.any(|run| run.has_confirmed_stale_read(Rule::MemberAndTimeline)));
    }
}

fn has_run_with_violation(safeguards: Safeguards, rule: Rule) -> bool {
    (0..SEED_COUNT).any(|seed| observe_cluster(seed, safeguards).has_confirmed_stale_read(rule))
}

/// A member with an old disk streams the deposed primary's timeline from the successor.
#[test]
fn stale_reads_are_confirmed_by_the_timeline() {
    assert!(has_run_with_violation(SAFEGUARDS, Rule::Timeline));
}

#[test]
fn stale_reads_are_confirmed_by_an_answer_from_before_the_attempt() {
    assert!(has_run_with_violation(SAFEGUARDS, Rule::CachedIncarnation));
}

#[test]
fn stale_reads_are_confirmed_when_restarted_members_are_trusted() {
    let safeguards = Safeguards {
        distrusts_restarted_member: false,
        ..SAFEGUARDS
    };
    assert!(has_run_with_violation(safeguards, Rule::Incarnation));
}
