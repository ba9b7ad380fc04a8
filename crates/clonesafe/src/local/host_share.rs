//! The division of one machine among many nodes, each of which would size itself for all of it.

use std::ffi::OsString;
use std::num::NonZero;

use clonesafe_transport::Role;

/// Up to this many hosts keep their defaults. More divide what this many would have.
const MAX_FULL_HOST_COUNT: usize = 8;
/// A quarter of a host's default for one image, because the hosts share the cores.
const SPARE_SLOTS_PER_CORE: usize = 4;

/// Returns the most runtime threads for each of `node_count` nodes. Each new task wakes an idle thread,
/// so surplus ones take CPU time from the other nodes. See journal/decisions/burst-bottlenecks.md.
pub fn divide_threads(role: Role, node_count: usize) -> usize {
    match role {
        Role::Host => 12_usize.div_ceil(node_count),
        Role::Gateway => 8_usize.div_ceil(node_count),
        Role::Lease | Role::Ledger => 2,
    }
}

pub struct HostShare {
    pub spare_slot_count: NonZero<usize>,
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
        })
    }

    /// Returns the environment variables of a host, except those that the user has set.
    pub fn list_variables() -> impl Iterator<Item = (&'static str, OsString)> {
        let variables = [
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
            Some(share.spare_slot_count.get())
        };
        assert_eq!([8, 16, 1000].map(get_counts), [None, Some(64), Some(2)]);
        let thread_counts = [1, 4, 1000].map(|count| divide_threads(Role::Host, count));
        assert_eq!(thread_counts, [12, 3, 1]);
    }
}
