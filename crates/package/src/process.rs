//! Runs programs on the deploying machine.

use std::io::{self, Write};
use std::process::{Command, ExitStatus, Stdio};

use crate::PackageError;

/// Runs `command` with its output on standard error. `purpose` completes "failed to".
pub(crate) fn run_command(
    command: &mut Command,
    purpose: &'static str,
) -> Result<(), PackageError> {
    let status = command.stdin(Stdio::null()).stdout(io::stderr()).status();
    check_status(command, purpose, status)
}

/// Runs `command` with `input` on its standard input.
pub(crate) fn run_with_input(
    command: &mut Command,
    purpose: &'static str,
    input: &[u8],
) -> Result<(), PackageError> {
    let status = command
        .stdin(Stdio::piped())
        .stdout(io::stderr())
        .spawn()
        .and_then(|mut child| {
            let write_result = child
                .stdin
                .take()
                .map_or(Ok(()), |mut stdin| stdin.write_all(input));
            let status = child.wait()?;
            // A child that failed has closed the pipe, and its status is the better error.
            write_result.or_else(|error| if status.success() { Err(error) } else { Ok(()) })?;
            Ok(status)
        });
    check_status(command, purpose, status)
}

/// Runs `command` and returns its standard output.
pub(crate) fn capture_output(
    command: &mut Command,
    purpose: &'static str,
) -> Result<Vec<u8>, PackageError> {
    let mut stdout = Vec::new();
    let status = command.stderr(Stdio::inherit()).output().map(|output| {
        stdout = output.stdout;
        output.status
    });
    check_status(command, purpose, status).map(|()| stdout)
}

fn check_status(
    command: &Command,
    purpose: &'static str,
    status: io::Result<ExitStatus>,
) -> Result<(), PackageError> {
    let program = command.get_program().to_string_lossy().into_owned();
    match status {
        Ok(status) if status.success() => Ok(()),
        Ok(status) => Err(PackageError::ProcessFailed {
            program,
            purpose,
            status,
        }),
        Err(error) => Err(PackageError::ProcessIo {
            program,
            purpose,
            error,
        }),
    }
}
