//! Disks that return with a hole in their WAL, which the next stream fills.

use super::*;

impl Disk {
    /// Receives the invalid record from `source_wal`, and replays those behind it. Returns whether it has.
    pub(super) fn fill_hole(&mut self, source_wal: &Wal) -> bool {
        let Some(&timeline) = self.records_behind_hole.first() else {
            return false;
        };
        if !source_wal.starts_with(&self.wal) || source_wal.len() == self.wal.len() {
            return false;
        }
        let records = std::mem::take(&mut self.records_behind_hole);
        // A timeline that forks at the hole has files of its own.
        let is_filled = source_wal[self.wal.len()] == timeline;
        if is_filled {
            self.wal.push(timeline);
            self.wal.extend(records);
        }
        is_filled
    }
}

impl Member {
    pub(super) fn truncate_wal(&mut self, server: &ServerState, primary_index: usize) {
        let role = self.peers[primary_index].as_ref().map(|peer| &peer.role);
        let (Some(position), Some(Role::Primary { history, .. }), Some(disk)) =
            (server.get_position(), role, &mut self.disk)
        else {
            return;
        };
        let is_trusted = self.elector.get_status().is_trusted;
        for point in list_truncation_points(position, is_trusted, history) {
            if disk.records_behind_hole.first() == Some(&point.timeline) {
                let fork_index = usize::try_from(point.lsn).unwrap();
                (disk.records_behind_hole).truncate(fork_index.saturating_sub(disk.wal.len() + 1));
            }
        }
    }
}

impl Simulation {
    /// Restarts a member with an invalid record in its last timeline, unless another disk is faulty.
    pub(super) fn create_hole(&mut self, member_index: usize) {
        if self.damaged_index.is_some() {
            return;
        }
        self.restart_agent(member_index);
        let Some(disk) = &mut self.members[member_index].disk else {
            return;
        };
        let record_count = disk
            .wal
            .chunk_by(u32::eq)
            .next_back()
            .map_or(0, <[u32]>::len);
        if record_count >= 3 {
            let hole_index = disk.wal.len() - self.random.usize(2..record_count);
            disk.records_behind_hole = disk.wal.split_off(hole_index).split_off(1);
            self.damaged_index = Some(member_index);
        }
    }
}

fn run_with_holes(seed: u64, truncates_wal: bool) -> Simulation {
    let mut simulation = Simulation::new(seed, SAFEGUARDS, true);
    simulation.truncates_wal = Some(truncates_wal);
    simulation.run_with_faults();
    simulation
}

#[test]
fn no_commit_is_lost_when_a_stream_fills_a_hole() {
    for seed in 0..SEED_COUNT {
        let mut simulation = run_with_holes(seed, true);
        assert!(
            simulation.run_without_faults() && !simulation.has_lost_commit,
            "no recovery, or a lost commit, with seed {seed}"
        );
    }
}

#[test]
fn commits_are_lost_when_wal_behind_a_hole_is_not_truncated() {
    assert!((0..SEED_COUNT).any(|seed| run_with_holes(seed, false).has_lost_commit));
}
