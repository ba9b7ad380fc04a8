//! Keeps a member with unconfirmed data from streaming until a peer has confirmed it.
//!
//! A stopped cluster's peers can lack the checkpoint that the comparison needs, so an election that needs this
//! member does not wait for it.

use std::pin::pin;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;

use super::condition::DataCondition;
use super::{Agent, STEP_INTERVAL};
use crate::election::{MEMBER_COUNT, Role, ServerState, Status};
use crate::error::Result;
use crate::integrity::LOSS_ACCEPTANCE_FILE;
use crate::member::confirmation::{
    Comparison, Difference, compare_with_peers, is_unconfirmed, record_confirmation,
};
use crate::member::context::DATA_DIRECTORY;
use crate::member::postmaster::Postmaster;
use crate::member::wal_files::WalFiles;

/// Each comparison has both peers write a checkpoint.
const MAX_COMPARISON_DELAY: Duration = Duration::from_secs(10);

impl Agent<'_> {
    /// Returns false if the server must stop first. It runs meanwhile, so that the peers can read its files.
    pub(super) async fn wait_for_confirmation(&mut self, wal_files: &WalFiles) -> Result<bool> {
        let context = self.context;
        let acceptance_path = context.get_path(DATA_DIRECTORY).join(LOSS_ACCEPTANCE_FILE);
        let (mut difference, mut delay) = (String::new(), STEP_INTERVAL);
        while is_unconfirmed(context) {
            let (eligibility_sender, mut eligibility) = watch::channel([false; MEMBER_COUNT]);
            let mut comparison = pin!(async move {
                sleep(delay).await;
                let _ = eligibility
                    .wait_for(|flags| flags.contains(&true))
                    .await
                    .map(drop);
                compare_with_peers(context, wal_files, |index| eligibility.borrow()[index]).await
            });
            delay = MAX_COMPARISON_DELAY.min(delay * 2);
            self.condition = DataCondition::Impaired(format!(
                "no peer has confirmed the data, which was used without the page guard{difference}; if none can, \
                 create {DATA_DIRECTORY}/{LOSS_ACCEPTANCE_FILE} to accept the files as they are"
            ));
            let comparison = loop {
                if self.postmaster.as_mut().is_none_or(Postmaster::has_exited) {
                    self.start_failure_count += 1;
                    return Ok(false);
                }
                if self.apply_consent()? || acceptance_path.exists() {
                    return Ok(false);
                }
                // A detached member without a position only records its vote for a primary.
                if self.run_step(&ServerState::Unavailable).await?.is_some() {
                    return Ok(false);
                }
                self.publish_report();
                if self.is_vote_required() {
                    return Ok(true);
                }
                eligibility_sender
                    .send_replace(std::array::from_fn(|index| self.can_peer_confirm(index)));
                tokio::select! {
                    result = &mut comparison => break result?,
                    () = sleep(STEP_INTERVAL) => {}
                }
            };
            match comparison {
                Comparison::Confirmed => record_confirmation(context)?,
                Comparison::LostPage(description) => {
                    self.condition = DataCondition::Damaged(description);
                    return Ok(false);
                }
                // Otherwise a page that only the primary has, as of an interrupted build, would leave it no standby.
                Comparison::Disputed(Difference {
                    description,
                    is_local_loss: true,
                }) if delay == MAX_COMPARISON_DELAY => {
                    self.condition = DataCondition::Damaged(description);
                    return Ok(false);
                }
                Comparison::Disputed(Difference { description, .. }) => {
                    difference = format!(", and {description}")
                }
                Comparison::NoUsablePeer => {}
            }
        }
        Ok(true)
    }

    /// Returns whether both peers answer, have no primary, and cannot elect one alone.
    fn is_vote_required(&self) -> bool {
        let peers = self.peers.iter().flatten();
        peers.clone().count() == MEMBER_COUNT - 1
            && !peers
                .clone()
                .any(|peer| peer.is_leader() && self.is_newest_term(peer))
            && !peers.clone().all(|peer| peer.is_trusted)
    }

    /// Excludes a deposed primary, whose newer pages no replay would restore on this member.
    fn can_peer_confirm(&self, peer_index: usize) -> bool {
        let is_current = |peer: &Status| {
            matches!(
                peer.role,
                Role::Primary { .. } | Role::Standby { is_caught_up: true }
            ) && self.is_newest_term(peer)
        };
        self.peers.iter().flatten().count() == MEMBER_COUNT - 1
            && self.peers[peer_index].as_ref().is_some_and(is_current)
    }

    fn is_newest_term(&self, peer: &Status) -> bool {
        peer.term == self.elector.get_status().term
    }
}
