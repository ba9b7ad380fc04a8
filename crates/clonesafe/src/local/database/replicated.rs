//! Three database members, each under a `clonesafe database run` agent.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use clonesafe_postgres::{
    MEMBER_COUNT, MemberAddress, ReplicationConfig, Role, ServerSize, Status, fetch_statuses,
    read_postmaster_pid,
};
use rustix::process::Signal;
use tokio::time::{Instant, sleep};

use super::{POSTMASTER_ROLE, START_TIMEOUT};
use crate::cluster_file::NodeRecord;
use crate::local::cells::LocalCell;
use crate::local::ports::PortTable;
use crate::local::services::prepare_subcommand;
use crate::local::supervisor::{NodeSpec, Tier};

/// After this long, the cluster starts without a member that has not caught up.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

struct Member {
    name: String,
    directory: PathBuf,
    address: SocketAddr,
}

pub struct ReplicatedDatabase {
    cell: LocalCell,
    config: ReplicationConfig,
    config_path: PathBuf,
    members: Vec<Member>,
}

impl ReplicatedDatabase {
    pub fn prepare(
        cell: LocalCell,
        directory: &Path,
        config_path: PathBuf,
        ports: &mut PortTable,
        size: ServerSize,
    ) -> Result<Self> {
        let mut members = Vec::new();
        let mut member_ports = [[0; MemberAddress::PORT_COUNT]; MEMBER_COUNT];
        for (member_index, member_ports) in member_ports.iter_mut().enumerate() {
            let name = cell.format_node_name(&format_member_name(member_index));
            for (port_index, port) in member_ports.iter_mut().enumerate() {
                let port_name = format!("{name}-{port_index}");
                *port = ports.reserve_for_database(&port_name)?.port();
                ports.pin_port(&port_name);
            }
            members.push(Member {
                directory: directory.join(format_member_name(member_index)),
                address: (Ipv4Addr::LOCALHOST, member_ports[0]).into(),
                name,
            });
        }
        if !config_path.exists() {
            // The configuration repeats the ports, so it must not exist without the table.
            ports.save_ports()?;
            let addresses =
                member_ports.map(|ports| MemberAddress::new(Ipv4Addr::LOCALHOST.into(), ports));
            ReplicationConfig::generate(addresses, size)?.save_file(&config_path)?;
        }
        Ok(Self {
            cell,
            config: ReplicationConfig::load(&config_path)?,
            config_path,
            members,
        })
    }

    pub fn format_url(&self) -> String {
        self.config.format_url()
    }

    pub fn build_specs(&self) -> Result<Vec<NodeSpec>> {
        let build_spec = |(index, member): (usize, &Member)| {
            let arguments = vec![
                "database".into(),
                "run".into(),
                format!("--member-index={index}").into(),
                "--config".into(),
                self.config_path.clone().into(),
                "--data-dir".into(),
                member.directory.clone().into(),
            ];
            Ok(NodeSpec {
                name: self
                    .cell
                    .format_node_name(&format!("database-agent-{index}")),
                role: "database-agent",
                address: None,
                tier: Tier::Database,
                stop_signal: Signal::TERM,
                create_command: prepare_subcommand(arguments, Vec::new())?,
            })
        };
        self.members.iter().enumerate().map(build_spec).collect()
    }

    /// Waits for a primary, and then for the standbys that let the cluster survive its loss.
    pub async fn wait_until_ready(&self) -> Result<()> {
        self.config.wait_until_ready(START_TIMEOUT).await?;
        let deadline = Instant::now() + CATCH_UP_TIMEOUT;
        while Instant::now() < deadline {
            let statuses = fetch_statuses(&self.config, POLL_INTERVAL).await?;
            if statuses
                .iter()
                .all(|status| status.as_ref().is_some_and(is_caught_up))
            {
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
        tracing::warn!("a database member has not caught up after {CATCH_UP_TIMEOUT:?}");
        Ok(())
    }

    pub fn find_postmasters(&self) -> Vec<NodeRecord> {
        let find_postmaster = |member: &Member| {
            Some(NodeRecord {
                name: member.name.clone(),
                role: POSTMASTER_ROLE.to_owned(),
                pid: read_postmaster_pid(&member.directory)?,
                address: Some(member.address),
            })
        };
        self.members.iter().filter_map(find_postmaster).collect()
    }
}

/// Returns the name of a member, and of its directory.
pub fn format_member_name(member_index: usize) -> String {
    format!("database-{member_index}")
}

fn is_caught_up(status: &Status) -> bool {
    status.is_trusted
        && matches!(
            status.role,
            Role::Primary { .. } | Role::Standby { is_caught_up: true }
        )
}
