//! Turns a base backup or a copy of a data directory into data on which a server may start.
//!
//! The data is pending from the start of [`RestoreServer`] until its caller has accepted the data's end.
//! No other server of this crate starts on pending data, so an interruption at any step leaves a refusal.

mod archive;
pub(crate) mod file_hashes;
pub(crate) mod links;
pub(crate) mod manifest;
pub(crate) mod origin;
pub(crate) mod settings;

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use clonesafe_page_guard::Store;
use clonesafe_page_guard::preload::trial_links::TABLESPACE_DIRECTORY;
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Child;

use self::file_hashes::{
    clear_file_hashes, has_file_hashes, record_file_hashes, verify_file_hashes,
};
use self::manifest::verify_base_backup;
use self::origin::{PENDING_FILE, bind_data, check_start_files, has_own_binding};
use self::settings::{
    RECOVERY_SETTINGS, RECOVERY_SIGNAL, append_setting, disable_archiving, has_recovery_signal,
    has_setting, is_base_backup, remove_settings,
};
use crate::account::Account;
use crate::error::{IoContext, PostgresError, Result};
use crate::files::{
    LockedDirectory, create_private_directory, remove_path, sync_parent, write_private_file,
};
use crate::initdb::DATA_DIRECTORY;
use crate::installation::{find_postgres_directory, has_lz4_support};
use crate::integrity::{
    GuardLibrary, LOSS_ACCEPTANCE_FILE, find_lost_page, has_single_server_maps, has_valid_maps,
};
use crate::member::control_data::{ControlData, inspect_control_file};
use crate::member::reverted_control::repair_control_state;
use crate::member::start_restored_history;
use crate::orphans::kill_server_processes;
use crate::readiness::wait_for_connection;
use crate::settings::{MAX_CONNECTIONS, ServerSize, USER_NAME, build_settings, format_settings};

/// Has the server's settings and socket. Only the database account can enter it.
const RUN_DIRECTORY: &str = "restore-run";
/// The content of [`PENDING_FILE`] from the start of an archive recovery until its final checkpoint.
const RECOVERING_STATE: &str = "recovering";
const NO_ARCHIVE_COMMAND: &str = "false";
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

/// The locked directory of a server that is stopped.
struct RestoredData {
    directory: LockedDirectory,
    program_directory: PathBuf,
    account: Account,
}

/// A server on restored data that only this process can reach, and that archives nothing.
pub struct RestoreServer {
    data: RestoredData,
    postmaster: Child,
    /// A socket's path has at most 107 bytes, so the URL names this descriptor.
    run_directory: File,
}

impl RestoreServer {
    /// Checks the data in `directory` against its manifest, and replays all WAL that it can find. That
    /// includes the WAL archive, if the data has `recovery.signal`.
    ///
    /// The server exits when the calling thread does.
    pub async fn recover_data(directory: &Path) -> Result<Self> {
        Self::start_recovery(directory, None).await
    }

    /// Like [`Self::recover_data`], but a tablespace that the WAL creates outside `root` is put into `directory`.
    pub async fn recover_trial(directory: &Path, root: &Path) -> Result<Self> {
        Self::start_recovery(directory, Some(root)).await
    }

    async fn start_recovery(directory: &Path, trial_root: Option<&Path>) -> Result<Self> {
        let data = RestoredData::open_directory(directory)?;
        let prepare_library = |_| GuardLibrary::prepare(&data.program_directory, &data.account);
        let library = trial_root.map(prepare_library).transpose()?;
        let timeline = data.prepare_recovery()?;
        clear_file_hashes(&data.get_path(DATA_DIRECTORY), &data.account)?;
        let mut command = data.create_server_command()?;
        if let Some((library, root)) = library.zip(trial_root) {
            create_private_directory(&data.get_path(TABLESPACE_DIRECTORY), &data.account)?;
            sync_parent(&data.get_path(TABLESPACE_DIRECTORY))?;
            library.confine_tablespaces(&mut command, root)?;
        }
        let mut command = tokio::process::Command::from(command);
        command.args(timeline.map(|timeline| format!("--recovery_target_timeline={timeline}")));
        let run_path = data.get_path(RUN_DIRECTORY);
        let mut server = Self {
            run_directory: File::open(&run_path).with_path("open", &run_path)?,
            postmaster: command.spawn().with_path("run", "postgres")?,
            data,
        };
        let url = server.format_url();
        // The replay of a WAL archive can take any time.
        let recovery = async {
            while let Err(error) = wait_for_connection(&url, PROGRESS_INTERVAL).await {
                tracing::info!(%error, "waiting for the end of the recovery");
            }
        };
        tokio::select! {
            () = recovery => {}
            status = server.postmaster.wait() => {
                return Err(PostgresError::ServerExited(status.with_path("wait for", "postgres")?));
            }
        }
        server.data.write_file(PENDING_FILE, "")?;
        Ok(server)
    }

    /// Returns the superuser's connection string, which is valid only in this process.
    pub fn format_url(&self) -> String {
        let descriptor = self.run_directory.as_raw_fd();
        format!("host=/proc/self/fd/{descriptor} user={USER_NAME} dbname=postgres")
    }

    /// Stops the server. The data stays pending.
    pub async fn stop_server(&mut self) -> Result<()> {
        if let Some(pid) = (self.postmaster.id()).and_then(|id| Pid::from_raw(id.cast_signed())) {
            kill_process(pid, Signal::INT).with_path("stop", "postgres")?;
        }
        let status = self.postmaster.wait().await;
        let status = status.with_path("wait for", "postgres")?;
        if !status.success() {
            return Err(PostgresError::ServerExited(status));
        }
        remove_path(&self.data.get_path(RUN_DIRECTORY))
    }

    /// Stops the server, and lets a single server or, if `is_member`, a member start on the data. Empty
    /// members then copy it, and members with the earlier history are ignored.
    pub async fn accept_data(mut self, is_member: bool) -> Result<()> {
        self.stop_server().await?;
        let (directory, account) = (&self.data.directory.path, &self.data.account);
        // A member would stop its replay at the target, and the next backup would inherit the settings.
        remove_settings(directory, account, &RECOVERY_SETTINGS)?;
        disable_archiving(directory, account)?;
        // A later copy must not inherit the consent.
        remove_path(&directory.join(DATA_DIRECTORY).join(LOSS_ACCEPTANCE_FILE))?;
        if is_member {
            start_restored_history(directory, account)?;
        }
        bind_data(&directory.join(DATA_DIRECTORY), account)?;
        record_file_hashes(&directory.join(DATA_DIRECTORY), account)?;
        remove_path(&directory.join(PENDING_FILE))?;
        sync_parent(&directory.join(PENDING_FILE))
    }
}

impl RestoredData {
    fn open_directory(path: &Path) -> Result<Self> {
        let directory = LockedDirectory::open(path)?;
        let program_directory = find_postgres_directory(&directory.path.join(DATA_DIRECTORY))?;
        Ok(Self {
            account: Account::select(&program_directory, [directory.path.clone()])?,
            program_directory,
            directory,
        })
    }

    /// Makes the data pending. Returns the value for `recovery_target_timeline`, if the server needs one.
    fn prepare_recovery(&self) -> Result<Option<u32>> {
        let directory = &self.directory.path;
        kill_server_processes(&self.get_path(DATA_DIRECTORY))?;
        verify_base_backup(directory)?;
        check_start_files(&self.get_path(DATA_DIRECTORY))?;
        self.verify_pages()?;
        let standby_path = self.get_path("data/standby.signal");
        if !has_recovery_signal(directory) {
            self.check_absent_signal()?;
            self.write_file(PENDING_FILE, "")?;
            if !standby_path.exists() {
                repair_control_state(&self.get_path(DATA_DIRECTORY), &self.read_control_data()?)?;
                return Ok(None);
            }
            // Unlike crash recovery, archive recovery follows a standby's WAL to a later timeline.
            let setting = format!("restore_command = '{NO_ARCHIVE_COMMAND}'");
            append_setting(directory, &self.account, &setting)?;
            self.write_file(RECOVERY_SIGNAL, "")?;
        }
        let timeline = self.inspect_archive()?;
        self.write_file(PENDING_FILE, RECOVERING_STATE)?;
        // With this file, the recovery would never end.
        remove_path(&standby_path).map(|()| timeline)
    }

    /// Refuses a copy that contradicts its page maps or its files' hashes, or has neither. This server does
    /// not load the page guard, so its start invalidates the maps.
    fn verify_pages(&self) -> Result<()> {
        let control_data = self.read_control_data()?;
        let store = Store::new(self.get_path(DATA_DIRECTORY), control_data.has_checksums);
        let directory = &self.directory.path;
        // A base backup has a manifest. Without hashes, pending data has passed this check, and bound data is no copy.
        // A single server's maps do not show that it was stopped during the copy.
        if (!has_valid_maps(&store)? || has_single_server_maps(&store))
            && !is_base_backup(directory)
            && (has_file_hashes(&store.data_directory)
                || !(directory.join(PENDING_FILE).exists()
                    || has_own_binding(&store.data_directory)?))
        {
            verify_file_hashes(&store.data_directory)?;
        }
        match find_lost_page(&store, &self.account, control_data.redo_lsn)? {
            None => Ok(()),
            Some(cause) => Err(PostgresError::DamagedCopy {
                marker_path: store.data_directory.join(LOSS_ACCEPTANCE_FILE),
                cause,
            }),
        }
    }

    fn read_control_data(&self) -> Result<ControlData> {
        inspect_control_file(
            &self.account,
            &self.program_directory,
            &self.get_path(DATA_DIRECTORY),
        )
    }

    /// Refuses data without `recovery.signal` that was meant to replay an archive.
    fn check_absent_signal(&self) -> Result<()> {
        let cause = match fs::read_to_string(self.get_path(PENDING_FILE)) {
            // PostgreSQL removes the signal before that checkpoint, and its next start ignores the archive.
            Ok(state) if state == RECOVERING_STATE => {
                "the recovery was interrupted before its final checkpoint; start again from the backup"
            }
            Err(_) if has_setting(&self.directory.path, &RECOVERY_SETTINGS)? => {
                "postgresql.auto.conf has restore_command or a recovery target, but the data has no \
                 recovery.signal; create that file, or remove those settings"
            }
            _ => return Ok(()),
        };
        Err(PostgresError::IncompleteRecovery(cause.to_owned()))
    }

    /// The data's own `postgresql.conf` can have the paths of another machine, so it is not used.
    fn create_server_command(&self) -> Result<Command> {
        remove_path(&self.get_path(RUN_DIRECTORY))?;
        create_private_directory(&self.get_path(RUN_DIRECTORY), &self.account)?;
        let mut command = self.create_command("postgres");
        let has_lz4 = has_lz4_support(&self.program_directory);
        for (option, content) in [
            (
                "config_file",
                &*format_settings(&build_settings(ServerSize::Small, has_lz4)),
            ),
            ("hba_file", "local all all trust\n"),
            ("ident_file", ""),
        ] {
            let name = format!("{RUN_DIRECTORY}/{option}");
            self.write_file(&name, content)?;
            command.arg(format!("--{option}={}", self.get_path(&name).display()));
        }
        // These override `postgresql.auto.conf`.
        command.args([
            "--hot_standby=off",
            "--recovery_target_action=promote",
            "--archive_mode=off",
            "--archive_cleanup_command=",
            "--synchronous_standby_names=",
            "--ssl=off",
            "--listen_addresses=",
            "--port=5432",
            &format!("--unix_socket_directories=../{RUN_DIRECTORY}"),
            // A member has this value, and cannot follow a server with a higher one.
            &format!("--max_connections={MAX_CONNECTIONS}"),
        ]);
        Ok(command)
    }

    fn create_command(&self, program: &str) -> Command {
        let program = self.program_directory.join(program);
        let mut command = self.account.create_command(program, "QUIT");
        command.arg("-D").arg(self.get_path(DATA_DIRECTORY));
        command
    }

    fn get_path(&self, relative_path: &str) -> PathBuf {
        self.directory.path.join(relative_path)
    }

    fn write_file(&self, relative_path: &str, content: &str) -> Result<()> {
        write_private_file(&self.get_path(relative_path), content, &self.account)
    }
}
