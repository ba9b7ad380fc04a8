//! Runs Patroni, which promotes the elected member and points the standbys at it.
//!
//! Patroni's own election is off (`nofailover`), because it trusts restarted members and waits
//! 20 s for a dead leader. The elected member writes its name to Patroni's leader key instead.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use tokio::sync::watch;

use super::config::format_member_name;
use super::context::{CERTIFICATE_FILE, Context, DATA_DIRECTORY, KEY_FILE, MEMBERS_FILE};
use super::etcd_client::EtcdClient;
use super::fence::{PERMIT_FILE, UPSTREAM_FILE};
use super::heartbeat::Report;
use super::process_group::ProcessGroup;
use crate::error::{IoContext, Result};
use crate::settings::{MAX_CONNECTIONS, USER_NAME};

const CONFIG_FILE: &str = "run/patroni.json";
const WRAPPER_FILE: &str = "run/postgres";
pub(super) const SCOPE_NAME: &str = "clonesafe";
/// Longer than a new etcd cluster takes to form.
const ETCD_WARNING_PERIOD: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Runs Patroni without its detection of etcd's API version. A new etcd cluster reports version
/// 3.0 until all three members have met, and Patroni would select an API that no longer exists.
///
/// It also may not remove or move the data directory, which it does after a failed bootstrap, or stop
/// the server, which it does when it exits or loses etcd. A restart would end the member's trust, and
/// a primary without a standby acknowledges nothing anyway.
const MAIN_SCRIPT: &str = "
from patroni.__main__ import main
from patroni.dcs.etcd3 import Etcd3Client
from patroni.ha import Ha
from patroni.postgresql import Postgresql
def select_version(client, *arguments, **options):
    client.version_prefix, client._cluster_version = '/v3', (3, 4, 0)
Etcd3Client._ensure_version_prefix = select_version
Postgresql.remove_data_directory = Postgresql.move_data_directory = lambda self: None
Ha.demote = Ha.shutdown = Ha.shutdown_fence = Postgresql.stop = lambda *arguments, **options: False
main()
";

/// Lets Patroni query the `postgres` program but not start a server. Its single-user crash
/// recovery would append a record to an old timeline, and so falsify the member's position.
const WRAPPER_SCRIPT: &str = r#"#!/bin/sh
case "$1 $3" in
    "--version "* | "--describe-config "* | "-D -C") exec "$POSTGRES_PROGRAM" "$@" ;;
esac
exit 1
"#;

/// Patroni's keys in etcd.
pub(super) struct Scope<'a> {
    pub(super) client: &'a EtcdClient,
    pub(super) system_id: u64,
}

impl Scope<'_> {
    /// Names this member as the leader of `term`, unless a later term has one.
    pub(super) async fn publish_leader(&self, context: &Context, term: u32) -> Result<()> {
        let name = format_member_name(context.member_index);
        let [term_key, leader_key, member_key] =
            ["term", "leader", &format!("members/{name}")].map(format_key);
        let term_entry = self.client.get_entry(&term_key).await?;
        let recorded_term: u32 = term_entry.value.parse().unwrap_or(0);
        let mut values = Vec::new();
        // Without this key, the standbys' Patroni would stop their streaming.
        if self.client.get_entry(&member_key).await?.value.is_empty() {
            let address = context.get_address(context.member_index).postgres;
            let member = json!({"conn_url": format!("postgres://{address}/postgres")});
            values.push((member_key, member.to_string()));
        }
        if recorded_term < term || self.client.get_entry(&leader_key).await?.value != name {
            values.extend([(term_key.clone(), term.to_string()), (leader_key, name)]);
        }
        if recorded_term > term || values.is_empty() {
            return Ok(());
        }
        self.client
            .put_if_unchanged(&term_key, &term_entry, &values)
            .await
    }

    /// Returns whether Patroni would find a leader to follow or, if `is_leader`, to be. Without
    /// one it stops the streaming and sleeps for 2 s.
    async fn is_ready(&self, context: &Context, is_leader: bool) -> Result<bool> {
        // Only the leader names the database, because a member with another one shares this etcd.
        if is_leader {
            self.initialize_keys().await?;
        }
        if self
            .client
            .get_entry(&format_key("initialize"))
            .await?
            .value
            != self.system_id.to_string()
        {
            return Ok(false);
        }
        let name = self.client.get_entry(&format_key("leader")).await?.value;
        Ok(!name.is_empty() && is_leader == (name == format_member_name(context.member_index)))
    }

    /// Writes the keys of Patroni's bootstrap, without which it refuses to adopt a standby.
    async fn initialize_keys(&self) -> Result<()> {
        let key = format_key("initialize");
        let entry = self.client.get_entry(&key).await?;
        if entry.value == self.system_id.to_string() {
            return Ok(());
        }
        let settings = json!({
            // Failovers do not wait for these. They let the primary outlast a restart of etcd.
            "ttl": 60, "retry_timeout": 20, "failsafe_mode": true,
            "loop_wait": 1,
            "primary_start_timeout": 0,
            "postgresql": {"use_slots": false, "parameters": {"max_connections": MAX_CONNECTIONS}},
        });
        let values = [
            (key.clone(), self.system_id.to_string()),
            (format_key("config"), settings.to_string()),
        ];
        self.client.put_if_unchanged(&key, &entry, &values).await
    }
}

fn format_key(name: &str) -> String {
    format!("/service/{SCOPE_NAME}/{name}")
}

/// Keeps a Patroni running for the current etcd cluster. Never returns; dropping the future kills
/// Patroni, which leaves the server as it is.
pub(super) async fn supervise_patroni(
    context: &Context,
    scope: &Scope<'_>,
    mut reports: watch::Receiver<Report>,
) {
    let mut failure_start = None;
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let Report {
            status, etcd_epoch, ..
        } = reports.borrow().clone();
        let result = scope.is_ready(context, status.is_leader()).await;
        match &result {
            Ok(_) => failure_start = None,
            Err(error) => {
                if failure_start.get_or_insert_with(Instant::now).elapsed() > ETCD_WARNING_PERIOD {
                    failure_start = None;
                    tracing::warn!(
                        %error,
                        "etcd has no quorum, so Patroni cannot start; each member must reach the \
                         others' etcd ports, with its own listed address as the source address"
                    );
                }
            }
        }
        if !result.unwrap_or(false) {
            continue;
        }
        match start_patroni(context) {
            Ok(mut group) => tokio::select! {
                exit_status = group.wait_for_exit() => tracing::warn!(?exit_status, "Patroni exited"),
                _ = reports.wait_for(|report| report.etcd_epoch != etcd_epoch) => {}
            },
            Err(error) => tracing::error!(%error, "cannot start Patroni"),
        }
    }
}

fn start_patroni(context: &Context) -> Result<ProcessGroup> {
    context.write_file(CONFIG_FILE, &build_config(context).to_string())?;
    context.write_file(WRAPPER_FILE, WRAPPER_SCRIPT)?;
    let wrapper_path = context.get_path(WRAPPER_FILE);
    fs::set_permissions(&wrapper_path, Permissions::from_mode(0o700))
        .with_path("change the mode of", &wrapper_path)?;

    let mut command = context.create_command(context.tools_directory.join("patroni/bin/python"));
    command
        .args(["-c", MAIN_SCRIPT])
        .arg(context.get_path(CONFIG_FILE));
    command.stdout(Stdio::null());
    command.env(
        "POSTGRES_PROGRAM",
        context.program_directory.join("postgres"),
    );
    ProcessGroup::spawn("patroni", command)
}

fn build_config(context: &Context) -> Value {
    let address = context.get_address(context.member_index);
    let name = format_member_name(context.member_index);
    let [certificate, key, members] =
        [CERTIFICATE_FILE, KEY_FILE, MEMBERS_FILE].map(|file| context.format_path(file));
    let password = &context.config.password;
    let quoted_permit_path = context.format_path(PERMIT_FILE).replace('\'', r"'\''");
    json!({
        "name": name,
        "scope": SCOPE_NAME,
        "tags": {"nofailover": true},
        "log": {"level": "WARNING", "format": format!("%(asctime)s {name} Patroni: %(message)s")},
        "watchdog": {"mode": "off"},
        // The local etcd only: calls to one on a paused machine would stall a failover.
        "etcd3": {
            "host": address.etcd_client, "use_proxies": true, "protocol": "https",
            "cacert": members, "cert": certificate, "key": key,
        },
        "restapi": {
            "listen": address.patroni, "connect_address": address.patroni,
            "cafile": members, "certfile": certificate, "keyfile": key, "verify_client": "required",
        },
        "ctl": {"cacert": members, "certfile": certificate, "keyfile": key},
        "postgresql": {
            "listen": address.postgres,
            "connect_address": address.postgres,
            "data_dir": context.format_path(DATA_DIRECTORY),
            "bin_dir": context.program_directory.to_string_lossy(),
            "bin_name": {"postgres": context.format_path(WRAPPER_FILE), "pg_basebackup": "/bin/false"},
            "pgpass": context.format_path("run/pgpass"),
            "pre_promote": format!("rm '{quoted_permit_path}'"),
            "authentication": {
                "superuser": {"username": USER_NAME, "password": password},
                "replication": {
                    "username": USER_NAME, "password": password,
                    "sslmode": "verify-ca", "sslrootcert": context.format_path(UPSTREAM_FILE),
                },
            },
        },
    })
}
