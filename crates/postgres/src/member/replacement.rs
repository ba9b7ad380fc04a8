//! Replaces a member's machine, and keeps the list of machines across a member's restarts.

use std::fs;
use std::net::IpAddr;
use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio_postgres::{Client, NoTls};

use super::config::{MemberAddress, MemberConfig, ReplicationConfig};
use super::context::Context;
use super::heartbeat::{Replacement, Reports, exchange_until};
use super::proposal::{Precondition, is_machine_running, list_peer_indexes};
use crate::election::MEMBER_COUNT;
use crate::error::{PostgresError, Result};
use crate::files::write_private_file;

/// In a member's directory. A member that loses it learns the same from its peers.
pub(super) const RECORD_FILE: &str = "members.json";
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(10);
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

/// Returns whether each of `sessions` is still open, and so holds its lock.
async fn are_locks_held(sessions: &[Client]) -> bool {
    for session in sessions {
        let result = tokio::time::timeout(LOCK_TIMEOUT, session.batch_execute("SELECT")).await;
        if !matches!(result, Ok(Ok(()))) {
            return false;
        }
    }
    true
}

fn refuse_replacement<T>(cause: &str) -> Result<T> {
    Err(PostgresError::ReplacementFailed(format!(
        "{cause}; nothing was changed"
    )))
}

/// Returns whether both peers of the member `member_index` report the machines in `config`.
fn is_adopted(config: &ReplicationConfig, member_index: usize, reports: &Reports) -> bool {
    let peers = list_peer_indexes(member_index)
        .into_iter()
        .flat_map(|index| &reports[index]);
    (config.get_generations()).is_admitted_by(peers.map(|report| report.generations))
}

/// Gives the member `member_index` a new machine in the file at `config_path`, and returns once both other
/// members have fenced its old one. `ports` defaults to the old machine's. A repeated call resumes if a member
/// has accepted the new machine, and otherwise starts again with all checks.
pub async fn replace_member(
    config_path: &Path,
    member_index: usize,
    ip_address: IpAddr,
    ports: Option<[u16; MemberAddress::PORT_COUNT]>,
) -> Result<()> {
    let mut config = ReplicationConfig::load(config_path)?;
    config.get_member(member_index)?;
    // Any two commands have a peer in common, so the later one reads the result of the earlier one.
    let [first_lock, second_lock] =
        list_peer_indexes(member_index).map(|index| lock_member(&config, index));
    let (first_lock, second_lock) = tokio::join!(first_lock, second_lock);
    let mut file_generations = config.get_generations();
    let reports = exchange_until(&mut config, None, STATUS_TIMEOUT, |config, reports| {
        is_adopted(config, member_index, reports) && reports[member_index].is_some()
    })
    .await?;
    let accepted_index = config.adopt_pending_machine();
    if let Some(index) = accepted_index {
        file_generations.0[index] = config.members[index].generation;
    }
    let is_running = is_machine_running(member_index, &reports);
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
    let is_resumed = member.address == address && accepted_index == Some(member_index);
    if !is_resumed {
        let is_in_use = is_running && is_adopted(&config, member_index, &reports);
        if member.address == address && (member.generation == 0 || is_in_use) {
            return refuse_replacement(&format!(
                "member {member_index} already has the address {}",
                address.postgres
            ));
        }
        let precondition = check_peers(&config, member_index, &reports)?;
        let sessions = match (first_lock, second_lock) {
            (Ok(first_session), Ok(second_session)) => [first_session, second_session],
            (Err(cause), _) | (_, Err(cause)) => return refuse_replacement(&cause),
        };
        // This lock excludes a concurrent command even after the common peer's restart.
        let _old_machine_session = match reports[member_index] {
            Some(_) => lock_member(&config, member_index).await.ok(),
            None => None,
        };
        let machine = config.generate_machine(member_index, address)?;
        let proposal = Replacement {
            member_index,
            member: machine.clone().remove_private_key(),
            precondition: Some(precondition),
        };
        config.pending_machine = Some((member_index, machine));
        propose_machine(&mut config, config_path, &proposal, &sessions).await?;
    }
    wait_for_adoption(&mut config, member_index).await?;
    config.save_file(config_path)
}

/// Returns the precondition that `reports` satisfy, or refuses the replacement of the member `member_index`.
fn check_peers(
    config: &ReplicationConfig,
    member_index: usize,
    reports: &Reports,
) -> Result<Precondition> {
    let peers = list_peer_indexes(member_index)
        .into_iter()
        .flat_map(|index| &reports[index]);
    // An interrupted command of release 0.3.0 leaves a generation in the file that no member has.
    let mut generations = config.get_generations();
    let peer_generations = peers
        .clone()
        .map(|report| report.generations.0[member_index]);
    generations.0[member_index] = peer_generations.fold(generations.0[member_index], u64::min);
    let precondition = Precondition {
        generations,
        peer_incarnations: peers.map(|report| report.status.incarnation).collect(),
        is_old_machine_running: is_machine_running(member_index, reports),
    };
    match precondition.find_violation(member_index, reports) {
        Some(cause) => refuse_replacement(&cause),
        None => Ok(precondition),
    }
}

/// Saves the pending machine of `config`, and returns once a peer has accepted `proposal` for it. `sessions`
/// hold the locks.
async fn propose_machine(
    config: &mut ReplicationConfig,
    config_path: &Path,
    proposal: &Replacement,
    sessions: &[Client],
) -> Result<()> {
    let (member_index, mut saved_config) = (proposal.member_index, config.clone());
    saved_config.save_file(config_path)?;
    // Saving can take long, and an agent of release 0.3.0 does not check the precondition.
    let reports = exchange_until(config, None, STATUS_TIMEOUT, |_, reports| {
        list_peer_indexes(member_index)
            .iter()
            .all(|index| reports[*index].is_some())
    })
    .await?;
    let mut violation = (proposal.precondition.as_ref())
        .and_then(|precondition| precondition.find_violation(member_index, &reports));
    if violation.is_none() && !are_locks_held(sessions).await {
        violation = Some("the session with the lock on a member has ended".to_owned());
    }
    if let Some(cause) = violation {
        saved_config.pending_machine = None;
        saved_config.save_file(config_path)?;
        return refuse_replacement(&cause);
    }
    exchange_until(config, Some(proposal), PROPOSAL_TIMEOUT, |config, _| {
        config.get_generations() != saved_config.get_generations()
    })
    .await?;
    match config.adopt_pending_machine() {
        Some(_) => Ok(()),
        None => Err(PostgresError::ReplacementFailed(
            "neither other member has accepted the new machine, because they do not reach each other or \
             their state has changed; repeat this command"
                .to_owned(),
        )),
    }
}

/// Returns once both peers have fenced each predecessor of the machine that `config` has for `member_index`.
async fn wait_for_adoption(config: &mut ReplicationConfig, member_index: usize) -> Result<()> {
    let generation = config.members[member_index].generation;
    let reports = exchange_until(config, None, ADOPTION_TIMEOUT, |config, reports| {
        is_adopted(config, member_index, reports)
    })
    .await?;
    let cause = match config.members[member_index].generation == generation {
        true if is_adopted(config, member_index, &reports) => return Ok(()),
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
