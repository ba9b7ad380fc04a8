//! The directories in which a node keeps its commit markers and its copy of the key ring: one for each
//! database that it uses.

use std::path::PathBuf;
use std::sync::Weak;

use parking_lot::Mutex;

use crate::DatabaseError;
use crate::marker_log::MarkerLog;
use crate::primary_view::PrimaryView;

static STATE_DIRECTORIES: Mutex<Vec<&StateDirectory>> = Mutex::new(Vec::new());

/// Which trial restores a node joins. Its commits there end with the trial.
#[derive(Clone, Copy, PartialEq)]
pub enum TrialPolicy {
    /// None.
    Refuse,
    /// Any whose original the node has not used.
    Allow,
    /// Also the one that it reaches first, because its supervisor has checked that the URL leads to the
    /// data beside the state directory.
    AllowVerifiedUrl,
}

/// What the pools of a node share for one database.
pub(crate) struct StateDirectory {
    database_url: String,
    pub(crate) path: PathBuf,
    pub(crate) trial_policy: TrialPolicy,
    pub(crate) marker_log: &'static MarkerLog,
    pub(crate) view: Mutex<Weak<PrimaryView>>,
}

/// Every node calls this once for each database, before it opens a pool.
pub fn open_state_directory(
    path: PathBuf,
    database_url: &str,
    trial_policy: TrialPolicy,
) -> Result<(), DatabaseError> {
    let directory = StateDirectory {
        database_url: database_url.to_owned(),
        marker_log: MarkerLog::open_directory(&path)?,
        path,
        trial_policy,
        view: Mutex::default(),
    };
    (STATE_DIRECTORIES.lock()).push(Box::leak(Box::new(directory)));
    Ok(())
}

/// Returns `None` in a process that is no node.
pub(crate) fn find_state_directory(database_url: &str) -> Option<&'static StateDirectory> {
    let directories = STATE_DIRECTORIES.lock();
    let mut directories = directories.iter().copied();
    directories.find(|directory| directory.database_url == database_url)
}
