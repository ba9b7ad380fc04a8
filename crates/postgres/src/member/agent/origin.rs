//! Keeps backups and copies from forming a database without `clonesafe restore`.

use super::Agent;
use crate::election::Role;
use crate::error::Result;
use crate::initdb::DATA_DIRECTORY;
use crate::restore::manifest::verify_base_backup;
use crate::restore::origin::{bind_data, check_data_origin};

impl Agent<'_> {
    /// Refuses a backup or a copy, unless a peer with the same database has passed this check. Beside such
    /// a peer it is an old disk, which the election tolerates.
    pub(super) async fn check_origin(&self) -> Result<()> {
        let mut peers = self.peers.iter().flatten();
        let has_active_peer =
            peers.any(|peer| !matches!(peer.role, Role::Unavailable | Role::Empty));
        let (directory, account) = (self.context.get_path(""), self.context.account.clone());
        let check = tokio::task::spawn_blocking(move || {
            match check_data_origin(&directory) {
                Err(_) if has_active_peer => verify_base_backup(&directory)?,
                result => result?,
            }
            // A member with a full disk must still report its WAL.
            if let Err(error) = bind_data(&directory.join(DATA_DIRECTORY), &account) {
                tracing::warn!(%error, "cannot renew the data's binding");
            }
            Ok(())
        });
        check.await.expect("the check does not panic")
    }
}
