//! Sends Events, requests that stage messages, and cancellations, and follows the feed meanwhile.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use reqwest::Method;
use serde::Deserialize;
use serde_json::json;
use tokio::task::JoinSet;
use tokio::time::{interval, sleep};
use tokio_util::sync::CancellationToken;

use super::FUNCTION_NAME;
use super::client::Client;
use super::rules::Entry;

/// Longer than a run, and shorter than the larger jumps of a clock.
const DISTANT_DELAY_S: u32 = 24 * 3600;
/// One request in this many is accompanied by one with an invalid entry.
const INVALID_REQUEST_INTERVAL: usize = 8;

#[derive(Debug, Default)]
pub(super) struct Request {
    pub request_id: String,
    pub is_event: bool,
    /// It is not due before the run has ended.
    pub is_distant: bool,
    /// One for each concurrent duplicate.
    pub statuses: Vec<u16>,
    /// Of a cancellation that followed those answers.
    pub cancellation_status: Option<u16>,
}

#[derive(Default)]
pub(super) struct Feed {
    pub pages: Vec<Vec<FeedEntry>>,
    pub error_statuses: Vec<u16>,
    cursor: Option<String>,
}

#[derive(Deserialize)]
pub(super) struct FeedEntry {
    pub position: usize,
    #[serde(flatten)]
    pub entry: Entry,
}

#[derive(Default)]
pub(crate) struct MessageHistory {
    pub(super) requests: Vec<Request>,
    pub(super) feed: Feed,
}

impl MessageHistory {
    pub(super) fn list_distant_ids(&self) -> Vec<String> {
        let requests = self.requests.iter().filter(|request| request.is_distant);
        requests.map(|request| request.request_id.clone()).collect()
    }
}

pub(crate) struct MessageLoad {
    client: Client,
}

impl MessageLoad {
    pub fn new(gateway_urls: &[String], api_token: &str) -> Result<Arc<Self>> {
        let client = Client::new(gateway_urls, api_token)?;
        Ok(Arc::new(Self { client }))
    }

    /// Starts `rate` requests a second until `stop` is cancelled, and then waits for their answers.
    pub async fn record_history(
        self: Arc<Self>,
        seed: u64,
        rate: u32,
        stop: CancellationToken,
    ) -> Result<MessageHistory> {
        let send_requests = async {
            let (mut generator, mut tasks) = (fastrand::Rng::with_seed(seed), JoinSet::new());
            let mut ticks = interval(Duration::from_secs(1) / rate);
            while stop.run_until_cancelled(ticks.tick()).await.is_some() {
                tasks.spawn(Arc::clone(&self).run_request(tasks.len(), generator.fork()));
            }
            tasks.join_all().await.into_iter().collect::<Result<_>>()
        };
        let follow_feed = async {
            let mut feed = Feed::default();
            while !stop.is_cancelled() && feed.error_statuses.is_empty() {
                self.read_page(&mut feed, 1).await?;
            }
            Ok(feed)
        };
        let (requests, feed) = tokio::try_join!(send_requests, follow_feed)?;
        Ok(MessageHistory { requests, feed })
    }

    async fn run_request(
        self: Arc<Self>,
        index: usize,
        mut generator: fastrand::Rng,
    ) -> Result<Request> {
        let (request_id, is_event) = (index.to_string(), generator.u8(..3) > 0);
        let delay_s = [0, 0, 0, 1, 2, DISTANT_DELAY_S][generator.usize(..6)];
        let payload = json!({
            "fails": generator.u8(..20) == 0,
            "call_delays_s": &[0, 1][..generator.usize(..3)],
            // That request may have been sent, or not yet.
            "cancelled_id": (generator.u8(..8) == 0).then(|| (index + 4).saturating_sub(generator.usize(..16)).to_string()),
        });
        let path = format!("/2015-03-31/functions/{FUNCTION_NAME}/invocations");
        let duplicates = (index..index + generator.usize(1..3)).map(|gateway_index| {
            self.client
                .send_until_answered(gateway_index, Method::POST, &path, |request| {
                    let request = request
                        .header("idempotency-key", &request_id)
                        .json(&payload);
                    match is_event {
                        true => request
                            .header("x-amz-invocation-type", "Event")
                            .header("clonesafe-delay-seconds", delay_s),
                        false => request,
                    }
                })
        });
        let (responses, ()) = tokio::try_join!(
            try_join_all(Vec::from_iter(duplicates)),
            self.send_invalid_request(index, &path)
        )?;
        let mut cancellation_status = None;
        if is_event && generator.u8(..4) == 0 {
            // Close to the delivery.
            sleep(
                Duration::from_secs(delay_s.min(2).into())
                    + Duration::from_millis(generator.u64(..20)),
            )
            .await;
            let path = format!("/v1/functions/{FUNCTION_NAME}/messages/cancellations");
            let body = json!({"request_id": request_id});
            let answer = self
                .client
                .send_until_answered(index, Method::POST, &path, |request| request.json(&body));
            cancellation_status = Some(answer.await?.0);
        }
        Ok(Request {
            request_id,
            is_event,
            is_distant: is_event && delay_s == DISTANT_DELAY_S,
            statuses: responses.iter().map(|(status, _)| *status).collect(),
            cancellation_status,
        })
    }

    /// The history omits the request, so its commit, or that of its call, violates `UncommittedMessage`.
    async fn send_invalid_request(&self, index: usize, path: &str) -> Result<()> {
        if index.is_multiple_of(INVALID_REQUEST_INTERVAL) {
            let payload = json!({"is_invalid": true, "call_delays_s": [0]});
            let answer = self
                .client
                .send_until_answered(index, Method::POST, path, |request| {
                    request
                        .header("idempotency-key", format!("invalid-{index}"))
                        .json(&payload)
                });
            answer.await?;
        }
        Ok(())
    }

    /// Returns whether the page has an entry.
    pub(super) async fn read_page(&self, feed: &mut Feed, wait_s: u8) -> Result<bool> {
        #[derive(Deserialize)]
        struct Page {
            entries: Vec<FeedEntry>,
            cursor: String,
        }
        let mut path = format!("/v1/functions/{FUNCTION_NAME}/feed?limit=51&wait_s={wait_s}");
        path.extend(feed.cursor.iter().map(|cursor| format!("&after={cursor}")));
        let answer =
            self.client
                .send_until_answered(feed.pages.len(), Method::GET, &path, |request| request);
        let (status, body) = answer.await?;
        if status != 200 {
            feed.error_statuses.push(status);
            return Ok(false);
        }
        let page: Page = serde_json::from_slice(&body)?;
        let has_entry = !page.entries.is_empty();
        feed.cursor = Some(page.cursor);
        feed.pages.push(page.entries);
        Ok(has_entry)
    }
}
