//! A single server that listens on loopback and belongs to one local cluster.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use clonesafe_page_guard::Store;

use crate::account::Account;
use crate::error::{IoContext, PostgresError, Result};
use crate::files::{self, LockedDirectory};
use crate::initdb::{
    DATA_DIRECTORY, SMALL_WAL_SEGMENT_MIB, STAGING_DIRECTORY, create_initdb_command,
};
use crate::installation::{find_postgres_directory, has_lz4_support, run_program};
use crate::integrity::{GuardLibrary, LOSS_ACCEPTANCE_FILE, load_maps};
use crate::member::control_data::{ControlData, inspect_control_file};
use crate::member::reverted_control::repair_control_state;
use crate::orphans::{escalate_shutdown, kill_server_processes};
use crate::readiness::wait_for_connection;
use crate::restore::file_hashes::{has_file_hashes, record_file_hashes, verify_file_hashes};
use crate::restore::origin::{bind_data, check_data_origin};
use crate::settings::{ServerSize, USER_NAME, build_settings, format_settings};
use crate::writeback::TableWriteback;

const PASSWORD_FILE: &str = "password";
const SETTINGS_FILE: &str = "postgresql.conf";

/// An initialized server directory, locked while this value exists. The caller supervises the
/// postmaster; SIGINT stops it cleanly without waiting for clients.
pub struct PrivateServer {
    directory: LockedDirectory,
    program_directory: PathBuf,
    account: Account,
    url: String,
    /// `None` for a disposable server.
    guard_library: Option<GuardLibrary>,
    _writeback: TableWriteback,
}

impl PrivateServer {
    /// Initializes `directory` unless that was completed before, and writes the settings.
    ///
    /// Blocks for about a second on first use. It can be repeated after a crash at any step.
    pub fn prepare(directory: &Path, port: u16, size: ServerSize) -> Result<Self> {
        let directory = LockedDirectory::open(directory)?;
        let data_directory = directory.path.join(DATA_DIRECTORY);
        let program_directory = find_postgres_directory(&data_directory)?;
        let account = Account::select(&program_directory, [directory.path.clone()])?;
        if !data_directory.exists() {
            initialize_data(&directory.path, &program_directory, &account)?;
        }

        let mut settings = build_settings(size, has_lz4_support(&program_directory));
        settings.insert("listen_addresses", "127.0.0.1".to_owned());
        settings.insert("port", port.to_string());
        let settings_path = directory.path.join(SETTINGS_FILE);
        files::write_private_file(&settings_path, format_settings(&settings), &account)?;

        let password_path = directory.path.join(PASSWORD_FILE);
        let password = fs::read_to_string(&password_path).with_path("read", &password_path)?;
        Ok(Self {
            directory,
            program_directory,
            account,
            guard_library: None,
            _writeback: TableWriteback::spawn(&data_directory),
            url: format!("postgresql://{USER_NAME}:{password}@127.0.0.1:{port}/postgres"),
        })
    }

    /// Kills the remaining processes of the previous postmaster and returns the command for the
    /// next one. Call it before each start.
    ///
    /// The spawned PID is the postmaster's, and it logs to standard error. It shuts down when the
    /// spawning *thread* exits, so do not spawn it from a thread of a blocking pool.
    pub fn create_command(&self) -> Result<Command> {
        self.kill_remaining_processes()?;
        let program = self.program_directory.join("postgres");
        let mut command = self.account.create_command(program, "QUIT");
        command
            .arg("-D")
            .arg(self.directory.path.join(DATA_DIRECTORY));
        let settings_path = self.directory.path.join(SETTINGS_FILE);
        command.arg(format!("--config-file={}", settings_path.display()));
        if let Some(library) = &self.guard_library {
            // After a crash, only the next call can tell damage from a page that replay restores.
            command.arg("--restart_after_crash=off");
            library.guard_server(&mut command, &self.load_page_maps()?);
        }
        Ok(command)
    }

    /// Kills the backends that outlive a postmaster which was killed.
    pub fn kill_remaining_processes(&self) -> Result<()> {
        kill_server_processes(&self.directory.path.join(DATA_DIRECTORY))
    }

    /// Ends the backends of a stopped server, and records its files, against which a copy is checked.
    pub fn finish_shutdown(&self) -> Result<()> {
        self.kill_remaining_processes()?;
        record_file_hashes(&self.directory.path.join(DATA_DIRECTORY), &self.account)
    }

    /// Returns the superuser's connection URL, which contains the password.
    pub fn get_url(&self) -> &str {
        &self.url
    }

    /// Waits until the server accepts a connection.
    pub async fn wait_until_ready(&self, timeout: Duration) -> Result<()> {
        wait_for_connection(&self.url, timeout).await
    }

    /// Refuses a backup, a copy or damaged data, and makes later copies of the data recognizable. Each later
    /// server runs under the page guard, and does not start on data that it has found damaged.
    pub fn protect_data(&mut self) -> Result<()> {
        check_data_origin(&self.directory.path)?;
        self.kill_remaining_processes()?;
        let data_directory = self.directory.path.join(DATA_DIRECTORY);
        // The hashes are no evidence if another server has run since, or if replay has to repair unsynced files.
        if has_file_hashes(&data_directory)
            && self.read_control_data()?.is_shut_down
            && let Err(PostgresError::DamagedCopy { marker_path, cause }) =
                verify_file_hashes(&data_directory)
        {
            return Err(PostgresError::DamagedData { marker_path, cause });
        }
        self.guard_library = Some(GuardLibrary::prepare(
            &self.program_directory,
            &self.account,
        )?);
        // This consumes the operator's consent, which a later copy must not inherit.
        self.load_page_maps()?;
        bind_data(&data_directory, &self.account)
    }

    /// Returns the store for the next server. No server may be running.
    fn load_page_maps(&self) -> Result<Store> {
        let data_directory = self.directory.path.join(DATA_DIRECTORY);
        let control_data = self.read_control_data()?;
        repair_control_state(&data_directory, &control_data)?;
        let store = Store::new(data_directory, control_data.has_checksums);
        match load_maps(store, &self.account, control_data.redo_lsn)? {
            (store, None) => Ok(store),
            (store, Some(cause)) => {
                let marker_path = store.data_directory.join(LOSS_ACCEPTANCE_FILE);
                Err(PostgresError::DamagedData { marker_path, cause })
            }
        }
    }

    fn read_control_data(&self) -> Result<ControlData> {
        let data_directory = self.directory.path.join(DATA_DIRECTORY);
        inspect_control_file(&self.account, &self.program_directory, &data_directory)
    }

    /// Makes a server that is shutting down end its clients' connections, so that it can be restarted.
    pub fn escalate_shutdown(&self) {
        escalate_shutdown(&self.directory.path.join(DATA_DIRECTORY));
    }
}

/// Runs `initdb` in a staging directory, so that the data directory is either complete or absent.
fn initialize_data(directory: &Path, program_directory: &Path, account: &Account) -> Result<()> {
    let staging_directory = directory.join(STAGING_DIRECTORY);
    let password_path = directory.join(PASSWORD_FILE);
    // A password without a staging directory belongs to a database that was completed.
    if password_path.exists() && !staging_directory.exists() {
        return Err(PostgresError::UnrecognizedData {
            path: directory.to_owned(),
            reason: "it has a database's password, but no subdirectory `data`; put that back or restore a backup",
        });
    }
    kill_server_processes(&staging_directory)?;
    files::remove_path(&password_path)?;
    files::remove_path(&staging_directory)?;
    files::create_private_directory(&staging_directory, account)?;
    files::write_private_file(&password_path, &files::generate_secret()?, account)?;

    let mut command = create_initdb_command(
        account,
        program_directory,
        &password_path,
        SMALL_WAL_SEGMENT_MIB,
    );
    command.arg(&staging_directory);
    run_program("initdb", &mut command)?;
    files::replace_directory(&staging_directory, &directory.join(DATA_DIRECTORY))
}
