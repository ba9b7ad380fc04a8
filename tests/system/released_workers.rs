//! Images and SDKs of the last released version, on current hosts.

use std::fs;

use serde_json::{Value, json};

use crate::harness::{Binary, Cluster, run_command};

const SETTINGS: &str = "max_invocations_per_worker = 1\nclone_check.enabled = false";

/// Returns the error number of a discard of each region, and the region's first byte afterwards.
async fn discard_in_released_image(statement: &str) -> Value {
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
def discard_pages(address):
    ctypes.set_errno(0)
    libc.madvise(ctypes.c_long(address), LENGTH, mmap.MADV_DONTNEED)
    return ctypes.get_errno(), ctypes.string_at(address, 1)[0]
def handler(event, context):
    regions['new'] = mmap.mmap(-1, LENGTH, flags=mmap.MAP_PRIVATE)
    regions['new'].write(b'x' * LENGTH)
    addresses['new'] = ctypes.addressof(ctypes.c_char.from_buffer(regions['new']))
    return {name: discard_pages(address) for name, address in addresses.items()}";
    let builder = Cluster::create_builder().set_binary(Binary::FirstRelease);
    let mut cluster = builder.set_host_count(1).start_cluster().await;
    let source = format!("{SOURCE}\n{statement}");
    let directory = cluster.write_python_function("discard", &source, SETTINGS);
    cluster.deploy_directory(directory, &[]).await;
    cluster.restart_with_binary(Binary::Current).await;
    let response = (cluster.get_client()).invoke_until_acknowledged("discard", "request", "{}");
    response.await.parse_json()
}

#[tokio::test]
async fn released_image_discards_anonymous_memory_and_keeps_a_mapped_file() {
    let (zeroed, denied) = (json!([0, 0]), json!([nix::libc::ENOSYS, b'x']));
    let expected = json!({"arena": zeroed, "new": zeroed, "file": denied, "beyond_file": denied, "heap": denied});
    assert_eq!(
        discard_in_released_image("").await,
        expected,
        "other results"
    );
}

#[tokio::test]
#[should_panic(expected = "a discard has zeroed a mapped file")]
async fn known_issue_released_image_zeroes_a_long_mapping_of_a_deleted_and_closed_file() {
    let results =
        discard_in_released_image("regions.pop('file').close()\ndel addresses['file']").await;
    assert_ne!(
        results["beyond_file"][1], 0,
        "a discard has zeroed a mapped file"
    );
}

#[tokio::test]
#[should_panic(expected = "a discard of anonymous memory has failed")]
async fn known_issue_released_image_denies_a_discard_of_a_fully_written_mapping() {
    let statement = "regions['arena'].write(b'x' * 6 * LENGTH)";
    let results = discard_in_released_image(statement).await;
    assert_eq!(
        results["arena"][0], 0,
        "a discard of anonymous memory has failed"
    );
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
    let mut command = Binary::FirstRelease.create_command();
    command.arg("deploy").arg(directory);
    command.env("CLONESAFE_CLUSTER", cluster.find_cluster_file());
    run_command(command).await.assert_success();
    let rows = cluster.collect_clone_values("released", "{}", 4).await;
    let sdk_path = Binary::FirstRelease.find_source_path("sdk/python/src/clonesafe/_reseeding.py");
    let is_released_sdk = rows["sdk_source"].contains(&fs::read_to_string(sdk_path).unwrap());
    assert!(is_released_sdk, "the function has another SDK");
    assert_eq!(rows["value"].len(), 4, "a value repeats");
}
