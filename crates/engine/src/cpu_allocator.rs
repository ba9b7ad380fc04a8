//! Chooses the CPUs on which a function initializes, and on which a worker is restored and serves
//! its first request.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use clonesafe_sandbox::{bind_to_cpus, is_cpu_affinity_enabled, list_process_cpus, unbind_guest};
use rustix::process::Pid;

/// Each CPU, with a reference for each process that is bound to it.
pub(crate) struct CpuAllocator {
    cpus: Vec<Arc<usize>>,
    /// Rotates the choice among equally loaded CPUs, so that no busy CPU delays every restore.
    next_index: AtomicUsize,
}

/// Counts toward the load of its CPUs until it is dropped.
pub(crate) struct CpuClaim(Vec<Arc<usize>>);

impl CpuClaim {
    pub(crate) fn list_cpus(&self) -> Vec<usize> {
        self.0.iter().map(|cpu| **cpu).collect()
    }

    /// Lets the worker of the launcher with `launcher_pid` run on all CPUs.
    pub(crate) fn unbind_worker(self, launcher_pid: u32) {
        unbind_guest(launcher_pid, &self.list_cpus());
    }
}

impl CpuAllocator {
    pub(crate) fn new() -> Self {
        Self {
            cpus: list_process_cpus().into_iter().map(Arc::new).collect(),
            // The hosts of one machine start at different CPUs.
            next_index: AtomicUsize::new(std::process::id() as usize),
        }
    }

    /// Binds the launcher with `pid`, and so its next worker, to as many CPUs as `cpu_millicores`
    /// can keep busy. Does nothing unless affinity is enabled.
    pub(crate) fn bind_launcher(&self, pid: u32, cpu_millicores: u32) -> Option<CpuClaim> {
        is_cpu_affinity_enabled().then(|| self.bind_process(pid, cpu_millicores))?
    }

    /// The same whether or not affinity is enabled.
    pub(crate) fn bind_process(&self, pid: u32, cpu_millicores: u32) -> Option<CpuClaim> {
        let claim = self.claim_cpus(cpu_millicores.div_ceil(1000) as usize)?;
        bind_to_cpus(Some(Pid::from_raw(pid.cast_signed())?), &claim.list_cpus());
        Some(claim)
    }

    /// Returns a CPU without claims, unless half of the CPUs have one. On a busier host, work on a
    /// second CPU would cost more in TLB shootdowns than it saves.
    pub(crate) fn find_spare_cpu(&self) -> Option<usize> {
        let list_free_cpus = || self.cpus.iter().filter(|cpu| Arc::strong_count(cpu) == 1);
        let free_count = list_free_cpus().count();
        let index = (self.next_index.load(Ordering::Relaxed)).checked_rem(free_count)?;
        let cpu = list_free_cpus().nth(index)?;
        (2 * free_count > self.cpus.len()).then_some(**cpu)
    }

    /// Claims the run of `cpu_count` adjacent CPUs that has the fewest claims.
    fn claim_cpus(&self, cpu_count: usize) -> Option<CpuClaim> {
        let total_count = self.cpus.len();
        let get_run = |start: usize| {
            (start..start + cpu_count.min(total_count)).map(|index| &self.cpus[index % total_count])
        };
        let first_start = self
            .next_index
            .fetch_add(1, Ordering::Relaxed)
            .checked_rem(total_count)?;
        let start = (first_start..first_start + total_count)
            .min_by_key(|start| get_run(*start).map(Arc::strong_count).sum::<usize>())?;
        Some(CpuClaim(get_run(start).cloned().collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cpus_with_the_fewest_claims_are_chosen() {
        let allocator = CpuAllocator {
            cpus: [4, 5, 9].map(Arc::new).into(),
            next_index: AtomicUsize::new(0),
        };
        let claim = |cpu_count| allocator.claim_cpus(cpu_count).unwrap();
        let mut claims = [Some(claim(1)), None, None];
        assert!(matches!(allocator.find_spare_cpu(), Some(5 | 9)));
        claims[1] = Some(claim(1));
        assert_eq!(allocator.find_spare_cpu(), None);
        claims[2] = Some(claim(1));
        assert!(
            claims
                .iter()
                .flatten()
                .flat_map(CpuClaim::list_cpus)
                .eq([4, 5, 9])
        );
        claims[1] = None;
        for _ in 0..3 {
            assert_eq!(claim(1).list_cpus(), [5]);
        }
        claims[2] = None;
        assert_eq!(claim(2).list_cpus(), [5, 9]);
        assert_eq!(claim(64).list_cpus().len(), 3);
    }
}
