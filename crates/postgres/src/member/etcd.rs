//! Runs a member's etcd.
//!
//! etcd only carries the election's result to Patroni, so its data is disposable. It also cannot
//! be reused: an etcd with an old disk can silently corrupt its cluster. So whenever an agent
//! starts or its etcd keeps exiting, it begins a new *epoch*, in which all members found a new, empty etcd cluster.

use std::time::Duration;

use clonesafe_faults::is_injected;
use serde_json::json;
use tokio::process::{Child, Command};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::config::format_member_name;
use super::context::{CERTIFICATE_FILE, Context, KEY_FILE, MEMBERS_FILE};
use super::etcd_client::EtcdClient;
use super::heartbeat::{Heartbeat, Report};
use crate::election::MEMBER_COUNT;
use crate::error::{IoContext, Result};
use crate::files::{create_private_directory, remove_path};

const ETCD_DIRECTORY: &str = "run/etcd";
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// After this many exits in an epoch that all members share, the data of etcd counts as damaged.
const MAX_EXIT_COUNT: u32 = 10;
/// A new epoch interrupts the peers' etcd too, and does not help one whose port is in use.
const MIN_RENEWAL_INTERVAL: Duration = Duration::from_secs(60);

/// Keeps the etcd of the newest epoch running, and puts that epoch into `own_report`. Never
/// returns; dropping the future kills etcd.
pub(super) async fn supervise_etcd(
    context: &Context,
    heartbeat: &Heartbeat,
    own_report: watch::Sender<Report>,
) {
    let start_time = Instant::now();
    let mut process: Option<Child> = None;
    let (mut epoch, mut exit_count) = (0, 0);
    let mut renewal_time: Option<Instant> = None;
    loop {
        sleep(POLL_INTERVAL).await;
        let reports = heartbeat.get_reports(start_time);
        let peer_epochs = context
            .list_peer_indexes()
            .map(|index| Some(reports[index].as_ref()?.etcd_epoch));
        let is_shared = peer_epochs == [Some(epoch); MEMBER_COUNT - 1];
        let may_renew = renewal_time.is_none_or(|time| time.elapsed() > MIN_RENEWAL_INTERVAL);
        let newest_epoch = match (epoch, peer_epochs) {
            (0, [Some(first), Some(second)]) => first.max(second) + 1,
            (0, [Some(epoch), None] | [None, Some(epoch)])
                if is_injected("trust_restarted_member") =>
            {
                epoch + 1
            }
            (0, _) => continue,
            _ if exit_count >= MAX_EXIT_COUNT && is_shared && may_renew => {
                tracing::warn!("founding a new etcd cluster, because etcd exits at each start");
                renewal_time = Some(Instant::now());
                epoch + 1
            }
            _ => peer_epochs.into_iter().flatten().fold(epoch, u64::max),
        };
        if newest_epoch > epoch {
            if let Some(mut process) = process.take() {
                let _ = process.kill().await;
            }
            if let Err(error) = remove_path(&context.get_path(ETCD_DIRECTORY)) {
                tracing::error!(%error, "cannot discard the data of etcd");
                continue;
            }
            (epoch, exit_count) = (newest_epoch, 0);
            own_report.send_modify(|report| report.etcd_epoch = epoch);
            // etcd refuses to start while a peer of the previous epoch still answers.
            sleep(2 * POLL_INTERVAL).await;
        }
        if process
            .as_mut()
            .is_none_or(|process| !matches!(process.try_wait(), Ok(None)))
        {
            exit_count += u32::from(is_shared);
            let result = start_etcd(context, epoch);
            process = result
                .inspect_err(|error| tracing::error!(%error, "cannot start etcd"))
                .ok();
        }
    }
}

/// Hands etcd's leadership to the member `successor_index` if this member has it.
///
/// The primary does so, because a failover would otherwise wait for an etcd election too.
pub(super) async fn transfer_leadership(client: &EtcdClient, successor_index: usize) -> Result<()> {
    let status = client.call_method("maintenance/status", json!({})).await?;
    if status["header"]["member_id"] != status["leader"] {
        return Ok(());
    }
    let list = client.call_method("cluster/member/list", json!({})).await?;
    let mut members = list["members"].as_array().into_iter().flatten();
    if let Some(member) =
        members.find(|member| member["name"] == format_member_name(successor_index))
    {
        client
            .call_method(
                "maintenance/transfer-leadership",
                json!({"targetID": member["ID"]}),
            )
            .await?;
    }
    Ok(())
}

fn start_etcd(context: &Context, epoch: u64) -> Result<Child> {
    let directory = context.get_path(ETCD_DIRECTORY);
    create_private_directory(&directory, &context.account)?;
    let format_peer_url = |index| format!("https://{}", context.get_address(index).etcd_peer);
    let peer_url = format_peer_url(context.member_index);
    let client_url = format!(
        "https://{}",
        context.get_address(context.member_index).etcd_client
    );
    let members: Vec<String> = (0..MEMBER_COUNT)
        .map(|index| format!("{}={}", format_member_name(index), format_peer_url(index)))
        .collect();

    let mut command = context
        .account
        .create_command(context.tools_directory.join("etcd"), "KILL");
    command
        .env("GOMAXPROCS", "2")
        .arg("--data-dir")
        .arg(directory);
    command.args([
        format!("--name={}", format_member_name(context.member_index)),
        format!("--listen-client-urls={client_url}"),
        format!("--advertise-client-urls={client_url}"),
        format!("--listen-peer-urls={peer_url}"),
        format!("--initial-advertise-peer-urls={peer_url}"),
        format!("--initial-cluster={}", members.join(",")),
        format!("--initial-cluster-token=epoch-{epoch}"),
    ]);
    for prefix in ["--", "--peer-"] {
        command.args([
            format!("{prefix}client-cert-auth"),
            format!(
                "{prefix}cert-file={}",
                context.format_path(CERTIFICATE_FILE)
            ),
            format!("{prefix}key-file={}", context.format_path(KEY_FILE)),
            format!(
                "{prefix}trusted-ca-file={}",
                context.format_path(MEMBERS_FILE)
            ),
        ]);
    }
    command.args([
        "--heartbeat-interval=100",
        "--election-timeout=500",
        "--pre-vote",
    ]);
    command.args(["--auto-compaction-retention=1h", "--snapshot-count=10000"]);
    // The data is never used after a reboot, and a failover should not wait for the disk.
    command.args(["--unsafe-no-fsync", "--logger=zap", "--log-level=error"]);
    Command::from(command)
        .kill_on_drop(true)
        .spawn()
        .with_path("run", "etcd")
}
