//! Takes a statement's changes of settings into its connection, and refuses to continue a connection
//! whose settings are no longer known.

use std::sync::atomic::Ordering;

use clonesafe_protocol::postgres::create_command;
use clonesafe_protocol::rpc::SqlResponse;

use super::{Caller, StatementOutput, Transaction, get_error};
use crate::error::GuestError;
use crate::literals::{list_values, quote_texts};
use crate::setting_changes::{SettingQueries, add_queried_settings, add_reported_settings};
use crate::settings::{Scope, Settings};

/// Returns the row `setters` of `list_statement_changes`.
const SETTERS_SQL: &str = "SELECT pg_catalog.concat('setters ', pg_catalog.encode(\
    pg_catalog.convert_to(clonesafe_api.describe_setters(NULL)::pg_catalog.text, 'UTF8'), 'hex'))";
const UNKNOWN_SETTING_MESSAGE: &str = "a function may have changed a setting whose name or scope cannot be determined, and its \
    connection has needed it after a COMMIT or after another connection; let that function set a constant \
    name in one scope, or call set_config without a schema name and without a SET search_path clause";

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
        let mut has_deferred_setter = false;
        for output in response.outputs[index + 1..]
            .iter()
            .take(queries.reads.len())
        {
            for row in list_values(output) {
                self.setters.record_row(row, caller.worker);
                has_deferred_setter |= row == "deferred";
            }
            add_queried_settings(&mut settings, output, caller.id, budget)?;
        }
        let scope = match caller.is_implicit {
            true => Scope::Session,
            false => Scope::Block,
        };
        add_reported_settings(&mut settings, &response.parameter_statuses, scope, budget)?;
        Ok(StatementOutput {
            messages,
            settings,
            has_deferred_setter,
        })
    }

    /// Describes the database's code without the caller's `statement_timeout`, which can be too short
    /// for a large catalog. Returns false if the transaction had that description, or still lacks it.
    pub(super) async fn load_setters(&mut self, caller: &Caller<'_>) -> Result<bool, GuestError> {
        if self.setters.is_verified() {
            return Ok(false);
        }
        let query = vec![create_command(SETTERS_SQL)];
        let response = self.run_isolated(&Settings::default(), true, query).await?;
        for row in list_values(&response.outputs.concat()) {
            self.setters.record_row(row, caller.worker);
        }
        Ok(self.setters.is_verified())
    }

    /// Fails the invocation if the backend has discarded settings of the caller whose names are unknown.
    pub(super) fn check_unlisted_settings(&mut self, caller: &Caller) -> Result<(), GuestError> {
        match caller.settings.can_follow(&self.applied_settings) {
            true => Ok(()),
            false => Err(self.refuse_overlap(UNKNOWN_SETTING_MESSAGE)),
        }
    }

    /// Takes the caller's `settings` after a statement.
    pub(super) fn record_settings(&mut self, caller: &Caller, settings: &Settings) {
        if settings.has_unknown_values(Scope::Session) {
            // The connection could not continue in another invocation.
            caller.worker.is_inconsistent.store(true, Ordering::Relaxed);
        }
        self.unlisted_owner_id = settings
            .has_unknown_values(Scope::Block)
            .then_some(caller.id);
    }

    /// Fails the invocation if the caller's statement may have read one of `settings` that is lost.
    pub(super) async fn check_lost_settings(
        &mut self,
        caller: &Caller<'_>,
        settings: &Settings,
    ) -> Result<(), GuestError> {
        let effects = caller.effects;
        if settings.list_lost_names().next().is_none()
            || !effects.may_use_tables() && !effects.reads_setting
        {
            return Ok(());
        }
        // Any statement can depend on a built-in setting.
        if !effects.reads_setting && settings.list_lost_names().all(|name| name.contains('.')) {
            let names = quote_texts(&effects.called_names);
            let query = create_command(format!(
                "SELECT clonesafe_api.may_have_read_settings({names})"
            ));
            let response = self.run_isolated(settings, true, vec![query]).await;
            if response.is_ok_and(|response| list_values(&response.outputs.concat()).eq(["f"])) {
                return Ok(());
            }
        }
        Err(self.fail_invocation(UNKNOWN_SETTING_MESSAGE, true))
    }
}
