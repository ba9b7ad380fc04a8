//! Finds the timeline and the end of a standby's WAL.
//!
//! Only the replication protocol reports the timeline that a standby is replaying, and starting
//! `psql` for that can take longer than the rest of an election. So it is asked in advance.

use std::time::Duration;

use tokio::task::JoinSet;

use super::context::Context;
use super::process_group::ProcessGroup;
use super::timeline::{is_newest_timeline, parse_lsn};
use crate::election::{Position, StandbyState};

/// Lets replay reach a new timeline first.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(500);

/// Belongs to one run of the server.
#[derive(Default)]
pub(super) struct WalEndReader {
    /// A timeline that the server was seen both to stream and to replay.
    confirmed_timeline: Option<u32>,
    confirmation: JoinSet<Option<(u32, u64)>>,
}

impl WalEndReader {
    /// Checks in the background whether replay has reached `streaming_timeline`.
    pub(super) fn confirm_timeline(&mut self, context: &Context, streaming_timeline: u32) {
        if let Some(Ok(Some((timeline, _)))) = self.confirmation.try_join_next() {
            self.confirmed_timeline = (timeline == streaming_timeline).then_some(timeline);
        }
        if self.confirmed_timeline != Some(streaming_timeline) && self.confirmation.is_empty() {
            let request = identify_system(context);
            self.confirmation.spawn(async {
                tokio::time::sleep(CONFIRMATION_DELAY).await;
                request.await
            });
        }
    }

    /// `standby` must have been probed before this call, while replay was idle.
    pub(super) async fn read_position(
        &self,
        context: &Context,
        standby: &StandbyState,
    ) -> Option<Position> {
        // A server neither streams nor replays a later timeline without the next history file.
        let (timeline, flushed_lsn) = match self.confirmed_timeline {
            Some(timeline) if is_newest_timeline(context, timeline) => {
                (timeline, standby.received_lsn.max(standby.replayed_lsn))
            }
            _ => identify_system(context).await?,
        };
        // Otherwise WAL of a newer timeline has been received but not yet replayed.
        (flushed_lsn >= standby.received_lsn).then_some(Position {
            timeline,
            flushed_lsn,
            replayed_lsn: standby.replayed_lsn,
        })
    }
}

/// Returns the timeline of replay, and the end of the flushed WAL on it.
fn identify_system(context: &Context) -> impl Future<Output = Option<(u32, u64)>> + use<> {
    let mut command = context.create_client_command("psql", context.member_index);
    command.args(["-XAt", "--command=IDENTIFY_SYSTEM", "replication=true"]);
    async {
        let output = ProcessGroup::run_command("psql", command).await.ok()?;
        let mut fields = output.split('|').skip(1);
        Some((fields.next()?.parse().ok()?, parse_lsn(fields.next()?)?))
    }
}
