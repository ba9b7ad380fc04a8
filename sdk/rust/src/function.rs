//! The life cycle of a function: initialize, checkpoint, restore, serve.

use std::any::type_name_of_val;
use std::panic::Location;
use std::thread;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::connection::{Request, Response};
use crate::credential::accept_credential;
use crate::identity::{Epoch, attach_to_host, claim_generation};
use crate::invocation::{catch_failure, install_panic_hook, serve_invocations};
use crate::random::generate_bytes;
use crate::{Context, Error, SdkError, faults, libc_state, pool};

/// The usual stack limit of a main thread. Untouched pages cost nothing.
const HANDLER_STACK_BYTES: usize = 8 * 1024 * 1024;

type Hook<State> = Box<dyn FnOnce(&mut State) -> Result<(), Error> + Send>;

/// An initialized function. Its `State` is in the image, and each worker gets a private copy.
#[must_use = "call `run` to serve requests"]
pub struct Function<State> {
    pub(crate) state: State,
    before_checkpoint_hooks: Vec<Hook<State>>,
    /// Each hook with its name.
    after_restore_hooks: Vec<(String, Hook<State>)>,
    /// Whether the host has asked for the name of each hook that starts.
    reports_hooks: bool,
}

impl<State: Send> Function<State> {
    /// Runs `initialize` once, at deployment. An error or a panic fails the deployment.
    pub fn init(initialize: impl FnOnce() -> Result<State, Error>) -> Result<Self, Error> {
        // `main` prints its error with `Debug`, which is readable only for a string.
        attach_to_host().map_err(|error| error.to_string())?;
        install_panic_hook(false);
        Ok(Self {
            state: run_phase("init", "Runtime.InitError", initialize)?,
            before_checkpoint_hooks: Vec::new(),
            after_restore_hooks: Vec::new(),
            reports_hooks: false,
        })
    }

    /// Adds a hook that runs once, before the checkpoint. The hook added last runs first.
    pub fn before_checkpoint(
        mut self,
        hook: impl FnOnce(&mut State) -> Result<(), Error> + Send + 'static,
    ) -> Self {
        self.before_checkpoint_hooks.push(Box::new(hook));
        self
    }

    /// Adds a hook that runs in each worker, after reseeding and before the first request. The hook
    /// added first runs first. An error or a panic terminates the worker.
    #[track_caller]
    pub fn after_restore(
        mut self,
        hook: impl FnOnce(&mut State) -> Result<(), Error> + Send + 'static,
    ) -> Self {
        let name = format!("{} ({})", type_name_of_val(&hook), Location::caller());
        self.after_restore_hooks.push((name, Box::new(hook)));
        self
    }

    /// Waits for the checkpoint, then answers JSON requests with `handler`, one at a time, in each
    /// worker. An error or a panic of `handler` is a function error, and commits nothing.
    ///
    /// Returns only when the worker must exit.
    pub fn run<Input: DeserializeOwned, Output: Serialize>(
        self,
        mut handler: impl FnMut(&mut State, Input, &Context) -> Result<Output, Error> + Send,
    ) -> Result<(), Error> {
        self.run_in_workers(move |mut function| {
            function.run_after_restore_hooks()?;
            serve_invocations(|input, context| handler(&mut function.state, input, context))
        })
    }

    /// Like [`run`](Self::run), on a Tokio runtime that each worker creates after its restore.
    ///
    /// Spawned tasks run on one more thread, also between requests. After-restore hooks can use
    /// `tokio::spawn` and `Handle::current().block_on`.
    #[cfg(feature = "tokio")]
    pub fn run_async<Input: DeserializeOwned, Output: Serialize>(
        self,
        mut handler: impl AsyncFnMut(&mut State, Input, &Context) -> Result<Output, Error> + Send,
    ) -> Result<(), Error> {
        self.run_in_workers(move |mut function| {
            let runtime = tokio::runtime::Builder::new_multi_thread()
                .worker_threads(1)
                .on_thread_start(seed_thread)
                .enable_all()
                .build()?;
            let _runtime_guard = runtime.enter();
            function.run_after_restore_hooks()?;
            serve_invocations(|input, context| {
                runtime.block_on(handler(&mut function.state, input, context))
            })
        })
    }

    fn run_in_workers(
        mut self,
        serve: impl FnOnce(Self) -> Result<(), Error> + Send,
    ) -> Result<(), Error> {
        self.run_before_checkpoint_hooks()?;
        install_panic_hook(std::env::var_os("RUST_BACKTRACE").is_none());
        // The C library keeps this thread's stack and heap arena for the next thread, so no worker
        // has to map its own. It initializes the thread-local storage again.
        run_on_new_thread(|| Ok(()))?;
        // The first query fills the standard library's cache with CPUID, which is slow in a VM.
        std::hint::black_box(is_x86_feature_detected!("avx2"));
        self.reports_hooks = (wait_for_restore()?.find_header("Clonesafe-Report-Hooks")).is_some();
        if faults::is_injected("keep_thread") {
            seed_thread();
            return serve(self);
        }
        run_on_new_thread(|| serve(self))
    }

    pub(crate) fn run_before_checkpoint_hooks(&mut self) -> Result<(), Error> {
        run_phase("init", "Runtime.BeforeSnapshotError", || {
            (self.before_checkpoint_hooks.drain(..).rev())
                .try_for_each(|hook| hook(&mut self.state))
        })
    }

    pub(crate) fn run_after_restore_hooks(&mut self) -> Result<(), Error> {
        run_phase("restore", "Runtime.AfterRestoreError", || {
            for (name, hook) in self.after_restore_hooks.drain(..) {
                if self.reports_hooks {
                    pool::notify_host(&Request::create_post(
                        "/clonesafe/v1/hook",
                        name.as_bytes(),
                    ))?;
                }
                hook(&mut self.state)?;
            }
            Ok(())
        })
    }
}

/// Runs `operation` and reports its failure to `POST {resource}/error`.
fn run_phase<T>(
    resource: &str,
    error_type: &'static str,
    operation: impl FnOnce() -> Result<T, Error>,
) -> Result<T, Error> {
    catch_failure(error_type, operation).or_else(|failure| {
        failure.report_to_host(resource)?;
        Err(failure.into())
    })
}

/// Blocks until the checkpoint. Returns in each worker, once the process-wide state is its own.
fn wait_for_restore() -> Result<Response, SdkError> {
    let mut connection = pool::take_connection(Epoch::observe());
    // Each restore would have to create and reset the other idle connections.
    pool::replace_connections([]);
    libc_state::register_child_handler();
    let thread_id = libc_state::get_thread_id().to_string();
    let response = connection.send_request(
        &Request::create_get("/2018-06-01/runtime/restore/next")
            .with_header("Clonesafe-Reseed-Thread", &thread_id),
    )?;
    claim_generation();
    if !faults::is_injected("keep_libc_generators") {
        // SAFETY: the host keeps the other threads stopped until the report below.
        #[allow(unsafe_code)]
        unsafe {
            libc_state::reseed_generators()
        };
    }
    // The image's other threads are stopped until this call, and may hold the locks used below.
    if response.find_header("Clonesafe-Report-Reseed").is_some() {
        connection.send_request(&Request::create_post("/clonesafe/v1/reseeded", &[]))?;
    }
    accept_credential(&response);
    pool::replace_connections([connection]);
    Ok(response)
}

/// A new thread has new thread-local generators, in every library and every linked version of it.
fn run_on_new_thread(operation: impl FnOnce() -> Result<(), Error> + Send) -> Result<(), Error> {
    thread::scope(|scope| {
        thread::Builder::new()
            .stack_size(HANDLER_STACK_BYTES)
            .spawn_scoped(scope, || {
                seed_thread();
                operation()
            })?
            .join()
            .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

/// `fastrand` seeds a new thread from only the clock and the thread ID, which clones can share.
fn seed_thread() {
    let seed = u64::from_le_bytes(generate_bytes());
    if !faults::is_injected("keep_fastrand_seed") {
        fastrand::seed(seed);
    }
}
