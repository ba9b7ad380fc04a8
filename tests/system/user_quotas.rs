//! A guest cannot take the kernel's quotas for one user from the others.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::process::Command;

use nix::mount::{MsFlags, mount};
use nix::sched::{CloneFlags, unshare};
use serde_json::{Value, json};

use crate::harness::{Cluster, ClusterBuilder, CommandOutput, Response, run_command, wait_until};

const FUNCTION_DIRECTORY: &str = "tests/functions/user-quotas";
/// The capacity of a pipe whose user has exhausted the quota.
const SMALL_PIPE_BYTES: usize = 8192;
/// More than the host has spare slots, whose pipes may be older than the exhaustion.
const RESUME_COUNT: usize = 12;
/// The user and group ID of `nobody`.
const UNPRIVILEGED_ID: u32 = 65_534;
/// Above the IDs that a root host gives to its slots.
const SUBORDINATE_RANGE: &str = "nobody:1895825408:65536\n";

/// Makes `newuidmap` fail in the processes that the calling thread starts from now on.
pub fn disable_subordinate_ids() {
    nix::sys::prctl::set_no_new_privs().unwrap();
}

/// Each worker of the neighbor is new, and has a pipe with `unread_length` bytes.
async fn try_deploy_neighbor(cluster: &Cluster, unread_length: usize) -> CommandOutput {
    let variable = format!("--env=UNREAD_LENGTH={unread_length}");
    let options = [
        "--name=neighbor",
        "--max-invocations-per-worker=1",
        &variable,
    ];
    cluster.try_deploy(FUNCTION_DIRECTORY, &options).await
}

async fn start_cluster(builder: ClusterBuilder, unread_length: usize) -> Cluster {
    let cluster = builder.start_cluster().await;
    let (_, output) = tokio::join!(
        cluster.deploy_directory(FUNCTION_DIRECTORY, &["--name=holder"]),
        try_deploy_neighbor(&cluster, unread_length)
    );
    output.assert_success();
    cluster
}

async fn try_action(cluster: &Cluster, name: &str, action: &str) -> Response {
    let request_id = fastrand::u64(..).to_string();
    cluster
        .get_client()
        .invoke_function(name, &request_id, json!(action))
        .await
}

async fn run_action(cluster: &Cluster, name: &str, action: &str) -> Value {
    let response = try_action(cluster, name, action).await;
    assert!(response.is_acknowledged(), "{action}: {response:?}");
    response.parse_json()
}

async fn check_user_per_slot(builder: ClusterBuilder) -> Cluster {
    // One worker must serve all of the holder's requests.
    let builder = builder.inject_faults(&["extend_ready_grace_period"]);
    let cluster = start_cluster(builder, 0).await;
    assert_eq!(
        run_action(&cluster, "neighbor", "is_tmp_file_owned").await,
        true
    );
    run_action(&cluster, "holder", "hold_descriptors_in_flight").await;
    run_action(&cluster, "holder", "hold_pipe_pages").await;
    assert_eq!(
        run_action(&cluster, "holder", "pass_descriptor").await,
        "ETOOMANYREFS"
    );
    assert_eq!(
        run_action(&cluster, "neighbor", "pass_descriptor").await,
        "allowed"
    );
    assert_eq!(
        run_action(&cluster, "holder", "measure_new_pipe").await,
        SMALL_PIPE_BYTES
    );
    assert_eq!(
        run_action(&cluster, "neighbor", "measure_new_pipe").await,
        65_536
    );
    cluster
}

async fn assert_holder_is_killed(cluster: &Cluster, action: &str, limit: &str) {
    // The worker can be killed before or after its response.
    let response = try_action(cluster, "holder", action).await;
    assert!(
        response.is_acknowledged() || [503, 504].contains(&response.status),
        "{response:?}"
    );
    wait_until(limit, async || cluster.read_log("host-0").contains(limit)).await;
}

async fn check_shared_user() {
    let cluster = start_cluster(
        Cluster::create_builder().drop_privileges(),
        SMALL_PIPE_BYTES,
    )
    .await;
    let output = try_deploy_neighbor(&cluster, SMALL_PIPE_BYTES + 1).await;
    output.assert_failure("more than 8192 unread bytes in a pipe");
    for (action, limit) in [
        ("hold_descriptors_in_flight", "32 unreceived descriptors"),
        ("hold_epoll_watches", "16384 epoll watches"),
    ] {
        assert_holder_is_killed(&cluster, action, limit).await;
    }
    assert_eq!(
        run_action(&cluster, "neighbor", "pass_descriptor").await,
        "allowed"
    );
    // `max_threads` plus 64. The launcher of a reused slot has a SIGCHLD pending.
    let signal_count = run_action(&cluster, "neighbor", "count_queued_signals").await;
    assert!(signal_count == 80 || signal_count == 79, "{signal_count}");

    run_action(&cluster, "holder", "hold_pipe_pages").await;
    assert_eq!(
        run_action(&cluster, "neighbor", "measure_new_pipe").await,
        SMALL_PIPE_BYTES
    );
    for _ in 0..RESUME_COUNT {
        assert_eq!(
            run_action(&cluster, "neighbor", "drain_pipe").await,
            SMALL_PIPE_BYTES
        );
    }
}

async fn check_negative_control() {
    let builder =
        Cluster::create_builder().inject_faults(&["share_user_quotas", "skip_pipe_bound"]);
    let cluster = start_cluster(builder.drop_privileges(), SMALL_PIPE_BYTES + 1).await;
    run_action(&cluster, "holder", "hold_descriptors_in_flight").await;
    // A function still initializes and resumes, although both launches pass descriptors too.
    (cluster.deploy_directory(FUNCTION_DIRECTORY, &["--name=late"])).await;
    assert_eq!(
        run_action(&cluster, "neighbor", "pass_descriptor").await,
        "ETOOMANYREFS"
    );
    assert_eq!(
        run_action(&cluster, "neighbor", "count_queued_signals").await,
        1000
    );

    run_action(&cluster, "holder", "hold_pipe_pages").await;
    cluster.allow_error("create the worker's open files");
    wait_until("a restore fails", async || {
        try_action(&cluster, "neighbor", "drain_pipe").await;
        cluster
            .read_log("host-0")
            .contains("create the worker's open files")
    })
    .await;
}

/// The two rootless clusters share their quotas, so they take turns.
#[tokio::test]
async fn holder_of_user_quotas_harms_only_itself() {
    let _lock = crate::harness::lock_descriptor_passing();
    disable_subordinate_ids();
    let check_root = async {
        if rustix::process::geteuid().is_root() {
            check_user_per_slot(Cluster::create_builder()).await;
        }
    };
    tokio::join!(check_root, async {
        check_shared_user().await;
        check_negative_control().await;
    });
}

/// Returns the check of the workers' users from a `doctor` that runs as `nobody` with `path`.
async fn run_doctor(cluster: &Cluster, path: &str) -> Value {
    let mut command = Command::new(cluster.get_path().join("clonesafe"));
    command.args(["doctor", "--json"]).env("PATH", path);
    command.uid(UNPRIVILEGED_ID).gid(UNPRIVILEGED_ID);
    let output = run_command(command).await.assert_success();
    let checks: Vec<Value> = serde_json::from_str(&output.stdout).unwrap();
    let mut checks = checks.into_iter();
    checks
        .find(|check| check["name"] == "worker users")
        .unwrap()
}

/// Only root can grant a range. It exists in a mount namespace of the test's thread.
#[tokio::test]
async fn rootless_host_with_subordinate_ids_has_a_user_for_each_slot() {
    if !rustix::process::geteuid().is_root() {
        return clonesafe_test_support::report_skipped_check("root");
    }
    let ranges = tempfile::NamedTempFile::new().unwrap();
    fs::write(&ranges, SUBORDINATE_RANGE).unwrap();
    fs::set_permissions(&ranges, fs::Permissions::from_mode(0o644)).unwrap();
    let absent = None::<&str>;
    unshare(CloneFlags::CLONE_NEWNS).unwrap();
    mount(
        absent,
        "/",
        absent,
        MsFlags::MS_REC | MsFlags::MS_SLAVE,
        absent,
    )
    .unwrap();
    mount(
        Some(ranges.path()),
        "/etc/subuid",
        absent,
        MsFlags::MS_BIND,
        absent,
    )
    .unwrap();

    let mut cluster = check_user_per_slot(Cluster::create_builder().drop_privileges()).await;
    // No cgroup counts their memory.
    assert_holder_is_killed(&cluster, "hold_epoll_watches", "16384 epoll watches").await;
    cluster.stop_nodes();
    for entry in walkdir::WalkDir::new(cluster.get_data_directory()) {
        let entry = entry.unwrap();
        assert_eq!(
            entry.metadata().unwrap().uid(),
            UNPRIVILEGED_ID,
            "{entry:?}"
        );
    }

    assert_eq!(run_doctor(&cluster, "/usr/bin").await["status"], "ok");
    for (range, path, cause, remedy) in [
        (
            SUBORDINATE_RANGE,
            "/absent",
            "newuidmap: not found",
            "install uidmap",
        ),
        ("", "/usr/bin", "nobody has no range", "--add-subuids"),
    ] {
        fs::write(&ranges, range).unwrap();
        let check = run_doctor(&cluster, path).await;
        assert_eq!(check["status"], "warning");
        assert!(check["detail"].to_string().contains(cause), "{check}");
        assert!(check["remedy"].to_string().contains(remedy), "{check}");
    }
}
