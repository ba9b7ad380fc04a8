//! The polls of the members, which all pools of a node share.

use std::sync::Arc;

use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::DatabaseError;
use crate::history::History;
use crate::member_list::MemberList;
use crate::primary::PrimaryTracker;
use crate::state_directory::{StateDirectory, find_state_directory};

/// The polls end when the last pool drops this.
pub(crate) struct PrimaryView {
    pub(crate) state_directory: Option<&'static StateDirectory>,
    pub(crate) tracker: Arc<PrimaryTracker>,
    /// Errors that only an operator can fix. Each poll repeats them.
    pub(crate) fatal_errors: watch::Sender<Option<DatabaseError>>,
    _monitors: JoinSet<()>,
}

impl PrimaryView {
    /// In a process that is no node, each call starts its own view, with its own history.
    pub(crate) fn get_or_start(url: &str) -> Result<Arc<Self>, DatabaseError> {
        let state_directory = find_state_directory(url);
        let node_view = state_directory.map(|directory| directory.view.lock());
        if let Some(view) = node_view.as_ref().and_then(|view| view.upgrade()) {
            return Ok(view);
        }
        let history = History::new(state_directory);
        let members =
            MemberList::load_addresses(url, state_directory.map(|directory| &*directory.path))?;
        let save_changes = members.save_changes();
        let tracker = Arc::new(PrimaryTracker::new(members, history));
        let fatal_errors = watch::Sender::new(None);
        let monitors = (0..tracker.members.count_members())
            .map(|index| Arc::clone(&tracker).monitor_member(index, fatal_errors.clone()));
        let mut monitors = JoinSet::from_iter(monitors);
        monitors.spawn(save_changes);
        let view = Arc::new(Self {
            _monitors: monitors,
            state_directory,
            tracker,
            fatal_errors,
        });
        if let Some(mut node_view) = node_view {
            *node_view = Arc::downgrade(&view);
        }
        Ok(view)
    }
}
