//! Does what a server does at a block's `COMMIT`, and a released savepoint does not: it runs the
//! deferred triggers and checks, restores the modes of constraints, and empties or drops temporary tables.
//!
//! That waits until the next statement, so the last block's end shares the request of the commit. Only
//! beside another open block do the triggers run at once, since they may have to wait for its locks. So do
//! triggers that can change a session value, which the connection must keep.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use clonesafe_protocol::postgres::create_command;
use clonesafe_protocol::rpc::{SqlResponse, SqlStatement};

use tokio::time::Instant;

use super::usage::{USAGE_SQL, Usage};
use super::waits::MIN_CONCLUSIVE_WAIT;
use super::{Caller, ISOLATED_ID, Transaction};
use crate::effects::{Effects, Kind, MAX_NAME_COUNT};
use crate::error::GuestError;
use crate::frames::ConnectionId;
use crate::literals::{format_ids, list_values, quote_texts};
use crate::setting_changes::SettingQueries;
use crate::settings::Settings;

#[derive(Clone, Default)]
pub(super) struct BlockEnds {
    /// The settings at the `COMMIT` of the blocks whose deferred triggers have not run.
    trigger_settings: Option<Settings>,
    /// The connection of the last of those blocks.
    trigger_owner_id: ConnectionId,
    /// Those blocks ended with different settings, and their triggers can only run together.
    has_mixed_settings: bool,
    /// One of those triggers can write, so no statement must run before it.
    pub(super) has_writing_trigger: bool,
    has_set_constraints: bool,
    /// The keywords and names of the `SET CONSTRAINTS` commands since the triggers have last run.
    mode_words: BTreeSet<String>,
    /// The database has no deferrable constraint.
    is_schema_plain: bool,
}

impl BlockEnds {
    pub(super) fn record_statement(&mut self, effects: &Effects) {
        self.is_schema_plain &= effects.kind != Kind::Other;
        self.has_set_constraints |= effects.is_setting_constraints;
        if self.mode_words.len() < MAX_NAME_COUNT {
            self.mode_words.extend(effects.mode_words.iter().cloned());
        }
    }

    /// Returns the statement that runs the deferred triggers if they can queue further ones.
    fn create_trigger_rounds(&self) -> SqlStatement {
        let words = quote_texts(&self.mode_words);
        create_command(format!("SELECT clonesafe_api.run_trigger_rounds({words})"))
    }

    pub(super) fn record_commit(&mut self, owner_id: ConnectionId, settings: &Settings) {
        self.trigger_owner_id = owner_id;
        let earlier = self.trigger_settings.replace(settings.clone());
        self.has_mixed_settings |=
            earlier.is_some_and(|earlier| settings.create_change(&earlier).is_some());
    }
}

impl Transaction {
    /// Completes the blocks that have ended since the last statement.
    pub(super) async fn finish_blocks(&mut self, caller: &Caller<'_>) -> Result<(), GuestError> {
        let ends = &mut self.block_ends;
        if ends.is_schema_plain {
            (ends.trigger_settings, ends.has_mixed_settings) = (None, false);
        }
        let statement = self.temporary_tables.take_statement();
        if ends.trigger_settings.is_some() || statement.is_some() {
            self.verify_readers(caller, true).await?;
        }
        // The triggers of an open block would run too, before that block is complete.
        if self.block_ends.trigger_settings.is_some() && self.locks.blocks.is_empty() {
            self.release_readers();
            self.run_triggers(ISOLATED_ID, None).await?;
        }
        if let Some(statement) = statement {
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
            if self.locks.verified_ids.contains(&id) {
                self.frames.release_frames(id, 0);
            }
        }
    }

    /// Returns until when the caller waits if a committed block's trigger has yet to write.
    pub(super) fn wait_for_triggers(
        &mut self,
        caller: &Caller,
    ) -> Result<Option<Instant>, GuestError> {
        if !self.block_ends.has_writing_trigger || !caller.effects.may_use_tables() {
            return Ok(None);
        }
        if !self.locks.blocks.contains_key(&caller.id)
            && let Some(end) = self.find_long_grace_end(caller)
        {
            return Ok(Some(end));
        }
        let message = "a block has committed with a deferred trigger that writes, which cannot run \
            while another connection's open block has deferred constraints or its locks; do not overlap such blocks";
        Err(self.refuse_overlap(message))
    }

    /// Runs the deferred triggers of the caller's block if another one is open. Returns until when its
    /// `COMMIT` waits if they may need a lock of that block.
    pub(crate) async fn prepare_commit(
        &mut self,
        caller: &Caller<'_>,
    ) -> Result<Option<Instant>, GuestError> {
        self.locks.waits.record_attempt(Instant::now());
        let id = caller.id;
        let has_written = |transaction: &Self| {
            transaction
                .locks
                .blocks
                .get(&id)
                .is_some_and(|block| block.may_have_written)
        };
        let has_setter =
            (self.locks.blocks.get(&id)).is_some_and(|block| block.has_deferred_setter);
        if self.block_ends.is_schema_plain
            || !has_written(self)
            || !self.has_foreign_block(caller).await? && !has_setter
            || !has_written(self)
        {
            return Ok(None);
        }
        self.measure_usage(caller, None).await?;
        let query = create_command(format!(
            "SELECT clonesafe_api.classify_deferred_triggers({}, {})",
            format_ids(&self.locks.blocks[&id].written_ids),
            format_ids(
                self.locks
                    .list_foreign_blocks(id)
                    .flat_map(|block| &block.written_ids)
            ),
        ));
        let kind = self.run_block_end(caller.settings, vec![query]).await?;
        self.block_ends.is_schema_plain = !kind.contains("defined");
        if kind.contains("queued") || self.block_ends.has_set_constraints {
            let is_writing = kind.contains("writing");
            let is_shared = kind.contains("shared");
            if is_shared || !self.try_triggers(caller, has_setter).await? {
                // The other block may belong to the same thread, so the triggers then wait for its end instead.
                let end = self.limit_wait(caller, compute_commit_wait);
                if is_writing && !is_shared || has_setter {
                    if Instant::now() < end {
                        return self.block_statement(caller).map(|_| Some(end));
                    }
                    (self.locks.waits).record_expiry(caller.started_at, end, MIN_CONCLUSIVE_WAIT);
                }
                if has_setter {
                    let message = "a deferred trigger that can change a session setting cannot run at its \
                        COMMIT, because another connection's block is open; do not overlap such blocks";
                    return Err(self.refuse_overlap(message));
                }
                self.block_ends.has_writing_trigger |= is_writing;
                return Ok(None);
            }
        }
        self.locks.blocks.entry(id).or_default().has_run_triggers = true;
        Ok(None)
    }

    /// Returns false, and leaves the triggers queued, if they may have needed a lock of another block.
    async fn try_triggers(
        &mut self,
        caller: &Caller<'_>,
        has_setter: bool,
    ) -> Result<bool, GuestError> {
        self.check_unlisted_settings(caller)?;
        self.measure_usage(caller, None).await?;
        let (saved_ends, frame_count) =
            (self.block_ends.clone(), self.frames.count_frames(caller.id));
        self.block_ends.record_commit(caller.id, caller.settings);
        self.release_readers();
        self.frames
            .push_frame(caller.id, self.applied_settings.clone());
        let settings = self
            .run_triggers(caller.id, has_setter.then_some(caller))
            .await?;
        let response = self
            .send_commands(vec![create_command(USAGE_SQL)], usize::MAX)
            .await?;
        let usage = Usage::parse(&response.outputs.concat());
        if !self.locks.accept_overlap(caller, false, &[], &[], usage) {
            self.block_ends = saved_ends;
            return self.undo_frames(caller.id, frame_count).map(|()| false);
        }
        if let Some(settings) = &settings {
            self.record_settings(caller, settings);
        }
        self.locks
            .blocks
            .entry(caller.id)
            .or_default()
            .final_settings = settings;
        Ok(true)
    }

    /// Returns the settings of the connection `id` if `prepare_commit` has changed them.
    pub(crate) fn take_final_settings(&mut self, id: ConnectionId) -> Option<Settings> {
        self.locks.blocks.get_mut(&id)?.final_settings.take()
    }

    /// A failure ends the invocation, because the driver has been told that its block is committed.
    /// Returns the settings of `watcher` after the triggers.
    async fn run_triggers(
        &mut self,
        writer_id: ConnectionId,
        watcher: Option<&Caller<'_>>,
    ) -> Result<Option<Settings>, GuestError> {
        self.check_trigger_settings().await?;
        let ends = std::mem::take(&mut self.block_ends);
        let restores_modes = ends.has_set_constraints;
        let call = format!("SELECT clonesafe_api.check_deferred_constraints({restores_modes})");
        let watch_code = |caller| SettingQueries::watch_code(caller, "commit", b"", &self.setters);
        let queries = watcher.map(watch_code).unwrap_or_default();
        let mut statements = Vec::from_iter(self.create_plan_reset(ends.trigger_owner_id));
        statements.extend(queries.watch.clone());
        statements.extend([ends.create_trigger_rounds(), create_command(call)]);
        statements.extend(queries.reads.iter().cloned());
        let settings = ends.trigger_settings.unwrap_or_default();
        let response = self.send_block_end(&settings, statements).await?;
        self.plan_owner_id = Some(ends.trigger_owner_id);
        let index = response
            .outputs
            .len()
            .saturating_sub(1 + queries.reads.len());
        if get_text(response.outputs.get(index)) == "f" {
            self.block_ends.is_schema_plain = true;
            return Ok(None);
        }
        self.frames.record_write(writer_id);
        let output = watcher.map(|caller| self.extract_output(caller, &queries, &response, index));
        let settings = output.transpose()?.map(|output| output.settings);
        match &settings {
            Some(settings) => self.applied_settings.clone_from(settings),
            None if self.setters.is_empty => {}
            None => self.applied_settings.record_unlisted_change(),
        }
        Ok(settings)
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
        let mut statements = Vec::from_iter(settings.create_change(&self.applied_settings));
        let call = create_command("SELECT clonesafe_api.run_deferred_triggers()");
        statements.extend([ends.create_trigger_rounds(), call]);
        let reset = self.create_plan_reset(ends.trigger_owner_id);
        Ok(reset.into_iter().chain(statements).collect())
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
                    that could not run at their COMMIT, because another block was open; do not overlap such blocks";
                return Err(self.refuse_overlap(message));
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
        let response = self.send_block_end(settings, statements).await?;
        Ok(get_text(response.outputs.last()))
    }

    async fn send_block_end(
        &mut self,
        settings: &Settings,
        statements: Vec<SqlStatement>,
    ) -> Result<SqlResponse, GuestError> {
        let mut request = self.take_commands();
        request.extend(self.apply_settings(settings));
        request.extend(statements);
        let response = self.send_statements(request, None).await?;
        if response.has_error {
            return Err(
                self.fail_with_response("the COMMIT of a transaction block failed", &response)
            );
        }
        Ok(response)
    }
}

fn get_text(output: Option<&Bytes>) -> String {
    let values = output.into_iter().flat_map(|output| list_values(output));
    values.collect()
}

/// Returns how much of the handler's `remaining` time a `COMMIT` waits for another block.
fn compute_commit_wait(remaining: Duration) -> Duration {
    remaining / 2
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transaction::overlap::compute_wait_end;

    #[test]
    fn commit_waits_for_half_of_the_remaining_time() {
        let started_at = Instant::now();
        let end = compute_wait_end(
            started_at,
            started_at + Duration::from_secs(6),
            compute_commit_wait,
        );
        assert_eq!(end - started_at, Duration::from_secs(3), "the wait differs");
    }
}
