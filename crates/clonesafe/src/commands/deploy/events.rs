//! Follows the events of a deployment or a traffic change.

use anyhow::{Result, anyhow, bail, ensure};
use clonesafe_protocol::api::DeployEvent;
use clonesafe_protocol::canary::{CanaryObservation, ObservationState};
use reqwest::RequestBuilder;
use serde::Serialize;
use tokio::time::timeout;

use super::observation::wait_for_observation;
use super::progress::ProgressReporter;
use crate::client::{GatewayClient, OutputOptions};
use crate::json_lines::{JsonLines, SILENCE_TIMEOUT};
use crate::output::{print_json, print_line};

#[derive(Serialize)]
pub struct Rollout {
    pub function: String,
    pub version: u32,
    traffic_percent: f64,
    host_count: usize,
    image_id: String,
    #[serde(skip)]
    observation_id: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    observation: Option<CanaryObservation>,
}

impl Rollout {
    /// Waits for the canary's observation, if any, and fails unless it passes.
    pub async fn report_result(mut self, description: &str, options: &OutputOptions) -> Result<()> {
        if !options.json {
            self.print_text(description);
        }
        if let Some(id) = self.observation_id {
            self.observation =
                Some(wait_for_observation(&options.cluster, &self.function, id).await?);
        }
        if options.json {
            print_json(&self)?;
        }
        if let Some(observation) = self.observation {
            ensure!(
                observation.state == ObservationState::Passed,
                "{observation}"
            );
            if !options.json {
                print_line!("Canary {observation}");
            }
        }
        Ok(())
    }

    fn print_text(&self, description: &str) {
        let Self {
            function,
            version,
            traffic_percent,
            host_count,
            image_id,
            ..
        } = self;
        let noun = if *host_count == 1 { "host" } else { "hosts" };
        print_line!("{description}, ready on {host_count} {noun} (image {image_id})");
        if *traffic_percent < 100.0 {
            print_line!(
                "It gets {traffic_percent}% of the traffic; `clonesafe promote {function} {version}` gives it all"
            );
        }
        if self.observation_id.is_some() {
            print_line!(
                "Observing the canary; the gateways continue if this command is interrupted"
            );
        }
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
    while let Ok(Some(event)) = lines.read_document().await {
        match event {
            DeployEvent::Progress { message } => reporter.report_step(&message),
            DeployEvent::Notice { message } => reporter.report_notice(&message),
            DeployEvent::Failed { message, .. } => bail!(message),
            DeployEvent::Published {
                version,
                traffic_percent,
                image_id,
                host_count,
                observation_id,
            } => {
                return Ok(Rollout {
                    function,
                    version,
                    traffic_percent,
                    host_count,
                    image_id,
                    observation_id,
                    observation: None,
                });
            }
        }
    }
    bail!(unknown_outcome)
}
