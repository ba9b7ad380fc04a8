//! The asynchronous runtime: its number of threads, and the CPUs on which they wake.

use std::cell::LazyCell;
use std::num::NonZeroUsize;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::available_parallelism;

use clonesafe_protocol::keys::generate_random_bytes;
use clonesafe_sandbox::{bind_to_cpus, is_cpu_affinity_enabled, list_process_cpus, unbind_thread};
use tokio::runtime::{Builder, Runtime};

use crate::commands::Command;

/// A node shares its machine with workers, and its idle threads only add wakeups.
pub const MAX_THREAD_COUNT: usize = 8;

pub fn build_runtime(command: &Command) -> std::io::Result<Runtime> {
    let mut builder = Builder::new_multi_thread();
    if let Some(offset) = get_cpu_offset(command).filter(|_| is_cpu_affinity_enabled()) {
        builder.on_thread_park(move || bind_parked_thread(offset));
        builder.on_thread_unpark(unbind_thread);
    }
    builder.worker_threads(choose_thread_count());
    if matches!(command, Command::Gateway(_)) {
        // Without enough CPU time, tasks overflow into this queue. At the default interval they wait
        // there for seconds while newer ones run. See journal/bugs/55-late-answers.md.
        builder.global_queue_interval(2);
    }
    builder.enable_all().build()
}

fn choose_thread_count() -> usize {
    let configured_count = std::env::var("TOKIO_WORKER_THREADS").ok();
    match configured_count.and_then(|text| text.parse::<NonZeroUsize>().ok()) {
        Some(thread_count) => thread_count.get(),
        None => available_parallelism().map_or(1, |count| count.get().min(MAX_THREAD_COUNT)),
    }
}

/// Nodes of different roles on one machine get different CPUs, if it has enough of them.
///
/// A gateway gets none. One parked thread waits for all of a node's sockets and timers, so the node stalls
/// while that thread's CPU is busy. A gateway would then miss its deadlines. See journal/bugs/bound-gateway-threads.md.
fn get_cpu_offset(command: &Command) -> Option<usize> {
    match command {
        Command::Host(_) => Some(0),
        Command::Lease(_) => Some(2),
        Command::Ledger(_) => Some(3),
        _ => None,
    }
}

/// The threads of a node wake on different CPUs, and so do not wait for each other. So do the first
/// threads of several nodes with one role.
fn bind_parked_thread(offset: usize) {
    static FIRST_INDEX: LazyLock<usize> =
        LazyLock::new(|| usize::from(u16::from_ne_bytes(generate_random_bytes())));
    static THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);
    thread_local! {
        static THREAD_INDEX: LazyCell<usize> =
            LazyCell::new(|| THREAD_COUNT.fetch_add(1, Ordering::Relaxed));
    }
    let cpus = list_process_cpus();
    let stride = (cpus.len() / MAX_THREAD_COUNT).max(1);
    let index = offset + stride * (*FIRST_INDEX + THREAD_INDEX.with(|index| **index));
    if let Some(index) = index.checked_rem(cpus.len()) {
        bind_to_cpus(None, &cpus[index..=index]);
    }
}
