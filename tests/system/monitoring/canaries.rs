//! The automatic rollback of a canary.

use std::cell::Cell;
use std::ops::Range;
use std::process::Stdio;

use clonesafe_protocol::canary::{CanaryObservation, ObservationState};
use clonesafe_protocol::versions::VersionList;
use futures::future::join_all;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, BufReader};

use super::versions::{SETTINGS, SOURCE};
use crate::harness::{Client, Cluster, wait_for_value, wait_until};

/// Version 1 is current. Version 2 fails if a payload has an `ending`, and so does version 1 with `first_options`.
async fn deploy_versions(cluster: &Cluster, first_options: &[&str]) {
    let directory = cluster.write_python_function("pay", SOURCE, SETTINGS);
    cluster.deploy_directory(&directory, first_options).await;
    cluster
        .deploy_directory(&directory, &["--env=FAILURE=handler", "--no-traffic"])
        .await;
}

async fn list_versions(cluster: &Cluster) -> VersionList {
    cluster.run_json_command("versions pay").await
}

async fn wait_for_observation(
    cluster: &Cluster,
    description: &str,
    condition: impl Fn(&CanaryObservation) -> bool,
) -> CanaryObservation {
    wait_for_value(description, async || {
        list_versions(cluster).await.observation.filter(&condition)
    })
    .await
}

/// Returns the command, which dropping kills, once every gateway knows the rule.
async fn start_observation(cluster: &Cluster, options: &[&str]) -> tokio::process::Child {
    let command = cluster.create_client_command(&[&["canary", "pay", "2", "50"], options].concat());
    let mut command = tokio::process::Command::from(command);
    command
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .kill_on_drop(true);
    let mut child = command.spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.as_mut().unwrap()).lines();
    while !lines
        .next_line()
        .await
        .unwrap()
        .unwrap()
        .starts_with("Observing")
    {}
    child
}

async fn send_requests(client: &Client, version: u32, indexes: Range<u32>, ending: Option<&str>) {
    for index in indexes {
        let (name, request_id) = (format!("pay:{version}"), format!("{version}-{index}"));
        let response = client
            .invoke_function(&name, &request_id, json!({"ending": ending}))
            .await;
        assert_eq!(
            (response.status, response.is_function_error()),
            (200, ending.is_some())
        );
    }
}

#[tokio::test]
async fn canary_is_rolled_back_exactly_at_its_thresholds() {
    let cluster = Cluster::start_default().await;
    deploy_versions(&cluster, &["--env=FAILURE=handler"]).await;
    drop(start_observation(&cluster, &["--observe=1h", "--max-error-increase=2"]).await);
    let error = Some("Declined");
    let mut expected_counts = [0, 0];
    // First only the number of errors prevents the rollback, and then only the current version's rate.
    for (version, count, ending) in [
        (2, 4, error),
        (2, 96, None),
        (1, 97, None),
        (1, 3, error),
        (2, 94, None),
        (2, 6, error),
    ] {
        let total = &mut expected_counts[version as usize - 1];
        send_requests(
            cluster.get_client(),
            version,
            *total..*total + count,
            ending,
        )
        .await;
        *total += count;
        let observation = wait_for_observation(&cluster, "the requests are counted", |item| {
            item.state != ObservationState::Observing
                || [item.current.request_count, item.canary.request_count]
                    == expected_counts.map(u64::from)
        });
        assert_eq!(observation.await.state, ObservationState::Observing);
    }
    // The rates are 5% and 3%. The rule and its counts outlive the gateway.
    cluster.kill_node("gateway-0").await;
    cluster
        .get_client()
        .invoke_until_acknowledged("pay:1", "1-0", json!({"ending": null}))
        .await;
    send_requests(cluster.get_client(), 2, 200..201, error).await;
    wait_until("the canary has ended", async || {
        list_versions(&cluster)
            .await
            .function
            .canary_version
            .is_none()
    })
    .await;
    let text = cluster.run_client(&["versions", "pay"]).await.stdout;
    assert!(text.contains("rolled back automatically: 11 of its 201 requests failed, and 3 of the current version's 100"), "{text}");
    let events = cluster
        .run_client(&["events"])
        .await
        .assert_success()
        .stdout;
    assert_eq!(events.matches("roll_back_canary").count(), 1, "{events}");
    cluster
        .run_client(&["rollback", "pay"])
        .await
        .assert_failure("already rolled back");
}

async fn count_repeated_errors(fault_names: &[&str]) -> u64 {
    let cluster = Cluster::start_with_faults(fault_names).await;
    let gateway = cluster.start_extra_node("gateway", "second", |_| {}).await;
    deploy_versions(&cluster, &[]).await;
    drop(start_observation(&cluster, &["--observe=1h"]).await);
    let first = cluster.get_client();
    let mut error_count = 0;
    for (index, client) in (0..).zip([first, &gateway.create_client(&first.api_token)]) {
        send_requests(client, 2, 0..10, Some("Declined")).await;
        send_requests(client, 1, index..index + 1, None).await;
        let observation = wait_for_observation(&cluster, "the last request is counted", |item| {
            item.current.request_count > index.into()
        })
        .await;
        assert_eq!(observation.state, ObservationState::Observing);
        error_count = observation.canary.error_count;
    }
    error_count
}

#[tokio::test]
async fn canary_error_counts_once_for_each_request_id_unless_hashes_are_dropped() {
    assert_eq!(count_repeated_errors(&[]).await, 10);
    assert_eq!(
        count_repeated_errors(&["count_repeated_canary_errors"]).await,
        20
    );
}

/// Returns whether the canary remains after a report that a later traffic change has overtaken.
async fn keeps_later_canary(fault_names: &[&str]) -> bool {
    let cluster = Cluster::start_with_faults(fault_names).await;
    deploy_versions(&cluster, &[]).await;
    let command = start_observation(&cluster, &["--observe=1h"]).await;
    let database = cluster.connect_database().await;
    database
        .batch_execute("BEGIN; SELECT clonesafe.lock_catalog()")
        .await
        .unwrap();
    let query = "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query LIKE 'CALL %report_canary_requests%'";
    wait_until("a report waits", async || {
        cluster.query_count(query).await > 0
    })
    .await;
    // The first statement has the effect of a `canary` command, which would wait behind the report.
    let sql = "UPDATE clonesafe.functions SET traffic_ticket = traffic_ticket + 1;
        UPDATE clonesafe.canary_rules SET canary_error_count = 100; COMMIT";
    database.batch_execute(sql).await.unwrap();
    wait_until("the report has ended", async || {
        cluster.query_count(query).await == 0
    })
    .await;
    let output = command.wait_with_output().await.unwrap();
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("a later command"),
        "{output:?}"
    );
    list_versions(&cluster)
        .await
        .function
        .canary_version
        .is_some()
}

#[tokio::test]
async fn canary_rule_yields_to_a_later_command_unless_its_ticket_is_ignored() {
    assert!(keeps_later_canary(&[]).await);
    assert!(!keeps_later_canary(&["apply_superseded_canary_rule"]).await);
}

#[tokio::test]
async fn canary_observation_refuses_invalid_rules_and_fails_without_requests() {
    let cluster = Cluster::start_default().await;
    deploy_versions(&cluster, &[]).await;
    for (arguments, expected) in [
        ("deploy . --observe=1m", "needs --canary"),
        ("canary pay 2 5 --observe=0s", "from 1 s to 7 days"),
        (
            "canary pay 2 5 --observe=1m --max-error-increase=NaN",
            "at least 0",
        ),
        ("canary pay 2 5 --observe=1s", "too few requests"),
    ] {
        cluster
            .run_client(&Vec::from_iter(arguments.split(' ')))
            .await
            .assert_failure(expected);
    }
    assert_eq!(
        list_versions(&cluster).await.function.canary_version,
        Some(2)
    );
}

async fn check_canaries_under_load(arguments: &[&str]) {
    let builder = Cluster::create_builder()
        .set_host_count(2)
        .add_arguments(arguments);
    let cluster = builder.start_cluster().await;
    let directory = cluster.write_python_function("pay", SOURCE, SETTINGS);
    cluster.deploy_directory(&directory, &[]).await;
    let send_request = async |client: &Client| {
        client
            .invoke_function(
                "pay",
                &fastrand::u64(..).to_string(),
                json!({"ending": "Declined"}),
            )
            .await
    };
    let is_finished = Cell::new(false);
    let load = join_all(cluster.clients.iter().cycle().take(8).map(async |client| {
        while !is_finished.get() {
            send_request(client).await;
        }
    }));
    let deployments = async {
        let output = cluster
            .deploy_directory(&directory, &["--canary=50", "--observe=10s"])
            .await;
        assert!(
            output.stdout.contains("version 2 has passed"),
            "{}",
            output.stdout
        );
        assert_eq!(
            list_versions(&cluster).await.function.canary_version,
            Some(2)
        );
        let options = ["--canary=50", "--observe=1h", "--env=FAILURE=handler"];
        cluster
            .try_deploy(&directory, &options)
            .await
            .assert_failure("version 3 was rolled back");
        for client in cluster.clients.iter().cycle().take(40) {
            assert!(!send_request(client).await.is_function_error());
        }
        is_finished.set(true);
    };
    tokio::join!(load, deployments);
}

#[tokio::test]
async fn ha_cluster_under_load_keeps_a_good_canary_and_rolls_a_bad_one_back() {
    check_canaries_under_load(&["--ha"]).await;
}

#[tokio::test]
async fn cells_under_load_keep_a_good_canary_and_roll_a_bad_one_back() {
    check_canaries_under_load(&["--cells=2"]).await;
}
