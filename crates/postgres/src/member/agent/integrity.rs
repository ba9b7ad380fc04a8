//! Connects the checks of the data files to the life cycle of the server.

use std::sync::Arc;
use std::time::Duration;

use clonesafe_page_guard::Store;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::election::{Position, ServerState};
use crate::error::Result;
use crate::integrity::{Checker, Scope, UnreadablePage};
use crate::member::confirmation::update_marker;
use crate::member::context::{Context, DATA_DIRECTORY};
use crate::member::control_data::ControlData;
use crate::member::data::read_backup_start;
use crate::member::identity::is_seed;
use crate::member::legacy_record::find_loss_before_upgrade;
use crate::member::page_lsns::record_page_lsns;
use crate::member::process_group::ProcessGroup;
use crate::member::timeline::trim_history_files;
use crate::member::wal_files::WalFiles;

const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// The default of `checkpoint_timeout`.
const MAX_CHECKPOINT_DELAY: Duration = Duration::from_secs(300);
const STATEMENT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Integrity {
    checker: Option<Checker>,
    /// The server's position, if the files' sizes were checked after it was first seen.
    checked_position: Option<Position>,
    /// The last unreadable page that outlasted a checkpoint.
    confirmed_page: Arc<Mutex<Option<UnreadablePage>>>,
}

impl Integrity {
    /// Prepares the page maps for a start of the server, and describes the damage, if there is any.
    pub(super) async fn check_stopped_server(
        &mut self,
        context: &Context,
        control_data: ControlData,
    ) -> Result<Option<String>> {
        let timeline = trim_history_files(context)?;
        let wal_files = WalFiles::new(context, &control_data);
        // The operator's consent covers a seed's lost WAL, and a backup's WAL is still to be replayed.
        let has_crashed = control_data.is_crashed_primary
            && !is_seed(&context.get_path(""))
            && !wal_files.is_backup(&control_data);
        let store = Store::new(context.get_path(DATA_DIRECTORY), control_data.has_checksums);
        // A copy's control file can name a later checkpoint than the one at which its replay starts.
        let backup_start = read_backup_start(&store.data_directory);
        let redo_lsn = backup_start.map_or(control_data.redo_lsn, |(_, lsn)| lsn);
        let checker = Checker::new(store, self.checker.clone())?;
        self.checked_position = None;
        let checker = self.checker.insert(checker);
        if let Some(damage) =
            find_loss_before_upgrade(context, &checker.store, &wal_files, redo_lsn).await?
        {
            return Ok(Some(damage));
        }
        // No primary writes to timeline 1, and a backup was verified against its manifest.
        if timeline > 1 && !wal_files.is_backup(&control_data) {
            update_marker(context, &checker.store)?;
        }
        let inspection =
            (checker.check_stopped_server(context.account.clone(), redo_lsn, has_crashed)).await?;
        if has_crashed {
            record_page_lsns(context, timeline, &inspection.page_lsns)?;
        }
        Ok(inspection.damage)
    }

    pub(super) fn get_checker(&self) -> &Checker {
        self.checker.as_ref().expect("the files were checked")
    }

    /// Returns a future that completes once the server must restart.
    pub(super) fn monitor_server<'a>(
        &self,
        context: &'a Context,
    ) -> impl Future<Output = ()> + use<'a> {
        let (checker, confirmed_page) = (self.get_checker().clone(), self.confirmed_page.clone());
        async move {
            let run_rounds = async {
                while !checker.find_damage(Scope::NextPages).await {
                    sleep(ROUND_INTERVAL).await;
                }
            };
            let confirm_pages = async {
                loop {
                    let page = checker.get_unreadable_page();
                    if page.is_some() && page != *confirmed_page.lock() {
                        write_replayed_pages(context).await;
                        checker.reread_unreadable_page().await;
                    }
                    *confirmed_page.lock() = page;
                    sleep(ROUND_INTERVAL).await;
                }
            };
            tokio::select! {
                () = run_rounds => {}
                () = confirm_pages => {}
            }
        }
    }

    /// Runs before each step of the elector. Removes a position from `state` if a file is short, so that
    /// the member is not elected with it, and describes a page that PostgreSQL would refuse to read.
    pub(super) async fn inspect_state(&mut self, state: &mut ServerState) -> Option<String> {
        let checked_position = self.checked_position.take();
        let is_new = state
            .get_position()
            .is_some_and(|position| Some(position) != checked_position);
        if is_new && self.get_checker().find_damage(Scope::SizesOnly).await {
            *state = ServerState::Unavailable;
        }
        self.checked_position = state.get_position();
        let page = self.get_checker().get_unreadable_page()?;
        let is_confirmed = self.confirmed_page.lock().as_ref() == Some(&page);
        is_confirmed.then(|| format!("page {} of {}", page.index, page.path))
    }
}

/// Returns once a checkpoint has written the pages that replay has repaired in the server's buffers, such
/// as those that a power loss or a base backup tore. A standby's checkpoint needs one of its primary.
async fn write_replayed_pages(context: &Context) {
    let run_statement = async |member_index, statement: &str| {
        let mut command = context.create_client_command("psql", member_index);
        command.args(["-XAt", "--command", statement]);
        let output = timeout(
            STATEMENT_TIMEOUT,
            ProcessGroup::run_command("psql", command),
        )
        .await;
        Some(output.ok()?.ok()?.trim().to_owned())
    };
    let own_index = context.member_index;
    let query = loop {
        match run_statement(own_index, "SELECT pg_last_wal_replay_lsn()").await {
            Some(lsn) => break format!("SELECT redo_lsn >= '{lsn}' FROM pg_control_checkpoint()"),
            None => sleep(ROUND_INTERVAL).await,
        }
    };
    let mut delay = ROUND_INTERVAL;
    while run_statement(own_index, &query).await.as_deref() != Some("t") {
        for index in context.list_peer_indexes().into_iter().chain([own_index]) {
            run_statement(index, "CHECKPOINT").await;
        }
        sleep(delay).await;
        delay = MAX_CHECKPOINT_DELAY.min(delay * 2);
    }
}
