//! The configuration that all three members share.

use std::collections::BTreeSet;
use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::time::Duration;

use clonesafe_transport::write_private_file;
use rcgen::{CertificateParams, DnType, ExtendedKeyUsagePurpose, KeyPair};
use serde::{Deserialize, Serialize};

use crate::election::{Generations, MEMBER_COUNT};
use crate::error::{IoContext, PostgresError, Result};
use crate::files::generate_secret;
use crate::readiness::wait_for_connection;
use crate::settings::{ServerSize, USER_NAME};

/// Where one member listens. Only `heartbeat` is UDP.
///
/// Files of releases up to 0.2.0 have three more addresses, which are ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberAddress {
    pub postgres: SocketAddr,
    pub heartbeat: SocketAddr,
}

impl MemberAddress {
    /// The number of ports that a member uses.
    pub const PORT_COUNT: usize = 2;

    /// Assigns `ports` to the fields in their order.
    pub fn new(ip_address: IpAddr, ports: [u16; Self::PORT_COUNT]) -> Self {
        let [postgres, heartbeat] = ports.map(|port| SocketAddr::new(ip_address, port));
        Self {
            postgres,
            heartbeat,
        }
    }

    fn list_addresses(&self) -> [SocketAddr; Self::PORT_COUNT] {
        [self.postgres, self.heartbeat]
    }
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct MemberConfig {
    pub(super) address: MemberAddress,
    /// Self-signed, so that a standby can trust one member and not the other.
    pub(super) certificate: String,
    /// Empty for a machine of which a peer has told.
    pub(super) private_key: String,
    /// The count of replacements in the high half, and random bits that order concurrent ones.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub(super) generation: u64,
}

impl MemberConfig {
    pub(super) fn remove_private_key(self) -> Self {
        Self {
            private_key: String::new(),
            ..self
        }
    }
}

/// Release 0.2.0 refuses an unknown field.
fn is_zero<T: Default + PartialEq>(number: &T) -> bool {
    *number == T::default()
}

pub(super) fn list_generations(members: &[MemberConfig; MEMBER_COUNT]) -> Generations {
    Generations(members.each_ref().map(|member| member.generation))
}

/// A member's own zone, and the one to which the primary returns. Each is a result of `parse_zone`.
#[derive(Clone, Debug, Default)]
pub struct MemberZones {
    pub zone: Option<String>,
    pub preferred_zone: Option<String>,
}

/// The addresses and secrets of a replicated database.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicationConfig {
    pub(super) size: ServerSize,
    pub(super) password: String,
    pub(super) heartbeat_secret: String,
    pub(super) members: [MemberConfig; MEMBER_COUNT],
    /// The member index and the new machine of an unfinished replacement. Only `replace_member` reads it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) pending_machine: Option<(usize, MemberConfig)>,
}

impl ReplicationConfig {
    /// Generates the secrets of a new database whose members listen on `addresses`.
    pub fn generate(addresses: [MemberAddress; MEMBER_COUNT], size: ServerSize) -> Result<Self> {
        check_addresses(&addresses)?;
        let [first, second, third] =
            [0, 1, 2].map(|index| generate_member(index, addresses[index]));
        Ok(Self {
            size,
            password: generate_secret()?,
            heartbeat_secret: generate_secret()?,
            members: [first?, second?, third?],
            pending_machine: None,
        })
    }

    pub(super) fn get_member(&self, member_index: usize) -> Result<&MemberConfig> {
        let reason = format!("member index {member_index} is not below {MEMBER_COUNT}");
        (self.members.get(member_index)).ok_or(PostgresError::InvalidConfig { reason })
    }

    pub(super) fn get_generations(&self) -> Generations {
        list_generations(&self.members)
    }

    /// Returns a machine for the member `member_index` at `address`, with a new key and generation.
    pub(super) fn generate_machine(
        &self,
        member_index: usize,
        address: MemberAddress,
    ) -> Result<MemberConfig> {
        let mut addresses = self.members.each_ref().map(|member| member.address);
        let [old_ip, new_ip] =
            [addresses[member_index], address].map(|address| address.postgres.ip());
        if (old_ip.is_ipv4(), old_ip.is_loopback()) != (new_ip.is_ipv4(), new_ip.is_loopback()) {
            let reason = format!(
                "the peers of {old_ip} cannot reach {new_ip}, which is another kind of address"
            );
            return Err(PostgresError::InvalidConfig { reason });
        }
        addresses[member_index] = address;
        check_addresses(&addresses)?;
        let replacement_count = (self.members[member_index].generation >> 32) + 1;
        Ok(MemberConfig {
            generation: replacement_count << 32 | u64::from(fastrand::u32(..)),
            ..generate_member(member_index, address)?
        })
    }

    /// Removes the pending machine. If `members` has its generation, because a member has told of it, stores
    /// it there with its key, and returns its member index.
    pub(super) fn adopt_pending_machine(&mut self) -> Option<usize> {
        let (member_index, machine) = self.pending_machine.take()?;
        let member = (self.members.get_mut(member_index))
            .filter(|member| member.generation == machine.generation)?;
        *member = machine;
        Some(member_index)
    }

    pub fn load(path: &Path) -> Result<Self> {
        let text = fs::read_to_string(path).with_path("read", path)?;
        serde_json::from_str(text.trim_start_matches('\u{feff}')).map_err(|error| {
            PostgresError::InvalidConfig {
                reason: format!("{}: {error}", path.display()),
            }
        })
    }

    /// Writes a file that only the current user can read.
    pub fn save_file(&self, path: &Path) -> Result<()> {
        let text = serde_json::to_string_pretty(self).with_path("encode", path)?;
        write_private_file(path, text.as_bytes()).with_path("write", path)
    }

    /// Returns the superuser's URL for whichever member is the primary. It contains the password.
    pub fn format_url(&self) -> String {
        let hosts = self
            .members
            .each_ref()
            .map(|member| member.address.postgres.to_string());
        let parameters = "target_session_attrs=read-write&connect_timeout=2";
        format!("{}?{parameters}", self.format_hosts_url(&hosts.join(",")))
    }

    /// Returns the superuser's URL for one member, whatever its role.
    pub fn format_member_url(&self, member_index: usize) -> String {
        self.format_hosts_url(&self.members[member_index].address.postgres.to_string())
    }

    /// Waits until a primary accepts a connection.
    pub async fn wait_until_ready(&self, timeout: Duration) -> Result<()> {
        wait_for_connection(&self.format_url(), timeout).await
    }

    pub(super) fn format_hosts_url(&self, hosts: &str) -> String {
        format!(
            "postgresql://{USER_NAME}:{}@{hosts}/postgres",
            self.password
        )
    }
}

/// Returns a member's name in PostgreSQL.
pub(super) fn format_member_name(member_index: usize) -> String {
    format!("member_{member_index}")
}

fn generate_member(member_index: usize, address: MemberAddress) -> Result<MemberConfig> {
    let mut parameters = CertificateParams::new([address.postgres.ip().to_string()])?;
    parameters
        .distinguished_name
        .push(DnType::CommonName, format_member_name(member_index));
    parameters.extended_key_usages = vec![
        ExtendedKeyUsagePurpose::ServerAuth,
        ExtendedKeyUsagePurpose::ClientAuth,
    ];
    let key = KeyPair::generate()?;
    Ok(MemberConfig {
        address,
        certificate: parameters.self_signed(&key)?.pem(),
        private_key: key.serialize_pem(),
        generation: 0,
    })
}

fn check_addresses(addresses: &[MemberAddress]) -> Result<()> {
    let mut used_addresses = BTreeSet::new();
    for address in addresses.iter().flat_map(MemberAddress::list_addresses) {
        let is_reachable = !address.ip().is_unspecified() && address.port() != 0;
        if !is_reachable || !used_addresses.insert(address) {
            let reason = format!("{address} is not a specific address of exactly one member");
            return Err(PostgresError::InvalidConfig { reason });
        }
    }
    Ok(())
}
