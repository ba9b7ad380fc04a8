//! `clonesafe secrets`

use std::io::{IsTerminal, Read, stdin};

use anyhow::{Context, Result, ensure};
use clonesafe_package::{FunctionName, SecretName};
use clonesafe_protocol::api::{SecretStatus, SecretVersion};
use clonesafe_protocol::limits::MAX_SECRET_BYTES;
use reqwest::Method;

use crate::client::OutputOptions;
use crate::output::{format_time, print_json, print_line, print_table};
use crate::secret_prompt::prompt_for_line;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Store a new version of a secret, read from standard input. Workers get it within 60 s
    Set(SecretArguments),
    /// List a function's secrets and their versions, without their values
    List(Arguments),
    /// Delete a secret. Workers lose it within 60 s
    Delete(SecretArguments),
}

#[derive(clap::Args)]
pub struct Arguments {
    function: FunctionName,
    #[command(flatten)]
    options: OutputOptions,
}

#[derive(clap::Args)]
pub struct SecretArguments {
    #[command(flatten)]
    common: Arguments,
    name: SecretName,
}

pub async fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Set(arguments) => change_secret(arguments, Some(read_value()?)).await,
        Command::Delete(arguments) => change_secret(arguments, None).await,
        Command::List(arguments) => list_secrets(arguments).await,
    }
}

/// Drops what an editor or `echo` adds: a byte order mark and one final line break.
fn read_value() -> Result<String> {
    if stdin().is_terminal() {
        return prompt_for_line("Value: ");
    }
    let mut bytes = Vec::new();
    let read = stdin()
        .take(2 * MAX_SECRET_BYTES as u64)
        .read_to_end(&mut bytes);
    read.context("cannot read standard input")?;
    ensure!(
        bytes.len() < 2 * MAX_SECRET_BYTES,
        "the value exceeds the limit of {MAX_SECRET_BYTES} bytes"
    );
    let text = str::from_utf8(&bytes).ok();
    let text = text.context("the value is not UTF-8 text; encode binary data as Base64")?;
    let text = text.trim_start_matches('\u{feff}');
    let line = text.strip_suffix("\r\n").or(text.strip_suffix('\n'));
    Ok(line.unwrap_or(text).to_owned())
}

async fn change_secret(arguments: SecretArguments, value: Option<String>) -> Result<()> {
    let SecretArguments { common, name } = arguments;
    let client = common.options.cluster.connect_client().await?;
    let path = format!("/v1/functions/{}/secrets/{name}", common.function);
    let (verb, request) = match value {
        Some(value) => ("Set", client.build_request(Method::PUT, &path).body(value)),
        None => ("Deleted", client.build_request(Method::DELETE, &path)),
    };
    let result: SecretVersion = client.fetch_document(request).await?;
    if common.options.json {
        print_json(&result)?;
    } else {
        print_line!(
            "{verb} {name} of {} (version {})",
            common.function,
            result.version
        );
        let numbers = Vec::from_iter(result.stale_function_versions.iter().map(u32::to_string));
        if !numbers.is_empty() {
            print_line!(
                "The images of these versions of {} may still hold an earlier value from their \
                 initialization: {}. Deploy the function again to replace it.",
                common.function,
                numbers.join(", ")
            );
        }
    }
    Ok(())
}

async fn list_secrets(arguments: Arguments) -> Result<()> {
    let client = arguments.options.cluster.connect_client().await?;
    let path = format!("/v1/functions/{}/secrets", arguments.function);
    let request = client.build_request(Method::GET, &path);
    let secrets: Vec<SecretStatus> = client.fetch_document(request).await?;
    if arguments.options.json {
        return print_json(&secrets);
    }
    let rows = secrets.into_iter().map(|secret| {
        [
            secret.name,
            secret.version.to_string(),
            format_time(secret.set_at_unix_ms),
        ]
    });
    print_table(["NAME", "VERSION", "SET"], rows);
    Ok(())
}
