//! The division of one machine among many hosts, each of which would size itself for all of it.

use std::ffi::OsString;
use std::num::NonZero;

use crate::runtime::MAX_THREAD_COUNT;

/// Up to this many hosts keep their defaults. More divide what this many would have.
const MAX_FULL_HOST_COUNT: usize = 8;
/// A quarter of a host's default for one image, because the hosts share the cores.
const SPARE_SLOTS_PER_CORE: usize = 4;

pub struct HostShare {
    pub spare_slot_count: NonZero<usize>,
    thread_count: usize,
}

impl HostShare {
    /// Returns `None` if the hosts are few enough for their defaults.
    pub fn divide_machine(core_count: usize, host_count: usize) -> Option<Self> {
        if host_count <= MAX_FULL_HOST_COUNT {
            return None;
        }
        let divide_count = |count: usize| (count * MAX_FULL_HOST_COUNT).div_ceil(host_count);
        Some(Self {
            spare_slot_count: NonZero::new(divide_count(core_count * SPARE_SLOTS_PER_CORE))?,
            thread_count: divide_count(core_count).min(MAX_THREAD_COUNT),
        })
    }

    /// Returns the environment variables of a host, except those that the user has set.
    pub fn list_variables(&self) -> impl Iterator<Item = (&'static str, OsString)> {
        let variables = [
            ("TOKIO_WORKER_THREADS", self.thread_count.to_string().into()),
            // A host chooses CPUs as if it had the machine to itself.
            ("CLONESAFE_CPU_AFFINITY", "off".into()),
            // With these two, an idle host has 7 MiB of private memory instead of 34.
            ("MIMALLOC_ALLOW_THP", "0".into()),
            ("MIMALLOC_PURGE_DELAY", "0".into()),
        ];
        (variables.into_iter()).filter(|(name, _)| std::env::var_os(name).is_none())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_hosts_divide_the_slots_and_threads_of_a_few() {
        let get_counts = |host_count| {
            let share = HostShare::divide_machine(32, host_count)?;
            Some((share.spare_slot_count.get(), share.thread_count))
        };
        assert_eq!(
            [8, 16, 1000].map(get_counts),
            [None, Some((64, 8)), Some((2, 1))]
        );
    }
}
