//! `examples/fraud-python` deploys without tuning, and stores each acknowledged payment once.

use clonesafe_load::Traffic;

use crate::harness::{Cluster, build_payment, wait_for_value};
use crate::tokenize::send_payments;

#[tokio::test]
async fn fraud_python_example_stores_each_payment() {
    let cluster = Cluster::start_default().await;
    let options = ["--env=MODEL_MIB=1", "--max-invocations-per-worker=1"];
    cluster
        .deploy_directory("examples/fraud-python", &options)
        .await;
    let report = send_payments(&cluster, &["fraud-python"], Traffic::create_burst(20)).await;
    assert!(report.is_success(), "{report}");

    let mut payment = build_payment();
    payment["pan"] = "4111111111111111x".into();
    let response = wait_for_value("the invalid payment is answered", async || {
        let response = cluster
            .get_client()
            .try_invoke("fraud-python", "invalid", &payment);
        response
            .await
            .ok()
            .filter(|response| response.status == 200)
    })
    .await;
    let message = response.parse_json()["errorMessage"].to_string();
    assert!(
        message.contains("pan") && !message.contains("4111"),
        "{response:?}"
    );
    let row_count = "SELECT count(*) FROM fn_fraud_python.authorizations";
    assert_eq!(cluster.query_count(row_count).await, 20);
}
