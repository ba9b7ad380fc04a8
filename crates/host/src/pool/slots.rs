//! Slot indexes. Reusing the lowest free one keeps the host's rows in the database few.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

#[derive(Default)]
pub struct SlotAllocator {
    released: BinaryHeap<Reverse<u32>>,
    first_unused: u32,
}

impl SlotAllocator {
    pub fn allocate_index(&mut self) -> u32 {
        match self.released.pop() {
            Some(Reverse(index)) => index,
            None => {
                self.first_unused += 1;
                self.first_unused - 1
            }
        }
    }

    pub fn release_index(&mut self, index: u32) {
        self.released.push(Reverse(index));
    }
}
