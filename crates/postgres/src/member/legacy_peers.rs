//! Keeps members of release 0.2.0 working during a rolling upgrade.
//!
//! Their agents vote and fence as this one does. But for 5 s they leave the promotion and
//! `primary_conninfo` to Patroni, whose etcd loses its quorum in the upgrade. So an upgraded member
//! ends their Patroni, and performs those two steps over SQL. The peer's own agent permits each of
//! them through a file, so acting on a stale status is harmless.

use std::path::Path;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tokio_postgres::{Client, Error};

use super::context::Context;
use super::fence::{find_upstream, format_upstream_setting};
use super::heartbeat::Heartbeat;
use super::postmaster::SETTINGS_FILE;
use crate::election::{Role, Status};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const SQL_TIMEOUT: Duration = Duration::from_secs(3);

/// The permit exists only in a run of the server that has won an election, and the session ends
/// with that run.
const PROMOTION_SQL: &str = "SELECT pg_promote(false) FROM pg_stat_file($1, true) WHERE size = 0";
const PERMIT_FILE: &str = "run/promotion-permit";
const SETTINGS_SQL: &str =
    "SELECT current_setting('data_directory'), current_setting('primary_conninfo')";

/// Returns the `etcd_epoch` of this member's reports, which exceeds any that a peer began in an
/// earlier term. In a new epoch the peer ends its Patroni, which would keep pointing its server at the
/// previous leader, and empties its etcd. Patroni starts again only for a leader of release 0.2.0.
pub(super) fn compute_etcd_epoch(term: u32) -> u64 {
    u64::from(term) << 32
}

/// Never returns.
pub(super) async fn control_legacy_peers(context: &Context, heartbeat: &Heartbeat) {
    let [first, second] = context
        .list_peer_indexes()
        .map(|peer_index| control_peer(context, heartbeat, peer_index));
    tokio::join!(first, second);
}

async fn control_peer(context: &Context, heartbeat: &Heartbeat, peer_index: usize) {
    let start_time = Instant::now();
    let mut connection = None;
    loop {
        sleep(POLL_INTERVAL).await;
        let report = heartbeat.get_reports(start_time)[peer_index].take();
        let Some(report) = report.filter(|report| !report.controls_server) else {
            connection = None;
            continue;
        };
        let request = apply_role(context, &mut connection, &report.status);
        let result = timeout(SQL_TIMEOUT, request).await;
        if !matches!(result, Ok(Ok(()))) {
            tracing::debug!(peer_index, ?result, "cannot configure the peer's server");
            connection = None;
        }
    }
}

async fn apply_role(
    context: &Context,
    connection: &mut Option<Client>,
    peer: &Status,
) -> Result<(), Error> {
    let (Role::Elected | Role::Standby { .. }, Some(leader)) = (&peer.role, peer.vote) else {
        return Ok(());
    };
    let peer_index = peer.incarnation.member_index;
    let client = match connection {
        Some(client) => client,
        None => connection.insert(context.connect_member(peer_index).await?),
    };
    let settings = client.query_one(SETTINGS_SQL, &[]).await?;
    let data_directory = Path::new(settings.get::<_, &str>(0));
    let directory = data_directory.parent().unwrap_or(data_directory);
    let format_path = |file| directory.join(file).display().to_string();
    if peer.role == Role::Elected {
        client
            .execute(PROMOTION_SQL, &[&format_path(PERMIT_FILE)])
            .await?;
    } else if find_upstream(context, settings.get(1)) != Some(leader.member_index) {
        // Unlike the file of `ALTER SYSTEM`, this one is emptied at each start of the server.
        // CSV with these control characters writes the line without escapes.
        let format_sql = r"SELECT format(
            'COPY (SELECT %L) TO %L (FORMAT csv, DELIMITER %L, QUOTE %L)',
            $1::text, $2::text, chr(1), chr(2))";
        let line = format_upstream_setting(context, peer_index, directory, leader);
        let path = format_path(SETTINGS_FILE);
        let statement = client.query_one(format_sql, &[&line, &path]).await?;
        client.batch_execute(statement.get(0)).await?;
        client.batch_execute("SELECT pg_reload_conf()").await?;
    }
    Ok(())
}
