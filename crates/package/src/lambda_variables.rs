//! The variables with which Lambda describes a function's runtime and handler.

use std::collections::HashMap;

use crate::Manifest;

/// The modules whose argument is the handler's name.
const PYTHON_RUNTIME_MODULES: [&str; 2] = ["awslambdaric", "clonesafe.bootstrap"];

/// Keeps the values from `[env]`. `runtime_name` is that of a bundled runtime, such as `java17`.
pub(crate) fn add_lambda_variables(
    environment: &mut HashMap<String, String>,
    manifest: &Manifest,
    runtime_name: Option<&str>,
) {
    let command = manifest.get_command();
    let handler = (command.windows(2))
        .find(|words| PYTHON_RUNTIME_MODULES.contains(&words[0].as_str()))
        .map(|words| words[1].clone());
    let runtime_name = manifest
        .root_filesystem
        .as_ref()
        .map(|_| "Image")
        .or(runtime_name);
    for (name, value) in [
        (
            "AWS_EXECUTION_ENV",
            runtime_name.map(|name| format!("AWS_Lambda_{name}")),
        ),
        ("_HANDLER", handler),
    ] {
        if let Some(value) = value {
            environment.entry(name.to_owned()).or_insert(value);
        }
    }
}
