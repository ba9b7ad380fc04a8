//! Recognizes the language runtimes whose random generators a restore cannot reseed.
//!
//! They have no at-fork handler, and keep their generators in a managed heap or in private
//! structures. File names prove nothing, because a runtime can be renamed or linked into a program.

use std::fs::File;

use object::{Object, ObjectSymbol};

use super::generators::go::is_supported_program;
use super::memory_scan::scan_ranges;
use super::modules::{ModuleIndex, Modules};

/// Each runtime with an ELF section that its compiler emits.
const RUNTIME_SECTIONS: [(&str, &str); 5] = [
    ("Go", ".go.buildinfo"),
    ("Go", ".gopclntab"),
    ("GraalVM", ".svm_heap"),
    (".NET", "__managedcode"),
    ("Bun", ".bun"),
];

/// Each runtime with a function that it defines for extensions or for its launcher.
const RUNTIME_SYMBOLS: [(&str, &str); 12] = [
    ("Java", "JVM_CurrentThread"),
    ("JavaScript", "napi_create_object"),
    (".NET", "coreclr_initialize"),
    ("Mono", "mono_jit_init"),
    ("Ruby", "ruby_init"),
    ("Perl", "perl_alloc"),
    ("PHP", "php_module_startup"),
    ("PyPy", "pypy_setup_home"),
    ("Erlang", "enif_alloc"),
    ("Julia", "jl_init"),
    ("R", "Rf_initialize_R"),
    ("Lua", "lua_newstate"),
];

/// A runtime that its SDK or the function must reseed.
pub struct ForeignRuntime {
    pub name: &'static str,
    /// The executable or library that contains it.
    pub path: String,
}

/// Starts the content of `.go.buildinfo`, and ends with the size of a pointer.
const GO_BUILD_INFO_HEADER: &[u8] = b"\xff Go buildinf:\x08";

pub(super) fn find_foreign_runtimes(memory: &File, modules: &Modules) -> Vec<ForeignRuntime> {
    let runtimes = modules.list_all_modules().filter_map(|module| {
        let has_sections = modules.inspect_file(module, |file| file.sections().next().map(drop));
        let name = match has_sections {
            Some(()) => identify_file(modules, module),
            // The file has been deleted, or stripped of its section headers.
            None => has_go_build_info(memory, modules, module).then_some("Go"),
        }?;
        let path = modules.find_path(modules.get_first_area(module).start);
        (name != "Go" || !is_supported_program(modules, module))
            .then_some(ForeignRuntime { name, path })
    });
    runtimes.collect()
}

fn identify_file(modules: &Modules, module: ModuleIndex) -> Option<&'static str> {
    modules.inspect_file(module, |file| {
        let mut sections = RUNTIME_SECTIONS.iter();
        // A program that links a runtime statically need not export it.
        let mut symbols =
            (file.dynamic_symbols().chain(file.symbols())).filter(ObjectSymbol::is_definition);
        let find_runtime = |name| RUNTIME_SYMBOLS.iter().find(|runtime| runtime.1 == name);
        (sections.find(|runtime| file.section_by_name(runtime.1).is_some()))
            .or_else(|| symbols.find_map(|symbol| find_runtime(symbol.name().ok()?)))
            .map(|runtime| runtime.0)
    })
}

fn has_go_build_info(memory: &File, modules: &Modules, module: ModuleIndex) -> bool {
    let mut has_header = false;
    let visit = |_, words: [u64; 2]| {
        has_header |=
            (words.map(u64::to_le_bytes).as_flattened()).starts_with(GO_BUILD_INFO_HEADER);
    };
    // An unreadable range holds no Go runtime.
    let _ = scan_ranges(memory, modules.list_data_ranges(module), visit);
    has_header
}
