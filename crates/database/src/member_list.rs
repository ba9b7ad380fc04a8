//! The members' current addresses, which a node learns from any member once a machine has been replaced.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use aws_lc_rs::digest::{SHA256, digest};
use clonesafe_transport::write_private_file;
use tokio::sync::watch;

use crate::DatabaseError;
use crate::connection::Connection;
use crate::members::{Member, parse_members};
use crate::primary::POLL_INTERVAL;

/// Follows the setting in the saved file. Release 0.3.0 ignores it, as it is no address.
const RESTORE_SEPARATOR: &str = " restored_at_us=";

struct Members {
    /// The last restore of the database to which the list belongs. Generations compare only within one.
    restored_at_us: i64,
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
    url_members: Vec<Arc<Member>>,
    path: Option<PathBuf>,
}

impl MemberList {
    /// Starts with the addresses that `state_directory` has for `url`, or else with those in `url`.
    pub(crate) fn load_addresses(
        url: &str,
        state_directory: Option<&Path>,
    ) -> Result<Self, DatabaseError> {
        let members = Vec::from_iter(parse_members(url)?.into_iter().map(Arc::new));
        let url_digest = hex::encode(&digest(&SHA256, url.trim().as_bytes()).as_ref()[..8]);
        let list = Self {
            url_members: members.clone(),
            state: watch::Sender::new(Members {
                restored_at_us: 0,
                generation: 0,
                setting: String::new(),
                members,
            }),
            path: state_directory
                .map(|directory| directory.join(format!("member-addresses-{url_digest}"))),
        };
        let saved_text = (list.path.as_ref()).and_then(|path| std::fs::read_to_string(path).ok());
        if let Some(text) = saved_text {
            let (setting, number) = text.split_once(RESTORE_SEPARATOR).unwrap_or((&text, ""));
            list.apply_report(number.parse().unwrap_or(0), Some(setting));
        }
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

    /// Applies the `setting` of any member. `restored_at_us` caches that member's last restore for `connection`.
    pub(crate) async fn follow_member(
        &self,
        connection: &mut Connection,
        setting: Option<&str>,
        restored_at_us: &mut Option<i64>,
    ) -> Result<(), DatabaseError> {
        let setting = setting.filter(|text| !text.is_empty());
        if setting.is_none() && self.get_generation() == 0 {
            return Ok(());
        }
        if restored_at_us.is_none() {
            let table_query = "SELECT WHERE to_regclass('clonesafe.history') IS NOT NULL";
            if !connection.query_rows(table_query, &[]).await?.is_empty() {
                let rows =
                    connection.query_rows("SELECT restored_at_us FROM clonesafe.history", &[]);
                *restored_at_us = rows.await?.first().map(|row| row.get(0));
            }
        }
        self.apply_report(restored_at_us.unwrap_or(0), setting);
        Ok(())
    }

    /// A member of a later restore replaces the list with its own, or else with the URL's.
    fn apply_report(&self, restored_at_us: i64, setting: Option<&str>) {
        self.state.send_if_modified(|state| {
            let is_later = restored_at_us > state.restored_at_us;
            if is_later {
                (state.restored_at_us, state.generation) = (restored_at_us, 0);
                state.setting.clear();
                if setting.is_none() {
                    state.members.clone_from(&self.url_members);
                }
            }
            is_later
        });
        if restored_at_us == self.state.borrow().restored_at_us {
            self.adopt_addresses(setting);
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
                let setting = {
                    let state = state.borrow_and_update();
                    format!(
                        "{}{RESTORE_SEPARATOR}{}",
                        state.setting, state.restored_at_us
                    )
                };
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

    #[test]
    fn member_of_a_later_restore_ends_the_earlier_list() {
        let list = MemberList::load_addresses("postgresql://10.0.0.1:1,10.0.0.2:1", None).unwrap();
        for (restored_at_us, setting, expected_address) in [
            (0, Some("7 10.0.0.1:1 10.0.0.9:1"), "10.0.0.9:1"),
            (0, None, "10.0.0.9:1"),
            (5, None, "10.0.0.2:1"),
            (0, Some("8 10.0.0.1:1 10.0.0.9:1"), "10.0.0.2:1"),
            (5, Some("1 10.0.0.1:1 10.0.0.8:1"), "10.0.0.8:1"),
            (6, Some("1 10.0.0.1:1 10.0.0.7:1"), "10.0.0.7:1"),
        ] {
            list.apply_report(restored_at_us, setting);
            assert_eq!(
                list.get_member(1).address,
                expected_address,
                "after {setting:?}"
            );
        }
    }
}
