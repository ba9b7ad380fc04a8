//! The conditions under which a member's machine may be replaced.
//!
//! The command checks them for its error message. It can be delayed for any time after that, so each agent
//! checks them again when it receives the proposal.

use serde::{Deserialize, Serialize};

use super::heartbeat::Reports;
use crate::election::{Generations, Incarnation, MEMBER_COUNT, Role};

/// What the command that proposes a replacement has observed.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Precondition {
    pub(super) generations: Generations,
    /// The servers on which the command holds its locks.
    pub(super) peer_incarnations: Vec<Incarnation>,
    pub(super) is_old_machine_running: bool,
}

impl Precondition {
    /// Describes why `reports` forbid the replacement of the member `member_index`, if they do.
    pub(super) fn find_violation(&self, member_index: usize, reports: &Reports) -> Option<String> {
        let is_running = self.is_old_machine_running || is_machine_running(member_index, reports);
        list_peer_indexes(member_index)
            .into_iter()
            .find_map(|index| {
                let problem = match &reports[index] {
                    None => "is unreachable",
                    Some(report) if !report.controls_server => "runs release 0.2.0",
                    Some(report) if report.database_id.is_none() => "has no data yet",
                    Some(report) if report.generations != self.generations => {
                        "has not adopted the last replacement, or has adopted another one"
                    }
                    Some(report) if is_running && !report.status.is_trusted => {
                        "is not trusted, so the running machine can have the only copy of a commit"
                    }
                    Some(report)
                        if !self.peer_incarnations.contains(&report.status.incarnation) =>
                    {
                        "has restarted"
                    }
                    Some(_) => return None,
                };
                Some(format!(
                    "member {index} {problem}, and both other members must work"
                ))
            })
    }
}

/// Returns whether the machine of the member `member_index` answers the receiver of `reports` or a peer, or
/// is a peer's working primary.
pub(super) fn is_machine_running(member_index: usize, reports: &Reports) -> bool {
    reports[member_index].is_some()
        || reports.iter().flatten().any(|report| {
            let status = &report.status;
            let is_following = matches!(status.role, Role::Standby { .. })
                && !status.suspects_leader
                && status
                    .vote
                    .is_some_and(|vote| vote.member_index == member_index);
            report.reachable_members[member_index] || is_following
        })
}

pub(super) fn list_peer_indexes(member_index: usize) -> [usize; MEMBER_COUNT - 1] {
    [1, 2].map(|offset| (member_index + offset) % MEMBER_COUNT)
}
