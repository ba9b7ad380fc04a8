//! Who may call what.

use clonesafe_database::{Database, Keys};
use clonesafe_protocol::credential::{derive_credential, mint_credential_key, mint_proof};
use clonesafe_protocol::keys::{KeyPurpose, KeyRing};
use clonesafe_protocol::rpc::*;
use clonesafe_protocol::time::get_unix_time_ms;
use clonesafe_transport::Role;
use tonic::Code;

use crate::harness::start_all;

#[tokio::test]
async fn invalid_credentials_are_rejected() {
    let (server, services, sql) = start_all().await;
    let database = Database::connect(server.get_url()).await.unwrap();
    let keys = Keys::follow(database, services.root_keys.clone()).await;
    let keys = keys.unwrap().get_ring();
    let (host, other_host) = (
        services.start_host("a").await,
        services.start_host("b").await,
    );
    let worker = host.start_worker(0, 1).await;
    let other_worker = host.start_worker(1, 1).await;
    let foreign_keys = KeyRing::generate();
    let mint_credential = |key_ring: &KeyRing, proof: &[u8], expiry_ms| {
        let key = mint_credential_key(key_ring, "a", host.lease.epoch, expiry_ms);
        derive_credential(&worker.claims, proof, &key)
    };
    let future_ms = get_unix_time_ms() + 60_000;
    let foreign_proof = mint_proof(&foreign_keys, &worker.claims);
    let cases = [
        (
            "forged",
            mint_credential(&keys, &other_worker.proof, future_ms),
        ),
        (
            "foreign",
            mint_credential(&foreign_keys, &foreign_proof, future_ms),
        ),
        (
            "expired",
            mint_credential(&keys, &worker.proof, get_unix_time_ms() - 1),
        ),
        (
            "another-worker",
            host.build_item(&other_worker, "r").credential,
        ),
        ("empty", String::new()),
    ];
    for (name, credential) in cases {
        let item = CommitItem {
            credential,
            ..host.build_item(&worker, name)
        };
        let status = host.commit_item(&item).await;
        assert_eq!(
            status,
            CommitStatus::InvalidCredential,
            "invalid credential accepted: {name}"
        );
    }
    // Another replica may already have this key, so a rejection would not be final.
    let mut later_keys = KeyRing::clone(&keys);
    let version = later_keys.add_key(KeyPurpose::Credential);
    later_keys
        .activate_key(KeyPurpose::Credential, version, 0)
        .unwrap();
    let item = CommitItem {
        credential: mint_credential(&later_keys, &worker.proof, future_ms),
        ..host.build_item(&worker, "later-key")
    };
    assert_eq!(host.commit_item(&item).await, CommitStatus::Unspecified);

    let item = host.build_item(&worker, "valid");
    assert_eq!(
        other_host.commit_item(&item).await,
        CommitStatus::InvalidCredential
    );
    assert_eq!(sql.count_entries().await, 0);
    assert_eq!(host.commit_item(&item).await, CommitStatus::Committed);
}

#[tokio::test]
async fn host_cannot_act_for_another_hosts_slots() {
    let (_server, services, _) = start_all().await;
    let host = services.start_host("a").await;
    let worker = host.start_worker(0, 1).await;
    let mut other_host = services.start_host("b").await;
    other_host.revoke_slot(&worker).await;
    other_host.start_worker(0, 2).await;

    other_host.lease.epoch = host.lease.epoch;
    assert_eq!(
        other_host.renew_lease().await.unwrap_err().code(),
        Code::FailedPrecondition
    );
    let error = other_host.grant_slots(&[(0, 3)], 0).await.err().unwrap();
    assert_eq!(error.code(), Code::FailedPrecondition);
    assert_eq!(
        host.commit_item(&host.build_item(&worker, "r")).await,
        CommitStatus::Committed
    );
}

#[tokio::test]
async fn every_method_refuses_the_wrong_role() {
    let (_server, services, _) = start_all().await;
    let mut lease = services.connect_lease(Role::Gateway, "node");
    let mut ledger_as_gateway = services.connect_ledger(Role::Gateway, "node", 0);
    let mut ledger_as_host = services.connect_ledger(Role::Host, "node", 0);
    let errors = [
        lease
            .register_host(RegisterHostRequest::default())
            .await
            .unwrap_err(),
        lease
            .renew_host(RenewHostRequest::default())
            .await
            .unwrap_err(),
        lease
            .grant_slots(GrantSlotsRequest::default())
            .await
            .unwrap_err(),
        lease
            .revoke_slot(RevokeSlotRequest::default())
            .await
            .unwrap_err(),
        ledger_as_gateway
            .commit(CommitRequest::default())
            .await
            .unwrap_err(),
        ledger_as_host
            .lookup(LookupRequest::default())
            .await
            .unwrap_err(),
        ledger_as_host
            .scan_requests(ScanRequestsRequest::default())
            .await
            .unwrap_err(),
    ];
    assert_eq!(
        errors.map(|error| error.code()),
        [Code::PermissionDenied; 7]
    );
}
