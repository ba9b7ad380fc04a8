//! Bounds on the memory that guests hold in sockets.
//!
//! TCP and UDP have one budget each for the whole machine, and the kernel reports their use only
//! for the whole machine. It does count the sockets of each network namespace, also closed and
//! unaccepted ones. So every socket of a slot has bounded buffers, and their number is polled.

use std::fs;

use crate::layout::{GUEST_FD_LIMIT, PAGE_SIZE};
use crate::procfs::{read_proc_field, read_proc_file, read_proc_number};

/// For each direction of a TCP socket. Smaller buffers slow large requests. seccomp keeps a guest
/// from choosing another size.
const MAX_BUFFER_BYTES: u64 = 512 << 10;
/// Both ends of a connection for each descriptor of one process, and the host's listeners.
pub(crate) const MAX_SOCKET_COUNT: u64 = 2 * GUEST_FD_LIMIT + 256;
/// A worker with no more sockets is never killed for the machine's shortage.
pub(crate) const GUARANTEED_SOCKET_COUNT: u64 = 32;

/// Applies to the calling thread's network namespace. Where `/proc/sys` is read-only, only
/// [`SocketBudget`] bounds the memory.
pub(crate) fn list_tcp_buffer_limits() -> impl Iterator<Item = (&'static str, String)> {
    // The minimum and the initial size are the kernel's defaults.
    [("tcp_rmem", 128 << 10), ("tcp_wmem", 16 << 10)]
        .into_iter()
        .filter(|_| !clonesafe_faults::is_injected("skip_socket_bounds"))
        .map(|(name, initial_bytes)| {
            (
                name,
                format!("{PAGE_SIZE} {initial_bytes} {MAX_BUFFER_BYTES}"),
            )
        })
}

/// Returns the number of sockets of all families in the network namespace of `pid`.
pub(crate) fn count_sockets(pid: u32) -> u64 {
    if clonesafe_faults::is_injected("skip_socket_bounds") {
        return 0;
    }
    read_proc_number(&read_proc_file(pid, "net/sockstat"), "sockets: used")
}

/// The machine's memory for TCP and UDP buffers, up to which no socket is throttled.
pub struct SocketBudget {
    page_count: u64,
}

impl SocketBudget {
    /// Reads the first value of `tcp_mem`. The kernel starts to throttle at the second.
    pub fn read() -> Self {
        let setting = fs::read_to_string("/proc/sys/net/ipv4/tcp_mem").unwrap_or_default();
        let first_value = setting.split_whitespace().next();
        // A container does not see the setting, whose default is 3/64 of the memory.
        let page_count = (first_value.and_then(|value| value.parse().ok()))
            .unwrap_or_else(|| rustix::system::sysinfo().totalram / PAGE_SIZE * 3 / 64);
        Self { page_count }
    }

    pub fn is_exhausted(&self) -> bool {
        count_buffer_pages(&read_proc_file(std::process::id(), "net/sockstat")) > self.page_count
            || clonesafe_faults::is_injected("exhaust_socket_budget")
    }
}

/// The `mem` fields are the machine's in every network namespace.
fn count_buffer_pages(sockstat: &str) -> u64 {
    let read_pages = |prefix| {
        let fields = read_proc_field(sockstat, prefix)?.split_once(" mem ")?.1;
        fields.split(' ').next()?.parse::<u64>().ok()
    };
    ["TCP:", "UDP:"].into_iter().filter_map(read_pages).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_of_tcp_and_udp_are_added() {
        let sockstat = "sockets: used 32\nTCP: inuse 3 orphan 0 tw 2 alloc 3 mem 970\n\
                        UDP: inuse 0 mem 250\nFRAG: inuse 0 memory 7\n";
        assert_eq!(count_buffer_pages(sockstat), 1220);
    }
}
