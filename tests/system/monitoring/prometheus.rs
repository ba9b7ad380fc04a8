//! The files in `packaging/monitoring`, in a real Prometheus.

use std::fs;
use std::process::Command;

use clonesafe_protocol::access::NewCredential;
use clonesafe_transport::ReservedPort;
use reqwest::Method;
use serde_json::Value;

use super::{ToolProcess, cause_refusal, fetch_path};
use crate::harness::{Client, Cluster, Response, find_repository_path, run_command, wait_until};

fn read_packaged_file(name: &str) -> String {
    fs::read_to_string(find_repository_path("packaging/monitoring").join(name)).unwrap()
}

#[tokio::test]
async fn every_alert_has_a_passing_unit_test_and_a_runbook() {
    let mut command = Command::new(find_repository_path(".tools/promtool"));
    command.current_dir(find_repository_path("packaging/monitoring"));
    command.args(["test", "rules", "alerts_test.yml"]);
    run_command(command).await.assert_success();
    let (rules, tests) = (
        read_packaged_file("alerts.yml"),
        read_packaged_file("alerts_test.yml"),
    );
    let runbooks = fs::read_to_string(find_repository_path("docs/runbooks.md")).unwrap();
    let names = Vec::from_iter(
        rules
            .lines()
            .filter_map(|line| line.trim().strip_prefix("- alert: ")),
    );
    let headings = Vec::from_iter(runbooks.lines().filter_map(|line| line.strip_prefix("## ")));
    assert_eq!(names, headings);
    for name in names {
        assert!(tests.contains(&format!("alertname: {name}\n")), "{name}");
    }
}

/// Returns the series selectors in `query`, such as `up{role="host"}`.
fn list_selectors(query: &str) -> Vec<&str> {
    let is_name_character = |character: char| character.is_alphanumeric() || character == '_';
    let prefixes = ["clonesafe_", "process_", "up{"];
    let starts = prefixes
        .into_iter()
        .flat_map(|prefix| query.match_indices(prefix));
    let selectors = starts.map(|(start, _)| {
        let rest = query[start..].trim_start_matches(is_name_character);
        let labels_length = if rest.starts_with('{') {
            rest.find('}').unwrap() + 1
        } else {
            0
        };
        &query[start..query.len() - rest.len() + labels_length]
    });
    selectors.collect()
}

/// Returns no series while Prometheus starts.
async fn run_query(prometheus: &Client, query: &str) -> Vec<Value> {
    let request = prometheus.build_request(Method::GET, "/api/v1/query");
    match Response::send_request(request.query(&[("query", query)])).await {
        Ok(response) if response.status != 503 => {
            let series = response.parse_json()["data"]["result"].as_array().cloned();
            series.unwrap_or_else(|| panic!("{query}: {}", response.body))
        }
        _ => Vec::new(),
    }
}

async fn wait_for_series(prometheus: &Client, query: &str) {
    wait_until(query, async || {
        !run_query(prometheus, query).await.is_empty()
    })
    .await;
}

async fn start_prometheus(cluster: &Cluster, port: &ReservedPort) -> ToolProcess {
    let arguments = "credentials create prometheus --scope=read-only --all-functions";
    let credential: NewCredential = cluster.run_json_command(arguments).await;
    let configuration = read_packaged_file("prometheus.yml")
        .replace("http://127.0.0.1:9000", &cluster.get_client().gateway_url)
        .replace("15s", "2s");
    let directory = cluster.create_directory("prometheus");
    fs::write(directory.join("token"), credential.token).unwrap();
    fs::write(directory.join("prometheus.yml"), configuration).unwrap();
    fs::write(
        directory.join("alerts.yml"),
        read_packaged_file("alerts.yml"),
    )
    .unwrap();
    let mut command = Command::new(find_repository_path(".tools/prometheus"));
    command.current_dir(directory).args([
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=data",
        &format!("--web.listen-address={}", port.get_address()),
    ]);
    ToolProcess::spawn_command(cluster, "prometheus", &mut command)
}

pub async fn check_queries(cluster: &Cluster) {
    let port = ReservedPort::pick().unwrap();
    let _process = start_prometheus(cluster, &port).await;
    let prometheus = &Client::new(&format!("http://{}", port.get_address()), "none");
    wait_for_series(prometheus, "sum(up) == 5").await;
    wait_for_series(
        prometheus,
        r#"sum(clonesafe_ledger_commits_total{status="committed"}) >= 4"#,
    )
    .await;
    wait_for_series(prometheus, "sum(clonesafe_host_resume_seconds_count) >= 3").await;

    let dashboard: Value = serde_json::from_str(&read_packaged_file("dashboard.json")).unwrap();
    let panels = dashboard["panels"].as_array().unwrap();
    for target in panels
        .iter()
        .flat_map(|panel| panel["targets"].as_array().unwrap())
    {
        let query = target["expr"]
            .as_str()
            .unwrap()
            .replace("$__rate_interval", "1m");
        wait_for_series(prometheus, &query).await;
        // A rate's quantile is NaN between requests, but that of all samples must be a number.
        for selector in list_selectors(&query) {
            if selector.contains("_bucket") {
                let median = format!("histogram_quantile(0.5, sum by (le) ({selector})) > 0");
                wait_for_series(prometheus, &median).await;
            }
        }
        let labels = &run_query(prometheus, &query).await[0]["metric"];
        for text in target["legendFormat"].as_str().unwrap().split("{{").skip(1) {
            assert!(
                labels[text.split_once('}').unwrap().0].is_string(),
                "{query}"
            );
        }
    }

    // Only a function with messages has their gauges.
    let arguments = ["invoke", "warm", "--payload={}", "--async", "--delay=1h"];
    cluster.run_client(&arguments).await.assert_success();
    cause_refusal(cluster).await;
    wait_for_series(prometheus, r#"ALERTS{alertname="ClonesafeRefusals"}"#).await;
    let groups = fetch_path(prometheus, "/api/v1/rules").await.parse_json();
    for rule in groups["data"]["groups"][0]["rules"].as_array().unwrap() {
        assert_eq!(rule["health"], "ok", "{rule}");
        let selectors = list_selectors(rule["query"].as_str().unwrap());
        assert!(!selectors.is_empty(), "{rule}");
        for selector in selectors {
            wait_for_series(prometheus, selector).await;
        }
    }
}
