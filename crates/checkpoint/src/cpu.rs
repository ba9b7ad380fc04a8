//! The processor's instruction sets.

use std::arch::x86_64::__cpuid_count;

use crate::error::CheckpointError;

type FeatureBits = &'static [(u32, &'static str)];

const EAX: usize = 0;
const EBX: usize = 1;
const ECX: usize = 2;
const EDX: usize = 3;

/// Instruction sets that libraries select once and remember: CPUID leaf, subleaf, register, and
/// bits with their names in `/proc/cpuinfo`.
#[rustfmt::skip]
const FEATURES: &[(u32, u32, usize, FeatureBits)] = &[
    (1, 0, ECX, &[
        (0, "pni"), (1, "pclmulqdq"), (9, "ssse3"), (12, "fma"), (13, "cx16"), (19, "sse4_1"),
        (20, "sse4_2"), (22, "movbe"), (23, "popcnt"), (25, "aes"), (26, "xsave"), (28, "avx"),
        (29, "f16c"), (30, "rdrand"),
    ]),
    (7, 0, EBX, &[
        (3, "bmi1"), (5, "avx2"), (8, "bmi2"), (11, "rtm"), (16, "avx512f"), (17, "avx512dq"),
        (18, "rdseed"), (19, "adx"), (21, "avx512ifma"), (28, "avx512cd"), (29, "sha_ni"),
        (30, "avx512bw"), (31, "avx512vl"),
    ]),
    (7, 0, ECX, &[
        (1, "avx512vbmi"), (6, "avx512_vbmi2"), (8, "gfni"), (9, "vaes"), (10, "vpclmulqdq"),
        (11, "avx512_vnni"), (12, "avx512_bitalg"), (14, "avx512_vpopcntdq"),
    ]),
    (7, 0, EDX, &[(23, "avx512_fp16")]),
    (7, 1, EAX, &[(0, "sha512"), (4, "avx_vnni"), (5, "avx512_bf16"), (23, "avx_ifma")]),
    (7, 1, EDX, &[(4, "avx_vnni_int8"), (5, "avx_ne_convert"), (21, "apx")]),
    (0xd, 1, EAX, &[(1, "xsavec")]),
    (0x8000_0001, 0, ECX, &[(5, "abm"), (11, "xop"), (16, "fma4")]),
    (0x8000_0001, 0, EDX, &[(27, "rdtscp")]),
];

pub(crate) fn list_features() -> Vec<String> {
    let mut names = Vec::new();
    for (leaf, subleaf, register, bits) in FEATURES {
        if *leaf <= __cpuid_count(leaf & 0x8000_0000, 0).eax {
            let result = __cpuid_count(*leaf, *subleaf);
            let value = [result.eax, result.ebx, result.ecx, result.edx][*register];
            let present = bits.iter().filter(|(bit, _)| value >> bit & 1 == 1);
            names.extend(present.map(|(_, name)| (*name).to_owned()));
        }
    }
    names.retain(|name| name != "sse4_2" || !clonesafe_faults::is_injected("hide_sse4_2"));
    names
}

pub(crate) fn check_features(required_features: &[String]) -> Result<(), CheckpointError> {
    let available = list_features();
    let missing: Vec<_> = required_features
        .iter()
        .filter(|name| !available.contains(name))
        .cloned()
        .collect();
    if missing.is_empty() {
        Ok(())
    } else {
        Err(CheckpointError::MissingCpuFeatures(missing))
    }
}
