//! The life of workers on one host.
//!
//! These tests call the Host service in the role of a gateway, so that no hedge or retry hides an
//! outcome or resumes a second worker.

use std::sync::atomic::{AtomicU64, Ordering};

use clonesafe_protocol::identifiers::format_worker_id;
use clonesafe_protocol::limits::{MAX_PAYLOAD_BYTES, MAX_RPC_MESSAGE_BYTES};
use clonesafe_protocol::rpc::host_client::HostClient;
use clonesafe_protocol::rpc::invoke_response::Outcome;
use clonesafe_protocol::rpc::{InvokeRequest, RequestKey, StoredResponse};
use clonesafe_transport::Role;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde_json::Value;
use tonic::transport::Channel;

use crate::harness::{Cluster, Signal, send_signal, wait_until};

const NO_CLONE_CHECK: &str = "[clone_check]\nenabled = false";

/// Otherwise the host resumes a second worker if the first is not scheduled for 50 ms after its
/// response.
const WAIT_FOR_READINESS: &[&str] = &["extend_ready_grace_period"];

/// A deployment of `tests/functions/raw-client`.
struct Function {
    host: HostClient<Channel>,
    name: String,
    version_id: u64,
    request_count: AtomicU64,
}

async fn connect_host(cluster: &Cluster, role: Role) -> HostClient<Channel> {
    let address = cluster.get_node("host-0").address.unwrap();
    let channel = cluster
        .connect_node((role, "test"), Role::Host, &address)
        .await;
    HostClient::new(channel).max_decoding_message_size(MAX_RPC_MESSAGE_BYTES)
}

impl Function {
    async fn deploy_function(cluster: &Cluster, name: &str, settings: &str) -> Self {
        let settings = format!("{settings}\n{NO_CLONE_CHECK}");
        cluster
            .try_deploy_raw_client(name, &settings)
            .await
            .assert_success();

        Self {
            host: connect_host(cluster, Role::Gateway).await,
            name: name.to_owned(),
            version_id: cluster.find_latest_version_id().await,
            request_count: AtomicU64::new(0),
        }
    }

    /// Request IDs are `request-0`, `request-1` and so on.
    async fn invoke_action(&self, action: &str) -> Outcome {
        let index = self.request_count.fetch_add(1, Ordering::Relaxed);
        let request = InvokeRequest {
            key: Some(RequestKey {
                function_name: self.name.clone(),
                request_id: format!("request-{index}"),
                payload_digest: vec![0; 32].into(),
                attempt_id: 1,
                ..RequestKey::default()
            }),
            version_id: self.version_id,
            payload: action.to_owned().into(),
            timeout_ms: 30_000,
            ..InvokeRequest::default()
        };
        let response = self.host.clone().invoke(request).await.unwrap();
        response.into_inner().outcome.unwrap()
    }

    async fn commit_action(&self, action: &str) -> StoredResponse {
        match self.invoke_action(action).await {
            Outcome::Acknowledgement(acknowledgement) => acknowledgement.response.unwrap(),
            outcome => panic!("expected an acknowledgement, got {outcome:?}"),
        }
    }

    async fn assert_aborted(&self, action: &str, expected_cause: &str) {
        match self.invoke_action(action).await {
            Outcome::Aborted(cause) => assert!(cause.contains(expected_cause), "{cause}"),
            outcome => panic!("expected an abort, got {outcome:?}"),
        }
    }
}

fn parse_body(response: &StoredResponse) -> Value {
    serde_json::from_slice(&response.body).unwrap()
}

async fn wait_for_termination(cluster: &Cluster, generation: u64) {
    wait_until("the worker has terminated", async || {
        let workers = cluster.list_workers();
        workers.iter().all(|worker| worker.generation != generation)
    })
    .await;
}

async fn wait_for_log(cluster: &Cluster, text: &str) {
    let description = format!("the host logs {text}");
    wait_until(&description, async || {
        cluster.read_log("host-0").contains(text)
    })
    .await;
}

#[tokio::test]
async fn sequential_requests_reuse_one_worker() {
    let cluster = Cluster::start_with_faults(WAIT_FOR_READINESS).await;
    for startup in ["restore-call", "no-restore-call"] {
        let settings = format!("env.STARTUP = '{startup}'");
        let function = Function::deploy_function(&cluster, startup, &settings).await;
        let first = function.commit_action("first").await;
        assert!(first.is_cold_start);
        assert!(matches!(
            function.invoke_action("fail").await,
            Outcome::FunctionError(_)
        ));
        let largest = "x".repeat(MAX_PAYLOAD_BYTES);
        assert!(function.commit_action(&largest).await.body == largest);
        for _ in 0..50 {
            let response = function.commit_action("next").await;
            assert_eq!(
                (response.generation, response.is_cold_start),
                (first.generation, false)
            );
        }
    }
}

#[tokio::test]
async fn worker_that_does_not_poll_again_delays_neither_its_response_nor_the_next_request() {
    let cluster = Cluster::start_default().await;
    let function = Function::deploy_function(&cluster, "late", "handler_timeout = '60s'").await;
    let generation = (function.commit_action("hang-after-response").await).generation;
    let next_response = function.commit_action("next").await;
    assert_ne!(
        next_response.generation, generation,
        "a worker that has not polled got a request"
    );
    let workers = cluster.list_workers();
    assert!(
        workers.iter().any(|worker| worker.generation == generation),
        "a response waited for the worker's termination"
    );
}

#[tokio::test]
async fn worker_ends_at_its_idle_timeout_or_invocation_limit() {
    let cluster = Cluster::start_with_faults(WAIT_FOR_READINESS).await;
    let function = Function::deploy_function(&cluster, "idle", "idle_timeout = '200ms'").await;
    wait_for_termination(&cluster, function.commit_action("").await.generation).await;
    assert!(function.commit_action("").await.is_cold_start);

    let function =
        Function::deploy_function(&cluster, "three", "max_invocations_per_worker = 3").await;
    for index in 0..6 {
        assert_eq!(
            function.commit_action("").await.is_cold_start,
            index % 3 == 0
        );
    }

    let function =
        Function::deploy_function(&cluster, "one", "max_invocations_per_worker = 1").await;
    assert!(matches!(
        function.invoke_action("fail").await,
        Outcome::FunctionError(_)
    ));
    let requests: FuturesUnordered<_> = (0..100).map(|_| function.commit_action("")).collect();
    let responses: Vec<_> = requests.collect().await;
    assert!(responses.iter().all(|response| response.is_cold_start));
    cluster.wait_until_no_worker_is_left().await;
}

#[tokio::test]
async fn timeout_or_death_is_an_abort_and_the_worker_is_replaced() {
    let cluster = Cluster::start_with_faults(WAIT_FOR_READINESS).await;
    let function = Function::deploy_function(&cluster, "dying", "handler_timeout = '1s'").await;
    for (action, expected_cause) in [
        ("hang", "handler_timeout"),
        ("exit", "process exited with code 3"),
        ("poll-while-busy", "its state does not allow"),
    ] {
        let response = function.commit_action("").await;
        assert!(response.is_cold_start);
        function.assert_aborted(action, expected_cause).await;
        wait_for_termination(&cluster, response.generation).await;
    }

    let generation = function.commit_action("").await.generation;
    let workers = cluster.list_workers();
    let idle_worker = workers
        .iter()
        .find(|worker| worker.generation == generation);
    send_signal(idle_worker.unwrap().pid, Signal::KILL);
    wait_for_termination(&cluster, generation).await;
    assert!(function.commit_action("").await.is_cold_start);

    let response = cluster
        .get_client()
        .invoke_function("dying", "through-gateway", r#""exit""#)
        .await;
    assert!(matches!(response.status, 503 | 504), "{response:?}");
}

#[tokio::test]
async fn queue_is_bounded_and_a_cancelled_call_leaves_the_worker_usable() {
    let limits = ["--max-workers=1", "--max-queued-requests=2"];
    let cluster = Cluster::create_builder()
        .add_arguments(&limits)
        .start_cluster()
        .await;
    let other = Function::deploy_function(&cluster, "other", "").await;
    let function = Function::deploy_function(&cluster, "queued", "").await;
    let evicted_generation = other.commit_action("").await.generation;
    let generation = function.commit_action("").await.generation;
    wait_for_termination(&cluster, evicted_generation).await;

    // While the ledger service is paused, the worker stays busy with the first request.
    cluster.signal_node("ledger-0", Signal::STOP);
    tokio::select! {
        outcome = function.invoke_action("sleep") => panic!("expected no answer, got {outcome:?}"),
        () = wait_for_log(&cluster, "sleeping in request-1") => {}
    }
    let mut requests: FuturesUnordered<_> = (0..5).map(|_| function.invoke_action("")).collect();
    for _ in 0..3 {
        let expected = Outcome::Refused("the host's queue is full".to_owned());
        assert_eq!(requests.next().await, Some(expected));
    }
    cluster.signal_node("ledger-0", Signal::CONT);
    while let Some(outcome) = requests.next().await {
        let Outcome::Acknowledgement(acknowledgement) = outcome else {
            panic!("expected an acknowledgement, got {outcome:?}");
        };
        assert_eq!(acknowledgement.response.unwrap().generation, generation);
    }
    let query = "SELECT count(*) FROM clonesafe.requests WHERE request_id = 'request-1'";
    assert_eq!(cluster.query_count(query).await, 1);
}

#[tokio::test]
async fn guest_calls_get_the_documented_results() {
    let cluster = Cluster::start_default().await;
    let function = Function::deploy_function(
        &cluster,
        "calls",
        "max_invocations_per_worker = 1\nenv.OWN = '1'",
    )
    .await;
    assert_eq!(
        function.commit_action("stage-entries").await.body,
        "[403,409,400,413,202]"
    );
    let query = "SELECT sum(entry::bigint + 10)::bigint FROM clonesafe.ledger_entries";
    assert_eq!(cluster.query_count(query).await, 11 + 12);

    let first = parse_body(&function.commit_action("read-credentials").await);
    let second = parse_body(&function.commit_action("read-credentials").await);
    for field in ["AccessKeyId", "SecretAccessKey", "Token"] {
        assert!(
            first[field].is_string() && first[field] != second[field],
            "{field}"
        );
    }

    let environment = parse_body(&function.commit_action("read-environment").await);
    let is_set = |name: &str| environment.as_array().unwrap().contains(&name.into());
    assert!(
        ["HOME", "LAMBDA_TASK_ROOT", "LANG", "OWN", "PATH"]
            .into_iter()
            .all(is_set)
    );
    assert!(
        !is_set("CLONESAFE_FAULTS"),
        "the host's environment is visible"
    );

    let mut other_host = connect_host(&cluster, Role::Host).await;
    let status = other_host
        .invoke(InvokeRequest::default())
        .await
        .unwrap_err();
    assert_eq!(status.code(), tonic::Code::PermissionDenied);
}

#[tokio::test]
async fn misbehaving_guest_harms_only_itself_and_its_output_is_sanitized() {
    let cluster = Cluster::start_with_faults(&["skip_trial_resume"]).await;
    let function = Function::deploy_function(&cluster, "noisy", "").await;
    let worker_id = format_worker_id(function.commit_action("print").await.generation);
    wait_for_log(&cluster, "xxx [truncated]").await;
    let log = cluster.read_log("host-0");
    let line = log.lines().find(|line| line.contains("pan=")).unwrap();
    let expected_parts = [r"pan=[redacted] \u{1b}[31m ", "function=noisy", &worker_id];
    assert!(
        expected_parts.iter().all(|part| line.contains(part)),
        "{line}"
    );
    assert!(log.contains("guest: red function=noisy") && !log.contains('\r'));

    assert_eq!(function.commit_action("send-garbage").await.body, "400");
    let Outcome::FunctionError(document) = function.invoke_action("exceed-response-limit").await
    else {
        panic!("an oversized response must be a function error");
    };
    assert!(String::from_utf8_lossy(&document).contains("Function.ResponseSizeTooLarge"));

    let flooding = Function::deploy_function(&cluster, "flooding", "").await;
    let hanging = Function::deploy_function(&cluster, "hanging", "env.STARTUP = 'hook-hang'").await;
    flooding.commit_action("flood").await;
    wait_for_log(&cluster, "guest output exceeded its rate limit").await;
    let refused: FuturesUnordered<_> = (0..20).map(|_| hanging.invoke_action("")).collect();
    let served: FuturesUnordered<_> = (0..20).map(|_| function.commit_action("")).collect();
    let (outcomes, _) = tokio::join!(refused.collect::<Vec<_>>(), served.count());
    for outcome in outcomes {
        assert!(
            matches!(&outcome, Outcome::Refused(cause) if cause.contains("hook_timeout")),
            "{outcome:?}"
        );
    }
}

#[tokio::test]
async fn superseded_version_is_drained() {
    let cluster = Cluster::start_default().await;
    let old = Function::deploy_function(&cluster, "replaced", "idle_timeout = '1h'").await;
    let generation = old.commit_action("").await.generation;
    let new = Function::deploy_function(&cluster, "replaced", "").await;
    assert_eq!(old.commit_action("").await.generation, generation);
    wait_for_termination(&cluster, generation).await;
    assert!(matches!(old.invoke_action("").await, Outcome::Refused(_)));
    new.request_count.store(10, Ordering::Relaxed);
    assert_eq!(new.commit_action("").await.version_id, new.version_id);
}

#[tokio::test]
async fn failed_deployment_shows_the_guests_error_and_output() {
    let cluster = Cluster::start_default().await;
    for (startup, probe, expected_message) in [
        (
            "init-error",
            "",
            "initialization failed: Rejected: card [redacted]",
        ),
        ("init-exit", "", "initializing with init-exit"),
        ("init-hang", "", "init_timeout (3s)"),
        (
            "hook-error",
            "",
            "a restore hook failed: Rejected: card [redacted]",
        ),
        ("hook-hang", "", "hook_timeout"),
        (
            "normal",
            "exit",
            "probe 1 failed: the worker's process exited with code 3",
        ),
        (
            "normal",
            "fail",
            "probe 1 got a function error from every clone",
        ),
    ] {
        let settings = format!(
            "init_timeout = '3s'\nenv.STARTUP = '{startup}'\nprobes = [{{payload = '\"{probe}\"'}}]"
        );
        cluster
            .try_deploy_raw_client("failing", &settings)
            .await
            .assert_failure(expected_message);
    }
    let settings = r#"probes = [{payload = '"stage-entries"'}]"#;
    cluster
        .try_deploy_raw_client("probed", settings)
        .await
        .assert_success();
    assert_eq!(cluster.count_ledger_entries().await, 0);
    cluster.wait_until_no_worker_is_left().await;
}
