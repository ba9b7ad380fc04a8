//! Creates and reads secrets. None is ever an argument, because any user can read a command line.

use std::collections::BTreeSet;
use std::path::Path;
use std::{env, fs, io};

use anyhow::{Context, Result, anyhow, ensure};
use clonesafe_membership::JoinToken;
use clonesafe_protocol::cells::MAX_CELL_COUNT;
use clonesafe_protocol::keys::generate_random_bytes;
use clonesafe_transport::write_private_file;

use crate::root_key::create_root_key;

pub const API_TOKEN_FILE: &str = "api-token";
pub const DATABASE_URL_VARIABLE: &str = "CLONESAFE_DATABASE_URL";
pub const JOIN_TOKEN_VARIABLE: &str = "CLONESAFE_JOIN_TOKEN";

/// Generates a root key and an API token unless `directory` has them, and returns whether it did.
///
/// The token is saved last. Once it exists, a missing root key is not replaced, because a new one
/// could not decrypt the key ring.
pub fn create_missing_secrets(directory: &Path) -> Result<bool> {
    let token_path = directory.join(API_TOKEN_FILE);
    if token_path.exists() {
        return Ok(false);
    }
    create_root_key(directory)?;
    write_token(&token_path, &generate_token())?;
    Ok(true)
}

/// Returns the join token from `path`, which may be `-` for standard input, or else from
/// `CLONESAFE_JOIN_TOKEN`. A host that has joined needs none, so the file may have been deleted.
pub fn read_join_token(path: Option<&Path>) -> Result<Option<JoinToken>> {
    let text = match path {
        Some(path) if path == "-" => io::read_to_string(io::stdin())?,
        Some(path) if path.try_exists().is_ok_and(|exists| !exists) => {
            tracing::info!("the file that --join-token-file names does not exist");
            return Ok(None);
        }
        Some(path) => read_file(path)?,
        None => env::var(JOIN_TOKEN_VARIABLE).unwrap_or_default(),
    };
    let token = Some(trim_secret(&text)).filter(|token| !token.is_empty());
    Ok(token.map(str::parse).transpose()?)
}

/// Returns the database URL from `path`, or else from `CLONESAFE_DATABASE_URL`.
pub fn read_database_url(path: Option<&Path>) -> Result<String> {
    read_secret(path, "--database-url-file", DATABASE_URL_VARIABLE)
}

/// [`read_database_url`] with one line for each cell.
pub fn read_database_urls(path: Option<&Path>) -> Result<Vec<String>> {
    let text = read_text(path, "--database-url-file", DATABASE_URL_VARIABLE)?;
    let lines = text
        .lines()
        .map(trim_secret)
        .filter(|line| !line.is_empty());
    let urls = Vec::from_iter(lines.map(str::to_owned));
    ensure!(
        (1..=MAX_CELL_COUNT.into()).contains(&urls.len())
            && BTreeSet::from_iter(&urls).len() == urls.len(),
        "--database-url-file or {DATABASE_URL_VARIABLE} must contain exactly one line for each cell, with at most {MAX_CELL_COUNT} different URLs"
    );
    Ok(urls)
}

/// Returns the API token from `path`, or else from `CLONESAFE_API_TOKEN`.
pub fn read_api_token(path: Option<&Path>) -> Result<String> {
    read_secret(path, "--api-token-file", "CLONESAFE_API_TOKEN")
}

/// Returns 256 random bits as hexadecimal text.
pub fn generate_token() -> String {
    hex::encode(generate_random_bytes::<32>())
}

pub fn write_token(path: &Path, token: &str) -> Result<()> {
    write_private_file(path, format!("{token}\n").as_bytes())
        .with_context(|| format!("cannot write {}", path.display()))
}

fn read_text(path: Option<&Path>, option_name: &str, variable_name: &str) -> Result<String> {
    match path {
        Some(path) => read_file(path),
        None => env::var(variable_name)
            .map_err(|_| anyhow!("pass {option_name} or set {variable_name}")),
    }
}

fn read_secret(path: Option<&Path>, option_name: &str, variable_name: &str) -> Result<String> {
    let text = read_text(path, option_name, variable_name)?;
    let secret = trim_secret(&text);
    ensure!(
        !secret.is_empty() && !secret.contains('\n'),
        "{option_name} or {variable_name} must contain exactly one line"
    );
    Ok(secret.to_owned())
}

fn read_file(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

fn trim_secret(text: &str) -> &str {
    text.trim_start_matches('\u{feff}').trim()
}
