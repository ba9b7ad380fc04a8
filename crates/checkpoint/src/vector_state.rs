//! The processor's layout of vector registers in an XSAVE area.

use std::arch::x86_64::__cpuid_count;
use std::ops::Range;

use crate::compatibility::Incompatibility;
use crate::error::CheckpointError;
use crate::format::{HexBytes, Thread};

/// The part of the 512-byte legacy region that holds registers. The kernel uses the rest.
const LEGACY_STATE_SIZE: usize = 464;
const HEADER_OFFSET: usize = 512;
const HEADER_END: usize = 576;
/// The kernel leaves AMX tile data out of signal frames until a process asks for it.
const TILE_DATA_COMPONENT: u32 = 18;
/// What a signal frame holds besides the XSAVE area, with the most padding.
const SIGNAL_FRAME_OVERHEAD: usize = 936;

pub(crate) const XSAVE_LEAF: u32 = 0xd;
// Masks of XSAVE components.
pub(crate) const AVX_COMPONENTS: u64 = 1 << 2;
pub(crate) const AVX_512_COMPONENTS: u64 = 0b111 << 5;
pub(crate) const APX_COMPONENTS: u64 = 1 << 19;

/// Returns the mask of the components that the kernel has enabled, or 0 without XSAVE.
pub(crate) fn read_enabled_components() -> u64 {
    if !is_x86_feature_detected!("xsave") {
        return 0;
    }
    // SAFETY: XSAVE is available and enabled, so register 0 can be read.
    unsafe { std::arch::x86_64::_xgetbv(0) }
}

/// Returns the stack space that a guest's signal takes with the `components` mask.
pub(crate) fn compute_signal_frame_size(components: u64) -> u64 {
    (VectorLayout::for_components(components).get_area_size() + SIGNAL_FRAME_OVERHEAD) as u64
}

/// Where this processor's XSAVE area holds each enabled component beyond the legacy region.
pub(crate) struct VectorLayout {
    components: Vec<(u32, Range<usize>)>,
}

impl VectorLayout {
    pub(crate) fn detect() -> Result<Self, CheckpointError> {
        match read_enabled_components() {
            0 => Err(Incompatibility::MissingCpuFeatures(vec!["xsave".to_owned()]).into()),
            enabled => Ok(Self::for_components(enabled)),
        }
    }

    fn for_components(enabled: u64) -> Self {
        let numbers = (2..63).filter(|bit| enabled >> bit & 1 == 1 && *bit != TILE_DATA_COMPONENT);
        let components = numbers.map(|number| {
            let result = __cpuid_count(XSAVE_LEAF, number);
            (
                number,
                result.ebx as usize..(result.ebx + result.eax) as usize,
            )
        });
        Self {
            components: components.collect(),
        }
    }

    fn get_area_size(&self) -> usize {
        let ends = self.components.iter().map(|(_, range)| range.end);
        ends.max().unwrap_or(HEADER_END)
    }

    /// Returns the legacy region and the components in use of an XSAVE area.
    pub(crate) fn split_state(&self, area: &[u8]) -> (HexBytes, Vec<(u32, HexBytes)>) {
        let in_use = u64::from_le_bytes(area.as_chunks().0[HEADER_OFFSET / 8]);
        let used_components = self
            .components
            .iter()
            .filter(|(number, _)| in_use >> number & 1 == 1);
        let components = used_components
            .map(|(number, range)| (*number, HexBytes(area[range.clone()].to_vec())));
        (
            HexBytes(area[..LEGACY_STATE_SIZE].to_vec()),
            components.collect(),
        )
    }

    /// Returns the XSAVE area of a signal frame. The feature check has shown that a component
    /// which this processor lacks, such as protection keys, holds nothing that the guest uses.
    pub(crate) fn build_signal_frame_state(&self, thread: &Thread) -> Vec<u8> {
        const MAGIC_1: u64 = 0x4650_5853;
        const MAGIC_2: u32 = 0x4650_5845;
        let size = self.get_area_size();
        let mut area = thread.legacy_vector_state.0.clone();
        area.resize(size, 0);
        // x87 and SSE.
        let (mut enabled, mut in_use) = (0b11u64, 0b11u64);
        for (number, range) in &self.components {
            enabled |= 1 << number;
            let saved = thread
                .vector_components
                .iter()
                .find(|(saved, _)| saved == number);
            if let Some((_, bytes)) = saved.filter(|(_, bytes)| bytes.0.len() == range.len()) {
                area[range.clone()].copy_from_slice(&bytes.0);
                in_use |= 1 << number;
            }
        }
        // struct _fpx_sw_bytes
        let software_words = [MAGIC_1 | ((size as u64 + 4) << 32), enabled, size as u64];
        area[LEGACY_STATE_SIZE..][..24]
            .copy_from_slice(software_words.map(u64::to_le_bytes).as_flattened());
        area[HEADER_OFFSET..][..8].copy_from_slice(&in_use.to_le_bytes());
        area.extend_from_slice(&MAGIC_2.to_le_bytes());
        area
    }
}
