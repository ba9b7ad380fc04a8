//! Checks a running server's files each second, and before the member reports a position.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use super::context::Context;
use super::file_check::FileCheck;
use crate::election::{Position, ServerState};
use crate::error::{PostgresError, Result};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Why the server must stop.
pub(super) enum Finding {
    Damage(String),
    /// The next start removes the visibility map.
    StaleMap,
    SyncFailure {
        redo_lsn: u64,
    },
}

#[derive(Default)]
struct Observation {
    /// The server's position, and when a probe first found it.
    position: Option<(Position, Instant)>,
    /// When the last round began, unless it found damage.
    round_time: Option<Instant>,
    unreadable_page: Option<String>,
}

/// Belongs to one run of the server.
pub(super) struct FileMonitor {
    check: tokio::sync::Mutex<FileCheck>,
    observation: Mutex<Observation>,
    round_request: Notify,
    /// How far the server had replayed when it first answered, and so was consistent.
    consistent_lsn: watch::Sender<Option<u64>>,
}

impl FileMonitor {
    pub(super) fn new(check: FileCheck) -> Self {
        Self {
            check: check.into(),
            observation: Mutex::default(),
            round_request: Notify::new(),
            consistent_lsn: watch::Sender::new(None),
        }
    }

    /// Removes a position from `state` until a round that began after it has found no damage, so that
    /// the member is not elected with files that it has just lost.
    pub(super) fn withhold_position(&self, state: &mut ServerState) {
        let mut observation = self.observation.lock();
        let previous = observation.position.take();
        let ServerState::Standby(standby) = state else {
            return;
        };
        if self.consistent_lsn.borrow().is_none() {
            self.consistent_lsn.send_replace(Some(standby.replayed_lsn));
        }
        let Some(position) = standby.position else {
            return;
        };
        let (_, time) = previous
            .filter(|entry| entry.0 == position)
            .unwrap_or_else(|| {
                self.round_request.notify_one();
                (position, Instant::now())
            });
        observation.position = Some((position, time));
        standby
            .position
            .take_if(|_| observation.round_time < Some(time));
    }

    /// Describes a page that PostgreSQL would refuse to read.
    pub(super) fn get_unreadable_page(&self) -> Option<String> {
        self.observation.lock().unreadable_page.clone()
    }

    /// Returns once the server must stop.
    pub(super) async fn monitor_files(&self, context: &Context) -> Finding {
        let mut check = self.check.lock().await;
        let mut receiver = self.consistent_lsn.subscribe();
        let consistent_lsn = receiver.wait_for(Option::is_some).await.map(|lsn| *lsn);
        // Replay has repaired torn pages by then, and the next checkpoint writes them.
        let repair_lsn = consistent_lsn
            .ok()
            .flatten()
            .filter(|_| check.has_torn_pages);
        loop {
            let start_time = Instant::now();
            let result = self.find_lasting_damage(context, &mut check).await;
            if let Ok(Some(description)) = result {
                log_failure(check.record_largest_sizes(context).await);
                return Finding::Damage(description);
            }
            if let Some(path) = check.stale_maps.first() {
                tracing::warn!(
                    path,
                    "restarting, because a visibility map contradicts its table"
                );
                return Finding::StaleMap;
            }
            // A check that fails is no evidence, and must not block an election.
            self.observation.lock().round_time = Some(start_time);
            let finish_round = async {
                result?;
                if Some(check.get_redo_lsn()) >= repair_lsn {
                    let page = check.find_unreadable_page(context).await?;
                    self.observation.lock().unreadable_page = page;
                }
                check.update_record(context, false).await
            };
            match finish_round.await {
                Err(error @ PostgresError::SyncFailed { redo_lsn, .. }) => {
                    tracing::error!(%error, "restarting the server, which replays those writes");
                    return Finding::SyncFailure { redo_lsn };
                }
                result => log_failure(result),
            }
            let _ = tokio::time::timeout(POLL_INTERVAL, self.round_request.notified()).await;
        }
    }

    /// Records the files of a server that was monitored and has stopped.
    pub(super) async fn record_final_state(&self, context: &Context) {
        if self.consistent_lsn.borrow().is_none() {
            return;
        }
        let mut check = self.check.lock().await;
        log_failure(match check.run_round(context).await {
            Ok(None) => check.update_record(context, true).await,
            // Without a shutdown checkpoint, the record of an abort can be lost.
            Ok(Some(_)) if check.is_primary() => Ok(()),
            Ok(Some(_)) => check.record_largest_sizes(context).await,
            Err(error) => Err(error),
        });
    }

    /// A primary removes the files of a dropped database before it writes that record.
    async fn find_lasting_damage(
        &self,
        context: &Context,
        check: &mut FileCheck,
    ) -> Result<Option<String>> {
        let (mut previous_path, mut previous_file_count) = (String::new(), 0);
        while let Some(damage) = check.run_round(context).await? {
            if damage.path == previous_path && check.count_files() >= previous_file_count {
                return Ok(Some(damage.description));
            }
            (previous_path, previous_file_count) = (damage.path, check.count_files());
            self.observation.lock().round_time = None;
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(None)
    }
}

fn log_failure(result: Result<()>) {
    if let Err(error) = result {
        tracing::warn!(%error, "cannot check or record the data files");
    }
}
