//! Reads the process manifests of stored images, and finds the versions whose format hosts refuse.

use std::convert::Infallible;
use std::time::Duration;

use clonesafe_checkpoint::{MANIFEST_FILE_NAME, MAX_MANIFEST_BYTES, has_obsolete_format};
use clonesafe_image::{TreeError, TreeIndex};
use clonesafe_invoke::routing::RoutingTable;
use tokio::time::sleep;

use crate::image_store::ImageStore;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

pub async fn read_manifest(
    store: &ImageStore,
    image_id: &str,
) -> Result<(TreeIndex, Vec<u8>), TreeError> {
    let index = TreeIndex::fetch_metadata(store, image_id.parse()?).await?;
    let manifest = index.read_file(store, MANIFEST_FILE_NAME.as_ref(), MAX_MANIFEST_BYTES);
    let manifest = manifest.await?;
    Ok((index, manifest))
}

/// Reads the format of each active version that no host has loaded, once.
pub async fn check_formats(routing: &RoutingTable, store: &ImageStore) -> Infallible {
    loop {
        let mut interval = CHECK_INTERVAL;
        for (_, routes) in routing.list_functions() {
            for route in routes {
                if route.has_obsolete_format.get().is_some() || route.has_available_host() {
                    continue;
                }
                match read_manifest(store, &route.image_id).await {
                    Ok((_, manifest)) => {
                        _ = route
                            .has_obsolete_format
                            .set(has_obsolete_format(&manifest))
                    }
                    // The hosts report why they cannot read the image.
                    Err(_) => interval = RETRY_INTERVAL,
                }
            }
        }
        sleep(interval).await;
    }
}

/// Returns the function name and the number of each version that serves only replays for its format.
pub fn list_obsolete_versions(routing: &RoutingTable) -> Vec<(String, u32)> {
    let functions = routing.list_functions().into_iter();
    let versions = functions.flat_map(|(traffic, routes)| {
        (routes.into_iter())
            .filter(|route| route.needs_new_deployment())
            .filter_map(|route| routing.get_version_number(route.get_version_id()))
            .map(move |number| (traffic.name.clone(), number))
    });
    versions.collect()
}
