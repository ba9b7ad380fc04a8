//! The memory that a host gives to images.

use std::collections::HashMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

const MIB: u64 = 1024 * 1024;
/// The default limit. A machine with 4 GiB holds one image of 2 GiB, and its workers.
const DEFAULT_LIMIT_PERCENT: u64 = 70;
/// The share of the memory for empty slots, which hold copies of their images' written pages.
const SPARE_SLOT_PERCENT: u64 = 10;
/// A load starts only if it leaves this much memory available, and stops at half of it.
const MIN_AVAILABLE_BYTES: u64 = 256 * MIB;
/// Memory is polled before allocations at this rate could use it up.
const MAX_ALLOCATION_BYTES_PER_MS: u64 = 8 * MIB;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub enum MemoryError {
    #[error(
        "the image needs {} MiB, but other images use {} MiB of the host's {} MiB \
         (--image-cache-mib)",
        needed_bytes.div_ceil(MIB), used_bytes / MIB, limit_bytes / MIB
    )]
    CacheFull {
        needed_bytes: u64,
        used_bytes: u64,
        limit_bytes: u64,
    },
    #[error("the host has too little available memory for an image of {} MiB", .0.div_ceil(MIB))]
    Unavailable(u64),
}

impl MemoryError {
    pub fn get_needed_bytes(&self) -> u64 {
        let (Self::CacheFull { needed_bytes, .. } | Self::Unavailable(needed_bytes)) = self;
        *needed_bytes
    }
}

#[derive(Default)]
struct Usage {
    reserved_bytes: u64,
    /// The part of `reserved_bytes` that the kernel may not have allocated yet.
    loading_bytes: u64,
    /// Has no entry for a function without a reservation.
    bytes_by_function: HashMap<String, u64>,
}

pub struct MemoryBudget {
    limit_bytes: u64,
    usage: Arc<Mutex<Usage>>,
}

/// One image's share of the budget, until it is dropped.
pub struct Reservation {
    usage: Arc<Mutex<Usage>>,
    function_name: String,
    byte_count: u64,
    loading_bytes: u64,
}

impl MemoryBudget {
    pub fn new(limit_mib: Option<u32>) -> Self {
        let default_bytes = read_memory().total_bytes / 100 * DEFAULT_LIMIT_PERCENT;
        Self {
            limit_bytes: limit_mib.map_or(default_bytes, |limit| u64::from(limit) * MIB),
            usage: Arc::default(),
        }
    }

    /// Returns whether an image of `byte_count` fits once `freed_bytes` have been released.
    pub fn has_room_after(&self, byte_count: u64, freed_bytes: u64) -> bool {
        let available_bytes = get_available_memory() + freed_bytes;
        self.usage.lock().reserved_bytes + byte_count <= self.limit_bytes + freed_bytes
            && byte_count + MIN_AVAILABLE_BYTES <= available_bytes
    }

    /// Returns the size of the function's images, including those that are being loaded or dropped.
    pub fn get_function_bytes(&self, function_name: &str) -> u64 {
        let usage = self.usage.lock();
        usage
            .bytes_by_function
            .get(function_name)
            .copied()
            .unwrap_or(0)
    }

    /// Accounts for an image that is about to be loaded.
    pub fn reserve_memory(
        &self,
        function_name: &str,
        byte_count: u64,
    ) -> Result<Reservation, MemoryError> {
        let mut reservation = self.adopt_memory(function_name, byte_count)?;
        let available_bytes = get_available_memory();
        let mut usage = self.usage.lock();
        usage.loading_bytes += byte_count;
        reservation.loading_bytes = byte_count;
        let has_room = usage.loading_bytes + MIN_AVAILABLE_BYTES <= available_bytes;
        drop(usage);
        has_room
            .then_some(reservation)
            .ok_or(MemoryError::Unavailable(byte_count))
    }

    /// Accounts for an image that is in memory already.
    pub fn adopt_memory(
        &self,
        function_name: &str,
        byte_count: u64,
    ) -> Result<Reservation, MemoryError> {
        let mut usage = self.usage.lock();
        if usage.reserved_bytes + byte_count > self.limit_bytes {
            return Err(MemoryError::CacheFull {
                needed_bytes: byte_count,
                used_bytes: usage.reserved_bytes,
                limit_bytes: self.limit_bytes,
            });
        }
        usage.reserved_bytes += byte_count;
        *usage
            .bytes_by_function
            .entry(function_name.to_owned())
            .or_default() += byte_count;
        Ok(Reservation {
            usage: Arc::clone(&self.usage),
            function_name: function_name.to_owned(),
            byte_count,
            loading_bytes: 0,
        })
    }
}

impl Reservation {
    pub fn get_size(&self) -> u64 {
        self.byte_count
    }

    pub fn finish_loading(&mut self) {
        self.usage.lock().loading_bytes -= std::mem::take(&mut self.loading_bytes);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.finish_loading();
        let mut usage = self.usage.lock();
        usage.reserved_bytes -= self.byte_count;
        usage.bytes_by_function.retain(|name, byte_count| {
            if *name == self.function_name {
                *byte_count -= self.byte_count;
            }
            *byte_count > 0
        });
    }
}

pub fn get_available_memory() -> u64 {
    read_memory().available_bytes
}

pub fn compute_spare_slot_memory() -> u64 {
    read_memory().total_bytes / 100 * SPARE_SLOT_PERCENT
}

/// Returns once so little memory is available that a load or a build must stop.
pub async fn wait_for_memory_shortage() {
    while let Some(spare_bytes) = get_available_memory().checked_sub(MIN_AVAILABLE_BYTES / 2) {
        let interval = Duration::from_millis(spare_bytes / MAX_ALLOCATION_BYTES_PER_MS);
        tokio::time::sleep(interval.clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
    }
}

struct Memory {
    total_bytes: u64,
    available_bytes: u64,
}

/// Where one version of cgroups has the memory controller's figures.
struct CgroupLayout {
    /// Empty for version 2.
    controller: &'static str,
    limit_file: &'static str,
    usage_file: &'static str,
    /// The lines of `memory.stat` that count the page cache of the group and its descendants.
    reclaimable_fields: [&'static str; 2],
}

const CGROUP_LAYOUTS: [CgroupLayout; 2] = [
    CgroupLayout {
        controller: "",
        limit_file: "memory.max",
        usage_file: "memory.current",
        reclaimable_fields: ["active_file ", "inactive_file "],
    },
    CgroupLayout {
        controller: "memory",
        limit_file: "memory.limit_in_bytes",
        usage_file: "memory.usage_in_bytes",
        reclaimable_fields: ["total_active_file ", "total_inactive_file "],
    },
];

fn read_memory() -> Memory {
    read_memory_below(Path::new("/"))
}

/// Returns the machine's memory, lowered to the limits of this process's cgroups.
fn read_memory_below(root: &Path) -> Memory {
    let read_file = |path: &Path| fs::read_to_string(root.join(path)).unwrap_or_default();
    let meminfo = read_file("proc/meminfo".as_ref());
    let get_bytes = |name| find_number(&meminfo, name).map_or(u64::MAX / 2, |kib| kib * 1024);
    let mut memory = Memory {
        total_bytes: get_bytes("MemTotal:"),
        available_bytes: get_bytes("MemAvailable:"),
    };
    let memberships = read_file("proc/self/cgroup".as_ref());
    for layout in CGROUP_LAYOUTS {
        let infix = format!(":{}:/", layout.controller);
        let own_group = memberships.lines().find_map(|line| line.split_once(&infix));
        let mount_point = Path::new("sys/fs/cgroup").join(layout.controller);
        for group in Path::new(own_group.unwrap_or_default().1).ancestors() {
            let read_setting = |name| read_file(&mount_point.join(group).join(name));
            let limit_bytes = find_number(&read_setting(layout.limit_file), "");
            let Some(limit_bytes) = limit_bytes.filter(|limit| *limit < u64::MAX / 4) else {
                continue;
            };
            let used_bytes = find_number(&read_setting(layout.usage_file), "").unwrap_or(0);
            let statistics = read_setting("memory.stat");
            let reclaimable_bytes: u64 = (layout.reclaimable_fields.iter())
                .filter_map(|name| find_number(&statistics, name))
                .sum();
            let available_bytes = (limit_bytes + reclaimable_bytes).saturating_sub(used_bytes);
            memory.total_bytes = memory.total_bytes.min(limit_bytes);
            memory.available_bytes = memory.available_bytes.min(available_bytes);
        }
    }
    memory
}

/// Returns the number after `prefix` on the first line that starts with it.
fn find_number(text: &str, prefix: &str) -> Option<u64> {
    let rest = text.lines().find_map(|line| line.strip_prefix(prefix))?;
    rest.split_whitespace().next()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_of_a_parent_cgroup_applies_under_version_1() {
        let root = tempfile::tempdir().unwrap();
        let parent = "sys/fs/cgroup/memory/hosts";
        for (path, text) in [
            ("proc/meminfo", "MemTotal: 9000 kB\nMemAvailable: 8000 kB"),
            ("proc/self/cgroup", "4:memory:/hosts/a\n0::/"),
            (
                &format!("{parent}/a/memory.limit_in_bytes"),
                "9223372036854771712",
            ),
            (&format!("{parent}/memory.limit_in_bytes"), "600"),
            (&format!("{parent}/memory.usage_in_bytes"), "500"),
            (
                &format!("{parent}/memory.stat"),
                "active_file 1\ntotal_active_file 30",
            ),
        ] {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        let memory = read_memory_below(root.path());
        assert_eq!((memory.total_bytes, memory.available_bytes), (600, 130));
    }

    #[test]
    fn a_reservation_needs_room_in_the_limit_and_in_the_machine() {
        let budget = MemoryBudget::new(Some(10));
        let reservation = budget.reserve_memory("f", 6 * MIB).unwrap();
        let result = budget.reserve_memory("f", 5 * MIB);
        assert!(matches!(result, Err(MemoryError::CacheFull { .. })));
        drop(reservation);
        assert!(budget.reserve_memory("f", 10 * MIB).is_ok());

        let result =
            MemoryBudget::new(Some(u32::MAX)).reserve_memory("f", read_memory().total_bytes);
        assert!(matches!(result, Err(MemoryError::Unavailable(_))));
    }
}
