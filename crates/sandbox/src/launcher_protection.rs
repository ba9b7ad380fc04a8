//! The protection of a launcher whose workers run in its address space.
//!
//! The launcher keeps its capabilities, so it must take nothing from memory that a guest can write:
//! - Its code, its program and the generation page are read-only and sealed.
//! - It has no stack, rseq area or robust list, and blocks all signals.
//! - While a guest exists it waits in a call without a buffer. It then zeroes its variables before
//!   it reads one.

use std::fs::File;
use std::ops::Range;
use std::os::fd::AsFd;

use crate::error::{Context, SandboxError};
use crate::layout::{PROGRAM_ADDRESS, RESERVED_ADDRESSES, VARIABLES_ADDRESS};
use crate::program::Routine;
use crate::slot::Slot;

impl Slot {
    /// Call it once the program has its launch. `mapped_ranges` are all of the launcher's mappings.
    pub fn protect_launcher(&mut self, mapped_ranges: Vec<Range<u64>>) -> Result<(), SandboxError> {
        let mut routine = Routine::default();
        // A child with CLONE_VM stays in its parent's time namespace.
        let namespace = File::open(self.get_proc_path("ns/time_for_children"));
        let namespace = namespace.context("open the time namespace")?;
        let arguments = [0, libc::CLONE_NEWTIME as u64];
        routine.add_call("enter the time namespace", libc::SYS_setns, &arguments);
        let variables_end = VARIABLES_ADDRESS + self.get_program().get_variables_length();
        let arguments = [variables_end, PROGRAM_ADDRESS.saturating_sub(variables_end)];
        routine.add_call("unmap unused variables", libc::SYS_munmap, &arguments);
        for mut range in mapped_ranges {
            if range.start == VARIABLES_ADDRESS {
                range.end = variables_end;
            }
            if RESERVED_ADDRESSES.contains(&range.start)
                && !clonesafe_faults::is_injected("skip_mseal")
            {
                let arguments = [range.start, range.end - range.start];
                routine.add_call("seal the launcher's memory", libc::SYS_mseal, &arguments);
            }
        }
        self.run_routine(routine, &[namespace.as_fd()])
    }
}
