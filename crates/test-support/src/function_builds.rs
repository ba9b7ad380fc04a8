//! The environment in which tests build Rust functions.

use std::env;
use std::path::Path;
use std::process::Command;

/// Cargo sets these for a test. Build scripts such as ring's run again if one of them changes.
const TEST_VARIABLE_PREFIXES: [&str; 5] = [
    "CARGO_PKG_",
    "CARGO_MANIFEST_",
    "CARGO_TARGET_DIR",
    "OUT_DIR",
    "LD_LIBRARY_PATH",
];

/// Lets Cargo reuse the functions that `make test` has built. A command that compiled one again would
/// hold the build directory's lock, and block every other test's deployment.
pub fn reuse_function_builds(command: &mut Command) {
    remove_variables(command, &TEST_VARIABLE_PREFIXES);
    let repository = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2);
    let repository = repository.expect("this crate is in crates/");
    command.env("CARGO_BUILD_BUILD_DIR", repository.join("target/functions"));
}

/// Keeps `command` from inheriting the variables whose names start with one of `prefixes`.
pub fn remove_variables(command: &mut Command, prefixes: &[&str]) {
    for (name, _) in env::vars_os() {
        let is_prefix = |prefix: &&str| name.as_encoded_bytes().starts_with(prefix.as_bytes());
        if prefixes.iter().any(is_prefix) {
            command.env_remove(name);
        }
    }
}
