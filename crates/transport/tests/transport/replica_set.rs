use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use clonesafe_transport::{
    CertificateAuthority, PrimaryDistance, ReplicaLocation, ReplicaSet, Role,
};
use tokio::net::TcpSocket;
use tonic::Code;

use crate::server::{Behavior, TestServer, get_node_names};

const TIMEOUT: Duration = Duration::from_secs(30);

/// Returns a set that never hedges, and its servers with the preferred one first.
async fn start_replicas() -> (ReplicaSet, [Arc<TestServer>; 2]) {
    let authority = CertificateAuthority::generate().unwrap();
    let mut servers = [
        TestServer::start(&authority.issue_identity(Role::Gateway, "first").unwrap()).await,
        TestServer::start(&authority.issue_identity(Role::Gateway, "second").unwrap()).await,
    ];
    let identity = authority.issue_identity(Role::Host, "host-0").unwrap();
    let addresses = servers.iter().map(|server| &server.address);
    let replicas = ReplicaSet::new(&identity, Role::Gateway, addresses).unwrap();
    let replicas = replicas.with_hedge_delay(2 * TIMEOUT);
    replicas
        .call_any_replica(TIMEOUT, get_node_names)
        .await
        .unwrap();
    if take_call_counts(&servers) == [0, 1] {
        servers.reverse();
    }
    (replicas, servers)
}

fn take_call_counts(servers: &[Arc<TestServer>; 2]) -> [usize; 2] {
    servers
        .each_ref()
        .map(|server| server.call_count.swap(0, Ordering::SeqCst))
}

#[tokio::test]
async fn unavailable_replica_is_avoided_until_its_probe_succeeds() {
    let (replicas, servers) = start_replicas().await;
    *servers[0].behavior.lock() = Behavior::Fail(Code::Unavailable);
    for _ in 0..3 {
        replicas
            .call_any_replica(TIMEOUT, get_node_names)
            .await
            .unwrap();
    }
    assert_eq!(take_call_counts(&servers), [1, 3]);

    *servers[0].behavior.lock() = Behavior::Answer;
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(10)).await;
    tokio::time::resume();
    for _ in 0..3 {
        replicas
            .call_any_replica(TIMEOUT, get_node_names)
            .await
            .unwrap();
    }
    assert_eq!(take_call_counts(&servers), [3, 0]);
}

#[tokio::test]
async fn stalled_replica_is_hedged_and_then_avoided() {
    let (replicas, servers) = start_replicas().await;
    *servers[0].behavior.lock() = Behavior::Hang;
    let hedging_replicas = replicas.clone().with_hedge_delay(Duration::from_millis(20));
    let node_names = hedging_replicas
        .call_any_replica(TIMEOUT, get_node_names)
        .await;
    assert!(node_names.unwrap().ends_with(&servers[1].name));
    let node_names = replicas.call_any_replica(TIMEOUT, get_node_names).await;
    assert!(node_names.unwrap().ends_with(&servers[1].name));
}

#[tokio::test]
async fn probe_of_a_stalled_replica_is_hedged_early() {
    let (replicas, servers) = start_replicas().await;
    *servers[0].behavior.lock() = Behavior::Fail(Code::Unavailable);
    replicas
        .call_any_replica(TIMEOUT, get_node_names)
        .await
        .unwrap();
    *servers[0].behavior.lock() = Behavior::Hang;
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(10)).await;
    tokio::time::resume();
    // The ordinary hedge delay exceeds the timeout.
    replicas
        .call_any_replica(TIMEOUT, get_node_names)
        .await
        .unwrap();
    assert_eq!(take_call_counts(&servers), [2, 2]);
}

#[tokio::test]
async fn application_error_is_not_sent_to_another_replica() {
    let (replicas, servers) = start_replicas().await;
    *servers[0].behavior.lock() = Behavior::Fail(Code::FailedPrecondition);
    let status = replicas
        .call_any_replica(TIMEOUT, get_node_names)
        .await
        .unwrap_err();
    assert_eq!(status.code(), Code::FailedPrecondition);
    assert_eq!(take_call_counts(&servers), [1, 0]);
}

#[tokio::test]
async fn call_fails_after_one_attempt_for_each_replica_or_the_timeout() {
    let (replicas, servers) = start_replicas().await;
    for server in &servers {
        *server.behavior.lock() = Behavior::Fail(Code::Unavailable);
    }
    let status = replicas
        .call_any_replica(TIMEOUT, get_node_names)
        .await
        .unwrap_err();
    assert_eq!(status.code(), Code::Unavailable);
    assert_eq!(take_call_counts(&servers), [1, 1]);

    for server in &servers {
        *server.behavior.lock() = Behavior::Hang;
    }
    let result = replicas.call_any_replica(Duration::from_millis(50), get_node_names);
    assert_eq!(result.await.unwrap_err().code(), Code::DeadlineExceeded);
}

#[tokio::test]
async fn refused_connection_moves_to_the_next_replica() {
    let authority = CertificateAuthority::generate().unwrap();
    let server = TestServer::start(&authority.issue_identity(Role::Gateway, "live").unwrap()).await;
    let closed_socket = TcpSocket::new_v4().unwrap();
    closed_socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let closed_address = closed_socket.local_addr().unwrap().to_string();
    let identity = authority.issue_identity(Role::Host, "host-0").unwrap();
    // Each set has its own order of preference.
    for _ in 0..16 {
        let replicas =
            ReplicaSet::new(&identity, Role::Gateway, [&closed_address, &server.address]).unwrap();
        let replicas = replicas.with_hedge_delay(2 * TIMEOUT);
        let node_names = replicas
            .call_any_replica(TIMEOUT, get_node_names)
            .await
            .unwrap();
        assert_eq!(node_names, "host-0 to live");
    }
}

#[tokio::test(start_paused = true)]
async fn hedge_delay_follows_the_latency_within_its_bounds() {
    let authority = CertificateAuthority::generate().unwrap();
    let identity = authority.issue_identity(Role::Host, "host-0").unwrap();
    // No call uses the channel, so nothing connects to this address.
    let replicas = ReplicaSet::new(&identity, Role::Ledger, ["127.0.0.1:1"]).unwrap();
    for (latency_ms, expected_delay_ms) in [(2, 60), (30, 120), (5000, 250), (2, 60)] {
        let send = |_| async move {
            tokio::time::sleep(Duration::from_millis(latency_ms)).await;
            Ok(())
        };
        for _ in 0..64 {
            replicas.call_any_replica(TIMEOUT, send).await.unwrap();
        }
        let delay_ms = replicas.get_hedge_delay().as_millis();
        assert!(delay_ms.abs_diff(expected_delay_ms) <= 5, "{delay_ms} ms");
    }
}

#[tokio::test]
async fn calls_prefer_the_own_zone_and_then_the_primarys_machine_and_zone() {
    use PrimaryDistance::{Remote, SameMachine, SameZone};
    let authority = CertificateAuthority::generate().unwrap();
    let ledger_identity = authority.issue_identity(Role::Ledger, "ledger").unwrap();
    let (mut servers, mut locations) = (Vec::new(), Vec::new());
    for (zone, primary_distance) in [
        ("a", Remote),
        ("b", SameMachine),
        ("b", SameZone),
        ("c", Remote),
    ] {
        let server = TestServer::start(&ledger_identity).await;
        locations.push(ReplicaLocation {
            address: server.address.clone(),
            zone: zone.to_owned(),
            primary_distance,
        });
        servers.push(server);
    }
    let identity = authority.issue_identity(Role::Host, "host-0").unwrap();
    identity.set_zone("a");
    let (sender, receiver) = tokio::sync::watch::channel(locations);
    let replicas =
        ReplicaSet::follow(&identity, Role::Ledger, receiver).with_hedge_delay(TIMEOUT * 50);
    let count_calls = async || {
        replicas
            .call_any_replica(TIMEOUT, get_node_names)
            .await
            .unwrap();
        Vec::from_iter(
            servers
                .iter()
                .map(|server| server.call_count.swap(0, Ordering::SeqCst)),
        )
    };
    for (index, server) in servers.iter().enumerate() {
        let counts = count_calls().await;
        assert_eq!(counts.iter().rposition(|count| *count > 0), Some(index));
        *server.behavior.lock() = Behavior::Fail(Code::Unavailable);
    }

    for server in &servers {
        *server.behavior.lock() = Behavior::Answer;
    }
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(1)).await;
    tokio::time::resume();
    assert_eq!(count_calls().await, [1, 0, 0, 0]);

    sender.send_modify(|locations| {
        locations[3].zone = "a".to_owned();
        locations[3].primary_distance = SameMachine;
    });
    assert_eq!(count_calls().await, [0, 0, 0, 1]);
}
