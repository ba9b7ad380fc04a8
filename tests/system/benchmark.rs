//! The benchmark of an existing cluster, with a small share of its load.

use std::fs;
use std::process::Command;

use clonesafe_test_support::reuse_function_builds;
use serde_json::{Value, json};

use crate::harness::{Cluster, find_repository_path, run_command};

#[tokio::test]
async fn remote_benchmark_measures_every_scenario() {
    let builder = Cluster::create_builder().set_host_count(2);
    let cluster = builder.start_cluster().await;
    let [cluster_path, output_path, undelayed_path] =
        ["remote.json", "results.json", "undelayed.json"].map(|name| cluster.get_path().join(name));
    let file = cluster.read_cluster_file();
    let file = json!({"gateway_urls": file.gateway_urls, "api_token": file.api_token});
    fs::write(&cluster_path, file.to_string()).unwrap();
    let run_benchmark = async |arguments: &[&str]| {
        let mut command = Command::new("python3");
        command.current_dir(find_repository_path("."));
        reuse_function_builds(&mut command);
        command.args(["-m", "bench.remote"]).arg(&cluster_path);
        command.args(["--binary", env!("CARGO_BIN_EXE_clonesafe"), "--runs=1"]);
        command.args(["--load-percent=1", "--model-mib=8"]);
        command.args(["--trial-seconds=1", "--trial-count=1"]);
        command.arg("--output").arg(&output_path).args(arguments);
        run_command(command).await
    };
    let read_results =
        || -> Value { serde_json::from_slice(&fs::read(&output_path).unwrap()).unwrap() };

    run_benchmark(&["--no-deploy"])
        .await
        .assert_failure("bench-cold");
    let output = run_benchmark(&[]).await.assert_success();
    let results = read_results();
    assert_eq!(results["host_count"], 2);
    let get_metric = |results: &Value, scenario: &str, name: &str| {
        let value = &results["scenarios"][scenario][0]["metrics"][name];
        value
            .as_f64()
            .unwrap_or_else(|| panic!("{scenario} has no {name}"))
    };
    for (scenario, name, lower_bound) in [
        ("burst", "resume_p99_ms", 0.0),
        ("idle", "commit_ms", 0.0),
        ("duplicates", "p99_ratio", 0.0),
        ("scale-up", "client_p50_ms", 200.0),
        ("scale-up", "resumes", 0.0),
        ("cold-rate", "closed_loop_per_s", 0.0),
        ("warm-rate", "closed_loop_per_s", 0.0),
    ] {
        assert!(
            get_metric(&results, scenario, name) > lower_bound,
            "{}",
            output.stdout
        );
        assert!(output.stdout.contains(&format!("{scenario:14}{name}")));
    }

    // Each new request committed its two entries, and no duplicate did.
    let workloads = (results["scenarios"].as_object().unwrap().values())
        .flat_map(|runs| runs[0]["details"].as_array().unwrap())
        .filter_map(|report| report["workloads"].as_array())
        .flatten();
    let counts = workloads.map(|workload| workload["acknowledged_count"].as_i64().unwrap());
    assert_eq!(
        cluster.count_ledger_entries().await,
        2 * counts.sum::<i64>()
    );

    let arguments = [
        "idle",
        "--no-deploy",
        "--undelayed-results",
        undelayed_path.to_str().unwrap(),
    ];
    let write_undelayed_results = |round_trip_ms: f64| {
        let metrics =
            json!({"round_trip_ms": round_trip_ms, "request_p50_ms": 7.0 * round_trip_ms});
        let results = json!({"scenarios": {"idle": [{"metrics": metrics}]}});
        fs::write(&undelayed_path, results.to_string()).unwrap();
    };
    // The differences are so large that the measured times do not change the rounded slope.
    write_undelayed_results(-1e7);
    run_benchmark(&arguments).await.assert_success();
    assert!((get_metric(&read_results(), "idle", "round_trip_count") - 7.0).abs() < 0.1);
    write_undelayed_results(1e7);
    run_benchmark(&arguments)
        .await
        .assert_failure("expected at least 2 ms");
}
