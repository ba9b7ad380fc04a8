//! Does what a server does at a block's `COMMIT`, and a released savepoint does not: it runs the
//! deferred triggers, restores the modes of constraints, and empties or drops temporary tables.
//!
//! That waits until the next statement, so the last block's end shares the request of the commit.

use std::collections::{BTreeSet, HashMap, HashSet};

use clonesafe_protocol::postgres::create_command;
use clonesafe_protocol::rpc::SqlStatement;

use super::{Caller, Transaction};
use crate::budget::Charge;
use crate::effects::Kind;
use crate::error::GuestError;
use crate::frames::ConnectionId;
use crate::literals::{list_values, quote_texts};
use crate::settings::Settings;

/// What may have created a connection's temporary tables.
#[derive(Default)]
struct TableSources {
    texts: BTreeSet<String>,
    has_calls: bool,
    charges: Vec<Charge>,
}

#[derive(Default)]
pub(super) struct BlockEnds {
    /// The settings at the `COMMIT` of the blocks whose deferred triggers have not run.
    trigger_settings: Option<Settings>,
    /// Those blocks ended with different settings, and their triggers can only run together.
    has_mixed_settings: bool,
    /// A trigger has failed. A later block can still satisfy it, so they all wait for the commit.
    has_failed_trigger: bool,
    has_set_constraints: bool,
    /// The database has no deferred trigger and no function that creates a temporary table.
    is_schema_plain: bool,
    sources: HashMap<ConnectionId, TableSources>,
    committed_ids: HashSet<ConnectionId>,
    discarded_ids: HashSet<ConnectionId>,
}

impl BlockEnds {
    pub(super) fn record_statement(
        &mut self,
        caller: &Caller,
        text: &[u8],
    ) -> Result<(), GuestError> {
        let effects = caller.effects;
        self.is_schema_plain &= effects.kind != Kind::Other;
        self.has_set_constraints |= effects.is_setting_constraints;
        if effects.is_creating_temporary_table || !effects.called_names.is_empty() {
            let sources = self.sources.entry(caller.id).or_default();
            sources.has_calls |= !effects.called_names.is_empty();
            if effects.is_creating_temporary_table {
                // Hexadecimal doubles it in a request.
                let charge = caller.worker.budget.charge_bytes(2 * text.len())?;
                let is_new = sources.texts.insert(String::from_utf8_lossy(text).into());
                sources.charges.extend(is_new.then_some(charge));
            }
        }
        Ok(())
    }

    pub(super) fn record_commit(&mut self, id: ConnectionId, settings: &Settings) {
        let earlier = self.trigger_settings.replace(settings.clone());
        self.has_mixed_settings |=
            earlier.is_some_and(|earlier| settings.create_change(&earlier).is_some());
        self.committed_ids.insert(id);
    }

    pub(super) fn record_discard(&mut self, id: ConnectionId) {
        self.discarded_ids
            .extend(self.sources.contains_key(&id).then_some(id));
    }

    pub(super) fn list_table_owners(&self) -> impl Iterator<Item = ConnectionId> {
        self.sources.keys().copied()
    }

    fn take_table_actions(&mut self) -> Vec<SqlStatement> {
        let committed = self.committed_ids.drain().map(|id| (id, false));
        let ends = committed.chain(self.discarded_ids.drain().map(|id| (id, true)));
        let mut actions = Vec::new();
        for (id, is_discarded) in ends {
            if let Some(sources) = self.sources.get(&id)
                && (!sources.texts.is_empty() || !self.is_schema_plain)
            {
                let (texts, has_calls) = (quote_texts(&sources.texts), sources.has_calls);
                actions.push(create_command(format!(
                    "SELECT clonesafe_api.clear_temporary_tables({texts}, {has_calls}, {is_discarded})"
                )));
            }
            if is_discarded {
                self.sources.remove(&id);
            }
        }
        actions
    }
}

impl Transaction {
    /// Completes the blocks that have ended since the last statement.
    pub(super) async fn finish_blocks(&mut self) -> Result<(), GuestError> {
        let ends = &mut self.block_ends;
        if ends.is_schema_plain {
            (ends.trigger_settings, ends.has_mixed_settings) = (None, false);
        }
        // The triggers of an open block would run too, before it is complete.
        let has_open_writer = self
            .locks
            .blocks
            .values()
            .any(|block| block.may_have_written);
        if !has_open_writer && ends.trigger_settings.is_some() {
            self.check_trigger_settings().await?;
            let ends = &mut self.block_ends;
            if !ends.has_failed_trigger || ends.has_set_constraints {
                let restores_modes = std::mem::take(&mut ends.has_set_constraints);
                let settings = ends.trigger_settings.clone().unwrap_or_default();
                let call = format!("SELECT clonesafe_api.try_deferred_triggers({restores_modes})");
                let result = self
                    .run_block_end(&settings, vec![create_command(call)])
                    .await?;
                let ends = &mut self.block_ends;
                (ends.has_failed_trigger, ends.is_schema_plain) =
                    (result == "failed", result == "plain");
                ends.trigger_settings.take_if(|_| !ends.has_failed_trigger);
            }
        }
        let actions = self.block_ends.take_table_actions();
        if !actions.is_empty() {
            self.run_block_end(&self.applied_settings.clone(), actions)
                .await?;
        }
        Ok(())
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
