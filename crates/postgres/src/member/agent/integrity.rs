//! Connects the checks of the data files to the life cycle of the server.

use std::sync::Arc;

use crate::election::ServerState;
use crate::error::Result;
use crate::member::context::Context;
use crate::member::control_data::ControlData;
use crate::member::file_check::FileCheck;
use crate::member::file_monitor::{FileMonitor, Finding};
use crate::member::identity::is_seed;
use crate::member::page_lsns::{read_emptied_files, record_page_lsns};
use crate::member::sync_failure::has_lost_writes;
use crate::member::timeline::trim_history_files;
use crate::member::wal_files::WalFiles;

#[derive(Default)]
pub(super) struct Integrity {
    /// Exists from a successful check until the end of the incarnation.
    monitor: Option<Arc<FileMonitor>>,
    /// The redo LSN from before a failed sync, until its writes are replayed or the data is replaced.
    sync_failure_lsn: Option<u64>,
    /// Whether a server has found an unreadable page in this data, which a rewind does not repair.
    had_unreadable_page: bool,
}

impl Integrity {
    /// Reads all pages before the server starts, and describes their damage, if there is any.
    pub(super) async fn check_stopped_server(
        &mut self,
        context: &Context,
        control_data: ControlData,
    ) -> Result<Option<String>> {
        if has_lost_writes(context, control_data.redo_lsn, self.sync_failure_lsn)? {
            return Ok(Some("a checkpoint has followed a failed write".to_owned()));
        }
        self.sync_failure_lsn = None;
        let timeline = trim_history_files(context)?;
        // The operator's consent covers a seed's lost WAL, and a backup's WAL is still to be replayed.
        let has_crashed = control_data.is_crashed_primary
            && !is_seed(&context.get_path(""))
            && !WalFiles::new(context, &control_data).is_backup(&control_data);
        let emptied_files = read_emptied_files(context, timeline);
        let (mut check, damage) =
            FileCheck::check_stopped_server(context, control_data, has_crashed, emptied_files)
                .await?;
        check.has_torn_pages &= !self.had_unreadable_page;
        if has_crashed {
            record_page_lsns(context, timeline, &std::mem::take(&mut check.page_lsns))?;
        }
        self.monitor = Some(Arc::new(FileMonitor::new(check)));
        Ok(damage)
    }

    /// Returns a future that completes once the server must stop.
    pub(super) fn monitor_server<'a>(
        &self,
        context: &'a Context,
    ) -> impl Future<Output = Finding> + use<'a> {
        let monitor = self.monitor.clone().expect("the files were checked");
        async move { monitor.monitor_files(context).await }
    }

    /// Returns the description of the damage, if `finding` is one.
    pub(super) fn record_finding(&mut self, finding: Finding) -> Option<String> {
        match finding {
            Finding::Damage(description) => return Some(description),
            Finding::StaleMap => {}
            Finding::SyncFailure { redo_lsn } => self.sync_failure_lsn = Some(redo_lsn),
        }
        None
    }

    /// Runs before each step of the elector. Removes a position from `state` until the files were
    /// checked after it, and describes a page that PostgreSQL would refuse to read.
    pub(super) fn inspect_state(&mut self, state: &mut ServerState) -> Option<String> {
        let monitor = self.monitor.as_ref()?;
        monitor.withhold_position(state);
        let unreadable_page = monitor.get_unreadable_page();
        self.had_unreadable_page |= unreadable_page.is_some();
        unreadable_page
    }

    pub(super) fn end_incarnation(&mut self) {
        self.monitor = None;
    }

    /// Runs after the agent's shutdown has stopped the server.
    pub(super) async fn record_shutdown(&self, context: &Context) {
        if let Some(monitor) = &self.monitor {
            monitor.record_final_state(context).await;
        }
    }

    /// Runs after rewound or copied data was installed.
    pub(super) fn record_replacement(&mut self, is_rewound: bool) {
        self.had_unreadable_page &= is_rewound;
        self.sync_failure_lsn = None;
    }
}
