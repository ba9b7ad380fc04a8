//! Embeds the SDKs and the function templates, as tables of relative paths and contents.

use std::error::Error;
use std::fmt::Write;
use std::path::Path;
use std::process::Command;
use std::{env, fs};

/// The name of each table, its directory under `sdk/`, and the paths in it to embed.
const TABLES: &[(&str, &str, &[&str])] = &[
    ("JAVA_SDK", "java/src", &["clonesafe"]),
    ("JAVA_TEMPLATE", "java/template", &["function.toml", "src"]),
    ("NODE_SDK", "node", &["package.json", "src"]),
    (
        "NODE_TEMPLATE",
        "node/template",
        &["function.toml", "index.mjs", "package.json"],
    ),
    ("RUST_SDK", "rust", &["Cargo.toml", "src"]),
    (
        "RUST_TEMPLATE",
        "rust/template",
        &["Cargo.toml", "function.toml", "src"],
    ),
    ("PYTHON_SDK", "python/src", &["clonesafe"]),
    (
        "PYTHON_TEMPLATE",
        "python/template",
        &["app.py", "function.toml"],
    ),
];

/// Cargo cannot make a shared library a dependency, so this runs the compiler itself.
fn compile_library(name: &str, source_directory: &Path) -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed={}", source_directory.display());
    let status = Command::new(env::var("RUSTC")?)
        .args([
            "--edition=2024",
            "--crate-type=cdylib",
            "--crate-name",
            name,
        ])
        .args(["-Cpanic=abort", "-Copt-level=s", "-Clto", "-Cstrip=symbols"])
        .args([
            "-Clink-arg=-nostartfiles",
            "--out-dir",
            &env::var("OUT_DIR")?,
        ])
        .arg(source_directory.join("lib.rs"))
        .status()?;
    match status.success() {
        true => Ok(()),
        false => Err(format!("compiling lib{name}.so failed ({status})").into()),
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let sdk_directory = Path::new(&env::var("CARGO_MANIFEST_DIR")?).join("../../sdk");
    compile_library("clonesafe", &sdk_directory.join("java/native"))?;
    compile_library("nss_clonesafe", Path::new("guest"))?;
    let mut code = String::new();
    for (table_name, directory, paths) in TABLES {
        let directory = sdk_directory.join(directory);
        writeln!(code, "pub const {table_name}: &[(&str, &str)] = &[")?;
        for path in paths.iter().map(|path| directory.join(path)) {
            println!("cargo::rerun-if-changed={}", path.display());
            let walker = walkdir::WalkDir::new(path).sort_by_file_name().into_iter();
            for entry in walker.filter_entry(|entry| entry.file_name() != "__pycache__") {
                let path = entry?.into_path();
                if path.is_file() {
                    writeln!(
                        code,
                        "({:?}, include_str!({path:?})),",
                        path.strip_prefix(&directory)?
                    )?;
                }
            }
        }
        writeln!(code, "];")?;
    }
    Ok(fs::write(
        Path::new(&env::var("OUT_DIR")?).join("embedded.rs"),
        code,
    )?)
}
