//! The members' current addresses, which a node learns from any member once a machine has been replaced.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use aws_lc_rs::digest::{SHA256, digest};
use clonesafe_transport::write_private_file;
use tokio::sync::watch;

use crate::DatabaseError;
use crate::members::{Member, parse_members};
use crate::primary::POLL_INTERVAL;

struct Members {
    /// Each replacement increases it.
    generation: u64,
    /// The value of `clonesafe.member_addresses`: the generation and each address, separated by spaces.
    setting: String,
    /// By member index.
    members: Vec<Arc<Member>>,
}

#[derive(Clone)]
pub(crate) struct MemberList {
    state: watch::Sender<Members>,
    path: Option<PathBuf>,
}

impl MemberList {
    /// Starts with the addresses that `state_directory` has for `url`, or else with those in `url`.
    pub(crate) fn load_addresses(
        url: &str,
        state_directory: Option<&Path>,
    ) -> Result<Self, DatabaseError> {
        let members = parse_members(url)?.into_iter().map(Arc::new).collect();
        let url_digest = hex::encode(&digest(&SHA256, url.trim().as_bytes()).as_ref()[..8]);
        let list = Self {
            state: watch::Sender::new(Members {
                generation: 0,
                setting: String::new(),
                members,
            }),
            path: state_directory
                .map(|directory| directory.join(format!("member-addresses-{url_digest}"))),
        };
        let saved_setting = list
            .path
            .as_ref()
            .and_then(|path| std::fs::read_to_string(path).ok());
        list.adopt_addresses(saved_setting.as_deref());
        Ok(list)
    }

    pub(crate) fn count_members(&self) -> usize {
        self.state.borrow().members.len()
    }

    pub(crate) fn get_member(&self, member_index: usize) -> Arc<Member> {
        Arc::clone(&self.state.borrow().members[member_index])
    }

    pub(crate) fn get_generation(&self) -> u64 {
        self.state.borrow().generation
    }

    /// Completes once the member `member_index` has another address than at this call.
    pub(crate) fn wait_for_replacement(
        &self,
        member_index: usize,
    ) -> impl Future<Output = DatabaseError> + use<> {
        let (member, mut state) = (self.get_member(member_index), self.state.subscribe());
        async move {
            _ = state
                .wait_for(|state| !Arc::ptr_eq(&state.members[member_index], &member))
                .await
                .is_ok();
            DatabaseError::Connection("the member's machine was replaced".into())
        }
    }

    /// Applies a server's `clonesafe.member_addresses`, if it is newer. An unchanged address keeps its index.
    pub(crate) fn adopt_addresses(&self, setting: Option<&str>) {
        let Some((number, addresses)) = setting.and_then(|text| text.split_once(' ')) else {
            return;
        };
        let Some(generation) = number
            .parse()
            .ok()
            .filter(|number| *number > self.get_generation())
        else {
            return;
        };
        let mut addresses: Vec<SocketAddr> = addresses.split(' ').flat_map(str::parse).collect();
        self.state.send_if_modified(|state| {
            if generation <= state.generation || addresses.len() != state.members.len() {
                return false;
            }
            let mut replaced_members = Vec::new();
            for member in &mut state.members {
                match addresses.iter().position(|address| member.has_address(*address)) {
                    Some(index) => drop(addresses.remove(index)),
                    None => replaced_members.push(member),
                }
            }
            for (member, address) in replaced_members.into_iter().zip(addresses) {
                tracing::info!(member = member.address, %address, "database member has a new address");
                *member = Arc::new(member.replace_address(address));
            }
            (state.generation, state.setting) = (generation, setting.unwrap_or_default().to_owned());
            true
        });
    }

    /// Writes each new list to the node's state directory.
    pub(crate) fn save_changes(&self) -> impl Future<Output = ()> + use<> {
        let (path, mut state) = (self.path.clone(), self.state.subscribe());
        async move {
            while let Some(path) = path.clone()
                && state.changed().await.is_ok()
            {
                let setting = state.borrow_and_update().setting.clone();
                let write = tokio::task::spawn_blocking(move || {
                    write_private_file(&path, setting.as_bytes())
                });
                if let Ok(Err(error)) = write.await {
                    tracing::warn!(%error, "cannot save the database members' addresses");
                    tokio::time::sleep(100 * POLL_INTERVAL).await;
                    state.mark_changed();
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_newer_list_changes_an_address_and_the_others_keep_their_indexes() {
        let list =
            MemberList::load_addresses("postgresql://10.0.0.3:1,10.0.0.2:1,10.0.0.1:1", None)
                .unwrap();
        for setting in [
            "7 10.0.0.9:2 10.0.0.2:1 10.0.0.3:1",
            "6 10.0.0.8:1 10.0.0.2:1 10.0.0.3:1",
            "8 x",
            "",
        ] {
            list.adopt_addresses(Some(setting));
            let addresses = [0, 1, 2].map(|index| list.get_member(index).address.clone());
            assert_eq!(
                addresses,
                ["10.0.0.3:1", "10.0.0.2:1", "10.0.0.9:2"],
                "after {setting:?}"
            );
        }
    }
}
