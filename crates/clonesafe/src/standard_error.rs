//! Writes to standard error without a panic and, in a node, without waiting for its reader.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

const MAX_QUEUED_BYTES: usize = 8 * 1024 * 1024;
/// How long a process that exits waits for its last lines. On a saturated machine, the writer
/// thread can wait seconds for a CPU or the disk.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(15);

static HAS_WRITER_THREAD: AtomicBool = AtomicBool::new(false);
static QUEUE: Mutex<Queue> = Mutex::new(Queue {
    records: Vec::new(),
    unwritten_bytes: 0,
    dropped_record_count: 0,
});
static RECORD_QUEUED: Condvar = Condvar::new();
static QUEUE_DRAINED: Condvar = Condvar::new();

struct Queue {
    records: Vec<Vec<u8>>,
    /// Includes the records that the writer thread has taken.
    unwritten_bytes: usize,
    dropped_record_count: u64,
}

/// Each call of `write` is one record, which is queued or dropped as a whole. It never fails.
pub struct RecordWriter;

impl Write for RecordWriter {
    fn write(&mut self, record: &[u8]) -> io::Result<usize> {
        write_record(record);
        Ok(record.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn write_record(record: &[u8]) {
    if !HAS_WRITER_THREAD.load(Ordering::Relaxed) {
        // No other channel could report the failure.
        let _ = io::stderr().write_all(record);
        return;
    }
    let mut queue = QUEUE.lock();
    if queue.unwritten_bytes + record.len() > MAX_QUEUED_BYTES {
        queue.dropped_record_count += 1;
        return;
    }
    queue.unwritten_bytes += record.len();
    queue.records.push(record.to_vec());
    RECORD_QUEUED.notify_one();
}

/// `eprintln!` through [`write_record`].
macro_rules! print_diagnostic {
    ($($argument:tt)+) => {
        $crate::standard_error::write_record((format!($($argument)+) + "\n").as_bytes())
    };
}
pub(crate) use print_diagnostic;

/// Moves all later writes to a thread. Call it once, after the process has entered its namespaces.
pub fn start_writer_thread() -> io::Result<()> {
    let output = File::from(io::stderr().as_fd().try_clone_to_owned()?);
    let builder = std::thread::Builder::new().name("log-writer".to_owned());
    builder.spawn(move || write_queued_records(output))?;
    HAS_WRITER_THREAD.store(true, Ordering::Relaxed);
    // The default hook blocks on a stalled reader, and the process would then never abort.
    std::panic::set_hook(Box::new(|panic| {
        let thread = std::thread::current();
        let backtrace = std::backtrace::Backtrace::capture();
        let name = thread.name().unwrap_or("<unnamed>");
        print_diagnostic!("thread '{name}' {panic}\n{backtrace}");
        flush_records();
    }));
    Ok(())
}

/// Replaces descriptor 2 with a pipe into the queue, so that a stalled reader blocks no child
/// process either. The writer thread must have started.
pub fn relay_child_output() -> io::Result<()> {
    let (reader, writer) = io::pipe()?;
    rustix::stdio::dup2_stderr(writer)?;
    let builder = std::thread::Builder::new().name("log-relay".to_owned());
    builder.spawn(move || {
        for mut line in BufReader::new(reader).split(b'\n').map_while(Result::ok) {
            line.push(b'\n');
            write_record(&line);
        }
    })?;
    Ok(())
}

/// Waits until the queue is empty, for at most `FLUSH_TIMEOUT`.
pub fn flush_records() {
    let is_pending = |queue: &mut Queue| queue.unwritten_bytes > 0;
    QUEUE_DRAINED.wait_while_for(&mut QUEUE.lock(), is_pending, FLUSH_TIMEOUT);
}

fn write_queued_records(mut output: File) {
    loop {
        let mut queue = QUEUE.lock();
        RECORD_QUEUED.wait_while(&mut queue, |queue| queue.records.is_empty());
        let records = std::mem::take(&mut queue.records);
        drop(queue);
        // One write for each record keeps it whole in a pipe that several processes share.
        let is_failed = |record: &&Vec<u8>| output.write_all(record).is_err();
        let failure_count = records.iter().filter(is_failed).count() as u64;

        let written_bytes: usize = records.iter().map(Vec::len).sum();
        let mut queue = QUEUE.lock();
        queue.unwritten_bytes -= written_bytes;
        queue.dropped_record_count += failure_count;
        let has_recovered = failure_count == 0 && queue.unwritten_bytes < MAX_QUEUED_BYTES / 2;
        if has_recovered && queue.dropped_record_count > 0 {
            let line_count = std::mem::take(&mut queue.dropped_record_count);
            drop(queue);
            tracing::warn!(
                line_count,
                "dropped log lines that standard error did not accept"
            );
        }
        QUEUE_DRAINED.notify_all();
    }
}
