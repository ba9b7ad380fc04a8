//! Finds the settings that a statement has changed, so that they stay with its connection.
//!
//! No catalog lists custom settings. So their names come from the statement's text or from the
//! source of the code that it can run, and the backend is asked for their values. Where those leave a
//! name or a scope open, the backend records the calls of `set_config`.

use clonesafe_protocol::postgres::{HEADER_BYTES, create_command, split_messages};
use clonesafe_protocol::rpc::SqlStatement;

use crate::binding::Binding;
use crate::budget::Budget;
use crate::effects::{Argument, Effects, Kind};
use crate::endpoint::WorkerState;
use crate::error::{FEATURE_NOT_SUPPORTED, GuestError};
use crate::frames::ConnectionId;
use crate::literals::{list_values, quote_hex, quote_text, quote_texts};
use crate::settings::{REPORTED_SETTINGS, Scope, Settings, UNLISTED_NAME};
use crate::transaction::Caller;

const MAX_SOURCE_BYTES: usize = 1 << 20;
/// The `SqlClient` keeps no longer description for a function's next invocation.
const MAX_CACHED_DESCRIPTION_BYTES: usize = 256 * 1024;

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

/// What a transaction knows of the code in the database that can change a setting.
#[derive(Default)]
pub(crate) struct Setters {
    /// The result of `describe_setters` in hexadecimal, once this transaction has verified it.
    description: Option<String>,
    /// The database has no such code.
    pub(crate) is_empty: bool,
}

impl Setters {
    pub(crate) fn is_verified(&self) -> bool {
        self.description.is_some()
    }

    /// Takes a row of `list_statement_changes`.
    pub(crate) fn record_row(&mut self, row: &str, worker: &WorkerState) {
        self.is_empty |= row == "none";
        if let Some(digits) = row.strip_prefix("setters ")
            && digits.bytes().all(|byte| byte.is_ascii_hexdigit())
        {
            self.description = Some(digits.to_owned());
            if digits.len() <= MAX_CACHED_DESCRIPTION_BYTES {
                let mut descriptions = worker.client.setter_descriptions.lock();
                descriptions.insert(worker.function_name.clone(), digits.to_owned());
            }
        }
    }

    /// Returns this transaction's description, or else that of an earlier one.
    fn find_description(&self, worker: &WorkerState) -> Option<String> {
        self.description.clone().or_else(|| {
            let descriptions = worker.client.setter_descriptions.lock();
            descriptions.get(&worker.function_name).cloned()
        })
    }

    /// Returns the last two arguments of `watch_statement`.
    fn format_arguments(&self, worker: &WorkerState) -> String {
        let text = self.find_description(worker);
        let text = text.map_or("NULL".to_owned(), |digits| quote_hex(&digits));
        format!("{text}::pg_catalog.jsonb, {}", self.is_verified())
    }
}

/// The statements around a guest's statement that find its changes of settings.
#[derive(Default)]
pub(crate) struct SettingQueries {
    pub(crate) watch: Option<SqlStatement>,
    pub(crate) reads: Vec<SqlStatement>,
}

impl SettingQueries {
    pub(crate) fn new(caller: &Caller, statement: &SqlStatement, setters: &Setters) -> Self {
        let (effects, mut queries) = (caller.effects, Self::default());
        // A call that does not run leaves a local value, which must not become the session's.
        let is_hidden = |(scope, name): &(Scope, String)| {
            *scope == Scope::Session
                && caller
                    .settings
                    .list_local_names()
                    .any(|local| local == name)
        };
        let is_uncertain =
            effects.has_conditional_call && caller.setting_names.iter().any(is_hidden);
        let has_setting_code = effects.has_setting_code || is_uncertain;
        let caller = &Caller {
            setting_names: if is_uncertain {
                &[]
            } else {
                caller.setting_names
            },
            ..*caller
        };
        if has_setting_code || !setters.is_empty && effects.may_run_code() {
            let kind = match effects.kind {
                Kind::Write | Kind::Other => "write",
                _ if effects.may_use_tables() => "read",
                _ => "value",
            };
            let length = usize::from(has_setting_code) * statement.text.len().min(MAX_SOURCE_BYTES);
            queries = Self::watch_code(caller, kind, &statement.text[..length], setters);
        }
        if !caller.setting_names.is_empty() {
            let names = format_names(caller.setting_names);
            queries.reads.push(create_command(format!(
                "SELECT clonesafe_api.read_settings({names}, '{{}}')"
            )));
        }
        queries
    }

    /// `kind` is the argument of `watch_statement`, and `source` a text that can change settings itself.
    pub(crate) fn watch_code(
        caller: &Caller,
        kind: &str,
        source: &[u8],
        setters: &Setters,
    ) -> Self {
        let arguments = format!(
            "'{kind}', {}, {}, {}",
            quote_text(&String::from_utf8_lossy(source)),
            quote_texts(&caller.effects.called_names),
            quote_texts(&caller.effects.table_names),
        );
        let local_names = quote_texts(caller.settings.list_local_names());
        let setters = setters.format_arguments(caller.worker);
        let own_names = format_names(caller.setting_names);
        Self {
            watch: Some(create_command(format!(
                "SELECT clonesafe_api.watch_statement({arguments}, {local_names}, {setters})"
            ))),
            reads: vec![create_command(format!(
                "SELECT clonesafe_api.list_statement_changes({arguments}, {own_names})"
            ))],
        }
    }
}

/// Returns two arguments: the array of the scopes and that of the names.
fn format_names(names: &[(Scope, String)]) -> String {
    let scopes = quote_texts(names.iter().map(|(scope, _)| format_scope(*scope)));
    let names = quote_texts(names.iter().map(|(_, name)| name));
    format!("{scopes}, {names}")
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
        let has_startup_value = settings.get_startup_value(&name).is_some();
        match scope {
            _ if is_unchanged && !is_hidden => {}
            // To the backend, the value of the handshake is a session value, which `RESET` clears.
            _ if has_startup_value && !origin.is_empty() && value.is_empty() => {
                let message = "a routine cannot reset or clear a setting of the connection's handshake; send RESET as a statement";
                return Err(GuestError::new(FEATURE_NOT_SUPPORTED, message));
            }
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
