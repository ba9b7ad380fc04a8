//! `SET`, `RESET` and plain calls of `set_config`. The backend runs them, and is then asked for the
//! values by name.

use bytes::Bytes;
use clonesafe_protocol::postgres::create_command;
use clonesafe_protocol::rpc::{SqlResponse, SqlStatement};

use super::Session;
use crate::binding::Binding;
use crate::command::{StatementKind, UNTRACEABLE_SETTING_MESSAGE};
use crate::error::{FEATURE_NOT_SUPPORTED, GuestError};
use crate::literals::{list_values, quote_text};
use crate::set_config::{Argument, Call, MAX_CONSTANT_BYTES, parse_boolean};
use crate::settings::{REPORTED_SETTINGS, Scope};

pub(super) struct SettingChange {
    scope: Scope,
    name: String,
    /// The new value is the one with which the connection has started.
    is_default: bool,
}

impl SettingChange {
    pub(super) fn new(name: String, is_local: bool, is_default: bool) -> Self {
        let scope = match (is_local, is_default) {
            (false, _) => Scope::Session,
            (true, false) => Scope::Block,
            (true, true) => Scope::BlockDefault,
        };
        Self {
            scope,
            name,
            is_default,
        }
    }
}

impl Session {
    /// Has the server check and normalize those settings of the handshake that it would report. A
    /// driver encodes its values by them.
    pub(crate) async fn load_reported_settings(&mut self) -> Result<(), GuestError> {
        let names = REPORTED_SETTINGS.iter().map(|(name, _)| *name);
        let names = names.filter(|name| self.settings.get_value(name).is_some());
        let changes = Vec::from_iter(names.map(|name| SettingChange {
            scope: Scope::Startup,
            name: name.to_owned(),
            is_default: false,
        }));
        if !changes.is_empty() {
            self.run_set(create_command(""), &changes).await?;
        }
        Ok(())
    }

    pub(super) async fn run_set(
        &mut self,
        statement: SqlStatement,
        changes: &[SettingChange],
    ) -> Result<(), GuestError> {
        let statements = self.add_setting_queries(statement, changes);
        let response = self.run_without_block(statements).await?;
        self.record_changes(&response, changes)
    }

    pub(super) async fn run_set_config(
        &mut self,
        statement: SqlStatement,
        kind: StatementKind,
        calls: &[Call],
    ) -> Result<SqlResponse, GuestError> {
        let Some(changes) = resolve_calls(calls, &statement.binding) else {
            return Err(self.refuse_statement(UNTRACEABLE_SETTING_MESSAGE).await);
        };
        let statements = self.add_setting_queries(statement, &changes);
        let response = self.run_in_block(kind, statements).await?;
        self.record_changes(&response, &changes)?;
        Ok(response)
    }

    /// Runs `statement`, which resets the setting `name`, or all of them.
    pub(super) async fn run_reset(
        &mut self,
        statement: SqlStatement,
        name: Option<&str>,
    ) -> Result<(), GuestError> {
        if name.is_some() || self.lock_own_block().await?.is_some() {
            let assignment = self.settings.get_startup_settings().create_assignment(name);
            let statements = [statement].into_iter().chain(assignment);
            self.run_without_block(statements.collect()).await?;
        }
        self.settings.reset_settings(name);
        Ok(())
    }

    /// The last statements of the result read the values of `changes`.
    fn add_setting_queries(
        &self,
        statement: SqlStatement,
        changes: &[SettingChange],
    ) -> Vec<SqlStatement> {
        // The backend's defaults lack the values of the handshake.
        let startup_settings = self.settings.get_startup_settings();
        let defaults = changes.iter().filter(|change| change.is_default);
        let assignments =
            defaults.filter_map(|change| startup_settings.create_assignment(Some(&change.name)));
        let queries = changes.iter().map(|change| {
            create_command(format!(
                "SELECT pg_catalog.encode(pg_catalog.convert_to(value, 'UTF8'), 'hex') \
                 FROM pg_catalog.current_setting({}, true) AS value WHERE value IS NOT NULL",
                quote_text(&change.name)
            ))
        });
        [statement]
            .into_iter()
            .chain(assignments)
            .chain(queries)
            .collect()
    }

    fn record_changes(
        &mut self,
        response: &SqlResponse,
        changes: &[SettingChange],
    ) -> Result<(), GuestError> {
        let outputs = &response.outputs[response.outputs.len().saturating_sub(changes.len())..];
        for (change, output) in changes.iter().zip(outputs) {
            let Some(value) = list_values(output).find_map(|digits| hex::decode(digits).ok())
            else {
                let message = "the name of this setting is not recognized; write it without Unicode escapes, or use set_config";
                return Err(GuestError::new(FEATURE_NOT_SUPPORTED, message));
            };
            let (value, budget) = (String::from_utf8_lossy(&value), &self.worker.budget);
            self.settings
                .add_setting(change.scope, &change.name, &value, budget)?;
        }
        Ok(())
    }
}

/// Returns `None` if a name or a scope is unknown, or if a local value hides a new session value.
fn resolve_calls(calls: &[Call], binding: &Bytes) -> Option<Vec<SettingChange>> {
    let values = Binding::parse(binding)?.values;
    let get_text = |argument: &Argument| match argument {
        Argument::Constant(text) => Some(text.clone()),
        Argument::Parameter(index) => {
            let text = str::from_utf8((*values.get(*index)?)?).ok()?;
            (text.is_ascii() && text.len() <= MAX_CONSTANT_BYTES).then(|| text.to_ascii_lowercase())
        }
        Argument::Null | Argument::Expression => None,
    };
    let mut changes = Vec::<SettingChange>::new();
    for [name, value, is_local] in calls {
        let (name, is_local) = (get_text(name)?, parse_boolean(&get_text(is_local)?)?);
        if (changes.iter())
            .any(|earlier| earlier.name == name && (earlier.scope != Scope::Session) != is_local)
        {
            return None;
        }
        let is_default = match value {
            Argument::Parameter(index) => values.get(*index)?.is_none(),
            _ => *value == Argument::Null,
        };
        changes.push(SettingChange::new(name, is_local, is_default));
    }
    Some(changes)
}
