//! The at-fork handlers that reseed nothing, and break the threads or sockets that a resume keeps.

use object::{Object, ObjectSymbol};

use super::libc_registry::Handler;
use crate::dump::modules::{ModuleIndex, Modules};

/// gRPC's handler closes all of its sockets, listeners too. libuv's makes the next use of its thread
/// pool initialize a condition variable again on which the old threads wait. That of the Boehm
/// collector makes it ignore the stacks of the other threads.
const LIBRARY_PREFIXES: [&str; 4] = ["cygrpc.", "libgrpc.", "libuv.", "libgc."];
/// Every build of jemalloc that registers handlers contains this message.
const JEMALLOC_MESSAGE: &[u8] = b"<jemalloc>: Error in pthread_atfork()";

pub(super) fn is_excluded(handler: &Handler, modules: &Modules) -> bool {
    modules.find_module(handler.child).is_some_and(|module| {
        modules.has_name_prefix(module, &LIBRARY_PREFIXES)
            || (modules.resolve_symbols(module, ["uv_queue_work", "reset_once"]))
                .is_some_and(|[_, reset_once]| reset_once == handler.child)
            || belongs_to_jemalloc(handler, module, modules)
    })
}

/// jemalloc's child handler empties its lists of threads, which corrupts them when one of those
/// threads exits. It is often linked into another library, whose symbols may be stripped.
fn belongs_to_jemalloc(handler: &Handler, module: ModuleIndex, modules: &Modules) -> bool {
    let Handler {
        prepare,
        parent,
        child,
    } = *handler;
    if prepare == 0 || parent == 0 || parent == child {
        return false;
    }
    let result = modules.inspect_file(module, |file| {
        let load_bias = modules.read_load_bias(module, file)?;
        let mut symbols = file.symbols().filter(ObjectSymbol::is_definition);
        let symbol = symbols.find(|symbol| load_bias.wrapping_add(symbol.address()) == child)?;
        Some(
            symbol
                .name()
                .is_ok_and(|name| name.contains("jemalloc_postfork_child")),
        )
    });
    result.unwrap_or_else(|| modules.has_constants(module, &[JEMALLOC_MESSAGE]))
}
