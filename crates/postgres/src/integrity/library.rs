//! Loads the embedded page guard into PostgreSQL's programs.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use clonesafe_page_guard::preload::PROBE_VARIABLE;
use clonesafe_page_guard::preload::trial_links::TRIAL_ROOT_VARIABLE;
use clonesafe_page_guard::{Store, inherit_file};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, getrlimit};

use crate::account::Account;
use crate::error::{IoContext, PostgresError, Result};
use crate::installation::{read_major_version, run_program};

const LIBRARY_BYTES: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/libpage_guard.so"));
/// A later version may use its files through a function that the guard does not replace.
const MAX_MAJOR_VERSION: u32 = 19;
/// The shell scripts that start a program use lower descriptors.
const MIN_DESCRIPTOR: i32 = 64;
const PROBE_TEXT: &str = "the page guard is active";
/// Other values bypass the guard's functions, or need aligned buffers. Each has its first version.
const REQUIRED_SETTINGS: [(u32, &str); 3] = [
    (16, "--debug_io_direct="),
    (18, "--io_method=worker"),
    (18, "--file_copy_method=copy"),
];

/// The library as a sealed file in memory, which guarded programs inherit. On the member's disk it
/// could be damaged itself, or be on a `noexec` mount.
pub(crate) struct GuardLibrary {
    descriptor: Arc<File>,
    major_version: u32,
}

impl GuardLibrary {
    /// Fails unless the server in `program_directory` loads the library. The dynamic linker only warns.
    pub(crate) fn prepare(program_directory: &Path, account: &Account) -> Result<Self> {
        let program = program_directory.join("postgres");
        let refuse_server = |reason| {
            let program = program.clone();
            Err(PostgresError::UnguardedServer { program, reason })
        };
        let major_version = read_major_version(&program).ok_or(PostgresError::ServerNotFound)?;
        if major_version > MAX_MAJOR_VERSION {
            return refuse_server(format!(
                "it has version {major_version}; install {MAX_MAJOR_VERSION} or earlier"
            ));
        }
        let library = Self {
            descriptor: Arc::new(write_library().with_path("write", "the page guard")?),
            major_version,
        };
        let mut command = account.create_command(&program, "KILL");
        command.arg("--version").env(PROBE_VARIABLE, PROBE_TEXT);
        library.guard_command(&mut command, &Store::new("/nonexistent".into(), true));
        if !run_program("postgres", &mut command)?.contains(PROBE_TEXT) {
            return refuse_server(
                "it ignores LD_PRELOAD; install one that is linked with this system's glibc"
                    .to_owned(),
            );
        }
        Ok(library)
    }

    /// Makes `command`, which runs `pg_basebackup` or `pg_rewind`, maintain the maps of `store`.
    pub(crate) fn guard_command(&self, command: &mut Command, store: &Store) {
        self.preload_library(command);
        command.envs(store.list_variables());
        if let Some(table) = &store.table {
            inherit_file(command, table.clone());
        }
    }

    /// Makes `command`, which runs `postgres` without maps, put each tablespace that it creates inside `root`.
    pub(crate) fn confine_tablespaces(&self, command: &mut Command, root: &Path) -> Result<()> {
        self.preload_library(command);
        let root = root.canonicalize().with_path("resolve", root)?;
        command.env(TRIAL_ROOT_VARIABLE, root);
        Ok(())
    }

    fn preload_library(&self, command: &mut Command) {
        let path = format!("/proc/self/fd/{}", self.descriptor.as_raw_fd());
        command.env("LD_PRELOAD", path);
        inherit_file(command, self.descriptor.clone());
    }

    /// Makes `command`, which runs `postgres`, maintain and enforce the maps of `store`.
    pub(crate) fn guard_server(&self, command: &mut Command, store: &Store) {
        self.guard_command(command, store);
        let settings = REQUIRED_SETTINGS.into_iter();
        command.args(
            settings.filter_map(|(version, text)| (self.major_version >= version).then_some(text)),
        );
    }
}

fn write_library() -> io::Result<File> {
    let mut file = create_memory_file("clonesafe-page-guard")?;
    file.write_all(LIBRARY_BYTES)?;
    fcntl_add_seals(
        &file,
        SealFlags::WRITE | SealFlags::SHRINK | SealFlags::GROW,
    )?;
    Ok(file)
}

pub(super) fn attach_empty_table(mut store: Store) -> Result<Store> {
    let name = "clonesafe-page-versions";
    store.table = Some(Arc::new(
        create_memory_file(name).with_path("create", name)?,
    ));
    Ok(store)
}

fn create_memory_file(name: &str) -> io::Result<File> {
    // The tables are sparse files with offsets up to 2^62, where a write would raise SIGXFSZ.
    if let Some(limit) = getrlimit(Resource::Fsize).current {
        return Err(io::Error::other(format!(
            "RLIMIT_FSIZE is {limit} bytes, and must be unlimited; use `ulimit -f unlimited` or LimitFSIZE=infinity"
        )));
    }
    let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
    let descriptor = fcntl_dupfd_cloexec(memfd_create(name, flags)?, MIN_DESCRIPTOR)?;
    Ok(descriptor.into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::installation::find_postgres_directory;

    #[test]
    fn server_that_would_run_without_the_guard_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let program_directory = find_postgres_directory(directory.path()).unwrap();
        let account = Account::select(&program_directory, [directory.path().to_owned()]).unwrap();
        let call = format!("exec {}/postgres --version", program_directory.display());
        for (script, expected_text) in [
            (call.clone(), None),
            (
                format!("unset LD_PRELOAD; {call}"),
                Some("ignores LD_PRELOAD"),
            ),
            (
                "echo 'postgres (PostgreSQL) 99.1'".to_owned(),
                Some("has version 99"),
            ),
        ] {
            // A concurrent fork would inherit this process's descriptor, and make the script busy.
            let mut command = Command::new("sh");
            command.args([
                "-c",
                r#"printf '#!/bin/sh\n%s' "$0" >postgres; chmod 755 . postgres"#,
            ]);
            run_program("sh", command.arg(&script).current_dir(&directory)).unwrap();
            let error = GuardLibrary::prepare(directory.path(), &account).err();
            match (error.map(|error| error.to_string()), expected_text) {
                (Some(message), Some(text)) => assert!(message.contains(text), "{message}"),
                (message, text) => assert_eq!(message.as_deref(), text, "{script}"),
            }
        }
    }
}
