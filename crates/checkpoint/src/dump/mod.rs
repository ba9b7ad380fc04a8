//! The checkpoint of a running process.

mod asyncio;
mod channels;
mod data_writer;
mod descriptors;
mod discards;
mod fork_handlers;
mod generators;
mod guest_call;
pub(crate) mod init_thread;
mod init_tracer;
mod link_maps;
mod locks;
mod madvise_retry;
mod main_thread_id;
mod memory;
mod memory_scan;
mod modules;
mod partial_receives;
mod resource_limits;
mod runtimes;
mod sockets;
mod sqlite;
mod threads;
mod tmp;
pub(crate) mod tracer;
mod tsc_clocks;

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use clonesafe_sandbox::{
    Context, ExtraAddress, GUEST_ROOT, list_children, list_proc_entries, read_proc_field,
    read_stat_field,
};

use self::data_writer::DataWriter;
pub use self::generators::{Generators, Refusal};
pub use self::init_tracer::InitTracer;
pub(crate) use self::madvise_retry::find_retry_addresses;
use self::modules::Modules;
pub use self::runtimes::ForeignRuntime;
use self::tmp::TmpSnapshot;
pub(crate) use self::tmp::is_writable_path;
use self::tracer::{Tracer, read_thread_state};
use crate::error::CheckpointError;
use crate::format::{Clocks, ProcessImage, VectorCapacity};
use crate::proc_maps::MemoryArea;
use crate::{cpu, proc_maps};

/// Gets each TCP connection of the stopped process. If the host will serve a replacement in each
/// worker, it returns the bytes that the process has not read. It must leave connections to other
/// peers than the host untouched.
pub type SaveConnection = dyn Fn(std::net::TcpStream) -> Option<Vec<u8>> + Send;

/// A command that a slot's launcher has started.
pub struct DumpTarget<'a> {
    pub launcher_pid: u32,
    pub writable_paths: &'a [PathBuf],
    pub init_tracer: &'a InitTracer,
    /// The inode of the pipe behind the process's stdout.
    pub output_inode: u64,
    /// The local port of the connection on which the process waits for the Runtime API.
    pub pending_call_port: u16,
    /// The addresses of the host's listeners, besides the Runtime API's.
    pub extra_addresses: &'a [ExtraAddress],
    pub save_connection: &'a SaveConnection,
    pub reseed_thread_id: Option<u32>,
    /// An image also stores pages that cost the process nothing: zero pages and small gaps.
    pub max_data_bytes: u64,
}

pub struct DumpReport {
    /// The threads besides the one that reseeds, or besides the main thread.
    pub other_thread_names: Vec<String>,
    pub memory_bytes: u64,
    pub foreign_runtimes: Vec<ForeignRuntime>,
    pub generators: Generators,
    /// A file whose static data has the shape of a clock that depends on this host's time-stamp counter.
    pub calibrated_clock_path: Option<String>,
}

/// Writes the process to `directory`. The process cannot continue afterwards, even after an error.
///
/// The calling thread becomes the tracer. The kernel kills the process when that thread exits.
pub fn dump_process(target: &DumpTarget, directory: &Path) -> Result<DumpReport, CheckpointError> {
    let launcher_children = list_children(target.launcher_pid);
    let pid = *launcher_children
        .first()
        .ok_or(CheckpointError::ProcessExited)?;
    refuse_other_processes(target.launcher_pid, pid)?;
    let tracer = Tracer::stop_process(pid, target.init_tracer.release_process()?)?;
    let first_tid = find_first_thread(&tracer, target.reseed_thread_id)?;
    let (tracer, preparation) = fork_handlers::run_prepare_handlers(tracer, first_tid)?;
    refuse_other_processes(target.launcher_pid, pid)?;
    if !read_proc_file(pid, "timers")?.is_empty() {
        return Err(CheckpointError::Unsupported(
            "a POSIX timer (timer_create)".to_owned(),
        ));
    }

    let cpu_profile = cpu::detect_cpu_profile();
    let mut image = ProcessImage {
        vector_capacity: VectorCapacity::for_builder(&cpu_profile),
        cpu_features: cpu_profile.features,
        clocks: Clocks::read(),
        reseed_thread_id: target.reseed_thread_id,
        fork_handlers: preparation.fork_handlers,
        random_ranges: preparation.random_ranges,
        resource_limits: resource_limits::dump_changed_limits(pid, target.launcher_pid)?,
        ..ProcessImage::default()
    };
    let modules = Modules::read_from_process(pid)?;
    madvise_retry::make_madvise_retry(&tracer, &modules)?;
    generators::go::disable_forced_collections(&tracer.memory, &modules)
        .context("disable Go's periodic collection")?;
    // The areas are read first, because reading the threads maps a scratch page.
    let areas = proc_maps::read_areas(&format!("/proc/{pid}/smaps"))?;
    threads::dump_threads(&tracer, &mut image)?;
    dump_filesystem_state(pid, &mut image)?;

    let mut writer = DataWriter::create(directory, target.max_data_bytes)?;
    let mut tmp = TmpSnapshot::create(target.writable_paths, &mut writer)?;
    image.files = descriptors::dump_files(pid, target, &mut tmp, &mut writer)?;
    memory::dump_memory(&tracer, &areas, &mut tmp, &mut writer, &mut image)?;
    image.used_file_ids = list_used_files(pid, &areas)?;
    image.file_locks = locks::dump_locks(pid, &image.files)?;
    image.stored_file_ids = sqlite::find_stored_file_ids(pid, &tracer.memory, &image)
        .context("find SQLite's open databases")?;
    let library_ids = link_maps::find_stored_file_ids(&tracer.memory, &modules, &image.mappings);
    (image.stored_file_ids).extend(library_ids.context("find the loaded libraries")?);
    image.stored_pid_addresses =
        asyncio::find_stored_pids(&tracer.memory, &image).context("find running event loops")?;
    let start_sample = target.init_tracer.start_sample;
    let calibrated_clock_path =
        tsc_clocks::find_calibrated_file(&tracer.memory, &image.mappings, start_sample)?;
    main_thread_id::plan_replacement(&tracer, &mut image)
        .context("find the main thread's locks")?;
    let generators = Generators::find_in_process(
        &tracer,
        &modules,
        &image,
        preparation.python_records,
        preparation.has_subinterpreters,
    )
    .context("find random generators")?;
    tracer.check_still_stopped()?;
    image.tmp_entries = tmp.into_entries();
    image.data_length = writer.get_length();
    if clonesafe_faults::is_injected("backdate_image_30_days") {
        image.clocks.realtime_ns -= 30 * 86_400 * 1_000_000_000;
    }

    let first_thread_id = image.reseed_thread_id.unwrap_or(image.pid);
    let other_threads = image
        .threads
        .iter()
        .filter(|thread| thread.id != first_thread_id);
    let other_thread_names: Vec<_> = other_threads.map(|thread| thread.name.clone()).collect();
    image.write_to(directory)?;
    Ok(DumpReport {
        other_thread_names,
        memory_bytes: image.data_length,
        foreign_runtimes: runtimes::find_foreign_runtimes(&tracer.memory, &modules),
        generators,
        calibrated_clock_path,
    })
}

/// Returns the host's ID of the thread that runs first in a worker.
fn find_first_thread(
    tracer: &Tracer,
    reseed_thread_id: Option<u32>,
) -> Result<u32, CheckpointError> {
    let Some(id) = reseed_thread_id else {
        return Ok(tracer.pid);
    };
    for thread in &tracer.threads {
        if parse_field(&read_proc_file(thread.tid, "status")?, "NSpid:", 10)? == u64::from(id) {
            return Ok(thread.tid);
        }
    }
    let description = format!("named a thread {id} to reseed that does not exist");
    Err(CheckpointError::Unsupported(description))
}

/// Refuses children of the process, and its orphans, which the launcher has adopted.
fn refuse_other_processes(launcher_pid: u32, pid: u32) -> Result<(), CheckpointError> {
    let children = list_children(pid);
    for &other_pid in list_children(launcher_pid).iter().chain(&children) {
        let reason = match read_thread_state(other_pid) {
            // In a worker `waitpid` fails with ECHILD, which CPython and Java report as status 0.
            Some('Z') if children.contains(&other_pid) && has_failed(other_pid) => {
                ", that has failed and has not been waited for"
            }
            Some(state) if state != 'Z' && other_pid != pid => "",
            _ => continue,
        };
        let name = read_proc_file(other_pid, "comm").unwrap_or_default();
        let name = name.trim_end();
        return Err(CheckpointError::Unsupported(format!(
            "a child process, {name:?}{reason}"
        )));
    }
    Ok(())
}

fn has_failed(zombie_pid: u32) -> bool {
    const EXIT_CODE_FIELD: usize = 52;
    read_proc_file(zombie_pid, "stat")
        .is_ok_and(|stat| read_stat_field(&stat, EXIT_CODE_FIELD) != Some(0))
}

fn list_used_files(
    pid: u32,
    areas: &[MemoryArea],
) -> Result<Vec<([u64; 2], String)>, CheckpointError> {
    let mut files = BTreeMap::new();
    for area in areas {
        files.extend(area.parse_file_id().zip(convert_to_guest_path(&area.name)));
    }
    for fd in list_proc_entries(pid, "fd") {
        let metadata =
            fs::metadata(format!("/proc/{pid}/fd/{fd}")).context("inspect a descriptor")?;
        let path = convert_to_guest_path(&read_proc_link(pid, &format!("fd/{fd}"))?);
        files.extend(path.map(|path| ([metadata.dev(), metadata.ino()], path)));
    }
    Ok(files.into_iter().collect())
}

fn dump_filesystem_state(pid: u32, image: &mut ProcessImage) -> Result<(), CheckpointError> {
    let link = read_proc_link(pid, "cwd")?;
    let directory = convert_to_guest_path(&link).filter(|path| !is_unlinked(path));
    image.working_directory = directory
        .ok_or_else(|| CheckpointError::Unsupported("a deleted working directory".to_owned()))?;
    image.executable_path = convert_to_guest_path(&read_proc_link(pid, "exe")?);
    image.umask = parse_field(&read_proc_file(pid, "status")?, "Umask:", 8)?;
    Ok(())
}

fn read_proc_file(pid: u32, name: &str) -> Result<String, CheckpointError> {
    let path = format!("/proc/{pid}/{name}");
    let bytes = fs::read(&path).with_context(|| format!("read {path}"))?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

fn read_proc_link(pid: u32, name: &str) -> Result<String, CheckpointError> {
    let path = format!("/proc/{pid}/{name}");
    require_utf8(&fs::read_link(&path).with_context(|| format!("read {path}"))?)
}

fn require_utf8(path: &Path) -> Result<String, CheckpointError> {
    let describe = || CheckpointError::Unsupported(format!("a path that is not UTF-8, {path:?}"));
    path.to_str().map(str::to_owned).ok_or_else(describe)
}

/// Parses the last word of the line of `text` that starts with `prefix`.
fn parse_field(text: &str, prefix: &'static str, radix: u32) -> Result<u64, CheckpointError> {
    let word = read_proc_field(text, prefix).and_then(|value| value.split_whitespace().last());
    let value = word.and_then(|word| u64::from_str_radix(word, radix).ok());
    value.ok_or(CheckpointError::KernelFormat(prefix))
}

/// Converts a path that `/proc` shows for the slot's mount namespace.
pub(crate) fn convert_to_guest_path(path: &str) -> Option<String> {
    let guest_path = path.strip_prefix(GUEST_ROOT)?;
    Some(
        if guest_path.is_empty() {
            "/"
        } else {
            guest_path
        }
        .to_owned(),
    )
}

fn is_unlinked(proc_path: &str) -> bool {
    proc_path.ends_with(" (deleted)")
}
