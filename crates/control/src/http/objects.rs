//! Uploads to the image store.
//!
//! Functions share the store. To a credential that is limited to functions, an object is missing
//! until it has uploaded the content itself. It therefore can neither detect nor deploy the files
//! or the image of another function.

use axum::body::Body;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use bytes::Bytes;
use clonesafe_image::{
    MAX_OBJECT_BYTES, ObjectId, ObjectSink, ObjectStore, StoreError, TreeError, TreeIndex,
};
use clonesafe_invoke::ApiError;
use clonesafe_invoke::http::Caller;
use clonesafe_protocol::api::ObjectIdList;

use super::ControlState;
use super::database::get_database;
use super::document::read_document;
use crate::ControlPlane;

/// The store reads and verifies each listed object that it holds.
const MAX_OBJECT_ID_COUNT: usize = 1024;

pub(super) async fn put_object(
    State(control): ControlState,
    Extension(caller): Extension<Caller>,
    path: Result<Path<String>, PathRejection>,
    body: Body,
) -> Result<StatusCode, ApiError> {
    let object_id = parse_object_id(path.as_ref().map_or("", |path| path))?;
    let (content, _permit) = control
        .invoke_path
        .admission
        .read_upload(body, MAX_OBJECT_BYTES)
        .await?;
    StoreView(&control, &caller)
        .put_object(object_id, content)
        .await
        .map_err(convert_store_error)?;
    Ok(StatusCode::NO_CONTENT)
}

pub(super) async fn find_missing_objects(
    State(control): ControlState,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<Json<ObjectIdList>, ApiError> {
    let list: ObjectIdList = read_document(&control, body).await?;
    if list.object_ids.len() > MAX_OBJECT_ID_COUNT {
        let message = format!("object_ids must have at most {MAX_OBJECT_ID_COUNT} elements");
        return Err(ApiError::InvalidRequest(message));
    }
    let object_ids = list.object_ids.iter().map(|text| parse_object_id(text));
    let object_ids = object_ids.collect::<Result<Vec<_>, _>>()?;
    let missing_ids = StoreView(&control, &caller)
        .find_missing(&object_ids)
        .await
        .map_err(convert_store_error)?;
    let object_ids = missing_ids.iter().map(ObjectId::to_string).collect();
    Ok(Json(ObjectIdList { object_ids }))
}

/// Fails unless `caller` may deploy the tree `root_id`.
pub(super) async fn check_root(
    control: &ControlPlane,
    caller: &Caller,
    root_id: &str,
) -> Result<(), ApiError> {
    let root_id = parse_object_id(root_id)?;
    let view = StoreView(control, caller);
    let is_complete = if caller.credential.covers_cluster() {
        control
            .store
            .is_intact(root_id)
            .await
            .map_err(convert_store_error)?
    } else {
        match TreeIndex::fetch_metadata(&view, root_id).await {
            Ok(index) => view
                .partition_objects(index.list_objects())
                .await
                .map_err(convert_store_error)?
                .1
                .is_empty(),
            Err(TreeError::Store(StoreError::Unavailable(cause))) => {
                return Err(ApiError::Unavailable(cause));
            }
            Err(_) => false,
        }
    };
    if !is_complete {
        let message = format!("root_id {root_id} is not in the image store; upload it first");
        return Err(ApiError::InvalidRequest(message));
    }
    Ok(())
}

/// The store as one caller sees it.
struct StoreView<'a>(&'a ControlPlane, &'a Caller);

impl StoreView<'_> {
    /// Returns the IDs that the caller may know about, and the others.
    async fn partition_objects(
        &self,
        object_ids: Vec<ObjectId>,
    ) -> Result<(Vec<ObjectId>, Vec<ObjectId>), StoreError> {
        let credential = &self.1.credential;
        if credential.covers_cluster() {
            return Ok((object_ids, Vec::new()));
        }
        let database = get_database(self.0).map_err(describe_outage)?;
        let texts = object_ids.iter().map(ObjectId::to_string).collect();
        let uploads = database
            .find_uploads(&credential.status.access_key_id, texts)
            .await;
        let uploads = uploads.map_err(describe_outage)?;
        Ok(object_ids
            .into_iter()
            .partition(|id| uploads.contains(&id.to_string())))
    }
}

impl ObjectSink for StoreView<'_> {
    async fn put_object(&self, object_id: ObjectId, content: Bytes) -> Result<(), StoreError> {
        self.0.store.put_object(object_id, content).await?;
        let credential = &self.1.credential;
        if credential.covers_cluster() {
            return Ok(());
        }
        let database = get_database(self.0).map_err(describe_outage)?;
        let record =
            database.record_upload(&credential.status.access_key_id, object_id.to_string());
        record.await.map_err(describe_outage)
    }

    async fn find_missing(&self, object_ids: &[ObjectId]) -> Result<Vec<ObjectId>, StoreError> {
        let (visible_ids, mut missing_ids) = self.partition_objects(object_ids.to_vec()).await?;
        missing_ids.extend(self.0.store.find_missing(&visible_ids).await?);
        Ok(missing_ids)
    }
}

impl ObjectStore for StoreView<'_> {
    async fn get_object(&self, object_id: ObjectId) -> Result<Bytes, StoreError> {
        if self.partition_objects(vec![object_id]).await?.0.is_empty() {
            return Err(StoreError::NotFound(object_id));
        }
        self.0.store.get_object(object_id).await
    }
}

fn describe_outage(error: impl ToString) -> StoreError {
    StoreError::Unavailable(error.to_string())
}

fn parse_object_id(text: &str) -> Result<ObjectId, ApiError> {
    let object_id = text.parse::<ObjectId>();
    object_id.map_err(|error| ApiError::InvalidRequest(error.to_string()))
}

fn convert_store_error(error: StoreError) -> ApiError {
    match error {
        StoreError::Corrupt(_) => ApiError::InvalidRequest(error.to_string()),
        StoreError::Unavailable(cause) => ApiError::Unavailable(cause),
        _ => ApiError::Unavailable(error.to_string()),
    }
}
