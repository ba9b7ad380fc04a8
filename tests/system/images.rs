//! The image store, distribution between hosts, and the hosts' caches.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use clonesafe_protocol::images::ImageReport;
use clonesafe_protocol::versions::VersionList;
use reqwest::Method;

use crate::harness::{
    Cluster, Response, S3Server, SECRET_ACCESS_KEY, build_payment, find_repository_path,
    wait_for_value, wait_until,
};
use crate::store_safety::pass_deletion_delays;

const MIB: u64 = 1024 * 1024;

async fn deploy_model(cluster: &Cluster, size_mib: u32, options: &[&str]) {
    let size = format!("MODEL_MIB={size_mib}");
    cluster
        .deploy_directory("examples/tokenize", &[&["--env", &size], options].concat())
        .await;
}

async fn inspect_image(cluster: &Cluster, target: &str) -> ImageReport {
    cluster
        .run_json_command(&format!("image inspect {target}"))
        .await
}

async fn list_versions(cluster: &Cluster) -> VersionList {
    let request = cluster
        .get_client()
        .build_request(Method::GET, "/v1/functions/tokenize/versions");
    serde_json::from_str(&Response::send_request(request).await.unwrap().body).unwrap()
}

async fn wait_for_hosts(cluster: &Cluster, version: u32, host_count: usize) {
    wait_until("the hosts hold the version", async || {
        let mut versions = list_versions(cluster).await.versions.into_iter();
        versions.any(|item| (item.version, item.host_count) == (version, host_count))
    })
    .await;
}

async fn assert_function_serves(cluster: &Cluster, request_id: &str) {
    let client = cluster.get_client();
    client
        .invoke_until_acknowledged("tokenize", request_id, build_payment())
        .await;
}

/// Returns a counter of each "loaded an image" line.
fn read_counters(log: &str, name: &str) -> Vec<u64> {
    let lines = log.lines().filter(|line| line.contains("loaded an image"));
    let parse_counter = |line: &str| {
        let mut words = line.split_whitespace();
        words.find_map(|word| word.strip_prefix(name)?.strip_prefix('=')?.parse().ok())
    };
    lines.map(|line| parse_counter(line).unwrap()).collect()
}

/// Returns the files under `directory` that hold a line of the example's signing key.
fn find_signing_key(directory: &Path) -> Vec<PathBuf> {
    let key = fs::read_to_string(find_repository_path(
        "examples/tokenize/demonstration-key.pem",
    ))
    .unwrap();
    let mut lines = key
        .lines()
        .skip_while(|line| !line.starts_with("-----BEGIN"));
    let finder = memchr::memmem::Finder::new(lines.nth(2).unwrap());
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        match entry.file_type() {
            Ok(kind) if kind.is_dir() => paths.extend(find_signing_key(&entry.path())),
            Ok(kind) if kind.is_file() => {
                let content = fs::read(entry.path()).unwrap_or_default();
                paths.extend(finder.find(&content).map(|_| entry.path()));
            }
            _ => {}
        }
    }
    paths
}

/// Returns the files in a host's private memory filesystem that hold the signing key.
fn find_signing_key_in_memory(cluster: &Cluster, name: &str) -> Vec<PathBuf> {
    let state_directory = cluster.get_data_directory().join("hosts").join(name);
    let pid = cluster.get_node(name).pid;
    find_signing_key(format!("/proc/{pid}/root{}", state_directory.display()).as_ref())
}

async fn start_on_s3(server: &S3Server, host_count: usize) -> Cluster {
    let [url, credentials] = server.format_options();
    let builder = Cluster::create_builder().set_host_count(host_count);
    builder
        .add_arguments(&[&url, &credentials])
        .start_cluster()
        .await
}

#[tokio::test]
async fn an_s3_store_holds_only_ciphertext_follows_a_rotation_and_is_purged() {
    let server = S3Server::start_process().await;
    let mut cluster = start_on_s3(&server, 2).await;
    deploy_model(&cluster, 8, &[]).await;
    assert_function_serves(&cluster, "1").await;

    // The search finds the key where it belongs, which shows that it could find it on a disk.
    for name in ["host-0", "host-1"] {
        assert!(!find_signing_key_in_memory(&cluster, name).is_empty());
    }
    assert_eq!(find_signing_key(cluster.get_path()), [] as [PathBuf; 0]);
    assert_eq!(find_signing_key(server.get_path()), [] as [PathBuf; 0]);
    let objects = server.list_objects().await;
    let sizes: HashSet<_> = objects.iter().map(|object| object.size).collect();
    assert_eq!(sizes.len(), 1, "{sizes:?}");

    cluster
        .run_client(&["keys", "rotate", "image"])
        .await
        .assert_success();
    wait_until("only the new key is in use", async || {
        pass_deletion_delays(&cluster).await;
        let mut versions = HashSet::new();
        for object in server.list_objects().await {
            versions.insert(server.read_key_version(&object).await);
        }
        versions == HashSet::from([Some(2)])
    })
    .await;
    // The same content has another name, so no name is a function of content.
    let new_objects = server.list_objects().await;
    assert!(
        objects
            .iter()
            .all(|old| new_objects.iter().all(|new| new.location != old.location))
    );
    let report = inspect_image(&cluster, "tokenize").await;
    assert_eq!(
        Vec::from_iter(report.chunks_by_key_version),
        [(2, new_objects.len() as u64)]
    );

    deploy_model(&cluster, 4, &[]).await;
    cluster
        .run_client(&["revoke", "tokenize", "1"])
        .await
        .assert_success();
    let remaining_count = inspect_image(&cluster, "tokenize:2")
        .await
        .chunks_by_key_version[&2];
    wait_until("only the second version is stored", async || {
        pass_deletion_delays(&cluster).await;
        server.list_objects().await.len() as u64 == remaining_count
    })
    .await;
    cluster.restart_nodes().await;
    assert_function_serves(&cluster, "2").await;

    wait_for_hosts(&cluster, 2, 2).await;
    cluster
        .run_client(&["revoke", "tokenize", "2"])
        .await
        .assert_success();
    wait_until("no copy remains", async || {
        pass_deletion_delays(&cluster).await;
        let is_purged = |name| find_signing_key_in_memory(&cluster, name).is_empty();
        server.list_objects().await.is_empty() && is_purged("host-0") && is_purged("host-1")
    })
    .await;
}

#[tokio::test]
async fn hosts_load_from_peers_during_an_s3_outage_and_from_s3_after_it() {
    let mut server = S3Server::start_process().await;
    server.write_credentials("wrong-secret-key");
    let mut cluster = start_on_s3(&server, 2).await;
    let output = cluster.try_deploy("examples/tokenize", &[]).await;
    output.assert_failure("check the gateway's store credentials");
    server.write_credentials(SECRET_ACCESS_KEY);
    cluster.restart_nodes().await;
    deploy_model(&cluster, 8, &[]).await;

    server.kill_process();
    let load_count = read_counters(&cluster.read_log("host-1"), "peer_bytes").len();
    cluster.kill_node("host-1").await;
    let peer_bytes = wait_for_value("the restarted host has loaded the image", async || {
        read_counters(&cluster.read_log("host-1"), "peer_bytes")
            .get(load_count)
            .copied()
    })
    .await;
    assert!(peer_bytes > 8 * MIB);

    tokio::join!(cluster.kill_node("host-0"), cluster.kill_node("host-1"));
    wait_until("a host has tried the store", async || {
        cluster
            .read_all_logs()
            .contains("cannot read the image store")
    })
    .await;
    server.restart_process();
    assert_function_serves(&cluster, "1").await;
    assert!(!cluster.read_all_logs().contains("secret-key"));
}

/// Returns the image's memory that a new worker maps with huge pages.
async fn measure_huge_pages_kib(cluster: &Cluster, request_id: &str) -> u64 {
    assert_function_serves(cluster, request_id).await;
    let read_mapped_kib = |pid: u32| {
        let text = fs::read_to_string(format!("/proc/{pid}/smaps_rollup")).ok()?;
        let (_, rest) = text.split_once("ShmemPmdMapped:")?;
        rest.split_whitespace().next()?.parse().ok()
    };
    let workers = cluster.list_workers().into_iter();
    let amounts = workers.filter_map(|worker| read_mapped_kib(worker.pid));
    amounts.max().unwrap_or(0)
}

#[tokio::test]
async fn a_downloaded_image_has_huge_pages_like_a_built_one() {
    let cluster = Cluster::start_default().await;
    deploy_model(&cluster, 64, &[]).await;
    let built_kib = measure_huge_pages_kib(&cluster, "1").await;
    if built_kib == 0 {
        return clonesafe_test_support::report_skipped_check("huge pages in a tmpfs");
    }
    cluster.kill_node("host-0").await;
    let downloaded_kib = measure_huge_pages_kib(&cluster, "2").await;
    assert!(
        downloaded_kib >= built_kib / 2,
        "{downloaded_kib} of {built_kib} KiB"
    );
}

/// Returns the share of a changed version that a host copied from the previous one.
async fn measure_reused_percent(cluster: &Cluster) -> u64 {
    deploy_model(cluster, 96, &[]).await;
    deploy_model(cluster, 96, &["--env", "MODEL_READ_COUNT=128"]).await;
    // Each version was built on one of the two hosts, and loaded on the other.
    let log = cluster.read_log("host-0") + &cluster.read_log("host-1");
    let reused_bytes: u64 = read_counters(&log, "reused_bytes").iter().sum();
    reused_bytes * 100 / inspect_image(cluster, "tokenize").await.size_bytes
}

#[tokio::test]
async fn a_new_version_transfers_only_changed_chunks_and_can_be_inspected() {
    let cluster = Cluster::create_builder()
        .set_host_count(2)
        .start_cluster()
        .await;
    let reused_percent = measure_reused_percent(&cluster).await;
    assert!(reused_percent >= 70, "{reused_percent}%");

    let report = inspect_image(&cluster, "tokenize:1").await;
    assert_eq!(report.host_ids, ["host-0", "host-1"]);
    assert!(
        report
            .mappings
            .iter()
            .any(|mapping| mapping.stored_bytes >= 96 * MIB)
    );
    assert!(
        report
            .descriptors
            .iter()
            .any(|item| item.target == "log output")
    );
    assert!(!report.threads.is_empty() && !report.cpu_features.is_empty());
    let output = cluster.run_client(&["image", "inspect", "tokenize"]).await;
    assert!(
        output
            .assert_success()
            .stdout
            .contains("tokenize, version 2")
    );
    for (target, message) in [
        ("tokenize:3", "has no version 3"),
        ("other", "is not deployed"),
    ] {
        cluster
            .run_client(&["image", "inspect", target])
            .await
            .assert_failure(message);
    }
    assert_eq!(find_signing_key(cluster.get_path()), [] as [PathBuf; 0]);
}

/// Deploys a second version to four hosts that hold one each, and returns the fewest hosts that
/// held the current version meanwhile, and the failed requests.
async fn replace_version(cluster: &Cluster) -> (usize, Vec<Response>) {
    deploy_model(cluster, 32, &[]).await;
    let is_finished = AtomicBool::new(false);
    let deploy = async {
        deploy_model(cluster, 32, &[]).await;
        wait_for_hosts(cluster, 2, 4).await;
        is_finished.store(true, Ordering::SeqCst);
    };
    let count_hosts = async {
        let mut min_host_count = usize::MAX;
        while !is_finished.load(Ordering::SeqCst) {
            let mut versions = list_versions(cluster).await.versions.into_iter();
            let current = versions.find(|version| version.traffic_percent > 0.0);
            min_host_count = min_host_count.min(current.unwrap().host_count);
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        min_host_count
    };
    let send_requests = async {
        let mut failures = Vec::new();
        for index in (0..).take_while(|_| !is_finished.load(Ordering::SeqCst)) {
            let request_id = format!("request-{index}");
            let response = cluster
                .get_client()
                .invoke_function("tokenize", &request_id, build_payment())
                .await;
            failures.extend((!response.is_acknowledged()).then_some(response));
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        failures
    };
    let ((), min_host_count, failures) = tokio::join!(deploy, count_hosts, send_requests);
    (min_host_count, failures)
}

async fn start_with_small_caches(faults: &[&str]) -> Cluster {
    let builder = Cluster::create_builder()
        .set_host_count(4)
        .inject_faults(faults);
    builder
        .add_arguments(&["--image-cache-mib=64"])
        .start_cluster()
        .await
}

#[tokio::test]
async fn hosts_that_hold_one_image_replace_it_in_two_halves_without_errors() {
    let cluster = start_with_small_caches(&[]).await;
    let (min_host_count, failures) = replace_version(&cluster).await;
    assert_eq!(min_host_count, 2);
    assert!(failures.is_empty(), "{failures:?}");

    let output = cluster
        .try_deploy("examples/tokenize", &["--env", "MODEL_MIB=64"])
        .await;
    output.assert_failure("--image-cache-mib");
    wait_for_hosts(&cluster, 2, 4).await;
    cluster
        .run_client(&["rollback", "tokenize"])
        .await
        .assert_success();
    assert_function_serves(&cluster, "after-rollback").await;
}

#[tokio::test]
async fn without_a_serving_half_a_replacement_leaves_the_current_version_no_host() {
    let cluster = start_with_small_caches(&["replace_on_all_hosts"]).await;
    assert_eq!(replace_version(&cluster).await.0, 0);
}

/// Leaves one of two hosts with version 2, which is current, and the other with the canary, which
/// is older and so comes first in the catalog.
async fn start_canary_on_small_hosts() -> Cluster {
    let builder = Cluster::create_builder().set_host_count(2);
    let builder = builder.add_arguments(&["--image-cache-mib=64"]);
    let cluster = builder.start_cluster().await;
    deploy_model(&cluster, 32, &[]).await;
    wait_for_hosts(&cluster, 1, 2).await;
    deploy_model(&cluster, 32, &[]).await;
    wait_for_hosts(&cluster, 2, 2).await;
    let output = cluster.run_client(&["canary", "tokenize", "1", "5"]).await;
    output.assert_success();
    wait_for_hosts(&cluster, 1, 1).await;
    wait_for_hosts(&cluster, 2, 1).await;
    cluster
}

#[tokio::test]
async fn current_version_displaces_the_canary_when_its_last_host_is_drained() {
    let cluster = start_canary_on_small_hosts().await;
    let holder = &inspect_image(&cluster, "tokenize").await.host_ids[0];
    let output = cluster.run_client(&["hosts", "drain", holder]).await;
    output.assert_success();
    wait_for_hosts(&cluster, 1, 0).await;
    wait_for_hosts(&cluster, 2, 1).await;
    assert_function_serves(&cluster, "after-the-drain").await;
}

#[tokio::test]
async fn restarted_host_loads_the_current_version_before_the_canary() {
    let cluster = start_canary_on_small_hosts().await;
    let current_holder = inspect_image(&cluster, "tokenize").await.host_ids.remove(0);
    let canary_holder = ["host-0", "host-1"]
        .into_iter()
        .find(|name| *name != current_holder);
    let canary_holder = canary_holder.unwrap();
    for _ in 0..3 {
        let list_loads = || read_counters(&cluster.read_log(canary_holder), "version_id");
        let load_count = list_loads().len();
        cluster.kill_node(canary_holder).await;
        let find_load = async || list_loads().get(load_count).copied();
        let version_id = wait_for_value("the host loads an image", find_load).await;
        let current_id = cluster.find_latest_version_id().await;
        assert_eq!(
            version_id, current_id,
            "the restarted host loaded the canary"
        );
    }
}

#[tokio::test]
async fn deploy_replaces_the_canary_after_the_current_version_is_revoked() {
    let cluster = start_canary_on_small_hosts().await;
    let output = cluster.run_client(&["revoke", "tokenize", "2"]).await;
    output.assert_success();
    wait_for_hosts(&cluster, 1, 2).await;
    deploy_model(&cluster, 32, &[]).await;
    assert_function_serves(&cluster, "after-the-deploy").await;
}

#[tokio::test]
async fn canary_replaces_a_current_version_that_still_waits_for_memory() {
    let builder = Cluster::create_builder().set_host_count(2);
    let cluster = builder
        .add_arguments(&["--image-cache-mib=64"])
        .start_cluster()
        .await;
    deploy_model(&cluster, 32, &[]).await;
    wait_for_hosts(&cluster, 1, 2).await;
    // One host then keeps version 1, as it does for 10 s after any deploy.
    let database = cluster.connect_database().await;
    let retention = "UPDATE clonesafe.function_versions SET retained_until = now() + '1 hour'";
    database.execute(retention, &[]).await.unwrap();
    deploy_model(&cluster, 32, &[]).await;
    deploy_model(&cluster, 32, &["--canary=5"]).await;
    for version in [2, 3] {
        wait_for_hosts(&cluster, version, 1).await;
    }
    let output = cluster.run_client(&["rollback", "tokenize"]).await;
    output.assert_success();
    assert_function_serves(&cluster, "after-the-canary").await;
}
