//! The open descriptors of guarded files.

use std::cell::RefCell;
use std::ffi::c_int;
use std::fs::File;
use std::mem::ManuallyDrop;
use std::os::fd::FromRawFd;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicPtr, Ordering};

use super::get_guard;
use crate::segment::Segment;

/// The kernel's default for `fs.nr_open`. Only the used part of the table takes memory.
pub(super) const MAX_DESCRIPTOR_COUNT: usize = 1 << 20;

/// Atomic, because a signal handler's `write` can interrupt a change.
static TABLE: [AtomicPtr<Descriptor>; MAX_DESCRIPTOR_COUNT] =
    [const { AtomicPtr::new(null_mut()) }; MAX_DESCRIPTOR_COUNT];

pub(super) struct Descriptor {
    pub(super) segment: Segment,
    /// The program closes it.
    pub(super) file: ManuallyDrop<File>,
    /// How many pages `fwrite` has completed, and its bytes since.
    pub(super) stream_state: RefCell<(usize, Vec<u8>)>,
}

/// Associates the new descriptor `number` with `segment`, or with none. A negative `number` is ignored.
///
/// No result of [`find_descriptor`] for `number` may be in use.
pub(super) unsafe fn set_descriptor(number: c_int, segment: Option<Segment>) {
    let Some(slot) = find_slot(number) else {
        assert!(
            number < 0 || segment.is_none(),
            "descriptor {number} is too high to guard"
        );
        return;
    };
    let descriptor = segment.map(|segment| Descriptor {
        segment,
        // SAFETY: The descriptor is open until its slot is cleared, and this value never closes it.
        file: ManuallyDrop::new(unsafe { File::from_raw_fd(number) }),
        stream_state: RefCell::default(),
    });
    let pointer = descriptor.map_or(null_mut(), |value| Box::into_raw(Box::new(value)));
    let previous_pointer = slot.swap(pointer, Ordering::AcqRel);
    if !previous_pointer.is_null() {
        // SAFETY: The pointer came from `Box::into_raw`, and the caller uses no reference to it.
        drop(unsafe { Box::from_raw(previous_pointer) });
    }
}

/// The result is valid until `number` is closed.
pub(super) unsafe fn find_descriptor<'a>(number: c_int) -> Option<&'a Descriptor> {
    // SAFETY: A slot is null or has a live allocation.
    let descriptor = unsafe { find_slot(number)?.load(Ordering::Acquire).as_ref() }?;
    get_guard().map(|_| descriptor)
}

fn find_slot(number: c_int) -> Option<&'static AtomicPtr<Descriptor>> {
    TABLE.get(usize::try_from(number).ok()?)
}
