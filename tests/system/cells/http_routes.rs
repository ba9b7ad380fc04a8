//! HTTP routes with several cells.

use reqwest::Method;

use super::*;
use crate::http_routes::{deploy_mirror, format_mirror_path, send_until_answered};

#[tokio::test]
async fn route_commits_in_the_cell_of_its_key_and_any_cell_serves_a_read() {
    let cluster = create_builder(2).start_cluster().await;
    deploy_mirror(&cluster, "[http]").await;
    let path = format_mirror_path(&json!({"statusCode": 200}));
    let send_request = async |method, key: &str| {
        let request = cluster.get_client().build_request(method, &path);
        let response = send_until_answered(request.header("idempotency-key", key)).await;
        assert_eq!(response.status, 200, "{response:?}");
        (
            split_generation(response.get_generation()).0,
            response.is_replayed(),
        )
    };
    let mut cell_indexes = Vec::new();
    for key in create_request_ids::<2>("mirror", "order") {
        let (cell_index, _) = send_request(Method::POST, &key).await;
        assert_eq!(send_request(Method::POST, &key).await, (cell_index, true));
        crate::harness::wait_until("the cell serves a read", async || {
            send_request(Method::GET, &key).await == (cell_index, false)
        })
        .await;
        cell_indexes.push(cell_index);
    }
    assert_eq!(cell_indexes, [0, 1]);
}
