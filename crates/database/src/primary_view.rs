//! The polls of the members, which all pools of a node share.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::DatabaseError;
use crate::members::parse_members;
use crate::primary::PrimaryTracker;
use crate::state_directory::get_state_directory;

static NODE_VIEW: Mutex<Weak<PrimaryView>> = Mutex::new(Weak::new());

/// The polls end when the last pool drops this.
pub(crate) struct PrimaryView {
    url: String,
    pub(crate) tracker: Arc<PrimaryTracker>,
    /// Errors that only an operator can fix. Each poll repeats them.
    pub(crate) fatal_errors: watch::Sender<Option<DatabaseError>>,
    _monitors: JoinSet<()>,
}

impl PrimaryView {
    /// In a process that is no node, each call starts its own view, with its own history.
    pub(crate) fn get_or_start(url: &str) -> Result<Arc<Self>, DatabaseError> {
        let mut node_view = NODE_VIEW.lock();
        if let Some(view) = node_view.upgrade().filter(|view| view.url == url) {
            return Ok(view);
        }
        let tracker = Arc::new(PrimaryTracker::new(parse_members(url)?));
        let fatal_errors = watch::Sender::new(None);
        let monitors = (0..tracker.members.len())
            .map(|index| Arc::clone(&tracker).monitor_member(index, fatal_errors.clone()));
        let view = Arc::new(Self {
            _monitors: monitors.collect(),
            url: url.to_owned(),
            tracker,
            fatal_errors,
        });
        if get_state_directory().is_some() {
            *node_view = Arc::downgrade(&view);
        }
        Ok(view)
    }
}
