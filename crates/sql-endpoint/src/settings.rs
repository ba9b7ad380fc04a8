//! A connection's settings. The backend gets them at the start of each of its transaction blocks.

use std::sync::Arc;

use bytes::BytesMut;
use clonesafe_protocol::postgres::{HEADER_BYTES, create_command, split_messages, write_message};
use clonesafe_protocol::rpc::SqlStatement;
use serde::{Deserialize, Serialize};

use crate::budget::{Budget, MemoryPermit};
use crate::command::{ISOLATION_MESSAGE, is_transaction_mode};
use crate::error::{FEATURE_NOT_SUPPORTED, GuestError, LIMIT_EXCEEDED};
use crate::image_sessions::SavedSetting;
use crate::literals::quote_text;

const MAX_SETTING_COUNT: usize = 512;
/// The first only labels a backend, and the runner changes the others itself.
const UNCHECKED_NAMES: [&str; 3] = [
    "application_name",
    "idle_in_transaction_session_timeout",
    "statement_timeout",
];

/// These describe one transaction, and a backend refuses them after its first query.
const TRANSACTION_MODE_NAMES: [&str; 3] = [
    "transaction_deferrable",
    "transaction_isolation",
    "transaction_read_only",
];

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
    /// Like `Block`, for the value `DEFAULT`. `RESET ALL` skips such a setting, and so keeps its session value.
    BlockDefault,
}

struct Setting {
    scope: Scope,
    /// In lower case.
    name: String,
    value: String,
    _permit: Option<MemoryPermit>,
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
        self.0
            .retain(|setting| setting.scope != scope || !setting.name.eq_ignore_ascii_case(name));
        self.push_setting(scope, name, value, budget)
    }

    /// Keeps an earlier value of `name`, which a partial value such as `DateStyle = ISO` modifies.
    pub(crate) fn push_setting(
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
        if TRANSACTION_MODE_NAMES.contains(&name.as_str()) || name == "seed" {
            return Ok(());
        }
        if self.0.len() == MAX_SETTING_COUNT {
            let message = format!("a connection can have {MAX_SETTING_COUNT} settings");
            return Err(GuestError::new(LIMIT_EXCEEDED, &message));
        }
        self.0.push(Arc::new(Setting {
            _permit: Some(budget.reserve_bytes(name.len() + value.len())?),
            scope,
            name,
            value,
        }));
        Ok(())
    }

    /// Adds the values in the ParameterStatus messages `statuses` that a routine has set.
    pub(crate) fn add_reported_settings(
        &mut self,
        statuses: &[u8],
        budget: &Budget,
    ) -> Result<(), GuestError> {
        for message in split_messages(statuses) {
            let body = String::from_utf8_lossy(&message[HEADER_BYTES..]);
            let mut fields = body.split('\0');
            if let (Some(name), Some(value)) = (fields.next(), fields.next())
                && let Some((_, default)) = REPORTED_SETTINGS.iter().find(|known| known.0 == name)
                && value != self.get_value(name).unwrap_or(default)
            {
                self.add_setting(Scope::Block, name, value, budget)?;
            }
        }
        Ok(())
    }

    pub(crate) fn remove_local_settings(&mut self) {
        self.0
            .retain(|setting| matches!(setting.scope, Scope::Startup | Scope::Session));
    }

    /// Applies `RESET name`, or `RESET ALL`.
    pub(crate) fn reset_settings(&mut self, name: Option<&str>) {
        let previous = self.0.clone();
        let is_reset = |own_name: &str| match name {
            Some(name) => name == own_name,
            None => (previous.iter().rfind(|setting| setting.name == own_name))
                .is_some_and(|setting| setting.scope != Scope::BlockDefault),
        };
        self.0
            .retain(|setting| setting.scope == Scope::Startup || !is_reset(&setting.name));
    }

    pub(crate) fn get_value(&self, name: &str) -> Option<&str> {
        let mut settings = self.0.iter().rev();
        let setting = settings.find(|setting| setting.name.eq_ignore_ascii_case(name))?;
        Some(&setting.value)
    }

    pub(crate) fn get_startup_settings(&self) -> Self {
        let settings = self
            .0
            .iter()
            .filter(|setting| setting.scope == Scope::Startup);
        Self(settings.cloned().collect())
    }

    pub(crate) fn has_same_values(&self, other: &Self) -> bool {
        let mut settings = self.0.iter().chain(&other.0);
        settings.all(|setting| self.get_value(&setting.name) == other.get_value(&setting.name))
    }

    /// Returns the statement that gives a backend the setting `name`, or all of them.
    pub(crate) fn create_assignment(&self, name: Option<&str>) -> Option<SqlStatement> {
        let settings = self
            .0
            .iter()
            .filter(|setting| name.is_none_or(|name| name == setting.name));
        create_select(settings.map(|setting| {
            let (name, value) = (quote_text(&setting.name), quote_text(&setting.value));
            format!("pg_catalog.set_config({name}, {value}, false) IS NULL")
        }))
    }

    /// Returns the statement that fails if code has reset a setting of the handshake.
    pub(crate) fn create_startup_check(&self) -> Option<SqlStatement> {
        let settings = (self.0.iter()).filter(|setting| {
            setting.scope == Scope::Startup && !UNCHECKED_NAMES.contains(&setting.name.as_str())
        });
        create_select(settings.filter_map(|setting| {
            let (name, value) = (
                quote_text(&setting.name),
                quote_text(self.get_value(&setting.name)?),
            );
            Some(format!(
                "clonesafe_api.check_startup_setting({name}, {value})"
            ))
        }))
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

fn create_select(expressions: impl Iterator<Item = String>) -> Option<SqlStatement> {
    let list = Vec::from_iter(expressions).join(", ");
    (!list.is_empty()).then(|| create_command(format!("SELECT {list}")))
}

pub(crate) fn write_status(output: &mut BytesMut, name: &str, value: &str) {
    write_message(
        output,
        b'S',
        &[name.as_bytes(), b"\0", value.as_bytes(), b"\0"],
    );
}
