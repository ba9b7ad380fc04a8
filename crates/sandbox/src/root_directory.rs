//! A function's root filesystem as a directory of the host, before any slot mounts it.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::fd::AsRawFd;
use std::path::Path;

use rustix::fs::{Mode, OFlags, ResolveFlags, openat2};

use crate::error::{Context, SystemError};
use crate::filesystem::{DEVICE_PATHS, join_absolute};
use crate::generation_page::GENERATION_PAGE_PATH;

/// TensorFlow aborts in a Python process without this file.
pub(crate) const COMMAND_LINE_PATH: &str = "/proc/self/cmdline";
/// Each slot has a copy of that file.
const MAX_COMMAND_LINE_BYTES: usize = 4096;

/// Replaces `/dev`, `/proc` and `/tmp` of a root filesystem with mount points and static files.
///
/// A real `/proc` belongs to one PID namespace, so it would cost a mount for each worker.
pub fn prepare_root(root: &Path, command: &[String]) -> Result<(), SystemError> {
    let prepare = || -> io::Result<()> {
        for directory in ["dev", "proc", "tmp"].map(|name| root.join(name)) {
            match fs::symlink_metadata(&directory) {
                Ok(metadata) if metadata.is_dir() => fs::remove_dir_all(&directory)?,
                Ok(_) => fs::remove_file(&directory)?,
                Err(_) => {}
            }
            fs::create_dir(&directory)?;
        }
        for path in DEVICE_PATHS.into_iter().chain([GENERATION_PAGE_PATH]) {
            File::create(join_absolute(root, path))?;
        }
        for path in ["/proc/cpuinfo", "/proc/meminfo"] {
            fs::write(join_absolute(root, path), fs::read(path)?)?;
        }
        fs::create_dir(root.join("dev/shm"))?;
        fs::create_dir(root.join("proc/self"))?;
        let mut command_line = (command.join("\0") + "\0").into_bytes();
        command_line.truncate(MAX_COMMAND_LINE_BYTES);
        fs::write(join_absolute(root, COMMAND_LINE_PATH), command_line)
    };
    prepare().context("prepare the root filesystem")
}

/// Returns what `/proc/self/exe` names after an exec of `path` inside `root`. For a script that
/// would be its interpreter, which is not looked up.
pub fn resolve_executable(root: &Path, path: &str) -> Option<String> {
    let root = root.canonicalize().ok()?;
    let (flags, resolve) = (OFlags::CLOEXEC, ResolveFlags::IN_ROOT);
    let file = openat2(File::open(&root).ok()?, path, flags, Mode::empty(), resolve).ok()?;
    let (mut file, mut magic) = (File::from(file), [0; 4]);
    file.read_exact(&mut magic).ok()?;
    let resolved = fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).ok()?;
    let relative_path = resolved.strip_prefix(root).ok()?.to_str()?;
    (&magic == b"\x7fELF").then(|| format!("/{relative_path}"))
}
