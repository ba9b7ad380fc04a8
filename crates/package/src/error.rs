//! The errors of packaging. Each message includes its cause.

use std::io;
use std::path::PathBuf;
use std::process::ExitStatus;

use clonesafe_image::{FileError, TreeError};

/// The failure to package a function or to write a template.
#[derive(Debug, thiserror::Error)]
pub enum PackageError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error("cannot assemble the root filesystem: {0}")]
    Tree(#[from] TreeError),
    #[error(
        "cannot run `{program}` to {purpose}: {error}; check that it is installed and executable"
    )]
    ProcessIo {
        program: String,
        purpose: &'static str,
        error: io::Error,
    },
    #[error("`{program}` failed to {purpose} ({status}); its output is above")]
    ProcessFailed {
        program: String,
        purpose: &'static str,
        status: ExitStatus,
    },
    #[error(
        "the program `{0}` is neither a file nor on PATH; check `command` and `build` in function.toml"
    )]
    ProgramNotFound(String),
    #[error("{} is not executable; run `chmod +x` on it", .0.display())]
    NotExecutable(PathBuf),
    #[error("{} is neither an x86-64 Linux executable nor a script that starts with `#!`", .0.display())]
    UnsupportedProgram(PathBuf),
    #[error("the interpreter of the script {} is itself a script; name an executable after `#!`", .0.display())]
    NestedScript(PathBuf),
    #[error("{} needs {library}, which is not on this machine; install it, or add its directory to LD_LIBRARY_PATH", path.display())]
    LibraryNotFound { path: PathBuf, library: String },
    #[error("`include` in function.toml: {pattern:?} is not a valid pattern: {error}")]
    InvalidPattern {
        pattern: String,
        error: glob::PatternError,
    },
    #[error(
        "`include` in function.toml: {0:?} matches no file; paths are relative to the function's directory"
    )]
    UnmatchedPattern(String),
    #[error("cannot include {}: the sandbox mounts its own /dev, /proc and /tmp; put it, or a symlink to it, in the function's directory", .0.display())]
    HiddenByMount(PathBuf),
    #[error("{} is not a supported Python interpreter: {error}", path.display())]
    UnsupportedPython {
        path: PathBuf,
        error: serde_json::Error,
    },
    #[error("{} has no pip to install the dependencies with; install pip (Debian: python3-pip)", .0.display())]
    PipNotFound(PathBuf),
    #[error(
        "uv.lock needs `uv` on PATH; install it, or export the dependencies to requirements.txt, which takes precedence"
    )]
    UvNotFound,
    #[error(
        "cannot install a pyproject.toml with {0}; create uv.lock, or export the dependencies to requirements.txt. An empty requirements.txt installs nothing"
    )]
    UnsupportedPythonProject(&'static str),
    #[error("{} is invalid: {message}", path.display())]
    InvalidProjectFile { path: PathBuf, message: String },
    #[error(
        "`runtime = \"java\"` needs a JDK 17 or later with `javac`, in JAVA_HOME or else on PATH (Debian: default-jdk-headless)"
    )]
    JdkNotFound,
    #[error("{} is not Node 18 or later", .0.display())]
    UnsupportedNode(PathBuf),
    #[error("package.json is not a JSON object: {0}")]
    InvalidPackageFile(serde_json::Error),
    #[error(
        "node_modules is missing, and package.json has local dependencies or another lock file than package-lock.json; install them first, as with `build = [\"npm\", \"install\"]`"
    )]
    DependenciesNotInstalled,
    #[error(
        "cannot reseed the copy of {name} in /{}, so its values would repeat in every worker. \
         Install a version that docs/functions/node-sdk.md lists, if necessary with `overrides` in \
         package.json. If a bundler has transformed it, mark {name} as external",
        path.display()
    )]
    UnknownIdLibrary { name: &'static str, path: PathBuf },
    #[error("`root_filesystem` {} is not a usable tar or tar.gz file: {error}", path.display())]
    InvalidArchive { path: PathBuf, error: io::Error },
    #[error("`root_filesystem` has no {0}, which the function needs in order to start")]
    NotInPinnedRoot(String),
    #[error(
        "{} imports Powertools' idempotency, which a function with the ledger or [sql] cannot use: \
         its store would replay the results of executions that never committed. Make clients send \
         the decorator's key as Idempotency-Key, and then remove the decorator and its import",
        .0.display()
    )]
    PowertoolsIdempotency(PathBuf),
    #[error("{} already exists; choose another directory", .0.display())]
    AlreadyExists(PathBuf),
}
