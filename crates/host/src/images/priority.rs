//! The order in which versions get a host's memory.

use std::time::Duration;

use clonesafe_protocol::rpc::{Catalog, FunctionVersion};
use tokio::time::{sleep, timeout};

use super::{Entry, ImageCache};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A load reserves its memory once it has the image's index. One that has not by now is stalled.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Priority {
    /// Named by a qualifier, being rolled out, or superseded.
    #[default]
    NoTraffic,
    Canary,
    Current,
}

impl Priority {
    pub(super) fn find_in_catalog(catalog: &Catalog, version: &FunctionVersion) -> Self {
        let mut functions = catalog.functions.iter();
        match functions.find(|function| function.name == version.function_name) {
            Some(function) if function.current_version == Some(version.number) => Self::Current,
            Some(function) if function.canary_version == Some(version.number) => Self::Canary,
            _ => Self::NoTraffic,
        }
    }
}

impl ImageCache {
    /// Lets versions with a higher priority take the memory that they can use now.
    pub(super) async fn wait_for_higher_priorities(&self, version_id: u64) {
        let must_wait = || {
            let entries = self.entries.read();
            let priority = entries.get(&version_id).map(|entry| entry.priority);
            let mut others = entries.values();
            others.any(|other| Some(other.priority) > priority && self.is_claiming_memory(other))
        };
        let wait = async {
            while must_wait() {
                sleep(POLL_INTERVAL).await;
            }
        };
        let _ = timeout(RESERVATION_TIMEOUT, wait).await;
    }

    fn is_claiming_memory(&self, entry: &Entry) -> bool {
        let needed_bytes = match &*entry.status.borrow() {
            None => return entry.replaced_by.is_none(),
            Some(result) => result
                .as_ref()
                .err()
                .and_then(|failure| failure.needed_bytes),
        };
        needed_bytes.is_some_and(|byte_count| self.budget.has_room_after(byte_count, 0))
    }
}
