//! Compiles the page guard as a shared library, which the crate embeds. Stable Cargo cannot depend on one.

use std::env;
use std::path::Path;
use std::process::Command;

const SOURCE_DIRECTORY: &str = "../page-guard/src";

fn main() {
    println!("cargo::rerun-if-changed={SOURCE_DIRECTORY}");
    let read_variable = |name| env::var(name).expect("Cargo sets the variable");
    let mut command = Command::new(read_variable("RUSTC"));
    command.arg(Path::new(SOURCE_DIRECTORY).join("lib.rs"));
    command.args(["--crate-name=page_guard", "--crate-type=cdylib"]);
    command.args(["--edition=2024", r#"--cfg=feature="preload""#]);
    command.args(["-O", "-Clto", "-Cpanic=abort", "-Cstrip=debuginfo"]);
    command.args(["--target", &read_variable("TARGET")]);
    command.args(["--out-dir", &read_variable("OUT_DIR")]);
    command.args(env::var("RUSTC_LINKER").map(|linker| format!("-Clinker={linker}")));
    let status = command.status().expect("rustc starts");
    assert!(status.success(), "cannot compile the page guard: {status}");
}
