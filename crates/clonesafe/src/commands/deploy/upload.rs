//! The image store as a client reaches it, over the gateway's HTTP API.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use clonesafe_image::{ObjectId, ObjectSink, StoreError};
use clonesafe_protocol::api::ObjectIdList;
use parking_lot::Mutex;
use reqwest::{Method, RequestBuilder, Response};

use crate::client::{GatewayClient, read_error_response};

const LOOKUP_TIMEOUT: Duration = Duration::from_secs(30);

/// Enough for all concurrent objects on an uplink of 1 Mbit/s.
const PUT_TIMEOUT: Duration = Duration::from_secs(300);

pub struct GatewaySink {
    client: GatewayClient,
    /// By URL, the error of each gateway that has stalled since any answered. A retry would wait
    /// for such a gateway again.
    stall_errors: Mutex<HashMap<String, String>>,
}

impl GatewaySink {
    /// Makes one call, so that a wrong address or token is reported before the build.
    pub async fn connect_gateway(client: GatewayClient) -> Result<Self> {
        client.send_request(build_lookup(&client, &[])).await?;
        Ok(Self {
            client,
            stall_errors: Mutex::default(),
        })
    }

    /// Returns the error of `gateway_url` if every gateway has stalled.
    fn find_common_stall(&self, gateway_url: &str) -> Option<String> {
        let errors = self.stall_errors.lock();
        let are_all_stalled = (self.client.gateway_urls.iter()).all(|url| errors.contains_key(url));
        errors.get(gateway_url).filter(|_| are_all_stalled).cloned()
    }

    /// After a failure the next call goes to another gateway. All of them share the store.
    async fn send_request(
        &self,
        build_request: impl FnOnce() -> RequestBuilder,
    ) -> Result<Response, StoreError> {
        let gateway_url = self.client.get_gateway_url();
        if let Some(error) = self.find_common_stall(gateway_url) {
            return Err(StoreError::Unavailable(error));
        }
        let result = self.client.run_until_stall(build_request().send()).await;
        match &result {
            Ok(_) => self.stall_errors.lock().clear(),
            Err(error) => {
                drop((self.stall_errors.lock()).insert(gateway_url.to_owned(), error.to_string()))
            }
        }
        let describe_error = |error| self.client.describe_connection_error(error);
        let error = match result.and_then(|response| response.map_err(describe_error)) {
            Ok(response) if response.status().is_success() => return Ok(response),
            Ok(response) if response.status().is_client_error() && response.status() != 429 => {
                return Err(StoreError::Refused(
                    read_error_response(response).await.to_string(),
                ));
            }
            Ok(response) => read_error_response(response).await,
            Err(error) => error,
        };
        if self.client.get_gateway_url() == gateway_url {
            self.client.switch_gateway();
        }
        Err(StoreError::Unavailable(error.to_string()))
    }
}

impl ObjectSink for GatewaySink {
    async fn put_object(&self, object_id: ObjectId, content: Bytes) -> Result<(), StoreError> {
        let path = format!("/v1/objects/{object_id}");
        let build_request = || {
            self.client
                .build_request(Method::PUT, &path)
                .timeout(PUT_TIMEOUT)
                .body(content)
        };
        self.send_request(build_request).await.map(drop)
    }

    async fn find_missing(&self, object_ids: &[ObjectId]) -> Result<Vec<ObjectId>, StoreError> {
        let response = self
            .send_request(|| build_lookup(&self.client, object_ids))
            .await?;
        let list: ObjectIdList = response
            .json()
            .await
            .map_err(|error| StoreError::Unavailable(error.to_string()))?;
        let missing_ids = list.object_ids.iter().map(|text| text.parse::<ObjectId>());
        missing_ids
            .collect::<Result<_, _>>()
            .map_err(|error| StoreError::Refused(error.to_string()))
    }
}

fn build_lookup(client: &GatewayClient, object_ids: &[ObjectId]) -> RequestBuilder {
    let object_ids = object_ids.iter().map(ObjectId::to_string).collect();
    let request = client.build_request(Method::POST, "/v1/objects/missing");
    request
        .timeout(LOOKUP_TIMEOUT)
        .json(&ObjectIdList { object_ids })
}
