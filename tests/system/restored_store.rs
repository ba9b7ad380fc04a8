//! Restores whose store is from another moment than their database.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::backups::{restore_to_printed_end, run_clonesafe};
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
    restore_to_printed_end(&cluster, "--data-dir data --live").await;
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
    restore_to_printed_end(&cluster, "--online --live").await;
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
async fn trial_erases_nothing_and_a_live_restore_erases_deleted_versions() {
    // Release 0.1.0 records no owner.
    for has_owner in [true, false] {
        let mut cluster = Cluster::start_default().await;
        deploy_function(&cluster, "app").await;
        let owner_path = wait_for_owner(&cluster).await;
        cluster.stop_nodes();
        fs::remove_file(&owner_path).unwrap();
        if has_owner {
            // The original has been stopped for decades.
            fs::write(
                owner_path,
                r#"{"restored_at_us": 0, "renewed_at_unix_ms": 0}"#,
            )
            .unwrap();
        }
        restore_to_printed_end(&cluster, "--data-dir data --trial").await;
        cluster.restart_nodes().await;
        assert!(
            !is_deletion_erased(&cluster).await,
            "a live object was erased"
        );

        restore_to_printed_end(&cluster, "--online --live").await;
        wait_until("the objects are erased", async || {
            list_objects(&cluster).is_empty()
        })
        .await;
    }
}

#[tokio::test]
async fn trial_does_not_inherit_the_claim_of_a_live_restore() {
    let cluster = Cluster::start_default().await;
    deploy_function(&cluster, "app").await;
    for arguments in ["--online --live", "--online --trial"] {
        restore_to_printed_end(&cluster, arguments).await;
    }
    assert!(
        !is_deletion_erased(&cluster).await,
        "an object of an earlier restore was erased"
    );
}

/// Returns the path of the record of the store's owner.
async fn wait_for_owner(cluster: &Cluster) -> PathBuf {
    let directory = cluster.get_data_directory().join("store/owners");
    let is_record = |entry: &fs::DirEntry| entry.file_name().len() == 64;
    let find_record = async || fs::read_dir(&directory).ok()?.flatten().find(is_record);
    wait_for_value("the store has an owner", find_record)
        .await
        .path()
}

/// Stops the cluster, runs `use_original` after a copy of its database, and starts it on that copy
/// without a restore, as on a snapshot of its disk.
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
    run_clonesafe(cluster, "accept-move data")
        .await
        .assert_success();
    cluster.restart_nodes().await;
}

#[tokio::test]
async fn snapshot_without_a_restore_erases_nothing_in_the_store_of_its_original() {
    let mut cluster = Cluster::start_default().await;
    deploy_function(&cluster, "app").await;
    let renew_ownership = async |cluster: &Cluster| {
        fs::remove_file(wait_for_owner(cluster).await).unwrap();
        wait_for_owner(cluster).await;
    };
    return_to_copy(&mut cluster, renew_ownership).await;
    assert!(
        !is_deletion_erased(&cluster).await,
        "a live object was erased"
    );
}
