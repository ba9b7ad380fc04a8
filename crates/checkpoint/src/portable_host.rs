//! The description of the host that a function gets during its initialization.
//!
//! Libraries cache what CPUID and the auxiliary vector tell them, and the image carries that to
//! other hosts. These answers hold on all of them.

use clonesafe_faults::is_injected;

use crate::cpu::{EAX, EBX, ECX, EDX, read_cpuid};
use crate::vector_state::XSAVE_LEAF;

pub(crate) const AT_RSEQ_FEATURE_SIZE: u64 = 27;
pub(crate) const AT_RSEQ_ALIGN: u64 = 28;
const POWER_MANAGEMENT_LEAF: u32 = 0x8000_0007;
const INVARIANT_TSC_BIT: u32 = 1 << 8;

/// The number, size and offset of the XSAVE components that glibc may save when it binds a symbol or
/// allocates thread-local storage.
const RESERVED_COMPONENTS: [(u32, u32, u32); 9] = [
    (2, 256, 576),
    (3, 64, 960),
    (4, 64, 1024),
    (5, 64, 1088),
    (6, 512, 1152),
    (7, 1024, 1664),
    (17, 64, 2752),
    (18, 8192, 2816),
    (19, 128, 960),
];
const RESERVED_XSAVE_BYTES: u32 = 2816 + 8192;
/// A signal frame with every component but AMX tile data is smaller than this.
const RESERVED_SIGNAL_FRAME_BYTES: u64 = 4096;

/// Returns the mask of the components for which [`emulate_cpuid`] reports a size.
pub(crate) fn get_reserved_components() -> u64 {
    (RESERVED_COMPONENTS.iter()).fold(0, |mask, (number, ..)| mask | 1 << number)
}

/// Returns this processor's answer, but with the largest XSAVE area and without an invariant TSC.
/// Clock libraries then call `clock_gettime`, which the restore keeps right.
pub(crate) fn emulate_cpuid(leaf: u32, subleaf: u32) -> [u32; 4] {
    let mut result = read_cpuid(leaf, subleaf);
    let component = RESERVED_COMPONENTS.iter().find(|entry| entry.0 == subleaf);
    match (leaf, component) {
        _ if is_injected("keep_host_description") => {}
        (POWER_MANAGEMENT_LEAF, _) => result[EDX] &= !INVARIANT_TSC_BIT,
        (XSAVE_LEAF, _) if subleaf == 0 => {
            for register in [EBX, ECX] {
                result[register] = result[register].max(RESERVED_XSAVE_BYTES);
            }
        }
        (XSAVE_LEAF, Some(&(_, size, offset))) if result[EAX] == 0 => result = [size, offset, 0, 0],
        _ => {}
    }
    result
}

/// Returns the replacement of a key and value of the auxiliary vector. Without the rseq entries,
/// glibc registers the original area, which every kernel accepts and fills in.
pub(crate) fn rewrite_auxiliary_entry([key, value]: [u64; 2]) -> [u64; 2] {
    match key {
        _ if is_injected("keep_host_description") => [key, value],
        AT_RSEQ_FEATURE_SIZE | AT_RSEQ_ALIGN => [libc::AT_IGNORE, 0],
        libc::AT_MINSIGSTKSZ => [key, value.max(RESERVED_SIGNAL_FRAME_BYTES)],
        _ => [key, value],
    }
}
