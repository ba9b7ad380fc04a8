//! The process's at-fork handlers, through which libraries reseed in a copy of a process.
//!
//! The checkpoint is the first half of a `fork`: it runs the prepare handlers. Each resume is the
//! second half, and runs the child handlers. No parent continues, so no parent handler runs.

mod libc_registry;
mod modules;

use self::modules::Modules;
use super::guest_call::GuestCaller;
use super::tracer::Tracer;
use crate::error::CheckpointError;
use crate::format::{ForkHandlers, GuestCall};

const PYTHON_SOURCE: &str = include_str!("prepare_fork.py");
const EXECUTOR_SOURCE: &str = include_str!("replace_executors.py");
const PYTHON_FUNCTION_NAMES: [&str; 7] = [
    "Py_IsInitialized",
    "PyGILState_Ensure",
    "PyGILState_Release",
    "PyDict_New",
    "PyDict_GetItemString",
    "PyRun_StringFlags",
    "PyObject_CallObject",
];
const PY_FILE_INPUT: u64 = 257;

/// Runs the prepare handlers on the thread with `tid` while the others run, and stops the process
/// again. Returns what that thread must call in each worker.
pub(super) fn run_prepare_handlers(
    tracer: Tracer,
    tid: u32,
) -> Result<(Tracer, ForkHandlers), CheckpointError> {
    if clonesafe_faults::is_injected("skip_fork_handlers") {
        return Ok((tracer, ForkHandlers::default()));
    }
    let modules = Modules::read_from_process(tracer.pid)?;
    let mut caller = GuestCaller::take_thread(tracer, tid, modules.find_main_stack())?;
    let stack_pointer = caller.get_stack_pointer();
    // As in `os.fork`, Python's handlers enclose those of the C library.
    let python_calls = prepare_python(&mut caller, &modules)?;
    let mut handlers = libc_registry::list_handlers(&caller, &modules)?;
    if !clonesafe_faults::is_injected("run_all_fork_handlers") {
        handlers.retain(|handler| !is_skipped(handler.child, &modules));
    }
    for handler in handlers.iter().rev().filter(|handler| handler.prepare != 0) {
        let path = modules.find_path(handler.prepare);
        let description = format!("the pthread_atfork prepare handler of {path}");
        caller.call_function(&description, handler.prepare, &[])?;
    }
    let child_addresses = handlers.iter().map(|handler| handler.child);
    let child_calls = (child_addresses.filter(|address| *address != 0))
        .chain(list_sqlite_reseeders(&modules))
        .map(|address| GuestCall {
            address,
            argument: 0,
        })
        .chain(python_calls)
        .collect();
    let fork_handlers = ForkHandlers {
        stack_pointer,
        child_calls,
    };
    Ok((caller.stop_process()?, fork_handlers))
}

/// Returns whether the child handler at `address` reseeds nothing and breaks what a resume keeps.
///
/// gRPC's closes all of its sockets, listeners too. libuv's makes the next use of its thread pool
/// initialize a condition variable again on which the old threads wait.
fn is_skipped(address: u64, modules: &Modules) -> bool {
    modules.find_module(address).is_some_and(|module| {
        modules.has_name_prefix(module, &["cygrpc.", "libgrpc.", "libuv."])
            || (modules.resolve_symbols(module, ["uv_queue_work", "reset_once"]))
                .is_some_and(|[_, reset_once]| reset_once == address)
    })
}

/// SQLite has no handler, and compares PIDs only when it opens a file, so `random()` on a connection
/// from the image would repeat. `sqlite3_randomness` with a length of 0 makes it reseed.
fn list_sqlite_reseeders(modules: &Modules) -> impl Iterator<Item = u64> {
    let libraries = modules.list_modules(&["libsqlite3", "libsqlcipher", "_sqlite3"]);
    let resolve = |module| modules.resolve_symbols(module, ["sqlite3_randomness"]);
    libraries.into_iter().filter_map(resolve).flatten()
}

/// Runs `replace_executors.py` and `prepare_fork.py` if the process has a CPython interpreter.
fn prepare_python(
    caller: &mut GuestCaller,
    modules: &Modules,
) -> Result<Vec<GuestCall>, CheckpointError> {
    let Some((_, addresses)) = modules.find_functions(&["libpython"], PYTHON_FUNCTION_NAMES) else {
        return Ok(Vec::new());
    };
    let [
        is_initialized,
        acquire_gil,
        release_gil,
        create_dict,
        get_item,
        run_string,
        call_object,
    ] = addresses;
    let source = caller.push_string(PYTHON_SOURCE)?;
    let executor_source = caller.push_string(EXECUTOR_SOURCE)?;
    let function_name = caller.push_string("run_child_handlers")?;
    let call = |address, arguments: &[u64]| {
        caller.call_function(
            "a `before` handler of os.register_at_fork",
            address,
            arguments,
        )
    };
    // The upper half of the register is undefined for a result of type int.
    let get_int = |result: u64| result & u64::from(u32::MAX);
    if get_int(call(is_initialized, &[])?) == 0 {
        return Ok(Vec::new());
    }
    let gil_state = get_int(call(acquire_gil, &[])?);
    let globals = call(create_dict, &[])?;
    if !clonesafe_faults::is_injected("keep_default_executors")
        && call(
            run_string,
            &[executor_source, PY_FILE_INPUT, globals, globals],
        )? == 0
    {
        let cause = "an event loop's default executor could not be replaced".to_owned();
        return Err(CheckpointError::ForkHandlers(cause));
    }
    if call(run_string, &[source, PY_FILE_INPUT, globals, globals])? == 0 {
        let cause = "the Python interpreter did not list them".to_owned();
        return Err(CheckpointError::ForkHandlers(cause));
    }
    let function = call(get_item, &[globals, function_name])?;
    call(release_gil, &[gil_state])?;
    let calls = [
        (acquire_gil, 0),
        (call_object, function),
        (release_gil, gil_state),
    ];
    Ok(calls
        .map(|(address, argument)| GuestCall { address, argument })
        .into())
}
