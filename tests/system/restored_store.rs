//! Restores whose store is from another moment than their database.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::harness::{Cluster, find_repository_path, run_command, wait_for_value, wait_until};

const MAX_TOMBSTONE_BYTES: u64 = 100;

async fn copy_path(source: &Path, target: &Path) {
    let mut command = Command::new("cp");
    command.arg("-aT").arg(source).arg(target);
    run_command(command).await.assert_success();
}

/// Returns the files of the store that are not tombstones.
fn list_objects(cluster: &Cluster) -> Vec<PathBuf> {
    let entries = fs::read_dir(cluster.get_data_directory().join("store/objects")).unwrap();
    let is_object = |path: &PathBuf| {
        path.metadata()
            .is_ok_and(|file| file.len() > MAX_TOMBSTONE_BYTES)
    };
    entries
        .map(|entry| entry.unwrap().path())
        .filter(is_object)
        .collect()
}

async fn deploy_function(cluster: &Cluster, name: &str) {
    let directory = find_repository_path("tests/functions/logging");
    cluster
        .deploy_directory(&directory, &[&format!("--name={name}")])
        .await;
}

async fn accept_restore(cluster: &Cluster) {
    let client = cluster.connect_database().await;
    client
        .batch_execute("CALL clonesafe.accept_restore()")
        .await
        .unwrap();
}

async fn count_published_versions(cluster: &Cluster) -> i64 {
    let query = "SELECT count(*) FROM clonesafe.function_versions WHERE state = 'published'";
    cluster.query_count(query).await
}

/// Deletes the function `app`, and returns whether the collector then erases any object.
async fn is_deletion_erased(cluster: &Cluster) -> bool {
    let object_count = list_objects(cluster).len();
    cluster
        .run_client(&["delete", "app"])
        .await
        .assert_success();
    let client = cluster.connect_database().await;
    // The collector has dealt with one claim when it makes the next.
    for _ in 0..2 {
        let statement = "UPDATE clonesafe.image_garbage SET erase_after = now() WHERE is_claimed";
        client.batch_execute(statement).await.unwrap();
        let query = "SELECT count(*) FROM clonesafe.image_garbage WHERE erase_after > now()";
        wait_until("the collector has seen the files", async || {
            cluster.query_count(query).await > 0 || list_objects(cluster).len() < object_count
        })
        .await;
    }
    list_objects(cluster).len() < object_count
}

#[tokio::test]
async fn deletion_during_a_backup_erases_objects_and_the_restore_revokes_their_version() {
    let mut cluster = Cluster::start_default().await;
    deploy_function(&cluster, "kept").await;
    deploy_function(&cluster, "deleted").await;
    cluster.stop_nodes();
    let (directory, backup) = (
        cluster.get_data_directory(),
        cluster.create_directory("backup"),
    );
    copy_path(&directory, &backup).await;
    cluster.restart_nodes().await;

    let query = "SELECT count(*) FROM clonesafe.image_references
        JOIN clonesafe.function_versions USING (version_id) WHERE function_name = 'kept'";
    let kept_count = usize::try_from(cluster.query_count(query).await).unwrap();
    let objects = list_objects(&cluster);
    cluster
        .run_client(&["delete", "deleted"])
        .await
        .assert_success();
    wait_until("the deleted version is erased", async || {
        list_objects(&cluster).len() == kept_count
    })
    .await;
    cluster.stop_nodes();

    // The copy reaches only one of that version's files after the deletion.
    let kept_objects = list_objects(&cluster);
    let erased_path = objects
        .iter()
        .find(|path| !kept_objects.contains(path))
        .unwrap();
    let relative_path = erased_path.strip_prefix(&directory).unwrap();
    fs::copy(erased_path, backup.join(relative_path)).unwrap();
    fs::remove_dir_all(&directory).unwrap();
    fs::rename(&backup, &directory).unwrap();
    // With this file, `up` accepts the restore as it does for a base backup.
    fs::write(directory.join("restore-pending"), "").unwrap();
    cluster.allow_error("is not in the image store");
    cluster.restart_nodes().await;
    let query = "SELECT count(*) FROM clonesafe.image_pins WHERE is_released";
    wait_until("the version is released", async || {
        cluster.query_count(query).await == 1
    })
    .await;
    let query = "SELECT count(*) FROM clonesafe.image_objects";
    let object_count = usize::try_from(cluster.query_count(query).await).unwrap();
    assert!(
        object_count > kept_count,
        "objects that a later version may have were collected"
    );
    let client = cluster.connect_database().await;
    let script = "SELECT clonesafe.lock_image_index();
        UPDATE clonesafe.image_objects SET expires_at = now() WHERE expires_at IS NOT NULL";
    client.batch_execute(script).await.unwrap();
    wait_until("the restored cluster has erased that version", async || {
        list_objects(&cluster).len() == kept_count
    })
    .await;
    assert_eq!(
        count_published_versions(&cluster).await,
        1,
        "the other version was revoked"
    );
    let output = cluster.run_client(&["status"]).await;
    assert!(
        output.stdout.contains("is revoked: deleted"),
        "no revocation is shown: {output:?}"
    );
}

#[tokio::test]
async fn store_that_is_older_than_the_restored_database_is_reported_until_it_is_complete() {
    let cluster = Cluster::start_default().await;
    deploy_function(&cluster, "app").await;
    let query = "SELECT store_name FROM clonesafe.image_objects LIMIT 1";
    let row = cluster
        .connect_database()
        .await
        .query_one(query, &[])
        .await
        .unwrap();
    let path = cluster
        .get_data_directory()
        .join("store/objects")
        .join(row.get::<_, &str>(0));
    let moved_path = cluster.get_path().join("moved");
    fs::rename(&path, &moved_path).unwrap();
    accept_restore(&cluster).await;
    let is_reported = async || {
        let output = cluster.run_client(&["status"]).await;
        output
            .stdout
            .contains("Functions whose images the store lacks: app")
    };
    wait_until("the status names the function", is_reported).await;
    fs::rename(moved_path, path).unwrap();
    wait_until("the problem ends", async || !is_reported().await).await;
    assert_eq!(
        count_published_versions(&cluster).await,
        1,
        "the version was revoked"
    );
}

#[tokio::test]
async fn restored_database_erases_nothing_in_the_store_of_a_released_cluster_until_it_claims_it() {
    let cluster = Cluster::start_default().await;
    deploy_function(&cluster, "app").await;
    accept_restore(&cluster).await;
    // Release 0.1.0 records no owner.
    fs::remove_dir_all(cluster.get_data_directory().join("store/owners")).unwrap();
    assert!(
        !is_deletion_erased(&cluster).await,
        "a live object was erased"
    );

    let client = cluster.connect_database().await;
    client
        .batch_execute("CALL clonesafe.claim_image_store()")
        .await
        .unwrap();
    wait_until("the objects are erased", async || {
        list_objects(&cluster).is_empty()
    })
    .await;
}

fn replace_store_with_link(cluster: &mut Cluster) {
    cluster.stop_nodes();
    let link_path = cluster.get_data_directory().join("store");
    let store_path = cluster.get_path().join("store");
    fs::rename(&link_path, &store_path).unwrap();
    std::os::unix::fs::symlink(store_path, link_path).unwrap();
}

#[tokio::test]
async fn up_claims_a_linked_store_only_if_the_operator_has() {
    let mut cluster = Cluster::start_default().await;
    replace_store_with_link(&mut cluster);
    let query = "SELECT count(*) FROM clonesafe.image_store, clonesafe.history
        WHERE claimed_restore_us = restored_at_us";
    let marker_path = cluster.get_data_directory().join("restore-pending");
    // The last start finds the claim of an earlier restore, which every later backup has.
    for (is_claimed_in_step_3, expected_count) in [(false, 0), (true, 1), (false, 0)] {
        fs::write(&marker_path, "").unwrap();
        if is_claimed_in_step_3 {
            accept_restore(&cluster).await;
            let client = cluster.connect_database().await;
            let statement = "CALL clonesafe.claim_image_store()";
            client.batch_execute(statement).await.unwrap();
        }
        cluster.restart_nodes().await;
        assert_eq!(
            cluster.query_count(query).await,
            expected_count,
            "the claim is wrong"
        );
    }
}

#[tokio::test]
async fn up_claims_its_own_store_after_the_restore_of_a_copy() {
    let mut cluster = Cluster::start_default().await;
    deploy_function(&cluster, "app").await;
    accept_restore(&cluster).await;
    cluster.restart_nodes().await;
    let query = "SELECT count(*) FROM clonesafe.image_store WHERE claimed_restore_us > 0";
    assert_eq!(
        cluster.query_count(query).await,
        1,
        "the store is not claimed"
    );

    replace_store_with_link(&mut cluster);
    cluster.restart_nodes().await;
    let claim_count = cluster.query_count(query).await;
    assert_eq!(claim_count, 0, "the claim covers a linked store");
}

/// Stops the cluster, runs `use_original` after a copy of its database, and starts it on that copy.
async fn return_to_copy(cluster: &mut Cluster, use_original: impl AsyncFnOnce(&Cluster)) {
    cluster.stop_nodes();
    let (directory, backup) = (
        cluster.get_data_directory(),
        cluster.create_directory("backup"),
    );
    let names = ["postgres", "state"];
    for name in names {
        copy_path(&directory.join(name), &backup.join(name)).await;
    }
    cluster.restart_nodes().await;
    use_original(cluster).await;
    cluster.stop_nodes();
    for name in names {
        fs::remove_dir_all(directory.join(name)).unwrap();
        fs::rename(backup.join(name), directory.join(name)).unwrap();
    }
    cluster.restart_nodes().await;
}

#[tokio::test]
async fn copy_without_accept_restore_erases_nothing_in_the_store_of_its_original() {
    let mut cluster = Cluster::start_default().await;
    deploy_function(&cluster, "app").await;
    let renew_ownership = async |cluster: &Cluster| {
        let directory = cluster.get_data_directory().join("store/owners");
        let is_record = |entry: &fs::DirEntry| entry.file_name().len() == 64;
        let find_record = async || fs::read_dir(&directory).ok()?.flatten().find(is_record);
        let record = wait_for_value("the store has an owner", find_record).await;
        fs::remove_file(record.path()).unwrap();
        wait_for_value("the original renews its ownership", find_record).await;
    };
    return_to_copy(&mut cluster, renew_ownership).await;
    assert!(
        !is_deletion_erased(&cluster).await,
        "a live object was erased"
    );
}

#[tokio::test]
async fn restored_database_erases_only_its_own_objects_before_its_claim() {
    let cluster = Cluster::start_default().await;
    deploy_function(&cluster, "app").await;
    let original_objects = BTreeSet::from_iter(list_objects(&cluster));
    accept_restore(&cluster).await;
    wait_until("the gateway has seen the restore", async || {
        cluster.read_log("gateway-0").contains("claim_image_store")
    })
    .await;
    deploy_function(&cluster, "app").await;
    assert!(
        list_objects(&cluster).len() > original_objects.len(),
        "the deploy has stored no object"
    );
    let output = cluster.run_client(&["delete", "app"]).await;
    output.assert_success();
    wait_until("exactly the original's objects remain", async || {
        BTreeSet::from_iter(list_objects(&cluster)) == original_objects
    })
    .await;

    // The restored database is the original of the next restore.
    deploy_function(&cluster, "app").await;
    accept_restore(&cluster).await;
    assert!(
        !is_deletion_erased(&cluster).await,
        "an object of an earlier restore was erased"
    );
}

#[tokio::test]
#[should_panic(expected = "an event ID was used again")]
async fn known_issue_copy_without_accept_restore_repeats_event_ids() {
    let mut cluster = Cluster::start_default().await;
    let append_event = async |cluster: &Cluster| {
        cluster.create_join_token().await;
        let query =
            "SELECT max(event_id) FROM clonesafe.events WHERE event->>'outcome' = 'requested'";
        cluster.query_count(query).await
    };
    let mut lost_id = 0;
    return_to_copy(&mut cluster, async |cluster| {
        lost_id = append_event(cluster).await
    })
    .await;
    assert!(
        append_event(&cluster).await > lost_id,
        "an event ID was used again"
    );
}

#[tokio::test]
#[should_panic(expected = "the deleted version was not erased")]
async fn known_issue_restored_database_erases_nothing_before_its_claim() {
    let cluster = Cluster::start_default().await;
    deploy_function(&cluster, "app").await;
    accept_restore(&cluster).await;
    assert!(
        is_deletion_erased(&cluster).await,
        "the deleted version was not erased"
    );
}

#[tokio::test]
#[should_panic(expected = "a version number was used again")]
async fn known_issue_copy_without_accept_restore_repeats_version_numbers() {
    let mut cluster = Cluster::start_default().await;
    let deploy_version = async |cluster: &Cluster| {
        deploy_function(cluster, "app").await;
        let query = "SELECT max(version_number)::bigint FROM clonesafe.function_versions";
        cluster.query_count(query).await
    };
    let mut lost_number = 0;
    return_to_copy(&mut cluster, async |cluster| {
        lost_number = deploy_version(cluster).await
    })
    .await;
    assert!(
        deploy_version(&cluster).await > lost_number,
        "a version number was used again"
    );
}

#[tokio::test]
#[should_panic(expected = "the copy writes to the original's archive")]
async fn known_issue_copy_of_a_stopped_directory_keeps_archiving() {
    let mut cluster = Cluster::start_default().await;
    let client = cluster.connect_database().await;
    for setting in ["archive_mode = on", "archive_command = 'true'"] {
        client
            .batch_execute(&format!("ALTER SYSTEM SET {setting}"))
            .await
            .unwrap();
    }
    return_to_copy(&mut cluster, async |_| {}).await;
    let query = "SELECT count(*) WHERE current_setting('archive_mode') <> 'off'";
    assert_eq!(
        cluster.query_count(query).await,
        0,
        "the copy writes to the original's archive"
    );
}
