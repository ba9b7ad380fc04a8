//! The page that the host rewrites before a worker's first instruction.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64, Ordering};

const PAGE_BYTES: usize = 4096;
const LAYOUT_VERSION: u32 = 1;

/// The layout in `docs/reference/guest-protocol.md`. The fields are atomic because their values change at a
/// restore, which the compiler cannot see.
#[repr(C)]
pub(crate) struct GenerationPage {
    restore_marker: AtomicU32,
    layout_version: AtomicU32,
    generation: AtomicU64,
    entropy: [AtomicU8; 32],
    worker_id_length: AtomicU32,
    reserved: [AtomicU8; 12],
    worker_id: [AtomicU8; 64],
}

/// The page of `testing::Worker`, and the only one that may be written.
pub(crate) static TEST_PAGE: GenerationPage = GenerationPage {
    restore_marker: AtomicU32::new(0),
    layout_version: AtomicU32::new(0),
    generation: AtomicU64::new(0),
    entropy: [const { AtomicU8::new(0) }; _],
    worker_id_length: AtomicU32::new(0),
    reserved: [const { AtomicU8::new(0) }; _],
    worker_id: [const { AtomicU8::new(0) }; _],
};

fn write_bytes(destination: &[AtomicU8], bytes: &[u8]) {
    for (element, byte) in destination.iter().zip(bytes) {
        element.store(*byte, Ordering::Relaxed);
    }
}

pub(crate) fn write_test_entropy(entropy: [u8; 32]) {
    write_bytes(&TEST_PAGE.entropy, &entropy);
}

pub(crate) fn write_test_generation(generation: u64) {
    let worker_id = format!("w-{generation:016x}");
    write_bytes(&TEST_PAGE.worker_id, worker_id.as_bytes());
    TEST_PAGE
        .worker_id_length
        .store(worker_id.len() as u32, Ordering::Relaxed);
    TEST_PAGE.generation.store(generation, Ordering::Relaxed);
}

impl GenerationPage {
    /// Maps `/dev/sysgenid` for the life of the process.
    pub(crate) fn map() -> io::Result<&'static Self> {
        let file = File::open("/dev/sysgenid")?;
        if file.metadata()?.len() < PAGE_BYTES as u64 {
            return Err(io::Error::other("the file is shorter than one page"));
        }
        // SAFETY: The kernel chooses the address, so no existing mapping is replaced.
        let address = unsafe {
            libc::mmap(
                std::ptr::null_mut(),
                PAGE_BYTES,
                libc::PROT_READ,
                libc::MAP_SHARED,
                file.as_raw_fd(),
                0,
            )
        };
        if address == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        // SAFETY: The mapping is page-aligned, backed by the file, larger than `Self` and never
        // unmapped. Every bit pattern is valid. It is accessed only with relaxed loads of at most
        // 8 bytes, which are the atomic operations that read-only memory permits.
        let page = unsafe { &*address.cast::<Self>() };
        match page.layout_version.load(Ordering::Relaxed) {
            LAYOUT_VERSION => Ok(page),
            version => Err(io::Error::other(format!(
                "the layout version is {version}, expected {LAYOUT_VERSION}"
            ))),
        }
    }

    pub(crate) fn read_generation(&self) -> u64 {
        self.generation.load(Ordering::Relaxed)
    }

    pub(crate) fn read_entropy(&self) -> [u8; 32] {
        std::array::from_fn(|index| self.entropy[index].load(Ordering::Relaxed))
    }

    pub(crate) fn read_worker_id(&self) -> String {
        self.worker_id
            .iter()
            .take(self.worker_id_length.load(Ordering::Relaxed) as usize)
            .map(|byte| char::from(byte.load(Ordering::Relaxed)))
            .collect()
    }
}
