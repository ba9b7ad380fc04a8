//! Deploys, canaries, rollbacks, revocations, pauses and deletions, with every answer checked.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use clonesafe_protocol::rpc::invoke_response::Outcome;
use futures::future::join_all;
use parking_lot::Mutex;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::task::JoinSet;

use super::function::{
    Dispatcher, count_executions, deploy_function, release_barrier, wait_for_barrier,
};
use super::history::{History, count_entries};
use super::{Verdict, assert_violation, require};
use crate::harness::{Cluster, Pause, Response, wait_for_value, wait_until};

const NAME: &str = "pay";
/// Its result differs between images, so a response's body shows which image produced it.
const ACTION: &str = "get-image-credential";
const CLIENT_COUNT: usize = 8;

/// Runs a command with `--json`. `arguments` are separated by spaces.
async fn run_command(cluster: &Cluster, arguments: &str) -> Value {
    cluster.run_json_command(arguments).await
}

async fn assert_command_fails(cluster: &Cluster, arguments: &str, expected_message: &str) {
    let output = cluster
        .run_client(&Vec::from_iter(arguments.split(' ')))
        .await;
    output.assert_failure(expected_message);
}

/// Deploys the directory that `deploy_function` wrote, and returns the version's number.
async fn redeploy_function(cluster: &Cluster, options: &str) -> Value {
    let directory = cluster.get_path().join(NAME);
    let arguments = format!("deploy {} {options}", directory.display());
    run_command(cluster, arguments.trim_end()).await["version"].take()
}

fn get_version(response: &Response) -> u32 {
    response
        .get_header("x-amz-executed-version")
        .parse()
        .unwrap()
}

async fn invoke_version(cluster: &Cluster, qualifier: u32, request_id: &str) -> Response {
    let path = format!("/2015-03-31/functions/{NAME}/invocations?Qualifier={qualifier}");
    let request = cluster.get_client().build_request(Method::POST, &path);
    let request = request
        .header("idempotency-key", request_id)
        .body(json!(ACTION).to_string());
    Response::send_request(request).await.unwrap()
}

#[track_caller]
fn assert_error(response: &Response, expected_status: u16, expected_message: &str) {
    assert_eq!(response.status, expected_status, "{response:?}");
    assert!(response.body.contains(expected_message), "{response:?}");
}

/// Clients that send new requests continuously, and retry an earlier one after each.
struct Load {
    history: History,
    /// The first attempts, in the order of their start. `None` until one is answered.
    responses: Arc<Mutex<Vec<Option<Response>>>>,
    clients: JoinSet<()>,
}

impl Load {
    fn start_requests(cluster: &Cluster) -> Self {
        let (history, responses) = (History::new(cluster), Arc::<Mutex<Vec<_>>>::default());
        let mut clients = JoinSet::new();
        for _ in 0..CLIENT_COUNT {
            let (history, responses) = (history.clone(), Arc::clone(&responses));
            clients.spawn(async move {
                loop {
                    let index = {
                        let mut responses = responses.lock();
                        responses.push(None);
                        responses.len() - 1
                    };
                    let request_id = format!("load-{index}");
                    let response = history.send_attempt(NAME, &request_id, ACTION).await;
                    responses.lock()[index] = Some(response.unwrap());
                    history
                        .send_attempt(NAME, &format!("load-{}", index / 2), ACTION)
                        .await;
                    tokio::time::sleep(Duration::from_millis(20)).await;
                }
            });
        }
        Self {
            history,
            responses,
            clients,
        }
    }

    /// Returns the answers to the next `count` new requests.
    async fn collect_responses(&self, count: usize) -> Vec<Response> {
        let first_index = self.responses.lock().len();
        wait_for_value("the requests are answered", async || {
            let responses = self.responses.lock();
            responses
                .get(first_index..first_index + count)?
                .iter()
                .cloned()
                .collect()
        })
        .await
    }

    async fn assert_versions(&self, count: usize, expected_versions: &[u32]) -> Vec<u32> {
        let versions = Vec::from_iter(self.collect_responses(count).await.iter().map(get_version));
        assert_eq!(
            BTreeSet::from_iter(&versions),
            BTreeSet::from_iter(expected_versions)
        );
        versions
    }

    fn assert_no_failure(&self) {
        let responses = self.responses.lock();
        let failure = responses
            .iter()
            .flatten()
            .find(|item| !item.is_acknowledged());
        assert!(failure.is_none(), "{failure:?}");
    }

    /// Checks the record against the ledger, and each version header against the image that answered.
    async fn check_record(mut self, cluster: &Cluster) {
        self.clients.shutdown().await;
        self.history.check_record(cluster).await.unwrap();
        let mut images = BTreeMap::new();
        let responses = self.responses.lock();
        for response in responses
            .iter()
            .flatten()
            .filter(|item| item.is_acknowledged())
        {
            let image = response.parse_json()["result"].to_string();
            let first_image = images.entry(get_version(response)).or_insert(image.clone());
            assert_eq!(*first_image, image, "{response:?}");
        }
        assert_eq!(BTreeSet::from_iter(images.values()).len(), images.len());
    }
}

#[tokio::test]
async fn deploys_canaries_and_rollbacks_fail_no_request() {
    let cluster = Cluster::create_builder()
        .set_host_count(2)
        .start_cluster()
        .await;
    deploy_function(&cluster, NAME, &[]).await;
    assert_command_fails(&cluster, "rollback pay", "no earlier version").await;
    assert_command_fails(&cluster, "promote pay", "no canary").await;
    assert_command_fails(&cluster, "canary pay 1 10", "is current").await;
    assert_command_fails(&cluster, "rollback pay --to 9", "no version 9").await;
    assert_command_fails(&cluster, "versions absent", "not deployed").await;
    let load = Load::start_requests(&cluster);

    assert_eq!(redeploy_function(&cluster, "--no-traffic").await, 2);
    load.assert_versions(50, &[1]).await;
    assert_eq!(
        get_version(&invoke_version(&cluster, 2, "qualified").await),
        2
    );
    assert_error(
        &invoke_version(&cluster, 9, "absent").await,
        404,
        "no version 9",
    );

    run_command(&cluster, "canary pay 2 25").await;
    let versions = load.assert_versions(400, &[1, 2]).await;
    // The bounds are five standard deviations from the mean.
    let canary_count = versions.iter().filter(|version| **version == 2).count();
    assert!((57..=143).contains(&canary_count), "{canary_count} of 400");
    let list = run_command(&cluster, "versions pay").await;
    let shares = [0, 1].map(|index| &list["versions"][index]["traffic_percent"]);
    assert_eq!(shares, [75.0, 25.0]);
    assert_eq!(run_command(&cluster, "rollback pay").await["version"], 1);
    load.assert_versions(50, &[1]).await;

    assert_eq!(redeploy_function(&cluster, "--canary 50%").await, 3);
    load.assert_versions(50, &[1, 3]).await;
    assert_eq!(run_command(&cluster, "promote pay").await["host_count"], 2);
    load.assert_versions(50, &[3]).await;
    assert_eq!(redeploy_function(&cluster, "").await, 4);
    load.assert_versions(50, &[4]).await;

    // Both of the last two steps need an image that the hosts have dropped.
    wait_until("the hosts have dropped the old versions", async || {
        let list = run_command(&cluster, "versions pay").await;
        [0, 2].map(|index| &list["versions"][index]["host_count"]) == [0, 0]
    })
    .await;
    assert_eq!(
        get_version(&invoke_version(&cluster, 1, "inactive").await),
        1
    );
    assert_eq!(run_command(&cluster, "rollback pay").await["version"], 3);
    load.assert_versions(50, &[3]).await;
    // Version 2 was never current.
    assert_eq!(run_command(&cluster, "rollback pay").await["version"], 1);
    load.assert_versions(50, &[1]).await;
    load.assert_no_failure();
    load.check_record(&cluster).await;
}

#[tokio::test]
async fn revoked_paused_and_deleted_functions_only_replay() {
    let cluster = Cluster::create_builder()
        .set_host_count(2)
        .start_cluster()
        .await;
    deploy_function(&cluster, NAME, &[]).await;
    redeploy_function(&cluster, "").await;
    let load = Load::start_requests(&cluster);
    load.assert_versions(50, &[2]).await;
    let committed = invoke_version(&cluster, 2, "committed").await;
    let assert_replay = async || {
        let response = cluster
            .get_client()
            .invoke_function(NAME, "committed", json!(ACTION))
            .await;
        assert_eq!(
            (&response.body, get_version(&response)),
            (&committed.body, 2)
        );
        assert!(response.is_replayed());
        let conflict = cluster
            .get_client()
            .invoke_function(NAME, "committed", "{}")
            .await;
        assert_eq!(conflict.status, 422);
    };
    let assert_refusals = async |expected_message| {
        for response in load.collect_responses(20).await {
            assert_error(&response, 429, expected_message);
        }
    };

    let pause = Pause::stop_process_tree(cluster.get_node("host-0").pid);
    let revocation = run_command(&cluster, "revoke pay 2").await;
    let commit_count = cluster.count_committed_requests().await;
    drop(pause);
    assert_eq!(revocation["function"]["is_current_version_revoked"], true);
    assert_refusals("version 2 of pay is revoked").await;
    assert_replay().await;
    assert_eq!(
        invoke_version(&cluster, 2, "committed").await.body,
        committed.body
    );
    assert_error(&invoke_version(&cluster, 2, "new").await, 404, "revoked");
    for arguments in ["rollback pay --to 2", "promote pay 2", "canary pay 2 5"] {
        assert_command_fails(&cluster, arguments, "version 2 of pay is revoked").await;
    }
    cluster.wait_until_no_worker_is_left().await;
    assert_eq!(cluster.count_committed_requests().await, commit_count);
    assert_eq!(run_command(&cluster, "rollback pay").await["version"], 1);
    load.assert_versions(50, &[1]).await;

    run_command(&cluster, "pause pay").await;
    assert_eq!(
        run_command(&cluster, "functions").await[0]["is_paused"],
        true
    );
    assert_refusals("clonesafe unpause pay").await;
    assert_error(&invoke_version(&cluster, 1, "new").await, 429, "paused");
    assert_replay().await;
    run_command(&cluster, "unpause pay").await;
    load.assert_versions(50, &[1]).await;
    load.check_record(&cluster).await;

    run_command(&cluster, "delete pay").await;
    assert_eq!(run_command(&cluster, "functions").await, json!([]));
    assert_error(
        &invoke_version(&cluster, 1, "new").await,
        404,
        "not deployed",
    );
    assert_replay().await;
    assert_eq!(redeploy_function(&cluster, "").await, 3);
    assert_command_fails(&cluster, "rollback pay --to 1", "no version 1").await;
    join_all((0..20).map(|_| assert_replay())).await;
    assert_eq!(count_executions(&cluster, "new"), 0);
    assert_eq!(count_entries(&cluster, "committed").await, 2);
    cluster.run_client(&["audit"]).await.assert_success();
}

/// A host does not interrupt a running handler, so only the database can stop its commit.
async fn check_revocation(faults: &[&str]) -> Verdict {
    let cluster = Cluster::start_with_faults(faults).await;
    deploy_function(&cluster, NAME, &["handler_timeout = '80s'"]).await;
    let address = cluster.get_node("host-0").address.unwrap();
    let first_version = Dispatcher::connect_host(&cluster, &address, NAME).await;
    let overtaken = first_version.spawn_dispatch("spanning", "wait");
    let worker = wait_for_barrier(|| cluster.list_workers()).await;
    redeploy_function(&cluster, "").await;
    let second_version = Dispatcher::connect_host(&cluster, &address, NAME).await;
    let retry = second_version.spawn_dispatch("spanning", "").await.unwrap();
    assert!(release_barrier(&worker), "the worker did not drain");
    let (Ok(Outcome::Acknowledgement(retry)), Ok(Outcome::Acknowledgement(overtaken))) =
        (retry, overtaken.await.unwrap())
    else {
        panic!("an attempt was not acknowledged");
    };
    assert_eq!(
        (overtaken.is_replayed, overtaken.response),
        (true, retry.response)
    );
    assert_eq!(count_entries(&cluster, "spanning").await, 2);

    let dispatch = second_version.spawn_dispatch("revoked", "wait");
    let worker = wait_for_barrier(|| cluster.list_workers()).await;
    run_command(&cluster, "revoke pay 2").await;
    assert!(release_barrier(&worker), "the worker did not survive");
    let outcome = dispatch.await.unwrap().unwrap();
    let entry_count = count_entries(&cluster, "revoked").await;
    require!(entry_count == 0, "a revoked worker committed");
    assert!(matches!(outcome, Outcome::Aborted(_)), "{outcome:?}");

    // Even a host that has kept the image gets no generation for it.
    let outcome = second_version
        .spawn_dispatch("late", "")
        .await
        .unwrap()
        .unwrap();
    assert!(matches!(outcome, Outcome::Refused(_)), "{outcome:?}");
    assert_eq!(count_executions(&cluster, "late"), 0);
    let list = run_command(&cluster, "versions pay").await;
    require!(
        list["versions"][1]["host_count"] == 0,
        "a host kept the revoked image"
    );
    Ok(())
}

#[tokio::test]
async fn running_handler_survives_a_deploy_and_not_a_revocation() {
    check_revocation(&[]).await.unwrap();
}

#[tokio::test]
async fn revoked_worker_commits_if_its_slot_is_kept() {
    let verdict = check_revocation(&["keep_revoked_slots"]).await;
    assert_violation(verdict, "a revoked worker committed");
}

#[tokio::test]
async fn revoked_image_stays_without_the_purge() {
    let verdict = check_revocation(&["keep_revoked_image"]).await;
    assert_violation(verdict, "a host kept the revoked image");
}
