//! Concatenates the files of `routines/` into one script.

use std::path::{Path, PathBuf};
use std::{env, fs, io};

fn list_directory(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let paths = fs::read_dir(directory)?.map(|entry| Ok(entry?.path()));
    let mut paths = paths.collect::<io::Result<Vec<_>>>()?;
    paths.sort();
    Ok(paths)
}

fn main() -> io::Result<()> {
    println!("cargo::rerun-if-changed=routines");
    let mut script = String::new();
    for schema_directory in list_directory(Path::new("routines"))? {
        for path in list_directory(&schema_directory)? {
            script += &fs::read_to_string(path)?;
        }
    }
    let output_directory = env::var_os("OUT_DIR").expect("Cargo sets OUT_DIR");
    fs::write(Path::new(&output_directory).join("routines.sql"), script)
}
