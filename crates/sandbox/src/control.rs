//! The socket between the host and a launcher.
//!
//! A command is the address of a routine, with descriptors that arrive at the lowest free numbers.
//! A report starts with a 64-bit tag. No guest ever holds the socket.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use rustix::io::Errno;
use rustix::net::sockopt::{Timeout, set_socket_timeout};
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags,
    SendAncillaryBuffer, SendAncillaryMessage, SendFlags, SocketFlags, SocketType, recvmsg,
    sendmsg, socketpair,
};
use rustix::process::{Signal, pidfd_send_signal};

use crate::error::{Context, SandboxError, SystemError};
use crate::layout::{
    CONTROL_FD, PROGRAM_ADDRESS, PROGRAM_CAPACITY, VARIABLES_ADDRESS, VARIABLES_CAPACITY,
};
use crate::program::{Program, Routine, StepKind};

pub(crate) const TAG_FAILED: u64 = 1;
const TAG_FINISHED: u64 = 2;
const TAG_STARTED: u64 = 3;
const TAG_EXITED: u64 = 4;
const TAG_INIT_EXITED: u64 = 5;

/// An init process cannot signal itself, so it reports its worker's signal as a shell does.
pub(crate) const SIGNAL_EXIT_CODE_BASE: i32 = 128;
const MAX_SIGNAL: i32 = 64;

// The first words of every program.
pub(crate) const FIRST_ROUTINE_POINTER: u64 = PROGRAM_ADDRESS;
const COMMAND_LOOP_POINTER: u64 = PROGRAM_ADDRESS + 8;
const FINISH_ROUTINE_POINTER: u64 = PROGRAM_ADDRESS + 16;

// The first variables of every program.
/// The tag, the address of the failed step and its errno.
pub(crate) const FAILURE_REPORT: u64 = VARIABLES_ADDRESS;
/// The address of the routine to run.
const COMMAND: u64 = FAILURE_REPORT + 24;
const COMMAND_HEADER: u64 = COMMAND + 8;
/// A command's ancillary data, or an exit report. It is cleared before each command.
const MESSAGE_BUFFER: u64 = COMMAND_HEADER + size_of::<libc::msghdr>() as u64;

/// The kernel's `SCM_MAX_FD`.
const MAX_FDS_PER_MESSAGE: usize = 253;
const ANCILLARY_SIZE: usize = rustix::cmsg_space!(ScmRights(MAX_FDS_PER_MESSAGE));
pub(crate) const SETUP_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ExitStatus {
    Code(i32),
    Signal(i32),
}

/// A command, or a worker and its init process. Dropping the handle kills them.
///
/// Killing the init process ends the whole namespace, but only once that process is scheduled.
pub struct WorkerProcess(Vec<OwnedFd>);

impl Drop for WorkerProcess {
    fn drop(&mut self) {
        for pidfd in &self.0 {
            // The only possible error says that the process is already gone.
            let _ = pidfd_send_signal(pidfd, Signal::KILL);
        }
    }
}

pub enum Report {
    /// A setup routine has run.
    Finished,
    /// The child has passed [`crate::ChildRoutine::report_started`].
    Started(WorkerProcess),
    /// The child was reaped. If it was PID 1 of a namespace, that namespace is empty.
    Exited(ExitStatus),
}

/// Returns a program that runs commands until the host closes the socket, and its first bytes.
///
/// The first command only passes a read-only descriptor of a file that starts with those bytes. The
/// launcher maps it over them, and so sees what the host appends.
pub(crate) fn create_program() -> (Program, Vec<u8>) {
    let mut program = Program::default();
    program.add_words(&[0; 3]);
    program.add_variable(32 + size_of::<libc::msghdr>() + ANCILLARY_SIZE);

    let mut first_routine = Routine::default();
    let protection = (libc::PROT_READ | libc::PROT_WRITE) as u64;
    let flags = (libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED) as u64;
    let arguments = [VARIABLES_ADDRESS, VARIABLES_CAPACITY, protection, flags];
    first_routine.add_call("map the variables", libc::SYS_mmap, &arguments);
    first_routine.receive_command(&mut program);
    first_routine.map_first_fd("map the program", PROGRAM_ADDRESS, PROGRAM_CAPACITY);
    first_routine.report_finished();

    let mut command_loop = Routine::default();
    command_loop.receive_command(&mut program);
    command_loop.jump_through(COMMAND);

    let mut finish_routine = Routine::default();
    finish_routine.send_report_and_return(program.add_words(&[TAG_FINISHED]), 8);

    let entries = [first_routine, command_loop, finish_routine]
        .map(|routine| program.add_routine(routine).to_le_bytes());
    let (_, mut bytes) = program.take_pending_bytes();
    bytes[..24].copy_from_slice(entries.as_flattened());
    (program, bytes)
}

impl Routine {
    fn receive_command(&mut self, program: &mut Program) {
        self.clear_bytes(MESSAGE_BUFFER, ANCILLARY_SIZE as u64);
        // msg_iov, msg_iovlen, msg_control and msg_controllen.
        self.store_double_word(COMMAND_HEADER + 16, program.add_words(&[COMMAND, 8]));
        self.store_word(COMMAND_HEADER + 24, 1);
        self.store_double_word(COMMAND_HEADER + 32, MESSAGE_BUFFER);
        self.store_word(COMMAND_HEADER + 40, ANCILLARY_SIZE as u64);
        let arguments = [CONTROL_FD, COMMAND_HEADER];
        self.push_step(
            StepKind::Receive,
            "receive a command",
            libc::SYS_recvmsg,
            &arguments,
            0,
        );
    }

    /// Receives those of `fd_count` descriptors that did not fit into the command's message.
    pub(crate) fn receive_remaining_fds(&mut self, program: &mut Program, fd_count: usize) {
        for _ in 1..fd_count.div_ceil(MAX_FDS_PER_MESSAGE) {
            self.receive_command(program);
        }
    }

    fn send_report_and_return(&mut self, address: u64, length: u64) {
        self.close_range(0, CONTROL_FD - 1);
        self.add_call(
            "send a report",
            libc::SYS_write,
            &[CONTROL_FD, address, length],
        );
        self.jump_through(COMMAND_LOOP_POINTER);
    }

    /// The launcher leaves the routine before it reports, so the host may then erase the routine.
    pub(crate) fn report_finished(&mut self) {
        self.jump_through(FINISH_ROUTINE_POINTER);
    }

    pub(crate) fn report_started(&mut self, program: &mut Program, pidfds: &[u64]) {
        let tag = program.add_words(&[TAG_STARTED]);
        let iovec = program.add_words(&[tag, 8]);
        let level_and_type = (libc::SOL_SOCKET as u64) | ((libc::SCM_RIGHTS as u64) << 32);
        // One word holds up to two descriptors.
        let fd_word = pidfds.iter().rev().fold(0, |word, fd| (word << 32) | fd);
        let length = 16 + 4 * pidfds.len() as u64;
        let ancillary = program.add_words(&[length, level_and_type, fd_word]);
        let header = program.add_words(&[0, 0, iovec, 1, ancillary, 24, 0]);
        self.add_call("report the start", libc::SYS_sendmsg, &[CONTROL_FD, header]);
    }

    /// Waits for the command with `pid`, or else for an init process, and reports its exit.
    ///
    /// The first wait accesses no memory. An init process exits only after all tasks of its
    /// namespace, so none is then left to write a variable.
    pub(crate) fn report_exit(&mut self, program: &mut Program, pid: Option<u64>) {
        let (tag, id_type) = match pid {
            Some(_) => (TAG_EXITED, libc::P_PID),
            None => (TAG_INIT_EXITED, libc::P_ALL),
        };
        let (id_type, id, report) = (id_type.into(), pid.unwrap_or(0), MESSAGE_BUFFER);
        let arguments = [id_type, id, 0, (libc::WEXITED | libc::WNOWAIT) as u64];
        self.add_call("wait for the child", libc::SYS_waitid, &arguments);
        self.clear_variables(program);
        self.store_word(report, tag);
        let arguments = [id_type, id, report + 8, libc::WEXITED as u64];
        self.add_call("reap the child", libc::SYS_waitid, &arguments);
        self.send_report_and_return(report, 40);
    }
}

pub(crate) struct ControlSocket(OwnedFd);

impl AsFd for ControlSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl ControlSocket {
    /// Returns the host's end and the launcher's end.
    pub(crate) fn create_pair() -> Result<(Self, OwnedFd), SystemError> {
        let (host_end, launcher_end) = socketpair(
            AddressFamily::UNIX,
            SocketType::SEQPACKET,
            SocketFlags::CLOEXEC,
            None,
        )
        .context("create a control socket")?;
        set_socket_timeout(&host_end, Timeout::Recv, Some(SETUP_TIMEOUT))
            .context("set the control socket's timeout")?;
        Ok((Self(host_end), launcher_end))
    }

    /// Never blocks: the launcher has at most one command outstanding.
    pub(crate) fn send_command(&self, entry: u64, fds: &[BorrowedFd]) -> Result<(), SystemError> {
        let mut chunks = fds.chunks(MAX_FDS_PER_MESSAGE);
        for chunk in std::iter::once(chunks.next().unwrap_or_default()).chain(chunks) {
            let mut space = [MaybeUninit::uninit(); ANCILLARY_SIZE];
            let mut ancillary = SendAncillaryBuffer::new(&mut space);
            ancillary.push(SendAncillaryMessage::ScmRights(chunk));
            let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
            sendmsg(
                &self.0,
                &[IoSlice::new(&entry.to_le_bytes())],
                &mut ancillary,
                flags,
            )
            .context("send a command to the launcher")?;
        }
        Ok(())
    }

    /// Returns `None` if no report arrives: at once with `DONTWAIT`, else within the setup timeout.
    pub(crate) fn receive_report(
        &self,
        program: &Program,
        flags: RecvFlags,
    ) -> Result<Option<Report>, SandboxError> {
        let mut bytes = [0; 40];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
        let mut ancillary = RecvAncillaryBuffer::new(&mut space);
        let result = rustix::io::retry_on_intr(|| {
            let flags = flags | RecvFlags::CMSG_CLOEXEC;
            recvmsg(
                &self.0,
                &mut [IoSliceMut::new(&mut bytes)],
                &mut ancillary,
                flags,
            )
        });
        let message = match result {
            Err(Errno::AGAIN) => return Ok(None),
            Err(Errno::CONNRESET) => return Err(SandboxError::LauncherExited),
            other => other.context("receive a report from the launcher")?,
        };
        let get_word = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
        let get_integer = |offset: usize| i32::from_le_bytes(bytes.as_chunks().0[offset / 4]);
        let report = match (get_word(0), ancillary.drain().next()) {
            (0, _) => return Err(SandboxError::LauncherExited),
            (TAG_FAILED, _) => {
                return Err(SandboxError::Step(SystemError {
                    operation: program.get_operation(get_word(1)).to_owned(),
                    cause: io::Error::from_raw_os_error(get_integer(16)),
                }));
            }
            (TAG_FINISHED, _) => Report::Finished,
            (TAG_STARTED, Some(RecvAncillaryMessage::ScmRights(fds)))
                if !message.flags.contains(ReturnFlags::CTRUNC) =>
            {
                Report::Started(WorkerProcess(fds.collect()))
            }
            // The tag is followed by a siginfo_t, with si_code at 8 and si_status at 24.
            (tag @ (TAG_EXITED | TAG_INIT_EXITED), _) => {
                let status = get_integer(8 + 24);
                let signal = status - SIGNAL_EXIT_CODE_BASE;
                let is_signal = tag == TAG_INIT_EXITED && (1..=MAX_SIGNAL).contains(&signal);
                Report::Exited(match get_integer(8 + 8) {
                    libc::CLD_EXITED if is_signal => ExitStatus::Signal(signal),
                    libc::CLD_EXITED => ExitStatus::Code(status),
                    _ => ExitStatus::Signal(status),
                })
            }
            _ => return Err(SandboxError::UnexpectedReport),
        };
        Ok(Some(report))
    }
}
