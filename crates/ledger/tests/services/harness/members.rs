//! PostgreSQL servers with streaming replication and no manager: the test decides who is promoted.

use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use clonesafe_postgres::{PrivateServer, ServerSize};
use clonesafe_transport::ReservedPort;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use super::{Sql, TIMEOUT, wait_until};

pub struct Member {
    server: PrivateServer,
    postmaster: Option<Child>,
    port: ReservedPort,
    directory: TempDir,
}

fn copy_directory(source: PathBuf, destination: PathBuf) {
    let mut command = Command::new("cp");
    assert!(
        command
            .arg("-aT")
            .args([source, destination])
            .status()
            .unwrap()
            .success()
    );
}

impl Member {
    /// Returns a stopped server, with a copy of the disk of `source` if there is one.
    pub fn prepare_directory(source: Option<&Member>) -> Self {
        Self::prepare_server(TempDir::new().unwrap(), source)
    }

    /// Returns a stopped server whose crash recovery takes a time that does not depend on a shared disk.
    pub fn prepare_in_memory() -> Self {
        Self::prepare_server(TempDir::new_in("/dev/shm").unwrap(), None)
    }

    fn prepare_server(directory: TempDir, source: Option<&Member>) -> Self {
        let port = ReservedPort::pick().unwrap();
        let path = directory.path().join("postgres");
        if let Some(source) = source {
            copy_directory(source.directory.path().join("postgres"), path.clone());
        }
        Self {
            server: PrivateServer::prepare(&path, port.get_address().port(), ServerSize::Small)
                .unwrap(),
            postmaster: None,
            port,
            directory,
        }
    }

    fn get_data_path(&self) -> PathBuf {
        self.directory.path().join("postgres/data")
    }

    pub fn get_address(&self) -> String {
        self.port.get_address().to_string()
    }

    pub fn get_url(&self) -> &str {
        self.server.get_url()
    }

    pub async fn start_server(&mut self) -> Sql {
        let mut command = self.server.create_command().unwrap();
        self.postmaster = Some(command.stderr(Stdio::null()).spawn().unwrap());
        self.server.wait_until_ready(TIMEOUT).await.unwrap();
        Sql::open_connection(self.get_url()).await
    }

    /// Ends the server without a checkpoint.
    pub fn kill_server(&mut self) {
        self.end_server(Signal::QUIT);
    }

    /// Ends the server so that its next start needs no crash recovery. That synchronizes every file
    /// of the data directory, which on a busy disk takes longer than a call to a service may wait.
    pub fn shut_down_server(&mut self) {
        self.end_server(Signal::INT);
    }

    fn end_server(&mut self, signal: Signal) {
        if let Some(mut postmaster) = self.postmaster.take() {
            kill_process(Pid::from_child(&postmaster), signal).unwrap();
            postmaster.wait().unwrap();
        }
    }

    /// Replaces the data of this stopped server with that of the stopped `source`.
    pub fn replace_disk(&self, source: &Member) {
        std::fs::remove_dir_all(self.get_data_path()).unwrap();
        copy_directory(source.get_data_path(), self.get_data_path());
    }

    fn write_settings(&self, settings: &str) {
        std::fs::write(self.get_data_path().join("postgresql.auto.conf"), settings).unwrap();
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        self.kill_server();
    }
}

/// A chain of three. Promoting `standby` takes away the primary's only synchronous standby, and
/// makes `second_standby` the synchronous standby of the new primary.
pub struct Members {
    pub primary: Member,
    pub standby: Member,
    pub second_standby: Member,
}

impl Members {
    /// Returns the members and a session on the primary.
    pub async fn start_servers(extra_settings: &str) -> (Self, Sql) {
        let settings = format!(
            "synchronous_standby_names = 'ANY 1 (*)'
            wal_retrieve_retry_interval = 100ms
            wal_keep_size = 256MB
            {extra_settings}\n"
        );
        let mut primary = Member::prepare_directory(None);
        primary.write_settings(&settings);
        let prepare_standby = |upstream: &Member| {
            let member = Member::prepare_directory(Some(upstream));
            member.write_settings(&format!(
                "{settings}primary_conninfo = '{}'",
                upstream.get_url()
            ));
            std::fs::write(member.get_data_path().join("standby.signal"), "").unwrap();
            member
        };
        let mut standby = prepare_standby(&primary);
        let mut second_standby = prepare_standby(&standby);
        let sql = primary.start_server().await;
        tokio::join!(standby.start_server(), second_standby.start_server());
        (
            Self {
                primary,
                standby,
                second_standby,
            },
            sql,
        )
    }

    /// Returns a URL that lists every member, with the primary last.
    pub fn get_url(&self) -> String {
        let addresses =
            [&self.second_standby, &self.standby, &self.primary].map(Member::get_address);
        self.primary
            .get_url()
            .replace(&addresses[2], &addresses.join(","))
    }

    /// Promotes the running standby, and returns a session on it.
    pub async fn promote_standby(&self) -> Sql {
        let sql = Sql::open_connection(self.standby.get_url()).await;
        sql.execute_script("SELECT pg_promote(wait => false)").await;
        wait_until("the standby is promoted", async || {
            sql.count_rows("pg_is_in_recovery() WHERE pg_is_in_recovery")
                .await
                == 0
        })
        .await;
        sql
    }

    /// Loses the primary, and with it everything that the stopped standby has not received.
    pub async fn fail_over_to_stopped_standby(&mut self) -> Sql {
        self.primary.kill_server();
        self.standby.start_server().await;
        self.promote_standby().await
    }
}
