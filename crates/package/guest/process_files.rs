//! The files of `/dev` and `/proc` whose content depends on the calling process.

use core::ffi::{CStr, c_char, c_int};

use crate::fail_call;

pub const O_WRONLY: c_int = 0o1;
pub const O_APPEND: c_int = 0o2000;
pub const O_CLOEXEC: c_int = 0o2_000_000;
const O_ACCMODE: c_int = 0o3;
const F_DUPFD: c_int = 0;
const F_DUPFD_CLOEXEC: c_int = 1030;
const FIONREAD: u64 = 0x541b;
const SEEK_CUR: c_int = 1;
const EOPNOTSUPP: c_int = 95;
const RUSAGE_SELF: c_int = 0;
const CLOCK_REALTIME: c_int = 0;
const CLOCK_BOOTTIME: c_int = 7;
const PAGE_SIZE: i64 = 4096;

const STAT_FORMAT: &CStr = c"%d (%.15s) R %d 0 0 0 -1 0 0 0 0 0 %ld %ld %ld %ld 0 0 0 0 0 %ld %ld \
    0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0\n";

unsafe extern "C" {
    static program_invocation_short_name: *const c_char;
    safe fn clock_gettime(clock: c_int, time: &mut [i64; 2]) -> c_int;
    safe fn getpid() -> c_int;
    safe fn getppid() -> c_int;
    safe fn getrusage(scope: c_int, usage: &mut [i64; 18]) -> c_int;
    safe fn lseek(fd: c_int, offset: i64, origin: c_int) -> i64;
    safe fn pipe2(fds: &mut [c_int; 2], flags: c_int) -> c_int;
    safe fn times(tick_counts: &mut [i64; 4]) -> i64;
    fn close(fd: c_int) -> c_int;
    fn fcntl(fd: c_int, command: c_int, ...) -> c_int;
    fn ioctl(fd: c_int, request: u64, ...) -> c_int;
    // Unlike `dprintf`, this allocates nothing, so an allocator can open these files.
    fn snprintf(text: *mut u8, capacity: usize, format: *const c_char, ...) -> c_int;
    fn write(fd: c_int, bytes: *const u8, length: usize) -> isize;
}

/// Returns the result of `open` for a pipe that holds the formatted text.
macro_rules! open_text {
    ($format:expr, $($argument:expr),+) => {{
        let mut text = [0; 512];
        // SAFETY: the capacity is that of `text`, and each use has the arguments of its format.
        let length = unsafe { snprintf(text.as_mut_ptr(), text.len(), $format.as_ptr(), $($argument),+) };
        open_pipe(text.get(..length as usize)?)
    }};
}

/// Returns the result of `open`, or `None` if `path` is no such file.
pub fn open_process_file(path: &[u8], flags: c_int) -> Option<c_int> {
    let fd = match path {
        b"/dev/stdin" => 0,
        b"/dev/stdout" => 1,
        b"/dev/stderr" => 2,
        b"/proc/stat" => return open_system_statistics(),
        _ if path.starts_with(b"/dev/") => parse_number(path.strip_prefix(b"/dev/fd/")?)?,
        _ => match strip_own_directory(path)? {
            name @ (b"stat" | b"statm") => return open_process_statistics(name),
            name => parse_number(name.strip_prefix(b"fd/")?)?,
        },
    };
    Some(duplicate_descriptor(fd, flags))
}

fn parse_number(digits: &[u8]) -> Option<c_int> {
    str::from_utf8(digits).ok()?.parse().ok()
}

fn strip_own_directory(path: &[u8]) -> Option<&[u8]> {
    let mut parts = path
        .strip_prefix(b"/proc/")?
        .splitn(2, |byte| *byte == b'/');
    let (process, name) = (parts.next()?, parts.next()?);
    (process == b"self" || parse_number(process) == Some(getpid())).then_some(name)
}

/// Linux would open a regular file again, with an offset of its own. This fails unless the shared
/// offset is the one that the new description would have.
fn duplicate_descriptor(fd: c_int, flags: c_int) -> c_int {
    let offset = lseek(fd, 0, SEEK_CUR);
    let mut unread_length: c_int = 0;
    // SAFETY: the request writes one integer.
    unsafe { ioctl(fd, FIONREAD, &raw mut unread_length) };
    let has_same_offset = match (flags & O_ACCMODE, flags & O_APPEND) {
        (0, _) => offset == 0,
        (_, 0) => offset == 0 && unread_length == 0,
        _ => unread_length == 0,
    };
    if offset >= 0 && !has_same_offset {
        return fail_call(EOPNOTSUPP);
    }
    let command = match flags & O_CLOEXEC {
        0 => F_DUPFD,
        _ => F_DUPFD_CLOEXEC,
    };
    // SAFETY: the command takes no pointer.
    unsafe { fcntl(fd, command, 0) }
}

/// Without `/proc`, the kernel reports only the peak of the resident size.
fn open_process_statistics(name: &[u8]) -> Option<c_int> {
    let (mut usage, mut tick_counts) = ([0; _], [0; _]);
    getrusage(RUSAGE_SELF, &mut usage);
    let byte_count = usage[4] * 1024;
    let page_count = byte_count / PAGE_SIZE;
    if name == b"statm" {
        return Some(open_text!(c"%ld %ld 0 0 0 0 0\n", page_count, page_count));
    }
    times(&mut tick_counts);
    Some(open_text!(
        STAT_FORMAT,
        getpid(),
        program_invocation_short_name,
        getppid(),
        tick_counts[0],
        tick_counts[1],
        tick_counts[2],
        tick_counts[3],
        byte_count,
        page_count
    ))
}

/// psutil needs the boot time to identify a process. The machine's CPU times stay hidden.
fn open_system_statistics() -> Option<c_int> {
    let [now, uptime] = [CLOCK_REALTIME, CLOCK_BOOTTIME].map(|clock| {
        let mut time = [0; _];
        clock_gettime(clock, &mut time);
        time
    });
    let boot_time = now[0] - uptime[0] - i64::from(now[1] < uptime[1]);
    Some(open_text!(
        c"cpu  0 0 0 0 0 0 0 0 0 0\nbtime %ld\n",
        boot_time
    ))
}

fn open_pipe(content: &[u8]) -> c_int {
    let mut fds = [-1; _];
    if pipe2(&mut fds, O_CLOEXEC) == 0 {
        // SAFETY: the length is that of `content`, and this function owns the descriptor.
        unsafe {
            write(fds[1], content.as_ptr(), content.len());
            close(fds[1]);
        }
    }
    fds[0]
}
