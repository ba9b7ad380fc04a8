//! Memory, CPU and task accounting for slots, with cgroup v1 or v2.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::fs::{FlockOperation, flock};
use rustix::process::{Pid, Signal, kill_process};

use crate::error::{Context, SystemError};
use crate::host::write_setting;
use crate::procfs::read_proc_field;
use crate::slot::Limits;

const MOUNT_POINT: &str = "/sys/fs/cgroup";
/// `cpu` must be last.
const CONTROLLERS: [&str; 3] = ["memory", "pids", "cpu"];
const NAME_PREFIX: &str = "clonesafe-workers-";
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(2);
/// A host holds its start locks for a few milliseconds, unless it is paused.
const START_LOCK_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_RETRY_COUNT: usize = 10;
const CPU_PERIOD_US: u64 = 100_000;
/// The workers together weigh as much as one thread for each so many cores. The nodes' threads go
/// first, and other busy processes cannot starve the workers as they would a single thread.
/// Beside an autogroup they keep the default of one thread, or they would outweigh the nodes.
const CORES_PER_THREAD_WEIGHT: usize = 4;
/// The launcher's copy of the image's small regions, and the kernel's memory for the slot.
const LAUNCHER_MEMORY_BYTES: u64 = 2 << 20;

/// One cgroup: a directory for each of [`CONTROLLERS`] under v1, or a single one under v2.
struct Directories(Vec<PathBuf>);

impl Directories {
    fn create_below(parents: &[PathBuf], name: &str) -> Result<Self, SystemError> {
        let mut created = Self(Vec::new());
        for path in parents.iter().map(|parent| parent.join(name)) {
            fs::create_dir(&path).with_context(|| format!("create {}", path.display()))?;
            created.0.push(path);
        }
        Ok(created)
    }

    fn is_v2(&self) -> bool {
        self.0.len() == 1
    }

    /// Gives the cgroup the weight of `thread_count` threads.
    fn set_cpu_weight(&self, thread_count: usize) -> Result<(), SystemError> {
        let (name, weight) = match self.is_v2() {
            true => ("cpu.weight", convert_to_v2_weight(thread_count)),
            false => ("cpu.shares", 1024 * thread_count),
        };
        write_setting(self.get_path(name), &weight.to_string())
    }

    fn get_path(&self, file_name: &str) -> PathBuf {
        let index = CONTROLLERS
            .iter()
            .position(|name| file_name.starts_with(name));
        self.0[index.filter(|_| !self.is_v2()).unwrap_or(0)].join(file_name)
    }
}

impl Drop for Directories {
    fn drop(&mut self) {
        self.0.iter().for_each(|path| remove_cgroup(path));
    }
}

/// cgroup v2 accepts up to 100 times the weight of a thread.
fn convert_to_v2_weight(thread_count: usize) -> usize {
    100 * thread_count.min(100)
}

/// Returns whether all threads of the host's session weigh as much as one. The kernel does that
/// in the CPU controller's root cgroup.
fn is_autogrouped(own_cpu_directory: &Path) -> bool {
    let setting = fs::read_to_string("/proc/sys/kernel/sched_autogroup_enabled");
    let is_v1_root = own_cpu_directory.join("release_agent").exists();
    let is_v2_root = own_cpu_directory.join("cgroup.controllers").exists()
        && !own_cpu_directory.join("cgroup.type").exists();
    setting.is_ok_and(|text| text.trim() == "1")
        && (is_v1_root || is_v2_root)
        && !clonesafe_faults::is_injected("ignore_autogroup")
}

/// Removes `path` and its descendants, except those that have processes.
fn remove_cgroup(path: &Path) {
    list_child_cgroups(path).for_each(|child| remove_cgroup(&child));
    let _ = fs::remove_dir(path);
}

fn list_child_cgroups(path: &Path) -> impl Iterator<Item = PathBuf> {
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    entries
        .filter(|entry| entry.file_type().is_ok_and(|file_type| file_type.is_dir()))
        .map(|entry| entry.path())
}

fn kill_members(path: &Path) {
    list_child_cgroups(path).for_each(|child| kill_members(&child));
    let members = fs::read_to_string(path.join("cgroup.procs")).unwrap_or_default();
    for pid in members
        .lines()
        .filter_map(|line| Pid::from_raw(line.parse().ok()?))
    {
        let _ = kill_process(pid, Signal::KILL);
    }
}

/// The parent of a host's slot cgroups, below the host's own cgroup.
pub(crate) struct CgroupParent {
    directories: Directories,
    /// By root filesystem. The kernel divides the CPU equally among these, so that a function's
    /// share does not grow with its number of workers.
    image_cgroups: Mutex<HashMap<PathBuf, Weak<Directories>>>,
    next_index: AtomicU64,
    /// Shows other hosts that the directories are in use.
    _locks: Vec<File>,
}

impl CgroupParent {
    pub(crate) fn create() -> Result<Self, SystemError> {
        let own_directories = find_own_directories()?;
        let _start_locks = lock_and_remove_abandoned_parents(&own_directories);
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        if let [own_directory] = &own_directories[..] {
            // A v2 cgroup with controllers for its children can hold no process itself.
            let process_ids = fs::read_to_string(own_directory.join("cgroup.procs"));
            if process_ids.is_ok_and(|ids| ids.trim() == std::process::id().to_string()) {
                let leaf = own_directory.join("clonesafe-host");
                fs::create_dir_all(&leaf).context("create the host's cgroup")?;
                write_setting(leaf.join("cgroup.procs"), "0")?;
                enable_controllers(own_directory)?;
                // The leaf's default is the weight of one thread, which is below the workers'.
                let weight = convert_to_v2_weight(core_count).to_string();
                write_setting(leaf.join("cpu.weight"), &weight)?;
            } else {
                enable_controllers(own_directory)?;
            }
        }
        let (directories, locks) = create_parent_directories(&own_directories)?;
        if directories.is_v2() {
            enable_controllers(&directories.0[0])?;
        }
        if !is_autogrouped(&own_directories[own_directories.len() - 1])
            && !clonesafe_faults::is_injected("skip_worker_weight")
        {
            directories.set_cpu_weight((core_count / CORES_PER_THREAD_WEIGHT).max(1))?;
        }
        Ok(Self {
            _locks: locks,
            directories,
            image_cgroups: Mutex::default(),
            next_index: AtomicU64::new(0),
        })
    }

    /// Kills every slot's processes and removes the cgroups. No slot can be created afterwards.
    pub(crate) fn remove_all(&self) {
        let (directories, deadline) = (&self.directories.0, Instant::now() + REMOVAL_TIMEOUT);
        while directories.iter().any(|path| path.exists()) && Instant::now() < deadline {
            kill_members(&directories[0]);
            directories.iter().for_each(|path| remove_cgroup(path));
            std::thread::sleep(Duration::from_millis(1));
        }
        // The slots of a killed predecessor may still have been exiting when this host started.
        let own_directories = directories.iter().filter_map(|path| path.parent());
        let own_directories: Vec<_> = own_directories.map(Path::to_owned).collect();
        lock_and_remove_abandoned_parents(&own_directories);
    }

    fn find_or_create_image_cgroup(&self, root: &Path) -> Result<Arc<Directories>, SystemError> {
        let mut cgroups = self.image_cgroups.lock();
        if let Some(directories) = cgroups.get(root).and_then(Weak::upgrade) {
            return Ok(directories);
        }
        let name = format!("image-{}", self.next_index.fetch_add(1, Ordering::Relaxed));
        let cpu_directory = &self.directories.0[self.directories.0.len() - 1..];
        let directories = Arc::new(Directories::create_below(cpu_directory, &name)?);
        if self.directories.is_v2() {
            enable_controllers(&directories.0[0])?;
        }
        cgroups.retain(|_, cgroup| cgroup.strong_count() > 0);
        cgroups.insert(root.to_owned(), Arc::downgrade(&directories));
        Ok(directories)
    }

    pub(crate) fn create_child(
        &self,
        root: &Path,
        limits: &Limits,
    ) -> Result<SlotCgroup, SystemError> {
        let parent = self.find_or_create_image_cgroup(root)?;
        let name = format!("slot-{}", self.next_index.fetch_add(1, Ordering::Relaxed));
        // Under v1, only the CPU controller has the image's level. Each level of the others is a
        // counter that every page table and task of every worker updates.
        let other_parents = &self.directories.0[..self.directories.0.len() - 1];
        let directories = Directories::create_below(&[other_parents, &parent.0].concat(), &name)?;
        let set = |name: &str, value: &str| write_setting(directories.get_path(name), value);
        let memory_bytes = (limits.memory_bytes + LAUNCHER_MEMORY_BYTES).to_string();
        let quota_us = (u64::from(limits.cpu_millicores) * CPU_PERIOD_US / 1000).max(1000);
        if directories.is_v2() {
            set("memory.max", &memory_bytes)?;
            set("cpu.max", &format!("{quota_us} {CPU_PERIOD_US}"))?;
            // The file is missing if the kernel does not account for swap.
            let _ = set("memory.swap.max", "0");
        } else {
            set("memory.limit_in_bytes", &memory_bytes)?;
            set("memory.swappiness", "0")?;
            // v1 refuses a quota above an ancestor's, which then is the limit.
            let _ = set("cpu.cfs_quota_us", &quota_us.to_string());
        }
        let events_path = directories.get_path(match directories.is_v2() {
            true => "memory.events",
            false => "memory.oom_control",
        });
        Ok(SlotCgroup {
            memory_events: File::open(events_path).context("open the cgroup's memory events")?,
            directories,
            _parent: parent,
        })
    }
}

fn lock_directory(path: &Path, operation: FlockOperation) -> Result<File, SystemError> {
    let lock = || -> io::Result<File> {
        let directory = File::open(path)?;
        flock(&directory, operation)?;
        Ok(directory)
    };
    lock().with_context(|| format!("lock {}", path.display()))
}

fn enable_controllers(directory: &Path) -> Result<(), SystemError> {
    let value = CONTROLLERS.map(|name| format!("+{name}")).join(" ");
    write_setting(directory.join("cgroup.subtree_control"), &value)
}

fn find_own_directories() -> Result<Vec<PathBuf>, SystemError> {
    let memberships = fs::read_to_string("/proc/self/cgroup").context("read /proc/self/cgroup")?;
    // Each line is ID:CONTROLLERS:PATH. The v2 line has no controllers.
    let find_directory = |controller: &str| {
        memberships.lines().find_map(|line| {
            let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
            let is_match = controllers.split(',').any(|name| name == controller);
            is_match.then(|| PathBuf::from(format!("{MOUNT_POINT}/{controller}{path}")))
        })
    };
    let v1_directories: Option<Vec<_>> = CONTROLLERS.into_iter().map(find_directory).collect();
    let directories = v1_directories.or_else(|| Some(vec![find_directory("")?]));
    directories
        .ok_or(io::ErrorKind::NotFound)
        .context("find the host's cgroup")
}

/// Removes what killed hosts left behind. Under v1, hosts can share the directory of one controller
/// and not that of another.
///
/// The returned locks serialize the start of hosts, so that none removes a parent before it is locked.
/// Without them it removes nothing.
fn lock_and_remove_abandoned_parents(own_directories: &[PathBuf]) -> Option<Vec<File>> {
    let deadline = Instant::now() + START_LOCK_TIMEOUT;
    let locks = loop {
        match lock_directories(own_directories, FlockOperation::NonBlockingLockExclusive) {
            Ok(locks) => break locks,
            Err(error)
                if error.cause.kind() == io::ErrorKind::WouldBlock && Instant::now() < deadline =>
            {
                std::thread::sleep(Duration::from_millis(5));
            }
            Err(_) => return None,
        }
    };
    for path in own_directories
        .iter()
        .flat_map(|path| list_child_cgroups(path))
    {
        let name = path.file_name().unwrap_or_default();
        if name.to_string_lossy().starts_with(NAME_PREFIX)
            // Held during the removal, so that a host that starts notices the loss.
            && let Ok(_lock) = lock_directory(&path, FlockOperation::NonBlockingLockExclusive)
        {
            remove_cgroup(&path);
        }
    }
    Some(locks)
}

/// Without the start locks, their holder can remove a directory that is not locked yet. A retry has
/// another name, because that holder may still be about to remove the previous one.
fn create_parent_directories(parents: &[PathBuf]) -> Result<(Directories, Vec<File>), SystemError> {
    let name = format!("{NAME_PREFIX}{}", std::process::id());
    (1..=MAX_RETRY_COUNT).fold(
        create_locked_directories(parents, &name),
        |result, index| {
            result.or_else(|_| create_locked_directories(parents, &format!("{name}-{index}")))
        },
    )
}

fn create_locked_directories(
    parents: &[PathBuf],
    name: &str,
) -> Result<(Directories, Vec<File>), SystemError> {
    let directories = Directories::create_below(parents, name)?;
    let locks = lock_directories(&directories.0, FlockOperation::LockExclusive)?;
    for path in &directories.0 {
        fs::metadata(path).with_context(|| format!("find {}", path.display()))?;
    }
    Ok((directories, locks))
}

fn lock_directories(
    paths: &[PathBuf],
    operation: FlockOperation,
) -> Result<Vec<File>, SystemError> {
    (paths.iter().map(|path| lock_directory(path, operation))).collect()
}

pub(crate) struct SlotCgroup {
    /// It is read after each worker. A lookup of its path would wait for every creation of a cgroup
    /// or a network namespace. See journal/decisions/burst-bottlenecks.md.
    memory_events: File,
    directories: Directories,
    /// Last, so that it is removed last.
    _parent: Arc<Directories>,
}

impl SlotCgroup {
    /// Opens the files to which a process writes "0" to join the cgroup.
    pub(crate) fn open_membership_files(&self) -> Result<Vec<File>, SystemError> {
        // A thread that moves itself through `tasks` takes no global lock, which saves an RCU
        // grace period.
        let name = if self.directories.is_v2() {
            "cgroup.procs"
        } else {
            "tasks"
        };
        let open = |directory: &PathBuf| File::options().write(true).open(directory.join(name));
        self.directories
            .0
            .iter()
            .map(open)
            .collect::<Result<_, _>>()
            .context("open the slot's cgroup")
    }

    pub(crate) fn read_task_count(&self) -> Option<u64> {
        fs::read_to_string(self.directories.get_path("pids.current"))
            .ok()?
            .trim()
            .parse()
            .ok()
    }

    pub(crate) fn has_killed_for_memory(&self) -> bool {
        let mut buffer = [0; 512];
        let length = self.memory_events.read_at(&mut buffer, 0).unwrap_or(0);
        let events = String::from_utf8_lossy(&buffer[..length]);
        read_proc_field(&events, "oom_kill ").is_some_and(|count| count != "0")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parent_that_is_being_removed_cannot_be_locked() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(format!("{NAME_PREFIX}1"));
        // They prolong the removal.
        (0..2000).for_each(|index| fs::create_dir_all(path.join(index.to_string())).unwrap());
        let first_child = list_child_cgroups(&path).next().unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| lock_and_remove_abandoned_parents(&[directory.path().to_owned()]));
            while first_child.exists() {
                std::thread::yield_now();
            }
            let _lock = lock_directory(&path, FlockOperation::LockExclusive);
            assert!(
                !path.exists(),
                "a host locked a parent that is being removed"
            );
        });
    }

    #[test]
    fn start_lock_of_a_paused_host_only_delays_the_cleanup() {
        let directory = tempfile::tempdir().unwrap();
        let own_directories = [directory.path().to_owned()];
        let abandoned_path = directory.path().join(format!("{NAME_PREFIX}1"));
        fs::create_dir(&abandoned_path).unwrap();
        let held_lock = lock_directory(directory.path(), FlockOperation::LockExclusive).unwrap();
        assert!(lock_and_remove_abandoned_parents(&own_directories).is_none());
        assert!(abandoned_path.exists());
        drop(held_lock);
        assert!(lock_and_remove_abandoned_parents(&own_directories).is_some());
        assert!(!abandoned_path.exists());
    }
}
