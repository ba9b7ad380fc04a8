//! Reads the queues and states of the sockets of a network namespace, through `sock_diag`.
//!
//! A copy of a guest's descriptor would be simpler, but would delay the effect of its `close`.

use std::fs::File;
use std::io;
use std::net::SocketAddrV4;
use std::os::fd::{AsFd, OwnedFd};

use rustix::net::{AddressFamily, RecvFlags, SocketFlags, SocketType, netlink, recv, socket_with};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

const SOCK_DIAG_BY_FAMILY: u32 = 20;
const HEADER_LENGTH: usize = size_of::<libc::nlmsghdr>();
/// All but `TCP_LISTEN`, whose queues count connections.
const STATE_MASK: u32 = !(1 << 10);
const UDIAG_SHOW_RQLEN: u32 = 0x10;
/// Of the receive queue's length in a response, which the send queue's follows. For a Unix socket
/// it is in the first attribute.
const INTERNET_QUEUE_OFFSET: usize = 56;
const UNIX_QUEUE_OFFSET: usize = 20;
/// Of `struct inet_diag_msg`, which the attributes follow.
const INTERNET_MESSAGE_LENGTH: usize = 72;
/// The attribute with `struct tcp_info`.
const INET_DIAG_INFO: u32 = 2;
/// Of `tcpi_bytes_acked` in that attribute, which has a header of 4 bytes.
const ACKNOWLEDGED_COUNT_OFFSET: usize = 4 + 120;

/// Returns the queued bytes in the namespace of `pid`. It omits protocols that the kernel does not report.
pub(crate) fn measure_socket_queues(pid: u32) -> u64 {
    // A rootless host's thread could not return to its own namespace.
    let thread = std::thread::Builder::new().spawn(move || open_socket(pid));
    let Ok(Ok(Ok(socket))) = thread.map(|thread| thread.join()) else {
        return 0;
    };
    let sum_queues =
        |request: &[u32], offset| sum_queues(&socket, request, offset).unwrap_or([0; 2]);
    // `struct unix_diag_req`. A message counts for its receiver, and for its sender until that closes.
    let request = [libc::AF_UNIX as u32, STATE_MASK, 0, UDIAG_SHOW_RQLEN, 0, 0];
    let [received_bytes, sent_bytes] = sum_queues(&request, UNIX_QUEUE_OFFSET);
    let mut byte_count = received_bytes.max(sent_bytes);
    for family in [libc::AF_INET, libc::AF_INET6] {
        for protocol in [libc::IPPROTO_TCP, libc::IPPROTO_UDP] {
            // `struct inet_diag_req_v2`
            let mut request = [0; 14];
            request[..2].copy_from_slice(&[(family | protocol << 8).cast_unsigned(), STATE_MASK]);
            byte_count += (sum_queues(&request, INTERNET_QUEUE_OFFSET).iter()).sum::<u64>();
        }
    }
    byte_count
}

/// Moves the calling thread into the namespace of `pid`.
fn open_socket(pid: u32) -> io::Result<OwnedFd> {
    let namespace = File::open(format!("/proc/{pid}/ns/net"))?;
    move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network))?;
    create_diag_socket()
}

/// The socket reports on the network namespace of the calling thread.
pub(crate) fn create_diag_socket() -> io::Result<OwnedFd> {
    let (flags, protocol) = (SocketFlags::CLOEXEC, Some(netlink::SOCK_DIAG));
    Ok(socket_with(
        AddressFamily::NETLINK,
        SocketType::DGRAM,
        flags,
        protocol,
    )?)
}

fn send_request(socket: &OwnedFd, request: &[u32], flags: libc::c_int) -> Option<usize> {
    let length = u32::try_from(HEADER_LENGTH + size_of_val(request)).ok()?;
    let flags = (libc::NLM_F_REQUEST | flags).cast_unsigned();
    let words = [&[length, SOCK_DIAG_BY_FAMILY | flags << 16, 0, 0], request].concat();
    let message = Vec::from_iter(words.into_iter().flat_map(u32::to_le_bytes));
    rustix::io::write(socket, &message).ok()
}

/// Returns whether a TCP socket at `local` would receive a segment from `peer`. A kernel without
/// `CONFIG_INET_TCP_DIAG` finds none.
pub(crate) fn has_tcp_socket(socket: &OwnedFd, local: SocketAddrV4, peer: SocketAddrV4) -> bool {
    query_tcp_socket(socket, local, peer, &mut [0; HEADER_LENGTH]).is_some()
}

/// Returns how many bytes were written to the socket at `local` that has connected to `peer`. A FIN counts
/// as one, and a concurrent acknowledgement can count twice. The kernel has no count after `FIN_WAIT1`.
pub(crate) fn count_written_bytes(
    socket: &OwnedFd,
    local: SocketAddrV4,
    peer: SocketAddrV4,
) -> Option<u64> {
    let mut buffer = [0; 1024];
    let message = query_tcp_socket(socket, local, peer, &mut buffer)?;
    let queue_length =
        u32::from_le_bytes(*message.get(INTERNET_QUEUE_OFFSET + 4..)?.first_chunk()?);
    let mut attributes = message.get(INTERNET_MESSAGE_LENGTH..)?;
    loop {
        let header = u32::from_le_bytes(*attributes.first_chunk()?);
        if header >> 16 == INET_DIAG_INFO {
            let field = attributes.get(ACKNOWLEDGED_COUNT_OFFSET..)?.first_chunk()?;
            // The SYN counts as an acknowledged byte.
            return Some(u64::from_le_bytes(*field).checked_sub(1)? + u64::from(queue_length));
        }
        attributes = attributes.get(((header & 0xffff) as usize).max(4).next_multiple_of(4)..)?;
    }
}

/// Returns the part of the response after its header that fits into `buffer`.
fn query_tcp_socket<'a>(
    socket: &OwnedFd,
    local: SocketAddrV4,
    peer: SocketAddrV4,
    buffer: &'a mut [u8],
) -> Option<&'a [u8]> {
    // `struct inet_diag_req_v2`, with no cookie
    let mut request = [0; 14];
    request[0] =
        (libc::AF_INET | libc::IPPROTO_TCP << 8).cast_unsigned() | 1 << (INET_DIAG_INFO - 1) << 16;
    request[2] = u32::from(local.port().to_be()) | u32::from(peer.port().to_be()) << 16;
    [request[3], request[7]] = [local, peer].map(|address| address.ip().to_bits().to_be());
    request[12..].fill(u32::MAX);
    send_request(socket, &request, 0)?;
    let (length, _) = recv(socket, &mut *buffer, RecvFlags::DONTWAIT).ok()?;
    (buffer.get(HEADER_LENGTH..length)).filter(|_| u32::from(buffer[4]) == SOCK_DIAG_BY_FAMILY)
}

/// Returns the sums of the receive queues and of the send queues that `request` lists.
fn sum_queues(socket: &OwnedFd, request: &[u32], queue_offset: usize) -> Option<[u64; 2]> {
    send_request(socket, request, libc::NLM_F_DUMP)?;
    let (mut sums, mut buffer) = ([0; 2], vec![0; 32 << 10]);
    loop {
        // The kernel writes each part of its response during the previous call.
        let (length, _) = recv(socket, &mut buffer[..], RecvFlags::DONTWAIT).ok()?;
        let mut bytes = &buffer[..length];
        while !bytes.is_empty() {
            let read_word = |offset| Some(u32::from_le_bytes(*bytes.get(offset..)?.first_chunk()?));
            // The other types end the response.
            if read_word(4)? & 0xffff != SOCK_DIAG_BY_FAMILY {
                return Some(sums);
            }
            sums[0] += u64::from(read_word(HEADER_LENGTH + queue_offset)?);
            sums[1] += u64::from(read_word(HEADER_LENGTH + queue_offset + 4)?);
            bytes = bytes.get((read_word(0)? as usize).next_multiple_of(4)..)?;
        }
    }
}
