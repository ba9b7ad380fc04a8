//! Recognizes the language runtimes whose random generators a restore cannot reseed.
//!
//! They have no at-fork handler, and keep their generators in a managed heap or in private
//! structures. File names prove nothing, because a runtime can be renamed or linked into a program.

use object::{Object, ObjectSymbol};

use super::generators::go::is_supported_program;
use super::modules::Modules;

/// Each runtime with an ELF section that its compiler emits.
const RUNTIME_SECTIONS: [(&str, &str); 5] = [
    ("Go", ".go.buildinfo"),
    ("Go", ".gopclntab"),
    ("GraalVM", ".svm_heap"),
    (".NET", "__managedcode"),
    ("Bun", ".bun"),
];

/// Each runtime with a function that it exports for extensions or for its launcher.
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

pub(super) fn find_foreign_runtimes(modules: &Modules) -> Vec<ForeignRuntime> {
    let runtimes = modules.list_all_modules().filter_map(|module| {
        let name = modules.inspect_file(module, |file| {
            let mut sections = RUNTIME_SECTIONS.iter();
            let mut symbols = file.dynamic_symbols().filter(ObjectSymbol::is_definition);
            let find_runtime = |name| RUNTIME_SYMBOLS.iter().find(|runtime| runtime.1 == name);
            (sections.find(|runtime| file.section_by_name(runtime.1).is_some()))
                .or_else(|| symbols.find_map(|symbol| find_runtime(symbol.name().ok()?)))
                .map(|runtime| runtime.0)
        })?;
        let path = modules.find_path(modules.get_first_area(module).start);
        (name != "Go" || !is_supported_program(modules, module))
            .then_some(ForeignRuntime { name, path })
    });
    runtimes.collect()
}
