//! Whatever a worker does to its address space, the next one in its slot starts with the image.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::{self, File};
use std::hash::{DefaultHasher, Hasher};
use std::os::unix::fs::FileExt;
use std::time::Duration;

use rustix::process::{Pid, PidfdFlags, pidfd_open, pidfd_send_signal};

use crate::harness::{
    Cluster, ProcessSet, Signal, find_repository_path, wait_for_value, wait_until,
};

/// The function's kinds of change. Each is made once completely, and once until a SIGKILL.
const KIND_COUNT: u64 = 8;
const MAX_ROUND_COUNT: usize = 20;
const PAGE_SIZE: usize = 4096;
/// The function's reservation and the launcher's program are longer, and otherwise empty.
const MAX_COMPARED_LENGTH: u64 = 24 << 20;
const GENERATION_PAGE_ADDRESS: u64 = 0x4a00_0000_1000;
const REGION_NAMES: [&str; 8] = [
    "other contents",
    "working set",
    "huge pages",
    "read-only pages",
    "inaccessible pages",
    "zero pages",
    "file pages",
    "wiped pages",
];
const GUEST_CHECK_NAMES: [&str; 3] = ["program break", "peak size", "unsealed launcher"];

#[derive(Clone)]
struct Snapshot {
    pid: u32,
    /// The inode of the slot's UTS namespace, and the PID of its launcher.
    slot_id: (String, u64),
    /// By page, because adjacent mappings with equal attributes may or may not be merged.
    mappings: BTreeMap<u64, String>,
    content_hashes: BTreeMap<u64, u64>,
    page_table_kib: u64,
    failed_checks: Vec<&'static str>,
}

fn read_status_number(pid: u64, name: &str) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix(name))?;
    line.split_whitespace().next()?.parse().ok()
}

impl Snapshot {
    /// Starts a worker that will derive its changes from `seed`.
    async fn start_worker(cluster: &Cluster, seed: u64) -> Self {
        wait_for_value("a worker outlives its request", async || {
            let (request_id, payload) = (fastrand::u64(..).to_string(), format!("[{seed}]"));
            let response = (cluster.get_client())
                .invoke_until_acknowledged("reset", &request_id, payload)
                .await;
            let find_worker = || {
                let mut workers = cluster.list_workers().into_iter();
                workers.find(|worker| worker.generation == response.get_generation())
            };
            let mut snapshot = Self::read_process(find_worker()?.pid)?;
            let results: [u8; 3] = serde_json::from_str(&response.body).unwrap();
            let checks = GUEST_CHECK_NAMES.into_iter().zip(results);
            (snapshot.failed_checks)
                .extend(checks.filter(|check| check.1 == 1).map(|check| check.0));
            // The reads of a worker that has exited meanwhile are incomplete.
            read_status_number(find_worker()?.pid.into(), "VmPTE:").map(|_| snapshot)
        })
        .await
    }

    fn read_process(pid: u32) -> Option<Self> {
        let launcher_pid = read_status_number(read_status_number(pid.into(), "PPid:")?, "PPid:")?;
        let namespace = fs::read_link(format!("/proc/{pid}/ns/uts")).ok()?;
        let mut snapshot = Self {
            pid,
            slot_id: (namespace.display().to_string(), launcher_pid),
            mappings: BTreeMap::new(),
            content_hashes: BTreeMap::new(),
            page_table_kib: read_status_number(pid.into(), "VmPTE:")?,
            failed_checks: Vec::new(),
        };
        let executable = File::open(format!("/proc/{pid}/root/var/task/bootstrap")).ok()?;
        if executable.try_lock().is_err() {
            snapshot.failed_checks.push("file lock");
        }
        let memory = File::open(format!("/proc/{pid}/mem")).ok()?;
        let smaps = fs::read_to_string(format!("/proc/{pid}/smaps")).ok()?;
        let is_header = |line: &&str| {
            line.split(' ')
                .next()
                .is_some_and(|word| word.contains('-'))
        };
        let flag_lines = smaps.lines().filter(|line| line.starts_with("VmFlags:"));
        for (header, flags) in smaps.lines().filter(is_header).zip(flag_lines) {
            snapshot.add_mapping(&memory, header, flags);
        }
        Some(snapshot)
    }

    fn add_mapping(&mut self, memory: &File, header: &str, flags: &str) {
        let fields = Vec::from_iter(header.split_whitespace());
        let parse_hex = |text| u64::from_str_radix(text, 16).unwrap();
        let [start, end] = <[_; 2]>::from(fields[0].split_once('-').unwrap()).map(parse_hex);
        let name = fields.get(5).copied().unwrap_or_default();
        // The function's stack is the only writable shared mapping.
        let is_constant = fields[1] != "rw-s" && start != GENERATION_PAGE_ADDRESS;
        let mut bytes = [0; PAGE_SIZE];
        for address in (start..start + (end - start).min(MAX_COMPARED_LENGTH)).step_by(PAGE_SIZE) {
            let source =
                (name.starts_with('/')).then(|| (name, parse_hex(fields[2]) + address - start));
            (self.mappings).insert(address, format!("{} {source:?} {flags}", fields[1]));
            if is_constant && memory.read_exact_at(&mut bytes, address).is_ok() {
                let mut hasher = DefaultHasher::new();
                hasher.write(&bytes);
                self.content_hashes.insert(address, hasher.finish());
            }
        }
    }

    /// Returns each kind of difference from `expected`, with an example.
    fn list_differences(&self, expected: &Self) -> BTreeMap<&'static str, String> {
        let failed_checks = self.failed_checks.iter().map(|name| (*name, String::new()));
        let mut differences = BTreeMap::from_iter(failed_checks);
        for address in self.mappings.keys().chain(expected.mappings.keys()) {
            let mappings = [self, expected].map(|snapshot| snapshot.mappings.get(address));
            let name = if mappings[0] != mappings[1] {
                "mappings"
            } else if self.content_hashes.get(address) != expected.content_hashes.get(address) {
                (REGION_NAMES.get((address >> 32) as usize)).unwrap_or(&REGION_NAMES[0])
            } else {
                continue;
            };
            (differences.entry(name)).or_insert_with(|| format!("{address:#x}: {mappings:?}"));
        }
        if self.page_table_kib > expected.page_table_kib + 2048 {
            differences.insert("page tables", self.page_table_kib.to_string());
        }
        differences
    }
}

async fn change_memory_and_exit(pid: u32, seed: u64) {
    let worker = ProcessSet::from_pids(&[pid]);
    // These calls fail only if the worker has exited.
    if let Ok(pidfd) = pidfd_open(
        Pid::from_raw(pid.cast_signed()).unwrap(),
        PidfdFlags::empty(),
    ) {
        let _ = pidfd_send_signal(&pidfd, Signal::USR1);
        if seed / KIND_COUNT % 2 == 1 {
            let delay = Duration::from_millis(fastrand::Rng::with_seed(seed).u64(..20));
            tokio::time::sleep(delay).await;
            let _ = pidfd_send_signal(&pidfd, Signal::KILL);
        }
    }
    worker.wait_for_exits().await;
}

/// Runs workers until those with the first `seed_count` seeds have each had a successor in their
/// slot. Returns how successors differed from the slot's first worker.
async fn find_differences(cluster: &Cluster, seed_count: u64) -> BTreeMap<&'static str, String> {
    let directory = cluster.create_directory("reset");
    let source = find_repository_path("tests/functions/memory-reset/main.c");
    let manifest = format!(
        "name = 'reset'\ncommand = ['./bootstrap']\nhedge = false\nmemory_mib = 512
        build = ['cc', '-O1', '-static', '-nostdlib', '-ffreestanding', '-fno-stack-protector', '-o', 'bootstrap', {source:?}]
        [[probes]]\npayload = '[0]'"
    );
    fs::write(directory.join("function.toml"), manifest).unwrap();
    cluster.deploy_directory(directory, &[]).await;

    let mut first_snapshots = HashMap::new();
    let (mut differences, mut last_seeds) = (BTreeMap::new(), HashMap::new());
    let mut unchecked_seeds = BTreeSet::from_iter(0..seed_count);
    for _ in 0..MAX_ROUND_COUNT {
        for seed in unchecked_seeds.clone() {
            let snapshot = Snapshot::start_worker(cluster, seed).await;
            let last_seed = last_seeds.insert(snapshot.slot_id.clone(), seed);
            unchecked_seeds.retain(|seed| Some(*seed) != last_seed);
            let expected = (first_snapshots.entry(snapshot.slot_id.clone()))
                .or_insert_with(|| snapshot.clone());
            for (name, example) in snapshot.list_differences(expected) {
                (differences.entry(name)).or_insert(format!("after seed {last_seed:?}: {example}"));
            }
            change_memory_and_exit(snapshot.pid, seed).await;
        }
        if unchecked_seeds.is_empty() {
            return differences;
        }
    }
    differences.insert(
        "no successor",
        format!("after the seeds {unchecked_seeds:?}"),
    );
    differences
}

/// Returns whether slots retain their address spaces, and reports a skipped check if not.
pub(crate) fn require_memory_retention() -> bool {
    let release = fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    let numbers = release.split(['.', '-']).take(2);
    let is_supported = numbers
        .map(|number| number.parse::<u32>().unwrap())
        .ge([6, 11]);
    if !is_supported {
        clonesafe_test_support::report_skipped_check("Linux 6.11");
    }
    is_supported
}

async fn check_workers_equal_the_image(cluster: &Cluster, is_retained: bool, seed_count: u64) {
    let mut differences = find_differences(cluster, seed_count).await;
    if !is_retained {
        assert!(
            differences.remove("unsealed launcher").is_some(),
            "the workers are no forks"
        );
    }
    // All slots share the executable, and another slot's reset may not have finished.
    differences.remove("file lock");
    assert_eq!(differences, [].into());
    wait_until("no file lock is left", async || {
        let snapshot = Snapshot::start_worker(cluster, 0).await;
        !snapshot.failed_checks.contains(&"file lock")
    })
    .await;
}

#[tokio::test]
async fn next_worker_equals_the_image() {
    let cluster = Cluster::start_default().await;
    check_workers_equal_the_image(&cluster, require_memory_retention(), 4 * KIND_COUNT).await;
}

#[tokio::test]
async fn next_worker_equals_the_image_without_root() {
    let cluster = Cluster::create_builder()
        .drop_privileges()
        .start_cluster()
        .await;
    check_workers_equal_the_image(&cluster, require_memory_retention(), 2 * KIND_COUNT).await;
}

#[tokio::test]
async fn next_worker_equals_the_image_with_forks() {
    let builder = Cluster::create_builder().set_variable("CLONESAFE_RETAIN_MEMORY", "off");
    check_workers_equal_the_image(&builder.start_cluster().await, false, KIND_COUNT).await;
}

#[tokio::test]
async fn every_change_reaches_the_next_worker_without_the_reset() {
    if require_memory_retention() {
        let cluster = Cluster::start_with_faults(&["skip_memory_reset", "skip_mseal"]).await;
        let mut differences = find_differences(&cluster, 3 * KIND_COUNT).await;
        // A restore fails if an earlier worker has unmapped memory that has `MADV_DONTFORK`.
        differences.remove("no successor");
        let names = [
            &REGION_NAMES[..],
            &GUEST_CHECK_NAMES,
            &["mappings", "page tables", "file lock"],
        ];
        assert_eq!(
            BTreeSet::from_iter(differences.into_keys()),
            BTreeSet::from_iter(names.concat())
        );
    }
}
