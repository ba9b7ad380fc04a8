//! Reseeds the C library's `random`, `rand` and `drand48`, which have no at-fork handler.
//!
//! `srandom` takes 32 bits, so two of 77,000 workers would probably share a seed. A restore
//! replaces the whole state instead.

use std::ops::Range;

use clonesafe_sandbox::Context;

use crate::dump::generators::is_search_disabled;
use crate::dump::guest_call::GuestCaller;
use crate::dump::memory_scan::scan_written_pages;
use crate::dump::modules::{LIBC_PREFIXES, Modules};
use crate::error::CheckpointError;
use crate::format::GuestCall;

/// The default state of `random` has one word that describes it, and then this many.
const STATE_WORD_COUNT: u64 = 31;
const RAND48_SEED_LENGTH: u64 = 6;
/// In glibc and in musl.
const RAND48_STATE_NAMES: [&str; 2] = ["__libc_drand48_data", "__seed48"];
const MARKER_SEED: u64 = 0x9e37_79b9;

#[derive(Default)]
pub(super) struct LibcReseeding {
    pub random_ranges: Vec<Range<u64>>,
    pub child_call: Option<GuestCall>,
}

/// The child call reads memory that this reserves on the caller's stack.
pub(super) fn prepare_reseeding(
    caller: &mut GuestCaller,
    modules: &Modules,
) -> Result<LibcReseeding, CheckpointError> {
    let mut reseeding = LibcReseeding::default();
    if is_search_disabled() {
        return Ok(reseeding);
    }
    (reseeding.random_ranges).extend(find_random_state(caller, modules)?);
    (reseeding.random_ranges).extend(find_musl_rand_state(caller, modules)?);
    let find_symbol = |name| modules.find_functions(&LIBC_PREFIXES, [name]);
    // A static executable has `seed48` only if it calls it, but it has a symbol for the state.
    if let Some((_, [address])) = RAND48_STATE_NAMES.into_iter().find_map(find_symbol) {
        (reseeding.random_ranges).push(address..address + RAND48_SEED_LENGTH);
    } else if let Some((_, [address])) = find_symbol("seed48") {
        let argument = caller.reserve_stack(RAND48_SEED_LENGTH);
        (reseeding.random_ranges).push(argument..argument + RAND48_SEED_LENGTH);
        reseeding.child_call = Some(GuestCall { address, argument });
    }
    Ok(reseeding)
}

/// `initstate` returns the address of the state that it replaces, which `setstate` then puts back.
fn find_random_state(
    caller: &mut GuestCaller,
    modules: &Modules,
) -> Result<Option<Range<u64>>, CheckpointError> {
    let functions = modules.find_functions(&LIBC_PREFIXES, ["initstate", "setstate"]);
    let Some((_, [initstate, setstate])) = functions else {
        return Ok(None);
    };
    let length = 4 * (1 + STATE_WORD_COUNT);
    let temporary_state = caller.reserve_stack(length);
    let address = caller.call_function("initstate", initstate, &[1, temporary_state, length])?;
    caller.call_function("setstate", setstate, &[address])?;
    let [word] = caller.get_tracer().read_words(address)?;
    let description = word & u64::from(u32::MAX);
    // glibc stores five times an index plus the type, which is 3. musl stores the word count.
    let has_default_size = (description % 5 == 3 && description / 5 < STATE_WORD_COUNT)
        || description >> 16 == STATE_WORD_COUNT;
    Ok(has_default_size.then_some(address + 4..address + length))
}

/// In glibc `rand` is `random`. In musl its state is a word of its own, in which `srand` stores its
/// argument minus 1.
fn find_musl_rand_state(
    caller: &GuestCaller,
    modules: &Modules,
) -> Result<Vec<Range<u64>>, CheckpointError> {
    let mut ranges = Vec::new();
    if let Some((module, [srand])) = modules.find_functions(&LIBC_PREFIXES, ["srand"]) {
        caller.call_function("srand", srand, &[MARKER_SEED])?;
        let data_ranges = modules.list_data_ranges(module);
        scan_written_pages(caller.get_tracer(), data_ranges, |address, [word]| {
            ranges.extend((word == MARKER_SEED - 1).then_some(address..address + 8));
        })
        .context("find the state of rand")?;
    }
    Ok(ranges)
}
