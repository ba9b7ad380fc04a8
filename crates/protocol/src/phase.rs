//! The phases of a request, which `Server-Timing`, metrics, traces and flow control share.

use std::time::Duration;

use crate::rpc::PhaseTiming;

/// Gateways exchange their histograms in this order, so a new phase goes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd)]
pub enum Phase {
    Queue,
    Restore,
    Lease,
    Hooks,
    /// Contains the phases above.
    Resume,
    Handler,
    Commit,
    /// The part of the total that is in no other phase.
    Gateway,
    Total,
}

impl Phase {
    pub const ALL: [Self; 9] = [
        Self::Queue,
        Self::Restore,
        Self::Lease,
        Self::Hooks,
        Self::Resume,
        Self::Handler,
        Self::Commit,
        Self::Gateway,
        Self::Total,
    ];

    pub const fn get_name(self) -> &'static str {
        match self {
            Self::Queue => "queue",
            Self::Restore => "restore",
            Self::Lease => "lease",
            Self::Hooks => "hooks",
            Self::Resume => "resume",
            Self::Handler => "handler",
            Self::Commit => "commit",
            Self::Gateway => "gateway",
            Self::Total => "total",
        }
    }

    pub fn is_cold_only(self) -> bool {
        matches!(
            self,
            Self::Restore | Self::Lease | Self::Hooks | Self::Resume
        )
    }
}

impl PhaseTiming {
    pub fn new(phase: Phase, duration: Duration) -> Self {
        Self {
            name: phase.get_name().to_owned(),
            duration_us: u32::try_from(duration.as_micros()).unwrap_or(u32::MAX),
        }
    }

    /// Returns `None` for a phase of a later release.
    pub fn get_phase(&self) -> Option<Phase> {
        Phase::ALL
            .into_iter()
            .find(|phase| phase.get_name() == self.name)
    }

    pub fn get_duration(&self) -> Duration {
        Duration::from_micros(self.duration_us.into())
    }
}

pub fn find_duration(timings: &[PhaseTiming], phase: Phase) -> Option<Duration> {
    let timing = timings
        .iter()
        .find(|timing| timing.name == phase.get_name());
    timing.map(PhaseTiming::get_duration)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_and_order_are_those_of_released_nodes() {
        let names = Phase::ALL.map(Phase::get_name).join(" ");
        assert_eq!(
            names,
            "queue restore lease hooks resume handler commit gateway total"
        );
        for (index, phase) in Phase::ALL.into_iter().enumerate() {
            assert_eq!(phase as usize, index);
            assert_eq!(
                PhaseTiming::new(phase, Duration::ZERO).get_phase(),
                Some(phase)
            );
        }
    }
}
