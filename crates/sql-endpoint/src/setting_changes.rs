//! Finds the settings that a statement has changed, so that they stay with its connection.
//!
//! No catalog lists custom settings. So their names come from the statement's text or from the
//! source of the functions that it calls, and the backend is asked for their values.

use clonesafe_protocol::postgres::{HEADER_BYTES, create_command, split_messages};
use clonesafe_protocol::rpc::SqlStatement;

use crate::binding::Binding;
use crate::budget::Budget;
use crate::effects::{Argument, Effects};
use crate::error::{FEATURE_NOT_SUPPORTED, GuestError};
use crate::literals::{list_values, quote_texts};
use crate::settings::{REPORTED_SETTINGS, Scope, Settings};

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

pub(crate) fn has_setting_query(names: &[(Scope, String)], effects: &Effects) -> bool {
    !names.is_empty() || !effects.called_names.is_empty()
}

/// Returns the query for the values of `names`, and of those that the called functions set.
pub(crate) fn create_setting_query(
    names: &[(Scope, String)],
    effects: &Effects,
) -> Option<SqlStatement> {
    if !has_setting_query(names, effects) {
        return None;
    }
    let scopes = quote_texts(names.iter().map(|(scope, _)| format_scope(*scope)));
    let names = quote_texts(names.iter().map(|(_, name)| name));
    let function_names = quote_texts(&effects.called_names);
    Some(create_command(format!(
        "SELECT clonesafe_api.read_settings({scopes}, {names}, {function_names})"
    )))
}

fn format_scope(scope: Scope) -> &'static str {
    match scope {
        Scope::Startup => "startup",
        Scope::Session => "session",
        Scope::Block => "block",
    }
}

/// Adds the rows of that query to `settings`.
pub(crate) fn add_queried_settings(
    settings: &mut Settings,
    output: &[u8],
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
        if let (Some(scope), Some(name), Some(value)) = (scope, decode(name), decode(value))
            // A command in a function's source may not have run.
            && (origin.is_empty() || settings.get_value(&name) != Some(&value))
        {
            settings.add_setting(scope, &name, &value, budget)?;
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
