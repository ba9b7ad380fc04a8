//! `clonesafe database`

use std::net::IpAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use clonesafe_postgres::{
    MEMBER_COUNT, MemberAddress, MemberZones, ReplicationConfig, Role, ServerSize,
    accept_data_loss, fetch_statuses, replace_member, run_member,
};
use clonesafe_transport::parse_zone;

use crate::node::listen_for_shutdown;
use crate::output::{print_json, print_line};

const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

impl Arguments {
    pub fn is_member(&self) -> bool {
        matches!(self.command, Command::Run { .. })
    }
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write the configuration and secrets of a new database with three members
    Init {
        /// The file to create; copy it to each member's machine
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The IP addresses of the three members, separated by commas
        #[arg(
            long,
            value_name = "IP",
            value_delimiter = ',',
            default_value = "127.0.0.1,127.0.0.1,127.0.0.1"
        )]
        members: Vec<IpAddr>,
        /// PostgreSQL's port. A member uses two consecutive ports, and a further member at the
        /// same address the next two
        #[arg(long, default_value_t = 5440, value_parser = clap::value_parser!(u16).range(1..=65000))]
        port: u16,
        /// Give PostgreSQL 64 MiB of buffers instead of an eighth of the machine's memory
        #[arg(long)]
        small_database: bool,
    },
    /// Run one member: PostgreSQL and its agent
    Run {
        #[command(flatten)]
        config: ConfigOption,
        /// The member's index in --members, from 0
        #[arg(long, value_name = "INDEX")]
        member_index: usize,
        /// The directory for the member's files
        #[arg(long, value_name = "DIR")]
        data_dir: PathBuf,
        /// The availability zone of this machine [default: none]
        #[arg(long, value_name = "NAME", value_parser = parse_zone)]
        zone: Option<String>,
        /// The zone to which the primary returns once all members work; pass the same to each member
        #[arg(long, value_name = "NAME", value_parser = parse_zone, requires = "zone")]
        preferred_zone: Option<String>,
    },
    /// Move a member to a new machine, while the other two keep working
    ///
    /// This updates --config, and has both other members fence the old machine. Then copy that file to the new
    /// machine, and start `clonesafe database run` there. Repeat the command if it was interrupted.
    ReplaceMember {
        #[command(flatten)]
        config: ConfigOption,
        /// The index of the member whose machine is replaced
        #[arg(long, value_name = "INDEX")]
        member_index: usize,
        /// The IP address of the new machine
        #[arg(long, value_name = "IP")]
        address: IpAddr,
        /// PostgreSQL's port there; the member also uses the next one [default: the old machine's]
        #[arg(long, value_parser = clap::value_parser!(u16).range(1..=65000))]
        port: Option<u16>,
    },
    /// Print the URL that reaches the current primary; it contains the password
    Url(ConfigOption),
    /// Print each member's state; exit 1 unless a primary has a standby that has caught up
    Status {
        #[command(flatten)]
        config: ConfigOption,
        /// Print a JSON array by member index, with null for an unreachable member
        #[arg(long)]
        json: bool,
    },
    /// Continue from this member's data after the disks of both other members were lost
    ///
    /// Acknowledged writes that only those two had are lost. Run this on the surviving member's
    /// machine, or on the one with a restored backup. It starts a new history: the others copy its
    /// data once they run with empty directories, and ignore a member that returns with earlier data.
    AcceptDataLoss {
        /// The surviving member's directory
        #[arg(long, value_name = "DIR")]
        data_dir: PathBuf,
    },
}

#[derive(clap::Args)]
struct ConfigOption {
    /// The file that `clonesafe database init` wrote
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl ConfigOption {
    fn load_config(&self) -> Result<ReplicationConfig> {
        Ok(ReplicationConfig::load(&self.config)?)
    }
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    match arguments.command {
        Command::Init {
            config,
            members,
            port,
            small_database,
        } => {
            ensure!(
                !config.exists(),
                "{} exists, and its database needs the secrets in it; pass another --config",
                config.display()
            );
            let size = if small_database {
                ServerSize::Small
            } else {
                ServerSize::Machine
            };
            ReplicationConfig::generate(assign_ports(&members, port)?, size)?.save_file(&config)?;
        }
        Command::Run {
            config,
            member_index,
            data_dir,
            zone,
            preferred_zone,
        } => {
            run_member(
                config.load_config()?,
                member_index,
                MemberZones {
                    zone,
                    preferred_zone,
                },
                &data_dir,
                listen_for_shutdown()?,
            )
            .await?;
        }
        Command::ReplaceMember {
            config: ConfigOption { config },
            member_index,
            address,
            port,
        } => {
            replace_member(
                &config,
                member_index,
                address,
                port.map(|port| [port, port + 1]),
            )
            .await?;
            print_line!(
                "Member {member_index}'s old machine is fenced. Copy {} to {address}, and start the member there.\n\
                 From now on, pg_basebackup needs a current member's certificate: \
                 set PGSSLCERT=DIR/run/member.crt and PGSSLKEY=DIR/run/member.key in backup jobs.",
                config.display()
            );
        }
        Command::Url(config) => print_line!("{}", config.load_config()?.format_url()),
        Command::Status { config, json } => print_status(&config.load_config()?, json).await?,
        Command::AcceptDataLoss { data_dir } => accept_data_loss(&data_dir)?,
    }
    Ok(())
}

fn assign_ports(ip_addresses: &[IpAddr], first_port: u16) -> Result<[MemberAddress; MEMBER_COUNT]> {
    let ip_addresses: [IpAddr; MEMBER_COUNT] = ip_addresses.try_into().map_err(|_| {
        anyhow!(
            "--members needs {MEMBER_COUNT} addresses, not {}",
            ip_addresses.len()
        )
    })?;
    let mut free_ports = std::collections::BTreeMap::new();
    Ok(ip_addresses.map(|ip_address| {
        let next_port = free_ports.entry(ip_address).or_insert(first_port);
        let ports = std::array::from_fn(|_| std::mem::replace(next_port, *next_port + 1));
        MemberAddress::new(ip_address, ports)
    }))
}

async fn print_status(config: &ReplicationConfig, as_json: bool) -> Result<()> {
    let statuses = fetch_statuses(config, STATUS_TIMEOUT).await?;
    if as_json {
        print_json(&statuses)?;
    } else {
        for (index, status) in statuses.iter().enumerate() {
            let description = status
                .as_ref()
                .map_or("unreachable".to_owned(), ToString::to_string);
            print_line!("member {index}: {description}");
        }
    }
    let list_statuses = || statuses.iter().flatten();
    let is_available = list_statuses()
        .filter(|primary| matches!(primary.role, Role::Primary { .. }))
        .any(|primary| {
            list_statuses().any(|standby| {
                standby.term == primary.term && standby.role == Role::Standby { is_caught_up: true }
            })
        });
    ensure!(is_available, "the database cannot commit");
    Ok(())
}
