//! Takes a statement's changes of settings into its connection, and refuses to continue a connection
//! whose settings are no longer known.

use std::sync::atomic::Ordering;

use clonesafe_protocol::rpc::SqlResponse;

use super::{Caller, StatementOutput, Transaction, get_error};
use crate::error::GuestError;
use crate::literals::list_values;
use crate::setting_changes::{SettingQueries, add_queried_settings, add_reported_settings};
use crate::settings::{Scope, Settings};

impl Transaction {
    /// The outputs after the one at `index` are those of `queries`.
    pub(super) fn extract_output(
        &mut self,
        caller: &Caller,
        queries: &SettingQueries,
        response: &SqlResponse,
        index: usize,
    ) -> Result<StatementOutput, GuestError> {
        let messages = response.outputs.get(index).filter(|_| !response.has_error);
        let messages = messages.ok_or_else(|| get_error(response))?.clone();
        let (mut settings, budget) = (caller.settings.clone(), &caller.worker.budget);
        for output in response.outputs[index + 1..]
            .iter()
            .take(queries.reads.len())
        {
            self.has_setting_code &= list_values(output).next() != Some("none");
            add_queried_settings(&mut settings, output, caller.id, budget)?;
        }
        let scope = match caller.is_implicit {
            true => Scope::Session,
            false => Scope::Block,
        };
        add_reported_settings(&mut settings, &response.parameter_statuses, scope, budget)?;
        Ok(StatementOutput { messages, settings })
    }

    /// Fails the invocation if the backend has discarded settings of the caller whose names are unknown.
    pub(super) fn check_unlisted_settings(&mut self, caller: &Caller) -> Result<(), GuestError> {
        match caller.settings.can_follow(&self.applied_settings) {
            true => Ok(()),
            false => Err(self.fail_unknown_setting()),
        }
    }

    /// Takes the caller's `settings` after a statement.
    pub(super) fn record_settings(
        &mut self,
        caller: &Caller,
        settings: &Settings,
    ) -> Result<(), GuestError> {
        if settings.has_unknown_values(Scope::Session) {
            // The connection could not continue in another invocation.
            caller.worker.is_inconsistent.store(true, Ordering::Relaxed);
        }
        self.unlisted_owner_id = settings
            .has_unknown_values(Scope::Block)
            .then_some(caller.id);
        match settings.has_lost_value()
            && (caller.effects.may_use_tables() || caller.effects.reads_setting)
        {
            true => Err(self.fail_unknown_setting()),
            false => Ok(()),
        }
    }

    fn fail_unknown_setting(&mut self) -> GuestError {
        let message = "a function has changed a setting whose name or scope cannot be determined, and its \
            connection has continued after a COMMIT or after another connection; call set_config there with a \
            constant name and a constant is_local, or without a schema name and a SET search_path clause";
        self.fail_invocation(message, true)
    }
}
