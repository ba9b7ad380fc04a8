//! What all slots of one host process share.

use std::fs::{self, File};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use rustix::fs::Mode;
use rustix::mount::{
    MountFlags, MountPropagationFlags, UnmountFlags, mount, mount_change, unmount,
};
use rustix::process::{Resource, getegid, geteuid, getrlimit, umask};
use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space, unshare_unsafe};

use crate::cgroup::CgroupParent;
use crate::error::{Context, SandboxError, SystemError};
use crate::guest_user::GuestUsers;
use crate::memory_calls::detect_listener_flags;
use crate::mount_template::MountTemplate;
use crate::seccomp;
use crate::subordinate_ids::IdMapper;

/// A launcher keeps its own descriptors above the 1,024 that a guest can have.
const MIN_DESCRIPTOR_COUNT: u64 = 2048;

/// Depends on the process's user namespace, which [`enter_host_namespaces`] chooses once.
static GUEST_USERS: OnceLock<GuestUsers> = OnceLock::new();

/// Moves the process into its own mount namespace and, unless it is root, its own user namespace.
/// Call it before any other thread exists.
pub fn enter_host_namespaces() -> Result<(), SystemError> {
    let guest_users = match geteuid().is_root() {
        true => GuestUsers::detect_for_root(),
        false => enter_user_namespace()?,
    };
    GUEST_USERS.get_or_init(|| guest_users);
    unshare_namespaces(UnshareFlags::NEWNS)
        .context("create a mount namespace (the host needs CAP_SYS_ADMIN or a user namespace)")?;
    mount_change(
        "/",
        MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC,
    )
    .context("stop mount propagation")
}

/// The process becomes the namespace's root, who owns the `/proc` files of workers, which cannot be
/// dumped.
fn enter_user_namespace() -> Result<GuestUsers, SystemError> {
    let (uid, gid) = (geteuid().as_raw(), getegid().as_raw());
    let mapper = IdMapper::spawn(uid);
    unshare_namespaces(UnshareFlags::NEWUSER)
        .context("create a user namespace (run as root, or allow unprivileged user namespaces)")?;
    write_setting("/proc/self/setgroups", "deny")?;
    write_setting("/proc/self/gid_map", &format!("0 {gid} 1"))?;
    match mapper.and_then(IdMapper::map_ids) {
        Ok(range) => Ok(GuestUsers::Subordinate(range)),
        Err(error) => {
            write_setting("/proc/self/uid_map", &format!("0 {uid} 1"))?;
            Ok(GuestUsers::HostUser(error.to_string()))
        }
    }
}

pub(crate) fn unshare_namespaces(flags: UnshareFlags) -> rustix::io::Result<()> {
    assert!(!flags.contains(UnshareFlags::FILES));
    // SAFETY: without FILES, all threads keep sharing one descriptor table.
    unsafe { unshare_unsafe(flags) }
}

pub(crate) fn write_setting(path: impl AsRef<Path>, value: &str) -> Result<(), SystemError> {
    let path = path.as_ref();
    fs::write(path, value).with_context(|| format!("write {value:?} to {}", path.display()))
}

pub struct Host {
    mount_namespace: File,
    pub(crate) mount_template: MountTemplate,
    memory_directory: PathBuf,
    pub(crate) guest_users: &'static GuestUsers,
    pub(crate) cgroup_parent: Option<CgroupParent>,
    pub(crate) seccomp_filter: seccompiler::BpfProgram,
    pub(crate) listener_flags: libc::c_ulong,
    /// `None` where `/proc/sys` is read-only.
    pub(crate) last_pid_file: Option<File>,
}

impl Host {
    /// Mounts a tmpfs on `memory_directory`, an absolute path. The mount ends with the process.
    ///
    /// Sets the umask of the process, because a worker of another user must read its root filesystem.
    pub fn create(memory_directory: PathBuf, use_cgroups: bool) -> Result<Self, SandboxError> {
        if let Some(limit @ ..MIN_DESCRIPTOR_COUNT) = getrlimit(Resource::Nofile).current {
            Err(std::io::Error::other(format!(
                "raise it to at least {MIN_DESCRIPTOR_COUNT}"
            )))
            .with_context(|| format!("run a host with an RLIMIT_NOFILE of {limit}"))?;
        }
        umask(Mode::from_raw_mode(0o022));
        let path = memory_directory.display();
        fs::create_dir_all(&memory_directory).with_context(|| format!("create {path}"))?;
        let mount_tmpfs = |options| {
            let flags = MountFlags::NOSUID | MountFlags::NODEV | MountFlags::NOATIME;
            mount("clonesafe", &memory_directory, "tmpfs", flags, options)
        };
        // Images hold keys, which `noswap` keeps off the disk. It needs Linux 6.4 and root. A kernel
        // without transparent huge pages rejects `huge`.
        mount_tmpfs(c"mode=700,size=90%,huge=within_size,noswap")
            .or_else(|_| mount_tmpfs(c"mode=700,size=90%,huge=within_size"))
            .or_else(|_| mount_tmpfs(c"mode=700,size=90%"))
            .with_context(|| format!("mount a tmpfs on {path}"))?;

        let cgroup_parent = use_cgroups.then(CgroupParent::create).and_then(|result| {
            result
                .inspect_err(|error| tracing::info!(%error, "cgroups are unavailable"))
                .ok()
        });
        let limits_shared_memory =
            cgroup_parent.is_none() && !clonesafe_faults::is_injected("skip_shared_memory_bound");
        Ok(Self {
            mount_namespace: File::open("/proc/thread-self/ns/mnt")
                .context("open the mount namespace")?,
            mount_template: MountTemplate::create(&memory_directory, limits_shared_memory)?,
            memory_directory,
            guest_users: GUEST_USERS.get().expect("enter_host_namespaces was called"),
            seccomp_filter: seccomp::compile_filter(cgroup_parent.is_some(), limits_shared_memory)?,
            listener_flags: detect_listener_flags()?,
            cgroup_parent,
            last_pid_file: (File::options().write(true))
                .open("/proc/sys/kernel/ns_last_pid")
                .ok(),
        })
    }

    /// Returns the tmpfs in which files of 2 MiB and more get huge pages.
    pub fn get_memory_directory(&self) -> &Path {
        &self.memory_directory
    }

    pub fn uses_cgroups(&self) -> bool {
        self.cgroup_parent.is_some()
    }

    /// Returns why all guests are one user to the kernel, unless each slot has its own.
    pub fn explain_shared_user(&self) -> Option<String> {
        self.guest_users.explain_sharing()
    }

    /// Ends all slots that have cgroups, which would outlive the process. The others end with it.
    pub fn remove_cgroups(&self) {
        if let Some(parent) = &self.cgroup_parent {
            parent.remove_all();
        }
    }

    /// Lets the mount point be removed before the process exits.
    pub fn unmount_memory_directory(&self) -> Result<(), SystemError> {
        unmount(&self.memory_directory, UnmountFlags::DETACH).context("unmount the image cache")
    }

    /// Dedicates the calling thread to creating and renewing slots.
    ///
    /// The thread loses the host's network for good: without root it may not return to it. It must
    /// outlive its slots, because a launcher is killed when the thread that started it exits.
    pub fn initialize_slot_thread() -> Result<(), SystemError> {
        unshare_namespaces(UnshareFlags::FS).context("unshare the thread's root directory")?;
        let all_signals = u64::MAX;
        // SAFETY: the kernel reads 8 bytes from `all_signals`. libc's wrapper would leave two
        // signals unblocked, which only serve thread cancellation and setuid in the host.
        unsafe {
            libc::syscall(
                libc::SYS_rt_sigprocmask,
                libc::SIG_SETMASK,
                &raw const all_signals,
                0,
                8,
            )
        };
        Ok(())
    }

    /// Runs `operation`, which changes the thread's mount namespace, and changes it back.
    pub(crate) fn run_outside_mount_namespace<T, E: From<SystemError>>(
        &self,
        operation: impl FnOnce() -> Result<T, E>,
    ) -> Result<T, E> {
        let result = operation();
        move_into_link_name_space(self.mount_namespace.as_fd(), Some(LinkNameSpaceType::Mount))
            .context("return to the host's mount namespace")?;
        result
    }
}
