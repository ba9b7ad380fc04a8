//! The description of a version's image.

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use clonesafe_checkpoint::summarize_process;
use clonesafe_invoke::ApiError;
use clonesafe_invoke::versions::VersionError;
use clonesafe_protocol::images::ImageReport;
use schemars::JsonSchema;
use serde::Deserialize;

use super::database::get_database;
use super::{ControlState, FunctionName};
use crate::cells::list_ready_hosts;
use crate::image_manifests::read_manifest;
use crate::versions::FunctionState;

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Selector {
    /// The default is the current version.
    version: Option<u32>,
}

pub(super) async fn inspect_image(
    State(control): ControlState,
    FunctionName(name): FunctionName,
    selector: Result<Query<Selector>, QueryRejection>,
) -> Result<Json<ImageReport>, ApiError> {
    let selector = selector.map_err(|_| {
        ApiError::InvalidRequest("the query must be empty or version=NUMBER".to_owned())
    })?;
    let database = get_database(&control)?;
    let state = FunctionState::load_function(&database, &name).await?;
    let number = selector.version.or(state.traffic.current_version);
    let number = number.ok_or_else(|| VersionError::NoCurrentVersion(name.clone()))?;
    let version = state.find_published_version(number)?;
    let read_image = read_manifest(&control.store, &version.image_id);
    let (index, manifest) = read_image.await.map_err(describe_failure)?;
    let process = summarize_process(&manifest).map_err(describe_failure)?;
    let key_counts = database.count_objects_by_key(version.version_id).await;
    let hosts = list_ready_hosts(&control.invoke_path, version.version_id);
    let mut host_ids: Vec<_> = hosts.iter().map(|host| host.get_id().to_owned()).collect();
    host_ids.sort();
    Ok(Json(ImageReport {
        function: name,
        version: number,
        image_id: version.image_id.clone(),
        size_bytes: index.count_content_bytes(),
        process_bytes: process.data_bytes,
        file_count: index.count_files(),
        chunk_count: index.list_objects().len(),
        chunks_by_key_version: key_counts.map_err(describe_failure)?.into_iter().collect(),
        cpu_features: process.cpu_features,
        threads: process.threads,
        descriptors: process.descriptors,
        mappings: process.mappings,
        host_ids,
    }))
}

fn describe_failure(error: impl std::fmt::Display) -> ApiError {
    ApiError::Unavailable(format!("cannot read the image: {error}"))
}
