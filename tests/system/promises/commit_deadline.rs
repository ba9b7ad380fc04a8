//! The database compares a commit with the gateway's deadline, however late the host read it.

use clonesafe_protocol::rpc::InvokeRequest;
use clonesafe_protocol::rpc::host_client::HostClient;
use clonesafe_protocol::rpc::invoke_response::Outcome;
use clonesafe_transport::Role;

use super::function::{build_request_key, deploy_function};
use super::{Verdict, assert_violation, require};
use crate::harness::{Cluster, TIMEOUT, wait_for_value};

/// The dispatch is that of a host which was paused until the deadline.
async fn check_late_dispatch(faults: &[&str]) -> Verdict {
    let cluster = Cluster::start_with_faults(faults).await;
    deploy_function(&cluster, "late", &[]).await;
    let now_ms = cluster.query_count("SELECT clonesafe.get_unix_time_us() / 1000");
    let request = InvokeRequest {
        key: Some(build_request_key("late", "r")),
        version_id: cluster.find_latest_version_id().await,
        timeout_ms: TIMEOUT.as_millis().try_into().unwrap(),
        deadline_unix_ms: Some(now_ms.await.cast_unsigned()),
        ..InvokeRequest::default()
    };
    let address = cluster.get_node("host-0").address.unwrap();
    let channel = cluster.connect_node((Role::Gateway, "test"), Role::Host, &address);
    let mut host = HostClient::new(channel.await);
    let outcome = wait_for_value("an execution reaches its commit", async || {
        let response = host.invoke(request.clone()).await.unwrap().into_inner();
        response.outcome.filter(|outcome| match outcome {
            Outcome::Aborted(cause) => cause.contains("the commit"),
            outcome => !matches!(outcome, Outcome::Refused(_)),
        })
    })
    .await;
    let commit_count = cluster.count_committed_requests().await;
    require!(commit_count == 0, "committed after the deadline");
    // A delayed copy of the commit would succeed if the database's clock stepped back.
    let is_unknown = matches!(outcome, Outcome::Unknown(_));
    require!(is_unknown, "reported as final: {outcome:?}");
    Ok(())
}

#[tokio::test]
async fn late_dispatch_commits_nothing_and_has_an_unknown_outcome() {
    check_late_dispatch(&[]).await.unwrap();
}

#[tokio::test]
async fn late_dispatch_commits_with_a_deadline_from_the_hosts_receipt() {
    let verdict = check_late_dispatch(&["ignore_gateway_deadline"]).await;
    assert_violation(verdict, "committed after the deadline");
}

#[tokio::test]
async fn late_dispatch_is_final_if_the_databases_clock_is_trusted() {
    let verdict = check_late_dispatch(&["trust_database_clock"]).await;
    assert_violation(verdict, "reported as final");
}
