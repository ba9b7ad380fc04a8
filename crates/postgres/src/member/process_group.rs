//! Programs whose own children must not outlive them, such as the WAL streamer of `pg_basebackup`.

use std::ffi::OsStr;
use std::process::{Command, ExitStatus, Stdio};

use rustix::process::{Pid, Signal, kill_process_group};
use tokio::io::AsyncReadExt;
use tokio::process::Child;

use crate::account::Account;
use crate::error::{IoContext, Result};
use crate::installation::check_output;

/// The parent-death signal is not inherited, so the group's leader forwards it as SIGKILL. If the
/// group is stopped when its parent exits, the kernel's SIGHUP is delivered before that signal.
const LEADER_SCRIPT: &str = r#"trap 'kill -KILL 0' TERM HUP; "$@" & wait $!"#;

/// A running process group, which is killed on drop and when this process exits.
pub(super) struct ProcessGroup {
    leader: Child,
}

impl ProcessGroup {
    /// Returns a command for [`Self::run_command`].
    pub(super) fn create_command(account: &Account, program: impl AsRef<OsStr>) -> Command {
        let mut command = account.create_command("sh", "TERM");
        command.args(["-c", LEADER_SCRIPT, "sh"]).arg(program);
        command
    }

    fn spawn(program: &str, command: Command) -> Result<Self> {
        let leader = tokio::process::Command::from(command)
            .spawn()
            .with_path("run", program)?;
        Ok(Self { leader })
    }

    /// Runs `command` to completion and returns its standard output.
    pub(super) async fn run_command(program: &str, mut command: Command) -> Result<String> {
        command.stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut group = Self::spawn(program, command)?;
        let (stdout, stderr) = tokio::join!(
            read_pipe(group.leader.stdout.take()),
            read_pipe(group.leader.stderr.take())
        );
        let status = group.wait_for_exit().await;
        check_output(
            program,
            status.map(|status| std::process::Output {
                status,
                stdout,
                stderr,
            }),
        )
    }

    async fn wait_for_exit(&mut self) -> std::io::Result<ExitStatus> {
        let group_id = self.get_group_id();
        let status = self.leader.wait().await;
        // A leader that got SIGKILL has left its program running. The kernel does not reuse the ID
        // while the group has a member.
        kill_group(group_id);
        status
    }

    /// Returns `None` once the leader was reaped, so the ID cannot belong to another group.
    fn get_group_id(&self) -> Option<Pid> {
        Pid::from_raw(self.leader.id()?.cast_signed())
    }
}

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        kill_group(self.get_group_id());
    }
}

fn kill_group(group_id: Option<Pid>) {
    if let Some(group_id) = group_id {
        let _ = kill_process_group(group_id, Signal::KILL);
    }
}

async fn read_pipe(pipe: Option<impl AsyncReadExt + Unpin>) -> Vec<u8> {
    let mut bytes = Vec::new();
    if let Some(mut pipe) = pipe {
        let _ = pipe.read_to_end(&mut bytes).await;
    }
    bytes
}
