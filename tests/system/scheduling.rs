//! The scheduler settings that keep workers from delaying the nodes: see `journal/runs/saturation.md`.

use std::fs;
use std::path::{Path, PathBuf};

use rustix::process::{Pid, getpriority_process, getsid};
use rustix::thread::sched_getaffinity;

use crate::harness::{Cluster, build_payment};
use crate::sandbox::list_host_cgroups;

const SCHED_OTHER: u64 = 0;
const SCHED_BATCH: u64 = 3;
/// In proc_pid_stat(5).
const POLICY_FIELD_NUMBER: usize = 41;

/// Returns the distinct scheduling policies of all threads of `pid`.
fn list_policies(pid: u32) -> Vec<u64> {
    let read_policy = |tid| {
        let stat = fs::read_to_string(format!("/proc/{pid}/task/{tid}/stat")).ok()?;
        clonesafe_sandbox::read_stat_field(&stat, POLICY_FIELD_NUMBER)
    };
    let tids = clonesafe_sandbox::list_threads(pid).into_iter();
    let mut policies: Vec<_> = tids.filter_map(read_policy).collect();
    policies.dedup();
    policies
}

async fn check_worker_policy(cpu_affinity: &str, arguments: &[&str], expected_policy: u64) {
    let builder = Cluster::create_builder().set_variable("CLONESAFE_CPU_AFFINITY", cpu_affinity);
    let cluster = builder.add_arguments(arguments).start_cluster().await;
    cluster.deploy_example(&[]).await;
    let client = cluster.get_client();
    let response = (client.invoke_until_acknowledged("tokenize", "first", build_payment())).await;
    let mut workers = cluster.list_workers().into_iter();
    let worker = workers.find(|worker| worker.generation == response.get_generation());
    let pids = [worker.unwrap().pid, cluster.get_node("host-0").pid];
    assert_eq!(pids.map(list_policies), [[expected_policy], [SCHED_OTHER]]);

    let [worker_nice, host_nice] =
        pids.map(|pid| getpriority_process(Pid::from_raw(pid.cast_signed())).unwrap());
    let expected_nice = match cluster.read_log("host-0").contains("uses_cgroups=true") {
        true => host_nice,
        false => (host_nice.max(0) + 10).min(19),
    };
    assert_eq!(worker_nice, expected_nice);
}

#[tokio::test]
async fn workers_have_sched_batch_with_cpu_affinity_and_a_nice_value_without_cgroups() {
    tokio::join!(
        check_worker_policy("on", &[], SCHED_BATCH),
        check_worker_policy("off", &["--no-cgroups"], SCHED_OTHER)
    );
}

/// Returns whether a thread of `pid` may run on only one CPU.
fn has_bound_thread(pid: u32) -> bool {
    let mut tids = clonesafe_sandbox::list_threads(pid).into_iter();
    tids.any(|tid| {
        sched_getaffinity(Pid::from_raw(tid.cast_signed())).is_ok_and(|mask| mask.count() == 1)
    })
}

#[tokio::test]
async fn each_node_leads_a_session_and_has_no_bound_thread() {
    let builder = Cluster::create_builder().set_variable("CLONESAFE_CPU_AFFINITY", "on");
    let cluster = builder.start_cluster().await;
    let has_one_cpu = clonesafe_sandbox::list_process_cpus().len() == 1;
    for name in ["gateway-0", "host-0", "lease-0", "ledger-0"] {
        let raw_pid = cluster.get_node(name).pid;
        let pid = Pid::from_raw(raw_pid.cast_signed());
        assert_eq!(getsid(pid).ok(), pid, "{name} shares its session");
        assert_eq!(has_bound_thread(raw_pid), has_one_cpu, "{name}");
    }
}

/// Returns the weight of the CPU cgroup at `path` in threads, or `None` for another controller's.
fn read_weight(path: &Path) -> Option<usize> {
    [("cpu.shares", 1024), ("cpu.weight", 100)]
        .into_iter()
        .find_map(|(name, thread_weight)| {
            let weight: usize = fs::read_to_string(path.join(name))
                .ok()?
                .trim()
                .parse()
                .ok()?;
            Some(weight / thread_weight)
        })
}

/// Returns the CPU cgroup of the workers with its weight, unless the host has no cgroups.
fn find_workers_cgroup(cluster: &Cluster) -> Option<(PathBuf, usize)> {
    let mut paths = list_host_cgroups(cluster.get_node("host-0").pid).into_iter();
    let cgroup = paths.find_map(|path| read_weight(&path).map(|weight| (path, weight)));
    let uses_cgroups = cluster.read_log("host-0").contains("uses_cgroups=true");
    assert_eq!(cgroup.is_some(), uses_cgroups);
    cgroup
}

/// A v1 CPU cgroup that holds the calling thread, and so the processes that it starts.
struct ThreadCgroup(PathBuf);

impl ThreadCgroup {
    fn enter_below(parent: &Path) -> Self {
        let path = parent.join(format!("clonesafe-test-{}", std::process::id()));
        fs::create_dir(&path).unwrap();
        fs::write(path.join("tasks"), "0").unwrap();
        Self(path)
    }
}

impl Drop for ThreadCgroup {
    fn drop(&mut self) {
        // Threads that the test started meanwhile are members too.
        let tids = fs::read_to_string(self.0.join("tasks")).unwrap_or_default();
        for tid in tids.lines() {
            let _ = fs::write(self.0.with_file_name("tasks"), tid);
        }
        let _ = fs::remove_dir(&self.0);
    }
}

/// With fewer than eight cores, both expected weights are one thread.
#[tokio::test]
async fn workers_weigh_a_quarter_of_the_cores_or_as_much_as_an_autogroup() {
    let core_count = std::thread::available_parallelism().unwrap().get();
    let quarter_weight = (core_count / 4).max(1);
    let cluster = Cluster::start_default().await;
    let Some((path, weight)) = find_workers_cgroup(&cluster) else {
        return clonesafe_test_support::report_skipped_check("cgroups");
    };
    let own_cgroup = path.parent().unwrap();
    let is_root_cgroup =
        own_cgroup.join("release_agent").exists() || read_weight(own_cgroup).is_none();
    let setting = fs::read_to_string("/proc/sys/kernel/sched_autogroup_enabled");
    let is_autogrouped = is_root_cgroup && setting.is_ok_and(|text| text.trim() == "1");
    assert_eq!(weight, if is_autogrouped { 1 } else { quarter_weight });

    let read_new_weight = async |fault_names: &[&str]| {
        let cluster = Cluster::start_with_faults(fault_names).await;
        let cgroup = find_workers_cgroup(&cluster);
        cgroup.unwrap().1
    };
    assert_eq!(read_new_weight(&["ignore_autogroup"]).await, quarter_weight);
    assert_eq!(
        read_new_weight(&["ignore_autogroup", "skip_worker_weight"]).await,
        1
    );
    if own_cgroup.join("tasks").exists() {
        let cgroup = ThreadCgroup::enter_below(own_cgroup);
        let cluster = Cluster::start_default().await;
        let name = format!("clonesafe-workers-{}", cluster.get_node("host-0").pid);
        assert_eq!(read_weight(&cgroup.0.join(name)), Some(quarter_weight));
    }
}
