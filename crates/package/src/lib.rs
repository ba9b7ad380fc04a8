//! Turns a function's directory into a root filesystem and the settings to run it.
//!
//! `docs/reference/manifest.md` describes the manifest and what the root filesystem holds.

mod bundle;
mod cache;
mod elf_file;
mod error;
mod idempotency_check;
mod java;
mod lambda_variables;
mod libraries;
mod manifest;
mod migrations;
mod node;
mod package;
mod pinned;
mod process;
mod programs;
mod python;
mod script;
mod system_files;
mod task_files;
mod template;

mod embedded {
    include!(concat!(env!("OUT_DIR"), "/embedded.rs"));
}

pub use error::PackageError;
pub use manifest::{
    FunctionName, Manifest, ManifestError, SecretName, VariableName, VariableValue,
    describe_foreign_character,
};
pub use migrations::{MigrationReadError, read_migrations};
pub use package::{Package, PackageEvent, PackageOptions, build_package};
pub use template::{Language, write_template};
