//! `dlopen` in a worker returns the library that it names, whatever numbers the files have there.

use std::collections::HashMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};

use crate::harness::{Cluster, Signal, is_running, list_descendants, send_signal, wait_until};
use crate::memory_reset::require_memory_retention;

const BUILD: &str = "for fee in 100 250; do \
    echo \"int compute_fee(void) { return $fee; }\" | cc -shared -fPIC -x c - -o fee$fee.so; done";

const SOURCE: &str = r#"
import ctypes, os, shutil

PATHS = ["/var/task/fee100.so", "/tmp/kept.so", "/tmp/deleted.so"]
for path in PATHS[1:]:
    shutil.copy(PATHS[0], path)
libraries = [ctypes.CDLL(path) for path in PATHS]
deleted_status = os.stat(PATHS[2])
os.unlink(PATHS[2])

def handler(event, context):
    # A library's handle is the address of the loader's record.
    words = list((ctypes.c_uint64 * 140).from_address(libraries[2]._handle))
    aliases = [ctypes.CDLL("/." + path) for path in PATHS[:2]]
    page_status = os.stat("/dev/sysgenid")
    return {
        "slot_id": f"{page_status.st_dev} {page_status.st_atime_ns}",
        "fee": ctypes.CDLL("/var/task/fee250.so").compute_fee(),
        "loads_once": [alias._handle == library._handle for alias, library in zip(aliases, libraries)],
        "remembers_deleted_file": (deleted_status.st_dev, deleted_status.st_ino) in zip(words, words[1:]),
    }
"#;

/// Gives the inode of each library to the other one.
fn exchange_inodes(task_directory: &Path) {
    let paths = ["fee100.so", "fee250.so"].map(|name| task_directory.join(name));
    let contents = paths.each_ref().map(|path| fs::read(path).unwrap());
    let read_file_id = |path: &PathBuf| fs::metadata(path).map(|file| (file.dev(), file.ino()));
    let loaded_id = read_file_id(&paths[0]).unwrap();
    fs::rename(&paths[0], &paths[1]).unwrap();
    for (path, content) in paths.iter().zip(contents) {
        fs::write(path, content).unwrap();
    }
    assert_eq!(read_file_id(&paths[1]).unwrap(), loaded_id);
}

/// A host that loads an image again numbers its files in another order, and its tmpfs may get the
/// previous device number. Renumbering the files in the host's own cache forces both.
///
/// Returns the responses of one slot's first three workers.
async fn invoke_with_renumbered_files(faults: &[&str]) -> [Value; 3] {
    let builder = Cluster::create_builder().set_host_count(1);
    let cluster = builder.inject_faults(faults).start_cluster().await;
    let settings = format!(
        "build = ['sh', '-c', {BUILD:?}]\nmax_invocations_per_worker = 1\nclone_check.enabled = false"
    );
    let directory = cluster.write_python_function("fees", SOURCE, &settings);
    cluster.deploy_directory(directory, &[]).await;

    let host_pid = cluster.list_nodes("host")[0].pid;
    let mounts = fs::read_to_string(format!("/proc/{host_pid}/mounts")).unwrap();
    let mount = mounts
        .lines()
        .find_map(|line| line.strip_prefix("clonesafe "));
    let cache = format!(
        "/proc/{host_pid}/root{}",
        mount.unwrap().split(' ').next().unwrap()
    );
    exchange_inodes(&Path::new(&cache).join("image-0/root/var/task"));

    // Only a slot that is created afterwards maps the renumbered files.
    let launcher_pids = list_descendants(host_pid);
    for pid in &launcher_pids {
        send_signal(*pid, Signal::KILL);
    }
    wait_until("the slots have ended", async || {
        !launcher_pids.iter().any(|pid| is_running(*pid))
    })
    .await;
    let mut responses_by_slot = HashMap::<_, Vec<_>>::new();
    for index in 0..500 {
        let (client, request_id) = (cluster.get_client(), format!("request-{index}"));
        let response = client.invoke_until_acknowledged("fees", &request_id, "{}");
        let mut response = response.await.parse_json();
        let slot_id = response.as_object_mut().unwrap().remove("slot_id").unwrap();
        let responses = responses_by_slot.entry(slot_id.to_string()).or_default();
        responses.push(response);
        if let Some(responses) = responses.first_chunk() {
            return responses.clone();
        }
    }
    panic!("no slot had three workers");
}

#[tokio::test]
async fn dlopen_ignores_the_file_numbers_of_the_build() {
    let expected = json!({"fee": 250, "loads_once": [true, true], "remembers_deleted_file": false});
    for response in invoke_with_renumbered_files(&[]).await {
        assert_eq!(response, expected);
    }
}

#[tokio::test]
async fn dlopen_returns_another_library_if_only_the_launcher_stores_the_numbers() {
    if require_memory_retention() {
        let responses = invoke_with_renumbered_files(&["store_file_ids_once"]).await;
        assert_eq!(
            responses.map(|mut response| response["fee"].take()),
            [100; 3]
        );
    }
}

#[tokio::test]
async fn dlopen_returns_another_library_if_the_numbers_are_kept() {
    let [response, ..] = invoke_with_renumbered_files(&["keep_stored_values"]).await;
    assert_eq!(
        (&response["fee"], &response["remembers_deleted_file"]),
        (&json!(100), &json!(true))
    );
}
