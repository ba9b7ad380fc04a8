//! Which sets of members suffice to choose a primary, and whom they choose.

use std::cmp::Reverse;

use super::MEMBER_COUNT;
use super::server_state::WalEnd;
use super::status::{History, Position, Role, Status};

/// Returns whether `members` are certain to include a copy of every acknowledged commit.
///
/// Two members have each commit. Two trusted members include one of those, and all three include
/// an intact one even if one disk was lost.
pub(super) fn is_quorum(members: &[&Status]) -> bool {
    let count_members = |test: fn(&Status) -> bool| members.iter().filter(|m| test(m)).count();
    let trusted_count = count_members(|member| member.is_trusted);
    let empty_count = count_members(|member| member.role == Role::Empty);
    trusted_count >= 2 || (members.len() == MEMBER_COUNT && empty_count <= 1)
}

/// Returns the member with the most WAL, if the detached or empty `voters` are a quorum.
///
/// Two trusted members decide alone, so that the outcome does not depend on whether each of them
/// has yet seen the third.
pub(super) fn select_candidate<'a>(voters: &[&'a Status]) -> Option<&'a Status> {
    let trusted: Vec<&Status> = voters.iter().copied().filter(|m| m.is_trusted).collect();
    let quorum = [&trusted, voters]
        .into_iter()
        .find(|members| is_quorum(members))?;
    let rank = |member: &&Status| {
        (
            member.get_position(),
            member.is_preferred,
            Reverse(member.incarnation.member_index),
        )
    };
    quorum.iter().copied().max_by_key(rank)
}

/// Returns whether both `standbys` could elect a successor whose disk is better than the `leader`'s.
/// A fault that all members share, such as that of a common disk, is no reason for a failover.
pub(super) fn has_better_standbys<'a>(
    leader: &Status,
    standbys: impl Iterator<Item = &'a Status>,
) -> bool {
    let better_standbys = standbys.filter(|standby| {
        standby.role == Role::Standby { is_caught_up: true }
            && leader.disk_state.is_replaceable_by(standby.disk_state)
    });
    better_standbys.count() == MEMBER_COUNT - 1
}

/// Returns whether a standby has WAL records that the primary of `term` does not have.
pub(super) fn is_diverged(position: Position, term: u32, history: &History) -> bool {
    let is_ancestor = |&(timeline, fork_lsn): &(u32, u64)| {
        timeline == position.timeline && position.record_end_lsn <= fork_lsn
    };
    position.timeline != term && !history.iter().any(is_ancestor)
}

/// Returns the forks in `history` at which a member must truncate its WAL before it streams from `position`,
/// which has not diverged. An invalid record ends the position, but replay passes it once the stream has
/// rewritten it. The primary has every acknowledged commit, so none is beyond a fork.
pub(crate) fn list_truncation_points(
    position: Position,
    is_trusted: bool,
    history: &History,
) -> Vec<WalEnd> {
    let get_point = |&(timeline, fork_lsn): &(u32, u64)| {
        // A trusted member has no WAL beyond `flushed_lsn`, and no intact record spans a fork.
        let spans_fork = position.record_end_lsn < fork_lsn && fork_lsn < position.flushed_lsn;
        (timeline >= position.timeline && (!is_trusted || spans_fork)).then_some(WalEnd {
            timeline,
            lsn: fork_lsn.max(position.record_end_lsn),
        })
    };
    history.iter().filter_map(get_point).collect()
}

/// Explains why `members`, the reachable ones, are not a quorum.
pub(super) fn explain_missing_quorum(members: &[&Status]) -> String {
    let is_reachable = |index| members.iter().any(|m| m.incarnation.member_index == index);
    match (0..MEMBER_COUNT).find(|index| !is_reachable(*index)) {
        Some(index) => format!(
            "no promotion, because member {index} is unreachable and may have the only copy of \
             an acknowledged commit; start it, or an empty replacement if its disk is lost"
        ),
        None => "no promotion, because two members have no data and may have had the only copies \
                 of an acknowledged commit; see `clonesafe database accept-data-loss --help`"
            .to_owned(),
    }
}

#[cfg(test)]
mod tests {
    use super::super::status::{DiskState, Incarnation};
    use super::*;

    /// A member that flushed WAL up to `written_lsn` and now has it up to `disk_lsn`.
    #[derive(Clone, Copy, Debug)]
    struct Member {
        written_lsn: u64,
        disk_lsn: Option<u64>,
        is_trusted: bool,
        is_reachable: bool,
    }

    impl Member {
        fn is_damaged(&self) -> bool {
            self.disk_lsn != Some(self.written_lsn)
        }
    }

    fn create_position(timeline: u32, lsn: u64) -> Position {
        Position {
            timeline,
            flushed_lsn: lsn,
            record_end_lsn: lsn,
        }
    }

    fn enumerate_members() -> Vec<Member> {
        let mut members = Vec::new();
        for written_lsn in 0..3 {
            for disk_lsn in (0..=written_lsn).map(Some).chain([None]) {
                for flags in 0..4 {
                    let (is_trusted, is_reachable) = (flags & 1 != 0, flags & 2 != 0);
                    members.push(Member {
                        written_lsn,
                        disk_lsn,
                        is_trusted,
                        is_reachable,
                    });
                }
            }
        }
        members.retain(|member| !(member.is_trusted && member.is_damaged()));
        members
    }

    fn create_status((member_index, member): (usize, &Member)) -> Option<Status> {
        let role = member.disk_lsn.map_or(Role::Empty, |lsn| Role::Detached {
            position: create_position(2, lsn),
            is_seed: false,
        });
        member.is_reachable.then_some(Status {
            term: 3,
            role,
            is_trusted: member.is_trusted,
            disk_state: DiskState::Healthy,
            waiting_reason: None,
            incarnation: Incarnation {
                member_index,
                id: 1,
            },
            sequence: 0,
            vote: None,
            suspects_leader: true,
            is_stream_stalled: false,
            has_unreadable_page: false,
            has_orphaned_pages: false,
            is_replaying: false,
            is_preferred: false,
            requests_handover: false,
        })
    }

    #[test]
    fn candidate_has_every_acknowledged_commit_in_all_states_with_one_damaged_disk() {
        let choices = enumerate_members();
        let count = choices.len();
        for number in 0..count.pow(3) {
            let members =
                [1, count, count * count].map(|divisor| choices[number / divisor % count]);
            if members.iter().filter(|member| member.is_damaged()).count() > 1 {
                continue;
            }
            let mut written_lsns = members.map(|member| member.written_lsn);
            written_lsns.sort_unstable();
            let acknowledged_lsn = written_lsns[1];
            let statuses: Vec<Status> = members
                .iter()
                .enumerate()
                .filter_map(create_status)
                .collect();
            match select_candidate(&statuses.iter().collect::<Vec<_>>()) {
                Some(candidate) => {
                    let lsn = candidate.get_position().unwrap().flushed_lsn;
                    assert!(lsn >= acknowledged_lsn, "{members:?}");
                }
                None => {
                    let trusted_count = statuses.iter().filter(|status| status.is_trusted).count();
                    assert!(statuses.len() < 3 && trusted_count < 2, "{members:?}");
                }
            }
        }
    }

    #[test]
    fn standby_is_diverged_past_a_fork_or_on_an_abandoned_timeline() {
        let history = vec![(1, 100), (3, 200)];
        for (timeline, lsn, expected) in [
            (1, 100, false),
            (1, 101, true),
            (2, 150, true),
            (3, 200, false),
            (4, 900, false),
        ] {
            assert_eq!(
                is_diverged(create_position(timeline, lsn), 4, &history),
                expected
            );
        }
        let partial_record = Position {
            flushed_lsn: 210,
            ..create_position(3, 200)
        };
        assert!(!is_diverged(partial_record, 4, &history));
    }

    #[test]
    fn wal_is_truncated_at_each_later_fork_unless_its_end_is_verified() {
        let history = vec![(4, 300), (3, 200), (1, 100)];
        for (record_end_lsn, flushed_lsn, is_trusted, expected) in [
            (150, 150, false, vec![(4, 300), (3, 200)]),
            (150, 160, true, vec![]),
            (200, 210, true, vec![]),
            // A record with a damaged length passes for a partial one.
            (190, 210, true, vec![(3, 200)]),
        ] {
            let position = Position {
                timeline: 3,
                flushed_lsn,
                record_end_lsn,
            };
            let points = list_truncation_points(position, is_trusted, &history);
            let points = Vec::from_iter(points.iter().map(|end| (end.timeline, end.lsn)));
            assert_eq!(points, expected, "{position:?}");
        }
    }
}
