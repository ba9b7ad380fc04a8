//! The JDK of the deploying machine.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use crate::PackageError;
use crate::bundle::Bundle;
use crate::process::run_command;
use crate::programs::find_program;

pub(super) const EXECUTABLE_PATH: &str = "/var/lang/bin/java";
const HOME_DIRECTORY: &str = "/var/lang";

/// Files for compilers, and libraries for displays and sound.
const EXCLUDED_NAMES: [&str; 7] = [
    "ct.sym",
    "libatk-wrapper.so",
    "libawt_xawt.so",
    "libjawt.so",
    "libjsound.so",
    "libsplashscreen.so",
    "src.zip",
];

pub(super) struct Jdk {
    home: PathBuf,
}

impl Jdk {
    /// Returns the JDK in `JAVA_HOME`, or else that of the `java` on `PATH`.
    pub fn find_installation(bundle: &Bundle) -> Result<Self, PackageError> {
        let home = (env::var_os("JAVA_HOME").filter(|home| !home.is_empty()))
            .map(PathBuf::from)
            .or_else(|| query_home(bundle))
            .and_then(|home| home.canonicalize().ok())
            .filter(|home| home.join("bin/javac").exists() && read_version(home) >= Some(17));
        home.map(|home| Self { home })
            .ok_or(PackageError::JdkNotFound)
    }

    pub fn format_runtime_name(&self) -> Option<String> {
        read_version(&self.home).map(|version| format!("java{version}"))
    }

    /// Adds what runs a program, and returns the ELF files whose libraries are required.
    pub fn add_runtime(&self, bundle: &mut Bundle) -> Result<Vec<PathBuf>, PackageError> {
        bundle.add_file(EXECUTABLE_PATH, &self.home.join("bin/java"))?;
        for name in ["conf", "lib"] {
            let path = Path::new(HOME_DIRECTORY).join(name);
            bundle.add_recursively(path, &self.home.join(name), |entry| {
                EXCLUDED_NAMES.iter().any(|name| entry.file_name() == *name)
            })?;
        }
        Ok(["bin/java", "lib/server/libjvm.so"]
            .map(|path| self.home.join(path))
            .into())
    }

    pub fn compile_sources(
        &self,
        bundle: &Bundle,
        options: &[String],
        sources: &[PathBuf],
        output_directory: &Path,
    ) -> Result<(), PackageError> {
        let mut command = Command::new(self.home.join("bin/javac"));
        command.current_dir(bundle.scratch_directory);
        command.args(["-J-XX:TieredStopAtLevel=1", "-encoding", "UTF-8"]);
        // Otherwise each worker generates classes for a concatenation that it is the first to run.
        command.arg("-XDstringConcat=inline").args(options);
        command.arg("-d").arg(output_directory).args(sources);
        run_command(&mut command, "compile the Java sources")
    }
}

/// Asks `java`, which may be a version manager's script that depends on the working directory.
fn query_home(bundle: &Bundle) -> Option<PathBuf> {
    let mut command = Command::new(find_program(bundle, "java").ok()?);
    command.current_dir(&bundle.function_directory);
    let output = command
        .args(["-XshowSettings:properties", "-version"])
        .output()
        .ok()?;
    let settings = String::from_utf8_lossy(&output.stderr);
    let home = settings
        .lines()
        .find_map(|line| line.trim().strip_prefix("java.home = "));
    home.map(PathBuf::from)
}

/// Returns the first number of the version.
fn read_version(home: &Path) -> Option<u32> {
    let release = fs::read_to_string(home.join("release")).ok()?;
    let (_, version) = release.split_once("JAVA_VERSION=\"")?;
    version.split(['.', '-', '"']).next()?.parse().ok()
}
