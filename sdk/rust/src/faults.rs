//! Faults that remove one reseeding mechanism each, for negative controls.

/// Returns whether `CLONESAFE_FAULTS` lists `fault_name` or `skip_reseed`, which implies every
/// fault. Always `false` without the `fault-injection` feature.
pub(crate) fn is_injected(fault_name: &str) -> bool {
    cfg!(feature = "fault-injection")
        && std::env::var("CLONESAFE_FAULTS").is_ok_and(|names| {
            names
                .split(',')
                .any(|name| name == fault_name || name == "skip_reseed")
        })
}
