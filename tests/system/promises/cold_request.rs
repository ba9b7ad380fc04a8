//! A resume that starts beside its lookup, and a commit that the host leaves to the gateway.

use std::collections::HashSet;
use std::time::Duration;

use clonesafe_protocol::credential::parse_credential;
use clonesafe_protocol::rpc::invoke_call::Message;
use clonesafe_protocol::rpc::invoke_response::Outcome;
use clonesafe_protocol::rpc::{CommitResult, CommitStatus, InvokeCall, InvokeRequest};
use tokio::time::{sleep, timeout};
use tokio_stream::wrappers::UnboundedReceiverStream;

use super::function::{Dispatcher, SINGLE_USE, count_executions, deploy_function, read_metric};
use super::history::History;
use super::{Verdict, assert_violation, require};
use crate::harness::{Cluster, Signal, TIMEOUT, is_running, send_signal, wait_until};

const RETRY_COUNT: usize = 100;
/// Two could get different slots only because an earlier worker still holds one.
const PENDING_COMMIT_COUNT: u64 = 8;
/// The resumes that a full speculation budget allows.
const MAX_WASTED_RESUME_COUNT: f64 = 17.0;

struct Scenario {
    cluster: Cluster,
    history: History,
    /// How long a check waits for an event that must not happen.
    observation_time: Duration,
}

impl Scenario {
    async fn observe_event(&self, has_happened: impl Fn() -> bool) -> bool {
        let event = wait_until("the forbidden event happens", async || has_happened());
        timeout(self.observation_time, event).await.is_ok()
    }

    async fn count_resumes(&self) -> f64 {
        let host = self.cluster.get_node("host-0");
        read_metric(&self.cluster, &host, "clonesafe_host_resume_seconds_count").await
    }

    async fn send_request(&self, request_id: &str) {
        self.history
            .retry_until_acknowledged("cold", request_id, "")
            .await;
    }

    async fn check_worker_waits_for_lookup(&self) -> Verdict {
        let cluster = &self.cluster;
        self.send_request("committed").await;
        let count_runs = || count_executions(cluster, "committed");
        wait_until("the execution is logged", async || count_runs() > 0).await;
        let (execution_count, resume_count) = (count_runs(), self.count_resumes().await);
        let lookup_blocker = cluster.connect_database().await;
        let script = "BEGIN; LOCK clonesafe.requests";
        lookup_blocker.batch_execute(script).await.unwrap();
        let ((), has_run) = tokio::join!(self.send_request("committed"), async {
            let has_resumed = async || self.count_resumes().await > resume_count;
            wait_until("a worker resumes beside the lookup", has_resumed).await;
            let has_run = self.observe_event(|| count_runs() > execution_count).await;
            drop(lookup_blocker);
            has_run
        });
        cluster.wait_until_no_worker_is_left().await;
        require!(
            !has_run && count_runs() == execution_count,
            "a handler ran for a committed ID"
        );
        Ok(())
    }

    async fn check_retry_storm(&self) -> Verdict {
        let initial_count = self.count_resumes().await;
        for _ in 0..RETRY_COUNT {
            self.send_request("committed").await;
        }
        self.cluster.wait_until_no_worker_is_left().await;
        let resume_count = self.count_resumes().await - initial_count;
        require!(
            resume_count <= MAX_WASTED_RESUME_COUNT,
            "resume storm: {resume_count} resumes for {RETRY_COUNT} retries"
        );
        Ok(())
    }

    /// Advances the clock that the database compares deadlines with, which leaves the host's behind.
    async fn check_slow_host_clock(&self) -> Verdict {
        let cluster = &self.cluster;
        let script = "CREATE OR REPLACE FUNCTION clonesafe.get_unix_time_us() RETURNS bigint
            RETURN (extract(epoch FROM clock_timestamp()) + 10) * 1000000";
        let database = cluster.connect_database().await;
        database.batch_execute(script).await.unwrap();
        // The host has the answer to the second renewal before it sends the third.
        for _ in 0..3 {
            let query = "SELECT hashtextextended(expires_at::text, 0) FROM clonesafe.hosts";
            let expiry_hash = cluster.query_count(query).await;
            let has_renewed = async || cluster.query_count(query).await != expiry_hash;
            wait_until("the host renews its lease", has_renewed).await;
        }
        let is_rejected = async || count_executions(cluster, "slow-clock") > 2;
        tokio::select! {
            () = self.send_request("slow-clock") => Ok(()),
            () = wait_until("the commit ends", is_rejected) => Err("no commit met its deadline".into()),
        }
    }

    /// Acts as a gateway that has several executions to commit, and terminates the host.
    async fn check_pending_commits(&self) -> [Verdict; 2] {
        let host = self.cluster.get_node("host-0");
        let mut dispatcher =
            Dispatcher::connect_host(&self.cluster, &host.address.unwrap(), "cold").await;
        let (sender, calls) = tokio::sync::mpsc::unbounded_channel();
        let send_message = |call_id, message| {
            let message = Some(message);
            drop(sender.send(InvokeCall { call_id, message }));
        };
        let stream = dispatcher
            .host
            .dispatch(UnboundedReceiverStream::new(calls));
        let mut results = stream.await.unwrap().into_inner();
        let (mut slot_indexes, mut is_slot_reused) = (HashSet::new(), false);
        for call_id in 0..PENDING_COMMIT_COUNT {
            let request = InvokeRequest {
                accepts_execution: true,
                ..dispatcher.build_request(&format!("pending-{call_id}"), "")
            };
            send_message(call_id, Message::Request(request));
            let response = results.message().await.unwrap().unwrap().response.unwrap();
            let Some(Outcome::Execution(execution)) = response.outcome else {
                panic!("{response:?}");
            };
            let credential = parse_credential(&execution.item.unwrap().credential);
            is_slot_reused |= !slot_indexes.insert(credential.unwrap().claims.slot_index);
            self.cluster.wait_until_no_worker_is_left().await;
            sleep(Duration::from_millis(100)).await;
        }

        send_signal(host.pid, Signal::TERM);
        let has_exited = self.observe_event(|| !is_running(host.pid)).await;
        let mut result = CommitResult::default();
        result.set_status(CommitStatus::Committed);
        for call_id in 0..PENDING_COMMIT_COUNT {
            send_message(call_id, Message::CommitResult(result.clone()));
        }
        wait_until("the host exits", async || !is_running(host.pid)).await;
        [
            (is_slot_reused, "the slot was reused"),
            (has_exited, "the drain ended"),
        ]
        .map(|(is_violated, message)| {
            if is_violated {
                Err(message.into())
            } else {
                Ok(())
            }
        })
    }
}

async fn run_checks(observation_time: Duration, faults: &[&str]) -> Vec<Verdict> {
    let cluster = Cluster::start_with_faults(faults).await;
    let settings = [SINGLE_USE, "hedge = false"];
    deploy_function(&cluster, "cold", &settings).await;
    let scenario = Scenario {
        history: History::new(&cluster),
        cluster,
        observation_time,
    };
    let mut verdicts = vec![
        scenario.check_worker_waits_for_lookup().await,
        scenario.check_retry_storm().await,
        scenario.check_slow_host_clock().await,
    ];
    verdicts.extend(scenario.check_pending_commits().await);
    scenario
        .history
        .check_ledger(&scenario.cluster)
        .await
        .unwrap();
    verdicts
}

#[tokio::test]
async fn handler_waits_for_the_lookup_and_slot_waits_for_the_commit() {
    assert_eq!(
        run_checks(Duration::from_secs(3), &[]).await,
        vec![Ok(()); 5]
    );
}

#[tokio::test]
async fn each_check_fails_without_its_protection() {
    let controls = [
        ("run_before_lookup", "a handler ran"),
        ("skip_speculation_budget", "resume storm"),
        ("use_host_clock", "no commit met its deadline"),
        ("release_slot_before_commit", "the slot was reused"),
        ("release_slot_before_commit", "the drain ended"),
    ];
    let verdicts = run_checks(TIMEOUT / 2, &controls.map(|control| control.0)).await;
    for (verdict, (_, expected_message)) in verdicts.into_iter().zip(controls) {
        assert_violation(verdict, expected_message);
    }
}
