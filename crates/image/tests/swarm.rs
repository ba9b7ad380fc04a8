//! Downloads by many hosts, each on a thread of its own, over real TLS connections.
#![allow(clippy::unwrap_used)]

use std::fs;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use clonesafe_image::*;
use clonesafe_test_support::{Poller, assert_test_fails, raise_descriptor_limit};
use clonesafe_transport::{
    CertificateAuthority, ReplicaSet, Role, accept_connections, build_server,
};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

const MODEL_BYTES: usize = 6 * MAX_OBJECT_BYTES;
const TIMEOUT: Duration = Duration::from_secs(90);

#[derive(Clone, Default)]
struct CountingStore {
    store: MemoryStore,
    read_bytes: Arc<AtomicUsize>,
    is_down: Arc<AtomicBool>,
}

impl ObjectSink for CountingStore {
    async fn put_object(&self, object_id: ObjectId, content: Bytes) -> Result<(), StoreError> {
        self.store.put_object(object_id, content).await
    }

    async fn find_missing(&self, object_ids: &[ObjectId]) -> Result<Vec<ObjectId>, StoreError> {
        self.store.find_missing(object_ids).await
    }
}

impl ObjectStore for CountingStore {
    async fn get_object(&self, object_id: ObjectId) -> Result<Bytes, StoreError> {
        if self.is_down.load(SeqCst) {
            return Err(StoreError::Unavailable("it is down".to_owned()));
        }
        let content = self.store.get_object(object_id).await?;
        self.read_bytes.fetch_add(content.len(), SeqCst);
        tokio::time::sleep(Duration::from_millis(200)).await;
        Ok(content)
    }
}

/// The host ID, the zone and the address of every host, also after it has died.
#[derive(Clone, Default)]
struct HostList(Arc<Mutex<Vec<(String, String, String)>>>);

impl PeerDirectory for HostList {
    fn sample_addresses(&self, host_id: &str, zone: &str, count: usize) -> Vec<String> {
        let others = self
            .0
            .lock()
            .clone()
            .into_iter()
            .filter(|(id, host_zone, _)| id != host_id && (zone.is_empty() || host_zone == zone));
        fastrand::choose_multiple(others.map(|(.., address)| address), count)
    }
}

/// A runtime with its own thread. Dropping it closes all of its connections.
struct Node {
    runtime: Handle,
    _stop: oneshot::Sender<()>,
}

impl Node {
    fn start_runtime() -> Self {
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        let (_stop, stopped) = oneshot::channel();
        let handle = runtime.handle().clone();
        std::thread::spawn(move || runtime.block_on(stopped));
        Self {
            runtime: handle,
            _stop,
        }
    }

    async fn bind_listener(&self) -> (TcpListener, String) {
        let listener = self
            .runtime
            .spawn(TcpListener::bind("127.0.0.1:0"))
            .await
            .unwrap()
            .unwrap();
        let address = listener.local_addr().unwrap().to_string();
        (listener, address)
    }

    /// Blocks the node's thread until the result is dropped.
    fn pause_runtime(&self) -> mpsc::Sender<()> {
        let (sender, receiver) = mpsc::channel();
        self.runtime.spawn(async move { receiver.recv() });
        sender
    }
}

struct Host {
    node: Node,
    distributor: Distributor,
    directory: PathBuf,
}

type Loading = JoinHandle<(Arc<LocalTree>, TransferCounters)>;

impl Host {
    fn start_download(&self, tree_id: ObjectId) -> Loading {
        let _context = self.node.runtime.enter();
        let directory = self.directory.join(tree_id.to_string());
        let mut download = self.distributor.start_download(tree_id, &directory);
        tokio::spawn(async move {
            let index = download.fetch_index().await.unwrap();
            download.fetch_content(index).await.unwrap()
        })
    }

    async fn finish_download(
        &self,
        loading: Loading,
        image: &Image,
    ) -> (Arc<LocalTree>, TransferCounters) {
        let result = tokio::time::timeout(TIMEOUT, loading)
            .await
            .unwrap()
            .unwrap();
        let model = fs::read(self.directory.join(image.id.to_string()).join("model"));
        assert!(model.unwrap() == image.model, "a host has wrong content");
        result
    }
}

struct Image {
    id: ObjectId,
    model: Vec<u8>,
    directory: PathBuf,
}

struct Fleet {
    directory: TempDir,
    authority: CertificateAuthority,
    store: CountingStore,
    host_list: HostList,
    gateways: Vec<Node>,
    gateway_addresses: Vec<String>,
}

impl Fleet {
    async fn start_gateways() -> Self {
        raise_descriptor_limit();
        let mut fleet = Self {
            directory: TempDir::new().unwrap(),
            authority: CertificateAuthority::generate().unwrap(),
            store: CountingStore::default(),
            host_list: HostList::default(),
            gateways: Vec::new(),
            gateway_addresses: Vec::new(),
        };
        for _ in 0..3 {
            let node = Node::start_runtime();
            let (listener, address) = node.bind_listener().await;
            let identity = fleet
                .authority
                .issue_identity(Role::Gateway, "gateway")
                .unwrap();
            let service = StoreService::new(fleet.store.clone(), fleet.host_list.clone());
            node.runtime.spawn(async move {
                let server = build_server().add_service(service.into_server());
                server
                    .serve_with_incoming(accept_connections(&identity, listener))
                    .await
            });
            fleet.gateways.push(node);
            fleet.gateway_addresses.push(address);
        }
        fleet
    }

    async fn add_hosts(&self, count: usize) -> Vec<Host> {
        self.add_hosts_in_zone(count, "").await
    }

    async fn add_hosts_in_zone(&self, count: usize, zone: &str) -> Vec<Host> {
        let mut hosts = Vec::new();
        for _ in 0..count {
            let node = Node::start_runtime();
            let (listener, address) = node.bind_listener().await;
            let host_id = format!("host-{}", self.host_list.0.lock().len());
            let identity = self.authority.issue_identity(Role::Host, &host_id).unwrap();
            identity.set_zone(zone);
            let context = node.runtime.enter();
            let distributor = Distributor::new(
                &identity,
                ReplicaSet::new(&identity, Role::Gateway, &self.gateway_addresses).unwrap(),
            );
            let server = build_server().add_service(distributor.create_peer_server());
            tokio::spawn(server.serve_with_incoming(accept_connections(&identity, listener)));
            drop(context);
            let directory = self.directory.path().join(&host_id);
            self.host_list
                .0
                .lock()
                .push((host_id, zone.to_owned(), address));
            hosts.push(Host {
                node,
                distributor,
                directory,
            });
        }
        hosts
    }

    /// Images differ only in their first byte.
    async fn upload_image(&self, first_byte: u8) -> Image {
        let directory = self.directory.path().join(format!("image-{first_byte}"));
        fs::create_dir(&directory).unwrap();
        let mut model = vec![first_byte; MODEL_BYTES];
        fastrand::Rng::with_seed(1).fill(&mut model[1..]);
        fs::write(directory.join("model"), &model).unwrap();
        let id = upload_directory(&self.store.store, &directory, drop)
            .await
            .unwrap();
        Image {
            id,
            model,
            directory,
        }
    }

    async fn wait_for_reads(&self, byte_count: usize) {
        let poller = Poller::new(TIMEOUT, Duration::from_millis(1));
        let has_reads = async || self.store.read_bytes.load(SeqCst) >= byte_count;
        poller.wait_until("the store is read", has_reads).await;
    }
}

async fn finish_downloads(
    hosts: &[Host],
    loadings: Vec<Loading>,
    image: &Image,
) -> Vec<(Arc<LocalTree>, TransferCounters)> {
    let mut results = Vec::new();
    for (host, loading) in hosts.iter().zip(loadings) {
        results.push(host.finish_download(loading, image).await);
    }
    results
}

fn start_downloads(hosts: &[Host], image: &Image) -> Vec<Loading> {
    hosts
        .iter()
        .map(|host| host.start_download(image.id))
        .collect()
}

#[tokio::test]
async fn a_rollout_reads_the_store_a_few_times_and_later_hosts_not_at_all() {
    let fleet = Fleet::start_gateways().await;
    let hosts = fleet.add_hosts(32).await;
    let image = fleet.upload_image(0).await;
    let _trees = finish_downloads(&hosts, start_downloads(&hosts, &image), &image).await;
    let read_bytes = fleet.store.read_bytes.load(SeqCst);
    assert!(
        read_bytes <= 5 * MODEL_BYTES,
        "the rollout read the store too often: {read_bytes} bytes"
    );

    let next_image = fleet.upload_image(1).await;
    for (_, counters) in finish_downloads(
        &hosts[..1],
        start_downloads(&hosts[..1], &next_image),
        &next_image,
    )
    .await
    {
        assert_eq!(
            counters.reused_bytes,
            (MODEL_BYTES - MAX_OBJECT_BYTES) as u64
        );
    }

    fleet.store.is_down.store(true, SeqCst);
    let late_hosts = fleet.add_hosts(2).await;
    finish_downloads(&late_hosts, start_downloads(&late_hosts, &image), &image).await;
}

#[tokio::test]
async fn killed_and_paused_peers_and_gateways_and_a_store_outage_only_delay_a_rollout() {
    let mut fleet = Fleet::start_gateways().await;
    let mut hosts = fleet.add_hosts(18).await;
    let image = fleet.upload_image(0).await;
    let mut loadings = start_downloads(&hosts, &image);
    fleet.wait_for_reads(MAX_OBJECT_BYTES).await;

    fleet.store.is_down.store(true, SeqCst);
    fleet.gateways.pop();
    let _paused_gateway = fleet.gateways[0].pause_runtime();
    // The first hosts to start are the likely seeds.
    hosts.drain(..4);
    loadings.drain(..4);
    let pauses: Vec<_> = hosts[..4]
        .iter()
        .map(|host| host.node.pause_runtime())
        .collect();
    tokio::time::sleep(Duration::from_secs(2)).await;
    fleet.store.is_down.store(false, SeqCst);

    let _trees = finish_downloads(&hosts[4..], loadings.split_off(4), &image).await;
    drop(pauses);
    finish_downloads(&hosts[..4], loadings, &image).await;
}

#[tokio::test]
async fn a_peer_that_sends_wrong_content_is_harmless() {
    let fleet = Fleet::start_gateways().await;
    let hosts = fleet.add_hosts(4).await;
    let image = fleet.upload_image(0).await;
    let (faulty_host, hosts) = hosts.split_first().unwrap();
    let _tree = faulty_host
        .distributor
        .share_directory(image.id, &image.directory)
        .await
        .unwrap();
    fs::write(image.directory.join("model"), vec![0; MODEL_BYTES]).unwrap();

    // Until a host has the index, the faulty host is the only source, so its offers are known.
    fleet.store.is_down.store(true, SeqCst);
    let loadings = start_downloads(hosts, &image);
    let has_index = |host: &Host| (host.directory.join(format!("{}/model", image.id))).exists();
    Poller::new(TIMEOUT, Duration::from_millis(1))
        .wait_until("a host has the index", async || hosts.iter().any(has_index))
        .await;
    fleet.store.is_down.store(false, SeqCst);
    let results = finish_downloads(hosts, loadings, &image).await;
    assert!(
        (results.iter()).any(|(_, counters)| counters.corrupt_response_count > 0),
        "no host read from the faulty host"
    );
}

#[tokio::test]
async fn a_download_without_a_source_reports_its_stall() {
    let fleet = Fleet::start_gateways().await;
    let host = fleet.add_hosts(1).await.remove(0);
    let image = fleet.upload_image(0).await;
    fleet.store.is_down.store(true, SeqCst);
    let mut download = host.distributor.start_download(image.id, &host.directory);
    let stall = download.wait_for_stall(Duration::from_millis(200), || true);
    tokio::select! {
        _ = download.fetch_index() => panic!("the download ended during the outage"),
        () = stall => {}
    }
    fleet.store.is_down.store(false, SeqCst);
    let index = download.fetch_index().await.unwrap();
    assert_eq!(index.count_content_bytes(), MODEL_BYTES as u64);
}

#[test]
fn the_tests_fail_without_their_protections() {
    assert_test_fails(
        "a_rollout_reads_the_store_a_few_times_and_later_hosts_not_at_all",
        "skip_seed_limit",
        "too often",
    );
    assert_test_fails(
        "a_peer_that_sends_wrong_content_is_harmless",
        "skip_object_verification",
        "has wrong content",
    );
}

#[tokio::test]
async fn each_zone_reads_the_store_about_once_and_other_zones_only_without_it() {
    let fleet = Fleet::start_gateways().await;
    let image = fleet.upload_image(0).await;
    let mut zones = Vec::new();
    for zone in ["a", "b"] {
        let hosts = fleet.add_hosts_in_zone(7, zone).await;
        let trees = finish_downloads(&hosts, start_downloads(&hosts, &image), &image).await;
        let store_bytes: u64 = trees.iter().map(|(_, counters)| counters.store_bytes).sum();
        // Two seeds can request the same objects at the same time.
        let copy_count = store_bytes / MODEL_BYTES as u64;
        assert!(
            (1..=2).contains(&copy_count),
            "zone {zone} read {store_bytes} bytes"
        );
        zones.push((hosts, trees));
    }
    fleet.store.is_down.store(true, SeqCst);
    let hosts = fleet.add_hosts_in_zone(8, "c").await;
    finish_downloads(&hosts, start_downloads(&hosts, &image), &image).await;
}
