//! The manifest's field types. Each validates while it is parsed, so its error has a line number.

use std::fmt;
use std::str::FromStr;

use clonesafe_protocol::http_response::can_discard_status;
use clonesafe_protocol::identifiers::is_valid_function_name;
use clonesafe_protocol::outbound::{HostPort, OutboundError};
use serde::Deserialize;

/// The host sets these, apart from `AWS_LAMBDA_MAX_CONCURRENCY`, which starts child processes.
const RESERVED_VARIABLE_NAMES: [&str; 9] = [
    "AWS_CONTAINER_AUTHORIZATION_TOKEN",
    "AWS_CONTAINER_CREDENTIALS_FULL_URI",
    "AWS_LAMBDA_FUNCTION_MEMORY_SIZE",
    "AWS_LAMBDA_FUNCTION_NAME",
    "AWS_LAMBDA_FUNCTION_VERSION",
    "AWS_LAMBDA_INITIALIZATION_TYPE",
    "AWS_LAMBDA_MAX_CONCURRENCY",
    "AWS_LAMBDA_RUNTIME_API",
    "LAMBDA_TASK_ROOT",
];

/// A valid function name.
#[derive(Clone, Deserialize)]
#[serde(try_from = "String")]
pub struct FunctionName(String);

impl TryFrom<String> for FunctionName {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl FromStr for FunctionName {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let name = text.trim();
        is_valid_function_name(name)
            .then(|| Self(name.to_owned()))
            .ok_or("expected 1 to 64 ASCII letters, digits, hyphens and underscores")
    }
}

impl fmt::Display for FunctionName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// The name of a secret, which has the same syntax.
pub type SecretName = FunctionName;

/// The name of an environment variable that a function may set.
#[derive(Deserialize, PartialEq, Eq, PartialOrd, Ord)]
#[serde(try_from = "String")]
pub struct VariableName(pub(super) String);

impl TryFrom<String> for VariableName {
    type Error = String;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let name = text.trim();
        let has_valid_bytes = name
            .bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || byte == b'_');
        if !has_valid_bytes || name.bytes().next().is_none_or(|byte| byte.is_ascii_digit()) {
            Err("a variable name consists of ASCII letters, digits and underscores, and does not start with a digit".into())
        } else if RESERVED_VARIABLE_NAMES.contains(&name) {
            Err(format!(
                "{name} is reserved for the Lambda Runtime API; choose another name"
            ))
        } else {
            Ok(Self(name.to_owned()))
        }
    }
}

/// The value of an environment variable.
#[derive(Deserialize)]
#[serde(try_from = "toml::Value")]
pub struct VariableValue(pub String);

impl TryFrom<toml::Value> for VariableValue {
    type Error = &'static str;

    fn try_from(value: toml::Value) -> Result<Self, Self::Error> {
        match value {
            toml::Value::String(text) if !text.contains('\0') => Ok(Self(text)),
            toml::Value::Integer(number) => Ok(Self(number.to_string())),
            toml::Value::Boolean(flag) => Ok(Self(flag.to_string())),
            _ => Err("expected a string without NUL characters, an integer or a boolean"),
        }
    }
}

/// A program and its arguments.
#[derive(Deserialize)]
#[serde(try_from = "toml::Value")]
pub(crate) struct CommandLine(pub Vec<String>);

impl TryFrom<toml::Value> for CommandLine {
    type Error = &'static str;

    fn try_from(value: toml::Value) -> Result<Self, Self::Error> {
        let mut words: Vec<String> = value.try_into().unwrap_or_default();
        let program = words
            .first()
            .map(|word| word.trim().to_owned())
            .unwrap_or_default();
        if program.is_empty() || words.iter().any(|word| word.contains('\0')) {
            return Err(r#"expected an array of strings, such as ["./program", "argument"]"#);
        }
        words[0] = program;
        Ok(Self(words))
    }
}

#[derive(Deserialize)]
#[serde(try_from = "String")]
pub(super) struct JsonPointer(pub String);

impl TryFrom<String> for JsonPointer {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let pointer = text.trim();
        let is_valid = (pointer.is_empty() || pointer.starts_with('/'))
            && pointer
                .split('~')
                .skip(1)
                .all(|escaped| escaped.starts_with(['0', '1']));
        is_valid
            .then(|| Self(pointer.to_owned()))
            .ok_or(r#"expected a JSON pointer, such as "/payment_id""#)
    }
}

#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "toml::Value")]
pub(super) struct Timeout {
    pub milliseconds: u32,
}

impl TryFrom<toml::Value> for Timeout {
    type Error = &'static str;

    fn try_from(value: toml::Value) -> Result<Self, Self::Error> {
        value
            .as_str()
            .and_then(|text| humantime::parse_duration(text.trim()).ok())
            .and_then(|duration| u32::try_from(duration.as_millis()).ok())
            .filter(|&milliseconds| milliseconds > 0)
            .map(|milliseconds| Self { milliseconds })
            .ok_or(r#"expected a duration from 1 ms to 49 days with its unit, such as "500ms" or "30s""#)
    }
}

#[derive(Deserialize)]
#[serde(try_from = "String")]
pub(super) struct Address(pub HostPort);

impl TryFrom<String> for Address {
    type Error = OutboundError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse().map(Self)
    }
}

#[derive(Deserialize)]
#[serde(try_from = "toml::Value")]
pub(super) struct ErrorStatus(pub u32);

impl TryFrom<toml::Value> for ErrorStatus {
    type Error = &'static str;

    fn try_from(value: toml::Value) -> Result<Self, Self::Error> {
        match value.try_into() {
            Ok(status) if can_discard_status(status) => Ok(Self(status)),
            _ => {
                Err("expected an integer from 400 to 599, 307 or 308; other statuses always commit")
            }
        }
    }
}
