//! What this host's processor offers to user code.

use std::arch::x86_64::{__cpuid_count, CpuidResult};

use clonesafe_faults::is_injected;

use crate::vector_state::{APX_COMPONENTS, AVX_512_COMPONENTS, AVX_COMPONENTS, XSAVE_LEAF};
use crate::vector_state::{compute_signal_frame_size, read_enabled_components};

type FeatureBits = &'static [(u32, &'static str)];

pub(crate) const EAX: usize = 0;
pub(crate) const EBX: usize = 1;
pub(crate) const ECX: usize = 2;
pub(crate) const EDX: usize = 3;
pub(crate) const ARCH_SET_CPUID: u64 = 0x1012;
const AVX10_LEAF: u32 = 0x24;

/// Instruction sets that libraries select once and remember: CPUID leaf, subleaf, register, and
/// bits with their names.
///
/// Absent are the bits on which a guest cannot depend: privileged features and mitigations, hints
/// about speed (`erms`, `fsrm`), instructions that other processors execute as no-ops (`hle`, `mpx`,
/// `cldemote`, `3dnowprefetch`, `ibt`), and features that need a system call which the sandbox
/// denies (AMX, shadow stacks, `uintr`, `enqcmd`).
#[rustfmt::skip]
const FEATURES: &[(u32, u32, usize, FeatureBits)] = &[
    (1, 0, ECX, &[
        (0, "pni"), (1, "pclmulqdq"), (9, "ssse3"), (12, "fma"), (13, "cx16"), (19, "sse4_1"),
        (20, "sse4_2"), (22, "movbe"), (23, "popcnt"), (25, "aes"), (26, "xsave"), (28, "avx"),
        (29, "f16c"), (30, "rdrand"),
    ]),
    (7, 0, EBX, &[
        (0, "fsgsbase"), (3, "bmi1"), (5, "avx2"), (8, "bmi2"), (11, "rtm"), (16, "avx512f"),
        (17, "avx512dq"), (18, "rdseed"), (19, "adx"), (21, "avx512ifma"), (23, "clflushopt"),
        (24, "clwb"), (26, "avx512pf"), (27, "avx512er"), (28, "avx512cd"), (29, "sha_ni"),
        (30, "avx512bw"), (31, "avx512vl"),
    ]),
    (7, 0, ECX, &[
        (1, "avx512vbmi"), (4, "ospke"), (5, "waitpkg"), (6, "avx512_vbmi2"), (8, "gfni"),
        (9, "vaes"), (10, "vpclmulqdq"), (11, "avx512_vnni"), (12, "avx512_bitalg"),
        (14, "avx512_vpopcntdq"), (22, "rdpid"), (27, "movdiri"), (28, "movdir64b"),
    ]),
    (7, 0, EDX, &[
        (2, "avx512_4vnniw"), (3, "avx512_4fmaps"), (8, "avx512_vp2intersect"), (14, "serialize"),
        (16, "tsxldtrk"), (23, "avx512_fp16"),
    ]),
    (7, 1, EAX, &[
        (0, "sha512"), (1, "sm3"), (2, "sm4"), (3, "rao_int"), (4, "avx_vnni"), (5, "avx512_bf16"),
        (7, "cmpccxadd"), (23, "avx_ifma"), (31, "movrs"),
    ]),
    (7, 1, EDX, &[
        (4, "avx_vnni_int8"), (5, "avx_ne_convert"), (10, "avx_vnni_int16"), (19, "avx10"),
        (21, "apx"),
    ]),
    (XSAVE_LEAF, 1, EAX, &[(0, "xsaveopt"), (1, "xsavec"), (2, "xgetbv1")]),
    (0x14, 0, EBX, &[(4, "ptwrite")]),
    (0x19, 0, EBX, &[(0, "aeskle"), (2, "wide_kl")]),
    (0x8000_0001, 0, ECX, &[
        (0, "lahf_lm"), (5, "abm"), (6, "sse4a"), (7, "misalignsse"), (11, "xop"), (16, "fma4"),
        (21, "tbm"), (29, "mwaitx"),
    ]),
    (0x8000_0001, 0, EDX, &[(27, "rdtscp"), (30, "3dnowext"), (31, "3dnow")]),
    (0x8000_0008, 0, EBX, &[(0, "clzero"), (4, "rdpru")]),
    (0x8000_0021, 0, EAX, &[(23, "avx512_bmm")]),
    (0xc000_0001, 0, EDX, &[
        (3, "rng_en"), (7, "ace_en"), (9, "ace2_en"), (11, "phe_en"), (13, "pmm_en"),
    ]),
];

/// These features are usable only if the kernel has enabled their XSAVE components.
const FEATURE_COMPONENTS: [(&str, u64); 3] = [
    ("avx", AVX_COMPONENTS),
    ("avx512f", AVX_512_COMPONENTS),
    ("apx", APX_COMPONENTS),
];

/// Returns the result's registers, at the indexes [`EAX`] to [`EDX`].
pub(crate) fn read_cpuid(leaf: u32, subleaf: u32) -> [u32; 4] {
    let CpuidResult { eax, ebx, ecx, edx } = __cpuid_count(leaf, subleaf);
    match (leaf, subleaf) {
        (XSAVE_LEAF, 0) if is_injected("hide_vector_state") => [0b11, 576, 576, 0],
        (XSAVE_LEAF, 2..) if is_injected("hide_vector_state") => [0; 4],
        _ => [eax, ebx, ecx, edx],
    }
}

/// Returns 0 for a `leaf` that the processor lacks. Intel's would answer with another leaf.
fn read_feature_register(leaf: u32, subleaf: u32, register: usize) -> u32 {
    let first_leaf = leaf & 0xffff_0000;
    let last_leaf = read_cpuid(first_leaf, 0)[EAX];
    match (leaf..=first_leaf | 0xffff).contains(&last_leaf) {
        true => read_cpuid(leaf, subleaf)[register],
        false => 0,
    }
}

fn list_features(vector_components: u64) -> Vec<String> {
    let mut names = Vec::new();
    for &(leaf, subleaf, register, bits) in FEATURES {
        let value = read_feature_register(leaf, subleaf, register);
        let present = bits.iter().filter(|(bit, _)| value >> bit & 1 == 1);
        names.extend(present.map(|(_, name)| (*name).to_owned()));
    }
    let avx10_version = read_feature_register(AVX10_LEAF, 0, EBX) & 0xff;
    names.extend((2..=avx10_version).map(|version| format!("avx10_{version}")));
    names.retain(|name| {
        get_feature_components(name) & !vector_components == 0
            && !is_injected(&format!("hide_{name}"))
    });
    names
}

/// Returns the mask of the XSAVE components that come with the feature `name`.
fn get_feature_components(name: &str) -> u64 {
    let entry = FEATURE_COMPONENTS.iter().find(|entry| entry.0 == name);
    entry.map_or(0, |(_, components)| *components)
}

/// Returns whether the kernel can make a thread's CPUID instructions fault.
pub(crate) fn has_cpuid_faulting() -> bool {
    // SAFETY: the call takes no pointer, and the value 1 leaves CPUID enabled.
    let result = unsafe { libc::syscall(libc::SYS_arch_prctl, ARCH_SET_CPUID, 1u64) };
    result == 0 && !is_injected("hide_cpuid_fault")
}

#[derive(Clone, Default)]
pub(crate) struct CpuProfile {
    /// The instruction sets that user code can select.
    pub features: Vec<String>,
    /// The mask of the XSAVE components that the kernel has enabled.
    pub vector_components: u64,
    pub signal_frame_bytes: u64,
    /// The host can answer the CPUID instructions of a function's initialization.
    pub has_cpuid_faulting: bool,
}

pub(crate) fn detect_cpu_profile() -> CpuProfile {
    let vector_components = match is_injected("hide_vector_state") {
        true => 0b11,
        false => read_enabled_components(),
    };
    CpuProfile {
        features: list_features(vector_components),
        vector_components,
        signal_frame_bytes: compute_signal_frame_size(vector_components),
        has_cpuid_faulting: has_cpuid_faulting(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The kernel can omit a flag that CPUID has, so only this direction holds.
    #[test]
    fn every_known_flag_of_the_kernel_is_detected() {
        let cpu_info = std::fs::read_to_string("/proc/cpuinfo").unwrap();
        let flags = clonesafe_sandbox::read_proc_field(&cpu_info, "flags").unwrap();
        let known_bits = FEATURES.iter().flat_map(|(.., bits)| *bits);
        let is_known = |flag: &&str| known_bits.clone().any(|(_, name)| name == flag);
        let expected = Vec::from_iter(flags.split(' ').filter(is_known));
        assert!(expected.contains(&"lahf_lm"));
        let features = detect_cpu_profile().features;
        for flag in expected {
            assert!(features.iter().any(|name| name == flag), "{flag}");
        }
    }
}
