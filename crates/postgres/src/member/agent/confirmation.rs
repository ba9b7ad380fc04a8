//! Keeps a member from voting and streaming until a peer has confirmed its data.

use std::pin::pin;

use tokio::sync::watch;
use tokio::time::sleep;

use super::condition::DataCondition;
use super::{Agent, RETRY_DELAY, STEP_INTERVAL};
use crate::election::{MEMBER_COUNT, Role, ServerState, Status};
use crate::error::Result;
use crate::files::{remove_path, sync_parent};
use crate::integrity::{LOSS_ACCEPTANCE_FILE, UNCONFIRMED_MARKER};
use crate::member::confirmation::{Comparison, compare_with_peers};
use crate::member::context::DATA_DIRECTORY;
use crate::member::postmaster::Postmaster;
use crate::member::wal_files::WalFiles;

impl Agent<'_> {
    /// Returns false if the server must stop first. It runs meanwhile, so that the peers can read its files.
    pub(super) async fn wait_for_confirmation(&mut self, wal_files: &WalFiles) -> Result<bool> {
        let (context, directory) = (self.context, self.context.get_path(DATA_DIRECTORY));
        let marker_path = directory.join(UNCONFIRMED_MARKER);
        let mut problem =
            "no peer has confirmed the data, which was used without the page guard".to_owned();
        let mut delay = STEP_INTERVAL;
        while marker_path.exists() && !clonesafe_faults::is_injected("skip_peer_confirmation") {
            let (eligibility_sender, eligibility) = watch::channel([false; MEMBER_COUNT]);
            let mut comparison = pin!(async move {
                sleep(delay).await;
                compare_with_peers(context, wal_files, |index| eligibility.borrow()[index]).await
            });
            delay = RETRY_DELAY.min(delay * 2);
            self.condition = DataCondition::Impaired(format!(
                "{problem}; if no peer can, create {DATA_DIRECTORY}/{LOSS_ACCEPTANCE_FILE} to accept the files as they are"
            ));
            let comparison = loop {
                if self.postmaster.as_mut().is_none_or(Postmaster::has_exited) {
                    self.start_failure_count += 1;
                    return Ok(false);
                }
                if self.apply_consent()? || directory.join(LOSS_ACCEPTANCE_FILE).exists() {
                    return Ok(false);
                }
                // A detached member without a position has no action.
                self.run_step(&ServerState::Unavailable).await?;
                self.publish_report();
                eligibility_sender
                    .send_replace(std::array::from_fn(|index| self.can_peer_confirm(index)));
                tokio::select! {
                    result = &mut comparison => break result?,
                    () = sleep(STEP_INTERVAL) => {}
                }
            };
            match comparison {
                Comparison::Confirmed => {
                    remove_path(&marker_path)?;
                    sync_parent(&marker_path)?;
                }
                Comparison::LostPage(description) if self.can_replace_data() => {
                    self.condition = DataCondition::Damaged(description);
                    return Ok(false);
                }
                Comparison::LostPage(description) | Comparison::Disputed(description) => {
                    problem = description
                }
                Comparison::RestartRequired => {
                    tracing::info!("restarting, to replay the WAL since a peer's checkpoint");
                    return Ok(false);
                }
                Comparison::NoUsablePeer => {}
            }
        }
        Ok(true)
    }

    /// Excludes a deposed primary, whose newer pages no replay would restore on this member.
    fn can_peer_confirm(&self, peer_index: usize) -> bool {
        let peers = self.peers.iter().flatten();
        let is_current = |peer: &Status| {
            matches!(
                peer.role,
                Role::Primary { .. } | Role::Standby { is_caught_up: true }
            ) && peers.clone().all(|other| other.term <= peer.term)
        };
        peers.clone().count() == MEMBER_COUNT - 1
            && (!peers.clone().any(Status::is_leader)
                || self.peers[peer_index].as_ref().is_some_and(is_current))
    }

    /// Returns whether no peer still needs this server for its own confirmation.
    fn can_replace_data(&self) -> bool {
        let peers = self.peers.iter().flatten();
        peers.clone().any(Status::is_leader)
            || peers.filter(|peer| peer.role != Role::Unavailable).count() == MEMBER_COUNT - 1
    }
}
