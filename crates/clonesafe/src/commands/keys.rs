//! `clonesafe keys`

use std::time::{Duration, Instant};

use anyhow::Result;
use clonesafe_protocol::access::{EventOutcome, LoggedEvent};
use clonesafe_protocol::api::KeyStatus;
use reqwest::Method;
use tokio::time::sleep;

use crate::client::{GatewayClient, OutputOptions};
use crate::output::{format_time, print_cell_table, print_json};
use crate::standard_error::print_diagnostic;

const OUTCOME_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the current version of each key
    List(OutputOptions),
    /// Replace a key, and print the versions. Values made with earlier versions stay readable
    Rotate {
        #[arg(value_parser = ["credential", "fingerprint", "response", "image", "secret", "certificate", "root"])]
        key: String,
        #[command(flatten)]
        options: OutputOptions,
    },
}

pub async fn run_command(command: Command) -> Result<()> {
    let (Command::List(options) | Command::Rotate { options, .. }) = &command;
    let client = options.cluster.connect_client().await?;
    if let Command::Rotate { key, .. } = &command {
        let request = client.build_long_request(Method::POST, &format!("/v1/keys/{key}/rotations"));
        if key == "root" {
            // No route shows which root key is in use.
            let last_id = client.find_last_event_id().await?;
            let is_rotated = async || has_root_rotation(&client, last_id).await;
            client.send_change(request, is_rotated).await?;
        } else {
            client.fetch_document::<KeyStatus>(request).await?;
        }
        print_diagnostic!("Rotated the {key} key");
    }
    let request = client.build_request(Method::GET, "/v1/keys");
    let keys: Vec<KeyStatus> = client.fetch_document(request).await?;
    if options.json {
        return print_json(&keys);
    }
    let rows = keys.into_iter().map(|key| {
        let rotated_at = key
            .rotated_at_unix_ms
            .map_or("never".to_owned(), format_time);
        (key.cell, [key.name, key.version.to_string(), rotated_at])
    });
    print_cell_table(["KEY", "VERSION", "ROTATED"], rows);
    Ok(())
}

/// Returns whether the event log has a successful rotation of the root key after the event `after_id`.
async fn has_root_rotation(client: &GatewayClient, mut after_id: u64) -> Result<bool> {
    let start_time = Instant::now();
    loop {
        let events = client.fetch_events(after_id).await?;
        let is_rotation = |LoggedEvent { event, .. }: &LoggedEvent| {
            event.action == "rotate_root_key" && event.outcome == EventOutcome::Succeeded
        };
        match events.last() {
            _ if events.iter().any(is_rotation) => return Ok(true),
            Some(last) => after_id = last.id,
            // A gateway writes the outcome after its response if the database is slow.
            None if start_time.elapsed() < OUTCOME_TIMEOUT => sleep(POLL_INTERVAL).await,
            None => return Ok(false),
        }
    }
}
