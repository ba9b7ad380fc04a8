//! Finds the damage that no read of the server has met, before the other copies of that data are needed.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clonesafe_faults::is_injected;
use clonesafe_page_guard::{GuardError, Segment, Store};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::library::attach_empty_table;
use super::maps::{Inspection, recover_maps};
use super::metadata::find_damaged_metadata;
use crate::account::Account;
use crate::error::{IoContext, Result};

/// Each round reads at most 16 MiB.
const PAGES_PER_ROUND: usize = 2048;
/// The pause after a pass over all pages is this multiple of its duration.
const PAUSE_FACTOR: u32 = 4;
const MAX_PAUSE: Duration = Duration::from_secs(3600);

/// A page that fails its checksum or its read, so that PostgreSQL refuses it too.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct UnreadablePage {
    pub(crate) path: String,
    pub(crate) index: usize,
}

/// What a check of a server covers.
#[derive(Clone, Copy)]
pub(crate) enum Scope {
    SizesOnly,
    /// Also every size.
    NextPages,
}

/// One read of every page, smallest files first.
struct Pass {
    /// The last segment is read next, from `next_index`.
    segments: Vec<Segment>,
    next_index: usize,
    /// In the future during the pause before the pass.
    start_time: Instant,
}

/// Outlasts the runs of a server, so that restarts keep no file from being read.
#[derive(Clone)]
pub(crate) struct Checker {
    pub(crate) store: Store,
    pass: Arc<Mutex<Pass>>,
    unreadable_page: Arc<Mutex<Option<UnreadablePage>>>,
}

impl Checker {
    /// Gives `store` an empty table, and continues the pass of `previous`.
    pub(crate) fn new(store: Store, previous: Option<Self>) -> Result<Self> {
        let store = attach_empty_table(store)?;
        if let Some(previous) = previous {
            return Ok(Self { store, ..previous });
        }
        let pass = Pass {
            segments: Vec::new(),
            next_index: 0,
            start_time: Instant::now(),
        };
        Ok(Self {
            store,
            pass: Arc::new(pass.into()),
            unreadable_page: Arc::default(),
        })
    }

    /// Loads the maps for a replay from `redo_lsn`, and runs one round. `has_crashed` applies only to a primary.
    pub(crate) async fn check_stopped_server(
        &self,
        account: Account,
        redo_lsn: u64,
        has_crashed: bool,
    ) -> Result<Inspection> {
        let cancellation = CancellationToken::new();
        let _cancellation_guard = cancellation.clone().drop_guard();
        let check = move |checker: &Self| {
            // The lock awaits the last round of the previous server.
            let (store, mut pass) = (&checker.store, checker.pass.lock());
            pass.start_time = pass.start_time.min(Instant::now());
            loop {
                let inspection =
                    recover_maps(store, &account, redo_lsn, has_crashed, &cancellation)?;
                if inspection.damage.is_some() || cancellation.is_cancelled() {
                    return Ok(inspection);
                }
                match checker.scan_pages(&mut pass) {
                    Ok(()) => {
                        store
                            .remove_reports()
                            .with_path("remove the reports in", &store.map_directory)?;
                        return Ok(inspection);
                    }
                    Err(GuardError::Io(cause)) => {
                        return Err(cause).with_path("check", &store.data_directory);
                    }
                    // The next iteration judges that file.
                    Err(GuardError::Damage { path, .. }) => {
                        store
                            .write_report(&path)
                            .with_path("write", store.get_report_path(&path))?;
                    }
                }
            }
        };
        self.run_blocking(check).await
    }

    /// Returns whether the server must stop. Only [`Self::check_stopped_server`] then declares the data damaged,
    /// because replay may restore the page.
    pub(crate) async fn find_damage(&self, scope: Scope) -> bool {
        let cancellation = CancellationToken::new();
        let _cancellation_guard = cancellation.clone().drop_guard();
        let check = move |checker: &Self| {
            if is_injected("skip_page_guard") {
                return false;
            }
            if checker.store.read_stamp().is_ok_and(|stamp| stamp == 0)
                || !checker.store.get_manifest_path().exists()
            {
                tracing::error!("the server runs without the page guard, or its maps were removed");
                return true;
            }
            if let Some(description) = find_damaged_metadata(&checker.store.data_directory) {
                tracing::warn!("{description}");
                return true;
            }
            let check_sizes = || checker.store.check_sizes("");
            let result = match scope {
                Scope::SizesOnly => check_sizes(),
                Scope::NextPages => {
                    check_sizes().and_then(|()| checker.scan_pages(&mut checker.pass.lock()))
                }
            };
            // Once the server has stopped, the agent may be changing the maps or replacing the data.
            result.is_err_and(|error| {
                !cancellation.is_cancelled() && report_damage(&checker.store, &error)
            })
        };
        self.run_blocking(check).await
    }

    pub(crate) fn get_unreadable_page(&self) -> Option<UnreadablePage> {
        self.unreadable_page.lock().clone()
    }

    /// Forgets the unreadable page if it has become readable. The next round reports any error.
    pub(crate) async fn reread_unreadable_page(&self) {
        if let Some(page) = self.get_unreadable_page() {
            let _ = self
                .run_blocking(|checker| checker.update_unreadable_page(page))
                .await;
        }
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let checker = self.clone();
        let task = tokio::task::spawn_blocking(move || operation(&checker));
        task.await.expect("a check does not panic")
    }

    fn scan_pages(&self, pass: &mut Pass) -> std::result::Result<(), GuardError> {
        if let Some(page) = self.get_unreadable_page() {
            self.update_unreadable_page(page)?;
        }
        if pass.start_time > Instant::now() {
            return Ok(());
        }
        if pass.segments.is_empty() {
            pass.segments = self.store.list_all_segments()?;
            (pass.segments).sort_by_cached_key(|segment| Reverse(segment.count_pages().ok()));
        }
        let mut page_budget = PAGES_PER_ROUND;
        // After an error, the pass continues with the next segment.
        while let Some(segment) = pass.segments.pop() {
            let first_index = std::mem::take(&mut pass.next_index);
            if segment.is_unlogged() {
                continue;
            }
            let page_count = page_budget.min(segment.count_pages()?.saturating_sub(first_index));
            let indexes = first_index..first_index + page_count;
            if let Some(index) = segment.scan_pages(indexes.clone())?
                && self.get_unreadable_page().is_none()
            {
                let path = segment.path.clone();
                self.update_unreadable_page(UnreadablePage { path, index })?;
            }
            page_budget -= page_count;
            if page_budget == 0 {
                pass.next_index = indexes.end;
                pass.segments.push(segment);
                return Ok(());
            }
        }
        pass.start_time = Instant::now() + MAX_PAUSE.min(pass.start_time.elapsed() * PAUSE_FACTOR);
        Ok(())
    }

    /// Reads `page` again, because a read beside a write can return parts of both versions.
    fn update_unreadable_page(&self, page: UnreadablePage) -> std::result::Result<(), GuardError> {
        let segment = self
            .store
            .locate_segment(&page.path)
            .expect("a guarded path");
        let index = segment.scan_pages(page.index..page.index + 1)?;
        *self.unreadable_page.lock() = index.map(|_| page);
        Ok(())
    }
}

/// Returns whether `error` is damage. A check that fails is no evidence, and must not block an election.
fn report_damage(store: &Store, error: &GuardError) -> bool {
    match error {
        GuardError::Damage { path, description } => {
            tracing::warn!("{description}");
            if let Err(error) = store.write_report(path) {
                tracing::warn!(%error, "cannot record the path of the damaged file");
            }
        }
        GuardError::Io(error) => tracing::warn!(%error, "cannot check the data files"),
    }
    matches!(error, GuardError::Damage { .. })
}
