//! The contract of `examples/tokenize`, and its uniqueness under load.

use std::collections::HashSet;
use std::fs;
use std::process::Command;
use std::time::Duration;

use clonesafe_load::{LoadPlan, LoadReport, Payload, Payment, Traffic, Workload, run_load};
use serde_json::{Value, json};

use crate::harness::{CARD_NUMBER, Cluster, build_payment, find_repository_path, run_command};

const COLD_OPTION: &str = "--max-invocations-per-worker=1";

fn get_core_count() -> usize {
    std::thread::available_parallelism().unwrap().get()
}

pub async fn send_payments(cluster: &Cluster, names: &[&str], traffic: Traffic) -> LoadReport {
    let workloads = names.iter().map(|name| Workload {
        function_name: (*name).to_owned(),
        payload: Payload::Payments,
        traffic,
    });
    let file = cluster.read_cluster_file();
    let plan = LoadPlan::new(file.gateway_urls, file.api_token, workloads.collect());
    run_load(plan).await.unwrap()
}

/// Compares the scores of the deployed function with those of a plain process.
async fn assert_scores_equal_a_new_process(cluster: &Cluster, model_mib: &str) {
    let mut random = fastrand::Rng::with_seed(1);
    let payments = [(); 20].map(|()| json!(Payment::generate(&mut random)).to_string());
    let input_path = cluster.get_path().join("payments.jsonl");
    fs::write(&input_path, payments.join("\n")).unwrap();
    let mut command = Command::new(find_repository_path(
        "examples/tokenize/target/release/tokenize",
    ));
    command.arg("score").env("MODEL_MIB", model_mib);
    command.stdin(fs::File::open(input_path).unwrap());
    let output = run_command(command).await.assert_success();
    assert_eq!(
        output.stdout.lines().collect::<HashSet<_>>().len(),
        payments.len()
    );

    for (index, (payment, line)) in payments.iter().zip(output.stdout.lines()).enumerate() {
        let request_id = format!("score-{index}");
        let client = cluster.get_client();
        let response = client.invoke_until_acknowledged("tokenize", &request_id, payment);
        let expected: Value = line.parse().unwrap();
        assert_eq!(response.await.parse_json()["fraud_score"], expected);
    }
}

#[tokio::test]
async fn receipts_scores_and_ledger_entries_follow_the_contract() {
    let cluster = Cluster::start_default().await;
    cluster.deploy_example(&[]).await;
    assert_receipts_and_entries_follow_the_contract(&cluster).await;
    assert_scores_equal_a_new_process(&cluster, "8").await;
}

/// Checks the function named `tokenize`, in any language.
pub async fn assert_receipts_and_entries_follow_the_contract(cluster: &Cluster) {
    let client = cluster.get_client();
    let response = client.invoke_until_acknowledged("tokenize", "first", build_payment());
    let response = response.await;
    assert!(response.is_cold_start());
    assert!(response.get_header("server-timing").contains("resume;dur="));
    let receipt = response.parse_json();
    let query = "SELECT entry::text, generation FROM clonesafe.ledger_entries
                 WHERE function_name = 'tokenize' AND request_id = 'first' ORDER BY entry_index";
    let rows = cluster
        .connect_database()
        .await
        .query(query, &[])
        .await
        .unwrap();
    let entries: Vec<(Value, u64)> = (rows.iter())
        .map(|row| {
            (
                row.get::<_, &str>(0).parse().unwrap(),
                row.get::<_, i64>(1).cast_unsigned(),
            )
        })
        .collect();
    let card_account = format!("card:{}", receipt["token"].as_str().unwrap());
    let expected = [(&*card_account, -1250), ("merchant:m_1", 1250)].map(|(account, amount)| {
        let payment_id = &receipt["payment_id"];
        let entry = json!({"payment_id": payment_id, "account": account, "amount_minor": amount});
        (entry, response.get_generation())
    });
    assert_eq!(entries, expected);

    // `bench` checks each field of each receipt.
    let arguments = ["bench", "tokenize", "--sequential=50", "--json"];
    let output = cluster.run_client(&arguments).await.assert_success();
    let report: Value = output.stdout.parse().unwrap();
    assert_eq!(report["workloads"][0]["acknowledged_count"], 50);
    let arguments = ["bench", "tokenize", "--sequential=1", "--payload={}"];
    cluster
        .run_client(&arguments)
        .await
        .assert_failure("wrong answer");
}

#[tokio::test]
async fn invalid_input_names_the_field_and_never_the_card_number() {
    let cluster = Cluster::start_default().await;
    cluster.deploy_example(&[]).await;
    assert_invalid_input_is_refused(&cluster).await;
}

/// Checks the function named `tokenize`, in any language. The ledger must be empty.
pub async fn assert_invalid_input_is_refused(cluster: &Cluster) {
    let cases = [
        ("pan", json!("4111111111111112")),
        ("pan", json!("4111111111111111x")),
        ("pan", json!(4_111_111_111_111_111_u64)),
        ("expiry", json!("13/99")),
        ("expiry", json!("01/20")),
        ("expiry", json!(CARD_NUMBER)),
        ("amount_minor", json!(0)),
        ("amount_minor", json!(-5)),
        ("amount_minor", json!(CARD_NUMBER)),
        ("currency", json!("euro")),
        ("merchant_id", json!("")),
        ("merchant_id", Value::Null),
    ];
    for (index, (field, value)) in cases.into_iter().enumerate() {
        let mut payment = build_payment();
        payment[field] = value;
        (payment.as_object_mut().unwrap()).retain(|_, value| !value.is_null());
        let request_id = format!("invalid-{index}");
        let response = cluster
            .get_client()
            .invoke_function("tokenize", &request_id, payment)
            .await;
        assert!(response.is_function_error(), "{response:?}");
        assert!(response.body.contains(field), "{field}: {response:?}");
        assert!(!response.body.contains(&CARD_NUMBER[..12]), "{response:?}");
    }
    assert_eq!(cluster.count_ledger_entries().await, 0);
    assert!(!cluster.read_all_logs().contains(&CARD_NUMBER[..12]));
}

#[tokio::test]
async fn full_size_image_resumes_with_its_whole_model() {
    let cluster = Cluster::start_default().await;
    cluster
        .deploy_directory("examples/tokenize", &[COLD_OPTION])
        .await;
    assert_scores_equal_a_new_process(&cluster, "2048").await;
    let report = send_payments(&cluster, &["tokenize"], Traffic::create_burst(100)).await;
    assert!(report.is_success(), "{report}");
    assert_eq!(report.workloads[0].cold_count, 100);
}

#[tokio::test]
async fn no_output_repeats_under_load_unless_reseeding_is_removed() {
    let mut cluster = Cluster::create_builder()
        .set_host_count(3)
        .start_cluster()
        .await;
    let names = ["tokenize-a", "tokenize-b"];
    for name in names {
        cluster.deploy_example(&["--name", name, COLD_OPTION]).await;
    }
    let create_traffic = |request_count| Traffic::ClosedLoop {
        request_count,
        concurrency: 2 * get_core_count(),
        pause: Duration::ZERO,
    };
    let request_count = 500 * get_core_count().min(8);
    let report = send_payments(&cluster, &names, create_traffic(request_count)).await;
    assert!(report.is_success(), "{report}");
    for workload in &report.workloads {
        assert_eq!(workload.cold_count, request_count as u64, "{report}");
    }
    let host_count_query = "SELECT count(DISTINCT host_id) FROM clonesafe.slots";
    assert_eq!(cluster.query_count(host_count_query).await, 3);
    cluster.run_client(&["audit"]).await.assert_success();

    cluster.set_faults(&["skip_reseed", "skip_unique_values"]);
    cluster.restart_nodes().await;
    let report = send_payments(&cluster, &names, create_traffic(50)).await;
    for field in ["payment_id", "token", "nonce", "random"] {
        assert!(report.repeats.contains_key(field), "{field}: {report}");
    }
    cluster
        .run_client(&["audit"])
        .await
        .assert_failure("violations");
}

#[tokio::test]
async fn burst_of_resumes_opens_no_database_connection_under_load() {
    let cluster = Cluster::start_default().await;
    cluster.deploy_example(&[COLD_OPTION]).await;
    let database = cluster.connect_database().await;
    let list_connections = async || {
        let query =
            "SELECT pid FROM pg_stat_activity WHERE backend_type = 'client backend' ORDER BY pid";
        let rows = database.query(query, &[]).await.unwrap();
        rows.iter().map(|row| row.get(0)).collect::<Vec<i32>>()
    };
    let connections_before = list_connections().await;

    // 5,000 on 32 cores.
    let burst_size = 5000 * get_core_count().min(32) / 32;
    let burst = send_payments(&cluster, &["tokenize"], Traffic::create_burst(burst_size));
    let watch_connections = async {
        loop {
            assert_eq!(list_connections().await, connections_before);
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let report = tokio::select! {
        report = burst => report,
        never = watch_connections => never,
    };
    assert!(report.is_success(), "{report}");
    assert_eq!(
        report.workloads[0].cold_count, burst_size as u64,
        "{report}"
    );
    assert_eq!(list_connections().await, connections_before);
    let entry_count = cluster.count_ledger_entries().await;
    assert_eq!(entry_count.cast_unsigned(), 2 * burst_size as u64);
}
