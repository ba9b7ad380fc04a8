//! Finds the handlers that `pthread_atfork` has registered.
//!
//! No C library exports their list, and its `fork` also frees the stacks of all other threads. So
//! the checkpoint registers a *marker* handler, and searches the library's data for a list that ends
//! with it. A static executable without symbols allows no marker, so only glibc's array is accepted
//! there, which its header identifies.

use std::io;

use clonesafe_sandbox::Context;

use crate::dump::guest_call::GuestCaller;
use crate::dump::memory_scan::scan_written_pages;
use crate::dump::modules::{LIBC_PREFIXES, ModuleIndex, Modules};
use crate::dump::tracer::Tracer;
use crate::error::CheckpointError;

/// In glibc, `pthread_atfork` is a stub in each caller.
const REGISTRATION_FUNCTION_NAMES: [&str; 2] = ["__register_atfork", "pthread_atfork"];
const RETURN_INSTRUCTION: u8 = 0xc3;
const MAX_HANDLER_COUNT: u64 = 1 << 16;
/// The entries that follow the header of glibc's array, until it moves to the heap.
const INLINE_CAPACITY: u64 = 48;

/// The byte offsets, from the address that refers to a node, of its handlers and of the link to the
/// next older node.
const LIST_LAYOUTS: [(i64, u64); 4] = [
    // musl
    (0, 32),
    // glibc before 2.28
    (8, 0),
    // The circular list that succeeds glibc's array, with the links first or last.
    (16, 0),
    (-40, 0),
];

/// The addresses of one registration. 0 is no handler.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Handler {
    pub prepare: u64,
    pub parent: u64,
    pub child: u64,
}

/// Returns the handlers in the order of their registration.
pub(super) fn list_handlers(
    caller: &GuestCaller,
    modules: &Modules,
) -> Result<Vec<Handler>, CheckpointError> {
    let tracer = caller.get_tracer();
    let registration = (REGISTRATION_FUNCTION_NAMES.into_iter())
        .find_map(|name| modules.find_functions(&LIBC_PREFIXES, [name]));
    let (module, marker) = match registration {
        Some((module, [address])) => (Some(module), Some(register_marker(caller, address)?)),
        None => (modules.list_modules(&[]).pop(), None),
    };
    let reader = RegistryReader {
        tracer,
        modules,
        marker,
    };
    let handlers = module.map_or(Ok(None), |module| reader.search_module(module));
    let handlers = handlers.context("find the pthread_atfork handlers")?;
    if let (None, Some((_, [address]))) = (&handlers, registration) {
        let path = modules.find_path(address);
        return Err(CheckpointError::ForkHandlers(format!(
            "{path} stores them in an unknown form; link the function with glibc or musl"
        )));
    }
    let mut handlers = handlers.unwrap_or_default();
    if handlers
        .first()
        .is_some_and(|first| reclaims_thread_stacks(first, tracer))
    {
        handlers.remove(0);
    }
    Ok(handlers)
}

/// Before glibc 2.34, libpthread registers `__reclaim_stacks` first of all, which frees the stacks
/// of the other threads. It may have no symbol, but only glibc reads `%fs:0x10`, its thread descriptor.
fn reclaims_thread_stacks(handler: &Handler, tracer: &Tracer) -> bool {
    let code: [u64; 8] = tracer.read_words(handler.child).unwrap_or_default();
    let code = code.map(u64::to_le_bytes);
    let loads_descriptor = |bytes: &[u8]| matches!(bytes, [0x64, _, 0x8b, _, 0x25, 0x10, 0, 0, 0]);
    (handler.prepare, handler.parent) == (0, 0)
        && code.as_flattened().windows(9).any(loads_descriptor)
}

/// The marker stays registered, so it is a parent handler that returns at once.
fn register_marker(caller: &GuestCaller, address: u64) -> Result<Handler, CheckpointError> {
    let mut parent = address;
    while caller.get_tracer().read_words::<1>(parent)?[0].to_le_bytes()[0] != RETURN_INSTRUCTION {
        parent += 1;
    }
    caller.call_function("pthread_atfork", address, &[0, parent])?;
    Ok(Handler {
        parent,
        ..Handler::default()
    })
}

struct RegistryReader<'a> {
    tracer: &'a Tracer,
    modules: &'a Modules,
    marker: Option<Handler>,
}

impl RegistryReader<'_> {
    fn search_module(&self, module: ModuleIndex) -> io::Result<Option<Vec<Handler>>> {
        let (mut handlers, ranges) = (None, self.modules.list_data_ranges(module));
        scan_written_pages(self.tracer, ranges, |address, words| {
            let read_list = |layout| self.read_linked_list(address, words[0], layout);
            handlers = (handlers.take())
                .or_else(|| self.read_array(address, words))
                .or_else(|| LIST_LAYOUTS.into_iter().find_map(read_list));
        })?;
        Ok(handlers)
    }

    fn read_handler(&self, address: u64) -> Option<Handler> {
        // The marker's registration can map memory, which `modules` does not list.
        let may_be_new =
            self.marker.is_some() && !self.modules.has_access(address, libc::PROT_READ);
        if !may_be_new && !self.modules.has_access(address, libc::PROT_WRITE) {
            return None;
        }
        let words @ [prepare, parent, child] = self.tracer.read_words(address).ok()?;
        let is_valid = |word| word == 0 || self.modules.has_access(word, libc::PROT_EXEC);
        words.into_iter().all(is_valid).then_some(Handler {
            prepare,
            parent,
            child,
        })
    }

    /// Reads the `dynarray` of glibc 2.28 and later, if `header` at `address` is its header.
    fn read_array(&self, address: u64, header: [u64; 3]) -> Option<Vec<Handler>> {
        let [count, capacity, array] = header;
        if !(1..=capacity).contains(&count)
            || !(INLINE_CAPACITY..MAX_HANDLER_COUNT).contains(&capacity)
        {
            return None;
        }
        // An entry ends with a module's handle, to which later versions add a serial number.
        let [.., fifth_word] = self.tracer.read_words::<5>(array).ok()?;
        let has_serial_numbers =
            fifth_word != 0 && !self.modules.has_access(fifth_word, libc::PROT_EXEC);
        let entry_size = if has_serial_numbers { 40 } else { 32 };
        let handlers = (0..count).map(|index| self.read_handler(array + index * entry_size));
        let handlers: Vec<_> = handlers.collect::<Option<_>>()?;
        let is_registry = match self.marker {
            Some(marker) => handlers.contains(&marker),
            // An array on the heap leaves a copy of its first entries after the header.
            None => {
                handlers[0] != Handler::default()
                    && self.read_handler(address + 24) == Some(handlers[0])
            }
        };
        is_registry.then_some(handlers)
    }

    /// Reads the list whose newest node is `node`, which is the word at `head_address`.
    fn read_linked_list(
        &self,
        head_address: u64,
        mut node: u64,
        (handler_offset, link_offset): (i64, u64),
    ) -> Option<Vec<Handler>> {
        let marker = self.marker?;
        let mut handlers = Vec::new();
        for _ in 0..MAX_HANDLER_COUNT {
            handlers.push(self.read_handler(node.checked_add_signed(handler_offset)?)?);
            if handlers[0] != marker {
                return None;
            }
            [node] = self.tracer.read_words(node + link_offset).ok()?;
            if node == 0 || node == head_address {
                handlers.reverse();
                return Some(handlers);
            }
        }
        None
    }
}
