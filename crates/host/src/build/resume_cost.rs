//! The cost of one resume, which `deploy` prints.

use clonesafe_engine::WorkerCost;

/// Describes the median of each measure. Returns `None` without samples.
pub(super) fn describe_resume_cost(samples: &[WorkerCost]) -> Option<String> {
    let cpu_time = find_median(samples, |sample| sample.cpu_time)?;
    let fault_count = find_median(samples, |sample| sample.page_fault_count)?;
    let private_kib = find_median(samples, |sample| sample.private_bytes)? >> 10;
    Some(format!(
        "One resume with its first request costs {:.1} ms of CPU, {fault_count} page faults and \
         {private_kib} KiB of private memory",
        cpu_time.as_secs_f64() * 1000.0
    ))
}

fn find_median<T: Ord>(samples: &[WorkerCost], get_value: fn(&WorkerCost) -> T) -> Option<T> {
    let mut values = Vec::from_iter(samples.iter().map(get_value));
    values.sort_unstable();
    values.into_iter().nth(samples.len() / 2)
}
