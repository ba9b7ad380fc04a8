//! Finds and signals the processes of a cluster.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Child;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};

const STOP_TIMEOUT: Duration = Duration::from_secs(30);
const GENERATION_OFFSET: u64 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Worker {
    pub pid: u32,
    pub generation: u64,
}

/// Returns whether the process existed. After SIGSTOP it waits until the process has stopped: all
/// threads run on until the one that received the signal has been scheduled.
pub fn send_signal(pid: u32, signal: Signal) -> bool {
    let is_sent = kill_process(Pid::from_raw(pid.cast_signed()).unwrap(), signal).is_ok();
    let deadline = Instant::now() + STOP_TIMEOUT;
    while is_sent && signal == Signal::STOP && !is_stopped(pid) {
        assert!(Instant::now() < deadline, "process {pid} does not stop");
        std::thread::sleep(Duration::from_millis(1));
    }
    is_sent
}

/// Returns whether `pid` exists and is not a zombie. A stopped process counts as running.
pub fn is_running(pid: u32) -> bool {
    let status = fs::read_to_string(format!("/proc/{pid}/status"));
    status.is_ok_and(|status| !status.contains("State:\tZ"))
}

/// PIDs with their start times. Concurrent tests reuse a PID within seconds, also for a thread.
pub struct ProcessSet(Vec<(u32, u64)>);

impl ProcessSet {
    pub fn from_pids<'a>(pids: impl IntoIterator<Item = &'a u32>) -> Self {
        let add_start_time = |pid: &u32| Some((*pid, read_start_time(*pid)?));
        Self(pids.into_iter().filter_map(add_start_time).collect())
    }

    pub async fn wait_for_exits(&self) {
        let has_exited = |&(pid, start_time): &(u32, u64)| {
            read_start_time(pid) != Some(start_time) || !is_running(pid)
        };
        super::wait_until("all processes have exited", async || {
            self.0.iter().all(has_exited)
        })
        .await;
    }
}

pub(super) fn read_start_time(pid: u32) -> Option<u64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let start_time = stat.rsplit_once(") ")?.1.split(' ').nth(19);
    Some(start_time.unwrap().parse().unwrap())
}

/// Returns the distinct states of the threads of `pid`, with the kernel functions in which they wait.
pub(super) fn describe_threads(pid: u32) -> String {
    let describe_thread = |task: fs::DirEntry| {
        let stat = fs::read_to_string(task.path().join("stat")).ok()?;
        let state = stat.rsplit_once(") ")?.1.chars().next()?;
        Some((state, fs::read_to_string(task.path().join("wchan")).ok()))
    };
    let tasks = fs::read_dir(format!("/proc/{pid}/task"));
    let states = tasks
        .into_iter()
        .flatten()
        .flatten()
        .filter_map(describe_thread);
    format!("{:?}", BTreeSet::from_iter(states))
}

/// Waits until `pid` has written the log lines that it has queued, unless it is stopped or gone.
pub(super) fn wait_for_log_writer(pid: u32) {
    let deadline = Instant::now() + STOP_TIMEOUT;
    let tasks = fs::read_dir(format!("/proc/{pid}/task"));
    for task in tasks.into_iter().flatten().flatten() {
        let is_writing = || {
            let stat = fs::read_to_string(task.path().join("stat")).unwrap_or_default();
            stat.contains("(log-writer) R") || stat.contains("(log-writer) D")
        };
        while is_writing() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

/// Returns whether no thread of `pid` can run.
fn is_stopped(pid: u32) -> bool {
    let tasks = fs::read_dir(format!("/proc/{pid}/task"));
    let mut statuses = (tasks.into_iter().flatten().flatten())
        .filter_map(|task| fs::read_to_string(task.path().join("status")).ok());
    statuses.all(|status| status.contains("State:\tT") || status.contains("State:\tZ"))
}

/// Returns the descendants of `pid`, parents before their children.
pub fn list_descendants(pid: u32) -> Vec<u32> {
    list_descendants_by_depth(pid).concat()
}

/// Returns the children of `pid`, then their children, and so on.
pub(super) fn list_descendants_by_depth(pid: u32) -> Vec<Vec<u32>> {
    let parent_pids: Vec<(u32, u32)> = fs::read_dir("/proc")
        .unwrap()
        .filter_map(|entry| {
            let pid = entry.ok()?.file_name().to_str()?.parse().ok()?;
            let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
            let fields = stat.rsplit_once(") ")?.1;
            Some((pid, fields.split(' ').nth(1)?.parse().ok()?))
        })
        .collect();
    let list_children = |parents: &Vec<u32>| {
        let pairs = parent_pids.iter().filter(|pair| parents.contains(&pair.1));
        let children: Vec<u32> = pairs.map(|pair| pair.0).collect();
        (!children.is_empty()).then_some(children)
    };
    std::iter::successors(list_children(&vec![pid]), list_children).collect()
}

/// Returns the started workers. A host's children are the slots' launchers, theirs are the init
/// processes, and theirs are the workers.
pub(super) fn list_workers(host_pid: u32) -> Vec<Worker> {
    let read_worker = |pid| {
        let page = File::open(format!("/proc/{pid}/root/dev/sysgenid")).ok()?;
        let mut bytes = [0; 8];
        page.read_exact_at(&mut bytes, GENERATION_OFFSET).ok()?;
        let generation = u64::from_le_bytes(bytes);
        (generation != 0).then_some(Worker { pid, generation })
    };
    let pids = list_descendants_by_depth(host_pid).into_iter().nth(2);
    pids.into_iter().flatten().filter_map(read_worker).collect()
}

/// Sends SIGTERM, and SIGKILL after a timeout. Returns whether `child` exited with code 0.
pub(super) fn stop_child(child: &mut Child) -> bool {
    let deadline = Instant::now() + STOP_TIMEOUT;
    if child.try_wait().unwrap().is_none() {
        send_signal(child.id(), Signal::TERM);
        send_signal(child.id(), Signal::CONT);
    }
    while child.try_wait().unwrap().is_none() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(5));
    }
    child.kill().unwrap();
    child.wait().unwrap().success()
}

/// Stopped processes, which continue when this is dropped.
pub struct Pause(Vec<u32>);

impl Pause {
    pub fn stop_process(pid: u32) -> Self {
        assert!(send_signal(pid, Signal::STOP));
        Self(vec![pid])
    }

    pub fn stop_process_tree(pid: u32) -> Self {
        let mut pause = Self::stop_process(pid);
        let descendants = list_descendants(pid).into_iter();
        pause
            .0
            .extend(descendants.filter(|&pid| send_signal(pid, Signal::STOP)));
        pause
    }
}

impl Drop for Pause {
    fn drop(&mut self) {
        for &pid in self.0.iter().rev() {
            send_signal(pid, Signal::CONT);
        }
    }
}
