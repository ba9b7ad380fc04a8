//! Adopts the replacement of a peer's machine, and tells the server the members' addresses and zones.

use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use tokio::time::{Instant, sleep, timeout};

use super::condition::DataCondition;
use super::{Agent, STEP_INTERVAL};
use crate::election::{Generations, MEMBER_COUNT};
use crate::error::{PostgresError, Result};
use crate::member::config::{MemberConfig, format_member_name, list_generations};
use crate::member::context::{Context, MEMBERS_FILE};
use crate::member::postmaster::{MEMBER_SETTINGS_FILE, requires_certificate, write_hba_rules};
use crate::member::probe::list_possible_senders;
use crate::member::replacement::{read_adopted_members, record_adopted_members};

/// After this time the server is restarted instead.
const FENCE_TIMEOUT: Duration = Duration::from_secs(10);
const FENCE_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// A session has the settings of the postmaster, or newer ones that the postmaster has signalled.
/// A server with another `hba_file` fails this check until it restarts with the agent's.
const RELOAD_SQL: &str =
    "SELECT current_setting('clonesafe.member_addresses', true) IS NOT DISTINCT FROM $1
    AND current_setting('ssl_ca_file') = $2
    AND ($2 = '' OR pg_read_file(current_setting('hba_file')) = pg_read_file('pg_hba.conf'))";
const OTHER_SENDERS_SQL: &str =
    "SELECT pid FROM pg_stat_replication WHERE application_name <> ALL($1)";

impl Agent<'_> {
    /// Holds back a new machine until both peers have fenced its predecessor.
    pub(super) async fn wait_for_admission(&mut self) -> Result<()> {
        let (context, start_time) = (self.context, Instant::now());
        let recorded = read_adopted_members(&context.get_path(""), &context.config);
        let recorded = recorded
            .map(|members| list_generations(&members))
            .unwrap_or_default();
        if recorded.0[context.member_index] == context.get_generations().0[context.member_index] {
            return Ok(());
        }
        self.condition = DataCondition::Impaired(
            "waiting for both other members to fence the replaced machine".to_owned(),
        );
        loop {
            context.set_members(self.get_known_members().await)?;
            let generations = context.get_generations();
            (self.adopted_generations, self.status_generations) = (generations, generations);
            self.publish_report();
            let reports = self.heartbeat.get_reports(start_time);
            if generations.is_admitted_by(reports.iter().flatten().map(|report| report.generations))
            {
                return record_adopted_members(context, context.get_members());
            }
            sleep(STEP_INTERVAL).await;
        }
    }

    /// Never returns if this machine is replaced itself, because the agent is about to be stopped.
    async fn get_known_members(&self) -> [MemberConfig; MEMBER_COUNT] {
        let (members, index) = (self.heartbeat.get_members(), self.context.member_index);
        match members[index].generation == self.adopted_generations.0[index] {
            true => members,
            false => std::future::pending().await,
        }
    }

    /// Fences each machine that the heartbeat knows to be replaced. After an error the server must stop.
    pub(super) async fn adopt_members(&mut self) -> Result<()> {
        let (context, previous) = (self.context, self.adopted_generations);
        let members = self.get_known_members().await;
        let generations = list_generations(&members);
        // A member with a full disk must keep working, and its peers have the same list.
        if let Err(error) = record_adopted_members(context, members.clone()) {
            tracing::warn!(%error, "cannot record the members' addresses");
        }
        context.set_members(members)?;
        let is_replaced = |index: &usize| generations.0[*index] != previous.0[*index];
        let names = Vec::from_iter(
            (0..MEMBER_COUNT)
                .filter(is_replaced)
                .map(format_member_name),
        );
        tracing::info!(?names, "fencing a replaced machine");
        // A reload reads the settings before the rules, so one that finds the new settings finds both.
        if self.postmaster.is_some() {
            write_hba_rules(context)?;
        }
        self.write_member_settings()?;
        if let Some(postmaster) = &mut self.postmaster {
            let fence = async {
                while !postmaster.has_started(context) {
                    sleep(FENCE_POLL_INTERVAL).await;
                }
                postmaster.send_signal(Signal::HUP);
                end_wal_senders(context, postmaster.get_pid(), &names).await
            };
            let cause = || {
                PostgresError::ServerRequestFailed(
                    "the replaced machine's stream did not end".to_owned(),
                )
            };
            timeout(FENCE_TIMEOUT, fence).await.map_err(|_| cause())??;
        }
        self.replaced_leader =
            (self.elector.get_status().vote).filter(|vote| is_replaced(&vote.member_index));
        self.adopted_generations = generations;
        Ok(())
    }

    /// Returns whether the settings have changed, so that a running server must reload them.
    pub(super) fn write_member_settings(&mut self) -> Result<bool> {
        let context = self.context;
        let mut zones = self.heartbeat.get_zones();
        zones[context.member_index] = context.zones.zone.clone().unwrap_or_default();
        let mut text = String::new();
        if let Some(zone) = &context.zones.zone {
            text = format!(
                "clonesafe.zone = '{zone}'\nclonesafe.member_zones = '{}'\n",
                zones.join(",")
            );
        }
        if context.get_generations() != Generations::default() {
            // With `ssl_ca_file`, the server verifies the certificate that each WAL receiver presents.
            text += &format!(
                "clonesafe.member_addresses = '{}'\nssl_ca_file = '{}'\n",
                format_addresses(context),
                format_authority_path(context),
            );
        }
        if text == self.member_settings {
            return Ok(false);
        }
        context.write_file(MEMBER_SETTINGS_FILE, &text)?;
        self.member_settings = text;
        Ok(true)
    }
}

fn format_authority_path(context: &Context) -> String {
    match requires_certificate(context) {
        true => format!("../{MEMBERS_FILE}"),
        false => String::new(),
    }
}

/// Returns a number that each replacement increases, and the servers' addresses. Nodes read this.
fn format_addresses(context: &Context) -> String {
    let addresses = context
        .get_members()
        .map(|member| member.address.postgres.to_string());
    format!(
        "{} {}",
        context.get_generations().0.iter().sum::<u64>(),
        addresses.join(" ")
    )
}

/// Returns once the postmaster has reloaded its certificates, and each process has exited that it started
/// before then and that can send WAL to a member in `names`.
async fn end_wal_senders(context: &Context, postmaster_pid: u32, names: &[String]) -> Result<()> {
    let client = context.connect_member(context.member_index).await?;
    let (addresses, path) = (format_addresses(context), format_authority_path(context));
    while !(client.query_one(RELOAD_SQL, &[&addresses, &path]).await?).get::<_, bool>(0) {
        sleep(FENCE_POLL_INTERVAL).await;
    }
    let mut pids = list_possible_senders(postmaster_pid)?;
    // A session has no name until it has started.
    let names = [names, &[String::new()]].concat();
    for row in client.query(OTHER_SENDERS_SQL, &[&names]).await? {
        pids.remove(&row.get(0));
    }
    loop {
        pids = &pids & &list_possible_senders(postmaster_pid)?;
        if pids.is_empty() {
            return Ok(());
        }
        for pid in pids.iter().filter_map(|pid| Pid::from_raw(*pid)) {
            let _ = kill_process(pid, Signal::TERM);
        }
        sleep(FENCE_POLL_INTERVAL).await;
    }
}
