//! Many requests for versions that do not exist.

use clonesafe_test_support::assert_test_fails;
use futures::future::join_all;

use crate::cluster::{Cluster, INVOKE_PATH, TestResult};

#[tokio::test]
async fn unknown_qualifiers_get_404_and_block_no_activation() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    cluster.gateway.publish_version("echo").await?;
    let active_versions = cluster.database.load_catalog().await?.versions;
    assert!(active_versions.iter().all(|version| version.number != 1));
    let invoke_version = async |number: u32| {
        let request = cluster
            .gateway
            .create_post_request(&format!("{INVOKE_PATH}?Qualifier={number}"));
        request.body("1").send().await.expect("a response").status()
    };
    let numbers = (3..400).chain([0, u32::MAX, 1]);
    let mut statuses = join_all(numbers.map(invoke_version)).await;
    let inactive_status = statuses.pop().expect("a status");
    for status in statuses {
        assert_eq!(status, 404, "an unknown qualifier got {status}");
    }
    assert_eq!(inactive_status, 200);
    Ok(())
}

#[test]
fn unknown_qualifiers_get_503_with_one_query_each() {
    assert_test_fails(
        "qualifiers::unknown_qualifiers_get_404_and_block_no_activation",
        "skip_qualifier_batching",
        "an unknown qualifier got 503",
    );
}
