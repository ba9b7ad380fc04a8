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

/// Returns false if the server in `program_directory` rejects LZ4. Its start reports any other failure.
pub fn has_lz4_support(program_directory: &Path) -> bool {
    let mut command = Command::new(program_directory.join("postgres"));
    // With `-C` as its first option, it also runs as root, and reads no data directory.
    command.args(["-C", "wal_compression", "--wal_compression=lz4"]);
    command.args(["--config-file=/dev/null", "-D", "/"]);
    let result = run_program("postgres", &mut command);
    !matches!(result, Err(PostgresError::ProgramFailed { output, .. }) if output.contains("lz4"))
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::settings::{ServerSize, build_settings};

    #[test]
    fn server_that_rejects_lz4_gets_no_setting_with_it() {
        let directory = tempfile::tempdir().unwrap();
        let program_directory = find_postgres_directory(directory.path()).unwrap();
        // The installed server rejects this unknown value as one without LZ4 rejects `lz4`.
        let script = format!(
            r#"exec {}/postgres $(echo "$@" | sed s/=lz4/=lz4-absent/)"#,
            program_directory.display()
        );
        // A concurrent fork would inherit this process's descriptor, and make the script busy.
        let mut command = Command::new("sh");
        command.args([
            "-c",
            r#"printf '#!/bin/sh\n%s' "$0" >postgres; chmod 755 postgres"#,
        ]);
        run_program("sh", command.arg(script).current_dir(&directory)).unwrap();
        for (path, expected_count) in [(&*program_directory, 2), (directory.path(), 0)] {
            let settings = build_settings(ServerSize::Small, has_lz4_support(path));
            let lz4_count = settings.values().filter(|value| *value == "lz4").count();
            assert_eq!(lz4_count, expected_count, "{}", path.display());
        }
    }
}
