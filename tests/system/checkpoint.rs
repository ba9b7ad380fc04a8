//! What a checkpoint refuses, and what a failed one leaves behind.

use std::time::Duration;

use crate::harness::{Cluster, list_descendants, lock_descriptor_passing, wait_until};
use crate::restore::try_deploy;

#[tokio::test]
async fn state_that_cannot_be_restored_fails_the_deployment_by_name() {
    let _lock = lock_descriptor_passing();
    let cluster = Cluster::start_default().await;
    for (kind, expected_message) in [
        ("child", "a child process, \"sleeper\""),
        (
            "failed_child",
            "that has failed and has not been waited for",
        ),
        ("running_thread", "its thread \"spinner\" keeps running"),
        ("lock", "a lock on /var/task/unsupported.py"),
        ("posix_timer", "a POSIX timer"),
        ("pending_signal", "a pending signal, number 12"),
        ("fds_in_flight", "unreceived descriptors"),
        ("named_datagram", "connected to a name"),
        ("pidfd", "pidfd"),
    ] {
        let output = try_deploy(&cluster, "unsupported", &format!("KIND={kind}")).await;
        output.assert_failure(expected_message);
    }
}

#[tokio::test]
async fn image_over_its_size_bound_fails_the_deployment() {
    let mut cluster = Cluster::start_default().await;

    // An image stores the gaps between these pages, which cost the process no memory.
    let source = "import mmap\nmemory = mmap.mmap(-1, 128 << 20, flags=mmap.MAP_PRIVATE)\n\
                  memory.madvise(mmap.MADV_NOHUGEPAGE)\nmemory[::16384] = bytes(8192)\n\
                  def handler(event, context): pass";
    let settings = "init_memory_mib = 96\ntmp_mib = 4\nclone_check.enabled = false";
    let directory = cluster.write_python_function("sparse", source, settings);
    let output = cluster.try_deploy(&directory, &[]).await;
    output.assert_failure("an image of more than 100 MiB");

    cluster.set_faults(&["skip_image_size_bound"]);
    cluster.restart_nodes().await;
    cluster.deploy_directory(directory, &[]).await;
}

/// Returns the number of the host's threads that run a checkpoint.
fn count_checkpoint_threads(cluster: &Cluster) -> usize {
    let host_pid = cluster.get_node("host-0").pid;
    let read_name = |tid| std::fs::read_to_string(format!("/proc/{host_pid}/task/{tid}/comm"));
    let names = clonesafe_sandbox::list_threads(host_pid)
        .into_iter()
        .flat_map(read_name);
    names.filter(|name| name == "checkpoint\n").count()
}

/// The process has several threads, and is killed while the tracer waits for its leader.
#[tokio::test]
async fn killed_tracee_fails_its_deployment_and_leaves_nothing() {
    let check_cleanup = async {
        let cluster = Cluster::start_with_faults(&["kill_tracee"]).await;
        let output = try_deploy(&cluster, "threads_and_memory", "UNUSED=").await;
        output.assert_failure("the process exited during the checkpoint");
        wait_until("the tracer and the slot are gone", async || {
            count_checkpoint_threads(&cluster) == 0
                && list_descendants(cluster.get_node("host-0").pid).is_empty()
        })
        .await;
    };
    let check_control = async {
        let builder =
            Cluster::create_builder().inject_faults(&["kill_tracee", "wait_for_one_thread"]);
        let cluster = builder.start_cluster().await;
        let wait_for_hang = async {
            wait_until("the checkpoint starts", async || {
                count_checkpoint_threads(&cluster) == 1
            })
            .await;
            tokio::time::sleep(Duration::from_secs(2)).await;
        };
        tokio::select! {
            output = try_deploy(&cluster, "threads_and_memory", "UNUSED=") => panic!("{output:?}"),
            () = wait_for_hang => cluster.kill_node("host-0").await,
        };
    };
    tokio::join!(check_cleanup, check_control);
}
