//! Replaces the functions of libc with which PostgreSQL uses its files, under `LD_PRELOAD`.
//!
//! Each replacement has the contract of its original, and passes any call for an unguarded file on
//! without allocating, because signal handlers call some of them. PostgreSQL's programs use their data
//! files from one thread. On damage, the process exits before it has seen the data, and the postmaster
//! then stops the server.

#![allow(unsafe_code, clippy::missing_safety_doc)]

use std::borrow::Cow;
use std::cell::Cell;
use std::env;
use std::ffi::{CStr, OsStr, c_char, c_int, c_void};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::OnceLock;

use crate::error::{GuardError, Result};
use crate::segment::Segment;
use crate::store::Store;
use crate::temporary_file::BlockTable;

/// Exports `$body` under each of the `$symbol`s. In it, `$original` is libc's function. The body is one
/// unsafe block, whose preconditions are those of that function.
macro_rules! replace_function {
    ([$($symbol:ident),+] $parameters:tt -> $output:ty, |$original:ident| $body:block) => {
        $(replace_function!(@one $symbol $parameters -> $output, |$original| $body);)+
    };
    (@one $symbol:ident ($($name:ident: $type:ty),*) -> $output:ty, |$original:ident| $body:block) => {
        #[cfg_attr(feature = "preload", unsafe(no_mangle))]
        pub unsafe extern "C" fn $symbol($($name: $type),*) -> $output {
            use std::sync::atomic::{AtomicPtr, Ordering::Relaxed};
            static ADDRESS: AtomicPtr<std::ffi::c_void> = AtomicPtr::new(std::ptr::null_mut());
            // SAFETY: The symbol names a function of libc with this signature, and the caller passes
            // arguments that are valid for it.
            unsafe {
                if ADDRESS.load(Relaxed).is_null() {
                    let name = concat!(stringify!($symbol), "\0").as_ptr().cast();
                    ADDRESS.store(super::dlsym(super::RTLD_NEXT, name), Relaxed);
                }
                let $original: unsafe extern "C" fn($($type),*) -> $output =
                    std::mem::transmute(ADDRESS.load(Relaxed));
                $body
            }
        }
    };
}

mod base_backup;
mod control_file;
pub mod descriptor_calls;
mod descriptors;
pub mod path_calls;
pub mod rewind_source;
pub mod stream_calls;
mod temporary_files;
pub mod trial_links;
mod wal;

/// If this variable is set, the library prints its value once it is active.
pub const PROBE_VARIABLE: &str = "CLONESAFE_GUARD_PROBE";

const GUARDED_PROGRAMS: [&CStr; 3] = [SERVER_PROGRAM, c"pg_basebackup", c"pg_rewind"];
const SERVER_PROGRAM: &CStr = c"postgres";
/// The postmaster takes any exit code above 1 for a crash. A signal would dump payloads into a core file.
const DAMAGE_EXIT_CODE: c_int = 2;
const RTLD_DEFAULT: isize = 0;
const RTLD_NEXT: isize = -1;
const EIO: c_int = 5;

unsafe extern "C" {
    static program_invocation_short_name: *const c_char;
    fn dlsym(handle: isize, name: *const c_char) -> *mut c_void;
    safe fn __errno_location() -> *mut c_int;
    safe fn _exit(code: c_int) -> !;
}

struct Guard {
    store: Store,
    /// Backends inherit it from the postmaster.
    temporary_blocks: BlockTable,
}

static GUARD: OnceLock<Guard> = OnceLock::new();

thread_local! {
    /// Whether the guard itself is running, so that its own calls go to libc.
    static IS_ENTERED: Cell<bool> = const { Cell::new(false) };
}

#[cfg_attr(feature = "preload", used, unsafe(link_section = ".init_array"))]
pub static CONSTRUCTOR: unsafe extern "C" fn() = activate_guard;

/// The library also loads into the wrappers that precede a guarded program, and stays inactive there.
unsafe extern "C" fn activate_guard() {
    // SAFETY: libc sets this string before it runs constructors.
    let program = unsafe { CStr::from_ptr(program_invocation_short_name) };
    let is_server = program == SERVER_PROGRAM;
    if is_server && env::var_os(trial_links::TRIAL_ROOT_VARIABLE).is_some() {
        // SAFETY: No other thread exists before `main`. `restore_command` may close the library's descriptor.
        unsafe { env::remove_var("LD_PRELOAD") };
    }
    let Some(store) =
        Store::read_environment(is_server).filter(|_| GUARDED_PROGRAMS.contains(&program))
    else {
        return;
    };
    GUARD.get_or_init(|| Guard {
        store,
        temporary_blocks: BlockTable::create()
            .expect("cannot create the temporary files' block table"),
    });
    // SAFETY: No other thread exists before `main`. Commands such as `archive_command` need no guard.
    unsafe { env::remove_var("LD_PRELOAD") };
    if let Ok(text) = env::var(PROBE_VARIABLE) {
        println!("{text}");
    }
}

fn get_guard() -> Option<&'static Guard> {
    GUARD.get().filter(|_| !IS_ENTERED.get())
}

/// Returns `path` relative to the data directory, which is the server's working directory.
unsafe fn make_path_relative<'a>(path: *const c_char) -> Option<Cow<'a, str>> {
    let guard = get_guard()?;
    // SAFETY: The caller passes a C string.
    let path = Path::new(OsStr::from_bytes(
        unsafe { CStr::from_ptr(path) }.to_bytes(),
    ));
    let relative_path = match path.is_relative() {
        true => path.strip_prefix(".").unwrap_or(path),
        false => path
            .strip_prefix(&guard.store.data_directory)
            .unwrap_or(path),
    };
    let text = relative_path.to_str()?;
    if relative_path.is_relative() {
        return Some(text.into());
    }
    // A base backup reads a tablespace by the target of its link.
    let (location, suffix) = text.rsplit_once("/PG_")?;
    let link = run_guarded(None, |guard| {
        Ok(guard.store.find_tablespace_link(Path::new(location))?)
    })?;
    Some(format!("{link}/PG_{suffix}").into())
}

unsafe fn locate_segment(path: *const c_char) -> Option<Segment> {
    // SAFETY: The caller passes a C string.
    (get_guard()?.store).locate_segment(&unsafe { make_path_relative(path) }?)
}

/// Runs `operation` with libc's own functions. After an I/O error, it sets `errno` and returns `failure_value`.
fn run_guarded<T>(failure_value: T, operation: impl FnOnce(&Guard) -> Result<T>) -> T {
    let guard = GUARD.get().expect("only an active guard has guarded files");
    let previous_error = io::Error::last_os_error();
    IS_ENTERED.set(true);
    let (value, error) = match operation(guard) {
        Ok(value) => (value, previous_error),
        Err(GuardError::Io(cause)) => (failure_value, cause),
        Err(GuardError::Damage { path, description }) => {
            // Without the report, the agent's scan finds the same damage.
            let _ = guard.store.write_report(&path);
            log_damage(&description);
            _exit(DAMAGE_EXIT_CODE)
        }
    };
    IS_ENTERED.set(false);
    // SAFETY: The pointer is to this thread's `errno`.
    unsafe { *__errno_location() = error.raw_os_error().unwrap_or(EIO) };
    value
}

/// Returns the address of the symbol `name`, if the program exports it.
fn find_symbol(name: &CStr) -> Option<*mut c_void> {
    // SAFETY: `name` is a C string.
    Some(unsafe { dlsym(RTLD_DEFAULT, name.as_ptr()) }).filter(|address| !address.is_null())
}

fn log_damage(description: &str) {
    let _ = io::stderr().write_all(format!("page guard: {description}\n").as_bytes());
}

/// Converts the result of a function that returns a negative value and sets `errno` on failure.
fn check_result<T: Default + PartialOrd>(value: T) -> io::Result<T> {
    match value < T::default() {
        true => Err(io::Error::last_os_error()),
        false => Ok(value),
    }
}
