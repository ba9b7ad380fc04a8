//! The filter and the format of the log on standard error.

use std::io::{IsTerminal, stderr};

use anyhow::{Result, bail};
use tracing_subscriber::EnvFilter;

use crate::standard_error::RecordWriter;

pub fn initialize_logging() -> Result<()> {
    let filter = EnvFilter::try_from_env("CLONESAFE_LOG").unwrap_or_else(|_| "info".into());
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(|| RecordWriter);
    let format = std::env::var("CLONESAFE_LOG_FORMAT").unwrap_or_default();
    match format.trim().to_lowercase().as_str() {
        "" | "text" => builder.with_ansi(stderr().is_terminal()).init(),
        "json" => builder.json().flatten_event(true).init(),
        _ => bail!("CLONESAFE_LOG_FORMAT must be text or json, not {format:?}"),
    }
    Ok(())
}
