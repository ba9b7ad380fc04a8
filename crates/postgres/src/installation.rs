//! Finds installed programs.

use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::{env, fs, io};

use crate::error::{IoContext, PostgresError, Result};

const MINIMUM_MAJOR_VERSION: u32 = 15;

/// Returns the directory with `postgres` and `initdb`, from Debian's layout or from `PATH`.
///
/// A server opens only data of its own major version, so the version of an existing
/// `data_directory` is preferred to the newest one.
pub fn find_postgres_directory(data_directory: &Path) -> Result<PathBuf> {
    let data_version = fs::read_to_string(data_directory.join("PG_VERSION"))
        .ok()
        .and_then(|text| text.trim().parse::<u32>().ok());
    let packaged_programs = fs::read_dir("/usr/lib/postgresql")
        .into_iter()
        .flatten()
        .flatten()
        .map(|entry| entry.path().join("bin/postgres"));
    find_in_path("postgres")
        .into_iter()
        .chain(packaged_programs)
        .filter_map(|program| Some((read_major_version(&program)?, program.parent()?.to_owned())))
        .filter(|(version, _)| *version >= MINIMUM_MAJOR_VERSION)
        .max_by_key(|(version, _)| (Some(*version) == data_version, *version))
        .map(|(_, directory)| directory)
        .ok_or(PostgresError::ServerNotFound)
}

/// Returns whether the server in `program_directory` was built with LZ4.
pub fn has_lz4_support(program_directory: &Path) -> Result<bool> {
    let mut command = Command::new(program_directory.join("postgres"));
    // With `-C` as its first option, it also runs as root, and reads no data directory.
    command.args(["-C", "wal_compression", "--wal_compression=lz4"]);
    command.args(["--config-file=/dev/null", "--data_directory=/"]);
    match run_program("postgres", command.current_dir("/")) {
        Err(PostgresError::ProgramFailed { output, .. }) if output.contains("lz4") => Ok(false),
        result => result.map(|_| true),
    }
}

/// Returns the canonical path of the first file named `program` in `PATH`.
fn find_in_path(program: &str) -> Option<PathBuf> {
    env::split_paths(&env::var_os("PATH")?)
        .find_map(|directory| directory.join(program).canonicalize().ok())
}

/// Runs `command` to completion and returns its standard output.
pub(crate) fn run_program(program: &str, command: &mut Command) -> Result<String> {
    check_output(program, command.output())
}

/// Returns the standard output of a program that succeeded.
pub(crate) fn check_output(program: &str, output: io::Result<Output>) -> Result<String> {
    let output = output.with_path("run", program)?;
    if !output.status.success() {
        return Err(PostgresError::ProgramFailed {
            program: program.to_owned(),
            output: String::from_utf8_lossy(&output.stderr).trim().to_owned(),
        });
    }
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

/// Parses output such as `postgres (PostgreSQL) 15.18 (Debian 15.18-0+deb12u1)`.
pub(crate) fn read_major_version(program: &Path) -> Option<u32> {
    let output = run_program("postgres", Command::new(program).arg("--version")).ok()?;
    let version = output.split_whitespace().nth(2)?;
    version
        .split(|c: char| !c.is_ascii_digit())
        .next()?
        .parse()
        .ok()
}
