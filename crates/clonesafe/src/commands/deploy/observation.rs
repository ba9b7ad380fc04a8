//! The options for a canary's automatic rollback, and the wait for the result.

use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result};
use clonesafe_protocol::canary::{CanaryObservation, CanaryRule, ObservationState};
use clonesafe_protocol::versions::VersionList;
use indicatif::ProgressBar;
use reqwest::Method;

use crate::client::ClusterOptions;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(60);
/// Lets other cells copy a rollback, and gateways reload their routes.
const PROPAGATION_DELAY: Duration = Duration::from_secs(2);
const DEFAULT_MAX_ERROR_INCREASE: f64 = 1.0;

#[derive(clap::Args)]
pub struct ObservationOptions {
    /// Watch the canary for this long, and roll it back if it fails more often than the current version
    #[arg(long, value_name = "DURATION")]
    observe: Option<humantime::Duration>,
    /// The percentage points by which the canary's error rate may be higher [default: 1]
    #[arg(long, value_name = "POINTS", requires = "observe")]
    max_error_increase: Option<f64>,
}

impl ObservationOptions {
    pub fn create_rule(&self) -> Result<Option<CanaryRule>> {
        let rule = self.observe.map(|duration| CanaryRule {
            duration_s: duration.as_secs(),
            max_error_increase: self
                .max_error_increase
                .unwrap_or(DEFAULT_MAX_ERROR_INCREASE),
        });
        rule.iter()
            .try_for_each(CanaryRule::check_limits)
            .map_err(Error::msg)?;
        Ok(rule)
    }
}

/// Returns the observation with `id` once it has ended. Any gateway can answer.
pub(super) async fn wait_for_observation(
    cluster: &ClusterOptions,
    function: &str,
    id: u64,
) -> Result<CanaryObservation> {
    let spinner = ProgressBar::new_spinner();
    let mut response_time = Instant::now();
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let observation = match fetch_versions(cluster, function).await {
            Ok(list) => list.observation.filter(|observation| observation.id == id),
            Err(_) if response_time.elapsed() < OUTAGE_TIMEOUT => continue,
            Err(error) => {
                return Err(error.context(format!(
                    "the observation continues, and `clonesafe versions {function}` shows its result"
                )));
            }
        };
        response_time = Instant::now();
        let observation = observation.with_context(|| {
            format!(
                "a later command has ended the observation; check `clonesafe versions {function}`"
            )
        })?;
        if observation.state == ObservationState::RolledBack {
            tokio::time::sleep(PROPAGATION_DELAY).await;
        }
        if observation.state != ObservationState::Observing {
            return Ok(observation);
        }
        spinner.set_message(observation.to_string());
        spinner.tick();
    }
}

async fn fetch_versions(cluster: &ClusterOptions, function: &str) -> Result<VersionList> {
    let client = cluster.connect_client().await?;
    let request = client.build_request(Method::GET, &format!("/v1/functions/{function}/versions"));
    client.fetch_document(request).await
}
