//! Splits a guest's stdout and stderr into lines of bounded length.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::unix::pipe;

use super::function_log::{FunctionLog, MAX_LINE_BYTES};

const READ_BYTES: usize = 16 * 1024;
/// The default capacity of a pipe.
const PIPE_BYTES: usize = 64 * 1024;
const MAX_TAIL_BYTES: usize = 2048;
/// The size of the Lambda API's log tail.
const MAX_CAPTURE_BYTES: usize = 4096;

/// The output of one guest.
pub struct GuestOutput {
    /// `None` after the end of the output.
    pipe: Option<pipe::Receiver>,
    pub(super) log: Arc<FunctionLog>,
    generation: u64,
    /// The last request that the guest has received.
    request_id: Option<Arc<str>>,
    /// The value of `request_id` when `line` began.
    line_request_id: Option<Arc<str>>,
    /// Holds at most one byte more than `MAX_LINE_BYTES`, which marks it as truncated.
    line: Vec<u8>,
    /// The last lines with their line feeds, for deploy errors.
    tail: VecDeque<u8>,
    capture: Option<Capture>,
}

/// The redacted output of one invocation, for its caller.
struct Capture {
    text: String,
    /// The current line began before the invocation, so it is another caller's.
    skips_line: bool,
}

impl GuestOutput {
    pub fn new(pipe: pipe::Receiver, log: Arc<FunctionLog>, generation: u64) -> Self {
        Self {
            pipe: Some(pipe),
            log,
            generation,
            request_id: None,
            line_request_id: None,
            line: Vec::new(),
            tail: VecDeque::new(),
            capture: None,
        }
    }

    /// Is ready after each read.
    pub(super) fn poll_lines(&mut self, context: &mut Context) -> Poll<()> {
        let Some(pipe) = &mut self.pipe else {
            return Poll::Pending;
        };
        let mut storage = [std::mem::MaybeUninit::uninit(); READ_BYTES];
        let mut buffer = ReadBuf::uninit(&mut storage);
        match ready!(Pin::new(pipe).poll_read(context, &mut buffer)) {
            Ok(()) if !buffer.filled().is_empty() => self.append_bytes(buffer.filled()),
            _ => self.pipe = None,
        }
        Poll::Ready(())
    }

    /// Closes the output and returns its last lines.
    pub fn take_tail(&mut self) -> String {
        self.close_pipe();
        let lines = self.tail.make_contiguous().split(|byte| *byte == b'\n');
        let lines: Vec<_> = lines
            .map(|line| self.log.sanitize_output(Some(self.generation), line))
            .collect();
        lines.join("\n").trim_end().to_owned()
    }

    /// Assigns the lines that begin from now on to `request_id`.
    pub fn start_request(&mut self, request_id: &str) {
        self.drain_pipe();
        self.request_id = Some(request_id.into());
    }

    /// [`FunctionLog::report_failure`] for the guest's last request.
    pub fn report_failure(&mut self, text: String) {
        self.drain_pipe();
        (self.log).report_failure(Some(self.generation), self.request_id.as_deref(), text);
    }

    pub fn start_capture(&mut self) {
        self.drain_pipe();
        self.capture = Some(Capture {
            text: String::new(),
            skips_line: !self.line.is_empty(),
        });
    }

    /// Returns the last whole lines since [`Self::start_capture`].
    pub fn finish_capture(&mut self) -> String {
        self.drain_pipe();
        self.capture
            .take()
            .map(|capture| capture.text)
            .unwrap_or_default()
    }

    /// Logs what the pipe holds, which Tokio may not have noticed yet.
    fn drain_pipe(&mut self) {
        if let Some(pipe) = &self.pipe {
            let mut buffer = Vec::with_capacity(PIPE_BYTES);
            if rustix::io::read(pipe, rustix::buffer::spare_capacity(&mut buffer)).is_ok() {
                self.append_bytes(&buffer);
            }
        }
    }

    fn close_pipe(&mut self) {
        self.drain_pipe();
        self.pipe = None;
        self.finish_line();
    }

    fn append_bytes(&mut self, bytes: &[u8]) {
        for segment in bytes.split_inclusive(|byte| b"\n\r".contains(byte)) {
            let text = segment.strip_suffix(b"\n").unwrap_or(segment);
            if self.line.is_empty() {
                self.line_request_id.clone_from(&self.request_id);
            }
            let free_bytes = MAX_LINE_BYTES + 1 - self.line.len();
            self.line.extend(&text[..text.len().min(free_bytes)]);
            if segment.ends_with(b"\n") || self.has_separating_carriage_return() {
                self.finish_line();
            }
        }
    }

    /// AWS's runtimes separate the lines of a traceback by carriage returns. Once one may be inside a
    /// secret, which is unknown after a truncation, only a line feed ends the line.
    fn has_separating_carriage_return(&self) -> bool {
        self.line.len() <= MAX_LINE_BYTES
            && (self.line.strip_suffix(b"\r")).is_some_and(|text| !text.contains(&b'\r'))
            && !self.log.secrets.has_partial_secret(&self.line)
    }

    fn finish_line(&mut self) {
        // Trimming a truncated line would hide the cut from the redaction.
        let line = match self.line.len() {
            ..=MAX_LINE_BYTES => self.line.trim_ascii_end(),
            _ => &self.line,
        };
        if let Some(Capture { text, skips_line }) = &mut self.capture
            && !std::mem::take(skips_line)
            && !line.is_empty()
        {
            text.extend([&self.log.sanitize_output(Some(self.generation), line), "\n"]);
            text.drain(..text.ceil_char_boundary(text.len().saturating_sub(MAX_CAPTURE_BYTES)));
        }
        if !line.is_empty() {
            self.log
                .write_line(self.generation, self.line_request_id.as_deref(), line);
            // Whole lines are removed, so that no part of a card number escapes redaction.
            while !self.tail.is_empty() && self.tail.len() + line.len() > MAX_TAIL_BYTES {
                while self.tail.pop_front().is_some_and(|byte| byte != b'\n') {}
            }
            self.tail.extend(line.iter().chain(b"\n"));
        }
        self.line.clear();
    }
}

impl Drop for GuestOutput {
    fn drop(&mut self) {
        self.close_pipe();
    }
}

#[cfg(test)]
mod tests {
    use clonesafe_protocol::rpc::{ReadLogsRequest, SecretValue};
    use tokio::io::AsyncWriteExt;
    use tokio::time::Instant;

    use super::*;
    use crate::guest::recent_logs::RECENT_LOGS;

    #[tokio::test]
    async fn line_belongs_to_the_request_in_which_it_began() {
        let (mut sender, receiver) = pipe::pipe().unwrap();
        let log = Arc::new(FunctionLog::new("attributed", 1, Arc::default()));
        let mut output = GuestOutput::new(receiver, log, 1);
        sender.write_all(b"hook\n").await.unwrap();
        output.start_request("first");
        sender.write_all(b"unread\nunterminated").await.unwrap();
        output.start_request("second");
        sender.write_all(b" rest\nown\n").await.unwrap();
        drop(output);
        let records = RECENT_LOGS.lock().read_records(&ReadLogsRequest {
            function_name: "attributed".to_owned(),
            max_count: u32::MAX,
            ..ReadLogsRequest::default()
        });
        let request_ids = Vec::from_iter(records.iter().map(|record| record.request_id.as_deref()));
        assert_eq!(
            request_ids,
            [None, Some("first"), Some("first"), Some("second")]
        );
    }

    #[tokio::test]
    async fn capture_has_no_output_of_an_earlier_invocation() {
        let (mut sender, receiver) = pipe::pipe().unwrap();
        let log = Arc::new(FunctionLog::new("function", 1, Arc::default()));
        let mut output = GuestOutput::new(receiver, log, 1);
        sender.write_all(b"earlier\nunterminated").await.unwrap();
        output.start_capture();
        sender.write_all(b" rest\nown\n4111 1111").await.unwrap();
        assert_eq!(output.finish_capture(), "own\n");
    }

    #[tokio::test]
    async fn capture_keeps_only_the_own_generation() {
        let (mut sender, receiver) = pipe::pipe().unwrap();
        let log = Arc::new(FunctionLog::new("function", 1, Arc::default()));
        let mut output = GuestOutput::new(receiver, log, 1_799_381_013_123_456);
        output.start_capture();
        sender
            .write_all(b"1799381013123456, 1799381013123457\n")
            .await
            .unwrap();
        let text = output.finish_capture();
        assert_eq!(
            text, "1799381013123456, \"[redacted]\"\n",
            "the wrong number remains"
        );
    }

    #[tokio::test]
    async fn card_number_that_is_cut_at_a_space_leaves_no_digit() {
        let (mut sender, receiver) = pipe::pipe().unwrap();
        let log = Arc::new(FunctionLog::new("function", 1, Arc::default()));
        let mut output = GuestOutput::new(receiver, log, 1);
        let padding = "x".repeat(MAX_LINE_BYTES - "4111 1111 1111".len());
        let text = format!("{padding}4111 1111 1111 1111\n");
        sender.write_all(text.as_bytes()).await.unwrap();
        assert_eq!(output.take_tail(), padding + " [truncated]");
    }

    #[tokio::test]
    async fn secret_with_a_carriage_return_leaves_no_fragment() {
        let log = Arc::new(FunctionLog::new("function", 1, Arc::default()));
        let secrets = ["longer-part\rtail", "ab\rcd\ref"].map(|value| SecretValue {
            name: "KEY".to_owned(),
            version: 1,
            value: value.into(),
        });
        log.secrets.store_values(secrets.into(), Instant::now());
        let padding = "x".repeat(MAX_LINE_BYTES);
        for (text, expected) in [
            (
                "one\rlonger-part\rtail\r\nab\rcd\ref",
                "one\n\"[redacted]\"\n\"[redacted]\"",
            ),
            (
                &format!("{padding}longer-part\rtail"),
                &format!("{padding} [truncated]"),
            ),
        ] {
            for chunk_length in [1, text.len()] {
                let mut output = GuestOutput::new(pipe::pipe().unwrap().1, Arc::clone(&log), 1);
                for chunk in text.as_bytes().chunks(chunk_length) {
                    output.append_bytes(chunk);
                }
                assert_eq!(output.take_tail(), expected);
            }
        }
    }

    #[tokio::test]
    async fn tail_holds_the_last_lines() {
        let (mut sender, receiver) = pipe::pipe().unwrap();
        let log = Arc::new(FunctionLog::new("function", 1, Arc::default()));
        let mut output = GuestOutput::new(receiver, log, 1);
        // A full pipe takes several reads. Its capacity is 8 KiB once the user's quota is exhausted.
        let capacity = rustix::pipe::fcntl_getpipe_size(&sender).unwrap();
        let text = "line\n".repeat((capacity - 64) / 5) + "pan=4111 1111 1111 1111\r\nunterminated";
        sender.write_all(text.as_bytes()).await.unwrap();
        let tail = output.take_tail();
        assert!(tail.ends_with("line\npan=[redacted]\nunterminated"));
        assert!(tail.len() <= MAX_TAIL_BYTES);
    }
}
