//! Does what a server does at a block's `COMMIT`, and a released savepoint does not: it runs the
//! deferred triggers, restores the modes of constraints, and empties or drops temporary tables.
//!
//! That waits until the next statement, so the last block's end shares the request of the commit.

use std::collections::HashSet;

use clonesafe_protocol::postgres::create_command;
use clonesafe_protocol::rpc::SqlStatement;

use super::usage::TableId;
use super::{ISOLATED_ID, Transaction};
use crate::effects::{Effects, Kind};
use crate::error::GuestError;
use crate::literals::{format_ids, list_values};
use crate::settings::Settings;

#[derive(Default)]
pub(super) struct BlockEnds {
    /// The settings at the `COMMIT` of the blocks whose deferred triggers have not run.
    trigger_settings: Option<Settings>,
    /// Those blocks ended with different settings, and their triggers can only run together.
    has_mixed_settings: bool,
    /// A trigger has failed. A later block can still satisfy it, so they all wait for the commit.
    has_failed_trigger: bool,
    has_set_constraints: bool,
    /// The database has no deferred trigger.
    is_schema_plain: bool,
    /// The tables of the blocks that have committed beside an open one, since the last statement.
    overlapped_table_ids: Option<HashSet<TableId>>,
}

impl BlockEnds {
    pub(super) fn record_statement(&mut self, effects: &Effects) {
        self.is_schema_plain &= effects.kind != Kind::Other;
        self.has_set_constraints |= effects.is_setting_constraints;
    }

    pub(super) fn record_commit(&mut self, table_ids: HashSet<TableId>, settings: &Settings) {
        let earlier = self.trigger_settings.replace(settings.clone());
        self.has_mixed_settings |=
            earlier.is_some_and(|earlier| settings.create_change(&earlier).is_some());
        self.overlapped_table_ids
            .get_or_insert_default()
            .extend(table_ids);
    }
}

impl Transaction {
    /// Completes the blocks that have ended since the last statement.
    pub(super) async fn finish_blocks(&mut self) -> Result<(), GuestError> {
        let ends = &mut self.block_ends;
        if ends.is_schema_plain {
            (ends.trigger_settings, ends.has_mixed_settings) = (None, false);
        }
        let table_ids = ends.overlapped_table_ids.take();
        if ends.trigger_settings.is_some() && self.can_run_triggers(table_ids).await? {
            self.check_trigger_settings().await?;
            let ends = &mut self.block_ends;
            if !ends.has_failed_trigger || ends.has_set_constraints {
                let restores_modes = std::mem::take(&mut ends.has_set_constraints);
                let settings = ends.trigger_settings.clone().unwrap_or_default();
                let call = format!("SELECT clonesafe_api.try_deferred_triggers({restores_modes})");
                self.release_readers();
                let result = self
                    .run_block_end(&settings, vec![create_command(call)])
                    .await?;
                if result == "done" {
                    self.frames.record_write(ISOLATED_ID);
                }
                let ends = &mut self.block_ends;
                (ends.has_failed_trigger, ends.is_schema_plain) =
                    (result == "failed", result == "plain");
                ends.trigger_settings.take_if(|_| !ends.has_failed_trigger);
            }
        }
        if let Some(statement) = self.temporary_tables.take_statement() {
            self.release_readers();
            self.frames.record_write(ISOLATED_ID);
            self.run_block_end(&self.applied_settings.clone(), vec![statement])
                .await?;
        }
        Ok(())
    }

    /// Ends the savepoints of the blocks that hold nothing. Their rollback would undo what runs next.
    fn release_readers(&mut self) {
        for id in Vec::from_iter(self.frames.list_owners()) {
            if !self.locks.blocks.contains_key(&id) {
                self.frames.release_frames(id, 0);
            }
        }
    }

    /// Returns false if the triggers of an open block would run too, before that block is complete.
    async fn can_run_triggers(
        &mut self,
        committed_ids: Option<HashSet<TableId>>,
    ) -> Result<bool, GuestError> {
        let writers = Vec::from_iter(
            self.locks
                .blocks
                .values()
                .filter(|block| block.may_have_written || block.has_row_locks),
        );
        if writers.is_empty() {
            return Ok(true);
        }
        let Some(committed_ids) = committed_ids else {
            return Ok(false);
        };
        // No trigger can wait for a row lock, so each of them counts as overlapping such a block.
        let has_row_locks = writers.iter().any(|block| block.has_row_locks);
        let open_ids = writers.iter().flat_map(|block| &block.table_ids);
        let open_ids = format_ids(open_ids.chain(committed_ids.iter().filter(|_| has_row_locks)));
        let committed_ids = format_ids(&committed_ids);
        let query = create_command(format!(
            "SELECT clonesafe_api.classify_triggers({committed_ids}, {open_ids})"
        ));
        match self
            .run_block_end(&self.applied_settings.clone(), vec![query])
            .await?
            .as_str()
        {
            "writing" => {
                let message = "a block has committed with a deferred trigger that writes, which cannot run \
                    while another connection's open block has deferred triggers or row locks; do not overlap such blocks";
                Err(self.fail_invocation(message, true))
            }
            result => Ok(result == "separate"),
        }
    }

    /// Returns the statements that run the remaining deferred triggers with their block's settings.
    /// They would otherwise run inside the runner's `COMMIT`, which has none.
    pub(super) async fn list_trigger_statements(
        &mut self,
    ) -> Result<Vec<SqlStatement>, GuestError> {
        self.check_trigger_settings().await?;
        let ends = &self.block_ends;
        let Some(settings) = ends
            .trigger_settings
            .as_ref()
            .filter(|_| !ends.is_schema_plain)
        else {
            return Ok(Vec::new());
        };
        let call = create_command("SELECT clonesafe_api.run_deferred_triggers()");
        let change = settings.create_change(&self.applied_settings);
        Ok(change.into_iter().chain([call]).collect())
    }

    async fn check_trigger_settings(&mut self) -> Result<(), GuestError> {
        if std::mem::take(&mut self.block_ends.has_mixed_settings) {
            let query = create_command("SELECT clonesafe_api.has_queued_triggers()");
            if self
                .run_block_end(&self.applied_settings.clone(), vec![query])
                .await?
                != "f"
            {
                let message = "transaction blocks with different settings have left deferred triggers \
                    that could not run at their COMMIT, because one failed or another block was open";
                return Err(self.fail_invocation(message, true));
            }
        }
        Ok(())
    }

    /// Returns the value of the last of `statements`.
    async fn run_block_end(
        &mut self,
        settings: &Settings,
        statements: Vec<SqlStatement>,
    ) -> Result<String, GuestError> {
        let mut request = self.take_commands();
        request.extend(self.apply_settings(settings));
        request.extend(statements);
        let response = self.send_statements(request, None).await?;
        if response.has_error {
            return Err(self.fail_with_response("the end of a transaction block failed", &response));
        }
        let values = response
            .outputs
            .last()
            .into_iter()
            .flat_map(|output| list_values(output));
        Ok(values.collect())
    }
}
