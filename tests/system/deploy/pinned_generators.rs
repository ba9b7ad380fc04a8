//! Python's generators under an unmodified client, in a root filesystem that lacks the SDK.

use std::fs;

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

async fn list_repeating_rows(faults: &[&str]) -> Vec<String> {
    let builder = Cluster::create_builder().set_host_count(1);
    let cluster = builder.inject_faults(faults).start_cluster().await;
    let requirements_path = cluster
        .create_directory("function")
        .join("requirements.txt");
    fs::write(requirements_path, "awslambdaric==4.2.3\nnumpy==2.4.6").unwrap();
    create_python_root(&cluster).await;
    let directory = cluster.create_directory("pinned");
    fs::write(directory.join("function.toml"), MANIFEST).unwrap();
    fs::write(directory.join("app.py"), SOURCE).unwrap();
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
