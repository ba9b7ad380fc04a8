//! Observes the local server.

use std::fs;
use std::io::ErrorKind;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use tokio_postgres::types::PgLsn;
use tokio_postgres::{Client, Row, Statement};

use super::context::{Context, DATA_DIRECTORY};
use super::control_data::read_control_data;
use super::fence::find_upstream;
use super::flush_record::read_flushed_lsn;
use super::identity::is_seed;
use super::page_lsns::judge_files;
use super::process_group::ProcessGroup;
use super::replay_stall::ReplayMonitor;
use super::retained_wal::{REPAIR_MARKER, is_repair_incomplete};
use super::timeline::{parse_lsn, read_history};
use super::wal_files::WalFiles;
use crate::election::{Position, ServerState, StandbyState};
use crate::orphans::{is_server_process, list_pids};

const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// Finding the startup process reads all of `/proc`.
const RECOVERY_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// After this many probes, a recovery that has reached no further segment may be stuck.
const STALLED_RECOVERY_PROBE_COUNT: u32 = 5;
/// After this time and this many probes, an idle replay that skips a complete record has failed.
const BLOCKED_REPLAY_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_BLOCKED_PROBE_COUNT: u32 = 20;

/// Columns are evaluated in order, so the LSNs are read after the processes' states.
const PROBE_QUERY: &str = "
    SELECT
        (SELECT pid FROM pg_stat_activity WHERE backend_type = 'walreceiver') AS receiver_pid,
        (SELECT received_tli FROM pg_stat_wal_receiver WHERE status = 'streaming') AS streaming_timeline,
        EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'startup'
            AND wait_event IN ('RecoveryWalStream', 'RecoveryRetrieveRetryInterval')) AS is_replay_idle,
        pg_last_wal_receive_lsn() AS received_lsn,
        pg_last_wal_replay_lsn() AS replayed_lsn,
        current_setting('primary_conninfo') AS connection_string,
        CASE WHEN NOT pg_is_in_recovery() THEN pg_current_wal_flush_lsn() END AS flushed_lsn,
        CASE WHEN NOT pg_is_in_recovery() THEN left(pg_walfile_name(pg_current_wal_lsn()), 8) END AS timeline";

/// The lost WAL can have reserved 8,192 file numbers. Copies of this primary have its orphaned files
/// too, so no successor may use one of those numbers.
const SKIP_FILE_NUMBERS_QUERY: &str = "
    SELECT count(pg_nextoid('pg_class', 'oid', 'pg_class_oid_index')) FROM generate_series(1, 16384)";

/// The progress of ending a WAL receiver that connected before the fence closed.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Detachment {
    #[default]
    Complete,
    Requested,
    Terminating {
        receiver_pid: i32,
    },
}

/// Probes one run of the server over one connection.
#[derive(Default)]
pub(super) struct Probe {
    connection: Option<(Client, Statement)>,
    has_connected: bool,
    detachment: Detachment,
    /// The last position, and the received LSN at which it was determined.
    position: Option<(Position, u64)>,
    /// The highest WAL segment that was seen in recovery before the first connection.
    recovery_segment: Option<u64>,
    is_incomplete: bool,
    recovery_probe_time: Option<Instant>,
    /// How many consecutive probes have found `recovery_segment` unchanged.
    stalled_probe_count: u32,
    /// The position at which replay was idle before a complete record, in how many probes, and since when.
    blocked_replay: Option<(Position, u32, Instant)>,
    /// What the end of replay has shown this data to lack since it was a primary.
    pub(super) damage: Option<String>,
    /// Whether the data may vote and lead, but must not replay another primary's WAL.
    pub(super) has_orphaned_pages: bool,
    /// Whether replay has ended before WAL that the data's predecessor had.
    pub(super) is_repair_incomplete: bool,
    replay_monitor: ReplayMonitor,
}

impl Probe {
    pub(super) fn has_connected(&self) -> bool {
        self.has_connected
    }

    /// Returns the last known position.
    pub(super) fn get_position(&self) -> Option<Position> {
        self.position.map(|(position, _)| position)
    }

    /// Returns whether the server cannot replay WAL that it has reported as flushed.
    pub(super) fn has_replay_failed(&self) -> bool {
        self.blocked_replay.is_some_and(|(_, count, time)| {
            count >= MAX_BLOCKED_PROBE_COUNT && time.elapsed() > BLOCKED_REPLAY_TIMEOUT
        })
    }

    /// Returns `true` once for each segment at which recovery stalls before it accepts connections.
    pub(super) fn take_recovery_stall(&mut self) -> bool {
        let is_stalled = self.stalled_probe_count == STALLED_RECOVERY_PROBE_COUNT;
        self.stalled_probe_count += u32::from(is_stalled);
        is_stalled
    }

    /// Returns whether recovery stays at one segment, and the server has accepted no connection.
    pub(super) fn is_recovery_stalled(&self) -> bool {
        !self.has_connected && self.stalled_probe_count >= STALLED_RECOVERY_PROBE_COUNT
    }

    /// Makes the next probes terminate the WAL receiver, and report no position until it is gone.
    pub(super) fn request_detachment(&mut self) {
        self.detachment = Detachment::Requested;
    }

    pub(super) async fn read_state(
        &mut self,
        context: &Context,
        wal_files: &WalFiles,
    ) -> ServerState {
        let state = tokio::time::timeout(PROBE_TIMEOUT, self.query_state(context, wal_files)).await;
        if let Ok(Some(state)) = state {
            return state;
        }
        self.connection = None;
        self.read_unconnected_state(context).await
    }

    async fn read_unconnected_state(&mut self, context: &Context) -> ServerState {
        if self.has_connected {
            return ServerState::Unavailable;
        }
        let probe_time = self.recovery_probe_time.get_or_insert_with(Instant::now);
        if probe_time.elapsed() > RECOVERY_PROBE_INTERVAL {
            *probe_time = Instant::now();
            let segment = self.recovery_segment.max(read_recovery_segment(context));
            let is_unchanged = std::mem::replace(&mut self.recovery_segment, segment) == segment;
            self.stalled_probe_count = if is_unchanged {
                self.stalled_probe_count + 1
            } else {
                0
            };
            // Incomplete data can be discarded, so an error must not count as evidence.
            let control_data = read_control_data(context).await;
            let marker_path = context.get_path(DATA_DIRECTORY).join(REPAIR_MARKER);
            let is_incomplete = control_data.is_ok_and(|data| data.is_incomplete);
            self.is_incomplete = is_incomplete && matches!(marker_path.try_exists(), Ok(false));
            self.is_repair_incomplete = is_incomplete
                && marker_path.exists()
                && self.stalled_probe_count >= STALLED_RECOVERY_PROBE_COUNT;
        }
        self.recovery_segment
            .map_or(ServerState::Unavailable, |segment| {
                ServerState::Recovering {
                    segment,
                    is_incomplete: self.is_incomplete,
                }
            })
    }

    async fn query_state(
        &mut self,
        context: &Context,
        wal_files: &WalFiles,
    ) -> Option<ServerState> {
        if self.connection.is_none() {
            let client = context.connect_member(context.member_index).await.ok()?;
            let statement = client.prepare(PROBE_QUERY).await.ok()?;
            self.connection = Some((client, statement));
            (self.has_connected, self.is_repair_incomplete) = (true, false);
        }
        let (client, statement) = self.connection.as_ref()?;
        let row = client.query_one(statement, &[]).await.ok()?;
        if let Some(timeline) = row.get("timeline") {
            if std::mem::take(&mut self.has_orphaned_pages)
                && let Err(error) = client.batch_execute(SKIP_FILE_NUMBERS_QUERY).await
            {
                tracing::warn!(%error, "cannot skip the numbers of orphaned files");
            }
            let timeline = u32::from_str_radix(timeline, 16).ok()?;
            let history = read_history(context, timeline)
                .inspect_err(|error| tracing::error!(%error, "the primary has no valid history"))
                .ok()?;
            let flushed_lsn = get_lsn(&row, "flushed_lsn");
            return Some(ServerState::Primary {
                timeline,
                flushed_lsn,
                history,
            });
        }

        let streaming_timeline: Option<i32> = row.get("streaming_timeline");
        let mut standby = StandbyState {
            received_lsn: get_lsn(&row, "received_lsn"),
            replayed_lsn: get_lsn(&row, "replayed_lsn"),
            upstream_index: find_upstream(context, row.get("connection_string")),
            streaming_timeline: streaming_timeline.map(i32::cast_unsigned),
            position: None,
            is_seed: is_seed(&context.get_path("")),
        };
        (self.replay_monitor)
            .resolve_stall(client, &standby, row.get("is_replay_idle"))
            .await
            .ok()?;
        if self.detachment != Detachment::Complete {
            self.terminate_receiver(row.get("receiver_pid"));
        } else if streaming_timeline.is_none()
            || clonesafe_faults::is_injected("skip_promotion_fence")
        {
            standby.position = self
                .find_position(context, wal_files, &standby, row.get("is_replay_idle"))
                .await;
            // No primary ever writes to timeline 1, so its data is the output of `initdb`.
            standby.is_seed |= standby
                .position
                .is_some_and(|position| position.timeline == 1);
        }
        Some(ServerState::Standby(standby))
    }

    /// A receiver is listed before it connects, so any later one reads the new certificates.
    fn terminate_receiver(&mut self, current_pid: Option<i32>) {
        self.detachment = match (self.detachment, current_pid) {
            (Detachment::Requested, Some(receiver_pid)) => {
                let _ = Pid::from_raw(receiver_pid).map(|pid| kill_process(pid, Signal::TERM));
                Detachment::Terminating { receiver_pid }
            }
            (Detachment::Terminating { receiver_pid }, Some(pid)) if pid == receiver_pid => return,
            _ => Detachment::Complete,
        };
    }

    async fn find_position(
        &mut self,
        context: &Context,
        wal_files: &WalFiles,
        standby: &StandbyState,
        is_replay_idle: bool,
    ) -> Option<Position> {
        if let Some((position, received_lsn)) = self.position
            && (received_lsn, position.replayed_lsn) == (standby.received_lsn, standby.replayed_lsn)
        {
            return Some(position);
        }
        if !is_replay_idle {
            return None;
        }
        // Only the replication protocol reports the timeline that a standby is replaying.
        let mut command = context.create_client_command("psql", context.member_index);
        command.args(["-XAt", "--command=IDENTIFY_SYSTEM", "replication=true"]);
        let output = ProcessGroup::run_command("psql", command).await.ok()?;
        let mut fields = output.split('|').skip(1);
        let position = Position {
            timeline: fields.next()?.parse().ok()?,
            flushed_lsn: parse_lsn(fields.next()?)?,
            replayed_lsn: standby.replayed_lsn,
        };
        // Otherwise WAL of a newer timeline has been received but not yet replayed.
        if position.flushed_lsn < standby.received_lsn {
            return None;
        }
        if let Some((timeline, flushed_lsn)) = read_flushed_lsn(context)
            && (timeline, flushed_lsn) > (position.timeline, position.replayed_lsn)
        {
            let has_replayed_all = match wal_files.has_replayed_all_records(Position {
                flushed_lsn,
                ..position
            }) {
                Err(cause)
                    if matches!(cause.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) =>
                {
                    false
                }
                result => result.ok()?,
            };
            if timeline > position.timeline || !has_replayed_all {
                self.damage = Some("the WAL ends before the LSN that was flushed".to_owned());
                return None;
            }
        }
        self.is_repair_incomplete = is_repair_incomplete(context, position);
        if self.is_repair_incomplete {
            return None;
        }
        let verdict = judge_files(context, position)
            .await
            .inspect_err(|error| tracing::warn!(%error, "cannot check the files in the catalog"))
            .ok()?;
        (self.damage, self.has_orphaned_pages) = (verdict.damage, verdict.has_orphaned_pages);
        if self.damage.is_some() {
            return None;
        }
        // A promotion would end at a damaged record, so the WAL after it must not win an election.
        let blocked_replay = self
            .blocked_replay
            .take()
            .filter(|entry| entry.0 == position);
        if !wal_files
            .has_replayed_all_records(position)
            .unwrap_or(false)
        {
            let (_, count, time) = blocked_replay.unwrap_or((position, 0, Instant::now()));
            self.blocked_replay = Some((position, count + 1, time));
            return None;
        }
        self.position = Some((position, standby.received_lsn));
        Some(position)
    }
}

/// Reads the startup process's title, which ends in the name of a WAL file. A server that accepts no
/// connection reports its progress nowhere else.
fn read_recovery_segment(context: &Context) -> Option<u64> {
    let data_directory = context.get_path(DATA_DIRECTORY).metadata().ok()?;
    let mut pids = list_pids()
        .ok()?
        .filter(|pid| is_server_process(*pid, &data_directory));
    pids.find_map(|pid| {
        let title = fs::read_to_string(format!("/proc/{pid}/cmdline")).ok()?;
        let activity = title
            .split_once(": startup ")?
            .1
            .trim_end_matches(['\0', ' ']);
        // The first 8 of the name's 24 digits are the timeline.
        u64::from_str_radix(activity.rsplit(' ').next()?.get(8..24)?, 16).ok()
    })
}

fn get_lsn(row: &Row, column_name: &str) -> u64 {
    row.get::<_, Option<PgLsn>>(column_name)
        .map_or(0, u64::from)
}
