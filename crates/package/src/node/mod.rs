//! Bundles Node, the function's dependencies and the SDK.

mod code_pattern;
mod dependencies;
mod id_libraries;
mod reseeders;

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde::Deserialize;

pub(crate) use self::dependencies::MODULE_DIRECTORY_NAME;
use crate::bundle::Bundle;
use crate::package::Launch;
use crate::process::capture_output;
use crate::programs::find_program;
use crate::task_files::add_task_files;
use crate::{Manifest, PackageError, embedded};

const EXECUTABLE_PATH: &str = "/usr/local/bin/node";
/// Both `require` and `import` search the parent of the function's directory.
const SDK_DIRECTORY: &str = "/var/node_modules/clonesafe";

/// `journal/decisions/node-runtime.md` has the measurements.
const RESUME_OPTIONS: [&str; 6] = [
    // Every thread of the image is created again in each worker.
    "--v8-pool-size=1",
    // That thread is stopped until the worker has reseeded, so a collection must not wait for it.
    "--single-threaded-gc",
    // The default follows the machine's memory instead of the worker's.
    "--max-semi-space-size=16",
    // Its timer is overdue in a worker, where a full collection copies the heap.
    "--no-memory-reducer",
    // Each worker would compile the functions that initialization has not called, or not recently.
    "--no-lazy",
    "--no-flush-bytecode",
];

pub(crate) fn add_function(
    bundle: &mut Bundle,
    manifest: &Manifest,
) -> Result<Launch, PackageError> {
    add_task_files(bundle, manifest, false)?;
    let installation = (manifest.root_filesystem.is_none())
        .then(|| Installation::add_to_bundle(bundle))
        .transpose()?;
    dependencies::add_dependencies(bundle, installation.as_ref())?;
    reseeders::insert_reseeders(bundle)?;
    for (path, text) in embedded::NODE_SDK {
        bundle.add_text_file(Path::new(SDK_DIRECTORY).join(path), *text)?;
    }
    let program = installation.as_ref().map_or("node", |_| EXECUTABLE_PATH);
    let bootstrap_path = format!("{SDK_DIRECTORY}/src/bootstrap.js");
    let arguments = [&bootstrap_path, manifest.get_handler()];
    let words = [program].into_iter().chain(RESUME_OPTIONS).chain(arguments);
    Ok(Launch {
        command: words.map(String::from).collect(),
        environment: Vec::new(),
        runtime_name: installation.as_ref().map(Installation::format_runtime_name),
        executables: Vec::from_iter(installation.map(|installation| installation.executable)),
    })
}

/// Node runs the preloads of `NODE_OPTIONS` before the runtime, which must intercept their calls.
pub(crate) fn preload_runtime(environment: &mut HashMap<String, String>) {
    if let Some(options) = environment.get_mut("NODE_OPTIONS") {
        options.insert_str(
            0,
            &format!("--require {SDK_DIRECTORY}/src/prepare_thread.js "),
        );
    }
}

/// The `node` of the deploying machine, as `describe_installation.js` reports it.
#[derive(Deserialize)]
struct Installation {
    /// The ELF executable behind any shim.
    executable: PathBuf,
    version: String,
    /// Distributions' builds load some built-in modules from these files.
    builtin_paths: Vec<PathBuf>,
}

impl Installation {
    fn format_runtime_name(&self) -> String {
        let major_version = self.version.trim_start_matches('v').split('.').next();
        format!("nodejs{}.x", major_version.unwrap_or_default())
    }

    fn add_to_bundle(bundle: &mut Bundle) -> Result<Self, PackageError> {
        let launcher = find_program(bundle, "node")?;
        let mut command = Command::new(&launcher);
        // A version manager selects the version by the working directory.
        command
            .current_dir(&bundle.function_directory)
            .env_remove("NODE_OPTIONS")
            .args(["--eval", include_str!("describe_installation.js")]);
        let output = capture_output(&mut command, "report its installation")?;
        let installation: Self =
            serde_json::from_slice(&output).map_err(|_| PackageError::UnsupportedNode(launcher))?;
        bundle.add_file(EXECUTABLE_PATH, &installation.executable)?;
        for path in &installation.builtin_paths {
            bundle.add_recursively(path, path, |_| false)?;
        }
        Ok(installation)
    }
}
