//! A worker's isolation and limits.

use std::net::TcpListener;

use serde_json::{Value, json};

use crate::harness::{
    Cluster, Response, Signal, is_running, list_descendants, send_signal, wait_until,
};

const FUNCTION_DIRECTORY: &str = "tests/functions/sandbox";
const SINGLE_USE: [&str; 2] = ["--max-invocations-per-worker", "1"];

async fn invoke_sandbox(cluster: &Cluster, request_id: &str, payload: Value) -> Response {
    let client = cluster.get_client();
    client
        .invoke_until_acknowledged("sandbox", request_id, payload)
        .await
}

async fn create_session(cluster: &Cluster, request_id: &str) -> Value {
    let response = invoke_sandbox(cluster, request_id, json!({"action": "create_session"})).await;
    response.parse_json()
}

async fn try_escapes(cluster: &Cluster) -> Value {
    cluster.deploy_directory(FUNCTION_DIRECTORY, &[]).await;
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let payload = json!({
        "action": "check_isolation",
        "path": cluster.find_cluster_file(),
        "port": server.local_addr().unwrap().port(),
        "pid": cluster.get_node("host-0").pid,
    });
    invoke_sandbox(cluster, "isolation", payload)
        .await
        .parse_json()
}

#[tokio::test]
async fn worker_reaches_nothing_of_the_host() {
    let expected = json!({
        "host_file": "ENOENT",
        "host_file_from_parent": "ENOENT",
        "host_server": "ECONNREFUSED",
        "host_process": "ESRCH",
        "other_processes": "ESRCH",
        "write_root": "EROFS",
        "write_generation_page": "EROFS",
        "fill_tmp": "ENOSPC",
        "set_hostname": "EPERM",
        "user_namespace": "EPERM",
        "shared_memory_segment": "ENOSYS",
        "file_lease": "ENOSYS",
        "flow_label": "ENOSYS",
        "zero_copy": "ENOSYS",
        "huge_pages": "ENOSYS",
        "capabilities": [0, 0],
        "uid": 1000,
        "variables": [],
    });
    for builder in [
        Cluster::create_builder(),
        Cluster::create_builder().drop_privileges(),
    ] {
        let mut outcomes = try_escapes(&builder.start_cluster().await).await;
        // When the host is root, the files' owner and mode already forbid the write.
        for name in ["write_root", "write_generation_page"] {
            if outcomes[name] == "EACCES" {
                outcomes[name] = "EROFS".into();
            }
        }
        assert_eq!(outcomes, expected);
    }

    // Only a file's owner can take a lease, and guests own their files if they are the host's user.
    crate::user_quotas::disable_subordinate_ids();
    let control = Cluster::create_builder()
        .drop_privileges()
        .inject_faults(&["skip_seccomp"]);
    let outcomes = try_escapes(&control.start_cluster().await).await;
    for name in [
        "shared_memory_segment",
        "file_lease",
        "flow_label",
        "zero_copy",
    ] {
        assert_eq!(outcomes[name], "allowed", "{name}");
    }
    // A machine without reserved huge pages answers ENOMEM.
    assert_ne!(outcomes["huge_pages"], "ENOSYS");
}

/// Returns whether each of several workers found its slot clean.
async fn find_slots_clean(cluster: Cluster) -> bool {
    cluster
        .deploy_directory(FUNCTION_DIRECTORY, &SINGLE_USE)
        .await;
    let expected = json!({"files": [], "model": b'm', "port": "allowed"});
    for index in 0..40 {
        let response = invoke_sandbox(
            &cluster,
            &format!("{index}"),
            json!({"action": "leave_traces"}),
        )
        .await;
        if response.parse_json() != expected {
            return false;
        }
    }
    true
}

#[tokio::test]
async fn worker_finds_no_trace_of_its_predecessors() {
    assert!(find_slots_clean(Cluster::start_default().await).await);
    let control = Cluster::start_with_faults(&["keep_tmp"]).await;
    assert!(!find_slots_clean(control).await);
}

async fn check_limits(cluster: &Cluster) {
    cluster.deploy_directory(FUNCTION_DIRECTORY, &[]).await;
    cluster
        .deploy_directory(FUNCTION_DIRECTORY, &["--name", "bystander"])
        .await;
    // The model is twice the memory limit, which only private pages count towards.
    let read_model = async |request_id: &str| {
        let (client, payload) = (cluster.get_client(), json!({"action": "read_model"}));
        let response = client
            .invoke_until_acknowledged("bystander", request_id, payload)
            .await;
        assert_eq!(response.parse_json(), 128 << 20);
        response.get_generation()
    };
    let bystander_generation = read_model("before").await;
    for (resource, limit) in [
        ("heap", "its memory limit of 64 MiB"),
        ("image", "its memory limit of 64 MiB"),
        ("shared", "its memory limit of 64 MiB"),
        ("unmapped", "its memory limit of 64 MiB"),
        ("threads", "its limit of 16 threads"),
        ("processes", "its limit of 16 threads"),
    ] {
        let count_kills = || cluster.read_log("host-0").matches(limit).count();
        let earlier_count = count_kills();
        let payload = json!({"action": "exceed_limit", "resource": resource});
        let response = cluster
            .get_client()
            .invoke_function("sandbox", resource, payload)
            .await;
        assert!(
            [503, 504].contains(&response.status),
            "{resource}: {response:?}"
        );
        wait_until(&format!("{resource} exceeds {limit}"), async || {
            count_kills() > earlier_count
        })
        .await;
        read_model(resource).await;
    }
    let workers = cluster.list_workers();
    assert!(
        workers
            .iter()
            .any(|worker| worker.generation == bystander_generation)
    );
}

#[tokio::test]
async fn result_after_the_kill_of_a_child_for_memory_does_not_commit() {
    let source = "import os
def handler(event, context):
    if (pid := os.fork()) == 0:
        os._exit(len(b'x' * 2**28))
    return os.waitpid(pid, 0)[1]";
    let cluster = Cluster::start_default().await;
    if !cluster.read_log("host-0").contains("uses_cgroups=true") {
        return clonesafe_test_support::report_skipped_check("cgroups");
    }
    let settings = "memory_mib = 64\nclone_check.enabled = false";
    let directory = cluster.write_python_function("child", source, settings);
    cluster.deploy_directory(directory, &[]).await;
    let response = (cluster.get_client().invoke_function("child", "a", "{}")).await;
    assert!([429, 503, 504].contains(&response.status), "{response:?}");
}

#[tokio::test]
async fn worker_over_a_limit_is_killed_alone() {
    let cluster = Cluster::start_default().await;
    check_limits(&cluster).await;

    // Each of the two images has a cgroup above its slots, and so an equal share of the CPU.
    let mut directories = list_host_cgroups(cluster.get_node("host-0").pid);
    directories.retain(|path| path.join("cpu.shares").exists() || path.join("cpu.weight").exists());
    let uses_cgroups = cluster.read_log("host-0").contains("uses_cgroups=true");
    assert_eq!(!directories.is_empty(), uses_cgroups);
    assert_eq!(
        create_session(&cluster, "session").await == "allowed",
        uses_cgroups
    );
    let count_images = |directory| {
        let entries = std::fs::read_dir(directory).unwrap().flatten();
        entries
            .filter(|entry| entry.file_name().to_string_lossy().starts_with("image-"))
            .count()
    };
    // The kills may have ended every slot of one image, and with them its cgroup.
    wait_until("both images have a cgroup", async || {
        directories
            .iter()
            .all(|directory| count_images(directory) >= 2)
    })
    .await;
}

#[tokio::test]
async fn worker_over_a_limit_is_killed_alone_without_cgroups() {
    let builder = Cluster::create_builder().add_arguments(&["--no-cgroups"]);
    let mut cluster = builder.drop_privileges().start_cluster().await;
    check_limits(&cluster).await;

    // A poll counts each shared anonymous object as 4 MiB, so none may be larger.
    let payload = json!({"action": "map_large_shared_memory"});
    let outcomes = invoke_sandbox(&cluster, "bounded", payload.clone()).await;
    assert_eq!(outcomes.parse_json(), json!(["ENOSYS", "ENODEV", "0000"]));
    assert_eq!(create_session(&cluster, "denied").await, "ENOSYS");
    cluster.set_faults(&["skip_shared_memory_bound", "allow_new_sessions"]);
    cluster.restart_nodes().await;
    assert_eq!(create_session(&cluster, "allowed").await, "allowed");
    let outcomes = invoke_sandbox(&cluster, "control", payload).await;
    assert_eq!(outcomes.parse_json(), json!(["allowed", "allowed", "0000"]));
}

#[tokio::test]
async fn host_survives_its_descendants_and_they_die_with_it() {
    let cluster = Cluster::start_default().await;
    cluster.deploy_directory(FUNCTION_DIRECTORY, &[]).await;
    let host_pid = cluster.get_node("host-0").pid;
    let payload = json!({"action": "leave_traces"});
    invoke_sandbox(&cluster, "first", payload.clone()).await;
    let mut signalled_pids = Vec::new();
    for signal in [Signal::KILL, Signal::STOP] {
        for pid in list_descendants(host_pid) {
            send_signal(pid, signal);
            signalled_pids.push(pid);
        }
        invoke_sandbox(
            &cluster,
            &format!("after-{}", signal.as_raw()),
            payload.clone(),
        )
        .await;
        assert_eq!(cluster.get_node("host-0").pid, host_pid);
    }

    let descendants = list_descendants(host_pid);
    descendants
        .iter()
        .for_each(|pid| _ = send_signal(*pid, Signal::STOP));
    assert!(descendants.len() >= 3, "a launcher, a worker and its child");
    cluster.kill_node("host-0").await;
    wait_until("the host's descendants are gone", async || {
        !descendants
            .iter()
            .chain(&signalled_pids)
            .any(|pid| is_running(*pid))
    })
    .await;
}

/// Returns the cgroups that the host with `pid` created below this process's own.
pub fn list_host_cgroups(pid: u32) -> Vec<std::path::PathBuf> {
    let memberships = std::fs::read_to_string("/proc/self/cgroup").unwrap();
    let paths = memberships.lines().filter_map(|line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
        Some(format!("/sys/fs/cgroup/{controllers}{path}/clonesafe-workers-{pid}").into())
    });
    paths
        .filter(|path: &std::path::PathBuf| path.exists())
        .collect()
}

#[tokio::test]
async fn killed_and_stopped_hosts_leave_no_cgroups() {
    let mut cluster = Cluster::start_default().await;
    cluster.deploy_example(&[]).await;
    let killed_pid = cluster.get_node("host-0").pid;
    let uses_cgroups = cluster.read_log("host-0").contains("uses_cgroups=true");
    assert_eq!(!list_host_cgroups(killed_pid).is_empty(), uses_cgroups);
    cluster.kill_node("host-0").await;
    let client = cluster.get_client();
    let payment = crate::harness::build_payment();
    client
        .invoke_until_acknowledged("tokenize", "first", payment)
        .await;
    let stopped_pid = cluster.get_node("host-0").pid;
    cluster.stop_nodes();
    for pid in [killed_pid, stopped_pid] {
        assert_eq!(list_host_cgroups(pid), Vec::<std::path::PathBuf>::new());
    }
}
