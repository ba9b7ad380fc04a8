//! Both ends of the `Store` gRPC service.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use clonesafe_protocol::rpc::store_client::StoreClient;
use clonesafe_protocol::rpc::store_server::{Store, StoreServer};
use clonesafe_protocol::rpc::{
    FindPeersRequest, FindPeersResponse, GetObjectRequest, ObjectIds, PutObjectResponse,
    StoredObject,
};
use clonesafe_transport::{ReplicaSet, Role, authorize_peer};
use tonic::{Code, Request, Response, Status};

use crate::read_window::ReadWindow;
use crate::swarm::Tracker;
use crate::{ObjectId, ObjectSink, ObjectStore, ParseObjectIdError, PeerDirectory, StoreError};

const CALL_TIMEOUT: Duration = Duration::from_secs(30);

/// Objects queue behind each other on a slow link or disk, where an early hedge only adds load.
const HEDGE_DELAY: Duration = Duration::from_secs(3);

/// One task encrypts all of a connection's traffic, which limits it to about 0.6 GB/s.
const CONNECTION_COUNT: usize = 4;

/// The store as a host reaches it.
#[derive(Clone)]
pub struct RemoteStore {
    connections: Arc<[ReplicaSet; CONNECTION_COUNT]>,
    call_count: Arc<AtomicUsize>,
    read_window: Arc<ReadWindow>,
}

impl RemoteStore {
    pub fn new(gateways: ReplicaSet) -> Self {
        let gateways = gateways.with_hedge_delay(HEDGE_DELAY);
        let connections = std::array::from_fn(|_| gateways.clone_with_new_connections());
        Self {
            connections: Arc::new(connections),
            call_count: Arc::default(),
            read_window: Arc::new(ReadWindow::new()),
        }
    }

    fn select_connection(&self) -> &ReplicaSet {
        &self.connections[self.call_count.fetch_add(1, Ordering::Relaxed) % CONNECTION_COUNT]
    }
}

impl ObjectSink for RemoteStore {
    async fn put_object(&self, object_id: ObjectId, content: Bytes) -> Result<(), StoreError> {
        let send = |channel| {
            let request = StoredObject {
                object_id: object_id.to_string(),
                content: content.clone(),
            };
            async move { StoreClient::new(channel).put_object(request).await }
        };
        let result = self
            .select_connection()
            .call_any_replica(CALL_TIMEOUT, send)
            .await;
        result
            .map(drop)
            .map_err(|status| convert_status(&status, Some(object_id)))
    }

    async fn find_missing(&self, object_ids: &[ObjectId]) -> Result<Vec<ObjectId>, StoreError> {
        let send = |channel| async move {
            StoreClient::new(channel)
                .find_missing_objects(format_ids(object_ids))
                .await
        };
        let result = self
            .select_connection()
            .call_any_replica(CALL_TIMEOUT, send)
            .await;
        let response = result.map_err(|status| convert_status(&status, None))?;
        parse_ids(response.get_ref()).map_err(|error| StoreError::Refused(error.to_string()))
    }
}

impl ObjectStore for RemoteStore {
    async fn get_object(&self, object_id: ObjectId) -> Result<Bytes, StoreError> {
        let send = |channel| async move {
            let request = GetObjectRequest {
                object_id: object_id.to_string(),
            };
            StoreClient::new(channel).get_object(request).await
        };
        let call = async {
            (self
                .select_connection()
                .call_any_replica(CALL_TIMEOUT, send))
            .await
        };
        let result = self.read_window.run_read(call).await;
        let response = result.map_err(|status| convert_status(&status, Some(object_id)))?;
        object_id
            .verify_content(response.into_inner().content)
            .await
    }
}

/// Serves a store to hosts, and introduces them to each other.
pub struct StoreService<Backend> {
    store: Backend,
    tracker: Tracker,
}

impl<Backend: ObjectStore + Send + 'static> StoreService<Backend> {
    pub fn new(store: Backend, hosts: impl PeerDirectory) -> Self {
        let tracker = Tracker::new(hosts);
        Self { store, tracker }
    }

    /// Returns the value for `Server::add_service`. Its default message limit admits one object.
    pub fn into_server(self) -> StoreServer<Self> {
        StoreServer::new(self)
    }
}

#[tonic::async_trait]
impl<Backend: ObjectStore + Send + 'static> Store for StoreService<Backend> {
    async fn find_peers(
        &self,
        request: Request<FindPeersRequest>,
    ) -> Result<Response<FindPeersResponse>, Status> {
        let host_id = authorize_peer(&request, Role::Host)?;
        let response = self.tracker.find_peers(&host_id, request.get_ref())?;
        Ok(Response::new(response))
    }

    async fn get_object(
        &self,
        request: Request<GetObjectRequest>,
    ) -> Result<Response<StoredObject>, Status> {
        authorize_peer(&request, Role::Host)?;
        let object_id = request.into_inner().object_id;
        let content = self.store.get_object(object_id.parse()?).await?;
        Ok(Response::new(StoredObject { object_id, content }))
    }

    async fn put_object(
        &self,
        request: Request<StoredObject>,
    ) -> Result<Response<PutObjectResponse>, Status> {
        authorize_peer(&request, Role::Host)?;
        let StoredObject { object_id, content } = request.into_inner();
        self.store.put_object(object_id.parse()?, content).await?;
        Ok(Response::new(PutObjectResponse {}))
    }

    async fn find_missing_objects(
        &self,
        request: Request<ObjectIds>,
    ) -> Result<Response<ObjectIds>, Status> {
        authorize_peer(&request, Role::Host)?;
        let missing_ids = self
            .store
            .find_missing(&parse_ids(request.get_ref())?)
            .await?;
        Ok(Response::new(format_ids(&missing_ids)))
    }
}

impl From<ParseObjectIdError> for Status {
    fn from(error: ParseObjectIdError) -> Self {
        Self::invalid_argument(error.to_string())
    }
}

impl From<StoreError> for Status {
    fn from(error: StoreError) -> Self {
        let code = match error {
            StoreError::NotFound(_) => Code::NotFound,
            StoreError::Corrupt(_) => Code::DataLoss,
            StoreError::TooLarge(_) | StoreError::Refused(_) => Code::InvalidArgument,
            StoreError::Unavailable(_) => Code::Unavailable,
        };
        if matches!(code, Code::DataLoss | Code::Unavailable) {
            tracing::warn!(%error, "an image store call failed");
        }
        Self::new(code, error.to_string())
    }
}

pub(crate) fn convert_status(status: &Status, object_id: Option<ObjectId>) -> StoreError {
    let message = status.message().to_owned();
    match (status.code(), object_id) {
        (Code::NotFound, Some(object_id)) => StoreError::NotFound(object_id),
        (Code::DataLoss, Some(object_id)) => StoreError::Corrupt(object_id),
        (Code::InvalidArgument | Code::PermissionDenied | Code::Unauthenticated, _) => {
            StoreError::Refused(message)
        }
        _ => StoreError::Unavailable(message),
    }
}

pub(crate) fn format_ids(object_ids: &[ObjectId]) -> ObjectIds {
    ObjectIds {
        object_ids: object_ids.iter().map(ObjectId::to_string).collect(),
    }
}

pub(crate) fn parse_ids(list: &ObjectIds) -> Result<Vec<ObjectId>, ParseObjectIdError> {
    list.object_ids.iter().map(|text| text.parse()).collect()
}
