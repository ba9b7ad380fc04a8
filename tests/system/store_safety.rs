//! No wrong store, backup or restored database costs a published image.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs;

use clonesafe_image::ObjectId;
use clonesafe_protocol::access::NewCredential;
use clonesafe_transport::ReservedPort;
use reqwest::Method;

use crate::harness::{
    Cluster, Response, S3Server, build_payment, find_repository_path, run_command, wait_until,
};

const WRONG_STORE: &str = "image store is not the cluster's";

/// Ends the grace period of each object, and the delay before each replaced file is deleted.
pub async fn pass_deletion_delays(cluster: &Cluster) {
    let script = "SELECT clonesafe.lock_image_index();
        UPDATE clonesafe.image_objects SET expires_at = now() WHERE expires_at IS NOT NULL;
        UPDATE clonesafe.image_garbage SET delete_after = now() WHERE is_claimed";
    cluster
        .connect_database()
        .await
        .batch_execute(script)
        .await
        .unwrap();
}

fn list_files(cluster: &Cluster) -> BTreeSet<OsString> {
    let entries = fs::read_dir(cluster.get_data_directory().join("store/objects")).unwrap();
    entries.map(|entry| entry.unwrap().file_name()).collect()
}

async fn count_garbage(cluster: &Cluster) -> i64 {
    cluster
        .query_count("SELECT count(*) FROM clonesafe.image_garbage WHERE is_claimed")
        .await
}

async fn upload_object(cluster: &Cluster) -> Response {
    let path = format!("/v1/objects/{}", ObjectId::hash_content(b"new"));
    let request = cluster.get_client().build_request(Method::PUT, &path);
    Response::send_request(request.body("new")).await.unwrap()
}

async fn wait_for_refusal(cluster: &Cluster) {
    wait_until("the status names the wrong store", async || {
        cluster
            .run_client(&["status"])
            .await
            .stdout
            .contains(WRONG_STORE)
    })
    .await;
}

#[tokio::test]
async fn gateway_refuses_an_unmounted_store_until_it_returns_or_its_loss_is_accepted() {
    let mut cluster = Cluster::start_default().await;
    cluster.deploy_example(&[]).await;
    let database = cluster.connect_database().await;
    let (store, unmounted) = (
        cluster.get_data_directory().join("store"),
        cluster.get_path().join("unmounted"),
    );
    let mount_empty_store = || {
        fs::rename(&store, &unmounted).unwrap();
        fs::create_dir_all(&store).unwrap();
    };
    let garbage_count = count_garbage(&cluster).await;
    mount_empty_store();
    // The first release registered no store.
    for statement in ["", "UPDATE clonesafe.image_store SET store_id = NULL"] {
        database.batch_execute(statement).await.unwrap();
        cluster.kill_node("gateway-0").await;
        wait_for_refusal(&cluster).await;
        let response = upload_object(&cluster).await;
        assert!(
            response.status == 503 && response.body.contains(WRONG_STORE),
            "the upload was not refused: {response:?}"
        );
        assert!(
            !store.join("objects").exists(),
            "the gateway wrote to the wrong store"
        );
        assert_eq!(
            count_garbage(&cluster).await,
            garbage_count,
            "an object was replaced"
        );
    }

    fs::remove_dir_all(&store).unwrap();
    fs::rename(&unmounted, &store).unwrap();
    cluster.restart_nodes().await;
    let client = cluster.get_client();
    client
        .invoke_until_acknowledged("tokenize", "first", build_payment())
        .await;

    mount_empty_store();
    wait_for_refusal(&cluster).await;
    cluster.restart_nodes().await;
    assert!(
        cluster.read_log("up").contains(WRONG_STORE),
        "`up` did not name the cause"
    );
    let consent = "CALL clonesafe.accept_empty_image_store()";
    cluster
        .connect_database()
        .await
        .batch_execute(consent)
        .await
        .unwrap();
    cluster.deploy_example(&[]).await;
}

#[tokio::test]
async fn files_outlast_a_backup_and_a_restored_database_deletes_none_of_a_live_one() {
    let cluster = Cluster::start_default().await;
    let function_directory = find_repository_path("tests/functions/logging");
    cluster
        .deploy_directory(&function_directory, &["--name=app"])
        .await;
    let (files, garbage_count) = (list_files(&cluster), count_garbage(&cluster).await);

    let arguments = "credentials create team --scope deploy --function other";
    let credential: NewCredential = cluster.run_json_command(arguments).await;
    let mut command = cluster.create_client_command(&["deploy", "--name=other", "--gateway-url"]);
    command
        .arg(&cluster.get_client().gateway_url)
        .arg(&function_directory);
    command.env("CLONESAFE_API_TOKEN", credential.token);
    run_command(command).await.assert_success();
    let query = "SELECT store_name FROM clonesafe.image_objects";
    let rows = cluster
        .connect_database()
        .await
        .query(query, &[])
        .await
        .unwrap();
    let names = BTreeSet::from_iter(rows.iter().map(|row| OsString::from(row.get::<_, &str>(0))));
    // Two concurrent uploads of one object leave a file that the index never needed.
    let renamed_count = files.difference(&names).count();
    assert!(
        i64::try_from(renamed_count).unwrap() <= garbage_count,
        "an upload of stored objects renamed {renamed_count}"
    );

    cluster
        .run_client(&["keys", "rotate", "image"])
        .await
        .assert_success();
    let query = "SELECT count(*) FROM clonesafe.image_objects WHERE key_version = 1";
    wait_until("every object is re-encrypted", async || {
        cluster.query_count(query).await == 0
    })
    .await;
    assert!(
        files.is_subset(&list_files(&cluster)),
        "the rotation deleted a file at once"
    );

    let set_history = async |restored_at_us: i64| {
        let statement = "UPDATE clonesafe.history SET restored_at_us = $1";
        cluster
            .connect_database()
            .await
            .execute(statement, &[&restored_at_us])
            .await
            .unwrap();
    };
    let live_history = cluster
        .query_count("SELECT restored_at_us FROM clonesafe.history")
        .await;
    let owner_directory = cluster.get_data_directory().join("store/owners");
    wait_until("the store has an owner", async || owner_directory.exists()).await;
    set_history(live_history + 1).await;
    for _ in 0..2 {
        pass_deletion_delays(&cluster).await;
        let query = "SELECT count(*) FROM clonesafe.image_garbage WHERE delete_after <= now()";
        wait_until("the collector has seen every file", async || {
            cluster.query_count(query).await == 0
        })
        .await;
    }
    assert!(
        files.is_subset(&list_files(&cluster)),
        "a restored database deleted a file"
    );

    set_history(live_history).await;
    wait_until("the owner has deleted the files", async || {
        pass_deletion_delays(&cluster).await;
        files.is_disjoint(&list_files(&cluster))
    })
    .await;
}

#[tokio::test]
async fn s3_store_is_reached_without_the_proxy_of_the_environment() {
    let server = S3Server::start_process().await;
    let closed_port = ReservedPort::pick().unwrap();
    let arguments = server.format_options();
    let cluster = Cluster::create_builder()
        .set_host_count(0)
        .add_arguments(&Vec::from_iter(arguments.iter().map(String::as_str)))
        .set_variable(
            "HTTP_PROXY",
            &format!("http://{}", closed_port.get_address()),
        )
        .set_variable("NO_PROXY", "")
        .set_variable("no_proxy", "");
    let response = upload_object(&cluster.start_cluster().await).await;
    assert_eq!(
        response.status, 204,
        "the store was not reached: {response:?}"
    );
}
