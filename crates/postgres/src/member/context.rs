//! What every part of a member needs: its configuration, directory, programs and account.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::Command;

use parking_lot::Mutex;
use tokio_postgres::{Client, Config, NoTls};

use super::config::{
    MemberAddress, MemberConfig, MemberZones, ReplicationConfig, list_generations,
};
use super::process_group::ProcessGroup;
use super::proposal::list_peer_indexes;
use super::replacement::read_adopted_members;
use crate::account::Account;
use crate::election::{Generations, MEMBER_COUNT};
use crate::error::{IoContext, PostgresError, Result};
use crate::files::{LockedDirectory, create_private_directory, remove_path, stage_file};
pub(super) use crate::initdb::DATA_DIRECTORY;
use crate::installation::{find_postgres_directory, has_lz4_support};
use crate::integrity::GuardLibrary;
use crate::settings::USER_NAME;

/// Exists while the operator accepts this member's data as the database's.
pub(super) const SEED_MARKER: &str = "seed";
/// Exists once the member has had data, so that a missing data directory starts no new database.
pub(crate) const DATA_MARKER: &str = "has-had-data";
/// Holds the files below, which each start of the member writes again.
const RUN_DIRECTORY: &str = "run";
pub(super) const CERTIFICATE_FILE: &str = "run/member.crt";
pub(super) const KEY_FILE: &str = "run/member.key";
/// The certificates of all members.
pub(super) const MEMBERS_FILE: &str = "run/members.crt";
pub(super) const PASSWORD_FILE: &str = "run/password";
/// The password in libpq's format.
pub(super) const PASSFILE: &str = "run/passfile";
/// Overrides a database's or role's default of `serializable`, with which a standby refuses every query.
const SESSION_OPTIONS: &str = r"-c default_transaction_isolation=read\ committed";

pub(super) struct Context {
    /// Its members are those of the operator's file.
    pub(super) config: ReplicationConfig,
    /// The machines that this member has adopted since.
    members: Mutex<[MemberConfig; MEMBER_COUNT]>,
    pub(super) zones: MemberZones,
    pub(super) member_index: usize,
    pub(super) account: Account,
    pub(super) program_directory: PathBuf,
    pub(super) guard_library: GuardLibrary,
    directory: LockedDirectory,
}

impl Context {
    /// Locks `directory` and writes the member's credentials into it.
    pub(super) fn prepare(
        config: ReplicationConfig,
        member_index: usize,
        zones: MemberZones,
        directory: &Path,
    ) -> Result<Self> {
        let member = config.get_member(member_index)?.clone();
        let directory = LockedDirectory::open(directory)?;
        let mut members = config.members.clone();
        let adopted_members = read_adopted_members(&directory.path, &config);
        for (member, adopted) in members
            .iter_mut()
            .zip(adopted_members.into_iter().flatten())
        {
            if adopted.generation > member.generation {
                *member = adopted;
            }
        }
        if members[member_index].private_key.is_empty() {
            let address = members[member_index].address.postgres;
            return Err(PostgresError::ReplacedMember {
                member_index,
                address,
            });
        }
        let program_directory = find_postgres_directory(&directory.path.join(DATA_DIRECTORY))?;
        if !has_lz4_support(&program_directory) {
            return Err(PostgresError::MissingLz4(program_directory));
        }
        let account = Account::select(&program_directory, [directory.path.clone()])?;
        let context = Self {
            guard_library: GuardLibrary::prepare(&program_directory, &account)?,
            config,
            zones,
            members: Mutex::new(members.clone()),
            member_index,
            account,
            program_directory,
            directory,
        };
        remove_path(&context.get_path(RUN_DIRECTORY))?;
        create_private_directory(&context.get_path(RUN_DIRECTORY), &context.account)?;
        context.write_file(CERTIFICATE_FILE, &member.certificate)?;
        context.write_file(KEY_FILE, &member.private_key)?;
        context.set_members(members)?;
        context.write_file(PASSWORD_FILE, &context.config.password)?;
        context.write_file(PASSFILE, &format!("*:*:*:*:{}\n", context.config.password))?;
        Ok(context)
    }

    /// Returns whether the member's files were removed, or its data needs other programs.
    pub(super) fn is_outdated(&self, has_new_data: bool) -> bool {
        let needs_other_programs = || {
            find_postgres_directory(&self.get_path(DATA_DIRECTORY))
                .is_ok_and(|directory| directory != self.program_directory)
        };
        !self.get_path(MEMBERS_FILE).exists() || (has_new_data && needs_other_programs())
    }

    pub(super) fn get_path(&self, relative_path: &str) -> PathBuf {
        self.directory.path.join(relative_path)
    }

    /// Returns the path as text, for a configuration file or an argument.
    pub(super) fn format_path(&self, relative_path: &str) -> String {
        self.get_path(relative_path).display().to_string()
    }

    /// Atomically replaces a file that need not survive a power loss.
    pub(super) fn write_file(&self, relative_path: &str, contents: &str) -> Result<()> {
        let path = self.get_path(relative_path);
        let file = stage_file(
            &self.get_path(RUN_DIRECTORY),
            &path,
            contents.as_bytes(),
            &self.account,
        )?;
        file.persist(&path).map(drop).with_path("replace", &path)
    }

    pub(super) fn get_address(&self, member_index: usize) -> MemberAddress {
        self.members.lock()[member_index].address
    }

    pub(super) fn get_members(&self) -> [MemberConfig; MEMBER_COUNT] {
        self.members.lock().clone()
    }

    pub(super) fn get_generations(&self) -> Generations {
        list_generations(&self.members.lock())
    }

    pub(super) fn set_members(&self, members: [MemberConfig; MEMBER_COUNT]) -> Result<()> {
        let certificates = members.each_ref().map(|member| member.certificate.as_str());
        self.write_file(MEMBERS_FILE, &certificates.concat())?;
        *self.members.lock() = members;
        Ok(())
    }

    pub(super) fn list_peer_indexes(&self) -> [usize; MEMBER_COUNT - 1] {
        list_peer_indexes(self.member_index)
    }

    /// Opens a superuser's session on the server of the member `server_index`.
    pub(super) async fn connect_member(
        &self,
        server_index: usize,
    ) -> std::result::Result<Client, tokio_postgres::Error> {
        let address = self.get_address(server_index).postgres.to_string();
        let mut config: Config = self.config.format_hosts_url(&address).parse()?;
        let (client, connection) = config.options(SESSION_OPTIONS).connect(NoTls).await?;
        tokio::spawn(connection);
        Ok(client)
    }

    /// Returns a command for a [`ProcessGroup`].
    pub(super) fn create_command(&self, program: impl AsRef<OsStr>) -> Command {
        ProcessGroup::create_command(&self.account, program)
    }

    /// Returns a command for a PostgreSQL client that connects to the member `server_index`.
    pub(super) fn create_client_command(&self, program_name: &str, server_index: usize) -> Command {
        let mut command = self.create_command(self.program_directory.join(program_name));
        command.envs(self.list_client_variables(server_index));
        command
    }

    /// Returns the environment with which libpq connects to the member `server_index`.
    pub(super) fn list_client_variables(&self, server_index: usize) -> Vec<(&str, String)> {
        let address = self.get_address(server_index).postgres;
        vec![
            ("PGHOST", address.ip().to_string()),
            ("PGPORT", address.port().to_string()),
            ("PGUSER", USER_NAME.to_owned()),
            ("PGPASSWORD", self.config.password.clone()),
            ("PGDATABASE", "postgres".to_owned()),
            ("PGSSLMODE", "verify-ca".to_owned()),
            ("PGSSLROOTCERT", self.format_path(MEMBERS_FILE)),
            ("PGSSLCERT", self.format_path(CERTIFICATE_FILE)),
            ("PGSSLKEY", self.format_path(KEY_FILE)),
            ("PGCONNECT_TIMEOUT", "5".to_owned()),
            ("PGOPTIONS", SESSION_OPTIONS.to_owned()),
        ]
    }
}
