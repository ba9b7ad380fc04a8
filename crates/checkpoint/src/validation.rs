//! The checks of a decoded image. Another host wrote it, and the restore acts on it with this
//! host's privileges, so a checksum is not enough.

use std::collections::HashSet;
use std::path::Path;

use clonesafe_sandbox::WRITABLE_DIRECTORIES;
use clonesafe_sandbox::layout::{GUEST_FD_LIMIT, PAGE_SIZE, RESERVED_ADDRESSES, USER_ADDRESS_END};

use crate::error::CheckpointError;
use crate::format::{
    ChannelKind, Extent, FileTable, OpenFile, OpenFileKind, ProcessImage, StoredFileId,
    TmpEntryKind,
};
use crate::socket_options::is_saved_option;

/// Sums and differences of clocks below this, about 146 years, do not overflow.
const MAX_CLOCK_NS: i64 = i64::MAX / 2;

impl ProcessImage {
    pub(crate) fn validate_fields(&self) -> Result<(), CheckpointError> {
        let clocks = [
            self.clocks.realtime_ns,
            self.clocks.monotonic_ns,
            self.clocks.boottime_ns,
        ];
        let checks = [
            (
                clocks
                    .iter()
                    .all(|time_ns| (0..MAX_CLOCK_NS).contains(time_ns)),
                "a clock is out of range",
            ),
            (self.has_valid_mappings(), "a mapping is out of range"),
            (has_valid_files(&self.files), "an open file is invalid"),
            (
                self.file_locks.iter().all(|lock| lock.fd < GUEST_FD_LIMIT),
                "a file lock is invalid",
            ),
            (self.has_valid_tmp_entries(), "an entry of /tmp is invalid"),
        ];
        let failure = checks.into_iter().find(|(is_valid, _)| !is_valid);
        failure.map_or(Ok(()), |(_, cause)| Err(CheckpointError::Corrupt(cause)))
    }

    /// A mapping over the reserved range would replace the launcher's program before its seccomp
    /// filter is installed.
    fn has_valid_mappings(&self) -> bool {
        let is_available = |address: u64, length: u64| {
            is_within(address, length, 0, RESERVED_ADDRESSES.start)
                || is_within(address, length, RESERVED_ADDRESSES.end, USER_ADDRESS_END)
        };
        let vdso_length = PAGE_SIZE + self.vdso.bytes.len() as u64;
        is_available(self.vdso.address.wrapping_sub(PAGE_SIZE), vdso_length)
            && (self
                .stored_pid_addresses
                .iter()
                .chain(&self.main_thread_id_address))
            .all(|address| is_available(*address, 4))
            && (self.random_ranges.iter())
                .chain(
                    self.unwritten_file_ranges
                        .iter()
                        .map(|range| &range.addresses),
                )
                .all(|range| {
                    !range.is_empty() && is_available(range.start, range.end - range.start)
                })
            && (self.stored_file_ids.iter())
                .all(|id| is_available(id.address, StoredFileId::LENGTH))
            && self.mappings.iter().all(|mapping| {
                let (start, length) = (mapping.address, mapping.length);
                is_available(start, length)
                    && self.are_extents_within(&mapping.extents, start, start + length)
            })
    }

    /// The extents of a mapping are sorted and disjoint, which bounds the sum of their lengths.
    fn are_extents_within(&self, extents: &[Extent], mut start: u64, end: u64) -> bool {
        extents.iter().all(|extent| {
            let is_valid = self.is_extent_within(extent, start, end);
            start = extent.position.saturating_add(extent.length);
            is_valid
        })
    }

    fn is_extent_within(&self, extent: &Extent, start: u64, end: u64) -> bool {
        is_within(extent.position, extent.length, start, end)
            && is_within(extent.data_offset, extent.length, 0, self.data_length)
    }

    /// Each entry is new and lies in an earlier directory entry, so no path leaves `/tmp` through
    /// `..` or a symbolic link.
    fn has_valid_tmp_entries(&self) -> bool {
        let roots = (0..WRITABLE_DIRECTORIES.len()).map(|index| (index, Path::new("")));
        let (mut directories, mut paths) = (roots.collect::<HashSet<_>>(), HashSet::new());
        self.tmp_entries.iter().all(|entry| {
            let (index, path) = (entry.directory_index, Path::new(&entry.path));
            let is_in_directory = entry
                .path
                .split('/')
                .all(|name| !["", ".", ".."].contains(&name))
                && path
                    .parent()
                    .is_some_and(|parent| directories.contains(&(index, parent)));
            is_in_directory
                && paths.insert((index, path))
                && match &entry.kind {
                    TmpEntryKind::Directory => directories.insert((index, path)),
                    TmpEntryKind::Symlink { .. } => true,
                    TmpEntryKind::File {
                        length, extents, ..
                    } => extents
                        .iter()
                        .all(|extent| self.is_extent_within(extent, 0, *length)),
                }
        })
    }
}

fn is_within(offset: u64, length: u64, start: u64, end: u64) -> bool {
    offset >= start && offset.checked_add(length).is_some_and(|sum| sum <= end)
}

/// The host creates the sockets, so they must be of the kinds that seccomp allows a guest.
fn has_valid_files(table: &FileTable) -> bool {
    let is_allowed_type = |socket_type| {
        [libc::SOCK_STREAM, libc::SOCK_DGRAM, libc::SOCK_SEQPACKET].contains(&socket_type)
    };
    let is_valid_file = |file: &OpenFile| {
        file.socket_options.iter().all(is_saved_option)
            && match &file.kind {
                OpenFileKind::Socket(socket) => {
                    [libc::AF_UNIX, libc::AF_INET, libc::AF_INET6].contains(&socket.domain)
                        && is_allowed_type(socket.socket_type)
                }
                _ => true,
            }
    };
    table.open_files.iter().all(is_valid_file)
        && table.descriptors.iter().all(|descriptor| {
            descriptor.fd < GUEST_FD_LIMIT && descriptor.open_file_index < table.open_files.len()
        })
        && table.channels.iter().all(|channel| {
            !matches!(channel.kind, ChannelKind::Unix { socket_type } if !is_allowed_type(socket_type))
        })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::{Backing, Descriptor, Mapping, TmpEntry, UnpairedSocket};

    fn is_accepted(change: impl FnOnce(&mut ProcessImage)) -> bool {
        let mut image = ProcessImage::default();
        image.vdso.address = 2 * PAGE_SIZE;
        change(&mut image);
        image.validate_fields().is_ok()
    }

    #[test]
    fn no_path_leaves_tmp() {
        let is_path_accepted = |path: &str| {
            let link = TmpEntryKind::Symlink { target: "/".into() };
            let kinds = [TmpEntryKind::Directory, link, TmpEntryKind::Directory];
            let entries = ["cache", "link", path].into_iter().zip(kinds);
            let entries = entries.map(|(path, kind)| TmpEntry {
                directory_index: 0,
                inode: None,
                path: path.into(),
                mode: 0o700,
                modified: std::time::UNIX_EPOCH,
                kind,
            });
            is_accepted(|image| image.tmp_entries.extend(entries))
        };
        assert!(is_path_accepted("new") && is_path_accepted("cache/new"));
        for path in [
            "/new",
            "../new",
            "cache/..",
            "link/new",
            "link",
            "link/",
            "absent/new",
            "",
        ] {
            assert!(!is_path_accepted(path), "{path}");
        }
    }

    #[test]
    fn no_mapping_covers_the_launcher() {
        let is_mapping_accepted = |address, length| {
            is_accepted(|image| {
                image.mappings.push(Mapping {
                    address,
                    length,
                    protection: 0,
                    backing: Backing::Zeros,
                    extents: Vec::new(),
                    is_wiped_on_fork: false,
                    is_omitted_on_fork: false,
                })
            })
        };
        let address = RESERVED_ADDRESSES.start - PAGE_SIZE;
        assert!(is_mapping_accepted(address, PAGE_SIZE));
        assert!(!is_mapping_accepted(address, 2 * PAGE_SIZE));
        assert!(!is_mapping_accepted(RESERVED_ADDRESSES.end, u64::MAX));
    }

    #[test]
    fn descriptor_needs_an_open_file_of_an_allowed_kind() {
        let is_socket_accepted = |domain, open_file_index| {
            is_accepted(|image| {
                let socket = UnpairedSocket {
                    domain,
                    socket_type: libc::SOCK_DGRAM,
                    local_address: None,
                    peer_address: None,
                    is_listening: false,
                    file_mode: None,
                };
                image.files.open_files.push(OpenFile {
                    flags: 0,
                    socket_options: Vec::new(),
                    kind: OpenFileKind::Socket(socket),
                });
                image.files.descriptors.push(Descriptor {
                    fd: 3,
                    open_file_index,
                    closes_on_exec: false,
                });
            })
        };
        assert!(is_socket_accepted(libc::AF_INET, 0));
        assert!(!is_socket_accepted(libc::AF_INET, 1));
        assert!(!is_socket_accepted(libc::AF_NETLINK, 0));
    }
}
