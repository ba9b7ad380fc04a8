//! The size-limited tmpfs mounts that belong to one generation.

use std::ffi::CStr;
use std::fs::{File, FileTimes};
use std::io;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use rustix::fs::{fstat, fstatfs};
use rustix::mount::{UnmountFlags, mount, unmount};

use crate::error::{Context, SystemError};
use crate::filesystem::{BASE_FLAGS, GUEST_ROOT, join_absolute};

/// Images refer to these by index. The C library keeps POSIX semaphores and shared memory in the second.
pub const WRITABLE_DIRECTORIES: [&str; 2] = ["/tmp", "/dev/shm"];

/// Everything that a guest can change in an empty tmpfs.
#[derive(PartialEq)]
struct State {
    free_inode_count: u64,
    mode: u32,
    timestamps: [(i64, u64); 3],
}

pub(crate) struct WritableDirectory {
    guest_path: &'static str,
    pub device: u64,
    directory: File,
    initial_state: State,
}

impl WritableDirectory {
    /// Mounts an empty tmpfs in the calling thread's mount namespace.
    pub(crate) fn create(guest_path: &'static str, options: &CStr) -> Result<Self, SystemError> {
        let create = || -> io::Result<Self> {
            let mount_point = join_absolute(GUEST_ROOT, guest_path);
            mount("tmp", &mount_point, "tmpfs", BASE_FLAGS, options)?;
            let directory = File::open(mount_point)?;
            // Any later change then shows, however coarse the kernel's timestamps are.
            directory.set_times(FileTimes::new().set_modified(UNIX_EPOCH))?;
            Ok(Self {
                guest_path,
                device: fstat(&directory)?.st_dev,
                initial_state: read_state(&directory)?,
                directory,
            })
        };
        create().with_context(|| format!("mount {guest_path}"))
    }

    pub(crate) fn is_untouched(&self) -> bool {
        read_state(&self.directory).is_ok_and(|state| state == self.initial_state)
    }

    /// The calling thread must be in the slot's mount namespace. Returns the old directory.
    pub(crate) fn replace_mount(&mut self, options: &CStr) -> Result<Self, SystemError> {
        let mount_point = join_absolute(GUEST_ROOT, self.guest_path);
        unmount(mount_point, UnmountFlags::DETACH)
            .with_context(|| format!("unmount {}", self.guest_path))?;
        Ok(std::mem::replace(
            self,
            Self::create(self.guest_path, options)?,
        ))
    }

    /// Returns a path that works in the host's mount namespace.
    pub(crate) fn get_host_path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.directory.as_raw_fd()).into()
    }
}

fn read_state(directory: &File) -> io::Result<State> {
    let status = fstat(directory)?;
    Ok(State {
        free_inode_count: fstatfs(directory)?.f_ffree,
        mode: status.st_mode,
        timestamps: [
            (status.st_atime, status.st_atime_nsec),
            (status.st_mtime, status.st_mtime_nsec),
            (status.st_ctime, status.st_ctime_nsec),
        ],
    })
}
