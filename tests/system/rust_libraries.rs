//! Libraries with random state are distinct in each clone under the Rust SDK, and each repeats
//! when its mechanism is removed. Every image is new, because OpenSSL reseeds after 7 minutes.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use futures::{StreamExt, stream};

use crate::harness::{Cluster, find_repository_path};

const DIRECTORY: &str = "tests/functions/rust-libraries";
const CLONE_COUNT: usize = 200;
const CONTROL_CLONE_COUNT: usize = 20;
const SAMPLE_COUNT: usize = 16;
/// The restore is a second protection of `rand`, `fastrand` and libc.
const KEEP_NATIVE_GENERATORS: &str = "keep_native_generators";

/// These are distinct only because the handler runs on a new thread.
const THREAD_LOCAL_SAMPLES: [&str; 7] = [
    "rand_0_8",
    "rand_0_9",
    "rand_0_10",
    "uuid_v4",
    "uuid_v7",
    "ulid",
    "hash_map",
];

/// Resumes `clone_count` clones and returns the names of the samples that two of them share.
async fn find_repeats(cluster: &Cluster, name: &str, clone_count: usize) -> BTreeSet<String> {
    let responses = stream::iter(0..clone_count)
        .map(|index| async move {
            let request_id = format!("clone-{index}");
            (cluster
                .get_client()
                .invoke_until_acknowledged(name, &request_id, "{}"))
            .await
        })
        .buffer_unordered(8);
    let mut values = BTreeMap::<String, BTreeSet<String>>::new();
    let mut generations = BTreeSet::new();
    for response in responses.collect::<Vec<_>>().await {
        generations.insert(response.get_generation());
        let samples: BTreeMap<String, String> = serde_json::from_str(&response.body).unwrap();
        assert_eq!(samples.len(), SAMPLE_COUNT);
        for (sample_name, value) in samples {
            values.entry(sample_name).or_default().insert(value);
        }
    }
    assert_eq!(generations.len(), clone_count);
    values.retain(|_, distinct_values| distinct_values.len() < clone_count);
    values.into_keys().collect()
}

/// Deploys with `sdk_faults` and without the clone check, which would refuse the image, and asserts
/// that exactly the `expected` samples repeat.
async fn assert_repeats(cluster: &Cluster, sdk_faults: &str, expected: &[&[&str]]) {
    let name = format!("control-{}", sdk_faults.replace(',', "-"));
    let directory = cluster.create_directory(&name);
    let cargo_manifest = find_repository_path(DIRECTORY).join("Cargo.toml");
    let manifest = format!(
        r#"
        name = "{name}"
        build = ["cargo", "build", "--release", "--locked", "--target-dir=target", "--manifest-path", {cargo_manifest:?}]
        command = ["./target/release/rust-libraries"]
        max_invocations_per_worker = 1
        env.CLONESAFE_FAULTS = "{sdk_faults}"
        clone_check.enabled = false
        "#
    );
    fs::write(directory.join("function.toml"), manifest).unwrap();
    cluster.deploy_directory(directory, &[]).await;
    let repeats = find_repeats(cluster, &name, CONTROL_CLONE_COUNT).await;
    let expected = expected.concat().into_iter().map(String::from).collect();
    assert_eq!(repeats, expected, "SDK faults: {sdk_faults}");
}

#[tokio::test]
async fn every_library_is_distinct_in_200_clones() {
    let cluster = Cluster::start_default().await;
    (cluster.deploy_directory(DIRECTORY, &["--max-invocations-per-worker=1"])).await;
    let repeats = find_repeats(&cluster, "rust-libraries", CLONE_COUNT).await;
    assert_eq!(repeats, BTreeSet::new());
}

#[tokio::test]
async fn libraries_repeat_without_their_sdk_mechanism() {
    let cluster = Cluster::start_with_faults(&[KEEP_NATIVE_GENERATORS]).await;
    assert_repeats(&cluster, "keep_thread", &[&THREAD_LOCAL_SAMPLES]).await;
    let faults = "keep_thread,keep_fastrand_seed";
    assert_repeats(&cluster, faults, &[&THREAD_LOCAL_SAMPLES, &["fastrand"]]).await;
    let libc_samples = ["libc_random", "libc_rand", "libc_drand48"];
    assert_repeats(&cluster, "keep_libc_generators", &[&libc_samples]).await;
    // IDs and nonces stay distinct, because they contain the generation.
    let expected = [
        &THREAD_LOCAL_SAMPLES[..],
        &libc_samples,
        &["fastrand", "sdk_random"],
    ];
    assert_repeats(&cluster, "skip_reseed", &expected).await;
}

#[tokio::test]
async fn openssl_repeats_without_a_new_pid() {
    let cluster = Cluster::start_with_faults(&["keep_pid", KEEP_NATIVE_GENERATORS]).await;
    assert_repeats(
        &cluster,
        "keep_thread",
        &[&THREAD_LOCAL_SAMPLES, &["openssl"]],
    )
    .await;
}

#[tokio::test]
async fn aws_lc_and_the_sdk_repeat_without_the_generation_page_and_wiped_pages() {
    let engine_faults = ["skip_reseed", "keep_wiped_pages"];
    let cluster = Cluster::start_with_faults(&engine_faults).await;
    // The SDK seeds fastrand and libc from its own generator.
    let expected = [
        &THREAD_LOCAL_SAMPLES[..],
        &["aws_lc", "sdk_random", "sdk_id", "sdk_nonce", "fastrand"],
        &["libc_random", "libc_rand", "libc_drand48"],
    ];
    assert_repeats(&cluster, "keep_thread", &expected).await;
}
