//! Whether a host can run an image, given what the process learned about the host that built it.

use clonesafe_faults::is_injected;

use crate::cpu::{CpuProfile, detect_cpu_profile};
use crate::format::{ProcessImage, VectorCapacity};
use crate::portable_host::{AT_RSEQ_ALIGN, AT_RSEQ_FEATURE_SIZE, get_reserved_components};

/// The components that need no reserved space: x87 and SSE, which every XSAVE area has, protection
/// keys, which user code does not save, and AMX, which the sandbox denies.
const EXEMPT_COMPONENTS: u64 = 0b11 | 1 << 9 | 0b11 << 17;
/// Every kernel accepts an rseq area of this length.
const ORIGINAL_RSEQ_LENGTH: u64 = 32;

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Incompatibility {
    #[error("this host's CPU lacks features that the image requires: {}", .0.join(", "))]
    MissingCpuFeatures(Vec<String>),
    #[error(
        "this host's CPU has more vector state (XSAVE components {0:#x}) than the image's C library \
         has reserved space for; deploy again, with a host that has `cpuid_fault` in /proc/cpuinfo"
    )]
    ExcessVectorState(u64),
    #[error(
        "thread {thread_name:?} of the image has a signal stack of {stack_bytes} bytes, and this \
         host's CPU needs {frame_bytes}; size it with sysconf(_SC_SIGSTKSZ)"
    )]
    SmallSignalStack {
        thread_name: String,
        stack_bytes: u64,
        frame_bytes: u64,
    },
    #[error("this host's kernel does not accept the image's rseq area of {0} bytes; deploy again")]
    RseqLength(u64),
}

/// What a kernel demands of an rseq area beyond the original length. Before Linux 6.3 both are 0,
/// and it accepts none.
#[derive(Clone, Copy, Default)]
struct RseqLimits {
    min_length: u64,
    alignment: u64,
}

impl RseqLimits {
    fn detect() -> Self {
        if is_injected("hide_extended_rseq") {
            return Self::default();
        }
        // SAFETY: getauxval only reads the process's auxiliary vector.
        let read_entry = |key| unsafe { libc::getauxval(key) };
        Self {
            min_length: read_entry(AT_RSEQ_FEATURE_SIZE),
            alignment: read_entry(AT_RSEQ_ALIGN),
        }
    }

    fn accepts_area(self, address: u64, length: u64) -> bool {
        length == ORIGINAL_RSEQ_LENGTH
            || (length >= self.min_length && address.checked_rem(self.alignment) == Some(0))
    }
}

impl VectorCapacity {
    pub(crate) fn for_builder(builder: &CpuProfile) -> Self {
        let reserved_components = match builder.has_cpuid_faulting {
            true => get_reserved_components(),
            false => 0,
        };
        Self {
            components: builder.vector_components | reserved_components,
            signal_frame_bytes: builder.signal_frame_bytes,
        }
    }
}

/// Fails if this host refuses the image whose [`crate::MANIFEST_FILE_NAME`] contains `manifest`.
pub fn check_manifest(manifest: &[u8]) -> Result<(), crate::CheckpointError> {
    Ok(check_this_host(&ProcessImage::decode_manifest(manifest)?)?)
}

pub(crate) fn check_this_host(image: &ProcessImage) -> Result<(), Incompatibility> {
    check_host(image, &detect_cpu_profile(), RseqLimits::detect())
}

fn check_host(
    image: &ProcessImage,
    host: &CpuProfile,
    rseq_limits: RseqLimits,
) -> Result<(), Incompatibility> {
    let capacity = image.vector_capacity;
    check_cpu(host, &image.cpu_features, capacity)?;
    let frame_bytes = host.signal_frame_bytes;
    for thread in &image.threads {
        // A thread without a signal stack has a size of 0.
        let [.., stack_bytes] = thread.signal_stack;
        if frame_bytes > capacity.signal_frame_bytes && (1..frame_bytes).contains(&stack_bytes) {
            return Err(Incompatibility::SmallSignalStack {
                thread_name: thread.name.clone(),
                stack_bytes,
                frame_bytes,
            });
        }
        // A shorter registration would not help: glibc registers each new thread with the length
        // that it has cached, and aborts if that fails.
        let [address, length, ..] = thread.rseq;
        if address != 0 && !rseq_limits.accepts_area(address, length) {
            return Err(Incompatibility::RseqLength(length));
        }
    }
    Ok(())
}

fn check_cpu(
    host: &CpuProfile,
    required_features: &[String],
    capacity: VectorCapacity,
) -> Result<(), Incompatibility> {
    let is_missing = |name: &&String| !host.features.contains(name);
    let missing_features = Vec::from_iter(required_features.iter().filter(is_missing).cloned());
    if !missing_features.is_empty() {
        return Err(Incompatibility::MissingCpuFeatures(missing_features));
    }
    match host.vector_components & !(capacity.components | EXEMPT_COMPONENTS) {
        0 => Ok(()),
        excess_components => Err(Incompatibility::ExcessVectorState(excess_components)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_profile(features: &str, vector_components: u64, frame_bytes: u64) -> CpuProfile {
        CpuProfile {
            features: features.split(' ').map(str::to_owned).collect(),
            vector_components,
            signal_frame_bytes: frame_bytes,
            has_cpuid_faulting: true,
        }
    }

    fn create_avx2_profile() -> CpuProfile {
        create_profile("avx avx2", 0x7, 1776)
    }

    fn create_avx_512_profile() -> CpuProfile {
        create_profile("avx avx2 avx512f", 0x2e7, 3632)
    }

    fn create_image(builder: &CpuProfile) -> ProcessImage {
        let json = include_str!("../testdata/manifest-version-2.json");
        ProcessImage {
            cpu_features: builder.features.clone(),
            vector_capacity: VectorCapacity::for_builder(builder),
            ..serde_json::from_str(json).unwrap()
        }
    }

    fn can_run_images_from(host: &CpuProfile, builder: &CpuProfile) -> bool {
        check_cpu(
            host,
            &builder.features,
            VectorCapacity::for_builder(builder),
        )
        .is_ok()
    }

    #[test]
    fn more_vector_state_needs_a_builder_that_reserved_it() {
        let (mut builder, mut host) = (create_avx2_profile(), create_avx_512_profile());
        assert!(can_run_images_from(&host, &builder));
        assert!(!can_run_images_from(&builder, &host));
        builder.has_cpuid_faulting = false;
        assert!(!can_run_images_from(&host, &builder));
        assert!(can_run_images_from(&builder, &builder));

        let unknown_component = 1 << 20;
        host.vector_components |= unknown_component;
        assert!(!can_run_images_from(&host, &create_avx_512_profile()));
    }

    #[test]
    fn amx_state_needs_no_reserved_space() {
        let amx_host = create_profile("avx avx2 avx512f", 0x6_02e7, 3760);
        let mut builder = create_avx_512_profile();
        builder.has_cpuid_faulting = false;
        assert!(can_run_images_from(&amx_host, &builder));
    }

    #[test]
    fn signal_stack_must_hold_a_frame_that_has_grown() {
        let is_accepted = |stack_bytes, host| {
            let mut image = create_image(&create_avx2_profile());
            image.threads[0].signal_stack = [4096, 0, stack_bytes];
            check_host(&image, &host, RseqLimits::default()).is_ok()
        };
        assert!(is_accepted(2048, create_avx2_profile()));
        assert!(!is_accepted(2048, create_avx_512_profile()));
        assert!(is_accepted(4096, create_avx_512_profile()));
    }

    #[test]
    fn extended_rseq_area_must_meet_the_limits_of_the_kernel() {
        // The area's address and length, then the kernel's minimum length and alignment.
        for (address, length, min_length, alignment, expected) in [
            (32, 32, 0, 0, true),
            (32, 32, 33, 64, true),
            (64, 33, 0, 0, false),
            (64, 33, 28, 32, true),
            (64, 33, 33, 64, true),
            (32, 33, 33, 64, false),
            (64, 33, 40, 64, false),
        ] {
            let limits = RseqLimits {
                min_length,
                alignment,
            };
            let is_accepted = limits.accepts_area(address, length);
            assert_eq!(is_accepted, expected, "{address} {length} {min_length}");
        }
    }
}
