//! Reads the state of a slot's processes from `/proc`. A process that is gone has no state.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;

/// Names that a guest chose may be invalid UTF-8.
pub(crate) fn read_proc_file(pid: u32, name: &str) -> String {
    String::from_utf8_lossy(&fs::read(format!("/proc/{pid}/{name}")).unwrap_or_default()).into()
}

/// Returns the trimmed rest of the first line of `text` that starts with `prefix`.
pub fn read_proc_field<'a>(text: &'a str, prefix: &str) -> Option<&'a str> {
    text.lines()
        .find_map(|line| line.strip_prefix(prefix))
        .map(str::trim)
}

/// Returns 0 if `text` has no line that starts with `prefix`.
pub fn read_proc_number(text: &str, prefix: &str) -> u64 {
    let value = read_proc_field(text, prefix).unwrap_or_default();
    value.trim_end_matches(" kB").parse().unwrap_or(0)
}

/// Returns the field of `/proc/PID/stat` that has `number` in proc_pid_stat(5).
pub fn read_stat_field(stat: &str, number: usize) -> Option<u64> {
    // The name is field 2, and may contain spaces and parentheses.
    let mut fields = stat.rsplit_once(") ")?.1.split_whitespace();
    fields.nth(number.checked_sub(3)?)?.parse().ok()
}

/// Returns the numbers that name the entries of a directory such as `task` or `fd`.
pub fn list_proc_entries(pid: u32, directory: &str) -> Vec<u32> {
    let entries = fs::read_dir(format!("/proc/{pid}/{directory}"));
    let entries = entries.into_iter().flatten().flatten();
    entries
        .filter_map(|entry| entry.file_name().to_str()?.parse().ok())
        .collect()
}

pub fn list_threads(pid: u32) -> Vec<u32> {
    list_proc_entries(pid, "task")
}

/// Returns the child processes of all threads of `pid`.
pub fn list_children(pid: u32) -> Vec<u32> {
    let read_children = |tid: u32| read_proc_file(pid, &format!("task/{tid}/children"));
    let text: String = list_threads(pid).into_iter().map(read_children).collect();
    text.split_whitespace()
        .filter_map(|child| child.parse().ok())
        .collect()
}

/// Returns the newest thread of each of `pids` and of each of their descendants. A leader that has
/// exited shows neither memory nor descriptors.
pub(crate) fn list_live_threads(mut pids: Vec<u32>) -> Vec<u32> {
    let mut tids = Vec::new();
    while let Some(pid) = pids.pop() {
        tids.push(list_threads(pid).pop().unwrap_or(pid));
        pids.extend(list_children(pid));
    }
    tids
}

pub(crate) fn shares_address_space(first_tid: u32, second_tid: u32) -> bool {
    const KCMP_VM: i32 = 1;
    // SAFETY: with KCMP_VM, the kernel accesses no memory of the caller.
    unsafe { libc::syscall(libc::SYS_kcmp, first_tid, second_tid, KCMP_VM, 0, 0) == 0 }
}

/// Returns the first area that ends above `address` and has `required_flags`. Writes its name to
/// `name`, unless that is empty. Needs Linux 6.11.
pub fn query_next_area(
    maps: &File,
    address: u64,
    required_flags: u32,
    name: &mut [u8],
) -> io::Result<Option<libc::procmap_query>> {
    // SAFETY: the structure holds only integers. The kernel writes it, and at most
    // `vma_name_size` bytes to `name`.
    unsafe {
        let mut query: libc::procmap_query = std::mem::zeroed();
        query.size = size_of_val(&query) as u64;
        query.query_flags = (libc::PROCMAP_QUERY_COVERING_OR_NEXT_VMA | required_flags).into();
        query.query_addr = address;
        if !name.is_empty() {
            query.vma_name_addr = name.as_mut_ptr().expose_provenance() as u64;
            query.vma_name_size = name.len().try_into().map_err(io::Error::other)?;
        }
        if libc::ioctl(maps.as_raw_fd(), libc::PROCMAP_QUERY, &raw mut query) == 0 {
            return Ok(Some(query));
        }
    }
    match io::Error::last_os_error() {
        error if error.kind() == io::ErrorKind::NotFound => Ok(None),
        error => Err(error),
    }
}

/// Returns the inode of each shared anonymous mapping of the process of `tid`.
pub(crate) fn list_shared_anonymous_inodes(tid: u32) -> Vec<u64> {
    const NAME: &str = "/dev/zero (deleted)";
    // The kernel skips private mappings for a query, and formats no text.
    let query_inodes = || -> io::Result<Vec<u64>> {
        let maps = File::open(format!("/proc/{tid}/maps"))?;
        let (mut inodes, mut name, mut address) = (Vec::new(), [0; 4096], 0);
        while let Some(area) =
            query_next_area(&maps, address, libc::PROCMAP_QUERY_VMA_SHARED, &mut name)?
        {
            inodes.extend(name.starts_with(NAME.as_bytes()).then_some(area.inode));
            address = area.vma_end;
        }
        Ok(inodes)
    };
    query_inodes().unwrap_or_else(|_| {
        (read_proc_file(tid, "maps").lines())
            .filter_map(|line| line.strip_suffix(NAME)?.split(' ').nth(4)?.parse().ok())
            .collect()
    })
}
