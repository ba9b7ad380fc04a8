//! With default settings, every attempt gets an allowed status within 8 s, whatever has failed.

use std::time::Duration;

use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::function::{SINGLE_USE, deploy_function};
use super::history::History;
use super::{Verdict, assert_violation, require};
use crate::harness::{Cluster, Pause};

/// Pauses the nodes and their descendants. A pause is the slowest failure to detect.
async fn check_answers_during_pause(node_names: &[&str], faults: &[&str]) -> Verdict {
    let cluster = Cluster::start_with_faults(faults).await;
    deploy_function(&cluster, "warm", &[]).await;
    deploy_function(&cluster, "cold", &[SINGLE_USE]).await;
    let history = History::new(&cluster);
    history
        .retry_until_acknowledged("warm", "committed", "")
        .await;

    let pause_node = |name: &&str| Pause::stop_process_tree(cluster.get_node(name).pid);
    let pauses: Vec<_> = node_names.iter().map(pause_node).collect();
    let requests = [
        ("warm", "committed", ""),
        ("warm", "new", ""),
        ("warm", "hanging", "wait"),
        ("cold", "resume", ""),
        // The gateway coalesces this duplicate.
        ("cold", "resume", ""),
    ];
    let attempts = requests.map(|(name, id, action)| history.send_attempt(name, id, action));
    let responses = join_all(attempts).await;
    drop(pauses);
    require!(
        responses.iter().all(Option::is_some),
        "no answer: {responses:?}"
    );

    history.retry_until_acknowledged("warm", "new", "").await;
    history.retry_until_acknowledged("cold", "resume", "").await;
    history.check_record(&cluster).await
}

/// The request waits in the socket of a paused gateway, and then for a paused ledger node.
async fn check_answer_after_late_read(faults: &[&str]) -> Verdict {
    let cluster = Cluster::start_with_faults(faults).await;
    deploy_function(&cluster, "warm", &[]).await;
    let history = History::new(&cluster);
    let [ledger_pause, gateway_pause] =
        ["ledger-0", "gateway-0"].map(|name| Pause::stop_process(cluster.get_node(name).pid));
    let (response, ()) = tokio::join!(history.send_attempt("warm", "new", ""), async {
        tokio::time::sleep(Duration::from_secs(4)).await;
        drop(gateway_pause);
    });
    drop(ledger_pause);
    require!(response.is_some(), "no answer");
    history.retry_until_acknowledged("warm", "new", "").await;
    history.check_record(&cluster).await
}

#[tokio::test]
async fn deadline_counts_the_time_before_the_gateway_reads_a_request() {
    check_answer_after_late_read(&[]).await.unwrap();
}

#[tokio::test]
#[should_panic(expected = "late answer")]
async fn known_issue_gateway_that_gets_no_cpu_time_answers_late() {
    let cluster = Cluster::start_default().await;
    deploy_function(&cluster, "warm", &[]).await;
    let history = History::new(&cluster);
    let pause = Pause::stop_process(cluster.get_node("gateway-0").pid);
    tokio::join!(history.send_attempt("warm", "new", ""), async {
        tokio::time::sleep(Duration::from_secs(10)).await;
        drop(pause);
    });
    history.retry_until_acknowledged("warm", "new", "").await;
    history.check_record(&cluster).await.unwrap();
}

#[tokio::test]
async fn payload_timeout_does_not_add_to_a_late_read() {
    let cluster = Cluster::start_default().await;
    let token = cluster.read_cluster_file().api_token;
    let address = cluster.get_client().gateway_url.replace("http://", "");
    let pause = Pause::stop_process(cluster.get_node("gateway-0").pid);
    let mut stream = TcpStream::connect(address).await.unwrap();
    let head = format!(
        "POST /2015-03-31/functions/f/invocations HTTP/1.1\r\nHost: gateway\r\n\
         Authorization: Bearer {token}\r\nContent-Length: 2\r\nConnection: close\r\n\r\n"
    );
    stream.write_all(head.as_bytes()).await.unwrap();
    tokio::time::sleep(Duration::from_secs(6)).await;
    drop(pause);
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    assert!(
        response.starts_with("HTTP/1.1 429") && response.contains("within 5.5s"),
        "the payload had its own timeout: {response}"
    );
}

#[tokio::test]
async fn late_read_gives_a_late_answer_without_the_receipt_time() {
    let verdict = check_answer_after_late_read(&["ignore_receipt_time"]).await;
    assert_violation(verdict, "late answer");
}

#[tokio::test]
async fn attempts_are_answered_while_the_host_is_paused() {
    check_answers_during_pause(&["host-0"], &[]).await.unwrap();
}

#[tokio::test]
async fn attempts_are_answered_while_the_lease_service_is_paused() {
    check_answers_during_pause(&["lease-0"], &[]).await.unwrap();
}

#[tokio::test]
async fn attempts_are_answered_while_the_ledger_service_is_paused() {
    check_answers_during_pause(&["ledger-0"], &[])
        .await
        .unwrap();
}

#[tokio::test]
async fn attempts_are_answered_while_the_database_is_paused() {
    check_answers_during_pause(&["database-0"], &[])
        .await
        .unwrap();
}

#[tokio::test]
async fn attempts_are_answered_while_all_but_the_gateway_is_paused() {
    let node_names = ["host-0", "lease-0", "ledger-0", "database-0"];
    check_answers_during_pause(&node_names, &[]).await.unwrap();
}

#[tokio::test]
async fn attempts_are_answered_late_with_a_longer_deadline() {
    let verdict = check_answers_during_pause(&["ledger-0"], &["extend_attempt_deadline"]).await;
    assert_violation(verdict, "late answer");
}
