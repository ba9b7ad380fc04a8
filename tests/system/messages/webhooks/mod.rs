//! Webhooks. Every URL in these tests leads to a [`Receiver`] on the loopback interface.

mod delivery;
mod endpoints;
mod faults;
mod receiver;

pub use self::receiver::{Receiver, verify_signatures};
use super::*;
use crate::harness::CommandOutput;

/// Starts a cluster whose function `void` has the endpoint `shop`. Also returns that one's secret.
async fn start_with_endpoint(builder: ClusterBuilder) -> (Cluster, Receiver, String) {
    let cluster = start_cluster(builder, "calls = ['void']").await;
    let receiver = Receiver::start_server(None).await;
    let secret = receiver.set_endpoint(&cluster, "void", "shop").await;
    (cluster, receiver, secret)
}

fn build_webhook(endpoint_name: &str, request_id: &str, delay_s: u32) -> Value {
    json!({"endpoint_name": endpoint_name, "payload": {"id": request_id, "text": "é"}, "request_id": request_id, "delay_seconds": delay_s})
}

async fn stage_webhooks(cluster: &Cluster, webhooks: &[Value]) {
    for webhooks in webhooks.chunks(100) {
        let request_id = fastrand::u64(..).to_string();
        cluster
            .get_client()
            .invoke_until_acknowledged("void", &request_id, json!({"webhooks": webhooks}))
            .await;
    }
}

async fn run_command_line(cluster: &Cluster, line: &str) -> CommandOutput {
    cluster.run_client(&Vec::from_iter(line.split(' '))).await
}

/// Unlike [`wait_until_delivered`], it reads every cell, and counts dead letters.
async fn wait_until_no_message_is_listed(cluster: &Cluster) {
    wait_until("no message is left", async || {
        list_messages(cluster, "void").await.is_empty()
    })
    .await;
}
