//! What the loss of each zone would cause. It does no I/O.

use std::collections::BTreeSet;

use clonesafe_protocol::status::{ClusterStatus, HostCondition, Problem};
use clonesafe_transport::Role;

use super::problems::format_names;

/// Returns nothing for a cluster without zones.
pub(super) fn list_zone_problems(status: &ClusterStatus) -> Vec<Problem> {
    let nodes = status.nodes.iter().filter(|node| node.problem.is_none());
    let hosts = (status.hosts.iter()).filter(|host| host.condition == HostCondition::Live);
    let member_zones = (status.database.iter()).flat_map(|database| &database.member_zones);
    let locations = (nodes.clone().map(|node| (&node.name, &node.zone)))
        .chain(hosts.clone().map(|host| (&host.name, &host.zone)));
    let zones: BTreeSet<_> = (locations.clone().filter_map(|(_, zone)| zone.as_ref()))
        .chain(member_zones.clone().filter(|zone| !zone.is_empty()))
        .collect();
    let mut problems = Vec::new();
    let mut add_warning = |summary, remedy: &str| {
        problems.push(Problem {
            is_critical: false,
            summary,
            remedy: remedy.to_owned(),
        });
    };
    for &zone in &zones {
        let lost_member_count = member_zones.clone().filter(|other| *other == zone).count();
        if lost_member_count > 0 && lost_member_count * 2 >= member_zones.clone().count() {
            let summary = format!(
                "The loss of zone {zone} would stop commits: it has {lost_member_count} database members"
            );
            add_warning(summary, "Run each member in another zone.");
        }
        let lost_roles = [Role::Gateway, Role::Lease, Role::Ledger]
            .into_iter()
            .filter(|role| {
                let mut nodes = nodes.clone().filter(|node| node.role == role.as_str());
                nodes.clone().next().is_some() && nodes.all(|node| node.zone.as_ref() == Some(zone))
            });
        if let Some(roles) = format_names(lost_roles.map(|role| role.to_string())) {
            let summary = format!(
                "The loss of zone {zone} would stop commits: it has every healthy node of these roles: {roles}"
            );
            add_warning(summary, "Run a node of each of them in another zone.");
        }
        let host_count = hosts.clone().count();
        let remaining_count = (hosts
            .clone()
            .filter(|host| host.zone.as_ref() != Some(zone)))
        .count();
        if remaining_count * 2 < host_count {
            let summary = format!(
                "The loss of zone {zone} would leave {remaining_count} of {host_count} live hosts"
            );
            add_warning(
                summary,
                "Add hosts in other zones, so that none has over half of them.",
            );
        }
    }
    if let Some(database) = &status.database
        && !database.member_zones.is_empty()
        && database.standby_count == 1
    {
        let summary =
            "The loss of another member's zone would stop commits: the database has one standby";
        add_warning(
            summary.into(),
            "Start the third member, or replace its machine.",
        );
    }
    let database = (status.database.iter()).filter(|database| database.member_zones.is_empty());
    let names = (locations.filter(|(_, zone)| zone.is_none()))
        .map(|(name, _)| name.clone())
        .chain(database.map(|_| "the database".to_owned()))
        .chain(
            (member_zones.filter(|zone| zone.is_empty())).map(|_| "a database member".to_owned()),
        );
    if !zones.is_empty()
        && let Some(names) = format_names(names)
    {
        let remedy = "Give each its zone. Until then, the effect of a zone's loss is unknown.";
        add_warning(format!("Nodes without a zone: {names}"), remedy);
    }
    problems
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// Each argument has one letter for each node, which is its zone. A member with `-` has none.
    fn list_summaries(member_zones: &str, ledger_zones: &str, host_zones: &str) -> Vec<String> {
        let nodes =
            (ledger_zones.chars()).map(|zone| json!({"role": "ledger", "name": "", "zone": zone}));
        let hosts = host_zones.chars().map(|zone| {
            json!({"name": "", "zone": zone, "condition": "live", "call_count": 0, "image_count": 0})
        });
        let status = ClusterStatus {
            cells: Vec::new(),
            queues: Vec::new(),
            unix_time_ms: 0,
            problems: Vec::new(),
            traffic: Default::default(),
            fenced_commit_count: 0,
            nodes: serde_json::from_value(nodes.collect()).unwrap(),
            hosts: serde_json::from_value(hosts.collect()).unwrap(),
            versions: Vec::new(),
            database: Some(clonesafe_protocol::status::DatabaseStatus {
                member_zones: (member_zones.chars())
                    .map(|zone| zone.to_string().replace('-', ""))
                    .collect(),
                standby_count: 2,
                ..Default::default()
            }),
        };
        let problems = list_zone_problems(&status).into_iter();
        problems.map(|problem| problem.summary).collect()
    }

    #[test]
    fn member_without_a_zone_is_reported() {
        let expected = ["Nodes without a zone: a database member"];
        assert_eq!(list_summaries("a-c", "ab", "abc"), expected);
    }

    #[test]
    fn only_a_zone_with_a_majority_or_a_whole_role_is_reported() {
        assert_eq!(list_summaries("abc", "ab", "aabc"), [""; 0]);
        assert_eq!(
            list_summaries("aab", "bb", "acc"),
            [
                "The loss of zone a would stop commits: it has 2 database members",
                "The loss of zone b would stop commits: it has every healthy node of these roles: ledger",
                "The loss of zone c would leave 1 of 3 live hosts",
            ]
        );
    }
}
