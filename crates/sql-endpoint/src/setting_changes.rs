//! Finds the settings that a statement has changed, so that they stay with its connection.
//!
//! No catalog lists custom settings. So their names come from the statement's text or from the
//! source of the functions and triggers that it runs, and the backend is asked for their values. Where
//! those leave a name or a scope open, the backend records the calls of `set_config`.

use clonesafe_protocol::postgres::{HEADER_BYTES, create_command, split_messages};
use clonesafe_protocol::rpc::SqlStatement;

use crate::binding::Binding;
use crate::budget::Budget;
use crate::effects::{Argument, Effects};
use crate::error::{FEATURE_NOT_SUPPORTED, GuestError};
use crate::frames::ConnectionId;
use crate::literals::{list_values, quote_text, quote_texts};
use crate::settings::{REPORTED_SETTINGS, Scope, Settings, UNLISTED_NAME};
use crate::transaction::Caller;

const MAX_SOURCE_BYTES: usize = 1 << 20;

/// Returns the settings that the `set_config` calls of `statement` name.
pub(crate) fn list_set_config_names(
    effects: &Effects,
    statement: &SqlStatement,
) -> Result<Vec<(Scope, String)>, GuestError> {
    let get_text = |argument: &Argument| match argument {
        Argument::Constant(text) => Some(text.to_ascii_lowercase()),
        Argument::Parameter(index) => {
            let value = (*Binding::parse(&statement.binding)?.values.get(*index)?)?;
            Some(String::from_utf8_lossy(value).to_ascii_lowercase())
        }
    };
    let resolve_call = |[name, is_local]: &[Argument; 2]| {
        let scope = match get_text(is_local)?.as_str() {
            "true" | "t" | "on" | "yes" | "y" | "1" | "\u{1}" => Scope::Block,
            "false" | "f" | "off" | "no" | "n" | "0" | "\0" => Scope::Session,
            _ => return None,
        };
        Some((scope, get_text(name)?))
    };
    let names = Vec::from_iter(effects.setting_calls.iter().filter_map(resolve_call));
    let has_both_scopes = |(scope, name): &(Scope, String)| {
        *scope == Scope::Session && names.contains(&(Scope::Block, name.clone()))
    };
    if names.iter().any(has_both_scopes) {
        let message = "one statement cannot set both the local and the session value of a setting";
        return Err(GuestError::new(FEATURE_NOT_SUPPORTED, message));
    }
    Ok(names)
}

/// The statements around a guest's statement that find its changes of settings.
pub(crate) struct SettingQueries {
    pub(crate) watch: Option<SqlStatement>,
    pub(crate) reads: Vec<SqlStatement>,
}

impl SettingQueries {
    /// `has_setting_code` is false if the database has no function.
    pub(crate) fn new(caller: &Caller, statement: &SqlStatement, has_setting_code: bool) -> Self {
        let (effects, names) = (caller.effects, caller.setting_names);
        let (mut watch, mut reads) = (None, Vec::new());
        if effects.has_setting_code || has_setting_code && effects.may_run_code() {
            let length =
                usize::from(effects.has_setting_code) * statement.text.len().min(MAX_SOURCE_BYTES);
            let arguments = format!(
                "{}, {}, {}",
                quote_text(&String::from_utf8_lossy(&statement.text[..length])),
                quote_texts(&effects.called_names),
                quote_texts(&effects.table_names),
            );
            let local_names = quote_texts(caller.settings.list_local_names());
            watch = Some(create_command(format!(
                "SELECT clonesafe_api.watch_settings({arguments}, {local_names})"
            )));
            reads.push(create_command(format!(
                "SELECT clonesafe_api.list_setting_changes({arguments})"
            )));
        }
        if !names.is_empty() {
            let scopes = quote_texts(names.iter().map(|(scope, _)| format_scope(*scope)));
            let names = quote_texts(names.iter().map(|(_, name)| name));
            reads.push(create_command(format!(
                "SELECT clonesafe_api.read_settings({scopes}, {names}, '{{}}')"
            )));
        }
        Self { watch, reads }
    }
}

fn format_scope(scope: Scope) -> &'static str {
    match scope {
        Scope::Startup => "startup",
        Scope::Session => "session",
        Scope::Block => "block",
    }
}

/// Adds the rows of one of those queries to `settings`, which are those of the connection `id`.
pub(crate) fn add_queried_settings(
    settings: &mut Settings,
    output: &[u8],
    id: ConnectionId,
    budget: &Budget,
) -> Result<(), GuestError> {
    let decode = |digits: &str| String::from_utf8(hex::decode(digits).ok()?).ok();
    for row in list_values(output) {
        let fields = Vec::from_iter(row.split(' '));
        let [scope, name, value, ref origin @ ..] = fields[..] else {
            continue;
        };
        let scopes = [Scope::Startup, Scope::Session, Scope::Block];
        let scope = scopes
            .into_iter()
            .find(|known| format_scope(*known) == scope);
        let (Some(name), Some(mut value)) = (decode(name), decode(value)) else {
            continue;
        };
        if name == UNLISTED_NAME {
            value = format!("{id} {}", scope.map_or("unknown", format_scope));
        }
        // A command in a source may not have run. Only a local value can hide that it has.
        let is_unchanged =
            !origin.is_empty() && settings.get_value(&name).unwrap_or_default() == value;
        let is_session_value = settings.get_session_value(&name).unwrap_or_default() == value;
        let is_hidden = scope != Some(Scope::Block)
            && settings.list_local_names().any(|local| local == name)
            && !is_session_value;
        match scope {
            _ if is_unchanged && !is_hidden => {}
            Some(scope) if !is_unchanged => settings.add_setting(scope, &name, &value, budget)?,
            _ if is_session_value => settings.add_setting(Scope::Block, &name, &value, budget)?,
            _ => settings.add_unscoped_setting(&name, &value, budget)?,
        }
    }
    Ok(())
}

/// Adds the values in ParameterStatus messages that `settings` do not explain, with `scope`.
pub(crate) fn add_reported_settings(
    settings: &mut Settings,
    statuses: &[u8],
    scope: Scope,
    budget: &Budget,
) -> Result<(), GuestError> {
    for message in split_messages(statuses) {
        let body = String::from_utf8_lossy(&message[HEADER_BYTES..]);
        let mut fields = body.split('\0');
        if let (Some(name), Some(value)) = (fields.next(), fields.next())
            && let Some((_, default)) = REPORTED_SETTINGS.iter().find(|known| known.0 == name)
            && value != settings.get_value(name).unwrap_or(default)
        {
            settings.add_setting(scope, name, value, budget)?;
        }
    }
    Ok(())
}
