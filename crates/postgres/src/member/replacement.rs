//! Replaces a member's machine, and keeps the list of machines across a member's restarts.

use std::fs;
use std::net::IpAddr;
use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio_postgres::{Client, NoTls};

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
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);
const LOCK_SQL: &str =
    "SELECT pg_try_advisory_lock(hashtextextended('clonesafe replace-member', 0))";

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

/// Returns a session that holds the replacement lock on the server of the member `index`.
async fn lock_member(
    config: &ReplicationConfig,
    index: usize,
) -> std::result::Result<Client, String> {
    let request = async {
        let (client, connection) =
            tokio_postgres::connect(&config.format_member_url(index), NoTls).await?;
        tokio::spawn(connection);
        let is_locked: bool = client.query_one(LOCK_SQL, &[]).await?.get(0);
        Ok::<_, tokio_postgres::Error>(is_locked.then_some(client))
    };
    match tokio::time::timeout(LOCK_TIMEOUT, request).await {
        Ok(Ok(client)) => client.ok_or_else(|| "another replacement is in progress".to_owned()),
        _ => Err(format!("the server of member {index} accepts no session")),
    }
}

fn refuse_replacement(cause: &str) -> Result<()> {
    Err(PostgresError::ReplacementFailed(format!(
        "{cause}; nothing was changed"
    )))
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
    // Any two commands have a peer in common, so the later one reads the result of the earlier one.
    let [first_lock, second_lock] = peer_indexes.map(|index| lock_member(&config, index));
    let locks = tokio::join!(first_lock, second_lock);
    let file_generations = config.get_generations();
    let reports = exchange_until(&mut config, STATUS_TIMEOUT, |config, reports| {
        is_adopted(config, reports) && reports[member_index].is_some()
    })
    .await?;
    let is_running = reports[member_index].is_some();
    for (index, member) in config.members.iter().enumerate() {
        if member.generation != file_generations.0[index] && (index != member_index || is_running) {
            return refuse_replacement(&format!(
                "{} predates the replacement of member {index}, so use that machine's file",
                config_path.display()
            ));
        }
    }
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
                Some(report) if is_running && !report.status.is_trusted => {
                    "is not trusted, so the running machine can have the only copy of a commit"
                }
                Some(_) => continue,
            };
            return refuse_replacement(&format!(
                "member {index} {problem}, and both other members must work"
            ));
        }
        if let (Err(cause), _) | (_, Err(cause)) = &locks {
            return refuse_replacement(cause);
        }
        config.assign_machine(member_index, address)?;
    } else if member.generation == 0 {
        return refuse_replacement(&format!(
            "member {member_index} already has the address {}",
            address.postgres
        ));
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
