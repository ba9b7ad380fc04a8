//! A connection's settings. They are applied again before each of its statements that needs them.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::BytesMut;
use clonesafe_protocol::postgres::{create_command, write_message};
use clonesafe_protocol::rpc::SqlStatement;
use serde::{Deserialize, Serialize};

use crate::budget::{Budget, Charge};
use crate::command::{ISOLATION_MESSAGE, is_transaction_mode};
use crate::error::{FEATURE_NOT_SUPPORTED, GuestError, LIMIT_EXCEEDED};
use crate::image_sessions::SavedSetting;
use crate::literals::quote_text;

const MAX_SETTING_COUNT: usize = 512;
/// Stands for the settings whose names are unknown, which exist only on the backend. Its value tells
/// whose they are.
pub(crate) const UNLISTED_NAME: &str = "";
/// The session value of a setting that was changed in an unknown scope.
const LOST_VALUE: &str = "\0";

/// The settings whose changes a server reports, with the values with which every backend starts.
pub(crate) const REPORTED_SETTINGS: [(&str, &str); 5] = [
    ("client_encoding", "UTF8"),
    ("DateStyle", "ISO, MDY"),
    ("IntervalStyle", "postgres"),
    ("TimeZone", "UTC"),
    ("standard_conforming_strings", "on"),
];

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Scope {
    Startup,
    Session,
    Block,
}

struct Setting {
    scope: Scope,
    /// In lower case.
    name: String,
    value: String,
    _charge: Option<Charge>,
}

impl Setting {
    fn is_unknown(&self) -> bool {
        self.name == UNLISTED_NAME || self.value == LOST_VALUE
    }
}

/// The last setting with a name is in effect.
#[derive(Clone, Default)]
pub(crate) struct Settings(Vec<Arc<Setting>>);

impl Settings {
    pub(crate) fn from_saved(saved: &[SavedSetting], budget: &Budget) -> Result<Self, GuestError> {
        let mut settings = Self::default();
        for SavedSetting { scope, name, value } in saved {
            settings.add_setting(*scope, name, value, budget)?;
        }
        Ok(settings)
    }

    pub(crate) fn to_saved(&self) -> Vec<SavedSetting> {
        let save_setting = |setting: &Arc<Setting>| SavedSetting {
            scope: setting.scope,
            name: setting.name.clone(),
            value: setting.value.clone(),
        };
        self.0.iter().map(save_setting).collect()
    }

    pub(crate) fn add_setting(
        &mut self,
        scope: Scope,
        name: &str,
        value: &str,
        budget: &Budget,
    ) -> Result<(), GuestError> {
        let (name, value) = (name.to_ascii_lowercase(), value.to_owned());
        if is_transaction_mode(&name, &value) {
            return Err(GuestError::new(FEATURE_NOT_SUPPORTED, ISOLATION_MESSAGE));
        }
        // These describe one transaction, and a backend refuses them after its first query.
        if name.starts_with("transaction_") && !name.ends_with("timeout") || name == "seed" {
            return Ok(());
        }
        self.remove_settings(scope, Some(&name));
        if self.0.len() == MAX_SETTING_COUNT {
            let message = format!("a connection can have {MAX_SETTING_COUNT} settings");
            return Err(GuestError::new(LIMIT_EXCEEDED, &message));
        }
        self.0.push(Arc::new(Setting {
            _charge: Some(budget.charge_bytes(name.len() + value.len())?),
            scope,
            name,
            value,
        }));
        Ok(())
    }

    /// Adds a value that is certain only until the block ends.
    pub(crate) fn add_unscoped_setting(
        &mut self,
        name: &str,
        value: &str,
        budget: &Budget,
    ) -> Result<(), GuestError> {
        self.add_setting(Scope::Session, name, LOST_VALUE, budget)?;
        self.add_setting(Scope::Block, name, value, budget)
    }

    /// Records that the backend may have further values, which the next change discards.
    pub(crate) fn record_unlisted_change(&mut self) {
        if self.get_value(UNLISTED_NAME).is_none() {
            self.0.push(Arc::new(Setting {
                scope: Scope::Block,
                name: UNLISTED_NAME.to_owned(),
                value: "trigger".to_owned(),
                _charge: None,
            }));
        }
    }

    pub(crate) fn has_unknown_values(&self, scope: Scope) -> bool {
        (self.0.iter()).any(|setting| setting.scope == scope && setting.is_unknown())
    }

    pub(crate) fn has_any_unknown_value(&self) -> bool {
        self.0.iter().any(|setting| setting.is_unknown())
    }

    pub(crate) fn remove_unknown_values(&mut self) {
        self.0.retain(|setting| !setting.is_unknown());
    }

    /// Returns the names of the settings whose value in effect is unknown.
    pub(crate) fn list_lost_names(&self) -> impl Iterator<Item = &str> {
        let settings = self.0.iter().filter(|setting| setting.value == LOST_VALUE);
        let names = settings.map(|setting| setting.name.as_str());
        names.filter(|name| self.get_value(name).is_none())
    }

    /// Returns whether `create_change` can lead from `applied` to these settings.
    pub(crate) fn can_follow(&self, applied: &Self) -> bool {
        let owner = self.get_value(UNLISTED_NAME);
        owner.is_none() || owner == applied.get_value(UNLISTED_NAME)
    }

    pub(crate) fn list_local_names(&self) -> impl Iterator<Item = &str> {
        let settings = self
            .0
            .iter()
            .filter(|setting| setting.scope == Scope::Block);
        settings.map(|setting| setting.name.as_str())
    }

    /// Returns the value that the end of the block restores.
    pub(crate) fn get_session_value(&self, name: &str) -> Option<&str> {
        let is_match =
            |setting: &&Arc<Setting>| setting.scope != Scope::Block && setting.name == name;
        Some(&self.0.iter().rfind(is_match)?.value)
    }

    /// Removes all settings of `scope` if `name` is `None`.
    pub(crate) fn remove_settings(&mut self, scope: Scope, name: Option<&str>) {
        let is_kept = |setting: &Arc<Setting>| {
            setting.scope != scope || name.is_some_and(|name| name != setting.name)
        };
        self.0.retain(is_kept);
    }

    pub(crate) fn get_value(&self, name: &str) -> Option<&str> {
        let mut settings = self.0.iter().rev();
        let setting = settings.find(|setting| setting.name.eq_ignore_ascii_case(name))?;
        Some(setting.value.as_str()).filter(|value| *value != LOST_VALUE)
    }

    pub(crate) fn get_startup_value(&self, name: &str) -> Option<&str> {
        let is_match =
            |setting: &&Arc<Setting>| setting.scope == Scope::Startup && setting.name == name;
        Some(&self.0.iter().find(is_match)?.value)
    }

    /// Returns the statement that leads from `applied` to these settings, if they differ.
    pub(crate) fn create_change(&self, applied: &Self) -> Option<SqlStatement> {
        let settings = self.0.iter().chain(&applied.0);
        let names = BTreeSet::from_iter(settings.map(|setting| &setting.name));
        let is_reset = !applied.can_follow(self);
        let calls = names
            .into_iter()
            .filter(|name| *name != UNLISTED_NAME)
            .filter_map(|name| {
                let (value, old_value) = (
                    self.get_value(name),
                    applied.get_value(name).filter(|_| !is_reset),
                );
                (value != old_value).then(|| format_set_config(name, value))
            });
        let reset = is_reset.then(|| "clonesafe_api.reset_settings()".to_owned());
        let calls = reset.into_iter().chain(calls);
        let calls = Vec::from_iter(calls).join(", ");
        (!calls.is_empty()).then(|| create_command(format!("SELECT {calls}")))
    }

    /// Writes a ParameterStatus message for each value that differs from the one in `reported`.
    pub(crate) fn write_statuses(&self, reported: &Self, output: &mut BytesMut) {
        for (name, default) in REPORTED_SETTINGS {
            let value = self.get_value(name).unwrap_or(default);
            if value != reported.get_value(name).unwrap_or(default) {
                write_status(output, name, value);
            }
        }
    }
}

/// Without a `value`, the call resets the setting.
fn format_set_config(name: &str, value: Option<&str>) -> String {
    let value = value.map_or("NULL".to_owned(), quote_text);
    format!(
        "pg_catalog.set_config({}, {value}, false)",
        quote_text(name)
    )
}

pub(crate) fn write_status(output: &mut BytesMut, name: &str, value: &str) {
    write_message(
        output,
        b'S',
        &[name.as_bytes(), b"\0", value.as_bytes(), b"\0"],
    );
}
