//! Secrets come from a file or the environment, because any user can read a command line.

use std::path::Path;
use std::{env, fs};

use anyhow::{Context, Result, anyhow, ensure};

/// Returns the API token from `path`, or else from `CLONESAFE_API_TOKEN`.
pub fn read_api_token(path: Option<&Path>) -> Result<String> {
    read_secret(path, "--api-token-file", "CLONESAFE_API_TOKEN")
}

/// Returns 256 random bits as hexadecimal text.
pub fn generate_token() -> Result<String> {
    let mut bytes = [0; 32];
    aws_lc_rs::rand::fill(&mut bytes).context("cannot generate random bytes")?;
    Ok(hex::encode(bytes))
}

fn read_secret(path: Option<&Path>, option_name: &str, variable_name: &str) -> Result<String> {
    let text = match path {
        Some(path) => fs::read_to_string(path)
            .with_context(|| format!("cannot read {option_name} {}", path.display()))?,
        None => env::var(variable_name)
            .map_err(|_| anyhow!("pass {option_name} or set {variable_name}"))?,
    };
    let secret = text.trim_start_matches('\u{feff}').trim();
    ensure!(
        !secret.is_empty() && !secret.contains('\n'),
        "{option_name} or {variable_name} must contain exactly one line"
    );
    Ok(secret.to_owned())
}
