//! The stored form of a process.
//!
//! `process.manifest` is a header line (`clonesafe-process`, the format version and the BLAKE3 of
//! the rest) followed by a [`ProcessImage`] in JSON. `process.data` holds the bytes that its
//! [`Extent`]s refer to. The image store checksums both files.
//!
//! A reader ignores unknown fields, so the first change after a release raises [`FORMAT_VERSION`],
//! which makes older hosts refuse the image, unless they restore it without that field as they restore
//! their own images. A new field needs `#[serde(default)]`, with a default that restores an earlier
//! image as before. Version 1 is refused: it lacks what a correct restore needs.

use std::fs;
use std::path::Path;

use clonesafe_sandbox::{Context, WRITABLE_DIRECTORIES};
use serde::{Deserialize, Serialize};

use crate::error::CheckpointError;

pub const MANIFEST_FILE_NAME: &str = "process.manifest";
/// A manifest has a few hundred bytes for each mapping, and the unread messages of pipes.
pub const MAX_MANIFEST_BYTES: u64 = 256 * 1024 * 1024;
pub(crate) const DATA_FILE_NAME: &str = "process.data";
const MAGIC: &str = "clonesafe-process";
const FORMAT_VERSION: u32 = 2;

pub(crate) const HUGE_PAGE_SIZE: u64 = 2 << 20;
/// In a memory extent of at least this length, the address and the data offset are congruent
/// modulo [`HUGE_PAGE_SIZE`], so that it can be mapped with huge pages.
pub(crate) const MIN_HUGE_EXTENT_LENGTH: u64 = 16 << 20;

#[derive(Serialize, Deserialize, Default, Debug, PartialEq)]
pub(crate) struct ProcessImage {
    pub cpu_features: Vec<String>,
    pub vector_capacity: VectorCapacity,
    pub clocks: Clocks,
    pub pid: u32,
    pub threads: Vec<Thread>,
    /// The only thread that runs until the guest reports that it has reseeded.
    pub reseed_thread_id: Option<u32>,
    /// The main thread takes each worker's PID as its ID, and stores it at its `clear_tid_address`.
    pub replaces_main_thread_id: bool,
    /// As `replaces_main_thread_id`, for a C library that stores the ID at this other address.
    pub main_thread_id_address: Option<u64>,
    pub fork_handlers: ForkHandlers,
    /// The number and the kernel's `struct sigaction` of each signal without the default action.
    pub signal_actions: Vec<(u64, [u64; 4])>,
    /// The kind and the `struct itimerval` of each armed interval timer.
    pub interval_timers: Vec<(u64, [u64; 4])>,
    /// The number and the `struct rlimit` of each resource limit that the process has changed.
    pub resource_limits: Vec<(u32, [u64; 2])>,
    pub executable_path: Option<String>,
    pub working_directory: String,
    pub umask: u64,
    /// The first fields of `struct prctl_mm_map`, from `start_code` to `env_end`.
    pub memory_layout: [u64; 11],
    pub mappings: Vec<Mapping>,
    pub vdso: Vdso,
    pub files: FileTable,
    pub tmp_entries: Vec<TmpEntry>,
    pub file_locks: Vec<FileLock>,
    pub stored_file_ids: Vec<StoredFileId>,
    /// The device and inode numbers and the path of each file that was open or mapped. No other
    /// file of a worker may have those numbers.
    pub used_file_ids: Vec<([u64; 2], String)>,
    /// The 32-bit words that a restore sets to the worker's PID.
    pub stored_pid_addresses: Vec<u64>,
    /// The generator states that a restore fills with random bytes.
    pub random_ranges: Vec<std::ops::Range<u64>>,
    /// The sorted addresses of the `Zeros` mappings that were private mappings of writable files.
    pub file_copy_addresses: Vec<u64>,
    /// The pages of those mappings that the process has not written.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unwritten_file_ranges: Vec<PrivateFileRange>,
    pub data_length: u64,
}

/// Addresses at which each worker maps its own file privately, so that they show its writes to that.
#[derive(Serialize, Deserialize, Debug, PartialEq)]
pub(crate) struct PrivateFileRange {
    pub addresses: std::ops::Range<u64>,
    pub protection: u64,
    pub path: String,
    pub offset: u64,
}

#[derive(Serialize, Deserialize, Default, Debug, PartialEq, Clone, Copy)]
pub(crate) struct Clocks {
    pub realtime_ns: i64,
    pub monotonic_ns: i64,
    pub boottime_ns: i64,
}

/// The vector state for which the process has sized its buffers.
#[derive(Serialize, Deserialize, Default, Debug, PartialEq, Clone, Copy)]
pub(crate) struct VectorCapacity {
    /// The mask of the XSAVE components whose sizes CPUID reported.
    pub components: u64,
    /// The size of a signal frame on the host that built the image.
    pub signal_frame_bytes: u64,
}

#[derive(Serialize, Deserialize, Debug, PartialEq, Clone)]
#[serde(transparent)]
pub(crate) struct HexBytes(#[serde(with = "hex")] pub Vec<u8>);

#[derive(Serialize, Deserialize, Debug, PartialEq)]
pub(crate) struct Thread {
    pub id: u32,
    pub name: String,
    /// The first fields of `struct sigcontext`, from `r8` to `eflags`.
    pub registers: [u64; 18],
    pub fs_base: u64,
    pub gs_base: u64,
    /// The XSAVE legacy region, then each other component in use with its number. Components are
    /// stored apart because their offsets differ between processors.
    pub legacy_vector_state: HexBytes,
    pub vector_components: Vec<(u32, HexBytes)>,
    pub signal_mask: u64,
    /// A `stack_t`.
    pub signal_stack: [u64; 3],
    pub clear_tid_address: u64,
    /// The address and the mask of a 32-bit word that counts the thread as a waiter.
    pub waiter_count: Option<(u64, u32)>,
    /// The arguments of `set_robust_list`.
    pub robust_list: [u64; 2],
    /// The arguments of `rseq`.
    pub rseq: [u64; 4],
}

/// What the reseeding thread, or else the main thread, calls before any thread continues.
#[derive(Serialize, Deserialize, Default, Debug, PartialEq)]
pub(crate) struct ForkHandlers {
    pub stack_pointer: u64,
    pub child_calls: Vec<GuestCall>,
}

#[derive(Serialize, Deserialize, Debug, PartialEq)]
pub(crate) struct GuestCall {
    pub address: u64,
    pub argument: u64,
}

/// Bytes of `process.data` that belong at `position` in memory or in a file.
#[derive(Serialize, Deserialize, Debug, PartialEq, Clone, Copy)]
pub(crate) struct Extent {
    pub position: u64,
    pub length: u64,
    pub data_offset: u64,
}

#[derive(Serialize, Deserialize, Debug, PartialEq, Clone)]
pub(crate) struct Mapping {
    pub address: u64,
    pub length: u64,
    pub protection: u64,
    pub backing: Backing,
    /// The pages that differ from the backing.
    pub extents: Vec<Extent>,
    /// Such a mapping has no extents, so that libraries see a restore as they see a fork.
    pub is_wiped_on_fork: bool,
    pub is_omitted_on_fork: bool,
}

#[derive(Serialize, Deserialize, Debug, PartialEq, Clone)]
pub(crate) enum Backing {
    Zeros,
    /// A file of the read-only root filesystem, or the generation page.
    RootFile {
        path: String,
        offset: u64,
        is_shared: bool,
    },
    /// A shared mapping of a file that each worker gets anew.
    TmpFile {
        path: String,
        offset: u64,
    },
}

#[derive(Serialize, Deserialize, Default, Debug, PartialEq)]
pub(crate) struct Vdso {
    pub address: u64,
    #[serde(with = "hex")]
    pub bytes: Vec<u8>,
}

#[derive(Serialize, Deserialize, Default, Debug, PartialEq)]
pub(crate) struct FileTable {
    pub descriptors: Vec<Descriptor>,
    pub open_files: Vec<OpenFile>,
    pub channels: Vec<Channel>,
}

#[derive(Serialize, Deserialize, Debug, PartialEq)]
pub(crate) struct Descriptor {
    pub fd: u64,
    pub open_file_index: usize,
    pub closes_on_exec: bool,
}

/// An open file description, which duplicated descriptors share.
#[derive(Serialize, Deserialize, Debug, PartialEq)]
pub(crate) struct OpenFile {
    /// The access mode and the status flags.
    pub flags: i32,
    pub socket_options: Vec<SocketOption>,
    pub kind: OpenFileKind,
}

#[derive(Serialize, Deserialize, Debug, PartialEq)]
pub(crate) struct SocketOption {
    pub level: i32,
    pub name: i32,
    pub value: HexBytes,
}

#[derive(Serialize, Deserialize, Debug, PartialEq)]
pub(crate) enum OpenFileKind {
    Path {
        path: String,
        offset: u64,
    },
    /// The pipe that carries stdout and stderr to the host.
    Output,
    /// The connection of the Runtime API call in which the process was checkpointed.
    PendingCall,
    /// A connection whose peer is outside the process.
    ResetConnection,
    /// An idle connection to one of the host's extra listeners. Each worker gets a new one.
    ReplacedConnection {
        listener_address: std::net::SocketAddr,
        unread_bytes: HexBytes,
    },
    /// A listener, a datagram socket or an unconnected socket.
    Socket(UnpairedSocket),
    ChannelEnd {
        channel_index: usize,
        side: usize,
    },
    Epoll {
        registrations: Vec<EpollRegistration>,
    },
    Event {
        count: u64,
        is_semaphore: bool,
    },
    /// A disarmed timer has a deadline of 0.
    Timer {
        clock_id: i32,
        deadline_ns: u64,
        interval_ns: u64,
    },
    Signal {
        mask: u64,
    },
}

#[derive(Serialize, Deserialize, Debug, PartialEq)]
pub(crate) struct UnpairedSocket {
    pub domain: i32,
    pub socket_type: i32,
    pub local_address: Option<SocketAddress>,
    pub peer_address: Option<std::net::SocketAddr>,
    pub is_listening: bool,
    /// The permissions of a Unix socket's file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub file_mode: Option<u32>,
}

#[derive(Serialize, Deserialize, Debug, PartialEq)]
pub(crate) enum SocketAddress {
    Internet(std::net::SocketAddr),
    /// `sun_path`, which starts with NUL for an abstract name.
    Unix(HexBytes),
}

#[derive(Serialize, Deserialize, Debug, PartialEq)]
pub(crate) struct EpollRegistration {
    pub fd: u64,
    pub events: u32,
    pub user_data: u64,
}

/// A pipe or a connected pair of sockets inside the process. Side 0 of a pipe reads. A side that
/// no open file refers to is closed.
#[derive(Serialize, Deserialize, Debug, PartialEq)]
pub(crate) struct Channel {
    pub kind: ChannelKind,
    /// What each side has not read yet.
    pub unread_messages: [Vec<HexBytes>; 2],
    pub has_shut_down_writes: [bool; 2],
    /// For TCP, the local address of side 0, and its peer as it names it.
    pub addresses: Option<[std::net::SocketAddr; 2]>,
    /// For TCP, the local address of side 1 if that is open. It can be IPv6 where side 0 is IPv4.
    pub peer_local_address: Option<std::net::SocketAddr>,
}

#[derive(Serialize, Deserialize, Debug, PartialEq, Clone, Copy)]
pub(crate) enum ChannelKind {
    Pipe { capacity: usize },
    Unix { socket_type: i32 },
    Tcp,
}

#[derive(Serialize, Deserialize, Debug, PartialEq)]
pub(crate) struct FileLock {
    pub fd: u64,
    pub kind: FileLockKind,
    pub is_exclusive: bool,
    pub offset: u64,
    /// 0 means that the range has no end.
    pub length: u64,
}

#[derive(Serialize, Deserialize, Debug, PartialEq)]
pub(crate) enum FileLockKind {
    Flock,
    Posix,
    OpenFileDescription,
}

/// Memory that holds the device and inode numbers of the file at `path`. A restore updates it.
#[derive(Serialize, Deserialize, Debug, PartialEq)]
pub(crate) struct StoredFileId {
    pub address: u64,
    /// `None` if the file was deleted.
    pub path: Option<String>,
}

impl StoredFileId {
    /// The size of `st_dev` and `st_ino`, with which `struct stat` starts.
    pub(crate) const LENGTH: u64 = 16;
}

/// Parents come before their children.
#[derive(Serialize, Deserialize, Debug, PartialEq)]
pub(crate) struct TmpEntry {
    /// An index into `WRITABLE_DIRECTORIES`.
    pub directory_index: usize,
    pub inode: Option<u64>,
    /// Relative to the writable directory.
    pub path: String,
    pub mode: u32,
    pub modified: std::time::SystemTime,
    pub kind: TmpEntryKind,
}

impl TmpEntry {
    pub(crate) fn get_guest_path(&self) -> String {
        let directory = WRITABLE_DIRECTORIES[self.directory_index];
        format!("{directory}/{}", self.path)
    }
}

#[derive(Serialize, Deserialize, Debug, PartialEq)]
pub(crate) enum TmpEntryKind {
    Directory,
    Symlink {
        target: String,
    },
    /// An unlinked file has a temporary path, until the restore has opened and mapped it.
    File {
        length: u64,
        extents: Vec<Extent>,
        is_unlinked: bool,
    },
}

/// The checksum covers the version, so that a damaged digit is detected.
fn compute_checksum(json: &[u8]) -> blake3::Hash {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&FORMAT_VERSION.to_le_bytes());
    hasher.update(json).finalize()
}

/// `manifest` is the content of [`MANIFEST_FILE_NAME`].
pub fn has_obsolete_format(manifest: &[u8]) -> bool {
    manifest.starts_with(format!("{MAGIC} 1 ").as_bytes())
}

impl Mapping {
    pub(crate) fn get_range(&self) -> std::ops::Range<u64> {
        self.address..self.address + self.length
    }
}

impl Extent {
    pub(crate) fn get_range(&self) -> std::ops::Range<u64> {
        self.position..self.position + self.length
    }
}

impl ProcessImage {
    pub(crate) fn get_program_break(&self) -> u64 {
        self.memory_layout[5]
    }

    pub(crate) fn is_file_copy(&self, mapping: &Mapping) -> bool {
        self.file_copy_addresses
            .binary_search(&mapping.address)
            .is_ok()
    }

    fn encode_manifest(&self) -> Vec<u8> {
        let json = serde_json::to_vec(self).expect("an image has only serializable fields");
        let checksum = compute_checksum(&json);
        let header = format!("{MAGIC} {FORMAT_VERSION} {checksum}\n");
        [header.as_bytes(), &json].concat()
    }

    pub(crate) fn decode_manifest(bytes: &[u8]) -> Result<Self, CheckpointError> {
        let mut parts = bytes.splitn(2, |byte| *byte == b'\n');
        let header = String::from_utf8_lossy(parts.next().unwrap_or_default());
        let json = parts.next().unwrap_or_default();
        let [MAGIC, version, checksum] = header.split(' ').collect::<Vec<_>>()[..] else {
            return Err(CheckpointError::Corrupt("the manifest has no header"));
        };
        if has_obsolete_format(bytes) {
            return Err(CheckpointError::ObsoleteFormat);
        }
        if version != FORMAT_VERSION.to_string() {
            let found = version.to_owned();
            return Err(CheckpointError::UnknownVersion {
                found,
                supported: FORMAT_VERSION,
            });
        }
        if checksum != compute_checksum(json).to_hex().as_str() {
            return Err(CheckpointError::Corrupt(
                "the manifest does not match its checksum",
            ));
        }
        let image: Self = serde_json::from_slice(json)
            .map_err(|_| CheckpointError::Corrupt("the manifest is invalid"))?;
        image.validate_fields()?;
        Ok(image)
    }

    pub(crate) fn write_to(&self, directory: &Path) -> Result<(), CheckpointError> {
        let path = directory.join(MANIFEST_FILE_NAME);
        Ok(fs::write(path, self.encode_manifest()).context("write the image's manifest")?)
    }

    pub(crate) fn read_from(directory: &Path) -> Result<Self, CheckpointError> {
        let bytes = fs::read(directory.join(MANIFEST_FILE_NAME));
        let image = Self::decode_manifest(&bytes.context("read the image's manifest")?)?;
        let data = fs::metadata(directory.join(DATA_FILE_NAME)).context("find the image's data")?;
        if data.len() != image.data_length {
            return Err(CheckpointError::Corrupt(
                "the data file has the wrong length",
            ));
        }
        Ok(image)
    }
}

#[cfg(test)]
mod tests {
    use clonesafe_test_support::create_proptest_config;
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    fn create_image() -> ProcessImage {
        ProcessImage {
            pid: 2,
            data_length: 4096,
            vdso: Vdso {
                address: 8192,
                bytes: Vec::new(),
            },
            ..ProcessImage::default()
        }
    }

    #[test]
    fn truncated_data_file_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        create_image().write_to(directory.path()).unwrap();
        fs::write(directory.path().join(DATA_FILE_NAME), [0; 4096]).unwrap();
        assert_eq!(
            ProcessImage::read_from(directory.path()).unwrap(),
            create_image()
        );

        fs::write(directory.path().join(DATA_FILE_NAME), [0; 4095]).unwrap();
        let error = ProcessImage::read_from(directory.path()).unwrap_err();
        assert!(matches!(error, CheckpointError::Corrupt(_)), "{error}");
    }

    /// The file has every type and variant of version 2, and never changes.
    #[test]
    fn version_2_manifest_opens() {
        let json = include_str!("../testdata/manifest-version-2.json");
        let checksum = blake3::hash(&[&2u32.to_le_bytes(), json.as_bytes()].concat());
        let manifest = format!("{MAGIC} 2 {checksum}\n{json}");
        let image = ProcessImage::decode_manifest(manifest.as_bytes()).unwrap();
        assert_eq!(image.threads[0].rseq, [8192, 32, 0, 1_392_848_979]);
        assert_eq!(image.files.open_files.len(), 12);
    }

    #[test]
    fn later_format_version_is_named() {
        let error = ProcessImage::decode_manifest(b"clonesafe-process 99 00\n{}").unwrap_err();
        assert!(error.to_string().contains("format version 99"), "{error}");
    }

    proptest! {
        #![proptest_config(create_proptest_config(256))]

        #[test]
        fn changed_or_truncated_manifest_is_refused(index: Index, flipped_bits in 1..=255u8) {
            let mut bytes = create_image().encode_manifest();
            let index = index.index(bytes.len());
            prop_assert!(ProcessImage::decode_manifest(&bytes[..index]).is_err());
            bytes[index] ^= flipped_bits;
            prop_assert!(ProcessImage::decode_manifest(&bytes).is_err());
        }
    }
}
