//! Parts of a seccomp filter that select calls by their addresses, which `seccompiler` cannot express.

use std::ops::Range;

use libc::*;
use seccompiler::sock_filter;

use crate::layout::USER_ADDRESS_END;

/// Classic BPF has 32-bit registers, so it compares the indexes of 64 KiB blocks.
const BLOCK_SHIFT: u32 = 16;
/// A range takes three instructions, and a conditional jump skips at most 255.
const MAX_RANGE_COUNT: usize = 64;
const AUDIT_ARCH_X86_64: u32 = 0xc000_003e;

// The offsets of the fields of `struct seccomp_data`. The low word of a field comes first.
const NUMBER_OFFSET: u32 = 0;
const ARCHITECTURE_OFFSET: u32 = 4;
pub(crate) const INSTRUCTION_POINTER_OFFSET: u32 = 8;
pub(crate) const ARGUMENT_OFFSETS: [u32; 4] = [16, 24, 32, 40];

/// The first and last block of each range, in ascending order.
#[derive(Default)]
pub(crate) struct BlockRanges(Vec<(u32, u32)>);

impl BlockRanges {
    /// Covers `ranges`, which are in ascending order, and some addresses near them.
    pub(crate) fn cover_ranges(ranges: &[Range<u64>]) -> Self {
        let compute_gap = |index: usize| ranges[index].start.saturating_sub(ranges[index - 1].end);
        let mut split_indexes = Vec::from_iter(1..ranges.len());
        split_indexes.sort_by_key(|index| std::cmp::Reverse(compute_gap(*index)));
        split_indexes.truncate(MAX_RANGE_COUNT - 1);
        split_indexes.retain(|index| compute_gap(*index) > 1 << BLOCK_SHIFT);
        split_indexes.extend([0, ranges.len()]);
        split_indexes.sort_unstable();
        split_indexes.dedup();
        let block_ranges = split_indexes.windows(2).map(|pair| {
            let (start, end) = (ranges[pair[0]].start, ranges[pair[1] - 1].end);
            (convert_to_block(start), convert_to_block(end - 1))
        });
        Self(block_ranges.collect())
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the decision of [`CallSelector::require_overlap`] for a range of user addresses.
    pub(crate) fn is_selected(&self, address: u64, length: u64) -> bool {
        let first_block = convert_to_block(address);
        let last_block = first_block + convert_to_block(length) + 1;
        (self.0.iter()).any(|range| first_block <= range.1 && last_block >= range.0)
    }
}

fn convert_to_block(address: u64) -> u32 {
    u32::try_from(address.min(USER_ADDRESS_END) >> BLOCK_SHIFT).expect("an address has 47 bits")
}

#[derive(Clone, Copy)]
enum Target {
    Skip(usize),
    /// The last instruction.
    Selected,
    End,
}

impl Target {
    fn compute_offset(self, following_count: usize) -> u8 {
        let offset = match self {
            Self::Skip(count) => count,
            Self::Selected => following_count - 1,
            Self::End => following_count,
        };
        u8::try_from(offset).expect("MAX_RANGE_COUNT bounds every jump")
    }
}

const NEXT: Target = Target::Skip(0);

/// A conjunction of conditions on one system call. The default has none.
#[derive(Default)]
pub(crate) struct CallSelector(Vec<(u32, u32, Target, Target)>);

impl CallSelector {
    pub(crate) fn new(number: c_long) -> Self {
        let number = u32::try_from(number).expect("call numbers are small");
        Self(Vec::new())
            .require_value(ARCHITECTURE_OFFSET, &[AUDIT_ARCH_X86_64])
            .require_value(NUMBER_OFFSET, &[number])
    }

    /// Requires the 32-bit word at `offset` to be one of `values`.
    pub(crate) fn require_value(self, offset: u32, values: &[u32]) -> Self {
        self.load_word(offset).compare_values(values)
    }

    /// Requires the 64-bit field at `offset` to be `address`.
    #[expect(clippy::cast_possible_truncation, reason = "both halves are compared")]
    pub(crate) fn require_address(self, offset: u32, address: u64) -> Self {
        self.require_value(offset, &[address as u32])
            .require_value(offset + 4, &[(address >> 32) as u32])
    }

    /// Requires the upper half of the 64-bit field at `offset` to be in `range`.
    pub(crate) fn require_high_word(self, offset: u32, range: Range<u32>) -> Self {
        (self.load_word(offset + 4))
            .add_jump(BPF_JGE, range.start, NEXT, Target::End)
            .add_jump(BPF_JGE, range.end, Target::End, NEXT)
    }

    /// Requires the address and length in the first two arguments to overlap `ranges`. It must be
    /// the last condition.
    pub(crate) fn require_overlap(mut self, ranges: &BlockRanges) -> Self {
        // A length beyond the address space would overflow the sum below.
        let max_high_word = (USER_ADDRESS_END >> 32) as u32;
        self = (self.load_word(ARGUMENT_OFFSETS[1] + 4))
            .add_jump(BPF_JGT, max_high_word, Target::Selected, NEXT)
            .load_block(ARGUMENT_OFFSETS[0])
            .add_statement(BPF_ST, 0)
            .load_block(ARGUMENT_OFFSETS[1])
            // This leaves the first block in A, and an upper bound of the last one in X.
            .add_statement(BPF_LDX | BPF_MEM, 0)
            .add_statement(BPF_ALU | BPF_ADD | BPF_X, 0)
            .add_statement(BPF_ALU | BPF_ADD, 1)
            .add_statement(BPF_MISC | BPF_TAX, 0)
            .add_statement(BPF_LD | BPF_MEM, 0);
        for &(first_block, last_block) in &ranges.0 {
            self = (self.add_jump(BPF_JGT, last_block, Target::Skip(2), NEXT))
                .add_statement(BPF_MISC | BPF_TXA, 0)
                .add_jump(BPF_JGE, first_block, Target::Selected, Target::End);
        }
        self.add_statement(BPF_JMP | BPF_JA, 1)
    }

    /// Returns instructions that return `action` if all conditions hold, and otherwise continue
    /// after their end.
    pub(crate) fn compile_instructions(self, action: u32) -> Vec<sock_filter> {
        self.add_statement(BPF_RET, action).resolve_jumps()
    }

    /// As [`Self::compile_instructions`], but the instructions `exceptions` run before the return.
    pub(crate) fn compile_with_exceptions(
        self,
        exceptions: Vec<sock_filter>,
        action: u32,
    ) -> Vec<sock_filter> {
        let body = [exceptions, Self::default().compile_instructions(action)].concat();
        let body_length = u32::try_from(body.len()).expect("a filter has at most 4096 steps");
        let end_with_skip = |selector: Self, count| {
            selector
                .add_statement(BPF_JMP | BPF_JA, count)
                .resolve_jumps()
        };
        [
            end_with_skip(self, 1),
            end_with_skip(Self::default(), body_length),
            body,
        ]
        .concat()
    }

    fn resolve_jumps(self) -> Vec<sock_filter> {
        let steps = self.0;
        let following_counts = (0..steps.len()).rev();
        (steps.into_iter().zip(following_counts))
            .map(|((code, k, yes, no), following_count)| sock_filter {
                code: u16::try_from(code).expect("an opcode has 16 bits"),
                jt: yes.compute_offset(following_count),
                jf: no.compute_offset(following_count),
                k,
            })
            .collect()
    }

    fn add_statement(mut self, code: u32, value: u32) -> Self {
        self.0.push((code, value, NEXT, NEXT));
        self
    }

    fn add_jump(mut self, test: u32, value: u32, yes: Target, no: Target) -> Self {
        self.0.push((BPF_JMP | test, value, yes, no));
        self
    }

    fn compare_values(mut self, values: &[u32]) -> Self {
        for (value, following_count) in values.iter().zip((0..values.len()).rev()) {
            let no = if following_count == 0 {
                Target::End
            } else {
                NEXT
            };
            self = self.add_jump(BPF_JEQ, *value, Target::Skip(following_count), no);
        }
        self
    }

    fn load_word(self, offset: u32) -> Self {
        self.add_statement(BPF_LD | BPF_W | BPF_ABS, offset)
    }

    fn load_block(self, offset: u32) -> Self {
        (self.load_word(offset))
            .add_statement(BPF_ALU | BPF_RSH, BLOCK_SHIFT)
            .add_statement(BPF_MISC | BPF_TAX, 0)
            .load_word(offset + 4)
            .add_statement(BPF_ALU | BPF_LSH, 32 - BLOCK_SHIFT)
            .add_statement(BPF_ALU | BPF_OR | BPF_X, 0)
    }
}
