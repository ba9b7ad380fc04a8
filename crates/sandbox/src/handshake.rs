//! Lets the host decide the outcome of a guest's `connect`.
//!
//! The filter of an outbound listener drops every SYN that lacks the host's mark, which a guest has no
//! capability to set. The host reads the SYN from a raw socket, and later sends it again with the mark, or
//! answers it with a reset. Blocking, polling, timeouts and retransmissions thus remain the kernel's.

use std::io::{self, Read};
use std::net::{Ipv4Addr, SocketAddrV4, TcpListener};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};

use libc::{
    BPF_ABS, BPF_ALU, BPF_AND, BPF_B, BPF_IND, BPF_JEQ, BPF_JMP, BPF_LD, BPF_LDX, BPF_MSH, BPF_RET,
    BPF_W, SKF_AD_MARK, SKF_AD_OFF,
};
use parking_lot::Mutex;
use socket2::{Domain, Protocol, SockFilter, SockRef, Socket, Type};

use crate::socket_queues::{count_written_bytes, create_diag_socket, has_tcp_socket};

const HOST_MARK: u32 = 1;
const MARK_OFFSET: u32 = (SKF_AD_OFF + SKF_AD_MARK).cast_unsigned();
const IP_HEADER_BYTES: usize = 20;
/// An IP header and a TCP header, each with the longest options.
const MAX_HEADER_BYTES: usize = 120;
const TCP_FLAGS_OFFSET: u32 = 13;
const TCP_CHECKSUM_RANGE: std::ops::Range<usize> = 16..18;
const SYN: u8 = 0x02;
const RST: u8 = 0x04;
const ACK: u8 = 0x10;

fn create_statement(code: u32, operand: u32) -> SockFilter {
    let code = u16::try_from(code).expect("an operation code has 8 bits");
    SockFilter::new(code, 0, 0, operand)
}

/// Returns instructions that keep `byte_count` bytes of the packet if the accumulator equals `value`.
fn compile_return_if_equal(value: u32, byte_count: u32) -> [SockFilter; 2] {
    let code = u16::try_from(BPF_JMP | BPF_JEQ).expect("an operation code has 8 bits");
    let comparison = SockFilter::new(code, 0, 1, value);
    [comparison, create_statement(BPF_RET, byte_count)]
}

/// Makes `listener` ignore a guest's SYN until [`HandshakeSocket::admit_connection`].
pub(crate) fn defer_handshakes(listener: &TcpListener) -> io::Result<()> {
    let mut filter = vec![create_statement(BPF_LD | BPF_W | BPF_ABS, MARK_OFFSET)];
    filter.extend(compile_return_if_equal(HOST_MARK, u32::MAX));
    filter.push(create_statement(BPF_LD | BPF_B | BPF_ABS, TCP_FLAGS_OFFSET));
    filter.push(create_statement(BPF_ALU | BPF_AND, SYN.into()));
    filter.extend(compile_return_if_equal(SYN.into(), 0));
    filter.push(create_statement(BPF_RET, u32::MAX));
    SockRef::from(listener).attach_filter(&filter)
}

/// A guest's SYN, or the reset with which its kernel answers the SYN-ACK for an abandoned `connect`.
#[derive(Clone)]
pub struct HandshakeSegment {
    pub source: SocketAddrV4,
    pub destination: SocketAddrV4,
    /// Distinguishes connections with the same addresses.
    pub initial_sequence_number: u32,
    pub is_reset: bool,
    tcp_header: Vec<u8>,
}

impl HandshakeSegment {
    fn parse_packet(packet: &[u8]) -> Option<Self> {
        let segment = packet.get(usize::from(packet.first()? & 0xf) * 4..)?;
        let tcp_header = segment.get(..usize::from(segment.get(12)? >> 4).max(5) * 4)?;
        let read_address = |ip_offset: usize, port_offset: usize| {
            let ip = Ipv4Addr::from(*packet.get(ip_offset..)?.first_chunk::<4>()?);
            let port = u16::from_be_bytes(*tcp_header[port_offset..].first_chunk()?);
            Some(SocketAddrV4::new(ip, port))
        };
        let is_reset = tcp_header[TCP_FLAGS_OFFSET as usize] & RST != 0;
        let sequence_number = u32::from_be_bytes(*tcp_header[4..].first_chunk()?);
        Some(Self {
            source: read_address(12, 0)?,
            destination: read_address(16, 2)?,
            initial_sequence_number: sequence_number.wrapping_sub(is_reset.into()),
            is_reset,
            tcp_header: tcp_header.to_vec(),
        })
    }
}

/// A non-blocking raw socket in a slot's network namespace. It belongs to one generation.
pub struct HandshakeSocket {
    socket: Socket,
    diag_socket: Mutex<OwnedFd>,
}

impl AsRawFd for HandshakeSocket {
    fn as_raw_fd(&self) -> RawFd {
        self.socket.as_raw_fd()
    }
}

impl HandshakeSocket {
    pub(crate) fn create() -> io::Result<Self> {
        let mut filter = vec![create_statement(BPF_LD | BPF_W | BPF_ABS, MARK_OFFSET)];
        filter.extend(compile_return_if_equal(HOST_MARK, 0));
        filter.extend([
            create_statement(BPF_LDX | BPF_B | BPF_MSH, 0),
            create_statement(BPF_LD | BPF_B | BPF_IND, TCP_FLAGS_OFFSET),
            create_statement(BPF_ALU | BPF_AND, (SYN | RST | ACK).into()),
        ]);
        filter.extend(compile_return_if_equal(SYN.into(), u32::MAX));
        filter.extend(compile_return_if_equal(RST.into(), u32::MAX));
        filter.push(create_statement(BPF_RET, 0));
        let socket = Socket::new(Domain::IPV4, Type::RAW.nonblocking(), Some(Protocol::TCP))?;
        socket.attach_filter(&filter)?;
        socket.set_header_included_v4(true)?;
        socket.set_mark(HOST_MARK)?;
        Ok(Self {
            socket,
            diag_socket: create_diag_socket()?.into(),
        })
    }

    /// Also returns the segments of connections that stay inside the sandbox.
    pub fn receive_segment(&self) -> io::Result<HandshakeSegment> {
        let mut packet = [0; MAX_HEADER_BYTES];
        let length = (&self.socket).read(&mut packet)?;
        HandshakeSegment::parse_packet(&packet[..length]).ok_or(io::ErrorKind::InvalidData.into())
    }

    /// Returns whether the guest has closed the socket that sent `syn`, which sends no packet.
    pub fn is_abandoned(&self, syn: &HandshakeSegment) -> bool {
        let socket = self.diag_socket.lock();
        // Finding the listener shows that the kernel answers such queries.
        !has_tcp_socket(&socket, syn.source, syn.destination)
            && has_tcp_socket(&socket, syn.destination, syn.source)
            && !clonesafe_faults::is_injected("keep_abandoned_connects")
    }

    /// Returns how many bytes the guest has written to the socket that sent `syn`, with one for a FIN.
    /// Returns `None` if that socket has no send queue any more, or the kernel does not report it.
    pub fn count_written_bytes(&self, syn: &HandshakeSegment) -> Option<u64> {
        count_written_bytes(&self.diag_socket.lock(), syn.source, syn.destination)
    }

    /// Passes `syn` to its listener. The guest sends any Fast Open data again after the handshake.
    pub fn admit_connection(&self, syn: &HandshakeSegment) {
        self.send_segment(syn.source, syn.destination, syn.tcp_header.clone());
    }

    /// Fails the guest's `connect` with `ECONNREFUSED`.
    pub fn refuse_connection(&self, syn: &HandshakeSegment) {
        let acknowledgement = syn.initial_sequence_number.wrapping_add(1);
        let fields: [&[u8]; _] = [
            &syn.destination.port().to_be_bytes(),
            &syn.source.port().to_be_bytes(),
            &[0; 4],
            &acknowledgement.to_be_bytes(),
            &[5 << 4, RST | ACK],
            &[0; 6],
        ];
        self.send_segment(syn.destination, syn.source, fields.concat());
    }

    /// A failure has the effect of a lost packet: the guest retransmits its SYN.
    fn send_segment(&self, source: SocketAddrV4, target: SocketAddrV4, mut tcp_header: Vec<u8>) {
        let addresses = [source.ip().octets(), target.ip().octets()].concat();
        let length = u8::try_from(tcp_header.len()).expect("a TCP header has at most 60 bytes");
        tcp_header[TCP_CHECKSUM_RANGE].fill(0);
        let checksum =
            compute_checksum(&[&addresses[..], &[0, 6, 0, length], &tcp_header].concat());
        tcp_header[TCP_CHECKSUM_RANGE].copy_from_slice(&checksum.to_be_bytes());
        // IPv4 without options, a TTL of 64, and TCP. The kernel sets the length and the checksum.
        let ip_prefix: [u8; IP_HEADER_BYTES - 8] = [0x45, 0, 0, 0, 0, 0, 0, 0, 64, 6, 0, 0];
        let packet = [&ip_prefix[..], &addresses, &tcp_header].concat();
        let _ = self.socket.send_to(&packet, &target.into());
    }
}

/// Returns the Internet checksum of `bytes`, whose length is even and which are not all zero.
fn compute_checksum(bytes: &[u8]) -> u16 {
    let words = bytes.as_chunks().0.iter().copied().map(u16::from_be_bytes);
    !words.fold(0, |sum: u16, word| {
        let (sum, has_carry) = sum.overflowing_add(word);
        sum + u16::from(has_carry)
    })
}
