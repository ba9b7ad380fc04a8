//! Runs the `clonesafe` binary in a controlled environment.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{env, fmt, fs};

use clonesafe_test_support::{remove_variables, reuse_function_builds};

const BINARY_PATH: &str = env!("CARGO_BIN_EXE_clonesafe");
const TOOLS_VARIABLE: &str = "CLONESAFE_TOOLS_DIRECTORY";
/// The user and group ID of `nobody`.
const UNPRIVILEGED_ID: u32 = 65_534;

/// Variables that would select another cluster, or export traces.
const REMOVED_VARIABLE_PREFIXES: [&str; 5] = [
    "CLONESAFE_CLUSTER",
    "CLONESAFE_API_TOKEN",
    "CLONESAFE_CA_FILE",
    "CLONESAFE_DATABASE_URL",
    "OTEL_",
];

pub struct CommandOutput {
    pub exit_code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl CommandOutput {
    #[track_caller]
    pub fn assert_success(self) -> Self {
        assert_eq!(self.exit_code, Some(0), "{self:?}");
        self
    }

    /// Asserts exit code 1 and that standard error contains `expected_message`.
    #[track_caller]
    pub fn assert_failure(self, expected_message: &str) -> Self {
        assert_eq!(self.exit_code, Some(1), "{self:?}");
        assert!(self.stderr.contains(expected_message), "{self:?}");
        self
    }
}

impl fmt::Debug for CommandOutput {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            exit_code,
            stdout,
            stderr,
        } = self;
        write!(
            formatter,
            "exit code {exit_code:?}\nstdout: {stdout}\nstderr: {stderr}"
        )
    }
}

/// Resolves `path` against the repository's root. An absolute path stays as it is.
pub fn find_repository_path(path: impl AsRef<Path>) -> PathBuf {
    let manifest_directory = Path::new(env!("CARGO_MANIFEST_DIR"));
    manifest_directory.ancestors().nth(2).unwrap().join(path)
}

/// Returns a `clonesafe` command whose process gets SIGTERM if the calling thread exits.
pub fn create_command() -> Command {
    create_setpriv_command(&[], Path::new(BINARY_PATH))
}

/// A version of `clonesafe`.
#[derive(Clone, Copy, Debug, Default)]
pub enum Binary {
    #[default]
    Current,
    /// Version 0.3.0.
    LastRelease,
    /// Version 0.2.0.
    Released,
    /// Version 0.1.0.
    FirstRelease,
}

impl Binary {
    /// Resolves `path` against the source tree of this version.
    pub fn find_source_path(self, path: &str) -> PathBuf {
        let directory = match self {
            Self::Current => "",
            Self::LastRelease => "target/last-release",
            Self::Released => "target/released",
            Self::FirstRelease => "target/first-release",
        };
        let path = find_repository_path(directory).join(path);
        assert!(
            path.exists(),
            "{} is missing; run `make build-released-version`",
            path.display()
        );
        path
    }

    /// Replaces the file at `path` with this version, as a package manager does.
    pub fn install_program(self, path: &Path) {
        let source_path = match self {
            Self::Current => BINARY_PATH.into(),
            _ => self.find_source_path("clonesafe"),
        };
        let temporary_path = path.with_extension("new");
        // Another process copies, because a descriptor that this one's children inherit causes ETXTBSY.
        let status = Command::new("cp")
            .args([&source_path, &temporary_path])
            .status();
        assert!(
            status.unwrap().success(),
            "cannot copy {}",
            source_path.display()
        );
        std::fs::rename(temporary_path, path).unwrap();
    }

    /// Like [`create_command`], for this version.
    pub fn create_command(self) -> Command {
        match self {
            Self::Current => create_command(),
            Self::LastRelease => create_setpriv_command(&[], &self.find_source_path("clonesafe")),
            Self::Released | Self::FirstRelease => {
                let mut command = create_setpriv_command(&[], &self.find_source_path("clonesafe"));
                // Its default is in its own source tree.
                if env::var_os(TOOLS_VARIABLE).is_none() {
                    command.env(TOOLS_VARIABLE, find_repository_path(".tools"));
                }
                command
            }
        }
    }
}

/// Like [`create_command`], for Bash. The next argument is the script.
pub fn create_shell_command() -> Command {
    let mut command = create_setpriv_command(&[], Path::new("bash"));
    command.arg("-c");
    command
}

/// Like [`create_command`], for an ordinary user. If the test runs as root, `home_directory` is
/// given to `nobody` along with a copy of the binary, whose own directory may be private.
pub(super) fn create_unprivileged_command(home_directory: &Path) -> Command {
    if !rustix::process::geteuid().is_root() {
        return create_command();
    }
    let binary_path = home_directory.join("clonesafe");
    if !binary_path.exists() && fs::hard_link(BINARY_PATH, &binary_path).is_err() {
        fs::copy(BINARY_PATH, &binary_path).unwrap();
    }
    let id = Some(UNPRIVILEGED_ID);
    std::os::unix::fs::chown(home_directory, id, id).unwrap();
    let options = [
        format!("--reuid={UNPRIVILEGED_ID}"),
        format!("--regid={UNPRIVILEGED_ID}"),
        "--clear-groups".to_owned(),
    ];
    let mut command = create_setpriv_command(&options, &binary_path);
    command.env("HOME", home_directory);
    command
}

pub(super) fn create_setpriv_command(options: &[String], binary_path: &Path) -> Command {
    let mut command = Command::new("setpriv");
    command.args(options).args(["--pdeathsig=TERM", "--"]);
    command.arg(binary_path).stdin(Stdio::null());
    command.env(
        "XDG_STATE_HOME",
        Path::new(env!("CARGO_TARGET_TMPDIR")).join("state"),
    );
    remove_variables(&mut command, &REMOVED_VARIABLE_PREFIXES);
    reuse_function_builds(&mut command);
    command
}

/// For a command that compiles a new Cargo package. Cargo locks its build directory meanwhile, so
/// the shared one would block every other test's deployment.
pub fn use_template_build_directory(command: &mut Command) {
    let build_directory = find_repository_path("target/templates");
    command.env("CARGO_BUILD_BUILD_DIR", build_directory);
}

/// Runs `command` to completion.
pub async fn run_command(command: Command) -> CommandOutput {
    let mut command = tokio::process::Command::from(command);
    let output = command.kill_on_drop(true).output().await.unwrap();
    CommandOutput {
        exit_code: output.status.code(),
        stdout: String::from_utf8_lossy(&output.stdout).into_owned(),
        stderr: String::from_utf8_lossy(&output.stderr).into_owned(),
    }
}

/// Returns the paths of the files below `directory` that contain `text`, one on each line.
pub async fn find_files(directory: impl AsRef<Path>, text: &str) -> String {
    let mut command = Command::new("grep");
    command
        .args(["-rlaF", "-D", "skip", "-e", text])
        .arg(directory.as_ref());
    command.env("LC_ALL", "C");
    let output = run_command(command).await;
    // A running cluster removes files during the search.
    let is_vanished_file = |line: &str| line.ends_with("No such file or directory");
    let is_complete = directory.as_ref().exists() && output.stderr.lines().all(is_vanished_file);
    assert!(is_complete, "grep did not search every file: {output:?}");
    output.stdout
}
