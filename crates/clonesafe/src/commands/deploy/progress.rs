//! Shows a deployment's progress on standard error.

use std::io::{IsTerminal, stderr};
use std::time::{Duration, Instant};

use clonesafe_image::UploadProgress;
use indicatif::{HumanBytes, ProgressBar, ProgressStyle};
use parking_lot::Mutex;

use crate::standard_error::print_diagnostic;

/// How often an upload prints a line when standard error is not a terminal.
const LINE_INTERVAL: Duration = Duration::from_secs(5);

pub struct ProgressReporter {
    start_time: Instant,
}

impl ProgressReporter {
    pub fn new() -> Self {
        Self {
            start_time: Instant::now(),
        }
    }

    pub fn report_step(&self, message: &str) {
        print_diagnostic!(
            "[{:5.1}s] {message}",
            self.start_time.elapsed().as_secs_f64()
        );
    }

    pub fn report_notice(&self, message: &str) {
        print_diagnostic!("note: {message}");
    }

    pub fn start_upload(&self) -> UploadReporter<'_> {
        self.report_step("Uploading the root filesystem");
        let style =
            ProgressStyle::with_template("{wide_bar} {bytes}/{total_bytes} {bytes_per_sec} {eta}");
        UploadReporter {
            steps: self,
            bar: ProgressBar::no_length()
                .with_style(style.unwrap_or_else(|_| ProgressStyle::default_bar())),
            progress: Mutex::default(),
            last_line_time: Mutex::new(Instant::now()),
        }
    }
}

pub struct UploadReporter<'a> {
    steps: &'a ProgressReporter,
    /// Draws nothing unless standard error is a terminal.
    bar: ProgressBar,
    progress: Mutex<UploadProgress>,
    last_line_time: Mutex<Instant>,
}

impl UploadReporter<'_> {
    pub fn report_progress(&self, progress: UploadProgress) {
        *self.progress.lock() = progress;
        self.bar.set_length(progress.total_bytes);
        self.bar.set_position(progress.stored_bytes);
        let mut last_line_time = self.last_line_time.lock();
        if last_line_time.elapsed() >= LINE_INTERVAL && !stderr().is_terminal() {
            *last_line_time = Instant::now();
            let [stored, total] = [progress.stored_bytes, progress.total_bytes].map(HumanBytes);
            self.steps
                .report_step(&format!("Stored {stored} of {total}"));
        }
    }

    pub fn report_totals(self) {
        self.bar.finish_and_clear();
        let progress = self.progress.into_inner();
        let [sent, total] = [progress.sent_bytes, progress.total_bytes].map(HumanBytes);
        self.steps.report_step(&format!("Sent {sent} of {total}"));
    }
}
