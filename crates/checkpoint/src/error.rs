//! Errors of checkpoint and restore.

use clonesafe_sandbox::{SandboxError, SystemError};

use crate::compatibility::Incompatibility;

#[derive(Debug, thiserror::Error)]
pub enum CheckpointError {
    #[error(
        "the process cannot be checkpointed because it has {0}; end or release it before the \
         checkpoint, and create it again in an after-restore hook"
    )]
    Unsupported(String),
    #[error(
        "the process cannot be checkpointed because its thread {0:?} keeps running; every thread \
         must be blocked in a system call when initialization ends"
    )]
    RunningThread(String),
    #[error("the checkpoint cannot run the process's at-fork handlers: {0}")]
    ForkHandlers(String),
    #[error("the process exited during the checkpoint")]
    ProcessExited,
    #[error("the image is corrupt: {0}")]
    Corrupt(&'static str),
    #[error("the image has format version {found}, and this build reads version {supported}")]
    UnknownVersion { found: String, supported: u32 },
    #[error(
        "the image has checkpoint format 1, whose workers can give wrong answers; deploy again"
    )]
    ObsoleteFormat,
    #[error(transparent)]
    Incompatible(#[from] Incompatibility),
    #[error("the kernel's {0} has an unexpected format")]
    KernelFormat(&'static str),
    #[error("a worker has changed its address space in a way that no reset undoes")]
    IrreversibleChange,
    #[error(transparent)]
    System(#[from] SystemError),
    #[error(transparent)]
    Sandbox(#[from] SandboxError),
}

impl CheckpointError {
    /// Returns whether the cause lies in the function or its image, so that a retry is useless.
    pub fn is_function_fault(&self) -> bool {
        matches!(self, Self::System(error) if error.cause.kind() == std::io::ErrorKind::FileTooLarge)
            || matches!(
                self,
                Self::Unsupported(_)
                    | Self::RunningThread(_)
                    | Self::ForkHandlers(_)
                    | Self::ProcessExited
                    | Self::Incompatible(_)
                    | Self::UnknownVersion { .. }
                    | Self::ObsoleteFormat
            )
    }
}
