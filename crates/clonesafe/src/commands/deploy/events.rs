//! Follows the events of a deployment or a traffic change.

use anyhow::{Result, anyhow, bail};
use clonesafe_protocol::api::DeployEvent;
use reqwest::RequestBuilder;
use serde::Serialize;
use tokio::time::timeout;

use super::progress::ProgressReporter;
use crate::client::GatewayClient;
use crate::json_lines::{JsonLines, SILENCE_TIMEOUT};
use crate::output::{print_json, print_line};

#[derive(Serialize)]
pub struct Rollout {
    pub function: String,
    pub version: u32,
    traffic_percent: f64,
    host_count: usize,
    image_id: String,
}

impl Rollout {
    pub fn print_result(&self, description: &str, is_json: bool) -> Result<()> {
        if is_json {
            return print_json(self);
        }
        let Self {
            function,
            version,
            traffic_percent,
            host_count,
            image_id,
        } = self;
        let noun = if *host_count == 1 { "host" } else { "hosts" };
        print_line!("{description}, ready on {host_count} {noun} (image {image_id})");
        if *traffic_percent < 100.0 {
            print_line!(
                "It gets {traffic_percent}% of the traffic; `clonesafe promote {function} {version}` gives it all"
            );
        }
        Ok(())
    }
}

/// Sends `request` and shows its events.
pub async fn follow_rollout(
    client: &GatewayClient,
    request: RequestBuilder,
    function: String,
    reporter: &ProgressReporter,
) -> Result<Rollout> {
    let unknown_outcome = format!(
        "the gateway stopped responding during the rollout; `clonesafe versions {function}` shows \
         whether the traffic has moved"
    );
    let response = timeout(SILENCE_TIMEOUT, client.send_request(request)).await;
    let response = response.map_err(|_| anyhow!(unknown_outcome.clone()))??;
    let mut lines = JsonLines::new(response);
    while let Ok(Some(event)) = lines.read_document(client).await {
        match event {
            DeployEvent::Progress { message } => reporter.report_step(&message),
            DeployEvent::Notice { message } => reporter.report_notice(&message),
            DeployEvent::Failed { message, .. } => bail!(message),
            DeployEvent::Published {
                version,
                traffic_percent,
                image_id,
                host_count,
            } => {
                return Ok(Rollout {
                    function,
                    version,
                    traffic_percent,
                    host_count,
                    image_id,
                });
            }
        }
    }
    bail!(unknown_outcome)
}
