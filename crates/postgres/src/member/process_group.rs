//! Programs whose own children must not outlive them, such as the WAL streamer of `pg_basebackup`.

use std::ffi::OsStr;
use std::process::{Command, ExitStatus, Stdio};

use rustix::process::{Pid, Signal, kill_process_group};
use tokio::io::AsyncReadExt;
use tokio::process::Child;

use crate::account::Account;
use crate::error::{IoContext, Result};
use crate::installation::check_output;

/// The parent-death signal is not inherited, so the group's leader forwards it as SIGKILL.
const LEADER_SCRIPT: &str = r#"trap 'kill -KILL 0' TERM; "$@" & wait $!"#;

/// A running process group, which is killed on drop and when this process exits.
pub(super) struct ProcessGroup {
    leader: Child,
}

impl ProcessGroup {
    /// Returns a command for [`Self::spawn`] or [`Self::run`].
    pub(super) fn create_command(account: &Account, program: impl AsRef<OsStr>) -> Command {
        let mut command = account.create_command("sh", "TERM");
        command.args(["-c", LEADER_SCRIPT, "sh"]).arg(program);
        command
    }

    pub(super) fn spawn(program: &str, command: Command) -> Result<Self> {
        let leader = tokio::process::Command::from(command)
            .spawn()
            .with_path("run", program)?;
        Ok(Self { leader })
    }

    /// Runs `command` to completion and returns its standard output.
    pub(super) async fn run(program: &str, mut command: Command) -> Result<String> {
        command.stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut group = Self::spawn(program, command)?;
        let (stdout, stderr) = tokio::join!(
            read_pipe(group.leader.stdout.take()),
            read_pipe(group.leader.stderr.take())
        );
        let status = group.wait().await;
        check_output(
            program,
            status.map(|status| std::process::Output {
                status,
                stdout,
                stderr,
            }),
        )
    }

    pub(super) async fn wait(&mut self) -> std::io::Result<ExitStatus> {
        self.leader.wait().await
    }
}

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        // The ID is unknown once the leader was reaped, so it cannot belong to another group.
        if let Some(pid) = self
            .leader
            .id()
            .and_then(|pid| Pid::from_raw(pid.cast_signed()))
        {
            let _ = kill_process_group(pid, Signal::KILL);
        }
    }
}

async fn read_pipe(pipe: Option<impl AsyncReadExt + Unpin>) -> Vec<u8> {
    let mut bytes = Vec::new();
    if let Some(mut pipe) = pipe {
        let _ = pipe.read_to_end(&mut bytes).await;
    }
    bytes
}
