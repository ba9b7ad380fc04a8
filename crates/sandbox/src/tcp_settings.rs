//! The TCP settings of a slot's network namespace.

use std::os::fd::OwnedFd;

use rustix::fs::{Mode, OFlags, open, openat};
use rustix::io::{Result, write};
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsmount, fsopen};

/// Writes the files of `/proc/sys/net/ipv4` that `settings` name, in the calling thread's namespace.
pub(crate) fn write_tcp_settings(settings: &[(&str, String)]) -> Result<()> {
    let path_flags = OFlags::PATH | OFlags::CLOEXEC;
    // Only root can mount a procfs for the host's PID namespace.
    let root = mount_private_procfs().or_else(|_| open("/proc", path_flags, Mode::empty()))?;
    let directory = openat(&root, "sys/net/ipv4", path_flags, Mode::empty())?;
    for (name, value) in settings {
        let file = openat(
            &directory,
            *name,
            OFlags::WRONLY | OFlags::CLOEXEC,
            Mode::empty(),
        )?;
        write(file, value.as_bytes())?;
    }
    Ok(())
}

/// In one procfs, the `ipv4` entries of all namespaces share a hash chain, which a lookup walks under a
/// global spinlock. See journal/decisions/burst-bottlenecks.md.
fn mount_private_procfs() -> Result<OwnedFd> {
    let context = fsopen("proc", FsOpenFlags::FSOPEN_CLOEXEC)?;
    fsconfig_create(&context)?;
    fsmount(
        &context,
        FsMountFlags::FSMOUNT_CLOEXEC,
        MountAttrFlags::empty(),
    )
}
