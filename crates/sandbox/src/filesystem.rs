//! A slot's mount namespace: a read-only root, a few devices, `/tmp` and `/dev/shm`.

use std::ffi::CString;
use std::fs::{self, File};
use std::os::fd::AsFd;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use rustix::mount::{MountFlags, UnmountFlags, mount, mount_bind, mount_remount, unmount};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

use crate::error::{Context, SystemError};
use crate::generation_page::{GENERATION_PAGE_PATH, GenerationPage};
use crate::guest_user::Owner;
use crate::host::Host;
use crate::mount_template::{SCAFFOLD, SOURCES};
use crate::root_directory::COMMAND_LINE_PATH;
use crate::slot::SlotConfig;
use crate::writable_directory::{WRITABLE_DIRECTORIES, WritableDirectory};

/// The guest's root inside the mount namespace. The launcher enters it with `chroot`, and the
/// kernel refuses new user namespaces to a process whose root is not its namespace's.
pub const GUEST_ROOT: &str = "/guest";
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

pub(crate) struct SlotFilesystem {
    namespace: File,
    tmp_options: CString,
    writable_directories: Vec<WritableDirectory>,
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
            let source = resolve_mount_point(guest_root, COMMAND_LINE_PATH)?;
            // An image of release 0.2.0 has none.
            if source.exists() {
                fs::copy(source, directory.join("cmdline")).context("copy /proc/self/cmdline")?;
            }
            bind_read_only(&directory, &resolve_mount_point(guest_root, "/proc/self")?)?;
        }
        for path in WRITABLE_DIRECTORIES {
            resolve_mount_point(guest_root, path)?;
        }
        unmount(SOURCES, UnmountFlags::DETACH).context("detach the host's files")?;
        Ok((namespace, page))
    }

    /// Mounts `/tmp` and `/dev/shm` in `namespace`, which must be the calling thread's.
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
        let writable_directories = WRITABLE_DIRECTORIES
            .into_iter()
            .map(|path| WritableDirectory::create(path, &tmp_options));
        Ok(Self {
            namespace,
            writable_directories: writable_directories.collect::<Result<_, _>>()?,
            tmp_options,
        })
    }

    /// Replaces each writable directory that was touched with an empty one. The slot must be empty.
    pub(crate) fn renew_tmp(&mut self, host: &Host) -> Result<(), SystemError> {
        let keeps_files = clonesafe_faults::is_injected("keep_tmp");
        self.replace_directories(host, |directory| !directory.is_untouched() && !keeps_files)
    }

    pub(crate) fn replace_directories(
        &mut self,
        host: &Host,
        needs_replacement: impl Fn(&WritableDirectory) -> bool,
    ) -> Result<(), SystemError> {
        // These keep their device numbers from the next mounts.
        let mut replaced_directories = Vec::new();
        for directory in &mut self.writable_directories {
            while needs_replacement(directory) {
                replaced_directories.push(host.run_outside_mount_namespace(|| {
                    move_into_link_name_space(
                        self.namespace.as_fd(),
                        Some(LinkNameSpaceType::Mount),
                    )
                    .context("enter the slot's mount namespace")?;
                    directory.replace_mount(&self.tmp_options)
                })?);
            }
        }
        Ok(())
    }

    pub(crate) fn list_writable_paths(&self) -> Vec<PathBuf> {
        let directories = self.writable_directories.iter();
        directories.map(WritableDirectory::get_host_path).collect()
    }
}
