//! Finds a receive with `MSG_WAITALL` that a stop has ended early. The kernel then returns the bytes
//! that it has copied instead of restarting the call.

use libc::user_regs_struct;

use super::init_thread::read_bytes;
use crate::error::CheckpointError;

/// `registers` are those of the thread `tid`, which the checkpoint has just stopped.
pub(super) fn refuse_partial_receive(
    tid: u32,
    registers: &user_regs_struct,
) -> Result<(), CheckpointError> {
    let waits_for_all = |flags: u64| flags & libc::MSG_WAITALL as u64 != 0;
    let requested_length = match registers.orig_rax.cast_signed() {
        libc::SYS_recvfrom if waits_for_all(registers.r10) => Some(registers.rdx),
        libc::SYS_recvmsg if waits_for_all(registers.rdx) => sum_buffer_lengths(tid, registers.rsi),
        _ => None,
    };
    match requested_length {
        Some(length) if (1..length).contains(&registers.rax) => {
            Err(CheckpointError::Unsupported(format!(
                "a thread that has received {} of {length} bytes with MSG_WAITALL",
                registers.rax
            )))
        }
        _ => Ok(()),
    }
}

fn sum_buffer_lengths(tid: u32, header_address: u64) -> Option<u64> {
    let read_field = |address: u64, index: u64| {
        let bytes = read_bytes(tid, address.checked_add(8 * index)?);
        bytes.ok().map(u64::from_le_bytes)
    };
    let (buffers, buffer_count) = (
        read_field(header_address, 2)?,
        read_field(header_address, 3)?,
    );
    (0..buffer_count.min(libc::UIO_MAXIOV as u64)).try_fold(0u64, |sum, index| {
        sum.checked_add(read_field(buffers, 2 * index + 1)?)
    })
}
