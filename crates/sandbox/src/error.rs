//! Errors of the sandbox.

use std::io;

/// A failed system call, with the operation that it was part of.
#[derive(Debug, thiserror::Error)]
#[error("cannot {operation}: {cause}")]
pub struct SystemError {
    pub operation: String,
    pub cause: io::Error,
}

#[derive(Debug, thiserror::Error)]
pub enum SandboxError {
    #[error(transparent)]
    System(#[from] SystemError),
    /// A system call of a routine failed inside the sandbox.
    #[error("in the sandbox: {0}")]
    Step(SystemError),
    #[error("the slot's launcher exited")]
    LauncherExited,
    #[error("the slot's launcher sent an unexpected report")]
    UnexpectedReport,
    #[error("the restore program needs {byte_count} bytes, which exceeds the launcher's memory")]
    ProgramTooLarge { byte_count: usize },
    #[error("cannot compile the seccomp filter: {0}")]
    Filter(#[from] seccompiler::BackendError),
}

/// Names the operation that an I/O error belongs to.
pub trait Context<T>: Sized {
    fn with_context(self, describe: impl FnOnce() -> String) -> Result<T, SystemError>;

    fn context(self, operation: &str) -> Result<T, SystemError> {
        self.with_context(|| operation.to_owned())
    }
}

impl<T, E: Into<io::Error>> Context<T> for Result<T, E> {
    fn with_context(self, describe: impl FnOnce() -> String) -> Result<T, SystemError> {
        self.map_err(|cause| SystemError {
            operation: describe(),
            cause: cause.into(),
        })
    }
}
