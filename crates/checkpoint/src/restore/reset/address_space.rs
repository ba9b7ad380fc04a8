//! The kernel's description of an address space that a launcher shares with its workers.

use std::fs::{self, File};
use std::io::{self, Read};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::LazyLock;

use clonesafe_sandbox::layout::RESERVED_ADDRESSES;
use clonesafe_sandbox::{Context, GUEST_ROOT, SystemError, query_next_area, read_proc_number};

use super::ranges::Ranges;
use crate::restore::memory::READ_WRITE;

const PAGEMAP_SCAN: libc::Ioctl = libc::_IOWR::<ScanArguments>(b'f' as u32, 16);
const PAGE_IS_FILE: u64 = 1 << 2;
const PAGE_IS_PRESENT: u64 = 1 << 3;
const PAGE_IS_SWAPPED: u64 = 1 << 4;
const PAGE_IS_HUGE: u64 = 1 << 6;
const REGIONS_PER_SCAN: usize = 256;

/// Returns whether workers run in their launcher's address space, and not in a fork of it.
///
/// That needs Linux 6.11. `journal/decisions/retained-address-space.md` has the gains and the costs.
pub fn is_memory_retention_enabled() -> bool {
    static IS_ENABLED: LazyLock<bool> = LazyLock::new(|| {
        let own_space = AddressSpace {
            pid: std::process::id(),
        };
        std::env::var("CLONESAFE_RETAIN_MEMORY").as_deref() != Ok("off")
            // SAFETY: sealing an empty range changes nothing.
            && unsafe { libc::syscall(libc::SYS_mseal, 0usize, 0usize, 0usize) } == 0
            && own_space.list_areas().is_ok()
            && (own_space.find_pages([(PageKind::Private, &[RESERVED_ADDRESSES])])).is_ok()
    });
    *IS_ENABLED
}

#[derive(Clone)]
pub(super) struct Area {
    pub range: Range<u64>,
    pub attributes: AreaAttributes,
}

/// These are equal in all parts of a split mapping.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct AreaAttributes {
    /// The `PROT_` bits and `PROCMAP_QUERY_VMA_SHARED`.
    permissions: u64,
    /// `None` for what a guest can map too: anonymous memory, and files below its root.
    pub host_file: Option<MappedFile>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) struct MappedFile {
    device: [u32; 2],
    inode: u64,
    /// The file offset minus the address, modulo 2^64.
    displacement: u64,
}

impl AreaAttributes {
    pub(super) fn is_private_and_writable(&self) -> bool {
        self.permissions & (READ_WRITE | u64::from(libc::PROCMAP_QUERY_VMA_SHARED)) == READ_WRITE
    }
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
    regions_address: u64,
    region_capacity: u64,
    max_page_count: u64,
    inverted_mask: u64,
    required_mask: u64,
    any_mask: u64,
    return_mask: u64,
}

/// A subset of the pages that have a page table entry.
#[derive(Clone, Copy)]
pub(super) enum PageKind {
    /// Not the page of a file. The kernel reads each page's descriptor to find these.
    Private,
    /// Not part of a huge mapping. The kernel reads only the page tables to find these.
    Small,
}

/// Each query opens its file in `/proc`, because a host has thousands of slots and few descriptors.
pub(super) struct AddressSpace {
    /// A process that the host has not reaped.
    pub pid: u32,
}

impl AddressSpace {
    pub(super) fn open_file(&self, name: &str) -> Result<File, SystemError> {
        let path = format!("/proc/{}/{name}", self.pid);
        File::open(&path).with_context(|| format!("open {path}"))
    }

    /// Returns all mappings, in ascending order.
    pub(super) fn list_areas(&self) -> Result<Vec<Area>, SystemError> {
        let maps = self.open_file("maps")?;
        let (mut areas, mut name, mut address) = (Vec::new(), [0; 4096], 0);
        while let Some(query) =
            query_next_area(&maps, address, 0, &mut name).context("query a mapping")?
        {
            let is_host_file = query.inode != 0 && !name.starts_with(GUEST_ROOT.as_bytes());
            let attributes = AreaAttributes {
                permissions: query.vma_flags,
                host_file: is_host_file.then(|| MappedFile {
                    device: [query.dev_major, query.dev_minor],
                    inode: query.inode,
                    displacement: query.vma_offset.wrapping_sub(query.vma_start),
                }),
            };
            let range = query.vma_start..query.vma_end;
            address = range.end;
            areas.push(Area { range, attributes });
        }
        Ok(areas)
    }

    /// Returns, for each query, the runs of pages of its kind in its ranges.
    pub(super) fn find_pages<const N: usize>(
        &self,
        queries: [(PageKind, &[Range<u64>]); N],
    ) -> Result<[Ranges; N], SystemError> {
        let (pagemap, mut results) = (self.open_file("pagemap")?, [const { Vec::new() }; N]);
        for ((kind, ranges), runs) in queries.into_iter().zip(&mut results) {
            for range in ranges {
                scan_pages(&pagemap, range.clone(), kind, runs).context("scan page tables")?;
            }
        }
        Ok(results)
    }

    pub(super) fn read_page_table_bytes(&self) -> Result<u64, SystemError> {
        let mut status = String::with_capacity(4096);
        (self.open_file("status")?.read_to_string(&mut status))
            .context("read the launcher's status")?;
        Ok(read_proc_number(&status, "VmPTE:") << 10)
    }

    /// Keeps `getrusage` from reporting the peak of an earlier worker.
    pub(super) fn reset_peak_size(&self) -> Result<(), SystemError> {
        fs::write(format!("/proc/{}/clear_refs", self.pid), "5").context("reset the peak size")
    }
}

/// Appends the runs of pages of `kind` in `addresses` to `runs`, in ascending order.
fn scan_pages(
    pagemap: &File,
    mut addresses: Range<u64>,
    kind: PageKind,
    runs: &mut Ranges,
) -> io::Result<()> {
    let excluded_category = match kind {
        PageKind::Private => PAGE_IS_FILE,
        PageKind::Small => PAGE_IS_HUGE,
    };
    // Each `struct page_region` has a start, an end and categories.
    let mut regions = [[0u64; 3]; REGIONS_PER_SCAN];
    while !addresses.is_empty() {
        let mut arguments = ScanArguments {
            size: size_of::<ScanArguments>() as u64,
            start: addresses.start,
            end: addresses.end,
            regions_address: regions.as_mut_ptr().expose_provenance() as u64,
            region_capacity: REGIONS_PER_SCAN as u64,
            inverted_mask: excluded_category,
            required_mask: excluded_category,
            any_mask: PAGE_IS_PRESENT | PAGE_IS_SWAPPED,
            ..ScanArguments::default()
        };
        // SAFETY: the request writes to `arguments`, and to at most `region_capacity` regions.
        let result = unsafe { libc::ioctl(pagemap.as_raw_fd(), PAGEMAP_SCAN, &raw mut arguments) };
        let region_count = usize::try_from(result).map_err(|_| io::Error::last_os_error())?;
        runs.extend(
            regions[..region_count]
                .iter()
                .map(|[start, end, _]| *start..*end),
        );
        addresses.start = arguments.walk_end;
    }
    Ok(())
}
