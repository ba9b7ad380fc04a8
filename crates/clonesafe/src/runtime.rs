//! The asynchronous runtime.

use std::num::NonZeroUsize;
use std::thread::available_parallelism;

use tokio::runtime::{Builder, Runtime};

use crate::commands::Command;

/// A node shares its machine with workers, and its idle threads only add wakeups.
const MAX_THREAD_COUNT: usize = 8;
pub const THREAD_COUNT_VARIABLE: &str = "TOKIO_WORKER_THREADS";

pub fn build_runtime(command: &Command) -> std::io::Result<Runtime> {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(choose_thread_count());
    if matches!(command, Command::Gateway(_)) {
        // Without enough CPU time, tasks overflow into this queue. At the default interval they wait
        // there for seconds while newer ones run. See journal/bugs/55-late-answers.md.
        builder.global_queue_interval(2);
    }
    builder.enable_all().build()
}

pub fn choose_thread_count() -> usize {
    let configured_count = std::env::var(THREAD_COUNT_VARIABLE).ok();
    match configured_count.and_then(|text| text.parse::<NonZeroUsize>().ok()) {
        Some(thread_count) => thread_count.get(),
        None => available_parallelism().map_or(1, |count| count.get().min(MAX_THREAD_COUNT)),
    }
}
