//! The host's view of an address space that a launcher shares with its workers, one at a time.

use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::LazyLock;

use rustix::fs::{MemfdFlags, fstat, major, memfd_create, minor};

use crate::error::{Context, SystemError};
use crate::host::write_setting;
use crate::layout::{PROGRAM_ADDRESS, RESERVED_ADDRESSES};
use crate::procfs::{read_proc_file, read_proc_number};

const PROCMAP_QUERY: libc::Ioctl = libc::_IOWR::<AreaQuery>(b'f' as u32, 17);
const IS_READ_WRITE: u64 = 0x03;
const IS_SHARED: u64 = 0x08;
const QUERY_COVERING_OR_NEXT_AREA: u64 = 0x10;
const PAGEMAP_SCAN: libc::Ioctl = libc::_IOWR::<ScanArguments>(b'f' as u32, 16);
const PAGE_IS_FILE: u64 = 1 << 2;
const PAGE_IS_PRESENT: u64 = 1 << 3;
const PAGE_IS_SWAPPED: u64 = 1 << 4;
const PAGE_IS_HUGE: u64 = 1 << 6;
const RANGES_PER_SCAN: usize = 256;

/// Returns whether workers run in their launcher's address space, and not in a fork of it.
///
/// That needs Linux 6.11. `journal/retained-address-space.md` has the gains and the costs.
pub fn is_memory_retention_enabled() -> bool {
    static IS_ENABLED: LazyLock<bool> = LazyLock::new(|| {
        std::env::var("CLONESAFE_RETAIN_MEMORY").as_deref() != Ok("off")
            && check_kernel_support()
                .inspect_err(|error| tracing::info!(%error, "each resume forks an address space"))
                .is_ok()
    });
    *IS_ENABLED
}

fn check_kernel_support() -> Result<(), SystemError> {
    // SAFETY: sealing an empty range changes nothing.
    if unsafe { libc::syscall(libc::SYS_mseal, 0usize, 0usize, 0usize) } != 0 {
        return Err(io::Error::last_os_error()).context("call mseal");
    }
    let own_space = AddressSpace {
        pid: std::process::id(),
    };
    own_space.list_areas()?;
    own_space
        .find_pages([(PageKind::Private, &[RESERVED_ADDRESSES])])
        .map(drop)
}

/// What `/proc/PID/maps` shows of one mapping, without its name.
#[derive(Clone, Debug, PartialEq)]
pub struct Area {
    pub range: Range<u64>,
    pub attributes: AreaAttributes,
}

/// These are equal in all parts of a split mapping.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct AreaAttributes {
    /// The `PROT_` bits and [`IS_SHARED`].
    permissions: u64,
    device: [u32; 2],
    inode: u64,
    /// The file offset minus the address, modulo 2^64, or 0 without a file.
    displacement: u64,
}

impl AreaAttributes {
    pub fn is_anonymous(&self) -> bool {
        (self.device, self.inode) == ([0; 2], 0)
    }

    pub fn is_private_and_writable(&self) -> bool {
        self.permissions & (IS_READ_WRITE | IS_SHARED) == IS_READ_WRITE
    }
}

/// `struct procmap_query`.
#[repr(C)]
#[derive(Default)]
struct AreaQuery {
    size: u64,
    flags: u64,
    address: u64,
    start: u64,
    end: u64,
    permissions: u64,
    page_size: u64,
    offset: u64,
    inode: u64,
    device: [u32; 2],
    name_and_build_id: [u64; 3],
}

/// `struct pm_scan_arg`.
#[repr(C)]
#[derive(Default)]
struct ScanArguments {
    size: u64,
    flags: u64,
    start: u64,
    end: u64,
    walk_end: u64,
    ranges_address: u64,
    range_capacity: u64,
    max_page_count: u64,
    inverted_mask: u64,
    required_mask: u64,
    any_mask: u64,
    return_mask: u64,
}

/// A subset of the pages that have a page table entry.
#[derive(Clone, Copy, PartialEq)]
pub enum PageKind {
    /// Not the page of a file. The kernel reads each page's descriptor to tell.
    Private,
    /// Not part of a huge mapping. The page tables alone tell.
    Small,
}

pub struct AddressSpaceUsage {
    pub page_table_bytes: u64,
    pub has_locked_areas: bool,
}

/// Each query opens its file in `/proc`, because a host has thousands of slots and few descriptors.
pub struct AddressSpace {
    /// A process that the host has not reaped.
    pub(crate) pid: u32,
}

impl AddressSpace {
    fn open_file(&self, name: &str) -> Result<File, SystemError> {
        let path = format!("/proc/{}/{name}", self.pid);
        File::open(&path).with_context(|| format!("open {path}"))
    }

    /// Returns all mappings, in ascending order.
    pub fn list_areas(&self) -> Result<Vec<Area>, SystemError> {
        query_areas(&self.open_file("maps")?, 0)
    }

    /// Returns, for each query, the runs of pages of its kind in its ranges, in the order of those.
    pub fn find_pages<const N: usize>(
        &self,
        queries: [(PageKind, &[Range<u64>]); N],
    ) -> Result<[Vec<Range<u64>>; N], SystemError> {
        let (pagemap, mut results) = (self.open_file("pagemap")?, [const { Vec::new() }; N]);
        for ((kind, ranges), runs) in queries.into_iter().zip(&mut results) {
            for range in ranges {
                scan_pages(&pagemap, range.clone(), kind, runs)?;
            }
        }
        Ok(results)
    }

    pub fn read_usage(&self) -> Result<AddressSpaceUsage, SystemError> {
        let mut status = String::with_capacity(4096);
        (self.open_file("status")?.read_to_string(&mut status))
            .context("read the launcher's status")?;
        Ok(AddressSpaceUsage {
            page_table_bytes: read_proc_number(&status, "VmPTE:") << 10,
            has_locked_areas: read_proc_number(&status, "VmLck:") != 0,
        })
    }

    /// Keeps `getrusage` from reporting the peak of an earlier worker.
    pub fn reset_peak_size(&self) -> Result<(), SystemError> {
        write_setting(format!("/proc/{}/clear_refs", self.pid), "5")
    }
}

fn query_areas(maps: &File, required_permissions: u64) -> Result<Vec<Area>, SystemError> {
    let mut areas: Vec<Area> = Vec::new();
    loop {
        let mut query = AreaQuery {
            size: size_of::<AreaQuery>() as u64,
            flags: QUERY_COVERING_OR_NEXT_AREA | required_permissions,
            address: areas.last().map_or(0, |area| area.range.end),
            ..AreaQuery::default()
        };
        // SAFETY: the request accesses only `query`, whose buffers have a size of 0.
        if unsafe { libc::ioctl(maps.as_raw_fd(), PROCMAP_QUERY, &raw mut query) } != 0 {
            return match io::Error::last_os_error() {
                error if error.kind() == io::ErrorKind::NotFound => Ok(areas),
                error => Err(error).context("query a mapping"),
            };
        }
        let is_file = (query.device, query.inode) != ([0; 2], 0);
        areas.push(Area {
            range: query.start..query.end,
            attributes: AreaAttributes {
                permissions: query.permissions,
                device: query.device,
                inode: query.inode,
                displacement: u64::from(is_file) * query.offset.wrapping_sub(query.start),
            },
        });
    }
}

/// Returns the inode of each shared anonymous mapping of the process of `tid`.
pub(crate) fn list_shared_anonymous_inodes(tid: u32) -> Vec<u64> {
    /// The device of all memfds and shared anonymous objects.
    static DEVICE: LazyLock<Option<[u32; 2]>> = LazyLock::new(|| {
        let device = fstat(memfd_create("probe", MemfdFlags::CLOEXEC).ok()?)
            .ok()?
            .st_dev;
        Some([major(device), minor(device)])
    });
    let maps = File::open(format!("/proc/{tid}/maps")).context("open a memory map");
    // The kernel formats no text for a query, which needs Linux 6.11.
    if let Ok(areas) = maps.and_then(|maps| query_areas(&maps, IS_SHARED))
        && let Some(device) = *DEVICE
    {
        let is_anonymous =
            |area: &&Area| area.attributes.device == device && area.range.start != PROGRAM_ADDRESS;
        return areas
            .iter()
            .filter(is_anonymous)
            .map(|area| area.attributes.inode)
            .collect();
    }
    let text = read_proc_file(tid, "maps");
    let lines = text
        .lines()
        .filter_map(|line| line.strip_suffix("/dev/zero (deleted)"));
    lines
        .filter_map(|line| line.split(' ').nth(4)?.parse().ok())
        .collect()
}

/// Appends the runs of pages of `kind` in `addresses` to `runs`, in ascending order.
fn scan_pages(
    pagemap: &File,
    mut addresses: Range<u64>,
    kind: PageKind,
    runs: &mut Vec<Range<u64>>,
) -> Result<(), SystemError> {
    let excluded_category = match kind {
        PageKind::Private => PAGE_IS_FILE,
        PageKind::Small => PAGE_IS_HUGE,
    };
    // Each `struct page_region` has a start, an end and categories.
    let mut regions = [[0u64; 3]; RANGES_PER_SCAN];
    while !addresses.is_empty() {
        let mut arguments = ScanArguments {
            size: size_of::<ScanArguments>() as u64,
            start: addresses.start,
            end: addresses.end,
            ranges_address: regions.as_mut_ptr().expose_provenance() as u64,
            range_capacity: RANGES_PER_SCAN as u64,
            inverted_mask: excluded_category,
            required_mask: excluded_category,
            any_mask: PAGE_IS_PRESENT | PAGE_IS_SWAPPED,
            ..ScanArguments::default()
        };
        let fd = pagemap.as_raw_fd();
        // SAFETY: the request writes to `arguments`, and to at most `range_capacity` regions.
        let result = unsafe { libc::ioctl(fd, PAGEMAP_SCAN, &raw mut arguments) };
        let region_count = usize::try_from(result).map_err(|_| io::Error::last_os_error());
        let found_regions = &regions[..region_count.context("scan page tables")?];
        runs.extend(found_regions.iter().map(|region| region[0]..region[1]));
        addresses.start = arguments.walk_end;
    }
    Ok(())
}
