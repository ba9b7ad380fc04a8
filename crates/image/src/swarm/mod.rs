//! The distribution of trees between hosts (`journal/decisions/image-distribution.md`).
//!
//! A downloading host watches a few random peers in its zone, and pulls from them the objects that the fewest
//! of them offer. It reads the store only for objects that no peer offers, and only while it holds
//! one of the zone's few *seed leases* for the tree. Every object is verified against its ID on arrival.

mod download;
mod peer_service;
mod peers;
mod schedule;
mod tracker;

use std::path::Path;
use std::sync::{Arc, Weak};

use clonesafe_protocol::rpc::peer_server::PeerServer;
use clonesafe_transport::{NodeIdentity, ReplicaSet};
use tokio::sync::watch;

pub use self::download::{Download, TransferCounters};
use self::peer_service::PeerService;
pub use self::tracker::PeerDirectory;
pub(crate) use self::tracker::Tracker;
use crate::{LocalTree, ObjectId, RemoteStore, TreeError, TreeIndex};

/// The trees that one host holds or is downloading.
#[derive(Clone, Default)]
struct Registry(watch::Sender<Vec<Weak<LocalTree>>>);

impl Registry {
    fn insert_tree(&self, tree: LocalTree) -> Arc<LocalTree> {
        let tree = Arc::new(tree);
        self.0.send_modify(|trees| {
            trees.retain(|tree| tree.strong_count() > 0);
            trees.push(Arc::downgrade(&tree));
        });
        tree
    }

    fn list_trees(&self) -> Vec<Arc<LocalTree>> {
        self.0.borrow().iter().filter_map(Weak::upgrade).collect()
    }

    fn find_tree(&self, tree_id: ObjectId) -> Option<Arc<LocalTree>> {
        let mut trees = self.list_trees().into_iter();
        trees.find(|tree| tree.id == tree_id)
    }
}

/// One host's part in the distribution.
#[derive(Clone)]
pub struct Distributor {
    identity: NodeIdentity,
    store: RemoteStore,
    gateways: ReplicaSet,
    registry: Registry,
}

impl Distributor {
    /// `gateways` serve the `Store` service.
    pub fn new(identity: &NodeIdentity, gateways: ReplicaSet) -> Self {
        Self {
            identity: identity.clone(),
            store: RemoteStore::new(gateways.clone()),
            gateways,
            registry: Registry::default(),
        }
    }

    pub fn get_store(&self) -> &RemoteStore {
        &self.store
    }

    /// Returns the value for `Server::add_service`.
    pub fn create_peer_server(&self) -> PeerServer<PeerService> {
        PeerServer::new(PeerService::new(self.registry.clone()))
    }

    /// Prepares to write the tree `tree_id` into `output_directory`, with the guarantees of
    /// [`crate::download_tree`]. The result must be dropped before the directory is removed.
    pub fn start_download(&self, tree_id: ObjectId, output_directory: &Path) -> Download {
        let tree = LocalTree::new(tree_id, output_directory.to_owned());
        Download::new(self.clone(), self.registry.insert_tree(tree))
    }

    /// Offers to other hosts the stored tree `tree_id`, which was uploaded from `directory`.
    pub async fn share_directory(
        &self,
        tree_id: ObjectId,
        directory: &Path,
    ) -> Result<Arc<LocalTree>, TreeError> {
        let index = TreeIndex::fetch_metadata(&self.store, tree_id).await?;
        let tree = LocalTree::from_complete_directory(index, directory.to_owned());
        Ok(self.registry.insert_tree(tree))
    }
}
