//! The root key, and the rotation of keys under load.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::join_all;
use serde_json::Value;

use crate::harness::{
    Client, Cluster, Pause, Response, Signal, build_payment, find_files, is_running, run_command,
    wait_until,
};

const KEY_NAMES: [&str; 5] = ["credential", "fingerprint", "response", "image", "secret"];

async fn assert_replay(client: &Client, request_id: &str, original: &Response) {
    let replay = client
        .invoke_function("tokenize", request_id, build_payment())
        .await;
    assert!(
        replay.is_acknowledged() && replay.is_replayed(),
        "{replay:?}"
    );
    assert_eq!(replay.body, original.body);
    let conflict = client.invoke_function("tokenize", request_id, "{}").await;
    assert_eq!(conflict.status, 422, "{conflict:?}");
}

#[tokio::test]
async fn ha_cluster_rotates_every_key_with_no_failed_request_or_replay() {
    let cluster = Cluster::create_builder()
        .add_arguments(&["--ha"])
        .start_cluster()
        .await;
    cluster.deploy_example(&[]).await;
    let is_rotated = AtomicBool::new(false);
    let send_requests = async |sender_index: usize| {
        let mut responses = Vec::new();
        while !is_rotated.load(Ordering::Relaxed) {
            let request_id = format!("{sender_index}-{}", responses.len());
            let client = &cluster.clients[sender_index % 2];
            let response = client
                .invoke_function("tokenize", &request_id, build_payment())
                .await;
            assert!(response.is_acknowledged(), "{response:?}");
            responses.push((request_id, response));
            let (request_id, response) = &responses[fastrand::usize(..responses.len())];
            assert_replay(&cluster.clients[1 - sender_index % 2], request_id, response).await;
        }
        responses.swap_remove(0)
    };
    let rotate_keys = async {
        for _ in 0..2 {
            let rotate = async |name| cluster.run_client(&["keys", "rotate", name]).await;
            for output in join_all(KEY_NAMES.map(rotate)).await {
                output.assert_success();
            }
        }
        let query = "SELECT count(*) FROM clonesafe.requests
            WHERE get_byte(fingerprint, 3) = 3 AND get_byte(encrypted_response, 3) = 3";
        wait_until("new keys are used", async || {
            cluster.query_count(query).await > 100
        })
        .await;
        is_rotated.store(true, Ordering::Relaxed);
    };
    let (first_responses, ()) = tokio::join!(join_all((0..4).map(send_requests)), rotate_keys);
    for (request_id, response) in &first_responses {
        assert_replay(cluster.get_client(), request_id, response).await;
    }
    wait_until("the gateway lists version 3 of each key", async || {
        let keys: Vec<Value> = cluster.run_json_command("keys list").await;
        keys.iter().filter(|key| key["version"] == 3).count() == KEY_NAMES.len()
    })
    .await;
    cluster.run_client(&["audit"]).await.assert_success();
}

#[tokio::test]
async fn root_key_is_rotated_and_can_come_from_a_command() {
    let mut cluster = Cluster::start_default().await;
    cluster.deploy_example(&[]).await;
    let client = cluster.get_client().clone();
    let response = client.invoke_until_acknowledged("tokenize", "first", build_payment());
    let response = response.await;
    let output = cluster.run_client(&["keys", "rotate", "root"]).await;
    output.assert_failure("put a new key on the line before it");

    cluster.stop_nodes();
    let path = cluster.get_data_directory().join("secrets/root-key");
    let (old_key, new_key) = (fs::read_to_string(&path).unwrap(), "5a".repeat(32));
    fs::write(&path, format!("{new_key}\r\n{old_key}")).unwrap();
    cluster.restart_nodes().await;
    let output = cluster.run_client(&["keys", "rotate", "root"]).await;
    output.assert_success();
    cluster.stop_nodes();

    for (key_command, expected_message) in [
        (format!("echo {old_key}"), "does not decrypt the key ring"),
        ("echo key".to_owned(), "64 hexadecimal digits"),
        ("exit 3".to_owned(), "CLONESAFE_ROOT_KEY_COMMAND failed"),
    ] {
        let mut command = cluster.create_up_command();
        command.env("CLONESAFE_ROOT_KEY_COMMAND", key_command);
        run_command(command).await.assert_failure(expected_message);
    }

    fs::remove_file(&path).unwrap();
    cluster.set_variable("CLONESAFE_ROOT_KEY_COMMAND", &format!("echo {new_key}"));
    cluster.restart_nodes().await;
    assert_replay(&client, "first", &response).await;
    assert_eq!(find_files(cluster.get_data_directory(), &new_key).await, "");
}

async fn read_stored_ring(cluster: &Cluster) -> (i64, Vec<u8>) {
    let database = cluster.connect_database().await;
    let query = "SELECT revision, encrypted_ring FROM clonesafe.key_ring";
    let row = database.query_one(query, &[]).await.unwrap();
    (row.get(0), row.get(1))
}

async fn restore_ring(cluster: &Cluster, (revision, encrypted_ring): &(i64, Vec<u8>)) {
    let database = cluster.connect_database().await;
    let statement = "UPDATE clonesafe.key_ring SET revision = $1, encrypted_ring = $2";
    database
        .execute(statement, &[revision, encrypted_ring])
        .await
        .unwrap();
}

async fn rotate_key(cluster: &Cluster, name: &str) {
    cluster
        .run_client(&["keys", "rotate", name])
        .await
        .assert_success();
}

#[tokio::test]
async fn running_node_adds_its_rotations_to_a_restored_ring_under_the_backups_root_key() {
    let mut cluster = Cluster::start_default().await;
    let backup = read_stored_ring(&cluster).await;
    let path = cluster.get_data_directory().join("secrets/root-key");
    let old_key = fs::read_to_string(&path).unwrap();
    fs::write(&path, format!("{}\n{old_key}", "5a".repeat(32))).unwrap();
    cluster.restart_nodes().await;
    rotate_key(&cluster, "image").await;
    rotate_key(&cluster, "root").await;

    restore_ring(&cluster, &backup).await;
    wait_until("a node's poll has repaired the ring", async || {
        read_stored_ring(&cluster).await != backup
    })
    .await;
    // That node may have lacked the last activation. The gateway compares its ring with the
    // stored one before it answers.
    cluster.run_client(&["keys", "list"]).await.assert_success();
    fs::write(&path, old_key).unwrap();
    cluster.restart_nodes().await;
    let keys: Vec<Value> = cluster.run_json_command("keys list").await;
    let image_key = keys.iter().find(|key| key["name"] == "image").unwrap();
    assert_eq!(image_key["version"], 2, "the restore undid the rotation");
}

#[tokio::test]
async fn restarted_nodes_add_the_hosts_authority_to_a_restored_ring() {
    check_authority_after_restore(true).await;
}

/// Hosts trust only the later authority, so each needs a new join token.
#[tokio::test]
#[should_panic(expected = "the restore undid the rotation")]
async fn known_issue_restore_without_state_directories_loses_the_hosts_authority() {
    check_authority_after_restore(false).await;
}

async fn check_authority_after_restore(has_state_directories: bool) {
    let cluster = Cluster::start_default().await;
    let backup = read_stored_ring(&cluster).await;
    rotate_key(&cluster, "certificate").await;
    let (_, rotated_ring) = read_stored_ring(&cluster).await;
    let path = cluster
        .get_data_directory()
        .join("state/gateway-0/key-ring");
    let is_saved = async || fs::read(&path).is_ok_and(|ring| ring == rotated_ring);
    wait_until("the gateway has saved the ring", is_saved).await;
    let node_names = ["lease-0", "ledger-0", "gateway-0"];
    for name in node_names {
        cluster.signal_node(name, Signal::STOP);
    }
    restore_ring(&cluster, &backup).await;
    if !has_state_directories {
        for name in node_names {
            let directory = cluster.get_data_directory().join("state").join(name);
            fs::remove_dir_all(&directory).unwrap();
            fs::create_dir(directory).unwrap();
        }
    }
    for name in node_names {
        cluster.kill_node(name).await;
    }
    let is_listed = async || cluster.run_client(&["keys", "list"]).await.exit_code == Some(0);
    wait_until("the gateway lists the keys", is_listed).await;
    let keys: Vec<Value> = cluster.run_json_command("keys list").await;
    let key = keys
        .iter()
        .find(|key| key["name"] == "certificate")
        .unwrap();
    assert_eq!(key["version"], 2, "the restore undid the rotation");
    cluster.deploy_example(&[]).await;
}

#[tokio::test]
async fn node_that_missed_a_restore_and_a_rotation_exits_and_leaves_the_ring_alone() {
    let cluster = Cluster::start_default().await;
    cluster.deploy_example(&[]).await;
    let backup = read_stored_ring(&cluster).await;
    for name in ["response", "image"] {
        rotate_key(&cluster, name).await;
    }
    let stale_node = cluster.start_extra_node("lease", "stale", |_| {}).await;
    wait_until("the node has loaded the ring", async || {
        cluster
            .read_log("extra-stale")
            .contains("lease service is ready")
    })
    .await;
    let pause = Pause::stop_process(stale_node.get_pid());
    let node_names = ["lease-0", "ledger-0", "gateway-0"];
    node_names
        .iter()
        .for_each(|name| cluster.signal_node(name, Signal::STOP));
    restore_ring(&cluster, &backup).await;
    for name in node_names {
        cluster.kill_node(name).await;
    }
    wait_until("the response key is rotated again", async || {
        cluster
            .run_client(&["keys", "rotate", "response"])
            .await
            .exit_code
            == Some(0)
    })
    .await;
    let ring = read_stored_ring(&cluster).await;

    let message = "version 2 of the response key in the database differs";
    cluster.allow_error(message);
    drop(pause);
    wait_until("the stale node exits or changes the ring", async || {
        !is_running(stale_node.get_pid()) || read_stored_ring(&cluster).await != ring
    })
    .await;
    assert!(
        read_stored_ring(&cluster).await == ring,
        "the stale node replaced the ring"
    );
    let log = cluster.read_log("extra-stale");
    // Its last field is the wait status.
    let stat = fs::read_to_string(format!("/proc/{}/stat", stale_node.get_pid()));
    assert!(
        log.contains(message),
        "the stale node did not name the cause: {log}\n{stat:?}"
    );
}

#[tokio::test]
async fn root_key_is_not_rotated_while_a_node_lacks_the_new_one() {
    let cluster = Cluster::start_default().await;
    let path = cluster.get_data_directory().join("secrets/root-key");
    let old_key = fs::read_to_string(&path).unwrap();
    fs::write(&path, format!("{}\n{old_key}", "5a".repeat(32))).unwrap();
    let ring = read_stored_ring(&cluster).await;
    for name in ["lease-0", "gateway-0"] {
        cluster.kill_node(name).await;
    }
    let ledger_address = cluster.get_node("ledger-0").address.unwrap();
    let try_rotation = async || cluster.run_client(&["keys", "rotate", "root"]).await;
    wait_until("the refusal names only the ledger node", async || {
        let output = try_rotation().await;
        assert_eq!(
            output.exit_code,
            Some(1),
            "the rotation was not refused: {output:?}"
        );
        output
            .stderr
            .contains(&format!("the nodes at {ledger_address} lack"))
    })
    .await;
    assert!(
        read_stored_ring(&cluster).await == ring,
        "a refused rotation changed the ring"
    );
    cluster.kill_node("ledger-0").await;
    wait_until("the rotation succeeds", async || {
        try_rotation().await.exit_code == Some(0)
    })
    .await;
}
