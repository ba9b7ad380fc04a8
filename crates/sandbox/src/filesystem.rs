//! A slot's mount namespace: a read-only root, a few devices and a size-limited `/tmp`.

use std::ffi::CString;
use std::fs::{self, File, FileTimes};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use rustix::fs::{fstat, fstatfs};
use rustix::mount::{MountFlags, UnmountFlags, mount, mount_bind, mount_remount, unmount};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

use crate::error::{Context, SystemError};
use crate::generation_page::{GENERATION_PAGE_PATH, GenerationPage};
use crate::guest_user::Owner;
use crate::host::Host;
use crate::mount_template::{SCAFFOLD, SOURCES};
use crate::slot::SlotConfig;

/// The guest's root inside the mount namespace. The launcher enters it with `chroot`, and the
/// kernel refuses new user namespaces to a process whose root is not its namespace's.
pub const GUEST_ROOT: &str = "/guest";
const GUEST_TMP: &str = "/guest/tmp";
pub(crate) const DEVICE_PATHS: [&str; 4] =
    ["/dev/null", "/dev/zero", "/dev/random", "/dev/urandom"];
pub(crate) const BASE_FLAGS: MountFlags = MountFlags::NOSUID
    .union(MountFlags::NODEV)
    .union(MountFlags::NOATIME);

pub(crate) fn join_absolute(root: impl AsRef<Path>, path: impl AsRef<Path>) -> PathBuf {
    let path = path.as_ref();
    root.as_ref().join(path.strip_prefix("/").unwrap_or(path))
}

/// Returns `path` below `root`, unless a symbolic link would redirect a mount on it.
fn resolve_mount_point(root: &Path, path: &str) -> Result<PathBuf, SystemError> {
    let mount_point = join_absolute(root, path);
    let has_link = mount_point
        .ancestors()
        .take_while(|part| *part != root)
        .any(Path::is_symlink);
    let result = if has_link {
        Err(rustix::io::Errno::LOOP)
    } else {
        Ok(mount_point)
    };
    result.with_context(|| format!("mount on {path}"))
}

fn bind_read_only(source: &Path, target: &Path) -> Result<(), SystemError> {
    mount_bind(source, target)
        .and_then(|()| {
            mount_remount(
                target,
                BASE_FLAGS | MountFlags::BIND | MountFlags::RDONLY,
                "",
            )
        })
        .with_context(|| format!("bind {} read-only", source.display()))
}

/// Everything that a guest can change in an empty tmpfs.
#[derive(PartialEq)]
struct TmpState {
    free_inode_count: u64,
    mode: u32,
    timestamps: [(i64, u64); 3],
}

struct TmpMount {
    directory: File,
    initial_state: TmpState,
}

impl TmpMount {
    fn create(options: &CString) -> Result<Self, SystemError> {
        mount("tmp", GUEST_TMP, "tmpfs", BASE_FLAGS, options.as_c_str()).context("mount /tmp")?;
        let directory = File::open(GUEST_TMP).context("open /tmp")?;
        // Any later change then shows, however coarse the kernel's timestamps are.
        directory
            .set_times(FileTimes::new().set_modified(UNIX_EPOCH))
            .context("date /tmp")?;
        Ok(Self {
            initial_state: Self::read_state(&directory)?,
            directory,
        })
    }

    fn read_state(directory: &File) -> Result<TmpState, SystemError> {
        let status = fstat(directory).context("inspect /tmp")?;
        Ok(TmpState {
            free_inode_count: fstatfs(directory).context("inspect /tmp")?.f_ffree,
            mode: status.st_mode,
            timestamps: [
                (status.st_atime, status.st_atime_nsec),
                (status.st_mtime, status.st_mtime_nsec),
                (status.st_ctime, status.st_ctime_nsec),
            ],
        })
    }
}

pub(crate) struct SlotFilesystem {
    namespace: File,
    tmp_options: CString,
    tmp: TmpMount,
}

impl SlotFilesystem {
    /// Moves the calling thread into a new mount namespace that holds nothing but the slot's mounts,
    /// and returns that namespace.
    pub(crate) fn enter_new_namespace(
        host: &Host,
        config: &SlotConfig,
    ) -> Result<(File, GenerationPage), SystemError> {
        let namespace = host.mount_template.enter_copy()?;
        let scaffold = Path::new(SCAFFOLD);
        mount("slot", scaffold, "tmpfs", BASE_FLAGS, c"mode=755,size=16k")
            .context("mount the slot's tmpfs")?;
        let guest_root = Path::new(GUEST_ROOT);
        bind_read_only(&join_absolute(SOURCES, config.root), guest_root)?;
        for path in DEVICE_PATHS {
            mount_bind(
                join_absolute(SOURCES, path),
                resolve_mount_point(guest_root, path)?,
            )
            .with_context(|| format!("bind {path}"))?;
        }
        let page_path = scaffold.join("generation");
        let page_file = File::create_new(&page_path).context("create the generation page")?;
        let page = GenerationPage::map(&page_file)?;
        bind_read_only(
            &page_path,
            &resolve_mount_point(guest_root, GENERATION_PAGE_PATH)?,
        )?;
        // glibc requires an absolute link, which a stored root filesystem cannot hold.
        if let Some(executable_path) = config.executable_path {
            let directory = scaffold.join("self");
            fs::create_dir(&directory)
                .and_then(|()| symlink(executable_path, directory.join("exe")))
                .context("create /proc/self/exe")?;
            bind_read_only(&directory, &resolve_mount_point(guest_root, "/proc/self")?)?;
        }
        resolve_mount_point(guest_root, "/tmp")?;
        unmount(SOURCES, UnmountFlags::DETACH).context("detach the host's files")?;
        Ok((namespace, page))
    }

    /// Mounts `/tmp` in `namespace`, which must be the calling thread's.
    pub(crate) fn mount_tmp(
        namespace: File,
        owner: Owner,
        tmp_bytes: u64,
    ) -> Result<Self, SystemError> {
        // A size of 0 would mean no limit. Inodes use kernel memory, so they are limited too.
        let size = tmp_bytes.max(1);
        let Owner { uid, gid } = owner;
        let inode_count = 1024 + size / 4096;
        let options = format!("mode=1777,uid={uid},gid={gid},size={size},nr_inodes={inode_count}");
        let tmp_options = CString::new(options).context("format the options of /tmp")?;
        Ok(Self {
            namespace,
            tmp: TmpMount::create(&tmp_options)?,
            tmp_options,
        })
    }

    /// Replaces `/tmp` with an empty one unless it was never touched. The slot must be empty.
    pub(crate) fn renew_tmp(&mut self, host: &Host) -> Result<(), SystemError> {
        if TmpMount::read_state(&self.tmp.directory)? == self.tmp.initial_state
            || clonesafe_faults::is_injected("keep_tmp")
        {
            return Ok(());
        }
        self.tmp = host.run_outside_mount_namespace(|| {
            move_into_link_name_space(self.namespace.as_fd(), Some(LinkNameSpaceType::Mount))
                .context("enter the slot's mount namespace")?;
            unmount(GUEST_TMP, UnmountFlags::DETACH).context("unmount /tmp")?;
            TmpMount::create(&self.tmp_options)
        })?;
        Ok(())
    }

    pub(crate) fn get_tmp_path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.tmp.directory.as_raw_fd()).into()
    }
}
