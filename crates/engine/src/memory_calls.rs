//! The task that waits for a slot's intercepted memory calls. It has a thread only while they arrive.

use std::io;
use std::sync::Arc;

use clonesafe_checkpoint::MemoryCallServer;
use clonesafe_sandbox::{Context, SystemError};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::oneshot;

type Listener = AsyncFd<MemoryCallServer>;

/// The task ends with the slot.
pub(crate) fn spawn_memory_call_task(server: MemoryCallServer) -> Result<(), SystemError> {
    #[expect(
        deprecated,
        reason = "a listener owns one descriptor for its whole life"
    )]
    let listener = AsyncFd::with_interest(server, Interest::READABLE);
    tokio::spawn(serve_memory_calls(
        listener.context("register a seccomp listener")?,
    ));
    Ok(())
}

async fn serve_memory_calls(listener: Listener) {
    let listener = Arc::new(listener);
    while let Ok(mut guard) = listener.readable().await
        && !guard.ready().is_read_closed()
    {
        match run_tracer_thread(listener.clone()).await {
            Ok(false) => continue,
            Ok(true) => {}
            Err(error) => {
                tracing::warn!(%error, "cannot run a thread for a worker's memory call");
                if listener.get_ref().refuse_call() {
                    continue;
                }
            }
        }
        guard.clear_ready();
    }
}

/// Returns whether the thread has served all pending calls.
async fn run_tracer_thread(listener: Arc<Listener>) -> io::Result<bool> {
    let (sender, receiver) = oneshot::channel();
    let builder = std::thread::Builder::new().name("memory-calls".into());
    builder.spawn(move || {
        let result = listener.get_ref().serve_calls();
        if let Err(error) = &result {
            // The usual cause is that the worker was killed during its call.
            tracing::debug!(%error, "cannot complete a worker's memory call");
        }
        let _ = sender.send(result.is_ok());
    })?;
    receiver.await.map_err(io::Error::other)
}
