//! The checkpoint of a descriptor table.

use std::fs::File;
use std::io::{self, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{FileTypeExt, MetadataExt};

use clonesafe_sandbox::{Context, list_proc_entries, read_proc_field};
use rustix::fs::RawDir;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use super::channels::{add_pipe_end, add_socket_channels};
use super::data_writer::DataWriter;
use super::sockets::classify_socket;
use super::tmp::TmpSnapshot;
use super::{DumpTarget, convert_to_guest_path, parse_field, read_proc_file, read_proc_link};
use crate::clocks::NANOSECONDS_PER_SECOND;
use crate::error::CheckpointError;
use crate::format::{Clocks, Descriptor, EpollRegistration, FileTable, OpenFile, OpenFileKind};
use crate::socket_options::read_options;

/// The flags that can be given to `open` again without side effects.
const KEPT_FLAGS: i32 = libc::O_ACCMODE | libc::O_APPEND | libc::O_NONBLOCK | libc::O_PATH;

/// An open file of the process, as first seen at `fd`.
struct InspectedFile {
    fd: u32,
    /// The host's duplicate.
    file: File,
    inode: u64,
    link: String,
    fdinfo: String,
}

pub(super) fn dump_files(
    pid: u32,
    target: &DumpTarget,
    tmp: &mut TmpSnapshot,
    writer: &mut DataWriter,
) -> Result<FileTable, CheckpointError> {
    let (descriptors, files) = inspect_descriptors(pid)?;
    let mut table = FileTable {
        descriptors,
        ..FileTable::default()
    };
    let mut pipe_inodes = Vec::new();
    let mut connections = Vec::new();
    for (index, inspected) in files.iter().enumerate() {
        let InspectedFile {
            fd,
            file,
            inode,
            link,
            fdinfo,
        } = inspected;
        let refuse =
            |what: &str| CheckpointError::Unsupported(format!("{what} at descriptor {fd}"));
        let flags = i32::try_from(parse_field(fdinfo, "flags:", 8)?).unwrap_or(0) & KEPT_FLAGS;
        let metadata = file.metadata().context("inspect a descriptor")?;
        let file_type = metadata.file_type();
        let kind = match (link.as_str(), convert_to_guest_path(link)) {
            (_, Some(path)) if file_type.is_dir() && !super::is_unlinked(&path) => {
                let offset = convert_directory_offset(file, parse_field(fdinfo, "pos:", 10)?);
                let offset =
                    offset.ok_or_else(|| refuse(&format!("a partly read directory, {path},")))?;
                OpenFileKind::Path { path, offset }
            }
            (_, Some(path)) if !super::is_unlinked(&path) => OpenFileKind::Path {
                path,
                offset: parse_field(fdinfo, "pos:", 10)?,
            },
            // With another name left, a copy would no longer be the same file.
            (_, Some(_)) if file_type.is_file() && metadata.nlink() == 0 => {
                let readable = File::open(format!("/proc/self/fd/{}", file.as_raw_fd()));
                let path =
                    tmp.add_unlinked_file(&readable.context("open a deleted file")?, writer)?;
                OpenFileKind::Path {
                    path,
                    offset: parse_field(fdinfo, "pos:", 10)?,
                }
            }
            (_, None) if file_type.is_fifo() && *inode == target.output_inode => {
                OpenFileKind::Output
            }
            (_, None) if file_type.is_fifo() => {
                add_pipe_end(file, *inode, flags, &mut pipe_inodes, &mut table.channels)?
            }
            (_, None) if file_type.is_socket() => {
                if read_proc_field(fdinfo, "scm_fds:").is_some_and(|count| count != "0") {
                    return Err(refuse("unreceived descriptors in a socket"));
                }
                let kind = classify_socket(pid, file.as_fd(), target)?;
                if kind == OpenFileKind::ResetConnection {
                    connections.push((index, file.as_fd()));
                }
                kind
            }
            ("anon_inode:[eventpoll]", _) => parse_epoll(inspected, &table.descriptors, &files)?,
            ("anon_inode:[eventfd]", _) => OpenFileKind::Event {
                count: parse_field(fdinfo, "eventfd-count:", 16)?,
                is_semaphore: is_semaphore(file).context("inspect an eventfd")?,
            },
            ("anon_inode:[timerfd]", _) => parse_timer(fdinfo, &Clocks::read())?,
            ("anon_inode:[signalfd]", _) => OpenFileKind::Signal {
                mask: parse_field(fdinfo, "sigmask:", 16)?,
            },
            (_, path) => return Err(refuse(path.as_ref().unwrap_or(link))),
        };
        table.open_files.push(OpenFile {
            flags,
            socket_options: read_options(file.as_fd()),
            kind,
        });
    }
    add_socket_channels(&connections, target.extra_addresses, &mut table)?;
    if table
        .open_files
        .iter()
        .all(|file| file.kind != OpenFileKind::PendingCall)
    {
        let description = "a Runtime API call that another process made".to_owned();
        return Err(CheckpointError::Unsupported(description));
    }
    Ok(table)
}

fn inspect_descriptors(pid: u32) -> Result<(Vec<Descriptor>, Vec<InspectedFile>), CheckpointError> {
    let process = Pid::from_raw(pid.cast_signed()).ok_or(CheckpointError::ProcessExited)?;
    let pidfd = pidfd_open(process, PidfdFlags::empty()).context("open a pidfd")?;
    let (mut descriptors, mut files) = (Vec::new(), Vec::<InspectedFile>::new());
    for fd in list_proc_entries(pid, "fd") {
        let link = read_proc_link(pid, &format!("fd/{fd}"))?;
        let fdinfo = read_proc_file(pid, &format!("fdinfo/{fd}"))?;
        let closes_on_exec = parse_field(&fdinfo, "flags:", 8)? & libc::O_CLOEXEC as u64 != 0;
        let is_duplicate =
            |other: &InspectedFile| other.link == link && is_same_file(pid, other.fd, fd);
        let open_file_index = files.iter().position(is_duplicate).unwrap_or(files.len());
        if open_file_index == files.len() {
            let duplicate = pidfd_getfd(&pidfd, fd.cast_signed(), PidfdGetfdFlags::empty());
            let file = File::from(duplicate.with_context(|| format!("duplicate descriptor {fd}"))?);
            let inode = file.metadata().context("inspect a descriptor")?.ino();
            files.push(InspectedFile {
                fd,
                file,
                inode,
                link,
                fdinfo,
            });
        }
        descriptors.push(Descriptor {
            fd: fd.into(),
            open_file_index,
            closes_on_exec,
        });
    }
    Ok((descriptors, files))
}

/// Returns the offset that continues a listing in the restored directory, or `None` if entries
/// remain. Their order and offsets depend on the kernel and on the order of their creation.
fn convert_directory_offset(directory: &File, offset: u64) -> Option<u64> {
    const END_OFFSET: u64 = i32::MAX as u64;
    if offset == 0 {
        return Some(0);
    }
    let mut buffer = [MaybeUninit::uninit(); 1024];
    let is_exhausted = RawDir::new(directory, &mut buffer).next().is_none();
    is_exhausted.then_some(END_OFFSET)
}

/// Changes the counter. Kernels before 6.5 do not show the mode in `fdinfo`.
fn is_semaphore(mut eventfd: &File) -> io::Result<bool> {
    let mut value = 2u64.to_ne_bytes();
    rustix::io::ioctl_fionbio(eventfd, true)?;
    // The write fails only if the counter is already large.
    let _ = eventfd.write(&value);
    eventfd.read_exact(&mut value)?;
    Ok(u64::from_ne_bytes(value) == 1)
}

fn is_same_file(pid: u32, first_fd: u32, second_fd: u32) -> bool {
    const KCMP_FILE: u64 = 0;
    let [pid, first_fd, second_fd] = [pid, first_fd, second_fd].map(u64::from);
    // SAFETY: KCMP_FILE takes no pointer.
    unsafe { libc::syscall(libc::SYS_kcmp, pid, pid, KCMP_FILE, first_fd, second_fd) == 0 }
}

/// Parses lines such as `tfd: 5 events: 19 data: 5 pos:0 ino:61af sdev:7`.
fn parse_epoll(
    epoll: &InspectedFile,
    descriptors: &[Descriptor],
    files: &[InspectedFile],
) -> Result<OpenFileKind, CheckpointError> {
    let parse_line = |line: &str| {
        let words: Vec<_> = line
            .split([' ', ':'])
            .filter(|word| !word.is_empty())
            .collect();
        let [
            "tfd",
            fd,
            "events",
            events,
            "data",
            data,
            "pos",
            _,
            "ino",
            inode,
            ..,
        ] = words[..]
        else {
            return None;
        };
        let registration = EpollRegistration {
            fd: fd.parse().ok()?,
            events: u32::from_str_radix(events, 16).ok()?,
            user_data: u64::from_str_radix(data, 16).ok()?,
        };
        Some((registration, u64::from_str_radix(inode, 16).ok()?))
    };
    let mut registrations = Vec::new();
    for line in epoll.fdinfo.lines().filter(|line| line.starts_with("tfd:")) {
        let (registration, inode) =
            parse_line(line).ok_or(CheckpointError::KernelFormat("epoll"))?;
        let descriptor = descriptors
            .iter()
            .find(|descriptor| descriptor.fd == registration.fd);
        if descriptor.is_none_or(|descriptor| files[descriptor.open_file_index].inode != inode) {
            let description = format!(
                "an epoll registration of closed descriptor {}",
                registration.fd
            );
            return Err(CheckpointError::Unsupported(description));
        }
        registrations.push(registration);
    }
    Ok(OpenFileKind::Epoll { registrations })
}

/// Converts the remaining time and the unread expirations to the first unread deadline.
fn parse_timer(fdinfo: &str, now: &Clocks) -> Result<OpenFileKind, CheckpointError> {
    let parse_duration = |prefix| {
        let pair = read_proc_field(fdinfo, prefix)?.trim_matches(['(', ')']);
        let (seconds, nanoseconds) = pair.split_once(", ")?;
        Some(
            seconds.parse::<u64>().ok()? * NANOSECONDS_PER_SECOND
                + nanoseconds.parse::<u64>().ok()?,
        )
    };
    let invalid = || CheckpointError::KernelFormat("timerfd");
    let remaining_ns = parse_duration("it_value:").ok_or_else(invalid)?;
    let interval_ns = parse_duration("it_interval:").ok_or_else(invalid)?;
    let clock_id = i32::try_from(parse_field(fdinfo, "clockid:", 10)?).map_err(|_| invalid())?;
    let unread_count = parse_field(fdinfo, "ticks:", 10)?;
    let deadline_ns = if remaining_ns == 0 && unread_count == 0 {
        0
    } else {
        // An expired periodic timer is not restarted until it is read, and shows no remaining time.
        let elapsed_ns = if remaining_ns == 0 {
            0
        } else {
            unread_count * interval_ns
        };
        (now.get_time_ns(clock_id).cast_unsigned() + remaining_ns)
            .saturating_sub(elapsed_ns)
            .max(1)
    };
    Ok(OpenFileKind::Timer {
        clock_id,
        deadline_ns,
        interval_ns,
    })
}
