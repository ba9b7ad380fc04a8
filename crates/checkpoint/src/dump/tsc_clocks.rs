//! Finds clocks that are calibrated against this host's time-stamp counter (TSC).
//!
//! The counter has another value and rate on another host and after a reboot, and the kernel cannot
//! offset it for a process. A calibration is a reading of the counter that is stored near its rate.
//! A reading alone is harmless: spin locks, profilers and entropy sources keep one.

use std::fs::File;
use std::ops::{Range, RangeInclusive};
use std::os::unix::fs::FileExt;
use std::time::Instant;

use clonesafe_sandbox::Context;
use clonesafe_sandbox::layout::PAGE_SIZE;
use object::Endianness;
use object::elf::{FileHeader64, PF_W, PT_LOAD};
use object::read::elf::{FileHeader, ProgramHeader};

use super::memory_scan::scan_words;
use crate::error::CheckpointError;
use crate::format::{Backing, Extent, Mapping};

/// A reading and its rate lie within this many words.
const WINDOW_WORD_COUNT: usize = 9;
const RATE_TOLERANCE: f64 = 0.01;

#[derive(Clone, Copy)]
pub(super) struct TscSample {
    ticks: u64,
    time: Instant,
}

impl TscSample {
    /// Returns the least delayed of several attempts, since the thread can be preempted in one.
    pub(super) fn read() -> Self {
        let mut attempts = [(); 4].map(|()| {
            // SAFETY: every x86-64 processor has RDTSC.
            let (time, ticks) = (Instant::now(), unsafe { std::arch::x86_64::_rdtsc() });
            (time.elapsed(), Self { ticks, time })
        });
        attempts.sort_by_key(|(delay, _)| *delay);
        attempts[0].1
    }
}

/// The counter during one initialization.
struct Counter {
    readings: RangeInclusive<u64>,
    ticks_per_ns: f64,
}

#[expect(clippy::cast_precision_loss, reason = "rates are compared within 1%")]
impl Counter {
    fn measure_since(start: TscSample) -> Self {
        let end = TscSample::read();
        let elapsed_ns = (end.time - start.time).as_nanos();
        Self {
            readings: start.ticks..=end.ticks,
            ticks_per_ns: end.ticks.saturating_sub(start.ticks) as f64 / elapsed_ns as f64,
        }
    }

    /// Returns whether `word` is the rate: as a float or its reciprocal in any unit from GHz to Hz,
    /// as an integer in kHz or Hz, or as a multiplier whose shift is in `next_word`.
    fn is_rate(&self, word: u64, next_word: u64) -> bool {
        let is_near = |rate: f64| (rate / self.ticks_per_ns - 1.0).abs() < RATE_TOLERANCE;
        let (float, integer, shift) = (f64::from_bits(word), word as f64, next_word & 0xffff_ffff);
        ([1.0, 1e3, 1e6, 1e9].iter())
            .any(|unit| is_near(float / unit) || is_near(1.0 / float / unit))
            || [1e6, 1e9].iter().any(|unit| is_near(integer / unit))
            || ((10..64).contains(&shift) && is_near((1u64 << shift) as f64 / integer))
    }

    fn has_calibration(&self, words: &[u64]) -> bool {
        let next_words = words.iter().skip(1).chain([&0]);
        words.iter().any(|word| self.readings.contains(word))
            && (words.iter().zip(next_words))
                .any(|(word, next_word)| self.is_rate(*word, *next_word))
    }
}

/// Returns a program or library with a calibration from after `start` in its static data. The heap
/// is not searched, because a large model would contain the pattern by chance.
pub(super) fn find_calibrated_file(
    memory: &File,
    mappings: &[Mapping],
    start: TscSample,
) -> Result<Option<String>, CheckpointError> {
    if clonesafe_faults::is_injected("skip_tsc_clock_check") {
        return Ok(None);
    }
    let counter = Counter::measure_since(start);
    for mapping in mappings {
        let Backing::RootFile {
            path, offset: 0, ..
        } = &mapping.backing
        else {
            continue;
        };
        // The dynamic loader keeps readings and tick counts, for LD_DEBUG=statistics only. HotSpot
        // calibrates in its first collection, for the flight recorder's timestamps only.
        if path.contains("/ld-linux") || path.ends_with("/libjvm.so") {
            continue;
        }
        let segments = list_writable_segments(memory, mapping.address).unwrap_or_default();
        let static_data = segments
            .iter()
            .flat_map(|segment| clip_mappings(mappings, segment));
        let mut is_calibrated = false;
        scan_words::<WINDOW_WORD_COUNT>(memory, &Vec::from_iter(static_data), |_, words| {
            is_calibrated |= counter.has_calibration(&words);
        })
        .context("search static data for clocks")?;
        if is_calibrated {
            return Ok(Some(path.clone()));
        }
    }
    Ok(None)
}

/// Returns `None` unless an ELF file is mapped at `address`.
fn list_writable_segments(memory: &File, address: u64) -> Option<Vec<Range<u64>>> {
    let mut page = vec![0; 4096];
    memory.read_exact_at(&mut page, address).ok()?;
    let order = Endianness::Little;
    let header = FileHeader64::<Endianness>::parse(&*page).ok()?;
    let segments = header.program_headers(order, &*page).ok()?.iter();
    let segments = segments.filter(|segment| segment.p_type(order) == PT_LOAD);
    let bias = address.wrapping_sub(segments.clone().next()?.p_vaddr(order));
    let writable_segments = segments.filter(|segment| segment.p_flags(order) & PF_W != 0);
    let ranges = writable_segments.map(|segment| {
        let start = bias.wrapping_add(segment.p_vaddr(order));
        // A small segment can have fewer writable words than the scan's window.
        start
            ..start
                .saturating_add(segment.p_memsz(order))
                .saturating_add(PAGE_SIZE - 1)
                & !(PAGE_SIZE - 1)
    });
    Some(ranges.collect())
}

/// Returns the mappings that have stored words in `range`, with only those words as extents.
fn clip_mappings(mappings: &[Mapping], range: &Range<u64>) -> Vec<Mapping> {
    let clip_extent = |extent: &Extent| {
        let position = extent.position.max(range.start & !7);
        let end = (extent.position + extent.length)
            .min(range.end)
            .next_multiple_of(8);
        (position < end).then(|| Extent {
            position,
            length: end - position,
            ..*extent
        })
    };
    let clip_mapping = |mapping: &Mapping| {
        let extents = Vec::from_iter(mapping.extents.iter().filter_map(clip_extent));
        (!extents.is_empty()).then(|| Mapping {
            extents,
            ..mapping.clone()
        })
    };
    mappings.iter().filter_map(clip_mapping).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calibration_is_a_reading_near_the_rate() {
        const READING: u64 = 90_000_000_000_500;
        let counter = Counter {
            readings: READING - 500..=READING + 500,
            ticks_per_ns: 2.5,
        };
        let multiplier = (4 << 30) / 10;
        for (words, expected) in [
            (&[READING, 0.4f64.to_bits()][..], true),
            (&[2500f64.to_bits(), 0, READING], true),
            (&[READING, 2_500_100_000], true),
            (&[READING, multiplier, 30], true),
            // Abseil's clock has a constant shift, and compares itself with the kernel's.
            (&[READING, multiplier, 5_242_880_000], false),
            (&[READING, 2500, 0.5f64.to_bits()], false),
            (&[READING + 501, 2_500_000_000], false),
        ] {
            assert_eq!(counter.has_calibration(words), expected, "{words:?}");
        }
    }
}
