//! Errors of the engine.

use std::sync::Arc;

use clonesafe_checkpoint::CheckpointError;
use clonesafe_sandbox::{SandboxError, SystemError};

use crate::guest::ExitReason;

#[derive(Debug, thiserror::Error)]
pub enum EngineError {
    #[error(transparent)]
    Checkpoint(#[from] CheckpointError),
    #[error(transparent)]
    Sandbox(#[from] SandboxError),
    #[error(transparent)]
    System(#[from] SystemError),
    #[error("cannot create a slot: {0}")]
    SlotCreation(Arc<EngineError>),
    #[error("the process {0} before it started")]
    ExitedEarly(ExitReason),
    #[error("the engine has stopped")]
    Stopped,
}

impl EngineError {
    /// Returns whether the cause lies in the function or its image, so that a retry is useless.
    pub fn is_function_fault(&self) -> bool {
        matches!(self, Self::Checkpoint(error) if error.is_function_fault())
    }
}
