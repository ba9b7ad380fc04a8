//! `clonesafe events`

use std::time::Duration;

use anyhow::Result;
use clonesafe_protocol::access::EVENT_PAGE_SIZE;

use crate::client::ClusterOptions;
use crate::output::write_output;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    /// Print only the events after this one, to continue an export
    #[arg(long, value_name = "ID", default_value_t = 0)]
    after: u64,
    /// Keep printing new events
    #[arg(long, short)]
    follow: bool,
    /// Has no effect: the output is always JSON
    #[arg(long, hide = true)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let client = arguments.cluster.connect_client().await?;
    let mut last_id = arguments.after;
    loop {
        let events = client.fetch_events(last_id).await?;
        for event in &events {
            if !write_output((serde_json::to_string(event)? + "\n").as_bytes()) {
                return Ok(());
            }
            last_id = event.id;
        }
        if events.len() < EVENT_PAGE_SIZE.into() {
            if !arguments.follow {
                return Ok(());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
