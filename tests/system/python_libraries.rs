//! Each row of the Python table in docs/functions/clone-safety.md, with its negative control.

use std::collections::BTreeSet;

use crate::harness::Cluster;

const FUNCTION_DIRECTORY: &str = "tests/functions/python-libraries";
const CONTROL_CLONE_COUNT: usize = 4;
/// `random.Random(1).random()`, which the function exempts from reseeding.
const EXEMPT_VALUE: &str = "0.13436424411240122";
/// The at-fork handler of `random` is a second protection of its functions.
const SKIP_FORK_HANDLERS: &str = "skip_fork_handlers";

const RANDOM_ROWS: &[&str] = &[
    "random_module",
    "random_object",
    "random_gauss",
    "random_in_thread",
];
const BIT_GENERATOR_ROWS: &[&str] = &[
    "numpy_global",
    "numpy_random_state",
    "numpy_pcg64",
    "numpy_philox",
    "numpy_sfc64",
];

/// Builds a new image, sends one request to each of its clones and returns the rows that repeat.
async fn find_repeating_rows(
    cluster: &Cluster,
    disabled_reseeder: &str,
    clone_count: usize,
) -> BTreeSet<String> {
    let name = format!("libraries{disabled_reseeder}");
    let variable = format!("DISABLED_RESEEDER={disabled_reseeder}");
    cluster
        .deploy_directory(FUNCTION_DIRECTORY, &["--name", &name, "--env", &variable])
        .await;
    let mut rows = cluster.collect_clone_values(&name, "{}", clone_count).await;
    assert_eq!(
        rows.remove("exempt"),
        Some([EXEMPT_VALUE.to_owned()].into())
    );
    rows.retain(|_, values| values.len() < clone_count);
    rows.into_keys().collect()
}

async fn assert_repeating_rows(cluster: &Cluster, disabled_reseeder: &str, expected: &[&str]) {
    assert_eq!(
        find_repeating_rows(cluster, disabled_reseeder, CONTROL_CLONE_COUNT).await,
        expected.iter().map(ToString::to_string).collect(),
        "without {disabled_reseeder:?}"
    );
}

#[tokio::test]
async fn every_library_is_distinct_in_200_clones() {
    let cluster = Cluster::start_default().await;
    assert_eq!(find_repeating_rows(&cluster, "", 200).await, [].into());
}

#[tokio::test]
async fn each_reseeder_is_needed_by_exactly_its_rows() {
    let cluster = Cluster::start_with_faults(&[SKIP_FORK_HANDLERS]).await;
    for (disabled_reseeder, expected) in [
        ("_reseed_random", RANDOM_ROWS),
        (
            "_reseed_bit_generator",
            &[BIT_GENERATOR_ROWS, &["numpy_cached_normal"]].concat(),
        ),
        ("_discard_cached_normal", &["numpy_cached_normal"]),
        (
            "_reseed_seed_sequence",
            &["numpy_spawn", "numpy_seed_sequence"],
        ),
        ("_reseed_uuid", &["uuid1"]),
        ("_reseed_libc", &["libc_random", "libc_drand48"]),
    ] {
        assert_repeating_rows(&cluster, disabled_reseeder, expected).await;
    }
}

#[tokio::test]
async fn openssl_and_tempfile_repeat_if_the_pid_is_kept() {
    let cluster = Cluster::start_with_faults(&["keep_pid", SKIP_FORK_HANDLERS]).await;
    let expected = [RANDOM_ROWS, &["ssl", "cryptography", "tempfile"]].concat();
    // `tempfile` is protected twice: its generator is also a `random.Random`.
    assert_repeating_rows(&cluster, "_reseed_random", &expected).await;
}

#[tokio::test]
async fn wipe_on_fork_page_repeats_if_it_is_kept() {
    let cluster = Cluster::start_with_faults(&["keep_wiped_pages"]).await;
    assert_repeating_rows(&cluster, "", &["wipe_on_fork"]).await;
}

#[tokio::test]
async fn sdk_values_repeat_if_the_generation_page_is_kept() {
    let cluster = Cluster::start_with_faults(&["skip_reseed", SKIP_FORK_HANDLERS]).await;
    let rows = find_repeating_rows(&cluster, "", CONTROL_CLONE_COUNT).await;
    for row in [
        RANDOM_ROWS,
        BIT_GENERATOR_ROWS,
        &["sdk_id", "sdk_nonce", "sdk_random"],
    ]
    .concat()
    {
        assert!(rows.contains(row), "{row} is not in {rows:?}");
    }
}
