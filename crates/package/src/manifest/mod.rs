//! `function.toml`.

mod fields;
mod messages;
mod runtime;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use clonesafe_protocol::http_event::encode_probe_event;
use clonesafe_protocol::http_response::DECLINE_STATUS;
use clonesafe_protocol::outbound::{OutboundError, parse_destinations};
use clonesafe_protocol::rpc::{BuildConfig, FunctionConfig, HttpConfig, OutboundDestination};
use serde::Deserialize;

use self::fields::{Address, CommandLine, ErrorStatus, JsonPointer, Timeout};
pub use self::fields::{FunctionName, SecretName, VariableName, VariableValue};
use self::messages::Messages;
pub(crate) use self::runtime::Runtime;

const DEFAULT_HANDLER_TIMEOUT_MS: u32 = 5_000;
pub(crate) const MANIFEST_FILE_NAME: &str = "function.toml";
const MAX_MANIFEST_BYTES: u64 = 1024 * 1024;

/// Why a manifest was refused. No message repeats a probe or the value of a variable.
#[derive(Debug, thiserror::Error)]
pub enum ManifestError {
    #[error("cannot read {}: {error}; `clonesafe init` writes an example", path.display())]
    Read { path: PathBuf, error: io::Error },
    #[error("function.toml exceeds the limit of {MAX_MANIFEST_BYTES} bytes")]
    TooLarge,
    #[error("function.toml is not UTF-8 text; save it with that encoding")]
    NotUtf8,
    #[error("function.toml, line {line_number}: {message}")]
    InvalidLine { line_number: usize, message: String },
    #[error(
        "function.toml needs either `command = [\"./program\"]`, or both `runtime = \"python\"` and \
         `handler = \"app.handler\"`"
    )]
    AmbiguousEntryPoint,
    #[error(
        "function.toml has no probes, so the clone check cannot test the function. Add a sample \
         request at the end of the file:\n\n[[probes]]\npayload = '{{\"amount_minor\": 100}}'\n\n\
         or turn the check off with `enabled = false` under [clone_check]"
    )]
    NoProbes,
    #[error(
        "function.toml: `probes[{0}].route` must be a method and a path, as in \"POST /payments\""
    )]
    InvalidProbeRoute(usize),
    #[error("function.toml: {0}")]
    Outbound(#[from] OutboundError),
}

/// A validated `function.toml`. Command-line options override its public fields.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    pub name: FunctionName,
    pub(crate) build: Option<CommandLine>,
    command: Option<CommandLine>,
    pub(crate) runtime: Option<Runtime>,
    handler: Option<toml::Spanned<String>>,
    pub(crate) include: Option<Vec<String>>,
    pub(crate) root_filesystem: Option<PathBuf>,
    #[serde(default, rename = "env")]
    pub environment: BTreeMap<VariableName, VariableValue>,
    #[serde(default)]
    unique_fields: Vec<JsonPointer>,
    #[serde(default)]
    probes: Vec<Probe>,
    #[serde(default)]
    clone_check: CloneCheck,
    #[serde(default)]
    reseeds_itself: bool,
    #[serde(default)]
    outbound: Vec<Outbound>,
    hedge: Option<bool>,
    #[serde(default)]
    calls: Vec<FunctionName>,
    messages: Option<Messages>,
    pub(crate) sql: Option<Sql>,
    http: Option<Http>,
    #[serde(default)]
    secrets: Vec<SecretName>,
    #[serde(default)]
    init_secrets: Vec<SecretName>,
    memory_mib: Option<NonZeroU32>,
    init_memory_mib: Option<NonZeroU32>,
    tmp_mib: Option<NonZeroU32>,
    max_threads: Option<NonZeroU32>,
    cpu_millicores: Option<NonZeroU32>,
    init_timeout: Option<Timeout>,
    hook_timeout: Option<Timeout>,
    handler_timeout: Option<Timeout>,
    idle_timeout: Option<Timeout>,
    pub max_invocations_per_worker: Option<NonZeroU32>,
    max_concurrent_requests: Option<NonZeroU32>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a [[probes]] table with a `payload`")]
struct Probe {
    payload: String,
    /// A method and a path. With it, `payload` is the body of an HTTP route's request.
    route: Option<String>,
}

impl Probe {
    /// Returns `None` if `route` is invalid.
    fn encode_event(&self) -> Option<String> {
        match &self.route {
            Some(route) => encode_probe_event(route, &self.payload),
            None => Some(self.payload.clone()),
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an [sql] table")]
pub(crate) struct Sql {
    pub(crate) migrations: Option<PathBuf>,
}

#[derive(Deserialize)]
#[serde(default, deny_unknown_fields, expecting = "an [http] table")]
struct Http {
    commit_statuses: Vec<ErrorStatus>,
    require_key: bool,
}

impl Default for Http {
    fn default() -> Self {
        let commit_statuses = vec![ErrorStatus(DECLINE_STATUS)];
        Self {
            commit_statuses,
            require_key: true,
        }
    }
}

#[derive(Deserialize)]
#[serde(
    deny_unknown_fields,
    expecting = "an [[outbound]] table with a `destination`"
)]
struct Outbound {
    destination: Address,
    connect_to: Option<Address>,
    connections_per_second: Option<NonZeroU32>,
    #[serde(default)]
    allow_probes: bool,
}

impl Outbound {
    fn create_destination(&self) -> OutboundDestination {
        OutboundDestination {
            destination: self.destination.0.to_string(),
            connect_to: (self.connect_to.as_ref()).map(|address| address.0.to_string()),
            connections_per_second: self.connections_per_second.map_or(500, u32::from),
            allows_probes: self.allow_probes,
        }
    }
}

#[derive(Deserialize)]
#[serde(default, deny_unknown_fields, expecting = "a [clone_check] table")]
struct CloneCheck {
    enabled: bool,
    intended_repeats: Vec<JsonPointer>,
}

impl Default for CloneCheck {
    fn default() -> Self {
        Self {
            enabled: true,
            intended_repeats: Vec::new(),
        }
    }
}

impl Manifest {
    /// Reads the manifest of the function in `directory`.
    pub fn read_file(directory: &Path) -> Result<Self, ManifestError> {
        let path = directory.join(MANIFEST_FILE_NAME);
        let mut content = Vec::new();
        File::open(&path)
            .and_then(|file| file.take(MAX_MANIFEST_BYTES + 1).read_to_end(&mut content))
            .map_err(|error| ManifestError::Read { path, error })?;
        if content.len() as u64 > MAX_MANIFEST_BYTES {
            return Err(ManifestError::TooLarge);
        }
        Self::parse_text(str::from_utf8(&content).map_err(|_| ManifestError::NotUtf8)?)
    }

    fn parse_text(text: &str) -> Result<Self, ManifestError> {
        // The parser would keep CRLF inside a multi-line string.
        let text = &text.replace("\r\n", "\n");
        let deserializer =
            toml::Deserializer::parse(text).map_err(|error| locate_error(text, &error, "."))?;
        let manifest: Self = serde_path_to_error::deserialize(deserializer)
            .map_err(|error| locate_error(text, error.inner(), &error.path().to_string()))?;
        match (&manifest.command, manifest.runtime, &manifest.handler) {
            (Some(_), None | Some(Runtime::Python), None) => {}
            (None, Some(runtime), Some(handler)) => {
                runtime
                    .check_handler(manifest.get_handler())
                    .map_err(|expected_form| ManifestError::InvalidLine {
                        line_number: find_line_number(text, handler.span().start),
                        message: format!("`handler`: expected {expected_form}"),
                    })?
            }
            _ => return Err(ManifestError::AmbiguousEntryPoint),
        }
        if manifest.clone_check.enabled && manifest.probes.is_empty() {
            return Err(ManifestError::NoProbes);
        }
        if let Some(index) = manifest
            .probes
            .iter()
            .position(|probe| probe.encode_event().is_none())
        {
            return Err(ManifestError::InvalidProbeRoute(index));
        }
        parse_destinations(&manifest.create_function_config())?;
        Ok(manifest)
    }

    pub(crate) fn uses_python_runtime(&self) -> bool {
        self.runtime == Some(Runtime::Python)
    }

    /// Returns `handler`, which is empty if the manifest has `command` instead.
    pub(crate) fn get_handler(&self) -> &str {
        (self.handler.as_ref()).map_or("", |handler| handler.get_ref().trim())
    }

    /// Returns the command as the user would type it in the function's directory. It is not empty.
    pub(crate) fn get_command(&self) -> Vec<String> {
        let python_command = ["python3", "-m", "clonesafe.bootstrap", self.get_handler()];
        match &self.command {
            Some(command) => command.0.clone(),
            None => python_command.map(String::from).into(),
        }
    }

    /// A gateway cannot tell a long job from a stalled worker.
    fn has_long_handler(&self) -> bool {
        (self.handler_timeout)
            .is_some_and(|timeout| timeout.milliseconds > DEFAULT_HANDLER_TIMEOUT_MS)
    }

    /// Returns a notice if `handler_timeout` has changed the default of `hedge`.
    pub fn describe_hedge_default(&self) -> Option<&'static str> {
        (self.hedge.is_none() && self.outbound.is_empty() && self.has_long_handler()).then_some(
            "handler_timeout exceeds 5 s, so a slow request gets no second execution; \
             set hedge = true if every request is short",
        )
    }

    /// Returns the settings that apply while the function serves requests.
    pub fn create_function_config(&self) -> FunctionConfig {
        FunctionConfig {
            memory_mib: self.memory_mib.map_or(256, u32::from),
            tmp_mib: self.tmp_mib.map_or(64, u32::from),
            max_threads: self.max_threads.map_or(256, u32::from),
            cpu_millicores: self.cpu_millicores.map_or(1000, u32::from),
            hook_timeout_ms: self
                .hook_timeout
                .map_or(2_000, |timeout| timeout.milliseconds),
            handler_timeout_ms: self
                .handler_timeout
                .map_or(DEFAULT_HANDLER_TIMEOUT_MS, |timeout| timeout.milliseconds),
            idle_timeout_ms: self
                .idle_timeout
                .map_or(60_000, |timeout| timeout.milliseconds),
            max_invocations_per_worker: self.max_invocations_per_worker.map_or(0, u32::from),
            max_concurrent_requests: self.max_concurrent_requests.map_or(30_000, u32::from),
            unique_fields: copy_pointers(&self.unique_fields),
            outbound: self
                .outbound
                .iter()
                .map(Outbound::create_destination)
                .collect(),
            secret_names: (self.secrets.iter().chain(&self.init_secrets))
                .map(SecretName::to_string)
                .collect(),
            allows_hedging: self
                .hedge
                .unwrap_or(self.outbound.is_empty() && !self.has_long_handler()),
            call_targets: self.calls.iter().map(FunctionName::to_string).collect(),
            messages: (self.messages).map(|messages| messages.create_config(self.sql.is_some())),
            has_sql_endpoint: self.sql.is_some(),
            has_strict_statuses: true,
            http: self.http.as_ref().map(|http| HttpConfig {
                commit_statuses: http.commit_statuses.iter().map(|status| status.0).collect(),
                requires_key: http.require_key,
            }),
        }
    }

    /// Returns the settings of the image's build. `[env]` overrides `default_environment`.
    pub(crate) fn create_build_config(
        &self,
        command: Vec<String>,
        default_environment: &[(&str, &str)],
    ) -> BuildConfig {
        let variables = self
            .environment
            .iter()
            .map(|(name, value)| (name.0.as_str(), value.0.as_str()));
        let variables = default_environment.iter().copied().chain(variables);
        BuildConfig {
            command,
            environment: variables
                .map(|(name, value)| (name.into(), value.into()))
                .collect(),
            init_timeout_ms: self
                .init_timeout
                .map_or(120_000, |timeout| timeout.milliseconds),
            init_memory_mib: self.init_memory_mib.map_or(16_384, u32::from),
            probes: self.probes.iter().filter_map(Probe::encode_event).collect(),
            init_secret_names: self
                .init_secrets
                .iter()
                .map(SecretName::to_string)
                .collect(),
            reseeds_itself: self.reseeds_itself,
            sdk_runtime: self.runtime.map_or("", Runtime::get_name).into(),
            skip_clone_check: !self.clone_check.enabled,
            intended_repeats: copy_pointers(&self.clone_check.intended_repeats),
        }
    }
}

fn copy_pointers(pointers: &[JsonPointer]) -> Vec<String> {
    pointers.iter().map(|pointer| pointer.0.clone()).collect()
}

fn find_line_number(text: &str, offset: usize) -> usize {
    let preceding_bytes = text.bytes().take(offset);
    1 + preceding_bytes.filter(|&byte| byte == b'\n').count()
}

/// Names the line and the field of `error` without quoting the file. `field_path` is "." at the top.
fn locate_error(text: &str, error: &toml::de::Error, field_path: &str) -> ManifestError {
    let line_number = find_line_number(text, error.span().map_or(0, |span| span.start));
    let mut message = match error.message().rsplit_once(", expected ") {
        Some((found, expected)) if found.starts_with("invalid ") => {
            format!(
                "expected {}",
                expected
                    .replace("a nonzero u32", "a positive integer")
                    .replace("a sequence", "an array")
            )
        }
        _ => error.message().to_owned(),
    };
    if field_path != "." {
        message = format!("`{field_path}`: {message}");
    }
    if field_path.contains('.') && message.contains("unknown field") {
        message += "; top-level fields must come before the first table";
    }
    ManifestError::InvalidLine {
        line_number,
        message: message + &describe_foreign_character(text, error),
    }
}

/// Returns a hint if `error` is at a character that looks like ASCII, such as a no-break space or a
/// typographic quotation mark. Otherwise the result is empty.
pub fn describe_foreign_character(text: &str, error: &toml::de::Error) -> String {
    let parts = error
        .span()
        .and_then(|span| text.split_at_checked(span.start));
    let (before, rest) = parts.unwrap_or_default();
    // The parser takes a no-break space for a value, and reports the token after it.
    let previous = before.trim_end_matches([' ', '\t']).chars().next_back();
    let candidates = [
        rest.chars().next(),
        previous.filter(|character| character.is_whitespace()),
    ];
    match candidates
        .into_iter()
        .flatten()
        .find(|character| !character.is_ascii())
    {
        Some(character) => format!(
            "; replace the character U+{:04X} with an ASCII one",
            u32::from(character)
        ),
        None => String::new(),
    }
}

#[cfg(test)]
mod tests;
