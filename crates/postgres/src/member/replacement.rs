//! Replaces a member's machine, and keeps the list of machines across a member's restarts.

use std::fs;
use std::net::IpAddr;
use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::config::{MemberAddress, MemberConfig, ReplicationConfig};
use super::context::Context;
use super::heartbeat::{Report, exchange_until};
use crate::election::MEMBER_COUNT;
use crate::error::{PostgresError, Result};
use crate::files::write_private_file;

/// In a member's directory. A member that loses it learns the same from its peers.
const RECORD_FILE: &str = "members.json";
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
struct Record {
    /// A directory can be used again with the file of another `database init`.
    config_id: String,
    members: [MemberConfig; MEMBER_COUNT],
}

fn compute_config_id(config: &ReplicationConfig) -> String {
    hex::encode(blake3::derive_key(
        "clonesafe members 1",
        config.heartbeat_secret.as_bytes(),
    ))
}

/// Returns the machines that the member in `directory` has adopted, if any was replaced.
pub(super) fn read_adopted_members(
    directory: &Path,
    config: &ReplicationConfig,
) -> Option<[MemberConfig; MEMBER_COUNT]> {
    let record: Record =
        serde_json::from_slice(&fs::read(directory.join(RECORD_FILE)).ok()?).ok()?;
    (record.config_id == compute_config_id(config)).then_some(record.members)
}

pub(super) fn record_adopted_members(
    context: &Context,
    members: [MemberConfig; MEMBER_COUNT],
) -> Result<()> {
    let record = Record {
        config_id: compute_config_id(&context.config),
        members: members.map(MemberConfig::remove_private_key),
    };
    let text = serde_json::to_string_pretty(&record).expect("a record has only string keys");
    write_private_file(&context.get_path(RECORD_FILE), text, &context.account)
}

/// Gives the member `member_index` a new machine in the file at `config_path`, and returns once both other
/// members have fenced its old one. `ports` defaults to the old machine's. A repeated call resumes.
pub async fn replace_member(
    config_path: &Path,
    member_index: usize,
    ip_address: IpAddr,
    ports: Option<[u16; MemberAddress::PORT_COUNT]>,
) -> Result<()> {
    let mut config = ReplicationConfig::load(config_path)?;
    config.get_member(member_index)?;
    let peer_indexes = [1, 2].map(|offset| (member_index + offset) % MEMBER_COUNT);
    let is_adopted = |config: &ReplicationConfig, reports: &[Option<Report>; MEMBER_COUNT]| {
        let peers = peer_indexes.iter().flat_map(|index| &reports[*index]);
        config
            .get_generations()
            .is_admitted_by(peers.map(|report| report.generations))
    };
    let reports = exchange_until(&mut config, STATUS_TIMEOUT, is_adopted).await?;
    let member = &config.members[member_index];
    let old_ports = [
        member.address.postgres.port(),
        member.address.heartbeat.port(),
    ];
    let address = MemberAddress::new(ip_address, ports.unwrap_or(old_ports));
    if member.address != address || member.private_key.is_empty() {
        for index in peer_indexes {
            let problem = match &reports[index] {
                None => "is unreachable",
                Some(report) if !report.controls_server => "runs release 0.2.0",
                Some(report) if report.database_id.is_none() => "has no data yet",
                Some(report) if report.generations != config.get_generations() => {
                    "has not adopted the last replacement"
                }
                Some(_) => continue,
            };
            return Err(PostgresError::ReplacementFailed(format!(
                "member {index} {problem}, and both other members must work; nothing was changed"
            )));
        }
        config.assign_machine(member_index, address)?;
    }
    config.save_file(config_path)?;
    let generation = config.members[member_index].generation;
    let reports = exchange_until(&mut config, ADOPTION_TIMEOUT, is_adopted).await?;
    let cause = match config.members[member_index].generation == generation {
        true if is_adopted(&config, &reports) => return Ok(()),
        true => format!(
            "not both other members have confirmed it within {ADOPTION_TIMEOUT:?}; repeat this command"
        ),
        false => format!(
            "another command has moved it to {}",
            config.members[member_index].address.postgres
        ),
    };
    Err(PostgresError::ReplacementFailed(cause))
}
