//! Asks a standby how far it has flushed, which bounds what it has acknowledged.
//!
//! A replayed lock on a system catalog can block every login and every SQL statement. An open physical
//! replication session reads no catalog, so it is opened long before an election needs it.

use std::process::Stdio;

use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};

use crate::election::WalEnd;
use crate::error::{IoContext, Result};
use crate::member::context::Context;
use crate::member::timeline::parse_lsn;

/// A `psql` process, because `tokio_postgres` opens no replication connection.
pub(super) struct ReplicationSession {
    child: Child,
    lines: Lines<BufReader<ChildStdout>>,
    /// The number of commands whose responses have not been read.
    pending_count: usize,
}

impl ReplicationSession {
    pub(super) fn open(context: &Context) -> Result<Self> {
        let program = context.program_directory.join("psql");
        let mut child = Command::from(context.account.create_command(program, "KILL"))
            .envs(context.list_client_variables(context.member_index))
            .args(["-XAtw", "--set=ON_ERROR_STOP=1", "replication=true"])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .with_path("run", "psql")?;
        let lines = BufReader::new(child.stdout.take().expect("a pipe")).lines();
        Ok(Self {
            child,
            lines,
            pending_count: 0,
        })
    }

    pub(super) fn has_exited(&mut self) -> bool {
        !matches!(self.child.try_wait(), Ok(None))
    }

    /// Returns the timeline that the server replays, and how far it has flushed or replayed that
    /// timeline at some time during this call. The future may be dropped.
    pub(super) async fn query_flushed_end(&mut self) -> Option<WalEnd> {
        let input = self.child.stdin.as_mut()?;
        input.write_all(b"IDENTIFY_SYSTEM;\n").await.ok()?;
        self.pending_count += 1;
        let mut line = String::new();
        while self.pending_count > 0 {
            line = self.lines.next_line().await.ok()??;
            self.pending_count -= 1;
        }
        let mut fields = line.split('|').skip(1);
        Some(WalEnd {
            timeline: fields.next()?.parse().ok()?,
            lsn: parse_lsn(fields.next()?)?,
        })
    }
}
