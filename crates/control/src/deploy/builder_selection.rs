//! The choice of the host that builds an image.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use clonesafe_checkpoint::can_run_images_from;
use clonesafe_invoke::routing::{Host, HostKey, RoutingTable};
use clonesafe_protocol::rpc::{CpuProfile, PingRequest, PingResponse};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::POLL_INTERVAL;

const PING_TIMEOUT: Duration = Duration::from_secs(1);

/// The earlier attempts of one deployment.
#[derive(Default)]
pub(super) struct FailedBuilds {
    pub host_keys: Vec<HostKey>,
    pub is_memory_exhausted: bool,
}

#[derive(Clone, Default)]
struct Candidate {
    has_failed: bool,
    cpu_profile: Option<CpuProfile>,
    /// The binary logarithm of the available memory. A build needs several times its image.
    memory_class: Option<u32>,
    call_count: usize,
}

/// Returns those of `hosts` that are responsive and answer `request` in time, with their answers.
pub async fn ping_hosts(
    hosts: Vec<Arc<Host>>,
    request: PingRequest,
) -> Vec<(Arc<Host>, PingResponse)> {
    let ping_host = async |host: Arc<Host>| {
        let response = timeout(PING_TIMEOUT, host.create_client().ping(request)).await;
        Some((host, response.ok()?.ok()?.into_inner()))
    };
    let hosts = hosts.into_iter().filter(|host| host.is_responsive());
    let answers = join_all(hosts.map(ping_host)).await;
    answers.into_iter().flatten().collect()
}

/// Waits until a host answers a ping, and returns the best of those that do.
pub(super) async fn select_builder(routing: &RoutingTable, failures: &FailedBuilds) -> Arc<Host> {
    let request = PingRequest {
        requests_memory: true,
        requests_cpu_profile: true,
        ..PingRequest::default()
    };
    loop {
        routing.request_refresh().await;
        let mut answers = ping_hosts(routing.list_live_hosts(), request).await;
        let candidates = Vec::from_iter(answers.iter().map(|(host, response)| Candidate {
            has_failed: failures.host_keys.contains(&host.get_key()),
            cpu_profile: response.cpu_profile.clone(),
            memory_class: response.available_memory_bytes().checked_ilog2(),
            call_count: host.get_call_count(),
        }));
        if let Some(index) = find_best_index(&candidates, failures.is_memory_exhausted) {
            return answers.swap_remove(index).0;
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Prefers the host whose image the most hosts can run. Once a build has run out of memory, memory
/// comes first.
fn find_best_index(candidates: &[Candidate], is_memory_exhausted: bool) -> Option<usize> {
    let runner_counts = count_runners(candidates);
    (0..candidates.len()).min_by_key(|index| {
        let candidate = &candidates[*index];
        let profile = candidate.cpu_profile.as_ref();
        (
            candidate.has_failed,
            Reverse(candidate.memory_class.filter(|_| is_memory_exhausted)),
            Reverse(runner_counts[&profile]),
            Reverse(profile.map(|profile| profile.has_cpuid_faulting)),
            Reverse(candidate.memory_class),
            candidate.call_count,
        )
    })
}

/// Returns, for each distinct profile, how many candidates are known to run the images that it
/// builds. Hosts that report no profile count only for each other.
fn count_runners(candidates: &[Candidate]) -> HashMap<Option<&CpuProfile>, usize> {
    let mut host_counts = HashMap::<_, usize>::new();
    for candidate in candidates {
        *(host_counts.entry(candidate.cpu_profile.as_ref())).or_default() += 1;
    }
    let count_for_builder = |builder| {
        let runners = host_counts
            .iter()
            .filter(|(host, _)| match (**host, builder) {
                (Some(host), Some(builder)) => can_run_images_from(host, builder),
                (host, builder) => host == builder,
            });
        (builder, runners.map(|(_, count)| count).sum())
    };
    host_counts.keys().copied().map(count_for_builder).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Earlier candidates have more memory. An empty list of features stands for no profile.
    fn create_candidates(feature_lists: &[&str]) -> Vec<Candidate> {
        let create_candidate = |(features, memory_class): (&&str, u32)| Candidate {
            cpu_profile: (!features.is_empty()).then(|| CpuProfile {
                features: features.split(' ').map(str::to_owned).collect(),
                ..CpuProfile::default()
            }),
            memory_class: Some(memory_class),
            ..Candidate::default()
        };
        Vec::from_iter(
            feature_lists
                .iter()
                .zip((0..40).rev())
                .map(create_candidate),
        )
    }

    #[test]
    fn builder_is_the_host_whose_image_the_most_hosts_can_run() {
        for (feature_lists, expected_index) in [
            (&["avx2", "avx2"][..], 0),
            (&["avx2 gfni", "avx2 gfni", "avx2"], 2),
            (&["sse4a", "avx2 gfni rtm", "avx2 gfni"], 2),
            (&["avx2", "", ""], 1),
            (&["", "avx2"], 1),
        ] {
            let index = find_best_index(&create_candidates(feature_lists), false);
            assert_eq!(index, Some(expected_index), "{feature_lists:?}");
        }
    }

    #[test]
    fn build_moves_to_the_largest_host_only_after_a_lack_of_memory() {
        let mut candidates = create_candidates(&["avx2 gfni", "avx2", "avx2"]);
        candidates[1].has_failed = true;
        assert_eq!(find_best_index(&candidates, false), Some(2));
        assert_eq!(find_best_index(&candidates, true), Some(0));
    }
}
