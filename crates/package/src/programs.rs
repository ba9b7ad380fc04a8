//! Adds the function's command from the deploying machine, with the programs that it starts.

use std::collections::HashMap;
use std::env;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use clonesafe_image::FileContext;

use crate::PackageError;
use crate::bundle::{Bundle, TASK_DIRECTORY, is_under_mount_point};
use crate::elf_file::ElfFile;
use crate::python::{self, Interpreter};
use crate::script::{Script, is_shell, list_shell_programs};

/// Holds a symlink for each program that was found on `PATH`.
const PROGRAM_DIRECTORY: &str = "/usr/local/bin";

/// Replaces `/` for a program whose disk path the sandbox would hide.
const RELOCATION_DIRECTORY: &str = "/var/programs";

/// The programs that were added to a bundle.
#[derive(Default)]
pub(crate) struct Programs {
    /// The canonical disk paths of the ELF executables.
    pub executables: Vec<PathBuf>,
    /// The first Python interpreter. Every other name of Python resolves to it as well.
    pub python: Option<Interpreter>,
    /// The path of each program by the name that it was added under.
    paths: HashMap<String, String>,
}

impl Programs {
    /// Adds what `command` needs, and returns the equivalent command for the sandbox.
    pub fn add_command(
        &mut self,
        bundle: &mut Bundle,
        mut command: Vec<String>,
    ) -> Result<Vec<String>, PackageError> {
        let disk_path = find_program(bundle, &command[0])?;
        // Running the interpreter directly works wherever it was bundled.
        if let Some(script) = read_script(&command[0], &disk_path)? {
            command[0] = self.add_program(bundle, &command[0])?;
            command.splice(0..0, script.interpreter_command);
            if read_script(&command[0], &find_program(bundle, &command[0])?)?.is_some() {
                return Err(PackageError::NestedScript(disk_path));
            }
        }
        let takes_shell_code = is_shell(&command[0]);
        let takes_command = Path::new(&command[0]).ends_with("env");
        command[0] = self.add_program(bundle, &command[0])?;
        if takes_command {
            self.add_shell_programs(bundle, &command[1..].join(" "))?;
        }
        for argument in &command[1..] {
            let disk_path = bundle.function_directory.join(argument);
            if !argument.starts_with('/') && disk_path.is_file() {
                bundle.add_file(Path::new(TASK_DIRECTORY).join(argument), &disk_path)?;
                if takes_shell_code {
                    let text = std::fs::read_to_string(&disk_path).unwrap_or_default();
                    self.add_shell_programs(bundle, &text)?;
                }
            } else if takes_shell_code && !argument.starts_with('/') {
                self.add_shell_programs(bundle, argument)?;
            }
        }
        Ok(command)
    }

    /// Adds the program `name` so that the same name works in the sandbox, and returns its path.
    fn add_program(&mut self, bundle: &mut Bundle, name: &str) -> Result<String, PackageError> {
        if let Some(path) = self.paths.get(name) {
            return Ok(path.clone());
        }
        let disk_path = find_program(bundle, name)?;
        let named_path = choose_path(bundle, name)?;
        let path = if python::is_interpreter_name(name) {
            let interpreter = match self.python.take() {
                Some(interpreter) => interpreter,
                None => Interpreter::inspect_executable(bundle, &disk_path, name.contains('/'))?,
            };
            self.executables.push(interpreter.executable.clone());
            bundle.add_file(python::EXECUTABLE_PATH, &interpreter.executable)?;
            self.python = Some(interpreter);
            bundle.add_alias(&named_path, python::EXECUTABLE_PATH)?;
            python::EXECUTABLE_PATH.to_owned()
        } else {
            bundle.add_file(&named_path, &disk_path)?;
            named_path.to_string_lossy().into_owned()
        };
        self.paths.insert(name.to_owned(), path.clone());

        if let Some(script) = read_script(name, &disk_path)? {
            self.add_program(bundle, &script.launcher)?;
            self.add_program(bundle, &script.interpreter_command[0])?;
            if is_shell(&script.interpreter_command[0]) {
                self.add_shell_programs(bundle, &script.text)?;
            }
        } else if !python::is_interpreter_name(name) {
            if ElfFile::read_file(&disk_path).is_none() {
                return Err(PackageError::UnsupportedProgram(disk_path));
            }
            self.executables.push(
                disk_path
                    .canonicalize()
                    .map_err(PackageError::from_read(&disk_path))?,
            );
        }
        Ok(path)
    }

    fn add_shell_programs(&mut self, bundle: &mut Bundle, text: &str) -> Result<(), PackageError> {
        for name in list_shell_programs(text) {
            // A word that names no program is a builtin, a function or data.
            if find_program(bundle, name).is_ok() {
                self.add_program(bundle, name)?;
            }
        }
        Ok(())
    }
}

/// A Python interpreter can be a version manager's script, which is run instead of being bundled.
fn read_script(name: &str, disk_path: &Path) -> Result<Option<Script>, PackageError> {
    if python::is_interpreter_name(name) {
        Ok(None)
    } else {
        Script::read_file(disk_path)
    }
}

/// Returns the disk path that a shell in the function's directory would run for `name`.
pub(crate) fn find_program(bundle: &Bundle, name: &str) -> Result<PathBuf, PackageError> {
    let is_executable = |path: &Path| {
        path.metadata()
            .is_ok_and(|metadata| metadata.is_file() && metadata.mode() & 0o111 != 0)
    };
    let not_found = || PackageError::ProgramNotFound(name.to_owned());
    if !name.contains('/') {
        let mut candidates = env::split_paths(&bundle.options.search_path)
            .map(|directory| bundle.function_directory.join(directory).join(name));
        return candidates
            .find(|path| is_executable(path))
            .ok_or_else(not_found);
    }
    let path = Path::new(name);
    let path = path.strip_prefix(TASK_DIRECTORY).unwrap_or(path);
    let disk_path: PathBuf = bundle.function_directory.join(path).components().collect();
    if is_executable(&disk_path) {
        Ok(disk_path)
    } else if disk_path.is_file() {
        Err(PackageError::NotExecutable(disk_path))
    } else {
        Err(not_found())
    }
}

/// Returns the absolute path that `name` resolves to in the sandbox, if that path can be bundled.
fn choose_path(bundle: &Bundle, name: &str) -> Result<PathBuf, PackageError> {
    if !name.contains('/') {
        return Ok(Path::new(PROGRAM_DIRECTORY).join(name));
    }
    let path = bundle
        .tree
        .resolve_path(&Path::new(TASK_DIRECTORY).join(name))?;
    let top_directory = if is_under_mount_point(&path) {
        RELOCATION_DIRECTORY
    } else {
        "/"
    };
    Ok(Path::new(top_directory).join(path))
}
