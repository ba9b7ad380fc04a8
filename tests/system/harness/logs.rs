//! Checks and prints the logs of a cluster.

use std::fs::{self, File, OpenOptions};
use std::path::{Path, PathBuf};
use std::process::Command;

const PRINTED_LINE_COUNT: usize = 40;

/// Appends the output of `command` to the file at `path`.
pub(super) fn redirect_output(command: &mut Command, path: &Path) {
    let log: File = OpenOptions::new()
        .append(true)
        .create(true)
        .open(path)
        .unwrap();
    command.stdout(log.try_clone().unwrap()).stderr(log);
}

pub(super) fn read_log(path: &Path) -> String {
    String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into_owned()
}

pub(super) fn list_logs(directories: &[PathBuf]) -> Vec<PathBuf> {
    let entries = directories.iter().flat_map(fs::read_dir).flatten();
    let mut paths: Vec<PathBuf> = entries.map(|entry| entry.unwrap().path()).collect();
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "log"));
    paths.sort();
    paths
}

/// Returns the error and panic lines that contain none of `allowed_errors`.
pub(super) fn find_errors(path: &Path, allowed_errors: &[String]) -> Vec<String> {
    let is_error = |line: &&str| {
        line.split_whitespace().nth(1) == Some("ERROR")
            || line.starts_with("error: ")
            || (line.starts_with("thread '") && line.contains("panicked at"))
    };
    read_log(path)
        .lines()
        .filter(is_error)
        .filter(|line| !allowed_errors.iter().any(|text| line.contains(text)))
        .map(|line| format!("{}: {line}", path.display()))
        .collect()
}

pub(super) fn print_log_end(path: &Path) {
    let log = read_log(path);
    let lines: Vec<&str> = log.lines().collect();
    let last_lines = &lines[lines.len().saturating_sub(PRINTED_LINE_COUNT)..];
    eprintln!("--- {}\n{}", path.display(), last_lines.join("\n"));
}

/// Copies the logs of a failed test to a directory below `target/tmp`.
pub(super) fn keep_logs(paths: &[PathBuf]) {
    let copy_logs = || -> std::io::Result<PathBuf> {
        let mut builder = tempfile::Builder::new();
        let directory = builder
            .prefix("failed-test-logs-")
            .tempdir_in(env!("CARGO_TARGET_TMPDIR"))?
            .keep();
        for path in paths {
            fs::copy(path, directory.join(path.file_name().unwrap()))?;
        }
        Ok(directory)
    };
    eprintln!("--- the complete logs: {:?}", copy_logs());
}
