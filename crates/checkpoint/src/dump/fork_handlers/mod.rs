//! The process's at-fork handlers, through which libraries reseed in a copy of a process.
//!
//! The checkpoint is the first half of a `fork`: it runs the prepare handlers. Each resume is the
//! second half, and runs the child handlers. No parent continues, so no parent handler runs.

mod exclusions;
mod libc_generators;
mod libc_registry;

use std::ops::Range;

use super::discards::trim_heap;
use super::guest_call::GuestCaller;
use super::modules::Modules;
use super::tracer::Tracer;
use crate::error::CheckpointError;
use crate::format::{ForkHandlers, GuestCall};

const PYTHON_SOURCE: &str = include_str!("prepare_fork.py");
const SDK_GENERATORS_SOURCE: &str =
    include_str!("../../../../../sdk/python/src/clonesafe/_generators.py");
const PYTHON_FUNCTION_NAMES: [&str; 9] = [
    "Py_IsInitialized",
    "PyGILState_Ensure",
    "PyGILState_Release",
    "PyDict_New",
    "PyDict_GetItemString",
    "PyRun_StringFlags",
    "PyObject_CallObject",
    "PyByteArray_AsString",
    "PyByteArray_Size",
];
const PY_FILE_INPUT: u64 = 257;

#[derive(Default)]
pub(super) struct ForkPreparation {
    /// What the thread must call in each worker.
    pub fork_handlers: ForkHandlers,
    /// The memory to randomize before.
    pub random_ranges: Vec<Range<u64>>,
    /// The `generator_records` of `prepare_fork.py`.
    pub python_records: Range<u64>,
    pub has_subinterpreters: bool,
}

/// Runs the prepare handlers on the thread with `tid`, and stops the process again.
pub(super) fn run_prepare_handlers(
    tracer: Tracer,
    tid: u32,
) -> Result<(Tracer, ForkPreparation), CheckpointError> {
    if clonesafe_faults::is_injected("skip_fork_handlers") {
        return Ok((tracer, ForkPreparation::default()));
    }
    let modules = Modules::read_from_process(tracer.pid)?;
    let mut caller = GuestCaller::take_thread(tracer, tid, modules.find_main_stack())?;
    let libc_reseeding = libc_generators::prepare_reseeding(&mut caller, &modules)?;
    let stack_pointer = caller.get_stack_pointer();
    // As in `os.fork`, Python's handlers enclose those of the C library.
    let (python_calls, python_records) = prepare_python(&mut caller, &modules)?;
    let has_subinterpreters = has_subinterpreters(&caller, &modules)?;
    // A prepare handler may leave the allocator locked.
    trim_heap(&caller, &modules)?;
    let mut handlers = libc_registry::list_handlers(&caller, &modules)?;
    if !clonesafe_faults::is_injected("run_all_fork_handlers") {
        handlers.retain(|handler| !exclusions::is_excluded(handler, &modules));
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
        .chain(libc_reseeding.child_call)
        .chain(python_calls)
        .collect();
    let fork_handlers = ForkHandlers {
        stack_pointer,
        child_calls,
    };
    let preparation = ForkPreparation {
        fork_handlers,
        random_ranges: libc_reseeding.random_ranges,
        python_records,
        has_subinterpreters,
    };
    Ok((caller.stop_process()?, preparation))
}

/// SQLite has no handler, and compares PIDs only when it opens a file, so `random()` on a connection
/// from the image would repeat. `sqlite3_randomness` with a length of 0 makes it reseed.
fn list_sqlite_reseeders(modules: &Modules) -> impl Iterator<Item = u64> {
    let libraries = modules.list_all_modules();
    let resolve = |module| modules.resolve_symbols(module, ["sqlite3_randomness"]);
    libraries.filter_map(resolve).flatten()
}

/// Neither the SDK's scan nor the main interpreter's handlers reach another interpreter.
fn has_subinterpreters(caller: &GuestCaller, modules: &Modules) -> Result<bool, CheckpointError> {
    let names = ["PyInterpreterState_Head", "PyInterpreterState_Next"];
    let Some((_, [get_first, get_next])) = modules.find_functions(&["libpython"], names) else {
        return Ok(false);
    };
    let interpreter = caller.call_function(names[0], get_first, &[])?;
    Ok(interpreter != 0 && caller.call_function(names[1], get_next, &[interpreter])? != 0)
}

/// Runs `prepare_fork.py` if the process has a CPython interpreter. Returns the child calls, and the
/// addresses of `generator_records`.
fn prepare_python(
    caller: &mut GuestCaller,
    modules: &Modules,
) -> Result<(Vec<GuestCall>, Range<u64>), CheckpointError> {
    let Some((_, addresses)) = modules.find_functions(&["libpython"], PYTHON_FUNCTION_NAMES) else {
        return Ok(Default::default());
    };
    let [
        is_initialized,
        acquire_gil,
        release_gil,
        create_dict,
        get_item,
        run_string,
        call_object,
        get_array_address,
        get_array_length,
    ] = addresses;
    let source = caller.push_string(PYTHON_SOURCE)?;
    let sdk_source = caller.push_string(SDK_GENERATORS_SOURCE)?;
    let sdk_generators = caller.push_string("sdk_generators")?;
    let generator_records = caller.push_string("generator_records")?;
    let replace_executors = caller.push_string("replace_default_executors")?;
    let run_before_handlers = caller.push_string("run_before_handlers")?;
    let run_child_handlers = caller.push_string("run_child_handlers")?;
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
        return Ok(Default::default());
    }
    let gil_state = get_int(call(acquire_gil, &[])?);
    let globals = call(create_dict, &[])?;
    // A null result means that Python has raised an exception.
    let require_object = |address, arguments: &[u64], failure: &str| match call(address, arguments)?
    {
        0 => Err(CheckpointError::ForkHandlers(failure.to_owned())),
        object => Ok(object),
    };
    let failure = "the Python interpreter did not list them";
    require_object(
        run_string,
        &[source, PY_FILE_INPUT, globals, globals],
        failure,
    )?;
    let find_function = |name| require_object(get_item, &[globals, name], failure);
    let sdk_globals = find_function(sdk_generators)?;
    let arguments = [sdk_source, PY_FILE_INPUT, sdk_globals, sdk_globals];
    require_object(run_string, &arguments, failure)?;
    if !clonesafe_faults::is_injected("keep_default_executors") {
        let failure = "an event loop's default executor could not be replaced";
        require_object(call_object, &[find_function(replace_executors)?], failure)?;
    }
    let sdk_failure = "the Python interpreter did not list them, or the bundled SDK is too old";
    require_object(
        call_object,
        &[find_function(run_before_handlers)?],
        sdk_failure,
    )?;
    let function = find_function(run_child_handlers)?;
    let records = find_function(generator_records)?;
    let records_address = call(get_array_address, &[records])?;
    let records_end = records_address.saturating_add(call(get_array_length, &[records])?);
    call(release_gil, &[gil_state])?;
    let calls = [
        (acquire_gil, 0),
        (call_object, function),
        (release_gil, gil_state),
    ];
    let calls = calls.map(|(address, argument)| GuestCall { address, argument });
    Ok((calls.into(), records_address..records_end))
}
