//! Python's generators under an unmodified client, in a root filesystem that lacks the SDK.

use std::fs;
use std::path::PathBuf;

use super::create_python_root;
use crate::harness::Cluster;

const CLONE_COUNT: usize = 4;
const SOURCE: &str = "import importlib.util, random, numpy
assert importlib.util.find_spec('clonesafe') is None
generators = {
    'random': random.Random(),
    'numpy': numpy.random.default_rng(),
    'numpy_global': numpy.random,
    'constant_random': random.Random(7),
    'constant_numpy': numpy.random.default_rng(7),
}
def handler(event, context):
    return {name: str(generator.random()) for name, generator in generators.items()}";
/// `-S` skips the `sitecustomize` that packaging has left in the root filesystem.
const MANIFEST: &str = "name = 'pinned'
root_filesystem = '../root'
command = ['/var/lang/bin/python3', '-S', '-m', 'awslambdaric', 'app.handler']
env.PYTHONPATH = '/opt/python'
max_invocations_per_worker = 1
clone_check.enabled = false";

async fn write_pinned_function(cluster: &Cluster, source: &str) -> PathBuf {
    let requirements_path = cluster
        .create_directory("function")
        .join("requirements.txt");
    fs::write(requirements_path, "awslambdaric==4.2.3\nnumpy==2.4.6").unwrap();
    create_python_root(cluster).await;
    let directory = cluster.create_directory("pinned");
    fs::write(directory.join("function.toml"), MANIFEST).unwrap();
    fs::write(directory.join("app.py"), source).unwrap();
    directory
}

async fn list_repeating_rows(faults: &[&str]) -> Vec<String> {
    let builder = Cluster::create_builder().set_host_count(1);
    let cluster = builder.inject_faults(faults).start_cluster().await;
    let directory = write_pinned_function(&cluster, SOURCE).await;
    cluster.deploy_directory(directory, &[]).await;
    let mut rows = (cluster.collect_clone_values("pinned", "{}", CLONE_COUNT)).await;
    rows.retain(|_, values| values.len() < CLONE_COUNT);
    rows.into_keys().collect()
}

#[tokio::test]
async fn only_constant_seeds_repeat_in_a_pinned_root_without_the_sdk() {
    let rows = list_repeating_rows(&[]).await;
    assert_eq!(rows, ["constant_numpy", "constant_random"], "other rows");
}

#[tokio::test]
async fn every_generator_repeats_in_a_pinned_root_without_the_search() {
    let rows = list_repeating_rows(&["keep_native_generators"]).await;
    assert_eq!(rows.len(), 5, "a value is distinct: {rows:?}");
}

#[tokio::test]
async fn asynchronous_restore_hook_is_refused_in_a_pinned_root() {
    let source = "import os, snapshot_restore_py
def renew_state(name, *, value): state[name] = value
async def renew_later(name, *, value): pass
state = {}
snapshot_restore_py.register_after_restore(globals()[os.environ['HOOK']], 'a', value=1)
def handler(event, context): return state";
    let cluster = Cluster::start_default().await;
    let directory = write_pinned_function(&cluster, source).await;
    let output = cluster.try_deploy(&directory, &["--env=HOOK=renew_later"]);
    output
        .await
        .assert_failure("hook renew_later is a coroutine");
    (cluster.deploy_directory(&directory, &["--env=HOOK=renew_state"])).await;
    let response = (cluster.get_client()).invoke_until_acknowledged("pinned", "request", "{}");
    assert_eq!(response.await.parse_json()["a"], 1);
}
