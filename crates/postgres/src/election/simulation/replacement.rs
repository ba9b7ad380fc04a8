//! Replaces members' machines under random faults. The old machine never learns that, and keeps running.

use super::*;

/// The index in `members` of the machine that was replaced last. Other machines have their member's index.
const OLD_MACHINE: usize = MEMBER_COUNT;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Defect {
    /// A primary still counts the old machine's acknowledgements.
    KeepsStream,
    /// A member still uses the old machine's statuses.
    AcceptsAnyStatus,
    /// The replacement starts, and hears its peers, before they have fenced the old machine.
    SkipsAdmission,
}

struct ReplacementSimulation {
    inner: Simulation,
    defect: Option<Defect>,
    /// What each machine has adopted, by machine index.
    generations: Vec<Generations>,
    /// What each member's disk snapshot has.
    saved_generations: [Generations; MEMBER_COUNT],
    unadmitted_index: Option<usize>,
    replacement_count: u64,
}

impl ReplacementSimulation {
    fn get_member_index(&self, machine: usize) -> usize {
        self.inner.members[machine]
            .elector
            .get_status()
            .incarnation
            .member_index
    }

    /// Returns whether `machine` takes `peer` for the current machine of that member.
    fn is_current(&self, machine: usize, peer: usize) -> bool {
        let index = self.get_member_index(peer);
        self.generations[machine].0[index] == self.generations[peer].0[index]
    }

    fn remove_old_machine(&mut self) {
        self.inner.members.truncate(MEMBER_COUNT);
        for member in &mut self.inner.members {
            if member.upstream_index == Some(OLD_MACHINE) {
                (member.upstream_index, member.streaming_timeline) = (None, None);
            }
        }
    }

    fn replace_machine(&mut self, index: usize) {
        self.remove_old_machine();
        let members = &mut self.inner.members;
        members.push(Simulation::new(0, SAFEGUARDS, true).members.remove(index));
        members.swap(index, OLD_MACHINE);
        for member in members {
            if member.upstream_index == Some(index) {
                member.upstream_index = Some(OLD_MACHINE);
            }
        }
        let mut generations = Generations([0, 1, 2].map(|index| self.generations[index].0[index]));
        generations.0[index] += 1;
        self.generations.truncate(MEMBER_COUNT);
        self.generations.push(generations);
        self.generations.swap(index, OLD_MACHINE);
        self.saved_generations[index] = generations;
        self.inner.restart_agent(index);
        (self.inner.damaged_index, self.unadmitted_index) = (Some(index), Some(index));
        self.replacement_count += 1;
    }

    /// Has `machine` adopt the replacements that `peer` has, and fence their predecessors.
    fn adopt_generations(&mut self, machine: usize, peer: usize) {
        for index in (0..MEMBER_COUNT).filter(|_| machine != OLD_MACHINE) {
            let generation = self.generations[peer].0[index];
            if generation > self.generations[machine].0[index] {
                self.generations[machine].0[index] = generation;
                self.inner.members[machine].peers[index] = None;
            }
        }
    }

    fn deliver_status(&mut self, machine: usize, peer: usize) {
        let [own_index, peer_index] = [machine, peer].map(|index| self.get_member_index(index));
        let (own, other) = (self.generations[machine], self.generations[peer]);
        if own.accepts_status(own_index, peer_index, other)
            || self.defect == Some(Defect::AcceptsAnyStatus)
            || (self.defect == Some(Defect::SkipsAdmission) && self.is_current(machine, peer))
        {
            let status = self.inner.members[peer].elector.get_status().clone();
            self.inner.members[machine].peers[peer_index] = Some(status);
        }
    }

    fn run_step(&mut self, machine: usize) {
        if self.unadmitted_index == Some(machine) && self.defect != Some(Defect::SkipsAdmission) {
            let peers = (0..MEMBER_COUNT).filter(|peer| *peer != machine);
            if self.generations[machine].is_admitted_by(peers.map(|peer| self.generations[peer])) {
                self.unadmitted_index = None;
            }
            return;
        }
        let previous_upstream = self.inner.members[machine].upstream_index;
        self.inner.run_step(machine);
        if let Some(upstream) = self.inner.members[machine].upstream_index
            && previous_upstream != Some(upstream)
            && !self.is_current(machine, upstream)
        {
            self.inner.members[machine].upstream_index = Some(OLD_MACHINE);
        }
    }

    fn replicate_wal(&mut self, machine: usize) {
        let index = self.get_member_index(machine);
        let is_fenced = |upstream: usize| {
            self.generations[upstream].0[index] > self.generations[machine].0[index]
        };
        if self.defect == Some(Defect::KeepsStream)
            || !self.inner.members[machine]
                .upstream_index
                .is_some_and(is_fenced)
        {
            self.inner.replicate_wal(machine);
        }
    }

    fn run_with_faults(seed: u64, defect: Option<Defect>) -> Self {
        let mut simulation = Self {
            inner: Simulation::new(seed, SAFEGUARDS, true),
            defect,
            generations: vec![Generations::default(); MEMBER_COUNT],
            saved_generations: Default::default(),
            unadmitted_index: None,
            replacement_count: 0,
        };
        let (mut is_paused, mut is_cut) = Default::default();
        (0..2 * EVENT_COUNT).for_each(|_| simulation.run_event(&mut is_paused, &mut is_cut));
        simulation
    }

    fn run_event(&mut self, is_paused: &mut [bool; 4], is_cut: &mut [[bool; 4]; 4]) {
        let (inner, machine_count) = (&mut self.inner, self.generations.len());
        let machine = inner.random.usize(..machine_count);
        let peer = (machine + inner.random.usize(1..machine_count)) % machine_count;
        let can_lose_disk = machine != OLD_MACHINE
            && inner.damaged_index.is_none()
            && !inner.acknowledged_wal.is_empty();
        let can_stream = (inner.members[machine].upstream_index)
            .is_some_and(|upstream| !is_cut[machine][upstream]);
        let can_hear = !is_cut[machine][peer] && !is_paused[peer];
        match inner.random.u32(..2000) {
            0 => inner.members[machine].restart_server(),
            1 if machine != OLD_MACHINE => inner.restart_agent(machine),
            2 if machine != OLD_MACHINE => {
                inner.members[machine].snapshot = inner.members[machine].disk.clone();
                self.saved_generations[machine] = self.generations[machine];
            }
            3 if can_lose_disk => {
                inner.damaged_index = Some(machine);
                inner.members[machine].disk = inner.members[machine].snapshot.take();
                self.generations[machine] = self.saved_generations[machine];
                inner.restart_agent(machine);
            }
            4..7 if can_lose_disk => self.replace_machine(machine),
            7..15 => is_paused[machine] = inner.random.u8(..4) == 0,
            15..35 => is_cut[machine][peer] = inner.random.u8(..3) == 0,
            35..100 => inner.write_record(machine),
            100..200 if can_stream => self.replicate_wal(machine),
            _ if is_paused[machine] => {}
            200..300 => inner.members[machine].peers[peer % MEMBER_COUNT] = None,
            300..330 if can_hear => self.adopt_generations(machine, peer),
            330..1200 if can_hear => self.deliver_status(machine, peer),
            1200.. => self.run_step(machine),
            _ => {}
        }
    }
}

#[test]
fn no_commit_is_lost_when_replaced_machines_keep_running() {
    let mut replacement_count = 0;
    for seed in 0..SEED_COUNT {
        let mut simulation = ReplacementSimulation::run_with_faults(seed, None);
        replacement_count += simulation.replacement_count;
        // The old machine stops, so the rest is a plain recovery.
        simulation.remove_old_machine();
        assert!(
            simulation.inner.run_without_faults(),
            "no recovery with seed {seed}"
        );
        assert!(
            !simulation.inner.has_lost_commit,
            "lost a commit with seed {seed}"
        );
    }
    assert!(
        replacement_count > 2 * SEED_COUNT,
        "only {replacement_count} replacements"
    );
}

#[test]
fn each_defect_of_the_replacement_loses_commits() {
    for defect in [
        Defect::KeepsStream,
        Defect::AcceptsAnyStatus,
        Defect::SkipsAdmission,
    ] {
        let has_loss = |seed| {
            ReplacementSimulation::run_with_faults(seed, Some(defect))
                .inner
                .has_lost_commit
        };
        assert!((0..SEED_COUNT).any(has_loss), "{defect:?} lost no commit");
    }
}
