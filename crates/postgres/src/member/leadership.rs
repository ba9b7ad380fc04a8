//! Carries the result of an election to Patroni and etcd.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::agent::STEP_INTERVAL;
use super::context::Context;
use super::etcd;
use super::heartbeat::{Heartbeat, Report};
use super::patroni::Scope;
use crate::election::Role;

const PUBLISH_INTERVAL: Duration = Duration::from_millis(500);

/// Keeps Patroni's leader key naming this member while it leads. Never returns.
pub(super) async fn publish_leadership(
    context: &Context,
    heartbeat: &Heartbeat,
    scope: &Scope<'_>,
    mut reports: watch::Receiver<Report>,
) {
    let is_leader = |report: &Report| report.status.is_leader();
    while let Ok(status) = reports
        .wait_for(is_leader)
        .await
        .map(|report| report.status.clone())
    {
        // This fails while a new etcd cluster forms.
        if let Err(error) = scope.publish_leader(context, status.term).await {
            tracing::debug!(%error, "cannot publish the leader");
        }
        if status.role == Role::Elected {
            sleep(STEP_INTERVAL).await;
            continue;
        }
        let start_time = Instant::now();
        sleep(PUBLISH_INTERVAL).await;
        if let Some(index) = heartbeat
            .get_reports(start_time)
            .iter()
            .position(Option::is_some)
            && let Err(error) = etcd::transfer_leadership(scope.client, index).await
        {
            tracing::debug!(%error, "cannot transfer the leadership of etcd");
        }
    }
}
