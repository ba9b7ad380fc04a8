//! Images and SDKs of released versions, on current hosts.

use std::fs;

use serde_json::json;

use crate::harness::{Binary, Cluster, run_command, wait_until};

const SETTINGS: &str = "max_invocations_per_worker = 1\nclone_check.enabled = false";

#[tokio::test]
async fn released_image_discards_anonymous_memory_and_keeps_a_mapped_file() {
    /// Answers with the error number of a discard of each region, and the region's first byte afterwards.
    const SOURCE: &str = "import ctypes, mmap, os
libc = ctypes.CDLL(None, use_errno=True)
libc.sbrk.restype = ctypes.c_long
LENGTH = 1 << 20
with open('/tmp/table', 'w+b') as file:
    file.write(b'x' * LENGTH)
    file.flush()
    regions = {'file': mmap.mmap(file.fileno(), LENGTH, access=mmap.ACCESS_COPY)}
    libc.mmap.restype = ctypes.c_long
    long_address = libc.mmap(None, 2 * LENGTH, 3, mmap.MAP_PRIVATE, file.fileno(), ctypes.c_long(0))
os.unlink('/tmp/table')
# An allocator uses a part of what it has reserved. A unique flag keeps the area from merging.
regions['arena'] = mmap.mmap(-1, 8 * LENGTH, flags=mmap.MAP_PRIVATE)
regions['arena'].madvise(mmap.MADV_RANDOM)
regions['arena'].write(b'x' * 2 * LENGTH)
addresses = {name: ctypes.addressof(ctypes.c_char.from_buffer(regions[name])) for name in regions}
addresses['beyond_file'] = long_address
addresses['heap'] = (libc.sbrk(2 * LENGTH) | 4095) + 1
ctypes.memset(addresses['heap'], ord('x'), LENGTH)
regions['full'] = mmap.mmap(-1, LENGTH, flags=mmap.MAP_PRIVATE)
regions['full'].write(b'x' * LENGTH)
addresses['full'] = ctypes.addressof(ctypes.c_char.from_buffer(regions['full']))
def discard_pages(address):
    ctypes.set_errno(0)
    libc.madvise(ctypes.c_long(address), LENGTH, mmap.MADV_DONTNEED)
    return ctypes.get_errno(), ctypes.string_at(address, 1)[0]
def handler(event, context):
    regions['new'] = mmap.mmap(-1, LENGTH, flags=mmap.MAP_PRIVATE)
    regions['new'].write(b'x' * LENGTH)
    addresses['new'] = ctypes.addressof(ctypes.c_char.from_buffer(regions['new']))
    return {name: discard_pages(address) for name, address in addresses.items()}";
    let builder = Cluster::create_builder().set_binary(Binary::Released);
    let mut cluster = builder.set_host_count(1).start_cluster().await;
    let directory = cluster.write_python_function("discard", SOURCE, SETTINGS);
    cluster.deploy_directory(directory, &[]).await;
    cluster.restart_with_binary(Binary::Current).await;
    let response = (cluster.get_client()).invoke_until_acknowledged("discard", "request", "{}");
    let (zeroed, kept) = (json!([0, 0]), json!([0, b'x']));
    let expected = json!({"arena": zeroed, "full": zeroed, "heap": zeroed, "new": zeroed, "file": kept, "beyond_file": kept});
    assert_eq!(response.await.parse_json(), expected);
}

#[tokio::test]
async fn version_with_checkpoint_format_1_serves_only_replays_until_a_new_deploy() {
    const SOURCE: &str = "import os\ndef handler(event, context): return os.urandom(16).hex()";
    const PROBLEM: &str = "Versions whose images have checkpoint format 1: first 1";
    let builder = Cluster::create_builder().set_binary(Binary::FirstRelease);
    let mut cluster = builder.set_host_count(1).start_cluster().await;
    let directory = cluster.write_python_function("first", SOURCE, SETTINGS);
    cluster.deploy_directory(&directory, &[]).await;
    let original = (cluster.get_client())
        .invoke_until_acknowledged("first", "committed", "{}")
        .await;
    cluster.allow_error("refused an image");
    cluster.restart_with_binary(Binary::Current).await;

    let is_refusal =
        |text: &str| text.contains("checkpoint format 1") && text.contains("deploy again");
    assert!(is_refusal(&cluster.read_log("host-0")));
    wait_until("the status names the version", async || {
        let status = cluster.run_client(&["status"]).await.stdout;
        status.contains(PROBLEM) && is_refusal(&status)
    })
    .await;
    let client = cluster.get_client();
    let refusal = client.invoke_function("first", "new", "{}").await;
    assert!(
        refusal.status == 429 && is_refusal(&refusal.body),
        "{}",
        refusal.body
    );
    let assert_replay = async || {
        let replay = client
            .invoke_until_acknowledged("first", "committed", "{}")
            .await;
        assert_eq!((replay.is_replayed(), &replay.body), (true, &original.body));
    };
    assert_replay().await;

    cluster.deploy_directory(&directory, &[]).await;
    let response = client.invoke_until_acknowledged("first", "new", "{}").await;
    assert!(!response.is_replayed());
    assert_replay().await;
    assert!(
        !cluster
            .run_client(&["status"])
            .await
            .stdout
            .contains(PROBLEM)
    );
    let query = "SELECT count(*) FROM clonesafe.function_versions WHERE state = 'published'";
    assert_eq!(cluster.query_count(query).await, 2);
    cluster
        .run_client(&["rollback", "first"])
        .await
        .assert_failure("checkpoint format 1");
    client
        .invoke_until_acknowledged("first", "last", "{}")
        .await;
}

/// The released command line bundles the released SDK.
#[tokio::test]
async fn function_with_the_released_python_sdk_deploys_and_is_distinct() {
    const SOURCE: &str = "import clonesafe, random
generator = random.Random()
def handler(event, context):
    with open(clonesafe._reseeding.__file__) as file:
        return {'value': str(generator.random()), 'sdk_source': file.read()}";
    let cluster = Cluster::start_default().await;
    let directory = cluster.write_python_function("released", SOURCE, SETTINGS);
    let mut command = Binary::Released.create_command();
    command.arg("deploy").arg(directory);
    command.env("CLONESAFE_CLUSTER", cluster.find_cluster_file());
    run_command(command).await.assert_success();
    let rows = cluster.collect_clone_values("released", "{}", 4).await;
    let sdk_path = Binary::Released.find_source_path("sdk/python/src/clonesafe/_reseeding.py");
    let is_released_sdk = rows["sdk_source"].contains(&fs::read_to_string(sdk_path).unwrap());
    assert!(is_released_sdk, "the function has another SDK");
    assert_eq!(rows["value"].len(), 4, "a value repeats");
}
