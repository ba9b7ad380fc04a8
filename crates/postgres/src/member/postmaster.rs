//! Starts and stops a member's server. It always starts as a standby.

use std::fs;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use clonesafe_faults::is_injected;
use clonesafe_page_guard::Store;
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};

use super::config::format_member_name;
use super::context::{CERTIFICATE_FILE, Context, DATA_DIRECTORY, KEY_FILE};
use super::fence;
use super::limits::list_raised_limits;
use super::timeline::trim_history_files;
use super::wal_retention::RETENTION_FILE;
use crate::election::{Generations, Incarnation};
use crate::error::{IoContext, Result};
use crate::restore::settings::remove_settings;
use crate::settings::build_settings;
use crate::writeback::TableWriteback;

const HBA_FILE: &str = "data/pg_hba.conf";
/// Has the members' addresses and zones.
pub(super) const MEMBER_SETTINGS_FILE: &str = "run/members.conf";
const PROMOTION_FILE: &str = "data/promote";
pub(super) const SETTINGS_FILE: &str = "data/postgresql.conf";
/// Prefixes of the settings in a backup or from `ALTER SYSTEM` that would name another upstream or a
/// missing slot, end the recovery without an election, or override the agent's retention or its list of certificates.
const RESERVED_SETTINGS: [&str; 5] = [
    "ssl_ca_file",
    "primary_",
    "promote_trigger_file",
    "recovery_target",
    "wal_keep_size",
];
const HBA_RULES: &str = "host all all all scram-sha-256\nhostssl replication all all scram-sha-256";

const REPLICATION_SETTINGS: [(&str, &str); 12] = [
    // A start silently aborts a prepared transaction whose file in `pg_twophase` is missing.
    ("max_prepared_transactions", "0"),
    ("ssl", "on"),
    // A standby flushes WAL without verifying it, so a record that the primary's disk has damaged would
    // be acknowledged, and then be unreadable on all three members.
    ("synchronous_commit", "remote_apply"),
    ("wal_log_hints", "on"),
    // A member recycles no segment until it has `wal_keep_size`. Filling each new one with zeros
    // would stall commits twice, on the primary and on a standby. See journal/decisions/commit-tail.md.
    ("wal_init_zero", "off"),
    // WAL from an archive would bypass the fence, and could be of a timeline above the member's term.
    ("restore_command", ""),
    // After a crash the server must return as a standby, like after any other restart.
    ("restart_after_crash", "off"),
    // A standby connects to a new primary within this time.
    ("wal_retrieve_retry_interval", "200ms"),
    ("wal_receiver_timeout", "10s"),
    ("wal_sender_timeout", "10s"),
    // Commits wait for replay, so a query on a standby must not delay that.
    ("max_standby_streaming_delay", "500ms"),
    // The agent reads the titles of the startup process and the WAL receiver.
    ("update_process_title", "on"),
];

pub(super) struct Postmaster {
    child: Child,
    pid: Option<Pid>,
    pub(super) has_raised_limits: bool,
    _writeback: TableWriteback,
}

impl Postmaster {
    /// Starts a standby that cannot stream. No earlier server may be running.
    /// Unless `is_hot_standby`, it has its configured limits, and accepts connections only as a primary.
    pub(super) async fn start(
        context: &Context,
        store: &Store,
        is_hot_standby: bool,
        incarnation: Incarnation,
    ) -> Result<Self> {
        fence::allow_upstream(context, None)?;
        trim_history_files(context)?;
        write_hba_rules(context)?;
        // Copied data has the source's `primary_conninfo`, which names the source's fence.
        write_settings(context, "")?;
        context.write_file("data/standby.signal", "")?;
        remove_settings(&context.get_path(""), &context.account, &RESERVED_SETTINGS)?;
        let options = list_settings(context).map(|(name, value)| format!("--{name}={value}"));
        let options: Vec<String> = options
            .chain([format!("--hot_standby={is_hot_standby}")])
            .collect();
        let raised_limits = match is_hot_standby {
            true => list_raised_limits(context, &options).await?,
            false => Vec::new(),
        };
        let program = context.program_directory.join("postgres");
        let mut command = context.account.create_command(program, "QUIT");
        command.arg("-D").arg(context.get_path(DATA_DIRECTORY));
        // `ALTER SYSTEM` does not override the command line.
        command.args(options).args(&raised_limits);
        command.arg(format!("--clonesafe.incarnation={}", incarnation.id));
        if !is_injected("skip_page_guard") {
            context.guard_library.guard_server(&mut command, store);
        }
        let child = Command::from(command)
            .stdout(Stdio::null())
            .spawn()
            .with_path("run", "postgres")?;
        let pid = child
            .id()
            .and_then(|pid| Pid::from_raw(pid.try_into().ok()?));
        Ok(Self {
            child,
            pid,
            has_raised_limits: !raised_limits.is_empty(),
            _writeback: TableWriteback::spawn(&context.get_path(DATA_DIRECTORY)),
        })
    }

    /// Points the server at `primary`.
    pub(super) fn set_upstream(&mut self, context: &Context, primary: Incarnation) -> Result<()> {
        let directory = context.get_path("");
        let setting =
            fence::format_upstream_setting(context, context.member_index, &directory, primary);
        write_settings(context, &setting)?;
        self.send_signal(Signal::HUP);
        Ok(())
    }

    /// Does what `pg_ctl promote` does. The next start removes a request that the server has not used.
    pub(super) fn request_promotion(&mut self, context: &Context) -> Result<()> {
        if !context.get_path(PROMOTION_FILE).exists() {
            context.write_file(PROMOTION_FILE, "")?;
        }
        self.send_signal(Signal::USR1);
        Ok(())
    }

    /// Returns whether the postmaster has written its PID file. Until then, SIGHUP would end it.
    pub(super) fn has_started(&self, context: &Context) -> bool {
        read_postmaster_pid(&context.get_path("")) == self.child.id()
    }

    /// Returns 0 once the postmaster was reaped.
    pub(super) fn get_pid(&self) -> u32 {
        self.child.id().unwrap_or(0)
    }

    pub(super) fn has_exited(&mut self) -> bool {
        !matches!(self.child.try_wait(), Ok(None))
    }

    /// Returns whether a signal has stopped the postmaster, so that it accepts no connection.
    pub(super) fn is_stopped(&self) -> bool {
        let stat = self
            .child
            .id()
            .and_then(|pid| fs::read_to_string(format!("/proc/{pid}/stat")).ok());
        stat.is_some_and(|text| text.contains(") T "))
    }

    /// Shuts down cleanly if that takes less than `grace_period`, and else without a checkpoint.
    pub(super) async fn stop_server(&mut self, grace_period: Duration) {
        let had_exited = self.has_exited();
        if !grace_period.is_zero() {
            self.send_signal(Signal::INT);
            let _ = tokio::time::timeout(grace_period, self.child.wait()).await;
        }
        // The signal is repeated because one that arrives during the first `exec` calls can be ignored.
        while !self.has_exited() {
            self.send_signal(Signal::QUIT);
            let _ = tokio::time::timeout(Duration::from_secs(1), self.child.wait()).await;
        }
        // The standbys can depose a crashing primary before it has exited.
        if let Ok(Some(status)) = self.child.try_wait()
            && (had_exited || !status.success())
        {
            tracing::warn!(%status, "PostgreSQL exited");
        }
    }

    pub(super) fn send_signal(&mut self, signal: Signal) {
        // The PID cannot be reused before the child is reaped.
        if let Some(pid) = self.pid.filter(|_| self.child.id().is_some()) {
            let _ = kill_process(pid, signal);
        }
    }
}

/// Returns the PID of the postmaster that last ran in a member's `directory`.
pub fn read_postmaster_pid(directory: &Path) -> Option<u32> {
    let text = fs::read_to_string(directory.join(DATA_DIRECTORY).join("postmaster.pid")).ok()?;
    text.split_once('\n')?.0.parse().ok()
}

/// After the first replacement, replication needs a current member's certificate. Otherwise a replaced
/// machine whose WAL receiver presents none, as in release 0.2.0, could acknowledge commits.
pub(super) fn requires_certificate(context: &Context) -> bool {
    context.get_generations() != Generations::default() && !is_injected("skip_replacement_fence")
}

pub(super) fn write_hba_rules(context: &Context) -> Result<()> {
    let option = match requires_certificate(context) {
        true => " clientcert=verify-ca",
        false => "",
    };
    context.write_file(HBA_FILE, &format!("{HBA_RULES}{option}\n"))
}

fn write_settings(context: &Context, upstream_setting: &str) -> Result<()> {
    // A backup has this file too, but not the included one.
    let text = format!(
        "include_if_exists '../{RETENTION_FILE}'\ninclude_if_exists '../{MEMBER_SETTINGS_FILE}'\n{upstream_setting}"
    );
    context.write_file(SETTINGS_FILE, &text)
}

fn list_settings(context: &Context) -> impl Iterator<Item = (&'static str, String)> {
    let address = context.get_address(context.member_index).postgres;
    let name = format_member_name(context.member_index);
    // The list never changes, so a primary acknowledges nothing alone, even just after promotion.
    let peer_names = context
        .list_peer_indexes()
        .map(format_member_name)
        .join(",");
    let standby_names = if is_injected("skip_quorum_commit") {
        String::new()
    } else {
        format!("ANY 1 ({peer_names})")
    };
    let mut settings = build_settings(context.config.size, true);
    settings.extend(REPLICATION_SETTINGS.map(|(name, value)| (name, value.to_owned())));
    settings.extend([
        ("listen_addresses", address.ip().to_string()),
        ("port", address.port().to_string()),
        ("log_line_prefix", format!("%m {name} [%p] ")),
        ("cluster_name", "clonesafe".to_owned()),
        ("ssl_cert_file", context.format_path(CERTIFICATE_FILE)),
        ("ssl_key_file", context.format_path(KEY_FILE)),
        ("synchronous_standby_names", standby_names),
    ]);
    if requires_certificate(context) {
        settings.extend([("hba_file", context.format_path(HBA_FILE))]);
    }
    settings.into_iter()
}
