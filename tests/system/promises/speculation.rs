//! A resume that starts beside its request's lookup.

use std::time::Duration;

use clonesafe_protocol::rpc::invoke_response::Outcome;
use clonesafe_protocol::rpc::{InvokeCall, InvokeResult};
use reqwest::Method;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::timeout;
use tonic::Streaming;

use super::function::{Dispatcher, SINGLE_USE, count_executions, deploy_function};
use super::{Verdict, assert_violation, require};
use crate::harness::{Binary, Cluster, Response, Signal, TIMEOUT, wait_until};

/// How long a check waits for an execution that must not happen.
const OBSERVATION_TIME: Duration = Duration::from_secs(3);
const RETRY_COUNT: usize = 300;
/// The resumes that a full speculation budget allows.
const MAX_WASTED_RESUME_COUNT: usize = 17;

async fn count_resumes(cluster: &Cluster) -> usize {
    let path = "/v1/nodes/metrics?role=host&node=host-0";
    let request = cluster.get_client().build_request(Method::GET, path);
    let metrics = Response::send_request(request).await.unwrap().body;
    let mut lines = metrics.lines();
    let value = lines.find_map(|line| line.strip_prefix("clonesafe_host_resume_seconds_count "));
    value.expect(&metrics).parse().unwrap()
}

/// A stream to the host, in the role of a gateway whose lookups the test decides.
struct HostStream {
    dispatcher: Dispatcher,
    calls: UnboundedSender<InvokeCall>,
    results: Streaming<InvokeResult>,
}

impl HostStream {
    async fn open_stream(cluster: &Cluster) -> Self {
        let address = cluster.get_node("host-0").address.unwrap();
        let dispatcher = Dispatcher::connect_host(cluster, &address, "cold").await;
        let (calls, mut receiver) = unbounded_channel();
        let stream = futures::stream::poll_fn(move |context| receiver.poll_recv(context));
        let response = dispatcher.host.clone().invoke_many(stream).await;
        Self {
            dispatcher,
            calls,
            results: response.unwrap().into_inner(),
        }
    }

    fn start_call(&self, call_id: u64, request_id: &str) {
        let speculative_request = Some(self.dispatcher.build_request(request_id, ""));
        self.calls
            .send(InvokeCall {
                call_id,
                speculative_request,
                ..InvokeCall::default()
            })
            .unwrap();
    }

    fn finish_lookup(&self, call_id: u64, is_confirmation: bool) {
        self.calls
            .send(InvokeCall {
                call_id,
                is_confirmation,
                ..InvokeCall::default()
            })
            .unwrap();
    }
}

async fn check_no_execution(cluster: &Cluster, duration: Duration) -> Verdict {
    let has_run = async || count_executions(cluster, "") > 0;
    let execution = timeout(duration, wait_until("a handler runs", has_run)).await;
    require!(execution.is_err(), "a handler ran before a lookup missed");
    Ok(())
}

async fn check_handler_waits(setting: &str, fault_names: &[&str], duration: Duration) -> Verdict {
    let cluster = Cluster::start_with_faults(fault_names).await;
    deploy_function(&cluster, "cold", &[setting, "hook_timeout = '60s'"]).await;
    let mut stream = HostStream::open_stream(&cluster).await;
    let lost_stream = HostStream::open_stream(&cluster).await;
    let initial_count = count_resumes(&cluster).await;
    stream.start_call(1, "hit");
    stream.start_call(2, "miss");
    lost_stream.start_call(2, "lost");
    let have_resumed = async || count_resumes(&cluster).await > initial_count;
    wait_until("a worker resumes before its lookup ends", have_resumed).await;
    stream.finish_lookup(1, false);
    drop(lost_stream);
    check_no_execution(&cluster, duration).await?;
    // A lookup that stalls keeps no worker either.
    cluster.wait_until_no_worker_is_left().await;

    stream.finish_lookup(1, true);
    stream.finish_lookup(2, true);
    let result = stream.results.message().await.unwrap().unwrap();
    let outcome = (result.call_id, result.response.unwrap().outcome);
    assert!(
        matches!(outcome, (2, Some(Outcome::Acknowledgement(_)))),
        "{outcome:?}"
    );
    let is_logged = async || count_executions(&cluster, "miss") > 0;
    wait_until("the execution is logged", is_logged).await;
    assert_eq!(count_executions(&cluster, ""), 1);
    Ok(())
}

#[tokio::test]
async fn handler_runs_only_after_a_confirmed_miss() {
    for setting in [SINGLE_USE, "idle_timeout = '1h'"] {
        check_handler_waits(setting, &[], OBSERVATION_TIME)
            .await
            .unwrap();
    }
}

#[tokio::test]
async fn handler_runs_early_without_the_wait() {
    let verdict = check_handler_waits(SINGLE_USE, &["run_before_lookup"], TIMEOUT / 2).await;
    assert_violation(verdict, "a handler ran");
}

#[tokio::test]
async fn released_host_ignores_a_speculative_call() {
    let builder = Cluster::create_builder().set_binary(Binary::Released);
    let cluster = builder.start_cluster().await;
    let source = "def handler(event, context): print(f'running <{context.request_id}>')";
    let directory = cluster.write_python_function("cold", source, "clone_check.enabled = false");
    cluster.deploy_directory(directory, &[]).await;
    let stream = HostStream::open_stream(&cluster).await;
    stream.start_call(1, "early");
    check_no_execution(&cluster, OBSERVATION_TIME)
        .await
        .unwrap();
    stream
        .dispatcher
        .spawn_dispatch("plain", "")
        .await
        .unwrap()
        .unwrap();
    assert_violation(
        check_no_execution(&cluster, TIMEOUT / 2).await,
        "a handler ran",
    );
}

async fn check_retry_storm(fault_names: &[&str]) -> Verdict {
    let cluster = Cluster::start_with_faults(fault_names).await;
    deploy_function(&cluster, "cold", &[SINGLE_USE, "hedge = false"]).await;
    let client = cluster.get_client();
    let send_request = || client.invoke_until_acknowledged("cold", "committed", "");
    send_request().await;
    let is_logged = async || count_executions(&cluster, "") > 0;
    wait_until("the execution is logged", is_logged).await;
    let execution_count = count_executions(&cluster, "");

    let initial_count = count_resumes(&cluster).await;
    cluster.signal_node("ledger-0", Signal::STOP);
    let (response, ()) = tokio::join!(send_request(), async {
        let has_resumed = async || count_resumes(&cluster).await > initial_count;
        wait_until("a worker resumes beside the lookup", has_resumed).await;
        cluster.signal_node("ledger-0", Signal::CONT);
    });
    assert!(response.is_replayed(), "{response:?}");
    for _ in 0..RETRY_COUNT {
        send_request().await;
    }
    cluster.wait_until_no_worker_is_left().await;
    assert_eq!(count_executions(&cluster, ""), execution_count);
    let resume_count = count_resumes(&cluster).await - initial_count;
    require!(
        resume_count <= MAX_WASTED_RESUME_COUNT,
        "resume storm: {resume_count} resumes for {RETRY_COUNT} retries"
    );
    Ok(())
}

#[tokio::test]
async fn retry_storm_causes_few_resumes() {
    check_retry_storm(&[]).await.unwrap();
}

#[tokio::test]
async fn retry_storm_is_a_resume_storm_without_the_budget() {
    let verdict = check_retry_storm(&["skip_speculation_budget"]).await;
    assert_violation(verdict, "resume storm");
}
