//! Merges the statuses of the cells into that of the cluster.

use std::time::Duration;

use clonesafe_protocol::status::{CellStatus, ClusterStatus, Problem, VersionRollout};
use clonesafe_transport::Role;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::problems::format_names;
use crate::ControlPlane;
use crate::cells::{ControlCell, has_current_copy};

/// A command copies its change in less time.
const COPY_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// `statuses` has one element for each cell.
pub(super) async fn merge_statuses(
    control: &ControlPlane,
    mut statuses: Vec<ClusterStatus>,
) -> ClusterStatus {
    if statuses.len() > 1 {
        let checks = control.cells.iter().map(|cell| check_copy(control, cell));
        for (status, problem) in statuses.iter_mut().zip(join_all(checks).await) {
            status.problems.extend(problem);
        }
        name_cells(&mut statuses);
        statuses[0].problems.extend(check_placements(control));
        for (index, status) in statuses.iter_mut().enumerate() {
            status.cells.push(CellStatus {
                index,
                database: status.database.clone(),
                host_names: status.hosts.iter().map(|host| host.name.clone()).collect(),
                function_names: (control.invoke_path.cell_directory).list_own_functions(index),
            });
        }
    }
    let mut merged = statuses.remove(0);
    for status in statuses {
        add_status(&mut merged, status);
    }
    merged
}

async fn check_copy(control: &ControlPlane, cell: &ControlCell) -> Option<Problem> {
    let catalog_cell = control.get_catalog_cell();
    if cell.index == 0 {
        return check_merge(cell).await;
    }
    if cell.is_database_silent() || catalog_cell.is_database_silent() {
        return None;
    }
    let wait_for_copy = async {
        while !has_current_copy(catalog_cell, cell).await.unwrap_or(false) {
            sleep(POLL_INTERVAL).await;
        }
    };
    timeout(COPY_TIMEOUT, wait_for_copy)
        .await
        .is_err()
        .then(|| Problem {
            is_critical: true,
            summary: "Its copy of the catalog lacks a change".to_owned(),
            remedy: "Read this gateway's log, which has the cause.".to_owned(),
        })
}

async fn check_merge(catalog_cell: &ControlCell) -> Option<Problem> {
    let status = timeout(
        COPY_TIMEOUT,
        catalog_cell.database.get()?.load_merge_status(),
    );
    let status = status
        .await
        .ok()?
        .ok()
        .filter(|status| status.is_outdated)?;
    let indexes = format_names(status.unmerged_cells.iter().map(ToString::to_string))?;
    Some(Problem {
        is_critical: true,
        summary: format!("It was restored, and waits for these cells: {indexes}"),
        remedy: "Start or restore their databases.".to_owned(),
    })
}

fn check_placements(control: &ControlPlane) -> Option<Problem> {
    let names = format_names(
        control
            .invoke_path
            .cell_directory
            .list_conflicts()
            .into_iter(),
    )?;
    Some(Problem {
        is_critical: true,
        summary: format!("Functions whose placement may differ between cells: {names}"),
        remedy: "They only replay. If this lasts while all cells are up, run `clonesafe audit` to find request IDs that committed twice, and deploy the function under another name.".to_owned(),
    })
}

/// Names the cell in each problem that not all cells have.
fn name_cells(statuses: &mut [ClusterStatus]) {
    let has_problem = |status: &ClusterStatus, summary: &String| {
        (status.problems.iter()).any(|problem| problem.summary == *summary)
    };
    let summaries = statuses[0]
        .problems
        .iter()
        .map(|problem| problem.summary.clone());
    let shared_summaries = Vec::from_iter(
        summaries.filter(|summary| statuses.iter().all(|status| has_problem(status, summary))),
    );
    for (index, status) in statuses.iter_mut().enumerate() {
        status.problems.retain_mut(|problem| {
            let is_shared = shared_summaries.contains(&problem.summary);
            if !is_shared {
                problem.summary = format!("Cell {index}: {}", problem.summary);
            }
            !is_shared || index == 0
        });
    }
}

fn add_status(merged: &mut ClusterStatus, status: ClusterStatus) {
    // Without `..`, so that no new field is left out.
    let ClusterStatus {
        unix_time_ms: _,
        problems,
        traffic,
        fenced_commit_count,
        mut nodes,
        hosts,
        versions,
        database: _,
        cells,
        // Each cell's status has those of the whole cluster.
        queues: _,
    } = status;
    // Each cell lists all gateways, which report their traffic to all cells.
    let gateway_role = Role::Gateway.as_str();
    match merged.nodes.iter().any(|node| node.role == gateway_role) {
        true => nodes.retain(|node| node.role != gateway_role),
        false => merged.traffic = traffic,
    }
    merged.nodes.extend(nodes);
    merged
        .nodes
        .sort_by(|left, right| left.role.cmp(&right.role));
    merged.problems.extend(problems);
    merged.problems.sort_by_key(|problem| !problem.is_critical);
    merged.fenced_commit_count += fenced_commit_count;
    merged.hosts.extend(hosts);
    merged.cells.extend(cells);
    merged.versions.extend(versions);
    let get_key = |item: &VersionRollout| (item.function.clone(), item.version);
    merged.versions.sort_by_cached_key(get_key);
    merged.versions.dedup_by(|next, sum| {
        let is_same = get_key(next) == get_key(sum);
        if is_same {
            sum.ready_host_count += next.ready_host_count;
            sum.live_host_count += next.live_host_count;
        }
        is_same
    });
}
