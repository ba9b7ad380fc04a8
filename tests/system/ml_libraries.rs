//! The generators of machine learning libraries differ between workers, without a hook or a probe.

use std::collections::BTreeSet;

use crate::harness::Cluster;
use crate::native_generators::list_repeating_rows;

const FUNCTION: &str = "tests/functions/ml-libraries";

#[tokio::test]
async fn only_operators_with_a_constant_seed_repeat() {
    let mut cluster = Cluster::create_builder()
        .set_host_count(1)
        .start_cluster()
        .await;
    cluster.deploy_directory(FUNCTION, &[]).await;
    let expected = BTreeSet::from(["onnx_constant", "tensorflow_constant"].map(str::to_owned));
    assert_eq!(
        list_repeating_rows(&cluster, "ml-libraries").await,
        expected
    );

    cluster.set_faults(&["keep_native_generators"]);
    cluster.restart_nodes().await;
    let output = cluster.try_deploy(FUNCTION, &[]).await;
    // A value that is a list is reported by its elements.
    let message = output.stderr.replace("/* repeats", " repeats");
    let rows = "numba_pool_normal numba_pool_python onnx_bernoulli onnx_multinomial onnx_normal \
        onnx_normal_like onnx_uniform onnx_uniform_like pytorch_state tensorflow_kernel tensorflow_source";
    for row in rows.split(' ') {
        let finding = format!("response field /{row} repeats");
        assert!(message.contains(&finding), "{row}: {message}");
    }
}
