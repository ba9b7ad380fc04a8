//! Named faults that remove a protection or crash a node, for negative controls and crash tests.
//!
//! Faults exist only in builds with the `fault-injection` feature. Such a build reads a
//! comma-separated list of fault names from `CLONESAFE_FAULTS` once.

/// Returns whether `CLONESAFE_FAULTS` lists `fault_name`.
#[cfg(feature = "fault-injection")]
pub fn is_injected(fault_name: &str) -> bool {
    static FAULT_NAMES: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("CLONESAFE_FAULTS").unwrap_or_default());
    FAULT_NAMES.split(',').any(|name| name == fault_name)
}

/// Returns `false`: this build has no faults, and the compiler removes the code behind them.
#[cfg(not(feature = "fault-injection"))]
#[inline(always)]
pub const fn is_injected(_fault_name: &str) -> bool {
    false
}
