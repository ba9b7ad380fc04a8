//! The stored image from which workers resume, intact and damaged.

use std::fs;
use std::path::{Path, PathBuf};

use clonesafe_image::{MAX_OBJECT_BYTES, ObjectId};
use serde_json::json;

use super::{create_python_root, evaluate_expression, write_function};
use crate::harness::{Cluster, run_command, wait_until};

/// Returns the file that holds the encrypted object with `content`.
async fn find_stored_object(cluster: &Cluster, content: &[u8]) -> PathBuf {
    let query = "SELECT store_name FROM clonesafe.image_objects WHERE object_id = $1";
    let database = cluster.connect_database().await;
    let row = database
        .query_one(query, &[&ObjectId::hash_content(content).to_string()])
        .await;
    cluster
        .get_data_directory()
        .join("store/objects")
        .join(row.unwrap().get::<_, &str>(0))
}

#[tokio::test]
async fn a_restarted_cluster_resumes_the_stored_image_without_its_sources() {
    let mut cluster = Cluster::start_default().await;
    let root = create_python_root(&cluster).await;
    let standard_library = fs::read_dir(root.join("var/lang/lib"))
        .unwrap()
        .next()
        .unwrap()
        .unwrap()
        .path();
    fs::write(
        standard_library.join("only_in_this_python.py"),
        "VALUE = 42",
    )
    .unwrap();
    let directory = write_function(&cluster, "");
    let mut command = cluster.create_client_command(&["deploy", directory.to_str().unwrap()]);
    command.env(
        "PATH",
        format!("{}/var/lang/bin:/usr/bin:/bin", root.display()),
    );
    command.env("XDG_CACHE_HOME", cluster.get_path().join("cache"));
    run_command(command).await.assert_success();
    let initialized_at = evaluate_expression(&cluster, "1", "INITIALIZED_AT").await;

    for path in [root, directory, cluster.get_path().join("cache")] {
        fs::remove_dir_all(path).unwrap();
    }
    cluster.restart_nodes().await;
    let expression = "[INITIALIZED_AT, __import__('only_in_this_python').VALUE, str(__import__('decimal').Decimal(1) / 4)]";
    assert_eq!(
        evaluate_expression(&cluster, "2", expression).await,
        json!([initialized_at, 42, "0.25"])
    );
}

/// Deploys a function with a file of one object, and returns that object's path in the store.
async fn deploy_with_data_file(cluster: &Cluster) -> PathBuf {
    let directory = write_function(cluster, "");
    let content = vec![b'a'; MAX_OBJECT_BYTES];
    fs::write(directory.join("data"), &content).unwrap();
    fs::write(directory.join("other"), vec![b'b'; MAX_OBJECT_BYTES]).unwrap();
    cluster.deploy_directory(&directory, &[]).await;
    find_stored_object(cluster, &content).await
}

const READ_DATA_FILE: &str = "open('data').read(1)";

fn flip_bit(path: &Path) {
    let mut content = fs::read(path).unwrap();
    content[1000] ^= 1;
    fs::write(path, content).unwrap();
}

/// Replaces `path` with another of the function's objects, which is validly encrypted.
async fn substitute_object(cluster: &Cluster, path: &Path) {
    let other_path = find_stored_object(cluster, &vec![b'b'; MAX_OBJECT_BYTES]).await;
    fs::copy(other_path, path).unwrap();
}

async fn assert_image_is_refused(cluster: &mut Cluster) {
    cluster.stop_nodes();
    let count_refusals = |cluster: &Cluster| {
        cluster
            .read_log("host-0")
            .matches("corrupt or truncated")
            .count()
    };
    let previous_count = count_refusals(cluster);
    cluster.restart_nodes().await;
    wait_until("the host refuses the image", async || {
        count_refusals(cluster) > previous_count
    })
    .await;
    let response = cluster
        .get_client()
        .invoke_function("test", "refused", json!(READ_DATA_FILE))
        .await;
    assert!(matches!(response.status, 429 | 503 | 504), "{response:?}");
    assert!(cluster.list_workers().is_empty());
}

#[tokio::test]
async fn a_corrupt_image_never_runs_and_an_upload_repairs_it() {
    let mut cluster = Cluster::start_default().await;
    let path = deploy_with_data_file(&cluster).await;
    flip_bit(&path);
    assert_image_is_refused(&mut cluster).await;
    substitute_object(&cluster, &path).await;
    assert_image_is_refused(&mut cluster).await;

    // Another function has the same file, so the original version is the one that recovers.
    cluster
        .deploy_directory(cluster.get_path().join("function"), &["--name", "other"])
        .await;
    assert_eq!(
        evaluate_expression(&cluster, "1", READ_DATA_FILE).await,
        "a"
    );
}

#[tokio::test]
async fn without_verification_a_corrupt_image_runs() {
    let mut cluster = Cluster::start_with_faults(&["skip_object_verification"]).await;
    substitute_object(&cluster, &deploy_with_data_file(&cluster).await).await;
    cluster.restart_nodes().await;
    assert_eq!(
        evaluate_expression(&cluster, "1", READ_DATA_FILE).await,
        "b"
    );
}

#[tokio::test]
async fn truncated_process_memory_never_runs_and_is_fetched_again_once_restored() {
    let mut cluster = Cluster::start_default().await;
    // The marker exists only in the process's memory.
    let options = ["--env", "INIT_CODE=MARKER = b'm' * (8 << 20)"];
    cluster
        .deploy_directory(write_function(&cluster, ""), &options)
        .await;
    let content = vec![b'm'; MAX_OBJECT_BYTES];
    let path = find_stored_object(&cluster, &content).await;
    let content = fs::read(&path).unwrap();

    fs::write(&path, &content[1..]).unwrap();
    assert_image_is_refused(&mut cluster).await;
    fs::write(&path, &content).unwrap();
    assert_eq!(
        evaluate_expression(&cluster, "1", "MARKER.count(b'm')").await,
        8 << 20
    );
}
