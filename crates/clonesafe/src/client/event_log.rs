//! Reads the cluster's event log.

use anyhow::Result;
use clonesafe_protocol::access::{EVENT_PAGE_SIZE, LoggedEvent};
use reqwest::Method;

use super::GatewayClient;

impl GatewayClient {
    /// Returns up to [`EVENT_PAGE_SIZE`] events with an ID above `after_id`.
    pub async fn fetch_events(&self, after_id: u64) -> Result<Vec<LoggedEvent>> {
        let request = self.build_request(Method::GET, &format!("/v1/events?after={after_id}"));
        self.fetch_document(request).await
    }

    /// Returns the ID of the last event, or 0. IDs have no gaps, so an exponential search finds it.
    pub async fn find_last_event_id(&self) -> Result<u64> {
        let (mut known_id, mut step) = (0, 0);
        loop {
            let events = self.fetch_events(known_id + step).await?;
            match events.last() {
                Some(last) if events.len() < EVENT_PAGE_SIZE.into() => return Ok(last.id),
                Some(last) => (known_id, step) = (last.id, 2 * step + u64::from(EVENT_PAGE_SIZE)),
                None if step == 0 => return Ok(known_id),
                None => step /= 4,
            }
        }
    }
}
