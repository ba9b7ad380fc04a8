//! Which invocations defer an insert. The test ledger never confirms one.

use std::time::Duration;

use clonesafe_sql_endpoint::DeferralPolicy;
use tokio::time::{Instant, sleep, timeout};

use super::*;

const TIMEOUT: Duration = Duration::from_secs(240);

/// Sends `messages` on a new connection, and returns all responses.
async fn exchange_messages(address: SocketAddr, messages: &[(u8, &[u8])]) -> Vec<u8> {
    let Connection(mut stream) = Connection::open(address).await.unwrap();
    let (mut request, mut response) = (BytesMut::new(), Vec::new());
    for (tag, body) in messages {
        write_message(&mut request, *tag, &[body]);
    }
    write_message(&mut request, b'X', &[]);
    stream.write_all(&request).await.unwrap();
    stream.read_to_end(&mut response).await.unwrap();
    response
}

/// Returns whether the endpoint has predicted the insert's result.
async fn is_insert_deferred(address: SocketAddr) -> bool {
    let response = exchange_messages(address, &[(b'Q', b"INSERT INTO items VALUES (1)\0")]).await;
    String::from_utf8_lossy(&response).contains("INSERT 0 1")
}

async fn describe_statement(address: SocketAddr) {
    let messages: [(u8, &[u8]); 3] = [
        (b'P', b"\0INSERT INTO items VALUES (2)\0\0\0"),
        (b'D', b"S\0"),
        (b'S', b""),
    ];
    exchange_messages(address, &messages).await;
}

#[tokio::test]
async fn only_an_early_insert_beside_another_invocation_is_deferred() {
    let (client, policy) = (start_ledger().await, Arc::<DeferralPolicy>::default());
    let begin_invocation = async |duration| {
        let (endpoint, address) = start_endpoint(&client).await;
        let deadline = Instant::now() + duration;
        endpoint.set_deferral_policy(Some(policy.clone()));
        endpoint.begin_invocation(deadline, deadline);
        (endpoint, address)
    };
    let (_first_endpoint, address) = begin_invocation(TIMEOUT).await;
    assert!(!is_insert_deferred(address).await);

    let (endpoint, address) = begin_invocation(TIMEOUT).await;
    assert!(is_insert_deferred(address).await);
    timeout(TIMEOUT, endpoint.wait_for_misprediction())
        .await
        .unwrap();

    let (_describing_endpoint, address) = begin_invocation(TIMEOUT).await;
    describe_statement(address).await;

    let (_late_endpoint, address) = begin_invocation(Duration::from_secs(3)).await;
    // The shared description starts this transaction early, without a ledger node.
    let (_prepared_endpoint, prepared_address) = begin_invocation(Duration::from_secs(3)).await;
    describe_statement(prepared_address).await;
    sleep(Duration::from_secs(1)).await;
    assert!(!is_insert_deferred(prepared_address).await);
    assert!(!is_insert_deferred(address).await);
}
