//! P4: the connections and the credential in an image are useless to its workers.

use clonesafe_protocol::credential::parse_credential;
use clonesafe_protocol::rpc::ledger_client::LedgerClient;
use clonesafe_protocol::rpc::{CommitItem, CommitRequest, CommitStatus, StoredResponse};
use clonesafe_protocol::time::get_unix_time_ms;
use clonesafe_transport::Role;

use super::function::{SINGLE_USE, build_request_key, deploy_function};
use super::history::{History, count_entries};
use super::{Verdict, assert_violation, require};
use crate::harness::Cluster;

async fn start_cluster(faults: &[&str]) -> Cluster {
    let cluster = Cluster::start_with_faults(faults).await;
    deploy_function(&cluster, "image", &[SINGLE_USE]).await;
    cluster
}

/// Returns what the guest reports for `action`, provided that the action added no entry.
async fn run_action(cluster: &Cluster, action: &str) -> Result<String, String> {
    let history = History::new(cluster);
    let response = history
        .retry_until_acknowledged("image", action, action)
        .await;
    history.check_ledger(cluster).await?;
    Ok(response.parse_json()["result"].as_str().unwrap().to_owned())
}

/// The guest's socket is non-blocking and this is its first write, so an error is immediate.
async fn check_image_connection(cluster: &Cluster) -> Verdict {
    let result = run_action(cluster, "use-image-connection").await?;
    require!(
        result == "Err(ConnectionReset)",
        "the write returned {result}"
    );
    Ok(())
}

async fn check_image_credential_at_host(cluster: &Cluster) -> Verdict {
    let status = run_action(cluster, "use-image-credential").await?;
    require!(status == "403", "staging got status {status}");
    Ok(())
}

/// Commits with the image's credential in the role of the host that built the image.
async fn check_image_credential_at_database(cluster: &Cluster) -> Verdict {
    let credential = run_action(cluster, "get-image-credential").await?;
    let claims = parse_credential(&credential).unwrap().claims;
    let item = CommitItem {
        key: Some(build_request_key("image", "stale")),
        response: Some(StoredResponse {
            version_id: cluster.find_latest_version_id().await,
            generation: claims.generation,
            ..StoredResponse::default()
        }),
        credential,
        entries: vec!["0".to_owned()],
        deadline_unix_ms: get_unix_time_ms() + 600_000,
        ..CommitItem::default()
    };
    let address = cluster.get_node("ledger-0").address.unwrap();
    let channel = cluster
        .connect_node((Role::Host, &claims.host_id), Role::Ledger, &address)
        .await;
    let request = CommitRequest { items: vec![item] };
    let response = LedgerClient::new(channel).commit(request).await.unwrap();
    let status = response.into_inner().results[0].status();
    require!(status == CommitStatus::Fenced, "the commit got {status:?}");
    assert_eq!(count_entries(cluster, "stale").await, 0);
    Ok(())
}

#[tokio::test]
async fn connection_from_the_image_fails_at_once_and_sends_no_byte() {
    check_image_connection(&start_cluster(&[]).await)
        .await
        .unwrap();
}

#[tokio::test]
async fn connection_from_the_image_sends_without_the_reset() {
    let cluster = start_cluster(&["skip_connection_reset"]).await;
    assert_violation(check_image_connection(&cluster).await, "returned Ok(");
}

#[tokio::test]
async fn credential_from_the_image_is_rejected_by_the_host_and_by_the_database() {
    let cluster = start_cluster(&[]).await;
    check_image_credential_at_host(&cluster).await.unwrap();
    check_image_credential_at_database(&cluster).await.unwrap();
}

#[tokio::test]
async fn credential_from_the_image_writes_without_the_checks() {
    let cluster = start_cluster(&["skip_credential_check"]).await;
    assert_violation(check_image_credential_at_host(&cluster).await, "\"stale\"");
    let cluster = start_cluster(&["skip_credential_check", "skip_fence"]).await;
    assert_violation(
        check_image_credential_at_database(&cluster).await,
        "got Committed",
    );
}
